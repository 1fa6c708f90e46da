# After a loss, nothing shows whether an object had been an upload

Only a blob's record says that it is an upload. Take two histories that differ in one upload of a small blob, whose record and replicas are
on three disks that are then lost. The remaining nodes are equal in both. A job now stores the same bytes, and is released. The release should keep
the blob in one history and remove it in the other, so every rule is wrong in one.

| the job's object | rule | effect |
| --- | --- | --- |
| An input that was sent before the acknowledgement | Keep it, since the user may have sent it to replace the upload. | `release-keeps-inputs-packed-during-outage`: about 5% of the inputs stay until they are deleted. |
| A result | Remove it. | The upload, which was lost already, is readable only while the job is retained. Running the graph again restores it. |

Keeping results too would retain a share of those of every graph that is run again after a loss. Only a record of each upload outside its three holders
would tell the histories apart. That was [rejected](../final-removals.md#design) for its cost, and would not cover existing uploads.
