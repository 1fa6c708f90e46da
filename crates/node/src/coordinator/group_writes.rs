//! Combines the records of a group of nodes, so that a node's messages do not grow with its cluster.
//!
//! A *group* is a row of the transport's grid, or all of a cluster that has no grid. Its members take
//! turns as its *writer*. A worker or coordinator whose batch would give many nodes only a few records
//! each sends it to the writer, which writes it together with the others' batches. The writer keeps no
//! state: after any failure or conflict, the sender writes the batch itself.

use super::Coordinator;
use crate::rpc::{CALL_TIMEOUT, WriteForGroup, WrittenBatch};
use crate::services::WritePacer;
use hashfold_model::{Claim, Hash, NodeIndex, REPLICA_COUNT, StepRecord};
use hashfold_replication::WrittenRecords;
use smallvec::SmallVec;
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

const TURN_MS: u64 = 1000;
/// A batch with more records than this for each node already fills its messages.
const MAX_RECORDS_PER_NODE: usize = 8;
/// A writer waits for further batches about as long as a write takes it.
const COLLECTION_TIME_PER_NODE: Duration = Duration::from_micros(50);
/// How often a waiting worker checks that its writer answers pings.
const WRITER_CHECK_INTERVAL: Duration = Duration::from_millis(500);

type Records = Vec<(Hash, StepRecord)>;
pub(super) type QueuedBatch = (Records, oneshot::Sender<WrittenBatch>);

impl Coordinator {
    /// Like `write_claim_records`. It also returns the indexes of the records whose replies may lack
    /// earlier claims. The other claims of a record are returned only if they concern its own.
    pub(crate) async fn write_through_group(
        &self,
        create_records: impl Fn() -> Records,
    ) -> (WrittenRecords, Vec<usize>) {
        let records = Arc::new(create_records());
        if let Some(writer) = self.select_writer(records.len())
            && let Some(batch) = self.call_writer(writer, WriteForGroup(records.clone())).await
        {
            let WrittenBatch {
                changed_records,
                displaced_indexes,
                stray_indexes,
                bypassed_holders,
            } = batch;
            let mut records = Arc::unwrap_or_clone(records);
            changed_records.into_iter().for_each(|(index, record)| records[index].1 = record);
            let records = records.into_iter().map(|(_, record)| record).collect();
            return (
                WrittenRecords { records, stray_indexes, bypassed_holders },
                displaced_indexes,
            );
        }
        let keys: Vec<Hash> = records.iter().map(|(key, _)| *key).collect();
        let first_attempt = parking_lot::Mutex::new(Arc::into_inner(records));
        let take_records = || first_attempt.lock().take().unwrap_or_else(&create_records);
        let written = self.write_claim_records(take_records).await;
        (written, self.billing.list_displaced_claims(keys.iter()))
    }

    /// Waits for a writer that is only slow. A direct write contacts most nodes, so it would multiply
    /// the load that delays the writer.
    async fn call_writer(&self, writer: NodeIndex, request: WriteForGroup) -> Option<WrittenBatch> {
        let mut call = std::pin::pin!(self.transport.call(writer, request, CALL_TIMEOUT));
        loop {
            match tokio::time::timeout(WRITER_CHECK_INTERVAL, &mut call).await {
                Ok(reply) => return reply.ok()?,
                Err(_) if self.transport.is_overdue(writer) => return None,
                Err(_) => {}
            }
        }
    }

    /// `None` if the further hop would cost more than the messages that it saves.
    fn select_writer(&self, record_count: usize) -> Option<NodeIndex> {
        let view = self.get_view();
        let node_count = view.members().len();
        if node_count.min(REPLICA_COUNT * record_count)
            <= self.options.scale().max_record_peer_count
            || record_count > MAX_RECORDS_PER_NODE * node_count
        {
            return None;
        }
        let width = self.transport.get_grid_width().unwrap_or(NodeIndex::MAX);
        let nodes = view.members().iter().map(|member| member.index);
        let group: Vec<NodeIndex> =
            nodes.filter(|node| node / width == self.index / width).collect();
        let turn = (self.read_clock_ms() / TURN_MS) as usize;
        let mut candidates = (0..group.len()).map(|offset| group[(turn + offset) % group.len()]);
        candidates.find(|node| self.is_reachable(&view, *node) && !self.transport.is_overdue(*node))
    }

    pub(super) async fn queue_group_write(self, request: WriteForGroup) -> Option<WrittenBatch> {
        tracing::trace!(target: "mechanism", "group write");
        let (sender, receiver) = oneshot::channel();
        self.group_batches.send((Arc::unwrap_or_clone(request.0), sender)).ok()?;
        receiver.await.ok()
    }

    /// A slower write makes the next one combine more batches.
    pub(super) async fn write_for_group(self, mut receiver: mpsc::UnboundedReceiver<QueuedBatch>) {
        let pacer = WritePacer::new(1);
        while let Some(first) = receiver.recv().await {
            let node_count = self.view.borrow().members().len() as u32;
            tokio::time::sleep(COLLECTION_TIME_PER_NODE * node_count).await;
            let permit = pacer.acquire_permit(node_count as usize).await;
            let mut batches = vec![first];
            batches.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let coordinator = self.clone();
            self.tasks.spawn(async move {
                coordinator.write_combined_batches(batches).await;
                drop(permit);
            });
        }
    }

    async fn write_combined_batches(&self, batches: Vec<QueuedBatch>) {
        let (mut combined, mut requests) = (Vec::new(), Vec::new());
        for (records, sender) in batches {
            let summarize = |(key, record): &(Hash, StepRecord)| (*key, record.claims.clone());
            requests.push((records.iter().map(summarize).collect::<Vec<_>>(), sender));
            combined.extend(records);
        }
        let (record_count, start_time) = (combined.len(), tokio::time::Instant::now());
        let Ok(written) = self.write_records_once(combined).await else { return };
        tracing::debug!(record_count, duration = ?start_time.elapsed(), "wrote for the group");
        let (mut replies, mut range) = (written.records.into_iter(), 0..0);
        for (claims, sender) in requests {
            range = range.end..range.end + claims.len();
            let stray_indexes = written.stray_indexes.iter().filter(|index| range.contains(*index));
            let stray_indexes = stray_indexes.map(|index| index - range.start).collect();
            let displaced_indexes =
                self.billing.list_displaced_claims(claims.iter().map(|(key, _)| key));
            let changed_records = list_changed_records(&claims, &mut replies);
            // A sender must have applied the fault before it reports the step.
            if !changed_records.iter().any(|(_, record)| record.has_conflict()) {
                let bypassed_holders = written.bypassed_holders.clone();
                let batch = WrittenBatch {
                    changed_records,
                    displaced_indexes,
                    stray_indexes,
                    bypassed_holders,
                };
                sender.send(batch).ok();
            }
        }
    }
}

/// Takes a reply for each of `claims`, and keeps those that tell their sender something.
fn list_changed_records(
    claims: &[(Hash, SmallVec<[Claim; 1]>)],
    replies: &mut impl Iterator<Item = StepRecord>,
) -> Vec<(usize, StepRecord)> {
    let is_changed = |(index, record): &(usize, StepRecord)| {
        record.has_conflict()
            || !record.diagnostic.is_empty()
            || !claims[*index]
                .1
                .iter()
                .all(|claim| claim.statement.is_marker() || record.is_sole_claim(*claim))
    };
    replies.take(claims.len()).enumerate().filter(is_changed).collect()
}
