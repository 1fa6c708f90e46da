//! Performs the queue's fetches, and finds out which of a step's inputs are lost.

use super::{Fetch, Task, Worker};
use crate::services::Hold;
use futures::future::join_all;
use hashfold_model::{Hash, Kind, Location};
use hashfold_replication::TransferMeter;
use tokio::time::Instant;

/// Inputs of up to this size are fetched together. A larger one must not delay them.
const BATCHED_FETCH_LIMIT_BYTES: u64 = 1 << 20;
const FETCH_BATCH_BYTES: u64 = 2 << 20;

impl Worker {
    pub(super) fn start_fetches(&self, fetches: Vec<Fetch>) {
        let (mut batch, mut batch_bytes): (Vec<Fetch>, u64) = (Vec::new(), 0);
        for fetch in fetches {
            let size = fetch.location.handle.size;
            if fetch.is_module || size > BATCHED_FETCH_LIMIT_BYTES {
                self.tasks.spawn(self.clone().fetch_inputs(vec![fetch]));
                continue;
            }
            if batch.first().is_some_and(|f| f.run != fetch.run || batch_bytes > FETCH_BATCH_BYTES)
            {
                self.tasks.spawn(self.clone().fetch_inputs(std::mem::take(&mut batch)));
                batch_bytes = 0;
            }
            batch_bytes += size;
            batch.push(fetch);
        }
        if !batch.is_empty() {
            self.tasks.spawn(self.clone().fetch_inputs(batch));
        }
    }

    /// All of `fetches` belong to one run, and a module is alone.
    async fn fetch_inputs(self, fetches: Vec<Fetch>) {
        let Fetch { attachment: run, is_module, location, .. } = &fetches[0];
        let start_time = Instant::now();
        let results = if *is_module {
            vec![self.load_module(run.context.tenant, location, &run.meter).await]
        } else {
            let locations = fetches.iter().map(|fetch| fetch.location.clone()).collect();
            self.fetch_and_hold(locations, &run.meter).await
        };
        let duration_us = start_time.elapsed().as_micros() as u64;
        for (fetch, hold) in fetches.iter().zip(&results) {
            let Fetch { is_module, is_shared, location: Location { handle, holders }, .. } = fetch;
            tracing::trace!(target: "fetch", size_bytes = handle.size, duration_us, is_module, is_shared, ?holders);
            // Its holders keep what is worth caching. The only holder of a striped blob has to fetch it.
            let is_home = fetch.location.holders[..] == [self.index];
            if let (Ok(hold), false) = (hold, fetch.is_module || fetch.is_shared || is_home) {
                hold.allow_discarding();
            }
        }
        self.update_worker(|state| {
            for (fetch, result) in fetches.iter().zip(results) {
                state.queue.handle_fetch(fetch, result);
            }
        });
    }

    /// Brings values here with all that they reach. An error names one missing object.
    pub(super) async fn fetch_and_hold(
        &self,
        values: Vec<Location>,
        meter: &TransferMeter,
    ) -> Vec<Result<Hold, Hash>> {
        let hold_closure = |value: &Location| {
            let (pin, tree) = (self.store.pin(value.handle.hash), value.clone());
            async move {
                if tree.handle.kind != Kind::Tree {
                    return pin.into();
                }
                let hashes = self.replication.list_closure(tree, meter).await;
                hashes.into_iter().map(|hash| Hold::from(self.store.pin(hash))).collect()
            }
        };
        let holds: Vec<Hold> = join_all(values.iter().map(hold_closure)).await;
        let results = self.replication.fetch_closures(values, meter).await;
        let combine = |(result, hold): (Result<(), hashfold_replication::Missing>, Hold)| {
            result.map(|()| hold).map_err(|missing| missing.0)
        };
        results.into_iter().zip(holds).map(combine).collect()
    }

    /// A wide step would otherwise find its lost inputs one attempt at a time.
    pub(super) async fn diagnose_loss(self, task: Task, object: Hash) {
        tracing::trace!(target: "mechanism", "loss");
        let blobs = task.values.iter().filter_map(|value| value.get_handle());
        let mut hashes: Vec<Hash> = (blobs.filter(|handle| handle.kind == Kind::Blob))
            .map(|handle| handle.hash)
            .filter(|hash| *hash != object && self.store.find_handle(hash).is_none())
            .collect();
        hashes.sort_unstable();
        hashes.dedup();
        let missing = self.replication.find_missing_objects(hashes).await.into_iter().collect();
        self.update_worker(|state| {
            state.queue.report_missing_objects(task.step_id, object, missing)
        });
    }
}
