# A tail-calling step was checked on its first node

## Found by

The independent test of the core's leads.

## Symptom

6 of 10 checks ran on the node that had executed the step's own reduction.

## Cause

After a memo hit of a tail call, the step's executor was the producer of the last reduction, and only that node was
excluded.

## Fix

The coordinator forbids the step's witness, which executed the first reduction. A worker reports that node after a memo
hit too. Before a checker executes a tail call, it reads that call's record. If only this node has given the outcome, it
evaluates the call as a thunk, whose own check runs elsewhere.

Forbidding every node of the chain was rejected. The coordinator does not know the nodes in the middle, and with two
workers no node would remain.

## Test

`crates/node/tests/cluster/check_placement.rs`: `each_reduction_of_a_chain_of_tail_calls_is_checked_on_another_node`.

## Cost

`verify` and `--execute-twice` read one record for each tail call, which made a chain of
5,000 calls 12 to 19 times slower on a loaded machine. An unreachable record does not stop the checker. Sampled checks do not, so they may repeat a later
reduction on its own node.
