//! Moves the bytes of objects between the nodes and the bucket. They never pass through the driver.

use crate::format::{PART_BYTES, Segment, format_part_name};
use crate::repository::Repository;
use crate::{Backup, BackupError, Result, define_rpc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{Handle, Location, NodeIndex, Object};
use hashfold_replication::{StoreError, TransferMeter};
use hashfold_store::is_large_blob;
use hashfold_transport::Rpc;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// The segments that one node transfers at once.
pub const NODE_TRANSFER_COUNT: usize = 2;
const MAX_TRANSFER_COUNT: usize = 1024;
const CONCURRENT_PART_COUNT: usize = 2;
/// Includes the wait for the node's other transfers.
const BASE_TIMEOUT: Duration = Duration::from_secs(600);
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

/// `objects` is one large blob, or any number of other objects. The reply omits the unreadable ones.
#[derive(Clone, Serialize, Deserialize)]
pub struct UploadSegment {
    pub destination: Bytes,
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

    async fn upload_blob(
        &self,
        repository: &Repository,
        blob: &Location,
    ) -> Result<Option<Segment>> {
        let (id, meter) = (rand::random(), &TransferMeter::default());
        let upload_part = |index| async move {
            match self.replication.read_range(blob, index * PART_BYTES, PART_BYTES, meter).await {
                Ok(bytes) => repository.write_value(&format_part_name(id, index), &bytes).await?,
                Err(_) => return Ok(false),
            }
            Ok::<_, BackupError>(true)
        };
        let parts = stream::iter(0..blob.handle.size.div_ceil(PART_BYTES)).map(upload_part);
        let parts = parts.buffered(CONCURRENT_PART_COUNT);
        let is_uploaded = parts.try_all(std::future::ready).await?;
        Ok(is_uploaded.then_some(Segment::Blob { id, handle: blob.handle }))
    }

    async fn restore_batch(
        &self,
        repository: &Repository,
        name: &str,
        objects: Vec<(Handle, Option<Bytes>)>,
    ) -> Result<()> {
        let contents: Vec<Bytes> = repository.read_value(name).await?;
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

pub async fn handle_upload(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    UploadSegment { destination, objects }: UploadSegment,
) -> Result<Option<Segment>> {
    let _permit = backup.transfer_permits.acquire().await;
    let repository = backup.options.open_repository(&destination)?;
    if let [blob] = &objects[..]
        && is_large_blob(&blob.handle)
    {
        return backup.upload_blob(&repository, blob).await;
    }
    let objects = backup.replication.read_small_objects(objects).await;
    if objects.is_empty() {
        return Ok(None);
    }
    let (id, contents) = (rand::random(), Vec::from_iter(objects.iter().map(Object::bytes)));
    repository.write_value(&format_part_name(id, 0), &contents).await?;
    Ok(Some(Segment::Batch { id, handles: objects.iter().map(Object::handle).collect() }))
}

pub async fn handle_restore(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    RestoreSegment { destination, segment, mut records }: RestoreSegment,
) -> Result<()> {
    let _permit = backup.transfer_permits.acquire().await;
    // The tombstones decide which objects are stored.
    backup.control.wait_for_read_barrier().await?;
    let repository = &backup.options.open_repository(&destination)?;
    let (id, handle) = match segment {
        Segment::Batch { id, handles } => {
            let objects = handles.into_iter().zip(records).collect();
            return backup.restore_batch(repository, &format_part_name(id, 0), objects).await;
        }
        Segment::Blob { id, handle } => (id, handle),
    };
    let Some(record) = records.pop().flatten() else { return Ok(()) };
    let read_part = |index| async move {
        repository.read_value(&format_part_name(id, index)).await.map_err(std::io::Error::other)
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
