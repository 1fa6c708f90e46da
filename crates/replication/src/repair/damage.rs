//! Replaces the records that a damaged table has lost.
//!
//! Until then, this node's lack of a record proves nothing. The table's own marker says so, across
//! restarts, and is cleared only when the neighbours have completed their comparisons. The control
//! log counts the damage as a lost disk, since the other two holders of a record may be lost too.

use super::scrub::{list_neighbours, request_repair};
use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, TABLES};
use crate::state::{State, log_storage_error};
use futures::future::join_all;
use hashfold_model::{Member, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, atomic::Ordering::SeqCst};
use tokio::time::{sleep, timeout};

#[derive(Serialize, Deserialize)]
struct GetRepairStatus {
    view_version: u64,
}

#[derive(Serialize, Deserialize)]
struct RepairStatus {
    /// The node may have records that it has yet to send to the caller.
    is_pending: bool,
    /// The node may have lost records itself.
    is_incomplete: bool,
}

impl Rpc for GetRepairStatus {
    const METHOD: u16 = 239;
    const LANE: Lane = Lane::Small;
    type Reply = Option<RepairStatus>;
}

pub fn start_tasks(state: &Arc<State>) {
    state.serve(handle_status_request);
    for table_index in 0..TABLES.len() {
        state.tasks.spawn(replace_damaged_records(state.clone(), table_index));
    }
}

impl State {
    pub(super) fn has_unlogged_damage(&self) -> bool {
        let mut tables = TABLES.into_iter().zip(&self.repair.is_damage_logged);
        tables.any(|(id, is_logged)| {
            !is_logged.load(SeqCst) && self.get_table(id).table.has_lost_data()
        })
    }
}

async fn log_damage(state: &State) {
    let Some(log) = &state.options.damage_log else { return };
    while !log.record_damage().await {
        sleep(MIN_RETRY_DELAY).await;
    }
}

async fn handle_status_request(
    state: Arc<State>,
    sender: NodeIndex,
    request: GetRepairStatus,
) -> Option<RepairStatus> {
    let is_view_outdated = state.repair.get_watched_view_version() < request.view_version;
    let changes = state.repair.changes.lock();
    Some(RepairStatus {
        // A restarted node has forgotten the request, and compares everything instead.
        is_pending: is_view_outdated
            || changes.contains(sender)
            || changes.contains(state.local_index),
        is_incomplete: state.has_damaged_table()
            || state.get_view().stability().iterate_lost_nodes().any(|n| n == state.local_index),
    })
}

async fn replace_damaged_records(state: Arc<State>, table_index: usize) {
    let table = &state.get_table(TABLES[table_index]).table;
    let is_logged = &state.repair.is_damage_logged[table_index];
    let mut data_loss = table.subscribe_data_loss();
    while data_loss.wait_for(|has_lost_data| *has_lost_data).await.is_ok() {
        log_damage(&state).await;
        is_logged.store(true, SeqCst);
        request_repair(&state, true).await;
        tokio::select! {
            biased;
            // Further damage needs another request.
            _ = data_loss.changed() => {}
            () = wait_until_refilled(&state) => {
                log_storage_error(table.clear_data_loss().await);
            }
        }
        is_logged.store(false, SeqCst);
        sleep(MAX_RETRY_DELAY / 4).await;
    }
}

async fn wait_until_refilled(state: &Arc<State>) {
    let (mut views, mut delay) = (state.view.clone(), MIN_RETRY_DELAY);
    loop {
        views.mark_unchanged();
        sleep(MIN_RETRY_DELAY).await;
        if is_refilled(state).await {
            return;
        }
        delay = match timeout(delay, views.changed()).await {
            Ok(_) => MIN_RETRY_DELAY,
            Err(_) => (10 * MAX_RETRY_DELAY).min(2 * delay),
        };
    }
}

/// Whether no record that this node has lost can be only on nodes that are silent.
async fn is_refilled(state: &Arc<State>) -> bool {
    let (view, local_index) = (state.get_view(), state.local_index);
    if !view.find_member(local_index).is_some_and(Member::can_hold_replicas) {
        return false;
    }
    let listed_view = view.clone();
    let mut nodes =
        state.tasks.run_blocking(move || list_neighbours(&listed_view, local_index)).await;
    // A stable member that is down has no record that three others lack.
    nodes.retain(|node| view.is_up(*node) || !view.is_stable(*node));
    let query_node = async |node: NodeIndex| {
        view.is_up(node).then_some(())?;
        state.call(node, GetRepairStatus { view_version: view.version() }, 0).await
    };
    let replies = join_all(nodes.into_iter().map(query_node)).await;
    let silent_count = replies.iter().filter(|reply| reply.is_none()).count();
    let incomplete_count = replies.iter().flatten().filter(|status| status.is_incomplete).count();
    // Each record had two other replicas.
    replies.iter().flatten().all(|status| !status.is_pending)
        && (silent_count == 0 || silent_count + incomplete_count < 2)
}
