//! Combines the records of a group of nodes, so that a node's messages do not grow with its cluster.
//!
//! A *group* is a row of the transport's grid, or all of a cluster that has no grid. Its members take
//! turns as its *writer*. A worker or coordinator whose batch would give many nodes only a few records
//! each sends it to the writer, which writes it together with the others' batches. The writer keeps no
//! state: after any failure or conflict, the sender writes the batch itself.
//!
//! A group's small write would still cost every node a request for a record or two. So it goes on to the
//! *cluster's writer*, which combines those of all groups in the same way (journal/step-cost.md).

use super::Coordinator;
use crate::rpc::{CALL_TIMEOUT, WriteForCluster, WriteForGroup, WrittenBatch};
use crate::services::WritePacer;
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{Claim, Hash, NodeIndex, NodeList, REPLICA_COUNT, StepRecord};
use hashfold_replication::WrittenRecords;
use smallvec::SmallVec;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

const TURN_MS: u64 = 1000;
/// In a cluster with a grid, a batch also goes to the writer of each later turn that it outlasts, up to
/// this many writers. It shares their messages, whereas a direct write would add its own.
const MAX_WRITER_COUNT: usize = 3;
/// A prime above any node count. Consecutive writers of the cluster then differ in row and column.
const TURN_STRIDE: usize = 104_729;
/// What the cluster's writer gets if every group sends it a batch at once.
const MAX_CLUSTER_WRITE_RECORD_COUNT: usize = 16_384;
/// Long enough to replace a silent replica. The call is relayed, so no ping shows a paused writer.
const CLUSTER_WRITER_TIMEOUT: Duration = Duration::from_secs(3);
/// A batch with more records than this for each node already fills its messages.
const MAX_RECORDS_PER_NODE: usize = 8;
/// A writer waits for further batches about as long as a write takes it.
const COLLECTION_TIME_PER_NODE: Duration = Duration::from_micros(50);
/// How often a waiting worker checks that its writer answers pings.
const WRITER_CHECK_INTERVAL: Duration = Duration::from_millis(500);

type Records = Vec<(Hash, StepRecord)>;
type QueuedBatch = (Records, oneshot::Sender<WrittenBatch>);

#[derive(Clone, Copy, Debug)]
enum Level {
    Group,
    Cluster,
}

