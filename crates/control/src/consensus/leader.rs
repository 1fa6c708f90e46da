//! The leader's duties: heartbeat rounds, leases, read indexes, batching and membership changes.

use super::Consensus;
use super::detector::FailureDetector;
use super::message::{Body, Heartbeat, HeartbeatReply, LeaseGrant};
use super::quorum::VoteCount;
use super::raft_adapter::{MAX_BATCH_BYTES, create_message, encode_id, export_entry};
use super::reader_rounds::ReaderRounds;
use crate::entry::{Entry, Payload, Position, Proposal};
use crate::join::Application;
use hashfold_model::{DiskId, NodeIndex, Set};
use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// A leader steps down after this many election timeouts without a majority.
const LEADERSHIP_TIMEOUT_FACTOR: u32 = 3;
/// Further proposals are dropped, and their proposers send them again.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// Uncommitted entries in a small cluster. A large one has a single entry in flight, which lowers
/// its rate of broadcasts as they become more expensive. So has a log that is busy with small
/// proposals, since each entry costs every node a sync and three packets.
const MAX_PIPELINED_ENTRY_COUNT: u64 = 8;
/// The proposers of a larger entry learn of its commit from their relays, which spares the leader.
const MAX_NOTIFIED_PROPOSAL_COUNT: usize = 3;
/// Shorter than a request's timeout: a proposer that skipped its entry with a snapshot must retry.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(3);

pub struct Leadership {
    pub detector: FailureDetector,
    /// The first entry of this term, which follows every entry that earlier leaders committed.
    first_position: Position,
    announced_commit_index: u64,
    /// The index of the latest entry that had few proposals, with their proposers.
    waiting_proposers: Option<(u64, Vec<NodeIndex>)>,
    round_number: u64,
    last_round_at: Instant,
    /// The number and start time of the latest periodic round.
    periodic_round: (u64, Instant),
    /// Periodic rounds since a majority last replied.
    unconfirmed_period_count: u32,
    unconfirmed_rounds: VecDeque<Round>,
    grant: Option<LeaseGrant>,
    /// The latest query of each node that waits for the next round.
    readers: BTreeMap<NodeIndex, u64>,
    reader_rounds: ReaderRounds,
    proposals: VecDeque<Proposal>,
    queued_bytes: usize,
    /// The proposals that are queued or in `appended_ids`. A retry of one would only add load.
    known_ids: Set<(NodeIndex, u64)>,
    /// Recently appended proposals, with the time at which each is forgotten. Oldest first.
    appended_ids: VecDeque<(Instant, (NodeIndex, u64))>,
    applications: BTreeMap<NodeIndex, Application>,
    /// The latest `Liveness` entry. The next one waits until it is applied.
    liveness_index: u64,
    /// The applied index at which no transition was permitted.
    examined_index: u64,
}

struct Round {
    number: u64,
    started_at: Instant,
    votes: VoteCount,
    readers: BTreeMap<NodeIndex, u64>,
    /// Takes effect, with a position, once a majority replies.
    grant: Option<LeaseGrant>,
}

impl Leadership {
    pub fn new(now: Instant, first_position: Position, detector: FailureDetector) -> Self {
        Self {
            detector,
            first_position,
            announced_commit_index: 0,
            waiting_proposers: None,
            round_number: 0,
            last_round_at: now,
            periodic_round: (0, now),
            unconfirmed_period_count: 0,
            unconfirmed_rounds: VecDeque::new(),
            grant: None,
            readers: BTreeMap::new(),
            reader_rounds: ReaderRounds::default(),
            proposals: VecDeque::new(),
            queued_bytes: 0,
            known_ids: Set::default(),
            appended_ids: VecDeque::new(),
            applications: BTreeMap::new(),
            liveness_index: 0,
            examined_index: 0,
        }
    }

    /// Tallies and grants hold for one configuration only.
    pub fn discard_rounds(&mut self) {
        self.grant = None;
        self.reader_rounds = ReaderRounds::default();
        for round in self.unconfirmed_rounds.drain(..) {
            for (node, query_id) in round.readers {
                self.readers.entry(node).or_insert(query_id);
            }
        }
    }

