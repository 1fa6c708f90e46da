//! Combines the records of a group of workers, so that a worker's messages do not grow with its cluster.
//!
//! A *group* is a row of the transport's grid, or all of a cluster that has no grid. Its members take
//! turns as its *owner*. A worker whose batch would give many nodes only a few records each sends it to
//! the owner, which writes it together with the others' batches. The owner keeps no state: after any
//! failure or conflict, the worker writes the batch itself.

use super::Worker;
use crate::rpc::{CALL_TIMEOUT, WriteForGroup, WrittenBatch};
use hashfold_model::{Claim, Hash, NodeIndex, REPLICA_COUNT, StepRecord};
use smallvec::SmallVec;
use std::{sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

const TURN_MS: u64 = 1000;
/// A batch with more records than this for each node already fills its messages.
const MAX_RECORDS_PER_NODE: usize = 8;
/// An owner waits for further batches about as long as a write takes it.
const COLLECTION_TIME_PER_NODE: Duration = Duration::from_micros(50);
/// How often a waiting worker checks that its owner answers pings.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_millis(500);

type Records = Vec<(Hash, StepRecord)>;
pub(super) type QueuedBatch = (Records, oneshot::Sender<WrittenBatch>);

impl Worker {
    /// Like `write_records`. It also returns the indexes of the records whose replies may lack earlier
    /// claims. The other claims of a record are returned only if they concern its own.
    pub(super) async fn write_execution_records(
        &self,
        create_records: impl Fn() -> Records,
    ) -> (Vec<StepRecord>, Vec<usize>) {
        let records = Arc::new(create_records());
        if let Some(owner) = self.select_owner(records.len())
            && let call = self.call_owner(owner, WriteForGroup(records.clone()))
            && let Some(WrittenBatch { changed_records, displaced_indexes }) = call.await
        {
            let mut records = Arc::unwrap_or_clone(records);
            changed_records.into_iter().for_each(|(index, record)| records[index].1 = record);
            return (records.into_iter().map(|(_, record)| record).collect(), displaced_indexes);
        }
        let keys: Vec<Hash> = records.iter().map(|(key, _)| *key).collect();
        let first_attempt = parking_lot::Mutex::new(Arc::into_inner(records));
        let take_records = || first_attempt.lock().take().unwrap_or_else(&create_records);
        (self.write_records(take_records).await, self.billing.list_displaced_claims(keys.iter()))
    }

    /// Waits for an owner that is only slow. A direct write contacts most nodes, so it would multiply
    /// the load that delays the owner.
    async fn call_owner(&self, owner: NodeIndex, request: WriteForGroup) -> Option<WrittenBatch> {
        let mut call = std::pin::pin!(self.transport.call(owner, request, CALL_TIMEOUT));
        loop {
            match tokio::time::timeout(OWNER_CHECK_INTERVAL, &mut call).await {
                Ok(reply) => return reply.ok()?,
                Err(_) if self.transport.is_overdue(owner) => return None,
                Err(_) => {}
            }
        }
    }

    /// `None` if the further hop would cost more than the messages that it saves.
    fn select_owner(&self, record_count: usize) -> Option<NodeIndex> {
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

    /// One write runs at a time, so a slower write makes the next one combine more batches.
    pub(super) async fn write_for_group(self, mut receiver: mpsc::UnboundedReceiver<QueuedBatch>) {
        while let Some(first) = receiver.recv().await {
            let node_count = self.view.borrow().members().len() as u32;
            tokio::time::sleep(COLLECTION_TIME_PER_NODE * node_count).await;
            let mut batches = vec![first];
            batches.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            self.write_combined_batches(batches).await;
        }
    }

    async fn write_combined_batches(&self, batches: Vec<QueuedBatch>) {
        let (mut combined, mut requests) = (Vec::new(), Vec::new());
        for (records, sender) in batches {
            let summarize = |(key, record): &(Hash, StepRecord)| (*key, record.claims.clone());
            requests.push((records.iter().map(summarize).collect::<Vec<_>>(), sender));
            combined.extend(records);
        }
        let Ok(replies) = self.write_records_once(combined).await else { return };
        let mut replies = replies.records.into_iter();
        for (claims, sender) in requests {
            let displaced_indexes =
                self.billing.list_displaced_claims(claims.iter().map(|(key, _)| key));
            let changed_records = list_changed_records(&claims, &mut replies);
            // A writer must have applied the fault before it reports the step.
            if !changed_records.iter().any(|(_, record)| record.has_conflict()) {
                sender.send(WrittenBatch { changed_records, displaced_indexes }).ok();
            }
        }
    }
}

/// Takes a reply for each of `claims`, and keeps those that tell their writer something.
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
