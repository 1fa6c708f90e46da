//! The poll that a starting node completes before it votes, acknowledges or answers.
//!
//! The node may have an old copy of its disk. A peer that knows so says it in place of a reply. In
//! case none does, the node votes only in terms after those of the peers that it polled, and only
//! for a log as up to date as theirs.

use super::Consensus;
use super::message::{Body, PollReply};
use crate::entry::Position;
use crate::state::Membership;
use hashfold_model::{DiskId, NodeIndex};
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The `query_id` of a reply that only carries its sender's stamp. No poll has this ID.
const ANNOUNCEMENT_QUERY_ID: u64 = 0;

/// The highest term and position that a poll found.
#[derive(Clone, Copy, Default)]
pub struct VoteRequirement {
    pub term: u64,
    pub position: Position,
}

pub struct Poll {
    id: u64,
    retry_at: Instant,
    attempt_count: u32,
    replied: BTreeSet<DiskId>,
    requirement: VoteRequirement,
    /// The newest that is known. The stored one may name voters that no longer exist.
    membership: Arc<Membership>,
    /// Those of `membership` after any transition in progress, since leaving nodes may have stopped.
    voters: Vec<DiskId>,
    /// The latest peer that reported a newer membership.
    newer_peer: Option<NodeIndex>,
    /// Set once a majority has replied: the others have until then.
    ends_at: Option<Instant>,
}

impl Poll {
    fn has_quorum(&self) -> bool {
        let replied_voters = self.voters.iter().filter(|disk| self.replied.contains(disk));
        self.replied.len() > self.voters.len() / 2 && replied_voters.count() > self.voters.len() / 2
    }
}

impl Consensus {
    pub(super) fn is_verified(&self) -> bool {
        self.vote_requirement.is_some()
    }

    pub(super) fn get_poll_deadline(&self) -> Option<Instant> {
        let poll = self.poll.as_ref()?;
        poll.ends_at.into_iter().chain([poll.retry_at]).min()
    }

    pub(super) fn start_poll(&mut self, start_at: Instant) {
        let (membership, voters) = if self.polled_membership.version > self.state.membership.version
        {
            (self.polled_membership.clone(), self.polled_membership.get_configuration().voters)
        } else {
            (self.state.membership.clone(), self.configuration.voters.clone())
        };
        let query_id = self.allocate_id();
        self.poll = Some(Poll {
            id: query_id,
            retry_at: start_at,
            attempt_count: 0,
            replied: BTreeSet::new(),
            requirement: VoteRequirement::default(),
            membership,
            voters,
            newer_peer: None,
            ends_at: None,
        });
        self.handle_poll_reply(self.disk, PollReply { query_id, ..PollReply::default() });
    }

    pub(super) fn poll_peer(&mut self, node: NodeIndex, needs_membership: bool) {
        if let Some(poll) = &self.poll {
            let (query_id, address) = (poll.id, self.address.clone());
            self.send_message(node, Body::Poll { query_id, address, needs_membership });
        }
    }

    pub(super) fn answer_poll(&mut self, to: NodeIndex, query_id: u64, needs_membership: bool) {
        // If the longest log were that of a node that never campaigns, nobody could be elected.
        let can_campaign = self.raft.promotable() && !self.persistence.is_stalled(self.now);
        let reply = PollReply {
            query_id,
            term: self.raft.term,
            position: if can_campaign { self.get_last_position() } else { Position::default() },
            commit: self.get_commit_position(),
            is_leader: self.leadership.is_some(),
            membership_version: self.state.membership.version,
            membership: needs_membership.then(|| self.state.membership.clone()),
        };
        self.send_message(to, Body::PollReply(reply));
    }

