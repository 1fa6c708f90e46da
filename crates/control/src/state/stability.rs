//! Follows the changes of the members since the last confirmation of the records' placement.

use super::{Membership, State};
use hashfold_model::{ClusterView, Stability};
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
            Arc::make_mut(stability).record_changes(&previous.list_members(), &members);
        }
    }

    pub(super) fn confirm_placement(&mut self, view_version: u64) {
        if view_version == self.membership.version {
            self.stability = Some(Arc::default());
        }
    }
}
