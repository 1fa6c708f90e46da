//! The nodes whose changes have not been repaired yet, and the positions that they affect.

use hashfold_model::{
    ClusterView, Member, MemberRole, NodeIndex, Position, REPLICA_COUNT, SEARCH_WIDTH,
};
use std::collections::BTreeMap;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The node is down. It probably restarts with its data.
    Absence,
    /// The node is back, and may have missed writes.
    Return,
    DataLoss,
    /// The node joined, drains or left.
    NewPlacement,
    /// The periodic comparison, which no event has made necessary.
    Scrub,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Change {
    cause: Cause,
    due_time: Instant,
    /// Tells a repeated change from the one that a running repair covers.
    sequence_number: u64,
}

#[derive(Clone, Default)]
pub struct Changes {
    nodes: BTreeMap<NodeIndex, Change>,
    sequence_number: u64,
}

pub fn compare_views(previous: &ClusterView, current: &ClusterView) -> Vec<(NodeIndex, Cause)> {
    let find_cause = |member: &Member| {
        let Some(old) = previous.find_member(member.index) else {
            // A starting node's first view is no change. It checks everything after its grace period.
            return (!previous.members().is_empty()).then_some(Cause::NewPlacement);
        };
        if old.incarnation != member.incarnation
            || old.role != member.role && member.role == MemberRole::Learner
        {
            Some(Cause::DataLoss)
        } else if old.role != member.role || old.failure_domain != member.failure_domain {
            Some(Cause::NewPlacement)
        } else if old.is_up != member.is_up {
            Some(if member.is_up { Cause::Return } else { Cause::Absence })
        } else {
            None
        }
    };
    let changed =
        current.members().iter().filter_map(|member| Some((member.index, find_cause(member)?)));
    let removed = previous.members().iter().filter(|old| current.find_member(old.index).is_none());
    changed.chain(removed.map(|old| (old.index, Cause::NewPlacement))).collect()
}

impl Changes {
    pub fn insert(&mut self, node: NodeIndex, mut cause: Cause, mut due_time: Instant) {
        if let Some(known) = self.nodes.get(&node) {
            // A node that fails long after its return gets a new grace period.
            if (known.cause, cause) != (Cause::Return, Cause::Absence) {
                due_time = due_time.min(known.due_time);
            }
            if known.cause == Cause::DataLoss || cause == Cause::Scrub {
                cause = known.cause;
            }
        }
        self.sequence_number += 1;
        self.nodes.insert(node, Change { cause, due_time, sequence_number: self.sequence_number });
    }

    pub fn get_count(&self) -> u64 {
        self.nodes.values().filter(|change| change.cause != Cause::Scrub).count() as u64
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.nodes.contains_key(&node)
    }

    pub fn has_data_loss(&self) -> bool {
        self.nodes.values().any(|change| change.cause == Cause::DataLoss)
    }

    /// Ends the grace period of the nodes that are back. Returns whether there were any.
    pub fn expedite_returns(&mut self, now: Instant) -> bool {
        let changes = self.nodes.values_mut();
        let waiting =
            changes.filter(|change| change.cause == Cause::Return && change.due_time > now);
        waiting.map(|change| change.due_time = now).count() > 0
    }

    pub fn find_next_due_time(&self) -> Option<Instant> {
        self.nodes.values().map(|change| change.due_time).min()
    }

    pub fn select_due(&self, now: Instant) -> Self {
        let mut due_changes = self.clone();
        due_changes.nodes.retain(|_, change| change.due_time <= now);
        due_changes
    }

    /// The due changes of nodes that lost data, if there are any.
    pub fn find_due_losses(&self, now: Instant) -> Option<Self> {
        let mut losses = self.select_due(now);
        losses.nodes.retain(|_, change| change.cause == Cause::DataLoss);
        (!losses.nodes.is_empty()).then_some(losses)
    }

    pub fn remove_unchanged(&mut self, repaired: &Self) {
        self.nodes.retain(|node, change| repaired.nodes.get(node) != Some(change));
    }

    /// Returns a function that tells whether a changed node was a holder or a substitute. It
    /// excludes a position whose lost holders are all in their grace period: their own entries in
    /// `all_changes` cover it later.
    pub fn create_filter<'a>(
        &'a self,
        all_changes: &'a Self,
        view: &'a ClusterView,
    ) -> impl Fn(Position) -> bool + 'a {
        // The positions of a node that left are unknown.
        let affects_all = self.nodes.keys().any(|node| view.find_member(*node).is_none());
        move |position| {
            if all_changes.count_lost_copies(view, position) > 0
                && self.count_lost_copies(view, position) == 0
            {
                return false;
            }
            let is_candidate = |member: &Member| {
                member.can_hold_replicas() || self.nodes.contains_key(&member.index)
            };
            affects_all
                || view
                    .select_nodes(position, SEARCH_WIDTH, is_candidate)
                    .iter()
                    .any(|node| self.nodes.contains_key(node))
        }
    }

    /// The holders of `position` that are down or lost their data, and are not replaced yet.
    pub fn count_lost_copies(&self, view: &ClusterView, position: Position) -> usize {
        let is_lost = |node: &NodeIndex| {
            self.nodes
                .get(node)
                .is_some_and(|change| matches!(change.cause, Cause::Absence | Cause::DataLoss))
        };
        let is_candidate = |member: &Member| member.can_hold_replicas() || is_lost(&member.index);
        view.select_nodes(position, REPLICA_COUNT, is_candidate)
            .iter()
            .filter(|node| is_lost(node))
            .count()
    }
}
