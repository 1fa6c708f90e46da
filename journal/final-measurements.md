# The final measurements on one machine

These are all the timed runs of 567965ae, against the release c489607, `first-version` (f60322b), Ray and Dask. Against the release, an upload takes half the time,
and so does a job that loses two nodes. First runs, the next night and a one-step job are within the noise of it or slightly faster. The peak rate of lookups may be 9% lower.

## Method

Each of two series had a new, idle virtual machine with 32 AMD EPYC vCPUs and 128 GiB. Each commit was built with the default release profile, and ran its own `hashfold-bench`.
The commits alternated three times, the older first, with no warm-up round. The seeds were 97311 to 97313, and 97321 to 97323 in the second series. Every checked answer was right.
Unless a row says otherwise, a case has a fresh cluster of 8 nodes with 2 slots, on the disk, under `taskset --cpu-list 0-15`. Cells list the runs in order.

Later commits were not timed. One of them, 3d14dc62, fingerprints records with BLAKE3 again.

## Against c489607

| case | c489607 | 567965ae | target |
| --- | --- | --- | --- |
| `audit --data-size 2GB`, first run, s | 1.92, 1.58, 1.69 | 1.81, 1.61, 1.59 | |
| The same, rooflines | 5.7, 4.3, 4.2 | 5.0, 4.1, 4.4 | 2, or 2.5 as an interim step: missed |
| The same, CPU µs a step | 99, 92, 96 | 87, 86, 89 | |
| Its upload, s | 6.93, 9.59, 9.67 | 4.17, 4.48, 4.54 | |
| The unchanged graph, s | 0.173, 0.108, 0.097 | 0.067, 0.066, 0.062 | |
| The next night, s | 0.222, 0.230, 0.209 | 0.207, 0.199, 0.197 | 0.15: missed |
| The next night's upload, s | 0.40, 0.49, 0.47 | 0.12, 0.12, 0.13 | |
| A first run with `--kill 2`, s | 3.43, 3.01, 3.32 | 1.93, 1.63, 1.65 | |
| Its upload, s | 8.58, 10.01, 9.44 | 4.09, 4.44, 4.76 | |
| `latency`, p50, ms | 5.83, 6.77, 5.95 | 5.78, 5.13, 5.62 | |
| The same, p99, ms | 8.4, 12.3, 7.9 | 7.7, 7.1, 9.4 | |
| `chain`, ms | 27, 29, 26 | 28, 25, 31 | |
| `statistics --input-size 1KiB`, s | 0.95, 1.08, 1.03 | 1.03, 0.87, 0.95 | |
| The same, rooflines | 10.2, 10.5, 10.6 | 11.0, 9.5, 9.8 | 2: missed |
| Its upload, s | 2.77, 2.91, 2.87 | 2.44, 2.55, 2.55 | |

The manual had 0.10 to 0.14 s for the next night, from 84dff27b. **That was not reproduced.** It stated no confinement to 16 vCPUs, but the two methods were not compared.

`shapes --scale 0.2` has a target of 2 rooflines, which all but `stencil` meet in every run.

| shape | c489607, s | 567965ae, s | c489607, rooflines | 567965ae, rooflines | c489607, upload, s | 567965ae, upload, s |
| --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 0.92, 1.09, 1.03 | 0.88, 0.93, 1.04 | 1.67, 1.81, 1.65 | 1.59, 1.64, 1.61 | 7.4, 9.0, 8.6 | 3.8, 3.8, 4.4 |
| `wide-reductions` | 0.81, 0.95, 0.80 | 0.78, 0.82, 0.84 | 1.74, 1.79, 1.71 | 1.67, 1.64, 1.76 | 8.1, 6.8, 8.9 | 3.9, 4.2, 4.6 |
| `stencil` | 0.95, 1.07, 0.95 | 0.77, 0.75, 0.85 | 4.20, 4.57, 4.23 | 3.39, 3.48, 3.74 | 7.5, 9.0, 8.4 | 3.6, 4.1, 4.4 |
| `two-pass` | 0.90, 0.90, 0.84 | 0.84, 0.84, 0.89 | 1.77, 1.68, 1.57 | 1.74, 1.62, 1.59 | 7.7, 9.6, 8.5 | 3.7, 3.9, 4.6 |
| `shuffle` | 1.19, 1.11, 1.18 | 1.14, 1.08, 1.22 | 1.75, 1.66, 1.73 | 1.70, 1.64, 1.72 | 5.3, 8.0, 6.7 | 2.6, 3.4, 3.4 |
| `long-steps` | 1.76, 1.73, 1.53 | 1.80, 1.72, 1.52 | 1.38, 1.35, 1.21 | 1.41, 1.36, 1.18 | 6.7, 8.0, 8.0 | 3.1, 3.0, 3.8 |

