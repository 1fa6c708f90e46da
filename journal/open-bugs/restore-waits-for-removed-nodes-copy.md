# A restore waits indefinitely if the last copy is that of a removed node

**Found by** the independent test of the fixes after `52d16f94`.

**Promise.** RS4, and the new text of docs/backups.md: the backup includes a removed node's directory "whether you copy it before or after that", and that node "joins with its marked copy too".

**Symptom.** Nodes 0 to 3 are copied, and node 4 is removed and then copied. All copies are marked and started, and none serves. Only node 3 logs the cause and advises `--without 4`.
The other nodes log that another has a newer log, in a cycle.

**Cause.** `Blocker::UnusableNewerCopy` in `control/src/restore/mod.rs`: the removed node has the newest log, but cannot be the source. The new test in `membership/restores.rs` copies a member last, so it misses this.

**Workaround.** Mark the members with `--without`, start them, and then start the removed nodes with their marked copies. That lost none of 300 uploads and 200 results with three removed nodes.
An operator who follows only the log's advice leaves out the data of those nodes.

**Regression.** No: 52d16f94 waits too. The fix is incomplete.

No fix has been tried. The expected failure is `tests/known_bugs/operator/restore-waits-for-removed-nodes-copy.py`.
