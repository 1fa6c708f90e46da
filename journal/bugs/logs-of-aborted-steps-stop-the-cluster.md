# The logs of aborted steps exhausted each coordinator's memory

## Found by

The independent test of the service and its tenants.

## Symptom

A job of 100,000 steps that each logged 8 KiB and exceeded their fuel killed a majority of nodes with 2 GiB in 13 s.

## Cause

The coordinator kept every log, and the report's limit of 1,000 logs counted only deterministic failures.

## Fix

Every log in a report counts toward the limit. A `DiagnosticBudget` abbreviates what a run, its memo lookups and its report
keep once they have 16 MiB. A chain of tail calls copied its log into the record of every call, and now does so only for the
first and the last 65.

## Test

`report_has_at_most_1000_logs_of_aborted_steps` and `long_chain_of_tail_calls_does_not_record_its_log_for_each_call` in
`crates/node/tests/cluster/limits/sizes.rs`, and `coordinator_keeps_a_bounded_total_of_the_logs_of_failed_and_aborted_steps`
in `crates/scheduler/src/progress/tests/sizes.rs`.

## Cost

In a job with more than about 2,000 full logs, the later ones have 600 or 200 bytes, in its report and in lookups.
