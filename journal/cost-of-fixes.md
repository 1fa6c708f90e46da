# What the fixes cost

This compares the release 437c4ec with 954c010, which adds the correctness fixes. A one-step job takes about 0.7 ms longer, and
the next night's upload about 15 ms longer. In the other cases the medians are 2 to 12% higher, but the ranges overlap.

## Method

The machine was an otherwise idle virtual machine on a shared host, with 32 AMD EPYC vCPUs, 126 GiB, ext4 and Linux 6.18.44.
The compiler was Rust 1.95.0. Each command starts a fresh cluster of 8 nodes with 2 slots, on 16 of the vCPUs. In each commit's checkout:

```sh
cargo build --release -p hashfold -p hashfold-bench
taskset --cpu-list 0-15 target/release/hashfold-bench audit --data-size 1GB --seed 41 --hashfold target/release/hashfold
taskset --cpu-list 0-15 target/release/hashfold-bench latency --seed 41 --hashfold target/release/hashfold
```

The commits alternated, 437c4ec first, for one warm-up round and three timed rounds. Every output was correct.

## Results

Each figure is the median of the three timed runs, with the minimum and maximum, so the table shows every timed run.
`audit` has 200,000 steps, and a run of `latency` has 300 jobs.

| case | 437c4ec | 954c010 | change | ranges overlap |
| --- | --- | --- | --- | --- |
| `audit`, first run, s | 1.315 (1.243 to 1.416) | 1.395 (1.353 to 1.462) | +6% | yes |
| The same, rooflines | 4.91 (4.55 to 5.89) | 5.48 (5.00 to 5.56) | +12% | yes |
| The same, CPU µs a step | 74 (70 to 82) | 80 (77 to 83) | +8% | yes |
| `audit`, unchanged, s | 0.078 (0.074 to 0.094) | 0.085 (0.081 to 0.092) | +9% | yes |
| `audit`, next night, s | 0.185 (0.170 to 0.191) | 0.203 (0.177 to 0.213) | +10% | yes |
| `audit`, upload of 1.1 GB, s | 3.153 (3.122 to 3.172) | 3.202 (3.168 to 3.232) | +2% | yes |
| `audit`, next night's upload of 21 MB, s | 0.106 (0.106 to 0.114) | 0.121 (0.116 to 0.124) | +14% | no |
| `latency`, p50, ms | 4.49 (4.15 to 4.64) | 5.19 (5.12 to 5.22) | +16% | no |
| `latency`, p99, ms | 7.70 (6.83 to 9.25) | 8.27 (7.11 to 8.60) | +7% | yes |

In the warm-up round, 437c4ec and 954c010 took 1.430 and 1.389 s for the first run, 0.186 and 0.180 s for the next night,
4.150 and 3.208 s for the upload, and 5.02 and 5.34 ms for the one-step job at p50.

Three runs cannot separate a difference of a few percent from noise. No cost was attributed to a particular fix, and no other
workload was timed.
