//! Members, and the Raft configuration that follows from them.
//!
//! A Raft ID names one disk: a node that loses its disk returns as a learner with the next
//! incarnation, while its predecessor stays a (silent) voter until a transition swaps the two.

use crate::entry::{Applicant, Transition};
use crate::{NodeDescriptor, Rejection};
use hashfold_model::{
    DiskId, MIN_PRODUCTION_NODE_COUNT, Member, MemberRole, NodeIndex, REPLICA_COUNT,
};
use hashfold_transport::FencingToken;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// In [`Membership::removed`], marks a member of the cluster whose backup founded this one.
pub(super) const BACKUP_MEMBER_NONCE: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The last entry that changed any field.
    pub version: u64,
    pub members: BTreeMap<NodeIndex, MemberState>,
    /// The last incarnation and disk nonce at each index whose member was removed.
    pub removed: BTreeMap<NodeIndex, (u32, u64)>,
    /// `Some` in a joint configuration.
    pub transition: Option<Transition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    pub incarnation: u32,
    /// Each change of the address raises it, and so fences the directory at the earlier one.
    pub move_count: u32,
    pub disk_nonce: u64,
    /// The incarnation that holds this index's vote: the current one, a predecessor, or none.
    pub voting_incarnation: Option<u32>,
    pub descriptor: NodeDescriptor,
    pub is_up: bool,
    pub is_suspect: bool,
    pub is_draining: bool,
    /// Each of these two implies `is_draining`.
    pub is_drained: bool,
    pub is_leaving: bool,
}

/// Each list is sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    pub voters: Vec<DiskId>,
    /// The previous voters while the configuration is joint, and otherwise empty.
    pub outgoing_voters: Vec<DiskId>,
    pub learners: Vec<DiskId>,
}

impl MemberState {
    fn new(applicant: Applicant, incarnation: u32) -> Self {
        Self {
            incarnation,
            move_count: 0,
            disk_nonce: applicant.disk_nonce,
            voting_incarnation: None,
            descriptor: applicant.descriptor,
            is_up: false,
            is_suspect: false,
            is_draining: false,
            is_drained: false,
            is_leaving: false,
        }
    }

    pub fn get_fencing_token(&self) -> FencingToken {
        FencingToken { incarnation: self.incarnation, move_count: self.move_count }
    }

    /// False for a member that was absent from a restore, until a node joins at its index.
    pub fn has_machine(&self) -> bool {
        !self.descriptor.address.is_empty()
    }

    pub fn is_learner(&self) -> bool {
        self.voting_incarnation != Some(self.incarnation)
    }

    fn get_role(&self) -> MemberRole {
        if self.is_learner() { MemberRole::Learner } else { self.get_promoted_role() }
    }

    fn get_promoted_role(&self) -> MemberRole {
        if self.is_draining { MemberRole::Draining } else { MemberRole::Voter }
    }

    pub(super) fn is_executor(&self) -> bool {
        self.get_promoted_role().is_executor(self.descriptor.slot_count, self.is_suspect)
    }
}

impl Membership {
    pub(super) fn new(version: u64, founders: Vec<Applicant>) -> Self {
        let members = founders.into_iter().map(|founder| {
            let (index, member) = (founder.index, MemberState::new(founder, 0));
            (index, MemberState { voting_incarnation: Some(0), is_up: true, ..member })
        });
        Self { version, members: members.collect(), ..Self::default() }
    }

    pub fn list_members(&self) -> Vec<Member> {
        let members = self.members.iter().map(|(&index, member)| {
            let NodeDescriptor { address, endpoint, slot_count, failure_domain } =
                member.descriptor.clone();
            Member {
                index,
                incarnation: member.incarnation,
                address,
                endpoint,
                slot_count,
                failure_domain,
                role: member.get_role(),
                is_up: member.is_up,
                is_suspect: member.is_suspect,
            }
        });
        members.collect()
    }

    /// The voters before any transition in progress.
    pub fn list_voters(&self) -> Vec<DiskId> {
        self.list_voters_after(&Transition::default())
    }

