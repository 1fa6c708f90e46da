# Where the time goes

## Questions

Local nodes share their cores, and pay almost nothing for a packet. So only machines answer these questions, and only several hundred have the tail of the full job.

1. Where does the nightly graph of c4c2bff9 spend its time on 499 machines, and what do idle slots wait for?
2. What makes later jobs slower than the first?
3. What does the job wait for while 4% of the nodes are down?

The second run needs only 160 machines, since it asks about the load of one machine:

4. With a plan that keeps the steps of a series together, how long must a queue be before a handover of short steps pays?
5. What do fewer probes of workers, and fewer verdicts against busy nodes, each gain?

The third run asks, on 499 machines again, what all changes together leave of the tail, with and without nodes down.

The fourth run repeats that table for the last change, with the default release profile, and asks whether a starved host still gets its verdict.
