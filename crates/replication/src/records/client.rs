//! Writes records to three replicas, and queries replicas.

use super::hedging::READ_STALL_TIMEOUT;
use super::search::{InconclusiveNodes, Redundancy, Search};
use super::{ESTIMATED_RECORD_BYTES, EntryPacker, PackedEntries, Record, TableId};
use crate::messages::{FoundRecords, ReadRecords, WriteRecords};
use crate::placement::{Router, SegmentCache, may_query_down_nodes};
use crate::quorum::{Acknowledgements, QuorumWrite};
use crate::slow_nodes::StragglerTimer;
use crate::state::State;
use crate::{Unavailable, WriteBarrier};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use hashfold_model::{ClusterView, Hash, Map, NodeIndex, Position};
use hashfold_transport::coalesce_sends;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

pub const MAX_KEYS_PER_READ: usize = 8192;
/// A search or a write is repeated while the members change.
pub(super) const MAX_VIEW_COUNT: usize = 4;
/// How long a write waits for the control log to mark up a node that has acknowledged it.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);

/// What the answering nodes have of a record, and whether the others can have nothing more.
pub type SearchResult<R> = (Option<R>, Result<(), Unavailable>);

/// For each node, the indexes of the keys to read from it.
pub type Assignments = Map<NodeIndex, Vec<u32>>;

/// How long a query waits for its replicas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueryWait {
    AllReplies,
    /// Until no reply has arrived for [`READ_STALL_TIMEOUT`].
    UntilStall,
    /// Likewise, and not for stragglers.
    PromptReplies,
}

/// A decoded [`FoundRecords`].
pub struct ReplicaReply<R> {
    /// Each record with the index of its key.
    pub records: Vec<(usize, R)>,
    pub is_incomplete: bool,
    pub has_backlog: bool,
}

/// Records that were encoded once for all their replicas.
#[derive(Default)]
struct EncodedRecords {
    keys: Vec<Hash>,
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl EncodedRecords {
    fn get_value(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        &self.bytes[start..self.end_offsets[index]]
    }

    fn create_request<R: Record>(&self, indexes: &[u32]) -> WriteRecords {
        let capacity_bytes = indexes.len() * (16 + self.bytes.len() / self.keys.len());
        let mut packer = EntryPacker::with_capacity(capacity_bytes);
        for (offset, index) in indexes.iter().enumerate() {
            packer.push(offset, self.get_value(*index as usize));
        }
        let keys = indexes.iter().map(|index| &self.keys[*index as usize]).collect();
        WriteRecords { table: R::TABLE, is_repair: false, keys, records: packer.finish() }
    }
}

/// Pairs each record of `reply` with the index of its key.
fn decode_reply<R: Record>(reply: &PackedEntries, indexes: &[u32]) -> Option<Vec<(usize, R)>> {
    let entries = reply.unpack(indexes.len())?;
    let mut records = Vec::with_capacity(entries.len());
    for (offset, value) in entries {
        records.push((indexes[offset] as usize, R::decode(value)?));
    }
    Some(records)
}

/// The two rounds of a search for the `keys` at `indexes`. A handoff copies to the holders before it
/// drops, so reading them last cannot miss it.
pub(super) fn assign_candidates(
    searches: &mut SegmentCache<Search, impl FnMut(Position) -> Search>,
    keys: &[Hash],
    indexes: &[u32],
) -> [Assignments; 2] {
    let mut rounds: [Assignments; 2] = Default::default();
    for index in indexes {
        let search = searches.get(keys[*index as usize].get_prefix());
        for (round, nodes) in rounds.iter_mut().zip([&search.other_nodes, &search.holders]) {
            nodes.iter().for_each(|node| round.entry(*node).or_default().push(*index));
        }
    }
    rounds
}

fn merge_into<R: Record>(slot: &mut Option<R>, record: R) {
    match slot {
        Some(known) => _ = known.merge_from(&record),
        None => *slot = Some(record),
    }
}

impl State {
    /// Returns each record merged with its replicas' sets, after conflicts were reported. Three copies
    /// suffice if no further node accepts one, so that a stripe's record is as writable as any other.
    pub async fn write_records<R: Record>(
        self: &Arc<Self>,
        records: Vec<(Hash, R)>,
    ) -> Result<Vec<R>, Unavailable> {
        Ok(self.write_record_copies(records, false, WriteBarrier::Immediate).await?.0)
    }

