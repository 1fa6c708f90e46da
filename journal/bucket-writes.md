# A tree in a bucket is never overwritten

**Problem.** `get -o s3://` over an earlier store gave `[5,6,3,4]` for `[5,6,0,0]`, two writers lost confirmed values, and a killed
writer left a store that did not open. Each earlier fix had added a mechanism: placeholder chunks, alternating key separators, backups with an
undo, a lock file, leases, write markers and waits of 18 s. None could end the kind, because plain Zarr has no atomic pointer and reads an absent
key as data. [docs/buckets.md](../docs/buckets.md) has today's rules.

| option | result |
| --- | --- |
| A lock in the bucket | Not built. It only serializes writers; kills, delayed requests and overlapping readers remain. |
| Write-once exports alone | Users lose appends and regions. |
| Exports, and Icechunk for updates (chosen) | It deletes every mechanism above. A repository does not open with `xarray.open_zarr(url)`. |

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

The encoding of a reference was the same in Icechunk 1.1.22 and 2.6.1, and `test_icechunk.py` passes on both. Each write reads one chunk back through the session, so
a changed encoding or key layout is an error before the commit. These went wrong:

- Merging a whole copy of the session worked in version 1. Version 2 refused it after `mode="w"`, as arrays "both deleted and modified". The fork now has only the new references.
- Version 1's `discard_changes` keeps a resized array's manifest splits, so restoring a session after a failed append failed too. The earlier shapes are set first.
- Version 1's `to_icechunk` writes to a fork if there are Dask variables, and version 2 to the session. Returning an empty fork in both dropped the write in version 1.
- A short-lived s3fs instance was collected on Zarr's event loop, which printed a traceback for each export.

Reading a repository passes through the client, since version 1 has no call that gives a chunk's object.

## Single files

A node used to read the object's version again after each refusal, so an abandoned write replaced anything, and only the lease stopped it. The client now
reads the version once. That is weaker than a lease in one case: on a server that ignores conditions, a request that was already sent can arrive after a
partition ends. A temporary key with a server-side copy, which a later writer fences by deleting that key, would close this. It was not built: it needs
rights to list and delete, and copies each object.

## S3's rules

A 409 was taken for a server without conditions, and led to an unconditional write. It is now repeated with its condition, and with a new multipart upload.
The retry timeout was 24 hours so that long downloads could resume, although a retry keeps its signature. It is now 3 minutes, and the node itself
resumes a download that has made progress. Parts above 8 MiB share 384 MiB on each node.

## Cost

Seconds for 1,000 chunks of 32 KiB, on three nodes and SeaweedFS, in alternating runs. The 32-core machine had a load above 100, and the new nodes were dev builds
against a release build, so only large differences would show.

| write | `c489607` | now |
| --- | --- | --- |
| Export by the nodes | 3.5, 2.9, 3.5 | 3.2, 4.1, 3.8 |
| Export of shards, through the client | 5.1, 4.2, 4.4 | 4.9, 5.1, 4.3 |
| Repetition of a finished export | | 2.0, 2.7, 4.1 |
| Icechunk write and commit | | 2.3, 3.2, 2.8 |
| Maximum of that repository's array | | 4.6, 5.3, 5.8 |
