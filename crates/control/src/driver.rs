//! The task that connects [`Consensus`] to the network, the disk and a timer.
//!
//! It runs on the transport's urgent thread and never blocks: at most one log write and one table
//! task are in flight, each on another thread.

use crate::applier::{TaskResult, clear_table, run_task};
use crate::consensus::{Consensus, ConsensusOptions, LogWrite, Packet, SavedState, Termination};
use crate::entry::Applicant;
use crate::join::Joiner;
use crate::log_file::{LogContents, LogFile};
use crate::relocation::{RelocationCheck, list_stored_addresses};
use crate::rollback::{Survey, report_lost_entries};
use crate::shared::{ControlStatus, LeaseStatus, Shared};
use crate::snapshot::fetch_diverged_state;
use crate::state::{Membership, State};
use crate::{Applied, ControlOptions, Rejection};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use hashfold_model::{DiskId, Map, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

/// Inputs handled between two rounds of output.
const MAX_INPUT_BATCH_LENGTH: usize = 256;

pub type ProposalReply = oneshot::Sender<Result<Applied, Rejection>>;

pub enum Input {
    Packet(NodeIndex, Packet),
    Proposal(Bytes, ProposalReply),
    Applicant(Applicant),
}

impl Rpc for Packet {
    const METHOD: u16 = 100;
    const LANE: Lane = Lane::Urgent;
    type Reply = ();
}

/// What outlives one incarnation of the node.
pub struct Supervisor {
    pub shared: Arc<Shared>,
    pub options: ControlOptions,
    pub log_file: LogFile,
    pub joiner: Arc<Joiner>,
    pub inputs: mpsc::Receiver<Input>,
}

impl Supervisor {
    /// Runs one incarnation after another, until the node is removed from the cluster.
    pub async fn run_incarnations(mut self, mut contents: LogContents) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.options.seed);
        loop {
            let saved = match contents {
                LogContents::Intact(saved) => saved,
                LogContents::Empty(Some(nonce)) => {
                    self.join_cluster(nonce, false, &mut random).await
                }
                LogContents::Empty(None) => {
                    let nonce = random.random();
                    // A founder that crashes before it is admitted must return as the same voter.
                    self.log_file.save_disk_nonce(nonce).await;
                    self.join_cluster(nonce, true, &mut random).await
                }
                LogContents::Damaged => {
                    tracing::warn!("the control log is damaged or stale; joining with a new ID");
                    self.join_cluster(random.random(), true, &mut random).await
                }
            };
            self.shared.transport.set_cluster_id(saved.checkpoint.cluster_id);
            self.shared.transport.set_incarnation(saved.incarnation);
            // No other node has heard of a new cluster yet, so a crash before this loses nothing.
            self.joiner.revoke_founding_permit().await;
            let Some(next) = self.run_incarnation(saved, &mut random).await else {
                self.shared.is_removed.store(true, Ordering::SeqCst);
                self.shared.jobs.send_replace(());
                return tracing::warn!(
                    "this node was removed or replaced; empty its disk to add it again"
                );
            };
            contents = next;
        }
    }

    async fn join_cluster(
        &self,
        disk_nonce: u64,
        is_new_disk: bool,
        random: &mut Xoshiro256PlusPlus,
    ) -> SavedState {
        let admission = self.wait_for_admission(disk_nonce, random).await;
        self.save_admission(admission, is_new_disk).await
    }

    /// The old files stay untouched until the cluster has admitted the node.
    async fn wait_for_admission(
        &self,
        disk_nonce: u64,
        random: &mut Xoshiro256PlusPlus,
    ) -> (u32, State) {
        let index = self.shared.transport.get_local_index();
        let applicant =
            Applicant { index, disk_nonce, descriptor: self.options.descriptor.clone() };
        self.joiner.join_cluster(applicant, random).await
    }

    async fn save_admission(&self, (incarnation, state): (u32, State), is_new: bool) -> SavedState {
        tracing::info!(incarnation, "admitted to the cluster");
        self.discard_table().await;
        let disk = (self.shared.transport.get_local_index(), incarnation);
        self.log_file.save_admission(disk, state.clone()).await;
        SavedState::new(incarnation, state, is_new)
    }

    /// What the table holds may be from another log.
    async fn discard_table(&self) {
        while self.shared.table.has_records()
            && let Err(error) = clear_table(&self.shared).await
        {
            tracing::warn!(%error, "cannot clear the control table; retrying");
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Replaces the log and the table of a diverged node. It keeps its vote, which the cluster may
    /// need, because the rolled-back node loses its own.
    async fn adopt_state(&self, mut driver: Driver, checkpoint: State) -> LogContents {
        driver.finish_work().await;
        report_lost_entries(&driver.consensus, &checkpoint);
        let (index, incarnation) = driver.disk;
        if checkpoint.membership.members.get(&index).is_none_or(|m| m.incarnation != incarnation) {
            return LogContents::Damaged;
        }
        // After a crash in between, the old log still diverges.
        self.discard_table().await;
        let update = driver.consensus.create_replacement_update(&checkpoint);
        let write = LogWrite { checkpoint: Some(checkpoint.clone()), update: update.clone() };
        self.log_file.clone().save_write(driver.disk, write).await;
        let updates = vec![update];
        LogContents::Intact(SavedState { incarnation, checkpoint, updates, is_new: false })
    }

    /// Returns what the next incarnation starts from, or `None` if the node was removed.
    async fn run_incarnation(
        &mut self,
        saved: SavedState,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<LogContents> {
        let (shared, options) = (&self.shared, &self.options);
        let disk = (shared.transport.get_local_index(), saved.incarnation);
        let consensus_options = ConsensusOptions {
            local_index: disk.0,
            address: options.descriptor.address.clone(),
            seed_peers: options.peers.iter().map(|(node, _)| *node).collect(),
            seed: random.random(),
            tuning: options.tuning.clone(),
        };
        let Some(consensus) = Consensus::new(Instant::now(), consensus_options, saved) else {
            return Some(LogContents::Damaged);
        };
        let mut driver = Driver {
            shared: shared.clone(),
            log_file: self.log_file.clone(),
            disk,
            replay_index: consensus.get_commit_position().index,
            consensus,
            membership: Arc::default(),
            hub_version: None,
            pinned_addresses: options.peers.iter().cloned().collect(),
            write: None,
            state_task: None,
            proposal_replies: Map::default(),
        };
        driver.publish_state();
        let seeds = Vec::from_iter(options.peers.iter().map(|(node, _)| *node));
        let create_relocation_check = |state: &State| {
            RelocationCheck::new(
                shared,
                &options.descriptor.address,
                state.membership.clone(),
                &seeds,
            )
        };
        loop {
            let check = create_relocation_check(driver.consensus.get_state());
            let termination = tokio::select! {
                biased;
                termination = driver.run_events(&mut self.inputs) => termination,
                () = check.wait_for_running_successor() => break,
            };
            shared.lease.send_replace(LeaseStatus::default());
            let state = driver.consensus.get_state();
            match termination {
                Termination::Removed | Termination::StaleDisk => {
                    driver.finish_work().await;
                    return (termination == Termination::StaleDisk).then_some(LogContents::Damaged);
                }
                Termination::Diverged { leader } => {
                    if let Some(state) = fetch_diverged_state(shared, state, leader).await {
                        return Some(self.adopt_state(driver, state).await);
                    }
                    driver.consensus.cancel_termination();
                }
                Termination::RolledBack { reporter, sync_count } => {
                    tracing::warn!("the control log is stale; joining with a new ID");
                    *shared.surveyed_membership.lock() = state.membership.clone();
                    shared.is_rolled_back.store(true, Ordering::SeqCst);
                    let stored_addresses = list_stored_addresses(&driver.consensus, disk.0);
                    let mut check = create_relocation_check(state);
                    let admitting = async {
                        if check.has_member_moved(reporter, &stored_addresses).await {
                            return None;
                        }
                        Some(self.wait_for_admission(random.random(), random).await)
                    };
                    let mut survey = Survey::new(shared, disk, reporter, seeds.clone());
                    let membership = tokio::select! {
                        biased;
                        admission = admitting => {
                            let Some(admission) = admission else { break };
                            driver.finish_work().await;
                            let saved = self.save_admission(admission, true).await;
                            return Some(LogContents::Intact(saved));
                        }
                        membership = survey.wait_for_rolled_back_majority() => membership,
                    };
                    // The peers that know of a move may have been down or replaying until now.
                    if check.has_successor(&membership, &stored_addresses) {
                        break;
                    }
                    tracing::error!(
                        "most voters were restored from old copies; continuing with the newest \
                         copy of the control log, without what was acknowledged after the copies"
                    );
                    let nodes = survey.list_rolled_back_nodes(&membership, &options.tuning);
                    shared.rollback_markers.add_nodes(&shared.tasks, nodes).await;
                    driver.consensus.set_time(Instant::now());
                    driver.consensus.accept_rollback(sync_count, membership);
                }
            }
        }
        tracing::error!("another copy of this data directory has continued at another address");
        shared.lease.send_replace(LeaseStatus::default());
        shared.transport.retire_disk();
        driver.finish_work().await;
        None
    }
}

struct Driver {
    shared: Arc<Shared>,
    log_file: LogFile,
    disk: DiskId,
    consensus: Consensus,
    /// The commit index on disk at the start. Earlier states are history, and are not published.
    replay_index: u64,
    /// The members whose addresses the transport has.
    membership: Arc<Membership>,
    /// The membership version and the leader from which the transport's hubs follow.
    hub_version: Option<(u64, Option<NodeIndex>)>,
    /// The addresses from the options, which outrank those on disk.
    pinned_addresses: Map<NodeIndex, String>,
    write: Option<BoxFuture<'static, ()>>,
    state_task: Option<BoxFuture<'static, TaskResult>>,
    proposal_replies: Map<u64, ProposalReply>,
}

enum Event {
    Synced,
    TaskFinished(TaskResult),
    Disconnected(NodeIndex),
    Wakeup,
}

impl Driver {
    /// A write or a table update that outlived its incarnation could undo the next one's.
    async fn finish_work(&mut self) {
        OptionFuture::from(self.write.take()).await;
        let state_task = OptionFuture::from(self.state_task.take());
        let _ = tokio::time::timeout(Duration::from_secs(5), state_task).await;
        self.shared.table.set_complete(false);
    }

    async fn run_events(&mut self, receiver: &mut mpsc::Receiver<Input>) -> Termination {
        let mut disconnections = self.shared.transport.subscribe_disconnections();
        let mut timer = pin!(sleep_until(Instant::now()));
        let mut is_timer_set = true;
        let mut inputs = Vec::new();
        loop {
            let event = tokio::select! {
                biased;
                Some(()) = OptionFuture::from(self.write.as_mut()) => Event::Synced,
                Some(result) = OptionFuture::from(self.state_task.as_mut()) => Event::TaskFinished(result),
                1.. = receiver.recv_many(&mut inputs, MAX_INPUT_BATCH_LENGTH) => Event::Wakeup,
                Ok(node) = disconnections.recv() => Event::Disconnected(node),
                () = self.shared.wakeup.notified() => Event::Wakeup,
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    Event::Wakeup
                }
            };
            // The ticket is read first, so that its query starts after it was taken.
            self.consensus.request_barrier(self.shared.barrier_ticket.load(Ordering::SeqCst));
            self.consensus.set_time(Instant::now());
            self.handle_event(event);
            inputs.drain(..).for_each(|input| self.handle_input(input));
            if let Some(termination) = self.consensus.get_termination() {
                self.send_packets();
                return termination;
            }
            self.consensus.set_table_complete(self.shared.table.is_complete());
            self.consensus.set_cut_off(self.shared.is_cut_off.load(Ordering::Relaxed));
            self.consensus.advance();
            self.send_packets();
            self.start_work();
            self.publish_progress();
            // A deadline that moved later leaves the timer alone: an early wakeup is cheaper.
            if let Some(deadline) = self.consensus.get_deadline()
                && (!is_timer_set || deadline < timer.deadline())
            {
                timer.as_mut().reset(deadline);
                is_timer_set = true;
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Synced => {
                self.write = None;
                self.consensus.handle_synced();
            }
            Event::TaskFinished(result) => {
                self.state_task = None;
                self.handle_task_result(result);
            }
            Event::Disconnected(node) => self.consensus.handle_disconnection(node),
            Event::Wakeup => {}
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Packet(from, packet) => self.consensus.handle_packet(from, packet),
            Input::Applicant(applicant) => self.consensus.handle_applicant(applicant),
            Input::Proposal(_, reply) if reply.is_closed() => {}
            Input::Proposal(command, reply) => {
                if self.proposal_replies.len() == self.proposal_replies.capacity() {
                    self.proposal_replies.retain(|_, reply| !reply.is_closed());
                }
                self.proposal_replies.insert(self.consensus.propose_command(command), reply);
            }
        }
    }

    fn handle_task_result(&mut self, result: TaskResult) {
        match result {
            TaskResult::Applied(state, results) => {
                self.consensus.handle_applied(state);
                self.consensus.count_applied_proposals(results.len());
                self.publish_state();
                for proposal in results.into_iter().filter(|result| result.proposer == self.disk.0)
                {
                    self.consensus.complete_proposal(proposal.id);
                    if let Some(reply) = self.proposal_replies.remove(&proposal.id) {
                        let _ = reply.send(proposal.result);
                    }
                }
            }
            TaskResult::Fetched(snapshot) => {
                self.consensus.handle_snapshot(snapshot);
                self.publish_state();
            }
            TaskResult::Checkpointed => self.consensus.handle_checkpoint(),
            TaskResult::Unchanged => {}
        }
    }

    fn send_packets(&mut self) {
        let transport = &self.shared.transport;
        transport.set_addresses(self.consensus.take_address_updates());
        let hub_version = (self.membership.version, self.consensus.find_latest_leader());
        if self.hub_version.replace(hub_version) != Some(hub_version) {
            transport.set_hubs(self.consensus.list_hubs());
        }
        for (targets, packet) in self.consensus.take_packets() {
            transport.multicast(&targets, packet);
        }
    }

    fn start_work(&mut self) {
        if self.state_task.is_none() {
            let task = self.consensus.take_state_task();
            if task.is_some() || !self.shared.table.is_complete() {
                let state = self.consensus.get_state().clone();
                self.state_task = Some(run_task(self.shared.clone(), state, task).boxed());
            }
        }
        // Second, because a state task may have to wait for a write.
        if let Some(write) = self.consensus.take_write() {
            self.write = Some(self.log_file.clone().save_write(self.disk, write).boxed());
        }
    }

    fn publish_state(&mut self) {
        let state = self.consensus.get_state();
        if !Arc::ptr_eq(&self.membership, &state.membership) {
            for (node, member) in &state.membership.members {
                let address = &member.descriptor.address;
                let is_known = self.membership.members.get(node).is_some_and(|old| {
                    old.incarnation == member.incarnation && old.descriptor.address == *address
                });
                if !is_known {
                    self.shared.transport.set_member((*node, member.incarnation), address.clone());
                }
            }
            // Only changes are passed on, since a restarted peer may have reported a newer address.
            let changes = state.membership.members.iter().filter_map(|(node, member)| {
                let address = &member.descriptor.address;
                let known = self.membership.members.get(node).map(|old| &old.descriptor.address);
                let is_new = known != Some(address) && !self.pinned_addresses.contains_key(node);
                is_new.then(|| (*node, address.clone()))
            });
            self.shared.transport.set_addresses(changes);
            let down_members = state.membership.members.iter().filter(|(_, member)| !member.is_up);
            self.shared.transport.set_down_nodes(down_members.map(|(node, _)| *node));
            self.membership = state.membership.clone();
        }
        if state.position.index >= self.replay_index {
            self.pinned_addresses.clear();
            self.shared.publish_state(state);
        }
    }

    fn publish_progress(&self) {
        let (consensus, shared) = (&self.consensus, &self.shared);
        let applied_index = consensus.get_state().position.index;
        *shared.status.lock() = ControlStatus {
            leader: consensus.find_live_leader(),
            term: consensus.get_term(),
            commit_index: consensus.get_commit_position().index,
            applied_index,
            incarnation: self.disk.1,
            is_ready: false,
        };
        if applied_index < self.replay_index {
            return;
        }
        let lease = LeaseStatus {
            expires_at: consensus.get_lease_expiry().filter(|_| shared.table.is_complete()),
            propagated_index: consensus.get_propagated_index(),
        };
        shared.publish_lease(lease);
        let progress = consensus.get_barrier_progress();
        shared.barrier.send_if_modified(|known| {
            let is_newer = progress.replicated_ticket > known.replicated_ticket
                || progress.applied_ticket > known.applied_ticket;
            if is_newer {
                known.clone_from(progress);
            }
            is_newer
        });
    }
}
