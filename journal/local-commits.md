# One commit routine for local outputs

## The problem

The command line and Python had four ways to publish a local output: renames with an undo in each language, a transaction of symbolic
links, and placeholder chunks. Each had its own gaps.

- Neither a Zarr write nor a download synced. A copy of an ext4 image, taken after success, had empty files and no earlier store.
- A download that was killed between two renames read as `[1, 2, 3, 14, 5, 6]`. Downloads also dropped ACLs.
- A reader that overlapped a region write found a chunk absent, which Zarr reads as the fill value.
- Writes with `distributed` or `compute=False` skipped the staging, because the staged store lived in the client's memory.

## The design

`crates/client/src/commit` is now the only code that changes a local output. It compares the staged tree with the target, copies
permissions, syncs, and then uses the first method that the file system accepts.

| changes | method |
| --- | --- |
| One file, or one directory of which nothing stays | One `RENAME_EXCHANGE`. |
| Several entries beside others; a mount point; a working directory; NFS | A link switch: each entry becomes a link through one shared link, which one rename moves. |
| No symbolic links | Single renames with an undo, while the store's metadata is absent. |

Its tests copy the directory before every operation, and fail every operation in turn, for four writes on three kinds of file system.
NFS and exFAT are only simulated there, by refusing the calls that they lack.

## Rejected: exchanging a hard-linked copy for a partial write

The plan was one method: link all unchanged files into the new directory, and exchange it.

- `link` changes a file's ctime, which is part of the version by which open datasets and the hash cache identify it. A write of one variable
  would fail every open reader of the others, and the next job would hash the whole store again.
- A chunk that plain xarray writes between the linking and the exchange is lost, although its write succeeded.
- For 100,000 files, `cp -al` took 3.2 s and the removal 1.3 s. Each region write would hold the lock that long, against 0.2 s for the whole write.
- A mount point, a working directory and NFS need the link switch anyway.

## Syncing

Seconds for files of 1 kB, three runs each, on an ext4 disk on which builds were running.

| files | `fsync` in 16 threads | `syncfs` |
| --- | --- | --- |
| 10 | 0.02, 0.02, 0.02 | 9.18, 0.10, 0.03 |
| 1,000 | 0.19, 0.18, 0.29 | 0.10, 0.15, 0.25 |
| 10,000 | 2.23, 1.91, 2.24 | 0.22, 0.29, 1.43 |

`syncfs` also waits for other programs' dirty pages, as in the first run. So it is used only above 1,024 paths, and
[only where it is known to work](bugs/fuse-output-is-not-synced.md).

## Overlapping readers

An atomic rename is not enough. An `open` that has already read a link, or entered the earlier directory, gets `ENOENT` once that is removed.

The first guess was that 50 ms before the removal would do. Under a load average of 100 on 32 cores, four readers found an absent chunk
after 590 writes, and in another run after 148. Keeping the entries until the next write would leave a second copy of each output on the
disk, and removing them in a thread would race with the caller's copy or archive of the store.

The commit now asks the kernel. `membarrier` waits for the lookups that run in the cache under RCU, which took about 30 ms. Any other lookup
holds a reference to the link that it follows, and inotify reports `DELETE_SELF` only after the last one. Runs of 523 and 1,073 writes then had no absent
chunk. The two waits were not measured separately.

Nothing reports a lookup that blocks inside a replaced directory, or one on another machine. Those still get a fixed 100 ms, which is no
proof. With cached entries, 2,368 exchanges had no absent chunk, 1,484 of them with only the 50 ms.

## Dask

The withdrawal of templates, which this and the later sections describe, was [replaced by a refusal](templates.md).

A pickled staged store writes to the same staging directory, and leaves a record there of each chunk that it reads or deletes. The commit is
the graph's last task.

That alone would break templates: `to_zarr(compute=False)` is often never computed, and other processes fill its regions. The call cannot
tell the two uses apart.

| option | fault |
| --- | --- |
| Publish only in the last task | Regions go into the earlier store, under its coordinates. |
| Publish when the `Delayed` is collected | A notebook keeps it. |
| Compute at once | A template of terabytes is computed. |
| Publish at once, and undo after a failure | A kill leaves the template. |
| Publish at once, and withdraw it when computing starts (chosen) | A kill between the two calls needs [a watchdog](bugs/killed-deferred-write-leaves-template.md). A failure after another write has changed the template leaves it. |

With two threads in each worker, xarray alone stalled for 30 s on its distributed NetCDF lock in 2 of 10 writes, and with one thread in 0 of 60.
So the tests use one.

## Temporary files

A descriptor reads only its own inode, so the output is copied into that after the path has the new version. An earlier attempt relied on a
write lease, and corrupted a dataset that was opened from the same descriptor. The check now also covers memory mappings, and the file objects of
h5py and SciPy. Any such user makes the write fail, since a rename would silently leave the first output in the descriptor.

