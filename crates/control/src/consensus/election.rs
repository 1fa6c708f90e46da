//! Ranked elections.
//!
//! Random timers split the vote among a thousand voters. Here the voters after the lost leader
//! campaign in order: one at first, then twice as many with each `campaign_spacing`.
//!
//! A candidate contacts every voter, and opening a thousand connections takes seconds. So in a
//! large cluster every node stays connected to the *hubs*: the leader and its first successors.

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
/// The loss of a random half of the nodes takes all of these successors once in 256 times.
const STANDBY_COUNT: usize = 8;
/// 2^32 divided by the golden ratio. It scatters successive candidates over the indexes, since
/// nodes with adjacent indexes tend to fail together.
const SUCCESSION_MULTIPLIER: u32 = 0x9e37_79b9;

pub struct Election {
    /// The latest leader, and the time of its latest message.
    pub last_leader: Option<(NodeIndex, Instant)>,
    phase: Phase,
    deadline: Instant,
    /// Campaigns since the last contact with a leader.
    pub attempt_count: u32,
    /// Pre-votes postpone a campaign only until then, so a candidate that cannot win blocks nobody.
    postponement_limit: Option<Instant>,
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
            postponement_limit: None,
        }
    }

    pub fn schedule_campaign(&mut self, deadline: Instant) {
        (self.phase, self.deadline) = (Phase::Leaderless, deadline);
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
        election.postponement_limit = None;
    }

    /// Whether this process has started from a saved log, and has neither followed a leader nor led.
    pub(super) fn is_restarted(&self) -> bool {
        !self.is_new_disk && self.find_latest_leader().is_none()
    }

    /// The leader, alive or not, whose successors campaign next.
    pub fn find_latest_leader(&self) -> Option<NodeIndex> {
        let last_leader = self.election.last_leader.map(|(node, _)| node);
        self.leadership.as_ref().map(|_| self.disk.0).or(last_leader)
    }

    /// Orders the nodes in a cycle that ends with the latest leader.
    pub(super) fn get_succession_key(&self, node: NodeIndex) -> u32 {
        let multiplier = if self.is_small_cluster() { 1 } else { SUCCESSION_MULTIPLIER };
        let end = self.find_latest_leader().map_or(u32::MAX, |end| end.wrapping_mul(multiplier));
        node.wrapping_mul(multiplier).wrapping_sub(end).wrapping_sub(1)
    }

    fn list_live_voters(&self) -> impl Iterator<Item = NodeIndex> {
        let voters = self.configuration.voters.iter();
        voters.filter(|disk| self.state.membership.is_disk_up(**disk)).map(|(node, _)| *node)
    }

    /// They depend only on the membership and on `find_latest_leader`.
    pub fn list_hubs(&self) -> Vec<NodeIndex> {
        if self.is_small_cluster() {
            return Vec::new();
        }
        let mut successors: Vec<_> = self.list_live_voters().collect();
        successors.sort_by_cached_key(|node| self.get_succession_key(*node));
        successors.into_iter().take(STANDBY_COUNT).chain(self.find_latest_leader()).collect()
    }

    fn get_rank(&self) -> usize {
        let local_key = self.get_succession_key(self.disk.0);
        let predecessors = self.list_live_voters().filter(|node| {
            self.get_succession_key(*node) < local_key && !self.disconnected_peers.contains(node)
        });
        // Nobody yields to a node that is marked down, so it must not be first itself.
        predecessors.count() + usize::from(!self.state.membership.is_disk_up(self.disk))
    }

    /// Schedules a campaign by rank. `delay` lets the other voters notice the loss too.
    pub(super) fn handle_leader_loss(&mut self, delay: Duration) {
        let rank = self.get_rank();
        // Nodes whose views differ can have equal ranks, and would split every vote without jitter.
        let is_first = rank == 0 && self.election.attempt_count == 0;
        let jitter = if is_first { 0.0 } else { self.random.random_range(0.0..0.5) };
        let doubling_count = ((rank + 1) as f64).log2() + jitter;
        // A candidate that is not a hub needs more time, to open its connections.
        let slow_count = (doubling_count - ((STANDBY_COUNT + 1) as f64).log2()).max(0.0);
        let spacing = self.timeouts.campaign_spacing.mul_f64(doubling_count - slow_count)
            + self.timeouts.election.mul_f64(slow_count);
        self.election.schedule_campaign(self.now + delay + spacing);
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
        self.election.postponement_limit = None;
        // A new campaign discards the pre-votes, which a large cluster takes long to collect.
        let exponent = if self.is_small_cluster() { attempt_count.min(6) } else { 6 };
        let backoff = self.timeouts.campaign_spacing * (2 << exponent);
        self.handle_leader_loss(backoff.min(self.timeouts.election * 2));

        let required_position = self.vote_requirement.unwrap_or_default().position;
        if self.get_last_position() < required_position {
            if attempt_count >= REPOLL_ATTEMPT_COUNT && self.poll.is_none() {
                self.start_poll(self.now);
            }
        } else if self.raft.promotable() {
            self.end_transition_early();
            self.step_raft(create_message(MessageType::MsgHup, self.disk, 0));
            self.track_campaign();
        }
    }

    /// Whether a request for a vote may reach raft-rs.
    pub(super) fn permits_vote(&self, request: &RaftMessage) -> bool {
        let Some(requirement) = self.vote_requirement else { return false };
        // Slightly less than the candidate's timeout, since the two timers started together.
        let leader_timeout = self.timeouts.election * 3 / 4;
        let has_leader = self.leadership.is_some()
            || self.election.phase == Phase::Following
                && self.election.last_leader.is_some_and(|(_, at)| self.now < at + leader_timeout);
        !has_leader
            && request.position >= requirement.position
            && (request.kind == RaftKind::PreVote || request.term > requirement.term)
    }

    /// Gives a candidate that this node supports, possibly itself, time to win.
    pub(super) fn postpone_campaign(&mut self, kind: RaftKind) {
        let delay = if kind == RaftKind::Vote {
            self.timeouts.election * self.election.attempt_count.clamp(1, 4)
        } else {
            // In a large cluster the candidate may first have to open many connections.
            let Timeouts { campaign_spacing, election, .. } = self.timeouts;
            let delay = if self.is_small_cluster() { campaign_spacing * 2 } else { election };
            let limit = self.now + delay * (self.get_rank() as u32 + 1);
            let limit = *self.election.postponement_limit.get_or_insert(limit);
            let Some(remaining) = limit.checked_duration_since(self.now) else { return };
            delay.min(remaining)
        };
        let deadline = self.election.deadline;
        self.handle_leader_loss(delay);
        self.election.deadline = self.election.deadline.max(deadline);
    }
}
