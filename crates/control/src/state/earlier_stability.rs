//! How entries before format 6 follow the members: with one confirmation for the whole ring, and a
//! registry of the disks that held replicas then. The first later entry converts both.

use super::{HolderDisk, LossRegistry, Membership, State};
use hashfold_model::{
    ChangeId, HashRangeSet, Map, MemberHistory, MemberRole, NodeIndex, Stability,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierStability {
    /// The members that have changed since the last `ConfirmPlacement`.
    pub changed_nodes: BTreeSet<NodeIndex>,
    /// The indexes whose disk was replaced, or removed without a handoff, and may have had records.
    pub lost_nodes: BTreeSet<NodeIndex>,
}

impl State {
    /// If the history is unknown, every member may have changed.
    fn get_earlier_stability(&self) -> EarlierStability {
        let Membership { members, removed, .. } = &*self.membership;
        let replacements = members.iter().filter(|(_, member)| member.incarnation > 0);
        self.earlier_stability.as_deref().cloned().unwrap_or_else(|| EarlierStability {
            changed_nodes: members.keys().copied().collect(),
            lost_nodes: replacements.map(|(node, _)| node).chain(removed.keys()).copied().collect(),
        })
    }

    pub(super) fn record_earlier_changes(&mut self, previous: &Membership) {
        let Some(stability) = self.earlier_stability.as_mut().map(Arc::make_mut) else { return };
        let members =
            Map::from_iter(self.membership.list_members().into_iter().map(|m| (m.index, m)));
        for old in previous.list_members() {
            let (node, new) = (old.index, members.get(&old.index));
            let is_disk_lost = match new {
                Some(new) => new.incarnation != old.incarnation,
                None => !self.drains.get(&node).is_some_and(|drain| drain.has_handed_off),
            };
            let had_records = old.role != MemberRole::Learner
                && (old.is_up || stability.changed_nodes.contains(&node));
            stability.lost_nodes.extend((is_disk_lost && had_records).then_some(node));
            let is_changed = new.is_some_and(|new| {
                (old.is_up || new.is_up)
                    && (old.is_up, old.role, old.incarnation, &old.failure_domain)
                        != (new.is_up, new.role, new.incarnation, &new.failure_domain)
            });
            stability.changed_nodes.extend(is_changed.then_some(node));
        }
        stability
            .changed_nodes
            .extend(members.keys().filter(|n| !previous.members.contains_key(n)));
    }

    pub(super) fn initialize_stability(&mut self, view_version: u64, repaired_nodes: &[NodeIndex]) {
        if self.earlier_stability.is_none() && view_version == self.membership.version {
            let mut stability = self.get_earlier_stability();
            stability.lost_nodes.retain(|node| !repaired_nodes.contains(node));
            self.earlier_stability = Some(Arc::new(stability));
        }
    }

    pub(super) fn confirm_placement(&mut self, view_version: u64) {
        if view_version == self.membership.version {
            self.earlier_stability = Some(Arc::default());
        }
    }

    /// Opens, in the whole ring, each change that the earlier entries or their `registry` show.
    pub(super) fn convert_earlier_stability(&self, registry: &LossRegistry) -> Stability {
        let EarlierStability { changed_nodes, lost_nodes } = self.get_earlier_stability();
        let (mut stability, ring) = (Stability::default(), HashRangeSet::create_full());
        let mut open_change = |id, history| {
            stability.open_change(id, self.membership.version, &ring, history);
        };
        let is_listed = |disks: &[HolderDisk], node| disks.iter().any(|disk| disk.index == node);
        let members = self.membership.list_members();
        for member in members.iter().filter(|member| changed_nodes.contains(&member.index)) {
            let was_repaired_holder = match registry.holders.is_empty() {
                true => member.role == MemberRole::Voter,
                false => is_listed(&registry.holders, member.index),
            };
            let mut history = MemberHistory::from(member);
            history.was_holder |=
                was_repaired_holder || is_listed(&registry.added_holders, member.index);
            history.was_bypassed |= !was_repaired_holder;
            open_change(ChangeId::Placement(member.index), history);
        }
        // Only the registry's disks count toward a reported loss.
        for disk in registry.iterate_disks() {
            let member = self.membership.members.get(&disk.index);
            if member.is_none_or(|member| member.incarnation != disk.incarnation) {
                let first_domain = disk.failure_domain.clone();
                let history =
                    MemberHistory { first_domain, was_holder: true, ..Default::default() };
                open_change(ChangeId::DiskLoss(disk.index), history);
            }
        }
        // Before the first confirmation, only the registry shows which losses are repaired.
        let trusts_registry = self.earlier_stability.is_none() && !registry.holders.is_empty();
        for node in lost_nodes.into_iter().filter(|_| !trusts_registry) {
            open_change(ChangeId::DiskLoss(node), MemberHistory::default());
        }
        if members.iter().any(|member| !member.failure_domain.is_empty()) {
            open_change(ChangeId::DomainSpread, MemberHistory::default());
        }
        stability
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeDescriptor, entry::Applicant};

    /// Nodes 0 and 6 were replaced and removed before the last repair, nodes 1 and 5 after it, and
    /// node 4 has joined since.
    fn create_earlier_state(failure_domain: &str) -> (State, LossRegistry) {
        let descriptor = NodeDescriptor {
            address: String::new(),
            endpoint: String::new(),
            slot_count: 1,
            failure_domain: failure_domain.into(),
        };
        let create_founder =
            |index| Applicant { index, disk_nonce: 0, descriptor: descriptor.clone() };
        let mut membership = Membership::new(9, (0..6).map(create_founder).collect());
        membership.members.get_mut(&0).unwrap().incarnation = 1;
        let mut holders = Vec::from_iter(membership.list_members().iter().map(HolderDisk::from));
        let added_holders = vec![holders.remove(4)];
        membership.members.get_mut(&1).unwrap().incarnation = 1;
        membership.members.remove(&5);
        membership.removed.extend([(5, (0, 0)), (6, (0, 0))]);
        let state = State { membership: Arc::new(membership), ..State::default() };
        (state, LossRegistry { view_version: 1, holders, added_holders, ..LossRegistry::default() })
    }

    #[test]
    fn only_the_disks_that_the_earlier_registry_shows_as_unrepaired_count_toward_a_loss() {
        let (state, registry) = create_earlier_state("");
        let stability = state.convert_earlier_stability(&registry);
        let get_history = |id| stability.find_change(id).unwrap().history.clone();
        assert!(stability.iterate_lost_nodes().eq([1, 5]));
        assert!([1, 5].into_iter().all(|node| get_history(ChangeId::DiskLoss(node)).was_holder));
        assert_eq!([3, 4].map(|n| get_history(ChangeId::Placement(n)).was_bypassed), [false, true]);
        let stability = state.convert_earlier_stability(&LossRegistry::default());
        assert!(stability.iterate_lost_nodes().eq([0, 1, 5, 6]));
    }

    #[test]
    fn an_upgrade_is_an_open_change_if_the_cluster_has_failure_domains() {
        for failure_domain in ["", "rack"] {
            let (state, registry) = create_earlier_state(failure_domain);
            let stability = state.convert_earlier_stability(&registry);
            assert_eq!(
                stability.find_change(ChangeId::DomainSpread).is_none(),
                failure_domain.is_empty()
            );
        }
    }
}
