# Monthly limits, and the export of usage

The operator could limit a tenant's bytes and queued work, but not its spending, and had to read one bill at a time.

| design | why it was or was not chosen |
| --- | --- |
| Refuse new jobs once the month's prices reach the limit | One job without a budget can exceed the limit by any amount, which is the case that a limit is for. |
| Give each job the remainder as its budget, and reserve nothing | Concurrent jobs each spend the whole remainder. |
| Check the limit in `Settle` | A job would learn of it only after all its work, and an accepted job could not finish. |
| `Start` reserves the job's budget, and a job without one gets all free credits | Chosen. A budget is already an exact bound on a job's price, so the limit is exact too. |

The reservation is in the header of the job's options, so the log computes it from the unfinished jobs, and no failure can leak one.
The cost is that jobs without a budget run one at a time under a limit, and that each has the slower billing path of a budget.
A tenant without a limit pays one lookup in a map.

Months are those of submission, as in `usage --since`, so the limit and the export agree. Only entries of format 6 add to a month:
nodes upgrade from different checkpoints, and would otherwise disagree. Stored bytes are measured at the time of the export. Byte-days
would need a daily entry in the log, and no price depends on them.

## The dashboard

After a restart of the whole cluster no node has a copy of a running job's timeline. Storing the samples would cost three syncs a second
for each job, so the lost part is marked as unknown instead.

A running job shows the failure of its lowest failed step. It is withheld while `execute_twice` has not checked it, or a budget does
not pay for it, since its log would be a free or unchecked answer.
