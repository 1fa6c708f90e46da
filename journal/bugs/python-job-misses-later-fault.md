# A Python `Job` never showed a later fault or refund

## Found by

The independent test of the Python package's fixes, as a lead.

## Symptom

`get_result` kept returning a result that had become a fault.

## Cause

The job's report was cached.

## Fix

While the client is open, `get_status` asks the cluster, and the results are looked up again unless the report has just arrived.

## Test

`python/tests/test_graphs.py`: `test_finished_job_shows_a_later_fault_and_refund`.

## Cost

One request for each call.
