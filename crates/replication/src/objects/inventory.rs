//! What each tenant stores, summed over the object records.
//!
//! Each node reports the segments of which it is the first responsive holder, so every object
//! counts once. Nothing is maintained on the write path; a node scans its table when it is asked.

use super::ObjectRecord;
use crate::messages::{Inventory, ReadInventory};
use crate::placement::{SegmentCache, has_voted, is_voting};
use crate::records::Record;
use crate::state::{State, log_storage_error};
use crate::{QuotaExceeded, Unavailable};
use futures::future::join_all;
use hashfold_model::{Hash, Kind, Map, NodeIndex, Position, REPLICA_COUNT, TenantId};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const PAGE_RECORD_COUNT: usize = 32_768;
/// A quota check trusts an earlier measurement, plus this node's own uploads, for this long.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(5);
/// Repeated quota checks keep a core busy for at most this fraction of the time.
const SCAN_DUTY_DIVISOR: u32 = 10;
const MIN_REUSED_SCAN_DURATION: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct InventoryState {
    /// Held during a scan. The last reply that took long to compute, with its expiry time.
    last_reply: tokio::sync::Mutex<Option<(ReadInventory, Inventory, Instant)>>,
    /// For each tenant with a quota: its estimated bytes, and when they were measured.
    estimates: Mutex<Map<TenantId, (u64, Instant)>>,
}

impl State {
    pub async fn read_inventory(
        self: &Arc<Self>,
        tenant: TenantId,
        lists_trees: bool,
    ) -> Result<Inventory, Unavailable> {
        let router = self.create_router();
        let members = router.view().members();
        let holders = members.iter().filter(|member| member.is_up && is_voting(member));
        let (mut nodes, mut excluded_nodes): (Vec<NodeIndex>, Vec<_>) =
            holders.map(|member| member.index).partition(|node| router.is_live(*node));
        for _ in 0..REPLICA_COUNT {
            let request =
                ReadInventory { tenant, lists_trees, excluded_nodes: excluded_nodes.clone() };
            let size_bytes = if lists_trees { 64 << 20 } else { 0 };
            let replies =
                join_all(nodes.iter().map(|node| self.call(*node, request.clone(), size_bytes)))
                    .await;
            if replies.iter().all(Option::is_some) && !replies.is_empty() {
                let absent_count = members.iter().filter(|m| has_voted(m)).count() - nodes.len();
                let incomplete_count = replies.iter().flatten().filter(|r| r.is_incomplete).count();
                // A deletion would remove the entries of a tree whose replicas are all silent.
                let replica_count = router.get_required_count(1);
                if lists_trees
                    && absent_count > 0
                    && absent_count + incomplete_count >= replica_count
                {
                    return Err(Unavailable);
                }
                let mut total = Inventory::default();
                for reply in replies.into_iter().flatten() {
                    total.blob_bytes += reply.blob_bytes;
                    total.trees.extend(reply.trees);
                }
                return Ok(total);
            }
            let mut replies = replies.iter();
            excluded_nodes.extend(nodes.extract_if(.., |_| matches!(replies.next(), Some(None))));
        }
        Err(Unavailable)
    }

    pub async fn reserve_storage(
        self: &Arc<Self>,
        tenant: TenantId,
        limit_bytes: u64,
        size_bytes: u64,
    ) -> Result<(), QuotaExceeded> {
        let try_reserve = |requires_fresh_estimate: bool| {
            let mut estimates = self.inventory.estimates.lock();
            let (stored_bytes, measured_at) = estimates.get_mut(&tenant)?;
            if requires_fresh_estimate && measured_at.elapsed() > MEASUREMENT_LIFETIME {
                return None;
            }
            if stored_bytes.saturating_add(size_bytes) > limit_bytes {
                return Some(Err(QuotaExceeded {
                    limit_bytes,
                    stored_bytes: *stored_bytes,
                    size_bytes,
                }));
            }
            *stored_bytes += size_bytes;
            Some(Ok(()))
        };
        if try_reserve(true) == Some(Ok(())) {
            return Ok(());
        }
        // A failed measurement must not make uploads unavailable.
        if let Ok(inventory) = self.read_inventory(tenant, false).await {
            self.inventory.estimates.lock().insert(tenant, (inventory.blob_bytes, Instant::now()));
        }
        try_reserve(false).unwrap_or(Ok(()))
    }

    fn scan_inventory(&self, request: &ReadInventory) -> Option<Inventory> {
        let view = self.get_view();
        let mut is_counted = SegmentCache::new(&view, |position: Position| {
            let mut holders = view.select_holders(position).into_iter();
            holders.find(|node| !request.excluded_nodes.contains(node)) == Some(self.local_index)
        });
        let is_incomplete = self.is_incomplete(&self.object_table);
        let mut inventory = Inventory { is_incomplete, ..Inventory::default() };
        let mut next_key = Some(Hash::default());
        while let Some(start) = next_key {
            let page = log_storage_error(self.object_table.table.scan(start, PAGE_RECORD_COUNT))?;
            for (hash, value) in &page {
                // Trees are listed by every replica, since a missed one would lose its entries.
                let is_counted = *is_counted.get(hash.get_prefix());
                let record = (is_counted || request.lists_trees)
                    .then(|| ObjectRecord::decode(value))
                    .flatten();
                match record.filter(|record| record.is_granted(Some(request.tenant))) {
                    Some(record) if record.kind == Kind::Blob && is_counted => {
                        inventory.blob_bytes += record.size
                    }
                    Some(record) if record.kind == Kind::Tree && request.lists_trees => {
                        inventory.trees.push(*hash)
                    }
                    _ => {}
                }
            }
            let last_entry = page.last().filter(|_| page.len() == PAGE_RECORD_COUNT);
            next_key = last_entry.and_then(|(key, _)| key.get_successor());
        }
        Some(inventory)
    }
}

pub async fn handle_read_inventory(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReadInventory,
) -> Option<Inventory> {
    if !state.is_voter() {
        return None;
    }
    let mut last_reply = state.inventory.last_reply.lock().await;
    if let Some((last_request, inventory, expiry)) = &*last_reply
        && *last_request == request
        && *expiry > Instant::now()
    {
        return Some(inventory.clone());
    }
    let started_at = Instant::now();
    let (inventory, request) =
        state.run_blocking(|state| (state.scan_inventory(&request), request)).await;
    let inventory = inventory?;
    let duration = started_at.elapsed();
    if !request.lists_trees && duration >= MIN_REUSED_SCAN_DURATION {
        *last_reply = Some((request, inventory.clone(), started_at + duration * SCAN_DUTY_DIVISOR));
    }
    Some(inventory)
}
