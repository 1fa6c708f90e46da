//! Hands off and repairs durable objects.
//!
//! Every holder checks its own copies, and the node that lacks one fetches it. That node merges
//! concurrent requests, so the holders need not agree on who repairs.
//!
//! A copy may be on any node that a write tries. Its record names it, so unlike a record it need not be
//! within the nodes that a search asks.

use super::Pacer;
use super::changes::RepairPlan;
use super::records::substitutes::{Failures, list_candidates};
use crate::objects::{ObjectRecord, Offer, Placement};
use crate::placement::{Router, SegmentCache};
use crate::quorum::{MAX_ATTEMPTS_PER_ITEM, split_by_size};
use crate::state::{State, log_storage_error};
use crate::stripes::StripeStatus;
use crate::transfer::estimate_length;
use hashfold_model::{
    Handle, Hash, HashRangeSet, Layout, Map, MemberRole, NodeIndex, NodeList, Position,
    REPLICA_COUNT, Set,
};
use hashfold_store::Replica;
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const PAGE_OBJECT_COUNT: usize = 4096;
/// What listing one object, and checking it with its holders, count toward the rate limit.
const LISTING_COST_BYTES: u64 = 64;
const CHECKING_COST_BYTES: u64 = 1024;
const MAX_COPY_BATCH_BYTES: u64 = 8 << 20;
/// A record follows its copies within this time, unless the upload has failed. A record that
/// stays unreachable gets no longer, because it must not block a drain for the sake of a hint.
const RECORD_TIMEOUT: Duration = Duration::from_secs(20);
/// Uploads, deletions and the other holders' repairs race with a pass, so a few objects of every
/// long pass fail once. Repeating the whole pass for them would never end under load.
const REPAIR_RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(500), Duration::from_secs(2)];
const MAX_DEFERRED_COUNT: usize = 1 << 16;

/// Lists the local durable copies that are not retired, in pages.
pub struct ReplicaScanner {
    pub next_hash: Option<Hash>,
    pub has_failed: bool,
}

impl ReplicaScanner {
    pub fn new() -> Self {
        Self { next_hash: Some(Hash::default()), has_failed: false }
    }

    pub async fn read_page(&mut self, state: &Arc<State>) -> Option<Vec<Replica>> {
        let start = self.next_hash?;
        let page = state
            .run_blocking(move |state| state.store.list_replicas(start, PAGE_OBJECT_COUNT))
            .await;
        self.has_failed = page.is_err();
        let mut page = log_storage_error(page)?;
        let last_replica = page.last().filter(|_| page.len() == PAGE_OBJECT_COUNT);
        self.next_hash = last_replica.and_then(|replica| replica.handle.hash.get_successor());
        let retired_hashes = state.retired_parts.replicas.lock();
        page.retain(|replica| !retired_hashes.contains(&replica.handle.hash));
        Some(page)
    }
}

struct Pass<'a> {
    state: &'a Arc<State>,
    router: Arc<Router>,
    pacer: Pacer,
    /// Nodes that failed or were full. The pass sends them nothing more.
    failed_nodes: Failures,
    /// Drops each copy of which this node is no holder, once the holders have confirmed theirs.
    drops_copies: bool,
    /// They are collected together, since a collection takes seconds however small it is.
    revoked_replicas: Vec<Replica>,
    /// They are tried again.
    failed_replicas: Vec<Replica>,
    /// The copies whose last attempt failed.
    failure_count: u64,
    /// The segments of those that were tried again.
    failed_ranges: HashRangeSet,
    /// The failed copies that stay as the last required replica, because a holder has refused its own.
    substitute_count: u64,
}

