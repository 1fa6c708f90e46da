//! Queues the blobs of which this node's own parts may be damaged, misplaced or in the wrong layout.
//!
//! The failure of another holder is noticed by the holders of the blob's record (`repair/missing.rs`).

use super::reconciliation::is_exposed;
use super::{StripeLocation, StripeStatus};
use crate::objects::ObjectRecord;
use crate::repair::{Pacer, ReplicaScanner};
use crate::state::State;
use hashfold_model::{
    ClusterView, Hash, Kind, Layout, Map, Member, NodeIndex, NodeList, StoragePolicy, Stripe,
};
use hashfold_store::Shard;
use std::sync::atomic::Ordering::SeqCst;
use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const PAGE_SHARD_COUNT: usize = 4096;
/// What listing one shard or replica counts toward the rate limit.
const LISTING_COST_BYTES: u64 = 64;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A record usually follows its shards within this time.
const NEW_SHARD_DELAY: Duration = Duration::from_secs(10);

/// Whether `policy` may convert a blob of `size_bytes` to `layout`. Only its record can tell.
fn may_convert_to(policy: &StoragePolicy, size_bytes: u64, layout: Layout) -> bool {
    let layouts = [true, false].map(|is_upload| policy.select_layout(size_bytes, is_upload));
    policy.converts_existing && layouts.contains(&layout)
}

impl State {
    /// Lists the local shards from the hash `start` on. A page has all shards of its blobs.
    pub fn iterate_shard_pages(&self, start: Hash) -> impl Iterator<Item = Vec<Shard>> {
        let mut next_hash = Some(start);
        std::iter::from_fn(move || {
            let mut page = self.store.list_shards(next_hash?, PAGE_SHARD_COUNT);
            let last_hash = page.last()?.stripe.handle.hash;
            page.retain(|shard| shard.stripe.handle.hash != last_hash);
            page.extend(self.store.find_shards(&last_hash));
            next_hash = last_hash.get_successor();
            Some(page)
        })
    }

    /// Checks the stripes of this node, and of the restarted ones, whose repair `is_due`.
    pub fn schedule_shard_checks(&self, is_due: impl Fn(NodeIndex) -> bool) {
        let mut nodes = self.stripes.restarted_nodes.lock();
        if !self.store.list_shards(Hash::default(), 1).is_empty() {
            nodes.entry(self.local_index).or_default();
            nodes.iter_mut().for_each(|(node, is_check_due)| *is_check_due |= is_due(*node));
        }
    }

    /// Whether a shard of `stripe` belongs on this node, as far as `view` shows. A restarted node
    /// is marked down in its first views, which misplaces none of its shards.
    pub(super) fn is_shard_holder(&self, view: &ClusterView, stripe: &Stripe) -> bool {
        let can_hold_shard = |member: &Member| {
            member.can_hold_replicas()
                || member.index == self.local_index
                    && !member.is_up
                    && member.role.is_replica_holder()
        };
        match view.select_shard_holders(stripe.position, stripe.code, can_hold_shard) {
            Some(holders) => holders.contains(&self.local_index),
            None => view.find_member(self.local_index).is_some_and(|m| m.role.is_replica_holder()),
        }
    }

    /// The holders of `stripe` that are among `restarted_nodes`. The first holder that is up, which
    /// would rebuild an exposed stripe, also gets those that are down.
    fn list_doubtful_holders(
        &self,
        view: &ClusterView,
        &Stripe { position, code, .. }: &Stripe,
        restarted_nodes: &BTreeMap<NodeIndex, bool>,
    ) -> NodeList {
        let holders = view.select_shard_holders(position, code, Member::can_hold_replicas);
        let mut nodes = holders.unwrap_or_default();
        let is_first_holder = nodes.first() == Some(&self.local_index);
        nodes.retain(|node| restarted_nodes.contains_key(node));
        if is_first_holder {
            let holders = view.select_shard_holders(position, code, |m| m.role.is_replica_holder());
            let mut down_nodes = holders.unwrap_or_default();
            down_nodes.retain(|node| !view.is_up(*node));
            if is_exposed(view, usize::from(code.parity_count).saturating_sub(down_nodes.len())) {
                nodes.extend(down_nodes);
            }
        }
        nodes
    }

    async fn visit_shards(&self, mut visit: impl FnMut(&Stripe)) {
        let mut pacer = Pacer::new();
        for page in self.iterate_shard_pages(Hash::default()) {
            pacer.reserve_bytes(self, page.len() as u64 * LISTING_COST_BYTES).await;
            let active_shards = page.iter().filter(|shard| !self.is_shard_retired(shard));
            active_shards.for_each(|shard| visit(&shard.stripe));
        }
    }

