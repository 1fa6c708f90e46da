# Seeds that failed on earlier commits

A seed changes its meaning with any commit, so each was traced on the commit that is named. None of them lost acknowledged data.

| seed | commit | cause | evidence for the fix |
| --- | --- | --- | --- |
| 22012396 | cd632b0 | [A failed upload counted as lost.](bugs/failed-upload-counts-as-lost.md) | It passes there with the fix. |
| 22013470 | cd632b0 | [A step outran its binding.](bugs/handover-exhausts-binding.md) | It passes there with the fix. |
| 21019448 | 954c010 | [A nested run named an intact tree.](bugs/nested-run-reports-intact-tree.md) | It passes there with the fix. |
| 77001659 | 437c4ec | The same. | It passes there with the fix. |
| 10078007 | 437c4ec | [An unreachable record blocked a publication.](bugs/deletion_blocks_publication.md) | Its log shows that loop, which has a directed test. |
| 11250162 | 437c4ec | [A removed node kept its job.](bugs/removed-node-keeps-its-jobs.md) | A directed test. The fix was not applied to that commit. |
| 10034403 | 437c4ec | After three nodes joined, "not found" needed a confirmed handoff of records, which a full disk probably blocked. | The search itself was conclusive, and the further condition no longer exists. |
