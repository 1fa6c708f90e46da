# A report is "not found" while its job is released

The independent check of clients' requests saw this once in 107,303 requests, and an earlier run once. During a partition, a request for a
job's report took 6.5 s and overlapped the job's release. It answered 404 "was released or has expired", although the report was readable
before and after. About 93,000 reads that raced with releases without a partition did not show it, so it has no test.

By reading, the release commits after the second `is_job_released` in `wait_for_report`, and `recover_report` then returns
`JobError::Released`. No fix was tried. That error could return the stored report.
