//! Verifies this node's fragments, and rebuilds a damaged one from the other nodes' fragments.

use crate::fragments::FragmentRecord;
use crate::{ArchiveError, Result, state::State};
use hashfold_model::{Hash, Set};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// Fragments have at most about 1 MiB, so this limits the scrub to about 50 MB a second.
const VERIFICATION_DELAY: Duration = Duration::from_millis(20);
/// The pause before the first check, and before a failed repair is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(30);
/// The fragments are verified in this many parts, so that a restart repeats little.
const PART_COUNT: u32 = 8;

impl State {
    /// A check without reads runs after a start and after a loss. Each interval verifies all parts.
    pub async fn run_scrub(self: Arc<Self>) {
        let objects = self.fragments.objects.clone();
        let (mut losses, interval) =
            (objects.subscribe_losses(), self.options.scrub_interval / PART_COUNT);
        let mut cursor =
            self.tasks.run_blocking(move || objects.find_scrub_cursor()).await.unwrap_or(0);
        let mut verification_at = tokio::time::Instant::now() + interval;
        let mut retry_delay = Some(RETRY_DELAY);
        loop {
            let part = tokio::select! {
                biased;
                () = tokio::time::sleep_until(verification_at) => Some(cursor),
                () = sleep(retry_delay.unwrap_or_default()), if retry_delay.is_some() => None,
                _ = losses.recv(), if retry_delay.is_none() => None,
            };
            self.control.wait_until_ready().await;
            retry_delay = match self.scrub_fragments(part).await {
                Ok(()) => None,
                Err(_) => Some(retry_delay.map_or(RETRY_DELAY, |delay| 2 * delay)),
            };
            if part.is_some() {
                cursor = (cursor + 1) % PART_COUNT;
                let objects = self.fragments.objects.clone();
                let saving = self.tasks.run_blocking(move || objects.save_scrub_cursor(cursor));
                if let Err(error) = saving.await {
                    tracing::debug!(%error, "cannot save the scrub's cursor");
                }
                verification_at = tokio::time::Instant::now() + interval;
                retry_delay = retry_delay.map(|_| RETRY_DELAY);
            }
        }
    }

    async fn scrub_fragments(&self, verified_part: Option<u32>) -> Result<()> {
        let fragments = self.fragments.clone();
        // A record is written before its fragment, so in this order a new fragment has its record.
        let list = move || -> Result<_> {
            let replicas = fragments.objects.list_replicas(Hash::default(), usize::MAX)?;
            Ok((replicas, fragments.list_records()?))
        };
        let (replicas, records) = self.tasks.run_blocking(list).await?;
        let recorded_hashes: Set<Hash> = records.iter().map(|(_, record)| record.hash).collect();
        for hash in replicas.iter().map(|replica| replica.handle.hash) {
            if !recorded_hashes.contains(&hash) {
                self.restore_record(hash).await?;
            }
        }
        let mut result = Ok(());
        for (pack, record) in records {
            if verified_part == Some(u32::from(pack.0[0]) % PART_COUNT) {
                sleep(VERIFICATION_DELAY).await;
                let objects = self.fragments.objects.clone();
                self.tasks.run_blocking(move || objects.verify_object(&record.hash)).await?;
            }
            let is_expired = record.renewed_at_ms < self.control.get_pack_horizon_ms();
            if !is_expired && self.fragments.is_lost(&pack, &record).await {
                result = self.rebuild_fragment(pack, record).await.and(result);
            }
        }
        result
    }

    /// The fragment's renewal time is lost, so it is kept for another retention period.
    async fn restore_record(&self, hash: Hash) -> Result<()> {
        let objects = self.fragments.objects.clone();
        if let Some(object) = self.tasks.run_blocking(move || objects.read_object(&hash)).await? {
            self.fragments.insert_fragment(object, self.get_renewal_time_ms()).await?;
        }
        Ok(())
    }

    async fn rebuild_fragment(&self, pack: Hash, record: FragmentRecord) -> Result<()> {
        let (layout, payload) = self.read_payload(pack).await?;
        let encode = move || layout.encode_fragments(payload)?.into_iter().nth(record.index);
        let object = self.tasks.run_blocking(encode).await;
        let object = object.filter(|object| object.handle().hash == record.hash);
        self.fragments
            .insert_fragment(object.ok_or(ArchiveError::Unavailable)?, record.renewed_at_ms)
            .await?;
        tracing::info!(%pack, "rebuilt a damaged fragment");
        Ok(())
    }
}
