//! Whether the cluster's failures exceed what the replicas of a record or an object tolerate.

use super::Storage;
use hashfold_model::{Hash, Member, REPLICA_COUNT};

impl Storage {
    pub(crate) fn may_have_lost_replicas(&self) -> bool {
        self.has_three_nodes_down() || self.has_losses()
    }

    pub(crate) fn has_losses(&self) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.has_any())
    }

    /// Whether each usual holder of the record of `key` is down, or lost and not yet repaired.
    pub(crate) fn is_segment_unreachable(&self, key: &Hash) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.is_unreachable(key.get_prefix()))
    }

    /// A node whose data is repaired does not count.
    pub(crate) fn has_three_nodes_down(&self) -> bool {
        let view = self.get_view();
        // This node counts too if it is marked down, since others then pass over its replicas.
        let is_lost = |member: &&Member| !member.is_up || !self.is_reachable(&view, member.index);
        let members =
            view.members().iter().filter(|member| member.is_up || !view.is_stable(member.index));
        members.filter(is_lost).count() >= REPLICA_COUNT
    }

    /// Whether all holders of the record of `key` were lost at some time.
    pub(crate) fn was_record_lost(&self, key: &Hash) -> bool {
        self.maintenance.find_losses().is_some_and(|losses| losses.was_lost(key.get_prefix()))
    }

    /// Like [`Self::was_record_lost`], but also true before the repair ends, and while the losses are
    /// unknown.
    pub(crate) fn may_have_lost_record(&self, key: &Hash) -> bool {
        let (losses, position) = (self.maintenance.find_losses(), key.get_prefix());
        losses.is_none_or(|losses| losses.was_lost(position) || losses.is_newly_lost(position))
    }
}
