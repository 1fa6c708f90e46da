//! Insertion of durable objects, promotion and removal.

use super::chunks::is_large_blob;
use super::read::verify_chunks;
use super::segments::Change;
use super::{CHUNK_BYTES, ChunkHashes, ObjectStore, Retention, Shared};
use crate::disk::{ReserveAccess, run_commit};
use crate::{Error, Result};
use hashfold_model::{Hash, Object, Position};
use std::mem;
use tokio::sync::oneshot;

/// Bounds the memory that promoting many small objects uses.
const PROMOTION_BATCH_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub(super) enum WriteMode {
    Buffered,
    /// For a blob that stays in memory. A second copy in the page cache would cost more than the write.
    Direct,
}

pub struct CommitRequest {
    objects: Vec<(Object, Position)>,
    reply: oneshot::Sender<Result<()>>,
}

impl ObjectStore {
    /// Returns once the objects are synced. Concurrent calls share one sync for their small
    /// objects. An intact durable copy that has the same position is not written again.
    pub async fn insert_durable(&self, objects: Vec<(Object, Position)>) -> Result<()> {
        let shared = &self.shared;
        let mut objects = self.omit_intact_replicas(objects, |object| object.handle().hash).await?;
        let is_large = |(object, _): &mut (Object, Position)| is_large_blob(&object.handle());
        let large_blobs: Vec<_> = objects.extract_if(.., is_large).collect();
        for (blob, position) in large_blobs {
            let store = self.clone();
            let write = move || {
                store.shared.write_large_blob(
                    &blob,
                    Retention::Durable(position),
                    ReserveAccess::None,
                    WriteMode::Buffered,
                )
            };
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

    /// Like [`Self::insert_durable`], but may use half of the disk's reserve. It is only for a write
    /// without which the cluster cannot gain space.
    pub async fn insert_durable_in_reserve(
        &self,
        object: Object,
        position: Position,
    ) -> Result<()> {
        match self.insert_durable(vec![(object.clone(), position)]).await {
            Err(Error::DiskFull { .. }) => {}
            result => return result,
        }
        let (shared, retention) = (self.shared.clone(), Retention::Durable(position));
        let write = move || match is_large_blob(&object.handle()) {
            true => shared.write_large_blob(
                &object,
                retention,
                ReserveAccess::Half,
                WriteMode::Buffered,
            ),
            false => {
                let objects = [(object, retention)];
                shared.append_new_objects(&shared.durable_segments, objects, ReserveAccess::Half)
            }
        };
        let _turn = self.shared.commit_turn.lock().await;
        run_commit(&*self.shared.disk, &self.shared.tasks, write).await
    }

    /// Makes stored objects durable after verifying them. Returns the hashes that are absent.
    pub async fn promote_objects(&self, objects: Vec<(Hash, Position)>) -> Result<Vec<Hash>> {
        let objects = self.omit_intact_replicas(objects, |hash| *hash).await?;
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
                Some(blob) => {
                    let (retention, access) = (Retention::Durable(position), ReserveAccess::None);
                    let write = move || {
                        store.shared.write_large_blob(&blob, retention, access, WriteMode::Direct)
                    };
                    run_commit(&*self.shared.disk, &self.shared.tasks, write).await?;
                    continue;
                }
                None => self.shared.tasks.run_blocking(move || store.read_object(&hash)).await?,
            };
            let Some(object) = object else {
                absent_hashes.push(hash);
                continue;
            };
            batch_bytes += object.get_length();
            batch.push((object, position));
            if batch_bytes >= PROMOTION_BATCH_BYTES {
                self.insert_durable(mem::take(&mut batch)).await?;
                batch_bytes = 0;
            }
        }
        self.insert_durable(batch).await.map(|()| absent_hashes)
    }

    /// Whether the index lists a durable copy at `position`. The copy is not read.
    pub fn has_replica(&self, hash: &Hash, position: Position) -> bool {
        self.find_replica(hash).is_some_and(|replica| replica.position == position)
    }

