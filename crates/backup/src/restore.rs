//! Founds a cluster from a backup, and loads its records and objects before any job runs.
//!
//! The founder loads the control table before the cluster exists. It then merges the versions of each
//! record, and has all nodes store the objects. Loading is idempotent, and starts again after a restart.

use crate::driver::compute_retry_interval;
use crate::format::{Manifest, Page, Segment};
use crate::repository::{Head, Repository};
use crate::scratch::ScratchTable;
use crate::segments::RestoreSegment;
use crate::{Backup, BackupError, BackupOptions, Result};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use hashfold_control::{BackupOrigin, Command, ControlImage, ImageSource};
use hashfold_model::Hash;
use hashfold_replication::{ExportedRecord, TableId};
use hashfold_store::Update;
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// About two minutes of retries, which cover the restart of a node.
const MAX_ATTEMPT_COUNT: u32 = 30;
const PAGE_RECORD_COUNT: usize = 8192;
const CONCURRENT_PAGE_COUNT: usize = 8;

pub struct Restore {
    options: BackupOptions,
    destination: Bytes,
    repository: Repository,
    takes_over: bool,
    /// Keeps the files of the image's table until the restore ends.
    control_table: Mutex<Option<ScratchTable>>,
    founding_error: watch::Sender<Option<BackupError>>,
}

impl std::fmt::Debug for Restore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.repository.bucket.format_url(""))
    }
}

async fn retry_operation<T, F: Future<Output = Result<T>>>(
    mut run: impl FnMut() -> F,
) -> Result<T> {
    for failure_count in 1..MAX_ATTEMPT_COUNT {
        match run().await {
            Err(BackupError::Unavailable(error)) => tracing::warn!(error, "the restore retries"),
            result => return result,
        }
        tokio::time::sleep(compute_retry_interval(failure_count)).await;
    }
    run().await
}

async fn merge_records(scratch: &ScratchTable, records: Vec<ExportedRecord>) -> Result<()> {
    let merge = move |table: &hashfold_store::Table| {
        let (keys, mut is_valid) = (Vec::from_iter(records.iter().map(|record| record.key)), true);
        table.update_batch(&keys, |index, stored| {
            let record = &records[index];
            let value = stored.map_or(Some(record.value.to_vec()), |old| record.merge_into(old));
            is_valid &= value.is_some();
            value.map_or(Update::Keep, Update::Put)
        })?;
        Ok(is_valid)
    };
    let is_valid = scratch.use_table(merge).await?;
    is_valid.then_some(()).ok_or_else(|| BackupError::Invalid("a record is invalid".into()))
}

fn delete_all_rows(table: &hashfold_store::Table) -> hashfold_store::Result<()> {
    let mut next_key = Some(Hash::default());
    while let Some(start) = next_key {
        let rows = table.scan(start, PAGE_RECORD_COUNT)?;
        next_key = rows.get(PAGE_RECORD_COUNT - 1).and_then(|(key, _)| key.get_successor());
        table.write_batch(&Vec::from_iter(rows.iter().map(|(key, _)| (*key, None))))?;
    }
    Ok(())
}

async fn write_all_rows<F: Future<Output = Result<()>>>(
    scratch: &ScratchTable,
    write_rows: impl Fn(Vec<(Hash, Bytes)>) -> F,
) -> Result<()> {
    let pages = stream::try_unfold(Some(Hash::default()), |next_key| async move {
        let Some(start) = next_key else { return Ok(None) };
        let rows = scratch.use_table(move |table| table.scan(start, PAGE_RECORD_COUNT)).await?;
        let next_key = rows.get(PAGE_RECORD_COUNT - 1).and_then(|(key, _)| key.get_successor());
        Ok(Some((rows, next_key)))
    });
    let write_rows = &write_rows;
    let write_page = |rows: Vec<_>| retry_operation(move || write_rows(rows.clone()));
    pages.try_for_each_concurrent(CONCURRENT_PAGE_COUNT, write_page).await
}

