# A deferred region overwrites a later write of the earlier values

Between a region's call with `compute=False` and its computation, another write stores that region with the values that a Dask variable already has. If the region is only part of a chunk,
the computation succeeds. That variable then has the deferred values, and the others have those of the later write.

[The check](../bugs/deferred-region-overwrites-shared-chunk.md) compares the region's values, and such a write leaves the same bytes as one to the rest of the chunk.
Refusing every changed chunk would fail the writers of separate regions, which the manual allows. `ChunkHistory` knows the regions of one process only.
A fix needs a record of each commit's region in the store, which plain xarray does not write. None was implemented.

The expected failure is `test_deferred_region_keeps_a_later_write_of_the_earlier_values_in_a_shared_chunk`.
