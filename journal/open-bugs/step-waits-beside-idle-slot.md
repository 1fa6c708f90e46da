# A step with large inputs waits beside an idle slot

The statement `IdleSlots` fails in the scheduling seeds 5102 and 74210010 on `32dbf172`. Their results and prices are right. Both were traced by
printing each decision of `choose_steps` in `crates/scheduler/src/queue/handover.rs`, and they have different causes. Seed 75301453 has both.

## Seed 5102: the predicted wait omits steps that cannot move

Step 370 has 1 MB of inputs, and waits for 75 ms longer than their transfer takes. Its worker's queue is full of steps that have started, and have given up
their slots to stream an input. They resume before step 370, but cannot move. `predict_wait` counts only the movable steps, among which step 370 is the
first. So it predicts an eighth of a step's time, plus the time since the last start, which each resumption resets. The handover needs a predicted wait of
22 ms, and happens only once no step has started for that long.

A fix would count the unmovable ready steps that precede a movable one. The queue keeps no ordered set of them. Counting all of them would also move steps
that are about to start, and neither variant was built.

## Seed 74210010: costly transfers are refused on purpose

28 of 314 steps are late, where 21 may be, and the longest wait is 28 ms. The steps take about 2.8 ms, and the predicted transfer of their inputs about 3.5 ms.
`compute_min_wait` moves a step whose transfer outlasts it only if it would wait 32 times as long, since that handover adds work to the cluster. `IdleSlots` does not
allow for that rule. The workers also still assume a round trip of about 0.5 ms on links of 8 ms, because that estimate rises by at most an eighth for each sample.

Without the rule, a busy worker spends more time on sending inputs than it saves. The bound was not relaxed either.

## Test

`refused_handovers_may_violate_only_idle_slots` in `crates/simulation/tests/seeds/scheduling.rs` runs the three seeds as expected failures.
