//! Read barriers: evidence, newer than a request, that the local log holds every committed entry.
//!
//! A committed entry is in the log of a member of any majority. So once the local log is as up to
//! date as the logs of a majority, it holds that entry. This needs no leader, and up to 8 voters
//! always try it first. More ask the leader first, a large cluster asks it while there is one, and
//! above 64 voters a barrier waits for one. A restarted node counts only once it has met a leader,
//! which begins a new generation if that node's disk may have lost entries.
//!
//! Callers take increasing tickets, and one query serves every ticket taken before it started.

use super::Consensus;
use super::message::Body;
use super::quorum::VoteCount;
use crate::entry::{Entry, Position};
use crate::options::{REQUEST_TIMEOUT, Timeouts};
use hashfold_model::{DiskId, Hash, NodeIndex, Set};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::Instant;

/// A query first goes to the peers that completed the previous one, and after this time to all.
const HEDGE_DELAY: Duration = Duration::from_millis(1);
/// If no poll succeeds for this long, a query asks the leader as well. A cut-off node that the cluster
/// does not need has been marked down by then.
const POLL_TIMEOUT: Duration = Duration::from_secs(20);
/// With more unapplied entries than this, readers wait for them instead of searching them.
const MAX_TAIL_LENGTH: usize = 64;

#[derive(Clone, Default)]
pub struct BarrierProgress {
    /// Every entry committed before this ticket was taken is applied or in `tail`.
    pub replicated_ticket: u64,
    /// Every entry committed before this ticket was taken is applied.
    pub applied_ticket: u64,
    pub tail: Arc<[Arc<UnappliedEntry>]>,
}

pub struct UnappliedEntry {
    entry: Entry,
    /// Computed by the first reader that needs it. `None` if the entry does not decode.
    keys: OnceLock<Option<Set<Hash>>>,
}

impl UnappliedEntry {
    pub fn may_affect_key(&self, key: &Hash) -> bool {
        let keys = self.keys.get_or_init(|| self.entry.list_memo_keys().ok().map(Set::from_iter));
        keys.as_ref().is_none_or(|keys| keys.contains(key))
    }
}

#[derive(Default)]
pub struct Barrier {
    pub progress: BarrierProgress,
    requested_ticket: u64,
    queried_ticket: u64,
    query: Option<Query>,
    /// Tickets that are complete once their position is applied. Oldest first.
    unapplied_tickets: VecDeque<(u64, Position)>,
    preferred_peers: Vec<NodeIndex>,
    /// The time of the first poll since the last one that succeeded.
    first_poll_at: Option<Instant>,
    /// The earliest time for a query that only renews the lease.
    next_renewal_at: Option<Instant>,
}

struct Query {
    id: u64,
    ticket: u64,
    started_at: Instant,
    retry_at: Instant,
    attempt_count: u32,
    /// The term of the leader that was asked last.
    asked_term: u64,
    last_positions: BTreeMap<DiskId, Position>,
    read_index: Option<Position>,
}

impl Barrier {
    pub fn get_deadline(&self) -> Option<Instant> {
        self.query.as_ref().map_or(self.next_renewal_at, |query| Some(query.retry_at))
    }

    fn find_query(&mut self, query_id: u64) -> Option<&mut Query> {
        self.query.as_mut().filter(|query| query.id == query_id)
    }

    pub fn handle_last_position(&mut self, from: DiskId, query_id: u64, position: Position) {
        if let Some(query) = self.find_query(query_id) {
            query.last_positions.entry(from).or_insert(position);
        }
    }

    pub fn handle_read_index(&mut self, query_id: u64, position: Position) {
        if let Some(query) = self.find_query(query_id) {
            query.read_index.get_or_insert(position);
        }
    }
}

impl Consensus {
    /// `ticket` must have been taken before this call.
    pub fn request_barrier(&mut self, ticket: u64) {
        self.barrier.requested_ticket = ticket;
    }

    pub fn get_barrier_progress(&self) -> &BarrierProgress {
        &self.barrier.progress
    }

    pub(super) fn advance_barrier(&mut self) {
        loop {
            if self.barrier.query.is_none() {
                self.start_query();
            }
            let (is_restarted, last_position) = (self.is_restarted(), self.get_last_position());
            if let Some(query) = self.barrier.query.as_mut().filter(|_| !is_restarted) {
                query.last_positions.entry(self.disk).or_insert(last_position);
            }
            let Some(position) = self.find_barrier_position() else { break };
            self.complete_query(position);
        }
        self.retry_query();
        let (barrier, applied) = (&mut self.barrier, self.state.position);
        while let Some((ticket, _)) =
            barrier.unapplied_tickets.pop_front_if(|(_, position)| *position <= applied)
        {
            barrier.progress.applied_ticket = ticket;
        }
    }

    fn start_query(&mut self) {
        let now = self.now;
        if !self.is_verified() {
            return;
        }
        // Heartbeats renew the lease. A query does so sooner after a start or an election, and
        // also if this node's replies take too long to count for a grant.
        self.barrier.next_renewal_at.take_if(|renewal_at| *renewal_at <= now);
        let needs_lease = (self.is_small_cluster() || self.find_live_leader().is_some())
            && self.barrier.next_renewal_at.is_none()
            && self.lease.get_start().is_none_or(|at| now > at + self.tuning.lease_duration / 2);
        if needs_lease {
            self.barrier.next_renewal_at = Some(now + self.timeouts.election);
        } else if self.barrier.requested_ticket == self.barrier.queried_ticket {
            return;
        }
        self.barrier.queried_ticket = self.barrier.requested_ticket;
        self.barrier.query = Some(Query {
            id: self.allocate_id(),
            ticket: self.barrier.requested_ticket,
            started_at: now,
            retry_at: now,
            attempt_count: 0,
            asked_term: 0,
            last_positions: BTreeMap::new(),
            read_index: None,
        });
    }

