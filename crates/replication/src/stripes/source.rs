//! A stripe as the source of a download, which reads it chunk by chunk.
//!
//! A chunk comes from its data shard. Without that, its whole row is decoded, and supplies the row's
//! other chunks too.

use super::{StripeLocation, StripeReader};
use crate::TransferMeter;
use crate::state::State;
use bytes::Bytes;
use hashfold_model::NodeIndex;
use hashfold_store::ChunkHashes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use tokio::sync::OnceCell;

/// The read-ahead of a download seldom spans more rows at once.
const MAX_ROW_COUNT: usize = 4;

/// `None` if too few shards were readable.
type DecodedRow = OnceCell<Option<Vec<Bytes>>>;

pub struct StripeSource {
    pub location: StripeLocation,
    reader: OnceLock<StripeReader>,
    /// The rows that were decoded last, oldest first.
    rows: Mutex<VecDeque<(u64, Arc<DecodedRow>)>>,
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
        let is_decoded = self.rows.lock().iter().any(|(other, _)| *other == row);
        if !(is_decoded || needs_row && is_degraded())
            && let Some(chunk) = state.read_data_chunk(reader, index, meter).await
        {
            return Some(chunk);
        }
        let decode_row = || async {
            let _permit = state.stripes.reading_permits.acquire().await;
            state.read_row(reader, row, meter).await
        };
        let decoded_row = self.open_row(row);
        let chunks = decoded_row.get_or_init(decode_row).await.as_ref();
        chunks?.get((index % data_count) as usize).cloned()
    }

    fn open_row(&self, row: u64) -> Arc<DecodedRow> {
        let mut rows = self.rows.lock();
        if let Some((_, decoded_row)) = rows.iter().find(|(other, _)| *other == row) {
            return decoded_row.clone();
        }
        if rows.len() == MAX_ROW_COUNT {
            rows.pop_front();
        }
        let decoded_row = Arc::<DecodedRow>::default();
        rows.push_back((row, decoded_row.clone()));
        decoded_row
    }
}
