//! One data directory of a backup: how it compares with the others, and the operator's mark on it.

use crate::consensus::SavedState;
use crate::entry::{Entry, Payload, Position};
use crate::log_file::{LogContents, LogFile};
use crate::state::{RestorePoint, State};
use crate::{BackupSettings, ControlError};
use hashfold_model::{ClusterView, NodeIndex, REPLICA_COUNT};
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
    /// As in [`DirectoryCopy`]. The log file has them in a record of their own.
    #[serde(skip)]
    pub record_counts: Option<Vec<u8>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopySummary {
    pub cluster_id: u64,
    /// The restores that led to this cluster, oldest first.
    restore_points: Vec<RestorePoint>,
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
            restore_points: saved.checkpoint.list_restore_points(),
            index,
            address: saved.location.address.clone(),
            commit_index: saved.updates.last().map_or(checkpoint.index, |last| last.commit_index),
            last_position: entries.last().map_or(checkpoint, |last| last.position),
            version: (saved.incarnation, saved.get_sync_count()),
            peer_versions,
        }
    }

    /// Orders the copies of one history by the age of their logs.
    pub fn get_log_version(&self) -> impl Ord + use<> {
        (self.restore_points.len(), self.last_position)
    }

    /// Whether both are from one cluster, or one has yet to join the restore that led to the other.
    pub fn shares_history_with(&self, other: &Self) -> bool {
        let precedes = |earlier: &Self, later: &Self| {
            later.restore_points.iter().any(|point| {
                point.cluster_id == earlier.cluster_id && earlier.last_position <= point.position
            })
        };
        self.cluster_id == other.cluster_id || precedes(self, other) || precedes(other, self)
    }

    /// Whether the node ran in this copy's cluster, as far as this copy knows.
    pub(super) fn has_heard_from(&self, node: NodeIndex, incarnation: u32) -> bool {
        self.peer_versions.iter().any(|(peer, known)| *peer == node && known.0 >= incarnation)
    }

    /// Whether the node restarted after this copy, according to a `state` of the same cluster.
    pub(super) fn precedes_logged_restart(&self, state: &State) -> bool {
        let restart = state.restart_stamps.get(&self.index);
        restart.is_some_and(|(incarnation, stamp)| self.version < (*incarnation, stamp.sync_count))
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

/// Whether the holders of some part of the ring have all counted their records, and some record there
/// lacks a copy. In a cluster that was stopped after `ok-to-stop`, none does.
pub(super) fn has_unequal_records(view: &ClusterView, counts: &BTreeMap<NodeIndex, &[u8]>) -> bool {
    let part_count = counts.values().map(|counts| counts.len()).min().unwrap_or(0);
    (0..part_count).any(|part| {
        let get_start = |part: usize| ((part as u128) << u64::BITS) / part_count as u128;
        let range = (get_start(part) as u64, (get_start(part + 1) - 1) as u64);
        let is_counted = |(first, _)| {
            let holders = view.select_holders(first);
            holders.len() == REPLICA_COUNT && holders.iter().all(|node| counts.contains_key(node))
        };
        let sum: usize = counts.values().map(|counts| usize::from(counts[part])).sum();
        !sum.is_multiple_of(REPLICA_COUNT) && view.iterate_segments(range).all(is_counted)
    })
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
    /// Of the continuous backup, which a restore stops.
    pub backup_settings: Option<BackupSettings>,
    /// `Some` if the directory is marked for a restore.
    pub absent_nodes: Option<BTreeSet<NodeIndex>>,
    /// For the next mark: the number of object records, modulo their number of copies, in equal parts of
    /// the ring. They expose the old copies of a backup whose logs cannot.
    pub record_counts: Option<Vec<u8>>,
    pub disk: Arc<dyn Disk>,
    disk_nonce: Option<u64>,
    log_file: LogFile,
}

impl DirectoryCopy {
    /// `None` if `disk` has no control log, or a damaged one. Blocks.
    pub fn open(disk: Arc<dyn Disk>, tasks: &Tasks) -> Result<Option<Self>, ControlError> {
        let (log_file, index, contents) = LogFile::open_at_any_index(disk.clone(), tasks)?;
        let (saved, mark) = match contents {
            LogContents::Intact(saved) => (saved, None),
            LogContents::Marked(saved, mark) => (saved, Some(mark)),
            LogContents::Empty(_) | LogContents::Damaged => return Ok(None),
        };
        Ok(index.zip(saved.list_entries()).map(|(index, entries)| Self {
            summary: CopySummary::new(index, &saved, &entries),
            members: list_members(&saved, &entries),
            backup_settings: saved.checkpoint.clone().compute_backup_settings(&entries),
            disk_nonce: mark.as_ref().map(|mark| mark.disk_nonce),
            absent_nodes: mark.map(|mark| mark.absent_nodes),
            record_counts: None,
            disk,
            log_file,
        }))
    }

    /// Whether this log may not show that a peer ran after its own copy.
    pub fn needs_record_counts(&self) -> bool {
        !self.log_file.has_peer_restarts
    }

    /// From now on, the directory can only become part of a restored cluster. `disk_nonce` must be
    /// random, and `absent_nodes` equal in all copies.
    pub async fn mark_for_restore(
        &self,
        disk_nonce: u64,
        absent_nodes: BTreeSet<NodeIndex>,
    ) -> Result<(), ControlError> {
        // An interrupted restore may have recorded the directory under its first nonce.
        let disk_nonce = self.disk_nonce.unwrap_or(disk_nonce);
        let record_counts = self.record_counts.clone();
        let mark = RestoreMark { disk_nonce, absent_nodes, record_counts };
        Ok(self.log_file.save_restore_mark(mark).await?)
    }
}
