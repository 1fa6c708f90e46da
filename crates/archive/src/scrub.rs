//! Verifies this node's fragments, and rebuilds a damaged one from the other nodes' fragments.

use crate::fragments::FragmentRecord;
use crate::{Result, state::State};
use hashfold_model::{Handle, Hash};
use hashfold_transport::watch;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;
use tokio::time::sleep;

const VERIFIED_BYTES_PER_SECOND: f64 = 50e6;
/// The cost of one read, in bytes.
const READ_COST_BYTES: u64 = 16 << 10;
const PAGE_FRAGMENT_COUNT: usize = 4096;
/// The first pause before a failed repair is tried again. It doubles.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The fragments are verified in this many parts, so that a restart repeats little.
const PART_COUNT: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RepairFailure {
    /// Every member is available, so the pack is one that was never completed, or is lost.
    Undecodable,
    Storage,
    NodesUnavailable,
}

impl State {
    /// A check without reads runs after a start and after a loss. Each interval verifies all parts.
    pub async fn run_scrub(self: Arc<Self>) {
        let objects = self.fragments.objects.clone();
        let (mut losses, interval) =
            (objects.subscribe_losses(), self.options.scrub_interval / PART_COUNT);
        let mut cursor =
            self.tasks.run_blocking(move || objects.find_scrub_cursor()).await.unwrap_or(0);
        let mut verification_at = tokio::time::Instant::now() + interval;
        let (mut views, mut retry_delay) = (self.view.clone(), Some(Duration::ZERO));
        let mut has_lost_data = self.fragments.objects.has_lost_data();
        let mut record_loss = self.fragments.table.subscribe_data_loss();
        loop {
            let is_pending = self.is_fragment_repair_pending.load(Ordering::SeqCst);
            let part = tokio::select! {
                biased;
                _ = losses.recv() => {
                    has_lost_data = true;
                    self.is_fragment_repair_pending.store(true, Ordering::SeqCst);
                    None
                }
                Ok(()) = record_loss.changed() => {
                    self.is_fragment_repair_pending.store(true, Ordering::SeqCst);
                    None
                }
                () = tokio::time::sleep_until(verification_at) => Some(cursor),
                () = sleep(retry_delay.unwrap_or_default()), if retry_delay.is_some() => None,
                Ok(()) = views.changed(), if is_pending => {
                    retry_delay = None;
                    None
                }
            };
            self.control.wait_until_ready().await;
            // This check covers the losses that are still queued.
            losses = losses.resubscribe();
            views.mark_unchanged();
            record_loss.mark_unchanged();
            let mut failure =
                self.scrub_fragments(part).await.unwrap_or(Some(RepairFailure::Storage));
            if self.fragments.table.has_lost_data() {
                failure = failure.max(self.replace_lost_records(&mut record_loss).await.err());
            }
            // A full disk also keeps the records of the fragments that it never acknowledged.
            let is_pending = failure == Some(RepairFailure::NodesUnavailable)
                || failure == Some(RepairFailure::Storage) && has_lost_data;
            has_lost_data &= is_pending;
            self.is_fragment_repair_pending.store(is_pending, Ordering::SeqCst);
            retry_delay = failure.map(|_| MIN_RETRY_DELAY.max(2 * retry_delay.unwrap_or_default()));
            if part.is_some() {
                cursor = (cursor + 1) % PART_COUNT;
                let objects = self.fragments.objects.clone();
                let saving = self.tasks.run_blocking(move || objects.save_scrub_cursor(cursor));
                if let Err(error) = saving.await {
                    tracing::debug!(%error, "cannot save the scrub's cursor");
                }
                verification_at = tokio::time::Instant::now() + interval;
                retry_delay = retry_delay.map(|_| MIN_RETRY_DELAY);
            }
        }
    }

