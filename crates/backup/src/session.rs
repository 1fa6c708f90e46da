//! Appends to a backup, in rounds.
//!
//! A round takes the control state first, and the records afterwards. So it has every record and object
//! that the state relies on. The objects are uploaded in the background, and *progress manifests* list
//! those that have arrived. The round's own changes are saved once all have arrived, or earlier if a
//! request waits whose tenants' objects have.

mod catalog;
mod objects;

pub use catalog::Catalog;

use crate::chain::{ChainReader, list_blocks};
use crate::collector::{Collector, Cursors};
use crate::driver::BackupProgress;
use crate::format::SavedRound;
use crate::repository::Head;
use crate::state::StateWriter;
use crate::writer::{ManifestWriter, PageWriter};
use crate::{Backup, BackupError, Result, read_clock_ms, retry};
use bytes::Bytes;
use futures::FutureExt;
use hashfold_control::{Capture, HistoryPoint};
use hashfold_model::Hash;
use hashfold_replication::{ExportedRecord, TableId};
use objects::ObjectQueue;
use std::collections::BTreeMap;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// The pause between two rounds while no request waits.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The longest time for which an uploaded object is in no manifest.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// How long a waiting request lets its round's other uploads finish. A restore lacks those that do not.
const UPLOAD_GRACE_PERIOD: Duration = Duration::from_millis(250);

/// The start of a round that has read all records.
#[derive(Clone, Copy, Default)]
struct RoundStart {
    ticket: u64,
    log_point: HistoryPoint,
    time_ms: Option<u64>,
}

/// After an error of one of its methods, a session must be dropped: it may have discarded changes.
struct Session {
    backup: Arc<Backup>,
    writer: Arc<ManifestWriter>,
    capture: Capture,
    cursors: Cursors,
    /// What the manifests, `changes` and `segments` have.
    catalog: Arc<Catalog>,
    objects: ObjectQueue,
    /// The rows and records since the last saved round.
    changes: PageWriter,
    /// The uploads that are in no manifest yet.
    segments: PageWriter,
    /// When a progress manifest is due. `None` while `segments` is empty.
    progress_time: Option<Instant>,
    states: StateWriter,
    /// The entry through which the manifests and `changes` have the control table.
    log_point: HistoryPoint,
    round_number: u64,
    /// By their numbers, from the last round before which no object is pending. Number 0 precedes the session.
    rounds: BTreeMap<u64, RoundStart>,
}

/// Writes the backup at `destination` until an error requires a new session. With `verifies_pages`, it reads all
/// pages before it writes anything.
pub async fn run_session(
    backup: &Arc<Backup>,
    destination: &Bytes,
    verifies_pages: bool,
) -> Result<Infallible> {
    let repository = backup.open_relayed_repository(destination)?;
    let head = repository.read_own_head(backup.control.get_cluster_id()).await?;
    // An expiry rule removes it before the others.
    if head.sequence_number > 0 {
        repository.read_head(1).await?;
    }
    let catalog = Arc::new(Catalog::create(&backup.options).await?);
    let mut reader = ChainReader::new(&repository, head.manifest.base, head.sequence_number);
    if !verifies_pages {
        reader = reader.skip_record_files();
    }
    while let Some(page) = reader.read_page().await? {
        catalog.add_page(page).await?;
    }
    let saved_blocks = match reader.has_expanded_blocks {
        true => Vec::new(),
        false => list_blocks(head.manifest.get_base_number(), head.sequence_number),
    };
    let record_files = reader.skipped_files.take().unwrap_or_default();
    drop(reader);
    // It commits an entry, so this node has then applied all that the log has kept.
    let capture = Capture::start(&backup.control, rand::random()).await?;
    let writer = ManifestWriter::open(backup.clone(), destination.clone(), repository, &head);
    let writer = Arc::new(writer.await?);
    let mut session = Session::open(writer.clone(), catalog.clone(), capture, &head).await?;
    // A prune would delete those files.
    let load_digests_and_prune = async {
        for file in record_files {
            catalog.add_page(writer.read_page(file).await?).await?;
        }
        catalog.has_all_digests.send_replace(true);
        crate::prune::run_prunes(&writer, &catalog).await
    };
    tokio::select! {
        biased;
        result = session.run_rounds() => result,
        never = writer.save_checkpoints(saved_blocks) => Ok(never),
        result = load_digests_and_prune => result,
    }
}

