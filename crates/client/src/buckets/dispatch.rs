//! Distributes the requests of a bucket transfer over all nodes.

use crate::{Client, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{ClusterView, Map, NodeIndex};
use rustix::process::{Resource, getrlimit, setrlimit};
use std::collections::{BTreeSet, VecDeque};
use std::{io, ops::Range};

const BATCH_BYTES: u64 = 8 << 20;
const BATCH_LENGTH: usize = 256;
/// As many as a node runs for one tenant.
const REQUESTS_PER_NODE: usize = 8;
/// Bounds the client's memory. It is two for each of 3,000 nodes.
const MAX_REQUEST_COUNT: usize = 6144;
/// This many requests fit the usual soft limit of 1,024 open files.
pub(super) const MIN_REQUEST_LIMIT: usize = 384;
/// Its own, that of its node's probes, and an idle one.
const SOCKETS_PER_REQUEST: usize = 3;

/// Raises the process's soft limit on open files to its hard limit.
pub fn raise_file_limit() -> io::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    // macOS reports no maximum, but refuses more than OPEN_MAX.
    limit.current = limit.maximum.or(limit.current.max(Some(10_240)));
    Ok(setrlimit(Resource::Nofile, limit)?)
}

/// How many requests may run at once, of `expected_count` that could.
fn reserve_sockets(expected_count: usize) -> usize {
    if expected_count > MIN_REQUEST_LIMIT {
        // With the old limit, the transfer is only slower.
        _ = raise_file_limit();
    }
    let file_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    (file_limit / SOCKETS_PER_REQUEST).clamp(MIN_REQUEST_LIMIT, MAX_REQUEST_COUNT)
}

/// Divides items of the given `sizes` into consecutive batches.
pub(super) fn split_batches(sizes: &[u64], max_length: usize) -> Vec<Range<usize>> {
    let max_length = max_length.min(BATCH_LENGTH);
    let (mut batches, mut byte_count) = (Vec::<Range<usize>>::new(), 0u64);
    for (index, &size) in sizes.iter().enumerate() {
        byte_count = byte_count.saturating_add(size);
        match batches.last_mut() {
            Some(batch) if batch.len() < max_length && byte_count <= BATCH_BYTES => batch.end += 1,
            _ => {
                batches.push(index..index + 1);
                byte_count = size;
            }
        }
    }
    batches
}

/// A queue of batches for each node. A node whose queue is empty steals from the longest one, so a
/// slow node gets fewer.
struct BatchQueues<B> {
    queues: Vec<VecDeque<B>>,
    running_counts: Vec<usize>,
    /// The nodes that can take another request, as (empty queue, running count, index).
    available_nodes: BTreeSet<(bool, usize, usize)>,
    /// As (length, index).
    queue_lengths: BTreeSet<(usize, usize)>,
}

impl<B> BatchQueues<B> {
    fn new(queues: Vec<VecDeque<B>>) -> Self {
        let indexes = 0..queues.len();
        Self {
            running_counts: vec![0; queues.len()],
            available_nodes: indexes.clone().map(|i| (queues[i].is_empty(), 0, i)).collect(),
            queue_lengths: indexes.map(|index| (queues[index].len(), index)).collect(),
            queues,
        }
    }

    fn update_node<T>(&mut self, index: usize, update: impl FnOnce(&mut Self) -> T) -> T {
        let get_state = |this: &Self| (this.queues[index].len(), this.running_counts[index]);
        let (length, running_count) = get_state(self);
        self.available_nodes.remove(&(length == 0, running_count, index));
        self.queue_lengths.remove(&(length, index));
        let result = update(self);
        let (length, running_count) = get_state(self);
        if running_count < REQUESTS_PER_NODE {
            self.available_nodes.insert((length == 0, running_count, index));
        }
        self.queue_lengths.insert((length, index));
        result
    }

    /// Returns the next batch, with the index of the node that should handle it.
    fn start_batch(&mut self) -> Option<(usize, B)> {
        let &(is_empty, _, index) = self.available_nodes.first()?;
        let source = if is_empty { self.queue_lengths.last()?.1 } else { index };
        let batch = self.update_node(source, |this| this.queues[source].pop_front())?;
        self.update_node(index, |this| this.running_counts[index] += 1);
        Some((index, batch))
    }

    fn finish_batch(&mut self, index: usize) {
        self.update_node(index, |this| this.running_counts[index] -= 1);
    }
}

