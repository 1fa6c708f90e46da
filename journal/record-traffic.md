# The traffic for records beside weak machines

On 499 one-core machines, 90% of the nightly graph's steps had executed after 4 s, but were reported only after 7 to 10 s. A packet costs such a machine
about 0.3 ms, and about one machine in fifty is several times weaker. These figures are from the traces of four jobs on c4c2bff9.

| cause | evidence |
| --- | --- |
| Every wide write waited for a weak replica or relay. | Its median duration was 0.4 to 0.5 s in a job's second second, and then 1.3 to 4.6 s. Up to 29% of the slow requests shared a late relay. |
| The cluster's writer then exceeded its timeout of 2 s, and each group wrote by itself. | Forwarded writes fell from 50 a second to none, and direct ones rose from 40 to 100. |
| Bypassing a node added to its load. | It got up to 400 announcements a second, and a handoff for each segment after each write. |
| Owners searched nine nodes for each displaced claim, and waited for the slow one. | 1,200 to 2,700 `ReadRecords` for each node and job. |
