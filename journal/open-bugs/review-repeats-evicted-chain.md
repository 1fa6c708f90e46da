# A review repeats a chain whose last value was evicted

In each of three jobs, 100 steps read the last value, of 2,000 bytes, of a chain of 100 steps. A suspect has run 30 of those readers. Its
review executes 330 steps instead of at most 90, although that value should be [kept](../review-cost.md).

The cause was not traced. The chain's node also runs a reduction whose inputs exceed its caches, so it probably loses the value before
the job ends. A reader's node may never cache it, since so small a value arrives inside a message. Choosing that node among consumers
that are spread evenly did not help. Neither did letting the review's survey ask the nodes of all consumers, which was left out.

The expected failure is `a_review_does_not_repeat_the_evicted_ancestors_of_a_small_value` in `crates/node/tests/cluster/review_cost.rs`.
