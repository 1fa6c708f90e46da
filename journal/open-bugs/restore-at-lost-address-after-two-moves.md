# A directory from before two moves is refused at the lost address

The independent check of [the fix for old machines](../bugs/old-machine-counts-as-backup.md) found this, and that fix caused it. Two of
three nodes moved twice, and the last move was the log's last entry. After a power loss, their first directories started at the last
addresses. One stayed out, so no node served. Starting it at the address before the last move restores the cluster.

By reading, the surviving peer has not saved that the last move is committed, and so reports the address before it.

No fix was tried, since the peer would have to report its uncommitted entries. The earlier fix stays, because its bug lost data.
