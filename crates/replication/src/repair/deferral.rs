//! Postpones the handoff of the copies that a node has received as a substitute during uploads.
//!
//! They are recorded and count as any other. Moving them at once would load the link that the uploads
//! have just avoided, and then compete with the job that reads them.

use super::RepairState;
use crate::state::State;
use crate::stripes::StripeStatus;
use hashfold_model::Hash;
use parking_lot::Mutex;
use std::{mem::take, sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// The time without uploads and jobs after which the handoff starts.
const IDLE_PERIOD: Duration = Duration::from_secs(20);
const MAX_DEFERRAL: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A change of the view hands off all misplaced copies, so this need not survive a restart.
#[derive(Default)]
pub struct DeferredHandoffs {
    last_upload_at: Mutex<Option<Instant>>,
    striped_hashes: Mutex<Vec<Hash>>,
    request: Notify,
}

impl RepairState {
    pub fn record_upload_activity(&self) {
        *self.deferred_handoffs.last_upload_at.lock() = Some(Instant::now());
    }

    fn has_recent_upload(&self) -> bool {
        let last_upload_at = *self.deferred_handoffs.last_upload_at.lock();
        last_upload_at.is_some_and(|time| time.elapsed() < IDLE_PERIOD)
    }

    /// Call it for a new replica of which this node is no holder.
    pub fn request_substitute_handoff(&self) {
        match self.has_recent_upload() {
            true => self.deferred_handoffs.request.notify_one(),
            false => self.request_object_handoff(),
        }
    }

    /// Call it for a new, recorded shard of which this node is no holder.
    pub fn request_shard_handoff(&self, hash: Hash) {
        self.deferred_handoffs.striped_hashes.lock().push(hash);
        self.deferred_handoffs.request.notify_one();
    }

    async fn wait_until_idle(&self) {
        let mut last_job_at = None;
        loop {
            if self.has_foreground_work() {
                last_job_at = Some(Instant::now());
            }
            if !self.has_recent_upload() && last_job_at.is_none_or(|t| t.elapsed() >= IDLE_PERIOD) {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

pub async fn run_deferred_handoffs(state: Arc<State>) {
    let repair = &state.repair;
    loop {
        repair.deferred_handoffs.request.notified().await;
        tokio::select! {
            biased;
            _ = timeout(MAX_DEFERRAL, repair.wait_until_idle()) => {}
            () = repair.operator_request.notified() => {}
        }
        for hash in take(&mut *repair.deferred_handoffs.striped_hashes.lock()) {
            state.stripes.queue.lock().insert_blob(hash, StripeStatus::Unchecked);
        }
        repair.request_object_handoff();
    }
}
