# Founding a cluster only once

## Problem

The first seed founded a cluster whenever a majority of the seeds had empty disks. With 11 nodes and five
seeds, emptying the seeds made a second cluster with the same CA. It answered 404 for returned results, and a
tenant of the first downloaded 20 of 20 uploads of a tenant of the second, because tenant IDs are ordinals and
only consensus messages carried the cluster ID. With one seed, one emptied disk sufficed.

The wrong guess was that an application from an empty peer proves that no cluster exists. It proves that about
one disk. No simulated fault emptied a majority of the seeds, since the simulation made every founder a seed.

## Options

An emptied seed that is cut off sees exactly what a seed sees at the first start. So some state outside the
data directory must differ. None of the options was measured; they differ in safety and in the operator's work.

| option | why not |
| --- | --- |
| Do not found after hearing a member | Fails during a partition. It is kept, as the way in which emptied seeds find the cluster. |
| A flag such as `--new-cluster` | It stays in the unit file or the script, and is there at the next start. |
| An `init` request to a running node | Safe, but every existing script that creates credentials and starts nodes would hang. |
| A plain marker file in the credentials, removed at founding | A replacement machine gets its credentials from a copy that predates the founding, with the marker. |
| A marker that expires | Needs clocks, and is unsafe until then. |
| **A marker that is valid only as the original file** | Chosen. |

The permit's text names its own inode, its creation time and the machine's boot ID, so neither a copy nor a machine
image carries it. `create-credentials` writes one, so a cluster that uses that directory in place starts as before.
A first seed on another machine needs one more command. That cost cannot be avoided: its copied credentials are the
same bytes as a replacement's.

The founder syncs the new state, then revokes the permit, and only then tells its peers. Revoking first would
leave no cluster and no permit after a crash in between. In this order, a crash leaves either a member, which
revokes the permit at its next start, or a cluster of which nobody has heard.

## The ID on connections

A check in the handshake alone has a hole: two empty nodes connect, and later join different clusters. Closing all
connections at admission would make every node of a forming cluster see its peers fail. So a node sends its ID once
on each open connection, before its first packet as a member.
