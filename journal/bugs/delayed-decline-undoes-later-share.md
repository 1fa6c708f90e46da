# A recipient's delayed decline undid a later share

**Found by** reading the code, as a lead of the independent tests.

**Symptom.** A repeated `DELETE` with the recipient's old `revision` ended a share that the owner had given since.

**Cause.** The revision counted only the shares that a tenant gives, and was ignored for a recipient.

**Fix.** It also counts the shares that the tenant receives, and a decline checks it.

**Test.** `a_delayed_decline_does_not_undo_a_later_share` in `crates/hashfold/tests/tenants/shares.rs`.

**Cost.** A share from another tenant can make a change of shares retry.
