# After a cluster shrinks, a minority's loss destroys an accepted job's inputs

**Kind:** lost data.

**Trigger:** an accepted job finishes on ten nodes. The operator removes three, each after `ok-to-stop`, which also says yes afterwards. Three of the remaining seven disks are then lost and replaced.

**Expected:** the packs restore the inputs, as they do if the job runs after the removals (the control).

**Got:** about 6 of 400 inputs answer `lost`, and `verify` of the job's step fails: "has no copy left".

**Frequency:** 3 of 3: twice with nodes 7, 8 and 9 removed, and once with nodes 2, 4 and 8.

**Cause:** a pack of ten voters needs 5 fragments, each node holds at most one, and a minority's loss of seven leaves 4. Only unfinished jobs are packed again. `plan_refill` (crates/archive/src/refill.rs) can only rebuild fragments of the old layout, and returns `Ok(None)` if `indexes.len() == voter_count` or no node is free, although `required_count` is not met. So `ok-to-stop` reports nothing. `is_refill_pending` also skips the survey if the highest indexes were removed (`has_all_first_disks`).

**Elsewhere:** by the same arithmetic, a cluster that shrinks from 15 to 7 needs all 7 fragments, so packs survive no loss at all.
