//! Writes the records of settled steps under their computation hashes (I7).
//!
//! Every batch goes to nearly every node, three times over. In a large cluster the coordinator
//! therefore sends each batch once, to a neighbor in the grid, which writes it.

use super::driver::{Event, RunDriver};
use crate::Node;
use crate::rpc::{DelegateRecords, RecordBatch};
use hashfold_model::{Hash, NodeIndex, StepRecord};
use hashfold_scheduler::ComputationRecord;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// Records are written when this many have settled, after `BATCH_DELAY`, or when no more will come.
const BATCH_SIZE: usize = 8192;
const DELEGATED_BATCH_SIZE: usize = 2048;
const MIN_RECORDS_PER_PEER: usize = 4;
const MIN_EARLY_BATCH_SIZE: usize = 16;
const BATCH_DELAY: Duration = Duration::from_millis(500);
/// Allows for a write that must replace a slow replica.
const DELEGATE_TIMEOUT: Duration = Duration::from_secs(3);
const DELEGATE_ATTEMPT_COUNT: usize = 2;

impl RecordBatch {
    fn create_step_records(&self) -> Vec<(Hash, StepRecord)> {
        self.records.iter().map(|record| record.to_step_record(&self.context)).collect()
    }
}

pub(super) struct RecordQueue {
    records: Vec<ComputationRecord>,
    last_write: Instant,
    pub pending_write_count: u32,
}

impl RecordQueue {
    pub fn new(now: Instant) -> Self {
        Self { records: Vec::new(), last_write: now, pending_write_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.pending_write_count == 0
    }
}

impl Node {
    pub(super) async fn write_delegated_records(&self, batch: Arc<RecordBatch>) -> bool {
        let records = self.write_records_once(batch.create_step_records()).await;
        records.is_ok_and(|records| !records.iter().any(StepRecord::has_conflict))
    }

    /// The nodes that write `record_count` records for this one, in turn. There are none if the
    /// further hop costs more than the messages that it saves.
    fn list_delegates(&self, record_count: usize) -> Vec<NodeIndex> {
        let (view, peer_count) = (self.get_view(), self.options.max_record_peer_count);
        if view.members().len() <= peer_count || record_count < MIN_RECORDS_PER_PEER * peer_count {
            return Vec::new();
        }
        let mut nodes = self.transport.list_grid_neighbors();
        if nodes.is_empty() {
            nodes.extend(view.members().iter().map(|member| member.index));
        }
        nodes.retain(|node| *node != self.index && self.is_reachable(&view, *node));
        nodes
    }

    /// After a conflict this node writes the batch too, so that it has applied the fault on return.
    async fn write_batch(&self, batch: RecordBatch, delegates: &[NodeIndex]) {
        let batch = Arc::new(batch);
        let first = self.runs.create_serial() as usize % delegates.len().max(1);
        for delegate in delegates.iter().cycle().skip(first).take(DELEGATE_ATTEMPT_COUNT) {
            let request = DelegateRecords(batch.clone());
            match self.transport.call(*delegate, request, DELEGATE_TIMEOUT).await {
                Ok(true) => return,
                Ok(false) => break,
                Err(_) => {}
            }
        }
        self.write_records(|| batch.create_step_records()).await;
    }
}

impl RunDriver {
    /// Starts to write the records that have settled, if a batch is due or `is_forced`.
    pub(super) fn write_records(&mut self, now: Instant, is_forced: bool) {
        let queue = &mut self.records;
        queue.records.append(&mut self.progress.take_records());
        let assigned_count = self.progress.count_assigned_steps();
        // The last batch delays the publication, so it should contact few nodes.
        let is_near_end = queue.records.len() >= MIN_EARLY_BATCH_SIZE.max(4 * assigned_count);
        let is_due = is_forced
            || queue.records.len() >= BATCH_SIZE
            || now >= queue.last_write + BATCH_DELAY
            || assigned_count == 0
            || is_near_end && self.node.transport.has_relays();
        if queue.records.is_empty() || !is_due {
            return;
        }
        queue.last_write = now;
        let mut records = std::mem::take(&mut queue.records);
        let delegates: Arc<[NodeIndex]> = self.node.list_delegates(records.len()).into();
        while !records.is_empty() {
            let batch = match records.len().checked_sub(DELEGATED_BATCH_SIZE) {
                Some(start) if !delegates.is_empty() => records.split_off(start),
                _ => std::mem::take(&mut records),
            };
            let batch = RecordBatch { context: self.progress.context().clone(), records: batch };
            let (node, delegates) = (self.node.clone(), delegates.clone());
            self.records.pending_write_count += 1;
            self.spawn_event(async move {
                node.write_batch(batch, &delegates).await;
                Event::RecordsWritten
            });
        }
    }
}
