# Seeds that fail

A seed can change its meaning with any commit, so each was traced on the commit that is named. No trace so far leads to a commit after ce44c10.

| seed | commit | violation | what is known |
| --- | --- | --- | --- |
| 44001532 | bb58cb4 | A returned result is lost. | [The sweep removed objects of retained jobs](../bugs/removal-before-loss-is-recorded.md) whose records had lost their pins with three disks, before the ledger listed that loss. The seed also fails on ce44c10, and passes with the fix. |
| 44042224 | bb58cb4 | A returned result stays `unavailable`. | Four of nine nodes have failed: one is isolated, one cannot send, one has a full disk and one is wiped. The object's record is unreachable, and `wait` does not compute the result again. No fix was attempted. |
| 44050961 | 007e0ac, 2ca6597 | The same. | Four of seven nodes have failed, in the same four ways. The cause was not traced. |
| 44071406 | 007e0ac, 2ca6597 | The same. | Three of seven nodes are killed at once, with no other fault. The cause was not traced. |
| 42010990 | e811cb7, bb58cb4 | A new upload cannot be deleted. | The deletion succeeds, but a read then stays `unavailable` instead of "not found". Two nodes are down, and a third still counts as a lost disk 330 s after its replacement. [That is fixed](../bugs/disk-ledger-outruns-confirmation.md). |
| 42010902 | e811cb7, bb58cb4 | A result is never confirmed or faulted. | The audit is wrong. `check_suspect_results` lists the retained results once. One job then expires, and a node becomes suspect. A released job's results [stay `unconfirmed`](../../docs/guarantees.md). The audit should skip a result that is no longer retained, as `check_reruns` does. |
