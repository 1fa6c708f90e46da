# Buckets

**Problem.** Every object from S3 was downloaded to the client's temporary directory and uploaded again, and every result went back through
the client's memory. One client cannot carry 300 TB. [docs/buckets.md](../docs/buckets.md) has the current figures.

## Who drives a transfer

| option | for | against |
| --- | --- | --- |
| A step reads the bucket | It would be scheduled like other work. | A step's result must depend on its hash alone, and a bucket changes. |
| An ingest job in the control log | It outlives its client. | The tenant's secret would have to be stored on every node. |
| The client sends each node batches of keys (chosen) | No state, no stored secret, and the upload path supplies replicas, roots and quotas. | The client must stay. Its hash cache makes a restart cheap. |

Only the third was built. Each node has eight lanes that take the next batch when they are free, so a slow node gets less without any estimate.
With each connection limited to 2 MB/s, 192 MB took 12.5, 4.3 and 2.4 s on 1, 3 and 6 nodes. This was on one machine, so it shows the concurrency and no more.

A node makes a request wait for a permit, where other routes answer 429. A transfer can hold its memory for minutes, and a client gives up after 30 s of refusals.

## The library

`object_store` signs, pages, retries and resumes. Its default HTTP client would need a C build of another TLS library, so it gets the hyper client that
the product already has, which also follows no redirect. Without credentials it builds a provider for the metadata service, so it always gets a static one.
An S3 error's body can repeat the session token, so the connector passes on only the code. `idna_adapter` is held at 1.0.0 in `Cargo.lock`, which keeps
the ICU crates out of the build. Chunks get gzip and not zstd, because gzip has a Rust encoder and both Zarr formats define it.

## What went wrong

- rclone answers a range request with status 200 and a `Content-Range`, which the library refuses. Resumed downloads worked, so only Python's header reads showed it.
- A test hung now and then in an s3fs write. The first guess was `Expect: 100-continue`. The cause was rclone's `--dir-cache-time=0`, with which it expires
  its cache in a busy loop: one of four writers finished, with 10 objects. With 100 ms, each wrote 581 to 685 in 8 s.
- xarray consolidates a store's metadata before it writes lazy arrays. The chunks are therefore written from the hook that creates the arrays.

## Lost Zarr chunks

The format defines an absent chunk as the fill value, and writers rely on that, so refusing every one would refuse an ordinary land mask. A store that
Hashfold writes has every chunk, and a list of the written regions beside them. An
attribute could not do this, because xarray copies attributes to derived stores, whose writers omit chunks. In other stores a loss is an error only
where `actual_range`, a null fill value or a coordinate's order proves it. Elsewhere no reader can tell.
