# A large step never finished beside another tenant's short steps

## Found by

The developers' review of the tenants' isolation (KB25), and the independent test of the core.

## Symptom

A step that needed 450 of 640 MB for 3 s was still running after 150 s, while about 140 steps of 250 MB succeeded.

## Cause

A step within its tenant's share overrode every protection, so each small job restarted the large step.

## Fix

Two steps that do not fit together cannot both be served at once, so one must sometimes wait. A displaced or overtaken step now
claims a reserved period, whose length doubles each time. The node then grants no other for four times that length. An [earlier
design](../tenant-isolation.md) protected every attempt, so that each small step waited for a whole period.

## Test

`a_large_step_finishes_although_another_tenant_keeps_displacing_it` in `crates/hashfold/tests/execution_guards/tenants.rs`.

## Cost

Beside an endless step above its share, other tenants' steps that need its memory wait for up to a quarter of the time, in periods
that grow with its age.