    fn retry_query(&mut self) {
        let (now, term, leader) = (self.now, self.raft.term, self.find_live_leader());
        let needs_leader = leader.is_some() && !self.is_small_cluster();
        let is_due =
            |query: &mut Query| query.retry_at <= now || needs_leader && query.asked_term < term;
        let Some(mut query) = self.barrier.query.take_if(is_due) else { return };
        if now > query.started_at + REQUEST_TIMEOUT {
            // Its callers have timed out. The deadline starts the query for newer tickets.
            self.barrier.next_renewal_at = Some(now);
            return;
        }
        let (query_id, preferred_peers) = (query.id, &self.barrier.preferred_peers);
        let asks_leader = !self.is_small_cluster()
            || query.attempt_count == 0
                && self.configuration.voters.len() > self.tuning.scale.max_polling_voter_count;
        if let Some(leader) = leader.filter(|_| asks_leader) {
            // Quick retries from all nodes of a large cluster would overload a slow leader.
            let Timeouts { election, heartbeat_interval, .. } = self.timeouts;
            query.retry_at = now + if needs_leader { election / 2 } else { heartbeat_interval };
            query.asked_term = term;
            self.send_message(leader, Body::ReadIndex { query_id });
        } else if asks_leader
            && self.configuration.voters.len() > self.tuning.scale.max_leaderless_voter_count
        {
            query.retry_at = now + self.timeouts.election;
        } else {
            let mut targets = self.list_voting_peers();
            targets.retain(|disk| !query.last_positions.contains_key(disk));
            let mut targets: Vec<NodeIndex> = targets.iter().map(|(node, _)| *node).collect();
            if query.attempt_count == 0 && self.is_small_cluster() && !preferred_peers.is_empty() {
                targets.retain(|node| preferred_peers.contains(node));
                query.retry_at = now + HEDGE_DELAY;
            } else {
                let backoff =
                    self.timeouts.campaign_spacing / 2 * (1 << query.attempt_count.min(6));
                query.retry_at = now + backoff.min(self.timeouts.election);
            }
            self.send_directly(targets, Body::LastPosition { query_id });
            // This node may miss a majority that the leader reaches.
            let first_poll_at = *self.barrier.first_poll_at.get_or_insert(now);
            if let Some(leader) = leader.filter(|_| now > first_poll_at + POLL_TIMEOUT) {
                self.send_message(leader, Body::ReadIndex { query_id });
            }
        }
        query.attempt_count += 1;
        self.barrier.query = Some(query);
    }

    /// A position that the local log has reached, past every entry committed before the query.
    fn find_barrier_position(&self) -> Option<Position> {
        let query = self.barrier.query.as_ref()?;
        let last_position = self.get_last_position();
        if let Some(position) = query.read_index.filter(|position| *position <= last_position) {
            return Some(position);
        }
        if query.last_positions.len() <= self.configuration.voters.len() / 2 {
            return None;
        }
        let replies = query.last_positions.iter().filter(|(_, reply)| **reply <= last_position);
        let votes =
            VoteCount::from_disks(&self.configuration, replies.clone().map(|(disk, _)| *disk));
        // If the configuration is stale, the entry that changed it is now in the local log.
        let is_valid =
            votes.is_quorum(&self.configuration) && self.list_unapplied_changes().next().is_none();
        replies.map(|(_, position)| *position).max().filter(|_| is_valid)
    }

    fn complete_query(&mut self, position: Position) {
        let barrier = &mut self.barrier;
        let query = barrier.query.take().expect("a position was found for the query");
        self.lease.add_renewal(position, query.started_at);
        barrier.first_poll_at.take_if(|_| query.read_index.is_none());
        barrier.unapplied_tickets.truncate(MAX_TAIL_LENGTH);
        barrier.unapplied_tickets.push_back((query.ticket, position));
        let peers = query.last_positions.keys().filter(|disk| **disk != self.disk);
        barrier.preferred_peers = peers.map(|(node, _)| *node).collect();
        let needed_count = self.configuration.voters.len() / 2;
        if barrier.preferred_peers.len() > needed_count && query.last_positions.len() > 1 {
            // Rotating drops a different peer each time, so the load spreads.
            let offset = query.id as usize % barrier.preferred_peers.len();
            barrier.preferred_peers.rotate_left(offset);
            let is_voter = self.configuration.voters.binary_search(&self.disk).is_ok();
            barrier.preferred_peers.truncate(needed_count + usize::from(!is_voter));
        }

        let entries = self.raft.store().list_entries_after(self.state.position.index);
        if entries.len() <= MAX_TAIL_LENGTH {
            let previous_tail = &barrier.progress.tail;
            let tail = entries.map(|entry| {
                let known = previous_tail.iter().find(|item| item.entry.position == entry.position);
                known.cloned().unwrap_or_else(|| {
                    Arc::new(UnappliedEntry { entry: entry.clone(), keys: OnceLock::new() })
                })
            });
            barrier.progress.tail = tail.collect();
            barrier.progress.replicated_ticket = query.ticket;
        }
    }
}
