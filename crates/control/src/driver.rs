//! The task that connects [`Consensus`] to the network, the disk and a timer.
//!
//! It runs on the transport's urgent thread and never blocks: at most one log write and one table
//! task are in flight, each on another thread.

use crate::applier::{TaskResult, run_task};
use crate::consensus::{Consensus, Location, Packet, Termination};
use crate::join::Application;
use crate::log_file::LogFile;
use crate::shared::{ControlStatus, LeaseStatus, Shared};
use crate::state::Membership;
use crate::{Applied, Rejection};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use hashfold_model::{DiskId, Map, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// Inputs handled between two rounds of output.
const MAX_INPUT_BATCH_LENGTH: usize = 256;

pub type ProposalReply = oneshot::Sender<Result<Applied, Rejection>>;

pub enum Input {
    Packet(NodeIndex, Packet),
    Proposal(Bytes, ProposalReply),
    Application(Application),
    /// Asks for [`Consensus::get_known_sync_count`].
    SyncCountQuery(DiskId, oneshot::Sender<u64>),
}

impl Rpc for Packet {
    const METHOD: u16 = 100;
    const LANE: Lane = Lane::Urgent;
    type Reply = ();
}

pub struct Driver {
    shared: Arc<Shared>,
    log_file: LogFile,
    pub disk: DiskId,
    location: Location,
    pub consensus: Consensus,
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

#[expect(clippy::large_enum_variant, reason = "an event is handled at once, and never stored")]
enum Event {
    Synced,
    TaskFinished(TaskResult),
    Disconnected(NodeIndex),
    Wakeup,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        log_file: LogFile,
        consensus: Consensus,
        location: Location,
        seeds: &[(NodeIndex, String)],
    ) -> Self {
        let token = consensus.get_fencing_token();
        shared.transport.set_fencing_token(token);
        let mut driver = Self {
            disk: (shared.transport.get_local_index(), token.incarnation),
            shared,
            log_file,
            location,
            replay_index: consensus.get_commit_position().index,
            consensus,
            membership: Arc::default(),
            hub_version: None,
            pinned_addresses: seeds.iter().cloned().collect(),
            write: None,
            state_task: None,
            proposal_replies: Map::default(),
        };
        driver.publish_state();
        driver
    }

    /// A write or a table update that outlived its incarnation could undo the next one's.
    pub async fn finish_work(&mut self) {
        OptionFuture::from(self.write.take()).await;
        let state_task = OptionFuture::from(self.state_task.take());
        let _ = tokio::time::timeout(Duration::from_secs(5), state_task).await;
        self.shared.table.set_complete(false);
    }

    pub async fn run_events(&mut self, receiver: &mut mpsc::Receiver<Input>) -> Termination {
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
            self.consensus.set_local_space(*self.shared.local_space.lock());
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
            Input::Application(application) => self.consensus.handle_application(application),
            Input::SyncCountQuery(disk, reply) => {
                let _ = reply.send(self.consensus.get_known_sync_count(disk));
            }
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
            let (log_file, location) = (self.log_file.clone(), self.location.clone());
            self.write = Some(log_file.save_write(self.disk, location, write).boxed());
        }
    }

    fn publish_state(&mut self) {
        let state = self.consensus.get_state();
        if !Arc::ptr_eq(&self.membership, &state.membership) {
            for (node, member) in &state.membership.members {
                let (token, address) = (member.get_fencing_token(), &member.descriptor.address);
                let is_known = self.membership.members.get(node).is_some_and(|old| {
                    old.get_fencing_token() == token && old.descriptor.address == *address
                });
                if !is_known {
                    self.shared.transport.set_member(*node, token, address.clone());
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
        self.shared.transport.set_slow_nodes(state.slow_nodes.0.keys().copied());
        if state.position.index >= self.replay_index {
            self.pinned_addresses.clear();
            self.shared.publish_state(state);
        }
    }

    fn publish_progress(&self) {
        let (consensus, shared) = (&self.consensus, &self.shared);
        let applied_index = consensus.get_state().position.index;
        *shared.majority_space.lock() = consensus.get_majority_space();
        *shared.status.lock() = ControlStatus {
            leader: consensus.find_live_leader(),
            term: consensus.get_term(),
            commit_index: consensus.get_commit_position().index,
            applied_index,
            incarnation: self.disk.1,
            is_ready: false,
        };
        *shared.stamp.lock() = Some((self.disk, consensus.get_stamp()));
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
