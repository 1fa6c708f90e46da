# Four retry loops of a job had no fallback

## Found by

Finding 7 of the design review, and the reading of `queue_output` and of the outputs' packing.

## Symptom

By reading, a job could stay `running` indefinitely, some of the time with a wrong `waiting_for`.

## Cause

- `call_owner` repeated every error while the owner answered pings. A failed seal also left the replacement to the polls, which such an owner answers.
- `collect_seals` repeated inconsistent seals without a bound.
- A job that had chosen to cover its outputs never returned to its inputs.
- `queue_output` alternated between the first two holders of a value.

## Fix

An owner that answers no attempt of a call for 120 s is replaced, and 200 rejected sets of seals resume the job from its records. After three such failures, the job is no longer partitioned.
After three failures to finish, the inputs' coverage continues beside that of the outputs. All holders of an output take turns with the coordinator.

`waiting_for` names a wait for seals, for records, for the outputs' packs, and for workers that all refuse steps.

## Cost

A seal that needs over two minutes repeats the work of its owner.

## Test

`owner_that_answers_probes_but_no_seal_is_named_and_replaced` in `crates/node/tests/cluster/takeover.rs`, `a_job_whose_outputs_cannot_be_packed_returns_to_its_inputs` in `acceptance.rs` there,
and `failing_holders_and_the_coordinator_take_turns` in `crates/node/src/coordinator/persistence.rs`. No test reaches the bound on rejections.
