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

## The resulting design in detail

### Auditing

The operator adds `--tenant NAME` for another tenant. An unknown NAME creates an empty tenant, whose
auditor finds nothing.

These commands take any step that an unreleased job of the tenant described, whether or not it was an output. A thunk that a
procedure created at run time is covered through the step that created it. A step that has a result runs again
[without limits](../docs/sandbox.md#limits), and a result whose bytes were evicted is recomputed.

`eval`, `verify`, `receipt` and `export` run jobs of their own, which publish the results that they show. Those jobs are free,
unless the step or an ancestor was never [paid for](../docs/billing.md#price).

### Bundles

A false receipt may claim a result for a step that never finishes. So each execution gets at most 3.2 x 10^13 fuel, which can take hours,
and a step and its ancestors may evaluate 4 million thunks. `--unlimited` removes both limits. A replay that reaches one does not refute
the receipt. The receipt's own `limits` do not bound a replay: one from an earlier release states too little fuel if its job took the
result from a job with higher limits.

### Receipts

| `limits` | the largest limits of the step and its ancestors in one of its jobs, with at least the `fuel` that their recorded executions require, apart from deeply nested thunks. `replay` starts with them, and raises them [within bounds](../docs/auditing.md#bundles). |
