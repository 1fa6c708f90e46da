# A repeated bucket restore waited indefinitely after a reboot

**Found by** the independent test of the fixes after `52d16f94`, by reading.

**Symptom.** The machine rebooted while `cluster up --restore-from` still read the manifests. The repeated command printed "Waiting for node 0 to serve" without end.

**Cause.** A founding permit is valid for one boot, and `cluster up` wrote one only in a new directory.

**Fix.** With `--restore-from`, it writes the permit again if the earlier restore has not used it and no node runs.

**Cost.** None.

**Test.** `a_restore_is_repeated_after_a_reboot_before_its_founding` in `crates/hashfold/tests/membership/backups.rs`.
