# A node could not persist a result that did not fit on its disk

## Found by

Reading the code for the effects of the disk reserve.

## Symptom

A large result that another node held was reported missing, however often it was computed again.

## Cause

`persist_objects` fetched every new object to its own node before it replicated it.

## Fix

If a large blob does not fit, the node offers the blob's sources to the holders, which fetch it from there.

## Test

`a_node_persists_a_blob_that_fits_neither_its_disk_nor_its_memory_cache` in `crates/replication/src/tests/objects.rs`.

## Cost

One more search of every node in that case.
