//! Drops the local parts of a blob that its layout does not need (I8).
//!
//! This extends the rule for replicas in `repair/mod.rs`. A node marks its parts, then has a full stripe
//! or three replicas verified, and confirms no part that it has marked. Of all completed drops, take the
//! one marked last: what was verified for it remains. That holds whichever layouts, views and policies
//! the nodes aim for. `tests/drop_model/stripes.rs` checks it.

use super::StripeStatus::{self, Deferred, Misplaced};
use super::messages::ConfirmShard;
use super::{StripeLocation, StripeSurvey};
use crate::objects::ObjectRecord;
use crate::state::{State, log_storage_error};
use hashfold_model::{Hash, Member, NodeIndex, NodeList, ShardId};
use hashfold_store::Shard;
use std::sync::Arc;

/// While it exists, this node confirms none of the shards. One task at a time reconciles a blob.
struct ShardMarks<'a> {
    state: &'a Arc<State>,
    ids: Vec<ShardId>,
}

impl<'a> ShardMarks<'a> {
    fn new(state: &'a Arc<State>, shards: &[Shard]) -> Self {
        let ids = Vec::from_iter(shards.iter().map(Shard::get_id));
        state.stripes.marked_shards.lock().extend(&ids);
        Self { state, ids }
    }

    async fn remove_shards(self, new_holders: &[NodeIndex]) -> bool {
        log_storage_error(self.state.release_shards(self.ids.clone(), new_holders).await).is_some()
    }
}

impl Drop for ShardMarks<'_> {
    fn drop(&mut self) {
        self.state.stripes.marked_shards.lock().retain(|id| !self.ids.contains(id));
    }
}

impl State {
    /// Call it after marking. A writer confirms its shards after it has recorded them, so it meets the
    /// marks, or this shows its record.
    async fn is_record_current(
        self: &Arc<Self>,
        hash: Hash,
        record: Option<&ObjectRecord>,
    ) -> bool {
        let (current, status) = self.search_records(&[hash], |_| false).await.remove(0);
        status.is_ok() && current.as_ref() == record
    }

    /// Drops the local replica, and the local shards that are no part of the stripe at `location`, which
    /// `record` names. The error says why any is left.
    pub(super) async fn drop_parts_outside_stripe(
        self: &Arc<Self>,
        location: &StripeLocation,
        record: &ObjectRecord,
    ) -> Result<(), StripeStatus> {
        let hash = location.stripe.handle.hash;
        let (mut shards, has_replica) =
            (self.find_active_shards(&hash), self.has_active_replica(&hash));
        shards.retain(|shard| {
            shard.stripe.code != location.stripe.code
                || location.holders.get(usize::from(shard.index)) != Some(&self.local_index)
        });
        if shards.is_empty() && !has_replica {
            return Ok(());
        }
        if !self.is_draining() && self.may_backup_need_parts(&location.holders).await {
            return Err(Deferred);
        }
        let (marks, _replica_mark) =
            (ShardMarks::new(self, &shards), self.mark_objects(vec![hash]));
        if !self.is_record_current(hash, Some(record)).await
            || !self.confirm_stripe(location, true).await
        {
            return Err(Misplaced);
        }
        // The write also ensures that the record has all its copies.
        let mut record = record.clone();
        record.placement.clear_holders();
        if self.write_all_record_copies(hash, record).await.is_err() {
            return Err(Misplaced);
        }
        let holders = &location.holders;
        let is_dropped = marks.remove_shards(holders).await
            && (!has_replica
                || log_storage_error(self.release_replicas(vec![hash], holders).await).is_some());
        is_dropped.then_some(()).ok_or(Misplaced)
    }

    /// Drops the local shards once `holders` have verified a full set of replicas. `record` may name a
    /// stripe only if this node drains. The error says why any is left.
    pub(super) async fn drop_replicated_shards(
        self: &Arc<Self>,
        hash: Hash,
        record: &ObjectRecord,
        holders: NodeList,
    ) -> Result<(), StripeStatus> {
        let shards = self.find_active_shards(&hash);
        if shards.is_empty() {
            return Ok(());
        }
        if !self.is_draining() && self.may_backup_need_parts(&holders).await {
            return Err(Deferred);
        }
        let marks = ShardMarks::new(self, &shards);
        if !self.is_record_current(hash, Some(record)).await {
            return Err(Misplaced);
        }
        let position = record.get_replica_position();
        let holders = self.confirm_replicas(&[(record.get_handle(hash), position, holders)]).await;
        let is_dropped = self.are_replicas_sufficient(position, &holders[0])
            && marks.remove_shards(&holders[0]).await;
        is_dropped.then_some(()).ok_or(Misplaced)
    }

    /// Moves the local shards to other nodes, so that this one can drain. It is for a blob of which no
    /// layout can be completed: it has too few shards, or no valid record. Returns whether none is left.
    pub(super) async fn evacuate_shards(
        self: &Arc<Self>,
        hash: Hash,
        record: Option<&ObjectRecord>,
    ) -> bool {
        let shards = self.find_active_shards(&hash);
        let marks = ShardMarks::new(self, &shards);
        let mut new_holders = NodeList::new();
        for shard in &shards {
            let Some(node) = self.copy_shard(*shard).await else { return false };
            new_holders.push(node);
        }
        shards.is_empty()
            || self.is_record_current(hash, record).await && marks.remove_shards(&new_holders).await
    }

    /// Has the nearest node that accepts it verify a copy of the local `shard`, and returns that node.
    async fn copy_shard(
        self: &Arc<Self>,
        shard @ Shard { stripe, index }: Shard,
    ) -> Option<NodeIndex> {
        let survey = StripeSurvey::new(StripeLocation { stripe, holders: NodeList::new() });
        let survey = self.survey_stripe(survey).await;
        let (view, occupied_nodes) = (self.get_view(), survey.list_shard_holders());
        let mut nodes = view.select_nodes(
            stripe.position,
            stripe.code.get_shard_count(),
            Member::can_hold_replicas,
        );
        nodes.retain(|node| *node != self.local_index);
        nodes.sort_by_key(|node| occupied_nodes.contains(node));
        for node in nodes {
            let request = ConfirmShard { id: shard.get_id(), reads_shard: true };
            if !self.write_shards(&survey, vec![(index, node)]).await?.is_empty() {
                return self.call(node, request, stripe.get_shard_bytes()).await.map(|()| node);
            }
        }
        None
    }
}
