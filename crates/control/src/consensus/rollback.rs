//! How a node continues with its identity after a rollback, of its own disk or of a peer's.

use super::{Consensus, LogUpdate};
use crate::entry::Entry;
use crate::state::{Membership, State};
use rand::RngExt;
use std::sync::Arc;

/// Exceeds what any other peer has seen of the disk.
const SYNC_COUNT_MARGIN: u64 = 1 << 32;

impl Consensus {
    pub fn cancel_termination(&mut self) {
        self.termination = None;
    }

    /// Continues from the old copy of the disk. The new poll lets only the longest log win. It
    /// asks the voters of `membership`, since those of the copy may be few of them.
    pub fn accept_rollback(&mut self, known_sync_count: u64, membership: Arc<Membership>) {
        let sync_count = known_sync_count.max(self.stamp.sync_count) + SYNC_COUNT_MARGIN;
        self.stamp.process_nonce = self.random.random();
        (self.stamp.initial_sync_count, self.stamp.sync_count) = (sync_count, sync_count);
        self.step_down(self.raft.term + 1);
        (self.termination, self.vote_requirement) = (None, None);
        self.polled_membership = membership;
        self.start_poll(self.now);
    }

    /// The committed entries from `first_index` on that are still in memory.
    pub fn list_committed_entries(&self, first_index: u64) -> impl Iterator<Item = &Entry> {
        let entries = self.raft.store().list_entries_after(first_index.saturating_sub(1));
        entries.take_while(|entry| entry.position.index <= self.raft.raft_log.committed)
    }

    /// The entries after the state, committed or not. After a start, they include those to replay.
    pub fn list_unapplied_entries(&self) -> impl Iterator<Item = &Entry> {
        self.raft.store().list_entries_after(self.state.position.index)
    }

    /// The update that follows `checkpoint` in a log that replaces this node's. Its term is new,
    /// because the leader may have counted acknowledgements of the discarded entries.
    pub fn create_replacement_update(&mut self, checkpoint: &State) -> LogUpdate {
        LogUpdate {
            // One write may have been in flight.
            sync_count: self.stamp.sync_count + 2,
            ballot: (self.raft.term.max(checkpoint.position.term) + 1, raft::INVALID_ID),
            commit_index: checkpoint.position.index,
            peer_stamps: self.peer_stamps.take_stamps(true),
            entries: Vec::new(),
        }
    }
}
