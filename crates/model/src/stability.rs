//! Which members have changed since every record was last known to be on its holders.
//!
//! The control log replicates this, so neither a restart nor a timeout can forget a change.

use crate::{Member, MemberRole, NodeIndex};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A member is *stable* if it has not changed since the last confirmation of the placement. A stable
/// holder has taken writes in every view since then. A stable member that is down has taken none,
/// and has no record that three other nodes lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stability {
    changed_nodes: BTreeSet<NodeIndex>,
    /// The indexes whose disk was replaced, or removed without a handoff, and may have had records.
    lost_nodes: BTreeSet<NodeIndex>,
}

impl Stability {
    pub fn new(changed_nodes: BTreeSet<NodeIndex>, lost_nodes: BTreeSet<NodeIndex>) -> Self {
        Self { changed_nodes, lost_nodes }
    }

    /// For members with an unknown history. `removed_nodes` are all former members.
    pub fn create_unconfirmed(
        members: &[Member],
        removed_nodes: impl Iterator<Item = NodeIndex>,
    ) -> Self {
        let replacements = members.iter().filter(|member| member.incarnation > 0);
        Self {
            changed_nodes: members.iter().map(|member| member.index).collect(),
            lost_nodes: replacements.map(|member| member.index).chain(removed_nodes).collect(),
        }
    }

    /// Whether nothing has changed since the last confirmation.
    pub fn is_confirmed(&self) -> bool {
        self.changed_nodes.is_empty() && self.lost_nodes.is_empty()
    }

    pub fn is_stable(&self, node: NodeIndex) -> bool {
        !self.changed_nodes.contains(&node)
    }

    pub fn has_lost_disk(&self, node: NodeIndex) -> bool {
        self.lost_nodes.contains(&node)
    }

    pub fn iterate_lost_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.lost_nodes.iter().copied()
    }

    /// Whether `member` may have acknowledged a write that is not repaired since.
    pub fn may_have_records(&self, member: &Member) -> bool {
        match member.role {
            MemberRole::Learner => self.has_lost_disk(member.index),
            _ => member.is_up || !self.is_stable(member.index),
        }
    }

    /// Forgets the loss of the disks that `is_repaired` selects.
    pub fn remove_lost_nodes(&mut self, is_repaired: impl Fn(NodeIndex) -> bool) {
        self.lost_nodes.retain(|node| !is_repaired(*node));
    }

    /// Both lists are sorted by index. `has_handed_off` is asked about each removed member.
    pub fn record_changes(
        &mut self,
        previous: &[Member],
        current: &[Member],
        has_handed_off: impl Fn(NodeIndex) -> bool,
    ) {
        let find_offset = |members: &[Member], node: NodeIndex| {
            members.binary_search_by_key(&node, |member| member.index).ok()
        };
        for old in previous {
            let new = find_offset(current, old.index).map(|offset| &current[offset]);
            let is_disk_lost = match new {
                Some(new) => new.incarnation != old.incarnation,
                None => !has_handed_off(old.index),
            };
            if is_disk_lost && self.may_have_records(old) {
                self.lost_nodes.insert(old.index);
            }
            let is_changed = new.is_some_and(|new| {
                (old.is_up || new.is_up)
                    && (old.is_up, old.role, old.incarnation, &old.failure_domain)
                        != (new.is_up, new.role, new.incarnation, &new.failure_domain)
            });
            self.changed_nodes.extend(is_changed.then_some(old.index));
        }
        let added = current.iter().filter(|member| find_offset(previous, member.index).is_none());
        self.changed_nodes.extend(added.map(|member| member.index));
    }
}
