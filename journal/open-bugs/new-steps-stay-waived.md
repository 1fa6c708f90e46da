# New steps stay waived after a loss

After three disks are lost and repaired, a key in a lost range is [waived](../waivers.md) if a payment before the loss may include it.
For some payments only the procedure is known, so every new step of that procedure in those ranges is free, permanently:

- The job's description is lost, or a release has removed it. Only descriptions of up to 4 KiB are in the control log.
- The job paid for a thunk of the procedure. A new thunk is also waived after any payment for its procedure.
- The job paid for a resolved key that its coordinator did not know as a step's. That may follow a change of the coordinator.
- An earlier release wrote the payment, and the job failed, used thunks or changed its coordinator.

All lost ranges share one log index, that of the last loss's repair. A payment between a loss and its repair, or between two losses,
therefore counts as one before both. No key is charged twice.

A fix must store a summary of each payment's keys outside the ring, for example a Bloom filter in the control log. Ten bits a key
would waive about 1% of the new keys for each filter that is tested, so a tenant needs one scalable filter, not one for each payment.
It would replace the reading of descriptions. Each lost range also needs its own log index.

The expected failure is `removed_description_before_a_loss_leaves_new_steps_charged` in `crates/node/tests/cluster/billing.rs`.
