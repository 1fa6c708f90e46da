# `ok-to-stop` refused as long as one holder was full

## Found by

An independent test, as a lead. Five real nodes, one with a limit on the size of its files, then confirmed it.

## Symptom

Every object had three copies, but the substitutes kept reporting `misplaced_object_count`.

## Cause

A handoff counted every copy that it could not drop as misplaced.

## Fix

A copy does not count if two others are confirmed, the remaining holder has refused it, and a search asks its node. The handoff
still repeats until the holder has space.

## Test

`the_third_copy_on_a_substitute_for_a_full_holder_is_not_misplaced` in `crates/replication/src/tests/intact_copies.rs`.

## Cost

The counter no longer shows one full disk. `ok-to-stop` still refuses if two holders of an object are full, or a pack fragment is missing.
