# After an unnoticed rollback, a delayed deletion removed a later upload

## Found by

The independent test of the leads.

## Symptom

Three of five nodes confirmed a deletion. One got an old copy of its disk, and formed a majority with the other two. The blob was uploaded
again, and a delayed attempt of the deletion removed it.

## Cause

The log had lost the entry that ended the deletion's epoch, so the later upload had the same epoch.

## Fix

Only an election with the vote of a restarted node can lose an entry. Its winner now begins a *generation* with a random ID, and a tenant's first
upload or request for an epoch in it ends that tenant's epoch. The number that a client gets names its generation too, so a deletion is limited to
the epochs that this generation has in the surviving log. One from an unknown generation is refused. A restarted node takes no part in a read
barrier before it has met a leader, or an upload could precede the election.

| option | verdict |
| --- | --- |
| Refuse every epoch from before such an election | A deletion that is retried across a restart would fail, although nothing was uploaded. |
| End every epoch at each election | Each failover would renew the tenants' grants, and the lost entries could still have issued the same number. |

## Cost

After a restart of a majority, reads wait for the election. It costs one log entry, and one for each active tenant, whose next `put` writes the
records of the objects that it skips. A number that is over 32 generations old gets status 409. Two IDs from different logs are equal once in
8,191 times. Log entries 7 and checkpoint 6 have further commands and a field.

## Test

`a_delayed_deletion_spares_a_later_upload_although_the_log_has_lost_its_first_attempt` in `crates/node/tests/cluster/rollbacks.rs`.
