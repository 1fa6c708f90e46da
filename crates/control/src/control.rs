//! The handle through which a node proposes commands and reads the replicated state.

use crate::driver::Input;
use crate::entry::flatten_command;
use crate::join::Joiner;
use crate::lifecycle::{Lifecycle, Supervisor};
use crate::log_file::{LogContents, LogFile};
use crate::log_space::adds_tenant_state;
use crate::options::REQUEST_TIMEOUT;
use crate::options::Tuning;
use crate::record::{
    Record, Records, Value, derive_coverage_key, derive_job_key, derive_progress_key,
    derive_tenant_job_key,
};
use crate::shared::Shared;
use crate::suspension::SuspendDetector;
use crate::table::LocalTable;
use crate::{
    Applied, Command, ControlError, ControlOptions, ControlStatus, Faults, JobEntry,
    NodeDescriptor, Principal, Rejection, Tenant, Token, hash_token, moves, restore, snapshot,
};
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{ClusterView, DiskId, Hash, JobId, NodeIndex, TenantId, wire};
use hashfold_store::Disk;
use hashfold_transport::{Tasks, Transport, watch};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;
use tracing::Instrument;

/// When it is full, proposers wait and packets are dropped.
const INPUT_QUEUE_LENGTH: usize = 16 << 10;
/// A larger `Publish` is split, so that no entry delays heartbeats or other proposals for long.
const MAX_PUBLISH_ENTRY_COUNT: usize = 3000;
/// The parts of one `Publish` that are in flight at once.
const PUBLISH_WINDOW: usize = 8;
const UNAVAILABILITY_CHECK_INTERVAL: Duration = Duration::from_secs(15);
const MAX_COMMAND_BYTES: usize = 16 << 20;

/// Clones share one node's control log. It stops when the node's tasks shut down.
#[derive(Clone)]
pub struct Control {
    pub(crate) shared: Arc<Shared>,
    pub(crate) tuning: Arc<Tuning>,
    pub(crate) inputs: mpsc::Sender<Input>,
}

fn count_publications(command: &Command) -> usize {
    match command {
        Command::Publish { entries, .. } => entries.len(),
        Command::Batch(commands) => commands.iter().map(count_publications).sum(),
        _ => 0,
    }
}

/// Whether `command` changes nothing, and only decides whether the rest of its batch is applied.
fn is_precondition(command: &Command) -> bool {
    match command {
        Command::ExpectDeletionEpoch { .. } => true,
        Command::Settle(settlement) => settlement.statements.is_empty(),
        _ => false,
    }
}

