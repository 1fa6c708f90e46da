# A recipient's `eval` charged the owner

**Found by** the independent test of the new features.

**Symptom.** The owner's bill rose when its recipient evaluated a step that the owner had only through another share.

**Cause.** The evaluation is an ordinary job of the owner, who had never paid for that step.

**Fix.** Such a job has `is_free`, and its outputs count as paid.

**Cost.** The step is then an output of one of the owner's jobs, and so stays free for it.

**Test.** `evaluation_by_a_recipient_is_free_if_the_owner_had_the_step_through_a_share`.
