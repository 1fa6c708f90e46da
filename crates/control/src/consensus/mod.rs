//! One node's part in the control log, without I/O.
//!
//! The driver repeats: `set_time`, any inputs (`handle_*`, `propose_command`, `request_barrier`),
//! `advance`, and then takes the outputs (`take_*`, `get_*`). It repeats by `get_deadline`.

mod application;
mod barrier;
mod campaign;
mod detector;
mod dispatch;
mod divergence;
mod election;
mod leader;
mod lease;
mod message;
mod persistence;
mod poll;
mod proposer;
mod quorum;
mod raft_adapter;
mod reader_rounds;
mod router;
mod saved_state;
mod stamps;

pub use {message::Stamp, stamps::indicates_rollback};
#[cfg(test)]
mod tests;
mod transition;

pub use application::StateTask;
pub use barrier::BarrierProgress;
pub use message::Packet;
pub use persistence::{LogUpdate, LogWrite};
pub use saved_state::{Location, SavedState};

use crate::Command;
use crate::entry::{Position, Proposal};
use crate::join::Application;
use crate::log_space::LogSpace;
use crate::options::{Timeouts, Tuning};
use crate::state::{Configuration, Membership, State};
use hashfold_model::{DiskId, NodeIndex, Set, wire};
use hashfold_transport::FencingToken;
use message::{Body, Envelope};
use raft::StateRole;
use raft::eraftpb::Message;
use raft_adapter::{LogTail, Raft, decode_id};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use router::Route;
use std::sync::Arc;
use tokio::time::Instant;

/// A message with its receivers.
type Outgoing = (Vec<NodeIndex>, Body);

pub struct ConsensusOptions {
    pub local_index: NodeIndex,
    /// Polled in addition to the stored members, which may all have been replaced.
    pub seed_peers: Vec<NodeIndex>,
    pub seed: u64,
    pub tuning: Tuning,
}

/// Why this incarnation of the node must stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Termination {
    /// A peer knows a later state of this disk. The node joins again as a new one.
    StaleDisk,
    /// `leader` says that this node has applied entries that the cluster has lost.
    Diverged { leader: NodeIndex },
    /// The member was removed, or continues at another address.
    Removed,
}

pub struct Consensus {
    disk: DiskId,
    address: String,
    move_count: u32,
    seed_peers: Vec<NodeIndex>,
    tuning: Tuning,
    now: Instant,
    random: Xoshiro256PlusPlus,
    /// For proposals and queries. It starts at random, so replies to other processes match none.
    next_id: u64,

    raft: Raft,
    /// An acknowledgement advanced a match index without a check of the commit index.
    may_commit: bool,
    /// The highest entry known to be committed. It may not have arrived yet.
    known_commit: Position,
    /// Every member has applied this entry.
    propagated_index: u64,
    /// When this node last saw a member removed, or may have missed it.
    last_removal_at: Option<Instant>,

    /// The applied state, and what follows from its membership.
    state: State,
    configuration: Configuration,
    timeouts: Timeouts,
    is_new_disk: bool,
    is_table_complete: bool,
    is_cut_off: bool,
    local_space: Option<LogSpace>,
    majority_space: Option<LogSpace>,

    stamp: Stamp,
    peer_stamps: stamps::PeerStamps,
    /// Peers that have sent nothing since the transport lost them.
    disconnected_peers: Set<NodeIndex>,
    address_updates: Vec<(NodeIndex, String)>,
    termination: Option<Termination>,

    application: application::Application,
    barrier: barrier::Barrier,
    /// The latest one, which may have ended.
    campaign: Option<campaign::Campaign>,
    election: election::Election,
    leadership: Option<leader::Leadership>,
    lease: lease::Lease,
    persistence: persistence::Persistence,
    poll: Option<poll::Poll>,
    /// The newest that a poll or a survey has found. A later poll must not ask fewer voters.
    polled_membership: Arc<Membership>,
    /// `None` until the first poll completes.
    vote_requirement: Option<poll::VoteRequirement>,
    proposer: proposer::Proposer,
    router: router::Router,
}

