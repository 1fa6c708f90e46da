//! Moves a job to another coordinator while its own lacks the memory for its graph.

use super::Jobs;
use crate::logging::LogError;
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::takeover::{GetGraphCapacity, HasGraphMemory};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use hashfold_control::{Command, JobEntry};
use hashfold_model::{Member, NodeIndex};
use std::{convert::Infallible, time::Duration};

const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// Each search asks this many nodes, and the next one continues after them.
const SEARCHED_NODE_COUNT: usize = 8;

impl Jobs {
    pub(super) fn register_move_handler(&self) {
        self.register(|jobs, _, HasGraphMemory { tenant, size_bytes }| async move {
            size_bytes <= jobs.options.graph_memory_bytes
                && jobs.try_reserve_graph((tenant, 0), size_bytes).is_some()
        });
        self.register(|jobs, _, GetGraphCapacity| async move { jobs.options.graph_memory_bytes });
    }

    /// Gives a job of `size_bytes` that exceeds this node's memory to the largest node. It returns if no
    /// larger one is up, since an accepted job must still be attempted.
    pub(super) async fn move_to_larger_node(&self, entry: &JobEntry, size_bytes: u64) {
        let own_bytes = self.options.graph_memory_bytes;
        if size_bytes <= own_bytes {
            return;
        }
        loop {
            let query_node = |node| async move {
                Some((self.transport.call(node, GetGraphCapacity, CALL_TIMEOUT).await.ok()?, node))
            };
            let capacities =
                join_all(self.list_other_coordinators().into_iter().map(query_node)).await;
            let largest = capacities.into_iter().flatten().max();
            let Some((_, coordinator)) = largest.filter(|(bytes, _)| *bytes > own_bytes) else {
                return;
            };
            self.move_job(entry, coordinator).await;
            tokio::time::sleep(SEARCH_INTERVAL).await;
        }
    }

    async fn move_job(&self, entry: &JobEntry, coordinator: NodeIndex) {
        tracing::info!(job = %entry.id, coordinator, "moving a job to a node with memory");
        let command = Command::MoveJob { job: entry.id, epoch: entry.epoch, coordinator };
        self.control.propose(command).await.log_error("move a job");
    }

    fn list_other_coordinators(&self) -> Vec<NodeIndex> {
        let is_candidate = |member: &&Member| {
            member.index != self.index
                && member.is_up
                && member.can_hold_replicas()
                && !member.is_suspect
        };
        self.get_view().members().iter().filter(is_candidate).map(|member| member.index).collect()
    }

    /// Gives the job to a node that has `size_bytes` for its graph. The new epoch ends the caller's task.
    pub(super) async fn move_to_free_memory(
        &self,
        entry: &JobEntry,
        size_bytes: u64,
    ) -> Infallible {
        let mut offset = self.create_serial() as u32 as usize;
        loop {
            tokio::time::sleep(SEARCH_INTERVAL).await;
            offset += SEARCHED_NODE_COUNT;
            if let Some(coordinator) = self.find_free_memory(entry, size_bytes, offset).await {
                self.move_job(entry, coordinator).await;
            }
        }
    }

    async fn find_free_memory(
        &self,
        entry: &JobEntry,
        size_bytes: u64,
        offset: usize,
    ) -> Option<NodeIndex> {
        let nodes = self.list_other_coordinators();
        let (head, tail) = nodes.split_at(offset.checked_rem(nodes.len())?);
        let query_node = |&node: &NodeIndex| async move {
            let request = HasGraphMemory { tenant: entry.spec.tenant, size_bytes };
            self.transport.call(node, request, CALL_TIMEOUT).await.ok()?.then_some(node)
        };
        let queries = tail.iter().chain(head).take(SEARCHED_NODE_COUNT).map(query_node);
        FuturesUnordered::from_iter(queries).filter_map(std::future::ready).next().await
    }
}
