//! Has the nodes upload each object that a tenant may read, and that the backup lacks.

use super::Session;
use crate::collector::Collector;
use crate::format::{PART_BYTES, Segment};
use crate::segments::UploadSegment;
use crate::{BackupError, Result};
use futures::{StreamExt, stream};
use hashfold_model::{Hash, Location, Map, NodeIndex, TenantId};
use hashfold_replication::{ExportedObject, ExportedRecord};
use hashfold_store::is_large_blob;
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const MAX_QUEUED_OBJECT_COUNT: usize = 64 << 10;
const MAX_BATCH_OBJECT_COUNT: usize = 4096;
const LOST_OBJECT_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Each map has the merged versions of the records that the session has read for an object.
#[derive(Default)]
pub struct ObjectQueue {
    /// Those of the round's control state. A later removal does not excuse an object's absence.
    closed_epochs: Arc<BTreeMap<TenantId, u64>>,
    queued: Map<Hash, ExportedRecord>,
    /// Their upload has failed in this round.
    unreadable: Map<Hash, ExportedRecord>,
    /// No member has them.
    lost: Map<Hash, ExportedRecord>,
    lost_retry_time: Option<Instant>,
}

impl ObjectQueue {
    pub fn is_full(&self) -> bool {
        self.queued.len() >= MAX_QUEUED_OBJECT_COUNT
    }

    fn remove_record(&mut self, hash: &Hash) -> Option<ExportedRecord> {
        [&mut self.queued, &mut self.unreadable, &mut self.lost]
            .into_iter()
            .find_map(|map| map.remove(hash))
    }
}

/// One list for each large blob, and lists of about [`PART_BYTES`] for the others of each holder.
fn group_objects(objects: Vec<ExportedObject>) -> Vec<Vec<Location>> {
    let (mut groups, mut batches) =
        (Vec::new(), Map::<Option<NodeIndex>, (u64, Vec<_>)>::default());
    for ExportedObject { location, size_bytes, .. } in objects {
        let Some(location) = location else { continue };
        let holder_index = location.handle.hash.select_range(location.holders.len().max(1));
        if is_large_blob(&location.handle) {
            groups.push(vec![location]);
            continue;
        }
        let holder = location.holders.get(holder_index).copied();
        let (batch_bytes, batch) = batches.entry(holder).or_default();
        *batch_bytes += size_bytes;
        batch.push(location);
        if *batch_bytes >= PART_BYTES || batch.len() == MAX_BATCH_OBJECT_COUNT {
            *batch_bytes = 0;
            groups.push(std::mem::take(batch));
        }
    }
    groups.extend(batches.into_values().map(|(_, batch)| batch).filter(|batch| !batch.is_empty()));
    groups
}

