//! Receives the replicas and shards that other nodes' uploads send.

use super::peer_meters::{PeerMeters, SendingSpeed};
use crate::messages::{
    AbortUpload, CheckSpace, FinishUpload, Readiness, UploadId, WriteUploadChunk,
};
use crate::state::{State, log_storage_error};
use hashfold_model::{Handle, Map, NodeIndex, NodeList, SharedLimit, TenantId};
use hashfold_store::{BlobWriter, CHUNK_BYTES, Error, Retention, ShardWriter};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;

/// Each upload may have one chunk in flight, and all uploads of a node this many more.
const SHARED_CHUNK_COUNT: usize = 64;
/// A holder discards an upload that received no chunk for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Each tenant has its share of it.
const MAX_INCOMING_UPLOAD_COUNT: u64 = 1024;
/// Each takes a thread. With hundreds of those, a core has no time for heartbeats.
const CONCURRENT_WRITE_COUNT: usize = 4;
const MAX_CLOSED_UPLOAD_COUNT: usize = 4096;
/// A report that an upload gave this node up counts for this multiple of the lag.
const LAG_PERIOD_FACTOR: u32 = 4;
/// One report may stem from the stall of one connection.
const MIN_LAG_REPORT_COUNT: usize = 2;
const MAX_LAG_PERIOD: Duration = Duration::from_secs(10);

/// A sender that has given this node up, and how long it had waited.
type LagReport = (NodeIndex, Duration);

/// The nodes that have synced their copies, each with the blob's handle.
pub type SyncedCopies = Vec<(NodeIndex, Handle)>;

enum ClosedUpload {
    /// Its sync has started or ended.
    Finished(Arc<IncomingUpload>),
    Aborted(Option<LagReport>),
}

#[derive(Default)]
struct UploadTable {
    open_uploads: Map<UploadId, Arc<IncomingUpload>>,
    /// The latest last. Messages are unordered and may repeat, and a late one must not start a new copy.
    closed_uploads: VecDeque<(UploadId, ClosedUpload)>,
}

impl UploadTable {
    fn find_closed_upload(&self, id: UploadId) -> Option<&ClosedUpload> {
        self.closed_uploads.iter().rfind(|(other, _)| *other == id).map(|(_, upload)| upload)
    }

    /// Returns the upload if it was open.
    fn close_upload(&mut self, id: UploadId, closed: ClosedUpload) -> Option<Arc<IncomingUpload>> {
        if self.closed_uploads.len() == MAX_CLOSED_UPLOAD_COUNT {
            self.closed_uploads.pop_front();
        }
        self.closed_uploads.push_back((id, closed));
        self.open_uploads.remove(&id)
    }

    /// Returns the upload unless it is unknown or aborted.
    fn start_finish(&mut self, id: UploadId) -> Option<Arc<IncomingUpload>> {
        if let Some(upload) = self.open_uploads.get(&id) {
            return self.close_upload(id, ClosedUpload::Finished(upload.clone()));
        }
        match self.find_closed_upload(id)? {
            ClosedUpload::Finished(upload) => Some(upload.clone()),
            ClosedUpload::Aborted(_) => None,
        }
    }
}

pub struct IncomingUploads {
    table: Mutex<UploadTable>,
    /// The senders that have given this node up, each with the time until which that counts.
    lag_reports: Mutex<Map<NodeIndex, Instant>>,
    pub(super) started_count: AtomicU64,
    pub peer_meters: PeerMeters,
    pub write_permits: Semaphore,
    pub(super) chunk_permits: Semaphore,
}

impl Default for IncomingUploads {
    fn default() -> Self {
        let write_permits = Semaphore::new(CONCURRENT_WRITE_COUNT);
        let (table, lag_reports, started_count, peer_meters) = Default::default();
        Self {
            table,
            lag_reports,
            started_count,
            peer_meters,
            write_permits,
            chunk_permits: Semaphore::new(SHARED_CHUNK_COUNT),
        }
    }
}

impl IncomingUploads {
    fn record_lag(&self, report: Option<LagReport>) {
        let Some((sender, lag)) = report else { return };
        let expiry = Instant::now() + lag.saturating_mul(LAG_PERIOD_FACTOR).min(MAX_LAG_PERIOD);
        let mut reports = self.lag_reports.lock();
        reports.entry(sender).and_modify(|time| *time = expiry.max(*time)).or_insert(expiry);
    }

