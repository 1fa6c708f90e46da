//! Follows the changes of the members since the last confirmation of the records' placement.

use super::{Membership, State};
use crate::Control;
use hashfold_model::{ClusterView, NodeIndex, Stability};
use std::sync::Arc;

impl State {
    pub fn create_view(&self) -> ClusterView {
        let members = self.membership.list_members();
        let stability = match &self.stability {
            Some(stability) => Stability::clone(stability),
            None => {
                Stability::create_unconfirmed(&members, self.membership.removed.keys().copied())
            }
        };
        ClusterView::new(self.membership.version, members).with_stability(stability)
    }

    pub(super) fn record_member_changes(&mut self, previous: &Membership) {
        if let Some(stability) = &mut self.stability {
            let members = self.membership.list_members();
            let has_handed_off =
                |node| self.drains.get(&node).is_some_and(|drain| drain.has_handed_off);
            Arc::make_mut(stability).record_changes(
                &previous.list_members(),
                &members,
                has_handed_off,
            );
        }
    }

    pub(super) fn initialize_stability(&mut self, view_version: u64, repaired_nodes: &[NodeIndex]) {
        if self.stability.is_none() && view_version == self.membership.version {
            let mut stability = self.create_view().stability().clone();
            stability.remove_lost_nodes(|node| repaired_nodes.contains(&node));
            self.stability = Some(Arc::new(stability));
        }
    }

    pub(super) fn confirm_placement(&mut self, view_version: u64) {
        if view_version == self.membership.version {
            self.stability = Some(Arc::default());
        }
    }
}

impl Control {
    /// False in an upgraded cluster until `InitializeStability` or `ConfirmPlacement`.
    pub fn is_stability_initialized(&self) -> bool {
        self.shared.state.borrow().stability.is_some()
    }
}
