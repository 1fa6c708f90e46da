//! Downloads small striped blobs of which no node has supplied a plain copy.

use super::{Download, TransferMeter};
use crate::state::State;
use crate::stripes::{StripeLocation, StripeSource};
use hashfold_model::Object;
use hashfold_store::is_large_blob;
use std::sync::Arc;

impl State {
    /// Returns `download` if it is not finished. Its handle may be a placeholder for any blob.
    pub(super) async fn download_stripe(
        self: &Arc<Self>,
        mut download: Download,
        location: Option<&StripeLocation>,
        meter: &TransferMeter,
    ) -> Option<Download> {
        let Some(location) = location else { return Some(download) };
        download.handle = location.stripe.handle;
        if is_large_blob(&download.handle) {
            self.finish_large_download(download, Some(location), meter).await;
            return None;
        }
        let read_blob = async {
            let _permit = self.transfers.blob_permits.acquire().await;
            let source = StripeSource::new(location.clone());
            let hashes = source.read_hashes(self).await?;
            let blob = Object::from_blob(
                source.read_chunk(self, &hashes, (0, false), meter).await?.to_vec(),
            );
            (blob.handle() == download.handle).then_some(blob)
        };
        let Some(blob) = read_blob.await else { return Some(download) };
        // Like any small object, it stays in memory, so that a full disk does not matter.
        self.run_blocking(move |state| state.store.insert_cached(blob)).await;
        self.finish_download(&download, true);
        None
    }
}