impl Coordinator {
    /// Like `write_claim_records`. It also returns the indexes of the records whose replies may lack
    /// earlier claims. The other claims of a record are returned only if they concern its own.
    pub(crate) async fn write_through_group(
        &self,
        create_records: impl Fn() -> Records,
    ) -> (WrittenRecords, Vec<usize>) {
        let records = Arc::new(create_records());
        let width = self.transport.get_grid_width().unwrap_or(NodeIndex::MAX);
        let is_in_group = |node| node / width == self.index / width;
        let call = |writer| self.call_group_writer(writer, WriteForGroup(records.clone()));
        if self.needs_writer(records.len())
            && let Some(batch) = self.call_writers(is_in_group, call).await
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

    /// Calls the current writer among the nodes that satisfy `is_candidate`, and further ones while
    /// it is late. `None` once all those calls have failed.
    async fn call_writers<F: Future<Output = Option<WrittenBatch>>>(
        &self,
        is_candidate: impl Fn(NodeIndex) -> bool,
        call: impl Fn(NodeIndex) -> F,
    ) -> Option<WrittenBatch> {
        let max_writer_count = if self.transport.has_relays() { MAX_WRITER_COUNT } else { 1 };
        let (mut writers, mut calls) = (NodeList::new(), FuturesUnordered::new());
        loop {
            if writers.len() < max_writer_count
                && let Some(writer) = self.select_member(&is_candidate, &writers)
            {
                writers.push(writer);
                calls.push(call(writer));
            }
            let mut batches = calls.by_ref().filter_map(std::future::ready);
            let turn_duration = Duration::from_millis(TURN_MS);
            if let Ok(batch) = tokio::time::timeout(turn_duration, batches.next()).await {
                return batch;
            }
        }
    }

    /// Waits for a slow writer unless it becomes an outlier. A direct write contacts most nodes, so it would multiply
    /// the load that delays the writer.
    async fn call_group_writer(
        &self,
        writer: NodeIndex,
        request: WriteForGroup,
    ) -> Option<WrittenBatch> {
        let is_outlier = || self.control.get_slow_nodes().contains(writer);
        let was_outlier = is_outlier();
        let mut call = std::pin::pin!(self.transport.call(writer, request, CALL_TIMEOUT));
        loop {
            match tokio::time::timeout(WRITER_CHECK_INTERVAL, &mut call).await {
                Ok(reply) => return reply.ok()?,
                Err(_) if self.transport.is_overdue(writer) || is_outlier() && !was_outlier => {
                    return None;
                }
                Err(_) => {}
            }
        }
    }

    /// False if the further hop would cost more than the messages that it saves.
    fn needs_writer(&self, record_count: usize) -> bool {
        let node_count = self.view.borrow().members().len();
        node_count.min(REPLICA_COUNT * record_count) > self.options.scale().max_record_peer_count
            && record_count <= MAX_RECORDS_PER_NODE * node_count
    }

    /// The member whose turn it is among those that satisfy `is_candidate`, passing over slow nodes
    /// and `excluded_nodes`.
    fn select_member(
        &self,
        is_candidate: impl Fn(NodeIndex) -> bool,
        excluded_nodes: &[NodeIndex],
    ) -> Option<NodeIndex> {
        let (view, slow_nodes) = (self.get_view(), self.control.get_slow_nodes());
        let nodes = view.members().iter().map(|member| member.index);
        let nodes: Vec<NodeIndex> = nodes.filter(|node| is_candidate(*node)).collect();
        let turn = (self.read_clock_ms() / TURN_MS) as usize;
        let first = turn.wrapping_mul(TURN_STRIDE) % nodes.len().max(1);
        let candidates = nodes[first..].iter().chain(&nodes[..first]).copied();
        let mut usable = candidates
            .filter(|node| !excluded_nodes.contains(node))
            .filter(|node| self.is_reachable(&view, *node) && !self.transport.is_overdue(*node));
        usable.clone().find(|node| !slow_nodes.contains(*node)).or_else(|| usable.next())
    }

    pub(super) fn start_writers(&self) {
        let queue = self.start_writer(Level::Group);
        self.transport
            .register(move |_, WriteForGroup(records)| queue_batch(queue.clone(), records));
        let queue = self.start_writer(Level::Cluster);
        self.transport
            .register(move |_, WriteForCluster(records)| queue_batch(queue.clone(), records));
    }

    fn start_writer(&self, level: Level) -> mpsc::UnboundedSender<QueuedBatch> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.tasks.spawn(self.clone().combine_batches(level, receiver));
        sender
    }

    /// A slower write makes the next one combine more batches.
    async fn combine_batches(
        self,
        level: Level,
        mut receiver: mpsc::UnboundedReceiver<QueuedBatch>,
    ) {
        let pacer = WritePacer::new(1);
        while let Some(first) = receiver.recv().await {
            let node_count = self.view.borrow().members().len() as u32;
            tokio::time::sleep(COLLECTION_TIME_PER_NODE * node_count).await;
            let permit = pacer.acquire_permit(node_count as usize).await;
            let mut batches = vec![first];
            batches.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let coordinator = self.clone();
            self.tasks.spawn(async move {
                coordinator.write_combined_batches(level, batches).await;
                drop(permit);
            });
        }
    }

