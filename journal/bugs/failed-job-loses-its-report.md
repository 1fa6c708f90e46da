# A failed job ended with a report that had been removed

## Found by

Simulation seed 41007415 on ce44c10.

## Symptom

The report of a finished job had no copy, after only two failures.

## Cause

A full disk delayed the coordinator between storing the report and proposing `Finish`, and the sweep removed the report as unused. The
check of removals before a `Finish` covers that, but it did not look inside the batch that has wrapped the `Finish` of a failed or
cancelled job since 599c166. The sweep's default interval makes this need a delay of over an hour.

## Fix

The check lists the attachments of nested batches too, so the job stores its report again.

## Test

`the_removed_report_of_a_failed_job_is_stored_again` in `crates/node/tests/cluster/publication.rs`.

## Cost

None.
