//! Insertion, promotion and removal of objects.

use super::chunks::is_large_blob;
use super::read::verify_chunks;
use super::segments::Change;
use super::{ChunkHashes, ENTRY_OVERHEAD_BYTES, MemoryValue, ObjectStore, Retention, Shared};
use crate::Result;
use crate::disk::run_commit;
use hashfold_model::{Hash, Map, Object, Position};
use std::collections::hash_map::Entry;
use std::mem;
use std::time::Duration;
use tokio::{sync::oneshot, time::Instant};

const FAILURE_RETENTION: Duration = Duration::from_secs(2);
/// Bounds the memory that promoting many small objects uses.
const PROMOTION_BATCH_BYTES: usize = 16 << 20;

pub struct CommitRequest {
    objects: Vec<(Object, Position)>,
    reply: oneshot::Sender<Result<()>>,
}

#[derive(Default)]
pub struct WriteBehindQueue {
    pub objects: Map<Hash, Object>,
    pub weight: u64,
}

impl WriteBehindQueue {
    fn remove_object(&mut self, hash: &Hash) {
        self.weight -= self.objects.remove(hash).as_ref().map_or(0, get_weight);
    }
}

fn get_weight(object: &Object) -> u64 {
    object.bytes().len() as u64 + ENTRY_OVERHEAD_BYTES
}

impl ObjectStore {
    /// Blocks only if the write-behind queue is full. If the disk is full, an object that is not
    /// pinned is kept only in the memory cache.
    pub fn insert_cached(&self, object: Object) {
        let mut queue = self.shared.write_behind_queue.write();
        let (was_empty, weight) = (queue.objects.is_empty(), get_weight(&object));
        let Entry::Vacant(entry) = queue.objects.entry(object.handle().hash) else { return };
        entry.insert(object);
        queue.weight += weight;
        let is_full = queue.weight > self.shared.options.memory_cache_bytes / 4;
        drop(queue);
        if was_empty {
            self.shared.write_behind_trigger.notify_one();
        }
        if is_full && self.is_cache_failing() {
            // Each attempt writes the whole queue, so only the background task retries.
            let _write_behind = self.shared.write_behind_lock.lock();
            self.shared.dequeue_objects(self.shared.list_queued_objects(), false);
        } else if is_full && let Err(error) = self.shared.write_queued_objects() {
            tracing::debug!(%error, "cached objects were not written to disk");
        }
    }

    /// Whether the disk has just refused cached objects, so that new ones may be dropped too.
    pub fn is_cache_failing(&self) -> bool {
        let failed_at = *self.shared.write_behind_failed_at.lock();
        failed_at.is_some_and(|time| time.elapsed() < FAILURE_RETENTION)
    }

    /// Returns once the objects are synced. Concurrent calls share one sync for their small
    /// objects. A durable copy that has the same position is not written again.
    pub async fn insert_durable(&self, mut objects: Vec<(Object, Position)>) -> Result<()> {
        let shared = &self.shared;
        objects.retain(|(object, position)| !shared.has_replica(&object.handle().hash, *position));
        let is_large = |(object, _): &mut (Object, Position)| is_large_blob(&object.handle());
        let large_blobs: Vec<_> = objects.extract_if(.., is_large).collect();
        for (blob, position) in large_blobs {
            let store = self.clone();
            let write = move || store.shared.write_large_blob(&blob, Retention::Durable(position));
            run_commit(&*shared.disk, &shared.tasks, write).await?;
        }
        if objects.is_empty() {
            return Ok(());
        }
        let (reply, mut receiver) = oneshot::channel();
        shared.commit_queue.lock().push(CommitRequest { objects, reply });
        let turn = tokio::select! {
            biased;
            result = &mut receiver => return result.expect("a commit answers its requests"),
            turn = shared.commit_turn.lock() => turn,
        };
        let store = self.clone();
        run_commit(&*shared.disk, &shared.tasks, move || store.shared.commit_requests()).await;
        drop(turn);
        receiver.await.expect("a commit answers its requests")
    }

