//! Checks the sender of each incoming message, and passes it to its handler.

use super::message::{Body, Envelope, Heartbeat, HeartbeatReply, RaftKind, RaftMessage};
use super::raft_adapter::{create_message, export_message};
use super::{Consensus, Termination, stamps};
use crate::entry::Position;
use hashfold_model::DiskId;
use hashfold_transport::FencingToken;
use raft::{StateRole, eraftpb::MessageType};

impl Consensus {
    pub(super) fn handle_envelope(&mut self, envelope: Envelope) {
        let Envelope { cluster_id, from, move_count, stamp, body } = envelope;
        if cluster_id != self.state.cluster_id || from.0 == self.disk.0 {
            return;
        }
        let membership = &self.state.membership;
        let token = FencingToken { incarnation: from.1, move_count };
        let is_fenced = membership.is_fenced(from.0, token);
        // Replies need the address, but a retired disk must not take over its successor's.
        let successor = membership.members.get(&from.0).filter(|_| is_fenced);
        if let Body::Poll { address, .. } = &body
            && successor.is_none()
        {
            self.address_updates.push((from.0, address.clone()));
        }
        if matches!(body, Body::Retired { .. } | Body::CounterRegression { .. }) {
            // Never answered, so two stale nodes cannot exchange these without end.
            self.handle_body(from, body);
        } else if is_fenced {
            let successor_address = successor.map(|member| member.descriptor.address.clone());
            self.send_message(from.0, Body::Retired { token, successor_address });
        } else if let Some(stamp) = (self.state.find_later_restart(from, stamp))
            .or_else(|| self.peer_stamps.record_stamp(from, stamp).err())
        {
            self.send_message(from.0, Body::CounterRegression { disk: from, stamp });
        } else {
            self.disconnected_peers.remove(&from.0);
            self.handle_body(from, body);
        }
    }

    pub(super) fn handle_body(&mut self, from: DiskId, body: Body) {
        match body {
            Body::Poll { query_id, needs_membership, .. } => {
                self.answer_poll(from.0, query_id, needs_membership);
                if !self.state.membership.members.contains_key(&from.0)
                    && !self.seed_peers.contains(&from.0)
                {
                    self.seed_peers.push(from.0);
                }
            }
            Body::PollReply(reply) => self.handle_poll_reply(from, reply),
            Body::CounterRegression { disk, stamp } => {
                if disk == self.disk && stamps::indicates_rollback(stamp, self.stamp) {
                    self.termination = Some(Termination::StaleDisk);
                }
            }
            Body::Retired { token, successor_address } if token == self.get_fencing_token() => {
                self.termination = Some(self.classify_retirement(successor_address.as_ref()));
            }
            Body::Retired { .. } => {}
            Body::Commit(position) => self.handle_commit(position),
            // The sender may have joined while this node was down, so no broadcast reaches it.
            Body::Heartbeat(_) | Body::Raft(_) if !self.is_verified() => {
                self.poll_peer(from.0, false)
            }
            _ if !self.is_verified() => {}

            Body::Diverged if self.find_live_leader() == Some(from.0) => {
                self.termination.get_or_insert(Termination::Diverged { leader: from.0 });
            }
            Body::Diverged => {}
            Body::Raft(message) => self.handle_raft_message(from, message),
            Body::FetchEntries { after } => self.send_entries(from.0, after),
            Body::Entries { after, entries, commit } => self.handle_entries(after, entries, commit),
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(from, heartbeat),
            Body::HeartbeatReply(reply) => self.handle_heartbeat_reply(from, reply),
            Body::LastPosition { .. } if self.is_restarted() => {}
            Body::LastPosition { query_id } => {
                let position = self.get_last_position();
                self.send_message(from.0, Body::LastPositionReply { query_id, position });
            }
            Body::LastPositionReply { query_id, position } => {
                self.barrier.handle_last_position(from, query_id, position);
            }
            Body::ReadIndexReply { query_id, position } => {
                self.barrier.handle_read_index(query_id, position);
            }
            Body::ReadIndex { query_id } => {
                self.leadership.iter_mut().for_each(|leader| leader.queue_reader(from.0, query_id));
            }
            Body::Propose { term, proposals } => {
                if let Some(leadership) =
                    self.leadership.as_mut().filter(|_| term == self.raft.term)
                {
                    leadership.queue_proposals(self.now, proposals);
                }
            }
            Body::Admit(application) => {
                if let Some(leadership) = &mut self.leadership {
                    leadership.queue_application(application);
                }
            }
        }
    }

