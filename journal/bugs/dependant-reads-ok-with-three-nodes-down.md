# A dependant of a fault read `ok` while its edge was unreachable

## Found by

The independent test of the core.

## Symptom

With three of seven nodes down, steps that resolved to a faulted key were confirmed.

## Cause

A review compared only computation hashes with the faults, and relied on the fault's own search for resolved keys and
awaits.

## Fix

The search now precedes the commit. If it is inconclusive, the same log entry adds a doubt that names no node. Its first
form was not idempotent, so a node that received no replies restarted every job without end in simulation seeds 146 and
160. Reviews then evaluate each job from its records, which compares the resolved keys, and execute every step that used
thunks again. Withholding all results until the nodes return was rejected: it stops the cluster's answers, and fails if
the records are lost.

## Test

`crates/node/tests/cluster/fault_propagation.rs`: `dependant_whose_edge_is_unreachable_is_never_ok`.

## Cost

A fault's commit waits for a search of all replicas. While three nodes are down, a fault can cost as much as a suspect:
running jobs continue from their records, and steps that used thunks are executed again.
