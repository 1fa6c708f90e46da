# A read can miss a step's record

A write goes to a substitute if it cannot reach a holder. Until the substitute announces or hands off the record, a fast read that asks
that holder misses it. A thorough read misses a record that passed over every node that it asks, if those were not marked down.

A miss repeats an execution. Published results are in the control log and object records are confined to the searched nodes, so neither
is affected.

No fix was attempted, because each has a large cost. A fast read would have to ask all three holders for every miss, which triples the
lookups of every new step. Confining step records like object records would stall workers until the unreachable nodes are marked down.

`crates/replication/src/tests/known_bugs.rs` has an expected failure for each read.
