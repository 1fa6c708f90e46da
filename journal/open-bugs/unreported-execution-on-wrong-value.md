# An execution on a wrong value that is never reported counts as paid

## Cause

A worker claims a step's resolved key in the write that records it, under the statement of the step's block. Suppose that a faulty node
sends a wrong value and fails before it records that, and that the consumer's node records its execution and fails before it reports.
Both steps run again correctly, and the block's statement is settled with the stray claim.

That job's price is right, because it did not need the execution. A later job of the tenant that applies the same procedure to exactly
the wrong bytes gets it free. No tenant is overcharged, and no answer changes.

## Options

None was built, and no script shows the bug.

| option | cost |
| --- | --- |
| Workers claim only steps without demands | The coordinator writes a second claim for nearly every step of every job. |
| Withdraw the block of each step that was assigned twice, as one of its demands was | After one node's failure, nearly every key of the job is claimed again. It misses a straggler's copy whose node fails unnoticed. |
