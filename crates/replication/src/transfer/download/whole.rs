//! Stores a whole copy of a blob, as one more reader of its download.

use super::super::TransferMeter;
use super::prediction::ReadPredictor;
use super::reader::{BlobReader, Caching};
use super::table::Urgency;
use super::tracker::SEGMENT_CHUNK_COUNT;
use crate::state::{State, log_storage_error};
use crate::stripes::StripeLocation;
use hashfold_model::{Hash, Location};
use hashfold_store::{BlobWriter, ChunkHashes, Retention};
use std::sync::Arc;

/// The chunks after the first missing one that may be requested. Only those in flight take memory.
const DECLARED_CHUNK_COUNT: u64 = 128;

/// Makes the download pass its chunks to a writer, until it is dropped.
struct WriterGuard<'a>(&'a State, Hash);

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        let _writer = self.0.transfers.blobs.table.lock().get_download(&self.1).writer.take();
    }
}

impl State {
    /// Puts the large blob into the cache. Returns `None` if a chunk is missing or cannot be stored.
    pub async fn download_blob(
        self: &Arc<Self>,
        location: &Location,
        stripe: Option<&StripeLocation>,
        meter: &TransferMeter,
    ) -> Option<()> {
        let _permit = self.transfers.blob_permits.acquire().await;
        let predictor = ReadPredictor::without_speculation(location.handle.size);
        let mut reader = BlobReader::new(self, location, Caching::Never, predictor, meter);
        stripe.into_iter().for_each(|stripe| reader.blob.add_stripe(stripe));
        let (hash, hashes) = (location.handle.hash, self.load_chunk_hashes(&reader.blob).await?);
        // The node may have produced or received the blob meanwhile.
        if self.store.find_handle(&hash).is_some() {
            return Some(());
        }
        let expected = Some(hashes.clone());
        let writer = self.run_blocking(|state| state.store.create_blob_writer(expected)).await;
        let writer = log_storage_error(writer)?;
        self.transfers.blobs.table.lock().get_download(&hash).writer = Some(writer.clone());
        let _guard = WriterGuard(self, hash);
        self.write_chunks(&mut reader, &hashes, &writer).await?;
        log_storage_error(writer.finish(Some(hash), Retention::Cached).await)?;
        self.run_blocking(move |state| state.store.remove_partial_copy(&hash)).await;
        Some(())
    }

    async fn write_chunks(
        &self,
        reader: &mut BlobReader,
        hashes: &ChunkHashes,
        writer: &BlobWriter,
    ) -> Option<()> {
        let chunk_count = hashes.chunk_count();
        for index in (0..chunk_count).filter(|index| !writer.has_chunk(*index)) {
            let end = (index + DECLARED_CHUNK_COUNT).next_multiple_of(SEGMENT_CHUNK_COUNT);
            reader.declare_chunks(&Vec::from_iter(index..end.min(chunk_count)), Urgency::Copy);
            let bytes = reader.read_declared_chunk(index).await.ok()?;
            // It arrived before the writer existed, or its request could not write it.
            if !writer.has_chunk(index) {
                let (writer, chunk_hash) = (writer.clone(), hashes.get_chunk_hash(index));
                let write = move || writer.write_hashed_chunk(index, chunk_hash, bytes);
                log_storage_error(self.tasks.run_blocking(write).await)?;
            }
        }
        Some(())
    }
}
