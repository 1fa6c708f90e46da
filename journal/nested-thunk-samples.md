# The samples of nested thunks

## Problem

If a run-time thunk awaited another, and its node stopped before the sample had ended, the inner thunk was never checked.
[The fix for the first level](bugs/thunk-sample-is-dropped.md) had two gaps. Nothing named the nodes that awaited further down, and a
repeated step took its thunks as memo hits, so it never reached theirs.

## Options

| option | verdict |
| --- | --- |
| Every nested run monitors its own workers | A recursion keeps one run in memory for each await until all samples have ended. Not built. |
| The job asks every member | Any node that is down makes every job repeat all its awaiting thunks. Not built. |
| Each report and step record has the set of awaiting nodes | A new record format, with a set of up to all nodes kept for years, for a fact that matters for minutes. Not built. |
| Each node remembers, for each job, where its thunks awaited, and the coordinator follows those lists | Chosen. A list is lost only with its node, and that loss causes a resampling anyway. |

Naming the nodes is only half of the fix. A resampling now also executes each awaiting thunk again, and so descends to any depth. Its
nested runs claim each thunk from the node that started it, since a recursion such as Fibonacci has exponentially many paths. A resampling
is monitored like the first sample.

## Cost

Without a failure, a job sends one more request to each node that executed only thunks. After one, the lists do not say which subtree was
on the stopped node, so every awaiting thunk beneath the affected steps is executed once more, in idle slots. Other thunks are sampled at
the usual rate. A job on thousands of nodes may see a failure during each resampling, so there are at most three.

The first version also sampled a thunk each time that a resampling met it. At a check rate of 1, a Fibonacci recursion of 21 thunks then
took 818 attempts after its node had stopped. With one sample for each node and resampling it takes 293, which includes computing the lost
values again, against 61 without a failure. For 11 and 31 thunks it takes 142 and 486.

A resampling has since become [one recursion that waits for its checks](bugs/thunk-check-is-dropped-after-eviction.md). It is no longer
monitored, and has no limit of three.
