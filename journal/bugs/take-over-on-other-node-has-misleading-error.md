# `--take-over` on a node other than the first seed had a misleading error

**Found by** the independent test of the fixes after `52d16f94`.

**Symptom.** In a first restore, that node exited because it "belongs to an earlier restore", and advised empty data directories, which changes nothing.

**Cause.** One message served both another URL and a cluster that the first seed had founded without the option.

**Fix.** The second case has its own message, which says to omit the option or to pass it to the first seed.

**Cost.** None.

**Test.** `a_restore_refuses_the_directories_of_an_earlier_one` in `crates/hashfold/tests/membership/backups.rs`.
