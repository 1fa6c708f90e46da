# A chunk that a partial write omitted counted as lost

## Found by

The independent test of the clients' fixes.

## Symptom

After an append of NaN with `write_empty_chunks=False`, the store did not open.

## Cause

Zarr deleted the last chunk, which a manifest listed. Only a write of the whole array removed the manifests.

## Fix

Any write that touches a listed chunk either writes empty chunks or, if the caller forbids that, removes the array's manifests.

The same test found three gaps in the fixes before it, which are closed too. Times counted as equal within 100 µs whatever their step, which was a regression.
A written label 0 of zeros counted as a template, and `mode="a-"` with a region skipped the check of lost chunks.

## Cost

After such a write, the loss of one of the array's chunks is not detected.

## Test

`test_omitted_chunk_is_not_lost`, `test_written_label_0_is_no_template`, `test_distant_labels_widen_no_tolerance` and `test_lost_chunk_is_replaced_only_whole`
in `python/tests/test_store_structure.py`.
