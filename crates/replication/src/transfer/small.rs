//! Downloads small objects in batches, one message for each source and few megabytes.

use super::fetch::create_placeholder;
use super::forwarding::BLOCKED_DEPTH;
use super::hedging::run_until;
use super::{Download, SMALL_OBJECT_WINDOW_BYTES, TransferMeter, estimate_length};
use crate::messages::{Content, ReadMode, ReadObjects};
use crate::state::State;
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{Handle, Hash, Kind, NodeIndex, Object};
use hashfold_store::{CHUNK_BYTES, ChunkHashes, Error, is_large_blob};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::Instant;

const MAX_BATCH_BYTES: u64 = 2 << 20;
/// A hash in the request and the header of its entry in the reply.
const ENTRY_BYTES: u64 = 40;

#[derive(Default)]
struct Batch {
    downloads: Vec<Download>,
    size_bytes: u64,
}

impl State {
    /// Returns the downloads that none of their sources could serve, and those that proved large.
    pub(super) async fn download_small_objects(
        self: &Arc<Self>,
        mut unassigned: Vec<Download>,
        meter: &TransferMeter,
    ) -> Vec<Download> {
        let mut failed = Vec::new();
        let mut replies = FuturesUnordered::new();
        loop {
            let mut batches = BTreeMap::<(NodeIndex, ReadMode), Batch>::new();
            for mut download in unassigned {
                let is_small = !is_large_blob(&download.handle);
                let Some(source) = is_small.then(|| download.sources.pop()).flatten() else {
                    if is_small {
                        download.set_depth(BLOCKED_DEPTH);
                    }
                    failed.push(download);
                    continue;
                };
                let batch = batches.entry(source).or_default();
                batch.size_bytes +=
                    ENTRY_BYTES + download.length.max(estimate_length(&download.handle));
                batch.downloads.push(download);
                if batch.size_bytes >= MAX_BATCH_BYTES {
                    replies.push(self.download_batch(source, std::mem::take(batch), meter));
                }
            }
            for (source, batch) in batches {
                if !batch.downloads.is_empty() {
                    replies.push(self.download_batch(source, batch, meter));
                }
            }
            match replies.next().await {
                Some(unfinished) => unassigned = unfinished,
                None => return failed,
            }
        }
    }

    /// Derives a blob's size from its chunk hashes and its last chunk, and verifies both.
    async fn identify_blob(
        &self,
        node: NodeIndex,
        download: &Download,
        chunk_hashes: Bytes,
        meter: &TransferMeter,
    ) -> Option<Handle> {
        let last_index = (chunk_hashes.len() / size_of::<Hash>()).checked_sub(1)? as u64;
        let hash = download.handle.hash;
        let chunk = self.request_chunk(node, hash, last_index, meter).await?;
        let size = last_index * CHUNK_BYTES + chunk.len() as u64;
        let handle = Handle { kind: Kind::Blob, size, hash };
        let verify_size =
            move || ChunkHashes::new(handle, chunk_hashes)?.verify_chunk(last_index, &chunk);
        let warn = |error: &Error| tracing::warn!(node, %hash, %error, "received a corrupt blob");
        self.tasks.run_blocking(verify_size).await.inspect_err(warn).ok().map(|()| handle)
    }

    /// Returns the downloads that are not finished.
    async fn download_batch(
        self: &Arc<Self>,
        (node, mode): (NodeIndex, ReadMode),
        Batch { mut downloads, size_bytes }: Batch,
        meter: &TransferMeter,
    ) -> Vec<Download> {
        // A forwarded read waits for another node's download, so holding permits could deadlock.
        let permit_count = match mode {
            ReadMode::Forwarded => 0,
            _ => size_bytes.min(SMALL_OBJECT_WINDOW_BYTES as u64) as u32,
        };
        let _permits = self.transfers.small_object_window.acquire_many(permit_count).await;

        let hashes = downloads.iter().map(|download| download.handle.hash).collect();
        let forwarded = downloads.iter().filter(|_| mode == ReadMode::Forwarded);
        let depths = forwarded.map(Download::get_depth).collect();
        let request = ReadObjects { hashes, mode, depths, expected_bytes: size_bytes };
        let (request_time, call) = (Instant::now(), self.call(node, request, size_bytes));
        let list_alternatives = |is_overdue| {
            downloads.iter().flat_map(|d| self.list_alternatives(d, is_overdue)).collect()
        };
        let hedge = self.wait_for_download_hedge(
            &downloads[0],
            (node, mode),
            size_bytes,
            list_alternatives,
        );
        let Some(reply) = run_until(call, hedge).await else {
            downloads.iter_mut().for_each(|download| self.defer_source(download, node));
            return downloads;
        };
        let Some(contents) = reply.filter(|contents| contents.len() == downloads.len()) else {
            return downloads;
        };
        if contents.iter().all(|content| matches!(content, Content::Deferred)) {
            return downloads;
        }
        for (download, content) in downloads.iter_mut().zip(&contents) {
            let hash = download.handle.hash;
            if let Content::ChunkHashes(bytes) = content
                && download.handle == create_placeholder(hash)
                && let Some(handle) = self.identify_blob(node, download, bytes.clone(), meter).await
            {
                download.handle = handle;
                download.sources.push((node, mode));
            }
        }
        let lengths = contents.iter().map(|content| match content {
            Content::Object(_, bytes) => bytes.len(),
            _ => 0,
        });
        let received_bytes: usize = lengths.sum();
        self.transfers.record_reply(node, request_time, received_bytes, meter);
        let store_objects = move |state: &Arc<Self>| {
            let mut unfinished = Vec::new();
            for (mut download, content) in downloads.into_iter().zip(contents) {
                match content {
                    Content::Object(kind, bytes) => {
                        // A slice of the reply would keep the whole reply in the cache.
                        let is_whole_reply = bytes.len() == received_bytes && bytes.len() > 4096;
                        let bytes = if is_whole_reply { bytes } else { bytes.to_vec().into() };
                        match Object::new(kind, bytes) {
                            Ok(object) if object.handle().hash == download.handle.hash => {
                                state.store.insert_cached(object);
                                state.finish_download(&download, true);
                                continue;
                            }
                            _ => {
                                tracing::warn!(node, hash = %download.handle.hash, "received a corrupt object")
                            }
                        }
                    }
                    Content::Redirect(position) if mode == ReadMode::Redirectable => {
                        download.follow_redirect(node, &position);
                    }
                    Content::Deferred => download.sources.push((node, mode)),
                    Content::Length(length) if length > download.length => {
                        download.length = length;
                        download.sources.push((node, mode));
                    }
                    _ => {}
                }
                unfinished.push(download);
            }
            unfinished
        };
        self.run_work(received_bytes as u64, store_objects).await
    }
}
