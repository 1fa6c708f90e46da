//! Records why workers return steps, and applies the decisions of [`place_step`].

use super::Placement;
use crate::placement::{Decision, History, place_step};
use crate::progress::dependencies::Dependencies;
use crate::progress::verification::Verification;
use crate::{AbortReason, RetryReason, StepAbort, WaitReason};
use hashfold_model::{Map, NodeIndex, Resources, StepIndex};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// If the compiler fails on this many nodes, the cause is the module and not a machine.
const MAX_COMPILER_FAILURE_COUNT: usize = 3;
/// A step that waits for a worker is placed again after this time.
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(500);

impl Placement {
    /// `members` are the nodes that execute steps while they are up. Call it after `set_workers`.
    pub fn set_members(
        &mut self,
        members: impl Iterator<Item = NodeIndex>,
        capacities: Arc<BTreeMap<NodeIndex, Resources>>,
    ) {
        let workers = &mut self.dispatcher.worker_set;
        let absent_nodes = members.filter(|node| !workers.contains(*node)).collect();
        workers.set_members(absent_nodes, capacities, self.dispatcher.now);
    }

    /// Why the first step that no worker can take is waiting.
    pub fn find_wait_reason(&self) -> Option<WaitReason> {
        self.wait_reasons.values().next().copied()
    }

    pub fn handle_returned_step(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
        node: NodeIndex,
        step: StepIndex,
        reason: RetryReason,
    ) {
        let (state, is_assignee) =
            (&dependencies.steps[step], self.dispatcher.find_worker(step) == Some(node));
        let must_run = !state.is_settled() || state.is_lost() || verification.is_pending(step);
        // A full worker refuses calls, which can take the step from it before its report arrives.
        if !(is_assignee || must_run && matches!(reason, RetryReason::DiskSpace { .. })) {
            return;
        }
        let attempt = self.attempts.open_attempt(step);
        attempt.history.record_failure(node, &reason, self.dispatcher.now);
        if let RetryReason::CompilerFailure(diagnostic) = reason {
            attempt.compiler_failures.insert(node);
            let max_count = MAX_COMPILER_FAILURE_COUNT.min(self.dispatcher.worker_count());
            if attempt.compiler_failures.len() >= max_count {
                let reason = AbortReason::CompilerFailure;
                return dependencies.abort_step(step, StepAbort { reason, diagnostic });
            }
        }
        if is_assignee {
            self.dispatcher.unassign_step(step, Some(node));
        }
        self.needs_replanning = true;
    }

    /// Removes those of `steps` that must wait or are aborted. Returns the workers of those that the
    /// planner must not place.
    pub fn place_steps(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
        steps: &mut Vec<StepIndex>,
        has_ready_worker: bool,
    ) -> Map<StepIndex, NodeIndex> {
        let mut nodes = Map::default();
        self.wait_reasons.retain(|step, _| self.attempts.is_delayed(*step));
        if has_ready_worker && self.attempts.is_empty() {
            return nodes;
        }
        let now = self.dispatcher.now;
        let candidates = self.dispatcher.worker_set.list_candidates(now);
        let default_placement = place_step(&History::default(), &[], &candidates, 0, now);
        steps.retain(|&step| {
            // The order is topological, so an abort has already blocked the step's consumers.
            if dependencies.steps[step].cause.is_some() {
                return false;
            }
            let placement = self.attempts.get(step).map_or(default_placement, |attempt| {
                // The recomputation of a lost value precedes its check.
                let forbidden_nodes = if dependencies.steps[step].is_lost() {
                    &[]
                } else {
                    verification.list_forbidden_nodes(step)
                };
                let turn =
                    (self.seed as usize).wrapping_add(self.plan_count as usize + nodes.len());
                place_step(&attempt.history, forbidden_nodes, &candidates, turn, now)
            });
            match placement {
                Decision::Plan => {}
                Decision::Assign(node) => _ = nodes.insert(step, node),
                Decision::Wait(WaitReason::Backoff { end_time }) => {
                    self.attempts.delay_step_until(step, end_time);
                }
                Decision::Wait(reason) if has_ready_worker => {
                    self.wait_reasons.insert(step, reason);
                    self.attempts.delay_step_until(step, now + PLACEMENT_INTERVAL);
                }
                // The whole run waits, so one entry stands for all its steps.
                Decision::Wait(reason) => {
                    self.needs_replanning = true;
                    if self.wait_reasons.is_empty() {
                        self.wait_reasons.insert(step, reason);
                    }
                }
                Decision::Unsatisfiable(reason) => {
                    dependencies.abort_step(step, reason);
                }
            }
            matches!(placement, Decision::Plan | Decision::Assign(_))
        });
        nodes
    }

    pub fn handle_timeout(&mut self, node: NodeIndex, step: StepIndex) {
        let attempt = self.attempts.open_attempt(step);
        attempt.timeout_count = attempt.timeout_count.saturating_add(1);
        attempt.history.avoid_node(node);
        self.dispatcher.unassign_step(step, Some(node));
        self.needs_replanning = true;
    }
}
