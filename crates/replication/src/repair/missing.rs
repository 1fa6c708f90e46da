//! Finds the objects that have a record but no reachable copy.
//!
//! Repair starts from copies, so it cannot notice these. Every holder of a record checks it after
//! a repair that concerns one of the object's holders. That also starts the repair of the shards and
//! replicas that lie beyond the ranges that a change affects.

use super::Pacer;
use super::changes::RepairPlan;
use super::objects::repair_remote_objects;
use crate::messages::FindCopies;
use crate::objects::{GrantState, ObjectRecord};
use crate::records::Record;
use crate::state::{State, log_storage_error};
use crate::stripes::StripeSurvey;
use crate::{LocateError, Replication, TransferMeter, repair::MAX_RETRY_DELAY};
use futures::future::join_all;
use hashfold_model::{
    ClusterView, Hash, Layout, Map, Member, NodeIndex, NodeList, REPLICA_COUNT, Set, TenantId,
};
use hashfold_store::Replica;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const PAGE_RECORD_COUNT: usize = 4096;
/// What checking one record counts toward the rate limit.
const CHECKING_COST_BYTES: u64 = 256;
const MIN_RECHECK_INTERVAL: Duration = Duration::from_secs(2);
const RECHECK_INTERVAL_PER_OBJECT: Duration = Duration::from_millis(1);

/// An object without a reachable copy.
pub struct MissingObject {
    tenants: Vec<TenantId>,
    /// Its record names no holders, so the acknowledgement survives restarts and handoffs.
    is_acknowledged: bool,
}

/// What the nodes that may have an object's replicas or shards have answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Availability {
    /// A replica, or enough shards to decode it.
    Stored,
    /// No node has answered that it has a copy, and some have not answered or have a virtual one.
    Unreachable,
    Lost,
}

pub async fn handle_find_copies(
    state: Arc<State>,
    _sender: NodeIndex,
    FindCopies { hashes }: FindCopies,
) -> Option<Vec<Availability>> {
    let find = move |state: &Arc<State>| {
        let find_copy = |hash| match state.has_active_replica(hash) {
            true => Availability::Stored,
            false if state.has_virtual_copy(hash) => Availability::Unreachable,
            false => Availability::Lost,
        };
        hashes.iter().map(find_copy).collect()
    };
    Some(state.run_blocking(find).await)
}

/// The recorded holders, and then the nodes to which a repair may have moved the object. Also
/// returns whether there are more.
fn list_candidates(view: &ClusterView, record: &ObjectRecord) -> (NodeList, bool) {
    let mut nodes = record.placement.holders.clone();
    nodes.retain(|node| view.find_member(*node).is_some());
    let candidates = view.list_candidates(record.placement.position);
    for node in candidates.nodes {
        if !nodes.contains(&node) {
            nodes.push(node);
        }
    }
    (nodes, candidates.is_truncated)
}

impl State {
    pub async fn probe_copies(
        self: &Arc<Self>,
        records: &[(Hash, ObjectRecord)],
    ) -> Vec<Availability> {
        let mut results = self.probe_layouts(records).await;
        // A conversion may have overtaken the record or the probe.
        let doubtful = records.iter().zip(&mut results).filter(|((hash, record), result)| {
            **result != Availability::Stored && self.may_be_striped(&record.get_handle(*hash))
        });
        let (mut records, slots): (Vec<_>, Vec<_>) =
            doubtful.map(|(record, slot)| (record.clone(), slot)).unzip();
        if !records.is_empty() {
            let hashes = Vec::from_iter(records.iter().map(|(hash, _)| *hash));
            let current_records = self.read_all_replicas::<ObjectRecord>(&hashes, |_| true).await;
            for ((_, record), current) in records.iter_mut().zip(current_records) {
                current.inspect(|current| _ = record.merge_from(current));
            }
            for (slot, result) in slots.into_iter().zip(self.probe_layouts(&records).await) {
                *slot = result;
            }
        }
        results
    }

    async fn probe_layouts(&self, records: &[(Hash, ObjectRecord)]) -> Vec<Availability> {
        let (view, code) = (self.get_view(), self.get_storage_policy().code);
        let (striped, replicated): (Vec<_>, Vec<_>) =
            records.iter().partition(|(_, record)| record.stripe.is_some());
        let surveys = Vec::from_iter(
            striped
                .iter()
                .map(|(hash, record)| StripeSurvey::for_record(&view, *hash, record, code)),
        );
        let (surveys, replica_results) =
            futures::join!(self.survey_stripes(surveys), self.probe_replicas(&replicated));
        let mut stripe_results = surveys.iter().map(|survey| match survey.is_readable() {
            true => Availability::Stored,
            false if survey.is_conclusive() => Availability::Lost,
            false => Availability::Unreachable,
        });
        let mut replica_results = replica_results.into_iter();
        let results = records.iter().filter_map(|(_, record)| match record.stripe {
            Some(_) => stripe_results.next(),
            None => replica_results.next(),
        });
        results.collect()
    }

