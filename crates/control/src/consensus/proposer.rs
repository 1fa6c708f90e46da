//! Forwards this node's proposals to the leader until they are applied or abandoned.
//!
//! A packet for each proposal would saturate the leader. While the log is busy, a follower therefore
//! sends its proposals with its next acknowledgement, which a relay combines with those of its group.

use super::Consensus;
use super::message::Body;
use super::raft_adapter::decode_id;
use crate::entry::Proposal;
use crate::options::REQUEST_TIMEOUT;
use bytes::Bytes;
use hashfold_model::NodeIndex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The log is busy for `BUSY_DURATION` after this many proposals were applied together.
const MIN_BUSY_PROPOSAL_COUNT: usize = 4;
const BUSY_DURATION: Duration = Duration::from_millis(50);
/// The longest wait for an acknowledgement to join.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Proposer {
    busy_until: Option<Instant>,
    /// When the proposals that wait for an acknowledgement are sent without one.
    hold_deadline: Option<Instant>,
    pending: BTreeMap<u64, PendingProposal>,
    /// The term and leader that `pending` was last sent to.
    destination: Option<(u64, NodeIndex)>,
    /// No proposal is due before this time.
    deadline: Option<Instant>,
}

struct PendingProposal {
    command: Bytes,
    was_sent: bool,
    send_at: Instant,
    /// Doubles with each attempt, so that retries do not add to an overload.
    retry_interval: Duration,
    expires_at: Instant,
}

impl Proposer {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.hold_deadline.or(self.deadline)
    }
}

impl Consensus {
    /// Returns the ID that the proposal's result will carry.
    pub fn propose_command(&mut self, command: Bytes) -> u64 {
        let id = self.allocate_id();
        let (send_at, expires_at) = (self.now, self.now + REQUEST_TIMEOUT);
        let retry_interval = self.timeouts.election;
        let proposal =
            PendingProposal { command, was_sent: false, send_at, retry_interval, expires_at };
        self.proposer.pending.insert(id, proposal);
        self.proposer.deadline = Some(self.now);
        id
    }

    pub fn complete_proposal(&mut self, id: u64) {
        self.proposer.pending.remove(&id);
    }

    /// Call it with the number of all nodes' proposals in each applied batch of entries.
    pub fn count_applied_proposals(&mut self, proposal_count: usize) {
        if proposal_count >= MIN_BUSY_PROPOSAL_COUNT {
            self.proposer.busy_until = Some(self.now + BUSY_DURATION);
        }
    }

    pub(super) fn is_log_busy(&self) -> bool {
        self.proposer.busy_until.is_some_and(|time| self.now < time)
    }

    /// With `joins_reply`, the caller sends an acknowledgement to the leader next.
    pub(super) fn forward_proposals(&mut self, joins_reply: bool) {
        // The commit of the last entry will come with the next one, unless the log falls idle.
        let may_hold = self.leadership.is_none()
            && self.is_log_busy()
            && self.raft.raft_log.committed < self.raft.raft_log.last_index();
        let (now, proposer) = (self.now, &mut self.proposer);
        let destination = decode_id(self.raft.leader_id).map(|(node, _)| (self.raft.term, node));
        let is_new_leader = destination.is_some() && destination != proposer.destination;
        if !is_new_leader && proposer.deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        if may_hold
            && !is_new_leader
            && !joins_reply
            && now < *proposer.hold_deadline.get_or_insert(now + MAX_HOLD_DURATION)
        {
            return;
        }
        (proposer.destination, proposer.hold_deadline) = (destination, None);
        proposer.pending.retain(|_, proposal| now < proposal.expires_at);
        let (mut proposals, mut is_first_attempt) = (Vec::new(), !is_new_leader);
        for (&id, proposal) in &mut proposer.pending {
            if is_new_leader || proposal.send_at <= now {
                // A repetition goes directly, since the relay may have failed.
                is_first_attempt &= !std::mem::replace(&mut proposal.was_sent, true);
                proposal.send_at = now + proposal.retry_interval;
                proposal.retry_interval = (proposal.retry_interval * 2).min(REQUEST_TIMEOUT / 4);
                let command = proposal.command.clone();
                proposals.push(Proposal { proposer: self.disk.0, id, command });
            }
        }
        proposer.deadline = proposer.pending.values().map(|proposal| proposal.send_at).min();
        if let Some((term, leader)) = destination.filter(|_| !proposals.is_empty()) {
            let body = Body::Propose { term, proposals };
            match joins_reply && is_first_attempt && leader != self.disk.0 {
                true => self.router.send_along_reply(now, leader, self.create_envelope(body)),
                false => self.send_message(leader, body),
            }
        }
    }
}
