//! Flushes of the memory table and merges of runs.
//!
//! A flush syncs its run, and then commits by rewriting the log with a new flush count. A merge
//! commits by renaming its output, whose flush range covers those of its inputs.

use super::Shared;
use super::cursor::{Cursor, visit_merged};
use super::memory::ALL_KEYS;
use super::recovery::encode_flush_count;
use super::run::{FlushRange, Run, RunWriter};
use crate::{Error, Result};
use hashfold_model::Hash;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;

/// A run is merged with all newer runs when they are together this many times as large. Each
/// entry is then rewritten about log3(table size / memory table size) times.
const MERGE_RATIO: u64 = 2;
/// Small merges continue during a long one, which keeps the number of runs low.
const MERGE_WORKER_COUNT: usize = 3;
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Shared {
    pub(super) fn spawn_workers(self: &Arc<Self>) {
        let (shared, trigger) = (self.clone(), self.flush_trigger.clone());
        let flush = move || shared.flush_frozen_table();
        self.shutdown.spawn_worker(&self.tasks, trigger, Duration::ZERO, flush);
        for _ in 0..MERGE_WORKER_COUNT {
            let (shared, trigger) = (self.clone(), self.merge_trigger.clone());
            let merge = move || shared.merge_due_runs();
            self.shutdown.spawn_worker(&self.tasks, trigger, Duration::ZERO, merge);
        }
        if self.state.read().runs.len() > 1 {
            self.merge_trigger.notify_one();
        }
        let (shared, trigger) = (self.clone(), Arc::new(Notify::new()));
        trigger.notify_one();
        self.shutdown.spawn_worker(&self.tasks, trigger.clone(), FILE_CHECK_INTERVAL, move || {
            trigger.notify_one();
            shared.restore_unlinked_files()
        });
    }

    /// A file that another program has deleted stays readable, but only until this process ends.
    fn restore_unlinked_files(&self) -> Result<()> {
        let runs = self.state.read().runs.clone();
        if runs.iter().any(|run| run.is_unlinked()) {
            self.merge_trigger.notify_one();
        }
        self.log.restore_unlinked_file()
    }

    pub(super) fn flush_frozen_table(&self) -> Result<()> {
        let _flush = self.flush_lock.lock();
        let state = self.state.read();
        let Some(frozen) = state.frozen.clone() else { return Ok(()) };
        let start = state.runs.first().map_or(0, |run| run.flushes.end);
        drop(state);
        let flushes = FlushRange { start, end: start + 1 };
        let entry_count = frozen.entries.entry_count() as u64;
        let mut writer = RunWriter::create(&self.disk, &self.name, flushes, entry_count)?;
        let mut entries = frozen.entries.iterate_sorted(&ALL_KEYS, usize::MAX);
        entries.try_for_each(|entry| writer.append_entry(entry))?;
        let run = Arc::new(writer.finish()?);
        match self.log.rewrite_blocking(frozen.log_position, &[encode_flush_count(flushes.end)]) {
            Err(Error::Corrupt { .. }) => self.rewrite_log_from_memory(flushes.end)?,
            result => result?,
        }
        if let Some(marker) = &self.position_marker {
            marker.record_flush(flushes.end);
        }
        let mut state = self.state.write();
        state.runs.insert(0, run);
        state.frozen = None;
        self.merge_trigger.notify_one();
        Ok(())
    }

    /// Commits a flush although the log is damaged. The active table has all later updates.
    fn rewrite_log_from_memory(&self, flush_count: u64) -> Result<()> {
        // Under this lock, the log and the memory table have the same updates.
        let scan = self.scan_lock.read();
        let entries = self.state.read().active.encode_sorted(&ALL_KEYS, usize::MAX);
        let position = self.log.get_end_position();
        drop(scan);
        self.log.rewrite_blocking(position, &[encode_flush_count(flush_count), entries.into()])
    }

    /// Selects the newest runs up to the oldest one that is due, and marks them as merging.
    fn reserve_merge_inputs(&self) -> Vec<Arc<Run>> {
        let mut unlinked_runs = self.state.read().runs.clone();
        unlinked_runs.retain(|run| run.is_unlinked());
        let mut state = self.state.write();
        let (mut input_count, mut newer_bytes) = (0, 0);
        for (index, run) in state.runs.iter().enumerate() {
            if state.merging_flushes.contains(&run.flushes.end) {
                break;
            }
            let is_outweighed = index > 0 && newer_bytes >= MERGE_RATIO * run.get_size_bytes();
            let is_unlinked = unlinked_runs.iter().any(|unlinked| Arc::ptr_eq(unlinked, run));
            if is_outweighed || is_unlinked || !run.damaged_blocks.lock().is_empty() {
                input_count = index + 1;
            }
            newer_bytes += run.get_size_bytes();
        }
        let inputs = state.runs[..input_count].to_vec();
        state.merging_flushes.extend(inputs.first().map(|run| run.flushes.end));
        inputs
    }

    fn merge_due_runs(&self) -> Result<()> {
        if self.check_intact().is_err() {
            return Ok(());
        }
        let inputs = self.reserve_merge_inputs();
        let (Some(newest), Some(oldest)) = (inputs.first(), inputs.last()) else { return Ok(()) };
        let flushes = FlushRange { start: oldest.flushes.start, end: newest.flushes.end };
        let result = self.write_merged_run(&inputs, flushes);
        let mut state = self.state.write();
        state.merging_flushes.retain(|end| *end != flushes.end);
        let Some(output) = result? else { return Ok(()) };
        let index = state.runs.partition_point(|run| run.flushes.end > flushes.end);
        state.runs.splice(index..index + inputs.len(), [Arc::new(output)]);
        drop(state);
        self.merge_trigger.notify_one();
        let mut obsolete_runs = inputs.iter().filter(|run| run.flushes != flushes);
        obsolete_runs
            .try_for_each(|run| self.disk.remove_file(&run.flushes.format_file_name(&self.name)))
    }

    /// Returns `None` if the table was dropped meanwhile.
    fn write_merged_run(&self, inputs: &[Arc<Run>], flushes: FlushRange) -> Result<Option<Run>> {
        // A merge that cannot finish would take the logs' space at each attempt.
        let size_bytes = inputs.iter().map(|run| run.get_size_bytes()).sum();
        if self.disk.get_space().is_some_and(|space| !space.allows_copy(size_bytes)) {
            return Err(Error::DiskFull { file: flushes.format_file_name(&self.name) });
        }
        let entry_count = inputs.iter().map(|run| run.entry_count).sum();
        let mut writer = RunWriter::create(&self.disk, &self.name, flushes, entry_count)?;
        let handle_damage = |run: &Run, block, error| self.handle_damage(run, block, error);
        let cursors =
            inputs.iter().map(|run| Cursor::from_run(run, &Hash::default(), &handle_damage));
        visit_merged(cursors.collect::<Result<_>>()?, &handle_damage, |entry| {
            if self.shutdown.is_requested() {
                return Ok(ControlFlow::Break(()));
            }
            // A tombstone in the oldest run hides nothing.
            if entry.value.is_some() || flushes.start > 0 {
                writer.append_entry(entry)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if self.shutdown.is_requested() { Ok(None) } else { writer.finish().map(Some) }
    }
}
