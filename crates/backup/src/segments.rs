//! Moves the bytes of objects between the nodes and the bucket. They never pass through the driver.

use crate::format::{Directory, FileId, PART_BYTES, Segment, format_part_name};
use crate::repository::Repository;
use crate::{Backup, BackupError, Result, define_rpc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::chunks::hash_subtree;
use hashfold_model::{CHUNK_BYTES, Handle, Kind, Location, NodeIndex, Object, Set};
use hashfold_replication::{StoreError, TransferMeter};
use hashfold_store::is_large_blob;
use hashfold_transport::Rpc;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// The segments that one node transfers at once.
const NODE_TRANSFER_COUNT: usize = 2;
const MAX_TRANSFER_COUNT: usize = 1024;
const CONCURRENT_PART_COUNT: usize = 2;
/// Objects of at most this total size are stored in a page, which saves a file and a request.
const MAX_INLINE_BYTES: usize = 8 << 10;
/// So many objects of at most that size need no permit.
const MAX_UNLIMITED_OBJECT_COUNT: usize = 16;
/// Includes the wait for the node's other transfers.
const BASE_TIMEOUT: Duration = Duration::from_secs(600);
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

/// Bounds a node's memory for transfers. A blob takes a permit for each part, and batches have their own,
/// so that a small result does not wait for a large upload.
pub struct TransferPermits {
    parts: Semaphore,
    batches: Semaphore,
    restores: Semaphore,
}

impl Default for TransferPermits {
    fn default() -> Self {
        Self {
            parts: Semaphore::new(NODE_TRANSFER_COUNT * CONCURRENT_PART_COUNT),
            batches: Semaphore::new(2 * NODE_TRANSFER_COUNT),
            restores: Semaphore::new(NODE_TRANSFER_COUNT),
        }
    }
}

/// `objects` is one large blob, or any number of other objects. The reply omits the unreadable ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct UploadSegment {
    pub destination: Bytes,
    pub generation: u64,
    /// Whether an earlier attempt, on any node, may have written parts of the blob. They are skipped.
    pub may_have_parts: bool,
    pub objects: Vec<Location>,
}
define_rpc!(UploadSegment, 601, Result<Option<Segment>>);

#[derive(Clone, Serialize, Deserialize)]
pub struct RestoreSegment {
    pub destination: Bytes,
    pub segment: Segment,
    /// For each object, its merged record. `None` if another segment has restored it.
    pub records: Vec<Option<Bytes>>,
}
define_rpc!(RestoreSegment, 602, Result<()>);

/// `reply` is `None` if `node` is down.
pub fn flatten_reply<T>(
    node: NodeIndex,
    reply: Option<Result<Result<T>, impl ToString>>,
) -> Result<T> {
    match reply {
        Some(Ok(result)) => result,
        Some(Err(error)) => Err(BackupError::Unavailable(error.to_string())),
        None => Err(BackupError::Unavailable(format!("node {node} is down"))),
    }
}

impl Backup {
    /// The segments that the whole cluster transfers at once.
    pub(crate) fn count_transfers(&self) -> usize {
        (NODE_TRANSFER_COUNT * self.get_view().members().len()).clamp(1, MAX_TRANSFER_COUNT)
    }

    /// Sends `request`, which moves `objects`, to `preferred_node` or else to a random one that is up.
    pub(crate) async fn call_worker<T, R: Rpc<Reply = Result<T>>>(
        &self,
        preferred_node: Option<NodeIndex>,
        objects: impl Iterator<Item = Handle>,
        request: R,
    ) -> Result<T> {
        let view = self.get_view();
        let node = preferred_node
            .filter(|node| view.is_up(*node))
            .or_else(|| view.select_holders(rand::random()).first().copied());
        let node = node.unwrap_or(self.transport.get_local_index());
        let size_bytes: u64 = objects.filter(is_large_blob).map(|handle| handle.size).sum();
        let timeout = BASE_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_SECOND);
        let call = self.transport.call(node, request, timeout);
        flatten_reply(node, self.control.run_while_up(node, call).await)
    }

    /// Writes the part, if it has a `name`. Returns the hashes of its chunks, or `None` if the blob is unreadable.
    async fn upload_part(
        &self,
        repository: &Repository,
        blob: &Location,
        name: Option<String>,
        part_index: u64,
    ) -> Result<Option<Vec<u8>>> {
        let _permit = self.transfer_permits.parts.acquire().await;
        let (offset, meter, key) =
            (part_index * PART_BYTES, TransferMeter::default(), self.options.key.clone());
        let Ok(bytes) = self.replication.read_range(blob, offset, PART_BYTES, &meter).await else {
            return Ok(None);
        };
        let encode_part = move || {
            let chunks = (offset / CHUNK_BYTES..).zip(bytes.chunks(CHUNK_BYTES as usize));
            let hashes =
                Vec::from_iter(chunks.flat_map(|(index, chunk)| hash_subtree(index, chunk).0));
            (hashes, name.map(|name| (key.encrypt_chunks(&name, &bytes), name)))
        };
        let (hashes, file) = self.options.tasks.run_blocking(encode_part).await;
        if let Some((ciphertext, name)) = file {
            repository.bucket.put_file(&name, ciphertext).await?;
        }
        Ok(Some(hashes))
    }

    async fn upload_blob(
        &self,
        repository: &Repository,
        generation: u64,
        may_have_parts: bool,
        blob: &Location,
    ) -> Result<Option<Segment>> {
        let file = FileId { generation, id: self.options.key.derive_blob_id(blob.handle.hash) };
        let (part_count, mut saved_parts) = (blob.handle.size.div_ceil(PART_BYTES), Set::default());
        if may_have_parts {
            let mut pages =
                repository.list_files(&(Directory::Objects.format_name(file) + "-"), None);
            while let Some(names) = pages.try_next().await? {
                saved_parts.extend(names.iter().filter_map(|name| name.parse::<u64>().ok()));
            }
        }
        let upload_part = |index| {
            let name = (!saved_parts.contains(&index)).then(|| format_part_name(file, index));
            self.upload_part(repository, blob, name, index)
        };
        let mut parts =
            stream::iter(0..part_count).map(upload_part).buffered(CONCURRENT_PART_COUNT);
        let mut chunk_hashes = Vec::new();
        while let Some(hashes) = parts.try_next().await? {
            let Some(hashes) = hashes else { return Ok(None) };
            chunk_hashes.extend(hashes);
        }
        Ok(Some(Segment::Blob { file, handle: blob.handle, chunk_hashes: chunk_hashes.into() }))
    }

    /// `name` is the file that `contents` come from.
    async fn restore_objects(
        &self,
        repository: &Repository,
        name: &str,
        contents: Vec<Bytes>,
        objects: Vec<(Handle, Option<Bytes>)>,
    ) -> Result<()> {
        let verify_objects = move || {
            (contents.len() == objects.len()).then_some(())?;
            let mut verified_objects = Vec::new();
            for (bytes, (handle, record)) in contents.into_iter().zip(objects) {
                let object = Object::new(handle.kind, bytes).ok()?;
                (object.handle() == handle).then_some(())?;
                verified_objects.extend(record.map(|record| (object, record)));
            }
            Some(verified_objects)
        };
        let objects = self.options.tasks.run_blocking(verify_objects).await;
        let objects = objects.ok_or_else(|| repository.create_error(name, "has other objects"))?;
        Ok(self.replication.import_objects(objects).await?)
    }
}

