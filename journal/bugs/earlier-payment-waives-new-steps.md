# A payment of an earlier release kept new steps free after a loss

**Found by** the tests of waivers, and shown on processes by the independent test of leads.

**Symptom.** After an upgrade from `c489607` and the loss of three disks, about one new step in 35 was never charged.

**Cause.** Those payments have no [key list](../waivers.md#lost-claims), so they matched every step of their procedures.

**Fix.** After the upgrade, the leader scans every holder's step records, and logs each tenant's paid keys as one *summary*, which replaces all payments so far.
It discards a scan during which the placement changed. A loss before the scan's end cannot be helped, since only the lost claims had the keys.

**Test.** `payment_of_an_earlier_release_before_a_loss_leaves_new_steps_charged` in `crates/node/tests/cluster/billing.rs`.

**Cost.** The command `SetKeySummary`, and one scan, for which the leader holds every paid key's prefix in memory. Each start reads each tenant's first payment.
