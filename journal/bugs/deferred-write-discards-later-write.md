# A deferred write discarded a later one

Computing the result of `to_zarr(compute=False)` withdraws its template, and the last task commits the whole output. A write in between went
into the earlier output, returned, and was then replaced. After `client.compute(write)`, an append did not find the store. In
`dask.compute(group, store)`, the store's template looked unchanged once the group's was withdrawn, so its commit removed the group.

Now a write waits for the graphs that its process has submitted for the same output. A template on which another was built is not withdrawn.
The last task fails if a file that it replaces has changed since the withdrawal. Publishing the template again for the other writer was
rejected, because a local scheduler does not report whether the graph still runs or has failed.

The backup of the earlier output had four more faults.

- In a mount point or below a read-only directory, the backup is inside the store, and it copied itself until the path was too long.
- It was a hard link to a file that the commit then overwrote in place. Such a file is now copied.
- Restoring it synced the targets of symbolic links, so a broken link failed the write.
- Each pending write held two descriptors for its locks, 240 for 120 regions. A process's lock files are now hard links to one inode.

The tests are in `python/tests/test_dask_output.py`.
