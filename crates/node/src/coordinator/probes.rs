//! Finds *unresponsive* nodes sooner than a large cluster's log marks them down (journal/takeover.md).
//!
//! Only this node's runs avoid such a node. A false verdict repeats work, and epochs and I6 keep it
//! from changing an answer or a bill.

use super::Coordinator;
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::takeover::Probe;
use futures::future::{BoxFuture, FutureExt, Shared};
use hashfold_model::{ClusterView, Map, NodeIndex, Set};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// A timeout is this many sleeps, so a pause of the local node counts as one of them.
const SLEEP_COUNT: u32 = 8;
/// A probe may need a new connection. A node whose calls are all slow is itself the likely cause.
const MAX_CONCURRENT_PROBE_COUNT: usize = 8;
/// At most this fraction of the members is unresponsive. The log decides on a larger failure.
const MEMBERS_PER_UNRESPONSIVE_NODE: usize = 16;
/// Each false verdict doubles the timeout for this long.
const BACKOFF_DURATION: Duration = Duration::from_secs(60);
const MAX_BACKOFF_EXPONENT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Probes(Mutex<ProbeState>);

#[derive(Default)]
struct ProbeState {
    /// Each yields whether its node has become unresponsive.
    verdicts: Map<NodeIndex, Shared<BoxFuture<'static, bool>>>,
    unresponsive_nodes: Set<NodeIndex>,
    false_verdict_times: Vec<Instant>,
}

impl ProbeState {
    fn compute_timeout(&mut self, base_timeout: Duration) -> Duration {
        self.false_verdict_times.retain(|time| time.elapsed() < BACKOFF_DURATION);
        base_timeout * (1 << self.false_verdict_times.len().min(MAX_BACKOFF_EXPONENT))
    }
}

impl Coordinator {
    pub(super) fn is_responsive(&self, view: &ClusterView, node: NodeIndex) -> bool {
        self.is_reachable(view, node) && !self.probes.0.lock().unresponsive_nodes.contains(&node)
    }

    /// Probes `node` while `call` is slow. Returns `None` once it is unresponsive or marked down.
    pub(super) async fn run_while_responsive<T>(
        &self,
        node: NodeIndex,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let wait_until_unresponsive = async {
            loop {
                sleep(self.options.scale().probe_timeout / 2).await;
                if node != self.index && self.probe_node(node).await {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            output = call => Some(output),
            () = wait_until_unresponsive => None,
        }
    }

    /// Returns whether `node` is unresponsive or marked down.
    async fn probe_node(&self, node: NodeIndex) -> bool {
        if !self.view.borrow().is_up(node) {
            return true;
        }
        let verdict = {
            let ProbeState { verdicts, unresponsive_nodes, .. } = &mut *self.probes.0.lock();
            if !verdicts.contains_key(&node)
                && verdicts.len() >= unresponsive_nodes.len() + MAX_CONCURRENT_PROBE_COUNT
            {
                return false;
            }
            let start_probe = || {
                let (sender, receiver) = oneshot::channel();
                self.tasks.spawn(self.clone().run_probe(node, sender));
                receiver.map(|result| result.is_ok()).boxed().shared()
            };
            verdicts.entry(node).or_insert_with(start_probe).clone()
        };
        verdict.await
    }

    /// Runs until `node` answers or is marked down. It sends to `verdict` if that takes too long.
    async fn run_probe(self, node: NodeIndex, verdict: oneshot::Sender<()>) {
        let wait_for_answer = async {
            while self.transport.call(node, Probe, CALL_TIMEOUT).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        };
        let mut answer = std::pin::pin!(self.control.run_while_up(node, wait_for_answer));
        let timeout = self.probes.0.lock().compute_timeout(self.options.scale().probe_timeout);
        let wait_for_timeout = async {
            for _ in 0..SLEEP_COUNT {
                sleep(timeout / SLEEP_COUNT).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = &mut answer => answer,
            () = wait_for_timeout => {
                self.mark_unresponsive(node, verdict);
                answer.await
            }
        };
        let mut state = self.probes.0.lock();
        state.verdicts.remove(&node);
        if state.unresponsive_nodes.remove(&node) && answer.is_some() {
            state.false_verdict_times.push(Instant::now());
        }
    }

    fn mark_unresponsive(&self, node: NodeIndex, verdict: oneshot::Sender<()>) {
        let max_count = self.view.borrow().members().len().div_ceil(MEMBERS_PER_UNRESPONSIVE_NODE);
        let nodes = &mut self.probes.0.lock().unresponsive_nodes;
        if nodes.len() < max_count {
            tracing::trace!(target: "mechanism", "unresponsive node");
            tracing::info!(node, "avoiding a node that answers no probe");
            nodes.insert(node);
            verdict.send(()).ok();
        }
    }
}
