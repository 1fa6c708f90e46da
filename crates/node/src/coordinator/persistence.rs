//! Makes a run's outputs durable (I8), at the nodes that produced them.

use super::Coordinator;
use super::driver::{Event, RunDriver, RunGoal};
use crate::rpc::{Persist, Persistence};
use hashfold_model::{ClusterView, DiskId, NodeIndex, REPLICA_COUNT, Set, StepIndex};
use hashfold_replication::PersistError;
use hashfold_scheduler::RunContext;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const BATCH_SIZE: usize = 8192;
const MAX_CALLS_PER_NODE: u32 = 2;
/// A large output gains nothing from waiting for a batch, and a few connections do not fill a link.
const MAX_LARGE_CALLS_PER_NODE: u32 = 8;
const MIN_LARGE_OUTPUT_BYTES: u64 = 16 << 20;
/// In a large cluster, different nodes may fail more often than one confirmation takes.
const MAX_FIRST_FAILURE_CONFIRMATION_COUNT: u32 = 3;
/// Copying large results takes long. The transport still notices a failed peer at once.
const PERSIST_TIMEOUT: Duration = Duration::from_secs(1800);

pub(super) struct PersistenceQueue {
    waiting: BTreeMap<NodeIndex, Vec<StepIndex>>,
    call_counts: BTreeMap<NodeIndex, u32>,
    /// The view as of the last tick.
    view: Arc<ClusterView>,
    /// A node has failed since the confirmation of the outputs began.
    has_lost_holder: bool,
    /// Each disk that has gone down during the run. A crash loop must not repeat the confirmation
    /// without end, so only its first failure does.
    failed_disks: Set<DiskId>,
    confirmation_count: u32,
    /// The disks whose failures since the confirmation began did not repeat it.
    ignored_disks: Set<DiskId>,
    /// The version of the last view before those failures.
    confirmed_view_version: u64,
}

impl PersistenceQueue {
    pub fn new(view: Arc<ClusterView>) -> Self {
        Self {
            waiting: BTreeMap::new(),
            call_counts: BTreeMap::new(),
            confirmed_view_version: view.version(),
            view,
            has_lost_holder: false,
            failed_disks: Set::default(),
            confirmation_count: 0,
            ignored_disks: Set::default(),
        }
    }

    fn update_view(&mut self, view: Arc<ClusterView>) {
        let find_member = |(node, incarnation): DiskId| {
            view.find_member(node).filter(|member| member.incarnation == incarnation)
        };
        let ignores_all = self.confirmation_count >= MAX_FIRST_FAILURE_CONFIRMATION_COUNT;
        for old in self.view.members().iter().filter(|old| old.is_up) {
            let disk = (old.index, old.incarnation);
            match find_member(disk) {
                Some(member) if member.is_up => {}
                Some(_) if ignores_all || !self.failed_disks.insert(disk) => {
                    _ = self.ignored_disks.insert(disk)
                }
                _ => self.has_lost_holder = true,
            }
        }
        // An output has a live copy while fewer than three of the ignored disks are down.
        let members = Vec::from_iter(self.ignored_disks.iter().map(|disk| find_member(*disk)));
        let down_count = members.iter().flatten().filter(|member| !member.is_up).count();
        self.has_lost_holder |= down_count >= REPLICA_COUNT || members.iter().any(Option::is_none);
        if self.ignored_disks.is_empty() {
            self.confirmed_view_version = view.version();
        }
        self.view = view;
    }
}

/// Any node can persist a value by fetching it. Its `holders` try in turn, and `coordinator` after them.
fn choose_next_node(
    holders: &[NodeIndex],
    coordinator: NodeIndex,
    failed_node: Option<NodeIndex>,
    is_usable: impl Fn(NodeIndex) -> bool,
) -> NodeIndex {
    let failed_position = holders.iter().rposition(|node| Some(*node) == failed_node);
    let mut untried = holders[failed_position.map_or(0, |position| position + 1)..].iter().copied();
    match untried.find(|node| is_usable(*node)) {
        Some(node) => node,
        None if failed_node != Some(coordinator) => coordinator,
        None => holders.iter().copied().find(|node| is_usable(*node)).unwrap_or(coordinator),
    }
}

impl Coordinator {
    pub(super) async fn persist_values(&self, request: Persist) -> Vec<Persistence> {
        let results = self.replication.persist_objects(request.grant, request.values).await;
        let convert = |result| match result {
            Ok(()) => Persistence::Durable,
            Err(PersistError::Missing(handle)) => Persistence::Missing(handle.hash),
            Err(PersistError::Unavailable) => Persistence::Unavailable,
        };
        results.into_iter().map(convert).collect()
    }
}

