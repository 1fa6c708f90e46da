# Partitions on machines

## Questions

Local nodes share cores, have no latency, and pay almost nothing for a packet. So only machines answer these questions:

1. On 240 one-core machines, what do fewer messages and partitions each gain for `audit`, against c489607?
2. Where does the remaining time go: the serial start, the workers, the owners or the tail?
3. What does an upload wait for, once it no longer packs?

The cluster has 240 machines because the targets and the earlier profile are for that size.

The second run traces every call, and asks:

4. With each series on one machine, is the tail the 131 MB that the final sum receives? How fast do bare sockets carry them?
5. Which calls does the rest of the tail wait for?

The third run asks what pacing and a reserved worker each gain, and whether stripes cause the tail over 72 GB.
