# A step can execute three times after one lost worker

The statement `Recomputation` fails in 2 of the first 5,500 scheduling seeds on cd632b0: 4268 and 5448. Both have a deep graph and a small
disk cache. Their results and prices are right.

In seed 4268, the plan after the loss recomputes an evicted ancestry once. Step 159 waits for that on a live worker, and then misses
another input, which a live node had produced before the loss. The recomputed values have been read and evicted by then, so a second plan
recomputes the same ancestry.

It is not known why no loan kept that input live. The reader also asked the lost node for it, which may have had its loan. A next attempt
could doubt every input of an unfinished step after a worker's loss, at the cost of a larger survey.

`lost_worker_may_violate_only_recomputation` in `crates/simulation/tests/seeds/scheduling.rs` runs both seeds as expected failures.
`SingleArrival` fails in seed 4664. It bounds traffic, and was not traced. `IdleSlots` has [its own entry](step-waits-beside-idle-slot.md).

On `52d16f94`, seeds 4268, 5448 and 4664 pass without a known fix, and `Recomputation` holds in 185 new seeds.
