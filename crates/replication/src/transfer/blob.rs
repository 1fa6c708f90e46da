//! Downloads a large blob chunk by chunk. When a source fails, the next one supplies the rest.
//!
//! One slow forwarder would slow a whole chain. So a reader occasionally races its source against
//! the next one, usually its grandparent, and switches if that is over twice as fast. Only the
//! slow node's own child wins that race, and a lost race costs about one chunk.

use super::forwarding::BLOCKED_DEPTH;
use super::hedging::run_until;
use super::window::ChunkPermit;
use super::{Download, Progress, TransferMeter};
use crate::messages::{Content, ReadChunk, ReadMode, ReadObjects, TreePosition};
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use futures::{TryStreamExt, stream::FuturesUnordered};
use hashfold_model::{Handle, Hash, Kind, NodeIndex};
use hashfold_store::{BlobWriter, CHUNK_BYTES, ChunkHashes, Error, Retention};
use hashfold_transport::watch;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const CHUNKS_IN_FLIGHT: usize = 6;
/// The next source wins a race by delivering this many chunks before the current one delivers half.
const RACE_CHUNK_COUNT: usize = 4;
const MIN_RACE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RACE_INTERVAL: Duration = Duration::from_secs(8);

pub enum Opening {
    ChunkHashes(ChunkHashes),
    Redirect(TreePosition),
}

enum Reception {
    /// The writer has every chunk.
    Complete(BlobWriter),
    Redirect(TreePosition),
}

enum ChunkError {
    Source,
    SlowSource,
    LocalStorage,
}

impl State {
    /// Returns `download` if it is not finished.
    pub(super) async fn download_blob(
        self: &Arc<Self>,
        download: Download,
        meter: &TransferMeter,
    ) -> Option<Download> {
        // Taken before joining a broadcast tree, so that every member of a tree makes progress.
        let _permit = self.acquire_blob_permit(&download).await;
        let download = self.download_from_sources(download, meter).await?;
        download.set_depth(BLOCKED_DEPTH);
        Some(download)
    }

    pub(super) async fn download_from_sources(
        self: &Arc<Self>,
        mut download: Download,
        meter: &TransferMeter,
    ) -> Option<Download> {
        let mut may_read_shards = true;
        while let Some((node, mode)) = download.sources.pop() {
            let result = tokio::select! {
                biased;
                result = self.download_from_source(&download, (node, mode), meter) => result,
                location = self.wait_for_stripe_hedge(&download, (node, mode)), if may_read_shards => {
                    may_read_shards = false;
                    download = Box::pin(self.download_shards(download, &location, meter)).await?;
                    Err(ChunkError::SlowSource)
                }
            };
            let is_receiving = matches!(*download.progress.borrow(), Progress::Receiving(..));
            if mode == ReadMode::Redirectable && is_receiving {
                // This node is a child of the source, and may have children of its own.
                download.join_tree(&TreePosition::default());
            }
            match result {
                Ok(Reception::Redirect(position)) => download.follow_redirect(node, &position),
                Err(ChunkError::Source) => {}
                Err(ChunkError::SlowSource) => self.defer_source(&mut download, node),
                Ok(Reception::Complete(writer)) => {
                    let finished =
                        writer.finish(Some(download.handle.hash), Retention::Cached).await;
                    self.finish_download(&download, log_storage_error(finished).is_some());
                    return None;
                }
                Err(ChunkError::LocalStorage) => {
                    self.finish_download(&download, false);
                    return None;
                }
            }
        }
        Some(download)
    }

    async fn download_from_source(
        self: &Arc<Self>,
        download: &Download,
        (node, mode): (NodeIndex, ReadMode),
        meter: &TransferMeter,
    ) -> Result<Reception, ChunkError> {
        let wait_for_hedge = || {
            let list_alternatives = |is_overdue| self.list_alternatives(download, is_overdue);
            self.wait_for_download_hedge(download, (node, mode), CHUNK_BYTES, list_alternatives)
        };
        let opening = run_until(
            self.open_blob(node, download.handle, mode, download.get_depth()),
            wait_for_hedge(),
        )
        .await;
        let chunk_hashes = match opening.ok_or(ChunkError::SlowSource)?.ok_or(ChunkError::Source)? {
            Opening::ChunkHashes(chunk_hashes) => chunk_hashes,
            Opening::Redirect(position) => return Ok(Reception::Redirect(position)),
        };
        let writer =
            self.open_writer(download, &chunk_hashes).await.ok_or(ChunkError::LocalStorage)?;
        let receiving = self.receive_blob(node, download, &chunk_hashes, &writer, meter);
        run_until(receiving, wait_for_hedge()).await.ok_or(ChunkError::SlowSource)??;
        Ok(Reception::Complete(writer))
    }

    pub(super) async fn open_blob(
        self: &Arc<Self>,
        node: NodeIndex,
        handle: Handle,
        mode: ReadMode,
        depth: u32,
    ) -> Option<Opening> {
        let size_bytes = handle.size / CHUNK_BYTES * size_of::<Hash>() as u64;
        let (hashes, depths) = (vec![handle.hash], vec![depth]);
        let request = ReadObjects { hashes, mode, depths, expected_bytes: size_bytes };
        match self.call(node, request, size_bytes).await?.pop()? {
            Content::ChunkHashes(bytes) => {
                let verified =
                    self.run_work(size_bytes, move |_| ChunkHashes::new(handle, bytes)).await;
                let warn =
                    |error: &Error| tracing::warn!(node, %error, "received corrupt chunk hashes");
                verified.inspect_err(warn).ok().map(Opening::ChunkHashes)
            }
            Content::Redirect(position) if mode == ReadMode::Redirectable => {
                Some(Opening::Redirect(position))
            }
            _ => None,
        }
    }

