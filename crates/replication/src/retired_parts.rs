//! The replicas and shards that a node has handed off, but keeps for a rolling backup.
//!
//! The new holders may have been copied before they received a part, so only this node's copy would have
//! it. A *retired* part has met the conditions for a drop (I8), and this process treats it as absent. A
//! confirmation makes it an ordinary part again, and so does a restart. `tests/drop_model.rs` checks that.

use crate::repair::ReplicaScanner;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{Hash, MemberRole, NodeIndex, NodeList, Set, ShardId};
use hashfold_store::Shard;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// After this time, a node that does not drain repeats the handoff of a retired replica.
const MAX_RETIREMENT_DURATION: Duration = Duration::from_secs(6 * 3600);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Limits the rate at which the records of retired replicas are read.
const COLLECTION_INTERVAL_PER_PART: Duration = Duration::from_millis(10);

/// It may also list parts that were collected or found damaged since.
#[derive(Default)]
pub struct RetiredParts {
    pub replicas: Mutex<Set<Hash>>,
    pub shards: Mutex<Set<ShardId>>,
}

impl RetiredParts {
    pub fn count_parts(&self) -> u64 {
        let replica_count = self.replicas.lock().len();
        (replica_count + self.shards.lock().len()) as u64
    }
}

impl State {
    pub fn is_draining(&self) -> bool {
        let view = self.view.borrow();
        view.find_member(self.local_index).is_some_and(|member| member.role == MemberRole::Draining)
    }

    /// Whether the data that this node has handed off to `holders` must stay on its disk.
    pub async fn must_retire_data(&self, holders: &[NodeIndex]) -> bool {
        self.is_draining() && self.may_backup_need_parts(holders).await
    }

    /// Whether this node has a replica of `hash` that is not retired.
    pub fn has_active_replica(&self, hash: &Hash) -> bool {
        self.store.is_durable(hash) && !self.retired_parts.replicas.lock().contains(hash)
    }

    pub fn is_shard_retired(&self, shard: &Shard) -> bool {
        self.retired_parts.shards.lock().contains(&shard.get_id())
    }

    /// The local shards of `hash` that are not retired.
    pub fn find_active_shards(&self, hash: &Hash) -> Vec<Shard> {
        let mut shards = self.store.find_shards(hash);
        shards.retain(|shard| !self.is_shard_retired(shard));
        shards
    }

    /// Call it before this node confirms a shard of `hash`, and after the check of its mark.
    pub fn reactivate_shards(&self, hash: Hash) {
        for shard in self.store.find_shards(&hash) {
            let was_retired = self.retired_parts.shards.lock().remove(&shard.get_id());
            if was_retired {
                self.stripes.queue.lock().request_check(hash);
            }
        }
    }

    /// Ends the handoff of the marked replicas `hashes`, which `holders` have confirmed.
    pub async fn release_replicas(
        self: &Arc<Self>,
        hashes: Vec<Hash>,
        holders: &[NodeIndex],
    ) -> hashfold_store::Result<()> {
        if self.must_retire_data(holders).await {
            self.retired_parts.replicas.lock().extend(hashes);
            return Ok(());
        }
        self.run_blocking(move |state| state.store.remove_copies(&hashes)).await
    }

    /// Like [`Self::release_replicas`], for the hashes that each list of holders has confirmed. A node that
    /// does not drain retires a replica only if one of its own holders may have been copied.
    pub async fn release_replica_groups(
        self: &Arc<Self>,
        groups: BTreeMap<NodeList, Vec<Hash>>,
    ) -> hashfold_store::Result<()> {
        let holders = Vec::from_iter(BTreeSet::from_iter(groups.keys().flatten().copied()));
        let may_retire = !self.is_draining() && self.stop_check_marker.may_backup_be_running();
        let checks = groups
            .keys()
            .map(|holders| async move { may_retire && self.may_backup_need_parts(holders).await });
        let are_needed = join_all(Vec::from_iter(checks)).await;
        let (mut retired_hashes, mut other_hashes) = (Vec::new(), Vec::new());
        for (hashes, is_needed) in groups.into_values().zip(are_needed) {
            if is_needed { &mut retired_hashes } else { &mut other_hashes }.extend(hashes);
        }
        if !retired_hashes.is_empty() {
            self.retired_parts.replicas.lock().extend(retired_hashes.iter().copied());
            self.tasks.spawn(self.clone().reactivate_replicas_later(retired_hashes));
        }
        self.release_replicas(other_hashes, &holders).await
    }

    /// The next handoff of `hashes` drops them if the backup has ended, or if the disk lacks space.
    /// Until then, this collects the deleted ones, since their records no longer name this node.
    async fn reactivate_replicas_later(self: Arc<Self>, hashes: Vec<Hash>) {
        let deadline = Instant::now() + MAX_RETIREMENT_DURATION;
        let mut collected_at = Instant::now();
        while Instant::now() < deadline && self.has_space_for_surplus_parts() {
            sleep(SPACE_CHECK_INTERVAL).await;
            let part_count = self.retired_parts.count_parts() as u32;
            if collected_at.elapsed() >= COLLECTION_INTERVAL_PER_PART * part_count {
                self.collect_objects(hashes.clone()).await;
                collected_at = Instant::now();
            }
        }
        if !self.is_draining() {
            let mut replicas = self.retired_parts.replicas.lock();
            hashes.iter().for_each(|hash| _ = replicas.remove(hash));
            self.repair.request_object_handoff();
        }
    }

    /// Ends the handoff of the marked shards `ids`, whose blob `holders` have confirmed.
    pub async fn release_shards(
        self: &Arc<Self>,
        ids: Vec<ShardId>,
        holders: &[NodeIndex],
    ) -> hashfold_store::Result<()> {
        if !ids.is_empty() && self.must_retire_data(holders).await {
            self.retired_parts.shards.lock().extend(ids);
            return Ok(());
        }
        self.run_blocking(move |state| ids.iter().try_for_each(|id| state.store.remove_shard(id)))
            .await
    }

    /// Lists the store, since `retired_parts` may count parts that are gone.
    pub async fn are_all_parts_retired(self: &Arc<Self>) -> bool {
        if self.store.get_usage().durable_count > self.retired_parts.count_parts() {
            return false;
        }
        let mut scanner = ReplicaScanner::new();
        while let Some(page) = scanner.read_page(self).await {
            if !page.is_empty() {
                return false;
            }
        }
        let mut shards = self.iterate_shard_pages(Hash::default()).flatten();
        !scanner.has_failed && shards.all(|shard| self.is_shard_retired(&shard))
    }
}
