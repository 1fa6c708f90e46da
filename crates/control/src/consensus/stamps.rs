//! Detects a peer whose disk was rolled back, from the sync counters in its messages.
//!
//! Log indexes cannot show a rollback, since Raft truncates logs.

use super::message::Stamp;
use hashfold_model::{DiskId, NodeIndex};
use std::collections::{BTreeMap, BTreeSet};

/// The highest stamp seen from the latest incarnation of each peer.
#[derive(Default)]
pub struct PeerStamps {
    stamps: BTreeMap<NodeIndex, (u32, Stamp)>,
    unsaved: BTreeSet<NodeIndex>,
}

impl PeerStamps {
    pub fn restore_stamp(&mut self, (index, incarnation): DiskId, stamp: Stamp) {
        self.stamps.insert(index, (incarnation, stamp));
    }

    /// The error is the known stamp that contradicts `stamp`. Either the disk was rolled back or
    /// the message is from an earlier process; only the peer can tell which.
    pub fn record_stamp(&mut self, disk: DiskId, stamp: Stamp) -> Result<(), Stamp> {
        if let Some(&(incarnation, known)) = self.stamps.get(&disk.0) {
            if incarnation == disk.1 && indicates_rollback(known, stamp) {
                return Err(known);
            }
            if (incarnation, known.sync_count) >= (disk.1, stamp.sync_count) {
                return Ok(());
            }
        }
        self.restore_stamp(disk, stamp);
        self.unsaved.insert(disk.0);
        Ok(())
    }

    pub fn get_sync_count(&self, disk: DiskId) -> u64 {
        let known = self.stamps.get(&disk.0).filter(|(incarnation, _)| *incarnation == disk.1);
        known.map_or(0, |(_, stamp)| stamp.sync_count)
    }

    pub fn get_unsaved_count(&self) -> usize {
        self.unsaved.len()
    }

    /// The stamps that changed since the last call, or all of them.
    pub fn take_stamps(&mut self, includes_saved: bool) -> Vec<(DiskId, Stamp)> {
        let unsaved = std::mem::take(&mut self.unsaved);
        let stamps = self.stamps.iter();
        (stamps.filter(|(index, _)| includes_saved || unsaved.contains(index)))
            .map(|(index, (incarnation, stamp))| ((*index, *incarnation), *stamp))
            .collect()
    }
}

/// Whether the process of `current` started from less than another process had synced.
pub fn indicates_rollback(known: Stamp, current: Stamp) -> bool {
    known.process_nonce != current.process_nonce && current.initial_sync_count < known.sync_count
}