    /// Derives a blob's size from its chunk hashes and its last chunk, and verifies both.
    pub(super) async fn identify_blob(
        &self,
        node: NodeIndex,
        download: &Download,
        chunk_hashes: Bytes,
        meter: &TransferMeter,
    ) -> Option<Handle> {
        let last_index = (chunk_hashes.len() / size_of::<Hash>()).checked_sub(1)? as u64;
        let (hash, depth) = (download.handle.hash, download.get_depth());
        let chunk = self.request_chunk(node, hash, last_index, depth, meter).await?;
        let size = last_index * CHUNK_BYTES + chunk.len() as u64;
        let handle = Handle { kind: Kind::Blob, size, hash };
        let verify_size =
            move || ChunkHashes::new(handle, chunk_hashes)?.verify_chunk(last_index, &chunk);
        let warn = |error: &Error| tracing::warn!(node, %hash, %error, "received a corrupt blob");
        self.tasks.run_blocking(verify_size).await.inspect_err(warn).ok().map(|()| handle)
    }

    /// Keeps the chunks that an earlier source supplied.
    pub(super) async fn open_writer(
        self: &Arc<Self>,
        download: &Download,
        chunk_hashes: &ChunkHashes,
    ) -> Option<BlobWriter> {
        if let Progress::Receiving(_, writer) = &*download.progress.borrow() {
            return Some(writer.clone());
        }
        let expected = Some(chunk_hashes.clone());
        let writer = self.run_blocking(|state| state.store.create_blob_writer(expected)).await;
        let writer = log_storage_error(writer)?;
        download.progress.send_replace(Progress::Receiving(chunk_hashes.clone(), writer.clone()));
        Some(writer)
    }

    /// Receives the missing chunks from `node`, unless the download's next source proves much faster.
    async fn receive_blob(
        &self,
        node: NodeIndex,
        download: &Download,
        chunk_hashes: &ChunkHashes,
        writer: &BlobWriter,
        meter: &TransferMeter,
    ) -> Result<(), ChunkError> {
        let (hash, chunk_count) = (chunk_hashes.handle().hash, chunk_hashes.chunk_count());
        let (window, depth) = (&self.transfers.chunk_window, download.get_depth());
        let receive_chunk = |node: NodeIndex, index: u64, permit: ChunkPermit| async move {
            let bytes = self
                .request_chunk(node, hash, index, depth, meter)
                .await
                .ok_or(ChunkError::Source)?;
            permit.record_arrival();
            let writer = writer.clone();
            match self.tasks.run_blocking(move || writer.write_chunk(index, bytes)).await {
                Err(error @ (Error::HashMismatch { .. } | Error::InvalidChunk(_))) => {
                    tracing::warn!(node, %hash, index, %error, "received a corrupt chunk");
                    Err(ChunkError::Source)
                }
                result => log_storage_error(result).ok_or(ChunkError::LocalStorage),
            }
        };
        let next_index = AtomicU64::new(0);
        let received_count = watch::Sender::new(0);
        let receive_chunks = async {
            let mut requests = FuturesUnordered::new();
            loop {
                while (requests.is_empty()
                    || requests.len() < CHUNKS_IN_FLIGHT && window.has_room())
                    && let index = next_index.fetch_add(1, Relaxed)
                    && index < chunk_count
                {
                    if !writer.has_chunk(index) {
                        requests.push(receive_chunk(node, index, window.add_request()));
                    }
                }
                if requests.try_next().await?.is_none() {
                    return Ok(());
                }
                received_count.send_modify(|count| *count += 1);
            }
        };
        let race_alternative = async {
            let (alternative, _) = *download.sources.last()?;
            let mut interval = MIN_RACE_INTERVAL;
            loop {
                sleep(interval).await;
                interval = MAX_RACE_INTERVAL.min(2 * interval);
                let first_index = next_index.load(Relaxed) + CHUNKS_IN_FLIGHT as u64;
                let indexes = (first_index..chunk_count).filter(|index| !writer.has_chunk(*index));
                let indexes: Vec<u64> = indexes.take(RACE_CHUNK_COUNT).collect();
                (indexes.len() == RACE_CHUNK_COUNT).then_some(())?;
                let receive_from_alternative = async {
                    for index in indexes {
                        receive_chunk(alternative, index, window.add_request()).await.ok()?;
                    }
                    Some(())
                };
                let mut counts = received_count.subscribe();
                let winning_count = *counts.borrow() + RACE_CHUNK_COUNT / 2;
                tokio::select! {
                    biased;
                    _ = counts.wait_for(|count| *count >= winning_count) => {}
                    result = receive_from_alternative => return result,
                }
            }
        };
        tokio::select! {
            biased;
            result = receive_chunks => result?,
            Some(()) = race_alternative => return Err(ChunkError::SlowSource),
        };
        Ok(())
    }

    /// The bytes are not verified yet.
    pub(super) async fn request_chunk(
        &self,
        node: NodeIndex,
        hash: Hash,
        index: u64,
        depth: u32,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        // The timeout must cover the chunks that are queued on the link ahead of this one.
        let size_bytes = 16 * CHUNKS_IN_FLIGHT as u64 * CHUNK_BYTES;
        let request_time = Instant::now();
        let bytes = self.call(node, ReadChunk { hash, index, depth }, size_bytes).await?;
        self.transfers.speeds.lock().record_reply(node, request_time, bytes.len() as u64);
        self.transfers.count_received_bytes(meter, bytes.len());
        Some(bytes)
    }
}
