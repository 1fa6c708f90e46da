# Old machines rolled the cluster back after a repeated move

## Found by

The independent check of [the fix for old machines](old-machine-counts-as-backup.md). That fix, 74527bf, introduced the bug.

## Symptom

Three of five nodes moved from address A to B, back to A, and to B again. The machines at B were killed, and those at A started with their
own directories. None retired its disk. They served as restored backups, and 21 of 100 acknowledged uploads answered `lost`.

## Cause

A peer can report an outdated disk before its log is replayed, and `list_stored_addresses` then returns A, B and A. `has_successor`
ignored every address in that list, since a peer may lag. So it took the second move to B for the first, which the disk already had.

## Fix

Since b774cd7, `has_successor` ignores only the local address and the last one on the disk. It is called only with the membership of a peer
that has a lease, or with the newest of all voters. An answer from a peer without a lease is still compared with every stored address.

## Test

`repeated_move_is_detected_by_a_peer_with_a_lease` and `repeated_move_is_detected_in_the_surveyed_membership` in
`crates/control/src/relocation.rs` fail without the fix. `earlier_address_from_a_peer_without_a_lease_is_inconclusive` is their control.
These unit tests supply the stored addresses themselves, because in a real process the list depends on a race with the replay.

## Cost

No format or protocol changed. A copy from before a repeated move starts only at the member's latest address, like one from before any
other move. If no peer has a lease, the old machine does not serve, but retires its disk only once every voter has answered the survey.
