# A cancelled job left some executions unsampled

## Found by

A script that cancels a job of 2,000 steps on seven nodes at a check rate of 1, repeats it, and counts the executions. It is in `84dff27b`.

## Symptom

In about one attempt in ten, some steps were executed only once: at least 78 in the last reproduction.

## Cause

A step's report can arrive before that of an input, and the step settles only afterwards. The job paid for the execution at the report,
but sampled only settled steps. The next job samples only the hits that it is the first to pay for.

## Fix

| option | verdict |
| --- | --- |
| Check unsettled steps | Not built. Owners would export them, and a cancelled job would execute their missing inputs. |
| Sample every hit whose computation hash is unpaid | Not built. Each night would check unchanged results again. |
| Defer only the charges of sampled steps | Not built. The next job draws another sample, so the rate would be squared, and a bill would show the draw. |
| Charge a report when its step settles | Chosen. It also applies to nested runs. |

The script then passed all 150 attempts.

## Test

`execution_is_charged_only_once_it_can_be_sampled` in `crates/scheduler/src/progress/tests/claims.rs`, and
`steps_that_a_cancelled_job_reported_before_their_inputs_are_sampled` in `crates/node/tests/cluster/sampled_checks.rs`.
With each report charged at once, the second failed: 367 of 400 steps were checked.

## Cost

An early report takes one entry of a hash table, and no message. Its time was not measured. Its price counts toward a budget only once its
inputs are reported, which after a worker's loss takes their recomputation.
