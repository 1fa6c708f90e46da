# A replaced machine that resumed acknowledged writes

## Found by

The independent test of the operator's tools.

## Symptom

A hung node was replaced on another host, and then resumed. After its peers restarted, it took replicas in place of the replacement, so two
failures lost them.

## Cause

Any process that connected gave its index its own address. The old process kept its last view, in which it was a voter.

## Fix

The handshake carries the disk's incarnation. A process with an earlier one receives no packets, unless it is at the member's own address.
Each request of replication also names the incarnation that it expects, and an earlier disk refuses it.

## Test

`a_hung_machine_is_replaced_and_stays_out_when_it_resumes` in `crates/hashfold/tests/membership.rs`,
`the_process_of_a_replaced_disk_acknowledges_nothing` in `crates/replication/src/tests/incarnations.rs`, and the last two tests of
`crates/transport/tests/tls.rs`.

## Cost

The handshake and the requests change, within protocol version 5.