impl RunDriver {
    /// The outputs that count as durable had three replicas in the view of this version.
    pub fn get_confirmed_view_version(&self) -> u64 {
        self.persistence
            .confirmed_view_version
            .min(self.find_sealed_view_version().unwrap_or(u64::MAX))
    }

    pub(super) fn record_lost_holders(&mut self) {
        let (queue, view) = (&mut self.persistence, self.coordinator.get_view());
        if view.version() != queue.view.version() {
            queue.update_view(view);
        }
    }

    /// An output that became durable early in the run may have lost all its holders since. Returns
    /// whether the outputs must be confirmed again.
    pub fn reconfirm_outputs(&mut self) -> bool {
        self.record_lost_holders();
        let is_due =
            std::mem::take(&mut self.persistence.has_lost_holder) && self.goal == RunGoal::Return;
        if is_due {
            self.persistence.confirmation_count += 1;
            self.persistence.ignored_disks.clear();
            self.persistence.confirmed_view_version = self.persistence.view.version();
            self.progress.reconfirm_outputs();
        }
        is_due
    }

    pub(super) fn is_persisting(&self) -> bool {
        self.persistence.call_counts.values().any(|count| *count > 0)
    }

    pub(super) fn persist_outputs(&mut self) {
        for step in self.progress.take_unpersisted_outputs() {
            if self.goal == RunGoal::Return {
                self.queue_output(step, None);
            } else {
                self.progress.handle_persistence(step, None);
            }
        }
        let mut waiting = std::mem::take(&mut self.persistence.waiting);
        waiting.retain(|holder, steps| {
            while let Some(limit) = steps.last().map(|step| self.select_call_limit(*step))
                && self.persistence.call_counts.get(holder).is_none_or(|count| *count < limit)
            {
                self.call_holder(*holder, steps.split_off(steps.len().saturating_sub(BATCH_SIZE)));
            }
            !steps.is_empty()
        });
        self.persistence.waiting = waiting;
    }

    fn select_call_limit(&self, step: StepIndex) -> u32 {
        match self.progress.find_value(step).map(|value| value.handle.size) {
            Some(MIN_LARGE_OUTPUT_BYTES..) => MAX_LARGE_CALLS_PER_NODE,
            _ => MAX_CALLS_PER_NODE,
        }
    }

    fn queue_output(&mut self, step: StepIndex, failed_node: Option<NodeIndex>) {
        let view = self.coordinator.view.borrow();
        let holders = self.progress.find_value(step).map_or(&[][..], |value| &value.holders);
        let is_usable = |node| self.coordinator.is_responsive(&view, node);
        let holder = choose_next_node(holders, self.coordinator.index, failed_node, is_usable);
        self.persistence.waiting.entry(holder).or_default().push(step);
    }

    fn call_holder(&mut self, holder: NodeIndex, steps: Vec<StepIndex>) {
        *self.persistence.call_counts.entry(holder).or_default() += 1;
        let values = steps.iter().filter_map(|step| self.progress.find_value(*step).cloned());
        let RunContext { tenant, job, .. } = *self.progress.context();
        let grant = self.coordinator.read_fencing_token(tenant, job).create_root_grant();
        let request = Persist { grant, values: values.collect() };
        let (coordinator, recording) = (self.coordinator.clone(), self.wait_for_output_records());
        self.spawn_event(async move {
            recording.await;
            let call = coordinator.transport.call(holder, request, PERSIST_TIMEOUT);
            let reply = coordinator.control.run_while_up(holder, call).await.and_then(Result::ok);
            let results = (reply.filter(|results| results.len() == steps.len()))
                .unwrap_or_else(|| vec![Persistence::Unavailable; steps.len()]);
            if results.iter().all(|result| matches!(result, Persistence::Unavailable)) {
                coordinator.wait_for_write_retry(Duration::ZERO).await;
            }
            Event::Persisted(holder, steps.into_iter().zip(results).collect())
        });
    }

    pub(super) fn handle_persistence(
        &mut self,
        node: NodeIndex,
        results: Vec<(StepIndex, Persistence)>,
    ) {
        *self.persistence.call_counts.entry(node).or_default() -= 1;
        for (step, result) in results {
            match result {
                Persistence::Durable => self.progress.handle_persistence(step, None),
                Persistence::Missing(object) => {
                    tracing::debug!(step, node, %object, "an output misses an object");
                    self.progress.handle_persistence(step, Some(object))
                }
                Persistence::Unavailable => self.queue_output(step, Some(node)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failing_holders_and_the_coordinator_take_turns() {
        for (holders, expected) in
            [(&[1, 2, 3][..], [1, 3, 0, 1]), (&[1, 0], [1, 0, 1, 0]), (&[], [0, 0, 0, 0])]
        {
            let mut node = None;
            let nodes =
                [(); 4].map(|()| *node.insert(choose_next_node(holders, 0, node, |n| n != 2)));
            assert_eq!(nodes, expected);
        }
    }
}