/// Returns whether this node has no copy left that it should not hold.
pub async fn hand_off_objects(state: Arc<State>, router: Router) -> bool {
    let changes = state.repair.changes.lock().clone();
    let router = Arc::new(router);
    let view = router.view();
    let mut pass = Pass::new(&state, router.clone(), Pacer::new(), true);
    let mut segments = SegmentCache::new(view, |position| {
        let holders = view.select_holders(position);
        let has_enough_holders = holders.len() >= router.get_required_count(holders.len());
        let is_under_replicated =
            !has_enough_holders || changes.count_lost_copies(view, position) > 0;
        let can_hand_off = has_enough_holders && holders.iter().all(|node| router.is_live(*node));
        (holders.contains(&state.local_index), is_under_replicated, can_hand_off)
    });
    let (mut misplaced_count, mut under_replicated_count) = (0, 0);
    let mut scanner = ReplicaScanner::new();
    while let Some(mut page) = scanner.read_page(&state).await {
        pass.pacer.reserve_bytes(&state, page.len() as u64 * LISTING_COST_BYTES).await;
        page.retain(|replica| {
            let (is_holder, is_under_replicated, can_hand_off) = *segments.get(replica.position);
            under_replicated_count += u64::from(is_under_replicated);
            misplaced_count += u64::from(!is_holder && !can_hand_off);
            !is_holder && can_hand_off
        });
        pass.process_page(page).await;
        if pass.is_view_outdated() {
            return false;
        }
    }
    let substitute_count = pass.substitute_count;
    pass.process_deferred_replicas().await;
    misplaced_count += pass.failure_count;
    if misplaced_count == 0 {
        *state.repair.unrecorded_copies.lock() = Map::default();
    }
    let mut health = state.repair.health.lock();
    health.misplaced_object_count = misplaced_count.saturating_sub(substitute_count);
    health.under_replicated_object_count = under_replicated_count;
    misplaced_count == 0 && !scanner.has_failed
}

/// Copies the local objects in the ranges of `plan` to their holders. Returns the ranges in which it
/// has failed.
pub async fn repair_objects(state: &Arc<State>, router: Router, plan: &RepairPlan) -> HashRangeSet {
    // The first view orders the whole pass, or objects would move into a class that it has scanned.
    let view = &router.view().clone();
    let changes = state.repair.changes.lock().clone();
    let mut pass = Pass::new(state, Arc::new(router), Pacer::for_plan(plan), false);
    let mut lost_copy_counts = SegmentCache::new(view, |position| {
        let is_affected = plan.ranges.overlaps(view.get_segment_bounds(position));
        is_affected.then(|| changes.count_lost_copies(view, position).min(REPLICA_COUNT - 1))
    });
    // Fewest copies first.
    for lost_copy_count in (0..REPLICA_COUNT).rev() {
        pass.pacer.set_urgency(plan.has_data_loss || lost_copy_count == REPLICA_COUNT - 1);
        let mut scanner = ReplicaScanner::new();
        while let Some(mut page) = scanner.read_page(state).await {
            pass.pacer.reserve_bytes(state, page.len() as u64 * LISTING_COST_BYTES).await;
            page.retain(|replica| *lost_copy_counts.get(replica.position) == Some(lost_copy_count));
            pass.process_page(page).await;
            if pass.is_view_outdated() {
                return plan.ranges.clone();
            }
        }
        if scanner.has_failed {
            return plan.ranges.clone();
        }
    }
    pass.process_deferred_replicas().await;
    pass.failed_ranges
}

/// Repairs objects of which this node may have no copy. Returns whether all have their replicas.
pub async fn repair_remote_objects(
    state: &Arc<State>,
    plan: &RepairPlan,
    replicas: Vec<Replica>,
) -> bool {
    let Some(router) = state.create_repair_router() else { return false };
    let mut pass = Pass::new(state, Arc::new(router), Pacer::for_plan(plan), false);
    pass.restore_placement(replicas, false).await;
    pass.failed_replicas.is_empty()
}

impl State {
    /// Whether the upload of a copy without a record may still write one that names this node.
    fn awaits_record(&self, hash: Hash) -> bool {
        let mut copies = self.repair.unrecorded_copies.lock();
        copies.entry(hash).or_insert_with(Instant::now).elapsed() < RECORD_TIMEOUT
    }
}

impl<'a> Pass<'a> {
    fn new(state: &'a Arc<State>, router: Arc<Router>, pacer: Pacer, drops_copies: bool) -> Self {
        Self {
            state,
            router,
            pacer,
            failed_nodes: Failures::default(),
            drops_copies,
            revoked_replicas: Vec::new(),
            failed_replicas: Vec::new(),
            failure_count: 0,
            failed_ranges: HashRangeSet::default(),
            substitute_count: 0,
        }
    }

    /// A repair outlasts the changes of other nodes, which would restart it without end in a large
    /// cluster. Each of them schedules its own repair.
    fn is_view_outdated(&self) -> bool {
        let view = self.state.get_view();
        view.version() != self.router.view().version()
            && (self.drops_copies || !view.is_up(self.state.local_index))
    }

    fn update_router(&mut self) {
        if self.router.view().version() != self.state.get_view().version() {
            let router = self.state.create_router();
            // Views only advance, so this check also covers the one of `router`.
            if !self.is_view_outdated() {
                (self.router, self.failed_nodes) = (Arc::new(router), Failures::default());
            }
        }
    }

