# An aborted third execution ended the arbitration

## Found by

The independent test of the open leads.

## Symptom

The only third node with enough memory was down for 90 s. No node became suspect, and the faulty node's wrong results stayed `ok`.

## Cause

An arbitration without a third outcome returned before it doubted any node.

## Fix

It doubts both executors, also after 20 s without any third node, and is repeated when the nodes that were down return.

That relies on the review, which could give a step to its doubted executor, and so confirm an error that the node makes every
time. A review now avoids that node.

## Cost

The healthy executor's results are reviewed too. The steps that a review repeats are not handed over.

## Test

`aborted_third_execution_doubts_the_executors` and `doubted_node_does_not_confirm_its_own_result` in
`crates/node/tests/cluster/open_arbitrations.rs`.
