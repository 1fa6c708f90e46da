//! A stripe as the source of a download, which reads it chunk by chunk.
//!
//! A chunk comes from its data shard. Without that, its whole row is decoded, and supplies the row's
//! other chunks too while the node has room to cache it.

use super::{StripeLocation, StripeReader};
use crate::TransferMeter;
use crate::state::State;
use bytes::Bytes;
use hashfold_model::NodeIndex;
use hashfold_store::ChunkHashes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use tokio::sync::{OnceCell, OwnedSemaphorePermit};

/// The read-ahead of a download seldom spans more rows at once.
const MAX_ROW_COUNT: usize = 4;

/// `None` if too few shards were readable.
type DecodedRow = OnceCell<Option<Vec<Bytes>>>;

struct CachedRow {
    row: u64,
    chunks: Arc<DecodedRow>,
    /// The row is removed after as many reads as it has chunks.
    read_count: usize,
    permit: OwnedSemaphorePermit,
}

pub struct StripeSource {
    pub location: StripeLocation,
    reader: OnceLock<StripeReader>,
    /// The rows that were decoded last, oldest first.
    rows: Mutex<VecDeque<CachedRow>>,
}

impl StripeSource {
    pub fn new(location: StripeLocation) -> Self {
        Self { location, reader: OnceLock::new(), rows: Mutex::default() }
    }

    /// The node with the data shard of the chunk at `index`, unless that is avoided.
    pub fn find_shard_node(&self, state: &State, index: u64) -> Option<NodeIndex> {
        let shard_index = (index % u64::from(self.location.stripe.code.data_count)) as u8;
        match self.reader.get() {
            Some(reader) => state.find_prompt_shard_node(reader, shard_index),
            None => (self.location.holders.get(usize::from(shard_index)).copied())
                .filter(|node| state.is_shard_node_prompt(*node)),
        }
    }

    pub fn release_rows(&self) {
        self.rows.lock().clear();
    }

    pub async fn read_hashes(&self, state: &Arc<State>) -> Option<ChunkHashes> {
        let reader = state.open_stripe(&self.location).await?;
        Some(self.reader.get_or_init(|| reader).chunk_hashes.clone())
    }

    /// The caller must verify the chunk. With `needs_row`, it will read the row's other chunks too.
    pub async fn read_chunk(
        &self,
        state: &Arc<State>,
        hashes: &ChunkHashes,
        (index, needs_row): (u64, bool),
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let reader = self.reader.get_or_init(|| StripeReader::new(&self.location, hashes.clone()));
        let data_count = u64::from(self.location.stripe.code.data_count);
        let row = index / data_count;
        let is_degraded = || (0..data_count).any(|i| self.find_shard_node(state, i).is_none());
        let is_cached = self.rows.lock().iter().any(|cached| cached.row == row);
        let mut decoded_row = None;
        if is_cached || needs_row && is_degraded() {
            decoded_row = self.open_row(state, row);
        }
        if decoded_row.is_none()
            && let Some(chunk) = state.read_data_chunk(reader, index, meter).await
        {
            return Some(chunk);
        }
        let decode_row = || async {
            let _permit = state.stripes.reading_permits.acquire().await;
            state.read_row(reader, row, meter).await
        };
        let decoded_row = decoded_row.or_else(|| self.open_row(state, row)).unwrap_or_default();
        let chunks = decoded_row.get_or_init(decode_row).await.as_ref()?;
        self.rows.lock().retain_mut(|cached| {
            cached.read_count += usize::from(cached.row == row);
            cached.row != row || cached.read_count < chunks.len()
        });
        chunks.get((index % data_count) as usize).cloned()
    }

    /// Returns `None` if other downloads hold all of the node's cached rows.
    fn open_row(&self, state: &State, row: u64) -> Option<Arc<DecodedRow>> {
        let mut rows = self.rows.lock();
        if let Some(cached) = rows.iter().find(|cached| cached.row == row) {
            return Some(cached.chunks.clone());
        }
        let permits = (rows.len() < MAX_ROW_COUNT).then_some(&state.stripes.cached_row_permits);
        let permit = (permits.and_then(|permits| permits.clone().try_acquire_owned().ok()))
            .or_else(|| rows.pop_front().map(|oldest| oldest.permit))?;
        let chunks = Arc::<DecodedRow>::default();
        rows.push_back(CachedRow { row, chunks: chunks.clone(), read_count: 0, permit });
        Some(chunks)
    }
}
