//! Forwards this node's proposals to the leader until they are applied or abandoned.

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

#[derive(Default)]
pub struct Proposer {
    pending: BTreeMap<u64, PendingProposal>,
    /// The term and leader that `pending` was last sent to.
    destination: Option<(u64, NodeIndex)>,
    /// No proposal is due before this time.
    deadline: Option<Instant>,
}

struct PendingProposal {
    command: Bytes,
    send_at: Instant,
    /// Doubles with each attempt, so that retries do not add to an overload.
    retry_interval: Duration,
    expires_at: Instant,
}

impl Proposer {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }
}

impl Consensus {
    /// Returns the ID that the proposal's result will carry.
    pub fn propose_command(&mut self, command: Bytes) -> u64 {
        let id = self.allocate_id();
        let (send_at, expires_at) = (self.now, self.now + REQUEST_TIMEOUT);
        let retry_interval = self.timeouts.election;
        let proposal = PendingProposal { command, send_at, retry_interval, expires_at };
        self.proposer.pending.insert(id, proposal);
        self.proposer.deadline = Some(self.now);
        id
    }

    pub fn complete_proposal(&mut self, id: u64) {
        self.proposer.pending.remove(&id);
    }

    pub(super) fn forward_proposals(&mut self) {
        let (now, proposer) = (self.now, &mut self.proposer);
        let destination = decode_id(self.raft.leader_id).map(|(node, _)| (self.raft.term, node));
        let is_new_leader = destination.is_some() && destination != proposer.destination;
        if !is_new_leader && proposer.deadline.is_none_or(|deadline| now < deadline) {
            return;
        }
        proposer.destination = destination;
        proposer.pending.retain(|_, proposal| now < proposal.expires_at);
        let mut proposals = Vec::new();
        for (&id, proposal) in &mut proposer.pending {
            if is_new_leader || proposal.send_at <= now {
                proposal.send_at = now + proposal.retry_interval;
                proposal.retry_interval = (proposal.retry_interval * 2).min(REQUEST_TIMEOUT / 4);
                let command = proposal.command.clone();
                proposals.push(Proposal { proposer: self.disk.0, id, command });
            }
        }
        proposer.deadline = proposer.pending.values().map(|proposal| proposal.send_at).min();
        if let Some((term, leader)) = destination.filter(|_| !proposals.is_empty()) {
            self.send_message(leader, Body::Propose { term, proposals });
        }
    }
}