    pub fn list_voters_after(&self, transition: &Transition) -> Vec<DiskId> {
        let voters = self.members.iter().filter_map(|(index, member)| {
            if transition.removed.binary_search(index).is_ok() {
                None
            } else if transition.promoted.binary_search(index).is_ok() {
                Some((*index, member.incarnation))
            } else {
                Some((*index, member.voting_incarnation?))
            }
        });
        voters.collect()
    }

    /// The transition in progress, or else every change that waits for one.
    pub fn get_pending_transition(&self) -> Transition {
        self.transition.clone().unwrap_or_else(|| {
            let mut transition = Transition::default();
            for (&index, member) in &self.members {
                if member.is_leaving {
                    let holds_replicas = member.is_up && !member.is_drained && !member.is_learner();
                    transition.removed.extend((!holds_replicas).then_some(index));
                } else if member.is_learner() && member.is_up {
                    transition.promoted.push(index);
                }
            }
            transition
        })
    }

    pub fn get_configuration(&self) -> Configuration {
        let transition = self.transition.clone().unwrap_or_default();
        let learners = self.members.iter().filter(|(index, member)| {
            member.is_learner()
                && transition.promoted.binary_search(index).is_err()
                && transition.removed.binary_search(index).is_err()
        });
        Configuration {
            voters: self.list_voters_after(&transition),
            outgoing_voters: self.transition.iter().flat_map(|_| self.list_voters()).collect(),
            learners: learners.map(|(index, member)| (*index, member.incarnation)).collect(),
        }
    }

    /// Whether `disk` is the current incarnation of a member that is up.
    pub fn is_disk_up(&self, (index, incarnation): DiskId) -> bool {
        let member = self.members.get(&index);
        member.is_some_and(|member| member.incarnation == incarnation && member.is_up)
    }

    /// Whether `disk` was replaced or removed.
    pub fn is_retired(&self, (index, incarnation): DiskId) -> bool {
        match self.members.get(&index) {
            Some(member) => incarnation < member.incarnation,
            None => self.removed.get(&index).is_some_and(|(last, _)| incarnation <= *last),
        }
    }

    pub fn was_removed_by_operator(&self, index: NodeIndex) -> bool {
        self.removed.get(&index).is_some_and(|(_, nonce)| *nonce != BACKUP_MEMBER_NONCE)
    }

    /// Whether the directory with `token` was replaced, removed, or moved away from.
    pub fn is_fenced(&self, index: NodeIndex, token: FencingToken) -> bool {
        self.is_retired((index, token.incarnation))
            || self.members.get(&index).is_some_and(|member| token < member.get_fencing_token())
    }

    pub(super) fn update_descriptor(
        &mut self,
        (index, incarnation): DiskId,
        move_count: u32,
        descriptor: NodeDescriptor,
    ) -> Result<(), Rejection> {
        let member = (self.members.get_mut(&index))
            .filter(|member| member.get_fencing_token() == FencingToken { incarnation, move_count })
            .ok_or(Rejection::StaleMembership)?;
        member.move_count += u32::from(member.descriptor.address != descriptor.address);
        member.descriptor = descriptor;
        Ok(())
    }

    /// The incarnation that the applicant's disk was given, if it is the latest at its index.
    pub fn find_incarnation(&self, applicant: &Applicant) -> Option<u32> {
        let (incarnation, disk_nonce) = match self.members.get(&applicant.index) {
            Some(member) => (member.incarnation, member.disk_nonce),
            None => *self.removed.get(&applicant.index)?,
        };
        (disk_nonce == applicant.disk_nonce).then_some(incarnation)
    }

    pub(super) fn set_liveness(&mut self, down: &[NodeIndex], up: &[NodeIndex]) {
        for (nodes, is_up) in [(down, false), (up, true)] {
            for node in nodes {
                self.members.entry(*node).and_modify(|member| member.is_up = is_up);
            }
        }
    }