impl Session {
    async fn open(
        writer: Arc<ManifestWriter>,
        catalog: Arc<Catalog>,
        mut capture: Capture,
        previous_head: &Head,
    ) -> Result<Self> {
        let (backup, saved_round) = (writer.backup.clone(), writer.get_head().manifest.round);
        let saved_point = saved_round.as_ref().map(|round| round.log_point).unwrap_or_default();
        let clears_control_rows = !backup.control.has_applied(saved_point);
        let log_point = if clears_control_rows { HistoryPoint::default() } else { saved_point };
        // Only a scan finds the objects that the predecessor lacked, or skipped because of a lost removal.
        let cursors =
            match clears_control_rows || saved_round.as_ref().is_none_or(|r| r.lacks_objects) {
                true => Cursors::default(),
                false => Cursors::resume_feeds(&backup.get_view(), previous_head),
            };
        let time_ms = saved_round.map(|round| round.complete_through_ms).filter(|time| *time > 0);
        backup.driver.progress.send_modify(|progress| progress.complete_through_ms = time_ms);
        let mut changes = PageWriter::new(writer.clone(), clears_control_rows);
        let mut next_key = Some(Hash::default());
        while let Some(start) = next_key {
            let rows;
            (rows, next_key) = capture.scan_rows(start, log_point.get_index()).await?;
            changes.add_control_rows(rows).await;
        }
        Ok(Self {
            backup,
            segments: PageWriter::new(writer.clone(), false),
            writer,
            capture,
            cursors,
            catalog,
            objects: ObjectQueue::default(),
            changes,
            progress_time: None,
            states: StateWriter::default(),
            log_point,
            round_number: 0,
            rounds: [(0, RoundStart { time_ms, ..RoundStart::default() })].into(),
        })
    }

    async fn run_rounds(&mut self) -> Result<Infallible> {
        let (backup, mut failure_count) = (self.backup.clone(), 0u32);
        loop {
            match self.run_round().await? {
                Ok(()) => {
                    failure_count = 0;
                    self.wait_for_next_round().await?;
                }
                Err(error) => {
                    backup.report_error(&error);
                    sleep(retry::MIN_RETRY_INTERVAL).await;
                    let interval = retry::compute_retry_interval(failure_count);
                    drop(timeout(interval, backup.driver.round_request.notified()).await);
                    failure_count = failure_count.saturating_add(1);
                }
            }
        }
    }

    /// Meanwhile scans the nodes that rounds do without, by at least one page.
    async fn wait_for_next_round(&mut self) -> Result<()> {
        let (backup, deadline) = (self.backup.clone(), Instant::now() + ROUND_INTERVAL);
        let mut request = std::pin::pin!(backup.driver.round_request.notified());
        loop {
            let mut collector = Collector::for_scans(backup.clone(), &self.cursors);
            if *self.catalog.has_all_digests.borrow() {
                let records = collector.read_records(&mut self.cursors).await;
                self.add_records(records.unwrap_or_default()).await?;
            }
            if !collector.has_replies {
                drop(timeout_at(deadline, request).await);
                return Ok(());
            }
            if request.as_mut().now_or_never().is_some() || Instant::now() >= deadline {
                return Ok(());
            }
        }
    }

    /// The inner error says why the round is incomplete, and leaves the session usable.
    async fn run_round(&mut self) -> Result<Result<()>> {
        let (ticket, needs_manifest_check) = self.backup.driver.begin_round();
        if needs_manifest_check {
            self.writer.check_manifests().await?;
        }
        self.save_progress().await?;
        let time_ms = Some(read_clock_ms());
        if let Err(error) = self.backup.control.wait_for_read_barrier().await {
            return Ok(Err(error.into()));
        }
        let mut changes = self.capture.take_changes().await?;
        let log_point = changes.log_point;
        if !self.backup.control.has_applied(std::mem::replace(&mut self.log_point, log_point)) {
            return Err(BackupError::Unavailable("the log has lost committed entries".into()));
        }
        self.round_number += 1;
        self.changes.add_control_rows(std::mem::take(&mut changes.rows)).await;
        self.begin_uploads(std::mem::take(&mut changes.closed_epochs)).await?;
        let (collector, completeness) = self.collect_records().await?;
        self.start_uploads().await?;
        if completeness.is_err() {
            return Ok(completeness);
        }
        // After the read barrier of `check_completeness`, this node knows each tenant in the records.
        let state = self.capture.encode_state(changes).await;
        self.rounds.insert(self.round_number, RoundStart { ticket, log_point, time_ms });
        self.finish_round(&collector, &state).await
    }

    /// Waits for the scans of new and restarted nodes only if the other nodes may lack a record.
    async fn collect_records(&mut self) -> Result<(Collector, Result<()>)> {
        let mut feeds = Collector::for_feeds(self.backup.clone(), &self.cursors);
        self.read_all_records(&mut feeds).await?;
        if !feeds.has_all_records().await {
            drop(self.catalog.has_all_digests.subscribe().wait_for(|has_all| *has_all).await);
            let mut scans = Collector::for_scans(self.backup.clone(), &self.cursors);
            self.read_all_records(&mut scans).await?;
            feeds = Collector::for_feeds(self.backup.clone(), &self.cursors);
            self.read_all_records(&mut feeds).await?;
        }
        let completeness = feeds.check_completeness().await;
        Ok((feeds, completeness))
    }