    async fn process_page(&mut self, replicas: Vec<Replica>) {
        self.restore_placement(replicas, false).await;
        if self.revoked_replicas.len() + self.failed_replicas.len() >= MAX_DEFERRED_COUNT {
            self.process_deferred_replicas().await;
        }
    }

    async fn process_deferred_replicas(&mut self) {
        let mut retry_delays = REPAIR_RETRY_DELAYS.into_iter();
        loop {
            let revoked_hashes = self.revoked_replicas.iter().map(|replica| replica.handle.hash);
            self.state.collect_objects(revoked_hashes.collect()).await;
            // A revoked copy that stays was granted again, or its collection was inconclusive.
            let find_replica =
                |replica: Replica| self.state.store.find_replica(&replica.handle.hash);
            let mut replicas =
                Vec::from_iter(self.revoked_replicas.drain(..).filter_map(find_replica));
            let failed_replicas = self.failed_replicas.drain(..).filter_map(find_replica);
            // A handoff works only on misplaced copies, so its next pass is the retry. Only a draining
            // node cannot keep revoked copies until their collection succeeds.
            if self.drops_copies {
                self.failure_count += failed_replicas.count() as u64;
            } else {
                replicas.extend(failed_replicas);
            }
            let member = self.router.view().find_member(self.state.local_index);
            let is_draining = member.is_some_and(|member| member.role == MemberRole::Draining);
            let can_retry = (!self.drops_copies || is_draining)
                && !replicas.is_empty()
                && !self.is_view_outdated();
            let Some(delay) = retry_delays.next().filter(|_| can_retry) else {
                self.failure_count += replicas.len() as u64;
                let view = self.router.view();
                let segments = replicas.iter().map(|copy| view.get_segment_bounds(copy.position));
                self.failed_ranges = segments.chain(self.failed_ranges.iter()).collect();
                return;
            };
            tracing::debug!(object_count = replicas.len(), "repeating the repair of some objects");
            sleep(delay).await;
            self.failed_nodes = Failures::default();
            // Silent nodes can prevent a collection for long, and may have a newer grant.
            let keeps_revoked = retry_delays.len() == 0;
            self.restore_placement(replicas, keeps_revoked).await;
        }
    }

    /// Copies each object to the holders that lack it, and updates its record.
    async fn restore_placement(&mut self, replicas: Vec<Replica>, keeps_revoked: bool) {
        if replicas.is_empty() {
            return;
        }
        self.state.wait_until_log_is_current().await;
        self.update_router();
        let (state, drops_copies) = (self.state, self.drops_copies);
        self.pacer.reserve_bytes(state, replicas.len() as u64 * CHECKING_COST_BYTES).await;
        let records = self.read_object_records(&replicas).await;
        let (revoked, kept): (Vec<_>, Vec<_>) =
            replicas.into_iter().zip(records).partition(|(replica, record)| {
                !keeps_revoked
                    && record
                        .as_ref()
                        .is_some_and(|record| state.is_revoked(replica.handle.hash, record))
            });
        self.revoked_replicas.extend(revoked.into_iter().map(|(replica, _)| replica));
        let (replicas, records): (Vec<_>, Vec<_>) = kept.into_iter().unzip();

        let view = self.router.view();
        let mut holders = SegmentCache::new(view, |position| view.select_holders(position));
        let objects = replicas.iter().zip(&records).map(|(replica, record)| {
            // The record decides, so that copies from two uploads converge on one position.
            let position =
                record.as_ref().map_or(replica.position, ObjectRecord::get_replica_position);
            if record.as_ref().is_some_and(|record| record.get_layout() == Layout::Stripes) {
                state
                    .stripes
                    .queue
                    .lock()
                    .insert_blob(replica.handle.hash, StripeStatus::Unchecked);
            }
            (replica.handle, position, holders.get(position).clone())
        });
        let objects: Vec<(Handle, Position, NodeList)> = objects.collect();
        let is_dropped = |holders: &NodeList| drops_copies && !holders.contains(&state.local_index);
        let marked = objects.iter().filter(|(_, _, holders)| is_dropped(holders));
        let _marks = state.mark_objects(marked.map(|(handle, _, _)| handle.hash).collect());

        let mut confirmations = vec![NodeList::new(); objects.len()];
        self.place_replicas(&objects, &mut confirmations).await;
        self.place_on_substitutes(&objects, &mut confirmations).await;

        let (mut new_records, mut failed_hashes) = (Vec::new(), Set::default());
        let mut dropped_hashes = BTreeMap::<NodeList, Vec<Hash>>::new();
        for (((handle, position, holders), mut confirmed), record) in
            objects.into_iter().zip(confirmations).zip(records)
        {
            if confirmed.len() < self.router.get_required_count(holders.len())
                || self.router.view().lacks_domain_spread(position, &confirmed)
            {
                let is_substitute = is_dropped(&holders)
                    && self.is_substitute(position, &holders, &confirmed, record.as_ref());
                self.substitute_count += u64::from(is_substitute);
                failed_hashes.insert(handle.hash);
                continue;
            }
            if is_dropped(&holders) && record.is_none() && state.awaits_record(handle.hash) {
                failed_hashes.insert(handle.hash);
            } else if is_dropped(&holders) {
                let others = Set::from_iter(confirmed.iter().filter(|n| **n != state.local_index));
                assert_eq!(others.len(), confirmed.len(), "I8: {confirmed:?} justify a drop");
                state.repair.unrecorded_copies.lock().remove(&handle.hash);
                confirmed.sort_unstable();
                dropped_hashes.entry(confirmed.clone()).or_default().push(handle.hash);
            } else if !holders.contains(&state.local_index) {
                state.repair.request_object_handoff();
            }
            confirmed.sort_unstable();
            if let Some(mut record) = record.filter(|record| record.placement.holders != confirmed)
            {
                let generation = record.placement.generation.saturating_add(1);
                record.placement = Placement { generation, position, holders: confirmed };
                new_records.push((handle.hash, record));
            }
        }
        // A record that keeps another placement may still name this node.
        failed_hashes.extend(self.write_placements(new_records).await);
        dropped_hashes.retain(|_, hashes| {
            hashes.retain(|hash| !failed_hashes.contains(hash));
            !hashes.is_empty()
        });
        if !dropped_hashes.is_empty() {
            let dropped_count = dropped_hashes.values().map(|hashes| hashes.len() as u64).sum();
            let removed = state.release_replica_groups(dropped_hashes).await;
            self.failure_count += log_storage_error(removed).map_or(dropped_count, |()| 0);
        }
        let failed = replicas.into_iter().filter(|copy| failed_hashes.contains(&copy.handle.hash));
        self.failed_replicas.extend(failed);
    }

