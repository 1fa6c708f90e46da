//! Copies the state and the table from peers, in chunks of bounded size.
//!
//! The source takes no snapshot of its table. The receiver fetches the state first and scans
//! afterwards, so it gets at least the records of that state, from any mix of sources. Only
//! records that changed after the receiver's own last entry are sent.

use crate::ControlError;
use crate::record::{Record, TABLE_NAME, derive_marker_key};
use crate::shared::Shared;
use crate::state::{HistoryPoint, State};
use bytes::Bytes;
use futures::future::try_join_all;
use hashfold_model::{Hash, NodeIndex, wire};
use hashfold_store::{Error, Table};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// Key ranges that are copied concurrently.
const PARTITION_COUNT: usize = 4;
/// Each scan also passes over the memory table, so small ones are slow.
const SCAN_RECORD_COUNT: usize = 16 << 10;
/// A reply ends after the scan that exceeds either limit.
const MAX_CHUNK_BYTES: usize = 1 << 20;
const MAX_CHUNK_SCAN_COUNT: usize = 32;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_ATTEMPT_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// What a source must have applied.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Requirement {
    cluster_id: u64,
    log_index: u64,
    /// The receiver's, whose table must not mix the records of two logs.
    history_point: HistoryPoint,
}

#[derive(Clone, Serialize, Deserialize)]
struct FetchState(Requirement);

impl Rpc for FetchState {
    const METHOD: u16 = 102;
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<State>;
}

#[derive(Clone, Serialize, Deserialize)]
struct FetchRecords {
    requirement: Requirement,
    after_log_index: u64,
    start: Hash,
    /// Inclusive.
    end: Hash,
}

#[derive(Serialize, Deserialize)]
struct Chunk {
    /// An encoded list of keys and records, which the receiver decodes on a blocking thread.
    records: Bytes,
    next_key: Option<Hash>,
    /// The source's. One that is behind the receiver may not notice that their logs differ.
    history_point: HistoryPoint,
}

impl Rpc for FetchRecords {
    const METHOD: u16 = 103;
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<Chunk>;
}

impl Requirement {
    fn new(local: &State, log_index: u64) -> Self {
        Self { cluster_id: local.cluster_id, log_index, history_point: local.get_history_point() }
    }

    fn is_met_by(&self, state: &State) -> bool {
        state.cluster_id == self.cluster_id
            && state.position.index >= self.log_index
            && !state.contradicts(self.history_point)
    }
}

pub fn register_handlers(shared: &Arc<Shared>) {
    let source = shared.clone();
    shared.transport.register(move |_, FetchState(requirement)| {
        let state = source.state.borrow().clone();
        std::future::ready(requirement.is_met_by(&state).then_some(state))
    });
    let source = shared.clone();
    shared.transport.register(move |_, request: FetchRecords| {
        let source = source.clone();
        async move {
            let state = source.state.borrow().clone();
            let point = request.requirement.is_met_by(&state).then(|| state.get_history_point())?;
            let tasks = source.tasks.clone();
            let read =
                move || source.table.read_table(|table| read_chunk(table, &request, point)).ok();
            tasks.run_blocking(read).await
        }
    });
}

fn read_chunk(
    table: &Table,
    request: &FetchRecords,
    history_point: HistoryPoint,
) -> hashfold_store::Result<Chunk> {
    let (mut records, mut size_bytes, mut next_key) = (Vec::new(), 0, Some(request.start));
    let marker_key = derive_marker_key();
    for _ in 0..MAX_CHUNK_SCAN_COUNT {
        let Some(start) = next_key.filter(|_| size_bytes < MAX_CHUNK_BYTES) else { break };
        let page = table.scan(start, SCAN_RECORD_COUNT)?;
        let last_key = page.get(SCAN_RECORD_COUNT - 1).map(|(key, _)| *key);
        next_key = last_key.and_then(|key| key.get_successor()).filter(|key| *key <= request.end);
        for (key, bytes) in page.into_iter().take_while(|(key, _)| *key <= request.end) {
            if key != marker_key && Record::decode(&bytes)?.log_index > request.after_log_index {
                size_bytes += size_of::<Hash>() + bytes.len();
                records.push((key, bytes));
            }
        }
    }
    Ok(Chunk { records: wire::encode(&records).into(), next_key, history_point })
}

