//! Saves the catalog's keys for aligned blocks of manifests, so that a new driver reads a few files
//! instead of one for each round. A synchronous backup withholds results until it has.

use super::catalog::{Catalog, CatalogKey};
use crate::format::format_summary_name;
use crate::repository::{CONCURRENT_READ_COUNT, Head, Repository};
use crate::{BackupError, Result};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;

/// In manifests. Each is a multiple of the next.
const BLOCK_LENGTHS: [u64; 3] = [32 * 32 * 32, 32 * 32, 32];
/// A block with more keys has no summary, since its requests cost little beside its bytes.
const MAX_KEY_COUNT: usize = 256 << 10;

/// The keys of the open block of each length. `None` if they are too many.
pub(super) struct OpenSummaries(Mutex<[Option<Vec<CatalogKey>>; BLOCK_LENGTHS.len()]>);

impl Default for OpenSummaries {
    fn default() -> Self {
        Self(Mutex::new(BLOCK_LENGTHS.map(|_| Some(Vec::new()))))
    }
}

impl OpenSummaries {
    pub fn add_keys(&self, keys: &[CatalogKey]) {
        for block in self.0.lock().iter_mut() {
            block.take_if(|known| known.len() + keys.len() > MAX_KEY_COUNT);
            block.iter_mut().for_each(|known| known.extend_from_slice(keys));
        }
    }

    /// Returns the length and the keys of each block that ends with manifest `sequence_number`.
    fn close_blocks(&self, sequence_number: u64) -> Vec<(u64, Vec<CatalogKey>)> {
        let mut blocks = self.0.lock();
        let blocks = BLOCK_LENGTHS.into_iter().zip(blocks.iter_mut());
        let closed = blocks.filter(|(length, _)| sequence_number.is_multiple_of(*length));
        closed.filter_map(|(length, keys)| Some((length, keys.replace(Vec::new())?))).collect()
    }
}

impl Catalog {
    /// Call it after each appended manifest, when the backup has all keys.
    pub async fn save_summaries(&self, repository: &Repository, head: &Head) {
        for (length, keys) in self.summaries.close_blocks(head.sequence_number) {
            let name = format_summary_name(head.hash, length);
            if let Err(error) = repository.write_value(&name, &keys).await {
                tracing::debug!(%error, "cannot save a summary");
            }
        }
    }

    /// Adds what the first `manifest_count` manifests have, and returns the last.
    pub async fn load_manifests(
        &self,
        repository: &Repository,
        manifest_count: u64,
    ) -> Result<Option<Head>> {
        // An expiry rule removes it before the others.
        if manifest_count > 0 {
            repository.read_head(1).await?;
        }
        self.load_blocks(repository, None, manifest_count, &BLOCK_LENGTHS).await
    }

    /// Adds the manifests after `head` through `last_number`. `head` ends a block of each of `lengths`.
    fn load_blocks<'a>(
        &'a self,
        repository: &'a Repository,
        mut head: Option<Head>,
        last_number: u64,
        lengths: &'a [u64],
    ) -> BoxFuture<'a, Result<Option<Head>>> {
        async move {
            let Some((&length, shorter_lengths)) = lengths.split_first() else {
                return repository.visit_pages_after(head, last_number, |p| self.add_page(p)).await;
            };
            let read_summary = |block_index: u64| async move {
                let last = repository.read_head((block_index + 1) * length).await?;
                match repository.read_value(&format_summary_name(last.hash, length)).await {
                    Err(error @ BackupError::Unavailable(_)) => Err(error),
                    keys => Ok((last, keys.ok())),
                }
            };
            let first_index = head.as_ref().map_or(0, |head| head.sequence_number) / length;
            let summaries = stream::iter(first_index..last_number / length).map(read_summary);
            let mut summaries = summaries.buffered(CONCURRENT_READ_COUNT);
            while let Some((last, keys)) = summaries.try_next().await? {
                let number = last.sequence_number;
                match keys {
                    Some(keys) => self.add_keys(keys).await?,
                    None => _ = self.load_blocks(repository, head, number, shorter_lengths).await?,
                }
                self.summaries.close_blocks(number);
                head = Some(last);
            }
            self.load_blocks(repository, head, last_number, shorter_lengths).await
        }
        .boxed()
    }
}
