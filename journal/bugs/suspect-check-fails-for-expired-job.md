# The simulation's check of suspect results failed for an expired job

**Found by** simulation seed 42010902, on `bb58cb4`.

**Symptom.** `check_suspect_results` reported a result that was never confirmed or faulted.

**Cause.** The check listed the retained results once. A job then expired, and a node became suspect. No review covers a result that nothing retains, so the check was wrong.

**Fix.** It skips a result that is no longer retained, as `check_reruns` does. The answer to each lookup is still checked.

**Test.** None. Only the check changed, and the seed depends on the timing of that commit.
