//! Hands off and repairs records, one page of one ring segment at a time.

use super::changes::Changes;
use super::{Pacer, TABLES};
use crate::messages::{CompareRecords, Comparison, WriteRecords};
use crate::placement::{Router, SEARCH_WIDTH};
use crate::records::{ESTIMATED_RECORD_BYTES, EntryPacker, PositionRange, TableId};
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use futures::future::join_all;
use hashfold_model::{Hash, Member, NodeIndex, NodeList, Position, Set};
use hashfold_store::Update;
use std::sync::atomic::Ordering::SeqCst;
use std::{mem::take, sync::Arc};

const PAGE_RECORD_COUNT: usize = 8192;
/// Most segments have far less than a page, and each costs a round trip and a sync.
const MAX_CONCURRENT_PAGE_COUNT: usize = 32;

type Entry = (Hash, Bytes);

fn create_first_key(position: Position) -> Hash {
    let mut key = Hash::default();
    key.0[..8].copy_from_slice(&position.to_be_bytes());
    key
}

fn compute_fingerprint((key, value): &Entry) -> u64 {
    Hash::from(blake3::keyed_hash(&key.0, value)).get_prefix()
}

fn compute_digest(fingerprints: &[u64]) -> u64 {
    fingerprints.iter().fold(0, |sum, fingerprint| sum.wrapping_add(*fingerprint))
}

/// Reads ascending ranges of one table, so that neighbouring short ranges share a scan.
struct RangeScanner<'a> {
    state: &'a Arc<State>,
    table: TableId,
    pacer: Pacer,
    entries: std::vec::IntoIter<Entry>,
    /// Where the next scan starts, or `None` at the end of the table.
    next_key: Option<Hash>,
}

impl<'a> RangeScanner<'a> {
    fn new(state: &'a Arc<State>, table: TableId, pacer: Pacer) -> Self {
        let entries = Vec::new().into_iter();
        Self { state, table, pacer, entries, next_key: Some(Hash::default()) }
    }

    /// Returns the next records of the range, none at its end, or `None` on a storage error.
    async fn read_page(&mut self, (first, last): PositionRange) -> Option<Vec<Entry>> {
        loop {
            let count_below = |entries: &[Entry], is_below: &dyn Fn(Position) -> bool| {
                entries.partition_point(|(key, _)| is_below(key.get_prefix()))
            };
            let skipped_count = count_below(self.entries.as_slice(), &|position| position < first);
            self.entries.by_ref().take(skipped_count).for_each(drop);
            if self.entries.len() > 0 {
                let count = count_below(self.entries.as_slice(), &|position| position <= last);
                return Some(self.entries.by_ref().take(count).collect());
            }
            let Some(next_key) = self.next_key.filter(|key| key.get_prefix() <= last) else {
                return Some(Vec::new());
            };
            let (table, start) = (self.table, next_key.max(create_first_key(first)));
            let scan = move |state: &Arc<State>| {
                state.get_table(table).table.scan(start, PAGE_RECORD_COUNT)
            };
            let entries = log_storage_error(self.state.run_blocking(scan).await)?;
            // A record is scanned once and sent to up to three nodes.
            self.pacer
                .reserve_bytes(self.state, 3 * entries.len() as u64 * ESTIMATED_RECORD_BYTES)
                .await;
            let last_entry = entries.last().filter(|_| entries.len() == PAGE_RECORD_COUNT);
            self.next_key = last_entry.and_then(|(key, _)| key.get_successor());
            self.entries = entries.into_iter();
        }
    }
}

/// The segments in which `table` may have records, with their holders, and the ranges' version.
async fn list_segments(
    state: &Arc<State>,
    router: &Router,
    table: TableId,
) -> (Vec<(PositionRange, NodeList)>, u64) {
    let view = router.view().clone();
    let list = move |state: &Arc<State>| {
        let (ranges, version) =
            state.get_table(table).populated_ranges.lock().align_to_segments(&view);
        (ranges.into_iter().map(|range| (range, view.select_holders(range.0))).collect(), version)
    };
    state.run_blocking(list).await
}

