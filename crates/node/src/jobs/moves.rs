//! Moves a job to another coordinator while its own lacks the memory for its graph.

use super::Jobs;
use crate::logging::LogError;
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::takeover::HasGraphMemory;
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
            jobs.try_reserve_graph((tenant, 0), size_bytes).is_some()
        });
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
                tracing::info!(job = %entry.id, coordinator, "moving a job to a node with memory");
                let command = Command::MoveJob { job: entry.id, epoch: entry.epoch, coordinator };
                self.control.propose(command).await.log_error("move a job");
            }
        }
    }

    async fn find_free_memory(
        &self,
        entry: &JobEntry,
        size_bytes: u64,
        offset: usize,
    ) -> Option<NodeIndex> {
        let view = self.get_view();
        let is_candidate = |member: &&Member| {
            member.index != self.index
                && member.is_up
                && member.can_hold_replicas()
                && !member.is_suspect
        };
        let nodes = Vec::from_iter(view.members().iter().filter(is_candidate).map(|m| m.index));
        let (head, tail) = nodes.split_at(offset.checked_rem(nodes.len())?);
        let query_node = |&node: &NodeIndex| async move {
            let request = HasGraphMemory { tenant: entry.spec.tenant, size_bytes };
            self.transport.call(node, request, CALL_TIMEOUT).await.ok()?.then_some(node)
        };
        let queries = tail.iter().chain(head).take(SEARCHED_NODE_COUNT).map(query_node);
        FuturesUnordered::from_iter(queries).filter_map(std::future::ready).next().await
    }
}
