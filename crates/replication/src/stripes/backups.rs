//! Decides whether a rolling backup may need a node's surplus parts.
//!
//! An operator copies the data directories one at a time, each after `ok-to-stop` and during a restart.
//! A node that is not copied yet must not drop a part in favour of nodes that were copied without
//! theirs. No node can tell a copy from another restart, so each records `ok-to-stop` on its disk, and
//! counts as copied for a week after every later start. A disk's predecessor may have been copied too.

use crate::Replication;
use crate::messages::declare_rpcs;
use crate::state::{State, log_storage_error};
use futures::future::join_all;
use hashfold_model::NodeIndex;
use hashfold_store::Disk;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::{sync::OnceCell, time::Instant};

/// The longest time from the first copy of a backup to its last.
const MAX_BACKUP_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
/// Surplus parts are dropped once the free space is less than the stored bytes over this.
const HEADROOM_DIVISOR: u64 = 4;
/// An empty file.
const MARKER_NAME: &str = "stop-check";

declare_rpcs! {
    245: GetCopyStatus => CopyStatus,
}

#[derive(Serialize, Deserialize)]
struct GetCopyStatus;

#[derive(Serialize, Deserialize)]
enum CopyStatus {
    /// The process has run for longer than a backup takes.
    NotCopied,
    StartedWithoutMarker,
    StartedWithMarker,
}

pub struct StopCheckMarker {
    disk: Arc<dyn Disk>,
    started_at: Instant,
    existed_at_start: bool,
    synced: OnceCell<()>,
}

impl StopCheckMarker {
    pub fn open(disk: Arc<dyn Disk>) -> hashfold_store::Result<Self> {
        let existed_at_start = !disk.list_files(MARKER_NAME)?.is_empty();
        Ok(Self { disk, started_at: Instant::now(), existed_at_start, synced: OnceCell::new() })
    }
}

/// For the `disk` of a stopped node that joins a restored cluster, of which no backup has begun. Blocks.
pub fn remove_stop_check_marker(disk: &dyn Disk) -> hashfold_store::Result<()> {
    disk.remove_file(MARKER_NAME)?;
    disk.sync_directory()
}

pub fn register_handlers(state: &Arc<State>) {
    state.serve(|state, _, GetCopyStatus| async move {
        let StopCheckMarker { started_at, existed_at_start, .. } = state.stop_check_marker;
        Some(match existed_at_start {
            _ if started_at.elapsed() >= MAX_BACKUP_DURATION => CopyStatus::NotCopied,
            false => CopyStatus::StartedWithoutMarker,
            true => CopyStatus::StartedWithMarker,
        })
    });
}

impl Replication {
    /// An operator has asked whether a node can be stopped.
    pub async fn record_stop_check(&self) {
        let write_marker = |state: &Arc<State>| {
            let StopCheckMarker { disk, existed_at_start, .. } = &state.stop_check_marker;
            if !existed_at_start {
                disk.create_file(MARKER_NAME)?;
            }
            disk.sync_directory()
        };
        let synced = &self.state.stop_check_marker.synced;
        log_storage_error(synced.get_or_try_init(|| self.state.run_blocking(write_marker)).await);
    }
}

impl State {
    /// Whether fewer than `required_count` of `holders` are known not to have been copied before this node.
    pub async fn may_backup_need_parts(
        &self,
        holders: &[NodeIndex],
        required_count: usize,
    ) -> bool {
        let headroom_bytes = self.store.get_usage().durable_bytes / HEADROOM_DIVISOR;
        if !self.is_voter() || !self.store.has_space_for(headroom_bytes) {
            return false;
        }
        let marker = &self.stop_check_marker;
        let has_marker = marker.existed_at_start || marker.synced.initialized();
        let is_uncopied = async |node: NodeIndex| match self.call(node, GetCopyStatus, 0).await {
            Some(CopyStatus::NotCopied) => true,
            Some(CopyStatus::StartedWithoutMarker) => {
                !has_marker || self.get_incarnation(node) == 0
            }
            Some(CopyStatus::StartedWithMarker) => false,
            None => !has_marker,
        };
        let replies = join_all(Vec::from_iter(holders.iter().copied().map(is_uncopied))).await;
        replies.into_iter().filter(|is_uncopied| *is_uncopied).count() < required_count
    }
}