/// The nodes that can handle a transfer.
pub(super) struct Dispatcher {
    pub view: ClusterView,
    /// For each live node, in random order: its URL, if the client can use it. Never empty.
    node_urls: Vec<Vec<String>>,
    queue_indexes: Map<NodeIndex, usize>,
}

impl Dispatcher {
    /// Calls `send_batch` with each batch, and the node that should handle it. That is usually the
    /// first live one of the batch's preferred nodes. After an error, it starts no more batches.
    pub async fn send_batches<B, N: AsRef<[NodeIndex]>, F: Future<Output = Result<()>>>(
        &self,
        batches: Vec<(B, N)>,
        send_batch: impl Fn(B, Vec<String>) -> F,
    ) -> Result<()> {
        let node_count = self.node_urls.len();
        let request_limit = reserve_sockets(batches.len().min(node_count * REQUESTS_PER_NODE));
        let mut queues = Vec::from_iter((0..node_count).map(|_| VecDeque::new()));
        for (ordinal, (batch, nodes)) in batches.into_iter().enumerate() {
            let preferred = nodes.as_ref().iter().find_map(|node| self.queue_indexes.get(node));
            queues[preferred.copied().unwrap_or(ordinal % node_count)].push_back(batch);
        }
        let (mut queues, mut requests) = (BatchQueues::new(queues), FuturesUnordered::new());
        let mut result = Ok(());
        loop {
            while result.is_ok()
                && requests.len() < request_limit
                && let Some((index, batch)) = queues.start_batch()
            {
                let request = send_batch(batch, self.node_urls[index].clone());
                requests.push(async move { (index, request.await) });
            }
            let Some((index, reply)) = requests.next().await else { return result };
            queues.finish_batch(index);
            result = result.and(reply);
        }
    }
}

impl Client {
    pub(super) async fn create_dispatcher(&self) -> Result<Dispatcher> {
        let members = self.get_cluster_status().await?.members;
        // Behind a proxy or tunnel, the members' own URLs name other machines or none.
        let reaches_members =
            members.iter().any(|node| self.connection.is_configured(&node.endpoint));
        let mut nodes = Vec::from_iter(members.iter().filter(|m| m.is_up && m.can_hold_replicas()));
        rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut rand::rng());
        let queue_indexes = nodes.iter().map(|node| node.index).zip(0..).collect();
        let urls = nodes.iter().map(|node| reaches_members.then(|| node.endpoint.clone()));
        let mut node_urls = Vec::from_iter(urls.map(Vec::from_iter));
        node_urls.resize(node_urls.len().max(1), Vec::new());
        Ok(Dispatcher { view: ClusterView::new(0, members), node_urls, queue_indexes })
    }

    /// Calls `send_batch` with consecutive ranges of items, and any node that should handle each.
    pub(super) async fn spread_batches<F: Future<Output = Result<()>>>(
        &self,
        sizes: &[u64],
        send_batch: impl Fn(Range<usize>, Vec<String>) -> F,
    ) -> Result<()> {
        if sizes.is_empty() {
            return Ok(());
        }
        let dispatcher = self.create_dispatcher().await?;
        let request_count = MAX_REQUEST_COUNT.min(dispatcher.node_urls.len() * REQUESTS_PER_NODE);
        let batches = split_batches(sizes, sizes.len().div_ceil(request_count)).into_iter();
        dispatcher.send_batches(batches.map(|batch| (batch, [])).collect(), send_batch).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_nodes_start_their_own_batches_before_any_starts_a_second() {
        let mut queues = BatchQueues::new((0..3000).map(|node| [node; 3].into()).collect());
        let batches = Vec::from_iter(std::iter::from_fn(|| queues.start_batch()));
        assert!(batches.iter().all(|(node, home)| node == home));
        assert!(batches.iter().map(|(node, _)| *node).eq((0..3000).cycle().take(9000)));
    }

    #[test]
    fn a_stalled_node_keeps_only_its_running_batches() {
        let mut queues = BatchQueues::new((0..3).map(|node| [node; 40].into()).collect());
        let (mut running_nodes, mut counts) = (VecDeque::new(), [0; 3]);
        loop {
            while let Some((node, _)) = queues.start_batch() {
                counts[node] += 1;
                running_nodes.extend((node != 0).then_some(node));
            }
            let Some(node) = running_nodes.pop_front() else { break };
            queues.finish_batch(node);
        }
        assert_eq!(counts, [REQUESTS_PER_NODE, 56, 56]);
    }
}
