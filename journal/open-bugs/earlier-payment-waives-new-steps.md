# A payment of an earlier release waives new steps after a loss

Once three disks are lost together, a step in their ranges is charged only if it is in no [key list](../waivers.md#lost-claims) from before the loss.
Earlier releases wrote no lists, so their payments match every step of their procedures. Nobody is overcharged.

After the loss, nothing can tell a new key from one whose claims were lost, so a fix must write the missing lists before it. Reports have
no keys, and descriptions may be released and have no run-time thunks. Only the claims in the step records are complete. Each node could
scan its records once after the upgrade, and log a list for each tenant and range. That needs a new log entry, and a proof that each
range was scanned with all its claims. It was not built.

The expected failure is `payment_of_an_earlier_release_before_a_loss_leaves_new_steps_charged` in `crates/node/tests/cluster/billing.rs`.
