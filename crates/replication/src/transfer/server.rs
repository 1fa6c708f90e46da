//! Serves objects and chunks to other nodes, also while they are still arriving here.

use super::{Progress, estimate_length};
use crate::messages::{Content, FindObjects, ReadChunk, ReadMode, ReadObjects};
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use futures::future::select_all;
use hashfold_model::{Hash, Kind, NodeIndex, NodeList};
use hashfold_store::is_large_blob;
use hashfold_transport::watch;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// A redirect costs about as much as sending a shorter object.
const MIN_BROADCAST_BYTES: u64 = 32 << 10;
const MAX_REPLY_BYTES: u64 = 4 << 20;
/// Longer than an ancestor needs to replace a silent parent, also in a large cluster.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(30);

pub fn register_handlers(state: &Arc<State>) {
    state.serve(handle_read_objects);
    state.serve(handle_read_chunk);
    state.serve(handle_find_objects);
    super::link_probes::register_handlers(state);
}

async fn handle_read_objects(
    state: Arc<State>,
    reader: NodeIndex,
    ReadObjects { hashes, mode }: ReadObjects,
) -> Option<Vec<Content>> {
    state.transfers.link.lock().record_request(reader);
    if mode == ReadMode::Forwarded {
        // Waiting for all objects could deadlock, since their trees order the nodes differently.
        let downloads: Option<Vec<_>> =
            hashes.iter().map(|hash| state.find_download(hash)).collect();
        if let Some(downloads) = downloads.filter(|downloads| !downloads.is_empty()) {
            let waits = downloads.into_iter().map(|mut progress| {
                Box::pin(async move {
                    _ = progress
                        .wait_for(|progress| !matches!(progress, Progress::Searching))
                        .await;
                })
            });
            timeout(FORWARDING_TIMEOUT, select_all(waits)).await.ok()?;
        }
    }
    // A longer list is off the async threads whatever its objects' sizes.
    let handles = hashes.iter().take(64).map(|hash| state.store.find_handle(hash));
    let size_bytes = handles.map(|handle| 1024 + handle.as_ref().map_or(0, estimate_length)).sum();
    let read_objects = move |state: &Arc<State>| {
        let mut reply_bytes = 0;
        let read_object = |hash| {
            if reply_bytes >= MAX_REPLY_BYTES {
                return Content::Deferred;
            }
            let content = state.read_content(hash, reader, mode).unwrap_or(Content::Absent);
            if let Content::Object(_, bytes) = &content {
                reply_bytes += bytes.len() as u64;
                state.transfers.sent_bytes.add_bytes(bytes.len());
            }
            content
        };
        hashes.iter().map(read_object).collect()
    };
    Some(state.run_work(size_bytes, read_objects).await)
}

impl State {
    fn find_download(&self, hash: &Hash) -> Option<watch::Receiver<Progress>> {
        self.transfers.downloads.lock().get(hash).map(|entry| entry.progress.clone())
    }

    /// Returns the nearest live ancestors of `reader` in the object's broadcast tree.
    pub fn add_broadcast_reader(&self, hash: Hash, size_bytes: u64, reader: NodeIndex) -> NodeList {
        let view = self.get_view();
        let is_live = |node| view.is_up(node) && self.transport.is_reachable(node);
        self.transfers.trees.lock().add_reader(hash, size_bytes, reader, is_live)
    }

    fn read_content(&self, hash: &Hash, reader: NodeIndex, mode: ReadMode) -> Option<Content> {
        if mode == ReadMode::Forwarded
            && let Some(progress) = self.find_download(hash)
        {
            match &*progress.borrow() {
                Progress::Searching => return Some(Content::Deferred),
                Progress::Receiving(chunk_hashes, _) => {
                    return Some(Content::ChunkHashes(chunk_hashes.bytes().clone()));
                }
                Progress::Finished { .. } => {}
            }
        }
        let handle = self.store.find_handle(hash)?;
        let read_object = || log_storage_error(self.store.read_object(hash)).flatten();
        // Only reading a tree or a thunk reveals its length.
        let object = if handle.kind == Kind::Blob { None } else { Some(read_object()?) };
        let size_bytes = object.as_ref().map_or(handle.size, |object| object.bytes().len() as u64);
        if mode == ReadMode::Redirectable && size_bytes >= MIN_BROADCAST_BYTES {
            let ancestors = self.add_broadcast_reader(*hash, size_bytes, reader);
            if !ancestors.is_empty() {
                return Some(Content::Redirect(ancestors));
            }
        }
        if is_large_blob(&handle) {
            let chunk_hashes = log_storage_error(self.store.read_chunk_hashes(hash)).flatten()?;
            return Some(Content::ChunkHashes(chunk_hashes.bytes().clone()));
        }
        Some(Content::Object(handle.kind, object.or_else(read_object)?.bytes().clone()))
    }
}

async fn handle_read_chunk(
    state: Arc<State>,
    reader: NodeIndex,
    ReadChunk { hash, index }: ReadChunk,
) -> Option<Bytes> {
    state.transfers.link.lock().record_request(reader);
    let download = state.find_download(&hash).and_then(|progress| {
        let Progress::Receiving(_, writer) = progress.borrow().clone() else { return None };
        Some((progress, writer))
    });
    let mut partial_blob = None;
    if let Some((mut progress, writer)) = download {
        let is_finished = |progress: &Progress| matches!(progress, Progress::Finished { .. });
        let wait_for_chunk = async {
            tokio::select! {
                biased;
                () = writer.wait_for_chunk(index) => true,
                _ = progress.wait_for(is_finished) => false,
            }
        };
        let has_chunk = timeout(FORWARDING_TIMEOUT, wait_for_chunk).await.ok()?;
        partial_blob = has_chunk.then_some(writer);
    }
    let read_chunk = move |state: &Arc<State>| match partial_blob {
        Some(writer) => writer.read_chunk(index),
        None => state.store.read_chunk(&hash, index),
    };
    let bytes = log_storage_error(state.run_blocking(read_chunk).await).flatten()?;
    state.transfers.sent_bytes.add_bytes(bytes.len());
    Some(bytes)
}

async fn handle_find_objects(
    state: Arc<State>,
    _reader: NodeIndex,
    request: FindObjects,
) -> Option<Vec<u32>> {
    let hashes = request.hashes.unpack()?;
    let size_bytes = size_of_val(&hashes[..]) as u64;
    let find_objects = move |state: &Arc<State>| {
        let found = (0..).zip(&hashes).filter(|(_, hash)| state.store.find_handle(hash).is_some());
        found.map(|(offset, _)| offset).collect()
    };
    Some(state.run_work(size_bytes, find_objects).await)
}
