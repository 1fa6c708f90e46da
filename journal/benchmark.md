# An honest benchmark

## The problem

The engine was tuned on `audit`, and measured with `--warm-up` and with new salts on one cluster. A warm-up hides
compilation. A new salt yields equal intermediates, which the nodes neither move nor write again. The run with faults
reused such a cluster too. The CPU bound came from native code alone, although some kernels are faster as WebAssembly,
and the critical path ignored the network.

## Choices

| question | chosen | rejected |
| --- | --- | --- |
| State between runs | A fresh cluster and upload for every first run. | Deleting cached files between runs depends on the store's layout, which differs between the binaries under comparison. |
| Kernels | One synthetic kernel with time and result size as parameters, in ten modules of 69 KB. | A realistic kernel for each shape ties step time to data size. `audit` remains the realistic workload. |
| WebAssembly time | About 64 steps of each kernel run in the benchmark's own sandbox. | The cluster's execution time would let the system under test raise its own roofline. |
| Separate machines | All hosts run the same command, and meet at barriers over TCP. | Phases that a remote shell starts, as in `bench/nightly`, need several commands for each run. |
| Machine speed | A reference step on all slots at once, by wall time. | On one shared machine the same method would let other programs raise the roofline, so that case uses CPU time. |
| Executions | The nodes' own counters. | The job's `execution_count` omits repetitions: 4,000 against 16,057 in the run with small caches below. |

The nodes of e766293 count selections as executions, so `stencil` at first seemed to execute every step three times. The report
now gives the step count with and without selections. A single WebAssembly execution of each sampled step took 2.1 times the
native time in `two-pass`, probably because it included a thread's first use of the module. Short samples now run twice, and the
faster counts. The ratio is then 1.18, but that figure also has a release build and a larger graph.

## e766293

```sh
hashfold-bench shapes --scale 0.1 --nodes 6 --repeats 3 --hashfold PATH
```

This is 1 GB and 20,000 steps (200 for `long-steps`), with seed 1, on 6 local nodes of 2 slots. **The machine was heavily
loaded:** its 32 virtual cores had a load average of 87 to 95 from other programs. So the makespans, ratios and busy slots are
too high, and only counts, bytes and prices carry over to an idle machine. Each row is the median of three first runs, and every answer was right.

| shape | makespan s (range) | roofline s | ratio | CPU µs/step | slots busy | moved | executions/steps (procedures) | price | Wasm/native time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 2.59 (2.33 to 2.96) | 0.35 CPU | 7.44 | 1442 | 52% | 156.4 MB | 20147/20036 (20036) | 38340 | 1.34 |
| `wide-reductions` | 1.95 (1.03 to 2.40) | 0.29 CPU | 6.75 | 673 | 58% | 254.4 MB | 20101/19966 (19966) | 31424 | 1.34 |
| `stencil` | 2.85 (2.47 to 3.20) | 0.12 CPU | 24.54 | 437 | 12% | 87.6 MB | 19884/19867 (6637) | 12712 | 1.19 |
| `two-pass` | 1.83 (1.30 to 1.93) | 0.29 CPU | 6.42 | 588 | 50% | 56.8 MB | 20485/20260 (20260) | 31717 | 1.18 |
| `shuffle` | 2.25 (2.05 to 2.51) | 0.58 CPU | 3.87 | 820 | 50% | 500.3 MB | 19911/19865 (281) | 37192 | 0.90 |
| `long-steps` | 1.57 (1.33 to 1.59) | 0.79 CPU | 1.97 | 69300 | 63% | 1.4 MB | 216/200 (200) | 57923 | 1.02 |

Single runs of e766293 on the same loaded machine, from a development build of the benchmark:

| arguments | makespan s | executions/steps |
| --- | --- | --- |
| `two-pass --scale 0.02 --nodes 6 --cache-fraction 0.125` | 12.27, against a roofline of 0.06 | 16,057/4,052 |
| `pipeline --scale 0.05 --nodes 5 --kill 2` | 1.27, against 1.16 without faults | 16,360/10,018 |
| `pipeline --scale 0.05 --nodes 5 --pause 1` | 1.60, against 0.97 without faults | 17,193/10,018 |

`--hosts` has run only with all hosts on one machine.