impl Session<'_> {
    async fn inspect_records(
        &self,
        records: Vec<ExportedRecord>,
        closed_epochs: Option<Arc<BTreeMap<TenantId, u64>>>,
    ) -> Result<Vec<ExportedObject>> {
        let replication = self.backup.replication.clone();
        let inspect =
            move || replication.inspect_object_records(&records, closed_epochs.as_deref());
        Ok(self.backup.options.tasks.run_blocking(inspect).await?)
    }

    async fn inspect_for_round(&self, records: Vec<ExportedRecord>) -> Result<Vec<ExportedObject>> {
        self.inspect_records(records, Some(self.objects.closed_epochs.clone())).await
    }

    /// Queues the objects that earlier rounds could not read, and forgets the lost ones that are removed.
    pub(super) async fn begin_uploads(
        &mut self,
        closed_epochs: BTreeMap<TenantId, u64>,
    ) -> Result<()> {
        let queue = &mut self.objects;
        queue.closed_epochs = Arc::new(closed_epochs);
        queue.queued.extend(queue.unreadable.drain());
        if queue.lost_retry_time.is_none_or(|time| time <= Instant::now()) {
            queue.lost_retry_time = Some(Instant::now() + LOST_OBJECT_RETRY_INTERVAL);
            queue.queued.extend(queue.lost.drain());
        }
        let lost_records = queue.lost.values().cloned().collect();
        for object in self.inspect_for_round(lost_records).await? {
            if object.location.is_none() {
                self.objects.lost.remove(&object.record.key);
            }
        }
        Ok(())
    }

    /// Returns `records` in the form in which the backup stores them.
    pub(super) async fn queue_objects(
        &mut self,
        records: Vec<ExportedRecord>,
    ) -> Result<Vec<ExportedRecord>> {
        let are_saved = self.catalog.find_objects(records.iter().map(|r| r.key).collect()).await?;
        let objects = self.inspect_for_round(records.clone()).await?;
        for (mut record, _) in records.into_iter().zip(are_saved).filter(|(_, saved)| !saved) {
            let known = self.objects.remove_record(&record.key);
            if let Some(merged) = known.and_then(|known| record.merge_into(&known.value)) {
                record.value = merged.into();
            }
            self.objects.queued.insert(record.key, record);
        }
        Ok(objects.into_iter().map(|object| object.record).collect())
    }

    /// Empties the queue.
    pub(super) async fn upload_objects(&mut self) -> Result<()> {
        let mut records = std::mem::take(&mut self.objects.queued);
        let objects = self.inspect_for_round(records.values().cloned().collect()).await?;
        for object in objects.iter().filter(|object| object.location.is_none()) {
            records.remove(&object.record.key);
        }
        let (backup, destination) = (self.backup, &self.destination);
        let upload_group = |objects: Vec<Location>| async move {
            let first = &objects[0];
            let holder_index = first.handle.hash.select_range(first.holders.len().max(1));
            let mut holder = first.holders.get(holder_index).copied();
            let request = UploadSegment { destination: destination.clone(), objects };
            let handles = || request.objects.iter().map(|object| object.handle);
            backup
                .retry_request(|| backup.call_worker(holder.take(), handles(), request.clone()))
                .await
        };
        let uploads = stream::iter(group_objects(objects)).map(upload_group);
        let uploads = uploads.buffer_unordered(backup.count_transfers());
        let segments: Vec<Segment> = uploads.filter_map(std::future::ready).collect().await;
        for handle in segments.iter().flat_map(Segment::get_handles) {
            records.remove(&handle.hash);
        }
        self.objects.unreadable.extend(records);
        self.catalog.add_segments(&segments).await?;
        for segment in segments {
            let size_bytes = size_of_val(&segment) + size_of_val(segment.get_handles());
            self.page.segments.push(segment);
            self.grow_page(size_bytes).await;
        }
        Ok(())
    }

    /// Fails unless each unreadable object is lost. One that was removed after the round's control state
    /// is not, so a later state must be saved instead.
    pub(super) async fn count_lost_objects(&mut self, collector: &Collector<'_>) -> Result<u64> {
        let unreadable = &self.objects.unreadable;
        if let Some(&hash) = unreadable.keys().next() {
            let count = unreadable.len();
            let error = BackupError::Unavailable(format!("{count} objects are unreadable: {hash}"));
            let hashes = unreadable.keys().copied().collect();
            let mut missing_hashes = self.backup.replication.find_missing_objects(hashes).await;
            // Counted after the search. Fewer nodes cannot hide an object that has all its replicas or shards.
            if collector.count_silent_nodes() >= hashfold_model::REPLICA_COUNT {
                let lost_hashes = self.backup.replication.find_lost_objects(&missing_hashes).await;
                missing_hashes.retain(|hash| lost_hashes.contains(hash));
            }
            self.backup.control.wait_for_read_barrier().await?;
            let records = missing_hashes.iter().map(|hash| unreadable[hash].clone()).collect();
            let objects = self.inspect_records(records, None).await?;
            for hash in
                objects.iter().filter_map(|object| Some(object.location.as_ref()?.handle.hash))
            {
                tracing::warn!(%hash, "no node has an object that the backup lacks");
                self.objects.lost.extend(self.objects.unreadable.remove_entry(&hash));
            }
            self.objects.unreadable.is_empty().then_some(()).ok_or(error)?;
        }
        Ok(self.objects.lost.len() as u64)
    }
}