    /// Asks one candidate of each object at a time, since the first usually has a copy.
    async fn probe_replicas(&self, records: &[&(Hash, ObjectRecord)]) -> Vec<Availability> {
        let view = self.get_view();
        let start_probe = |(_, record): &(Hash, ObjectRecord)| match list_candidates(&view, record)
        {
            (nodes, true) => (nodes.into_iter(), Availability::Unreachable),
            (nodes, false) => (nodes.into_iter(), Availability::Lost),
        };
        let (mut candidates, mut results): (Vec<_>, Vec<_>) =
            records.iter().copied().map(start_probe).unzip();
        loop {
            let mut queries = BTreeMap::<NodeIndex, Vec<usize>>::new();
            for (index, nodes) in candidates.iter_mut().enumerate() {
                if let Some(node) = nodes.next().filter(|_| results[index] != Availability::Stored)
                {
                    queries.entry(node).or_default().push(index);
                }
            }
            if queries.is_empty() {
                return results;
            }
            let calls = queries.iter().map(async |(node, indexes)| {
                view.is_up(*node).then_some(())?;
                let hashes: Vec<Hash> = indexes.iter().map(|index| records[*index].0).collect();
                let size_bytes = size_of_val(&hashes[..]) as u64;
                self.call(*node, FindCopies { hashes }, size_bytes).await
            });
            let replies = join_all(calls).await;
            for (indexes, reply) in queries.values().zip(replies) {
                for (offset, index) in indexes.iter().enumerate() {
                    match reply.as_ref().and_then(|answers| answers.get(offset)) {
                        Some(Availability::Lost) => {}
                        Some(answer) => results[*index] = *answer,
                        None => results[*index] = Availability::Unreachable,
                    }
                }
            }
        }
    }

    /// Has each object's only live holder read its copy, which discards a damaged one.
    async fn verify_last_copies(self: &Arc<Self>, records: &[(Hash, ObjectRecord)]) {
        let router = self.create_router();
        let create_query = |(hash, record): &(Hash, ObjectRecord)| {
            let mut nodes = record.placement.holders.clone();
            nodes.retain(|node| router.view().is_up(*node) && router.is_live(*node));
            (nodes.len() == 1 && record.placement.holders.len() > 1)
                .then(|| (record.get_handle(*hash), record.placement.position, nodes))
        };
        self.confirm_replicas(&Vec::from_iter(records.iter().filter_map(create_query))).await;
        let stripes = records.iter().filter_map(|(hash, record)| record.locate_stripe(*hash));
        self.verify_last_shards(Vec::from_iter(stripes)).await;
    }

    /// Makes `NotFound` of each record whose object no node has. It asks only for those that have lost
    /// redundancy, since a damaged copy may have been their last.
    pub async fn discard_records_without_copies(
        self: &Arc<Self>,
        hashes: &[Hash],
        records: &mut [Result<ObjectRecord, LocateError>],
    ) {
        let view = self.get_view();
        let doubtful = hashes.iter().zip(records).filter_map(|(hash, slot)| {
            let record = slot.as_ref().ok().filter(|record| {
                let max_count = REPLICA_COUNT.min(view.members().len());
                count_required_failures(&view, *hash, record) < max_count
            })?;
            Some(((*hash, record.clone()), slot))
        });
        let (doubtful_records, slots): (Vec<_>, Vec<_>) = doubtful.unzip();
        for (slot, result) in slots.into_iter().zip(self.probe_copies(&doubtful_records).await) {
            if result != Availability::Stored {
                *slot = Err(LocateError::NotFound);
            }
        }
    }

    /// The tenants whose grants are not known to be revoked.
    fn list_tenants(&self, hash: Hash, record: &ObjectRecord) -> Vec<TenantId> {
        let tenants = record.grants.iter().map(|grant| grant.tenant);
        tenants
            .filter(|id| self.get_grant_state(Some(*id), hash, record) != Ok(GrantState::Revoked))
            .collect()
    }

    /// Updates the list of missing objects for `records`.
    pub async fn check_records(self: &Arc<Self>, mut records: Vec<(Hash, ObjectRecord)>) {
        records.retain(|(hash, record)| !self.list_tenants(*hash, record).is_empty());
        let results = self.probe_copies(&records).await;
        let mut missing_objects = self.repair.missing_objects.lock();
        for ((hash, record), result) in records.into_iter().zip(results) {
            // The sweep collects the copies of a failed write, whose record may arrive later.
            let is_failed_write = result == Availability::Lost && record.is_unconfirmed();
            if result == Availability::Stored || is_failed_write {
                missing_objects.remove(&hash);
                self.remove_virtual_copy(&hash);
            } else {
                let tenants = self.list_tenants(hash, &record);
                let is_acknowledged = record.list_holders().next().is_none();
                missing_objects.insert(hash, MissingObject { tenants, is_acknowledged });
                self.repair.recheck_request.notify_one();
            }
        }
    }
}

