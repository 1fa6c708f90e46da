# The determinism soak

## Problem

A leak of one execution in a million is invisible to unit tests. `hashfold-bench soak` executes 10
million steps of `procedures/stress` twice each, on four nodes with different compiler
configurations: Cranelift, Cranelift without optional CPU features, Winch, and Cranelift with its own
NaN pass. All ran on 8 shared cores of one x86-64 machine, so it does not compare processors.

Only one step in 1,000 is an output: a checksum that a fault in any of its inputs fails. A corrupting
node logs each corrupted hash, because correct answers alone would not show an unreported
corruption of the second execution.

## Runs

| run | result |
| --- | --- |
| first | Stopped after 2.8 million steps, without a disagreement: a job of 50,050 steps reported 50,092 executions. |
| second, same seed, after the fix | 10,000,000 steps twice in 554 s, 190 pauses, no disagreement. Then 355 corrupted executions in 3,000 steps: all reported, and the other outputs correct. |

The first run's logs were not kept, so its cause is inferred from the code. A new coordinator that
restores a step's record before its demands' values are known charged it under the computation hash,
and again under the resolved key when a worker reported it. A unit test reproduced the double
charge. Renaming the ledger's key fixed that case; the simulation later found others, so such a step
is now not charged (`simulation.md`).

With the default memory cache (an eighth of the machine), a node had grown to 1.1 GB after 2.6
million steps. With a 128 MiB cache, in the second run, nodes stayed between 530 and 670 MB.

## After compilation moved to a child process

The machine had a load average of 35 to 85 from other work. No run had a disagreement.

| build | seed | steps, each executed twice | time | pauses | corrupted executions |
| --- | --- | --- | --- | --- | --- |
| between 64bce11 and a433f29 (the checkout moved during the build) | 1 | 4,000,000 | 177 s | 61 | 257, all reported |
| the same | 2 | 3,000,000 | 165 s | 56 | not run |
| df05c5e | 3 | 3,000,000 | 111 s | 39 | 280, all reported |

The golden corpus, now with awaits, passed its six tests on aarch64 under `qemu-aarch64` at 64bce11
and df05c5e. The documented 30 GB did not recur: with three test threads and `RAYON_NUM_THREADS=2`,
the peak resident size was 2.2 GB at 64bce11. The cause of the difference was not investigated.
