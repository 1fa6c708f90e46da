# A repair counted replicas that were being dropped or were not synced

An independent test found this by comparing the model of confirmations with the code. The model sends the record to every replica.
The code first compares, and sends nothing to a node that has it. Unlike a write, that comparison neither cancelled a pending drop nor
synced the table. The model could not show the first, because its handoff passed the barrier and dropped the copy in one step.

A substitute whose barrier was delayed could thus become a holder again, be counted by a confirmed repair, and then drop the record.
A holder with a slow sync was counted at the sender's next attempt. Either left two replicas, and two further failures then gave a false
proof of absence.

A comparison now cancels the drops in its range and syncs, and a repairing node does the same before it counts itself. A sync of an unchanged
table does no I/O. The model has a separate step for the drop, and the broken variant `RepairKeepsPendingDrop`. The tests are
`a_delayed_handoff_keeps_a_record_that_a_repair_has_counted` and `a_repair_does_not_count_a_record_that_is_not_synced`.