impl Control {
    /// Opens the disk and returns. The node founds, joins or rejoins its cluster in the background.
    pub async fn start(
        options: ControlOptions,
        disk: Arc<dyn Disk>,
        transport: Transport,
        tasks: Tasks,
    ) -> Result<Self, ControlError> {
        let (local_index, wakeup) = (transport.get_local_index(), Arc::new(Notify::new()));
        let (store_tasks, on_damage, measured_disk) = (tasks.clone(), wakeup.clone(), disk.clone());
        let open_files = move || {
            let (log_file, mut contents) = LogFile::open(disk.clone(), local_index, &store_tasks)?;
            let table = LocalTable::open(disk, store_tasks, on_damage)?;
            if matches!(contents, LogContents::Empty(_)) && table.has_records() {
                contents = LogContents::Damaged;
            }
            Ok::<_, ControlError>((log_file, contents, table))
        };
        let (log_file, contents, table) = tasks.run_blocking(open_files).await?;
        if let LogContents::Marked(saved, _) = &contents {
            // Its members may call this address, and would announce theirs for the same indexes.
            transport.exclude_cluster(saved.checkpoint.cluster_id);
        }
        transport.set_addresses(options.peers.iter().cloned());
        let lease_duration = options.tuning.lease_duration;
        let detector = SuspendDetector::new(options.read_suspended_time, lease_duration);
        let shared = Arc::new(Shared::new(
            transport.clone(),
            tasks.clone(),
            table,
            wakeup,
            detector,
            options.image_source.is_some(),
            log_file.divergence_report.clone(),
        ));

        let (sender, inputs) = mpsc::channel(INPUT_QUEUE_LENGTH);
        let is_disk_empty = matches!(contents, LogContents::Empty(_));
        let tuning = Arc::new(options.tuning.clone());
        let control = Self { shared: shared.clone(), tuning, inputs: sender.clone() };
        let joiner = Joiner::start(control.clone(), &options, is_disk_empty);
        let (packets, observer) = (sender, joiner.clone());
        transport.register(move |from, packet| {
            observer.record_member(from);
            let _ = packets.try_send(Input::Packet(from, packet));
            std::future::ready(())
        });
        snapshot::register_handlers(&shared);
        moves::register_handlers(&control);
        restore::register_handlers(&shared);

        tasks.spawn(control.clone().maintain_descriptor(options.descriptor.clone()));
        tasks.spawn(control.clone().report_unavailability());
        tasks.spawn(control.clone().log_restart());
        tasks.spawn(control.clone().log_divergence_reports());
        tasks.spawn(control.clone().measure_local_space(measured_disk));
        let supervisor = Supervisor { shared, options, log_file, joiner, inputs };
        let span = tracing::info_span!("control", node = local_index);
        transport.get_urgent_tasks().spawn(supervisor.run_incarnations(contents).instrument(span));
        Ok(control)
    }

    /// Keeps this node's member equal to its options, which may have changed since the last start.
    async fn maintain_descriptor(self, descriptor: NodeDescriptor) {
        let (node, mut view) = (self.shared.transport.get_local_index(), self.subscribe_view());
        loop {
            self.wait_until_ready().await;
            view.mark_unchanged();
            let incarnation = self.get_status().incarnation;
            // A member with another address belongs to another machine.
            let move_count = (self.shared.state.borrow().membership.members.get(&node))
                .filter(|known| known.incarnation == incarnation && known.descriptor != descriptor)
                .filter(|known| known.descriptor.address == descriptor.address)
                .map(|known| known.move_count);
            if let Some(move_count) = move_count {
                let (disk, descriptor) = ((node, incarnation), descriptor.clone());
                let _ =
                    self.propose(Command::UpdateDescriptor { disk, move_count, descriptor }).await;
            } else if view.changed().await.is_err() {
                return;
            }
        }
    }

    /// Logs why the node does not serve, as long as that lasts.
    async fn report_unavailability(self) {
        let mut was_ready = true;
        loop {
            tokio::time::sleep(UNAVAILABILITY_CHECK_INTERVAL).await;
            let ControlStatus { is_ready, leader, applied_index, commit_index, .. } =
                self.get_status();
            if std::mem::replace(&mut was_ready, is_ready) || is_ready {
                continue;
            }
            let explanation = self.shared.lifecycle.lock().explain_unavailability();
            if let Some(explanation) = explanation {
                tracing::warn!("not serving: {explanation}");
            } else if let Some(leader) = leader {
                tracing::warn!(leader, applied_index, commit_index, "not serving: catching up");
            } else {
                tracing::warn!(
                    "not serving: no majority of the voters is up with its current disk"
                );
            }
        }
    }

    /// Whether the node has caught up and holds a lease, so that it may answer clients.
    pub fn is_ready(&self) -> bool {
        self.shared.has_lease()
    }

    /// Whether the node has learned that it was removed or replaced. Its state then never changes, and
    /// may predate the removal.
    pub fn is_removed(&self) -> bool {
        matches!(*self.shared.lifecycle.lock(), Lifecycle::Retired)
    }

    pub async fn wait_until_ready(&self) {
        drop(
            self.shared.lease.subscribe().wait_for(|lease| self.shared.is_lease_valid(lease)).await,
        );
    }