/// Returns whether this node has no record left that it should not hold.
pub async fn hand_off_records(state: Arc<State>, router: Router) -> bool {
    let changes = state.repair.changes.lock().clone();
    let (mut misplaced_count, mut under_replicated_count) = (0, 0);
    let (mut failed_nodes, mut is_searchable) = (Set::default(), true);
    for table in TABLES {
        let (segments, version) = list_segments(&state, &router, table).await;
        let mut scanner = RangeScanner::new(&state, table, Pacer::new());
        for (range, holders) in segments {
            let has_enough_holders = holders.len() >= router.get_required_count(holders.len());
            let has_lost_copy = changes.count_lost_copies(router.view(), range.0) > 0;
            let is_under_replicated = has_lost_copy || !has_enough_holders;
            if holders.contains(&state.local_index) {
                under_replicated_count += u64::from(is_under_replicated);
                continue;
            }
            let is_available =
                |node: &NodeIndex| router.is_live(*node) && !failed_nodes.contains(node);
            let mut is_empty = has_enough_holders && holders.iter().all(is_available);
            while is_empty {
                match scanner.read_page(range).await {
                    Some(page) if page.is_empty() => break,
                    Some(page) => {
                        is_empty =
                            hand_off_page(&state, table, page, &holders, &mut failed_nodes).await
                    }
                    None => is_empty = false,
                }
            }
            if is_empty {
                state.get_table(table).populated_ranges.lock().remove(range, version);
            } else {
                misplaced_count += 1;
                let searched_nodes =
                    router.view().select_nodes(range.0, SEARCH_WIDTH, Member::can_hold_replicas);
                is_searchable &= searched_nodes.contains(&state.local_index);
                under_replicated_count += u64::from(is_under_replicated);
            }
        }
    }
    // A holder with a full disk can block the handoff for long, but a search still finds these.
    if is_searchable {
        state.repair.placed_view_version.fetch_max(router.view().version(), SeqCst);
    }
    let mut health = state.repair.health.lock();
    health.misplaced_record_segment_count = misplaced_count;
    health.under_replicated_record_segment_count = under_replicated_count;
    misplaced_count == 0
}

/// Returns whether every record of `page` was dropped.
async fn hand_off_page(
    state: &Arc<State>,
    table: TableId,
    page: Vec<Entry>,
    holders: &[NodeIndex],
    failed_nodes: &mut Set<NodeIndex>,
) -> bool {
    let replica = state.get_table(table);
    *replica.dropping_keys.lock() = page.iter().map(|(key, _)| *key).collect();
    let replies =
        join_all(holders.iter().map(|node| send_records(state, *node, table, &page))).await;
    if replies.contains(&None) {
        failed_nodes.extend(
            holders.iter().zip(replies).filter(|(_, reply)| reply.is_none()).map(|(node, _)| *node),
        );
        *replica.dropping_keys.lock() = Set::default();
        return false;
    }
    let drop_records = move |state: &Arc<State>| {
        let replica = state.get_table(table);
        // The lock is held throughout, so that a write either cancels the drop or follows it.
        let mut dropping_keys = replica.dropping_keys.lock();
        let keys: Vec<Hash> = page.iter().map(|(key, _)| *key).collect();
        let mut is_complete = true;
        let result = replica.table.update_batch(&keys, |index, stored| {
            let (key, sent) = &page[index];
            let can_drop =
                dropping_keys.contains(key) && stored.is_none_or(|stored| stored == sent);
            is_complete &= can_drop;
            if can_drop { Update::Delete } else { Update::Keep }
        });
        *dropping_keys = Set::default();
        log_storage_error(result).is_some() && is_complete
    };
    state.run_blocking(drop_records).await
}

async fn send_records(
    state: &State,
    node: NodeIndex,
    table: TableId,
    entries: &[Entry],
) -> Option<()> {
    let mut packer = EntryPacker::default();
    entries.iter().enumerate().for_each(|(offset, (_, value))| packer.push(offset, value));
    let (keys, records) = (entries.iter().map(|(key, _)| key).collect(), packer.finish());
    let size_bytes = records.size_bytes() + (entries.len() * size_of::<Hash>()) as u64;
    let request = WriteRecords { table, is_repair: true, keys, records };
    state.call(node, request, size_bytes).await?;
    state.repair.copied_bytes.add_bytes(size_bytes as usize);
    Some(())
}