    /// Like [`Self::write_records`], for the acknowledgement of a stripe, and before a drop for one.
    pub async fn write_all_record_copies<R: Record>(
        self: &Arc<Self>,
        key: Hash,
        record: R,
    ) -> Result<R, Unavailable> {
        Ok(self
            .write_record_copies(vec![(key, record)], true, WriteBarrier::Immediate)
            .await?
            .0
            .remove(0))
    }

    /// Also returns a time by which every search would have found the records.
    pub async fn write_record_copies<R: Record>(
        self: &Arc<Self>,
        records: Vec<(Hash, R)>,
        needs_all_copies: bool,
        barrier: WriteBarrier,
    ) -> Result<(Vec<R>, Instant), Unavailable> {
        // A job must continue in a partial partition, and a missed step record costs an execution.
        if R::TABLE == TableId::Steps || records.is_empty() {
            return Ok((self.write_to_replicas(records).await?.0, Instant::now()));
        }
        let (keys, mut records): (Vec<Hash>, Vec<R>) = records.into_iter().unzip();
        for _ in 0..MAX_VIEW_COUNT {
            let acknowledgements;
            (records, acknowledgements) =
                self.write_to_replicas(keys.iter().copied().zip(records).collect()).await?;
            // Only the replies may have shown that an object is striped.
            let mut copy_counts = records.iter().map(R::get_copy_count).enumerate();
            if copy_counts.any(|(index, count)| acknowledgements.lacks_copies(index, count)) {
                continue;
            }
            let acknowledged_at = Instant::now();
            self.wait_for_write_barrier(barrier).await.then_some(()).ok_or(Unavailable)?;
            let view = self.get_view();
            if acknowledgements.is_complete_in(&view, needs_all_copies) {
                // In a view between two others, the nodes may not have counted.
                let is_same_view = view.version() == acknowledgements.get_view_version();
                return Ok((records, if is_same_view { acknowledged_at } else { Instant::now() }));
            }
            let is_newer =
                |view: &Arc<ClusterView>| view.version() > acknowledgements.get_view_version();
            if !matches!(
                timeout(LIVENESS_TIMEOUT, self.view.clone().wait_for(is_newer)).await,
                Ok(Ok(_))
            ) {
                break;
            }
        }
        Err(Unavailable)
    }

    pub(super) async fn write_to_replicas<R: Record>(
        self: &Arc<Self>,
        records: Vec<(Hash, R)>,
    ) -> Result<(Vec<R>, Acknowledgements), Unavailable> {
        let size_bytes = records.len() as u64 * ESTIMATED_RECORD_BYTES;
        let prepare_write = move |state: &Arc<Self>| {
            let mut encoded = EncodedRecords::default();
            encoded.bytes.reserve(size_bytes as usize);
            let records = records.into_iter().map(|(key, record)| {
                record.encode_into(&mut encoded.bytes);
                encoded.keys.push(key);
                encoded.end_offsets.push(encoded.bytes.len());
                record
            });
            let records: Vec<R> = records.collect();
            let items = encoded.keys.iter().enumerate().map(|(index, key)| {
                (key.get_prefix(), (size_of::<Hash>() + encoded.get_value(index).len()) as u64)
            });
            let router = match R::TABLE {
                TableId::Objects => state.create_router().confine_writes(),
                TableId::Steps => state.create_router(),
            };
            let mut write = QuorumWrite::new(router, items, true);
            for (index, record) in records.iter().enumerate() {
                write.request_copies(index, record.get_copy_count());
            }
            write.hedge_stragglers();
            (write, Arc::new(encoded), records)
        };
        let (write, encoded, records) = self.run_work(size_bytes, prepare_write).await;

        let records = Mutex::new(records);
        let send_records = |node, indexes: Arc<[u32]>| {
            let (encoded, records) = (encoded.clone(), &records);
            async move {
                let size_bytes = indexes.len() as u64 * ESTIMATED_RECORD_BYTES;
                let request_indexes = indexes.clone();
                let create_request =
                    move |_: &Arc<Self>| encoded.create_request::<R>(&request_indexes);
                // Copying is many times cheaper than decoding the same bytes.
                let request = self.run_work(size_bytes / 16, create_request).await;
                let size_bytes = request.records.size_bytes() + 32 * indexes.len() as u64;
                let reply = self.call(node, request, size_bytes).await?;
                let size_bytes = reply.size_bytes();
                let decode = move |_: &Arc<Self>| decode_reply::<R>(&reply, &indexes);
                let replies = self.run_work(size_bytes, decode).await?;
                let mut records = records.lock();
                for (index, mut record) in replies {
                    // The replica's order of entries is the older one, so it stays.
                    record.merge_from(&records[index]);
                    records[index] = record;
                }
                Some(Vec::new())
            }
        };
        let acknowledgements = write.run(self, send_records).await;

        let records = records.into_inner();
        let reports = encoded.keys.iter().zip(&records).filter_map(|(key, record)| {
            Some(self.reporter.report_conflict(*key, record.find_conflict()?.clone()))
        });
        join_all(reports.collect::<Vec<_>>()).await;
        if acknowledgements.is_complete() {
            Ok((records, acknowledgements))
        } else {
            Err(Unavailable)
        }
    }

