//! Serves the chunk hashes and the chunks of large blobs.

use super::{peers, tracker};
use crate::messages::{ReadChunk, declare_rpcs};
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use hashfold_model::{Hash, Map, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const READER_LIFETIME: Duration = Duration::from_secs(30);
const MAX_READER_COUNT: usize = 3;
const BLOBS_PER_GENERATION: usize = 4096;

declare_rpcs! {
    234: OpenBlob => OpenedBlob,
}

#[derive(Serialize, Deserialize)]
pub struct OpenBlob {
    pub hash: Hash,
}

#[derive(Serialize, Deserialize)]
pub struct OpenedBlob {
    /// `None` unless the receiver has the whole blob.
    pub chunk_hashes: Option<Bytes>,
    /// The other nodes that have recently opened the blob there, up to a few.
    pub other_reader_count: u32,
}

type Readers = SmallVec<[(NodeIndex, Instant); MAX_READER_COUNT]>;

/// The last nodes that have opened each blob. It reveals sharing that no graph shows, as between jobs.
#[derive(Default)]
pub struct RecentReaders {
    current: Map<Hash, Readers>,
    previous: Map<Hash, Readers>,
}

impl RecentReaders {
    /// Returns the number of other readers.
    fn add_reader(&mut self, hash: Hash, reader: NodeIndex) -> u32 {
        if self.current.len() >= BLOBS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        let readers = (self.current.entry(hash))
            .or_insert_with(|| self.previous.remove(&hash).unwrap_or_default());
        readers.retain(|(node, time)| *node != reader && time.elapsed() < READER_LIFETIME);
        readers.truncate(MAX_READER_COUNT - 1);
        readers.insert(0, (reader, Instant::now()));
        readers.len() as u32 - 1
    }
}

pub fn register_handlers(state: &Arc<State>) {
    state.serve(handle_open_blob);
    state.serve(handle_read_chunk);
    state.serve(peers::handle_await_chunk);
    state.serve(tracker::handle_track_chunks);
}

async fn handle_open_blob(
    state: Arc<State>,
    reader: NodeIndex,
    OpenBlob { hash }: OpenBlob,
) -> Option<OpenedBlob> {
    state.transfers.link.lock().record_request(reader);
    let other_reader_count = state.transfers.blobs.recent_readers.lock().add_reader(hash, reader);
    let _pins = state.load_virtual_copies([hash].into_iter()).await;
    let hashes = state.run_blocking(move |state| state.store.read_chunk_hashes(&hash)).await;
    let chunk_hashes = log_storage_error(hashes).flatten().map(|hashes| hashes.bytes().clone());
    Some(OpenedBlob { chunk_hashes, other_reader_count })
}

async fn handle_read_chunk(
    state: Arc<State>,
    reader: NodeIndex,
    ReadChunk { hash, index }: ReadChunk,
) -> Option<Bytes> {
    state.transfers.link.lock().record_request(reader);
    let _pins = state.load_virtual_copies([hash].into_iter()).await;
    let bytes = state.run_blocking(move |state| state.read_local_chunk(&hash, index)).await?;
    if let Some(download) = state.transfers.blobs.table.lock().downloads.get(&hash) {
        download.blob.add_surplus(1);
    }
    state.transfers.sent_bytes.add_bytes(bytes.len());
    Some(bytes)
}
