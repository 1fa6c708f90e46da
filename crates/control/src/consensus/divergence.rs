//! How a node keeps its identity when its log contradicts the leader's.

use super::{Consensus, LogUpdate};
use crate::entry::Entry;
use crate::state::State;

impl Consensus {
    pub fn cancel_termination(&mut self) {
        self.termination = None;
    }

    /// The committed entries from `first_index` on that are still in memory.
    pub fn list_committed_entries(&self, first_index: u64) -> impl Iterator<Item = &Entry> {
        let entries = self.raft.store().list_entries_after(first_index.saturating_sub(1));
        entries.take_while(|entry| entry.position.index <= self.raft.raft_log.committed)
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
