# Without an atomic exchange, a commit can lose another program's change

On a file system with `RENAME_EXCHANGE`, a commit [examines what it has replaced](../bugs/commit-loses-concurrent-change.md). NFS and exFAT have only a rename, which
destroys the entry that another program has put there since the last check, and reports nothing of it.

| option | verdict |
| --- | --- |
| Rename the target away, check it, and create the new entry exclusively | The entry is absent meanwhile. A Zarr reader takes that for the fill value, and a kill makes it permanent. |
| Link the target to a backup first | A link switch does so, but a replacement after the link is lost all the same. |
| A lock or a lease | The other program takes no lock, and a lease does not delay a rename. |

The expected failure is `known_bug_a_change_just_before_a_rename_is_lost_without_an_exchange` in `crates/client`.
