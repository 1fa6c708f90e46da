# A job hung after a takeover, because a worker ignored its steps

## Found by

Seeds 72029545, 72031130, 72035896 and 72038096 of the simulation, on 84ae2483.

## Symptom

An accepted job stayed `running` for 300 s. A step was assigned to a live, idle worker that did not have it.

## Cause

A worker ignores a step whose binding is not above the one under which it last ended that step. The coordinator sent the step again and again under the same binding.

In the first three seeds, the worker had followed `AdoptRun`, but a false verdict of a probe discarded its reply. The successor therefore did not know the worker's highest binding.
In the fourth, the step had an earlier owner's binding after a handover. The receiver had probably ended the step under a higher one.

## Fix

If a worker stays idle and still lacks steps after they were sent again, each further attempt has a higher binding. That covers both causes, and needs no agreement on who was adopted.

Raising the binding at the first repetition failed: the worker's status may be old, and a step that had just finished was executed twice.

## Cost

Such a step starts about a second late.

## Test

`worker_that_ignores_a_step_gets_it_under_ever_higher_bindings` in `crates/scheduler/src/progress/tests/takeover.rs`, and `adopted_workers_ignore_no_step` in `crates/simulation/tests/seeds.rs`.
