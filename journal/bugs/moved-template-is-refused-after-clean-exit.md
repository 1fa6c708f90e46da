# A template in a renamed directory was refused after a clean exit

**Found by** the independent test of the last Python fixes. It was a regression of 6d9d24c6.

**Symptom.** A program wrote a new output with `compute=False`, renamed its parent directory and exited normally. `open_dataset` then said that it had ended abnormally.

**Cause.** The exit handler found the process's records by their original paths.

**Fix.** A normal exit also writes to the process's lock file, through a descriptor that it has kept open.

**Test.** `test_template_in_a_renamed_directory_is_refused_only_after_a_crash` failed without the fix.

**Cost.** One descriptor for each lock file. A copy that is made while the program runs is still refused.
