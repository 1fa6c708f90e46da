# After an unnoticed rollback, returning nodes can undo a later deletion

The independent test of the operator's tools found it. Three of five nodes commit ten deletions, and the tenant uploads stored blobs again. One of the three then gets an old copy of its disk,
and the other two are down. The tenant deletes the blobs. When the two return, their grants have an epoch of the lost entries, which exceeds the new tombstones.

The deletion moves past the lost epochs of the grants that it reads, but no running node has these.

| option | verdict |
| --- | --- |
| Skip many epochs in each generation, as a restore does | The lost entries usually begin with a generation too, as in the script, and would skip as many. |
| Skip by the term or the time | The lost log may have the later term, and clocks may be set to any time. |
| Raise the tombstones when the nodes return | That would revoke the uploads that followed the deletion. |
| Store the generation in each grant | It would work, but changes the format of object records and their merge. It was not built. |

Deleting the objects again removes them. `tests/known_bugs/leads/returning-nodes-undo-deletion-after-rollback.py` is the expected failure.
