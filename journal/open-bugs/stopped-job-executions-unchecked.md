# The last executions of a cancelled or stopped job are never checked, and a later job returns them

**Kind:** a check is skipped.

**Trigger:** plain use with `--check-rate 1`. A job of 3,000 steps reaches its budget or is cancelled. The same graph then runs to its end.

**Expected:** 6,000 executions in `hashfold_executions_total`, as the control has.

**Got:** 5,375 and 5,672 after a budget, and 4,810 and 5,616 after a cancellation. So 11% to 40% of the returned results were executed once
only. A faulty node's wrong result among them would stay `ok`; the script shows the counts, and no wrong result.

**Cause:** `sample_executed_steps` (`crates/scheduler/src/progress/sampling.rs`) draws only from the steps that had settled at the
coordinator when its run was dropped. Workers still record their finished and batched steps afterwards (`record_batch`,
`crates/node/src/worker/recording.rs`), and the report is discarded. The next job takes those records as hits, which are no candidates
(`is_sampling_candidate = self.context.is_resumed` in `progress/hits.rs`).

**Same mistake, by reading:** a job that ends early because an output failed, a prefix, a provisional run whose submission is refused, and a
nested run that an abort stops.