impl ImageSource for Restore {
    fn load_image(&self, cluster_id: u64) -> BoxFuture<'_, ControlImage> {
        async move {
            match self.create_image(cluster_id).await {
                Ok(image) => return image,
                Err(error) => self.founding_error.send_replace(Some(error)),
            };
            std::future::pending().await
        }
        .boxed()
    }
}

impl Restore {
    /// `description` is for the options' provider. Unless it `takes_over`, the restore only reads.
    pub fn new(options: BackupOptions, description: &[u8], takes_over: bool) -> Result<Self> {
        let destination = options.encrypt_destination(description);
        let repository = options.open_repository(&destination)?;
        let (control_table, founding_error) = Default::default();
        Ok(Self { options, destination, repository, takes_over, control_table, founding_error })
    }

    /// Appends a manifest of `cluster_id`, after which the previous writer can append none. Returns its
    /// sequence number.
    async fn fence_writer(&self, mut head: Head, cluster_id: u64) -> Result<u64> {
        self.repository.check_conditional_writes().await?;
        loop {
            let manifest = Manifest { previous_hash: head.hash, cluster_id, ..head.manifest };
            let number = head.sequence_number + 1;
            match retry_operation(|| self.repository.append_manifest(number, &manifest)).await? {
                Some(_) => return Ok(number),
                None => head = self.repository.read_head(number).await?,
            }
        }
    }

    async fn create_image(&self, cluster_id: u64) -> Result<ControlImage> {
        let repository = &self.repository;
        let manifest_count = repository.count_manifests().await?;
        let scratch = ScratchTable::create(&self.options).await?;
        let write_rows = |Page { clears_control_rows, control_rows, .. }| {
            scratch.use_table(move |table| {
                if clears_control_rows {
                    delete_all_rows(table)?;
                }
                let rows = control_rows.iter().map(|(key, value)| (*key, Some(&value[..])));
                table.write_batch(&Vec::from_iter(rows))
            })
        };
        let mut head = repository.visit_pages(manifest_count, write_rows).await?;
        // Only now, since a fence stops a surviving cluster's backup even if this restore fails.
        if let Some(verified_head) = head.clone().filter(|_| self.takes_over) {
            let fence_number = self.fence_writer(verified_head, cluster_id).await?;
            head = repository.visit_pages_after(head, fence_number, write_rows).await?;
        }
        let head = head.ok_or_else(|| repository.create_error("", "holds no complete backup"))?;
        let Manifest { state, log_point, complete_through_ms, .. } = head.manifest;
        let origin = BackupOrigin {
            url: repository.bucket.format_url(""),
            is_take_over: self.takes_over,
            sequence_number: head.sequence_number,
            manifest_hash: head.hash,
            complete_through_ms,
            lost_object_count: None,
        };
        let (table, destination) =
            (scratch.table.clone(), self.takes_over.then(|| self.destination.clone()));
        *self.control_table.lock() = Some(scratch);
        Ok(ControlImage::new(&state, log_point.get_index(), table, origin, destination)?)
    }

    async fn visit_pages<F: Future<Output = Result<()>>>(
        &self,
        manifest_count: u64,
        expected_hash: Hash,
        visit: impl FnMut(Page) -> F,
    ) -> Result<()> {
        match self.repository.visit_pages(manifest_count, visit).await? {
            Some(head) if head.hash == expected_hash => Ok(()),
            _ => {
                Err(self.repository.create_error("", "is not the backup that founded this cluster"))
            }
        }
    }

