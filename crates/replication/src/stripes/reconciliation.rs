//! Brings each queued blob to its layout: it repairs, hands off and converts stripes.
//!
//! Any node may check a blob. It asks the blob's builder to create what is missing, and the holders of
//! surplus parts to drop those. It checks again until it sees the result, so no request has to arrive.

use super::StripeStatus::{self, Deferred, Degraded, Misplaced, Unconverted};
use super::messages::RequestReconciliation;
use super::{StripeLocation, StripeSurvey};
use crate::WriteBarrier;
use crate::objects::ObjectRecord;
use crate::repair::Pacer;
use crate::state::State;
use futures::{StreamExt, stream};
use hashfold_model::{
    ClusterView, Hash, Kind, Layout, Map, Member, MemberRole, NodeIndex, NodeList, Position,
    REPLICA_COUNT, StoragePolicy, Stripe,
};
use std::{mem::take, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const BATCH_BLOB_COUNT: usize = 128;
const CONCURRENT_BLOB_COUNT: usize = 4;
/// What checking one blob with its holders counts toward the rate limit.
const CHECKING_COST_BYTES: u64 = 16 << 10;
const HOLDER_CHECKING_COST_BYTES: u64 = 1 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A rebuilt shard costs many times its size in reads. So a stripe that still tolerates more failures
/// than replicas do waits this many grace periods for a holder that is down.
const EXTENDED_GRACE_FACTOR: u32 = 15;
/// The grace period of a stripe for which [`is_exposed`] holds.
const EXPOSED_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// With a larger share of the members down, too many stripes would be rebuilt during a restart.
const MEMBERS_PER_DOWN_NODE: usize = 16;

/// `None` if this node has nothing left to do for a blob.
type Outcome = Option<StripeStatus>;

/// Whether a stripe tolerates fewer failures than replicas do, and is one of few such stripes.
pub(super) fn is_exposed(view: &ClusterView, tolerated_count: usize) -> bool {
    let count_down_nodes = || view.members().iter().filter(|member| !member.is_up).count();
    tolerated_count < REPLICA_COUNT - 1
        && count_down_nodes() * MEMBERS_PER_DOWN_NODE <= view.members().len()
}

impl State {
    /// Has `nodes` check the blob soon. With `has_changed`, they skip their retry delay.
    fn request_reconciliation(&self, hash: Hash, nodes: NodeList, has_changed: bool) {
        let mut queue = self.stripes.queue.lock();
        for node in nodes.into_iter().filter(|node| has_changed || *node != self.local_index) {
            *queue.unsent_requests.entry(node).or_default().entry(hash).or_default() |= has_changed;
        }
    }

    /// Tells `nodes` that their parts of the blob may be surplus now.
    pub fn announce_layout_change(&self, hash: Hash, nodes: NodeList) {
        self.request_reconciliation(hash, nodes, true);
    }

    fn send_reconciliation_requests(self: &Arc<Self>) {
        let requests = take(&mut self.stripes.queue.lock().unsent_requests);
        for (node, blobs) in requests.into_iter().filter(|(node, _)| self.get_view().is_up(*node)) {
            let (state, blobs) = (self.clone(), Vec::from_iter(blobs));
            let size_bytes = size_of_val(&blobs[..]) as u64;
            self.tasks.spawn(async move {
                state.call(node, RequestReconciliation { blobs }, size_bytes).await;
            });
        }
    }

    /// Whether replicas on `nodes` make an object at `position` durable.
    pub(super) fn are_replicas_sufficient(&self, position: Position, nodes: &[NodeIndex]) -> bool {
        let (router, mut nodes) = (self.create_router(), NodeList::from_slice(nodes));
        let view = router.view();
        nodes.retain(|node| view.find_member(*node).is_some_and(Member::can_hold_replicas));
        nodes.len() >= router.get_required_count(view.select_holders(position).len())
            && !view.lacks_domain_spread(position, &nodes)
    }
}

pub async fn run_reconciliations(state: Arc<State>) {
    let mut reconciler = Reconciler {
        view: Arc::default(),
        policy: StoragePolicy::default(),
        failure_times: Map::default(),
        pacer: tokio::sync::Mutex::new(Pacer::new()),
        state: state.clone(),
    };
    loop {
        state.send_reconciliation_requests();
        reconciler.update_view();
        let is_active =
            reconciler.view.find_member(state.local_index).is_some_and(Member::can_vote);
        let checks =
            state.stripes.queue.lock().begin_checks(BATCH_BLOB_COUNT * usize::from(is_active));
        if checks.is_empty() {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        let hashes = reconciler.settle_holder_checks(checks).await;
        if !hashes.is_empty() {
            reconciler.reconcile_blobs(hashes).await;
        }
    }
}

struct Reconciler {
    state: Arc<State>,
    view: Arc<ClusterView>,
    policy: StoragePolicy,
    /// When this node first saw each member that is down as down.
    failure_times: Map<NodeIndex, Instant>,
    pacer: tokio::sync::Mutex<Pacer>,
}

impl Reconciler {
    fn update_view(&mut self) {
        let view = self.state.get_view();
        if view.version() != self.view.version() {
            let get_time =
                |node| self.failure_times.get(&node).copied().unwrap_or_else(Instant::now);
            let down_members = view.members().iter().filter(|member| !member.is_up);
            self.failure_times = down_members.map(|m| (m.index, get_time(m.index))).collect();
        }
        (self.view, self.policy) = (view, self.state.get_storage_policy());
    }

    async fn reserve_bytes(&self, size_bytes: u64, is_urgent: bool) {
        let mut pacer = self.pacer.lock().await;
        pacer.set_urgency(is_urgent);
        pacer.reserve_bytes(&self.state, size_bytes).await;
    }

    /// Returns the blobs that need a survey.
    async fn settle_holder_checks(&self, checks: Vec<(Hash, Option<NodeList>)>) -> Vec<Hash> {
        let mut hashes = Vec::from_iter(checks.iter().map(|(hash, _)| *hash));
        let checks = Vec::from_iter(checks.into_iter().filter_map(|(h, nodes)| Some((h, nodes?))));
        if checks.is_empty() {
            return hashes;
        }
        self.reserve_bytes(checks.len() as u64 * HOLDER_CHECKING_COST_BYTES, true).await;
        let stripes = self.state.check_doubtful_holders(&self.view, &checks).await;
        let mut queue = self.state.stripes.queue.lock();
        for (StripeLocation { stripe, holders: mut down_nodes }, doubtful_nodes) in stripes {
            down_nodes.retain(|node| !self.view.is_up(*node));
            let hash = stripe.handle.hash;
            let tolerated_count =
                usize::from(stripe.code.parity_count).saturating_sub(down_nodes.len());
            // The failure of any other holder causes its own check.
            if !down_nodes.iter().any(|node| doubtful_nodes.contains(node)) {
                queue.finish_check(hash, None, NodeList::new());
            } else if let Some(deadline) = self.find_grace_end(&down_nodes, tolerated_count, false)
            {
                queue.await_holders(hash, down_nodes, deadline);
            } else {
                continue;
            }
            hashes.retain(|other| *other != hash);
        }
        hashes
    }

    async fn reconcile_blobs(&mut self, hashes: Vec<Hash>) {
        self.reserve_bytes(hashes.len() as u64 * CHECKING_COST_BYTES, true).await;
        self.state.wait_until_log_is_current().await;
        let results = self.state.search_records::<ObjectRecord>(&hashes, |_| false).await;
        self.update_view();
        let (reconciler, state) = (&*self, &self.state);
        let (mut records, mut surveys, mut ungranted) = (Vec::new(), Vec::new(), Vec::new());
        for (hash, (record, status)) in hashes.into_iter().zip(results) {
            match record {
                Some(record) if record.kind == Kind::Blob && !state.is_revoked(hash, &record) => {
                    let mut survey =
                        StripeSurvey::for_record(&self.view, hash, &record, self.policy.code);
                    for shard in state.find_active_shards(&hash) {
                        survey.include_siblings(&self.view, &shard);
                    }
                    surveys.push(survey);
                    records.push(record);
                }
                record => ungranted.push((hash, record, status.is_ok())),
            }
        }
        let checks = state.survey_stripes(surveys).await.into_iter().zip(records);
        let check_blob = |(survey, record): (StripeSurvey, ObjectRecord)| async move {
            let (hash, absent_nodes) = (survey.get_hash(), survey.list_absent_holders());
            let layout = reconciler.select_layout(&survey, &record);
            let tolerated_count = survey.count_tolerated_failures();
            let blocks_drain = reconciler.blocks_drain(&survey);
            if (layout, record.get_layout()) == (Layout::Stripes, Layout::Stripes)
                && let Some(deadline) =
                    reconciler.find_grace_end(&absent_nodes, tolerated_count, blocks_drain)
            {
                return state.stripes.queue.lock().await_holders(hash, absent_nodes, deadline);
            }
            let outcome = match layout {
                Layout::Stripes => reconciler.reconcile_stripe(survey, record).await,
                Layout::Replicas => reconciler.reconcile_replicas(survey, record).await,
            };
            tracing::trace!(%hash, ?outcome, "checked the layout of a blob");
            state.stripes.queue.lock().finish_check(hash, outcome, absent_nodes);
        };
        stream::iter(checks).for_each_concurrent(CONCURRENT_BLOB_COUNT, check_blob).await;

        let revoked = ungranted.iter().filter(|(_, record, _)| record.is_some());
        state.collect_objects(revoked.map(|(hash, ..)| *hash).collect()).await;
        for (hash, record, is_conclusive) in ungranted {
            // The sweep collects shards that have no record.
            let is_pending =
                !is_conclusive || record.is_some() && state.store.has_durable_data(&hash);
            let outcome = self.release_draining_node(hash, record.as_ref()).await;
            let outcome = outcome.or(is_pending.then_some(Deferred));
            state.stripes.queue.lock().finish_check(hash, outcome, NodeList::new());
        }
    }

    fn select_layout(&self, survey: &StripeSurvey, record: &ObjectRecord) -> Layout {
        let code = record.stripe.as_ref().map_or(self.policy.code, |stripe| stripe.code);
        if !self.view.can_hold_stripe(code, |member| member.role.is_replica_holder()) {
            Layout::Replicas
        } else if self.policy.converts_existing || survey.is_recorded_stripe_lost() {
            // A record outlives a deleted stripe, and must not decide the layout of a later upload.
            record.select_layout(&self.policy)
        } else {
            record.get_layout()
        }
    }

    /// For a blob of which no layout can be completed.
    async fn release_draining_node(&self, hash: Hash, record: Option<&ObjectRecord>) -> Outcome {
        let is_draining = self.is_draining(self.state.local_index);
        (is_draining && !self.state.evacuate_shards(hash, record).await).then_some(Misplaced)
    }

    fn is_draining(&self, node: NodeIndex) -> bool {
        self.view.find_member(node).is_some_and(|member| member.role == MemberRole::Draining)
    }

    /// Whether a draining node has a shard or, if it is down, may have one.
    fn blocks_drain(&self, survey: &StripeSurvey) -> bool {
        let mut nodes = survey.list_shard_holders().into_iter().chain(survey.list_absent_holders());
        nodes.any(|node| self.is_draining(node))
    }

    /// Returns whether this node is the blob's builder. Otherwise it asks the builder to act.
    fn claim_building(&self, survey: &StripeSurvey) -> bool {
        // The usual builder would miss the parts that make the blob readable here.
        if survey.is_readable() && !survey.is_readable_for_all_nodes() {
            return true;
        }
        let builder = survey.select_builder(&self.view);
        self.state.request_reconciliation(survey.get_hash(), builder.into_iter().collect(), false);
        builder == Some(self.state.local_index)
    }

    /// When the first of `absent_nodes` is replaced, if all are down and may still be restarting.
    fn find_grace_end(
        &self,
        absent_nodes: &[NodeIndex],
        tolerated_count: usize,
        blocks_drain: bool,
    ) -> Option<Instant> {
        let mut grace_period = self.state.options.repair_grace_period;
        if tolerated_count >= REPLICA_COUNT && !blocks_drain {
            grace_period *= EXTENDED_GRACE_FACTOR;
        } else if is_exposed(&self.view, tolerated_count) {
            grace_period = grace_period.min(EXPOSED_GRACE_PERIOD);
        }
        let find_failure_time = |node: &NodeIndex| {
            self.view.find_member(*node).filter(|member| member.role == MemberRole::Voter)?;
            self.failure_times.get(node).copied()
        };
        let first_time = absent_nodes.iter().map(find_failure_time).min()??;
        Some(first_time + grace_period).filter(|deadline| *deadline > Instant::now())
    }

    async fn reconcile_stripe(&self, survey: StripeSurvey, record: ObjectRecord) -> Outcome {
        let (state, location, hash) = (&self.state, &survey.location, survey.get_hash());
        let (stripe, assignment) = (location.stripe, survey.assign_shards());
        let status = match record.get_layout() {
            Layout::Replicas => Unconverted,
            Layout::Stripes if survey.list_absent_holders().is_empty() => Misplaced,
            Layout::Stripes => Degraded,
        };
        // A voter that does not answer may only be restarting, and is marked down otherwise.
        let can_build = !survey.silent_nodes.iter().any(|node| self.view.is_up(*node))
            || survey.count_tolerated_failures() < REPLICA_COUNT - 1 && status == Degraded;
        let new_holders = assignment.as_ref().map(|assignment| &assignment.location.holders);
        let new_holders = new_holders.filter(|holders| can_build && **holders != location.holders);
        if status == Misplaced && self.view.is_full_stripe(stripe.code, &location.holders) {
            state.request_reconciliation(hash, survey.list_surplus_holders(), false);
            // A shard that has just arrived here is about to be recorded.
            let is_new_holder = !location.holders.contains(&state.local_index)
                && new_holders.is_some_and(|holders| holders.contains(&state.local_index));
            let surplus_status = match is_new_holder {
                true => None,
                false => state.drop_parts_outside_stripe(location, &record).await.err(),
            };
            if surplus_status == Some(Misplaced) {
                return surplus_status;
            }
            if new_holders.is_none() {
                let is_substitute = location.holders.contains(&state.local_index)
                    && !state.is_shard_holder(&self.view, &stripe);
                return surplus_status.or(is_substitute.then_some(Deferred));
            }
        }
        if !survey.is_readable() {
            return self.reconcile_unreadable_blob(&survey, record).await;
        }
        let has_replicas = state
            .are_replicas_sufficient(record.get_replica_position(), &survey.list_replica_holders());
        let lacks_nodes = assignment.is_none() && can_build && status != Unconverted;
        let needs_replicas = !has_replicas
            && (status == Degraded && survey.count_tolerated_failures() < REPLICA_COUNT - 1
                || lacks_nodes && self.blocks_drain(&survey));
        if lacks_nodes && has_replicas && self.is_draining(state.local_index) {
            let holders = survey.list_replica_holders();
            return state.drop_replicated_shards(hash, &record, holders).await.err();
        }
        let can_add_shards = lacks_nodes && !survey.assign_partial_shards().is_empty();
        let assignment = assignment.as_ref().filter(|_| can_build);
        if assignment.is_none() && !needs_replicas && !can_add_shards {
            return Some(if has_replicas || status == Unconverted { Deferred } else { status });
        }
        if self.claim_building(&survey) {
            if can_add_shards {
                self.build_partial_stripe(&survey).await;
            }
            let missing_count = assignment.map(|assignment| assignment.missing_indexes.len());
            let is_built = match missing_count {
                Some(count) => self.build_stripe(&survey, &record, count as u64).await,
                None => false,
            };
            // Without spare nodes, replicas restore the tolerance of two failures until holders return.
            if is_built || needs_replicas && self.build_replicas(&survey, record).await {
                self.announce_change(&survey);
            }
        }
        Some(status)
    }

    async fn reconcile_replicas(&self, survey: StripeSurvey, mut record: ObjectRecord) -> Outcome {
        let (state, hash, holders) =
            (&self.state, survey.get_hash(), survey.list_replica_holders());
        let is_striped = record.get_layout() == Layout::Stripes;
        if !is_striped && state.find_active_shards(&hash).is_empty() {
            return None;
        }
        if !survey.is_readable() {
            return self.reconcile_unreadable_blob(&survey, record).await;
        }
        if !is_striped && state.are_replicas_sufficient(record.get_replica_position(), &holders) {
            return state.drop_replicated_shards(hash, &record, holders).await.err();
        }
        record.clear_stripe();
        if self.claim_building(&survey) && self.build_replicas(&survey, record).await {
            self.announce_change(&survey);
            state.announce_layout_change(hash, survey.list_shard_holders());
        }
        Some(if survey.list_absent_holders().is_empty() { Unconverted } else { Degraded })
    }

    /// Too few shards are reachable, and no replica. A cached copy may still save the blob.
    async fn reconcile_unreadable_blob(
        &self,
        survey: &StripeSurvey,
        record: ObjectRecord,
    ) -> Outcome {
        let (state, hash) = (&self.state, survey.get_hash());
        if state.store.find_handle(&hash).is_some() && !state.has_virtual_copy(&hash) {
            if self.build_replicas(survey, record).await {
                self.announce_change(survey);
            }
            return Some(Degraded);
        }
        if record.get_layout() == Layout::Stripes {
            self.claim_building(survey);
            state.check_records(vec![(hash, record.clone())]).await;
        }
        let outcome = self.release_draining_node(hash, Some(&record)).await;
        outcome.or((!survey.silent_nodes.is_empty()).then_some(Degraded))
    }

    async fn build_stripe(
        &self,
        survey: &StripeSurvey,
        record: &ObjectRecord,
        missing_count: u64,
    ) -> bool {
        let size_bytes = missing_count * survey.location.stripe.get_shard_bytes();
        self.reserve_bytes(size_bytes, !survey.list_absent_holders().is_empty()).await;
        let mut survey = survey.clone();
        survey.prepare_repetition(NodeList::new());
        let Some(location) = self.state.complete_stripe(survey, false).await else { return false };
        self.state.repair.copied_bytes.add_bytes(size_bytes as usize);
        self.state.commit_stripe(location, record.clone()).await.is_ok()
    }

    /// Each added shard tolerates a further failure. The record stays, since only a full stripe may
    /// replace its holders, so a reader finds the shard of a spare node by a survey.
    async fn build_partial_stripe(&self, survey: &StripeSurvey) {
        let shard_bytes = survey.location.stripe.get_shard_bytes();
        self.reserve_bytes(survey.assign_partial_shards().len() as u64 * shard_bytes, true).await;
        let mut survey = survey.clone();
        survey.prepare_repetition(NodeList::new());
        let survey = self.state.survey_stripe(survey).await;
        let nodes = self.state.write_shards(&survey, survey.assign_partial_shards()).await;
        let size_bytes = nodes.map_or(0, |nodes| nodes.len() * shard_bytes as usize);
        self.state.repair.copied_bytes.add_bytes(size_bytes);
    }

    /// Stores three replicas, and writes `record` with them.
    async fn build_replicas(&self, survey: &StripeSurvey, mut record: ObjectRecord) -> bool {
        let (state, hash, position) =
            (&self.state, survey.get_hash(), record.get_replica_position());
        let size_bytes = record.size * (REPLICA_COUNT as u64 - 1);
        self.reserve_bytes(size_bytes, !survey.list_absent_holders().is_empty()).await;
        let _pin = state.store.pin(hash);
        let offer = state.create_replica_offer(&survey.location, position).await;
        let confirmed_at = Instant::now();
        let acknowledgements = state.replicate_objects(Arc::new([offer.clone()])).await;
        let Some(holders) = acknowledgements.get_holders(0) else { return false };
        state.repair.copied_bytes.add_bytes(size_bytes as usize);
        record.placement = ObjectRecord::new(offer.handle, position, holders.clone()).placement;
        state
            .write_object_records(
                vec![(hash, record)],
                confirmed_at,
                WriteBarrier::Immediate,
                |_| offer.clone(),
            )
            .await
            .is_ok()
    }

    /// Tells the nodes that wait for the builder, or that have parts to drop.
    fn announce_change(&self, survey: &StripeSurvey) {
        let (view, Stripe { handle, code, position }) = (&self.view, survey.location.stripe);
        let targets = view.select_shard_holders(position, code, Member::can_hold_replicas);
        let mut nodes = survey.list_shard_holders();
        nodes.retain(|node| {
            targets.as_ref().map_or(self.is_draining(*node), |targets| !targets.contains(node))
        });
        let (prefix, copy_count) = (handle.hash.get_prefix(), code.get_record_copy_count());
        nodes.extend(view.select_nodes(prefix, copy_count, Member::can_hold_replicas));
        nodes.push(self.state.local_index);
        self.state.announce_layout_change(handle.hash, nodes);
    }
}
