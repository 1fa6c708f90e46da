//! Opens a change for each change of a member, and closes it as its repair is confirmed.

use super::{CommandError, LossRegistry, Membership, State, Transaction};
use crate::{Control, entry::Entry, record::Records};
use hashfold_model::{ClusterView, DiskId, HashRange, RepairConfirmation};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfirmedRepair {
    pub confirmation: RepairConfirmation,
    /// The segments in the confirmed ranges that had lost all their holders. The open changes no
    /// longer show that afterwards, so the loss registry does.
    pub lost_segments: Vec<HashRange>,
}

impl State {
    pub fn create_view(&self) -> ClusterView {
        let convert = || Arc::new(self.convert_earlier_stability(&LossRegistry::default()));
        let view = ClusterView::new(self.membership.version, self.membership.list_members());
        view.with_stability(self.stability.clone().unwrap_or_else(convert))
    }

    /// Precedes `entry`. No later entry changes the registry's disks, so the table may be ahead.
    pub(super) fn upgrade_stability(
        &mut self,
        entry: &Entry,
        records: &impl Records,
    ) -> hashfold_store::Result<()> {
        // An empty entry has no format.
        if self.stability.is_none() && entry.get_format_version() >= 6 && !entry.data.is_empty() {
            // Nodes schedule the repairs of a new view.
            self.edit_membership();
            let stability = self.convert_earlier_stability(&LossRegistry::read(records)?);
            (self.stability, self.earlier_stability) = (Some(Arc::new(stability)), None);
        }
        Ok(())
    }

    pub(super) fn record_damage(&mut self, disk: DiskId) {
        let members = self.membership.list_members();
        let member = members.iter().find(|member| (member.index, member.incarnation) == disk);
        if let Some((member, stability)) = member.zip(self.stability.as_mut()) {
            Arc::make_mut(stability).record_disk_loss(self.position.index, member);
            // Nodes schedule the repairs of a new view.
            self.edit_membership();
        }
    }

    pub(super) fn record_member_changes(&mut self, previous: &Membership, format_version: u8) {
        let Some(stability) = &mut self.stability else {
            return self.record_earlier_changes(previous);
        };
        let has_handed_off = |node| self.drains.get(&node).is_some_and(|d| d.has_handed_off);
        let mut previous_members = previous.list_members();
        // An empty member's failure needs no repair, and it must not become a candidate that is silent.
        for old in previous_members.iter_mut().filter(|_| format_version >= 7) {
            let is_down = self.membership.members.get(&old.index).is_some_and(|new| !new.is_up);
            old.is_up &= !(is_down && has_handed_off(old.index));
        }
        Arc::make_mut(stability).record_changes(
            self.membership.version,
            &previous_members,
            &self.membership.list_members(),
            has_handed_off,
        );
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn confirm_repairs(
        &mut self,
        repairs: Vec<ConfirmedRepair>,
    ) -> Result<(), CommandError> {
        let Some(stability) = self.state.stability.as_mut().map(Arc::make_mut) else {
            return Ok(());
        };
        let applied = repairs.into_iter().filter(|r| stability.confirm_repair(&r.confirmation));
        let lost_segments = Vec::from_iter(applied.flat_map(|repair| repair.lost_segments));
        if !lost_segments.is_empty() {
            let view_version = self.state.membership.version;
            let edit =
                |registry: &mut LossRegistry| registry.add_losses(view_version, lost_segments);
            self.state.edit_loss_registry(self.records, edit)?;
        }
        Ok(())
    }
}

impl Control {
    /// False after an upgrade until the next entry, before which the view may lack a lost disk.
    pub fn is_stability_initialized(&self) -> bool {
        self.shared.state.borrow().stability.is_some()
    }
}
