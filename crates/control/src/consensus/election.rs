//! Ranked elections, and the poll that a starting node completes before it takes part.
//!
//! Random timers split the vote among a thousand voters. Here the voters after the lost leader
//! campaign in order: one at first, then twice as many with each `campaign_spacing`.
//!
//! A starting node may have an old copy of its disk that no peer has exposed yet. So it votes only
//! in terms after those of the peers that it polled, and only for a log as up to date as theirs.

use super::Consensus;
use super::message::{Body, RaftKind, RaftMessage};
use super::quorum::Tally;
use super::raft_adapter::{create_message, decode_id};
use crate::entry::Position;
use hashfold_model::{DiskId, NodeIndex};
use raft::StateRole;
use raft::eraftpb::MessageType;
use rand::RngExt;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// After this many campaigns were skipped for a stale log, the node polls again: the peer with the
/// longest log may be gone.
const REPOLL_ATTEMPT_COUNT: u32 = 3;

pub struct Election {
    /// The latest leader, and the time of its latest message.
    pub last_leader: Option<(NodeIndex, Instant)>,
    phase: Phase,
    deadline: Instant,
    /// Campaigns since the last contact with a leader.
    attempt_count: u32,
    /// A pre-vote postpones a campaign once, so a candidate that cannot win blocks nobody.
    can_postpone: bool,
    /// `None` until the first poll completes.
    requirement: Option<VoteRequirement>,
    poll: Option<Poll>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The leader times out at the deadline.
    Following,
    /// The node campaigns at the deadline.
    Leaderless,
}

/// The highest term and position that a poll found.
#[derive(Clone, Copy, Default)]
struct VoteRequirement {
    term: u64,
    position: Position,
}

struct Poll {
    id: u64,
    retry_at: Instant,
    attempt_count: u32,
    replied: BTreeSet<DiskId>,
    requirement: VoteRequirement,
    /// Set once a majority has replied: the others have until then.
    ends_at: Option<Instant>,
}

impl Election {
    pub fn new(now: Instant) -> Self {
        Self {
            last_leader: None,
            phase: Phase::Following,
            deadline: now,
            attempt_count: 0,
            can_postpone: true,
            requirement: None,
            poll: None,
        }
    }

    /// The first campaign goes through relays. A retry is direct, since relays may be down.
    pub fn can_relay_votes(&self) -> bool {
        self.attempt_count <= 1
    }
}

impl Consensus {
    /// A disk that this process created has never voted, so it needs no poll.
    pub(super) fn start_elections(&mut self, is_new_disk: bool) {
        let is_founder =
            self.raft.term == 1 && self.configuration.voters.first() == Some(&self.disk);
        if !is_founder {
            self.election.deadline = self.now + self.timeouts.election;
        }
        if is_new_disk {
            self.election.requirement = Some(VoteRequirement::default());
        } else if self.is_small_cluster() {
            self.start_poll(self.now);
        } else {
            // Polling everyone is expensive, and a heartbeat usually names a leader to poll.
            self.start_poll(self.election.deadline);
        }
    }

    pub(super) fn is_verified(&self) -> bool {
        self.election.requirement.is_some()
    }

    pub(super) fn get_election_deadline(&self) -> Option<Instant> {
        let poll = self.election.poll.iter();
        let deadlines = poll.flat_map(|poll| [Some(poll.retry_at), poll.ends_at]).flatten();
        let is_timed = self.is_verified() && self.leadership.is_none();
        deadlines.chain(is_timed.then_some(self.election.deadline)).min()
    }

    /// The leader, unless it has timed out or disconnected.
    pub fn find_live_leader(&self) -> Option<NodeIndex> {
        let is_live = self.leadership.is_some() || self.election.phase == Phase::Following;
        decode_id(self.raft.leader_id).map(|(node, _)| node).filter(|_| is_live)
    }

    pub(super) fn record_leader_contact(&mut self, leader: NodeIndex) {
        let election = &mut self.election;
        election.last_leader = Some((leader, self.now));
        election.phase = Phase::Following;
        election.deadline = self.now + self.timeouts.election;
        election.attempt_count = 0;
    }

    /// Schedules a campaign by rank. `delay` lets the other voters notice the loss too.
    pub(super) fn handle_leader_loss(&mut self, delay: Duration) {
        let lost_leader = self.election.last_leader.map(|(node, _)| node);
        let get_order = |node: NodeIndex| node.wrapping_sub(lost_leader.map_or(0, |lost| lost + 1));
        let rank = self.configuration.voters.iter().filter(|disk| {
            get_order(disk.0) < get_order(self.disk.0)
                && self.state.membership.is_disk_up(**disk)
                && !self.disconnected_peers.contains(&disk.0)
        });
        let rank = rank.count();
        let jitter = if rank == 0 { 0.0 } else { self.random.random_range(0.0..0.5) };
        let spacing = self.timeouts.campaign_spacing.mul_f64(((rank + 1) as f64).log2() + jitter);
        self.election.phase = Phase::Leaderless;
        self.election.deadline = self.now + delay + spacing;
    }

    pub(super) fn advance_election(&mut self) {
        self.advance_poll();
        let Election { phase, deadline, .. } = self.election;
        if !self.is_verified() || self.leadership.is_some() || self.now < deadline {
            return;
        }
        let interval = self.timeouts.heartbeat_interval;
        match phase {
            // This process was not running, so the leader's messages may be waiting.
            Phase::Following if self.now > deadline + interval => {
                self.election.deadline = self.now + interval * 2;
            }
            Phase::Following => self.handle_leader_loss(Duration::ZERO),
            Phase::Leaderless => self.start_campaign(),
        }
    }

