# An endless step above its share delays another tenant's steps

An endless step holds 500 of a node's 671 MB, and another tenant runs steps of 250 MB. Some of those wait for 2, 4, 8 and then 16 s,
although a step within its tenant's share should start at once. This is the cost of [the reserved periods](../bugs/large-step-starves.md),
without which a finite large step never finishes.

On one node both cannot hold: the two steps do not fit together, an execution cannot be paused, and nothing shows whether the large one
is finite. A delay is the smaller harm. In a cluster, the waiting step [moves to another
worker](../bugs/reserved-period-delays-step-in-cluster.md). It still waits if every worker with enough memory has such a period, or if it has
awaited or returned a thunk, since another node could have to repeat that work.

A fix needs a pause that frees memory. One design on paper protects the page of the execution's limit word, which compiled code reads at each
fuel check, and waits in the signal handler while another thread moves the linear memory to a file. It was not built. [Weights](../weights.md) do
not help, since they divide slots and not memory.
