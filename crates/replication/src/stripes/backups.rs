//! Keeps surplus parts that a rolling backup may need.
//!
//! An operator copies the data directories one at a time, each after `ok-to-stop` and during a restart.
//! A node that is not copied yet must not drop a part in favour of nodes that were copied without
//! theirs. It cannot tell a copy from another restart, so it assumes that each node which has restarted
//! since the first `ok-to-stop` was copied. Its own restart may have been without a copy too, so it learns
//! that time from its peers. Only a restart of the whole cluster forgets it.

use crate::Replication;
use crate::messages::declare_rpcs;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{MemberRole, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The longest time from the first copy of a backup to its last.
const MAX_BACKUP_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
/// Surplus parts are dropped once the free space is less than the stored bytes over this.
const HEADROOM_DIVISOR: u64 = 4;
/// A node that starts asks this many of the next members.
const ASKED_PEER_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

declare_rpcs! {
    245: GetTimeSinceRestart => Duration,
    246: GetBackupDuration => Option<Duration>,
}

/// The reply is the greatest duration if the node has started with an empty disk.
#[derive(Serialize, Deserialize)]
struct GetTimeSinceRestart;

/// Asks for the time since the first `ok-to-stop`.
#[derive(Serialize, Deserialize)]
struct GetBackupDuration;

pub struct RestartTimes {
    started_at: Instant,
    first_stop_check_at: OnceLock<Instant>,
    /// When a peer first answered, and the longest time since a check that any reported.
    peer_report: OnceLock<(Instant, Option<Duration>)>,
}

impl Default for RestartTimes {
    fn default() -> Self {
        let (first_stop_check_at, peer_report) = Default::default();
        Self { started_at: Instant::now(), first_stop_check_at, peer_report }
    }
}

impl RestartTimes {
    fn find_backup_duration(&self) -> Option<Duration> {
        let reported = self.peer_report.get().and_then(|(at, age)| Some(at.elapsed() + (*age)?));
        let duration = self.first_stop_check_at.get().map(Instant::elapsed).max(reported)?;
        Some(duration.min(MAX_BACKUP_DURATION))
    }
}

pub fn start_tasks(state: &Arc<State>) {
    state.serve(|state, _, GetTimeSinceRestart| async move {
        Some(match state.object_table.table.is_new() {
            true => Duration::MAX,
            false => state.stripes.restart_times.started_at.elapsed(),
        })
    });
    state.serve(|state, _, GetBackupDuration| async move {
        Some(state.stripes.restart_times.find_backup_duration())
    });
    // An empty disk has nothing from before a copy.
    match state.object_table.table.is_new() {
        true => _ = state.stripes.restart_times.peer_report.set((Instant::now(), None)),
        false => state.tasks.spawn(learn_backup_duration(state.clone())),
    }
}

async fn learn_backup_duration(state: Arc<State>) {
    loop {
        let view = state.get_view();
        let up_members = view.members().iter().filter(|member| member.is_up);
        let mut peers = Vec::from_iter(up_members.map(|member| member.index));
        peers.retain(|node| *node != state.local_index);
        peers.sort_by_key(|node| node.wrapping_sub(state.local_index));
        peers.truncate(ASKED_PEER_COUNT);
        let calls = peers.iter().map(|node| state.call(*node, GetBackupDuration, 0));
        let duration = join_all(calls).await.into_iter().flatten().max();
        if duration.is_some() || view.members().len() == 1 {
            let report = (Instant::now(), duration.flatten());
            state.stripes.restart_times.peer_report.get_or_init(|| report);
            return;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

impl Replication {
    /// An operator has asked whether a node can be stopped.
    pub fn record_stop_check(&self) {
        self.state.stripes.restart_times.first_stop_check_at.get_or_init(Instant::now);
    }
}

impl State {
    /// Whether fewer than `required_count` of `holders` are known not to have been copied before this node.
    pub(super) async fn may_backup_need_parts(
        &self,
        holders: &[NodeIndex],
        required_count: usize,
    ) -> bool {
        let times = &self.stripes.restart_times;
        while times.peer_report.get().is_none() {
            sleep(RETRY_INTERVAL).await;
        }
        let Some(backup_duration) = times.find_backup_duration() else { return false };
        let role = self.get_view().find_member(self.local_index).map(|member| member.role);
        let headroom_bytes = self.store.get_usage().durable_bytes / HEADROOM_DIVISOR;
        if role != Some(MemberRole::Voter) || !self.store.has_space_for(headroom_bytes) {
            return false;
        }
        let calls = holders.iter().map(|node| self.call(*node, GetTimeSinceRestart, 0));
        let durations = join_all(calls).await.into_iter().flatten();
        durations.filter(|duration| *duration > backup_duration).count() < required_count
    }
}
