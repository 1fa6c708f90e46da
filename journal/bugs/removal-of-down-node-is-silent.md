# `cluster remove` of a down node did not say what it waited for

**Found by** the independent test of the core, as a lead.

**Symptom.** With two of seven nodes down and a third damaged, the removal of a down node printed only its first line within 80 s.

**Cause.** The message of every 30 s was only for a node that is up, and the error only for a cluster without pending repairs.

**Fix.** For a down node, the message has the number of pending repairs and the nodes that are down.

**Cost.** None.

**Test.** `the_removal_of_a_down_node_names_the_pending_repairs_and_the_down_nodes` in `crates/hashfold/src/cluster_command/removal.rs`.