    /// Merges the records of every candidate. Unless the result `is_sufficient`, it is `Unavailable`
    /// if silent or unknown nodes may hold the only replicas. No other function proves an absence.
    pub async fn search_records<R: Record>(
        self: &Arc<Self>,
        keys: &[Hash],
        is_sufficient: impl Fn(&R) -> bool,
    ) -> Vec<SearchResult<R>> {
        self.search_with_redundancy(keys, is_sufficient, Redundancy::Full).await
    }

    pub async fn search_with_redundancy<R: Record>(
        self: &Arc<Self>,
        keys: &[Hash],
        is_sufficient: impl Fn(&R) -> bool,
        redundancy: Redundancy<'_>,
    ) -> Vec<SearchResult<R>> {
        let relies_on_view = |(record, status): &SearchResult<R>| {
            status.is_ok() && !record.as_ref().is_some_and(&is_sufficient)
        };
        let mut results = Vec::new();
        for _ in 0..MAX_VIEW_COUNT {
            let router = self.create_router();
            results = self.search_in_view(&router, keys, &is_sufficient, redundancy).await;
            if !results.iter().any(relies_on_view) {
                return results;
            }
            if !self.wait_for_read_barrier().await {
                break;
            }
            if self.get_view().version() == router.view().version() {
                return results;
            }
        }
        for result in results.iter_mut().filter(|result| relies_on_view(result)) {
            result.1 = Err(Unavailable);
        }
        results
    }

    /// Like [`Self::search_records`] without its read barrier, so a miss proves nothing.
    pub async fn read_all_replicas<R: Record>(
        self: &Arc<Self>,
        keys: &[Hash],
        is_sufficient: impl Fn(&R) -> bool,
    ) -> Vec<Option<R>> {
        let router = self.create_router();
        let results = self.search_in_view(&router, keys, is_sufficient, Redundancy::Full).await;
        results.into_iter().map(|(record, _)| record).collect()
    }

