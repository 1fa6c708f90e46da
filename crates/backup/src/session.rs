//! Appends to a backup, in rounds.
//!
//! A round takes the control state first, and the records afterwards. So it has every record and object
//! that the state relies on. It writes a manifest only if all of those are in the bucket. What an
//! incomplete round has uploaded goes into the next manifest.

mod catalog;
mod objects;
mod summaries;

use crate::collector::{Collector, Cursors};
use crate::format::{FileId, HINT_NAME, Manifest, Page, format_page_name};
use crate::repository::{Head, Repository};
use crate::{Backup, BackupError, Result};
use bytes::Bytes;
use catalog::Catalog;
use hashfold_control::{Capture, HistoryPoint, TableRows};
use hashfold_model::Hash;
use hashfold_replication::{ExportedRecord, TableId};
use objects::ObjectQueue;
use std::time::{Duration, UNIX_EPOCH};

/// A page ends with the first entry that takes it to this size.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// In manifests. One request lists 1,000.
const HINT_INTERVAL: u64 = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub struct CompleteRound {
    pub log_point: HistoryPoint,
    pub started_at_ms: u64,
    pub lost_object_count: u64,
}

/// After an error of one of its methods, a session must be dropped: it may have discarded changes.
pub struct Session<'a> {
    backup: &'a Backup,
    destination: Bytes,
    repository: Repository,
    head: Option<Head>,
    capture: Capture,
    cursors: Cursors,
    /// What the manifests, `page_ids` and `page` have.
    catalog: Catalog,
    objects: ObjectQueue,
    page_ids: Vec<FileId>,
    page: Page,
    page_bytes: usize,
    /// The entry through which the manifests, `page_ids` and `page` have the control table.
    log_point: HistoryPoint,
}

