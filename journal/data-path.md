# Compilation, large inputs and linear memory

All figures are from release builds on a 32-vCPU virtual machine with a load average of 60 to 180 from other work.
Its hypervisor takes back free pages, so the cost of touching new memory varies from minute to minute.
Equal runs differ by up to six times in system time. Byte counts are
exact, and no figure here shows that a target on real machines is met. *Before* is commit `29fd8a7`.

## One compilation, at upload

Every node compiled every module under 512 KiB. In a profile of `pipeline --scale 0.1` on 4 nodes, compiler
processes had 37% of the samples of the first run.

| three alternating runs on 6 nodes of 2 slots | before | after |
| --- | --- | --- |
| `run` of 6,000 steps over ten new modules, with no earlier `upload`: CPU s of all compilers | 4.95, 6.01, 6.85 | 2.85, 1.96, 2.36 |
| The same: wall time, s | 0.72, 0.95, 0.96 | 0.76, 0.68, 0.76 |
| `pipeline --scale 0.1` after `upload`: makespan, s | 2.36, 3.05, 2.35 | 1.67, 1.62, 2.57 |
| The same: CPU µs a step, of the median run | 1,206 | 534 |
| The same: upload, s | 2.69, 2.53, 2.83 | 2.93, 2.66, 2.73 |

The first two rows are the gain of sharing alone. The others add the move of the compilation into `upload`, where it
overlaps with sending and protecting the inputs. The second binary also had the changes to large blobs below.

| option | verdict |
| --- | --- |
| Every upload of a module sends its code to all nodes | One client that stores thousands of modules would cost each node as many transfers. A plain upload only compiles, and `upload` asks for the distribution of at most 64. Not built. |
| The coordinator announces a job's modules before it plans | It costs a message to each node for every job, also a memoized one. A worker instead fetches the code and the module at once. Not built. |
| A rejected module is tried on all four candidates | It would spend the compilation limit five times in sequence. A rejection ends the search. |
| Sampled checks compile under `SCHED_IDLE` or at nice 19 | By the kernel's weights, 0.3 s of compilation would take 20 to 100 s on a machine that other programs fill. Nice 10 gives 3 s. Not measured. |

A background compilation has its own process and takes no lock of its module, since a job would otherwise wait for
a process that is meant to be starved.

## Large blobs

Bytes are `rchar` and `wchar` of all 5 nodes. The latter includes sockets.

| change, and its graph | before | after |
| --- | --- | --- |
| A shared blob enters memory at its first read or on arrival. 20 steps read 512 MiB whole: GB read from files | 6.9, 7.7 | 1.6, 2.1 |
| A download is assembled in memory. 24 steps each read three 32 MiB intermediates: GB read from files | 1.88, 1.37 | 0, 0 |
| The same: GB written to files and sockets, for 0.87 GB moved | 1.78 | 1.11 |

Three nodes hold the 512 MiB, so 1.6 GB is one read on each. The CPU time of the first graph is nearly all in the procedure,
and that of the second varied from 6 to 15 s with the cost of first touches, so neither shows a gain in time.

An object now keeps the chunk hashes from which its own hash is computed. Before, a node hashed a blob in memory again for
every peer that opened it, and once more to write it. That was not timed alone.

**Reading ahead.** One node of 2 slots read 24 inputs of 64 MiB that were dropped from the page cache: 2.72, 2.67 and 1.63 s
before, and 1.91, 1.71 and 1.96 s after. The virtual disk is about as fast as memory, so this shows little. Loading an
input when its step is queued was rejected, since a step that reads one variable of a file would load all of it.

**A wrong guess: keeping every input that has a second reader.** It verifies each of `audit`'s inputs once instead of
twice. With 64 MiB inputs on 4 nodes, a step's CPU time rose from 41 to 74 ms, and a node's memory from 0.4 to 1.1 GB: a short
job pays for the first touch of the whole cache. Such inputs are now kept only if they come from the device, which shows that
the machine's memory is in use anyway. With that rule, and all
other changes to the engine since *before*, the same job took 0.99, 0.87 and 0.64 s against 1.09, 1.26 and 0.79 s, and 30 ms of CPU a step against 37.

## Linear memory beyond 8 MiB

Those pages were unmapped after each execution. They are now zeroed in place and marked `MADV_FREE`. A block of 2 MiB whose
sampled bytes are zero is freed instead, or a sparse memory would pay at every execution for the pages that a dense one left.
The sample only chooses between two ways of zeroing.

| 200 steps that fill 64 MiB, three alternating runs: CPU s | unmapped | kept |
| --- | --- | --- |
| One `memory.grow`, with huge pages | 2.98, 1.76, 2.32 | 3.26, 2.30, 1.74 |
| One `memory.grow`, on nodes of one slot, which disable huge pages | 10.1, 11.0, 10.7 | 5.7, 5.6, 6.0 |
| Growth by 64 KiB at a time, as `malloc` does for small objects | 14.4, 14.2, 13.1 | 9.3, 8.6, 8.6 |

We expected the first row to gain too. The kernel clears a huge page as fast as we do.

## What is left

`statistics --input-size 16KiB` took 91 µs of CPU a step before these changes, none of which affects it. Half of the samples
were on execution threads: the procedure 8%, BLAKE3 6%, reading and copying 7%, and no other function over 2.5%.
Nothing in instantiation or WASI stood out, so they were left alone.

In `pipeline`, zeroing new heap pages has 20% of the samples, as the heap grows to hold values that are kept. A pool that
is touched when the node starts would only move that out of the timed run, and make every idle node large. It was not built.
