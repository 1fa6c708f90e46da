# A cut-off coordinator that stays up keeps its jobs

This is the rest of [a bug](../bugs/cut-off-node-keeps-jobs.md) that the independent test of the core found. A follower that reaches only
the leader stays up while a majority or three replicas need it. It cannot write records, so the jobs that it coordinates wait until a link
or a node returns. Accountants and maintainers are chosen by `is_up` alone too.

No fix was built. `reassign_jobs` runs in the replicated state, which does not know that a member is cut off. A fix needs a log entry that
says so, or that moves a job. Relaying the node's calls through the leader would serve every role.

`tests/known_bugs/core/cut-off-coordinator-keeps-jobs.py` shows it.
