# A runaway recursion takes a node beyond `--memory`

A Fibonacci procedure without a base case takes a node with `--memory 2GiB` past 3,000 MiB in about 10 s. It does not show every time.
The independent test of the fixes of bills and uploads found it, also on a405c0b. The cause is not established, and no fix was tried.
No memory budget covers the awaits at many levels of one recursion.