/// How many of the recorded holders that are up, and have never lost their disks, must fail to make
/// the object unreadable.
fn count_required_failures(view: &ClusterView, hash: Hash, record: &ObjectRecord) -> usize {
    let is_original = |member: &&Member| member.is_up && member.incarnation == 0;
    let count_original = |nodes: &NodeList| {
        nodes.iter().filter_map(|node| view.find_member(*node)).filter(is_original).count()
    };
    match record.locate_stripe(hash) {
        Some(location) => {
            let data_count = location.stripe.code.data_count.into();
            (count_original(&location.holders) + 1).saturating_sub(data_count)
        }
        None => count_original(&record.placement.holders),
    }
}

/// Checks the local records that the changes of `plan` may concern. Returns false after a storage error,
/// or if a replica that no range covers could not be repaired.
pub async fn find_missing_objects(state: &Arc<State>, plan: &RepairPlan) -> bool {
    // The records that a drained node keeps for a backup may be outdated.
    if state.object_table.populated_ranges.lock().is_empty() {
        return true;
    }
    let view = state.get_view();
    let is_doubtful = |(hash, record): &(Hash, ObjectRecord)| {
        plan.contains(state.local_index)
            || record.get_layout() == Layout::Replicas
                && count_required_failures(&view, *hash, record) == 0
            || record.list_holders().any(|node| plan.contains(node))
    };
    let surveys_stripes = plan.has_data_loss || plan.contains(state.local_index);
    let (mut pacer, mut next_key) = (Pacer::for_plan(plan), Some(Hash::default()));
    let (mut reaches, mut is_repaired) = (Map::default(), true);
    let mut has_distant_replica = |record: &ObjectRecord| {
        record.placement.holders.iter().any(|node| {
            let reach = reaches.entry(*node).or_insert_with(|| view.compute_reach(*node));
            !reach.contains(record.placement.position)
        })
    };
    while let Some(start) = next_key {
        let scan =
            move |state: &Arc<State>| state.object_table.table.scan(start, PAGE_RECORD_COUNT);
        let Some(page) = log_storage_error(state.run_blocking(scan).await) else { return false };
        next_key = page.get(PAGE_RECORD_COUNT - 1).and_then(|(key, _)| key.get_successor());
        pacer.reserve_bytes(state, page.len() as u64 * CHECKING_COST_BYTES).await;
        let records = page.iter().filter_map(|(key, bytes)| Some((*key, Record::decode(bytes)?)));
        let mut records = Vec::from_iter(records.filter(is_doubtful));
        let mut replicas = Vec::new();
        for (hash, record) in &records {
            let is_striped = record.get_layout() == Layout::Stripes;
            if !is_striped && !has_distant_replica(record) || state.is_revoked(*hash, record) {
                continue;
            } else if is_striped && surveys_stripes {
                state.stripes.queue.lock().request_check(*hash);
            } else if is_striped {
                let nodes =
                    NodeList::from_iter(record.list_holders().filter(|n| plan.contains(*n)));
                state.stripes.queue.lock().request_holder_check(*hash, &nodes);
            } else if !record.is_unconfirmed() {
                let (handle, position) = (record.get_handle(*hash), record.placement.position);
                replicas.push(Replica { handle, position });
            }
        }
        // The queued check reports any other stripe that proves unreadable.
        records.retain(|(hash, record)| {
            surveys_stripes
                || record.get_layout() == Layout::Replicas
                || count_required_failures(&view, *hash, record) < REPLICA_COUNT
        });
        state.check_records(records).await;
        replicas
            .retain(|copy| !state.repair.missing_objects.lock().contains_key(&copy.handle.hash));
        is_repaired &= replicas.is_empty() || repair_remote_objects(state, plan, replicas).await;
    }
    is_repaired
}

