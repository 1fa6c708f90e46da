# A runaway recursion takes a node beyond `--memory`

A Fibonacci procedure without a base case takes a node with `--memory 2GiB` past 3,000 MiB in about 10 s. It does not show every time.
The independent test of the fixes of bills and uploads found it, also on a405c0b. The cause is not established, and no fix was tried.
No memory budget covers the awaits at many levels of one recursion.

## An unfinished fix

An open await takes about 50 kB, and awaits under 1 MiB are not counted. Commit `9ba3e2a` counts all of them, and aborts the largest
job of a tenant that is over its share. On a node with 2 GiB, four recursions then ended in 5 to 17 s with peaks of 1,399 to 1,728 MiB,
instead of 1,625 to 3,201 MiB. It is reverted because its estimates for remote workers and replayed steps are untested.
