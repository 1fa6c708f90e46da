# Estimates of prices

**Problem.** An estimate was each module's mean price in the tenant's recent jobs, and all array steps share one module. Only 4 of 15 estimates of an analyst's
jobs were within a factor of 2, and one said 110 credits for 4,931. The target was 90%, for array jobs without users' functions on a new tenant, and for graphs
whose procedures have run before.

## Array steps

The node counts about 150 kinds of work in a step's program, such as the bytes that each codec decodes, and multiplies each by a fitted amount of fuel.
Hints from the Python planner would have changed the graph format, and not served saved graphs of earlier packages. Executing a sample needs its inputs, and so an upload.

`bench/estimates/calibrate.py` generates jobs with random formats, chunks, shapes and operations. These are ratios of estimated to real work, on seeds that the fit did not see:

| model | jobs | 5% | median | 95% | greatest |
| --- | --- | --- | --- | --- | --- |
| Least squares without negative terms | 132 | 0.63 | 0.98 | 1.73 | 5.6 |
| Logarithms drawn toward first guesses, and jobs that one operator dominates | 235 | 0.67 | 0.98 | 1.60 | 5.6 |
| Also shared chunks counted once, rows that cross branches, and raw bytes apart | 180 | 0.71 | 0.99 | 1.35 | 4.1 |

The first fit looked adequate, but gave `not_equal` 27,600 units of fuel for each element, because no job depended on it. One such term remains: a selector of a
concatenation costs 374 for each element, and probably stands for copying between branches. The committed table is fitted to seeds 21 to 26, with 180 jobs each.

The real test was whole analyses that the calibration knows nothing of, run through `bench/estimates/record_estimates.py`, each on a new cluster.
Of their 26 priced jobs without a function, 24 (92%) were within a factor of 2, which meets the target on a small sample. The others were a mean over GRIB2 (3.2 times)
and a rechunking (2.8 times). Most estimates are high, by a median factor of 1.3.
A program does not show a GRIB2 message's packing, Blosc's inner codec or whether values compress, and a strided read of raw bytes is overestimated.

## Other steps

The node reads the recorded costs of up to 128 steps for each module in each of four recent jobs, with the thunks that they awaited or tail-called.
It fits a power law in the size of the inputs and the numbers in the arguments, within the narrowest group that has samples. Predicted result sizes feed later steps.

`bench/estimates/history.py` runs one graph, and estimates another with new data at 1/8 to 8 times the scale. Of 10 estimates each, these were within a factor of 2:

| family | mean for each module | now |
| --- | --- | --- |
| Checksums of files | 8 | 10 |
| Generated data, then its checksum | 4 | 10 |
| Another mixture of cheap and costly steps | 7 | 10 |
| Layers with varied work | 6 | 10 |
| Graphs that grow by tail calls | 0 | 10 |
| A loop count that had only one value before | 5 | 5 |

That is 92%, against 50%. Nothing was fitted to these families, but they were written knowing the design. The last cannot be had from one job, since the number might be a seed or a date.
A released job has no graph, and contributes only its mean. Of three jobs with users' Python functions, the first was estimated at 3% of its price, with 241 unpriced steps, and the next two at 0.6 and 1.4 times.

## Time

The time is the greater of the critical path and the work divided by the slots, at 8,000 credits a second for a slot. It ignores transfers, compilation and other jobs.
It was compared only on a machine at a load of 80 to 160 on 32 cores: 0.1 to 2.2 times the real time for the analyses without functions, and 0.3 to 7.5 times for the families' jobs, which take milliseconds.
