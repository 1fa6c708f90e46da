//! The evidence that nothing depends on a draining member, without which it is not removed.
//!
//! A draining member still takes the writes for which no other node is left. Before the first of
//! them it clears its mark. That starts a new generation, and so also voids a mark that is delayed.

use super::{Membership, State};
use crate::{Control, Rejection};
use hashfold_model::{DiskId, NodeIndex};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainState {
    pub generation: u64,
    /// Unlike `is_drained`, it is never set by entries before format 4, whose marks could be outdated.
    pub is_marked: bool,
    /// The member has set the mark itself, so it is empty even if it is down.
    pub has_handed_off: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipCommand {
    /// Rejected unless the member's drain has `generation`. Guards a `MarkDrained` in its batch.
    ExpectDrainGeneration { node: NodeIndex, generation: u64 },
    /// Rejected unless `disk` is a member whose removal has not begun.
    ClearDrained { disk: DiskId },
    /// Rejected if [`Control::get_placement_log_index`] has passed `log_index`. Guards its batch.
    ExpectPlacement { log_index: u64 },
    /// Rejected if the member at the index of `disk` has another incarnation. Guards its batch.
    ExpectDisk { disk: DiskId },
}

impl Membership {
    fn is_being_removed(&self, node: NodeIndex) -> bool {
        self.transition.as_ref().is_some_and(|transition| transition.removed.contains(&node))
    }
}

impl State {
    fn get_drain_state(&self, node: NodeIndex) -> DrainState {
        self.drains.get(&node).copied().unwrap_or_default()
    }

    /// A learner has acknowledged nothing.
    pub(super) fn is_removable(&self, node: NodeIndex) -> bool {
        let member = self.membership.members.get(&node);
        member.is_some_and(|member| member.is_learner() || self.get_drain_state(node).is_marked)
    }

    pub(super) fn mark_drained(&mut self, node: NodeIndex, proposer: NodeIndex) {
        if self.membership.members[&node].is_draining {
            let drain = Arc::make_mut(&mut self.drains).entry(node).or_default();
            drain.is_marked = true;
            drain.has_handed_off |= proposer == node;
        }
    }

    pub(super) fn clear_drained(&mut self, node: NodeIndex) {
        let drain = Arc::make_mut(&mut self.drains).entry(node).or_default();
        *drain = DrainState { generation: drain.generation + 1, ..DrainState::default() };
        if self.membership.members[&node].is_drained {
            self.edit_membership().members.entry(node).and_modify(|m| m.is_drained = false);
        }
    }

    /// A mark says nothing about a new disk, nor about a member that was down and is back.
    pub(super) fn clear_outdated_drain_marks(&mut self, previous: &Membership) {
        let membership = self.membership.clone();
        for (&node, member) in &membership.members {
            let has_changed = previous.members.get(&node).is_none_or(|old| {
                old.incarnation != member.incarnation || member.is_up && !old.is_up
            });
            let has_drained = member.is_draining || self.drains.contains_key(&node);
            if has_changed && has_drained && !membership.is_being_removed(node) {
                self.clear_drained(node);
            }
        }
    }

    pub(super) fn apply_membership_command(
        &mut self,
        command: MembershipCommand,
    ) -> Result<(), Rejection> {
        let is_current = match command {
            MembershipCommand::ExpectDrainGeneration { node, generation } => {
                self.get_drain_state(node).generation == generation
            }
            MembershipCommand::ClearDrained { disk: (node, incarnation) } => {
                let member = self.membership.members.get(&node);
                let may_clear = member.is_some_and(|member| member.incarnation == incarnation)
                    && !self.membership.is_being_removed(node);
                if may_clear {
                    self.clear_drained(node);
                }
                may_clear
            }
            MembershipCommand::ExpectDisk { disk: (node, incarnation) } => {
                self.membership.members.get(&node).is_none_or(|m| m.incarnation == incarnation)
            }
            MembershipCommand::ExpectPlacement { log_index } => {
                self.placement_log_index <= log_index
            }
        };
        is_current.then_some(()).ok_or(Rejection::StaleMembership)
    }
}

impl Control {
    /// `None` unless `disk` is the current disk of a member.
    pub fn find_drain_state(&self, (node, incarnation): DiskId) -> Option<DrainState> {
        let state = self.shared.state.borrow();
        let is_current = state.membership.members.get(&node)?.incarnation == incarnation;
        is_current.then(|| state.get_drain_state(node))
    }

    /// The members that are down and await their removal, with the generations of their drains.
    pub fn list_blocked_removals(&self) -> Vec<(NodeIndex, u64)> {
        let state = self.shared.state.borrow();
        let members = state.membership.members.iter();
        let blocked = members.filter(|(node, member)| {
            member.is_leaving && !member.is_up && !state.is_removable(**node)
        });
        blocked.map(|(node, _)| (*node, state.get_drain_state(*node).generation)).collect()
    }
}