    pub fn queue_reader(&mut self, node: NodeIndex, query_id: u64) {
        self.readers.insert(node, query_id);
        self.reader_rounds.record_reader(node);
    }

    pub fn queue_proposals(&mut self, now: Instant, proposals: Vec<Proposal>) {
        while let Some((_, id)) = self.appended_ids.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.known_ids.remove(&id);
        }
        for proposal in proposals {
            if self.queued_bytes < MAX_QUEUED_BYTES
                && self.known_ids.insert((proposal.proposer, proposal.id))
            {
                self.queued_bytes += proposal.command.len();
                self.proposals.push_back(proposal);
            }
        }
    }

    pub fn queue_application(&mut self, application: Application) {
        self.applications.insert(application.applicant.index, application);
    }

    fn take_batch(&mut self, now: Instant) -> Vec<Proposal> {
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        while let Some(proposal) = self.proposals.pop_front_if(|next| {
            size_bytes == 0 || size_bytes + next.command.len() <= MAX_BATCH_BYTES
        }) {
            size_bytes += proposal.command.len();
            self.appended_ids.push_back((now + DUPLICATE_WINDOW, (proposal.proposer, proposal.id)));
            batch.push(proposal);
        }
        self.queued_bytes -= size_bytes;
        batch
    }
}

impl Consensus {
    pub(super) fn get_round_deadline(&self) -> Option<Instant> {
        let leadership = self.leadership.as_ref()?;
        let interval = self.timeouts.heartbeat_interval;
        let periodic_at = leadership.periodic_round.1 + interval;
        // As with entries, a large cluster has one round in flight for its readers.
        let is_window_full = !self.is_small_cluster() && !leadership.unconfirmed_rounds.is_empty();
        Some(if leadership.round_number == 0 {
            leadership.last_round_at
        } else if leadership.readers.is_empty() || is_window_full {
            periodic_at
        } else {
            let round_count = leadership.reader_rounds.get_max_round_count(self.is_small_cluster());
            periodic_at.min(leadership.last_round_at + interval / round_count)
        })
    }

    /// Others may have committed entries during a pause, and a rolled-back disk may have lost them. Only an
    /// election begins the generation that this needs, so the step precedes the answers to queued messages.
    pub(super) fn step_down_after_pause(&mut self) {
        let timeout = self.timeouts.election * LEADERSHIP_TIMEOUT_FACTOR;
        if self.leadership.as_ref().is_some_and(|leader| self.now > leader.last_round_at + timeout)
        {
            self.step_down(self.raft.term);
        }
    }

    pub(super) fn advance_leadership(&mut self) {
        if self.get_round_deadline().is_some_and(|deadline| deadline <= self.now) {
            self.start_round();
        }
        let last_index = self.raft.raft_log.last_index();
        if let Some(payload) = self.select_configuration_change() {
            self.raft.pending_conf_index = self.append_payload(&payload);
        }
        let (is_small_cluster, is_busy) = (self.is_small_cluster(), self.is_log_busy());
        self.notify_proposers();
        while let Some(leadership) = &mut self.leadership
            && !leadership.proposals.is_empty()
        {
            let is_pipelined =
                is_small_cluster && (!is_busy || leadership.queued_bytes >= MAX_BATCH_BYTES / 4);
            let window = if is_pipelined { MAX_PIPELINED_ENTRY_COUNT } else { 1 };
            if self.raft.raft_log.last_index() - self.raft.raft_log.committed >= window {
                break;
            }
            let batch = leadership.take_batch(self.now);
            if !is_small_cluster && !is_busy && batch.len() <= MAX_NOTIFIED_PROPOSAL_COUNT {
                let proposers = batch.iter().map(|proposal| proposal.proposer).collect();
                leadership.waiting_proposers =
                    Some((self.raft.raft_log.last_index() + 1, proposers));
            }
            self.append_payload(&Payload::Commands(batch));
            self.raft.bcast_append();
        }
        if self.leadership.is_some() && self.raft.pending_conf_index > last_index {
            self.raft.bcast_append();
        }
        self.announce_commit();
    }

