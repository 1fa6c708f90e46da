//! Ranked elections.
//!
//! Random timers split the vote among a thousand voters. Here the voters after the lost leader
//! campaign in order: one at first, then twice as many with each `campaign_spacing`.

use super::Consensus;
use super::message::{RaftKind, RaftMessage};
use super::poll::VoteRequirement;
use super::raft_adapter::{create_message, decode_id};
use crate::options::Timeouts;
use hashfold_model::NodeIndex;
use raft::eraftpb::MessageType;
use rand::RngExt;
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
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The leader times out at the deadline.
    Following,
    /// The node campaigns at the deadline.
    Leaderless,
}

impl Election {
    pub fn new(now: Instant) -> Self {
        Self {
            last_leader: None,
            phase: Phase::Following,
            deadline: now,
            attempt_count: 0,
            can_postpone: true,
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
            self.vote_requirement = Some(VoteRequirement::default());
        } else if self.is_small_cluster() {
            self.start_poll(self.now);
        } else {
            // Polling everyone is expensive, and a heartbeat usually names a leader to poll.
            self.start_poll(self.election.deadline);
        }
    }

    pub(super) fn get_election_deadline(&self) -> Option<Instant> {
        let is_timed = self.is_verified() && self.leadership.is_none();
        is_timed.then_some(self.election.deadline)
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
        // Nobody yields to a node that is marked down, so it must not be first itself.
        let rank = rank.count() + usize::from(!self.state.membership.is_disk_up(self.disk));
        // Nodes whose views differ can have equal ranks, and would split every vote without jitter.
        let is_first = rank == 0 && self.election.attempt_count == 0;
        let jitter = if is_first { 0.0 } else { self.random.random_range(0.0..0.5) };
        let spacing = self.timeouts.campaign_spacing.mul_f64(((rank + 1) as f64).log2() + jitter);
        self.election.phase = Phase::Leaderless;
        self.election.deadline = self.now + delay + spacing;
    }

    pub(super) fn advance_election(&mut self) {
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

        let required_position = self.vote_requirement.unwrap_or_default().position;
        if self.get_last_position() < required_position {
            if attempt_count >= REPOLL_ATTEMPT_COUNT && self.poll.is_none() {
                self.start_poll(self.now);
            }
        } else if self.raft.promotable() {
            self.step_raft(create_message(MessageType::MsgHup, self.disk, 0));
        }
    }

    /// Whether a request for a vote may reach raft-rs.
    pub(super) fn permits_vote(&self, request: &RaftMessage) -> bool {
        let Some(requirement) = self.vote_requirement else { return false };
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
            // In a large cluster the candidate may first have to open many connections.
            let Timeouts { campaign_spacing, election, .. } = self.timeouts;
            if self.is_small_cluster() { campaign_spacing * 2 } else { election }
        } else {
            return;
        };
        let deadline = self.election.deadline;
        self.handle_leader_loss(delay);
        self.election.deadline = self.election.deadline.max(deadline);
    }
}
