//! Finds and replaces what this node's own disk has lost (I9).

use super::changes::Cause;
use super::objects::ReplicaScanner;
use super::{MAX_RETRY_DELAY, Pacer};
use crate::messages::RequestRepair;
use crate::objects::Offer;
use crate::placement::{has_voted, is_voting};
use crate::state::{State, log_storage_error};
use crate::transfer::estimate_length;
use futures::future::join_all;
use hashfold_model::{ClusterView, Hash, NodeIndex, REPLICA_COUNT};
use hashfold_store::Replica;
use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};
use tokio::sync::broadcast::{Receiver, error::RecvError};
use tokio::time::sleep;

/// Scrubbing is never urgent, so it runs at this fraction of the repair rate.
const SCRUB_RATE_DIVISOR: u64 = 8;
/// A short object costs as much as a disk block.
const MIN_READ_BYTES: u64 = 4096;
/// The scrub saves its progress after each of this many ranges of hashes, so that a node that
/// restarts often still verifies all. It divides 256.
const SCRUB_PART_COUNT: u32 = 64;

pub fn start_tasks(state: &Arc<State>) {
    state.tasks.spawn(recover_from_restart(state.clone()));
    state.tasks.spawn(replace_corrupt_copies(state.clone(), state.store.subscribe_losses()));
    state.tasks.spawn(run_scrubs(state.clone()));
    state.tasks.spawn(verify_replacement_disks(state.clone()));
}

/// The nodes that share a segment with `local_index`, or would if all voters were up.
pub fn list_neighbours(view: &ClusterView, local_index: NodeIndex) -> BTreeSet<NodeIndex> {
    let holder_sets = view.iterate_segments((0, u64::MAX)).flat_map(|(position, _)| {
        [view.select_holders(position), view.select_nodes(position, REPLICA_COUNT, has_voted)]
    });
    let nodes = holder_sets.filter(|holders| holders.contains(&local_index)).flatten();
    nodes.filter(|node| *node != local_index).collect()
}

/// Asks every neighbour to compare its data with this node's.
pub async fn request_repair(state: &Arc<State>, has_lost_data: bool) {
    let _pending = state.repair.count_request();
    let local_index = state.local_index;
    // A draining node never becomes a holder again, and a pending request blocks `ok-to-stop`.
    let is_voter = |view: &Arc<ClusterView>| {
        view.find_member(local_index).is_some_and(|m| m.is_up && is_voting(m))
    };
    let Ok(view) = state.view.clone().wait_for(is_voter).await.map(|view| view.clone()) else {
        return;
    };
    let mut nodes = state.tasks.run_blocking(move || list_neighbours(&view, local_index)).await;
    nodes.retain(|node| state.get_view().is_up(*node));
    loop {
        let send_request = |node: NodeIndex| async move {
            state.call(node, RequestRepair { has_lost_data }, 0).await.is_none().then_some(node)
        };
        let failed_nodes =
            join_all(nodes.into_iter().map(send_request)).await.into_iter().flatten();
        // A node that is down compares everything when it returns.
        let view = state.get_view();
        nodes = failed_nodes.filter(|node| view.is_up(*node)).collect();
        if nodes.is_empty() {
            return;
        }
        sleep(MAX_RETRY_DELAY / 4).await;
    }
}

async fn recover_from_restart(state: Arc<State>) {
    request_repair(&state, state.store.has_lost_data()).await;
}

async fn replace_corrupt_copies(state: Arc<State>, mut losses: Receiver<Replica>) {
    loop {
        let loss = losses.recv().await;
        let _pending = state.repair.count_request();
        let is_replaced = match loss {
            Ok(Replica { handle, position }) => {
                tracing::warn!(hash = %handle.hash, "replacing a corrupt copy");
                state.repair.count_corrupt_copy();
                let sources = state.get_view().select_holders(position);
                let offers = Arc::new([Offer::from_nodes(handle, position, sources)]);
                let rejected = state.send_offers(state.local_index, offers, Arc::new([0])).await;
                rejected.is_ok_and(|offsets| offsets.is_empty())
            }
            Err(RecvError::Lagged(_)) => false,
            Err(RecvError::Closed) => return,
        };
        if !is_replaced || state.store.has_lost_data() {
            // The neighbours' comparison covers the losses that are still queued.
            losses = losses.resubscribe();
            request_repair(&state, true).await;
        }
    }
}

