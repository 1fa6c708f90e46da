# Checks that changed since `c489607`

A check that changes with the code that it tests can lose its trigger unnoticed. So the removed tests and the changed assertions since
`c489607` were compared with their earlier versions, independently of their authors. [Older exceptions](loosened-checks.md) have their own entry.
The comparison was by reading, apart from the runs that are named here. The removed tests of bucket writes, local commits, refunds and rollbacks
were only matched with their replacements by name.

## Weakened, and restored

| check | what was lost | what it requires now |
| --- | --- | --- |
| `check_outputs_after_minority_loss` in `acceptance.rs` | Since the coordinator caches the report, the helper destroys it first. No case had a live coordinator, and five nodes could lose only one holder. | A further test destroys the holders first, on five and seven nodes. |
| `long_step_of_a_lighter_tenant_finishes_within_its_share` | The share was between a 25th and a 15th. A stricter upper bound and an end time replaced that, and allowed an 80th. | Between a 25th and a 20th, and the end time. |
| `large-fault-delays-other-jobs.py` | Its replacements count a review's executions, and ran no job during the review of a large fault. | `a_fault_with_thousands_of_parents_delays_no_other_job` runs jobs from before `verify` until the review ends, each within 5 s of virtual time. |
| `check_first_start` in `tests/upgrade` | It did not require the removal of `format.hashfold-store-4`, with which `c489607` would start on converted data. | The files of all four earlier formats are gone. |

Virtual time does not show CPU time. So the script of `c489607` was run once on real nodes of `567965ae`, with its 532,900 parents. The slowest of
189 jobs took 0.3 s, against its limit of 5 s. With `find_faulted_keys` disabled, the new test still passes, and only
`a_review_executes_nothing_for_the_unlisted_dependants_of_a_faulted_resolved_key` fails. So that test guards the cause, and the new one only queueing and timeouts.

## Changed, and as strict

| check | change and reason |
| --- | --- |
| `tests/known_bugs` | One library replaces five. A broken set-up was a skip and now fails, every expected failure is strict, and status 1 counts only with the verdict's line. The scripts of fixed bugs are gone. |
| `promises_hold_under_overload` | The floor rose from 5 to 20 of 40 seeds. The count now includes nodes that crash later, whose submissions were delayed too. |
| `long_step_finishes_beside_an_intermittent_heavier_tenant` | The bound fell from a quarter to a fifth. |
| `tenants.rs` | Only additions. |
| `injected_corruption_is_a_determinism_fault` | It waits for each of three texts, since a sampled check can fault either output first. It now requires the whole sentence for both outputs. |
| `job_leaves_a_coordinator_that_reaches_only_the_leader` | A job with one output needs no read barrier any more, and can finish there. The test has 65 outputs, keeps its cut and still requires the move. A second test checks the answer of the earlier graph. |
| The tests' S3 servers | They reserve their ports, and wait for a successful write. No assertion changed. |
| `test_own_package_keeps_a_changed_data_frame`, nested thunks in `sampled_checks.rs`, `review_does_not_start_the_other_arguments_of_a_failed_thunk`, seed 44042224 | Expected failures became ordinary tests. |
| `endless_arguments_of_a_failed_thunk_are_stopped` | A review now repeats a recorded failure first, so the test publishes a result without that record to reach its trigger. |
| Repairs in `maintenance.rs` and `membership.rs`, and the simulation's first wait | The ledger is gone. One silent node no longer delays a confirmation, so the delayed case silences three, and the other case requires the confirmation. |
| `neighbors_write_the_records_of_the_coordinator` | Partitions replaced that mechanism. No node may have a quarter of the records' or the reports' bytes. |
| Uploads in `crates/archive` | Packing is on demand, so the tests request it. The bounds on bytes are the same. |
| `full_disks.rs`, `larger_workers.rs` | Workers advertise their resources, and report why a disk is full. The abort's window is 7 s instead of 25. |
| Restores in `membership.rs` and `rollbacks.rs` | A restore is a command. The scenarios are in `restores.rs`, and old machines must all retire their disks. |
| Copies in the simulation | They count the failures that would lose an object, which is the same for replicas and also covers stripes. |
| Acceptance in the history check | It reads `is_accepted`, since a wait can return after its timeout. Across a restore from a backup, an unfinished job may be `pending` again. |
| Refusals of cubic interpolation, FFT, `arccosh`, complex products, the Delta filter, classes, methods and model calendars | These work now, and tests check their values. `eigvals`, `spacing`, a complex root and a Delta filter with two float types are the refused cases. |
| `FAILING_FUNCTIONS` in `numeric_cases.py` | With a 64-bit default integer, the former overflows must give NumPy's values. Indexes beyond 32 bits must still fail. |
| `test_output_encodings.py` | Two writes that changed a value or a unit are now refused. |

