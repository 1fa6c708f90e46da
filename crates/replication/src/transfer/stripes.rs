//! Downloads striped blobs of which no node has supplied a plain copy.

use super::{Download, TransferMeter};
use crate::state::State;
use crate::stripes::StripeLocation;
use hashfold_model::Object;
use hashfold_store::is_large_blob;
use std::sync::Arc;

impl State {
    /// Returns `download` if it is not finished.
    pub(super) async fn download_stripe(
        self: &Arc<Self>,
        mut download: Download,
        location: Option<&StripeLocation>,
        meter: &TransferMeter,
    ) -> Option<Download> {
        let Some(location) = location else { return Some(download) };
        download.handle = location.stripe.handle;
        // Taken before joining a broadcast tree, so that every member of a tree makes progress.
        let _permit = self.transfers.blob_permits.acquire().await;
        if is_large_blob(&download.handle) && !self.options.pulls_from_holders {
            download.add_ancestors(&self.join_broadcast(&location.stripe).await);
            download = self.download_from_sources(download, meter).await?;
        }
        let receiving = async {
            let reader = self.open_stripe(location).await?;
            if !is_large_blob(&download.handle) {
                // Like any small object, it stays in memory, so that a full disk does not matter.
                let blob =
                    Object::from_blob(self.read_striped_chunk(&reader, 0, meter).await?.to_vec());
                (blob.handle() == download.handle).then_some(())?;
                self.run_blocking(move |state| state.store.insert_cached(blob)).await;
                return Some(());
            }
            let writer = self.open_writer(&download, &reader.chunk_hashes).await?;
            self.receive_stripe(&reader, &writer, meter).await
        };
        if receiving.await.is_none() {
            return Some(download);
        }
        self.finish_download(&download, true);
        None
    }
}
