# A copy of an earlier release's local cluster received the original's uploads

## Found by

The independent test of the leads.

## Symptom

A stopped local cluster was copied, and each directory was upgraded in turn. `put --cluster ORIGINAL` then succeeded against the running copy.

## Cause

The first start recorded the ports of an earlier release as the directory's own, in both directories.

## Fix

The directory now records that its ports may be shared, until it gets new ones. Clients refuse it while none of its nodes runs, and one port in use gives it new ports.
A [later fix](copy-of-earlier-local-cluster-keeps-its-id.md) recognizes a copy that has its logs.

## Cost

A command on such a stopped cluster fails at once, instead of retrying.

## Test

`commands_on_an_upgraded_local_cluster_do_not_reach_its_running_copy` in `crates/hashfold/tests/membership/restores.rs`.
