//! Keeps a draining node from acknowledging a write while the control log may mark it as drained.

use crate::Replication;
use crate::state::State;
use futures::future::BoxFuture;
use hashfold_model::MemberRole;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fmt, sync::Arc, time::Duration};
use tokio::time::timeout;

/// After this long the node refuses, and the writer tries another.
const CLEARING_TIMEOUT: Duration = Duration::from_secs(5);

/// The control log's statement that nothing depends on this node's disk.
pub trait DrainMark: fmt::Debug + Send + Sync {
    fn is_set(&self) -> bool;

    /// Resolves to true once the mark, and any that was proposed before the call, is void.
    fn clear(&self) -> BoxFuture<'_, bool>;
}

#[derive(Default)]
pub struct WriteGate {
    status: Mutex<GateStatus>,
    /// Lets concurrent writes share one proposal.
    clearing_turn: tokio::sync::Mutex<()>,
    /// Changes only while `status` is locked.
    has_only_retired_parts: AtomicBool,
}

#[derive(Default)]
struct GateStatus {
    /// No mark has been proposed since the last clearing. An earlier process may have proposed one.
    is_cleared: bool,
    write_count: usize,
    finished_write_count: u64,
}

/// Counts as a write in progress.
pub struct WriteGuard<'a>(&'a WriteGate);

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        let mut status = self.0.status.lock();
        status.write_count -= 1;
        status.finished_write_count += 1;
        self.0.has_only_retired_parts.store(false, SeqCst);
    }
}

impl State {
    /// Whether this node has no record to hand off, and no replica or shard that is not retired.
    pub fn is_empty(&self) -> bool {
        let tables = [&self.step_table, &self.object_table];
        tables.iter().all(|table| table.populated_ranges.lock().is_empty())
            && (self.store.get_usage().durable_count == 0
                || self.write_gate.has_only_retired_parts.load(SeqCst))
    }

    /// Lets [`Self::is_empty`] disregard the store until the next write, if all its parts are retired.
    pub async fn update_retirement_status(self: &Arc<Self>) {
        let gate = &self.write_gate;
        let finished_write_count = gate.status.lock().finished_write_count;
        if !gate.has_only_retired_parts.load(SeqCst) && self.are_all_parts_retired().await {
            let status = gate.status.lock();
            let is_current = status.finished_write_count == finished_write_count;
            gate.has_only_retired_parts.store(is_current, SeqCst);
        }
    }

    /// Returns `None` if this node must not count as a replica (I5).
    pub async fn begin_write(&self) -> Option<WriteGuard<'_>> {
        let gate = &self.write_gate;
        gate.status.lock().write_count += 1;
        let guard = WriteGuard(gate);
        let role = self.view.borrow().find_member(self.local_index)?.role;
        let mark = match (role, &self.options.drain_mark) {
            (MemberRole::Learner, _) => return None,
            (MemberRole::Draining, Some(mark)) => mark,
            _ => return Some(guard),
        };
        let clearing = async {
            let _turn = gate.clearing_turn.lock().await;
            let was_cleared = gate.status.lock().is_cleared && !mark.is_set();
            let is_cleared = was_cleared || mark.clear().await;
            gate.status.lock().is_cleared = is_cleared;
            is_cleared
        };
        timeout(CLEARING_TIMEOUT, clearing).await.ok()?.then_some(guard)
    }
}

impl Replication {
    /// Returns whether this node has no data and no write in progress. If so, it clears its
    /// [`DrainMark`] before its next write.
    pub fn close_if_empty(&self) -> bool {
        let mut status = self.state.write_gate.status.lock();
        let is_empty = status.write_count == 0 && self.state.is_empty();
        status.is_cleared &= !is_empty;
        is_empty
    }
}
