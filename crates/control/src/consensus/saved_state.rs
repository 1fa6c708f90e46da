//! What a node reads from its log file.

use super::LogUpdate;
use crate::entry::Entry;
use crate::state::State;
use hashfold_model::DiskId;
use hashfold_transport::FencingToken;
use serde::{Deserialize, Serialize};

/// The only address at which a data directory may act as a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub address: String,
    /// The member's `move_count` when the cluster granted `address`.
    pub move_count: u32,
}

pub struct SavedState {
    pub incarnation: u32,
    pub location: Location,
    pub checkpoint: State,
    pub updates: Vec<LogUpdate>,
    /// This process created the file.
    pub is_new: bool,
}

impl SavedState {
    /// The location is that of the member in `checkpoint`.
    pub fn new((index, incarnation): DiskId, checkpoint: State, is_new: bool) -> Self {
        let location = checkpoint.membership.members.get(&index).map(|member| Location {
            address: member.descriptor.address.clone(),
            move_count: member.move_count,
        });
        let location = location.unwrap_or_default();
        Self { incarnation, location, checkpoint, updates: Vec::new(), is_new }
    }

    pub fn get_fencing_token(&self) -> FencingToken {
        FencingToken { incarnation: self.incarnation, move_count: self.location.move_count }
    }

    pub fn get_sync_count(&self) -> u64 {
        self.updates.last().map_or(0, |update| update.sync_count)
    }

    /// The entries after the checkpoint, committed or not. `None` if the updates do not form a log.
    pub fn list_entries(&self) -> Option<Vec<Entry>> {
        let mut entries = Vec::new();
        for entry in self.updates.iter().flat_map(|update| &update.entries) {
            let offset = entry.position.index.checked_sub(self.checkpoint.position.index + 1)?;
            (offset <= entries.len() as u64).then_some(())?;
            entries.truncate(offset as usize);
            entries.push(entry.clone());
        }
        Some(entries)
    }
}
