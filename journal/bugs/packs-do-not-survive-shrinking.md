# After a cluster shrank, a minority's loss destroyed a finished job's inputs

## Found by

The independent test of the operator's tools.

## Symptom

Ten nodes shrank to seven, and `ok-to-stop` said yes. The loss of three disks then destroyed about 6 of 400 packed inputs.

## Cause

A pack kept the layout of the cluster that created it, and each node holds one fragment. The refill took a pack that could get no
more fragments as sufficient. Growth had the same effect, since the first nodes became a minority.

## Fix

The refill encodes such a pack again for the staying voters. The new name differs from the old only in its last 8 bytes, so a
reader finds it without a change of any manifest. The survey also runs after growth and after the end of a removal, and again when
four or more nodes that it missed have returned. The removal of a dead node waits for it, as that of a running node did.

A removal still does not wait for another voter that is down. That voter counts toward the minority until it has returned and has
its fragments, and `ok-to-stop` refuses meanwhile.

## Test

`crates/archive/tests/cluster/resizing.rs`, and `the_packs_of_a_finished_job_survive_any_minority_after_removals` in
`crates/node/tests/cluster/maintenance.rs`.

## Cost

Each further encoding takes about 2.7 times the pack's size until it expires. A survey reads one fragment of every pack, and a
cluster that has grown surveys after each restart.
