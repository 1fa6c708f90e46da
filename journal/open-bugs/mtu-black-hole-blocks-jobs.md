# One node that loses its large packets stalls the cluster's jobs, and stays up

**Kind:** hang.

**Trigger:** five nodes. The packets of over 1,400 bytes from one follower to its peers are dropped, as by a wrong MTU. Heartbeats pass.
The other four nodes, with the leader and the coordinator, are fully connected.

**Expected:** a job of 20 steps ends in under a second, as it does when all of that node's packets are dropped (2 of 2 runs).

**Got:** in 4 of 7 runs, one of the first three accepted jobs was still `running` after 240 s, with every member `is_up`. The other jobs took
18 to 103 s. **The script is therefore intermittent.** With the rules in the `output` hook, which is a filter on the node's own machine, the
first job stalled in 3 of 3 runs, and the one run that waited longer was unfinished after 1,100 s. With `--inbound`, the first job took
about 110 s, and the node was then marked down (3 runs).

**Cause, by reading:** liveness has one state for each peer, and any round trip resets it (`record_round_trip`,
`crates/transport/src/liveness.rs`). Pongs on the urgent lane therefore keep the node reachable while its small and bulk connections are
stalled. The coordinator keeps planning steps on it, with a quarantine of only 2 s after a failed call (`crates/scheduler/src/dispatch.rs`),
and a worker retries its record writes without end. The symptom is that of `worker_reaches_only_leader`, but here every node reaches every
other, so a fix that counts reachable peers leaves this case.
