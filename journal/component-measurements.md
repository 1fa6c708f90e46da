# Measurements of single components

These runs informed the design of each component. Most are from earlier builds on loaded machines, so they show orders of
magnitude. [performance.md](../docs/performance.md) has the current figures for whole jobs.

## Fuel and NaN canonicalization

`cargo run --release -p hashfold-instrument --example float_kernels` times eight kernels on a
720 x 540 `f32` field with 30% NaNs. Figures are times relative to the same Rust source compiled
for baseline x86-64 (128-bit SIMD), on one core of a shared AMD EPYC virtual machine.

| configuration | variance | weighted sum | stencil | anomaly | variance SIMD | weighted sum SIMD | stencil SIMD | polynomial SIMD | geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| native, microseconds | 260 | 302 | 100 | 91 | 78 | 75 | 98 | 155 | |
| neither | 1.18 | 1.16 | 1.12 | 0.99 | 0.98 | 0.92 | 1.03 | 1.02 | 1.05 |
| built-in NaN | 3.26 | 3.00 | 1.99 | 1.13 | 3.06 | 2.93 | 2.20 | 5.10 | 2.62 |
| built-in NaN, fuel and epochs | 6.53 | 5.82 | 2.65 | 1.87 | 4.47 | 4.61 | 2.41 | 5.18 | 3.85 |
| fuel rewrite | 1.33 | 1.84 | 1.34 | 1.44 | 0.99 | 1.08 | 1.16 | 1.03 | 1.25 |
| built-in NaN, fuel rewrite | 3.42 | 3.21 | 2.08 | 1.17 | 3.03 | 2.94 | 2.25 | 5.19 | 2.69 |
| both rewrites | 1.32 | 1.83 | 1.52 | 1.11 | 1.00 | 1.10 | 1.22 | 1.28 | 1.27 |

The last figure was 1.22 to 1.28 in five runs.

Native code that uses 256-bit or 512-bit vectors is faster still. Build procedures with
`-C target-feature=+simd128`.

## An invocation of the sandbox

Times are for `Engine::execute` on a 113 KB Rust command with one 4 KiB input: instantiation, WASI
calls, hashing the result and the reset. The machine is a 32-vCPU AMD EPYC virtual machine with other
load (a load average of 24), so expect a factor of up to 2 either way.

| threads in one process | 1 | 2 | 8 |
| --- | --- | --- | --- |
| the command, µs | 11 | 15 | 17 |
| the command, growing its memory to fill 100 KB, µs | 13 | 17 | 20 |

Each further input adds about 0.4 µs. A chain of 500 tail calls takes 4.6 to 9.8 ms in the
single-process evaluator.

```sh
cargo run --release -p hashfold-sandbox --example invocation_benchmark -- \
    2 1 4096 procedures/modules/toolbox.wasm allocate 100000 length
cargo run --release -p hashfold-evaluator --example continuation_benchmark
```

## The store

On a 32-core AMD EPYC virtual machine with ext4, shared with other work at a load average of 50 to
80, so expect a factor of 2 between runs, and more for syncs. Reads come from the page cache.

```sh
cargo run --release -p hashfold-store --example measure_store DIRECTORY ENTRY_COUNT VALUE_BYTES
```

| table | 3 million entries, 40-byte values | 50 million, 4-byte values |
| --- | --- | --- |
| Insertion, in synced batches of 1,000 | 2.0 to 4.2 µs | 3.9 µs |
| Lookup of a present key | 3.8 µs | 4.9 µs |
| Lookup of an absent key | 0.12 µs | 0.64 µs |
| Open | 10 ms | 38 ms |
| Peak process memory | 129 MB | 238 MB |
| Disk space an entry | 76 bytes | 40 bytes |

