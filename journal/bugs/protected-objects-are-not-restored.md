# Objects that `POST /v1/objects/protect` had confirmed were lost with a minority

## Found by

The independent test of the operator's tools.

## Symptom

After three of seven disks were replaced, about one protected object in 50 answered `lost`, although its pack was decodable.

## Cause

The request created packs but no manifest, and a restoration found packs only through the coverage of the tenant's jobs.

## Fix

The request commits its coverage as a `Protection`. A restoration searches those after the jobs, with the same rule for deleted
objects.

## Test

`protected_objects_survive_a_minority_unless_they_are_deleted` in `crates/node/tests/cluster/restoration.rs`.

## Cost

In a cluster with packs, each request takes a log entry, and leaves a permanent row with the voters and a manifest of up to 2 KB.
