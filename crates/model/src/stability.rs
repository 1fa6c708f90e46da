//! The changes of the members whose repair is not confirmed, and the ranges in which it is not.
//!
//! The control log replicates this, so neither a restart nor a timeout can forget a change. The
//! candidates of a search, the reported losses and the removal of a dead member all follow from it.

use crate::view::ExemptDomains;
use crate::{HashRange, HashRangeSet, Member, MemberRole, NodeIndex};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeId {
    /// The member was added or removed, or its liveness, role, disk or failure domain has changed.
    Placement(NodeIndex),
    /// The disk was replaced, rolled back or removed without a handoff, or has a damaged table.
    DiskLoss(NodeIndex),
    /// A failure domain that is not exempt may have all replicas of a record, because it was exempt or
    /// because an earlier release acknowledged the write.
    DomainSpread,
}

impl ChangeId {
    pub fn find_node(self) -> Option<NodeIndex> {
        match self {
            Self::Placement(node) | Self::DiskLoss(node) => Some(node),
            Self::DomainSpread => None,
        }
    }
}

/// What a member has been in the views that an open change spans.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberHistory {
    pub first_domain: String,
    pub had_other_domain: bool,
    /// It could hold replicas in one of those views.
    pub was_holder: bool,
    /// Writes passed over it in one of those views.
    pub was_bypassed: bool,
}

impl From<&Member> for MemberHistory {
    fn from(member: &Member) -> Self {
        let mut history = Self { first_domain: member.failure_domain.clone(), ..Self::default() };
        history.add_state(Some(member));
        history
    }
}

impl MemberHistory {
    fn add_state(&mut self, member: Option<&Member>) {
        let is_holder = member.is_some_and(Member::can_hold_replicas);
        self.had_other_domain |= member.is_some_and(|m| m.failure_domain != self.first_domain);
        self.was_holder |= is_holder;
        self.was_bypassed |= !is_holder;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenChange {
    /// The view of the latest occurrence. Only a repair that began in it, or later, counts.
    pub view_version: u64,
    /// Where the repair is not confirmed. Never empty.
    pub ranges: HashRangeSet,
    pub history: MemberHistory,
}

/// States that, outside `open_ranges`, every record that still exists was stored on a full set of
/// replicas after the change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairConfirmation {
    pub change: ChangeId,
    /// The confirmation is void unless the change still has this version.
    pub view_version: u64,
    pub open_ranges: HashRangeSet,
}

/// A member is *stable* in a range in which none of its changes is open. There, a stable holder has
/// been one since each record was last stored, and a stable member that is down is no replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stability {
    changes: BTreeMap<ChangeId, OpenChange>,
}

impl Stability {
    pub fn is_confirmed(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn iterate_changes(&self) -> impl Iterator<Item = (ChangeId, &OpenChange)> {
        self.changes.iter().map(|(id, change)| (*id, change))
    }

    pub fn find_change(&self, id: ChangeId) -> Option<&OpenChange> {
        self.changes.get(&id)
    }

    /// The change, if it is open in a part of `range`.
    pub fn find_change_in(&self, id: ChangeId, range: HashRange) -> Option<&OpenChange> {
        self.find_change(id).filter(|change| change.ranges.overlaps(range))
    }

    /// Whether `node` is stable in the whole ring.
    pub fn is_stable(&self, node: NodeIndex) -> bool {
        self.is_stable_in(node, (0, u64::MAX))
    }

    pub fn is_stable_in(&self, node: NodeIndex, range: HashRange) -> bool {
        self.find_change_in(ChangeId::Placement(node), range).is_none()
            && !self.has_lost_disk_in(node, range)
    }

    pub fn has_lost_disk_in(&self, node: NodeIndex, range: HashRange) -> bool {
        self.find_change_in(ChangeId::DiskLoss(node), range).is_some()
    }

    pub fn iterate_lost_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        let losses = self.changes.range(ChangeId::DiskLoss(0)..ChangeId::DomainSpread);
        losses.filter_map(|(id, _)| id.find_node())
    }

