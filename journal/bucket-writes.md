# A tree in a bucket is never overwritten

**Problem.** `get -o s3://` over an earlier store gave `[5,6,3,4]` for `[5,6,0,0]`, two writers lost confirmed values, and a killed
writer left a store that did not open. Each earlier fix had added a mechanism: placeholder chunks, alternating key separators, backups with an
undo, a lock file, leases, write markers and waits of 18 s. None could end the kind, because plain Zarr has no atomic pointer and reads an absent
key as data. [docs/buckets.md](../docs/buckets.md) has today's rules.

| option | result |
| --- | --- |
| A lock in the bucket | Not built. It only serializes writers; kills, delayed requests and overlapping readers remain. |
| Write-once exports alone | Users lose appends and regions. |
| Exports, and Icechunk for updates (chosen) | It deletes every mechanism above but the [leases](#leases). A repository does not open with `xarray.open_zarr(url)`. |

## Exports

The claim is inside the prefix. Beside it, it would be outside credentials that are limited to the prefix, and would survive the prefix's deletion. The
cost is a warning from Zarr for an unconsolidated group.

One conditional claim is not enough on a server that ignores conditions: both writers can write it and read it back. So each also writes a marker that
is named by its digest, and then lists the prefix. `export/tests.rs` interleaves three writers in 20,000 seeds, with and without conditions.

The order of the requests is written once, in `client/src/buckets/export.rs`, over a trait. Python supplies its own requests, because its data
may have to pass through s3fs or another file system, even with no cluster.

The first digest of a Python export was to be that of its bytes. But numcodecs' gzip records the time, so no repetition would have matched. Such chunks are
identified by their decoded values, and lazy chunks by their tiles' hashes, which are known before any is downloaded. A node likewise
compares an existing object after decompressing it.

## Chunks that the nodes write into a repository

| option | result |
| --- | --- |
| Through the client | One client limits the rate. It remains for shards, other codecs and other storage. |
| Virtual references | A public call, but each reader must authorize the container, and garbage collection ignores the objects. Not built. |
| Icechunk's Rust crate in the nodes | Not built. It has its own HTTP client, outside the list of endpoints, and its version would have to match each user's. |
| Ordinary chunk objects, added to a serialized fork (chosen) | Plain Icechunk reads, rebases and collects them. It depends on a private encoding. |

The encoding of a reference was the same in Icechunk 1.1.22 and 2.6.1, and `test_icechunk.py` passes on both, and on 2.0.0, 2.1.2, 2.2.2, 2.3.0 and 2.4.1. Each write finds all its references in the merged session and reads one chunk back, so
a changed encoding or key layout is an error before the commit. These went wrong:

- Merging a whole copy of the session worked in version 1. Version 2 refused it after `mode="w"`, as arrays "both deleted and modified". The fork now has only the new references.
- Version 1's `discard_changes` keeps a resized array's manifest splits, so restoring a session after a failed append failed too. The earlier shapes are set first.
- Version 1's `to_icechunk` writes to a fork if there are Dask variables, and version 2 to the session. Returning an empty fork in both dropped the write in version 1.
- A short-lived s3fs instance was collected on Zarr's event loop, which printed a traceback for each export.

Reading a repository passes through the client, since version 1 has no call that gives a chunk's object.

## Leases

The first version also deleted the leases, on the guess that a condition which the client reads once makes them needless. That was wrong, because a condition can
be met again. With one node partitioned during a write, and reconnected after a second command:

| second command | `c489607` | conditions alone | with leases |
| --- | --- | --- | --- |
| Restores a single file's first contents | correct | stale | correct |
| Replaces a single file, with credentials that cannot read | correct | stale | correct |
| Exports 2,000 objects to the deleted prefix; the server ignores conditions | not run | 99 stale | 0 |
| Exports 10 objects to the deleted prefix; the server enforces conditions | not run | 220 stale | 0 |

So the leases, write markers and waits are back unchanged. Checking the claim before each PUT was not built: it stops no request that the kernel retransmits.

## Single files

A lease does not stop a request that a proxy holds, and on a server that ignores conditions nothing else did.

| option | result |
| --- | --- |
| Refuse a replacement on such a server | Not built. Users replace single files there today. |
| A multipart upload for every file, which the next write aborts | Not built. It changes a small file's ETag, and `object_store` cannot list uploads. |
| A pending object and a server-side copy, on every server | Not built. Versioned buckets would keep each temporary object. |
| The same, only where a probe shows that conditions are ignored (chosen) | A server that enforces them gets one refused PUT for each batch. Any other gets four more requests for each file, and four for each batch. |

A multipart upload's pending object holds its ID, so one listing finds both kinds. The copy is tried on a temporary key first, since a server that
ignores `x-amz-copy-source` would empty the file.

In one run each on a loaded machine, 1,920 small files in one directory took 17.5 s instead of 2.1 s on rclone, and 1.8 s instead of 2.6 s on SeaweedFS.
Exports and Icechunk's chunks need no pending object.

## S3's rules

A 409 was taken for a server without conditions, and led to an unconditional write. It is now repeated with its condition, and with a new multipart upload.
The retry timeout was 24 hours so that long downloads could resume, although a retry keeps its signature. It is now 3 minutes, and the node itself
resumes a download that has made progress. Parts above 8 MiB share 384 MiB on each node.

## Cost

Seconds for 1,000 chunks of 32 KiB, on three nodes and SeaweedFS, in alternating runs. The 32-core machine had a load above 100, and the new nodes were dev builds
against a release build, so only large differences would show. They had no leases.

| write | `c489607` | now |
| --- | --- | --- |
| Export by the nodes | 3.5, 2.9, 3.5 | 3.2, 4.1, 3.8 |
| Export of shards, through the client | 5.1, 4.2, 4.4 | 4.9, 5.1, 4.3 |
| Repetition of a finished export | | 2.0, 2.7, 4.1 |
| Icechunk write and commit | | 2.3, 3.2, 2.8 |
| Maximum of that repository's array | | 4.6, 5.3, 5.8 |

## The resulting design in detail

### Single files

A command reads the object's version before it starts to write. A node checks that version before each attempt, and sends it as `If-Match` or `If-None-Match`. So a
delayed request does not replace what a later command wrote, and of two concurrent commands, one may fail with a conflict.

If the server ignores conditions, the node writes a temporary object `.hashfold-pending-*` beside the key, and has the server copy it. Each write first deletes the key's other temporary
objects and aborts their multipart uploads, so their delayed requests fail. That needs credentials that can list, read, write and delete there.

### Abandoned writes

A node that has lost its client stops writing, because each write holds a *lease*. After a node has failed to answer, the command returns only once that lease
has expired, which takes up to 17 s. After a client is killed, the next write from its machine to that bucket waits until 18 s have passed.

No lease stops a request that a proxy or the server delays for longer. Such a request can still take effect if its key is back in the state that it expects, as after the deletion of
an export, or if the credentials cannot read the key. Prefer a new prefix to that of an export that failed.

### Exports

An export *claims* its prefix with two small objects under `.hashfold-export/`, which name a digest of the tree. It then writes the
data, and Zarr's metadata last, from the arrays up to the root. So a store does not open until it is whole, and never changes afterwards.

| the prefix holds | result |
| --- | --- |
| Nothing | The tree is written. Of concurrent exports of different trees, at most one succeeds. |
| The same export, finished or not | The existing objects are compared, and the others are written. So repeat a command that failed or was killed. |
| Anything else, or it is inside another export | The write is refused, and no object changes. Python raises `ExistingStoreError`. Use a new prefix, or delete all objects under this one. |

The credentials must allow listing and reading the prefix. A server need not enforce conditional writes, but without them two concurrent exports may both be refused.

`to_zarr` makes an export with any `mode`, and on any remote file system of fsspec or obstore. It refuses `append_dim`, `region` and `mode="r+"`. Write
several groups as one `DataTree`. Variables in memory and Dask variables are first encoded in the client's temporary directory, which needs space for them.
A dataset with no lazy or computed Hashfold array is written by xarray alone, without these guarantees.

`put` and `store_dataset` omit the claim, so an exported tree keeps its hash. Zarr warns about that directory when it lists a group without consolidated metadata.

### Icechunk

Every mode of `to_zarr` works, and so does `icechunk.xarray.to_icechunk`. No reader sees a change before the commit, and a reader that has opened a
version keeps it. If another writer has committed first, `commit` raises Icechunk's `ConflictError` and publishes nothing. A call that fails returns its session to the state
before the call, so while it runs, other threads may change that session only by writing Hashfold's arrays.

With `s3_storage`, the nodes write the chunks, with the session's credentials. They are ordinary chunks, so a reader needs only Icechunk:
`xarray.open_zarr(repository.readonly_session("main").store)`. The first write to such a bucket checks that its server enforces `If-Match`, and is refused otherwise,
as by `rclone serve s3`. With other storage, the chunks pass through the client.

`open_dataset(session.store)` opens the session's present version. The chunks that a job reads from it pass through the client.

The `s3://` URL of an existing repository stands for its branch `main`, in `open_dataset` and in `to_zarr`. Each such `to_zarr` is one commit, and raises `ConcurrentWriteError` if another
came first. Writers of regions try again instead. Use one session for both calls if what you write depends on what you read. A template with `compute=False` also needs a session.
Name a group with `group`; a URL below the repository's is refused.
