//! Has the nodes upload each object that a tenant may read, and that the backup lacks.

use super::Session;
use crate::collector::Collector;
use crate::format::{PART_BYTES, Segment};
use crate::segments::UploadSegment;
use crate::writer::ManifestWriter;
use crate::{BackupError, Result};
use hashfold_model::{Hash, Location, Map, NodeIndex, Set, TenantId};
use hashfold_replication::{ExportedObject, ExportedRecord};
use hashfold_store::is_large_blob;
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::{sync::Semaphore, task::JoinSet, time::Instant};

/// The objects that are inspected and grouped at once.
const MAX_QUEUED_OBJECT_COUNT: usize = 64 << 10;
/// Each takes a few hundred bytes of memory. Beyond it, a round waits for uploads, whoever they are for.
const MAX_UPLOADING_OBJECT_COUNT: usize = 256 << 10;
const MAX_BATCH_OBJECT_COUNT: usize = 4096;
const LOST_OBJECT_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// An object that the backup needs, and lacks.
struct PendingObject {
    /// The merge of the versions that the session has read.
    record: ExportedRecord,
    /// The first round whose state may rely on it.
    round_number: u64,
    /// Those that may read it.
    tenants: Vec<TenantId>,
    /// Otherwise its upload has failed, and the next round repeats it.
    is_uploading: bool,
}

#[derive(Default)]
struct TenantCounts {
    /// The pending objects by their `round_number`.
    pending_counts: BTreeMap<u64, usize>,
    uploading_count: usize,
}

struct FinishedUpload {
    round_number: u64,
    hashes: Vec<Hash>,
    /// It omits the unreadable objects.
    segment: Option<Segment>,
}

#[derive(Default)]
pub struct ObjectQueue {
    /// Those of the round's control state. A later removal does not excuse an object's absence.
    closed_epochs: Arc<BTreeMap<TenantId, u64>>,
    /// The records that are not inspected yet, each merged with its earlier versions.
    queued: Map<Hash, ExportedRecord>,
    pending: Map<Hash, PendingObject>,
    tenant_counts: BTreeMap<TenantId, TenantCounts>,
    /// The pending objects that are not uploading.
    unreadable: Set<Hash>,
    has_unclassified_objects: bool,
    /// No member has them.
    lost: Map<Hash, ExportedRecord>,
    lost_retry_time: Option<Instant>,
    uploads: JoinSet<FinishedUpload>,
    finished_uploads: Vec<FinishedUpload>,
    /// The uploads of the current round that have not finished.
    recent_upload_count: usize,
    /// Each tenant has its own limit, so that none waits behind the queue of another.
    tenant_permits: Map<TenantId, Arc<Semaphore>>,
}

impl ObjectQueue {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_uploads(&self) -> bool {
        self.pending.len() > self.unreadable.len()
    }

    pub fn has_recent_uploads(&self) -> bool {
        self.recent_upload_count > 0
    }

    pub fn has_uploads_of(&self, tenant: TenantId) -> bool {
        self.tenant_counts.get(&tenant).is_some_and(|counts| counts.uploading_count > 0)
    }

    pub fn count_lost_objects(&self) -> u64 {
        self.lost.len() as u64
    }

    /// Each tenant with pending objects, and the first round that may rely on one of them.
    pub fn iterate_oldest_rounds(&self) -> impl Iterator<Item = (TenantId, u64)> {
        let counts = self.tenant_counts.iter();
        counts.filter_map(|(tenant, c)| Some((*tenant, *c.pending_counts.first_key_value()?.0)))
    }

    /// Cancel safe. It never returns if no upload runs.
    pub async fn wait_for_upload(&mut self) {
        let Some(result) = self.uploads.join_next().await else {
            return std::future::pending().await;
        };
        self.finished_uploads.extend(result.ok());
    }

    fn insert_pending(&mut self, object: PendingObject) {
        for tenant in &object.tenants {
            let counts = self.tenant_counts.entry(*tenant).or_default();
            *counts.pending_counts.entry(object.round_number).or_default() += 1;
            counts.uploading_count += usize::from(object.is_uploading);
        }
        self.unreadable.extend((!object.is_uploading).then_some(object.record.key));
        self.pending.insert(object.record.key, object);
    }

    fn remove_pending(&mut self, hash: &Hash) -> Option<PendingObject> {
        let object = self.pending.remove(hash)?;
        self.unreadable.remove(hash);
        for tenant in &object.tenants {
            let counts = self.tenant_counts.get_mut(tenant)?;
            counts.uploading_count -= usize::from(object.is_uploading);
            let count = counts.pending_counts.get_mut(&object.round_number)?;
            *count -= 1;
            if *count == 0 {
                counts.pending_counts.remove(&object.round_number);
            }
        }
        Some(object)
    }

