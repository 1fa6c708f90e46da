//! Downloads a large blob chunk by chunk. When a source fails, the next one supplies the rest.

use super::{Download, Progress, TransferMeter};
use crate::messages::{Content, ReadChunk, ReadMode, ReadObjects};
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{Handle, Hash, NodeIndex};
use hashfold_store::{BlobWriter, CHUNK_BYTES, ChunkHashes, Error, Retention};
use std::sync::Arc;

const CHUNKS_IN_FLIGHT: usize = 6;

pub enum Opening {
    ChunkHashes(ChunkHashes),
    Redirect(hashfold_model::NodeList),
}

enum ChunkError {
    Source,
    LocalStorage,
}

impl State {
    /// Returns `download` if it is not finished.
    pub(super) async fn download_blob(
        self: &Arc<Self>,
        mut download: Download,
        meter: &TransferMeter,
    ) -> Option<Download> {
        // Taken before joining a broadcast tree, so that every member of a tree makes progress.
        let _permit = self.transfers.blob_permits.acquire().await;
        while let Some((node, mode)) = download.sources.pop() {
            let chunk_hashes = match self.open_blob(node, download.handle, mode).await {
                Some(Opening::ChunkHashes(chunk_hashes)) => chunk_hashes,
                Some(Opening::Redirect(ancestors)) => {
                    download.follow_redirect(node, &ancestors);
                    continue;
                }
                None => continue,
            };
            let result = match self.open_writer(&download, &chunk_hashes).await {
                Some(writer) => self.receive_blob(node, &chunk_hashes, &writer, meter).await,
                None => Err(ChunkError::LocalStorage),
            };
            if !matches!(result, Err(ChunkError::Source)) {
                self.finish_download(&download, result.is_ok());
                return None;
            }
        }
        Some(download)
    }

    pub(super) async fn open_blob(
        self: &Arc<Self>,
        node: NodeIndex,
        handle: Handle,
        mode: ReadMode,
    ) -> Option<Opening> {
        let size_bytes = handle.size / CHUNK_BYTES * size_of::<Hash>() as u64;
        let request = ReadObjects { hashes: vec![handle.hash], mode };
        match self.call(node, request, size_bytes).await?.pop()? {
            Content::ChunkHashes(bytes) => {
                let verified =
                    self.run_work(size_bytes, move |_| ChunkHashes::new(handle, bytes)).await;
                let warn =
                    |error: &Error| tracing::warn!(node, %error, "received corrupt chunk hashes");
                verified.inspect_err(warn).ok().map(Opening::ChunkHashes)
            }
            Content::Redirect(ancestors) if mode == ReadMode::Redirectable => {
                Some(Opening::Redirect(ancestors))
            }
            _ => None,
        }
    }

    /// Keeps the chunks that an earlier source supplied.
    async fn open_writer(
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

    async fn receive_blob(
        &self,
        node: NodeIndex,
        chunk_hashes: &ChunkHashes,
        writer: &BlobWriter,
        meter: &TransferMeter,
    ) -> Result<(), ChunkError> {
        let hash = chunk_hashes.handle().hash;
        let indexes: Vec<u64> =
            (0..chunk_hashes.chunk_count()).filter(|index| !writer.has_chunk(*index)).collect();
        let receive_chunk = |index| async move {
            let bytes =
                self.request_chunk(node, hash, index, meter).await.ok_or(ChunkError::Source)?;
            let writer = writer.clone();
            match self.tasks.run_blocking(move || writer.write_chunk(index, &bytes)).await {
                Err(error @ (Error::HashMismatch { .. } | Error::InvalidChunk(_))) => {
                    tracing::warn!(node, %hash, index, %error, "received a corrupt chunk");
                    Err(ChunkError::Source)
                }
                result => log_storage_error(result).ok_or(ChunkError::LocalStorage),
            }
        };
        stream::iter(indexes)
            .map(receive_chunk)
            .buffer_unordered(CHUNKS_IN_FLIGHT)
            .try_collect::<()>()
            .await?;
        let finished = writer.finish(Some(hash), Retention::Cached).await;
        log_storage_error(finished).map(drop).ok_or(ChunkError::LocalStorage)
    }

    /// The bytes are not verified yet.
    pub(super) async fn request_chunk(
        &self,
        node: NodeIndex,
        hash: Hash,
        index: u64,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        // The timeout must cover the chunks that are queued on the link ahead of this one.
        let size_bytes = 16 * CHUNKS_IN_FLIGHT as u64 * CHUNK_BYTES;
        let bytes = self.call(node, ReadChunk { hash, index }, size_bytes).await?;
        self.transfers.count_received_bytes(meter, bytes.len());
        Some(bytes)
    }
}