impl Backup {
    /// Repeats a request to the bucket until it succeeds, so that an outage does not end the session.
    async fn retry_request<T, F: Future<Output = Result<T>>>(
        &self,
        mut send_request: impl FnMut() -> F,
    ) -> T {
        loop {
            match send_request().await {
                Ok(value) => return value,
                Err(error) => self.report_error(&error),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

impl<'a> Session<'a> {
    pub async fn open(backup: &'a Backup, destination: Bytes) -> Result<Self> {
        let repository = backup.open_relayed_repository(&destination)?;
        let manifest_count = repository.count_manifests().await?;
        repository.check_writer(manifest_count, backup.control.get_cluster_id()).await?;
        let catalog = Catalog::create(&backup.options).await?;
        let head = catalog.load_manifests(&repository, manifest_count).await?;
        // It commits an entry, so this node has then applied all that the log has kept.
        let capture = Capture::start(&backup.control, rand::random()).await?;
        let saved_point = head.as_ref().map(|head| head.manifest.log_point).unwrap_or_default();
        let clears_control_rows = !backup.control.has_applied(saved_point);
        let log_point = if clears_control_rows { HistoryPoint::default() } else { saved_point };
        let mut session = Self {
            backup,
            destination,
            repository,
            head,
            capture,
            cursors: Cursors::default(),
            catalog,
            objects: ObjectQueue::default(),
            page_ids: Vec::new(),
            page: Page { clears_control_rows, ..Page::default() },
            page_bytes: 0,
            log_point,
        };
        let mut next_key = Some(Hash::default());
        while let Some(start) = next_key {
            let rows;
            (rows, next_key) = session.capture.scan_rows(start, log_point.get_index()).await?;
            session.add_control_rows(rows).await;
        }
        Ok(session)
    }

    /// Fails if the first or the last manifest is gone. The session may have appended the last one after
    /// the bucket was emptied, and an expiry rule removes the first one before the others.
    pub async fn check_manifests(&self) -> Result<()> {
        let Some(head) = &self.head else { return Ok(()) };
        let read_hash = |sequence_number| {
            self.backup.retry_request(move || async move {
                match self.repository.read_head(sequence_number).await {
                    Err(error @ BackupError::Unavailable(_)) => Err(error),
                    result => Ok(result.map(|head| head.hash)),
                }
            })
        };
        read_hash(1).await?;
        match read_hash(head.sequence_number).await? == head.hash {
            true => Ok(()),
            false => Err(self.repository.create_error("", "has another last manifest")),
        }
    }

    /// The inner error says why the round is incomplete, and leaves the session usable.
    pub async fn run_round(&mut self) -> Result<Result<CompleteRound>> {
        let started_at_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if let Err(error) = self.backup.control.wait_for_read_barrier().await {
            return Ok(Err(error.into()));
        }
        let mut changes = self.capture.take_changes().await?;
        let log_point = changes.log_point;
        if !self.backup.control.has_applied(std::mem::replace(&mut self.log_point, log_point)) {
            return Err(BackupError::Unavailable("the log has lost committed entries".into()));
        }
        self.add_control_rows(std::mem::take(&mut changes.rows)).await;
        self.begin_uploads(std::mem::take(&mut changes.closed_epochs)).await?;
        let mut collector = Collector::new(self.backup, &self.cursors);
        while let Some(records) = collector.read_records(&mut self.cursors).await {
            self.add_records(records).await?;
        }
        let completeness = collector.check_completeness().await;
        self.upload_objects().await?;
        let lost_object_count = match completeness {
            Ok(()) => self.count_lost_objects(&collector).await,
            Err(error) => Err(error),
        };
        let lost_object_count = match lost_object_count {
            Ok(count) => count,
            Err(error) => return Ok(Err(error)),
        };
        // After the read barrier of `check_completeness`, this node knows each tenant in the records.
        let state = self.capture.encode_state(changes).await;
        self.append_manifest(state, started_at_ms).await?;
        Ok(Ok(CompleteRound { log_point, started_at_ms, lost_object_count }))
    }

    async fn add_control_rows(&mut self, rows: TableRows) {
        for row in rows {
            let size_bytes = size_of_val(&row) + row.1.len();
            self.page.control_rows.push(row);
            self.grow_page(size_bytes).await;
        }
    }

    async fn add_records(&mut self, records: Vec<ExportedRecord>) -> Result<()> {
        let (objects, mut records): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|record| record.table == TableId::Objects);
        records.extend(self.queue_objects(objects).await?);
        for record in self.catalog.add_new_records(records).await? {
            let size_bytes = size_of_val(&record) + record.value.len();
            self.page.records.push(record);
            self.grow_page(size_bytes).await;
        }
        if self.objects.is_full() {
            self.upload_objects().await?;
        }
        Ok(())
    }

    fn take_page(&mut self) -> Page {
        self.page_bytes = 0;
        std::mem::take(&mut self.page)
    }

    /// Counts a new entry of `size_bytes`, and writes the page if it is full.
    async fn grow_page(&mut self, size_bytes: usize) {
        self.page_bytes += size_bytes;
        if self.page_bytes >= MAX_PAGE_BYTES {
            let (id, page) = (rand::random(), self.take_page());
            let name = format_page_name(id);
            self.backup.retry_request(|| self.repository.write_value(&name, &page)).await;
            self.page_ids.push(id);
        }
    }

    async fn append_manifest(&mut self, state: Bytes, time_ms: u64) -> Result<()> {
        let has_same_state = self.head.as_ref().is_some_and(|head| head.manifest.state == state);
        if has_same_state && self.page.is_empty() && self.page_ids.is_empty() {
            return Ok(());
        }
        let manifest = Manifest {
            previous_hash: self.head.as_ref().map(|head| head.hash).unwrap_or_default(),
            cluster_id: self.backup.control.get_cluster_id(),
            log_point: self.log_point,
            state,
            complete_through_ms: time_ms,
            page_ids: std::mem::take(&mut self.page_ids),
            last_page: self.take_page(),
        };
        let number = self.head.as_ref().map_or(0, |head| head.sequence_number) + 1;
        let append = || self.repository.append_manifest(number, &manifest);
        let hash = self.backup.retry_request(append).await.ok_or_else(|| {
            BackupError::Unavailable(format!("another node has written manifest {number}"))
        })?;
        let head = self.head.insert(Head::new(number, hash, manifest));
        self.catalog.save_summaries(&self.repository, head).await;
        if number.is_multiple_of(HINT_INTERVAL)
            && let Err(error) = self.repository.write_value(HINT_NAME, &number).await
        {
            tracing::debug!(%error, "cannot save the hint");
        }
        Ok(())
    }
}