| operation | time |
| --- | --- |
| One log commit | 0.5 to 3 ms |
| One durable small object | 0.5 to 1.1 ms |
| Durable 64 KiB objects, in batches of 128 from one writer | 65 to 240 µs each |
| Verified read of 64 KiB, of which BLAKE3 is 11 µs | 17 to 19 µs; 31 to 45 µs on each of 8 threads |
| Cached insertion of 256 bytes, in a burst of 50,000 | 0.3 to 1.6 µs |
| `POST /v1/objects/protect` for 150,000 packed objects, on 8 or 50 local nodes | 0.12 to 0.16 s |

## Losing a minority

The heavy job of [`bench/nightly`](../docs/benchmark.md#the-nightly-graph-scripted), on AMD EPYC virtual machines
whose traffic passes through software tunnels. Once the job was accepted, the largest minority, with the
coordinator, was stopped by SIGSTOP within about 3 s, so that it fell silent. One run each; every answer was right.

| | 261 nodes on one core each | 1,000 nodes sharing 164 cores |
| --- | --- | --- |
| Steps; inputs | 52,000; 78 GB | 200,000; 6 GB |
| Nodes lost | 130 | 499, with the leader |
| Until they are marked down | 2 s | 12 s |
| Records restored from replicas | 1,369 in 0.2 s | 5,193 in 0.6 s |
| Objects restored from packs | 1,591 from 985 packs in 20 s | 6,077 from 1,685 packs in 7.7 s |
| From the loss to the job's end | 80 s | 37 s |
| Most memory; most disk of a survivor | 0.6 GB; 2.7 GB | 0.3 GB; not measured |

## Replication

`examples/measure` runs replication alone, with TLS sockets and real files. These figures are from
one 32-core AMD EPYC virtual machine at a load average of 30 to 60, so durations are pessimistic.

```sh
cargo build --release -p hashfold-replication --example measure
target/release/examples/measure records
target/release/examples/measure small-objects 100000 4096
crates/replication/examples/measure/namespaces.sh 16 300 \
    target/release/examples/measure --namespaces --nodes 16 large-blob 160
```

| 8 nodes on loopback, from one caller | rate | CPU time of all nodes for each |
| --- | --- | --- |
| write 200,000 step records to three replicas | 290,000 to 700,000 a second | 5.4 to 10 µs |
| read them | 1.7 to 2.5 million a second | 1.3 to 2.1 µs |
| locate 100,000 objects | 1.8 million a second | 0.8 µs |
| upload 100,000 blobs of 4 KiB | 93,000 a second | 47 µs |

| links of 300 Mbit/s | time | multiple of one copy | most copies sent |
| --- | --- | --- | --- |
| 160 MiB, sequential range reads | 4.7 s | 1.00 | 1 |
| 160 MiB, upload to three replicas | 4.8 to 5.0 s | 1.06 | 1 |
| 160 MiB to 16 nodes | 5.2 to 5.3 s | 1.13 | 1.06 |
| the same, a forwarder stopped after 2 s | 5.2 s | 1.11 | 1.07 |
| the same, one link at a tenth; all other readers | 5.2 to 5.8 s | 1.24 | 1.96 |
| the same with `--pull-from-holders` | 24 to 26 s | 5.5 | 5.5 |
| 40 MiB to 64 nodes, short of CPU time | 2.1 to 5.6 s | 4.8 | 1.12 |
| 2 MiB to 64 nodes | 0.45 to 0.60 s | 10 | 3 |
| the same with `--pull-from-holders` | 1.4 to 1.8 s | 31 | 23 |

Each hop of a chain adds one chunk's time, 29 ms on these links. For 2 GB on 64 nodes that predicts
1.1 times one copy; it has not been measured.

| `hashfold` on 5 local nodes | loopback capped at 1 Gbit/s in total | uncapped |
| --- | --- | --- |
| `put`, 512 MiB | 13.0 s, 99% of the link | 1.9 to 2.6 s; writing three copies with `dd` takes 0.8 to 1.1 s |
| `get`, 512 MiB | 4.4 s, 98% | 0.6 s |
| `put`, 200,000 files of 1 KiB | 7.5 s, 83% with records and 65% without | 3.2 s |
| `get`, the same | 4.4 s, bound by creating files | 3.7 s; `cp -r` takes 16 s |

## Elections

These are simulated times after the silent loss of 499 of 1,000 nodes. The model is a saturated one-core
machine: 0.4 ms a packet, 5 ms a connection, and up to 2 s to wake an idle link.

| lost hubs | a leader | a barrier on every node | 499 marked down |
| --- | --- | --- | --- |
| not the leader | | 1.7 s | 6.1 s |
| the leader | 3.2 s | 5.1 s | 9.9 s |
| the leader, whose last entry reached 32 nodes | 4.1 s | 6.5 s | 10.8 s |
| the leader and its first 4 successors | 4.6 s | 6.5 s | 11.3 s |
| all | 18.7 s | | |

## The transport

`cargo run --release -p hashfold-transport --example measure_loopback` runs both ends on one thread,
so each figure covers encryption and decryption. Ranges of two runs on a loaded AMD EPYC host:

| Request | In flight | Result |
| --- | --- | --- |
| 100 B | 1 | 31,000 to 34,000 calls a second |
| 100 B | 256 | 377,000 to 417,000 calls a second |
| 64 KiB | 16 | 800 to 900 MB/s |
| 1 MiB | 4 | 560 to 690 MB/s |
| 100 MiB | 1 | 210 to 410 MB/s |

## Retention

These are from `hashfold-bench audit --steps 200000 --input-size 2KiB --nodes 5` on one loaded 32-core machine. Each job
needs 50,507 objects. Releasing one took 0.2 to 0.3 s, and deleting an unused upload 0.04 s.

| job | records that get a pin, after the job |
| --- | --- |
| first | 50,507 |
| unchanged | 0 |
| next night, with 970 changed inputs | 1,942 |

## Array operations

`bench/peers/compare_operations.py` times single operations on 24 compressed monthly files of 47 million values
together, on one node with 4 slots and on 4 Dask threads with flox, numbagg and bottleneck. The files are already open and stored,
and neither system has a decoded chunk in a cache.

```sh
sudo CPU_LIST=0-3 bench/peers/run_isolated.sh python bench/peers/compare_operations.py --work-directory DIR
```

| operation | Hashfold, s | Dask, s | Hashfold, CPU s | Dask, CPU s | ratio of medians |
| --- | --- | --- | --- | --- | --- |
| `mean` | 0.27 (0.17 to 0.27) | 0.39 (0.38 to 0.72) | 0.4 | 0.6 | 1.44x |
| `quantile` | 0.64 (0.47 to 0.86) | 1.78 (1.61 to 2.16) | 1.2 | 2.6 | 2.78x |
| `exceedances` | 0.50 (0.46 to 0.58) | 1.50 (1.41 to 1.54) | 1.6 | 2.3 | 3.00x |
| `rolling-5` | 1.18 (1.18 to 1.41) | 1.98 (1.89 to 2.00) | 3.3 | 2.4 | 1.68x |
| `rolling-31` | 1.37 (0.99 to 1.64) | 7.41 (5.91 to 9.41) | 3.5 | 5.9 | 5.41x |
| `rolling-91` | 1.23 (1.20 to 1.68) | 14.26 (13.47 to 15.84) | 3.9 | 17.4 | 11.59x |
| `cumsum` | 0.64 (0.49 to 0.75) | 0.88 (0.65 to 0.91) | 1.2 | 0.9 | 1.38x |
| `prod` | 0.46 (0.46 to 0.47) | 0.63 (0.63 to 1.37) | 1.1 | 0.6 | 1.37x |
| `argmax` | 0.26 (0.17 to 0.26) | 0.70 (0.62 to 1.59) | 0.4 | 0.6 | 2.69x |
| `first` | 0.27 (0.21 to 0.28) | 1.14 (0.96 to 1.33) | 0.5 | 1.0 | 4.22x |
| `interp` | 0.35 (0.33 to 0.57) | 1.16 (1.06 to 1.24) | 0.6 | 1.2 | 3.31x |
| `interpolate_na` | 0.94 (0.93 to 0.95) | 2.72 (2.54 to 3.16) | 2.0 | 3.0 | 2.89x |
| `ffill` | 0.47 (0.44 to 0.69) | 0.74 (0.72 to 0.93) | 1.3 | 1.1 | 1.57x |
| `differentiate` | 0.23 (0.19 to 0.23) | 0.42 (0.39 to 0.68) | 0.7 | 0.8 | 1.83x |
| `polyfit` | 1.18 (1.08 to 1.90) | 6.78 (6.47 to 9.45) | 2.7 | 5.7 | 5.75x |
| `weighted-quantile` | 0.94 (0.82 to 1.08) | 3.29 (3.27 to 3.30) | 2.1 | 3.2 | 3.50x |
| `dry-days` | 2.20 (1.88 to 4.41) | 4.00 (3.02 to 7.85) | 4.7 | 3.0 | 1.82x |
| `percentile_doy` | 3.90 (3.57 to 4.74) | 8.17 (8.05 to 9.74) | 8.7 | 9.7 | 2.09x |
| `python-detrend` | 1.64 (1.40 to 1.66) | 3.50 (1.41 to 3.86) | 4.5 | 5.1 | 2.13x |

These are medians and ranges of three alternating runs of a release build, on 4 of the 32 vCPUs of an AMD EPYC virtual machine at a load of 70 to 100.
The target is 2x on each, and 12 of 19 meet it. The load delays Dask's threads more than the slots, so ratios on an idle machine are lower,
and `argmax`, `percentile_doy` and `python-detrend` may miss it there.

| miss | cause |
| --- | --- |
| `mean`, `differentiate` | Both systems do little more than decode the files, in similar CPU time. |
| `cumsum`, `prod`, `ffill` | The data is transposed, hashed and stored to merge the time axis, and so is a scan's result. Dask passes blocks in memory. |
| `rolling-5` | The windows' sums and counts are transposed and stored, which costs the same for any window. |
| `dry-days` | xclim's expression decodes the files three times, and its run lengths store the data three times. |

## Buckets

`bench/peers/time_next_night.py DIR [--url URL]` opens 10,000 daily NetCDF files of which one is new, in a new process, and computes a
result. A time includes the job and the download, but not `import hashfold`.

| case | time | client CPU time | target of 1 s |
| --- | --- | --- | --- |
| mean of local files | 0.57, 0.60, 0.84, 1.10, 1.14 s | 0.59 to 0.86 s | met in three of five runs |
| mean of a bucket's objects | 0.80, 1.10, 1.10, 1.13, 1.20 s | 0.60 to 0.91 s | met in one of five runs |
| anomaly series of local files, which has a value for each file | 1.63, 1.70, 1.86 s | 1.24 to 1.44 s | missed |
| mean of local files with `preprocess` | 10.4 s | 10.2 s | missed |
| `hashfold put` of the bucket's prefix | 0.42, 0.45, 0.48 s | | met |

| `hashfold put` of 96 objects of 2 MB, at 2 MB/s for each connection | 1 node | 3 nodes | 6 nodes |
| --- | --- | --- | --- |
| median of three runs | 12.5 s | 4.3 s | 2.4 s |
| the client's peak memory | 27 MiB | 28 MiB | 29 MiB |

The second table shows that the nodes' connections add up. It does not measure a network's or a disk's limit. `to_zarr` of 32 MiB and of
256 MiB to a bucket took 231 MiB and 232 MiB of client memory.

All processes shared 32 vCPUs of an AMD EPYC virtual machine with a load average of 40 to 60 from other work. The nodes were built in the dev
profile, and the server was SeaweedFS 4.18 on loopback.

## Idle costs

On a loaded 32-thread AMD EPYC machine, an open dashboard cost five nodes about 1% of one core in total. Its slowest request
during a 200,000-step job took 26 ms, and drawing 1,000 simulated nodes took 14 to 48 ms. With 300 local processes, an idle hub
used at most 1.1% of a core, and the median node 0.2%.
