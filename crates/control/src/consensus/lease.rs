//! The lease under which a node answers hits locally.
//!
//! Invariant: the node has applied every entry that was committed before the lease's start. So
//! one lease duration after a fault commits, no node answers a hit for its key. Only the rates of
//! the clocks must be similar.

use super::message::LeaseGrant;
use crate::entry::Position;
use hashfold_model::NodeIndex;
use std::collections::VecDeque;
use tokio::time::Instant;

const MAX_QUEUE_LENGTH: usize = 64;

#[derive(Default)]
pub struct Lease {
    start: Option<Instant>,
    /// Later starts, each valid once its position is applied. Oldest first.
    renewals: VecDeque<(Position, Instant)>,
    /// The term of `replies`, and the first round of it that this process answered.
    first_round: (u64, u64),
    /// Each time precedes the replies to its round and to the rounds since the previous item.
    replies: VecDeque<(u64, Instant)>,
}

impl Lease {
    pub fn get_start(&self) -> Option<Instant> {
        self.start
    }

    /// `position` is past every entry that was committed before `start`.
    pub fn add_renewal(&mut self, position: Position, start: Instant) {
        self.renewals.truncate(MAX_QUEUE_LENGTH - 1);
        self.renewals.push_back((position, start));
    }

    pub fn handle_applied(&mut self, applied: Position) {
        while let Some((_, start)) = self.renewals.pop_front_if(|(needed, _)| *needed <= applied) {
            self.start = self.start.max(Some(start));
        }
    }

    /// Returns false for a round that was overtaken, which must get no reply.
    pub fn record_reply(&mut self, now: Instant, term: u64, round: u64) -> bool {
        if self.first_round.0 != term {
            self.first_round = (term, round);
            self.replies.clear();
        }
        let is_full = self.replies.len() == MAX_QUEUE_LENGTH;
        match self.replies.back_mut() {
            Some((last_round, _)) if *last_round >= round => return false,
            Some((last_round, _)) if is_full => *last_round = round,
            _ => self.replies.push_back((round, now)),
        }
        true
    }

    pub fn handle_grant(&mut self, local_index: NodeIndex, grant: &LeaseGrant) {
        // A reply to an earlier round may have come from an earlier process.
        if grant.round < self.first_round.1 || grant.excluded.binary_search(&local_index).is_ok() {
            return;
        }
        while self.replies.pop_front_if(|(round, _)| *round < grant.round).is_some() {}
        self.first_round.1 = grant.round;
        if let Some(&(_, replied_at)) = self.replies.front() {
            self.add_renewal(grant.position, replied_at);
        }
    }
}
