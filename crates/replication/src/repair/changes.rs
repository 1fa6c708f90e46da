//! The changes that this node has yet to repair, and the ranges in which it has to.

use hashfold_model::{
    ChangeId, ClusterView, HashRangeSet, Member, MemberRole, NodeIndex, Position, REPLICA_COUNT,
};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// The grace period in the ranges that an absence shares with an earlier one. A third failure would
/// leave no proof that a live node has their records, and block their confirmation until one returns.
const SHARED_ABSENCE_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// Absences that begin within this time are one event, such as the restart of a rack.
const CORRELATION_INTERVAL: Duration = Duration::from_secs(2);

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

/// When a change occurred.
#[derive(Clone, Copy, Default)]
pub struct Onset {
    pub view_version: u64,
    /// `None` if this node was down then.
    pub time: Option<Instant>,
}

impl Onset {
    fn is_earlier_event_than(self, other: Self) -> bool {
        let times = self.time.zip(other.time);
        self.view_version < other.view_version
            && times.is_none_or(|(time, other_time)| time + CORRELATION_INTERVAL < other_time)
    }
}

#[derive(Clone, Default)]
struct PendingRanges {
    ranges: HashRangeSet,
    /// Tells a repeated change from the one that a running repair covers.
    sequence_number: u64,
}

#[derive(Clone)]
struct Change {
    cause: Cause,
    due_time: Instant,
    onset: Onset,
    /// When the ranges that an absence shares with an earlier one are due, until they are repaired.
    shared_due_time: Option<Instant>,
    /// Some ranges have waited for the grace period of a holder, which they do only once.
    was_deferred: bool,
    pending: PendingRanges,
    /// The part that a loss of data requires. A crash loop of the new disk does not renew it.
    pending_loss: PendingRanges,
}

/// The work of one pass. In its `ranges`, it repairs every earlier change, also those not yet due.
pub struct RepairPlan {
    pub ranges: HashRangeSet,
    pub has_data_loss: bool,
    /// The nodes whose changes are due. Sorted.
    nodes: Vec<NodeIndex>,
    sequence_number: u64,
    created_at: Instant,
}

impl RepairPlan {
    pub fn has_due_changes(&self) -> bool {
        !self.nodes.is_empty()
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }
}

#[derive(Clone, Default)]
pub struct Changes {
    nodes: BTreeMap<NodeIndex, Change>,
    sequence_number: u64,
}

pub fn compare_views(
    previous: &ClusterView,
    current: &ClusterView,
    local_index: NodeIndex,
) -> Vec<(NodeIndex, Cause)> {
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
    let mut causes =
        BTreeMap::from_iter(changed.chain(removed.map(|old| (old.index, Cause::NewPlacement))));
    // The members do not show a change that preceded this node's start, or that a later one undid.
    for (id, change) in current.stability().iterate_changes() {
        match id {
            _ if change.view_version <= previous.version() => {}
            ChangeId::DiskLoss(node) => _ = causes.insert(node, Cause::DataLoss),
            ChangeId::Placement(node) => {
                let cause = if current.is_up(node) { Cause::Return } else { Cause::Absence };
                causes.entry(node).or_insert(cause);
            }
            ChangeId::DomainSpread => _ = causes.entry(local_index).or_insert(Cause::Return),
        }
    }
    causes.into_iter().collect()
}

impl Changes {
    pub fn insert(
        &mut self,
        node: NodeIndex,
        mut cause: Cause,
        onset: Onset,
        ranges: HashRangeSet,
        delay: Duration,
    ) {
        let now = Instant::now();
        self.sequence_number += 1;
        let pending = PendingRanges { ranges, sequence_number: self.sequence_number };
        let known = self.nodes.remove(&node);
        let pending_loss = match &known {
            _ if cause == Cause::DataLoss => pending.clone(),
            Some(known) => known.pending_loss.clone(),
            None => PendingRanges::default(),
        };
        let mut due_time = now + delay;
        if let Some(known) = known {
            // A node that fails long after its return gets a new grace period.
            if (known.cause, cause) != (Cause::Return, Cause::Absence) {
                due_time = due_time.min(known.due_time);
            }
            if matches!(
                (known.cause, cause),
                (Cause::DataLoss, _) | (_, Cause::Scrub) | (Cause::Absence, Cause::NewPlacement)
            ) {
                cause = known.cause;
            }
        }
        let shared_due_time = (cause == Cause::Absence).then(|| now + SHARED_ABSENCE_GRACE_PERIOD);
        let change = Change {
            cause,
            due_time,
            onset,
            shared_due_time,
            was_deferred: false,
            pending,
            pending_loss,
        };
        self.nodes.insert(node, change);
    }

    /// The ranges in which this node has yet to repair the change `id`. Its own change covers the
    /// whole ring, and so also stands for [`ChangeId::DomainSpread`].
    pub fn get_pending_ranges(&self, id: ChangeId, local_index: NodeIndex) -> HashRangeSet {
        match (id, self.nodes.get(&id.find_node().unwrap_or(local_index))) {
            (ChangeId::DiskLoss(_), Some(change)) => change.pending_loss.ranges.clone(),
            (_, Some(change)) if change.cause != Cause::Scrub => change.pending.ranges.clone(),
            _ => HashRangeSet::default(),
        }
    }

