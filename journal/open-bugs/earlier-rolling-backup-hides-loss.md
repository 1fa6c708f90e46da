# Restoring an early release's rolling backup can report no lost segment

The releases before `c489607` save their peers' sync counts only with a write to the log. If no entry is committed during a rolling backup, its control logs
are those of a stopped cluster, so no copy exposes another. Uploads from between the copies are then `not_found` instead of `lost`.

| option | verdict |
| --- | --- |
| Distrust every copy of those releases | The restore of a stopped cluster would report every segment as lost, and waive payments. |
| Compare the copies' records | A difference between holders would expose the backup. The restore would have to read every table before it founds the cluster. |

Neither was built.
