//! Whether the cluster's failures exceed what the replicas of a record or an object tolerate.

use super::Storage;
use hashfold_model::{Hash, Member, REPLICA_COUNT, TenantId};

impl Storage {
    pub(crate) fn may_have_lost_replicas(&self) -> bool {
        self.has_three_nodes_down() || self.has_losses()
    }

    /// Whether an object that had its full redundancy in the view `view_version` may be unreadable.
    /// A stripe is lost without any segment, and its holders count even after their confirmed repair.
    pub(crate) fn may_have_lost_objects_since(&self, view_version: u64) -> bool {
        let view = self.get_view();
        let down_count = view.members().iter().filter(|member| !member.is_up).count();
        view.version() != view_version
            && (self.control.get_placement_log_index() > view_version
                || down_count >= REPLICA_COUNT
                || self.has_losses())
    }

    fn has_losses(&self) -> bool {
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

    /// Returns a predicate that tells whether `tenant` may have an upload of which no reachable record
    /// knows, and that neither a removal nor the operator has given up. `None` stands for any hash.
    pub(crate) fn create_hidden_upload_predicate(
        &self,
        tenant: TenantId,
    ) -> impl Fn(Option<Hash>) -> bool {
        let losses = self.maintenance.find_losses().filter(|_| !self.has_three_nodes_down());
        move |hash| {
            let may_lack_record = losses.as_ref().is_none_or(|losses| match hash {
                Some(hash) => {
                    let position = hash.get_prefix();
                    losses.is_unacknowledged(position) || losses.is_unreachable(position)
                }
                None => {
                    losses.count_unacknowledged_segments() + losses.count_unreachable_segments() > 0
                }
            });
            may_lack_record && !hash.is_some_and(|h| self.control.has_final_tombstone(tenant, h))
        }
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