## Cost

Seconds, in alternating runs under a load average of about 100. `c489607` is a release build and the new code a development build.
The Python rows are medians of seven writes. The new code's third run of those timed out with the whole benchmark.

| write | `c489607` | new |
| --- | --- | --- |
| `get` of 100,000 files, new | 5.2, 8.3, 5.4 | 10.3, 6.1, 8.2 |
| The same, over the earlier tree | 20.2, 70.8, 37.5 | 25.0, 16.9, 18.8 |
| `run -o` of 20,000 outputs, new | 1.8, 2.3, 2.0 | 2.5, 1.5, 1.4 |
| The same, over earlier outputs | 4.5, 5.8, 3.6 | 5.9, 2.9, 2.7 |
| The same, beside another file | 42.2, 37.3, 13.0 | 12.2, 6.8, 9.5 |
| A region of 10 chunks in a store of 100,000 | 0.10, 0.06, 0.08 | 0.20, 0.17 |
| An append of 10 chunks to it | 0.10, 0.09, 0.11 | 0.20, 0.21 |
| A tiny store with `mode="w"` | 0.04, 0.04, 0.05 | 0.23, 0.18 |
| A tiny NetCDF file | 0.01, 0.01, 0.01 | 0.13, 0.05 |

So a small write takes 0.04 to 0.19 s longer, for the syncs and the wait for readers.

Creating a staging directory tested the lock of every other one beside it, and each pending `compute=False` write has two. Creating 1,000
took 25.6 s. A process now skips its own by name, which took 0.8 s (one run each).

A second comparison, in milliseconds, of three alternating runs under a load average of about 90, again with a development build:

| write | `c489607` | new |
| --- | --- | --- |
| `get` of 10 files over the earlier tree | 26, 47, 33 | 244, 233, 156 |
| `get` of 5,000 new files | 446, 2,030, 687 | 15,475, 3,678, 2,723 |
| `get` of 200 MiB | 1,127, 663, 255 | 779, 427, 315 |
| A small region | 42, 85, 51 | 136, 157, 107 |
| 2,000 chunks with `mode="r+"` | 3,625, 5,886, 5,812 | 5,895, 6,379, 7,668 |
| 60 regions with `compute=False` | 2,069, 1,667, 1,438 | 17,446, 13,615, 10,357 |

The 5,000 files took 261 and 369 ms in an earlier comparison, so `syncfs` probably waited for other programs here. A deferred region has
three commits, and had none. A fifth of its profile was the parsing of array metadata for the check of encodings, which is now cached.

## Deferred regions

The benchmark writes 60 regions with `compute=False`, each with one chunk from memory and one from Dask, and computes them together. It runs no job.
Each region has three commits: the template, its withdrawal and the last task. They have 2, 2 and 5 sequential rounds of `fsync`, all under the store's lock.

| disk | total, s | in the 180 commits, s |
| --- | --- | --- |
| ext4, `fsync` of 100 ms at the start | 28.5 | 23.0 |
| ext4, `fsync` of 2 ms | 8.1 | 1.4 |
| tmpfs, with the profiler | 6.1 | 0.8 |

So `fsync` is the bottleneck on a busy disk, and otherwise the CPU is. The wait for readers was a wrong guess: its 2.5 s are spread over Dask's threads,
outside the lock. Two changes followed.

- **Group commit.** The last task that gets the lock also commits the waiting ones of its process, if they store only chunks and those are disjoint. Each
  keeps its own conflict checks, and returns after the sync. The 60 last commits became 4 to 8.
- **Reusing the thread pool.** Each region started 8 pools of 16 threads. Linking one file took 5.3 ms of CPU time with its pool. One idle pool is now kept.
  A shared pool could deadlock, since a commit may wait for another's journal lock.

Seconds, in three alternating runs under a load average of 32 to 91, with an `fsync` of 1 to 6 ms. Only `c489607` is a release build.

| version | total | of that, `dask.compute` | CPU time |
| --- | --- | --- | --- |
| `c489607` | 1.6, 2.2, 2.5 | 0.6, 0.7, 0.8 | 1.3, 1.1, 1.4 |
| Before | 8.0, 13.9, 12.0 | 4.0, 6.1, 5.2 | 6.5, 6.2, 6.4 |
| Group commit | 7.4, 9.2, 12.9 | 3.2, 3.2, 4.3 | 5.3, 5.0, 5.3 |
| Also the reused pool | 6.6, 7.0, 7.4 | 3.0, 3.2, 2.4 | 3.6, 3.5, 3.6 |

That is still three times `c489607`, which neither staged nor synced these writes. The rest is spread over 125 commits, 180 staging directories and
the checks of labels and encodings. These options were not built:

| option | reason |
| --- | --- |
| No `fsync` for a template or its withdrawal | A power loss could leave empty chunks, or half of a region. |
| One withdrawal for all regions | Dask notifies each collection separately, and does not say which is the last. |
| Withdrawing at the first chunk write | A task that fails earlier would leave the template. |
| Copying the template inside the write's own staging directory | It would save one directory of three, but Python would remove a large one in a single thread. |

## Symbolic links in backups

A backup's links are absolute, because readers follow them from the journal during a link switch. Restoring it left them absolute, which breaks them once
the store is moved. A verbatim backup would instead let a reader find a dangling link, and so the fill value. A failed commit now restores a second,
verbatim link. A withdrawn template's links get their original targets after that commit, by renames that change no contents. They stay absolute after a
crash between the two steps. Each link is staged beside its own directory, which may be on another file system.

## Deferred regions that share a chunk

A template was withdrawn only if its files were unchanged. Another region in the same chunk therefore kept it published, and a write that then
failed kept the values of its other variables. A shared chunk is now withdrawn and committed by region. Comparing the region's values cannot
decide the withdrawal: a later write may have stored equal values, and would be undone. So the process lists the regions of its commits to such
a chunk, and any other change leaves the template published.

## Graph files and trees

`Graph.write_file` commits the blobs, and then the graph. Blobs are named by their hashes, so the first commit cannot change an earlier graph.

`DataTree.to_netcdf(compute=False)` fails under `distributed` in xarray 2026.9 alone, with both engines. xarray closes the file and then reopens it to
sync it, so the client keeps HDF5's lock. A hook closes it again for a write of results.

## The resulting design in detail

### Local outputs

Every local output is built in a hidden directory beside it, synced, and published in one atomic step, so the disk needs space for both
versions. A write that fails, is killed or loses power leaves the earlier output or the whole new one. After success, a power loss
loses nothing. A reader that opens a file meanwhile gets one of its two versions.

A replaced file or directory keeps its mode and ACLs and, if the writer may set them, its owner and group. Hard links, open
descriptors and bind mounts keep the earlier contents. A symbolic link to the output is followed. A mount point or a working directory
stays in place, and so do the other files in an output directory. A new file in an output directory inherits the group and the default ACL
of that directory, not of its subdirectory.

A killed write may leave two kinds of entries, which uploads skip and the next write of that output removes. You can delete `.hashfold-*`.
Do not delete `hashfold-commit-*`, because the output's files are then symbolic links into it.

| output | limit |
| --- | --- |
| A whole directory, or one that another machine reads | An `open` call that blocks for over 100 ms during the commit may find no file. |
| On several file systems | Each file system has its own atomic step. |
| Without symbolic links, as on exFAT | Files are replaced one at a time. A killed `to_zarr` leaves a store that does not open until the next write restores it. |
| Without an atomic exchange, as on NFS | If a file replaces a directory or the reverse, the output is briefly absent, and after a kill until the next write. |
| A file that is a mount point, or in a read-only directory | It is overwritten in place, so a kill can truncate it. |

### Writes from Python

A result must fit in the client's memory, except with `to_zarr`, which writes in batches or lets the nodes
[write to a bucket](../docs/buckets.md#python). `to_zarr` lists the chunks in each array's `hashfold*.json` files, so that a lost chunk is
later an error.

`to_netcdf`, `to_zarr` and `save_mfdataset` [commit a local output](../docs/cli.md#local-outputs) as the command line does. A write that fails or is
killed leaves the earlier output or the whole new one, and one that has returned survives a power loss. A store object other than a
directory, such as a `ZipStore`, gets the changes only after the whole write has succeeded, but not in one step.
For a bucket, see [its own rules](../docs/buckets.md#python).

If the program has the NetCDF file open for writing, as with a `NamedTemporaryFile`, its descriptor reads the new output too. The write is
then refused while a dataset, a memory mapping or another process uses that file.

Dask variables in the same object use your Dask scheduler, whose workers need this package and the output's file system. But `to_zarr` runs a
process pool's tasks one at a time in the client, and a distributed cluster's in the client's threads if the result is large or remote.

With `compute=False`, the call commits everything except the Dask variables, so other writes can fill that template. If you compute the
returned object while the template is unchanged, the earlier output returns until the last task commits the whole new one. It can be
committed only once. `save_mfdataset`, and `to_zarr` of a large result, write the Dask variables at once too.
Once you submit the object to `distributed`, your process's later writes of that output wait for it, unless it writes a region. It fails
if another writer meanwhile changes what it replaces. With `safe_chunks=False`, that includes another region of a Dask variable's chunk.
A region's template also counts as changed once another process has written to one of its chunks.

Concurrent writers that use this package may write separate variables, groups or regions of one local output, or append to it. They
take turns by a lock file beside it. A write fails if it finds
that another program has meanwhile changed the NetCDF file, a chunk that it replaces in part, or the length that it appends to.