    async fn queue_conversions(self: &Arc<Self>, policy: &StoragePolicy, can_stripe: bool) {
        let queue_conversion = |Stripe { handle, .. }: &Stripe| {
            if may_convert_to(policy, handle.size, Layout::Replicas) {
                self.stripes.queue.lock().insert_blob(handle.hash, StripeStatus::Unconverted);
            }
        };
        self.visit_shards(queue_conversion).await;
        let (mut pacer, mut scanner) = (Pacer::new(), ReplicaScanner::new());
        while can_stripe && let Some(page) = scanner.read_page(self).await {
            pacer.reserve_bytes(self, page.len() as u64 * LISTING_COST_BYTES).await;
            let mut queue = self.stripes.queue.lock();
            for handle in page.iter().map(|replica| replica.handle) {
                if handle.kind == Kind::Blob && may_convert_to(policy, handle.size, Layout::Stripes)
                {
                    queue.insert_blob(handle.hash, StripeStatus::Unconverted);
                }
            }
        }
    }
}

pub async fn watch_placement(state: Arc<State>) {
    let (mut views, mut applied_policy) = (state.view.clone(), None);
    loop {
        for hash in state.store.take_damaged_shards() {
            state.repair.count_corrupt_copy();
            state.stripes.queue.lock().request_check(hash);
        }
        let (view, policy) = (views.borrow_and_update().clone(), state.get_storage_policy());
        let mut due_nodes = state.stripes.restarted_nodes.lock().clone();
        due_nodes.retain(|_, is_due| *is_due);
        let is_full_check = due_nodes.contains_key(&state.local_index);
        if !due_nodes.is_empty()
            || state.stripes.scanned_view_version.load(SeqCst) != view.version()
        {
            let mut segments = Map::default();
            let queue_check = |stripe @ &Stripe { handle, position, code }: &Stripe| {
                let segment = segments.entry((view.find_segment(position), code));
                let doubtful_nodes = segment.or_insert_with(|| {
                    (!is_full_check && state.is_shard_holder(&view, stripe))
                        .then(|| state.list_doubtful_holders(&view, stripe, &due_nodes))
                });
                let mut queue = state.stripes.queue.lock();
                match doubtful_nodes {
                    None => queue.insert_blob(handle.hash, StripeStatus::Unchecked),
                    Some(nodes) if nodes.is_empty() => {}
                    Some(nodes) => queue.request_holder_check(handle.hash, nodes),
                }
            };
            state.visit_shards(queue_check).await;
            state.stripes.restarted_nodes.lock().retain(|node, _| !due_nodes.contains_key(node));
            state.stripes.scanned_view_version.store(view.version(), SeqCst);
        }
        let can_stripe = view.can_hold_stripe(policy.code, Member::can_hold_replicas);
        let is_new_policy =
            applied_policy.replace((policy, can_stripe)) != Some((policy, can_stripe));
        if policy.converts_existing && (is_new_policy || is_full_check) {
            state.queue_conversions(&policy, can_stripe).await;
        }
        if let Ok(Err(_)) = timeout(POLL_INTERVAL, views.changed()).await {
            return;
        }
    }
}

/// Queues the new shards that are on a substitute, or that lost to another writer's layout.
pub async fn check_new_shards(state: Arc<State>) {
    loop {
        let hashes = take(&mut *state.stripes.new_hashes.lock());
        sleep(NEW_SHARD_DELAY).await;
        for hashes in hashes.chunks(PAGE_SHARD_COUNT) {
            let records = state.read_records::<ObjectRecord>(hashes).await;
            let view = state.get_view();
            for (&hash, record) in hashes.iter().zip(records) {
                let record = record.filter(|record| !state.is_revoked(hash, record));
                let location = record.and_then(|record| record.locate_stripe(hash));
                let is_recorded = |location: &StripeLocation| {
                    state.store.find_shards(&hash).iter().all(|shard| {
                        location.holders.get(usize::from(shard.index)) == Some(&state.local_index)
                    })
                };
                match location.filter(is_recorded) {
                    _ if state.store.find_shards(&hash).is_empty() => {}
                    Some(location) if state.is_shard_holder(&view, &location.stripe) => {}
                    Some(_) => state.repair.request_shard_handoff(hash),
                    None => state.stripes.queue.lock().insert_blob(hash, StripeStatus::Unchecked),
                }
            }
        }
    }
}
