//! Reads a blob from its shards. A read decodes only if a data shard is absent or slow.

use super::messages::{ReadCell, ReadShardHashes};
use super::{StripeLocation, StripeSurvey, coding, server};
use crate::TransferMeter;
use crate::state::State;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future::join_all};
use hashfold_model::{CHUNK_BYTES, NodeIndex, Stripe};
use hashfold_store::{Cell, ChunkHashes};
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// A source is slow once it has taken this long, and `SLOWNESS_FACTOR` times as long as the others.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
const SLOWNESS_FACTOR: u32 = 3;
/// Decoding one chunk of a full row moves many times its bytes, so such a read waits this many times longer.
const CHUNK_HEDGE_FACTOR: u32 = 3;
/// Assumed until a read has completed.
const INITIAL_LATENCY: Duration = Duration::from_millis(500);
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);
/// A call's timeout must cover the cells that are queued on the link ahead of it.
const QUEUED_CELL_COUNT: u64 = 96;

#[derive(Clone, Copy)]
struct ShardSource {
    node: NodeIndex,
    failed_at: Option<Instant>,
}

pub struct StripeReader {
    stripe: Stripe,
    pub chunk_hashes: ChunkHashes,
    /// By shard index.
    sources: Mutex<BTreeMap<u8, ShardSource>>,
    /// A moving average over the cells that have arrived.
    latency: Mutex<Option<Duration>>,
}

fn create_sources(nodes: Vec<Option<NodeIndex>>) -> impl Iterator<Item = (u8, ShardSource)> {
    let sources = (0..).zip(nodes);
    sources.filter_map(|(index, node)| Some((index, ShardSource { node: node?, failed_at: None })))
}

impl StripeReader {
    /// For a caller that has the verified `chunk_hashes` already.
    pub(super) fn new(location: &StripeLocation, chunk_hashes: ChunkHashes) -> Self {
        let nodes = location.holders.iter().copied().map(Some).collect();
        let sources = Mutex::new(create_sources(nodes).collect());
        Self { stripe: location.stripe, chunk_hashes, sources, latency: Mutex::default() }
    }

    fn avoid_source(&self, index: u8) {
        let mut sources = self.sources.lock();
        sources.entry(index).and_modify(|source| source.failed_at = Some(Instant::now()));
    }
}

impl State {
    /// Looks for the shards only if the nodes of `location` fail.
    pub async fn open_stripe(self: &Arc<Self>, location: &StripeLocation) -> Option<StripeReader> {
        let sources = location.holders.iter().copied().map(Some).collect();
        match self.open_shards(location.stripe, sources).await {
            Some(reader) => Some(reader),
            None => {
                let survey = self.survey_stripe(StripeSurvey::new(location.clone())).await;
                self.open_shards(location.stripe, survey.list_sources()).await
            }
        }
    }

    /// `nodes` has a source for each shard index.
    pub(super) async fn open_shards(
        self: &Arc<Self>,
        stripe: Stripe,
        nodes: Vec<Option<NodeIndex>>,
    ) -> Option<StripeReader> {
        let sources = BTreeMap::from_iter(create_sources(nodes));
        let size_bytes = stripe.handle.size / CHUNK_BYTES * 32;
        let read_hashes = |index: u8, node: NodeIndex| async move {
            let request = ReadShardHashes { id: stripe.get_shard_id(index) };
            let bytes = self.call(node, request, size_bytes).await?;
            self.run_work(size_bytes, move |_| ChunkHashes::new(stripe.handle, bytes).ok()).await
        };
        let mut indexes = self.rank_shards(&sources);
        indexes.sort_by_key(|index| sources[index].node != self.local_index);
        let (mut indexes, mut calls) = (indexes.into_iter(), FuturesUnordered::new());
        let chunk_hashes = loop {
            calls.extend(indexes.next().map(|index| read_hashes(index, sources[&index].node)));
            if let Some(hashes) =
                timeout(MIN_HEDGE_DELAY, calls.next()).await.unwrap_or(Some(None))?
            {
                break hashes;
            }
        };
        let (sources, latency) = (Mutex::new(sources), Mutex::default());
        Some(StripeReader { stripe, chunk_hashes, sources, latency })
    }