    /// Returns once `command` is committed and applied on this node, retrying across elections.
    ///
    /// A command with more than a few thousand publications takes several entries, each with the
    /// preconditions that directly precede the `Publish`. After an error, some of its publications
    /// may be applied, but no later command of its batch is.
    pub async fn propose(&self, command: Command) -> Result<Applied, ControlError> {
        if count_publications(&command) <= MAX_PUBLISH_ENTRY_COUNT {
            return self.propose_whole(command).await;
        }
        // Consecutive other commands stay in one entry, so that a precondition still guards them.
        let (mut applied, mut batch) = (Applied::default(), Vec::new());
        for command in flatten_command(command) {
            let Command::Publish { tenant, last_fault_count, entries } = command else {
                batch.push(command);
                continue;
            };
            let start = batch.iter().rposition(|command| !is_precondition(command));
            let preconditions = batch.split_off(start.map_or(0, |index| index + 1));
            if !batch.is_empty() {
                self.propose_whole(Command::Batch(std::mem::take(&mut batch))).await?;
            }
            let starts = (0..entries.len()).step_by(MAX_PUBLISH_ENTRY_COUNT);
            let proposals = stream::iter(starts).map(|start| {
                let entries =
                    entries[start..].iter().take(MAX_PUBLISH_ENTRY_COUNT).copied().collect();
                let part = Command::Publish { tenant, last_fault_count, entries };
                self.propose_whole(Command::Batch([&preconditions[..], &[part]].concat()))
            });
            let mut results = proposals.buffered(PUBLISH_WINDOW);
            while let Some(part) = results.try_next().await? {
                applied.faulted_keys.extend(part.faulted_keys);
            }
            if !applied.faulted_keys.is_empty() {
                return Ok(applied);
            }
        }
        if !batch.is_empty() {
            self.propose_whole(Command::Batch(batch)).await?;
        }
        Ok(applied)
    }

    async fn propose_whole(&self, command: Command) -> Result<Applied, ControlError> {
        let (adds_state, command) = (adds_tenant_state(&command), wire::encode(&command));
        if command.len() > MAX_COMMAND_BYTES {
            let reason = format!("size is {} bytes, limit is {MAX_COMMAND_BYTES}", command.len());
            return Err(Rejection::InvalidCommand(reason).into());
        }
        if adds_state {
            self.check_log_space(command.len() as u64, false)?;
        }
        let (reply, result) = oneshot::channel();
        let exchange = async {
            self.inputs.send(Input::Proposal(command.into(), reply)).await.ok()?;
            result.await.ok()
        };
        let result = timeout(REQUEST_TIMEOUT, exchange).await.ok().flatten();
        Ok(result.ok_or(ControlError::Unavailable)??)
    }

    /// Returns once this node can apply no further entry, so that its process must end.
    pub async fn wait_for_fatal_error(&self) -> ControlError {
        self.shared.decoding_error.wait().await.clone()
    }

    /// While it is set, this node stops leading, and is marked down if enough others are up.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.shared.is_cut_off.store(is_cut_off, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn is_cut_off(&self) -> bool {
        self.shared.is_cut_off.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub fn get_status(&self) -> ControlStatus {
        ControlStatus { is_ready: self.is_ready(), ..*self.shared.status.lock() }
    }

