//! Sends shards to their holders, row by row.

use super::messages::{FinishShard, WriteCell};
use super::server::handle_write_cell;
use crate::messages::UploadId;
use crate::objects::AbortGuard;
use crate::state::State;
use futures::future::join_all;
use hashfold_model::{NodeIndex, NodeList, Stripe, TenantId};
use hashfold_store::{Cell, ChunkHashes};
use parking_lot::Mutex;
use std::sync::Arc;

/// A call's timeout must cover the cells of all rows that the node is sending.
const QUEUED_CELL_COUNT: u64 = 128;

/// A holder that fails gets no further cell. Dropping the sender discards the unfinished shards.
pub struct ShardSender {
    state: Arc<State>,
    upload: UploadId,
    tenant: TenantId,
    /// The index and the holder of each shard that has not failed. The nodes are distinct.
    targets: Mutex<Vec<(u8, NodeIndex)>>,
    guard: Mutex<AbortGuard>,
}

impl ShardSender {
    pub fn new(state: &Arc<State>, tenant: TenantId, targets: Vec<(u8, NodeIndex)>) -> Self {
        let upload = state.create_upload_id();
        let chain = targets.iter().map(|(_, node)| *node).collect();
        let guard = Mutex::new(AbortGuard { state: state.clone(), upload, chain });
        Self { state: state.clone(), upload, tenant, targets: Mutex::new(targets), guard }
    }

    pub fn count_targets(&self) -> usize {
        self.targets.lock().len()
    }

    /// A node with a hung disk keeps its calls open, and each holds up a row.
    async fn wait_until_down(&self, node: NodeIndex) {
        _ = self.state.view.clone().wait_for(|view| !view.is_up(node)).await;
    }

    async fn call_targets<F: Future<Output = Option<()>>>(
        &self,
        call: impl Fn(u8, NodeIndex) -> F,
    ) {
        let (targets, mut calls) = (self.targets.lock().clone(), Vec::new());
        for (index, node) in targets {
            let call = call(index, node);
            calls.push(async move {
                let reply = tokio::select! {
                    biased;
                    reply = call => reply,
                    () = self.wait_until_down(node) => None,
                };
                if reply.is_none() {
                    self.targets.lock().retain(|(other, _)| *other != index);
                }
            });
        }
        join_all(calls).await;
    }

    /// `get_cell` returns the row's cell for a shard index.
    pub async fn send_row(&self, row: u64, get_cell: impl Fn(u8) -> Cell) {
        let (state, upload, tenant) = (&self.state, self.upload, self.tenant);
        let send_cell = |shard_index: u8, node: NodeIndex| {
            let request =
                WriteCell { upload, tenant, shard_index, row, cell: get_cell(shard_index) };
            let size_bytes = QUEUED_CELL_COUNT * request.cell.bytes.len() as u64;
            async move {
                // A call to this node would copy the cell.
                match node == state.local_index {
                    true => handle_write_cell(state.clone(), node, request).await,
                    false => state.call(node, request, size_bytes).await,
                }
            }
        };
        self.call_targets(send_cell).await
    }

    /// Returns the nodes that have synced their shards.
    pub async fn finish_shards(&self, stripe: Stripe, hashes: &ChunkHashes) -> NodeList {
        let finish_shard = |_, node| {
            let request =
                FinishShard { upload: self.upload, stripe, chunk_hashes: hashes.bytes().clone() };
            self.state.call(node, request, stripe.get_shard_bytes())
        };
        self.call_targets(finish_shard).await;
        let nodes: NodeList = self.targets.lock().iter().map(|(_, node)| *node).collect();
        self.guard.lock().chain.retain(|node| !nodes.contains(node));
        nodes
    }
}
