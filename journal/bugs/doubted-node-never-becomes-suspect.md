# A node whose results were doubted did not become suspect for them

## Found by

Simulation seed 21017050 on commit 954c010.

## Symptom

A faulty node was doubted, caused another fault, and went on to return a wrong result.

## Cause

An arbitration ended at once if a witness was not trusted, which had meant that its node was suspect already. A [doubted
node](wrong-code-survives-its-fault.md) is not, and still executes. The simulation also took it for a suspect.

## Fix

Only a proven suspect ends an arbitration. The simulation's check of results after a suspicion counts proven suspects,
as it did before nodes could be doubted, and it still allows no healthy node to be doubted.

## Test

The seed proves nothing about the fix, since the simulation no longer checks results after a mere doubt. The test is in
`crates/node/tests/cluster/unproven_culprits.rs`: `doubted_node_becomes_suspect_when_its_review_proves_it_faulty`.

## Cost

The review of a doubted node starts up to four third executions for each job.
