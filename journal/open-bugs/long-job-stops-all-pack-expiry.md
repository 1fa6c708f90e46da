# One long job keeps every tenant's later packs from expiring

**Kind:** deleted bytes stay on disk, and space is used outside every quota. No node fails.

**Trigger:** one tenant has an accepted job that is still unfinished. Another tenant uploads 128 MiB, protects it and deletes it. 20 days pass. The script advances the clocks of its node processes with a preloaded library; it has not been run in real time.

**Expected:** those packs are gone, since no job needs them. They are if the long job is cancelled first (the control).

**Got:** all 313 MB of fragments remain.

**Frequency:** 2 of 2.

**Cause:** `expire_packs` (crates/control/src/state/jobs.rs:78) holds the single horizon at the oldest coverage of any unfinished job, and `accept_repeatedly` (crates/node/src/jobs/acceptance.rs) never renews a valid coverage. Every upload is packed, so the disks grow by 2.2 times all uploads for as long as the job lasts.

**Elsewhere:** by reading, the packs of a job that ran for over 8 days expire at the first check after it ends.
