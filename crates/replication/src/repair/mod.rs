//! Background work that returns records and objects to three holders.
//!
//! - *Handoff* moves what this node holds but should not, and then drops it. It forwards a
//!   substitute's writes (I6), and rebalances after a join, a drain or a return.
//! - *Repair* compares what this node holds with the other holders after one of them changed.
//! - *Confirmation* collects from the nodes in which ranges they have repaired each change.
//! - *Missing objects*, which have a record but no copy, are counted after each repair.
//! - *Scrub* finds corrupt copies that nobody reads.
//!
//! All of it is triggered by events, and its state is soft: a restarted node checks everything.
//!
//! # Dropping a copy (I8)
//!
//! A node marks a copy before it asks the three holders to confirm theirs, and confirms nothing
//! that it goes on to drop under that mark. Of all completed drops, take the one marked last. Its
//! three confirmers answered after that mark, so any drop of theirs would be marked later still.
//! Three copies therefore remain, whatever views the nodes have. `tests/drop_model.rs` checks this.

mod changes;
mod confirmation;
mod damage;
mod deferral;
mod handoff_survey;
mod missing;
mod objects;
mod pacer;
mod records;
mod scrub;

pub use confirmation::RepairTracker;
pub use missing::Availability;
pub use objects::ReplicaScanner;
pub use pacer::Pacer;

use crate::messages::RequestRepair;
use crate::placement::Router;
use crate::records::TableId;
use crate::state::State;
use crate::stripes::StripeStatus;
use crate::{Health, TransferMeter};
use changes::{Cause, Changes, Onset, RepairPlan};
use hashfold_model::{ChangeId, Hash, HashRangeSet, Map, MemberRole, NodeIndex};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const TABLES: [TableId; 2] = [TableId::Steps, TableId::Objects];
/// Requests that arrive within these intervals share one pass. A pass over the objects lists all.
const RECORD_HANDOFF_INTERVAL: Duration = Duration::from_millis(250);
/// See [`State::compute_handoff_delay`].
const HANDOFF_DELAY_PER_NODE: Duration = Duration::from_millis(20);
const MAX_HANDOFF_DELAY: Duration = Duration::from_secs(10);
const MIN_DELAYED_HANDOFF_NODE_COUNT: u32 = 64;
const OBJECT_HANDOFF_INTERVAL: Duration = Duration::from_secs(2);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The longest delay of a retry while an operator waits for its success.
const EXPEDITED_RETRY_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct RepairState {
    record_handoff: Handoff,
    delayed_handoff_request: Notify,
    /// The pages of records that this node has handed off to another substitute. It grows before their drop.
    substituted_handoff_count: AtomicU64,
    /// For each of `TABLES`, whether the control log has its present damage.
    is_damage_logged: [AtomicBool; TABLES.len()],
    pub announcement_request: Notify,
    object_handoff: Handoff,
    repair_request: Notify,
    operator_request: Notify,
    deferred_handoffs: deferral::DeferredHandoffs,
    changes: Mutex<Changes>,
    /// The last view whose changes are in `changes`.
    watched_view_version: AtomicU64,
    /// The ranges whose last repair has failed.
    failed_ranges: Mutex<HashRangeSet>,
    /// Has a further reference for each request for a repair that a neighbour has not received.
    pending_requests: Arc<()>,
    missing_objects: Mutex<BTreeMap<Hash, missing::MissingObject>>,
    recheck_request: Notify,
    /// The number of live `DropMarks` for each object.
    mark_counts: Mutex<Map<Hash, u32>>,
    /// When the current handoff first found each misplaced copy without a record.
    unrecorded_copies: Mutex<Map<Hash, Instant>>,
    /// Set by foreground work, and cleared by each pacing decision.
    is_busy: AtomicBool,
    busy_until: Mutex<Option<Instant>>,
    pub copied_bytes: TransferMeter,
    /// The local records that this node has read for its neighbours' comparisons.
    #[cfg(test)]
    pub compared_record_count: AtomicU64,
    /// The counts that passes maintain.
    health: Mutex<Health>,
}

#[derive(Default)]
struct Handoff {
    request: Notify,
    /// The view for which the last pass counted misplaced and under-replicated data.
    counted_view_version: AtomicU64,
}

impl RepairState {
    /// Counts as a pending repair until the result is dropped.
    fn count_request(&self) -> Arc<()> {
        self.pending_requests.clone()
    }

    pub fn request_record_handoff(&self) {
        self.record_handoff.request.notify_one();
        self.announcement_request.notify_one();
    }

    /// Ends after `delay`, or earlier if an operator waits for the repairs.
    async fn wait_for_retry(&self, delay: Duration) {
        let wait_for_operator = async {
            sleep(EXPEDITED_RETRY_DELAY).await;
            self.operator_request.notified().await
        };
        _ = timeout(delay, wait_for_operator).await;
    }

