//! Opening a table, and recording the loss of synced data.
//!
//! There is no manifest. The log's first record is the number of committed flushes, and the runs'
//! names must cover exactly those, so a missing file is detected. One marker file records that the
//! table exists and how far its log is synced. Another records a loss before anything removes the
//! evidence of it.

use super::memory::MemoryTable;
use super::position_marker::{LogPosition, PositionMarker, read_position};
use super::run::{FlushRange, Run, RunWriter};
use super::{Shared, State, TableOptions};
use crate::disk::{Disk, LOSS_MARKER_SUFFIX, TABLE_MARKER_PREFIX, TemporaryFile};
use crate::error::ignore_corruption;
use crate::{Error, Log, Result};
use bytes::Bytes;
use hashfold_transport::{Tasks, watch};
use parking_lot::{Mutex, RwLock};
use std::cmp::Reverse;
use std::sync::{Arc, atomic::Ordering};

/// It is shorter than any entry, so it cannot be mistaken for a batch.
pub fn encode_flush_count(count: u64) -> Bytes {
    Bytes::copy_from_slice(&count.to_le_bytes())
}

fn decode_flush_count(record: &Bytes) -> Option<u64> {
    Some(u64::from_le_bytes(record[..].try_into().ok()?))
}

fn write_loss_marker(disk: &dyn Disk, name: &str) -> Result<()> {
    disk.create_file(&format!("{name}.{LOSS_MARKER_SUFFIX}"))?;
    disk.sync_directory()
}

/// Opens the runs that cover flushes `0..flush_count`, newest first, and deletes all others.
/// An empty run replaces lost ones. Also returns whether that happened.
fn recover_runs(
    disk: &Arc<dyn Disk>,
    name: &str,
    mut ranges: Vec<FlushRange>,
    flush_count: u64,
) -> Result<(Vec<Arc<Run>>, bool)> {
    ranges.sort_by_key(|range| (range.start, Reverse(range.end)));
    let (mut runs, mut gaps, mut covered_count) = (Vec::new(), Vec::new(), 0);
    for range in ranges {
        // The output of a failed merge can overlap a later one, whose entries are newer.
        if range.end > covered_count
            && range.end <= flush_count
            && let Some(run) = ignore_corruption(Run::open(&**disk, name, range))?
        {
            gaps.push(FlushRange { start: covered_count, end: range.start });
            covered_count = range.end;
            runs.push(Arc::new(run));
        } else {
            disk.remove_file(&range.format_file_name(name))?;
        }
    }
    gaps.push(FlushRange { start: covered_count, end: flush_count });
    gaps.retain(|gap| gap.start < gap.end);
    for gap in &gaps {
        write_loss_marker(&**disk, name)?;
        runs.push(Arc::new(RunWriter::create(disk, name, *gap, 0)?.finish()?));
    }
    runs.sort_by_key(|run| Reverse(run.flushes.end));
    Ok((runs, !gaps.is_empty()))
}

