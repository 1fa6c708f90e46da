# Packs: what the control log knows, and who repairs

## Problem

An accepted job must finish on any majority. With 3 of 7 nodes gone, 1 object in 35 has no replica;
with 49 of 99, 12%. Packs supply the redundancy. The open questions were how a survivor finds the
packs, and how the guarantee outlives membership changes and expiry.

## Decisions

The counts in this table are arithmetic for 300 GB on 1,000 nodes, not measurements.

| question | options | choice |
| --- | --- | --- |
| Where are packs listed? | One log entry a pack, with its holders: 10,000 entries a night, each sent to 1,000 voters, and state that grows with the data. A manifest that is itself packed: one entry a job. | The manifest. The log checks one inequality: a pack that needs k fragments and is absent from m listed disks can be read from any k + m of them, so the largest k + m stands for the whole job. |
| How does a wiped node regain its fragments? | It rebuilds them: one fragment costs reading k, so one node downloads all 300 GB. The packers encode again in parallel, 300 MB each, and only when the slack is used up. | Encoding again. Joins, removals and the step from 6 to 7 voters then use the same code. It costs a second set of fragments until the first expires. |
| How do fragments expire? | Each node's clock: one fast clock deletes a needed fragment. Reference counts: a log entry for each pack and job. | One horizon in the log, held back by unfinished jobs. |
| How is a fragment verified? | A Merkle proof against the pack's name: 320 bytes each, and a second hash pass. Its own hash, with decoded objects checked against theirs. | Its own hash. Nodes are not Byzantine, and a wrong decode is still caught. |
| How large is a pack? | A message costs about 0.15 ms, as much as encoding 30 KiB. Encoding holds about five times the pack in memory. | k × 0.875 MiB, at most 32 MiB: 73 KiB fragments at 1,000 nodes, and fragments that share segment files in small clusters. |

## What failed

- **Restoring only the objects that steps reported.** A step reports one missing entry of a
  directory at a time, so the first report now restores everything that the job has lost.
- **Deciding what is lost from the holder lists.** Three wiped nodes that restarted at once were up,
  and listed as holders. Their objects came back one retry at a time, and on real processes the
  nodes were still learners a minute later. The simulated test had missed it because it restored
  before restarting. Asking the holders brought the whole test from 71 s to under 3 s.
- **The scrub took fragments that were being written for lost ones**, because a record is written
  before its fragment. It rebuilt them during a healthy 9.8 GB upload. It now waits for insertions
  in progress before it concludes.

## Measurements

On a shared, heavily loaded 32-core AMD EPYC virtual machine. Coding is on one core, the best of 5,
and includes allocating and hashing the fragments. Half of the data fragments are missing in a decode.

| k of n | encode, MB/s | decode, MB/s |
| --- | --- | --- |
| 4 of 8 | 262 | 368 |
| 45 of 99 | 275 | 135 |
| 450 of 1,000 | 196 | 84 |
| 1,350 of 3,000 | 210 | 117 |

The cost of a byte hardly depends on the cluster's size, so no second level of coding is needed.

An upload of 1.2 GB to 8 local nodes ran at 277 MB/s, which is 1.4 GB/s of replicas and fragments,
against 2.4 GB/s for four `dd` processes with `fdatasync`. In its profile, the kernel's zeroing of
new pages took 27% of the CPU time and copies 8%; Reed-Solomon was not among the top 30 symbols.
