# A job that checks every step stalled after the loss of a minority

**Found by** simulation seed 73500001 with `--stripes`, on `8227c9ea` and `52d16f94`.

**Symptom.** Node 0 had a hung disk, and node 2 could not send. An accepted job with `execute_twice` still ran after 330 s.

**Cause.** Node 0 had registered the evaluation of an await, which it could not finish. It was marked down, but its log never told it so, and it kept answering the
registry that the evaluation ran. The check that replaced it on node 1 waited for that entry for ever. The faulty node and the retried commits were not involved in that wait.

**Fix.** The registry [removes the entries of a node that is marked down](awaits-wait-for-down-node.md), which has the cost too.

**Test.** `awaits_do_not_wait_for_a_node_that_is_marked_down`.