    /// The first sync after a restart outdates any copy that was taken while the node was stopped.
    /// If only the leader knew that, restored followers would elect a leader without its newer log.
    pub(super) fn announce_first_sync(&mut self) {
        let initial_sync_count = self.stamp.initial_sync_count;
        let is_first_sync = self.stamp.sync_count == initial_sync_count + 1;
        if is_first_sync && initial_sync_count > 0 {
            let mut targets =
                Vec::from_iter(self.list_voting_peers().iter().map(|(node, _)| *node));
            if !self.is_small_cluster() && targets.len() > 2 {
                // Every majority has two adjacent voters, of which the later copy exposes the other.
                let offset = targets.partition_point(|node| *node < self.disk.0);
                targets.rotate_left(offset);
                targets.drain(1..targets.len() - 1);
                targets.sort_unstable();
            }
            let reply = PollReply { query_id: ANNOUNCEMENT_QUERY_ID, ..PollReply::default() };
            self.send_directly(targets, Body::PollReply(reply));
        }
    }

    pub(super) fn handle_poll_reply(&mut self, from: DiskId, reply: PollReply) {
        if reply.query_id == ANNOUNCEMENT_QUERY_ID {
            return self.persistence.require_saved_stamps();
        }
        let Some(poll) = self.poll.as_mut().filter(|poll| poll.id == reply.query_id) else {
            return;
        };
        poll.replied.insert(from);
        poll.requirement.term = poll.requirement.term.max(reply.term);
        poll.requirement.position = poll.requirement.position.max(reply.position);
        if reply.membership_version > poll.membership.version {
            poll.newer_peer = reply.membership.is_none().then_some(from.0);
            let members = reply.membership.iter().flat_map(|newer| &newer.members);
            let unknown = members.filter(|(node, member)| {
                let known = poll.membership.members.get(node);
                known.is_none_or(|known| known.get_fencing_token() < member.get_fencing_token())
            });
            self.address_updates
                .extend(unknown.map(|(node, member)| (*node, member.descriptor.address.clone())));
        }
        self.update_poll_membership(reply.membership.unwrap_or(self.state.membership.clone()));
        if reply.is_leader && reply.term >= self.raft.term {
            // The leader's log has every committed entry.
            self.complete_poll();
            self.record_leader_contact(from.0);
        }
        self.handle_commit(reply.commit);
    }

    /// Adopts `membership` if it is newer, and schedules the poll's end if enough nodes replied.
    pub(super) fn update_poll_membership(&mut self, membership: Arc<Membership>) {
        let Some(poll) = &mut self.poll else { return };
        if membership.version > poll.membership.version {
            poll.voters = membership.get_configuration().voters;
            poll.membership = membership;
        }
        // A seed that was never a member may have joined after this disk was copied.
        let is_awaited_seed = |node: &NodeIndex| {
            !poll.membership.members.contains_key(node)
                && !poll.membership.removed.contains_key(node)
                && poll.replied.iter().all(|(replier, _)| replier != node)
        };
        if poll.replied.len() >= poll.membership.members.len()
            && !self.seed_peers.iter().any(is_awaited_seed)
        {
            poll.ends_at = Some(self.now);
        } else if poll.ends_at.is_none() && poll.has_quorum() {
            poll.ends_at = Some(self.now + self.timeouts.election);
        }
    }

    pub(super) fn advance_poll(&mut self) {
        let Some(poll) = &mut self.poll else { return };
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
            let members = poll.membership.members.keys().chain(&self.seed_peers);
            let targets: BTreeSet<_> = members.filter(|node| !replied.contains(node)).collect();
            let targets = targets.into_iter().copied().collect();
            let (query_id, address) = (poll.id, self.address.clone());
            if poll.ends_at.is_none() {
                // A peer may have replied before it replayed its log, or failed since.
                let peers = replied.into_iter().filter(|node| **node != self.disk.0);
                match (poll.newer_peer.take(), peers.choose(&mut self.random)) {
                    (Some(node), _) => self.poll_peer(node, true),
                    (None, Some(&node)) => self.poll_peer(node, false),
                    (None, None) => {}
                }
            }
            self.send_directly(targets, Body::Poll { query_id, address, needs_membership: false });
        }
    }

    fn complete_poll(&mut self) {
        let Poll { requirement, membership, .. } = self.poll.take().expect("a poll is running");
        self.polled_membership = membership;
        self.vote_requirement = Some(requirement);
        // Even in an idle cluster, a sync must outdate the copies from before this start.
        self.persistence.require_saved_stamps();
        if requirement.term > self.raft.term {
            self.step_down(requirement.term);
        }
    }
}