    /// Returns the entry's index. The caller broadcasts it.
    fn append_payload(&mut self, payload: &Payload) -> u64 {
        let (is_configuration, data) = (payload.is_configuration(), payload.encode());
        let entry = export_entry(Entry { position: Position::default(), is_configuration, data });
        assert!(self.raft.append_entry(&mut [entry]), "raft-rs has no size limit configured");
        self.collect_new_entries();
        self.raft.raft_log.last_index()
    }

    /// Spares the proposers of a committed entry the hop through their relays.
    fn notify_proposers(&mut self) {
        let commit = self.get_commit_position();
        if let Some(leadership) = &mut self.leadership
            && let Some((_, mut proposers)) =
                leadership.waiting_proposers.take_if(|(index, _)| *index <= commit.index)
        {
            proposers.retain(|node| *node != self.disk.0);
            self.send_directly(proposers, Body::Commit(commit));
        }
    }

    pub(super) fn announce_commit(&mut self) {
        let commit = self.get_commit_position();
        if let Some(leadership) = &mut self.leadership
            && commit.index > leadership.announced_commit_index
        {
            leadership.announced_commit_index = commit.index;
            let targets = leadership.detector.list_connected_peers();
            self.broadcast_message((targets, Body::Commit(commit)));
        }
    }

    fn select_configuration_change(&mut self) -> Option<Payload> {
        let (first_position, state) = (self.leadership.as_ref()?.first_position, &self.state);
        if self.raft.has_pending_conf() || state.position < first_position {
            return None;
        }
        if state.membership.transition.is_some() {
            return self.can_end_transition().then_some(Payload::EndTransition);
        }
        let leadership = self.leadership.as_mut()?;
        // A second process with a live member's index is a mistake. A wiped member is silent.
        let applications = std::mem::take(&mut leadership.applications).into_values();
        let applicants: Vec<_> = applications
            .filter(|application| application.is_authorized(state))
            .map(|application| application.applicant)
            .filter(|applicant| {
                state.membership.find_incarnation(applicant).is_none()
                    && applicant.index != self.disk.0
                    && !leadership.detector.is_live(applicant.index)
            })
            .collect();
        if !applicants.is_empty() {
            return Some(Payload::Admit(applicants));
        }
        if std::mem::replace(&mut leadership.examined_index, state.position.index)
            == state.position.index
        {
            return None;
        }
        state.find_permitted_transition().map(Payload::BeginTransition)
    }

    fn start_round(&mut self) {
        let (now, interval) = (self.now, self.timeouts.heartbeat_interval);
        let Some(leadership) = &mut self.leadership else { return };
        leadership.round_number += 1;
        leadership.last_round_at = now;
        let number = leadership.round_number;
        let mut grant = None;
        let (previous_number, previous_at) = leadership.periodic_round;
        let is_periodic = number == 1 || now >= previous_at + interval;
        if is_periodic {
            leadership.periodic_round = (number, now);
            leadership.reader_rounds.end_period(self.disk, &self.configuration);
            grant = Some(LeaseGrant {
                round: previous_number,
                position: Position::default(),
                excluded: leadership.detector.list_peers_behind(previous_number),
            });
            self.end_period();
        }
        let (commit, compacted) = (self.get_commit_position(), self.raft.store().compacted);
        let includes_silent_peers = is_periodic || self.is_small_cluster();
        let Some(leadership) = &mut self.leadership else { return };
        let readers = std::mem::take(&mut leadership.readers);
        let votes = VoteCount::from_disks(&self.configuration, [self.disk].into_iter());
        let round = Round { number, started_at: now, votes, readers, grant };
        leadership.unconfirmed_rounds.push_back(round);
        let applied_index = leadership.detector.get_min_applied_index();
        // A removed member no longer reports, but keeps its lease.
        if self.last_removal_at.is_none_or(|at| now > at + self.tuning.lease_duration) {
            self.propagated_index = applied_index.min(self.state.position.index);
        }
        self.majority_space =
            leadership.detector.find_majority_space(&self.state.membership, self.local_space);
        let heartbeat = Heartbeat {
            term: self.raft.term,
            round: number,
            commit,
            compacted,
            propagated_index: self.propagated_index,
            grant: leadership.grant.clone(),
            majority_space: self.majority_space,
        };
        let targets = match includes_silent_peers {
            true => leadership.detector.list_peers(),
            false => (leadership.reader_rounds.list_targets())
                .unwrap_or_else(|| leadership.detector.list_responsive_peers()),
        };
        self.broadcast_message((targets, Body::Heartbeat(heartbeat)));
        self.confirm_rounds();
    }

