//! Links the costs of a finished step's reductions, so that its resolved key leads to its price.
//!
//! A tail call's cost is under its tail-call key. The records of those keys precede the outcome of
//! any caller, so whoever finds an outcome finds the whole chain.

use super::execution::TailCall;
use hashfold_model::{Cost, Hash, rules};

/// Links that skip this many tail calls let a reader fetch a long chain in few rounds.
const SKIP_LENGTHS: [usize; 3] = [16, 256, 4096];

/// The costs to record for one step, each after its children.
#[derive(Default)]
pub(super) struct StepCosts {
    /// Parts of long lists of children. Their records are written first.
    pub groups: Vec<(Hash, Cost)>,
    /// The cost of the last reduction, unless it was a memo hit.
    pub last: Option<Cost>,
    /// For each tail call, the cost under its tail-call key.
    pub calls: Vec<Cost>,
}

impl StepCosts {
    /// `last_key` is the resolved key of the last reduction.
    pub fn new(calls: &mut [TailCall], last_key: Hash, last: Option<Cost>) -> Self {
        let keys: Vec<Hash> = calls.iter().map(|c| rules::compute_tail_call_key(&c.key)).collect();
        let mut costs = Self { last, ..Self::default() };
        costs.last.iter_mut().for_each(|cost| cost.group_children(&mut costs.groups));
        for (index, call) in calls.iter_mut().enumerate() {
            let mut cost = std::mem::take(&mut call.cost);
            // After a failed argument, the last call has no next reduction.
            let next = keys.get(index + 1).copied().or((last_key != call.key).then_some(last_key));
            let skips = SKIP_LENGTHS.iter().filter(|length| index.is_multiple_of(**length));
            cost.children.extend(skips.filter_map(|length| keys.get(index + length)));
            cost.children.extend(next);
            cost.group_children(&mut costs.groups);
            costs.calls.push(cost);
        }
        costs
    }
}

/// The cost under the resolved key of an application that returned a thunk.
pub(super) fn create_caller_cost(key: &Hash) -> Cost {
    Cost::new(None, vec![rules::compute_tail_call_key(key)])
}
