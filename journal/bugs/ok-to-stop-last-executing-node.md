# `ok-to-stop` said yes for the last node that can execute

## Found by

The second independent test of the operator's tools.

## Symptom

Four of five nodes had `--slots 0`. The fifth was stopped after a yes, and an accepted job hung.

## Cause

The check counted the remaining voters and holders, but not the nodes that execute steps.

## Fix

While a job is unfinished, the only node that can execute may not stop.

## Test

`the_only_node_with_slots_may_not_stop_while_a_job_is_unfinished` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

None.