    pub(super) fn is_shard_node_prompt(&self, node: NodeIndex) -> bool {
        let is_live = self.view.borrow().is_up(node) && self.transport.is_reachable(node);
        node == self.local_index || is_live && !self.list_slow_nodes().contains(&node)
    }

    fn is_source_avoided(&self, ShardSource { node, failed_at }: ShardSource) -> bool {
        failed_at.is_some_and(|time| time.elapsed() < AVOIDANCE_DURATION)
            || !self.is_shard_node_prompt(node)
    }

    /// The source of the shard at `index`, unless it is avoided.
    pub(super) fn find_prompt_shard_node(
        &self,
        reader: &StripeReader,
        index: u8,
    ) -> Option<NodeIndex> {
        let source = *reader.sources.lock().get(&index)?;
        (!self.is_source_avoided(source)).then_some(source.node)
    }

    /// The shards whose sources may answer, best first.
    fn rank_shards(&self, sources: &BTreeMap<u8, ShardSource>) -> Vec<u8> {
        let may_answer = |node| node == self.local_index || self.may_answer(node);
        let mut indexes = Vec::from_iter(sources.keys().copied());
        indexes.retain(|index| may_answer(sources[index].node));
        indexes.sort_by_cached_key(|index| self.is_source_avoided(sources[index]));
        indexes
    }

    /// Only the source has verified the bytes. With no `range`, they are the whole cell.
    pub(super) async fn read_cell(
        self: &Arc<Self>,
        reader: &StripeReader,
        (index, row): (u8, u64),
        range: Option<Range<u64>>,
        meter: &TransferMeter,
    ) -> Option<Cell> {
        let (node, started_at) = (reader.sources.lock().get(&index)?.node, Instant::now());
        let range = range.unwrap_or(0..reader.stripe.get_cell_bytes(row));
        let size_bytes = QUEUED_CELL_COUNT * (range.end - range.start);
        let request = ReadCell { id: reader.stripe.get_shard_id(index), row, range };
        let cell = if node == self.local_index {
            server::handle_read_cell(self.clone(), node, request).await
        } else {
            self.call(node, request, size_bytes).await.inspect(|cell| {
                self.transfers.record_reply(node, started_at, cell.bytes.len(), meter);
                let mut latency = reader.latency.lock();
                let elapsed = started_at.elapsed();
                *latency = Some((3 * latency.unwrap_or(elapsed) + elapsed) / 4);
            })
        };
        if cell.is_none() {
            reader.avoid_source(index);
        }
        cell
    }

    /// Returns `data_count` cells of `row`. It asks further shards for those that fail or lag behind.
    async fn collect_cells(
        self: &Arc<Self>,
        reader: &StripeReader,
        row: u64,
        meter: &TransferMeter,
    ) -> Option<BTreeMap<u8, Bytes>> {
        let data_count = usize::from(reader.stripe.code.data_count);
        let indexes = self.rank_shards(&reader.sources.lock());
        let (mut cells, mut calls, started_at) =
            (BTreeMap::new(), FuturesUnordered::new(), Instant::now());
        let (mut started_count, mut required_count, mut hedge_time) = (0, data_count, None);
        while cells.len() < data_count {
            for &index in indexes.iter().take(required_count).skip(started_count) {
                calls.push(async move {
                    (index, self.read_cell(reader, (index, row), None, meter).await)
                });
                started_count += 1;
            }
            let (lacking_count, spare_count) =
                (data_count - cells.len(), indexes.len() - started_count);
            (calls.len() + spare_count >= lacking_count).then_some(())?;
            let reply = if lacking_count <= spare_count && !cells.is_empty() {
                let delay = MIN_HEDGE_DELAY.max(SLOWNESS_FACTOR * started_at.elapsed());
                timeout_at(*hedge_time.get_or_insert(started_at + delay), calls.next()).await
            } else {
                Ok(calls.next().await)
            };
            match reply {
                Ok(Some((index, Some(cell)))) => _ = cells.insert(index, cell.bytes),
                Ok(_) => required_count += 1,
                Err(_) => (required_count, hedge_time) = (required_count + lacking_count, None),
            }
        }
        let overtaken = indexes[..data_count].iter().filter(|index| !cells.contains_key(index));
        overtaken.for_each(|index| reader.avoid_source(*index));
        Some(cells)
    }

