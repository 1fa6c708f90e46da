# Parsing graph files

**Problem.** The main job's makespan starts when the client reads the graph. For 200,000 steps that is 350,000 lines and 42 MB, and the whole job should take under 2 s, so the budget was about 100 ms.

**Design.** Blocks of 2,048 lines are parsed in parallel with `serde_json` into borrowed strings. Names are resolved through a sharded index that stores only line numbers. Steps are ordered with an explicit stack. Line numbers and the key of a type error are computed only after an error.

`GraphBuilder` was not used. It finds identical steps by their computation hashes, which are sequential, and which `run` does not need because the coordinator computes them anyway. Once objects and operations are merged by value, two steps have the same hash exactly if their indexes are equal, so the parser merges on indexes. A property test compares the two. The builder's time was estimated at 120 ms and not measured.

**Measured** with `cargo run --release -p hashfold-client --example parse_graph GRAPH`, from reading the file to the encoded submission. The 32-thread AMD EPYC machine had a load average of 45 to 90 from other work, so the best run is the nearest to an idle machine.

| graph | runs | best | median | worst | peak memory |
| --- | --- | --- | --- | --- | --- |
| 200,000 steps, 42 MB | 22 | 89 ms | about 180 ms | 7.1 s | 268 MB |
| the same, on one thread | 22 | 288 ms | 361 and 623 ms in two series | 1.0 s | 164 MB |
| 200,000 steps with distinct `args` | 7 | 100 ms | 171 ms | 296 ms | 331 MB |
| 2 million steps, 422 MB | 5 | 919 ms | 929 ms | 1.6 s | 1.7 GB |

The best 200,000-step run spent 8 ms reading, 37 ms parsing and ordering, 31 ms merging, and 13 ms encoding. Merging and encoding are mostly sequential, and are what remains to gain.

**What gained little or nothing.**

- `hex::decode_to_slice` was 7% of the profile, and the sequential passes read 72 bytes of each line to get 6. Replacing the decoder with `const-hex` and adding a compact summary of each line, measured together, cut user time by 5 to 11% and did not change the best wall time (87 to 90 ms before).
- The largest item in the profile is the kernel zeroing huge pages on first use (31 to 57%). Turning huge pages off saved 115 MB, left the median at 188 ms, and raised the best run to 141 ms.

**Input forms.** Of 47 rewritten forms of a sample, two reasonable ones were refused and are now accepted: an integer written as a float (`2e9`), and `null` in `limits`. Unicode normalization changes a `text` literal's bytes and therefore its hash, which is intended.