/// Forgets the missing objects that were uploaded again, restored or deleted.
pub async fn recheck_missing_objects(state: Arc<State>) {
    loop {
        state.repair.recheck_request.notified().await;
        let hashes: Vec<Hash> = state.repair.missing_objects.lock().keys().copied().collect();
        let interval = RECHECK_INTERVAL_PER_OBJECT * hashes.len() as u32;
        sleep(interval.clamp(MIN_RECHECK_INTERVAL, 10 * MAX_RETRY_DELAY)).await;
        for hashes in hashes.chunks(PAGE_RECORD_COUNT) {
            let mut records = Vec::new();
            for (hash, result) in hashes
                .iter()
                .zip(state.find_object_records(None, hashes, GrantState::HeldForRoot).await)
            {
                match result {
                    Ok(record) => records.push((*hash, record)),
                    Err(LocateError::NotFound) => {
                        state.repair.missing_objects.lock().remove(hash);
                        state.remove_virtual_copy(hash);
                    }
                    Err(LocateError::Unavailable) => state.repair.recheck_request.notify_one(),
                }
            }
            state.check_records(records).await;
        }
    }
}

impl Replication {
    /// The objects without a reachable copy whose records this node holds, with their tenants.
    pub fn list_missing_objects(&self, limit: usize) -> Vec<(Hash, Vec<TenantId>)> {
        let missing_objects = self.state.repair.missing_objects.lock();
        missing_objects
            .iter()
            .take(limit)
            .map(|(hash, item)| (*hash, item.tenants.clone()))
            .collect()
    }

    pub fn has_unacknowledged_objects(&self) -> bool {
        self.state.repair.missing_objects.lock().values().any(|item| !item.is_acknowledged)
    }

    /// Clears the holders in the records of the missing objects. A copy that turns up restores them.
    pub async fn acknowledge_missing_objects(&self) {
        let state = &self.state;
        let hashes: Vec<Hash> = state.repair.missing_objects.lock().keys().copied().collect();
        for hashes in hashes.chunks(PAGE_RECORD_COUNT) {
            let results = state.find_object_records(None, hashes, GrantState::HeldForRoot).await;
            let found = hashes.iter().zip(results).filter_map(|(hash, r)| Some((*hash, r.ok()?)));
            let mut records: Vec<_> = found.collect();
            let mut results = state.probe_copies(&records).await.into_iter();
            records.retain(|_| results.next() == Some(Availability::Lost));
            for (_, record) in &mut records {
                record.placement.clear_holders();
                record.clear_stripe();
            }
            if state.write_records(records.clone()).await.is_ok() {
                state.check_records(records).await;
            }
        }
    }

    /// Asks for the replicas and shards of each object that any tenant has. Cached copies do not count.
    pub async fn probe_objects(&self, hashes: &[Hash]) -> Vec<Result<Availability, LocateError>> {
        let results = self.state.find_object_records(None, hashes, GrantState::HeldForRoot).await;
        let found = hashes.iter().zip(&results);
        let records = Vec::from_iter(found.filter_map(|(hash, r)| Some((*hash, r.clone().ok()?))));
        let mut answers = self.state.probe_copies(&records).await.into_iter();
        let mut take_answer = |_| answers.next().unwrap_or(Availability::Unreachable);
        results.into_iter().map(|result| result.map(&mut take_answer)).collect()
    }

    /// Those of `hashes` that have a record, and of which every node that could have a copy has
    /// answered that it has none.
    pub async fn find_lost_objects(&self, hashes: &[Hash]) -> Set<Hash> {
        if hashes.is_empty() {
            return Set::default();
        }
        let view = self.state.get_view();
        let results = hashes.iter().zip(self.probe_objects(hashes).await);
        let lost = results.filter(|(_, result)| *result == Ok(Availability::Lost));
        let lost_hashes: Set<Hash> = lost.map(|(hash, _)| *hash).collect();
        let is_conclusive = lost_hashes.is_empty() || self.state.is_view_current(&view).await;
        if is_conclusive { lost_hashes } else { Set::default() }
    }

    /// Whether each object that `roots` reach has a grant of `tenant` and a reachable durable copy.
    /// It replicates nothing, so full disks do not affect it.
    pub async fn are_closures_readable(&self, tenant: TenantId, roots: &[Hash]) -> bool {
        let state = &self.state;
        let locations = state.locate_objects(Some(tenant), roots).await;
        let Ok(locations) = locations.into_iter().collect() else { return false };
        let closure = state.expand_closure(locations, &TransferMeter::default()).await;
        if !closure.missing_trees.is_empty() {
            return false;
        }
        for objects in closure.objects.chunks(PAGE_RECORD_COUNT) {
            let hashes = Vec::from_iter(objects.iter().map(|object| object.handle.hash));
            let finding = state.find_object_records(Some(tenant), &hashes, GrantState::HeldForRoot);
            let results = hashes.iter().zip(finding.await);
            let records: Vec<_> = results.filter_map(|(hash, r)| Some((*hash, r.ok()?))).collect();
            if records.len() < hashes.len() {
                return false;
            }
            state.verify_last_copies(&records).await;
            if state.probe_copies(&records).await.iter().any(|a| *a != Availability::Stored) {
                return false;
            }
        }
        true
    }
}
