# A new template in a renamed directory counts as crashed

The independent test of the last Python fixes found it. A program writes a new output with `compute=False`, renames its parent directory and exits normally. `open_dataset` then says that it has ended abnormally,
because the exit handler looks for its records at their original paths. It is a cost of [refusing a crashed template](../bugs/crashed-new-template-is-read-as-data.md), which was kept because that bug read fill values as data.

One fix had a normal exit write to the process's lock file, through a second descriptor. It worked, but failed `test_pending_writes_share_one_descriptor`, and was withdrawn. Writing through the lock's own descriptor should satisfy both.