### Lookups

Five nodes held 2,000,000 publications in memory (tmpfs), on all 32 vCPUs. `hashfold-memo-bench lookups` sent batches of 100 keys.

**The commits did not alternate here.** `hashfold-memo-bench load` hung on 567965ae in the first series, and was fixed in 84ae2483. So 567965ae ran in the second series,
on another machine, and `publish` filled its cluster without a restart of every node. Either difference could explain the lower peak rate, and so could a regression.

| case | c489607 | 567965ae | target |
| --- | --- | --- | --- |
| `--in-flight 100` for 3 s, million keys a second | 6.72, 7.23, 7.19 | 6.54, 6.30, 6.61 | |
| 200,000 keys a second for 11 s, with jobs, and the leader killed and then paused: p50, ms | 1.62, 1.61, 1.55 | 1.62, 1.69, 1.60 | |
| The same, p99, ms | 3.60, 3.57, 3.30 | 3.28, 3.55, 3.39 | 10: met |
| The same, p99.9, ms | 6.4, 7.0, 7.5 | 5.2, 5.7, 6.8 | |
| The same, failed attempts; no reply was wrong or lost | 120, 120, 116 | 116, 116, 116 | |

## Against `first-version`

| `audit --data-size 2GB`, s | f60322b | 567965ae | speedup of the medians |
| --- | --- | --- | --- |
| First run | 2.85, 2.29, 2.10 | 2.13, 1.59, 1.77 | 1.3 |
| Its upload | 9.78, 6.40, 8.57 | 3.88, 3.88, 4.18 | 2.2 |
| The unchanged graph | 0.423, 0.214, 0.262 | 0.076, 0.067, 0.080 | 3.4 |
| The next night | 0.763, 0.796, 0.684 | 0.226, 0.197, 0.208 | 3.7 |
| The next night's upload | 0.50, 0.16, 0.47 | 0.12, 0.12, 0.12 | 3.9 |

These first runs of 567965ae took 5.5, 4.3 and 4.6 rooflines, and 104, 88 and 99 µs of CPU time a step.

## Against Ray and Dask

Each round ran `bench/peers/compare.py --cases batched chain --repeats 1 --work-directory /dev/shm`, as `bench/compare.sh` does. Its clusters are warmed up.

| case, s | Hashfold | Ray 2.61 | Dask 2027.1 | target |
| --- | --- | --- | --- | --- |
| `statistics` of 9.8 GB, peers batched by hand | 1.53, 1.64, 1.51 | 1.92, 1.84, 1.72 | 4.21, 4.19, 4.21 | twice Ray's speed: 1.2 times, missed |
| `chain` | 0.023, 0.030, 0.027 | 1.21, 1.40, 1.35 | 2.73, 2.79, 2.82 | |

On another machine, b7dea1a had taken 1.27 to 1.34 s for the statistics, and Ray 1.73 s. So the lead over Ray was 1.3 times then. The two commits were not alternated.

## 567965ae alone

Node data was in memory. The first two rows had all 32 vCPUs. The slow CPU, the slow disk and `bench/sharing.py` ran at the same time, on 8 vCPUs each.

