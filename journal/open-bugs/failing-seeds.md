# Failing simulation seeds

A seed changes its meaning with any commit, so trace each on the commit that is named.

## 21019448 on 954c010

Three of seven nodes are lost at 1.2 s. One step of an accepted job then stays assigned to its coordinator, and waits for a nested run
on node 5. That run logs "restoring the job's inputs" with one lost object at growing intervals, and never gets it. The cause is not
traced, and it is not known whether 437c4ec has it too.

The other 16 failures of that campaign led to [a drained node's restart](../bugs/restarted-drained-node-blocks-confirmation.md), the
confirmation of a repaired disk, and [doubted nodes](../bugs/doubted-node-never-becomes-suspect.md).

## Seeds of 437c4ec

Seeds 10078007 and 77001659 hang a job, 10034403 answers `unavailable` for a deleted object, and 11250162 keeps a copy of one. None was
traced there. The symptom of the first is that of [a fixed bug](../bugs/deletion_blocks_publication.md).
