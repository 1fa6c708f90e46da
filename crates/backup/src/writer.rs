//! The one writer of a session's manifests, and the pages that they refer to.

use crate::chain::{Block, list_blocks};
use crate::format::{Directory, FileId, HINT_NAME, Manifest, Page, PageSource, Segment};
use crate::repository::{Head, Repository};
use crate::{Backup, BackupError, Result};
use bytes::Bytes;
use hashfold_control::TableRows;
use hashfold_replication::ExportedRecord;
use hashfold_transport::watch;
use serde::Serialize;
use std::{convert::Infallible, sync::Arc};

/// A page ends with the first entry that takes it to this size.
const MAX_PAGE_BYTES: usize = 4 << 20;
/// A larger last page gets a file too, so that checkpoints do not copy it.
const MAX_INLINE_PAGE_BYTES: usize = 256 << 10;

/// Shared by a session's rounds, uploads, prunes and checkpoints.
pub struct ManifestWriter {
    pub backup: Arc<Backup>,
    pub destination: Bytes,
    pub repository: Repository,
    head: watch::Sender<Head>,
    append_lock: tokio::sync::Mutex<()>,
}

fn create_conflict_error(sequence_number: u64) -> BackupError {
    BackupError::Unavailable(format!("another node has written manifest {sequence_number}"))
}

impl ManifestWriter {
    /// Appends a fence after `head`.
    pub async fn open(
        backup: Arc<Backup>,
        destination: Bytes,
        repository: Repository,
        head: &Head,
    ) -> Result<Self> {
        let fence = repository.append_fence(head, backup.control.get_cluster_id()).await?;
        let fence = fence.ok_or_else(|| create_conflict_error(head.sequence_number + 1))?;
        let (head, append_lock) = (watch::Sender::new(fence), Default::default());
        Ok(Self { backup, destination, repository, head, append_lock })
    }

    pub fn get_head(&self) -> Head {
        self.head.borrow().clone()
    }

    pub fn get_generation(&self) -> u64 {
        self.head.borrow().manifest.generation
    }

    pub async fn write_file(
        &self,
        directory: Directory,
        value: &(impl Serialize + Sync),
    ) -> FileId {
        let file = FileId::create_random(self.get_generation());
        let name = directory.format_name(file);
        self.backup.retry_request(|| self.repository.write_value(&name, value)).await;
        file
    }

    pub async fn read_page(&self, file: FileId) -> Result<Page> {
        self.backup.retry_read(|| self.repository.read_page(file)).await
    }

    /// Appends the head's successor with the changes of `edit`. After a failure, every later call fails.
    /// The future may be dropped only together with the session.
    pub async fn append_manifest(&self, edit: impl FnOnce(&mut Manifest)) -> Result<Head> {
        let _guard = self.append_lock.lock().await;
        let previous = self.get_head();
        let (number, mut manifest) = (previous.sequence_number + 1, previous.create_successor());
        edit(&mut manifest);
        let append = || self.repository.append_manifest(number, &manifest);
        let head = self.backup.retry_request(append).await;
        let head = head.ok_or_else(|| create_conflict_error(number))?;
        self.head.send_replace(head.clone());
        Ok(head)
    }

    /// Fails if another writer's fence follows the head. A session without changes appends no manifest,
    /// so it would not notice that otherwise.
    pub async fn check_fence(&self) -> Result<()> {
        let head = self.get_head();
        let number = head.sequence_number + 1;
        match self.backup.retry_read(|| self.repository.read_head(number)).await {
            Ok(next) if next.manifest.writer_id != head.manifest.writer_id => {
                Err(create_conflict_error(number))
            }
            // It is absent, or this session has appended it meanwhile.
            _ => Ok(()),
        }
    }

    /// Fails if the session is fenced, or if the first or the last manifest is gone. The session may have
    /// appended the last one after the bucket was emptied, and an expiry rule removes the first one before
    /// the others.
    pub async fn check_manifests(&self) -> Result<()> {
        self.check_fence().await?;
        let read_head = |number| self.backup.retry_read(move || self.repository.read_head(number));
        read_head(1).await?;
        let head = self.get_head();
        match read_head(head.sequence_number).await?.hash == head.hash {
            true => Ok(()),
            false => Err(self.repository.create_error("", "has another last manifest")),
        }
    }

    /// Saves the checkpoint of each block that a reader of the head would use, apart from `saved_blocks`.
    /// No round waits for it.
    pub async fn save_checkpoints(&self, mut saved_blocks: Vec<Block>) -> Infallible {
        let mut heads = self.head.subscribe();
        loop {
            let head = heads.borrow_and_update().clone();
            let mut blocks = list_blocks(head.manifest.get_base_number(), head.sequence_number);
            blocks.retain(|block| block.has_checkpoint());
            saved_blocks.retain(|block| blocks.contains(block));
            blocks.retain(|block| !saved_blocks.contains(block));
            for block in &blocks {
                // A failure costs readers only time. The parent's checkpoint, or the next session, repeats it.
                if let Err(error) = self.repository.save_checkpoint(*block).await {
                    tracing::warn!(%error, "cannot save a checkpoint of the backup");
                }
            }
            if !blocks.is_empty()
                && let Err(error) =
                    self.repository.write_value(HINT_NAME, &head.sequence_number).await
            {
                tracing::debug!(%error, "cannot save the hint");
            }
            saved_blocks.extend(blocks);
            _ = heads.changed().await;
        }
    }
}

/// Collects entries in order, and writes each full page.
pub struct PageWriter {
    writer: Arc<ManifestWriter>,
    sources: Vec<PageSource>,
    page: Page,
    page_bytes: usize,
}

impl PageWriter {
    pub fn new(writer: Arc<ManifestWriter>, clears_control_rows: bool) -> Self {
        let page = Page { clears_control_rows, ..Page::default() };
        Self { writer, sources: Vec::new(), page, page_bytes: 0 }
    }

    pub async fn add_control_rows(&mut self, rows: TableRows) {
        for row in rows {
            self.page_bytes += size_of_val(&row) + row.1.len();
            self.page.control_rows.push(row);
            self.write_page_from(MAX_PAGE_BYTES).await;
        }
    }

    pub async fn add_records(&mut self, records: Vec<ExportedRecord>) {
        for record in records {
            self.page_bytes += size_of_val(&record) + record.value.len();
            self.page.records.push(record);
            self.write_page_from(MAX_PAGE_BYTES).await;
        }
    }

    pub async fn add_segment(&mut self, segment: Segment) {
        self.page_bytes += segment.estimate_bytes();
        self.page.segments.push(segment);
        self.write_page_from(MAX_PAGE_BYTES).await;
    }

    /// All entries since the previous call.
    pub async fn take_pages(&mut self) -> Vec<PageSource> {
        self.write_page_from(MAX_INLINE_PAGE_BYTES).await;
        let page = self.take_page();
        self.sources.extend((!page.is_empty()).then_some(PageSource::Inline(page)));
        std::mem::take(&mut self.sources)
    }

    fn take_page(&mut self) -> Page {
        self.page_bytes = 0;
        std::mem::take(&mut self.page)
    }

    async fn write_page_from(&mut self, min_bytes: usize) {
        if self.page_bytes >= min_bytes {
            let page = self.take_page();
            let file = self.writer.write_file(Directory::Pages, &page).await;
            self.sources.push(match page.segments.is_empty() {
                true => PageSource::RecordFile(file),
                false => PageSource::File(file),
            });
        }
    }
}
