# An old machine displaced the node to which its data directory was copied

## Found by

The independent test of the operator's tools.

## Symptom

A node continued on another host with a copy of its directory. When the old machine booted and the peers restarted, it was admitted
as a new disk in place of the healthy successor, or peers stayed unready while it ran. No data was lost.

## Cause

Both processes had one incarnation, so peers sent the node's packets to whichever had last announced its address. The successor then
looked silent, and the old disk looked like a restored backup.

## Fix

A node without a lease asks its peers for its member's address. If another process with its index and incarnation answers there, the
node stays out. So does a rolled-back disk whose member has left this machine's address since. It then closes its connections and
names no incarnation in its handshakes, so peers refuse it even if their seeds name it.

## Test

`an_old_machine_stays_out_after_its_data_directory_has_moved` in `crates/hashfold/tests/membership.rs`.

## Cost

A node without a lease makes a few calls at its start, and then one every 5 s. The old machine must be emptied before it takes the
index back. Until its first call is answered, or while the successor is down and no peer has reported the rollback, it can still
receive the successor's packets. The simulation has no addresses, and does not run this check.
