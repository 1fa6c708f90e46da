# A fault in a tail-called thunk names no suspect, and the node's other wrong results stay `ok`

**Kind:** wrong answer. Not a regression: 437c4ec has it too, and "Review a node's results even if it cannot be proven faulty" misses it.

**Trigger:** one faulty node, and steps that tail-call a thunk. `verify` of one wrong result reports a determinism fault.

**Expected:** a third execution makes the node suspect, and the review faults its other results.

**Got:** after 40 s no node is suspect or doubted, and 38 of 39 wrong results are `ok`. The node continues to execute.

**Frequency:** every run. In the control, where the steps print the text themselves, node 2 is suspect within 2 s.

**Cause (by reading):** `announce_faults` (crates/node/src/faults/arbitration.rs) starts a dispute only if `fault.key` is the step's
resolved key or computation hash (`is_own_key`). The conflict is first found under the tail-called key, and the step's keys
are only its related keys. No run has that key as a step, so no arbitration starts.

**Same mistake (by reading):** sampled checks and `--execute-twice` share this function. A fault in an awaited thunk does name the suspect.