## Removed with their behaviour

The changelog has the upgrade step for each.

| checks | reason, and what remains |
| --- | --- |
| Computation hashes under pinned earlier kernels, in `test_pinned_kernels.py` and three other files | `pin_kernels` refuses those kernels, and names their package. The bytes of results are compared with three releases, and the upgrade tests cover stored computations. No fixture has the present package's computation hashes yet, so add one after its release. |
| Provisional prices and refunds | Waivers replaced them. A bill's minimum counts waived executions, which the checkers accept only after an outage. Its maximum is unchanged. |
| `second_tenant_gets_the_same_bill_without_an_execution` | Memo hits are a tenant's own. The bill is still compared. |
| Killed rewrites and appends of trees in buckets | A tree is written once. `bucket_exports.rs` tests interrupted and concurrent exports, and Icechunk has the updates. |
| Killed local writes in Python | One routine in Rust commits all local outputs, and its tests kill it. |

## The guarantees

P2, P3 and the fault model have the same words. P1 also covers uploads and stripes. P4 promises the same, but a job that has finished may have packs of its
outputs instead of its inputs. After the loss of a minority, such a job returns its outputs, and `verify` may lack its inputs. The shorter page had lost two statements about
suspects, which are restored: a new disk does not clear the mark, and derived outcomes are no memo hits either.

## Upgrades on real processes

The binaries of `e766293`, `437c4ec`, `a405c0b` and `c489607` each filled seven nodes: several tenants, trees, a blob of 14 MiB, deletions, and finished, failed,
cancelled, incremental and released jobs. Four or five jobs were running at the stop, with no budget, a sufficient one, one that was 3 credits short, and
`--execute-twice`. Two clusters were stopped by SIGKILL. The build `567965ae` then started on each, and was killed eight times between the conversion of the store and 3 s after it.

Results, uploads, bills, receipts and bundles were unchanged, and each unfinished job had the price that its own release gave it. Refs, shares, monthly
limits, and a backup with its restore worked on the old data. With a development build, the old blob of two clusters was converted to a stripe on 17 nodes. Each old binary refused the
converted directories. There were two differences, both intended:

- `e766293` finished the job whose budget was too small, and capped its price. That job now stops at its budget, for the same price.
- After eight kills, the resumed jobs waited for up to 35 s, because each failure of a coordinator lengthens its job's delay.

## Since `52d16f94`

Independent tests compared the changed checks with their earlier versions. All were as strict or stricter, except these.

| check | change and verdict |
| --- | --- |
| `check_suspect_results` in the simulation | It skips results that are no longer retained. That is looser, and justified. |
| `a_restore_does_not_wait_for_a_removed_member` | A removed node's marked copy now joins, since it may have the only data. It must still stay out without an operator's token. |
| The replacements of `awaits-wait-for-down-node` and `awaited-step-is-not-shared` | They are [weaker than those scripts](open-bugs/leads.md), which both pass. |
| `tree_does_not_make_its_borrowed_entry_an_upload` | It expects the refusal of that tree. A second case stores the tree without that check, and reaches the guard in `upload_entries`. |

## Since `32dbf172`

Independent tests of the fixes compared the changed checks with their earlier versions. The simulation's exemption for doubts now covers only an overdue fault's executors, and the
weaker replacements above have their scripts' sizes again. All others were as strict or stricter, except these.

| check | change and verdict |
| --- | --- |
| `node_that_was_given_a_wrong_argument_is_only_doubted` | It forbade any doubt, and now requires one of exactly that executor. That is weaker, and follows the rule that every fault leads to a suspect or a doubt. It still forbids a suspect. |
| `substitutes_keep_their_replicas_for_a_rolling_backup_until_they_lack_space` | It is stricter on keeping replicas, and weaker on dropping them, since all disks now stay full. Its first version failed in every run of one build, in which nodes that had regained space kept the rest. |
| Two tests of inlined kerchunk references | Inputs that opened correctly now expect a refusal. Each has a second file with the same references and other missing values, so that is justified. |
| `cancelled_job_keeps_a_finished_selection` | It was weaker than its script, and gained the collection and the repetition afterwards. |
| The scripts of a restore with a removed node, and of a conversion after a restart | Their scenarios now run only in Rust tests, the second on simulated nodes. |

## Since `ca8a570d`

| check | change |
| --- | --- |
| `monitor_nodes` in the simulation | It excused the doubt of a healthy executor after 15 s of an open arbitration. It allows none again, as at `84dff27`. |
| `no-handover.patch` | It refused every request for steps. It drops only the advertisements again, as at `84dff27`, and passes retractions and subscriptions on. In seeds 0 to 79, it causes 18 violations of `IdleSlots`, against none without it. |
