# Leads without a script

The independent tests saw these once, or found them by reading. Each needs a script before it counts as a bug.

## Possible losses

- A log or a table's file that is deleted under a running node counts as intact until the next rewrite or start.

## Possible wrong answers

- With `--execute-twice` and a budget, a failure outcome is published without its check (`list_new_publications`).
- A node whose results are only doubted still executes, and can return a new wrong result until a check proves it faulty.
- A witness has no code origin if the module leaves both caches during the execution.
- `would_check_own_reduction` takes an unreachable record as absent, so a node may then check its own tail call.
- A node whose suspicion the log rejects is not doubted either. An output that failed through a suspect's step is not reviewed.
- Python's `Job` caches its report, so it never shows a refund or a later fault. `Graph.map_nodes` gives a generator of `shared_inputs`
  only to its first step.
- A user's module with the name of a standard one counts as the standard one if only a function's body imports it.
- In `open_dataset`, the units `m s-1` and `ms-1` count as equal, and a file without `units` combines with any. A file with no time steps
  loses its static variables, and `compat="override"` drops a file with a scalar time. A variable that only one member has applies to all.
- `y = x.transpose(); y *= 0` leaves a lazy `x` unchanged. A computed array keeps `hashfold_computation` after its coordinates change.
- A Zarr 3 array's first region write can undo an append that lands between its read and its write of the metadata.

## Hangs, refusals and costs

- A firewall that forgets the bulk connections stalls a job until TCP's own timeout. A node limited to 100 kB/s delays jobs by minutes.
- Three unrepaired candidates of any one key block every confirmation of the placement, and a search among over 128 candidates proves
  nothing. Confirming each segment on its own would end both.
- A release whose evaluation no other job has loads every retained description (`reassign_evaluations`).
- `cluster remove` of a running node waits without a message if a live voter refuses a fragment, or a pack needs a node that is down.
  With two of five nodes drained, the removal of a dead third is refused.
- `ok-to-stop` keeps refusing beside a full holder, since its substitutes' copies count as misplaced.
- Memory is unbounded for jobs that a node takes over, for concurrent large awaits, for `estimate` and for handovers. No backoff
  protects the cluster from a job that still kills its node.
- Step records and the control log can fill a disk's reserve. A read error under a spilled result is a `SIGBUS`.
- Some jobs stay unreleased after an upgrade from `e766293`, apparently its evaluations.
- The lowest seed needs `admin-token` at every start.
- `put` omits any entry whose name starts with `.hashfold-download-`. A multipart upload whose lease expires is not aborted.
- A bucket write ends if its server stops reading for 7 s. One directory marker with a nonzero size fails a whole listing.
- After an upgrade, a segment of the earlier size may be too large to compact on a small disk.
- Each operation on a variable hashes its `.values` while a script holds them: 100 selections of 80 MB take 6 s.
- `*/tas.nc` counts a `latest` link as one more member, as `glob` does. Concurrent writers of separate Zarr groups may race on
  `.zmetadata`, and a region write of a whole array may revert a concurrent append.
- `http://` patterns are not expanded, and `tas.where(masked > 0)` is refused.

## Not tested

The sweep, the scrub and the expiry of packs in real time; the rate limit; real systemd; S3 over HTTPS; users' functions while nodes
fail; churn and single cut links in clusters of over 128 nodes; and graphs of 2 million steps under the new memory limits.