    async fn scrub_fragments(&self, verified_part: Option<u32>) -> Result<Option<RepairFailure>> {
        let (mut failure, mut recorded_count, mut next_pack) = (None, 0, Some(Hash::default()));
        while let Some(first_pack) = next_pack {
            let fragments = self.fragments.clone();
            let read_page = move || -> Result<_> {
                let (records, last_pack) =
                    fragments.scan_records(first_pack, PAGE_FRAGMENT_COUNT)?;
                let add_replica = |(pack, record): (Hash, FragmentRecord)| {
                    (pack, record, fragments.objects.find_replica(&record.hash))
                };
                Ok((Vec::from_iter(records.into_iter().map(add_replica)), last_pack))
            };
            let (page, last_pack) = self.tasks.run_blocking(read_page).await?;
            next_pack = last_pack.and_then(|pack| pack.get_successor());
            for (pack, record, replica) in page {
                let is_intact = match replica {
                    Some(replica) if verified_part == Some(u32::from(pack.0[0]) % PART_COUNT) => {
                        self.verify_fragment(replica.handle).await?
                    }
                    _ => replica.is_some(),
                };
                recorded_count += u64::from(is_intact);
                // After a storage failure, decoding further packs would be in vain.
                if !is_intact
                    && failure != Some(RepairFailure::Storage)
                    && record.renewed_at_ms >= self.control.get_pack_horizon_ms()
                    && self.fragments.is_lost(&pack, &record).await
                {
                    failure = failure.max(self.rebuild_fragment(pack, record).await.err());
                }
            }
        }
        if self.fragments.objects.get_usage().durable_count != recorded_count {
            self.restore_missing_records().await?;
        }
        Ok(failure)
    }

    /// A fragment that is lost with its record shows only in the other nodes' records of its pack.
    async fn replace_lost_records(
        &self,
        record_loss: &mut watch::Receiver<bool>,
    ) -> std::result::Result<(), RepairFailure> {
        let is_refilled = tokio::select! {
            biased;
            // Further damage needs another survey.
            _ = record_loss.changed() => false,
            result = self.refill_all_packs() => result.is_ok(),
        };
        let is_replaced = is_refilled && self.fragments.table.clear_data_loss().await.is_ok();
        is_replaced.then_some(()).ok_or(RepairFailure::NodesUnavailable)
    }

    async fn verify_fragment(&self, Handle { hash, size, .. }: Handle) -> Result<bool> {
        let cost_bytes = (size + READ_COST_BYTES) as f64;
        sleep(Duration::from_secs_f64(cost_bytes / VERIFIED_BYTES_PER_SECOND)).await;
        let objects = self.fragments.objects.clone();
        Ok(self.tasks.run_blocking(move || objects.verify_object(&hash)).await?)
    }

    async fn restore_missing_records(&self) -> Result<()> {
        let mut next_hash = Some(Hash::default());
        while let Some(first_hash) = next_hash {
            let fragments = self.fragments.clone();
            let read_page = move || -> Result<_> {
                let replicas = fragments.objects.list_replicas(first_hash, PAGE_FRAGMENT_COUNT)?;
                let hashes = replicas.iter().map(|replica| replica.handle.hash);
                let unrecorded = Vec::from_iter(hashes.filter(|hash| !fragments.has_record(hash)));
                Ok((unrecorded, replicas.last().and_then(|last| last.handle.hash.get_successor())))
            };
            let unrecorded_hashes;
            (unrecorded_hashes, next_hash) = self.tasks.run_blocking(read_page).await?;
            for hash in unrecorded_hashes {
                self.restore_record(hash).await?;
            }
        }
        Ok(())
    }

    /// The fragment's renewal time is lost, so it is kept for another retention period.
    async fn restore_record(&self, hash: Hash) -> Result<()> {
        let objects = self.fragments.objects.clone();
        if let Some(object) = self.tasks.run_blocking(move || objects.read_object(&hash)).await? {
            self.fragments.insert_fragment(object, self.get_renewal_time_ms(), false).await?;
        }
        Ok(())
    }

    async fn rebuild_fragment(
        &self,
        pack: Hash,
        record: FragmentRecord,
    ) -> std::result::Result<(), RepairFailure> {
        let are_all_available =
            || self.list_available_nodes().len() == self.get_view().members().len();
        let were_all_available = are_all_available();
        let (layout, payload) =
            self.read_payload(pack).await.map_err(|_| {
                match were_all_available && are_all_available() {
                    true => RepairFailure::Undecodable,
                    false => RepairFailure::NodesUnavailable,
                }
            })?;
        let encode = move || layout.encode_fragments(payload)?.into_iter().nth(record.index);
        let object = self.tasks.run_blocking(encode).await;
        let object = object.filter(|object| object.handle().hash == record.hash);
        let object = object.ok_or(RepairFailure::Undecodable)?;
        if let Err(error) =
            self.fragments.insert_fragment(object, record.renewed_at_ms, false).await
        {
            tracing::warn!(%error, %pack, "cannot store a rebuilt fragment");
            return Err(RepairFailure::Storage);
        }
        tracing::info!(%pack, "rebuilt a damaged fragment");
        Ok(())
    }
}
