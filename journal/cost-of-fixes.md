# What the fixes cost

This compares the release 437c4ec with 2ca6597, which adds the correctness fixes. A one-step job takes about 1 ms (21%) longer, and
every timed run of it was slower than every run of the release. The medians of `audit` are 9% higher for the first run, 1% for the upload,
and 19% for the next night and the unchanged graph. The ranges of the first two overlap.

## Method

The machine was an otherwise idle virtual machine on a shared host, with 32 AMD EPYC vCPUs, 125 GiB, ext4 and Linux 6.18.44.
The compiler was Rust 1.95.0. Each command starts a fresh cluster of 8 nodes with 2 slots, on 16 of the vCPUs. In each commit's checkout:

```sh
cargo build --release -p hashfold -p hashfold-bench
taskset --cpu-list 0-15 target/release/hashfold-bench audit --data-size 1GB --seed 41 --hashfold target/release/hashfold
taskset --cpu-list 0-15 target/release/hashfold-bench latency --seed 41 --hashfold target/release/hashfold
```

The commits alternated, 437c4ec first, for one warm-up round and five timed rounds. Every output was correct.

## Results

Each figure is the median of the five timed runs, with the minimum and maximum. `audit` has 200,000 steps, and a run of `latency` has 300 jobs.

| case | 437c4ec | 2ca6597 | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.353 (1.229 to 1.526) | 1.479 (1.411 to 1.858) | +9% | yes |
| `audit`, unchanged, s | 0.084 (0.072 to 0.091) | 0.100 (0.093 to 0.107) | +19% | no |
| `audit`, next night, s | 0.195 (0.186 to 0.221) | 0.233 (0.223 to 0.267) | +19% | no |
| `audit`, upload of 1.1 GB, s | 3.199 (3.168 to 3.275) | 3.224 (3.219 to 3.457) | +1% | yes |
| `audit`, next night's upload of 21 MB, s | 0.114 (0.104 to 0.138) | 0.123 (0.121 to 0.173) | +8% | yes |
| `latency`, p50, ms | 4.71 (4.57 to 5.21) | 5.72 (5.34 to 6.80) | +21% | no |
| `latency`, p99, ms | 7.73 (6.47 to 8.76) | 10.77 (10.02 to 13.46) | +39% | no |

In the warm-up round, 437c4ec and 2ca6597 took 1.549 and 1.657 s for the first run, 0.224 and 0.272 s for the next night, 4.314 and
3.612 s for the upload, and 5.48 and 5.96 ms for the one-step job at p50.

## The measurement of bb58cb4

That commit lacks the later fixes, and was timed by the same method.

| case | 437c4ec | bb58cb4 | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.480 (1.408 to 1.508) | 1.537 (1.494 to 1.638) | +4% | yes |
| `audit`, unchanged, s | 0.084 (0.077 to 0.106) | 0.104 (0.093 to 0.115) | +24% | yes |
| `audit`, next night, s | 0.194 (0.185 to 0.237) | 0.223 (0.209 to 0.292) | +15% | yes |
| `audit`, upload of 1.1 GB, s | 3.202 (3.125 to 3.287) | 3.382 (3.269 to 3.551) | +6% | yes |
| `audit`, next night's upload of 21 MB, s | 0.130 (0.129 to 0.163) | 0.132 (0.125 to 0.157) | +2% | yes |
| `latency`, p50, ms | 5.04 (4.86 to 5.22) | 5.91 (5.59 to 6.26) | +17% | no |
| `latency`, p99, ms | 8.43 (8.03 to 10.18) | 9.98 (7.88 to 11.15) | +18% | yes |

In the warm-up round, 437c4ec and bb58cb4 took 1.489 and 1.480 s for the first run, 0.185 and 0.219 s for the next night, 4.488 and
2.981 s for the upload, and 4.91 and 5.55 ms for the one-step job at p50.

## The measurement of c19ca60

That commit lacks the later fixes, and was timed by the same method. The changes are about the same.

| case | 437c4ec | c19ca60 | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.394 (1.379 to 1.481) | 1.447 (1.368 to 1.532) | +4% | yes |
| The same, rooflines | 5.00 (4.81 to 5.52) | 5.32 (5.23 to 5.45) | +6% | yes |
| The same, CPU µs a step | 77 (77 to 84) | 80 (76 to 83) | +4% | yes |
| `audit`, unchanged, s | 0.090 (0.083 to 0.095) | 0.108 (0.089 to 0.124) | +20% | yes |
| `audit`, next night, s | 0.188 (0.182 to 0.212) | 0.217 (0.173 to 0.232) | +15% | yes |
| `audit`, upload of 1.1 GB, s | 3.118 (2.985 to 3.294) | 3.395 (3.208 to 3.421) | +9% | yes |
| `audit`, next night's upload of 21 MB, s | 0.124 (0.110 to 0.229) | 0.124 (0.119 to 0.135) | 0% | yes |
| `latency`, p50, ms | 4.59 (4.27 to 4.86) | 5.47 (4.92 to 6.32) | +19% | no |
| `latency`, p99, ms | 8.12 (6.42 to 10.45) | 8.51 (7.92 to 12.98) | +5% | yes |

