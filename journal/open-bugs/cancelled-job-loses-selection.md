# A cancellation removes a finished output that is a selection

**Found by** the independent test of the fixes after `52d16f94`.

**Promise.** None strictly, since the hourly sweep may remove a cancelled job's outputs (R13). C7 makes only *unpaid* outputs unreadable, and this job has paid for all finished steps.

**Symptom.** The selection is readable while the job runs, and gives 404 within 3 s of `cancel`. Its other outputs stay readable. No fault is needed.

**Cause.** `remove_unpaid_outputs` keeps an output only if its key has a paid record. A selection is free, so it never has one.

**Regression.** Yes (186de489), minor. 52d16f94 keeps it readable.

No fix has been tried. The expected failure is `tests/known_bugs/features/cancelled-job-loses-selection.py`.
