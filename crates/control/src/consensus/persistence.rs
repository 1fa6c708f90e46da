//! Decides what to write to the log file, and holds messages until their write is synced.
//!
//! One write is in flight at a time, and the next one carries whatever accumulated. A leader sends
//! its entries while it syncs them; every other Raft message waits for the sync.

use super::message::{Body, Stamp};
use super::raft_adapter::{Ballot, decode_id, get_message_key, import_message, store_new_entries};
use super::{Consensus, Outgoing};
use crate::entry::{Entry, Position};
use crate::state::State;
use hashfold_model::{DiskId, Map};
use raft::eraftpb::MessageType;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::Instant;

/// A node whose write takes longer stops leading and is marked down.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// More changed stamps than this are saved only every `STAMP_SAVE_INTERVAL`.
const MAX_EAGER_STAMP_COUNT: usize = 32;
const STAMP_SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// One atomic change of the log file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogUpdate {
    pub sync_count: u64,
    pub ballot: Ballot,
    pub commit_index: u64,
    pub peer_stamps: Vec<(DiskId, Stamp)>,
    /// They replace any entries at the same or higher indexes.
    pub entries: Vec<Entry>,
}

pub struct LogWrite {
    /// If `Some`, it and `update` replace the file's contents.
    pub checkpoint: Option<State>,
    pub update: LogUpdate,
}

pub struct Persistence {
    /// The ballot of the latest write, finished or not.
    written_ballot: Ballot,
    synced_ballot: Ballot,
    /// The commit index of the latest write, finished or not.
    written_commit_index: u64,
    synced_commit_index: u64,
    /// A write is due if this exceeds `written_commit_index`.
    required_commit_index: u64,
    first_unwritten_index: Option<u64>,
    unwritten_checkpoint: Option<State>,
    /// The log starts at a snapshot that is not yet on disk.
    has_unsynced_snapshot: bool,
    /// Waiting for the next write.
    held_messages: Vec<Outgoing>,
    write_in_flight: Option<WriteInFlight>,
    stamps_saved_at: Instant,
    /// A write is due even if only the peers' stamps have changed.
    must_save_stamps: bool,
}

struct WriteInFlight {
    started_at: Instant,
    last_position: Position,
    has_checkpoint: bool,
    held_messages: Vec<Outgoing>,
}

impl Persistence {
    pub fn new(now: Instant, ballot: Ballot, commit_index: u64) -> Self {
        Self {
            written_ballot: ballot,
            synced_ballot: ballot,
            written_commit_index: commit_index,
            synced_commit_index: commit_index,
            required_commit_index: 0,
            first_unwritten_index: None,
            unwritten_checkpoint: None,
            has_unsynced_snapshot: false,
            held_messages: Vec::new(),
            write_in_flight: None,
            stamps_saved_at: now,
            must_save_stamps: false,
        }
    }

    pub fn save_checkpoint(&mut self, checkpoint: State, is_snapshot: bool) {
        self.unwritten_checkpoint = Some(checkpoint);
        self.has_unsynced_snapshot |= is_snapshot;
    }

    /// Returns whether the disk says that entry `index` is committed, and otherwise asks for that.
    pub fn require_synced_commit(&mut self, index: u64) -> bool {
        self.required_commit_index = self.required_commit_index.max(index);
        index <= self.synced_commit_index
    }

    pub fn require_saved_stamps(&mut self) {
        self.must_save_stamps = true;
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.write_in_flight.as_ref().is_some_and(|write| now > write.started_at + STALL_TIMEOUT)
    }
}

impl Consensus {
    fn get_ballot(&self) -> Ballot {
        (self.raft.term, self.raft.vote)
    }

    fn has_unwritten_changes(&self) -> bool {
        let persistence = &self.persistence;
        persistence.first_unwritten_index.is_some()
            || persistence.unwritten_checkpoint.is_some()
            || persistence.written_commit_index < persistence.required_commit_index
            || persistence.written_ballot != self.get_ballot()
    }

    pub(super) fn is_synced(&self) -> bool {
        self.persistence.write_in_flight.is_none() && !self.has_unwritten_changes()
    }

    pub(super) fn get_durable_commit_index(&self) -> u64 {
        let log = &self.raft.raft_log;
        if self.persistence.has_unsynced_snapshot { 0 } else { log.committed.min(log.persisted) }
    }

    /// Call this after each operation that can append to the log.
    pub(super) fn collect_new_entries(&mut self) {
        if let Some(index) = store_new_entries(&mut self.raft) {
            let first_index = self.persistence.first_unwritten_index.get_or_insert(index);
            *first_index = index.min(*first_index);
        }
    }

