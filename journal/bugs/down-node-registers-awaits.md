# A node that was marked down still registered new awaits

**Found by** `awaits_do_not_wait_for_a_node_that_is_marked_down`, once it had the 30 jobs of depth 20 of [its script](awaits-wait-for-down-node.md).

**Symptom.** Jobs whose registry the down node still reached took 16 s of simulated time, and the first jobs took 6 s. They advanced only every 5 s.

**Cause.** The registry removed that node's entries every 5 s, but accepted new ones in between.

**Fix.** It refuses the registrations of a node that is marked down.

**Cost.** Until a returning node is marked up, it may evaluate a thunk that another node evaluates too.
