# The dashboard hid unreachable and lost data

**Effect.** With ten of 40 nodes dead across four racks, the page looked milder than after the harmless loss of one rack. Later, and after the disks were lost for good, it said
"no under-replication is reported". `cluster_nodes_up` stayed at 40 with 32 nodes dead.

**Cause.** The page summed the nodes' counts of under-replicated copies, and data without any live copy has no node to count it. The count of missing objects follows only after
the delay of repair, and the page showed it only as a node's state. Only a leader marks nodes down, so without a majority the view never changes.

**Fix.** `GET /v1/availability` derives the unreadable share of the ring from the view alone, for replicas and for stripes, and the page shows it first. Counting objects at once
was rejected, since every node would scan its records at each failure. A node without a majority counts only itself as up. Probing all members instead would cost N² messages a scrape.

**Tests.** `unreachable_and_then_lost_data_is_reported_until_its_nodes_return`, `every_down_node_comes_first_with_its_rack` and `a_node_without_a_majority_does_not_report_all_nodes_as_up`.
