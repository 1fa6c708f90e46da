//! Hands off and repairs records, one page of one ring segment at a time.

pub(super) mod substitutes;

use super::changes::RepairPlan;
use super::{Pacer, TABLES};
use crate::messages::{CompareRecords, Comparison, WriteRecords};
use crate::placement::{Router, is_extra_holder};
use crate::records::{ESTIMATED_RECORD_BYTES, EntryPacker, TableId};
use crate::state::{CallFailure, State, log_storage_error};
use bytes::Bytes;
use futures::future::join_all;
use hashfold_model::{
    Hash, HashRange, HashRangeSet, NodeIndex, NodeList, Position, REPLICA_COUNT, Set,
};
use hashfold_store::Update;
use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::{collections::BTreeMap, mem::take};
use substitutes::{Failures, Targets};

const PAGE_RECORD_COUNT: usize = 8192;
/// Most segments have far less than a page, and each costs a round trip and a sync.
const MAX_CONCURRENT_PAGE_COUNT: usize = 32;

type Entry = (Hash, Bytes);

fn create_first_key(position: Position) -> Hash {
    let mut key = Hash::default();
    key.0[..8].copy_from_slice(&position.to_be_bytes());
    key
}

/// A record holds a tenant's diagnostic, so a weaker hash would let a tenant hide it from repair.
fn compute_fingerprint(key: &Hash, value: &[u8]) -> u64 {
    Hash::from(blake3::keyed_hash(&key.0, value)).get_prefix()
}

fn compute_digest(fingerprints: &[u64]) -> u64 {
    fingerprints.iter().fold(0, |sum, fingerprint| sum.wrapping_add(*fingerprint))
}

fn group_by_copy_count(
    table: TableId,
    entries: impl IntoIterator<Item = Entry>,
) -> BTreeMap<usize, Vec<Entry>> {
    let mut groups = BTreeMap::<usize, Vec<Entry>>::new();
    for entry in entries {
        groups.entry(table.read_copy_count(&entry.1)).or_default().push(entry);
    }
    groups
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
    async fn read_page(&mut self, (first, last): HashRange) -> Option<Vec<Entry>> {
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
pub async fn list_segments(
    state: &Arc<State>,
    router: &Router,
    table: TableId,
) -> (Vec<(HashRange, NodeList)>, u64) {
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
    let mut failed_nodes = Failures::default();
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
            let targets = Targets::new(&router, range.0, Some(state.local_index));
            let mut is_placed = has_enough_holders && targets.may_accept(&failed_nodes);
            let mut has_extra_copies = false;
            while is_placed {
                let page = scanner.read_page(range).await;
                is_placed = page.is_some();
                let Some(page) = page.filter(|page| !page.is_empty()) else { break };
                for (copy_count, page) in group_by_copy_count(table, page) {
                    if is_extra_holder(router.view(), state.local_index, range.0, copy_count) {
                        has_extra_copies = true;
                        continue;
                    }
                    let targets = targets.with_copy_count(copy_count);
                    is_placed &=
                        hand_off_page(&state, &router, table, page, &targets, &mut failed_nodes)
                            .await;
                }
            }
            if !is_placed {
                misplaced_count += 1;
                under_replicated_count += u64::from(is_under_replicated);
            } else if !has_extra_copies {
                state.get_table(table).populated_ranges.lock().remove(range, version);
            }
        }
    }
    let mut health = state.repair.health.lock();
    health.misplaced_record_segment_count = misplaced_count;
    health.under_replicated_record_segment_count = under_replicated_count;
    misplaced_count == 0
}