| case | runs | target |
| --- | --- | --- |
| `audit --input-size 512B --slots 1` on 6 nodes, CPU µs a step | 58, 69, 58 | |
| The same on 196 nodes | 309, 324, 306 | 2 times the row above: 5.3, [missed](step-cost.md) |
| Their makespans, s | 1.60, 1.90, 1.58 and 2.50, 2.59, 2.62 | |
| One of 5 nodes shares its CPU with three busy processes, s | 3.22, 2.92, 2.71 | |
| That node is killed instead, s | 3.26, 2.60, 2.66 | ratio of 1.5: 1.0, 1.1, 1.0, met |
| One node's disk reads slowly, s | 0.67, 0.90, 0.94 | |
| That node is killed instead, s | 0.62, 0.70, 0.65 | ratio of 1.5: 1.1, 1.3, 1.4, met |
| One node's link has 100 Mbit/s | The machine lacked `nft`. | ratio of 1.5: not measured |
| `sharing.py precedence weight`, slowdown | 1.10, 1.12, 1.33 | 1.4: met |
| `sharing.py precedence priority`, slowdown | 1.07, 1.06, 1.02 | 1.4: met |
| `sharing.py overload`, a node's peak memory, MiB | 828, 698, 716 | 1,024: met |
| The same, p99 of another tenant's one-step jobs, s | 0.20, 0.19, 0.24 | 1: met |
| The same, all 30 jobs, s | 19.4, 19.1, 18.9 | 90% of the next row's throughput: 92%, 102%, 108%, met |
| The same with `--concurrency 1`, s | 17.8, 19.5, 20.4 | |

A time with a slow or killed node is the median of three jobs. The slowest single job with the slow CPU took 3.58 s, and with that node killed 3.42 s.

### Public workflow traces

Each WfCommons trace ran once, scaled to a lower bound of 5 s, in turn on one cluster. The times include compilation.

| | Montage | Epigenomics | 1000Genome | BWA | Seismology |
| --- | --- | --- | --- | --- | --- |
| Makespan, s | 6.45 | 6.56 | 5.89 | 7.68 | 5.88 |
| Divided by the lower bound | 1.29 | 1.31 | 1.18 | 1.54 | 1.18 |
| Divided by an ideal list schedule | 1.25 | 1.19 | 1.18 | 1.08 | 1.14 |

### Whole analyses

Seven of [the analyses](whole-analyses.md) ran once, at the same time, on 4 vCPUs each, against threaded Dask. Hashfold's times include the upload. All values were equal.

| analysis | cases | Hashfold, s | Dask, s |
| --- | --- | --- | --- |
| archives | GRIB2, GeoTIFF, references, Icechunk, Parquet | 2.5, 0.5, 0.3, 0.6, 3.4 | 1.4, 0.5, 0.2, 0.3, 0.3 |
| circulation | eddy fluxes | 3.5 | 15.3 |
| rechunking | explicit, automatic | 7.4, 5.3 | 2.9, 2.5 |
| forecasts | RMSE, CRPS | 3.4, 3.6 | 3.8, 3.0 |
| climatology | window, two groupers, anomaly | 7.5, 0.3, 0.6 | 18.8, 3.3, 7.0 |
| variability | correlation, SVD, spectrum, histogram | 7.0, 1.9, 1.3, 0.6 | 5.7, 1.8, 1.3, 0.7 |
| zonal statistics | flox, groups, regional masks | 1.9, 0.2, 1.2 | 2.7, 0.2, 1.3 |

The target is that, with the inputs stored, no case is over 0.2 s slower than Dask and the median case is three times as fast. That was not measured.
**With the upload, both parts are missed:** 7 of the 20 cases are over 0.2 s slower, and the median case is as fast as Dask.
Distributed Dask and the four analyses that need the Python runtime or xESMF did not run.

Eight of the nine array cases from public reports passed. They bound prices, steps or memory, and do not time Dask. The ninth, xclim's bootstrap, has no verdict.
Its script expects a `DataArray`, but xclim 1.0 returns a `Dataset`, also for NumPy arrays. A corrected copy was stopped after 35 s on a loaded machine.

## One slow link

On 39d39a0a without link-time optimization, one of 8 nodes was limited to 100 Mbit/s. In three runs the job took 2.0, 3.3 and 1.6 times as long as with that node killed, so
**the target of 1.5 is missed**. The nine jobs took 0.67 to 3.68 s, against 0.45 to 0.57 s. Each is the first job of a new cluster, so the link probably has no verdict until its first
late transfers. That was not traced.
