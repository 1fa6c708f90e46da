//! Suspends the planning of a run after one of its steps has been lost with several workers.
//!
//! The step may be what crashes them. Delaying that step alone would not do, since thousands of
//! staggered steps would crash nodes continuously.

use hashfold_model::{Map, NodeIndex, NodeList, StepIndex};
use std::time::Duration;

/// One or two nodes may be in a crash loop of their own.
const MIN_NODE_COUNT: usize = 3;
const MIN_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_secs(64);

#[derive(Default)]
struct StepLosses {
    /// The first `MIN_NODE_COUNT` distinct ones.
    nodes: NodeList,
    delay: Duration,
    last_time: Duration,
}

#[derive(Default)]
pub(crate) struct WorkerLosses {
    steps: Map<StepIndex, StepLosses>,
    pub backoff_end_time: Duration,
}

impl WorkerLosses {
    /// `node` has lost `step`, and last answered at `last_contact`.
    pub fn record_loss(
        &mut self,
        step: StepIndex,
        (node, last_contact): (NodeIndex, Duration),
        now: Duration,
    ) {
        let losses = self.steps.entry(step).or_default();
        // After a mass failure, a step goes to nodes that are already dead.
        if last_contact < std::mem::replace(&mut losses.last_time, now) {
            return;
        }
        if losses.nodes.len() < MIN_NODE_COUNT && !losses.nodes.contains(&node) {
            losses.nodes.push(node);
        }
        if losses.nodes.len() == MIN_NODE_COUNT {
            losses.delay = (2 * losses.delay).clamp(MIN_DELAY, MAX_DELAY);
            self.backoff_end_time = self.backoff_end_time.max(now + losses.delay);
        }
    }
}