impl Consensus {
    /// `None` if the saved updates do not form a log.
    pub fn new(now: Instant, options: ConsensusOptions, saved: SavedState) -> Option<Self> {
        let SavedState { incarnation, location, checkpoint: state, updates, is_new } = saved;
        let mut log = LogTail::new(state.position);
        let mut peer_stamps = stamps::PeerStamps::default();
        let (mut ballot, mut commit_index) = ((state.position.term, 0), state.position.index);
        let mut sync_count = 0;
        for update in updates {
            (ballot, commit_index) = (update.ballot, update.commit_index);
            sync_count = update.sync_count;
            for (disk, stamp) in update.peer_stamps {
                peer_stamps.restore_stamp(disk, stamp);
            }
            update.entries.into_iter().all(|entry| log.append_entry(entry)).then_some(())?;
        }
        if !(state.position.index..=log.get_last_position().index).contains(&commit_index) {
            return None;
        }
        let disk = (options.local_index, incarnation);
        let configuration = state.membership.get_configuration();
        let mut random = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let mut consensus = Self {
            disk,
            address: location.address,
            move_count: location.move_count,
            seed_peers: options.seed_peers,
            now,
            next_id: random.random_range(0..1 << 62),
            raft: raft_adapter::create_raft(disk, log, ballot, commit_index, &configuration),
            may_commit: false,
            known_commit: Position::default(),
            propagated_index: 0,
            last_removal_at: (!state.membership.removed.is_empty()).then_some(now),
            state,
            configuration,
            timeouts: Timeouts::new(0, &options.tuning),
            tuning: options.tuning,
            is_new_disk: is_new,
            is_table_complete: false,
            is_cut_off: false,
            local_space: None,
            majority_space: None,
            stamp: Stamp {
                process_nonce: random.random(),
                initial_sync_count: sync_count,
                sync_count,
            },
            random,
            peer_stamps,
            disconnected_peers: Set::default(),
            address_updates: Vec::new(),
            termination: None,
            application: application::Application::default(),
            barrier: barrier::Barrier::default(),
            campaign: None,
            election: election::Election::new(now),
            leadership: None,
            lease: lease::Lease::default(),
            persistence: persistence::Persistence::new(now, ballot, commit_index),
            poll: None,
            polled_membership: Default::default(),
            vote_requirement: None,
            proposer: proposer::Proposer::default(),
            router: router::Router::new(disk.0),
        };
        consensus.adapt_to_membership();
        consensus.start_elections(is_new);
        Some(consensus)
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
        self.step_down_after_pause();
    }

    /// A node whose table lacks applied records votes, but is not current.
    pub fn set_table_complete(&mut self, is_complete: bool) {
        self.is_table_complete = is_complete;
    }

