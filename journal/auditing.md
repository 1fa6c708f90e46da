# Receipts, bundles and provenance

## What a bundle contains

A regulator must be able to re-execute any step offline, including one that builds its graph at run time.

| option | verdict |
| --- | --- |
| Collect the run-time thunks and their values from the cluster | They are intermediates, which are evicted, and each value would have to be published first (I4). Not built. |
| Execute the step during the export, and keep only the objects that it read | The smallest bundle for a lookup in a large tree, but an export would cost a whole execution on the client. Not built. |
| Keep everything that the description reaches, and derive run-time thunks again in the replay | Chosen. It needs no new cluster state. The cost is that a bundle for one entry of a tree holds the whole tree. |

A single step's bundle needs its inputs' values, and its receipt shows their hashes. So a receipt
publishes the step's demands in a free job, unless all are published already.

Each record has its own hash, so that an error names the changed object; one checksum for the file could not.
The manifest is last, because the objects are discovered while they are written, and that also detects truncation.

A valid signature does not make a receipt's readable fields true. The replay rebuilds the receipt from the
thunk whose hash is the computation hash, and compares all of it.

## The signing key

A key in the control log could be rotated, but would put a secret in every snapshot. A separate file
would have to be distributed to each node. Every node already holds the CA key, so the Ed25519 seed is
derived from it. The costs are that any node can sign, and that there is no rotation without a new CA.

## Provenance without an index

An index from objects to jobs would add a record write for each input to the main job. The queries read
descriptions instead, so the main job pays nothing, and `uses` takes time in proportion to all of a tenant's graphs.
A selection from a stored tree is resolved first. Otherwise every output of a graph that selects its files
from one directory would depend on every file.

One run on five local nodes, with a development build at a load average of 72, for a graph of 46,670 steps over a
directory of 20,000 files:

| command | time |
| --- | --- |
| `diff` of two such jobs | 0.10 s |
| `uses` over both | 0.10 s |
| `sources` of the root | 0.14 s |
| `export --ancestry` (8.6 MB) | 1.5 s |
| `replay` (26,670 executions) | 1.1 s |
