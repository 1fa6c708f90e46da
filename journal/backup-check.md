# An independent check of backup format 2

The check read the code against [the manual](../docs/backups.md), and ran the likeliest failures on real processes with an S3 server in memory. That server delayed requests
at random, and repeated each deletion up to 12 s later. No run lost confirmed data or gave a computation a second result.

## Finds

- [An idle writer did not notice its fence](bugs/idle-writer-misses-its-fence.md). This is fixed.
- A synchronous backup can save a tenant's deletion without its earlier upload, when another tenant's result saves the round. After the loss of the site, the old object is
  deleted and its replacement is lost. Format 1 restored the old one. The bucket still has its bytes, so the manual now says how to recover them, and
  `a_restore_to_an_earlier_time_has_the_deleted_predecessor_of_a_lost_upload` follows those steps. Withholding such a round would again let one tenant delay all results.

## What held

| case | result |
| --- | --- |
| Three tenants upload and delete the same nine contents and run jobs on five nodes, with a synchronous backup and continuous prunes. The driver is killed or paused every 9 s. The bucket is copied right after a result is returned. | Two runs had 969 jobs and 89 prunes. Each of the 28 copies restored all results and objects of that tenant. Seven lacked objects of other tenants, and reported them as lost. |
| ca8a570d writes a backup, and takes it over. That cluster is upgraded in place and prunes to a horizon inside format 1. | Restores to two times in format 1 and one in format 2 had the expected objects, refs, tokens and usage. The first cluster stayed fenced. |
| Restores to 0, 3 and 6 s ago during continuous prunes with `--keep 12s`, and a take-over during prunes with `--keep 0s` | All had the expected objects and state, also after the successor's own prune and the delayed deletions. |
| The site is lost while a tenant's outputs are pending: blobs, and trees with large entries | `wait`, a new job and a consuming step recompute them. Another tenant's equal job succeeds. |
| The site is lost while a job's description or input is pending | No such submission was acknowledged. A job without its description fails. Both jobs can be cancelled and released, and deletions work. |
| The driver pauses for 2 s every 5 s during a first backup of 240 MiB | The backup was current after two pauses and 300 MiB. |

Shares, rollbacks during a prune, the resumption of feeds and the renewal of credentials were checked only by reading and by the existing tests.

## Changes to existing tests

All are as strict as before. One test's blobs grew from 1,000 to 10,000 bytes, so that they still get files instead of being inline, and it counts reads of checkpoints
instead of summaries. The expected failure about a driver's successor now passes, and also checks a restore.
