//! A candidate's side of an election, which must succeed even if it needs every live voter.
//!
//! Such a candidate loses to a single dropped request, rival or longer log. So it repeats its
//! request, withdraws in favor of a better candidate, and copies the entries that it lacks.

use super::Consensus;
use super::message::{Body, RaftKind, RaftMessage};
use super::raft_adapter::{create_vote_request, export_entry};
use crate::entry::{Entry, Position};
use hashfold_model::{NodeIndex, Set};
use raft::StateRole;
use std::cmp::Reverse;
use std::time::Duration;
use tokio::time::Instant;

/// A candidate that lacks more entries than this leaves the election to another.
const MAX_COPIED_ENTRY_COUNT: usize = 8;
/// Later campaigns disregard the ranks of rivals, since the best one may not reach a majority.
const MAX_RANKED_ATTEMPT_COUNT: u32 = 4;

/// One round of pre-votes or of votes.
pub struct Campaign {
    pub replied_peers: Set<NodeIndex>,
    pub has_restarted_voter: bool,
    retry_at: Instant,
    retry_interval: Duration,
    has_requested_entries: bool,
}

impl Consensus {
    /// Call this when raft-rs has queued its requests for pre-votes or for votes.
    pub(super) fn track_campaign(&mut self) {
        let retry_interval = self.timeouts.campaign_spacing;
        self.campaign = Some(Campaign {
            replied_peers: Set::default(),
            has_restarted_voter: false,
            retry_at: self.now + retry_interval * 2,
            retry_interval,
            has_requested_entries: false,
        });
    }

    pub(super) fn is_candidate(&self) -> bool {
        matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate)
    }

    pub(super) fn get_campaign_deadline(&self) -> Option<Instant> {
        self.campaign.as_ref().filter(|_| self.is_candidate()).map(|campaign| campaign.retry_at)
    }

    /// A voter ignores a request while it still trusts its leader.
    pub(super) fn repeat_vote_requests(&mut self) {
        if self.get_campaign_deadline().is_none_or(|deadline| self.now < deadline) {
            return;
        }
        let voters = self.list_voting_peers();
        let Some(campaign) = &mut self.campaign else { return };
        campaign.retry_interval *= 2;
        campaign.retry_at = self.now + campaign.retry_interval;
        for disk in voters.into_iter().filter(|disk| !campaign.replied_peers.contains(&disk.0)) {
            let request = create_vote_request(&self.raft, disk);
            self.raft.msgs.push(request);
        }
    }

    /// Call this before raft-rs counts `reply`.
    pub(super) fn record_vote_reply(&mut self, from: NodeIndex, reply: &RaftMessage) {
        let expected_kind = match self.raft.state {
            StateRole::PreCandidate => RaftKind::PreVoteReply,
            StateRole::Candidate => RaftKind::VoteReply,
            _ => return,
        };
        let Some(campaign) = self.campaign.as_mut().filter(|_| reply.kind == expected_kind) else {
            return;
        };
        campaign.replied_peers.insert(from);
        campaign.has_restarted_voter |= reply.is_restarted && !reply.is_rejection;
        let has_longer_log = reply.kind == RaftKind::PreVoteReply
            && reply.is_rejection
            && reply.term == self.raft.term;
        if has_longer_log && !std::mem::replace(&mut campaign.has_requested_entries, true) {
            self.send_message(from, Body::FetchEntries { after: self.get_last_position() });
        }
    }

    pub(super) fn send_entries(&mut self, to: NodeIndex, after: Position) {
        let entries = self.raft.store().list_entries_after(after.index);
        if (1..=MAX_COPIED_ENTRY_COUNT).contains(&entries.len())
            && self.raft.raft_log.match_term(after.index, after.term)
        {
            let (entries, commit) = (entries.cloned().collect(), self.get_commit_position());
            self.send_message(to, Body::Entries { after, entries, commit });
        }
    }

    /// Extends the log to a prefix of a voter's, as a delayed append from the entries' leader
    /// would. Nothing is truncated or acknowledged, so Raft's safety argument is unchanged.
    pub(super) fn handle_entries(
        &mut self,
        after: Position,
        entries: Vec<Entry>,
        commit: Position,
    ) {
        let is_valid = (after.index + 1..).zip(&entries).all(|(index, entry)| {
            entry.position.index == index && entry.position.term <= self.raft.term
        });
        if is_valid
            && self.raft.state == StateRole::PreCandidate
            && after == self.get_last_position()
        {
            self.step_down(self.raft.term);
            self.raft.raft_log.append(&entries.into_iter().map(export_entry).collect::<Vec<_>>());
            self.collect_new_entries();
            // Without it, this node could campaign two configurations behind its log.
            self.handle_commit(commit);
            self.election.schedule_campaign(self.now);
        }
    }

    /// Of two pre-candidates, the one with the worse log or rank withdraws. Returns false if that
    /// is `rival`, whose request then gets no reply.
    pub(super) fn yield_to_rival(&mut self, rival: NodeIndex, position: Position) -> bool {
        if self.raft.state != StateRole::PreCandidate
            || self.election.attempt_count > MAX_RANKED_ATTEMPT_COUNT
        {
            return true;
        }
        let get_priority = |node, position| (position, Reverse(self.get_succession_key(node)));
        let is_rival_better =
            get_priority(rival, position) > get_priority(self.disk.0, self.get_last_position());
        if is_rival_better {
            self.step_down(self.raft.term);
        }
        is_rival_better
    }
}
