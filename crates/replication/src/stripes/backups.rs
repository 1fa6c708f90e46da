//! Keeps surplus parts that a rolling backup may need.
//!
//! An operator copies the data directories one at a time, each after `ok-to-stop` and during a restart.
//! A node that is not copied yet must not drop a part in favour of nodes that were copied without
//! theirs. It cannot tell a copy from another restart, so it assumes that each node which has restarted
//! since its own first `ok-to-stop` was copied. Its own restart ends that.

use crate::Replication;
use crate::messages::declare_rpcs;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{MemberRole, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::Instant;

/// The longest time from the first copy of a backup to its last.
const MAX_BACKUP_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
/// Surplus parts are dropped once the free space is less than the stored bytes over this.
const HEADROOM_DIVISOR: u64 = 4;

declare_rpcs! {
    245: GetTimeSinceRestart => Duration,
}

/// The reply is the greatest duration if the node has started with an empty disk.
#[derive(Serialize, Deserialize)]
struct GetTimeSinceRestart;

pub struct RestartTimes {
    started_at: Instant,
    first_stop_check_at: OnceLock<Instant>,
}

impl Default for RestartTimes {
    fn default() -> Self {
        Self { started_at: Instant::now(), first_stop_check_at: OnceLock::new() }
    }
}

pub fn register_handlers(state: &Arc<State>) {
    state.serve(|state, _, GetTimeSinceRestart| async move {
        Some(match state.object_table.table.is_new() {
            true => Duration::MAX,
            false => state.stripes.restart_times.started_at.elapsed(),
        })
    });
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
        let Some(checked_at) = self.stripes.restart_times.first_stop_check_at.get() else {
            return false;
        };
        let role = self.get_view().find_member(self.local_index).map(|member| member.role);
        let headroom_bytes = self.store.get_usage().durable_bytes / HEADROOM_DIVISOR;
        if role != Some(MemberRole::Voter) || !self.store.has_space_for(headroom_bytes) {
            return false;
        }
        let calls = holders.iter().map(|node| self.call(*node, GetTimeSinceRestart, 0));
        let durations = join_all(calls).await.into_iter().flatten();
        let backup_duration = checked_at.elapsed().min(MAX_BACKUP_DURATION);
        durations.filter(|duration| *duration > backup_duration).count() < required_count
    }
}
