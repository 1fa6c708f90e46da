# What the fixes since 84dff27 cost

On one machine, no case is slower than on 84dff27 beyond the noise. On the same 240 machines, the nightly graph is about twice as fast as on 84dff27, and its upload took 10% longer. With nodes down, it is slower than the last measurement on 499 machines.

## One machine

An idle machine with 32 AMD EPYC vCPUs alternated default release builds, by [the earlier method](cost-of-fixes.md#method), with `--data-size 2GB` and the seeds 9101 to 9105.
Every output was correct. Each cell has the median of five runs, and their range. 2f4fc2c1 has the speed work as well as the fixes, so this shows their sum. The few fixes after it were not timed.

| case | 84dff27 | 2f4fc2c1 |
| --- | --- | --- |
| `audit` of 200,000 steps, first run, s | 2.37 (2.11 to 2.41) | 2.09 (1.99 to 2.18) |
| The unchanged graph, s | 0.13 (0.12 to 0.13) | 0.08 (0.07 to 0.09) |
| The next night, s | 0.27 (0.26 to 0.30) | 0.24 (0.23 to 0.26) |
| The upload of 2 GB, s | 4.34 (4.21 to 4.66) | 4.32 (4.22 to 4.50) |
| The next night's upload, s | 0.136 (0.129 to 0.137) | 0.136 (0.130 to 0.143) |
| A one-step job, p50, ms | 7.2 (6.8 to 7.2) | 6.4 (5.8 to 6.9) |
| The same, p99, ms | 11.4 (8.9 to 13.5) | 9.6 (9.2 to 10.1) |

84dff27 took 1.7 to 1.8 s for the first run [on another day's machine](where-the-time-goes.md#one-machine), so only figures of one table compare.

## Questions for many machines

The fixes after fb6507a5 had never been timed, and the upload had only been compared with 84dff27 on different clusters. Local nodes share their cores, and have no grid below 129 nodes.

1. On the same 240 machines, how do the upload and the nightly graph compare with 84dff27?
2. Does an accepted job finish after the loss of a minority on the default path, without `upload --protect`?

## Many machines

One cluster of 240 one-core machines ran `bench/nightly` with 96,000 steps over 144 GB, so each machine had as much as at full size on 499. Neither build had link-time optimization,
and every answer was checked. Each build ran once, 32dbf172 first, so the upload's difference may be noise. Traffic passes through software tunnels, and processors differ by up to 2 times.

| | 84dff27 | 32dbf172 |
| --- | --- | --- |
| The first job and three more, s | 11.5, 19.1, 14.9, 14.4 | 7.3, 6.9, 5.9, 5.5 |
| GB moved between nodes | 21.7, 24.0, 20.6, 19.8 | 7.2, 5.1, 3.7, 3.4 |
| Generating and uploading the inputs, s | 207 | 228 |
| With 9 nodes down and one change every 5 s, s | not run | 11.9, 15.9, 13.7 |
| A one-step job, p50 and p99, ms | not run | 54, 133 |

The limit is 2.8 s. fb6507a5 took [5.5 to 6.7 s, and 9.2 to 11.8 s with nodes down](where-the-time-goes.md), on another cluster, whose upload was a fifth faster. So this run cannot
tell whether the later fixes or the machines made the jobs with nodes down slower. Two of those three jobs finished their first 1% of the steps only after 5.7 and 5.9 s, against 1.1 to 1.5 s
without faults. All three spent 2.7 to 4.6 s on its last 1%. Neither delay was traced.

### The loss of a minority on the default path

The job had 48,000 long steps over 72 GB (`--heavy-work 30000`), and nothing had packed its inputs. It was accepted after 68 s, and 119 of the 240 nodes were then stopped,
with its coordinator. It finished after 726 s, with every answer right. Its slots executed for 54% of all 240 machines' time, of the 55% that the loss had left, so the job was bound by
the survivors' cores. That is one run, without a control. The work was chosen far too high: `--heavy-work 12000` should also outlast the acceptance.