    fn queue_record(&mut self, mut record: ExportedRecord) {
        let known = self.queued.remove(&record.key).or_else(|| self.lost.remove(&record.key));
        let known = known.as_ref().or(self.pending.get(&record.key).map(|object| &object.record));
        if let Some(merged) = known.and_then(|known| record.merge_into(&known.value)) {
            record.value = merged.into();
        }
        self.queued.insert(record.key, record);
    }
}

fn select_holder(location: &Location) -> Option<NodeIndex> {
    let holder_index = location.handle.hash.select_range(location.holders.len().max(1));
    location.holders.get(holder_index).copied()
}

/// One list for each large blob, and lists of about [`PART_BYTES`] for the others of each tenant and holder.
fn group_objects(objects: Vec<ExportedObject>) -> Vec<(TenantId, Vec<Location>)> {
    let (mut groups, mut batches) = (Vec::new(), Map::<_, (u64, Vec<_>)>::default());
    for ExportedObject { location, size_bytes, tenants, .. } in objects {
        let (Some(location), Some(&tenant)) = (location, tenants.first()) else { continue };
        if is_large_blob(&location.handle) {
            groups.push((tenant, vec![location]));
            continue;
        }
        let (batch_bytes, batch) = batches.entry((tenant, select_holder(&location))).or_default();
        *batch_bytes += size_bytes;
        batch.push(location);
        if *batch_bytes >= PART_BYTES || batch.len() == MAX_BATCH_OBJECT_COUNT {
            *batch_bytes = 0;
            groups.push((tenant, std::mem::take(batch)));
        }
    }
    let batches = batches.into_iter().map(|((tenant, _), (_, batch))| (tenant, batch));
    groups.extend(batches.filter(|(_, batch)| !batch.is_empty()));
    groups
}

async fn upload_group(
    writer: &ManifestWriter,
    objects: Vec<Location>,
    may_have_parts: bool,
) -> Option<Segment> {
    let (backup, mut holder) = (&writer.backup, select_holder(&objects[0]));
    // All attempts use one generation, so that each finds the parts of the previous one.
    let (destination, generation) = (writer.destination.clone(), writer.get_generation());
    let mut next_request = UploadSegment { destination, generation, may_have_parts, objects };
    let send_request = || {
        let request = next_request.clone();
        next_request.may_have_parts = true;
        let handles = Vec::from_iter(request.objects.iter().map(|object| object.handle));
        backup.call_worker(holder.take(), handles.into_iter(), request)
    };
    backup.retry_request(send_request).await
}

impl Session {
    async fn inspect_records(
        &mut self,
        records: Vec<ExportedRecord>,
        closed_epochs: Option<Arc<BTreeMap<TenantId, u64>>>,
    ) -> Result<Vec<ExportedObject>> {
        if records.is_empty() {
            return Ok(Vec::new());
        }
        let replication = self.backup.replication.clone();
        let inspect =
            move || replication.inspect_object_records(&records, closed_epochs.as_deref());
        Ok(self.backup.options.tasks.run_blocking(inspect).await?)
    }

    async fn inspect_for_round(
        &mut self,
        records: Vec<ExportedRecord>,
    ) -> Result<Vec<ExportedObject>> {
        self.inspect_records(records, Some(self.objects.closed_epochs.clone())).await
    }

    /// Queues the objects that earlier rounds could not read, and forgets the lost ones that are removed.
    pub(super) async fn begin_uploads(
        &mut self,
        closed_epochs: BTreeMap<TenantId, u64>,
    ) -> Result<()> {
        let queue = &mut self.objects;
        (queue.closed_epochs, queue.recent_upload_count) = (Arc::new(closed_epochs), 0);
        let unreadable = queue.unreadable.iter().map(|hash| queue.pending[hash].record.clone());
        let mut records = Vec::from_iter(unreadable);
        if queue.lost_retry_time.is_none_or(|time| time <= Instant::now()) {
            queue.lost_retry_time = Some(Instant::now() + LOST_OBJECT_RETRY_INTERVAL);
            records.extend(queue.lost.values().cloned());
        }
        records.into_iter().for_each(|record| queue.queue_record(record));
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
        for (record, _) in records.into_iter().zip(are_saved).filter(|(_, saved)| !saved) {
            self.objects.queue_record(record);
        }
        Ok(objects.into_iter().map(|object| object.record).collect())
    }

    pub(super) async fn limit_queue(&mut self) -> Result<()> {
        if self.objects.queued.len() >= MAX_QUEUED_OBJECT_COUNT {
            self.start_uploads().await?;
        }
        while self.objects.pending.len() - self.objects.unreadable.len()
            > MAX_UPLOADING_OBJECT_COUNT
        {
            self.objects.wait_for_upload().await;
            self.save_progress().await?;
        }
        Ok(())
    }

