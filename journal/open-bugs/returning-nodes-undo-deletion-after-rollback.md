# After an unnoticed rollback, returning nodes can undo a later deletion

The independent test of the operator's tools found the first case. The attempt to fix it found the second, a lost upload, which the [operator's decision](../diverged-logs.md)
has since replaced. The table predates that: in its first and third rows, a read now fails with the code `lost` until that decision. The second row is still open.

Nodes 0 to 2 of five upload a stored blob again, and nodes 2 to 4 delete it. Between the two requests, node 2 gets an old copy of its disk.
When all nodes meet, the deletion's log prevails. The grant then has an epoch of the lost entries, and is compared with a tombstone of the other log.

| order | removals in the lost entries | required | today | with the attempted fix |
| --- | --- | --- | --- | --- |
| upload, then deletion | 0 | deleted | deleted | deleted |
| upload, then deletion | 5 | deleted | **readable** | deleted |
| deletion, then upload | 0 | readable | **deleted** | **deleted** |
| deletion, then upload | 5 | readable | readable | **deleted** |

## The attempt

A node that adopted another log compared the two states' generations, which gave each tenant's last common epoch and last lost epoch. It then
repeated the removals between those epochs, except for objects with an `AddRegrants` entry. That spared later uploads in the surviving log,
and changed no format. The table has its results on a simulated cluster.

It fixed the second row, but lost a confirmed upload in the fourth, so it was withdrawn. By reading, it would also have taken an upload
whose tombstone came from a release, since the log does not tell releases from deletions.

## Why no rule is right in both orders

Nodes 0 and 1 take part only in the upload, and nodes 3 and 4 only in the deletion. Each pair sees node 2 continue from the same copy. So their
logs, records and sync counts are the same in both orders, apart from clocks, which may be set to any time. Only the current disk of node 2
shows which request came last. If that node is down, the other four must give one answer for both orders, and it is wrong for one of them.

That also rules out a generation in each grant, and a returning node that lowers its own grants. Both recognize a lost epoch, but not when it was issued.

While node 2 is up, its sync count can show the order, until it restarts with a higher count than its peers have seen. A partial fix could use that. It
was not built: it needs a further message and a row for each deletion, and deleted objects would still be readable until the removal is repeated.

## Earlier options

| option | verdict |
| --- | --- |
| Skip many epochs in each generation, as a restore does | The lost entries usually begin with a generation too, and would skip as many. |
| Skip by the term or the time | The lost log may have the later term, and clocks may be set to any time. |

Repeating the deletion corrects it. The expected failure is `tests/known_bugs/leads/returning-nodes-undo-deletion-after-rollback.py`.