impl Shared {
    pub(super) fn recover(
        disk: Arc<dyn Disk>,
        name: &str,
        options: TableOptions,
        tasks: &Tasks,
    ) -> Result<Self> {
        let prefix = format!("{name}.");
        TemporaryFile::remove_all(&*disk, &prefix)?;
        let suffixes = disk.list_files(&prefix)?;
        let ranges: Vec<_> = suffixes.iter().filter_map(|s| FlushRange::parse_suffix(s)).collect();
        let table_marker = format!("{TABLE_MARKER_PREFIX}{name}.table");
        let was_created = !disk.list_files(&table_marker)?.is_empty();
        let (log, recovery) = Log::open(disk.clone(), name, tasks)?;
        let logged_flush_count = recovery.records.first().and_then(decode_flush_count);
        let mut batches = &recovery.records[usize::from(logged_flush_count.is_some())..];
        let flush_count = logged_flush_count.or(ranges.iter().map(|range| range.end).max());
        let mut flush_count = flush_count.unwrap_or(0);
        let marker_file = match options.detects_old_log {
            true => ignore_corruption(disk.open_file(&table_marker))?.flatten(),
            false => None,
        };
        let marked = marker_file.as_deref().map(read_position).transpose()?.unwrap_or_default();
        let is_log_damaged = recovery.has_lost_data
            || logged_flush_count.is_none() && (was_created || !ranges.is_empty())
            || marked > LogPosition { flush_count, length_bytes: log.get_size_bytes() };
        if logged_flush_count.is_some_and(|count| count < marked.flush_count) {
            // The runs are newer than these batches.
            (flush_count, batches) = (marked.flush_count, &[]);
        }
        if is_log_damaged {
            write_loss_marker(&*disk, name)?;
        }
        if is_log_damaged || logged_flush_count.is_none() {
            let records = [&[encode_flush_count(flush_count)], batches].concat();
            log.rewrite_blocking(log.get_end_position(), &records)?;
        }
        // The marker of a damaged log is ahead of it, and is replaced.
        let mut marker_file = marker_file.filter(|_| !is_log_damaged);
        if !was_created || options.detects_old_log && marker_file.is_none() {
            // The log's first record is durable, so a crash cannot leave the marker without it.
            marker_file = Some(disk.create_file(&table_marker)?);
            disk.sync_directory()?;
        }
        let position = LogPosition { flush_count, length_bytes: log.get_size_bytes() };
        let position_marker = (marker_file.filter(|_| options.detects_old_log))
            .map(|file| Arc::new(PositionMarker::new(file, position)));
        if let Some(marker) = position_marker.clone() {
            log.set_commit_callback(move |length_bytes| marker.record_commit(length_bytes));
        }
        let (runs, has_lost_runs) = recover_runs(&disk, name, ranges, flush_count)?;
        let has_lost_data =
            is_log_damaged || has_lost_runs || suffixes.iter().any(|s| s == LOSS_MARKER_SUFFIX);
        let mut active = MemoryTable::default();
        batches.iter().for_each(|batch| active.insert_encoded(batch));
        Ok(Self {
            disk,
            name: name.to_owned(),
            tasks: tasks.clone(),
            log,
            position_marker,
            is_new: recovery.is_new && !has_lost_data,
            state: RwLock::new(State { active, frozen: None, runs, merging_flushes: Vec::new() }),
            block_budget: Arc::new(options.block_cache_bytes.into()),
            update_lock: Mutex::default(),
            scan_lock: RwLock::default(),
            flush_lock: Mutex::default(),
            flush_trigger: Arc::default(),
            merge_trigger: Arc::default(),
            shutdown: Arc::default(),
            data_loss: watch::Sender::new(has_lost_data),
            is_poisoned: (has_lost_data && !options.tolerates_data_loss).into(),
            options,
        })
    }

    /// Reports a damaged block once, and schedules the merge that removes it.
    pub(super) fn handle_damage(&self, run: &Run, block: usize, error: Error) -> Result<()> {
        let tolerates_data_loss = self.options.tolerates_data_loss;
        self.is_poisoned.store(!tolerates_data_loss, Ordering::Relaxed);
        let mut damaged_blocks = run.damaged_blocks.lock();
        if !damaged_blocks.contains(&block) {
            tracing::error!(%error, "a table lost synced data");
            if !self.data_loss.send_replace(true) || damaged_blocks.is_empty() {
                write_loss_marker(&*self.disk, &self.name)?;
            }
            damaged_blocks.insert(block);
            self.merge_trigger.notify_one();
        }
        if tolerates_data_loss { Ok(()) } else { Err(error) }
    }

    pub(super) fn clear_data_loss(&self) -> Result<()> {
        self.check_intact()?;
        self.data_loss.send_replace(false);
        self.disk.remove_file(&format!("{}.{LOSS_MARKER_SUFFIX}", self.name))?;
        if *self.data_loss.borrow() {
            // A concurrent read found new damage, and its marker may just have been removed.
            return write_loss_marker(&*self.disk, &self.name);
        }
        self.disk.sync_directory()
    }
}