    #[cfg(test)]
    pub fn count_uploads(&self) -> usize {
        self.table.lock().open_uploads.len()
    }
}

impl crate::Replication {
    /// Whether another node would probably store a client's upload much sooner than this one.
    pub fn is_lagging(&self) -> bool {
        self.state.incoming_uploads.peer_meters.is_lagging_sender(self.state.local_index)
    }
}

#[derive(Clone)]
pub enum UploadWriter {
    Replica(BlobWriter),
    Shard(ShardWriter),
}

pub struct IncomingUpload {
    tenant: TenantId,
    /// `None` after a storage error. The node then only forwards.
    pub writer: Mutex<Option<UploadWriter>>,
    has_successor_failed: AtomicBool,
    is_active: AtomicBool,
    finish_reply: OnceCell<Option<SyncedCopies>>,
}

impl State {
    pub fn can_store_blob(&self, size_bytes: u64) -> bool {
        self.is_voter() && self.store.has_space_for(size_bytes)
    }

    /// Whether new uploads should pass over this node. Some senders' finding thus reaches all others.
    pub fn is_lagging(&self) -> bool {
        let mut reports = self.incoming_uploads.lag_reports.lock();
        reports.retain(|_, expiry| *expiry > Instant::now());
        reports.len() >= MIN_LAG_REPORT_COUNT
    }

    pub fn get_sending_speed(&self) -> SendingSpeed {
        self.incoming_uploads.peer_meters.get_sending_speed(self.local_index)
    }

    pub fn open_upload(
        self: &Arc<Self>,
        id: UploadId,
        tenant: TenantId,
        create_writer: impl FnOnce() -> hashfold_store::Result<UploadWriter>,
    ) -> Option<Arc<IncomingUpload>> {
        self.repair.record_upload_activity();
        let mut table = self.incoming_uploads.table.lock();
        if let Some(upload) = table.open_uploads.get(&id) {
            upload.is_active.store(true, Relaxed);
            return Some(upload.clone());
        }
        if let Some(closed) = table.find_closed_upload(id) {
            if let ClosedUpload::Aborted(report) = closed {
                // The chunk shows that the link still has a backlog.
                self.incoming_uploads.record_lag(*report);
            }
            return None;
        }
        let uploads = &mut table.open_uploads;
        let mut counts = Map::from_iter([(tenant, 0)]);
        uploads.values().for_each(|upload| *counts.entry(upload.tenant).or_default() += 1);
        let limit =
            SharedLimit { capacity: MAX_INCOMING_UPLOAD_COUNT, tenant_count: counts.len() as u64 };
        if !limit.admits(&counts, tenant, 1) {
            return None;
        }
        let writer = self.is_voter().then(create_writer);
        let upload = Arc::new(IncomingUpload {
            tenant,
            writer: Mutex::new(writer.and_then(log_storage_error)),
            has_successor_failed: AtomicBool::new(false),
            is_active: AtomicBool::new(true),
            finish_reply: OnceCell::new(),
        });
        uploads.insert(id, upload.clone());
        let (state, weak_upload) = (self.clone(), Arc::downgrade(&upload));
        self.tasks.spawn(async move {
            while weak_upload.upgrade().is_some_and(|upload| upload.is_active.swap(false, Relaxed))
            {
                tokio::time::sleep(IDLE_TIMEOUT).await;
            }
            let upload = state.incoming_uploads.table.lock().open_uploads.remove(&id);
            // Deletes the partial file outside the lock.
            drop(upload);
        });
        Some(upload)
    }

    /// Closes upload `id`, and calls `finish` with it and its writer. A repeated request gets the same
    /// reply, since its sender takes the first one that arrives.
    pub async fn finish_upload<F: Future<Output = Option<SyncedCopies>>>(
        &self,
        id: UploadId,
        finish: impl FnOnce(Arc<IncomingUpload>, Option<UploadWriter>) -> F,
    ) -> Option<SyncedCopies> {
        let upload = self.incoming_uploads.table.lock().start_finish(id)?;
        let start_sync = || {
            let writer = upload.writer.lock().take();
            finish(upload.clone(), writer)
        };
        upload.finish_reply.get_or_init(start_sync).await.clone()
    }
}

