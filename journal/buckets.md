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

## The resulting design in detail

### Buckets

Each object is read by the node that will hold it. For a graph's `file` lines, that is the node on which the planner would run its first
reader. An idle node takes over waiting objects from a slow one. The client keeps up to eight requests open on each node, and 6,144 in all.
For more than 384, it raises its process's soft limit on open files.

### HTTP

Each route below takes a JSON body with `bucket`, needs a submitter's token, and is safe to repeat. A request has at most 1,024
objects. One node does its work, so send requests to all nodes. A node runs 8 transfers for each tenant and 16 in all, and further ones wait.

```json
{"bucket": {"name": "archive", "endpoint": "https://archive.example:9000", "region": "us-east-1",
            "credentials": {"access_key_id": "...", "secret_access_key": "..."}},
 "objects": [{"key": "tas_2001.nc", "size": 1048576, "version": "9b2cf535f27731c974343645a3985328"}]}
```

| route | other fields | reply |
| --- | --- | --- |
| `POST /v1/buckets/list` | `prefix`, `is_recursive`, `page_token` | One page: `objects`, `directories` and the next `page_token`. |
| `POST /v1/buckets/describe` | `keys` | An object or `null` for each key. |
| `POST /v1/buckets/read` | `object`, `offset`, `length` | At most 16 MiB of the object, which is not stored. |
| `POST /v1/buckets/ingest` | `objects`, and optionally `is_input`, an [`epoch`](../docs/http-api.md) and a `position`, as for an upload | `hash` and `size` of each. |
| `POST /v1/buckets/write` | `writes`, each with `key`, `hash`, and optionally `offset`, `length`, `gzip_level`, `condition` and `is_immutable`; optionally `lease` and `returns_sizes` | Nothing, or each object's size. |
| `POST /v1/buckets/lease` | No `bucket`; optionally `lease` | A token for a new lease, or the next token of the given one. |
| `POST /v1/buckets/create` | `key`, and a `text` of at most 4 KiB | Nothing, or 409 if the key has other contents. |

A `condition` is `"absent"` or `{"version": VERSION}`, by default whichever the node finds first. A write gives 409 if its key does not meet the condition
and has other contents. `is_immutable` states that every write of the key has the same contents, which saves the temporary object. These routes write single objects; the command line and Python build exports from them.

While a write runs, renew its lease every second, through any node. A node sends nothing later than 8 s after the issue of the last token that came back, and on Linux it
retransmits for at most 7 s. A write without a lease continues until the node sees its connection close.

### Failures

| event | result |
| --- | --- |
| The server is busy, silent for 30 s, or closes the connection. | The node retries eight times, with about 20 s of delays, and resumes a download for as long as it makes progress. Then it answers 503, and the client tries other nodes. |
| The server refuses the request. | An error with its status and code: 404 for an absent bucket, and otherwise 400. |
| An object changes after it was listed, also during its download. | 409, and none of its bytes are stored. The node compares the ETag before and after the download, so the server must not answer from a stale cache. |
| The server sends an error with status 200, or a truncated listing without a continuation token. | The error is handled by its code, like any other. The listing gives 400. |
| A node fails. | The client repeats its requests on another. A write of over 8 MiB can leave an incomplete multipart upload, which a lifecycle rule of the bucket removes. |
| The client fails. | Transfers stop, because only the client has the credentials. Run the command again. |

One node reads an object, in at most six ranges at once, so a few large objects do not use a large cluster. A listing fails on a key with a control
character, or with a segment that is empty, `.` or `..`.

### Commands

| variable | meaning |
| --- | --- |
| `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN` | The credentials. The command reads no profile; `aws configure export-credentials --format env` converts one. |
| `AWS_REGION` or `AWS_DEFAULT_REGION` | The region, by default `us-east-1`. |
| `AWS_ENDPOINT_URL_S3` or `AWS_ENDPOINT_URL` | The endpoint, by default `https://s3.REGION.amazonaws.com`. |

The client remembers each object's hash by its size and ETag, in `$XDG_CACHE_HOME/hashfold`. A repeated or interrupted
command therefore ingests only what is new, changed or no longer stored.

`run` and `wait` write each output to `URL/NAME`, as a single file or an export of its own. They check all outputs' keys before
they write the first. Empty directories are not written, but an object whose key ends with `/` is read as a directory, and so is an empty object that a URL names if there are keys below it.
`hash` and `estimate` store nothing, so they need
the graph that `upload` writes instead of one with URLs.

### Python

`storage_options` are those of s3fs. The nodes use `endpoint_url`, `key`, `secret`, `token`, `anon`, `profile`, and the
endpoint, region and keys in `client_kwargs`. What they lack comes from the variables above, and then from the client's AWS configuration.
The data passes through the client instead with any other option or URL scheme, and, with a warning, if the endpoint is not allowed.
That, profiles and writing need the package's `s3` extra.

`to_zarr` runs its job first. The nodes then write the chunks, which by default have gzip at level 1, and the client writes the
metadata last. Chunks pass through the client, 32 MiB at a time, if the array has shards, filters or another
compressor, or if an append or a region covers only a part of a chunk.
