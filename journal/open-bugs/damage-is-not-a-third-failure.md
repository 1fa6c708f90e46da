# A damaged file does not count as a third failure

The log records nodes that are down and disks that were replaced. A node that loses a record or a copy to a damaged file, and keeps running, is in neither list.
With up to two failures another holder repairs it. If the other two holders fail before that, the rules for three failures do not apply. Two simulation seeds show this on 84ae2483.

| seed | the three holders | effect |
| --- | --- | --- |
| 72003345 | One is wiped, one has a damaged `step_records.log`, and one is emptied, within 0.5 s. | A later evaluation pays again for one step, 8 credits. The damaged holder answers and is not listed as having missed a claim, so no key list is read. |
| 72017253 | Two are emptied and cut off, and the third has a damaged copy. | `wait` for a finished, accepted job stays `unavailable`. The object is probably its report, which is rebuilt only with three nodes down or a recorded loss. |

The causes are from the logs and the code, and no fix has confirmed them. No result was wrong. The second should end once the two nodes are admitted again or removed.

A node that finds damage should record it in the log for its ranges, as a replaced disk is recorded. Billing and recovery would then use their present rules.

The expected failure is `damaged_file_as_third_failure_may_violate_one_promise` in `crates/simulation/tests/seeds.rs`.
