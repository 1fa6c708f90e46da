# What the code assumes about libraries and formats

This entry records a reading of the code against each dependency's source or specification, and of the node
and gateway for leaks between tenants and for unbounded memory. Every fix has a test. Those marked
"reproduced" were seen to fail before the fix; the others come from reading alone.

## Fixed

| effect | cause | fix |
| --- | --- | --- |
| A job returned another graph's outputs (reproduced). | Plans were stored by job ID before `Start` committed, so a concurrent submission with that ID, of any tenant, replaced the plan and was then rejected. | A plan is used only if its `JobSpec` is the committed one. |
| A tenant could read another's object by its hash (reproduced). | Submission authorized the objects that steps name. Acceptance protected every entry of the graph's table, and confirming an object grants it. The first test passed by accident: acceptance confirms only once the members have changed. | One function lists a graph's objects, and only those that steps name. |
| Stored Zarr chunks read as the fill value, with a warning (reproduced). | fsspec's `find` calls `walk(on_error="omit")`, and lists a link to a directory as a file. | Our own recursion, which raises and follows links. |
| `group=` returned the root array's values (reproduced). | xarray applied the option to the metadata, and our index did not. | The group is part of the path. NetCDF refuses the option. |
| A raw Zarr chunk with extra bytes gave wrong values (reproduced). | Only decoders checked sizes. | The size is checked. |
| A textual `missing_value` raised a `TypeError` (reproduced). | xarray ignores it, which leaves the marker in the data. | The error names the variable and the value. |
| An upload could be skipped although no node had the bytes. | The race in [deletion.md](deletion.md). Only `put` confirmed copies. | Every query confirms the objects that were ever deleted. |
| Exception objects beyond `memory_bytes` gave a transient abort, which is retried (reproduced). | Wasmtime's `retry_after_gc_async` discards the limiter's error. | The limiter is asked again after the execution. |
| A step could exhaust the memory of every node in turn. | `output_bytes` had no ceiling. | A node caps both byte limits. |
| One report or lookup could have 800 MB. | Each of 100,000 failures carried 8 KiB of log. | Only the first 1,000 do. |
| A machine whose clock was reset to 1970 could not start. | rcgen's certificates begin in 1975. | They begin in 1970. |
| Most chunks of an HDF5 variable read as the fill value, silently (reproduced). | In the 1.10 format, one unlimited axis selects an extensible array, in which that axis varies slowest. `H5Dchunk_iter`, `H5Dget_chunk_info` and `H5Dget_chunk_info_by_coord` of HDF5 2.0 all number its entries in C order. netCDF-C 4.10 writes the older index, so our tests never met one. | If the last reported chunk cannot be read by its coordinates, the coordinates are corrected. A library without the bug passes that check. |
| A variable had another variable's values (reproduced). | h5py follows an external link, and its offsets belong to the other file. | The link is refused. |
| Unwritten records read as 0 despite `_FillValue` (reproduced). | With filling off, HDF5 has no fill value. | A variable shorter than its dimension is then refused. Unwritten chunks inside its own extent still read as 0. |
| A forked Python process never finished a request (reproduced). | A fork copies no thread of Tokio. | An error. A new runtime in the child passed the test, but Rayon's global pool, which large graphs use, cannot be restarted. |
| An oversized job or deletion exited with 4, and `get HASH \| head` with 2. | | They exit with 2 and 0. |

## Checked, with no mismatch

- **raft-rs 0.7.** We use `Raft` without `RawNode`, so we own the ordering of `Ready`. Only appends of a
  synced term leave before the sync. `become_leader` asserts that the log is persisted, and a node
  campaigns only then. `commit_apply` never passes `persisted`. `on_persist_entries` checks the term
  after a truncation. A configuration is applied only after its commit index is synced, one at a time.
  The coalesced acknowledgement does what `handle_append_response` does in the replicate state.
  `hup` refuses while a committed configuration entry is unapplied, and `maybe_commit_by_vote` ends a
  candidacy for one, so only our own commit messages need `withdraw_outdated_candidacy`. A node that ends
  a transition early keeps the new quorum if that entry is then truncated; it still intersects every
  quorum that can form. This argument, and that for copied entries, was read but not model-checked.
