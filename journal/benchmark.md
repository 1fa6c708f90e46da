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

## The resulting design in detail

### Runs

A *first run* is the first job of a fresh cluster. Its inputs are uploaded and its modules compiled, but no result is cached.
Compare the upload times too, since a build may move work there.

| printed name | run |
| --- | --- |
| `cold` | A first run. |
| `with faults` | A first run in which `--kill N` or `--pause N` stops nodes halfway, starting with the coordinator and the leader. |
| `unchanged`, `next night` | The same graph again, and `audit` with changed inputs. |
| `warmed up` | With `--warm-up`, a run after an unrelated job, for comparisons with systems that are warmed up. |
| `new salt` | A repeat on an existing cluster. It finds equal intermediates, so it is faster than a first run. |

The *makespan* is the lifetime of the `hashfold run` process. The table also shows the nodes' CPU time for each step, the share
of busy slots, the bytes moved between nodes, and the number of executions. `--json` prints the same as JSON Lines.

#### The roofline

The *roofline* is the largest of four lower bounds on the makespan. A step's time in them is that of its kernel, as native code or
WebAssembly, whichever is faster, plus hashing its result. Use a release build, since slow native code raises the roofline.

- **CPU**: all steps' times, and hashing each input once, divided by the slots or cores.
- **Critical path**: the longest chain of steps, with one network latency for each edge.
- **Disk**: reading each input once, on all nodes, at `--disk-bandwidth`.
- **Link**: gathering the inputs of the widest step at `--link-bandwidth`.

### Existing clusters

`--endpoint` or `--cluster` selects an existing cluster, and `--nodes`, `--slots` and `--latency-us` then describe it for the
roofline. Many hosts can share the upload, with the same workload options:

```sh
workload="audit --data-size 300GB --endpoint $ENDPOINTS"

# On the driver. It authenticates nobody, and returns once every shard has reported.
hashfold-bench collect --listen 10.0.0.1:7700 --shard-count 1000 --manifests manifests

# On host I of 1,000.
hashfold-bench $workload --shard $I/1000 --collector 10.0.0.1:7700 --batch-size 256MiB

# On the driver, as often as needed.
hashfold-bench $workload --manifests manifests --nodes 1000 --slots 1 --disk-bandwidth 216MB --salt first
```

`bench/sample_metrics.py --endpoint $ENDPOINTS -- COMMAND` prints each node's transfers and busy slots during a command.

#### The nightly graph, scripted

`bench/nightly/main.py` runs a graph of 200 steps and 300 MB for each node. It needs Python 3.11, synchronized clocks, and a tool
such as `pdsh` that runs a command on all hosts. Configure it once, and copy `bundle` to every host:

```sh
mkdir bundle && cp -r bench/nightly target/release/{hashfold,hashfold-bench} bundle
nightly="python3 bundle/nightly/main.py --binaries bundle --configuration bundle/configuration"
$nightly configure --hosts host{1..1000} --driver host0
```

Then run `$nightly --state DIR --output DIR --host NAME PHASE` on all hosts and the driver, for each of these phases in order:
`start`, `upload heavy`, `upload light`, `idle`, `run light`, `run heavy`, `latency`, `failover`, `minority`, `events` and `destroy`.
`failover` kills the coordinator and the leader, and `minority` packs the inputs and then stops the largest minority for good. The driver prints the
results, and appends them to `results.jsonl`.
