# Open descriptors held memory that no step had reserved

## Found by

The independent test of large clusters and inputs.

## Symptom

A step with `memory_bytes` of 16 MiB opened a blob 2,000 times and read one byte from each descriptor. Its node reached 2 GiB
with `--memory 1GiB`.

## Cause

Each descriptor kept the host's whole last chunk. In the same way, each entered directory kept its own decoded tree.

## Fix

Only the eight descriptors that were read last keep a chunk. The others keep a reserved copy, of up to an equal share of 64
MiB. An execution keeps and reserves one decoded copy of each tree.

The first version kept the start of the chunk, which the descriptor had already read. A step that read 2,000 descriptors in turn
then took 43 s instead of 3.6 s. `descriptor_keeps_the_bytes_that_follow_its_last_read` covers that.

## Test

`open_descriptors_keep_a_bounded_part_of_their_chunks` and `directories_that_show_one_large_tree_share_its_decoded_copy` in
`crates/sandbox/tests/host_memory.rs`.

## Cost

A step that reads more than 64 large files in turn reads and verifies their chunks several times: by calculation, 16 times
with 1,000 files. Its fuel and price are unchanged.