- **Wasmtime 48.** It classes shared memory as tier 2, without security advisories or backports. The runtime's control memory is shared, and guests cannot use it.
  Reservation plus guard covers 4 GiB, as elided bounds checks need. Our `may_move` is
  Wasmtime's rule for reloading the base. A reused region is zeroed, and a failed system call retires it.
  The guest is validated before the control memory exists. Only checksummed artifacts are deserialized.
  Only the specification's traps are memoized. A serialized module records only the major version, but
  the compatibility hash in our key has the patch version. The pool's page scan resets swapped pages.
  The heap for exceptions inherits our reservation and guard. With 64 KiB pages, `memory_grow_failed`
  follows only a failure of the machine. Code reloads a moved memory's base after a catch (tested).
- **POSIX.** Files are synced before their rename, and directories after it. After a failed sync the log
  writes the bytes again, a segment is truncated and sealed, and a blob is never promoted. The store
  does not use `fallocate`.
- **reed-solomon-simd 3.** Shards are multiples of 64 bytes, the size whose coding is stable across
  versions. Both counts are positive, and an unsupported count is an error value. A second reading of 3.1.0
  agreed: the library chooses between two codes from the counts alone, which a fragment's header holds; it
  accepts surplus shards; it detects no corruption, so fragments and objects are hashed; and the smaller
  count, rounded up to a power of two, plus the larger must not exceed 65,536. Only its README promised
  stable output, so a test now pins the fragments' bytes. Another checks the counts up to 50,000 voters.
- **BLAKE3 hazmat.** Subtrees are aligned, non-empty and at most 1 MiB. The left child has the largest
  power of two of the chunks. A blob of one chunk is hashed as a root.
- **rustls.** Peers verify each other against the cluster's CA alone. API certificates lack `ClientAuth`.
- **Formats.** Blosc's split and bit-shuffle rules, BloscLZ, Fletcher-32, and NetCDF-3's record padding
  were read. 35 combinations of CF attributes were compared with xarray, in four formats and under four
  decoding options. Two differences stay, because xarray's values are the worse ones: we also apply
  `_Unsigned` to `missing_value`, and a masked integer in `days` is NaN instead of the least `int64`.

## The store, read again

A second reading of `crates/store` and its users started from how Linux reports errors: a write error
goes to one sync of each open file, the pages are then clean, and ext4 and XFS have their own codes for
damage. Each row has a test in `tests/io_errors.rs` that failed before its fix. The tests inject the
store's errors, so the mapping from the two `errno` values comes from reading alone.

| effect | cause | fix |
| --- | --- | --- |
| An acknowledged small object was lost at the next power loss. | Its sync failed, and the tail was not truncated. The restart read it from the page cache, synced nothing, and indexed it. | The replayed tail is written again. |
| A large blob counted as durable without being written. | Two promotions synced one descriptor, and only one got the error. | Promotions of one blob take turns, and any failed sync removes it. |
| A copy with a damaged inode was confirmed as a replica forever, or stopped the node's start. | Only `EIO` from a read counted as damage, not `EUCLEAN` or `EBADMSG`. | They do, also from `open`. |
| One unreadable sector, even in the padding, emptied a log. | Recovery discarded the bytes that it had read. | It keeps them, and still reports a loss. Our first fix did not in the last commit, which a review caught. |
| A damaged control table could look intact. | A crash during its removal could keep the files and drop the loss marker. | The marker goes last, after a sync. |

Left as they are: a table whose log is truncated while it runs may refuse writes until a restart.
ext4 indexes about 250,000 directory blocks without `large_dir`, which we estimate at
3 to 6 million blob names; `docs/storage.md` says so.

- **Newer libraries.** The Python tests pass on CPython 3.14 with zarr 3.5, NumPy 2.6 and xarray 2026.12.
  Zarr's rectilinear chunk grids and `scale_offset` codec are errors. HDF5's zstd and Blosc decode exactly.
  Of about 100 xarray idioms, none gave other values than eager xarray.

## Not fixed

- Concurrent steps' memory is not added up. [guards.md](guards.md) closes the two other unbounded uses
  that this reading found: decoding a binary graph, and compilation.
- A started job counts toward `queued_step_count` by its labels, so unlabelled steps of a binary graph
  count only at submission.
- A pipe receives a large blob before the client's own check. Verifying each chunk would need the chunk
  hashes in the download protocol. `docs/cli.md` says so.
- A non-ASCII name in a NetCDF-3 file is decoded as Latin-1, as xarray's SciPy engine does.
- A grouped quantile of `float32` is `float64`, where eager xarray 2026.9 keeps `float32`.