    async fn write_combined_batches(&self, level: Level, batches: Vec<QueuedBatch>) {
        let (mut combined, mut requests) = (Vec::new(), Vec::new());
        for (records, sender) in batches {
            requests.push((combined.len()..combined.len() + records.len(), sender));
            combined.extend(records);
        }
        let (combined, start_time) = (Arc::new(combined), tokio::time::Instant::now());
        let record_count = combined.len();
        let forwarded = match level {
            Level::Group => self.call_cluster_writer(&combined).await,
            Level::Cluster => None,
        };
        let is_forwarded = forwarded.is_some();
        let written = match forwarded {
            Some(written) => Some(written),
            None => self.write_to_replicas(Arc::unwrap_or_clone(combined)).await,
        };
        let Some(written) = written else { return };
        let duration = start_time.elapsed();
        tracing::debug!(?level, is_forwarded, record_count, ?duration, "wrote for the group");
        for (range, sender) in requests {
            let batch = slice_batch(&written, range);
            // A sender must have applied the fault before it reports the step.
            if !batch.changed_records.iter().any(|(_, record)| record.has_conflict()) {
                sender.send(batch).ok();
            }
        }
    }

    /// `None` if this node must write `records` itself.
    async fn call_cluster_writer(&self, records: &Arc<Records>) -> Option<WrittenBatch> {
        let group_count = self.transport.get_grid_width()? as usize;
        let node_count = self.view.borrow().members().len();
        if records.len() > node_count.min(MAX_CLUSTER_WRITE_RECORD_COUNT / group_count) {
            return None;
        }
        tracing::trace!(target: "mechanism", "cluster write");
        let call = |writer| async move {
            self.transport
                .call(writer, WriteForCluster(records.clone()), CLUSTER_WRITER_TIMEOUT)
                .await
                .ok()?
        };
        self.call_writers(|_| true, call).await
    }

    async fn write_to_replicas(&self, records: Records) -> Option<WrittenBatch> {
        let claims: Vec<_> = records.iter().map(|(key, r)| (*key, r.claims.clone())).collect();
        let WrittenRecords { records, stray_indexes, bypassed_holders } =
            self.write_records_once(records).await.ok()?;
        Some(WrittenBatch {
            changed_records: list_changed_records(&claims, records),
            displaced_indexes: self
                .billing
                .list_displaced_claims(claims.iter().map(|(key, _)| key)),
            stray_indexes,
            bypassed_holders,
        })
    }
}

async fn queue_batch(
    queue: mpsc::UnboundedSender<QueuedBatch>,
    records: Arc<Records>,
) -> Option<WrittenBatch> {
    tracing::trace!(target: "mechanism", "group write");
    let (sender, receiver) = oneshot::channel();
    queue.send((Arc::unwrap_or_clone(records), sender)).ok()?;
    receiver.await.ok()
}

/// The reply for the records in `range` of a combined batch.
fn slice_batch(batch: &WrittenBatch, range: Range<usize>) -> WrittenBatch {
    let find_offset = |index: &usize| range.contains(index).then(|| index - range.start);
    let changed_records = (batch.changed_records.iter())
        .filter_map(|(index, record)| Some((find_offset(index)?, record.clone())));
    WrittenBatch {
        changed_records: changed_records.collect(),
        displaced_indexes: batch.displaced_indexes.iter().filter_map(find_offset).collect(),
        stray_indexes: batch.stray_indexes.iter().filter_map(find_offset).collect(),
        bypassed_holders: batch.bypassed_holders.clone(),
    }
}

/// Keeps the `replies` to `claims` that tell their sender something.
fn list_changed_records(
    claims: &[(Hash, SmallVec<[Claim; 1]>)],
    replies: Vec<StepRecord>,
) -> Vec<(usize, StepRecord)> {
    let is_changed = |(index, record): &(usize, StepRecord)| {
        record.has_conflict()
            || !record.diagnostic.is_empty()
            || !claims[*index]
                .1
                .iter()
                .all(|claim| claim.statement.is_marker() || record.is_sole_claim(*claim))
    };
    replies.into_iter().enumerate().filter(is_changed).collect()
}