    fn handle_raft_message(&mut self, from: DiskId, message: RaftMessage) {
        let RaftMessage { kind, term, position, .. } = message;
        let is_vote_request = matches!(kind, RaftKind::PreVote | RaftKind::Vote);
        let is_past_log = kind == RaftKind::AppendReply
            && term == self.raft.term
            && position.index > self.get_last_position().index;
        // raft-rs takes term 0 for a local message, and trusts acknowledgements.
        if term == 0 || is_past_log || is_vote_request && !self.permits_vote(&message) {
            return;
        }
        if is_vote_request
            && position >= self.get_last_position()
            && message.commit.index < self.get_required_commit_index()
        {
            return self.send_message(from.0, Body::Commit(self.get_commit_position()));
        }
        if !self.has_room_for(&message.entries)
            || kind == RaftKind::PreVote
                && term > self.raft.term
                && !self.yield_to_rival(from.0, position)
        {
            return;
        }
        self.record_vote_reply(from.0, &message);
        let (message_count, previous_role) = (self.raft.msgs.len(), self.raft.state);
        self.step_raft(export_message(from, message));
        if kind == RaftKind::Append && term == self.raft.term {
            self.record_leader_contact(from.0);
            self.handle_commit(self.known_commit);
        } else if is_vote_request && self.raft.msgs.get(message_count).is_some_and(|m| !m.reject) {
            self.postpone_campaign(kind);
        } else if self.raft.state == StateRole::Candidate && previous_role != self.raft.state {
            self.track_campaign();
            self.postpone_campaign(RaftKind::Vote);
        }
    }

    fn handle_heartbeat(&mut self, from: DiskId, heartbeat: Heartbeat) {
        let Heartbeat { term, round, commit, compacted, propagated_index, grant, majority_space } =
            heartbeat;
        if term >= self.raft.term {
            self.step_raft(create_message(MessageType::MsgHeartbeat, from, term));
            self.record_leader_contact(from.0);
            self.handle_commit(compacted);
            self.handle_commit(commit);
            self.application.leader_compacted = compacted;
            self.majority_space = majority_space;
            self.propagated_index = self.propagated_index.max(propagated_index);
            if !self.lease.record_reply(self.now, term, round) {
                return;
            }
            if let Some(grant) = grant {
                self.lease.handle_grant(self.disk.0, &grant);
                self.lease.handle_applied(self.state.position);
            }
        }
        let reply = HeartbeatReply {
            term: self.raft.term,
            // A reply to a deposed leader must not confirm a round of this term.
            round: if term == self.raft.term { round } else { 0 },
            durable_commit_index: self.get_durable_commit_index(),
            applied_index: self.state.position.index,
            history_point: self.state.get_history_point(),
            is_current: self.is_current(),
            is_cut_off: self.is_cut_off,
            space: self.local_space,
        };
        self.send_message(from.0, Body::HeartbeatReply(reply));
    }

    pub(super) fn handle_commit(&mut self, position: Position) {
        self.known_commit = self.known_commit.max(position);
        if self.leadership.is_none() && position.term > 0 {
            self.raft.raft_log.maybe_commit(position.index, position.term);
            self.withdraw_outdated_candidacy();
        }
    }
}
