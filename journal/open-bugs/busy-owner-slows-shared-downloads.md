# While an owner runs a job, downloads from its many large shares are slow

The independent test of the last Rust fixes found it. With 24 shared jobs of 120,000 steps and `--memory 768MiB`, 26 of 32 concurrent downloads got status 429. The clients retry that.

[The filters](../bugs/shared-object-reads-decode-every-job.md) that skip uncached jobs are built only while the owner has no unfinished job, and each new job invalidates them. It is the remaining cost of
[bounding the shares' memory](../bugs/shared-jobs-exceed-node-memory.md), which was kept because the earlier bug could end a node. No further fix was tried.
