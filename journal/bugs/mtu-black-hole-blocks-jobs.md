# A node that lost its large packets stalled jobs

## Found by

The independent test of the core.

## Symptom

With packets of over 1,400 bytes from one node dropped, jobs took 18 s to over 1,100 s, and every member was up. A firewall
that forgot a bulk connection had the same effect.

## Cause

Pongs on the urgent lane kept a peer reachable while its other connections delivered nothing.

## Fix

A data connection whose retransmissions fail for 5 s makes the link blocked. The node tells its peer on the urgent lane, and
both close their data connections. The peer is unreachable until a ping of 10 kB returns. A node with most links blocked [has
itself marked down](coordinator_reaches_only_leader.md).

`TCP_USER_TIMEOUT` was rejected, since it also closes a connection whose peer is only slow to read.

## Test

The tests in `crates/transport/tests/blockages.rs`, which drop packets with `nft` in a network namespace.

## Cost

A new packet type, and one more system call when a connection becomes idle. A connection that a partition left behind can
cause one needless reconnection.
