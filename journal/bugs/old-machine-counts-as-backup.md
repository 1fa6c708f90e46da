# The old machines of moved nodes counted as restored backups

## Found by

A test in `membership.rs` whose ports were taken, and the independent test of the operator's tools.

## Symptom

Three of five nodes moved, and their old directories started while the successors were down. They rolled the cluster back, 19 to 42 of
200 later uploads answered `lost`, and the successors stayed out. That took new addresses, or a start while the peers replayed their logs.
If a move was the last entry before a power loss, a single old machine was admitted as a new disk in place of its successor.

## Cause

`has_member_moved` gave up unless the process had the address in its disk's state. It also asked each peer only once, and took the
lack of evidence for a no. A peer reports no membership during its replay, and an old one until it learns that the move is committed.

## Fix

A member has moved if its newest address is neither the local one nor the last on the disk. That includes the entries that are not
replayed yet, or else a moved node's own backup would be refused. An outdated disk keeps asking until a peer with a lease answers, and
applies for admission only then. Before it accepts a rollback, it checks the newest membership of all voters, and waits 30 s for those
that have none.

The first version accepted every address on the disk, since a peer may lag. Its independent check then lost 21 of 100 uploads, with
[nodes that moved, moved back and moved again](old-machines-return-after-move-back.md).

## Test

`old_machines_at_new_addresses_do_not_displace_stopped_successors` and `an_old_machine_stays_out_if_only_a_later_peer_knows_of_its_move`
in `crates/hashfold/tests/membership.rs`. `backups_of_moved_nodes_are_restored_at_new_addresses` is their control. No test covers the wait of 30 s.

## Cost

While any peer knows of a move, a copy from before it starts only at the member's latest address. The restore of a majority takes 30 s
longer if a voter has an empty disk. A rolling backup during which a node moved thus needs that node's address, which it did not before.
