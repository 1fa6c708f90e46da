# A repeated commit task fails although its write is complete

If a worker dies between the commit and its report, `distributed` repeats the last task. That finds no staging directory, and raises `HashfoldError`.
It [no longer claims](../bugs/retried-commit-reports-conflict.md) that nothing has changed, and the output is whole.

The task must not succeed whenever the directory is absent, since a worker on another file system sees the same. A fix needs a record that outlasts the directory,
and an owner that removes it. None was implemented.

The expected failure is `test_repeated_last_task_succeeds`.
