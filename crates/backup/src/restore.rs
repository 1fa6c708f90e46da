//! Founds a cluster from a backup, and loads its records and objects before any job runs.
//!
//! The founder loads the control table before the cluster exists. It then merges the versions of each
//! record, and has all nodes store the objects. Loading is idempotent, and starts again after a restart.

use crate::chain::ChainReader;
use crate::format::{Base, Page, SavedRound, Segment};
use crate::repository::{Head, Repository};
use crate::retry::{OPERATION_RETRY_TIMEOUT, retry_operation};
use crate::scratch::ScratchTable;
use crate::segments::RestoreSegment;
use crate::{Backup, BackupError, BackupOptions, Result};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use hashfold_control::{BackupOrigin, Command, ControlImage, ImageSource, TableRows};
use hashfold_replication::TableId;
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const CONCURRENT_PAGE_COUNT: usize = 8;
/// The inline segments of a page are combined up to this number of objects.
const MAX_COMBINED_OBJECT_COUNT: usize = 512;

/// Which manifest a restore loads, and whether it writes to the bucket.
#[derive(Clone, Copy)]
pub enum RestoreMode {
    /// Only reads the last manifest that was written at or before this time.
    Copy { time_ms: u64 },
    /// Fences the previous writer, and continues from the last manifest.
    TakeOver,
}

pub struct Restore {
    options: BackupOptions,
    destination: Bytes,
    repository: Repository,
    mode: RestoreMode,
    /// Keeps the files of the image's table until the restore ends.
    control_table: Mutex<Option<ScratchTable>>,
    founding_error: watch::Sender<Option<BackupError>>,
}

impl std::fmt::Debug for Restore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.repository.bucket.format_url(""))
    }
}

async fn write_all_rows<F: Future<Output = Result<()>>>(
    scratch: &ScratchTable,
    write_rows: impl Fn(TableRows) -> F,
) -> Result<()> {
    let write_rows = &write_rows;
    let write_page = |rows: Vec<_>| retry_operation(move || write_rows(rows.clone()));
    scratch.scan_rows().try_for_each_concurrent(CONCURRENT_PAGE_COUNT, write_page).await
}

async fn load_control_rows(reader: &mut ChainReader<'_>, scratch: &ScratchTable) -> Result<()> {
    while let Some(Page { clears_control_rows, control_rows, .. }) = reader.read_page().await? {
        scratch.write_control_rows(clears_control_rows, control_rows).await?;
    }
    Ok(())
}

fn combine_inline_segments(segments: Vec<Segment>) -> Vec<Segment> {
    let mut combined = Vec::new();
    for segment in segments {
        match (combined.last_mut(), segment) {
            (
                Some(Segment::Inline { handles, contents }),
                Segment::Inline { handles: next_handles, contents: next_contents },
            ) if handles.len() < MAX_COMBINED_OBJECT_COUNT => {
                handles.extend(next_handles);
                contents.extend(next_contents);
            }
            (_, segment) => combined.push(segment),
        }
    }
    combined
}

impl ImageSource for Restore {
    fn load_image(&self, cluster_id: u64) -> BoxFuture<'_, ControlImage> {
        async move {
            match self.repeat_after_prune(|head| self.create_image(head, cluster_id)).await {
                Ok(image) => return image,
                Err(error) => self.founding_error.send_replace(Some(error)),
            };
            std::future::pending().await
        }
        .boxed()
    }
}

impl Restore {
    /// `description` is for the options' provider.
    pub fn new(options: BackupOptions, description: &[u8], mode: RestoreMode) -> Result<Self> {
        let destination = options.encrypt_destination(description);
        let repository = options.open_repository(&destination)?;
        let repository = Repository { retry_timeout: OPERATION_RETRY_TIMEOUT, ..repository };
        let (control_table, founding_error) = Default::default();
        Ok(Self { options, destination, repository, mode, control_table, founding_error })
    }

    fn takes_over(&self) -> bool {
        matches!(self.mode, RestoreMode::TakeOver)
    }

    /// Passes the last manifest to `read_backup`. A prune may replace the files that it reads, so it is
    /// repeated if it fails and the base has changed.
    async fn repeat_after_prune<T, F: Future<Output = Result<T>>>(
        &self,
        read_backup: impl Fn(Head) -> F,
    ) -> Result<T> {
        let mut head = self.repository.read_last_head().await?;
        loop {
            let base = head.manifest.base;
            let error = match read_backup(head).await {
                Err(error @ BackupError::Invalid(_)) => error,
                result => return result,
            };
            head = self.repository.read_last_head().await?;
            (head.manifest.base != base).then_some(()).ok_or(error)?;
        }
    }

    /// Appends a manifest of `cluster_id`, after which the previous writer can append none.
    async fn fence_writer(&self, mut head: Head, cluster_id: u64) -> Result<Head> {
        retry_operation(|| self.repository.check_conditional_writes()).await?;
        loop {
            if let Some(fence) = self.repository.append_fence(&head, cluster_id).await? {
                return Ok(fence);
            }
            head = self.repository.read_last_head().await?;
        }
    }