    /// Whether the local copy, the `confirmed` ones and those that `record` names on other substitutes
    /// are a full set of replicas, and each of the other `holders` has refused a copy. It justifies no drop.
    fn is_substitute(
        &self,
        position: Position,
        holders: &NodeList,
        confirmed: &NodeList,
        record: Option<&ObjectRecord>,
    ) -> bool {
        let is_settled =
            |node: &NodeIndex| confirmed.contains(node) || self.failed_nodes.contains(*node);
        let candidates = list_candidates(self.router.view(), position, MAX_ATTEMPTS_PER_ITEM, None);
        let local_index = self.state.local_index;
        let Some(rank) = candidates.iter().position(|node| *node == local_index) else {
            return false;
        };
        // An earlier substitute rejects a confirmation during its own handoff of the object.
        let is_rejecting = |node: &&NodeIndex| !is_settled(node) && self.router.is_live(**node);
        let substitutes =
            candidates[..rank].iter().filter(is_rejecting).chain(&candidates[rank + 1..]);
        let is_recorded = |node: &&_| record.is_some_and(|r| r.placement.holders.contains(node));
        confirmed.len() + 1 + substitutes.filter(is_recorded).count() >= REPLICA_COUNT
            && holders.iter().all(is_settled)
            && self.failed_nodes.have_answered(&self.router, holders)
    }

    /// Before a drop, one replica cannot show that the record does not name this node. Nor can it
    /// show a revocation: it may have missed a later upload, whose copies would then go unrepaired.
    async fn read_object_records(&self, replicas: &[Replica]) -> Vec<Option<ObjectRecord>> {
        let state = self.state;
        let hashes: Vec<Hash> = replicas.iter().map(|replica| replica.handle.hash).collect();
        let mut records = state.read_records::<ObjectRecord>(&hashes).await;
        let is_inconclusive = |hash: Hash, record: &Option<ObjectRecord>| match record {
            Some(record) if state.is_revoked(hash, record) => true,
            Some(record) if record.placement.holders.contains(&state.local_index) => false,
            _ => self.drops_copies,
        };
        let inconclusive = hashes
            .iter()
            .zip(&mut records)
            .filter(|(hash, record)| is_inconclusive(**hash, record));
        let (hashes, slots): (Vec<Hash>, Vec<_>) = inconclusive.unzip();
        let results = state.search_records(&hashes, |_| true).await;
        for (slot, (record, _)) in slots.into_iter().zip(results) {
            *slot = record.or(slot.take());
        }
        records
    }

