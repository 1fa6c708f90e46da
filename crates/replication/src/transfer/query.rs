//! Asks every node for objects. Searches that have to wait share one query.

use crate::messages::FindObjects;
use crate::records::PackedKeys;
use crate::state::State;
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{Hash, NodeList, REPLICA_COUNT};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{Semaphore, oneshot};

/// The caller recomputes after a miss, which costs less than waiting for a busy node.
const BROADCAST_QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// The messages of concurrent queries. One query may always run.
const MAX_MESSAGE_COUNT: usize = 128;

type Search = (Vec<Hash>, oneshot::Sender<Vec<NodeList>>);

pub struct SearchQueue {
    searches: Mutex<Vec<Search>>,
    message_permits: Semaphore,
}

impl Default for SearchQueue {
    fn default() -> Self {
        Self { searches: Mutex::default(), message_permits: Semaphore::new(MAX_MESSAGE_COUNT) }
    }
}

impl State {
    /// Returns the nodes that have each object.
    pub async fn search_every_node(self: &Arc<Self>, hashes: &[Hash]) -> Vec<NodeList> {
        let (sender, receiver) = oneshot::channel();
        self.transfers.search_queue.searches.lock().push((hashes.to_vec(), sender));
        // A task, since other searches depend on it if this caller is cancelled.
        self.tasks.spawn(self.clone().run_queued_searches());
        receiver.await.unwrap_or_else(|_| vec![NodeList::new(); hashes.len()])
    }

    async fn run_queued_searches(self: Arc<Self>) {
        let queue = &self.transfers.search_queue;
        let message_count = self.get_view().members().len().min(MAX_MESSAGE_COUNT);
        let _permits = queue.message_permits.acquire_many(message_count as u32).await;
        let searches = std::mem::take(&mut *queue.searches.lock());
        if searches.is_empty() {
            return;
        }
        let hashes: Vec<Hash> = searches.iter().flat_map(|(hashes, _)| hashes).copied().collect();
        let mut sources = self.query_every_node(&hashes).await.into_iter();
        for (hashes, sender) in searches {
            _ = sender.send(sources.by_ref().take(hashes.len()).collect());
        }
    }

    /// Sends one message to each node. Waits for the last replies only while an object
    /// has no source.
    async fn query_every_node(&self, hashes: &[Hash]) -> Vec<NodeList> {
        let packed_hashes: PackedKeys = hashes.iter().collect();
        let size_bytes = size_of_val(hashes) as u64;
        let view = self.get_view();
        let peers = view.members().iter().map(|member| member.index);
        let mut replies = FuturesUnordered::new();
        for node in peers.filter(|node| self.may_answer(*node)) {
            let request = FindObjects { hashes: packed_hashes.clone() };
            replies.push(async move { (node, self.call(node, request, size_bytes).await) });
        }
        let peer_count = replies.len();
        let deadline = tokio::time::Instant::now()
            + BROADCAST_QUERY_TIMEOUT
            + crate::quorum::compute_transfer_allowance(size_bytes * peer_count as u64);
        let mut sources = vec![NodeList::new(); hashes.len()];
        let mut unfound_count = hashes.len();
        while let Ok(Some((node, offsets))) =
            tokio::time::timeout_at(deadline, replies.next()).await
        {
            for offset in offsets.into_iter().flatten() {
                if let Some(nodes) =
                    sources.get_mut(offset as usize).filter(|n| n.len() <= REPLICA_COUNT)
                {
                    unfound_count -= usize::from(nodes.is_empty());
                    nodes.push(node);
                }
            }
            if unfound_count == 0 && replies.len() <= peer_count / 4 {
                break;
            }
        }
        sources
    }
}