    async fn create_image(&self, last_head: Head, cluster_id: u64) -> Result<ControlImage> {
        let (repository, base) = (&self.repository, last_head.manifest.base);
        let create_absence_error = || repository.create_error("", "holds no complete backup");
        last_head.manifest.round.as_ref().ok_or_else(create_absence_error)?;
        let mut head = match self.mode {
            RestoreMode::TakeOver => last_head,
            RestoreMode::Copy { time_ms } => {
                let head = repository.find_head_at(&last_head, time_ms).await?;
                let problem =
                    "has no backup at the requested time, which precedes its start or is pruned";
                let head = head.filter(|head| head.manifest.round.is_some());
                head.ok_or_else(|| repository.create_error("", problem))?
            }
        };
        let scratch = ScratchTable::create(&self.options).await?;
        let mut reader = ChainReader::new(repository, base, head.sequence_number);
        load_control_rows(&mut reader, &scratch).await?;
        // Only now, since a fence stops a surviving cluster's backup even if this restore fails.
        if self.takes_over() {
            repository
                .read_state(&head.manifest.round.as_ref().ok_or_else(create_absence_error)?.state)
                .await?;
            head = self.fence_writer(head, cluster_id).await?;
            reader.extend_through(head.sequence_number);
            load_control_rows(&mut reader, &scratch).await?;
        }
        let SavedRound { state, log_point, complete_through_ms, .. } =
            head.manifest.round.ok_or_else(create_absence_error)?;
        let state = repository.read_state(&state).await?;
        let origin = BackupOrigin {
            url: repository.bucket.format_url(""),
            is_take_over: self.takes_over(),
            sequence_number: head.sequence_number,
            manifest_hash: head.hash,
            complete_through_ms,
            lost_object_count: None,
        };
        self.check_chain(&reader, &origin)?;
        let (table, destination) =
            (scratch.table.clone(), self.takes_over().then(|| self.destination.clone()));
        *self.control_table.lock() = Some(scratch);
        Ok(ControlImage::new(&state, log_point.get_index(), table, origin, destination)?)
    }

    fn open_chain(&self, base: Option<Base>, origin: &BackupOrigin) -> Result<ChainReader<'_>> {
        if base.is_some_and(|base| base.sequence_number > origin.sequence_number) {
            let problem =
                "was pruned beyond the restored time; restore it into empty data directories";
            return Err(self.repository.create_error("", problem));
        }
        Ok(ChainReader::new(&self.repository, base, origin.sequence_number))
    }

    /// `reader` has yielded all its pages.
    fn check_chain(&self, reader: &ChainReader, origin: &BackupOrigin) -> Result<()> {
        let problem = "is not the backup that founded this cluster";
        let is_same = reader.span.last_hash == origin.manifest_hash;
        is_same.then_some(()).ok_or_else(|| self.repository.create_error("", problem))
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
        if self.takes_over() && !origin.is_take_over {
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
        let (steps, objects) =
            &self.repeat_after_prune(|head| self.load_records(head, origin)).await?;
        self.repeat_after_prune(|head| self.restore_segments(backup, objects, head, origin))
            .await?;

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

    /// The merged records of the steps, and of the objects.
    async fn load_records(
        &self,
        head: Head,
        origin: &BackupOrigin,
    ) -> Result<(ScratchTable, ScratchTable)> {
        let steps = ScratchTable::create(&self.options).await?;
        let objects = ScratchTable::create(&self.options).await?;
        let mut reader = self.open_chain(head.manifest.base, origin)?;
        while let Some(page) = reader.read_page().await? {
            objects.merge_records(&page.records, TableId::Objects).await?;
            steps.merge_records(&page.records, TableId::Steps).await?;
        }
        self.check_chain(&reader, origin)?;
        Ok((steps, objects))
    }

    /// Removes the record of each stored object from `objects`, so a repetition skips it.
    async fn restore_segments(
        &self,
        backup: &Backup,
        objects: &ScratchTable,
        head: Head,
        origin: &BackupOrigin,
    ) -> Result<()> {
        let reader = self.open_chain(head.manifest.base, origin)?.skip_record_files();
        let pages = stream::try_unfold(reader, |mut reader| async move {
            match reader.read_page().await? {
                Some(page) => Ok(Some((combine_inline_segments(page.segments), reader))),
                None => self.check_chain(&reader, origin).map(|()| None),
            }
        });
        let segments = pages.map_ok(|segments| stream::iter(segments).map(Ok)).try_flatten();
        let restore_segment = |segment| self.restore_segment(backup, objects, segment);
        segments.boxed().try_for_each_concurrent(backup.count_transfers(), restore_segment).await
    }

    async fn restore_segment(
        &self,
        backup: &Backup,
        objects: &ScratchTable,
        segment: Segment,
    ) -> Result<()> {
        let hashes = Vec::from_iter(segment.get_handles().iter().map(|handle| handle.hash));
        let records = objects.read_rows(hashes.clone()).await?;
        if records.iter().all(Option::is_none) {
            return Ok(());
        }
        let request = RestoreSegment { destination: self.destination.clone(), segment, records };
        let list_handles = || request.segment.get_handles().iter().copied();
        retry_operation(|| backup.call_worker(None, list_handles(), request.clone())).await?;
        objects.delete_rows(hashes).await
    }
}
