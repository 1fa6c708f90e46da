# A delayed attempt of `tenant set-quotas` reverted later quotas

## Found by

The independent test of the operator's tools.

## Symptom

A request that a proxy had held back replaced quotas that were set after its retry had succeeded.

## Cause

`SetQuotas` named no version, although clients and nodes repeat it.

## Fix

The log counts each tenant's changes, and the command replaces one version. The client names that version in every attempt. Without one, the node takes the current version.

## Cost

The client first lists the tenants. Of two concurrent changes, one can get status 409.

## Test

`a_delayed_change_of_quotas_spares_later_ones` in `crates/hashfold/tests/tenants.rs`.