/// Returns whether the holders now have this node's records in the affected segments. That includes
/// segments that await their handoff, since a draining node or a substitute may have the last copy.
pub async fn repair_records(state: &Arc<State>, router: &Router, changes: &Changes) -> bool {
    let all_changes = state.repair.changes.lock().clone();
    let is_affected = changes.create_filter(&all_changes, router.view());
    let mut failed_nodes = Set::default();
    let mut is_complete = true;
    for table in TABLES {
        let (segments, _) = list_segments(state, router, table).await;
        let mut scanner = RangeScanner::new(state, table, Pacer::for_changes(changes));
        let mut pages = Vec::<(Vec<Entry>, NodeList)>::new();
        for (range, holders) in segments {
            if !is_affected(range.0) {
                continue;
            }
            loop {
                let page = scanner.read_page(range).await;
                is_complete &= page.is_some();
                let Some(page) = page.filter(|page| !page.is_empty()) else { break };
                pages.push((page, holders.clone()));
                let record_count: usize = pages.iter().map(|(page, _)| page.len()).sum();
                if record_count >= PAGE_RECORD_COUNT || pages.len() == MAX_CONCURRENT_PAGE_COUNT {
                    repair_pages(state, table, take(&mut pages), &mut failed_nodes).await;
                }
            }
        }
        repair_pages(state, table, pages, &mut failed_nodes).await;
    }
    is_complete && failed_nodes.is_empty()
}

/// Repairs each page on its other holders, unless they are among `failed_nodes`.
async fn repair_pages(
    state: &Arc<State>,
    table: TableId,
    pages: Vec<(Vec<Entry>, NodeList)>,
    failed_nodes: &mut Set<NodeIndex>,
) {
    let is_target = |node: &NodeIndex| *node != state.local_index && !failed_nodes.contains(node);
    let repairs = pages.into_iter().map(|(page, mut holders)| async move {
        holders.retain(|node| is_target(node));
        let size_bytes = page.len() as u64 * ESTIMATED_RECORD_BYTES;
        let compute = |_: &Arc<State>| (page.iter().map(compute_fingerprint).collect(), page);
        let (fingerprints, page): (Vec<u64>, _) = state.run_work(size_bytes, compute).await;
        let repairs =
            holders.iter().map(|node| repair_page(state, *node, table, &page, &fingerprints));
        let replies = join_all(repairs).await;
        holders.into_iter().zip(replies).filter_map(|(node, reply)| reply.is_none().then_some(node))
    });
    let failures = join_all(repairs).await;
    failed_nodes.extend(failures.into_iter().flatten());
}

/// Sends `node` the records of `page` that it lacks.
async fn repair_page(
    state: &State,
    node: NodeIndex,
    table: TableId,
    page: &[Entry],
    fingerprints: &[u64],
) -> Option<()> {
    let (first_key, last_key) = (page.first()?.0, page.last()?.0);
    let (record_count, digest) = (page.len(), compute_digest(fingerprints));
    let request = CompareRecords { table, first_key, last_key, record_count, digest };
    let Comparison::Different(known) =
        state.call(node, request, size_of_val(fingerprints) as u64).await?
    else {
        return Some(());
    };
    let known = Set::from_iter(known);
    let missing =
        page.iter().zip(fingerprints).filter(|(_, fingerprint)| !known.contains(fingerprint));
    let missing: Vec<Entry> = missing.map(|(entry, _)| entry.clone()).collect();
    if missing.is_empty() { Some(()) } else { send_records(state, node, table, &missing).await }
}

pub async fn handle_compare(
    state: Arc<State>,
    _sender: NodeIndex,
    request: CompareRecords,
) -> Option<Comparison> {
    let CompareRecords { table, first_key, last_key, record_count, digest } = request;
    let compare = move |state: &Arc<State>| {
        let mut fingerprints = Vec::new();
        let (mut start, mut limit) = (Some(first_key), record_count.min(PAGE_RECORD_COUNT) + 1);
        // Beyond the bound, the sender only repeats some records that are already here.
        while let Some(key) = start.filter(|key| *key <= last_key)
            && fingerprints.len() <= PAGE_RECORD_COUNT
        {
            let entries = log_storage_error(state.get_table(table).table.scan(key, limit))?;
            fingerprints.extend(
                entries.iter().take_while(|(key, _)| *key <= last_key).map(compute_fingerprint),
            );
            start = entries
                .last()
                .filter(|_| entries.len() == limit)
                .and_then(|(key, _)| key.get_successor());
            limit = PAGE_RECORD_COUNT.min(2 * limit);
        }
        let is_equal = compute_digest(&fingerprints) == digest;
        Some(if is_equal { Comparison::Equal } else { Comparison::Different(fingerprints) })
    };
    state.run_blocking(compare).await
}
