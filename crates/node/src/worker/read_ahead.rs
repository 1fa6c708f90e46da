//! Loads the small arguments of a wide step ahead of an execution that reads them in order.
//!
//! Other threads read, receive and verify them while the procedure computes, and none is cached
//! (journal/performance.md). An argument that is not loaded here is read as usual.

use super::{Task, Worker};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use hashfold_model::{Handle, Hash, Kind, Location, Map, Operation, Value};
use hashfold_store::CHUNK_BYTES;
use std::collections::VecDeque;

/// Below this total, handing reads to other threads costs more than it gains.
const MIN_ARGUMENT_BYTES: u64 = 16 << 20;
const BATCH_BYTES: u64 = 1 << 20;
const MAX_BATCH_COUNT: usize = 16;

pub(super) type PendingBatch = BoxFuture<'static, Vec<(Handle, Option<Bytes>)>>;

#[derive(Default)]
pub(super) struct ArgumentReadAhead {
    /// The small blobs in reading order, each with its index among the task's values.
    blobs: Vec<(usize, Handle)>,
    positions: Map<Hash, usize>,
    /// Positions in `blobs`: where the current sequential run began, the next blob that it reads,
    /// and the next to request.
    run_start: usize,
    next_read: usize,
    next_request: usize,
    pending: VecDeque<PendingBatch>,
    /// The arguments after `current` in its batch.
    loaded: VecDeque<(Handle, Option<Bytes>)>,
    current: Option<(Handle, Option<Bytes>)>,
}

/// Arguments are sorted by path, but a procedure reads `/in/2` before `/in/10`.
pub(super) fn compute_reading_key(path: &str) -> (&str, usize, &str) {
    let stem = path.trim_end_matches(|character: char| character.is_ascii_digit());
    (stem, path.len(), path)
}

/// The readable blobs that an application mounts, each with its sort key and its index in `values`.
fn iterate_blobs<'a>(
    operation: &'a Operation,
    values: &'a [Value],
) -> impl Iterator<Item = (impl Ord + Copy + 'a, usize, Handle)> + Clone {
    let paths = match operation {
        Operation::Apply(application) => &application.paths[..],
        _ => &[],
    };
    // The first value is the module.
    values.iter().enumerate().skip(1).zip(paths).filter_map(|((index, value), path)| match value {
        Value::Object(handle) if handle.kind == Kind::Blob && handle.size > 0 => {
            Some((compute_reading_key(path), index, *handle))
        }
        _ => None,
    })
}

/// The `count` arguments that a procedure probably reads after `blob`.
pub(super) fn list_next_blobs(
    operation: &Operation,
    values: &[Value],
    blob: &Handle,
    count: usize,
) -> Vec<Handle> {
    let blobs = iterate_blobs(operation, values);
    let Some((key, ..)) = blobs.clone().find(|(_, _, handle)| handle == blob) else {
        return Vec::new();
    };
    select_first_blobs(blobs.filter(|entry| entry.0 > key).map(|entry| (entry.0, entry.2)), count)
}

/// The `count` blobs with the lowest keys, in their order.
pub(super) fn select_first_blobs(
    blobs: impl Iterator<Item = (impl Ord, Handle)>,
    count: usize,
) -> Vec<Handle> {
    let mut blobs = Vec::from_iter(blobs);
    if blobs.len() > count {
        blobs.select_nth_unstable(count);
        blobs.truncate(count);
    }
    blobs.sort_unstable();
    blobs.into_iter().map(|(_, handle)| handle).collect()
}

impl ArgumentReadAhead {
    /// Returns `None` for a step with few bytes of small arguments.
    pub fn new(task: &Task) -> Option<Self> {
        if task.values.len() as u64 * CHUNK_BYTES < MIN_ARGUMENT_BYTES {
            return None;
        }
        let blobs = iterate_blobs(&task.operation, &task.values);
        let blobs = blobs.filter(|(_, _, handle)| handle.size <= CHUNK_BYTES);
        if blobs.clone().map(|(_, _, handle)| handle.size).sum::<u64>() < MIN_ARGUMENT_BYTES {
            return None;
        }
        let mut blobs: Vec<_> = blobs.collect();
        blobs.sort_unstable_by_key(|(key, ..)| *key);
        let blobs: Vec<_> = blobs.into_iter().map(|(_, index, handle)| (index, handle)).collect();
        let positions = blobs.iter().zip(0..).map(|((_, handle), i)| (handle.hash, i)).collect();
        Some(Self { blobs, positions, ..Self::default() })
    }

    /// The whole of `blob`, if it is the argument that the execution reached last.
    pub fn find_bytes(&self, blob: &Handle) -> Option<&Bytes> {
        self.current.as_ref().filter(|(handle, _)| handle == blob)?.1.as_ref()
    }

    /// Notes a read at the start of `blob`, and returns whether it continues the sequential run.
    /// Any other argument begins a new run.
    pub fn record_read(&mut self, blob: &Handle) -> bool {
        if self.blobs.get(self.next_read).is_some_and(|(_, handle)| handle == blob) {
            return true;
        }
        if let Some(position) = self.positions.get(&blob.hash)
            && self.find_bytes(blob).is_none()
        {
            [self.run_start, self.next_read, self.next_request] = [position + 1; 3];
            self.pending.clear();
            self.loaded.clear();
        }
        false
    }

    /// Requests further batches, and returns the one with the next argument unless it is loaded.
    pub fn take_next_batch(&mut self, worker: &Worker, task: &Task) -> Option<PendingBatch> {
        if !self.loaded.is_empty() {
            return None;
        }
        // Growing with the reads bounds the waste if the execution stops reading in order.
        let batch_count = MAX_BATCH_COUNT.min(1 + self.next_read - self.run_start);
        while self.pending.len() < batch_count && self.next_request < self.blobs.len() {
            self.request_batch(worker, task);
        }
        self.pending.pop_front()
    }

    /// Makes the next argument current. `batch` is the result of [`Self::take_next_batch`].
    pub fn advance_argument(&mut self, batch: Vec<(Handle, Option<Bytes>)>) {
        self.loaded.extend(batch);
        self.current = self.loaded.pop_front();
        self.next_read += 1;
    }

    fn request_batch(&mut self, worker: &Worker, task: &Task) {
        let (mut blobs, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some(&(index, handle)) = self.blobs.get(self.next_request)
        {
            blobs.push(Location { handle, holders: task.holders[index].clone() });
            size_bytes += handle.size;
            self.next_request += 1;
        }
        let (replication, meter) = (worker.replication.clone(), task.run.meter.clone());
        let loading = worker.tasks.spawn_with_result(async move {
            let contents = replication.read_small_blobs(&blobs, &meter).await;
            blobs.iter().map(|blob| blob.handle).zip(contents).collect()
        });
        self.pending.push_back(loading.map(Option::unwrap_or_default).boxed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbered_paths_are_read_in_numeric_order() {
        let mut paths = ["/in/10", "/in/1", "/reference", "/in/9", "/in/b.nc", "/in/aa.nc"];
        paths.sort_by_key(|path| compute_reading_key(path));
        assert_eq!(paths, ["/in/1", "/in/9", "/in/10", "/in/aa.nc", "/in/b.nc", "/reference"]);
    }
}
