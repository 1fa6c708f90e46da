# Ten minutes after a disk's replacement, a deletion destroyed another tenant's uploads

## Found by

The independent test of the leads in the core.

## Symptom

With one disk replaced and two nodes down, a second tenant's upload and deletion removed the first tenant's copies.

## Cause

A replacement disk counted as filled after 600 s, whether or not repair had filled it.

## Fix

The control log lists the disk as lost until the placement is confirmed. The timeout is gone.

## Test

`a_replacement_disk_counts_as_unfilled_until_the_placement_is_confirmed` in `crates/replication/src/tests/records/absence.rs`.

## Cost

`ok-to-stop` also waits for that confirmation.
