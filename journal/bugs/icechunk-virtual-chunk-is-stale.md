# An Icechunk dataset gave a stale answer after a virtual chunk's file changed

## Found by

A review of the code.

## Symptom

The mean stayed 1 after the file was rewritten with 2, even where Icechunk itself refused the file's checksum.

## Cause

Every chunk had the snapshot's ID as its final version, so the cache gave its earlier hash.

## Fix

The version is final only for metadata, and for native and inline chunks. For kerchunk, it is final only for contents within the references.

## Cost

Each computation downloads its virtual chunks again.

## Test

`test_virtual_icechunk_chunk_is_read_again`.
