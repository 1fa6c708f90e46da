# Healthy nodes called themselves slow

## Found by

The nightly graph on 499 machines.

## Symptom

Four jobs caused 133 verdicts against hosts, disks and links. Each moved steps away from their inputs, and those against hosts lasted into the next job.

## Cause

The kernel and a tunnel process a node's packets outside its process. A node that was busy with messages therefore seemed starved by its host. Its reads and syncs
waited for the core, so its disk and its link seemed slow too.

## Fix

The verdict against a host counts the node's own traffic as CPU time that it got. From 24 nodes on, a new verdict against a disk or a link needs a quarter of a core to be idle for 0.2 s.
Four such jobs then caused no verdict, and 7 fell between them.

## Cost

In those clusters, a slow disk or link is named 0.2 s later, and [20 s later](busy-host-hides-slow-disk.md) while its host is saturated. Two hosts that a real-time loop starved were still named,
1.2 and 2.0 s after the job's receipt.

## Test

`node_whose_own_traffic_takes_its_core_is_not_starved` and `disk_is_not_blamed_while_its_host_has_no_idle_time` in `crates/node/tests/cluster/slow_nodes.rs`.
