//! Ends a run whose live values fit on no worker's disk.
//!
//! A live value is never evicted, so such a run would wait for itself, and other runs for it.

use super::Progress;
use crate::{AbortReason, Refusal};
use hashfold_model::{Map, NodeIndex, Set, StepIndex};
use std::time::Duration;

/// In this time, workers can evict their caches, and other jobs can free their values.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(15);
/// After one worker has blamed the job, a step waits this long for the workers that do not.
const UNABLE_WORKER_TIMEOUT: Duration = Duration::from_secs(300);
/// A step is not tried on every worker of a large cluster.
const MAX_FAILED_WORKER_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct FullDisks {
    /// The workers whose last reply was `Refusal::DiskFull`, each with its `is_caused_by_job`.
    refusals: Map<NodeIndex, bool>,
    /// Since when every worker has refused, and one of them because of this job.
    exhaustion_time: Option<Duration>,
    /// Each step that has reported `DiskFull`: when it first did, and on which workers.
    step_failures: Map<StepIndex, (Duration, Set<NodeIndex>)>,
}

impl FullDisks {
    /// Whether `node` refuses steps until other data leaves its disk.
    pub fn is_filled_by_other_data(&self, node: NodeIndex) -> bool {
        self.refusals.get(&node) == Some(&false)
    }

    /// Whether the last reply of `node` was `Refusal::DiskFull`.
    pub fn is_refusing(&self, node: NodeIndex) -> bool {
        self.refusals.contains_key(&node)
    }

    /// Gives the next execution of `step` the whole `FULL_DISK_TIMEOUT`, on every worker.
    pub fn clear_failures(&mut self, step: StepIndex) {
        self.step_failures.remove(&step);
    }
}

impl Progress {
    /// Takes the reason of a failed assignment, or `None` after one that succeeded.
    pub fn record_refusal(&mut self, node: NodeIndex, refusal: Option<Refusal>) {
        match refusal {
            Some(Refusal::DiskFull { is_caused_by_job }) => {
                self.full_disks.refusals.insert(node, is_caused_by_job)
            }
            Some(Refusal::Unavailable) | None => self.full_disks.refusals.remove(&node),
        };
        self.update_exhaustion_time();
    }

    /// Whether every worker refuses steps because its disk is full.
    pub fn is_waiting_for_disk_space(&self) -> bool {
        let (refusals, workers) = (&self.full_disks.refusals, self.dispatcher.capacities());
        !workers.is_empty() && workers.iter().all(|worker| refusals.contains_key(&worker.node))
    }

    fn update_exhaustion_time(&mut self) {
        let is_exhausted = self.is_waiting_for_disk_space()
            && self.full_disks.refusals.values().any(|is_caused_by_job| *is_caused_by_job);
        let time = self.full_disks.exhaustion_time.unwrap_or(self.dispatcher.now);
        self.full_disks.exhaustion_time = is_exhausted.then_some(time);
    }

    /// Aborts `steps`, which have no worker, if the job's own values have long filled the disks.
    pub(super) fn abort_steps_without_space(&mut self, steps: &mut Vec<StepIndex>) {
        self.update_exhaustion_time();
        let now = self.dispatcher.now;
        if self.full_disks.exhaustion_time.is_some_and(|time| now >= time + FULL_DISK_TIMEOUT) {
            for step in steps.drain(..) {
                if self.steps[step].cause.is_none() {
                    self.abort_step(step, AbortReason::DiskSpace);
                }
            }
        }
    }

    /// A full worker refuses calls, which can take the step from it before its report arrives.
    fn accepts_late_report(&self, step: StepIndex) -> bool {
        let state = &self.steps[step];
        let must_run = !state.is_settled() || state.is_lost() || self.checks.is_pending(step);
        must_run && state.cause.is_none()
    }

    /// A worker reports `Unable` for a full disk too, until it blames the job.
    pub(super) fn handle_unable_worker(
        &mut self,
        node: NodeIndex,
        step: StepIndex,
        is_assignee: bool,
    ) {
        if !(is_assignee || self.full_disks.is_refusing(node) && self.accepts_late_report(step)) {
            return;
        }
        if let Some((first_time, nodes)) = self.full_disks.step_failures.get_mut(&step)
            && self.dispatcher.now >= *first_time + UNABLE_WORKER_TIMEOUT
        {
            nodes.insert(node);
        }
        if self.rotate_step(step, node, is_assignee) && self.dispatcher.find_worker(step).is_none()
        {
            self.attempts.delay_step(step, self.dispatcher.now, u8::MAX);
        }
    }

    pub(super) fn handle_full_disk(&mut self, node: NodeIndex, step: StepIndex, is_assignee: bool) {
        if !is_assignee && !self.accepts_late_report(step) {
            return;
        }
        let (FullDisks { refusals, step_failures, .. }, now) =
            (&mut self.full_disks, self.dispatcher.now);
        let (first_time, nodes) = step_failures.entry(step).or_insert((now, Set::default()));
        let is_repeated = !nodes.insert(node);
        let workers = self.dispatcher.capacities().iter().map(|worker| worker.node);
        let mut workers = workers.filter(|node| self.checks.allows_node(step, *node));
        let is_exhausted = nodes.len() >= MAX_FAILED_WORKER_COUNT
            || is_repeated && self.attempts.get(step).is_some_and(|a| a.exceeds_small_workers)
            || workers.all(|node| nodes.contains(&node) || refusals.contains_key(&node));
        if is_exhausted && now >= *first_time + FULL_DISK_TIMEOUT {
            self.abort_step(step, AbortReason::DiskSpace);
        } else {
            self.rotate_step(step, node, is_assignee);
        }
    }

    /// Excludes `failed_node` for `step`. If no worker remains, it lifts the oldest exclusion and returns
    /// true. The planner would otherwise always choose the same worker, and no other would report.
    fn rotate_step(&mut self, step: StepIndex, failed_node: NodeIndex, is_assignee: bool) -> bool {
        if is_assignee {
            self.retry_on_other_node(step, failed_node);
        }
        let exclusions = &mut self.attempts.open_attempt(step).excluded_nodes;
        exclusions.retain(|node| *node != failed_node);
        let workers = self.dispatcher.capacities().iter().map(|worker| worker.node);
        let others = workers.filter(|n| *n != failed_node && self.checks.allows_node(step, *n));
        let has_failed = |node| exclusions.contains(&node) || self.full_disks.is_refusing(node);
        let is_other = |node: &NodeIndex| others.clone().any(|other| other == *node);
        let oldest_node = exclusions.iter().copied().find(is_other);
        let next_node = oldest_node.filter(|_| others.clone().all(has_failed));
        exclusions.retain(|node| Some(*node) != next_node);
        exclusions.push(failed_node);
        next_node.is_some()
    }
}
