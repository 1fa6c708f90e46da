# A night with 10,000 files and one new

**Problem.** The client took 16 s for a job of 0.05 s. It loaded one cached dataset for each file, combined them all, and lowered every block again.
The figures are of single runs on a machine at a load of 40 to 100, so they vary by tens of percent.

## Two caches that leave the graph unchanged

A dataset for each file costs about 1 ms to load and combine, however it is cached. So about 80 *segments* of files are cached in combined form. Nesting
their concatenations would have changed the programs of blocks that span files, and with them computation hashes. A `Series` is flat instead, and decodes
a file's expression only when a block of it is lowered. Any irregularity falls back to combining all files at once, which keeps one set of rules and errors.
Opening took 9.0 s without segments, and 0.25 to 0.54 s with them.

A key for each block would cost about as much as lowering it. One walk with the indexes of 128 blocks gives a key for all of them. The anomaly series took
11.6 s when its programs were new and 3.0 s when they were cached, although the first run also executed its steps. A tile's offset in its step depends on
which other results are computed, so each cached program checks the tiles that it reads. A test fails without that check.

## What remained was not ours

With both caches a night still took 2.1 to 2.3 s. xarray imports `dask.array` to check whether a value is one of its arrays, and again to list the chunk
managers. Removing one trigger only moved the import to the next, three times. Python's cycle collector took a further 0.4 s, in full collections that
10,000 new objects set off. Without both, the night takes 0.6 to 1.1 s. A bucket adds about 0.23 s for its listing, whose pages are sequential.

A function in `preprocess` has no description that a cache could compare, so it still takes 10 s.

## Writes through mappings

Files older than 60 s were assumed to have clean pages, and only a list of memory file systems was distrusted. Writeback can be configured to take longer,
and an overlay on tmpfs has a type of its own. Now each file is synced once, and a file system is trusted only if it is known to track such writes, is
read-only, or passes a probe. Other files are hashed whatever their size.

## The resulting design in detail

### Objects

| command | what it does |
| --- | --- |
| `put PATH...` | Stores files and directories durably. A blob's hash is its plain BLAKE3, so `b3sum` checks it. |
| `get HASH [-o PATH]` | Writes a blob to standard output or PATH, or a tree to the directory PATH. |
| `upload GRAPH -o NEW_GRAPH [--protect]` | Stores all `file` lines, and writes the graph with `hash` lines instead. It returns once they are durable, and the first 64 modules are compiled. With `--protect`, it also [packs](../docs/storage.md#packs) the inputs, so that a job on them is accepted without delay. |
| `delete [--recursive] HASH...` | [Deletes uploads](../docs/retention.md#deleting-uploads) that no job or tree needs. It exits with 2 if a HASH is kept or not found, and with 4 if a HASH is absent after a lost reply. |
| `storage` | Prints the total size of the tenant's distinct objects, and its quota. |

`put`, and `-o` of `get`, `run` and `wait`, also take [`s3://` URLs](../docs/buckets.md).

An upload sends only what the tenant lacks, and restores the rest to three live copies or a full [stripe](../docs/stripes.md). A file that changes during its upload
is refused. Prefer `upload` or `run` to `put` for a graph's inputs, because they send each file to the node that will read it.
Behind a proxy or tunnel, all bytes pass through the endpoint instead.

On Linux, the command line and Python remember the hashes of local files in `$XDG_CACHE_HOME/hashfold/file-hashes`, which is safe to delete.
A file is read again if its device, inode, size, modification time or change time differs, so restoring the modification time hides no change.
A hash is remembered only where those show every change, including a write through a memory mapping. These files are therefore hashed each time:

- a file that changed in the last minute, or has less than 64 KiB;
- a file on a read-only image, or on a file system other than ext4, XFS, Btrfs, NFS, Lustre, GPFS and CephFS. ZFS and OverlayFS qualify
  if the file's directory is writable and passes a test.

A file server's clock must be less than a minute behind the client's.

A download is verified before it replaces PATH. It overwrites files, but refuses a directory with entries that the tree lacks.
`-o` refuses any URL other than `s3://`, and `run` and `wait` also refuse `-`.

A pipe receives only verified bytes, so a blob of over 64 MiB is downloaded twice for it. After a failure it has a prefix of the
blob. A reader that closes the pipe ends the download with status 0.

### Opening data

Any other codec raises `UnsupportedFormatError` when the file is opened, or for GRIB2 fails a step. To read the metadata of a GRIB2 or GeoTIFF
file in a bucket, the client downloads it. Stored checksums are
verified, and a corrupt chunk fails a step whose name includes the variable and the file.

Also refused are CDF-5 files (convert them with `nccopy -k nc4`), HDF5 links to other files, and a
variable that was written without filling and is shorter than its unlimited dimension. h5py reads the
coordinates, so `import hdf5plugin` first if those use zstd or Blosc too.

Each NetCDF file or Zarr store is decoded by its own `scale_factor`, `add_offset`, fill values, time units and calendar,
with xarray's roundings. Coordinates, and variables that decode to times or strings, are
loaded into memory. Other variables are lazy.

A file is uploaded unconverted when a computation first needs it, so the audited hash is that of the provider's file. A file
that has changed since it was opened is an error.

The client caches each file's metadata and hash in `$XDG_CACHE_HOME/hashfold`, which is safe to delete. It detects changes by
timestamps or an S3 ETag, and hashes the file again where timestamps are unreliable, as on tmpfs or a read-only image. For a series of 256 or more
NetCDF files, the time to open it then depends on the number of new files. That does not hold with `preprocess`, or for files
that differ in more than the combined dimension.

The cache of programs was later replaced by [planning by shapes](planning-by-shapes.md).
