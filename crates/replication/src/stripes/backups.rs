//! Decides whether a rolling backup may need a node's surplus parts.
//!
//! An operator copies the data directories one at a time, each after `ok-to-stop` and during a restart.
//! A node that is not copied yet must not drop a part in favour of nodes that were copied without
//! theirs. No node can tell a copy from another step of a rolling restart, so it counts as copied for
//! a week if it starts while a peer has run since its last `ok-to-stop`. After a restart of all nodes,
//! it counts as copied only for as long as a peer does. A disk's predecessor may have been copied too.

use crate::Replication;
use crate::messages::declare_rpcs;
use crate::state::{State, log_storage_error};
use futures::future::join_all;
use hashfold_model::NodeIndex;
use hashfold_store::{Disk, Result, remove_files};
use hashfold_transport::{Lane, Rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The longest time from the first copy of a backup to its last.
const MAX_BACKUP_DURATION_MS: u64 = 7 * 24 * 3600 * 1000;
/// Surplus parts are dropped once the free space is less than the stored bytes over this.
const HEADROOM_DIVISOR: u64 = 4;
/// Of an empty file, whose name ends with a [`Marker`].
const MARKER_PREFIX: &str = "stop-check";
/// A node asks the peers with the nearest indexes about its restart.
const MAX_QUERIED_PEER_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

declare_rpcs! {
    245: GetCopyStatus => CopyStatus,
    246: GetCopyDuration => u64,
}

#[derive(Serialize, Deserialize)]
struct GetCopyStatus;

#[derive(Serialize, Deserialize)]
enum CopyStatus {
    /// The process has run for longer than a backup takes, or no peer has confirmed a rolling restart.
    NotCopied,
    StartedWithoutMarker,
    MayBeCopied,
}

/// Asks for how many milliseconds the sender, which has restarted, must count as copied.
#[derive(Serialize, Deserialize)]
struct GetCopyDuration {
    /// Of the sender's last `ok-to-stop`.
    check_time_ms: u64,
}

/// What survives a restart.
#[derive(Clone, Copy, Default)]
struct Marker {
    /// Identifies the last `ok-to-stop`, by the clock of the node that served it.
    check_time_ms: u64,
    /// By the local clock.
    copied_until_ms: u64,
}

impl Marker {
    fn format_suffix(&self) -> String {
        format!(".{:020}.{:020}", self.check_time_ms, self.copied_until_ms)
    }

    fn parse_suffix(suffix: &str) -> Option<Self> {
        let (checked, copied) = suffix.strip_prefix('.')?.split_once('.')?;
        Some(Self { check_time_ms: checked.parse().ok()?, copied_until_ms: copied.parse().ok()? })
    }
}

#[derive(Clone, Copy, Default)]
struct Status {
    marker: Marker,
    /// The peers have yet to say whether this start is part of a rolling restart.
    is_restart_unclassified: bool,
    /// The lowest `check_time_ms` that this process has received.
    min_check_time_ms: Option<u64>,
    /// By the local clock, when a backup that has begun with the last `ok-to-stop` must have ended.
    check_expiry_ms: u64,
}

pub struct StopCheckMarker {
    disk: Arc<dyn Disk>,
    started_at: Instant,
    start_time_ms: u64,
    initial_marker: Option<Marker>,
    status: Mutex<Status>,
    write_lock: Mutex<()>,
}

impl StopCheckMarker {
    pub fn open(disk: Arc<dyn Disk>, start_time_ms: u64) -> Result<Self> {
        let suffixes = disk.list_files(MARKER_PREFIX)?;
        let initial_marker = suffixes.last().and_then(|suffix| Marker::parse_suffix(suffix));
        let status = Mutex::new(Status {
            marker: initial_marker.unwrap_or_default(),
            is_restart_unclassified: initial_marker.is_some(),
            ..Status::default()
        });
        let (started_at, write_lock) = (Instant::now(), Mutex::default());
        Ok(Self { disk, started_at, start_time_ms, initial_marker, status, write_lock })
    }

    fn read_clock_ms(&self) -> u64 {
        self.start_time_ms + self.started_at.elapsed().as_millis() as u64
    }

    fn may_be_copied(&self) -> bool {
        let status = self.status.lock();
        status.is_restart_unclassified || self.read_clock_ms() < status.marker.copied_until_ms
    }

    pub fn may_backup_be_running(&self) -> bool {
        self.may_be_copied() || self.read_clock_ms() < self.status.lock().check_expiry_ms
    }

    fn mark_copied_until(&self, time_ms: u64) {
        let marker = &mut self.status.lock().marker;
        marker.copied_until_ms = marker.copied_until_ms.max(time_ms);
    }

    /// Blocks.
    fn write_file(&self) -> Result<()> {
        let _guard = self.write_lock.lock();
        let suffix = self.status.lock().marker.format_suffix();
        let (name, mut suffixes) =
            (format!("{MARKER_PREFIX}{suffix}"), self.disk.list_files(MARKER_PREFIX)?);
        match suffixes.pop() {
            None => drop(self.disk.create_file(&name)?),
            Some(previous) if previous == suffix => {}
            Some(previous) => {
                self.disk.rename_file(&format!("{MARKER_PREFIX}{previous}"), &name)?
            }
        }
        self.disk.sync_directory()
    }
}

/// For the `disk` of a stopped node that joins a restored cluster, of which no backup has begun. Blocks.
pub fn remove_stop_check_marker(disk: &dyn Disk) -> Result<()> {
    remove_files(disk, MARKER_PREFIX)?;
    disk.sync_directory()
}

pub fn register_handlers(state: &Arc<State>) {
    state.serve(|state, _, GetCopyStatus| async move {
        let local = &state.stop_check_marker;
        let is_recent = local.read_clock_ms() < local.start_time_ms + MAX_BACKUP_DURATION_MS;
        Some(match local.initial_marker {
            _ if local.may_be_copied() => CopyStatus::MayBeCopied,
            None if is_recent => CopyStatus::StartedWithoutMarker,
            _ => CopyStatus::NotCopied,
        })
    });
    state.serve(|state, _, GetCopyDuration { check_time_ms }| async move {
        let local = &state.stop_check_marker;
        let (status, now_ms) = (*local.status.lock(), local.read_clock_ms());
        let has_run_since_check = status.min_check_time_ms.is_some_and(|min| min <= check_time_ms);
        Some(match has_run_since_check && now_ms < status.check_expiry_ms {
            true => MAX_BACKUP_DURATION_MS,
            false => status.marker.copied_until_ms.saturating_sub(now_ms),
        })
    });
}

/// Asks the peers whether this start is part of a rolling restart, until those that are up have answered.
pub async fn classify_restart(state: Arc<State>) {
    let local = &state.stop_check_marker;
    let Some(Marker { check_time_ms, .. }) = local.initial_marker else { return };
    loop {
        let view = state.get_view();
        let members = view.members().iter().filter(|m| m.is_up && m.index != state.local_index);
        let mut peers = Vec::from_iter(members.map(|member| member.index));
        peers.sort_by_key(|peer| peer.abs_diff(state.local_index));
        peers.truncate(MAX_QUERIED_PEER_COUNT);
        let calls =
            peers.iter().map(|peer| state.call(*peer, GetCopyDuration { check_time_ms }, 0));
        let replies = join_all(Vec::from_iter(calls)).await;
        if let Some(duration_ms @ 1..) = replies.iter().flatten().copied().max() {
            local.mark_copied_until(local.read_clock_ms() + duration_ms);
            state.save_marker().await;
        }
        if view.find_member(state.local_index).is_some() && replies.iter().all(Option::is_some)
            || replies.contains(&Some(MAX_BACKUP_DURATION_MS))
        {
            local.status.lock().is_restart_unclassified = false;
            return;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

impl Replication {
    /// An operator has asked whether a node can be stopped. All nodes get the same `check_time_ms`.
    pub async fn record_stop_check(&self, check_time_ms: u64) {
        let (state, local) = (&self.state, &self.state.stop_check_marker);
        if local.initial_marker.is_none() && state.get_incarnation(state.local_index) > 0 {
            local.mark_copied_until(local.start_time_ms + MAX_BACKUP_DURATION_MS);
        }
        {
            let mut status = local.status.lock();
            status.marker.check_time_ms = check_time_ms;
            let min_time_ms = status.min_check_time_ms.get_or_insert(check_time_ms);
            *min_time_ms = check_time_ms.min(*min_time_ms);
            status.check_expiry_ms = local.read_clock_ms() + MAX_BACKUP_DURATION_MS;
        }
        state.save_marker().await;
    }
}

impl State {
    async fn save_marker(self: &Arc<Self>) {
        log_storage_error(self.run_blocking(|state| state.stop_check_marker.write_file()).await);
    }

    pub fn has_space_for_surplus_parts(&self) -> bool {
        self.store.has_space_for(self.store.get_usage().durable_bytes / HEADROOM_DIVISOR)
    }

    /// Whether one of `holders` may have been copied before this node, and so without its part. A backup
    /// needs every part, since a restore may lack some directories.
    pub async fn may_backup_need_parts(&self, holders: &[NodeIndex]) -> bool {
        if !self.is_voter() || !self.has_space_for_surplus_parts() {
            return false;
        }
        let may_be_running = self.stop_check_marker.may_backup_be_running();
        let may_be_copied = async |node: NodeIndex| match self.call(node, GetCopyStatus, 0).await {
            Some(CopyStatus::NotCopied) => false,
            Some(CopyStatus::StartedWithoutMarker) => {
                may_be_running && self.get_incarnation(node) > 0
            }
            Some(CopyStatus::MayBeCopied) => true,
            None => may_be_running,
        };
        join_all(Vec::from_iter(holders.iter().copied().map(may_be_copied))).await.contains(&true)
    }
}