    /// Whether `member` may be one of the replicas of a record in `range`.
    pub fn may_have_records_in(&self, member: &Member, range: HashRange) -> bool {
        match member.role {
            MemberRole::Learner => self.has_lost_disk_in(member.index, range),
            _ => member.is_up || !self.is_stable_in(member.index, range),
        }
    }

    /// Opens the change in `ranges`. If it is open already, it keeps its history.
    pub fn open_change(
        &mut self,
        id: ChangeId,
        view_version: u64,
        ranges: &HashRangeSet,
        history: MemberHistory,
    ) -> &mut MemberHistory {
        let new_change = OpenChange { history: history.clone(), ..OpenChange::default() };
        let change = self.changes.entry(id).or_insert(new_change);
        (change.view_version, change.ranges) = (view_version, change.ranges.union(ranges));
        let known = &mut change.history;
        known.had_other_domain |=
            history.had_other_domain || history.first_domain != known.first_domain;
        known.was_holder |= history.was_holder;
        known.was_bypassed |= history.was_bypassed;
        known
    }

    /// Records that the disk of `member` has lost the records that it may have had.
    pub fn record_disk_loss(&mut self, view_version: u64, member: &Member) {
        let placement = self.find_change(ChangeId::Placement(member.index)).cloned();
        let ranges = match &placement {
            _ if member.role == MemberRole::Learner => return,
            _ if member.is_up => &HashRangeSet::create_full(),
            Some(change) => &change.ranges,
            None => return,
        };
        let history = placement.as_ref().map_or(member.into(), |change| change.history.clone());
        self.open_change(ChangeId::DiskLoss(member.index), view_version, ranges, history);
    }

    /// Both lists are sorted by index. `has_handed_off` tells whether a previous member was empty.
    pub fn record_changes(
        &mut self,
        view_version: u64,
        previous: &[Member],
        current: &[Member],
        has_handed_off: impl Fn(NodeIndex) -> bool,
    ) {
        fn find_member(members: &[Member], node: NodeIndex) -> Option<&Member> {
            members.get(members.binary_search_by_key(&node, |member| member.index).ok()?)
        }
        let ring = HashRangeSet::create_full();
        for old in previous {
            let new = find_member(current, old.index);
            if new.is_none_or(|new| new.incarnation != old.incarnation)
                && !has_handed_off(old.index)
            {
                self.record_disk_loss(view_version, old);
            }
            let id = ChangeId::Placement(old.index);
            let is_changed = new.is_none_or(|new| {
                (old.is_up || new.is_up)
                    && (old.is_up, old.role, old.incarnation, &old.failure_domain)
                        != (new.is_up, new.role, new.incarnation, &new.failure_domain)
            });
            if is_changed {
                self.open_change(id, view_version, &ring, old.into()).add_state(new);
            }
        }
        for new in current.iter().filter(|member| find_member(previous, member.index).is_none()) {
            let id = ChangeId::Placement(new.index);
            self.open_change(id, view_version, &ring, new.into()).add_state(None);
        }
        if !ExemptDomains::from(previous).is_subset(&current.into()) {
            self.open_change(ChangeId::DomainSpread, view_version, &ring, MemberHistory::default());
        }
    }

    /// Returns whether that has closed the change in any range.
    pub fn confirm_repair(&mut self, confirmation: &RepairConfirmation) -> bool {
        let change = self.changes.get_mut(&confirmation.change);
        let Some(change) = change.filter(|c| c.view_version == confirmation.view_version) else {
            return false;
        };
        let ranges = change.ranges.intersection(&confirmation.open_ranges);
        let has_progressed = ranges != change.ranges;
        change.ranges = ranges;
        if change.ranges.is_empty() {
            self.changes.remove(&confirmation.change);
        }
        has_progressed
    }
}