In the warm-up round, 437c4ec and c19ca60 took 1.422 and 1.513 s for the first run, 0.187 and 0.195 s for the next night,
3.976 and 3.242 s for the upload, and 4.32 and 5.17 ms for the one-step job at p50.

During the unchanged run, whose price is 0, the nodes counted 476 executions (167 to 627) on 437c4ec and 960 (795 to 1,979) on c19ca60.
That counter includes sampled checks. The cause of the difference was not investigated.

Five runs cannot separate a difference of a few percent from noise. No cost was attributed to a particular fix, and no other
workload was timed.

## The measurement of 954c010

954c010 has only the earlier fixes. It was timed by the same method, with three timed rounds. These are the medians:

| case | 437c4ec | 954c010 | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.315 | 1.395 | +6% | yes |
| `audit`, unchanged, s | 0.078 | 0.085 | +9% | yes |
| `audit`, next night, s | 0.185 | 0.203 | +10% | yes |
| `audit`, upload of 1.1 GB, s | 3.153 | 3.202 | +2% | yes |
| `audit`, next night's upload of 21 MB, s | 0.106 | 0.121 | +14% | no |
| `latency`, p50, ms | 4.49 | 5.19 | +16% | no |

The one-step job was thus already 0.7 ms slower there. The extra 15 ms of the next night's upload did not recur. The release's own medians
in this table differ from those above by up to 17%, so the two measurements do not show what the fixes after 954c010 cost by themselves.

## The restructuring after c489607

This compares the release c489607 with 709554f, which adds fencing tokens for removals, confirmed repair, placement by resources and
the split of `Progress`. The method is the same, with seven timed rounds. Each round has a new seed, from 7302 to 7308, which both
commits use. Every output was correct, and all ranges overlap.

| case | c489607 | 709554f | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.432 (1.287 to 1.666) | 1.468 (1.293 to 1.597) | +2.5% | yes |
| `audit`, unchanged, s | 0.098 (0.082 to 0.113) | 0.097 (0.094 to 0.121) | -1.0% | yes |
| `audit`, next night, s | 0.224 (0.206 to 0.233) | 0.214 (0.179 to 0.243) | -4.5% | yes |
| `audit`, upload of 1.1 GB, s | 3.394 (3.335 to 3.477) | 3.320 (3.199 to 3.439) | -2.2% | yes |
| `audit`, next night's upload of 21 MB, s | 0.127 (0.121 to 0.132) | 0.134 (0.125 to 0.138) | +5.5% | yes |
| `latency`, p50, ms | 5.51 (5.24 to 6.62) | 5.76 (5.26 to 6.00) | +4.5% | yes |
| `latency`, p99, ms | 10.54 (9.13 to 12.42) | 8.38 (7.37 to 12.82) | -20.5% | yes |

0d7c7c6 has later fixes, and was timed for nine rounds, with the seeds 7402 to 7410.

| case | c489607 | 0d7c7c6 | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.489 (1.449 to 1.654) | 1.548 (1.412 to 1.649) | +4.0% | yes |
| `audit`, unchanged, s | 0.098 (0.087 to 0.110) | 0.105 (0.095 to 0.111) | +7.1% | yes |
| `audit`, next night, s | 0.233 (0.216 to 0.276) | 0.217 (0.206 to 0.243) | -6.9% | yes |
| `audit`, upload of 1.1 GB, s | 3.434 (3.185 to 3.576) | 3.544 (3.246 to 3.678) | +3.2% | yes |
| `audit`, next night's upload of 21 MB, s | 0.137 (0.129 to 0.190) | 0.141 (0.127 to 0.201) | +2.9% | yes |
| `latency`, p50, ms | 5.74 (5.47 to 6.27) | 5.85 (5.04 to 6.35) | +1.9% | yes |
| `latency`, p99, ms | 9.99 (7.31 to 13.25) | 8.72 (6.36 to 14.74) | -12.7% | yes |

Two medians are over 5% higher, each in only one of the two measurements: the next night's upload and the unchanged graph. An upload
now reads its blobs' records once more, which may explain the first. Neither was profiled.
