# A job cannot pack its outputs, and never finishes

At 4df3fd46, `hashfold-simulation --stripes --seed 1757` loses 2 of 9 nodes while a job is not yet accepted. The job completes its outputs,
then repeats "cannot pack the outputs: too few nodes are reachable or have free space" until the checker's timeout of 300 s.
The seed also failed before a7e0f5db, which kept stripes' records writable. A change of timing can make the seed pass without a fix.

## The cause is not established

Two `SelectPath` steps return the blobs `9a65fdd1` and `1529daf4`. After 100 s, stripe reconciliation still checks both repeatedly, with
the outcomes `None` and `Misplaced`. The error is `ArchiveError::Unavailable`, not `Missing`. One candidate is `locate_objects` in
`cover_job`, which maps `NotFound` to `Unavailable` too. Log the hash and the `LocateError` there first.

## Packing the outputs has no fallback

This follows from the code, and does not depend on stripes.

- Once `wait_for_input_coverage` selects `CoverageTarget::Outputs`, `maintain_acceptance` stops covering the inputs for the rest of the run.
- After `cover_outputs` fails, `finish_job` reconfirms the outputs, which recomputes only those that persistence reports as missing.
  If persistence confirms an output that the archive cannot locate or read, the retries never end.

A possible fix, not tried: resume the inputs' coverage after `cover_outputs` fails. It packs nothing once the job is accepted.
