# A node was doubted for an outcome that it had only published

## Found by

Simulation seed 31010768 on b44077c.

## Symptom

Node 4 corrupted an output, node 5 published it, and three nodes stopped. A later run published the right outcome. Node 5 was doubted,
and node 4 was not, so its other wrong results were not reviewed.

## Cause

The evidence of two conflicting publications names their publishers, and the arbitration took those for the executors. The step's record
had no witness of the wrong outcome, which the arbitration took for a record of format 1. With the witness present, it blamed no node.

## Fix

The arbitration takes each executor from a self-contained witness of the outcome. It doubts no publisher of an outcome that the record
lacks. If a witness may be on silent nodes, it is repeated when they return, also after it has doubted a node.

## Test

The last three tests in `crates/node/tests/cluster/unproven_culprits.rs`.

## Cost

None. While the record of a wrong outcome is unreachable or lost, a check or a review still writes its coordinator's name as that
outcome's evidence, which reads like format 1. That node can be doubted, which causes a review, but does not become suspect.
