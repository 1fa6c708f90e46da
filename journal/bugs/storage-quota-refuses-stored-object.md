# The storage quota refused bytes that were already stored

## Found by

The independent test of the clients.

## Symptom

A repeated `PUT`, a `put` of a job's input and a second run of a large description got 403.

## Cause

Each upload reserved its whole size.

## Fix

A reservation names its objects. Before it refuses, the accountant counts each once, whether it is stored or in several uploads. A
refused blob without a hash is read and hashed, and is granted again if the tenant has it.

## Test

`storage_quota_admits_a_stored_blob_and_refuses_a_new_one` and `graph_whose_description_is_stored_runs_again_over_the_storage_quota`
in `crates/node/tests/cluster/quotas.rs`. `object_counts_once_if_it_is_stored_or_in_several_uploads` in `crates/replication/src/tests/quotas.rs`.

## Cost

A measurement looks up the reserved objects. A blob without a hash that is no larger than the tenant's stored bytes is refused only after
its transfer.