    /// Steps down without a majority or a working disk, and otherwise commits changes of liveness.
    fn end_period(&mut self) {
        let is_current = self.is_current() && !self.is_cut_off;
        let Some(leadership) = &mut self.leadership else { return };
        let timeouts = &self.timeouts;
        let has_quorum = leadership.unconfirmed_period_count == 0;
        leadership.detector.end_period(timeouts, has_quorum, is_current);
        leadership.unconfirmed_period_count += 1;
        if timeouts.heartbeat_interval * leadership.unconfirmed_period_count
            > timeouts.election * LEADERSHIP_TIMEOUT_FACTOR
            || leadership.detector.is_leader_stale(timeouts)
            || self.persistence.is_stalled(self.now)
        {
            self.step_down(self.raft.term);
        } else if self.state.position.index >= leadership.liveness_index
            && let Some(payload) = leadership.detector.find_liveness_change(
                &self.state.membership,
                &self.disconnected_peers,
                timeouts,
            )
        {
            tracing::info!(?payload, "changing the liveness of members");
            leadership.liveness_index = self.raft.raft_log.last_index() + 1;
            self.append_payload(&payload);
            self.raft.bcast_append();
        }
    }

    pub(super) fn step_down(&mut self, term: u64) {
        self.raft.become_follower(term, raft::INVALID_ID);
        self.update_role();
    }

    pub(super) fn handle_heartbeat_reply(&mut self, from: DiskId, reply: HeartbeatReply) {
        if reply.term > self.raft.term {
            return self.step_down(reply.term);
        }
        let last_index = self.raft.raft_log.last_index();
        let Some(leadership) = self.leadership.as_mut().filter(|_| reply.term == self.raft.term)
        else {
            return;
        };
        if self.state.contradicts(reply.history_point) {
            return self.send_message(from.0, Body::Diverged);
        }
        let Some(previous) = leadership.detector.record_reply(from, &reply, last_index) else {
            return;
        };
        if (previous.round + 1..=reply.round).contains(&leadership.periodic_round.0) {
            leadership.reader_rounds.record_reply(from);
        }
        for round in &mut leadership.unconfirmed_rounds {
            if (previous.round + 1..=reply.round).contains(&round.number) {
                round.votes.add_disk(&self.configuration, from);
            }
        }
        self.confirm_rounds();

        let Some(progress) = self.raft.prs().get(encode_id(from)) else { return };
        let is_lagging =
            progress.state != ProgressState::Replicate || progress.matched < previous.last_index;
        let needed_snapshot = progress.next_idx <= self.raft.store().compacted.index;
        if needed_snapshot
            && (progress.matched + 1..=last_index).contains(&reply.durable_commit_index)
        {
            // Committed entries match the leader's. This is how a snapshot is acknowledged.
            let message = create_message(MessageType::MsgAppendResponse, from, reply.term);
            self.step_raft(Message { index: reply.durable_commit_index, ..message });
        }
        if is_lagging && previous.round > 0 {
            // raft-rs retransmits in response to this.
            self.step_raft(create_message(MessageType::MsgHeartbeatResponse, from, reply.term));
        }
    }

    fn confirm_rounds(&mut self) {
        while let Some(leadership) = &mut self.leadership
            && let Some(round) = (leadership.unconfirmed_rounds)
                .pop_front_if(|round| round.votes.is_quorum(&self.configuration))
        {
            let (index, term) = self.raft.raft_log.commit_info();
            let position = leadership.first_position.max(Position { term, index });
            leadership.unconfirmed_period_count = 0;
            if let Some(grant) = round.grant {
                leadership.grant = Some(LeaseGrant { position, ..grant });
            }
            self.lease.add_renewal(position, round.started_at);
            for (node, query_id) in round.readers {
                self.send_message(node, Body::ReadIndexReply { query_id, position });
            }
        }
    }
}
