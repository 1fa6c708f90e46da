# A timeline was empty directly after its job had finished

## Found by

The scripts for the timeline's other bugs, which saw it twice.

## Symptom

`GET /v1/jobs/JOB/timeline` returned a duration of 0 for a job that another node had reported as finished.

## Cause

The node had not applied the job's end, so it asked the coordinator, which had already forgotten the job.

## Fix

Without an answer from the coordinator, the node waits for a read barrier and then reads the stored report.

## Test

`a_node_that_lags_returns_the_timeline_of_a_finished_job` in `crates/node/tests/cluster/timelines.rs`.

## Cost

One read barrier for a job without a coordinator.