    /// Returns once the cluster is loaded. Exactly one node, the first seed, must be `is_loader`.
    pub async fn finish(&self, backup: &Backup, is_loader: bool) -> Result<()> {
        let mut errors = self.founding_error.subscribe();
        tokio::select! {
            biased;
            Some(error) = async { errors.wait_for(Option::is_some).await.ok()?.clone() } => {
                return Err(error);
            }
            () = backup.control.wait_until_ready() => {}
        }
        *self.control_table.lock() = None;
        let state = backup.control.get_backup_state();
        let Some(origin) = &state.origin else {
            let problem = "was not restored, because this node belongs to an existing cluster";
            return Err(self.repository.create_error("", problem));
        };
        if origin.url != self.repository.bucket.format_url("") {
            let option = if origin.is_take_over { "with" } else { "without" };
            let problem = format!(
                "was not restored, because this node belongs to an earlier restore from {}, {option} \
                 --take-over; use empty data directories",
                origin.url
            );
            return Err(self.repository.create_error("", &problem));
        }
        if self.takes_over && !origin.is_take_over {
            let problem = "was not taken over, because the first seed founded this cluster without \
                --take-over, now or in an earlier restore; omit that option, or empty all data \
                directories and pass it to the first seed";
            return Err(self.repository.create_error("", problem));
        }
        if is_loader && state.is_restoring() {
            let lost_object_count = self.load_data(backup, origin).await?;
            let command = Command::EndBackupRestore { lost_object_count };
            retry_operation(|| async { Ok(backup.control.propose(command.clone()).await?) })
                .await?;
            tracing::info!(lost_object_count, "the backup is restored");
        }
        drop(backup.control.subscribe_backup_state().wait_for(|state| !state.is_restoring()).await);
        Ok(())
    }

    /// Returns the number of objects that a tenant may read, and whose bytes the backup lacks.
    async fn load_data(&self, backup: &Backup, origin: &BackupOrigin) -> Result<u64> {
        let steps = &ScratchTable::create(&self.options).await?;
        let objects = &ScratchTable::create(&self.options).await?;
        let (count, hash) = (origin.sequence_number, origin.manifest_hash);
        let merge_page = |page: Page| async move {
            let (object_records, step_records) =
                page.records.into_iter().partition(|record| record.table == TableId::Objects);
            merge_records(objects, object_records).await?;
            merge_records(steps, step_records).await
        };
        self.visit_pages(count, hash, merge_page).await?;

        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        let send_segments = self.visit_pages(count, hash, move |page| {
            let sender = sender.clone();
            async move {
                _ = sender.send(page.segments).await;
                Ok(())
            }
        });
        let segments =
            stream::poll_fn(|context| receiver.poll_recv(context)).flat_map(stream::iter);
        let restore_segments =
            segments.map(Ok).try_for_each_concurrent(backup.count_transfers(), |segment| {
                self.restore_segment(backup, objects, segment)
            });
        tokio::try_join!(send_segments, restore_segments)?;

        let (replication, lost_count) = (&backup.replication, &AtomicU64::new(0));
        write_all_rows(
            steps,
            |rows| async move { Ok(replication.import_step_records(&rows).await?) },
        )
        .await?;
        write_all_rows(objects, |rows| async move {
            lost_count.fetch_add(replication.import_lost_objects(&rows).await?, Relaxed);
            Ok(())
        })
        .await?;
        Ok(lost_count.load(Relaxed))
    }

    /// Removes the records of the segment's objects from `objects`.
    async fn restore_segment(
        &self,
        backup: &Backup,
        objects: &ScratchTable,
        segment: Segment,
    ) -> Result<()> {
        let hashes = Vec::from_iter(segment.get_handles().iter().map(|handle| handle.hash));
        let take_records = move |table: &hashfold_store::Table| {
            let mut records = Vec::new();
            table.update_batch(&hashes, |_, stored| {
                records.push(stored.map(Bytes::copy_from_slice));
                Update::Delete
            })?;
            Ok(records)
        };
        let records = objects.use_table(take_records).await?;
        let request = RestoreSegment { destination: self.destination.clone(), segment, records };
        let list_handles = || request.segment.get_handles().iter().copied();
        retry_operation(|| backup.call_worker(None, list_handles(), request.clone())).await
    }
}