    pub fn request_object_handoff(&self) {
        self.object_handoff.request.notify_one();
    }

    pub fn count_corrupt_copy(&self) {
        self.health.lock().corrupt_copy_count += 1;
    }

    pub fn is_dropping_object(&self, hash: &Hash) -> bool {
        self.mark_counts.lock().contains_key(hash)
    }

    fn get_watched_view_version(&self) -> u64 {
        self.watched_view_version.load(SeqCst)
    }

    pub fn record_foreground_work(&self) {
        if !self.is_busy.load(Relaxed) {
            self.is_busy.store(true, Relaxed);
        }
    }
}

/// While it exists, this node confirms none of the objects.
pub struct DropMarks<'a> {
    repair: &'a RepairState,
    hashes: Vec<Hash>,
}

impl Drop for DropMarks<'_> {
    fn drop(&mut self) {
        let mut mark_counts = self.repair.mark_counts.lock();
        for hash in &self.hashes {
            match mark_counts.get_mut(hash) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = mark_counts.remove(hash),
            }
        }
    }
}

pub fn start_tasks(state: &Arc<State>) {
    state.serve(handle_repair_request);
    // The disk may be older than the peers know, and the node forgot which repairs were pending.
    state.schedule_repair(state.local_index, Cause::Return);
    state.serve(confirmation::handle_progress_request);
    state.serve(handoff_survey::handle_request);
    state.serve(records::handle_compare);
    state.serve(missing::handle_find_copies);
    state.tasks.spawn(missing::recheck_missing_objects(state.clone()));
    state.tasks.spawn(watch_view(state.clone()));
    state.tasks.spawn(run_repairs(state.clone()));
    state.tasks.spawn(request_delayed_handoffs(state.clone()));
    state.tasks.spawn(deferral::run_deferred_handoffs(state.clone()));
    state.tasks.spawn(run_handoffs(
        state.clone(),
        |repair| &repair.record_handoff,
        RECORD_HANDOFF_INTERVAL,
        records::hand_off_records,
    ));
    state.tasks.spawn(run_handoffs(
        state.clone(),
        |repair| &repair.object_handoff,
        OBJECT_HANDOFF_INTERVAL,
        objects::hand_off_objects,
    ));
    scrub::start_tasks(state);
    damage::start_tasks(state);
}