    /// The view has no members until the node has joined a cluster.
    pub fn subscribe_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.shared.view.subscribe()
    }

    /// Runs `call` unless `node` is or becomes marked down. A node whose disk hangs still answers
    /// pings, so the transport does not end a long call to it.
    pub async fn run_while_up<T>(
        &self,
        node: NodeIndex,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let mut views = self.subscribe_view();
        let failure = async { drop(views.wait_for(|view| !view.is_up(node)).await) };
        tokio::select! {
            biased;
            reply = call => Some(reply),
            () = failure => None,
        }
    }

    pub fn subscribe_faults(&self) -> watch::Receiver<Arc<Faults>> {
        self.shared.faults.subscribe()
    }

    /// Changes with any job and with the members.
    pub fn subscribe_jobs(&self) -> watch::Receiver<()> {
        self.shared.jobs.subscribe()
    }

    pub fn list_unfinished_jobs(&self) -> Vec<Arc<JobEntry>> {
        let jobs = self.shared.state.borrow().unfinished_jobs.clone();
        jobs.values().cloned().collect()
    }

    pub fn find_unfinished_job(&self, job: JobId) -> Option<Arc<JobEntry>> {
        self.shared.state.borrow().unfinished_jobs.get(&job).cloned()
    }

    /// Whether the coordinator of the unfinished job's `epoch` has stopped or moved it on purpose.
    pub fn is_job_epoch_clean(&self, job: JobId, epoch: u32) -> bool {
        self.shared.state.borrow().is_job_epoch_clean(job, epoch)
    }

    pub fn is_job_sampled(&self, job: JobId) -> bool {
        self.shared.state.borrow().sampled_jobs.contains(&job)
    }

    /// Whether no machine but the member at `node`, if there is one, can have had that index in a run
    /// that knew `suspect_count` suspects.
    pub fn is_current_machine(&self, node: NodeIndex, suspect_count: u32) -> bool {
        self.shared.state.borrow().is_current_machine(node, suspect_count)
    }

    pub fn is_arbitration_open(&self, key: &Hash) -> bool {
        self.shared.state.borrow().is_arbitration_open(key)
    }

    /// The keys of the faults whose faulty node is still sought, oldest first.
    pub fn list_open_arbitrations(&self) -> Vec<Hash> {
        let state = self.shared.state.borrow().clone();
        let keys = state.faults.entries().iter().map(|fault| fault.key);
        keys.filter(|key| state.is_arbitration_open(key)).collect()
    }

    /// The jobs whose sampled checks have not ended.
    pub fn list_sampled_jobs(&self) -> Vec<JobId> {
        self.shared.state.borrow().sampled_jobs.iter().copied().collect()
    }

    /// The accepted jobs whose coverage is invalid for [`Self::get_pending_voters`].
    pub fn list_blocking_jobs(&self) -> Vec<JobId> {
        let voters = self.get_pending_voters();
        self.shared.state.borrow().list_blocking_jobs(&voters)
    }

    /// Reads the local state. Call [`Self::wait_for_read_barrier`] first for a current answer.
    pub fn get_job(&self, job: JobId) -> Result<Option<JobEntry>, ControlError> {
        if let Some(entry) = self.shared.state.borrow().unfinished_jobs.get(&job) {
            return Ok(Some(JobEntry::clone(entry)));
        }
        let record = self.shared.table.read_table(|table| table.get_record(derive_job_key(job)))?;
        let Some(Record { log_index, value: Value::FinishedJob(mut entry) }) = record else {
            return Ok(None);
        };
        if entry.coverage.is_none()
            && let Some(Record { value: Value::LateCoverage(coverage), .. }) =
                self.shared.table.read_table(|table| table.get_record(derive_coverage_key(job)))?
        {
            entry.coverage = Some(*coverage);
        }
        self.apply_refunds(&mut entry, log_index)?;
        Ok(Some(*entry))
    }

    /// The tenant's jobs, finished or not, newest first.
    pub fn list_jobs(
        &self,
        tenant: TenantId,
        skip_count: u64,
        limit: usize,
    ) -> Result<Vec<JobEntry>, ControlError> {
        let job_count = self.get_tenant(tenant).map_or(0, |tenant| tenant.job_count);
        let end = job_count.saturating_sub(skip_count);
        let jobs = self.read_jobs(tenant, end.saturating_sub(limit as u64)..end)?;
        Ok(jobs.into_iter().map(|(_, entry)| entry).collect())
    }

    /// The tenant's jobs with these indexes in the order of their starts, newest first.
    pub fn read_jobs(
        &self,
        tenant: TenantId,
        ordinals: Range<u64>,
    ) -> Result<Vec<(u64, JobEntry)>, ControlError> {
        let end = ordinals.end;
        let keys: Vec<_> =
            ordinals.rev().map(|ordinal| derive_tenant_job_key(tenant, ordinal)).collect();
        let mut jobs = Vec::new();
        self.shared.table.read_table(|table| {
            table.read_records(&keys, |index, record| {
                if let Value::TenantJob(job) = record.value {
                    jobs.push((end - 1 - index as u64, job));
                }
            })
        })?;
        let read_entry =
            |(ordinal, job)| Some(self.get_job(job).transpose()?.map(|entry| (ordinal, entry)));
        jobs.into_iter().filter_map(read_entry).collect()
    }

    /// `None` unless the job has failed or was cancelled, in log entries of format 5 or later.
    pub fn get_finished_step_count(&self, job: JobId) -> Result<Option<u64>, ControlError> {
        let key = derive_progress_key(job);
        Ok(match self.shared.table.read_table(|table| table.get_record(key))? {
            Some(Record { value: Value::FinishedStepCount(count), .. }) => Some(count),
            _ => None,
        })
    }

    /// Reads the local state, so a token that was just created elsewhere needs a read barrier.
    pub fn authenticate(&self, token: &str) -> Option<Principal> {
        let hash = hash_token(token);
        let state = self.shared.state.borrow();
        state.tokens.get(&hash).filter(|token| !token.is_revoked).map(|token| token.principal)
    }

    /// Like [`Self::authenticate`], but a node that waits for its move or its restore uses its log file.
    pub fn authenticate_locally(&self, token: &str) -> Option<Principal> {
        if !self.shared.state.borrow().tokens.is_empty() {
            return self.authenticate(token);
        }
        let tokens = self.shared.saved_tokens.lock();
        tokens
            .get(&hash_token(token))
            .filter(|token| !token.is_revoked)
            .map(|token| token.principal)
    }

    pub fn list_tokens(&self) -> Vec<Token> {
        self.shared.state.borrow().tokens.values().cloned().collect()
    }

    pub fn get_tenant(&self, id: TenantId) -> Option<Tenant> {
        self.shared.state.borrow().get_tenant(id).ok().cloned()
    }

    pub fn find_tenant(&self, name: &str) -> Option<Tenant> {
        self.shared.state.borrow().find_tenant(name).cloned()
    }

    pub fn get_quota_version(&self, tenant: TenantId) -> u64 {
        self.shared.state.borrow().get_quota_version(tenant)
    }

    pub fn count_tenants(&self) -> u64 {
        self.shared.state.borrow().tenants.len() as u64
    }

    pub fn list_tenants(&self) -> Vec<Tenant> {
        self.shared.state.borrow().tenants.iter().map(|tenant| Tenant::clone(tenant)).collect()
    }

    /// Sorted. A wiped voter appears with its old incarnation until it is swapped.
    pub fn get_voters(&self) -> Vec<DiskId> {
        self.shared.state.borrow().membership.list_voters()
    }

    /// The indexes whose members were removed, and that no node has taken since.
    pub fn list_removed_members(&self) -> Vec<NodeIndex> {
        self.shared.state.borrow().membership.removed.keys().copied().collect()
    }

    pub fn has_removed_members(&self) -> bool {
        !self.shared.state.borrow().membership.removed.is_empty()
    }

    /// The voters once every learner that is up is promoted and every leaving member is removed.
    pub fn get_pending_voters(&self) -> Vec<DiskId> {
        let membership = self.shared.state.borrow().membership.clone();
        membership.list_voters_after(&membership.get_pending_transition())
    }

    /// Packs last renewed before this time have expired.
    pub fn get_pack_horizon_ms(&self) -> u64 {
        self.shared.state.borrow().pack_horizon_ms
    }
}
