//! Sends shards to their holders. Each holder takes its cells at its own pace.

use super::messages::{FinishShard, WriteCell};
use super::server::handle_write_cell;
use crate::objects::{Fanout, ReplacementLimit};
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{NodeIndex, NodeList, Stripe, TenantId};
use hashfold_store::{Cell, ChunkHashes};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A call's timeout must cover the cells of all rows that the node is sending.
const QUEUED_CELL_COUNT: u64 = 128;
/// The rows' worth of cells that one blob has in memory. A holder may trail by all but one of them.
const BUFFERED_ROW_COUNT: usize = 3;
/// A cell that the transport has queued is sent even after its holder is given up.
const CELLS_IN_FLIGHT_PER_HOLDER: usize = 2;

struct ShardTarget {
    shard_index: u8,
    node: NodeIndex,
    window: Semaphore,
}

/// The memory for some cells, under the limits of their blob and of this node.
pub struct CellPermits([Option<OwnedSemaphorePermit>; 2]);

impl CellPermits {
    fn split_permit(&mut self) -> Self {
        Self(self.0.each_mut().map(|permits| permits.as_mut()?.split(1)))
    }
}

/// A holder that fails or lags gets no further cell. Dropping the sender discards the unfinished shards.
pub struct ShardSender {
    state: Arc<State>,
    tenant: TenantId,
    shard_count: usize,
    targets: Vec<ShardTarget>,
    cell_permits: Arc<Semaphore>,
    pub fanout: Fanout,
}

impl ShardSender {
    /// `targets` has the index and the holder of each shard to send. The nodes are distinct.
    pub fn new(
        state: &Arc<State>,
        tenant: TenantId,
        stripe: &Stripe,
        targets: Vec<(u8, NodeIndex)>,
        limit: ReplacementLimit,
    ) -> Self {
        let chains = Vec::from_iter(targets.iter().map(|(_, node)| NodeList::from_slice(&[*node])));
        let create_target = |(shard_index, node)| ShardTarget {
            shard_index,
            node,
            window: Semaphore::new(CELLS_IN_FLIGHT_PER_HOLDER),
        };
        let shard_count = stripe.code.get_shard_count();
        Self {
            state: state.clone(),
            tenant,
            shard_count,
            targets: targets.into_iter().map(create_target).collect(),
            cell_permits: Arc::new(Semaphore::new(BUFFERED_ROW_COUNT * shard_count)),
            fanout: Fanout::new(state, &chains, limit),
        }
    }

    pub fn count_targets(&self) -> usize {
        self.fanout.list_active_nodes().len()
    }

    /// Call it before a row is encoded.
    pub async fn reserve_row(&self) -> CellPermits {
        let cell_count = self.shard_count.min(super::MAX_SENT_CELL_COUNT) as u32;
        let blob_permits = self.cell_permits.clone().acquire_many_owned(cell_count).await;
        let node_permits =
            self.state.stripes.sending_permits.clone().acquire_many_owned(cell_count);
        CellPermits([blob_permits.ok(), node_permits.await.ok()])
    }

    async fn call_target(
        &self,
        index: usize,
        size_bytes: u64,
        call: impl Future<Output = Option<()>>,
    ) {
        let ShardTarget { node, window, .. } = &self.targets[index];
        let call_in_window = async {
            let _permit = window.acquire().await;
            call.await
        };
        // A node with a hung disk keeps its calls open.
        let wait_until_down =
            async { _ = self.state.view.clone().wait_for(|view| !view.is_up(*node)).await };
        let call = async {
            tokio::select! {
                biased;
                reply = call_in_window => reply,
                () = wait_until_down => None,
            }
        };
        self.fanout.call_target(index, size_bytes, call).await;
    }

    /// `get_cell` returns the row's cell for a shard index. Each cell frees its permit once its holder
    /// has answered, so the next rows do not wait for the slowest one.
    pub async fn send_row(
        &self,
        row: u64,
        mut permits: CellPermits,
        get_cell: impl Fn(u8) -> Cell,
    ) {
        let (state, upload, tenant) = (&self.state, self.fanout.upload, self.tenant);
        let mut calls = Vec::new();
        for (index, &ShardTarget { shard_index, node, .. }) in self.targets.iter().enumerate() {
            let (cell, permit) = (get_cell(shard_index), permits.split_permit());
            let size_bytes = cell.bytes.len() as u64;
            let call = async move {
                let (_permit, sender_speed) = (permit, state.get_sending_speed());
                let request = WriteCell { upload, tenant, shard_index, row, sender_speed, cell };
                // A call to this node would copy the cell.
                match node == state.local_index {
                    true => handle_write_cell(state.clone(), node, request).await,
                    false => state.call(node, request, QUEUED_CELL_COUNT * size_bytes).await,
                }
            };
            calls.push(self.call_target(index, size_bytes, call));
        }
        drop((permits, get_cell));
        join_all(calls).await;
    }

    /// Returns the nodes that have synced their shards.
    pub async fn finish_shards(&self, stripe: Stripe, hashes: &ChunkHashes) -> NodeList {
        let finish_shard = |(index, target): (usize, &ShardTarget)| {
            let (upload, chunk_hashes) = (self.fanout.upload, hashes.bytes().clone());
            let request = FinishShard { upload, stripe, chunk_hashes };
            self.call_target(
                index,
                0,
                self.state.call(target.node, request, stripe.get_shard_bytes()),
            )
        };
        join_all(self.targets.iter().enumerate().map(finish_shard)).await;
        let nodes = self.fanout.list_active_nodes();
        self.fanout.record_finished_nodes(&nodes);
        nodes
    }
}