impl State {
    pub fn mark_objects(&self, hashes: Vec<Hash>) -> DropMarks<'_> {
        let mut mark_counts = self.repair.mark_counts.lock();
        hashes.iter().for_each(|hash| *mark_counts.entry(*hash).or_default() += 1);
        DropMarks { repair: &self.repair, hashes }
    }

    /// How long a substitute collects records before it hands them off. A handoff calls the holders
    /// once for each ring segment, so prompt ones would send a slow holder of a large cluster more
    /// requests than the writes that passed over it (journal/record-traffic.md).
    pub fn compute_handoff_delay(&self) -> Duration {
        match self.view.borrow().members().len() as u32 {
            ..MIN_DELAYED_HANDOFF_NODE_COUNT => Duration::ZERO,
            node_count => MAX_HANDOFF_DELAY.min(HANDOFF_DELAY_PER_NODE * node_count),
        }
    }

    /// Call it after this node has stored records as a substitute.
    pub fn schedule_record_handoff(&self) {
        if self.compute_handoff_delay().is_zero() {
            return self.repair.request_record_handoff();
        }
        self.repair.delayed_handoff_request.notify_one();
        self.repair.announcement_request.notify_one();
    }

    fn has_damaged_table(&self) -> bool {
        TABLES.into_iter().any(|table| self.get_table(table).table.has_lost_data())
    }

    fn schedule_repair(&self, node: NodeIndex, cause: Cause) {
        self.schedule_change(node, cause, Onset::default());
    }

    fn schedule_change(&self, node: NodeIndex, cause: Cause, onset: Onset) {
        // As while a cluster forms: this node has nothing that another could lack.
        if self.is_empty() {
            return;
        }
        let delay = match cause {
            Cause::Absence | Cause::Return | Cause::Scrub => self.options.repair_grace_period,
            Cause::DataLoss | Cause::NewPlacement => MIN_RETRY_DELAY,
        };
        // Data outside this node's own reach is no replica that counts, and its handoff moves it.
        let view = self.get_view();
        let ranges = match node == self.local_index {
            true => HashRangeSet::create_full(),
            false => view.compute_reach(node).intersection(&view.compute_reach(self.local_index)),
        };
        self.repair.changes.lock().insert(node, cause, onset, ranges, delay);
        self.repair.repair_request.notify_one();
    }

    /// A node that its own view calls down, or a learner, cannot tell what it should hold.
    pub fn create_repair_router(&self) -> Option<Router> {
        let router = self.create_router();
        (self.is_voter() && router.view().is_up(self.local_index)).then_some(router)
    }

    pub fn get_health(&self) -> Health {
        let (usage, repair) = (self.store.get_usage(), &self.repair);
        let view_version = self.get_view().version();
        let versions = [
            &repair.watched_view_version,
            &repair.record_handoff.counted_view_version,
            &repair.object_handoff.counted_view_version,
            &self.stripes.scanned_view_version,
        ];
        let is_outdated = versions.iter().any(|version| version.load(SeqCst) < view_version);
        let has_requests = Arc::strong_count(&repair.pending_requests) > 1;
        let change_count = repair.changes.lock().get_count();
        let missing_object_count = repair.missing_objects.lock().len() as u64;
        // In this order, since each of these ends only after it has filled the next.
        let is_check_due = self.stripes.restarted_nodes.lock().values().any(|is_due| *is_due);
        let (health, stripes) = (*repair.health.lock(), self.stripes.queue.lock());
        let has_requests =
            has_requests || is_check_due || stripes.count_blobs(StripeStatus::Unchecked) > 0;
        let retired_shard_count = self.retired_parts.shards.lock().len() as u64;
        let retired_count = self.retired_parts.count_parts();
        Health {
            under_replicated_object_count: health.under_replicated_object_count
                + stripes.count_blobs(StripeStatus::Degraded),
            misplaced_object_count: health.misplaced_object_count
                + stripes.count_blobs(StripeStatus::Misplaced),
            unconverted_object_count: stripes.count_blobs(StripeStatus::Unconverted),
            shard_count: usage.shard_count.saturating_sub(retired_shard_count),
            durable_object_count: usage.durable_count.saturating_sub(retired_count),
            durable_bytes: usage.durable_bytes,
            pending_repair_count: change_count.max((is_outdated || has_requests).into()),
            missing_object_count,
            repair_bytes: self.repair.copied_bytes.get_byte_count(),
            sent_bytes: self.transfers.sent_bytes.get_byte_count(),
            received_bytes: self.transfers.received_bytes.get_byte_count(),
            ..health
        }
    }

    pub async fn wait_until_drained(self: &Arc<Self>) {
        let mut view = self.view.clone();
        loop {
            let role =
                view.borrow_and_update().find_member(self.local_index).map(|member| member.role);
            if role != Some(MemberRole::Draining) {
                if view.changed().await.is_err() {
                    std::future::pending::<()>().await;
                }
                continue;
            }
            self.update_retirement_status().await;
            if self.is_empty() {
                return;
            }
            sleep(RECORD_HANDOFF_INTERVAL).await;
        }
    }
}

impl crate::Replication {
    /// The nodes whose changes this one has yet to repair, or to check for missing objects.
    pub fn list_unrepaired_nodes(&self) -> Vec<NodeIndex> {
        let mut nodes = self.state.repair.changes.lock().list_nodes();
        nodes.extend(self.state.stripes.queue.lock().list_absent_nodes());
        nodes
    }

    /// The backoff of failed background work that `ok-to-stop` waits for.
    pub async fn wait_for_retry(&self, delay: Duration) {
        self.state.repair.wait_for_retry(delay).await;
    }

    /// Starts the comparisons with restarted nodes, and the retries of failed work, because an operator
    /// waits for them.
    pub fn expedite_repairs(&self) {
        self.state.repair.operator_request.notify_waiters();
        if self.state.repair.changes.lock().expedite_returns(Instant::now()) {
            self.state.repair.repair_request.notify_one();
        }
    }
}

async fn handle_repair_request(
    state: Arc<State>,
    sender: NodeIndex,
    request: RequestRepair,
) -> Option<()> {
    let cause = if request.has_lost_data { Cause::DataLoss } else { Cause::Return };
    state.stripes.restarted_nodes.lock().entry(sender).or_default();
    state.schedule_repair(sender, cause);
    Some(())
}