    fn start_campaign(&mut self) {
        if !self.is_synced() {
            self.election.deadline = self.now + self.timeouts.campaign_spacing;
            return;
        }
        let attempt_count = self.election.attempt_count;
        self.election.attempt_count = attempt_count.saturating_add(1);
        self.election.can_postpone = true;
        let backoff = self.timeouts.campaign_spacing * (2 << attempt_count.min(6));
        self.handle_leader_loss(backoff.min(self.timeouts.election * 2));
        if attempt_count == 0 && !self.is_small_cluster() {
            // If relays are down, this node goes direct before the next ranks start.
            self.election.deadline = self.now + self.timeouts.campaign_spacing / 2;
        }

        let required_position = self.election.requirement.unwrap_or_default().position;
        if self.get_last_position() < required_position {
            if attempt_count >= REPOLL_ATTEMPT_COUNT && self.election.poll.is_none() {
                self.start_poll(self.now);
            }
        } else if self.raft.promotable() {
            self.step_raft(create_message(MessageType::MsgHup, self.disk, 0));
        }
    }

    /// Whether a request for a vote may reach raft-rs.
    pub(super) fn permits_vote(&self, request: &RaftMessage) -> bool {
        let Some(requirement) = self.election.requirement else { return false };
        // Slightly less than the candidate's timeout, since the two timers started together.
        let loyalty = self.timeouts.election * 3 / 4;
        let has_leader = self.leadership.is_some()
            || self.election.phase == Phase::Following
                && self.election.last_leader.is_some_and(|(_, at)| self.now < at + loyalty);
        !has_leader
            && request.position >= requirement.position
            && (request.kind == RaftKind::PreVote || request.term > requirement.term)
    }

    /// Gives a candidate that this node supports, possibly itself, time to win.
    pub(super) fn postpone_campaign(&mut self, kind: RaftKind) {
        let delay = if kind == RaftKind::Vote {
            self.timeouts.election * self.election.attempt_count.clamp(1, 4)
        } else if std::mem::take(&mut self.election.can_postpone) {
            self.timeouts.campaign_spacing * 2
        } else {
            return;
        };
        let deadline = self.election.deadline;
        self.handle_leader_loss(delay);
        self.election.deadline = self.election.deadline.max(deadline);
    }

    fn start_poll(&mut self, start_at: Instant) {
        self.election.poll = Some(Poll {
            id: self.allocate_id(),
            retry_at: start_at,
            attempt_count: 0,
            replied: BTreeSet::new(),
            requirement: VoteRequirement::default(),
            ends_at: None,
        });
        let query_id = self.election.poll.as_ref().map_or(0, |poll| poll.id);
        self.handle_poll_reply(self.disk, query_id, 0, Position::default(), false);
    }

    /// A leader's reply suffices: its log has every committed entry.
    pub(super) fn poll_leader(&mut self, leader: NodeIndex) {
        if let Some(poll) = &self.election.poll {
            let body = Body::Poll { query_id: poll.id, address: self.address.clone() };
            self.send_message(leader, body);
        }
    }

    pub(super) fn answer_poll(&mut self, to: NodeIndex, query_id: u64) {
        // If the longest log were that of a node that never campaigns, nobody could be elected.
        let can_campaign = self.raft.promotable() && !self.persistence.is_stalled(self.now);
        let position = if can_campaign { self.get_last_position() } else { Position::default() };
        let term = self.raft.term;
        let is_leader = self.raft.state == StateRole::Leader;
        self.send_message(to, Body::PollReply { query_id, term, position, is_leader });
    }

    pub(super) fn handle_poll_reply(
        &mut self,
        from: DiskId,
        query_id: u64,
        term: u64,
        position: Position,
        is_leader: bool,
    ) {
        let Some(poll) = self.election.poll.as_mut().filter(|poll| poll.id == query_id) else {
            return;
        };
        poll.replied.insert(from);
        poll.requirement.term = poll.requirement.term.max(term);
        poll.requirement.position = poll.requirement.position.max(position);
        let configuration = &self.configuration;
        if is_leader && term >= self.raft.term {
            self.complete_poll();
            self.record_leader_contact(from.0);
        } else if poll.replied.len() >= self.state.membership.members.len() {
            poll.ends_at = Some(self.now);
        } else if poll.ends_at.is_none()
            && poll.replied.len() > configuration.voters.len() / 2
            && Tally::from_disks(configuration, poll.replied.iter().copied())
                .is_quorum(configuration)
        {
            poll.ends_at = Some(self.now + self.timeouts.election);
        }
    }

    fn advance_poll(&mut self) {
        let Some(poll) = &mut self.election.poll else { return };
        if poll.ends_at.is_some_and(|ends_at| ends_at <= self.now) {
            self.complete_poll();
            if self.find_live_leader().is_none() {
                self.handle_leader_loss(Duration::ZERO);
            }
        } else if poll.retry_at <= self.now {
            let backoff = self.timeouts.campaign_spacing * (1 << poll.attempt_count.min(6));
            poll.retry_at = self.now + backoff.min(self.timeouts.election);
            poll.attempt_count += 1;
            let replied: BTreeSet<_> = poll.replied.iter().map(|(node, _)| node).collect();
            let members = self.state.membership.members.keys().chain(&self.seed_peers);
            let targets: BTreeSet<_> = members.filter(|node| !replied.contains(node)).collect();
            let body = Body::Poll { query_id: poll.id, address: self.address.clone() };
            self.send_directly(targets.into_iter().copied().collect(), body);
        }
    }

    fn complete_poll(&mut self) {
        let requirement = self.election.poll.take().expect("a poll is running").requirement;
        self.election.requirement = Some(requirement);
        if requirement.term > self.raft.term {
            self.raft.become_follower(requirement.term, raft::INVALID_ID);
            self.update_role();
        }
    }
}