    /// Sends or holds raft-rs's messages. Equal messages become one broadcast.
    pub(super) fn dispatch_raft_messages(&mut self) {
        let mut broadcasts: Vec<(bool, Outgoing)> = Vec::new();
        let mut offsets = Map::default();
        for message in std::mem::take(&mut self.raft.msgs) {
            let receiver = decode_id(message.to);
            let Some(disk) = receiver.filter(|disk| !self.state.membership.is_retired(*disk))
            else {
                continue;
            };
            let key = get_message_key(&message);
            if let Some(&offset) = offsets.get(&key) {
                let (_, (targets, _)): &mut (_, Outgoing) = &mut broadcasts[offset];
                targets.push(disk.0);
            } else if let Some(imported) = import_message(&message, self.is_restarted()) {
                offsets.insert(key, broadcasts.len());
                let is_early = message.msg_type == MessageType::MsgAppend
                    && message.term == self.persistence.synced_ballot.0;
                broadcasts.push((is_early, (vec![disk.0], Body::Raft(imported))));
            }
        }
        for (is_early, outgoing) in broadcasts {
            if is_early || self.is_synced() {
                self.broadcast_message(outgoing);
            } else if self.has_unwritten_changes() {
                self.persistence.held_messages.push(outgoing);
            } else if let Some(write) = &mut self.persistence.write_in_flight {
                write.held_messages.push(outgoing);
            }
        }
        if self.persistence.is_stalled(self.now) {
            // Raft tolerates their loss, and they would accumulate without bound.
            self.persistence.held_messages.clear();
            self.persistence
                .write_in_flight
                .iter_mut()
                .for_each(|write| write.held_messages.clear());
        }
    }

    /// The caller retries the write until it is synced, and then calls `handle_synced`.
    pub fn take_write(&mut self) -> Option<LogWrite> {
        // A sync before the end of the poll could hide this disk's own rollback after a restart.
        let is_write_due =
            self.has_unwritten_changes() || self.persistence.must_save_stamps && self.is_verified();
        if self.persistence.write_in_flight.is_some() || !is_write_due {
            return None;
        }
        let ballot = self.get_ballot();
        let (persistence, log) = (&mut self.persistence, self.raft.store());
        let checkpoint = persistence.unwritten_checkpoint.take();
        let written_index = match (&checkpoint, persistence.first_unwritten_index.take()) {
            (Some(checkpoint), _) => checkpoint.position.index,
            (None, Some(index)) => index - 1,
            (None, None) => u64::MAX,
        };
        let mut peer_stamps = Vec::new();
        if checkpoint.is_some()
            || persistence.must_save_stamps
            || self.peer_stamps.get_unsaved_count() <= MAX_EAGER_STAMP_COUNT
            || self.now > persistence.stamps_saved_at + STAMP_SAVE_INTERVAL
        {
            peer_stamps = self.peer_stamps.take_stamps(checkpoint.is_some());
            persistence.stamps_saved_at = self.now;
            persistence.must_save_stamps = false;
        }
        persistence.written_ballot = ballot;
        persistence.written_commit_index = self.raft.raft_log.committed;
        persistence.write_in_flight = Some(WriteInFlight {
            started_at: self.now,
            last_position: log.get_last_position(),
            has_checkpoint: checkpoint.is_some(),
            held_messages: std::mem::take(&mut persistence.held_messages),
        });
        let update = LogUpdate {
            sync_count: self.stamp.sync_count + 1,
            ballot,
            commit_index: self.raft.raft_log.committed,
            peer_stamps,
            entries: log.list_entries_after(written_index).cloned().collect(),
        };
        Some(LogWrite { checkpoint, update })
    }

    pub fn handle_synced(&mut self) {
        let persistence = &mut self.persistence;
        let write = persistence.write_in_flight.take().expect("take_write started a write");
        persistence.synced_ballot = persistence.written_ballot;
        persistence.synced_commit_index = persistence.written_commit_index;
        if write.has_checkpoint && persistence.unwritten_checkpoint.is_none() {
            persistence.has_unsynced_snapshot = false;
        }
        self.stamp.sync_count += 1;
        self.announce_first_sync();
        self.raft.on_persist_entries(write.last_position.index, write.last_position.term);
        if self.is_log_busy() && write.held_messages.iter().any(|(_, body)| body.is_append_reply())
        {
            self.forward_proposals(true);
        }
        for outgoing in write.held_messages {
            self.broadcast_message(outgoing);
        }
    }
}
