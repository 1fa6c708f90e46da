//! Downloads striped blobs of which no node has supplied a plain copy.

use super::forwarding::{BLOCKED_DEPTH, ROOT_DEPTH};
use super::{Download, TransferMeter};
use crate::messages::ReadMode;
use crate::objects::ObjectRecord;
use crate::state::State;
use crate::stripes::StripeLocation;
use hashfold_model::{Handle, NodeIndex, Object};
use hashfold_store::is_large_blob;
use std::{future::pending, sync::Arc, time::Duration};
use tokio::time::sleep;

/// A home is slow if its reader receives less than `MIN_BYTES_PER_INTERVAL` in this time.
const HOME_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// The same for a forwarder, which has nothing to send until it has decoded a row.
const FORWARDER_CHECK_INTERVAL: Duration = Duration::from_millis(1200);
const MIN_BYTES_PER_INTERVAL: u64 = 4 << 20;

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
        let _permit = self.acquire_blob_permit(&download).await;
        download.set_depth(ROOT_DEPTH);
        if is_large_blob(&download.handle) && !self.options.pulls_from_holders {
            download.join_tree(&self.join_broadcast(&location.stripe).await);
            download = self.download_from_sources(download, meter).await?;
        }
        self.download_shards(download, location, meter).await
    }

    /// Returns the blob's stripe once `source`, which is the last for a plain copy, proves slow.
    pub(super) async fn wait_for_stripe_hedge(
        self: &Arc<Self>,
        download: &Download,
        (source, mode): (NodeIndex, ReadMode),
    ) -> StripeLocation {
        let Handle { hash, size, .. } = download.handle;
        if !download.sources.is_empty() || size < self.get_storage_policy().min_striped_bytes {
            return pending().await;
        }
        let interval = match mode {
            ReadMode::Forwarded => FORWARDER_CHECK_INTERVAL,
            _ => HOME_CHECK_INTERVAL,
        };
        // If all of this node's reads together are that slow, its own link is not the cause.
        let count_bytes = || self.transfers.received_bytes.get_byte_count();
        while !self.list_slow_nodes().contains(&source) {
            let expected_bytes = count_bytes() + MIN_BYTES_PER_INTERVAL;
            sleep(interval).await;
            if count_bytes() < expected_bytes {
                break;
            }
        }
        let record = self.read_records::<ObjectRecord>(&[hash]).await.pop().flatten();
        let Some(location) = record.and_then(|record| record.locate_stripe(hash)) else {
            return pending().await;
        };
        tracing::trace!(target: "mechanism", source, "hedged read");
        location
    }

    /// Returns `download` if it is not finished.
    pub(super) async fn download_shards(
        self: &Arc<Self>,
        download: Download,
        location: &StripeLocation,
        meter: &TransferMeter,
    ) -> Option<Download> {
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
            download.set_depth(BLOCKED_DEPTH);
            return Some(download);
        }
        self.finish_download(&download, true);
        None
    }
}
