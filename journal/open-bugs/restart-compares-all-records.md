# The work of a restart grows with the retained history

After a restart, the node and its neighbours compare every record that they share, because its disk may be an old copy. [The measurements](../retained-history.md#the-restart)
show 11 times the CPU time after 30 times the nights. The node serves within a second at every age, so only `ok-to-stop` waits longer.

A cheaper fingerprint saved a third, but a tenant could forge it. Removing the growth needs a digest of each range that every write updates. That slows the nightly
writes, and would confirm records whose blocks have been damaged since, so it was not built.

`the_work_of_a_restart_does_not_grow_with_the_history` in `crates/replication/src/tests/known_bugs.rs` is the expected failure. It counts the compared records.