    async fn read_all_records(&mut self, collector: &mut Collector) -> Result<()> {
        while let Some(records) = collector.read_records(&mut self.cursors).await {
            self.add_records(records).await?;
        }
        Ok(())
    }

    async fn add_records(&mut self, records: Vec<ExportedRecord>) -> Result<()> {
        if !records.is_empty() {
            let (objects, mut records): (Vec<_>, Vec<_>) =
                records.into_iter().partition(|record| record.table == TableId::Objects);
            records.extend(self.queue_objects(objects).await?);
            self.changes.add_records(self.catalog.add_new_records(records).await?).await;
            self.limit_queue().await?;
        }
        self.save_progress().await
    }

    /// Returns when the round is saved with all objects, or when only another round can make progress.
    async fn finish_round(&mut self, collector: &Collector, state: &Bytes) -> Result<Result<()>> {
        let (backup, grace_end) = (self.backup.clone(), Instant::now() + UPLOAD_GRACE_PERIOD);
        let mut waiters = backup.driver.waiters.subscribe();
        loop {
            waiters.mark_unchanged();
            self.save_progress().await?;
            let is_in_grace = self.objects.has_recent_uploads() && Instant::now() < grace_end;
            if !is_in_grace {
                let readability = self.classify_unreadable_objects(collector).await;
                let progress = self.compute_progress();
                if self.objects.is_empty() || backup.releases_waiter(&progress) {
                    self.save_round(state, progress.clone()).await?;
                }
                let has_uploads = |tenant| self.objects.has_uploads_of(tenant);
                if !self.objects.has_uploads() {
                    return Ok(readability);
                } else if backup.needs_later_round(&progress, has_uploads) {
                    backup.driver.round_request.notify_one();
                    return Ok(readability);
                }
            }
            let wake_time = is_in_grace.then_some(grace_end).or(self.progress_time);
            tokio::select! {
                biased;
                () = self.objects.wait_for_upload() => {}
                _ = waiters.changed() => {}
                () = sleep_until(wake_time.unwrap_or(grace_end)), if wake_time.is_some() => {}
            }
        }
    }

    /// What the bucket has once the current round is saved.
    fn compute_progress(&mut self) -> BackupProgress {
        let find_round_before = |number: u64| {
            let (number, start) = self.rounds.range(..number).next_back().expect("rounds are kept");
            (*number, *start)
        };
        let pending_rounds = Vec::from_iter(self.objects.iterate_oldest_rounds());
        let oldest_number = pending_rounds.iter().map(|(_, number)| *number).min();
        let (complete_number, complete) = find_round_before(oldest_number.unwrap_or(u64::MAX));
        let delayed_tenants = (pending_rounds.into_iter())
            .map(|(tenant, number)| (tenant, find_round_before(number).1.log_point))
            .collect();
        self.rounds = self.rounds.split_off(&complete_number);
        BackupProgress {
            destination: self.writer.destination.clone(),
            ticket: complete.ticket,
            log_point: self.log_point,
            delayed_tenants,
            complete_through_ms: complete.time_ms,
            lost_object_count: self.objects.count_lost_objects(),
            error: None,
        }
    }

    async fn save_round(&mut self, state: &Bytes, progress: BackupProgress) -> Result<()> {
        let state = self.states.save_state(&self.writer, state).await;
        let mut pages = self.changes.take_pages().await;
        pages.extend(self.segments.take_pages().await);
        self.progress_time = None;
        let lacks_objects = !self.objects.is_empty() || progress.lost_object_count > 0;
        let is_unchanged =
            |round: SavedRound| round.state == state && round.lacks_objects == lacks_objects;
        if !pages.is_empty() || !self.writer.get_head().manifest.round.is_some_and(is_unchanged) {
            let (log_point, complete_through_ms) =
                (self.log_point, progress.complete_through_ms.unwrap_or(0));
            let round = Some(SavedRound { log_point, state, complete_through_ms, lacks_objects });
            self.writer.append_manifest(|next| (next.round, next.pages) = (round, pages)).await?;
        }
        self.cursors.mark_as_saved(&self.writer.get_head());
        self.backup.driver.progress.send_replace(progress);
        Ok(())
    }

    /// Takes the results of finished uploads, and appends a progress manifest if one is due.
    async fn save_progress(&mut self) -> Result<()> {
        for segment in self.take_uploaded_segments().await? {
            self.progress_time.get_or_insert(Instant::now() + PROGRESS_INTERVAL);
            self.segments.add_segment(segment).await;
        }
        if self.progress_time.take_if(|time| *time <= Instant::now()).is_some() {
            let pages = self.segments.take_pages().await;
            self.writer.append_manifest(|next| next.pages = pages).await?;
        }
        Ok(())
    }
}