    async fn search_in_view<R: Record>(
        self: &Arc<Self>,
        router: &Router,
        keys: &[Hash],
        is_sufficient: impl Fn(&R) -> bool,
        redundancy: Redundancy<'_>,
    ) -> Vec<SearchResult<R>> {
        let mut searches =
            SegmentCache::new(router.view(), |position| Search::new(router, position));
        let mut records: Vec<Option<R>> = vec![None; keys.len()];
        let mut inconclusive = InconclusiveNodes::default();
        let indexes = Vec::from_iter(0..keys.len() as u32);
        for assignments in assign_candidates(&mut searches, keys, &indexes) {
            let wait = QueryWait::AllReplies;
            self.query_replicas(keys, assignments, wait, &mut records, &mut inconclusive).await;
        }
        let is_conclusive = |search: &Search, record: &Option<R>| {
            record.as_ref().is_some_and(&is_sufficient)
                || search.proves_absence(router.view(), &inconclusive, redundancy)
        };
        // Most nodes that are marked down never answer, so they are the last resort.
        let mut assignments = Assignments::default();
        for (index, (key, record)) in (0..).zip(keys.iter().zip(&records)) {
            let search = searches.get(key.get_prefix());
            if !search.down_nodes.is_empty() && !is_conclusive(search, record) {
                for node in &search.down_nodes {
                    assignments.entry(*node).or_default().push(index);
                }
            }
        }
        if !assignments.is_empty() && may_query_down_nodes(router.view()) {
            let (wait, ignored) = (QueryWait::UntilStall, &mut InconclusiveNodes::default());
            self.query_replicas(keys, assignments, wait, &mut records, ignored).await;
        }
        let results = keys.iter().zip(records).map(|(key, record)| {
            let is_conclusive = is_conclusive(searches.get(key.get_prefix()), &record);
            (record, if is_conclusive { Ok(()) } else { Err(Unavailable) })
        });
        results.collect()
    }

    /// Merges the replies into `records`. Adds to `inconclusive` the nodes that failed or were not
    /// awaited, and those that have lost records recently.
    pub(super) async fn query_replicas<R: Record>(
        self: &Arc<Self>,
        keys: &[Hash],
        assignments: Assignments,
        wait: QueryWait,
        records: &mut [Option<R>],
        inconclusive: &mut InconclusiveNodes,
    ) {
        let (mut unanswered, mut replies) = (Vec::new(), FuturesUnordered::new());
        for (node, indexes) in &assignments {
            for indexes in indexes.chunks(MAX_KEYS_PER_READ) {
                let id = unanswered.len();
                unanswered.push(Some(*node));
                let query = self.query_replica::<R>(*node, keys, indexes.into());
                replies.push(async move { (id, query.await) });
            }
        }
        let mut straggler_timer = StragglerTimer::new(replies.len());
        loop {
            let reply_timeout = match (wait, straggler_timer.update_deadline(replies.len())) {
                (QueryWait::AllReplies, _) => Duration::MAX,
                (QueryWait::PromptReplies, Some(deadline)) => deadline - Instant::now(),
                _ => READ_STALL_TIMEOUT,
            };
            let next_reply = timeout(reply_timeout, coalesce_sends(replies.next()));
            let Ok(Some((id, reply))) = next_reply.await else { break };
            let Some(reply) = reply else { continue };
            let node = unanswered[id].take();
            inconclusive.incomplete_nodes.extend(node.filter(|_| reply.is_incomplete));
            self.merge_replica_records(keys, reply.records, records);
        }
        inconclusive.failed_nodes.extend(unanswered.into_iter().flatten());
    }

    pub(super) fn merge_replica_records<R: Record>(
        self: &Arc<Self>,
        keys: &[Hash],
        replica_records: Vec<(usize, R)>,
        records: &mut [Option<R>],
    ) {
        for (index, record) in replica_records {
            merge_into(&mut records[index], record);
            if let Some(conflict) = records[index].as_ref().and_then(R::find_conflict) {
                self.report_in_background(keys[index], conflict);
            }
        }
    }

    /// The future borrows nothing, so that it can outlive its read.
    pub(super) fn query_replica<R: Record>(
        self: &Arc<Self>,
        node: NodeIndex,
        keys: &[Hash],
        indexes: Arc<[u32]>,
    ) -> impl Future<Output = Option<ReplicaReply<R>>> + Send + use<R> {
        let (state, keys) = (self.clone(), indexes.iter().map(|i| &keys[*i as usize]).collect());
        async move {
            let size_bytes = indexes.len() as u64 * ESTIMATED_RECORD_BYTES;
            let FoundRecords { entries, is_incomplete, has_backlog } =
                state.call(node, ReadRecords { table: R::TABLE, keys }, size_bytes).await?;
            let records =
                state.run_work(entries.size_bytes(), move |_| decode_reply(&entries, &indexes));
            Some(ReplicaReply { records: records.await?, is_incomplete, has_backlog })
        }
    }
}