/// Verifies the copies and shards whose hashes start with one of `first_bytes`. Returns false after a storage
/// error.
async fn verify_copies(
    state: &Arc<State>,
    first_bytes: RangeInclusive<u8>,
    rate_divisor: u64,
) -> bool {
    let (mut pacer, mut scanner, mut is_complete) = (Pacer::new(), ReplicaScanner::new(), true);
    let mut start = Hash::default();
    start.0[0] = *first_bytes.start();
    for shard in state.iterate_shard_pages(start).flatten() {
        if !first_bytes.contains(&shard.stripe.handle.hash.0[0]) {
            break;
        }
        pacer
            .reserve_bytes(state, shard.stripe.get_shard_bytes().saturating_mul(rate_divisor))
            .await;
        let verify = move |state: &Arc<State>| state.store.verify_shard(&shard.get_id());
        is_complete &= log_storage_error(state.run_blocking(verify).await).is_some();
    }
    scanner.next_hash = Some(start);
    while let Some(page) = scanner.read_page(state).await {
        for Replica { handle, .. } in page {
            if !first_bytes.contains(&handle.hash.0[0]) {
                return is_complete;
            }
            let size_bytes = estimate_length(&handle).max(MIN_READ_BYTES);
            pacer.reserve_bytes(state, size_bytes.saturating_mul(rate_divisor)).await;
            // The store reports a corrupt copy on its channel of losses.
            let verify = move |state: &Arc<State>| state.store.verify_object(&handle.hash);
            is_complete &= log_storage_error(state.run_blocking(verify).await).is_some();
        }
    }
    is_complete && !scanner.has_failed
}

/// A disk with a new incarnation may have its files from a backup. It keeps them, since one may be a
/// last copy, but its repair is pending until it has verified them all.
async fn verify_replacement_disks(state: Arc<State>) {
    let (mut views, mut verified_incarnation) = (state.view.clone(), 0);
    loop {
        let mut incarnation = 0;
        let is_replaced = |view: &Arc<ClusterView>| {
            incarnation = view.find_member(state.local_index).map_or(0, |m| m.incarnation);
            incarnation > verified_incarnation
        };
        if views.wait_for(is_replaced).await.is_err() {
            return;
        }
        let _pending = state.repair.count_request();
        if !state.store.is_verified(incarnation).unwrap_or(false) {
            while !verify_copies(&state, 0..=u8::MAX, 1).await {
                sleep(MAX_RETRY_DELAY).await;
            }
            let mark = move |state: &Arc<State>| state.store.mark_verified(incarnation);
            log_storage_error(state.run_blocking(mark).await);
        }
        verified_incarnation = incarnation;
    }
}

async fn run_scrubs(state: Arc<State>) {
    let interval = state.options.scrub_interval / SCRUB_PART_COUNT;
    // A random phase spreads the nodes.
    let random_bits = ClusterView::find_owned_position(
        state.local_index ^ (state.options.seed >> 6) as u32,
        state.options.seed,
    );
    sleep(interval.mul_f64(random_bits as f64 / u64::MAX as f64)).await;
    let cursor = state.run_blocking(|state| state.store.find_scrub_cursor()).await;
    let mut part = cursor.unwrap_or((random_bits >> 32) as u32) % SCRUB_PART_COUNT;
    loop {
        let width = 256 / SCRUB_PART_COUNT;
        let first_bytes = (part * width) as u8..=(part * width + width - 1) as u8;
        verify_copies(&state, first_bytes, SCRUB_RATE_DIVISOR).await;
        part = (part + 1) % SCRUB_PART_COUNT;
        if part == 0 {
            // The comparison reads, and so verifies, every record.
            state.schedule_repair(state.local_index, Cause::Scrub);
            if state.store.has_lost_data() {
                request_repair(&state, true).await;
            }
        }
        let save_cursor = move |state: &Arc<State>| state.store.save_scrub_cursor(part);
        log_storage_error(state.run_blocking(save_cursor).await);
        sleep(interval).await;
    }
}
