//! Removes the local copies of objects whose grants are all revoked.
//!
//! Another upload of the same bytes may run at any time. A holder marks its copy, waits, reads the
//! record, and removes the copy unless it has confirmed it since the mark. A writer confirms the
//! copies, writes its grant, and confirms them again unless the holders' wait must have covered
//! that. So the holder sees the grant, or the writer sees that the copy is gone.

use super::ObjectRecord;
use crate::state::{State, log_storage_error};
use hashfold_model::{Hash, Map};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::sync::Mutex;

/// No holder reads an object's record for this long after it has confirmed its copy.
pub const CONFIRMATION_LEASE: Duration = Duration::from_secs(1);
/// Allows for clocks that run at different rates.
const COLLECTION_DELAY: Duration = CONFIRMATION_LEASE.saturating_mul(2);

#[derive(Default)]
pub struct Collector {
    /// The pass that last marked each copy. Locked while copies are removed.
    marks: Mutex<Map<Hash, u64>>,
    pass_count: AtomicU64,
}

impl Collector {
    /// Call this before confirming copies.
    pub async fn cancel_marks(&self, hashes: impl Iterator<Item = Hash>) {
        let mut marks = self.marks.lock().await;
        if !marks.is_empty() {
            hashes.for_each(|hash| _ = marks.remove(&hash));
        }
    }
}

impl State {
    /// Returns whether each of `hashes` is now known to be granted, or has no local copy.
    pub async fn collect_objects(self: &Arc<Self>, mut hashes: Vec<Hash>) -> bool {
        hashes.retain(|hash| self.store.has_durable_data(hash));
        if hashes.is_empty() {
            return true;
        }
        // A task of its own, since a cancelled caller would unlock the marks during the removal.
        let state = self.clone();
        let pass = async move { state.run_collection(hashes).await };
        self.tasks.spawn_with_result(pass).await.unwrap_or(false)
    }

    async fn run_collection(self: &Arc<Self>, hashes: Vec<Hash>) -> bool {
        let pass = self.collector.pass_count.fetch_add(1, Relaxed);
        let mut marks = self.collector.marks.lock().await;
        hashes.iter().for_each(|hash| _ = marks.entry(*hash).or_insert(pass));
        drop(marks);
        tokio::time::sleep(COLLECTION_DELAY).await;
        // Revoked grants prove nothing while silent nodes, or unknown members, may have a newer one.
        let results = self.search_records::<ObjectRecord>(&hashes, |_| false).await;

        let mut marks = self.collector.marks.lock().await;
        let (mut revoked_hashes, mut is_complete) = (Vec::new(), true);
        for (hash, (record, status)) in hashes.into_iter().zip(results) {
            let is_marked = marks.get(&hash) == Some(&pass);
            if is_marked {
                marks.remove(&hash);
            }
            match record.map(|record| self.is_revoked(hash, &record)) {
                Some(false) => {}
                _ if status.is_err() || !is_marked => is_complete = false,
                Some(true) => revoked_hashes.push(hash),
                None => {}
            }
        }
        // After the tombstones were read, since a pause begins before another log's are visible.
        if self.options.tombstones.as_ref().is_some_and(|log| log.is_collection_paused()) {
            return is_complete && revoked_hashes.is_empty();
        }
        let removed =
            self.run_blocking(move |state| state.store.remove_objects(&revoked_hashes)).await;
        log_storage_error(removed).is_some() && is_complete
    }
}
