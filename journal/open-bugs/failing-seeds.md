# Failing simulation seeds

A seed changes its meaning with any commit, so trace each on the commit that is named.

## 21019448 on 954c010

Three of seven nodes are lost at 1.2 s. One step of an accepted job then stays assigned to its coordinator, and waits for a nested run
on node 5. That run logs "restoring the job's inputs" with one lost object at growing intervals, and never gets it. The cause is not
traced, and it is not known whether 437c4ec has it too.

The other 16 failures of that campaign led to [a drained node's restart](../bugs/restarted-drained-node-blocks-confirmation.md), the
confirmation of a repaired disk, and [doubted nodes](../bugs/doubted-node-never-becomes-suspect.md).

## 22012396 on cd632b0

One disk is replaced by the runbook at 13.7 s, during uploads, deletions and cancellations. From then on `ok-to-stop` answers "some
objects have no copy", although the audit reads everything that was acknowledged. 437c4ec ignored missing objects there. A guess is that
a record outlives the copies of a write that never finished. The cause is not traced, and a real loss is not ruled out.

## 22013470 on cd632b0

`Binding::advance_by_handover` fails its debug assertion in `remove_departing_steps`, so a step leaves with a binding that allows no
further handover. The queue's code is that of 437c4ec. In a release build the binding would equal that of the step's next assignment.

## Seeds of 437c4ec

Seeds 10078007 and 77001659 hang a job, 10034403 answers `unavailable` for a deleted object, and 11250162 keeps a copy of one. None was
traced there. The symptom of the first is that of [a fixed bug](../bugs/deletion_blocks_publication.md).
