//! Multipart uploads, whose completion cannot replace a newer object even if a proxy delays it.
//!
//! The completion is conditional, like a single PUT. An upload that does not complete is aborted,
//! which also stops a delayed completion at a server that ignores the condition.

use super::OpenBucket;
use crate::error::Result;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::multipart::MultipartStore;
use object_store::{MultipartId, PutPayload, aws::AmazonS3, path::Path};

const CONCURRENT_PART_COUNT: usize = 3;

/// Aborts the upload `id` when it is dropped, as after an error or the expiry of a lease.
struct OpenUpload {
    /// It has no deadline, since an abort changes no object.
    store: AmazonS3,
    path: Path,
    id: Option<MultipartId>,
}

impl Drop for OpenUpload {
    fn drop(&mut self) {
        if let Some(id) = self.id.take() {
            let (store, path) = (self.store.clone(), self.path.clone());
            tokio::spawn(async move { store.abort_multipart(&path, &id).await });
        }
    }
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
    pub(super) async fn put_parts(
        &self,
        path: &Path,
        chunks: BoxStream<'_, Result<Bytes>>,
        part_bytes: usize,
    ) -> Result<()> {
        let convert_error = |error| self.convert_error(path.as_ref(), error);
        let store = self.build_store(self.unleased_connector.clone()).map_err(convert_error)?;
        let id = &self.store.create_multipart(path).await.map_err(convert_error)?;
        let mut upload = OpenUpload { store, path: path.clone(), id: Some(id.clone()) };
        let send_part = move |(index, part): (usize, Result<PutPayload>)| async move {
            self.store.put_part(path, id, index, part?).await.map_err(convert_error)
        };
        let sends = split_parts(chunks, part_bytes).enumerate().map(send_part).boxed();
        let parts: &Vec<_> = &sends.buffered(CONCURRENT_PART_COUNT).try_collect().await?;
        self.write_conditionally(path, |mode| async move {
            let store = self.build_store(self.connector.with_condition(&mode))?;
            store.complete_multipart(path, id, parts.clone()).await
        })
        .await?;
        upload.id = None;
        Ok(())
    }
}