    /// A node that exchanges data with too few members votes, but asks to be marked down.
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        self.is_cut_off = is_cut_off;
    }

    pub fn set_local_space(&mut self, space: Option<LogSpace>) {
        self.local_space = space;
    }

    pub fn get_majority_space(&self) -> Option<LogSpace> {
        self.majority_space
    }

    pub fn handle_packet(&mut self, from: NodeIndex, packet: Packet) {
        for envelope in self.router.handle_packet(self.now, from, packet) {
            self.handle_envelope(envelope);
        }
    }

    /// A connection to `node` was refused or reset, or it stopped answering pings.
    pub fn handle_disconnection(&mut self, node: NodeIndex) {
        self.disconnected_peers.insert(node);
        if self.leadership.is_none() && self.find_live_leader() == Some(node) {
            self.handle_leader_loss(self.timeouts.campaign_spacing / 4);
        }
    }

    pub fn handle_application(&mut self, application: Application) {
        if let Some(leader) = self.find_live_leader() {
            self.send_message(leader, Body::Admit(application));
        }
    }

    /// Acts on the inputs since the last call, and on expired timers.
    pub fn advance(&mut self) {
        if std::mem::take(&mut self.may_commit) && self.leadership.is_some() {
            self.raft.maybe_commit();
        }
        self.advance_poll();
        self.advance_election();
        self.repeat_vote_requests();
        self.forward_proposals(false);
        self.advance_barrier();
        self.advance_leadership();
        self.dispatch_raft_messages();
        self.lease.handle_applied(self.state.position);
    }

    pub fn take_packets(&mut self) -> Vec<(Vec<NodeIndex>, Packet)> {
        self.router.take_packets(self.now)
    }

    /// Addresses that starting peers reported. Apply them before sending packets.
    pub fn take_address_updates(&mut self) -> Vec<(NodeIndex, String)> {
        std::mem::take(&mut self.address_updates)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.get_poll_deadline(),
            self.get_election_deadline(),
            self.get_campaign_deadline(),
            self.get_round_deadline(),
            self.barrier.get_deadline(),
            self.proposer.get_deadline(),
            self.router.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn get_termination(&self) -> Option<Termination> {
        let membership = &self.state.membership;
        self.termination.or_else(|| {
            let member = membership.members.get(&self.disk.0);
            let address = member.map(|member| &member.descriptor.address);
            let is_fenced = membership.is_fenced(self.disk.0, self.get_fencing_token());
            is_fenced.then(|| self.classify_retirement(address))
        })
    }

    pub fn get_fencing_token(&self) -> FencingToken {
        FencingToken { incarnation: self.disk.1, move_count: self.move_count }
    }

    /// The highest sync count that this node has seen from `disk`, or 0.
    pub fn get_known_sync_count(&self, disk: DiskId) -> u64 {
        self.peer_stamps.get_sync_count(disk)
    }

    /// An old disk on the member's own machine is a restored backup. On any other machine, it would
    /// evict its replacement.
    fn classify_retirement(&self, successor_address: Option<&String>) -> Termination {
        match successor_address == Some(&self.address) {
            true => Termination::StaleDisk,
            false => Termination::Removed,
        }
    }

    pub fn get_lease_expiry(&self) -> Option<Instant> {
        self.lease.get_start().map(|start| start + self.tuning.lease_duration)
    }

    pub fn get_propagated_index(&self) -> u64 {
        self.propagated_index
    }

    pub fn get_term(&self) -> u64 {
        self.raft.term
    }

    pub fn get_commit_position(&self) -> Position {
        let (index, term) = self.raft.raft_log.commit_info();
        Position { term, index }
    }

    fn get_last_position(&self) -> Position {
        self.raft.store().get_last_position()
    }

    pub fn get_stamp(&self) -> Stamp {
        self.stamp
    }

    fn is_small_cluster(&self) -> bool {
        self.state.membership.members.len() <= self.tuning.scale.max_direct_member_count
    }

    fn is_current(&self) -> bool {
        self.get_lease_expiry().is_some_and(|expiry| self.now < expiry)
            && self.is_table_complete
            && !self.persistence.is_stalled(self.now)
    }

    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn list_voting_peers(&self) -> Vec<DiskId> {
        let mut disks =
            [&self.configuration.voters[..], &self.configuration.outgoing_voters].concat();
        disks.sort_unstable();
        disks.dedup();
        disks.retain(|disk| disk.0 != self.disk.0 && !self.state.membership.is_retired(*disk));
        disks
    }

    fn create_envelope(&self, body: Body) -> Envelope {
        let (cluster_id, move_count) = (self.state.cluster_id, self.move_count);
        Envelope { cluster_id, from: self.disk, move_count, stamp: self.stamp, body }
    }

    fn send_message(&mut self, to: NodeIndex, body: Body) {
        if to == self.disk.0 {
            self.handle_body(self.disk, body);
        } else {
            self.router.send_envelope(self.now, to, self.create_envelope(body));
        }
    }

    fn send_directly(&mut self, targets: Vec<NodeIndex>, body: Body) {
        self.router.broadcast_envelope(targets, self.create_envelope(body), |_| Route::Direct);
    }

    fn broadcast_message(&mut self, (mut targets, body): Outgoing) {
        targets.sort_unstable();
        targets.dedup();
        if let [to] = targets[..] {
            return self.send_message(to, body);
        }
        let (envelope, members) = (self.create_envelope(body), &self.state.membership.members);
        self.router.broadcast_envelope(targets, envelope, |node| match &self.leadership {
            Some(leadership) => {
                let is_up = members.get(&node).is_some_and(|member| member.is_up);
                let is_disconnected = self.disconnected_peers.contains(&node);
                match leadership.detector.get_route(node, is_up, is_disconnected) {
                    Route::Relayed if self.state.slow_nodes.contains(node) => Route::Slow,
                    route => route,
                }
            }
            // A candidate does not know which relays are alive.
            None => Route::Direct,
        });
    }

    fn step_raft(&mut self, message: Message) {
        self.may_commit |= raft_adapter::step_coalescing(&mut self.raft, message);
        self.collect_new_entries();
        self.update_role();
    }

    /// Creates or drops the leader's state after raft-rs changed its role.
    fn update_role(&mut self) {
        let is_leader = self.raft.state == StateRole::Leader;
        if is_leader && self.leadership.is_none() {
            tracing::info!(term = self.raft.term, "elected leader");
            let mut detector =
                detector::FailureDetector::new(self.disk.0, &self.state.membership, &self.timeouts);
            if let Some((node, contact_at)) = self.election.last_leader {
                let silence = (self.now - contact_at).min(self.timeouts.election);
                let period_count = silence.div_duration_f64(self.timeouts.heartbeat_interval);
                detector.add_silence(node, period_count as u32);
            }
            let mut has_restarted_voter = self.is_restarted();
            if let Some(campaign) = self.campaign.take() {
                has_restarted_voter |= campaign.has_restarted_voter;
                detector.restrict_relays(&campaign.replied_peers);
            }
            let first_position = self.get_last_position();
            let mut leadership = leader::Leadership::new(self.now, first_position, detector);
            if has_restarted_voter {
                let nonce = self.stamp.process_nonce.wrapping_add(self.raft.term as u32);
                let command = wire::encode(&Command::BeginGeneration { nonce }).into();
                let proposal = Proposal { proposer: self.disk.0, id: self.allocate_id(), command };
                leadership.queue_proposals(self.now, vec![proposal]);
            }
            self.leadership = Some(leadership);
        } else if !is_leader && self.leadership.take().is_some() {
            let successor = decode_id(self.raft.leader_id);
            tracing::info!(term = self.raft.term, ?successor, "stepped down");
            self.record_leader_contact(self.disk.0);
            self.handle_leader_loss(self.timeouts.election);
        }
    }
}