fn write_chunk(table: &Table, records: &[u8]) -> hashfold_store::Result<()> {
    let records: Vec<(Hash, &[u8])> = wire::decode(records)
        .map_err(|error| Error::InvalidChunk(format!("records for {TABLE_NAME}: {error}")))?;
    let entries: Vec<_> = records.into_iter().map(|(key, bytes)| (key, Some(bytes))).collect();
    table.write_batch(&entries)
}

/// Peers in the order in which this node asks them.
struct Sources {
    nodes: Vec<NodeIndex>,
    offset: usize,
}

impl Sources {
    fn new(shared: &Shared, state: &State, offset: usize) -> Self {
        let local_index = shared.transport.get_local_index();
        let members = state.membership.members.keys().copied();
        // The stored members may all have been replaced, but the leader is a member.
        let mut nodes: Vec<_> = members.chain(shared.status.lock().leader).collect();
        nodes.retain(|node| *node != local_index);
        let is_down =
            |node| state.membership.members.get(&node).is_some_and(|member| !member.is_up);
        nodes.sort_by_key(|node| (is_down(*node), node.wrapping_sub(local_index)));
        nodes.dedup();
        Self { nodes, offset }
    }

    /// Stays with a source while it answers. The last attempt goes to the leader.
    async fn call_source<T, R: Rpc<Reply = Option<T>> + Clone>(
        &mut self,
        shared: &Shared,
        request: R,
        is_usable: impl Fn(&T) -> bool,
    ) -> Result<T, ControlError> {
        for attempt in 1..=MAX_ATTEMPT_COUNT {
            let leader = shared.status.lock().leader.filter(|_| attempt == MAX_ATTEMPT_COUNT);
            let next = self.offset.checked_rem(self.nodes.len()).map(|offset| self.nodes[offset]);
            let Some(node) = leader.or(next) else { break };
            if let Ok(Some(reply)) =
                shared.transport.call(node, request.clone(), CALL_TIMEOUT).await
                && is_usable(&reply)
            {
                return Ok(reply);
            }
            self.offset += 1;
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        Err(ControlError::Unavailable)
    }
}

/// Fetches a state that includes entry `log_index`, and brings the table up to it.
pub async fn fetch_snapshot(
    shared: &Arc<Shared>,
    local: &State,
    log_index: u64,
) -> Result<State, ControlError> {
    let request = FetchState(Requirement::new(local, log_index));
    let snapshot = Sources::new(shared, local, 0).call_source(shared, request, |_| true).await?;
    copy_records(shared, &snapshot, local.position.index).await?;
    Ok(snapshot)
}

/// The state of `node`, if it proves that no log contains both its entries and those of `local`.
pub async fn fetch_diverged_state(
    shared: &Shared,
    local: &State,
    node: NodeIndex,
) -> Option<State> {
    let history_point = HistoryPoint::default();
    let request = FetchState(Requirement { history_point, ..Requirement::new(local, 0) });
    let state = shared.transport.call(node, request, CALL_TIMEOUT).await.ok()??;
    state.contradicts(local.get_history_point()).then_some(state)
}

/// Makes a table that is complete through `after_log_index` complete for `state`, and syncs it.
pub async fn copy_records(
    shared: &Arc<Shared>,
    state: &State,
    after_log_index: u64,
) -> Result<(), ControlError> {
    let requirement = Requirement::new(state, state.table_index);
    let copy_partition = async |partition: usize| {
        let mut sources = Sources::new(shared, state, partition);
        let (mut start, mut end) = (Hash([0; 32]), Hash([u8::MAX; 32]));
        start.0[0] = (partition * 256 / PARTITION_COUNT) as u8;
        end.0[0] = ((partition + 1) * 256 / PARTITION_COUNT - 1) as u8;
        loop {
            let request = FetchRecords { requirement, after_log_index, start, end };
            let has_same_log = |chunk: &Chunk| !state.contradicts(chunk.history_point);
            let Chunk { records, next_key, .. } =
                sources.call_source(shared, request, has_same_log).await?;
            let receiver = shared.clone();
            let write = move || receiver.table.use_table(|table| write_chunk(table, &records));
            shared.tasks.run_blocking(write).await?;
            let Some(next_key) = next_key else { return Ok::<_, ControlError>(()) };
            start = next_key;
        }
    };
    if state.table_index > after_log_index {
        tracing::info!(after_log_index, state.table_index, "copying the control table from peers");
        try_join_all((0..PARTITION_COUNT).map(copy_partition)).await?;
    }
    Ok(shared.table.sync_through(state.position.index).await?)
}
