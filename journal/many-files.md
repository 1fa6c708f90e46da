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
