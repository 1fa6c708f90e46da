//! Carries values to a gatherer through the nodes of its grid column, a bounded amount at a time.
//!
//! Sent directly, they would cost the gatherer a handshake for each producer, and queue at its link for
//! seconds, ahead of the records and reads for which other nodes wait. So each row's *forwarder* combines
//! the row's values, and has one message in flight. The coordinator repeats what a forwarder loses.

use super::Worker;
use crate::rpc::{CALL_TIMEOUT, Deliver, DeliverBatch, ForwardValues};
use hashfold_model::{Map, NodeIndex};
use parking_lot::Mutex;
use std::collections::VecDeque;
use tokio::sync::oneshot;

/// The bytes that all forwarders together have in flight to one gatherer.
const WINDOW_BYTES: u64 = 4 << 20;
/// What a value adds to a message apart from its bytes.
const VALUE_HEADER_BYTES: u64 = 100;

/// The sender is dropped once the message has been delivered or given up.
type QueuedMessage = (Deliver, oneshot::Sender<()>);

/// A gatherer has an entry while a task sends to it.
#[derive(Default)]
pub(super) struct GatherQueues(Mutex<Map<NodeIndex, VecDeque<QueuedMessage>>>);

impl GatherQueues {
    /// Returns whether the caller must start the task that sends to `gatherer`.
    fn push_message(&self, gatherer: NodeIndex, message: QueuedMessage) -> bool {
        let mut queues = self.0.lock();
        let is_idle = !queues.contains_key(&gatherer);
        queues.entry(gatherer).or_default().push_back(message);
        is_idle
    }

    /// Takes messages until they have `min_bytes`. After `None`, the sending task must end.
    fn take_batch(&self, gatherer: NodeIndex, min_bytes: u64) -> Option<Vec<QueuedMessage>> {
        let mut queues = self.0.lock();
        let queue = queues.get_mut(&gatherer)?;
        // A producer that has given up holds no credit for its message, so nothing would bound these.
        queue.retain(|(_, sender)| !sender.is_closed());
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < min_bytes
            && let Some(entry) = queue.pop_front()
        {
            size_bytes += entry.0.count_bytes() + VALUE_HEADER_BYTES * entry.0.values.len() as u64;
            batch.push(entry);
        }
        if batch.is_empty() {
            queues.remove(&gatherer);
        }
        Some(batch).filter(|batch| !batch.is_empty())
    }
}

impl Worker {
    /// Returns once `message` has reached `gatherer`, or may be lost.
    pub(super) async fn send_to_gatherer(&self, gatherer: NodeIndex, message: Deliver) {
        tracing::trace!(target: "mechanism", "gathering");
        let Some(forwarder) = self.select_forwarder(gatherer) else {
            return self.forward_values(gatherer, message).await;
        };
        let request = ForwardValues { gatherer, message };
        if let Err(error) = self.transport.call(forwarder, request, CALL_TIMEOUT).await {
            tracing::debug!(%error, "a delivery may be lost; its coordinator will repeat it");
        }
    }

    /// The node in this one's row and the gatherer's column, unless that is either of them or unusable.
    fn select_forwarder(&self, gatherer: NodeIndex) -> Option<NodeIndex> {
        let width = self.transport.get_grid_width()?;
        let node = self.index - self.index % width + gatherer % width;
        let is_usable = ![self.index, gatherer].contains(&node)
            && self.is_reachable(&self.get_view(), node)
            && !self.transport.is_overdue(node)
            && !self.control.get_slow_nodes().contains(node);
        is_usable.then_some(node)
    }

    pub(super) async fn forward_values(&self, gatherer: NodeIndex, message: Deliver) {
        let (sender, receiver) = oneshot::channel();
        if self.gather_queues.push_message(gatherer, (message, sender)) {
            self.tasks.spawn(self.clone().send_batches(gatherer));
        }
        tokio::time::timeout(CALL_TIMEOUT, receiver).await.ok();
    }

    async fn send_batches(self, gatherer: NodeIndex) {
        let node_count = self.get_view().members().len() as NodeIndex;
        let sender_count = self.transport.get_grid_width().unwrap_or(node_count).max(1);
        let batch_bytes = WINDOW_BYTES / u64::from(sender_count);
        while let Some(batch) = self.gather_queues.take_batch(gatherer, batch_bytes) {
            let (messages, _senders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            if let Err(error) =
                self.transport.call(gatherer, DeliverBatch(messages), CALL_TIMEOUT).await
            {
                tracing::debug!(%error, "a delivery may be lost; its coordinator will repeat it");
            }
        }
    }
}
