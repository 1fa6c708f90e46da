//! Moves a run's work away from the workers that are much slower than their peers.
//!
//! A slow worker stays a worker, since a check or a large step may fit on no other. It also finishes
//! the steps that it has started and serves its values, and the first result to arrive is used.

use super::Placement;
use crate::progress::dependencies::Dependencies;
use hashfold_model::{NodeIndex, SlowNodes, SlowResource};
use std::time::Duration;

/// Handovers and copies relieve a slow CPU without a new plan, so it keeps its steps for this long.
const SLOW_CPU_GRACE_PERIOD: Duration = Duration::from_secs(5);

/// What a run has done about one slow worker.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Eviction {
    Pending {
        due_time: Duration,
    },
    Steps,
    /// The intermediates that only the worker has are also recomputed if they are still needed.
    StepsAndValues,
}

impl Placement {
    /// Call it periodically, after `set_workers`.
    pub fn set_slow_nodes(&mut self, dependencies: &mut Dependencies, slow_nodes: SlowNodes) {
        let slow_nodes = self.dispatcher.worker_set.set_slow_nodes(slow_nodes).clone();
        self.evictions.retain(|node, _| slow_nodes.contains(*node));
        let now = self.dispatcher.now;
        for node in slow_nodes.0.keys().copied() {
            let pending = Eviction::Pending { due_time: now + SLOW_CPU_GRACE_PERIOD };
            let eviction = self.evictions.entry(node).or_insert(pending);
            let due_eviction = match *eviction {
                // Its values are in memory, and another worker would have to receive them again.
                Eviction::Pending { due_time }
                    if now < due_time
                        && dependencies.context.gatherers.contains(&node)
                        && !slow_nodes.0[&node].contains(&SlowResource::Link) =>
                {
                    continue;
                }
                // Without its steps, a starved host serves its values sooner than they are recomputed.
                _ if slow_nodes.0[&node].contains(&SlowResource::Host)
                    && !slow_nodes.0[&node].contains(&SlowResource::Link) =>
                {
                    Eviction::Steps
                }
                _ if slow_nodes.has_slow_io(node) => Eviction::StepsAndValues,
                Eviction::Pending { due_time } if now < due_time => continue,
                _ => Eviction::Steps,
            };
            let previous_eviction = std::mem::replace(eviction, due_eviction.max(*eviction));
            if previous_eviction < due_eviction && self.plan_count > 0 {
                self.revoke_steps(dependencies, node);
                // The objects of a nested run are its parent's values, which have no records.
                if dependencies.context.depth == 0 {
                    self.objects.forget_home(node);
                }
                if due_eviction == Eviction::StepsAndValues {
                    self.discard_unreachable_values(dependencies, |holder| holder != node);
                }
            }
        }
    }

    /// A step with earlier attempts may have no other worker, so it stays.
    fn revoke_steps(&mut self, dependencies: &Dependencies, node: NodeIndex) {
        let steps = self.iterate_assigned_steps(dependencies, node);
        for step in Vec::from_iter(steps.filter(|step| self.attempts.get(*step).is_none())) {
            self.dispatcher.unassign_step(step, None);
            self.needs_replanning = true;
        }
    }
}