    pub(super) fn admit_learners(&mut self, applicants: Vec<Applicant>) {
        for applicant in applicants {
            if self.transition.is_some() || self.find_incarnation(&applicant).is_some() {
                continue;
            }
            let index = applicant.index;
            if let Some(member) = self.members.get_mut(&index) {
                member.incarnation += 1;
                member.disk_nonce = applicant.disk_nonce;
                member.descriptor = applicant.descriptor;
                member.is_up = false;
            } else {
                let incarnation = self.removed.remove(&index).map_or(0, |(last, _)| last + 1);
                self.members.insert(index, MemberState::new(applicant, incarnation));
            }
        }
    }

    pub(super) fn end_transition(&mut self) {
        let Some(transition) = self.transition.take() else { return };
        for index in transition.promoted {
            let member = self.members.entry(index);
            member.and_modify(|member| member.voting_incarnation = Some(member.incarnation));
        }
        for index in transition.removed {
            if let Some(member) = self.members.remove(&index) {
                self.removed.insert(index, (member.incarnation, member.disk_nonce));
            }
        }
    }

    /// Rejects a drain of `node` that could never end, and would block the other drains too. Drained
    /// members that stay must also be no majority, which could execute no step.
    pub(super) fn check_remaining_holders(
        &self,
        node: NodeIndex,
        is_leaving: bool,
    ) -> Result<(), Rejection> {
        let member_count = self.members.len();
        let min_count = REPLICA_COUNT.max(if is_leaving { 0 } else { member_count.div_ceil(2) });
        if self.members.get(&node).is_some_and(|member| !member.is_draining)
            && member_count >= MIN_PRODUCTION_NODE_COUNT
            && self.members.values().filter(|member| !member.is_draining).count() <= min_count
        {
            return Err(Rejection::InvalidCommand(format!(
                "without node {node}, fewer than {min_count} nodes would remain for replicas and \
                 steps; first add a node, or finish the removal of a draining one"
            )));
        }
        Ok(())
    }

    /// Rejects a removal after which the drained members that stay would be a majority.
    pub(super) fn check_drained_minority(&self, node: NodeIndex) -> Result<(), Rejection> {
        let staying = self.members.iter().filter(|(index, m)| **index != node && !m.is_leaving);
        let drained_count = staying.clone().filter(|(_, member)| member.is_draining).count();
        let staying_count = staying.count();
        if self.members.get(&node).is_some_and(|member| !member.is_draining)
            && staying_count >= MIN_PRODUCTION_NODE_COUNT
            && drained_count > staying_count / 2
        {
            return Err(Rejection::InvalidCommand(format!(
                "without node {node}, {drained_count} of {staying_count} nodes would be drained, \
                 and so a majority could execute no step; first remove a drained node"
            )));
        }
        Ok(())
    }

    /// Rejects a drain of the last member that can execute steps, which no command undoes.
    pub(super) fn check_remaining_executors(&self, node: NodeIndex) -> Result<(), Rejection> {
        let executors = self.members.iter().filter(|(_, member)| member.is_executor());
        if executors.map(|(index, _)| *index).eq([node]) {
            return Err(Rejection::InvalidCommand(format!(
                "only node {node} can execute the steps of unfinished jobs; first add a node \
                 with slots, or wait for the jobs"
            )));
        }
        Ok(())
    }

    pub(super) fn drain_member(
        &mut self,
        node: NodeIndex,
        is_leaving: bool,
    ) -> Result<(), Rejection> {
        if self.removed.contains_key(&node) {
            return Ok(());
        }
        let has_other_voter = (self.members.iter())
            .any(|(index, member)| *index != node && member.get_role() == MemberRole::Voter);
        let member = self.members.get_mut(&node).ok_or(Rejection::UnknownNode(node))?;
        if !has_other_voter {
            let reason = format!("node {node} is the last voter that is not draining");
            return Err(Rejection::InvalidCommand(reason));
        }
        member.is_draining = true;
        member.is_leaving |= is_leaving;
        Ok(())
    }
}