impl Repository {
    async fn read_part(&self, file: FileId, blob: Handle, part_index: u64) -> Result<Bytes> {
        let name = format_part_name(file, part_index);
        if file.generation == 0 {
            return self.read_value(&name).await;
        }
        let (ciphertext, key, owned_name) =
            (self.read_ciphertext(&name).await?, self.key.clone(), name.clone());
        let bytes =
            self.tasks.run_blocking(move || key.decrypt_chunks(&owned_name, &ciphertext)).await;
        let expected_bytes = PART_BYTES.min(blob.size - part_index * PART_BYTES);
        let bytes = bytes.filter(|bytes| bytes.len() as u64 == expected_bytes);
        bytes.ok_or_else(|| self.create_damage_error(&name))
    }
}

pub async fn handle_upload(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    UploadSegment { destination, generation, may_have_parts, objects }: UploadSegment,
) -> Result<Option<Segment>> {
    let repository = backup.options.open_repository(&destination)?;
    if let [blob] = &objects[..]
        && is_large_blob(&blob.handle)
    {
        return backup.upload_blob(&repository, generation, may_have_parts, blob).await;
    }
    let is_tiny = |object: &Location| {
        object.handle.kind == Kind::Blob && object.handle.size <= MAX_INLINE_BYTES as u64
    };
    let _permit = match objects.len() <= MAX_UNLIMITED_OBJECT_COUNT && objects.iter().all(is_tiny) {
        true => None,
        false => Some(backup.transfer_permits.batches.acquire().await),
    };
    let objects = backup.replication.read_small_objects(objects).await;
    if objects.is_empty() {
        return Ok(None);
    }
    let handles = objects.iter().map(Object::handle).collect();
    let contents = Vec::from_iter(objects.iter().map(|object| object.bytes().clone()));
    if contents.iter().map(Bytes::len).sum::<usize>() <= MAX_INLINE_BYTES {
        return Ok(Some(Segment::Inline { handles, contents }));
    }
    let file = FileId::create_random(generation);
    repository.write_value(&format_part_name(file, 0), &contents).await?;
    Ok(Some(Segment::Batch { file, handles }))
}

pub async fn handle_restore(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    RestoreSegment { destination, segment, mut records }: RestoreSegment,
) -> Result<()> {
    let _permit = backup.transfer_permits.restores.acquire().await;
    // The tombstones decide which objects are stored.
    backup.control.wait_for_read_barrier().await?;
    let repository = &backup.options.open_repository(&destination)?;
    let objects = Vec::from_iter(segment.get_handles().iter().copied().zip(records.clone()));
    let (file, handle) = match segment {
        Segment::Batch { file, handles } => {
            let (name, contents) =
                (format_part_name(file, 0), repository.read_batch(file, handles.len()).await?);
            return backup.restore_objects(repository, &name, contents, objects).await;
        }
        Segment::Inline { contents, .. } => {
            return backup.restore_objects(repository, "", contents, objects).await;
        }
        Segment::Blob { file, handle, .. } => (file, handle),
    };
    let Some(record) = records.pop().flatten() else { return Ok(()) };
    let read_part = |index| async move {
        repository.read_part(file, handle, index).await.map_err(std::io::Error::other)
    };
    let parts = stream::iter(0..handle.size.div_ceil(PART_BYTES)).map(read_part);
    let body = parts.buffered(CONCURRENT_PART_COUNT).boxed();
    backup.replication.import_blob(handle.hash, &record, body).await.map_err(|error| match error {
        StoreError::Body(cause) => {
            cause.downcast().unwrap_or_else(|cause| BackupError::Unavailable(cause.to_string()))
        }
        error => BackupError::Unavailable(format!("cannot store {}: {error}", handle.hash)),
    })
}
