# A local restore ignored the copies of removed nodes

**Found by** the independent test of the fixes after `52d16f94`, by reading.

**Symptom.** Three of seven local nodes were removed during a rolling backup. `cluster restore` and `cluster up` started only the other four, without the data that only the removed nodes' directories had.

**Cause.** `cluster remove` takes a node out of `cluster.json`, and `cluster restore` opened only the directories in that file.

**Fix.** It also marks the directory of each node that some copy has as a member, and adds that node to `cluster.json`. `cluster up` no longer discards a marked node that has yet to join.

**Cost.** The operator removes those nodes again, or names them in `--without`.

**Test.** `a_local_restore_includes_only_the_nodes_that_were_removed_during_the_backup` in `crates/hashfold/tests/membership/restores.rs`.