    /// Returns the chunks of `row`, which the caller must verify.
    pub(super) async fn read_row(
        self: &Arc<Self>,
        reader: &StripeReader,
        row: u64,
        meter: &TransferMeter,
    ) -> Option<Vec<Bytes>> {
        let stripe = reader.stripe;
        let mut cells = self.collect_cells(reader, row, meter).await;
        if cells.is_none() {
            // The shards may have moved.
            let holders = reader.sources.lock().values().map(|source| source.node).collect();
            let survey = self.survey_stripe(StripeSurvey::new(StripeLocation { stripe, holders }));
            let nodes = survey.await.list_sources();
            reader.sources.lock().extend(create_sources(nodes));
            cells = self.collect_cells(reader, row, meter).await;
        }
        self.tasks.run_blocking(move || coding::decode_row(&stripe, row, cells?)).await
    }

    /// Reads `range` of a row from its data shards, unless one of them is avoided or slow.
    async fn read_data_cells(
        self: &Arc<Self>,
        reader: &StripeReader,
        row: u64,
        range: Range<u64>,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let cell_bytes = reader.stripe.get_cell_bytes(row);
        let factor = if cell_bytes > CHUNK_BYTES / 2 { CHUNK_HEDGE_FACTOR } else { 1 };
        // The other reads measure the latency meanwhile.
        let wait_until_late = async || {
            let (started_at, get_latency) = (Instant::now(), || *reader.latency.lock());
            while started_at.elapsed() / factor
                < MIN_HEDGE_DELAY.max(SLOWNESS_FACTOR * get_latency().unwrap_or(INITIAL_LATENCY))
            {
                sleep(MIN_HEDGE_DELAY).await;
            }
        };
        let mut reads = Vec::new();
        for index in (range.start / cell_bytes) as u8..range.end.div_ceil(cell_bytes) as u8 {
            self.find_prompt_shard_node(reader, index)?;
            let start = u64::from(index) * cell_bytes;
            let part = range.start.saturating_sub(start)..cell_bytes.min(range.end - start);
            reads.push(async move {
                tokio::select! {
                    biased;
                    cell = self.read_cell(reader, (index, row), Some(part), meter) => Some(cell?.bytes),
                    () = wait_until_late() => {
                        reader.avoid_source(index);
                        None
                    }
                }
            });
        }
        let mut parts: Vec<Bytes> = join_all(reads).await.into_iter().collect::<Option<_>>()?;
        if parts.len() == 1 { parts.pop() } else { Some(parts.concat().into()) }
    }

    /// Like [`Self::read_data_cells`], for the chunk at `index`, which the caller must verify.
    pub(super) async fn read_data_chunk(
        self: &Arc<Self>,
        reader: &StripeReader,
        index: u64,
        meter: &TransferMeter,
    ) -> Option<Bytes> {
        let data_count = u64::from(reader.stripe.code.data_count);
        let (row, start) = (index / data_count, index % data_count * CHUNK_BYTES);
        let length = CHUNK_BYTES.min(reader.stripe.handle.size.checked_sub(index * CHUNK_BYTES)?);
        self.read_data_cells(reader, row, start..start + length, meter).await
    }
}
