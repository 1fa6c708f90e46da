//! Decides when a write passes over a slow node, and for how long.
//!
//! A write to a substitute must be handed off later, so passing over nodes that are merely as
//! loaded as the others adds to their load.

use crate::records::TableId;
use crate::state::{State, log_storage_error};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use hashfold_model::{Hash, Map, NodeIndex, NodeList};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// The weight of a new latency sample is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 16;
/// An older mean says nothing about the present load.
const LATENCY_LIFETIME: Duration = Duration::from_secs(5);
/// An avoided node is used again once it syncs a probe within this time, or the usual latency.
const MAX_PROBE_LATENCY: Duration = Duration::from_millis(250);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The number of writers that probe a slow node grows with the cluster.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
/// At most one request in this many can be a straggler.
const REQUESTS_PER_STRAGGLER: usize = 4;
/// A straggler has taken this many times as long as the other requests, and at least the minimum.
const STRAGGLER_FACTOR: u32 = 4;
const MIN_STRAGGLER_DELAY: Duration = Duration::from_millis(300);

/// Decides when the last requests of a fan-out are late, from the latency of all the others. A fan-out
/// to hundreds of nodes nearly always includes a saturated one.
pub struct StragglerTimer {
    started_at: Instant,
    max_straggler_count: usize,
    /// The deadline and its delay, once only the stragglers remain.
    deadline: Option<(Instant, Duration)>,
}

impl StragglerTimer {
    pub fn new(request_count: usize) -> Self {
        let max_straggler_count = request_count / REQUESTS_PER_STRAGGLER;
        Self { started_at: Instant::now(), max_straggler_count, deadline: None }
    }

    /// Call it after each reply. `None` while too many requests are pending.
    pub fn update_deadline(&mut self, pending_count: usize) -> Option<Instant> {
        if self.deadline.is_none() && pending_count <= self.max_straggler_count {
            let delay = MIN_STRAGGLER_DELAY.max(STRAGGLER_FACTOR * self.started_at.elapsed());
            self.deadline = Some((self.started_at + delay, delay));
        }
        self.deadline.map(|(deadline, _)| deadline)
    }

    /// Gives the requests that replace the stragglers the same delay.
    pub fn restart_deadline(&mut self) {
        self.deadline = self.deadline.map(|(_, delay)| (Instant::now() + delay, delay));
    }
}

/// Returns the result of each of `calls`, or `None` if it is a straggler.
pub async fn join_prompt_calls<T>(calls: Vec<impl Future<Output = T>>) -> Vec<Option<T>> {
    let mut timer = StragglerTimer::new(calls.len());
    let mut results = Vec::from_iter(calls.iter().map(|_| None));
    let calls = calls.into_iter().enumerate().map(|(index, call)| call.map(move |r| (index, r)));
    let (mut pending_calls, mut deadline) = (FuturesUnordered::from_iter(calls), None);
    loop {
        let reply = match deadline {
            Some(deadline) => timeout_at(deadline, pending_calls.next()).await.ok().flatten(),
            None => pending_calls.next().await,
        };
        let Some((index, result)) = reply else { return results };
        results[index] = Some(result);
        deadline = timer.update_deadline(pending_calls.len());
    }
}

/// Connects replication with the cluster's list of outliers.
pub trait SpeedMonitor: std::fmt::Debug + Send + Sync {
    /// The nodes with a slow disk or link. Reads and writes use them only if no other node will do.
    fn list_slow_nodes(&self) -> NodeList;
    /// Reports a change of this node's own link.
    fn set_link_slow(&self, is_slow: bool);
    /// Has the node compare itself with its peers. Frequent calls cost no further measurement.
    fn request_check(&self);
}

/// What all writes of this node have observed.
#[derive(Default)]
pub struct WriteLatencies {
    /// The smoothed latency of messages that were not passed over, and its last update.
    mean: Option<(Duration, Instant)>,
    acknowledgement_times: Map<NodeIndex, Instant>,
}

impl WriteLatencies {
    pub fn record_acknowledgement(&mut self, node: NodeIndex, latency: Duration) {
        let (now, mean) = (Instant::now(), self.get_mean());
        self.mean = Some(((mean * (SMOOTHING_DIVISOR - 1) + latency) / SMOOTHING_DIVISOR, now));
        self.acknowledgement_times.insert(node, now);
    }

    pub fn get_mean(&self) -> Duration {
        let current = self.mean.filter(|(_, time)| time.elapsed() < LATENCY_LIFETIME);
        current.map_or(Duration::ZERO, |(mean, _)| mean)
    }

    /// Whether `node` has acknowledged any message within `interval`.
    pub fn is_progressing(&self, node: NodeIndex, interval: Duration) -> bool {
        self.acknowledgement_times.get(&node).is_some_and(|time| time.elapsed() < interval)
    }
}

/// Syncs a write that changes nothing.
#[derive(Serialize, Deserialize)]
struct ProbeDisk;

impl Rpc for ProbeDisk {
    const METHOD: u16 = 238;
    const LANE: Lane = Lane::Small;
    type Reply = Option<()>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.serve(handle_probe);
}

async fn handle_probe(state: Arc<State>, _sender: NodeIndex, _request: ProbeDisk) -> Option<()> {
    let table = &state.get_table(TableId::Steps).table;
    log_storage_error(table.write_batch(&[(Hash::default(), None)]))?;
    log_storage_error(table.sync().await)
}

impl crate::Replication {
    /// Makes the local disk commit a write that changes nothing.
    pub async fn probe_local_disk(&self) {
        handle_probe(self.state.clone(), self.state.local_index, ProbeDisk).await;
    }
}

impl State {
    pub fn list_slow_nodes(&self) -> NodeList {
        let monitor = self.options.speed_monitor.as_ref();
        monitor.map(|monitor| monitor.list_slow_nodes()).unwrap_or_default()
    }

    /// Makes writes and reads pass over `node` until it is prompt again.
    pub fn avoid_slow_node(self: &Arc<Self>, node: NodeIndex) {
        let is_avoided = self.is_avoided(node);
        self.avoid_node(node);
        if !is_avoided {
            self.tasks.spawn(self.clone().probe_avoided_node(node));
        }
    }

    fn is_avoided(&self, node: NodeIndex) -> bool {
        self.placement_history.lock().avoided_nodes.list_current(Instant::now()).contains(&node)
    }

    async fn probe_avoided_node(self: Arc<Self>, node: NodeIndex) {
        while self.is_avoided(node) {
            let started_at = Instant::now();
            if self.call(node, ProbeDisk, 0).await.is_some() {
                let mut history = self.placement_history.lock();
                if started_at.elapsed() < MAX_PROBE_LATENCY.max(history.write_latencies.get_mean())
                {
                    return history.avoided_nodes.remove(node);
                }
            }
            let node_count = self.view.borrow().members().len() as u32;
            sleep(MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_NODE * node_count)).await;
        }
    }
}
