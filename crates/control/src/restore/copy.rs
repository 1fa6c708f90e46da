//! One data directory of a backup: how it compares with the others, and the operator's mark on it.

use crate::ControlError;
use crate::consensus::SavedState;
use crate::entry::{Entry, Payload, Position};
use crate::log_file::{LogContents, LogFile};
use hashfold_model::NodeIndex;
use hashfold_store::Disk;
use hashfold_transport::Tasks;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Bounds a summary. In a larger cluster, a restart is announced only to the adjacent indexes.
const MAX_PEER_VERSION_COUNT: usize = 64;

/// A disk's incarnation and sync count.
type DiskVersion = (u32, u64);

/// Stored in the log file by `hashfold cluster restore`, until the node is admitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreMark {
    pub disk_nonce: u64,
    /// The nodes for which the restore does not wait.
    pub absent_nodes: BTreeSet<NodeIndex>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopySummary {
    pub cluster_id: u64,
    pub index: NodeIndex,
    /// Where the directory was written.
    pub address: String,
    pub commit_index: u64,
    pub(super) last_position: Position,
    version: DiskVersion,
    /// The latest that the node has seen of the peers with the nearest indexes.
    peer_versions: Vec<(NodeIndex, DiskVersion)>,
}

impl CopySummary {
    pub(super) fn new(index: NodeIndex, saved: &SavedState, entries: &[Entry]) -> Self {
        let stamps = saved.updates.iter().flat_map(|update| &update.peer_stamps);
        let versions = stamps.map(|(disk, stamp)| (disk.0, (disk.1, stamp.sync_count)));
        let mut peer_versions = Vec::from_iter(BTreeMap::from_iter(versions));
        peer_versions.sort_by_key(|(peer, _)| peer.abs_diff(index));
        peer_versions.truncate(MAX_PEER_VERSION_COUNT);
        let checkpoint = saved.checkpoint.position;
        Self {
            cluster_id: saved.checkpoint.cluster_id,
            index,
            address: saved.location.address.clone(),
            commit_index: saved.updates.last().map_or(checkpoint.index, |last| last.commit_index),
            last_position: entries.last().map_or(checkpoint, |last| last.position),
            version: (saved.incarnation, saved.get_sync_count()),
            peer_versions,
        }
    }

    /// The nodes that, according to another of `copies`, continued to run after their own copy.
    pub fn list_outdated_nodes(copies: &[&Self]) -> BTreeSet<NodeIndex> {
        let versions = BTreeMap::from_iter(copies.iter().map(|copy| (copy.index, copy.version)));
        let known_versions = copies.iter().flat_map(|copy| &copy.peer_versions);
        known_versions
            .filter(|(node, known)| versions.get(node).is_some_and(|copied| copied < known))
            .map(|(node, _)| *node)
            .collect()
    }
}

/// The members after `entries`. Applying them would write uncommitted entries to the table.
pub(super) fn list_members(saved: &SavedState, entries: &[Entry]) -> BTreeSet<NodeIndex> {
    let membership = &saved.checkpoint.membership;
    let mut members = BTreeSet::from_iter(membership.members.keys().copied());
    let mut transition = membership.transition.clone().unwrap_or_default();
    for entry in entries.iter().filter(|entry| entry.is_configuration) {
        match entry.decode_payload() {
            Ok(Payload::Admit(applicants)) => members.extend(applicants.iter().map(|a| a.index)),
            Ok(Payload::BeginTransition(next)) => transition = next,
            Ok(Payload::EndTransition) => members.retain(|node| !transition.removed.contains(node)),
            _ => {}
        }
    }
    members
}

/// The control log in the data directory of a node that does not run.
pub struct DirectoryCopy {
    pub summary: CopySummary,
    pub members: BTreeSet<NodeIndex>,
    /// `Some` if the directory is marked for a restore.
    pub absent_nodes: Option<BTreeSet<NodeIndex>>,
    log_file: LogFile,
}

impl DirectoryCopy {
    /// `None` if `disk` has no control log, or a damaged one. Blocks.
    pub fn open(disk: Arc<dyn Disk>, tasks: &Tasks) -> Result<Option<Self>, ControlError> {
        let (log_file, index, contents) = LogFile::open_at_any_index(disk, tasks)?;
        let (saved, absent_nodes) = match contents {
            LogContents::Intact(saved) => (saved, None),
            LogContents::Marked(saved, mark) => (saved, Some(mark.absent_nodes)),
            LogContents::Empty(_) | LogContents::Damaged => return Ok(None),
        };
        Ok(index.zip(saved.list_entries()).map(|(index, entries)| Self {
            summary: CopySummary::new(index, &saved, &entries),
            members: list_members(&saved, &entries),
            absent_nodes,
            log_file,
        }))
    }

    /// From now on, the directory can only become part of a restored cluster. `disk_nonce` must be
    /// random, and `absent_nodes` equal in all copies.
    pub async fn mark_for_restore(
        &self,
        disk_nonce: u64,
        absent_nodes: BTreeSet<NodeIndex>,
    ) -> Result<(), ControlError> {
        Ok(self.log_file.save_restore_mark(RestoreMark { disk_nonce, absent_nodes }).await?)
    }
}
