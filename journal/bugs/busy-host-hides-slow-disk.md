# A slow disk or link was never named on a host without idle time

**Found by** the independent test of the core.

**Symptom.** Among 24 nodes, one whose syncs took 0.5 s was not named within 40 s while idle-priority loops used its host.

**Cause.** [The fix for false verdicts](busy-nodes-call-themselves-slow.md) dropped every new verdict against a disk or a link while the host was saturated, however long that lasted.

**Fix.** Saturation only defers the verdict. The node then probes its disk every second, and logs the verdict once every check for 20 s has found a delay. The longest job of the nightly
graph takes 11.8 s, so its messages cannot keep a node saturated for that long. That was not measured on machines again.

**Cost.** From 24 nodes on, such a node is named after 20 s. Until then it makes one more sync and one comparison with its peers a second.

**Test.** `disk_that_stays_slow_is_named_although_its_host_has_no_idle_time` and its variant for a link, in `crates/node/tests/cluster/slow_nodes.rs`.
`delays_that_end_with_each_saturation_of_12_s_make_no_outlier` guards the earlier gain.