/// Returns whether every record of `page` was dropped, or stays only for a rolling backup.
async fn hand_off_page(
    state: &Arc<State>,
    router: &Router,
    table: TableId,
    page: Vec<Entry>,
    targets: &Targets<'_>,
    failed_nodes: &mut Failures,
) -> bool {
    let replica = state.get_table(table);
    *replica.dropping_keys.lock() = page.iter().map(|(key, _)| *key).collect();
    let send = |node| send_records(state, node, table, &page);
    let (replicas, failures) = targets.send_page(failed_nodes, send).await;
    failed_nodes.extend(failures);
    if replicas
        .as_ref()
        .is_some_and(|nodes| !targets.get_holders().iter().all(|n| nodes.contains(n)))
    {
        state.repair.substituted_handoff_count.fetch_add(1, SeqCst);
    }
    let is_retired = match &replicas {
        Some(nodes) => state.must_retire_data(nodes).await,
        None => false,
    };
    let are_current = |replicas: NodeList| {
        router.are_replicas_current(&state.get_view(), page[0].0.get_prefix(), &replicas)
    };
    if replicas.is_none()
        || !state.wait_for_read_barrier().await
        || !replicas.is_some_and(are_current)
    {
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
            if can_drop && !is_retired { Update::Delete } else { Update::Keep }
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
) -> Result<(), CallFailure> {
    let mut packer = EntryPacker::default();
    entries.iter().enumerate().for_each(|(offset, (_, value))| packer.push(offset, value));
    let (keys, records) = (entries.iter().map(|(key, _)| key).collect(), packer.finish());
    let size_bytes = records.size_bytes() + (entries.len() * size_of::<Hash>()) as u64;
    let request = WriteRecords { table, is_repair: true, keys, records };
    state.try_call(node, request, size_bytes).await?;
    state.repair.copied_bytes.add_bytes(size_bytes as usize);
    Ok(())
}

/// Stores this node's records in the ranges of `plan` on their holders, or on substitutes for those
/// that refuse. That includes segments that await their handoff, since a draining node or a substitute
/// may have the last copy. Returns the ranges in which it has failed.
pub async fn repair_records(
    state: &Arc<State>,
    router: &Router,
    plan: &RepairPlan,
) -> HashRangeSet {
    let (mut failed_nodes, mut results) = (Failures::default(), Vec::new());
    for table in TABLES {
        // This node counts itself, and a running handoff may have checked its replicas in an older view.
        state.run_blocking(move |state| state.get_table(table).dropping_keys.lock().clear()).await;
        let (segments, _) = list_segments(state, router, table).await;
        let mut scanner = RangeScanner::new(state, table, Pacer::for_plan(plan));
        let mut pages = Vec::<(Vec<Entry>, HashRange)>::new();
        for (range, _) in segments.into_iter().filter(|(range, _)| plan.ranges.overlaps(*range)) {
            loop {
                let page = scanner.read_page(range).await;
                results.extend(page.is_none().then_some((range, None)));
                let Some(page) = page.filter(|page| !page.is_empty()) else { break };
                pages.push((page, range));
                let record_count: usize = pages.iter().map(|(page, _)| page.len()).sum();
                if record_count >= PAGE_RECORD_COUNT || pages.len() == MAX_CONCURRENT_PAGE_COUNT {
                    let pages = take(&mut pages);
                    results
                        .extend(repair_pages(state, router, table, pages, &mut failed_nodes).await);
                }
            }
        }
        results.extend(repair_pages(state, router, table, pages, &mut failed_nodes).await);
    }
    let is_view_current = results.is_empty() || state.wait_for_read_barrier().await;
    let view = state.get_view();
    results.dedup();
    results.retain(|(range, replicas)| {
        let replicas = replicas.as_ref().filter(|_| is_view_current);
        !replicas.is_some_and(|replicas| router.are_replicas_current(&view, range.0, replicas))
    });
    results.into_iter().map(|(range, _)| range).collect()
}

/// Repairs each page on nodes that are not among `failed_nodes`. Returns each page's segment, with
/// its replicas if they are enough.
async fn repair_pages(
    state: &Arc<State>,
    router: &Router,
    table: TableId,
    pages: Vec<(Vec<Entry>, HashRange)>,
    failed_nodes: &mut Failures,
) -> Vec<(HashRange, Option<NodeList>)> {
    let skipped_nodes = &*failed_nodes;
    let repairs = pages.into_iter().map(|(page, range)| async move {
        let targets = Targets::new(router, range.0, None);
        let extra = page.iter().filter(|(_, value)| table.read_copy_count(value) > REPLICA_COUNT);
        let extra_pages = group_by_copy_count(table, extra.cloned());
        let (mut replicas, mut failures) =
            store_page(state, table, page, &targets, &[], skipped_nodes).await;
        for (copy_count, page) in extra_pages {
            let Some(repaired_nodes) = &replicas else { break };
            let targets = targets.with_copy_count(copy_count);
            let (nodes, new_failures) =
                store_page(state, table, page, &targets, repaired_nodes, skipped_nodes).await;
            replicas = nodes.and(replicas);
            failures.extend(new_failures);
        }
        ((range, replicas), failures)
    });
    let (results, failures): (Vec<_>, Vec<_>) = join_all(repairs).await.into_iter().unzip();
    failures.into_iter().for_each(|failures| failed_nodes.extend(failures));
    results
}

/// Stores `page` on `targets`, of which `repaired_nodes` have it already.
async fn store_page(
    state: &Arc<State>,
    table: TableId,
    page: Vec<Entry>,
    targets: &Targets<'_>,
    repaired_nodes: &[NodeIndex],
    skipped_nodes: &Failures,
) -> (Option<NodeList>, Failures) {
    let size_bytes = page.len() as u64 * ESTIMATED_RECORD_BYTES;
    let compute = |_: &Arc<State>| {
        (page.iter().map(|(key, value)| compute_fingerprint(key, value)).collect(), page)
    };
    let (fingerprints, page): (Vec<u64>, _) = state.run_work(size_bytes, compute).await;
    let (page, fingerprints) = (&page, &fingerprints);
    let send = |node: NodeIndex| async move {
        match node == state.local_index {
            _ if repaired_nodes.contains(&node) => Ok(()),
            true => state.sync_records(table).await.ok_or(CallFailure::Refused),
            false => repair_page(state, node, table, page, fingerprints).await,
        }
    };
    targets.send_page(skipped_nodes, send).await
}

/// Sends `node` the records of `page` that it lacks.
async fn repair_page(
    state: &State,
    node: NodeIndex,
    table: TableId,
    page: &[Entry],
    fingerprints: &[u64],
) -> Result<(), CallFailure> {
    let (Some(&(first_key, _)), Some(&(last_key, _))) = (page.first(), page.last()) else {
        return Ok(());
    };
    let (record_count, digest) = (page.len(), compute_digest(fingerprints));
    let request = CompareRecords { table, first_key, last_key, record_count, digest };
    let Comparison::Different(known) =
        state.try_call(node, request, size_of_val(fingerprints) as u64).await?
    else {
        return Ok(());
    };
    let known = Set::from_iter(known);
    let missing =
        page.iter().zip(fingerprints).filter(|(_, fingerprint)| !known.contains(fingerprint));
    let missing: Vec<Entry> = missing.map(|(entry, _)| entry.clone()).collect();
    if missing.is_empty() { Ok(()) } else { send_records(state, node, table, &missing).await }
}

/// The sender counts each record of the reply as a replica, so the reply promises as much as a write's.
pub async fn handle_compare(
    state: Arc<State>,
    _sender: NodeIndex,
    request: CompareRecords,
) -> Option<Comparison> {
    let CompareRecords { table, first_key, last_key, record_count, digest } = request;
    let compare = move |state: &Arc<State>| {
        let compared_keys = first_key..=last_key;
        state.get_table(table).dropping_keys.lock().retain(|key| !compared_keys.contains(key));
        // The table may have records that this node has handed off, and keeps only for a backup.
        if state.is_draining() {
            return None;
        }
        let mut fingerprints = Vec::with_capacity(record_count.min(PAGE_RECORD_COUNT));
        let add_record = |key, value: &[u8]| fingerprints.push(compute_fingerprint(&key, value));
        // Beyond the limit, the sender only repeats some records that are already here.
        let table = &state.get_table(table).table;
        log_storage_error(table.visit_range(compared_keys, 2 * PAGE_RECORD_COUNT, add_record))?;
        #[cfg(test)]
        state.repair.compared_record_count.fetch_add(fingerprints.len() as u64, SeqCst);
        let is_equal = compute_digest(&fingerprints) == digest;
        Some(if is_equal { Comparison::Equal } else { Comparison::Different(fingerprints) })
    };
    let comparison = state.run_blocking(compare).await?;
    state.sync_records(table).await?;
    Some(comparison)
}