    /// Reads the durable copies that `items` already have, and drops the damaged ones.
    async fn omit_intact_replicas<T: Send + 'static>(
        &self,
        mut items: Vec<(T, Position)>,
        get_hash: fn(&T) -> Hash,
    ) -> Result<Vec<(T, Position)>> {
        let is_listed =
            |(item, position): &mut (T, Position)| self.has_replica(&get_hash(item), *position);
        let listed_items: Vec<_> = items.extract_if(.., is_listed).collect();
        if listed_items.is_empty() {
            return Ok(items);
        }
        let store = self.clone();
        let verify = move || {
            for (item, position) in listed_items {
                let hash = get_hash(&item);
                // Without a durable copy, `verify_object` reads a cached one.
                if !store.verify_object(&hash)? || !store.has_replica(&hash, position) {
                    items.push((item, position));
                }
            }
            Ok(items)
        };
        self.shared.tasks.run_blocking(verify).await
    }

    /// Removes all copies and shards of the objects.
    pub fn remove_objects(&self, hashes: &[Hash]) -> Result<()> {
        let mut shards = hashes.iter().flat_map(|hash| self.find_shards(hash));
        shards.try_for_each(|shard| self.remove_shard(&shard.get_id()))?;
        self.remove_copies(hashes)
    }

    /// Removes cached and durable copies, but no shards. Durable records are erased, and segment
    /// space is reclaimed, in the background.
    pub fn remove_copies(&self, hashes: &[Hash]) -> Result<()> {
        let shared = &self.shared;
        let _spilling = shared.spill_lock.write();
        for hash in hashes {
            self.find_handle(hash).inspect(|handle| shared.remove_from_memory(handle));
            shared.lifetimes.table.write().remove_object(hash);
            shared.evict_partial_copy(hash);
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
    fn commit_requests(&self) {
        let (mut objects, mut replies) = (Vec::new(), Vec::new());
        for request in mem::take(&mut *self.commit_queue.lock()) {
            let records = request.objects.into_iter();
            objects.extend(records.map(|(object, p)| (object, Retention::Durable(p))));
            replies.push(request.reply);
        }
        let result = self.append_new_objects(&self.durable_segments, objects, ReserveAccess::None);
        replies.into_iter().for_each(|reply| _ = reply.send(result.clone()));
        self.request_maintenance();
    }

    pub(super) fn write_large_blob(
        &self,
        blob: &Object,
        retention: Retention,
        access: ReserveAccess,
        mode: WriteMode,
    ) -> Result<()> {
        // A blob that does not fit is refused before it has taken the remaining space.
        self.retry_if_full(blob.handle().size, access, || Ok(()))?;
        let hashes = ChunkHashes::from_object(blob)?;
        let temporary = self.blobs.create_temporary_file()?;
        // A running write counts twice as it proceeds, so one long write would refuse others.
        for index in 0..hashes.chunk_count() {
            let chunk = blob.get_chunk(index);
            let write = || match mode {
                WriteMode::Buffered => temporary.file.write_at(index * CHUNK_BYTES, &chunk),
                WriteMode::Direct => temporary.file.write_directly(index * CHUNK_BYTES, &chunk),
            };
            self.retry_if_full(chunk.len() as u64, access, write)?;
        }
        self.blobs.install_file(&temporary, &hashes, retention)?;
        if self.options.is_rarely_read {
            temporary.file.release_cache(0, temporary.file.get_length()?);
        }
        Ok(())
    }

    /// Returns false if the blob's file is absent or damaged.
    pub(super) fn promote_blob(&self, hash: &Hash, retention: Retention) -> Result<bool> {
        let is_promoted = self.use_blob(hash, |blob| {
            verify_chunks(blob)?.map(|()| self.blobs.promote_blob(blob, retention)).transpose()
        })?;
        Ok(is_promoted == Some(true))
    }
}