    /// Makes stored objects durable after verifying them. Returns the hashes that are absent.
    pub async fn promote_objects(&self, mut objects: Vec<(Hash, Position)>) -> Result<Vec<Hash>> {
        objects.retain(|(hash, position)| !self.shared.has_replica(hash, *position));
        let (mut absent_hashes, mut batch, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        for (hash, position) in objects {
            let store = self.clone();
            let object = match self.shared.find_in_memory(&hash) {
                Some(object) if !is_large_blob(&object.handle()) => Some(object),
                _ if self.shared.blobs.find_info(&hash).is_some() => {
                    let promote =
                        move || store.shared.promote_blob(&hash, Retention::Durable(position));
                    if run_commit(&*self.shared.disk, &self.shared.tasks, promote).await? {
                        continue;
                    }
                    self.shared.find_in_memory(&hash)
                }
                _ => self.shared.tasks.run_blocking(move || store.read_object(&hash)).await?,
            };
            let Some(object) = object else {
                absent_hashes.push(hash);
                continue;
            };
            batch_bytes += object.bytes().len();
            batch.push((object, position));
            if batch_bytes >= PROMOTION_BATCH_BYTES {
                self.insert_durable(mem::take(&mut batch)).await?;
                batch_bytes = 0;
            }
        }
        self.insert_durable(batch).await.map(|()| absent_hashes)
    }

    /// Removes cached and durable copies. Segment space is reclaimed in the background.
    pub fn remove_objects(&self, hashes: &[Hash]) -> Result<()> {
        let shared = &self.shared;
        let _write_behind = shared.write_behind_lock.lock();
        for hash in hashes {
            self.find_handle(hash).inspect(|handle| shared.remove_from_memory(handle));
            shared.write_behind_queue.write().remove_object(hash);
            shared.blobs.remove_blob(hash, |_, _| true)?;
        }
        let create_change = |hash: &Hash| Change { hash: *hash, expected: None, new: None };
        let changes: Vec<_> = hashes.iter().map(create_change).collect();
        shared.request_maintenance();
        shared.durable_segments.apply_changes(&changes, None)?;
        shared.cache_segments.apply_changes(&changes, None).map(drop)
    }
}

impl Shared {
    fn has_replica(&self, hash: &Hash, position: Position) -> bool {
        self.find_replica(hash).is_some_and(|replica| replica.position == position)
    }

    fn commit_requests(&self) {
        let (mut objects, mut replies) = (Vec::new(), Vec::new());
        for request in mem::take(&mut *self.commit_queue.lock()) {
            let records = request.objects.into_iter();
            objects.extend(records.map(|(object, p)| (object, Retention::Durable(p), None)));
            replies.push(request.reply);
        }
        let result = self.retry_if_full(|| self.durable_segments.append_objects(&objects));
        replies.into_iter().for_each(|reply| _ = reply.send(result.clone()));
        self.request_maintenance();
    }

    fn write_large_blob(&self, blob: &Object, retention: Retention) -> Result<()> {
        let hashes = ChunkHashes::from_blob(blob.handle(), blob.bytes())?;
        self.retry_if_full(|| {
            let temporary = self.blobs.create_temporary_file()?;
            temporary.file.write_at(0, blob.bytes())?;
            self.blobs.install_file(&temporary, &hashes, retention)
        })
    }

    /// Returns false if the blob's file is absent or damaged.
    pub(super) fn promote_blob(&self, hash: &Hash, retention: Retention) -> Result<bool> {
        let is_promoted = self.use_blob(hash, |blob| {
            verify_chunks(blob)?.map(|()| self.blobs.promote_blob(blob, retention)).transpose()
        })?;
        Ok(is_promoted == Some(true))
    }

    /// Writes the write-behind queue to the disk, and moves it to the memory cache.
    pub(super) fn write_queued_objects(&self) -> Result<()> {
        let _write_behind = self.write_behind_lock.lock();
        let objects = self.list_queued_objects();
        let result = self.write_cached_objects(&objects);
        if result.is_err() {
            *self.write_behind_failed_at.lock() = Some(Instant::now());
        }
        self.dequeue_objects(objects, result.is_ok());
        if result.is_ok() && !self.write_behind_queue.read().objects.is_empty() {
            self.write_behind_trigger.notify_one();
        }
        self.request_maintenance();
        result.and_then(|()| self.evict_to(self.options.disk_cache_bytes))
    }

    fn list_queued_objects(&self) -> Vec<Object> {
        self.write_behind_queue.read().objects.values().cloned().collect()
    }

    /// Moves `objects` to the memory cache. A pinned one stays queued unless it `is_written`.
    fn dequeue_objects(&self, mut objects: Vec<Object>, is_written: bool) {
        if !is_written {
            let pin_counts = self.pin_counts.lock();
            objects.retain(|object| !pin_counts.contains_key(&object.handle().hash));
        }
        for group in objects.chunks(64) {
            for object in group {
                self.keep_in_memory(
                    (object.handle().hash, None),
                    MemoryValue::Object(object.clone()),
                );
            }
            let mut queue = self.write_behind_queue.write();
            group.iter().for_each(|object| queue.remove_object(&object.handle().hash));
        }
    }

    fn write_cached_objects(&self, objects: &[Object]) -> Result<()> {
        let mut small_objects = Vec::new();
        for object in objects {
            let hash = &object.handle().hash;
            if is_large_blob(&object.handle()) {
                if self.blobs.find_version(hash).is_none() {
                    self.write_large_blob(object, Retention::Cached)?;
                }
            } else if self.cache_segments.find_extent(hash)?.is_none()
                && self.durable_segments.find_extent(hash)?.is_none()
            {
                small_objects.push((object.clone(), Retention::Cached, None));
            }
        }
        self.retry_if_full(|| self.cache_segments.append_objects(&small_objects))
    }
}