    /// Returns the objects whose placement was not acknowledged, or lost to a newer one.
    async fn write_placements(&self, records: Vec<(Hash, ObjectRecord)>) -> Set<Hash> {
        let mut merged = self.state.write_records(records.clone()).await.into_iter().flatten();
        let stale = records.into_iter().filter(|(_, record)| {
            merged.next().is_none_or(|merged| !merged.has_placement_of(record))
        });
        stale.map(|(hash, _)| hash).collect()
    }

    /// Replaces each holder that refused a copy with the next node in the order.
    async fn place_on_substitutes(
        &mut self,
        objects: &[(Handle, Position, NodeList)],
        confirmations: &mut [NodeList],
    ) {
        let router = &*self.router.clone();
        let last_node = self.drops_copies.then_some(self.state.local_index);
        let mut candidates = SegmentCache::new(router.view(), |position| {
            list_candidates(router.view(), position, MAX_ATTEMPTS_PER_ITEM, last_node)
        });
        let view = router.view();
        for rank in REPLICA_COUNT..MAX_ATTEMPTS_PER_ITEM {
            let mut is_complete = true;
            let select_substitute = |(object, confirmed): (&(_, _, NodeList), &NodeList)| {
                let (handle, position, holders) = object;
                let lacks_copy = confirmed.len() < holders.len();
                let is_needed = (lacks_copy || view.lacks_domain_spread(*position, confirmed))
                    && self.failed_nodes.have_answered(router, holders);
                is_complete &= !is_needed;
                let node = is_needed.then(|| candidates.get(*position).get(rank).copied());
                let node = node.flatten().filter(|node| {
                    (lacks_copy || view.find_domain(*node) != view.find_domain(confirmed[0]))
                        && router.is_live(*node)
                });
                (*handle, *position, NodeList::from_iter(node))
            };
            let substitutions = objects.iter().zip(&*confirmations).map(select_substitute);
            let substitutions: Vec<_> = substitutions.collect();
            if is_complete {
                break;
            }
            if substitutions.iter().any(|(_, _, nodes)| !nodes.is_empty()) {
                self.place_replicas(&substitutions, confirmations).await;
            }
        }
    }

    /// Copies each object to those of its listed nodes that lack it, and adds the nodes that have
    /// it afterwards to `confirmations`.
    async fn place_replicas(
        &mut self,
        objects: &[(Handle, Position, NodeList)],
        confirmations: &mut [NodeList],
    ) {
        let state = self.state;
        // A comparison after a restart must not read every disk.
        let replies = state.query_copies(objects, self.drops_copies).await;
        confirmations.iter_mut().zip(replies).for_each(|(nodes, reply)| nodes.extend(reply));
        let mut assignments = BTreeMap::<NodeIndex, Vec<u32>>::new();
        let mut offers = Vec::new();
        for (index, ((handle, position, holders), confirmed)) in
            (0..).zip(objects.iter().zip(&*confirmations))
        {
            for node in holders.iter().filter(|node| !confirmed.contains(node)) {
                assignments.entry(*node).or_default().push(index);
            }
            let sources = confirmed.iter().copied().chain([state.local_index]).collect();
            offers.push(Offer::from_nodes(*handle, *position, sources));
        }
        let offers: Arc<[Offer]> = offers.into();
        let get_size = |index: &u32| estimate_length(&offers[*index as usize].handle);
        for (node, indexes) in assignments {
            for (indexes, size_bytes) in split_by_size(&indexes, MAX_COPY_BATCH_BYTES, get_size) {
                if self.failed_nodes.contains(node)
                    || !self.router.is_live(node)
                    || self.is_view_outdated()
                {
                    break;
                }
                self.pacer.reserve_bytes(state, size_bytes).await;
                let started_at = Instant::now();
                let reply = state.send_offers(node, offers.clone(), indexes.into()).await;
                let Ok(rejected_offsets) =
                    reply.inspect_err(|failure| self.failed_nodes.insert(node, *failure))
                else {
                    break;
                };
                self.pacer.charge_duration(started_at);
                state.repair.copied_bytes.add_bytes(size_bytes as usize);
                let rejected_offsets = Set::from_iter(rejected_offsets);
                for (offset, index) in (0..).zip(indexes) {
                    if !rejected_offsets.contains(&offset) {
                        confirmations[*index as usize].push(node);
                    }
                }
            }
        }
    }
}