async fn watch_view(state: Arc<State>) {
    let (mut receiver, mut view) = (state.view.clone(), Arc::default());
    loop {
        let previous_view = std::mem::replace(&mut view, receiver.borrow_and_update().clone());
        for (node, cause) in changes::compare_views(&previous_view, &view, state.local_index) {
            let change = view.stability().find_change(ChangeId::Placement(node));
            let view_version = change.map_or(view.version(), |change| change.view_version);
            let time = previous_view.is_up(state.local_index).then(Instant::now);
            state.schedule_change(node, cause, Onset { view_version, time });
            // A mass failure changes a thousand members in one view.
            tokio::task::coop::consume_budget().await;
        }
        state.repair.watched_view_version.store(view.version(), SeqCst);
        if state.is_empty() {
            for handoff in [&state.repair.record_handoff, &state.repair.object_handoff] {
                handoff.counted_view_version.fetch_max(view.version(), SeqCst);
            }
        }
        // Dates the view in the placement history.
        state.create_router();
        state.repair.request_record_handoff();
        state.repair.request_object_handoff();
        // A confirmation moves no data.
        if receiver.wait_for(|next| next.version() != view.version()).await.is_err() {
            return;
        }
    }
}

async fn request_delayed_handoffs(state: Arc<State>) {
    loop {
        state.repair.delayed_handoff_request.notified().await;
        sleep(state.compute_handoff_delay()).await;
        state.repair.request_record_handoff();
    }
}

/// Runs `hand_off` after each request, and again with a growing delay until it returns `true`.
async fn run_handoffs<F: Future<Output = bool>>(
    state: Arc<State>,
    get_handoff: fn(&RepairState) -> &Handoff,
    interval: Duration,
    hand_off: fn(Arc<State>, Router) -> F,
) {
    let Handoff { request, counted_view_version } = get_handoff(&state.repair);
    loop {
        request.notified().await;
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            sleep(interval).await;
            // A change of this node's own state is a new request.
            let Some(router) = state.create_repair_router() else { break };
            let view_version = router.view().version();
            let is_complete = hand_off(state.clone(), router).await;
            counted_view_version.fetch_max(view_version, SeqCst);
            if is_complete {
                break;
            }
            tokio::select! {
                biased;
                () = request.notified() => {}
                () = state.repair.wait_for_retry(retry_delay) => {}
            }
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }
}

/// Returns whether all of `plan` has succeeded.
async fn run_pass(state: &Arc<State>, plan: &RepairPlan) -> bool {
    let Some(router) = state.create_repair_router() else { return false };
    let mut failed_ranges = HashRangeSet::default();
    if !plan.ranges.is_empty() {
        // Records first: they are small, and objects are found through them.
        failed_ranges = records::repair_records(state, &router, plan).await;
        failed_ranges = failed_ranges.union(&objects::repair_objects(state, router, plan).await);
    }
    state.schedule_shard_checks(|node| plan.contains(node));
    let has_checked_records =
        !plan.has_due_changes() || missing::find_missing_objects(state, plan).await;
    state.repair.changes.lock().record_pass(plan, &failed_ranges, has_checked_records);
    let mut known_failures = state.repair.failed_ranges.lock();
    *known_failures = known_failures.difference(&plan.ranges).union(&failed_ranges);
    has_checked_records && failed_ranges.is_empty()
}

async fn wait_for_due_loss(state: &State) {
    while !state.repair.changes.lock().has_due_loss(Instant::now()) {
        sleep(MIN_RETRY_DELAY).await;
    }
}

/// A comparison after a restart takes minutes with a long history, and usually finds nothing. So a
/// loss of data interrupts it and gets its own pass, unless such a pass has just failed.
async fn run_repairs(state: Arc<State>) {
    let request = &state.repair.repair_request;
    let (mut retry_delay, mut has_loss_pass_failed) = (MIN_RETRY_DELAY, false);
    loop {
        let due_time = state.repair.changes.lock().find_next_due_time();
        let Some(due_time) = due_time else {
            request.notified().await;
            continue;
        };
        if due_time > Instant::now() && timeout_at(due_time, request.notified()).await.is_ok() {
            continue;
        }
        let (changes, now) = (state.repair.changes.lock().clone(), Instant::now());
        let create_plan = move |state: &Arc<State>| {
            changes.create_plan(&state.get_view(), now, !has_loss_pass_failed)
        };
        let plan = state.run_blocking(create_plan).await;
        let is_complete = tokio::select! {
            biased;
            is_complete = run_pass(&state, &plan) => is_complete,
            () = wait_for_due_loss(&state), if !plan.has_data_loss => continue,
        };
        has_loss_pass_failed = plan.has_data_loss && !is_complete;
        if is_complete {
            retry_delay = MIN_RETRY_DELAY;
            // Those passes also count what is still under-replicated.
            state.repair.request_record_handoff();
            state.repair.request_object_handoff();
        } else {
            // A new change must not inherit minutes of backoff from an older one.
            retry_delay = tokio::select! {
                biased;
                () = request.notified() => MIN_RETRY_DELAY,
                () = state.repair.wait_for_retry(retry_delay) => {
                    (10 * MAX_RETRY_DELAY).min(2 * retry_delay)
                }
            };
            sleep(MIN_RETRY_DELAY).await;
        }
    }
}
