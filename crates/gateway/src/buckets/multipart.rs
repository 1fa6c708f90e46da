//! Multipart uploads, whose completion cannot replace a newer object even if a proxy delays it.
//!
//! The completion is conditional, like a single PUT. An upload that does not complete is aborted,
//! which also stops a delayed completion at a server that ignores the condition.

use super::OpenBucket;
use crate::error::Result;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{MultipartId, PutMode, PutPayload, aws::AmazonS3, path::Path};

pub const MIN_PART_BYTES: u64 = 8 << 20;
/// S3 allows 10,000, and gzip can enlarge its input slightly.
const MAX_PART_COUNT: u64 = 9000;
const CONCURRENT_PART_COUNT: usize = 3;
/// The memory that a node's uploads share if their parts exceed [`MIN_PART_BYTES`].
pub const MAX_LARGE_PART_MIB: u64 = 384;

/// An upload with all its parts. Dropping it before its completion aborts it.
pub(super) struct OpenUpload {
    store: AmazonS3,
    path: Path,
    pub id: MultipartId,
    parts: Vec<PartId>,
    size_bytes: u64,
    is_complete: bool,
}

impl Drop for OpenUpload {
    fn drop(&mut self) {
        if !self.is_complete {
            let (store, path, id) = (self.store.clone(), self.path.clone(), self.id.clone());
            tokio::spawn(async move { store.abort_multipart(&path, &id).await });
        }
    }
}

struct PartPlan {
    part_bytes: u64,
    concurrent_count: u64,
    /// Of [`MAX_LARGE_PART_MIB`].
    reserved_mib: u64,
}

fn plan_parts(length: u64) -> PartPlan {
    let part_bytes = MIN_PART_BYTES.max(length.div_ceil(MAX_PART_COUNT));
    let part_mib = part_bytes.div_ceil(1 << 20).min(MAX_LARGE_PART_MIB);
    let concurrent_count = (MAX_LARGE_PART_MIB / part_mib).min(CONCURRENT_PART_COUNT as u64);
    let reserved_mib = if part_bytes > MIN_PART_BYTES { concurrent_count * part_mib } else { 0 };
    PartPlan { part_bytes, concurrent_count, reserved_mib }
}

/// The parts that an upload of `length` bytes has in transit, and the one that it assembles.
pub(super) fn estimate_buffer_bytes(length: u64) -> u64 {
    let PartPlan { part_bytes, concurrent_count, .. } = plan_parts(length);
    length.min(part_bytes * (concurrent_count + 1))
}

/// All parts but the last have `part_bytes` bytes, which some servers require.
fn split_parts(
    chunks: BoxStream<'_, Result<Bytes>>,
    part_bytes: usize,
) -> BoxStream<'_, Result<PutPayload>> {
    stream::try_unfold((chunks.fuse(), Bytes::new()), move |(mut chunks, mut rest)| async move {
        let (mut pieces, mut free_bytes) = (Vec::new(), part_bytes);
        while free_bytes > 0 {
            if rest.is_empty() {
                let Some(chunk) = chunks.try_next().await? else { break };
                rest = chunk;
            }
            let piece = rest.split_to(rest.len().min(free_bytes));
            free_bytes -= piece.len();
            pieces.push(piece);
        }
        Ok((free_bytes < part_bytes).then(|| (PutPayload::from_iter(pieces), (chunks, rest))))
    })
    .boxed()
}

impl OpenBucket {
    /// `chunks` have about `length` bytes at most.
    pub(super) async fn put_parts(
        &self,
        path: &Path,
        chunks: BoxStream<'_, Result<Bytes>>,
        length: u64,
    ) -> Result<OpenUpload> {
        let PartPlan { part_bytes, concurrent_count, reserved_mib } = plan_parts(length);
        let _permits = self.large_part_permits.acquire_many(reserved_mib as u32).await;
        let convert_error = |error| self.convert_error(path.as_ref(), error);
        let id = &self.store.create_multipart(path).await.map_err(convert_error)?;
        let mut upload = OpenUpload {
            store: self.cleanup_store.clone(),
            path: path.clone(),
            id: id.clone(),
            parts: Vec::new(),
            size_bytes: 0,
            is_complete: false,
        };
        let send_part = move |(index, part): (usize, Result<PutPayload>)| async move {
            self.store.put_part(path, id, index, part?).await.map_err(convert_error)
        };
        let chunks = chunks.inspect_ok(|chunk| upload.size_bytes += chunk.len() as u64).boxed();
        let sends = split_parts(chunks, part_bytes as usize).enumerate().map(send_part).boxed();
        upload.parts = sends.buffered(concurrent_count as usize).try_collect().await?;
        Ok(upload)
    }

    /// Makes one attempt, and returns the object's size.
    pub(super) async fn complete_upload(
        &self,
        upload: &mut OpenUpload,
        mode: &PutMode,
    ) -> object_store::Result<u64> {
        let store = self.build_conditional_store(mode)?;
        store.complete_multipart(&upload.path, &upload.id, upload.parts.clone()).await?;
        upload.is_complete = true;
        Ok(upload.size_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_above_the_minimum_size_reserve_their_memory() {
        assert_eq!(plan_parts(64 << 30).reserved_mib, 0);
        for length in [80 << 30, 1 << 40, 3 << 40] {
            let PartPlan { part_bytes, concurrent_count, reserved_mib } = plan_parts(length);
            assert!(length.div_ceil(part_bytes) <= MAX_PART_COUNT && concurrent_count > 0);
            assert!(part_bytes * concurrent_count <= reserved_mib << 20);
            assert!(reserved_mib <= MAX_LARGE_PART_MIB);
        }
    }
}
