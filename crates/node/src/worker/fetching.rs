//! Performs the queue's fetches, and finds out which of a step's inputs are lost.
//!
//! A large blob is fetched ahead of its step only if that will probably read all of it. Even then the
//! step starts as soon as a slot would be idle, and reads the blob as it arrives.

use super::remote_reads::MIN_WIDE_INPUT_COUNT;
use super::{Fetch, State, Task, Worker};
use crate::services::Hold;
use futures::future::join_all;
use hashfold_model::{Handle, Hash, Kind, Location};
use hashfold_replication::TransferMeter;
use tokio::time::Instant;

/// Inputs of up to this size are fetched together. A larger one must not delay them.
const BATCHED_FETCH_LIMIT_BYTES: u64 = 1 << 20;
const FETCH_BATCH_BYTES: u64 = 2 << 20;
/// A blob of up to this size arrives in about the time of one read of it, so it is always fetched whole.
const MAX_UNSTREAMED_BYTES: u64 = 4 << 20;

fn is_streamable(handle: &Handle) -> bool {
    handle.kind == Kind::Blob && handle.size > MAX_UNSTREAMED_BYTES
}

impl State {
    /// Lets steps start before their inputs have arrived, while a slot has nothing else to execute.
    pub(super) fn stream_inputs_if_idle(&mut self, spare_thread_count: u32) {
        if self.queue.has_streamable_fetches()
            && self.count_free_slots() > 0
            && self.executions.blocked_count() < spare_thread_count
        {
            self.queue.stream_until_runnable();
        }
    }
}

impl Worker {
    pub(super) fn start_fetches(&self, fetches: Vec<Fetch>) {
        let (mut batch, mut batch_bytes): (Vec<Fetch>, u64) = (Vec::new(), 0);
        for fetch in fetches {
            let size = fetch.location.handle.size;
            if size > MAX_UNSTREAMED_BYTES && !fetch.is_module {
                self.tasks.spawn(self.clone().fetch_large_input(fetch));
                continue;
            } else if fetch.is_module || size > BATCHED_FETCH_LIMIT_BYTES {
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
        self.finish_fetches(&fetches, results, start_time);
    }

    async fn fetch_large_input(self, fetch: Fetch) {
        let (start_time, Fetch { attachment: run, location, .. }) = (Instant::now(), &fetch);
        let is_tree = location.handle.kind == Kind::Tree;
        let objects = match is_tree {
            true => self.replication.list_closure(location.clone(), &run.meter).await,
            false => vec![location.clone()],
        };
        let pin_object = |object: &Location| Hold::from(self.store.pin(object.handle.hash));
        let pins = objects.iter().map(pin_object);
        let hold = if is_tree { pins.collect() } else { pin_object(location) };
        let (mut blobs, others): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|object| is_streamable(&object.handle));
        let mut results = self.replication.fetch_objects(others, &run.meter).await;
        blobs.retain(|blob| self.store.find_handle(&blob.handle.hash).is_none());
        if !blobs.is_empty() && results.iter().all(Result::is_ok) {
            let site = if is_tree { fetch.site.without_argument() } else { fetch.site };
            // An intermediate was computed for its reader. Of a stored file, that may need one variable.
            let is_read_whole =
                run.job.read_history.is_read_whole(site).unwrap_or(!fetch.is_stored);
            if fetch.is_shared || !is_read_whole {
                return self.update_worker(|state| state.queue.skip_fetch(&fetch, hold));
            }
            // A simulated execution cannot block, and would be replayed for each chunk.
            if !self.tasks.is_simulated() {
                self.update_worker(|state| state.queue.allow_streaming(&fetch));
            }
            results = self.replication.fetch_objects(blobs, &run.meter).await;
        }
        let result = results.into_iter().collect::<Result<(), _>>();
        let result = result.map(|()| hold).map_err(|missing| missing.0);
        self.finish_fetches(&[fetch], vec![result], start_time);
    }

    fn finish_fetches(&self, fetches: &[Fetch], results: Vec<Result<Hold, Hash>>, start: Instant) {
        let duration_us = start.elapsed().as_micros() as u64;
        for (fetch, hold) in fetches.iter().zip(&results) {
            let Fetch { is_module, is_shared, location: Location { handle, holders }, .. } = fetch;
            tracing::trace!(target: "fetch", size_bytes = handle.size, duration_us, is_module, is_shared, ?holders);
            // The only holder of a striped blob has to fetch it.
            let is_home = fetch.location.holders[..] == [self.index];
            // The first argument is the module.
            let is_wide = fetch.site.count_arguments() > MIN_WIDE_INPUT_COUNT;
            let is_kept = fetch.is_stored && is_streamable(handle) && !is_wide;
            if let (Ok(hold), false) = (hold, *is_module || *is_shared || is_home || is_kept) {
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
                let objects = self.replication.list_closure(tree, meter).await;
                objects
                    .iter()
                    .map(|object| Hold::from(self.store.pin(object.handle.hash)))
                    .collect()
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