    pub fn list_nodes(&self) -> Vec<NodeIndex> {
        self.nodes.keys().copied().collect()
    }

    pub fn get_count(&self) -> u64 {
        self.nodes.values().filter(|change| change.cause != Cause::Scrub).count() as u64
    }

    pub fn contains(&self, node: NodeIndex) -> bool {
        self.nodes.contains_key(&node)
    }

    /// Ends the grace period of the nodes that are back. Returns whether there were any.
    pub fn expedite_returns(&mut self, now: Instant) -> bool {
        let changes = self.nodes.values_mut();
        let waiting =
            changes.filter(|change| change.cause == Cause::Return && change.due_time > now);
        waiting.map(|change| change.due_time = now).count() > 0
    }

    pub fn find_next_due_time(&self) -> Option<Instant> {
        let times = self.nodes.values().flat_map(|c| [Some(c.due_time), c.shared_due_time]);
        times.flatten().min()
    }

    pub fn has_due_loss(&self, now: Instant) -> bool {
        self.nodes.values().any(|change| change.cause == Cause::DataLoss && change.due_time <= now)
    }

    fn collect_ranges(&self, is_selected: impl Fn(&Change) -> bool) -> HashRangeSet {
        let changes = self.nodes.values().filter(|change| is_selected(change));
        changes.flat_map(|change| change.pending.ranges.iter()).collect()
    }

    fn find_due_shared_ranges(&self, now: Instant) -> HashRangeSet {
        let absences = self.nodes.values().filter(|c| c.shared_due_time.is_some_and(|t| t <= now));
        absences.fold(HashRangeSet::default(), |ranges, absence| {
            let earlier_ranges = self.collect_ranges(|other| {
                other.cause == Cause::Absence && other.onset.is_earlier_event_than(absence.onset)
            });
            ranges.union(&absence.pending.ranges.intersection(&earlier_ranges))
        })
    }

    /// With `prefers_losses`, a due loss of data gets a pass without the other due changes.
    pub fn create_plan(
        &self,
        view: &ClusterView,
        now: Instant,
        prefers_losses: bool,
    ) -> RepairPlan {
        let has_data_loss = self.has_due_loss(now);
        let is_due = |change: &Change| {
            change.due_time <= now
                && (change.cause == Cause::DataLoss || !(has_data_loss && prefers_losses))
        };
        let may_wait = |change: &Change| {
            !change.was_deferred && !matches!(change.cause, Cause::Absence | Cause::DataLoss)
        };
        // A pass would copy the data of a holder that is in its grace period.
        let deferrable_ranges = self.collect_ranges(|c| is_due(c) && may_wait(c));
        let absent_ranges = self.collect_ranges(|c| c.cause == Cause::Absence && !is_due(c));
        let deferred_ranges: HashRangeSet = (deferrable_ranges.intersection(&absent_ranges).iter())
            .flat_map(|range| view.iterate_segments(range))
            .filter(|(first, _)| self.count_lost_copies(view, *first) > 0)
            .collect();
        let ranges = (self.collect_ranges(|change| is_due(change) && !may_wait(change)))
            .union(&deferrable_ranges.difference(&deferred_ranges))
            .union(&self.find_due_shared_ranges(now));
        let nodes = self.nodes.iter().filter(|(_, change)| is_due(change)).map(|(node, _)| *node);
        let (nodes, sequence_number) = (nodes.collect(), self.sequence_number);
        RepairPlan { ranges, has_data_loss, nodes, sequence_number, created_at: now }
    }

    /// Records that the pass of `plan` has succeeded outside `failed_ranges`. A change ends only
    /// once a pass `has_checked_records` for missing objects too.
    pub fn record_pass(
        &mut self,
        plan: &RepairPlan,
        failed_ranges: &HashRangeSet,
        has_checked_records: bool,
    ) {
        let repaired_ranges = plan.ranges.difference(failed_ranges);
        let absences = self.nodes.values().filter(|change| change.cause == Cause::Absence);
        let grace_end = absences.map(|change| change.due_time).max();
        self.nodes.retain(|node, change| {
            for pending in [&mut change.pending, &mut change.pending_loss] {
                if pending.sequence_number <= plan.sequence_number {
                    pending.ranges = pending.ranges.difference(&repaired_ranges);
                }
            }
            change
                .shared_due_time
                .take_if(|time| *time <= plan.created_at && failed_ranges.is_empty());
            let was_due = plan.contains(*node)
                && change.pending.sequence_number <= plan.sequence_number
                && has_checked_records;
            if was_due && change.pending.ranges.intersection(&plan.ranges).is_empty() {
                change.due_time = grace_end.unwrap_or(change.due_time);
                change.was_deferred = true;
            }
            !(change.was_deferred && change.pending.ranges.is_empty())
        });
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
