//! Writes the records of settled steps under their computation hashes (I7), and the job's claims.

use super::Coordinator;
use super::driver::{Event, RunDriver};
use crate::billing::create_claim_record;
use futures::{FutureExt, future::join_all};
use hashfold_model::{Hash, Map, StatementId, StepRecord};
use hashfold_scheduler::{ComputationRecord, PaymentStatus, RunContext};
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Records are written when this many have settled, after `BATCH_DELAY`, or when no more will come.
pub(super) const BATCH_SIZE: usize = 8192;
const MIN_EARLY_BATCH_SIZE: usize = 16;
const BATCH_DELAY: Duration = Duration::from_millis(500);
/// A partition's seal would otherwise claim all keys of such a block at once, and delay the job's end.
const UNCERTAIN_BLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

struct RecordBatch {
    context: RunContext,
    records: Vec<ComputationRecord>,
    claims: Vec<(Hash, StatementId)>,
}

impl RecordBatch {
    /// The claimed keys come first, in order. A key that has a claim and a record is written once.
    fn create_step_records(&self) -> Vec<(Hash, StepRecord)> {
        let create_claim =
            |(key, id): &(Hash, _)| (*key, create_claim_record(self.context.tenant, *id));
        let mut records: Vec<_> = self.claims.iter().map(create_claim).collect();
        let mut indexes: Map<Hash, usize> =
            self.claims.iter().map(|(key, _)| *key).zip(0..).collect();
        for (key, record) in self.records.iter().map(|record| record.to_step_record(&self.context))
        {
            match indexes.remove(&key).map(|index| &mut records[index].1) {
                Some(slot) => {
                    *slot = StepRecord { claims: std::mem::take(&mut slot.claims), ..record }
                }
                None => records.push((key, record)),
            }
        }
        records
    }
}

pub(super) struct RecordQueue {
    records: Vec<ComputationRecord>,
    claims: Vec<(Hash, StatementId)>,
    last_write: Instant,
    last_block_check: Instant,
    pub pending_read_count: u32,
    pub pending_write_count: u32,
    /// Each is cancelled when its batch is acknowledged.
    write_ends: Vec<CancellationToken>,
}

impl RecordQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            records: Vec::new(),
            claims: Vec::new(),
            last_write: now,
            last_block_check: now,
            pending_read_count: 0,
            pending_write_count: 0,
            write_ends: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.pending_write_count == 0
    }
}

impl Coordinator {
    async fn write_batch(&self, batch: RecordBatch) -> Vec<(Hash, PaymentStatus)> {
        let record_count = batch.records.len().max(batch.claims.len());
        let _memory = self.record_memory.reserve_records(record_count).await;
        let written = self.write_through_group(|| batch.create_step_records()).await;
        self.billing.list_statuses(batch.context.tenant, &batch.claims, written).await
    }
}

impl RunDriver {
    /// Starts to write the records that have settled, if a batch is due or `is_forced`.
    pub(super) fn write_records(&mut self, now: Instant, is_forced: bool) {
        let queue = &mut self.records;
        queue.records.append(&mut self.progress.take_records());
        if self.partitions.is_some()
            && !queue.records.is_empty()
            && now >= queue.last_block_check + UNCERTAIN_BLOCK_CHECK_INTERVAL
        {
            queue.last_block_check = now;
            self.progress.withdraw_uncertain_blocks();
        }
        queue.claims.append(&mut self.progress.ledger_mut().take_claims());
        let count = queue.records.len().max(queue.claims.len());
        let assigned_count = self.progress.count_assigned_steps();
        // The last batch delays the publication, so it should contact few nodes.
        let is_near_end = count >= MIN_EARLY_BATCH_SIZE.max(4 * assigned_count);
        let is_due = is_forced
            || count >= BATCH_SIZE
            || now >= queue.last_write + BATCH_DELAY
            || assigned_count == 0
            || is_near_end;
        if count == 0 || !is_due {
            return;
        }
        queue.last_write = now;
        let batch_count = (count / BATCH_SIZE).max(1);
        // A key's claim and record share a batch, and a range of keys has few holders.
        let select_batch = |key: &Hash| key.select_range(batch_count);
        // In key order, a replica reads each block of its table once.
        queue.records.sort_by_cached_key(|record| record.key().get_prefix());
        let mut batches = vec![(Vec::new(), Vec::new()); batch_count];
        for record in std::mem::take(&mut queue.records) {
            batches[select_batch(record.key())].0.push(record);
        }
        for claim in std::mem::take(&mut queue.claims) {
            batches[select_batch(&claim.0)].1.push(claim);
        }
        for (records, claims) in batches {
            let batch = RecordBatch { context: self.progress.context().clone(), records, claims };
            let coordinator = self.coordinator.clone();
            self.records.pending_write_count += 1;
            let write_end = CancellationToken::new();
            self.records.write_ends.retain(|end| !end.is_cancelled());
            self.records.write_ends.push(write_end.clone());
            self.spawn_event(async move {
                let statuses = coordinator.write_batch(batch).await;
                write_end.cancel();
                Event::RecordsWritten(statuses)
            });
        }
    }

    /// Resolves when a job with a budget may grant the outputs that have settled so far. A later run may
    /// spend the budget on other steps, and finds the outputs to remove only by their records.
    pub(super) fn wait_for_output_records(&mut self) -> impl Future<Output = ()> + use<> {
        let mut write_ends = Vec::new();
        if self.progress.context().budget.is_some() {
            self.write_records(Instant::now(), true);
            write_ends.clone_from(&self.records.write_ends);
        }
        join_all(write_ends.into_iter().map(CancellationToken::cancelled_owned)).map(drop)
    }
}
