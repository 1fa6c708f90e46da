# Planning 2,000,000 chunks

**Problem.** Python wrote one JSON program for every block, and kept it as a line of text. That took 200 to 280 µs and 1.3 to 2 kB for each step that reads a file. A mean over an archive of
2,000,000 chunks of 154 MB would have taken 40 minutes and 16 GB, and an anomaly over two hours and 57 GB. [The design](../docs/internals/array-planning.md) is in the manual.

All figures are of single runs on a 32-core machine at a load of 60 to 130, so they are CPU times. Those varied by up to a factor of 2 with the load. The input is a local Zarr store of sparse
files, with one chunk of 37 x 721 x 1440 values for each hour. A *line* is a step or a file.

## Options

| option | verdict |
| --- | --- |
| Expand the graph on the cluster | Not built. The price, the placement of uploads and the partitions all need the whole graph, and every hash would change. |
| Classify each axis's blocks in NumPy, and lower one block of each combination | Not built. Windows, reshapes and pointwise selections couple axes, and concatenations change the program along one, so a second, general path would have stayed. |
| Port the planner to Rust, with indexes as a start and a shared pattern | Chosen. One path covers all expressions, and its output can be compared with the old planner's line by line. |

The old planner ran beside the new one in the whole Python test suite, and gave equal lines for all 8,137 plans. So it did, apart from size 0 and the numbers in the names of ranges, for over
3,000 plans of random chains with small blocks, and for ten analyses of 40 large chunks.

## Each change's gain

| change | case | before | after |
| --- | --- | --- | --- |
| The native planner, with templates and names in parts | Mean over time, 20,000 chunks, with opening, in wall time | 23 s, 160 MB | 0.7 s, 30 MB |
| The stage of a repeated operand precedes the repetition | Anomaly, lines for 20,000 chunks | 333,403 | 233,403 |
| A series has shared structures, instead of cached programs | Second night's mean of 3,000 NetCDF files | 0.071 s | 0.043 s |
| Maps in pages, names in the value stream, and a grid of a Zarr array's files (measured together) | Anomaly, 200,000 chunks, without opening | 7.2 s | 3.4 s |
| The lines grow in few steps | Anomaly, 100,000 chunks, peak memory | 222 MB | 181 MB |
| Size 0 for a chunk that is a whole input | Operations in a job's description | One for each step, of 700 to 900 bytes | One for each shape |
| Assembling a graph from templates | Anomaly, 2,333,448 lines | 2.3 GB of text, above the limit of a graph file | 0.6 µs and 276 bytes a line |

The native listing was not timed alone. Opening took 15 µs for each file with Python's listing, and 8 to 9 µs with it and the grid.

## Results

| analysis | ca8a570d: chunks | µs a line | bytes a line | now: chunks | lines | µs a line | bytes a line |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean over time | 5,000 | 202 | 1,348 | 2,000,000 | 12,666,688 | 3.0 | 172 |
| Anomaly | 2,000 | 277 | 2,131 | 2,000,000 | 23,333,508 | 2.8 | 133 |
| Weighted global mean | 5,000 | 266 | 3,297 | 2,000,000 | 4,031,254 | 8.0 | 567 |
| Quantile | 500 | 42 | 821 | 20,000 | 8,899,363 | 0.8 | 85 |
| Rolling mean | 300 | 57 | 914 | 2,000 | 2,472,234 | 1.0 | 78 |
| Rechunk | 500 | 23 | 848 | 20,000 | 8,897,661 | 0.7 | 86 |
| Python function | 1,000 | 97 | 1,505 | 20,000 | 526,697 | 2.1 | 152 |
| Daily means | 2,000 | 281 | 2,612 | 20,000 | 136,673 | 4.8 | 347 |

These include opening, and the smaller cases include 0.3 s and 13 MB of imports. At full size, the mean took 38 s of CPU time and 2.2 GB, in 57 s. The anomaly took 65 s of CPU time and 3.1 GB, in 103 s at a
load of 63. Opening is 19 s of each. A mean of one small file is planned in 0.5 ms instead of 1.0 to 1.5 ms.

## Wrong guesses

- Blocks of one shape were expected to have one program. But a program held each chunk's compressed size, so no two were equal. Holes solved that in the client, and only a change of the kernels in the job.
- The cache of programs seemed unnecessary once lowering was fast. Without it, the second night of 3,000 files took 0.65 s instead of 0.07 s, all in unpickling and describing each file's expression.
- The comparison with the old planner missed one bug, because the tests' tiles are too small to be read by ranges. The second range of a step and the first range of the next step with its label got one name.
  The check for duplicate names refused the job, in an analysis with larger data.

## What stands in the way

- **Steps for each chunk.** A quantile has 445 lines for each chunk, a rechunk as many, and a rolling mean 1,236. Nearly all are selections of byte ranges between stages. So 2,000,000 chunks would need 890 million lines
  and 75 GB for a quantile. Only an exchange without a step for each range removes them.
- **The submitted graph.** The client's peak grows by 250 to 400 bytes a line while it assembles the description, and again when it encodes that. A node decodes at most 2 GiB of tables, which is about 20 million lines.
  The largest graph that was sent had 2,333,448 lines, and one node priced it in 7.6 s. No such job was run.
- **Files.** Each is a Python object with its path and version, of about 600 bytes, and a line and two names of about 400. A global mean has one step for each file, so it takes far more than 200 bytes a step.
  Before a job, each file's hash is also looked up and its version checked, in Python.
- **Outputs.** Each output tile becomes a Python object when the job's results arrive.
