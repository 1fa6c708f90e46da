//! Serves objects to other nodes, also while they are still arriving here.

use super::forwarding::ROOT_DEPTH;
use super::{DownloadEntry, Progress, estimate_length};
use crate::messages::{Content, FindObjects, ReadMode, ReadObjects, TreePosition};
use crate::state::{State, log_storage_error};
use futures::future::select_all;
use hashfold_model::{Hash, Kind, NodeIndex};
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
    state.serve(handle_find_objects);
    super::download::register_handlers(state);
    super::link_probes::register_handlers(state);
}

async fn handle_read_objects(
    state: Arc<State>,
    reader: NodeIndex,
    ReadObjects { hashes, mode, depths, expected_bytes }: ReadObjects,
) -> Option<Vec<Content>> {
    state.transfers.link.lock().record_request(reader);
    let forwarded = hashes.iter().zip(&depths).filter(|_| mode == ReadMode::Forwarded);
    let downloads: Option<Vec<_>> =
        forwarded.map(|(hash, depth)| state.find_download(hash, *depth)).collect();
    if let Some(downloads) = downloads.filter(|downloads| !downloads.is_empty()) {
        // Waiting for all objects could deadlock, since their trees order the nodes differently.
        let waits = downloads.into_iter().map(|download| {
            Box::pin(
                download.wait_for_progress(|progress| !matches!(progress, Progress::Searching)),
            )
        });
        timeout(FORWARDING_TIMEOUT, select_all(waits)).await.ok()?;
    }
    let _pins = state.load_virtual_copies(hashes.iter().copied()).await;
    // A longer list is off the async threads whatever its objects' sizes.
    let handles = hashes.iter().take(64).map(|hash| state.store.find_handle(hash));
    let size_bytes = handles.map(|handle| 1024 + handle.as_ref().map_or(0, estimate_length)).sum();
    let read_objects = move |state: &Arc<State>| {
        let mut reply_bytes = 0;
        let read_object = |(index, hash)| {
            if reply_bytes >= MAX_REPLY_BYTES {
                return Content::Deferred;
            }
            let depth = depths.get(index).copied().unwrap_or(ROOT_DEPTH);
            let content = state.read_content(hash, reader, mode, depth).unwrap_or(Content::Absent);
            if let Content::Object(_, bytes) = &content {
                if bytes.len() as u64 > expected_bytes.max(MAX_REPLY_BYTES) {
                    return Content::Length(bytes.len() as u64);
                }
                reply_bytes += bytes.len() as u64;
                state.transfers.sent_bytes.add_bytes(bytes.len());
            }
            content
        };
        hashes.iter().enumerate().map(read_object).collect()
    };
    Some(state.run_work(size_bytes, read_objects).await)
}

/// A download of this node, as a request sees it.
struct ForwardedDownload {
    progress: watch::Receiver<Progress>,
    depth: watch::Receiver<u32>,
    reader_depth: u32,
}

impl ForwardedDownload {
    fn may_reader_wait(&self) -> bool {
        *self.depth.borrow() < self.reader_depth
    }

    /// Also returns as soon as the reader may not wait for this download.
    async fn wait_for_progress(mut self, predicate: impl FnMut(&Progress) -> bool) {
        tokio::select! {
            biased;
            _ = self.progress.wait_for(predicate) => {}
            _ = self.depth.wait_for(|depth| *depth >= self.reader_depth) => {}
        }
    }
}

impl State {
    fn find_download(&self, hash: &Hash, reader_depth: u32) -> Option<ForwardedDownload> {
        let downloads = self.transfers.downloads.lock();
        let DownloadEntry { progress, depth, .. } = downloads.get(hash)?;
        Some(ForwardedDownload { progress: progress.clone(), depth: depth.clone(), reader_depth })
    }

    pub fn add_broadcast_reader(
        &self,
        hash: Hash,
        size_bytes: u64,
        reader: NodeIndex,
    ) -> TreePosition {
        let (view, slow_nodes) = (self.get_view(), self.list_slow_nodes());
        let can_forward = |node| {
            view.is_up(node) && self.transport.is_reachable(node) && !slow_nodes.contains(&node)
        };
        self.transfers.trees.lock().add_reader(hash, size_bytes, reader, can_forward)
    }

    fn read_content(
        &self,
        hash: &Hash,
        reader: NodeIndex,
        mode: ReadMode,
        reader_depth: u32,
    ) -> Option<Content> {
        if mode == ReadMode::Forwarded
            && let Some(download) = self.find_download(hash, reader_depth)
            && download.may_reader_wait()
            && matches!(*download.progress.borrow(), Progress::Searching)
        {
            return Some(Content::Deferred);
        }
        let handle = self.store.find_handle(hash)?;
        if is_large_blob(&handle) {
            let chunk_hashes = log_storage_error(self.store.read_chunk_hashes(hash)).flatten()?;
            return Some(Content::ChunkHashes(chunk_hashes.bytes().clone()));
        }
        let read_object = || log_storage_error(self.store.read_object(hash)).flatten();
        // Only reading a tree or a thunk reveals its length.
        let object = if handle.kind == Kind::Blob { None } else { Some(read_object()?) };
        let size_bytes = object.as_ref().map_or(handle.size, |object| object.bytes().len() as u64);
        if mode == ReadMode::Redirectable && size_bytes >= MIN_BROADCAST_BYTES {
            let position = self.add_broadcast_reader(*hash, size_bytes, reader);
            if !position.ancestors.is_empty() {
                return Some(Content::Redirect(position));
            }
        }
        Some(Content::Object(handle.kind, object.or_else(read_object)?.bytes().clone()))
    }
}

async fn handle_find_objects(
    state: Arc<State>,
    _reader: NodeIndex,
    request: FindObjects,
) -> Option<Vec<u32>> {
    let hashes = request.hashes.unpack()?;
    let size_bytes = size_of_val(&hashes[..]) as u64;
    let find_objects = move |state: &Arc<State>| {
        let found = (0..).zip(&hashes).filter(|(_, hash)| {
            state.store.find_handle(hash).is_some() || state.has_virtual_copy(hash)
        });
        found.map(|(offset, _)| offset).collect()
    };
    Some(state.run_work(size_bytes, find_objects).await)
}