impl IncomingUpload {
    /// The next node of the chain and its own successors, unless it has failed.
    fn find_successor(&self, successors: &[NodeIndex]) -> Option<(NodeIndex, NodeList)> {
        let (next, rest) = successors.split_first()?;
        (!self.has_successor_failed.load(Relaxed)).then(|| (*next, rest.into()))
    }
}

pub async fn handle_check_space(
    state: Arc<State>,
    _sender: NodeIndex,
    request: CheckSpace,
) -> Option<Readiness> {
    Some(match state.can_store_blob(request.size_bytes) {
        true if state.is_lagging() => Readiness::Lagging,
        true => Readiness::Ready,
        false => Readiness::NoSpace,
    })
}

pub async fn handle_write_chunk(
    state: Arc<State>,
    sender: NodeIndex,
    request: WriteUploadChunk,
) -> Option<()> {
    state.incoming_uploads.peer_meters.record_sender_speed(sender, request.sender_speed);
    let create_writer = || {
        let writer = match request.sole_reader.is_some_and(|node| node != state.local_index) {
            true => state.store.create_direct_blob_writer(),
            false => state.store.create_blob_writer(None),
        };
        writer.map(UploadWriter::Replica)
    };
    let upload = state.open_upload(request.upload, request.tenant, create_writer)?;
    let forward_chunk = async {
        let (next, successors) = upload.find_successor(&request.successors)?;
        let request = WriteUploadChunk { successors, bytes: request.bytes.clone(), ..request };
        let result = state.send_upload_chunk(next, request).await;
        upload.has_successor_failed.fetch_or(result.is_err(), Relaxed);
        result.ok()
    };
    let write_chunk = async {
        let _permit = state.incoming_uploads.write_permits.acquire().await;
        let UploadWriter::Replica(writer) = upload.writer.lock().clone()? else { return None };
        let (index, bytes) = (request.index, request.bytes.clone());
        let result = state.tasks.run_blocking(move || writer.write_chunk(index, bytes)).await;
        if result.is_err() {
            *upload.writer.lock() = None;
        }
        log_storage_error(result)
    };
    let (forwarded, written) = futures::join!(forward_chunk, write_chunk);
    forwarded.or(written)
}

pub async fn handle_finish(
    state: Arc<State>,
    _sender: NodeIndex,
    request: FinishUpload,
) -> Option<SyncedCopies> {
    let id = request.upload;
    state.finish_upload(id, |upload, writer| finish_replicas(&state, upload, writer, request)).await
}

/// Syncs the local replica and those of the successors.
async fn finish_replicas(
    state: &State,
    upload: Arc<IncomingUpload>,
    writer: Option<UploadWriter>,
    request: FinishUpload,
) -> Option<SyncedCopies> {
    let size_bytes = request.chunk_count.checked_mul(CHUNK_BYTES)?;
    let finish_successors = async {
        let (next, successors) = upload.find_successor(&request.successors)?;
        state.call(next, FinishUpload { successors, ..request.clone() }, size_bytes).await
    };
    let finish_locally = async {
        let UploadWriter::Replica(writer) = writer? else { return None };
        // The writer detects a gap, but not a missing tail.
        writer.has_chunk(request.chunk_count.checked_sub(1)?).then_some(())?;
        match writer.finish(request.expected_hash, Retention::Durable(request.position)).await {
            // Nothing was stored. The uploading node reports the mismatch.
            Err(Error::HashMismatch { actual, .. }) => {
                Some(Handle { kind: hashfold_model::Kind::Blob, size: 0, hash: actual })
            }
            result => log_storage_error(result),
        }
    };
    let (replies, handle) = futures::join!(finish_successors, finish_locally);
    let reply = handle.map(|handle| (state.local_index, handle));
    Some(reply.into_iter().chain(replies.into_iter().flatten()).collect())
}

pub async fn handle_abort(
    state: Arc<State>,
    sender: NodeIndex,
    request: AbortUpload,
) -> Option<()> {
    let report = request.lag.map(|lag| (sender, lag));
    let (uploads, closed) = (&state.incoming_uploads, ClosedUpload::Aborted(report));
    let upload = uploads.table.lock().close_upload(request.upload, closed);
    uploads.record_lag(report);
    upload.map(drop)
}