    /// Makes each queued object pending, unless the round's state has removed it.
    pub(super) async fn start_uploads(&mut self) -> Result<()> {
        let records = Vec::from_iter(std::mem::take(&mut self.objects.queued).into_values());
        let objects = self.inspect_for_round(records.clone()).await?;
        // Between two rounds, the previous one is already complete.
        let round_number =
            self.round_number + u64::from(self.rounds.contains_key(&self.round_number));
        // A predecessor may have begun what is pending before this session's first complete round.
        let may_have_parts = self.rounds.contains_key(&0) || !self.objects.unreadable.is_empty();
        let (queue, mut new_objects) = (&mut self.objects, Vec::new());
        for (record, object) in records.into_iter().zip(objects) {
            let known = queue.remove_pending(&record.key);
            let round_number = known.as_ref().map_or(round_number, |known| known.round_number);
            let mut tenants = object.tenants.clone();
            match known.filter(|known| known.is_uploading) {
                // It stays pending until its upload ends, so that no prune closes the upload's generation.
                Some(known) if tenants.is_empty() => tenants = known.tenants,
                Some(_) => {}
                None if tenants.is_empty() => continue,
                None => new_objects.push(object),
            }
            queue.insert_pending(PendingObject {
                record,
                round_number,
                tenants,
                is_uploading: true,
            });
        }
        for (tenant, objects) in group_objects(new_objects) {
            let create_permits = || Arc::new(Semaphore::new(self.backup.count_transfers()));
            let permits = queue.tenant_permits.entry(tenant).or_insert_with(create_permits).clone();
            let (writer, round_number) = (self.writer.clone(), self.round_number);
            queue.recent_upload_count += 1;
            queue.uploads.spawn(async move {
                let _permit = permits.acquire().await;
                let hashes = objects.iter().map(|object| object.handle.hash).collect();
                let segment = Box::pin(upload_group(&writer, objects, may_have_parts)).await;
                FinishedUpload { round_number, hashes, segment }
            });
        }
        Ok(())
    }

    /// The segments of the uploads that have finished since the previous call.
    pub(super) async fn take_uploaded_segments(&mut self) -> Result<Vec<Segment>> {
        let (queue, mut segments) = (&mut self.objects, Vec::new());
        while let Some(result) = queue.uploads.try_join_next() {
            queue.finished_uploads.extend(result.ok());
        }
        for upload in std::mem::take(&mut queue.finished_uploads) {
            queue.recent_upload_count -= usize::from(upload.round_number == self.round_number);
            for handle in upload.segment.iter().flat_map(Segment::get_handles) {
                queue.remove_pending(&handle.hash);
                queue.queued.remove(&handle.hash);
            }
            for hash in &upload.hashes {
                if let Some(object) = queue.remove_pending(hash) {
                    queue.insert_pending(PendingObject { is_uploading: false, ..object });
                    queue.has_unclassified_objects = true;
                }
            }
            segments.extend(upload.segment);
        }
        if queue.pending.is_empty() {
            // The number of nodes may have changed.
            queue.tenant_permits.clear();
            queue.tenant_counts.clear();
        }
        self.backup.driver.pending_object_count.store(queue.pending.len() as u64, Relaxed);
        if !segments.is_empty() {
            self.catalog.add_segments(&segments).await?;
        }
        Ok(segments)
    }

    /// Fails unless each unreadable object is lost. One that was removed after the round's control state
    /// is not, so a later state must be saved instead.
    pub(super) async fn classify_unreadable_objects(
        &mut self,
        collector: &Collector,
    ) -> Result<()> {
        if std::mem::take(&mut self.objects.has_unclassified_objects) {
            let (backup, hashes) = (self.backup.clone(), self.objects.unreadable.iter().copied());
            let mut missing_hashes =
                backup.replication.find_missing_objects(hashes.collect()).await;
            // Counted after the search. Fewer nodes cannot hide an object that has all its replicas or shards.
            if collector.count_silent_nodes() >= hashfold_model::REPLICA_COUNT {
                let lost_hashes = backup.replication.find_lost_objects(&missing_hashes).await;
                missing_hashes.retain(|hash| lost_hashes.contains(hash));
            }
            backup.control.wait_for_read_barrier().await?;
            let records =
                missing_hashes.iter().map(|hash| self.objects.pending[hash].record.clone());
            let objects = self.inspect_records(records.collect(), None).await?;
            for hash in objects.iter().filter(|o| o.location.is_some()).map(|o| o.record.key) {
                tracing::warn!(%hash, "no node has an object that the backup lacks");
                let object = self.objects.remove_pending(&hash);
                self.objects.lost.extend(object.map(|object| (hash, object.record)));
            }
        }
        let Some(hash) = self.objects.unreadable.iter().next() else { return Ok(()) };
        let count = self.objects.unreadable.len();
        Err(BackupError::Unavailable(format!("{count} objects are unreadable: {hash}")))
    }
}
