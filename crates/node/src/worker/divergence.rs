//! Ends a chain of tail calls that has no limits, and that differs from its records.
//!
//! A step that has an outcome runs without limits, but only the recorded chain is known to end. One
//! that diverges gets the limit on thunks back. If it still ends, its records reveal the conflict,
//! and an arbitration can find the faulty node. Otherwise the divergence itself is the fault.

use super::Worker;
use super::execution::Continuation;
use hashfold_model::{Hash, StepRecord, rules};
use hashfold_replication::Effort;

const MIN_COMPARED_CALL_COUNT: usize = 16;
const CALLS_PER_READ: usize = 4096;

impl Continuation {
    /// The chain doubles between comparisons, so together they take linear time.
    pub(super) fn is_comparison_due(&self) -> bool {
        let call_count = self.tail_calls.len();
        self.limits.is_unbounded()
            && call_count >= MIN_COMPARED_CALL_COUNT
            && call_count.is_power_of_two()
    }
}

impl Worker {
    pub(super) async fn limit_divergent_chain(&self, continuation: &mut Continuation) {
        if !continuation.limits.is_unbounded() {
            return;
        }
        if continuation.divergence.is_none() {
            continuation.divergence = self.find_divergence(continuation).await.map(Box::new);
        }
        if continuation.divergence.is_some() {
            continuation.limits = continuation.limits.to_bounded();
        }
    }

    /// The first record in which a tail call's reduction gave an outcome or another thunk.
    async fn find_divergence(&self, continuation: &Continuation) -> Option<(Hash, StepRecord)> {
        for calls in continuation.tail_calls.chunks(CALLS_PER_READ) {
            let keys = calls.iter().flat_map(|c| [c.key, rules::compute_tail_call_key(&c.key)]);
            let keys: Vec<Hash> = keys.collect();
            let records = self.replication.read_step_records(&keys, Effort::Thorough).await;
            for (index, (key, record)) in keys.into_iter().zip(records).enumerate() {
                let (call, Some(record)) = (&calls[index / 2], record) else { continue };
                let is_divergent = if key == call.key {
                    // The execution of a tail call is priced under its tail-call key.
                    record.cost.as_ref().is_some_and(|cost| cost.execution.is_some())
                } else {
                    let mut thunks = record.evidence.iter().filter_map(|e| e.outcome.get_value());
                    thunks.any(|thunk| thunk.hash != call.thunk)
                };
                if is_divergent {
                    return Some((key, record));
                }
            }
        }
        None
    }
}
