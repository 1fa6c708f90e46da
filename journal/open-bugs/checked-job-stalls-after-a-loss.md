# A job that checks every step stalls after the loss of a minority

**Found by** simulation seed 73500001 with `--stripes`, on `8227c9ea`.

**Symptom.** Of five nodes, node 0 has a hung disk, node 2 cannot send, and node 3 corrupts every result. An accepted job with `execute_twice`, which node 3
coordinates, still runs after 330 s. Its driver keeps logging the state of its steps, and the owner of one partition was replaced at 9.8 s.

**Cause.** It is not known, and neither is the first commit that has it. Nodes 0 and 2 each retry the commit of a determinism fault until the end,
so a step may be waiting for one of them.

**Test.** `lost_minority_may_stall_a_checked_job`.
