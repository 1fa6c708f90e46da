# Uneven failure domains stopped writes and proofs

A write had to leave a domain if its key had holders in two others. An independent test on real processes found two consequences:

- With domains of 3, 1 and 1 nodes, the two single nodes get a copy of everything, and fill first. A full node stays up, so every upload
  then failed, and an accepted job never finished. The previous release continued on the other three.
- With 3, 3 and 1 nodes, a restart of the single node shortly before the loss of a rack left only one other domain with a stable holder.
  All 500 unknown hashes were `unavailable` 80 s later, and no repair could be confirmed.

The rule now follows from the members' counts: with three or more domains, a write must leave each that has a minority. Every majority has
a node outside such a domain, and one stable holder outside it suffices for a proof. Objects and step records may go past the ninth node for that.

Requiring three holders outside the domain was rejected, since 20, 2 and 2 nodes would still stop. So was counting the majority among the
64 points near a key: a domain with 45% of the nodes would be exempt for about a quarter of the keys. The counts are global, so a join anywhere
can end an exemption. That opens the change `DomainSpread`, which costs each node one comparison of all its data.

The tests are those in `crates/replication/src/tests/records/absence.rs` that call `start_with_domains`.
