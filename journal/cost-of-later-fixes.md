# What the fixes since 84dff27 cost

## Questions for many machines

The fixes after fb6507a5 were never timed, and the upload was last compared with 84dff27 on different clusters. Local nodes share their cores, and have no grid below 129 nodes.

1. On the same 240 machines, how do the upload and the nightly graph compare with 84dff27, with and without nodes down?
2. Does an accepted job finish after the loss of a minority on the default path, without `upload --protect`, and how long does it take?
