//! Decides when a write passes over a slow node, and for how long.
//!
//! A write to a substitute must be handed off later, so passing over nodes that are merely as
//! loaded as the others adds to their load.

use crate::records::TableId;
use crate::state::{State, log_storage_error};
use hashfold_model::{Hash, Map, NodeIndex, NodeList};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The weight of a new latency sample is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 16;
/// An older mean says nothing about the present load.
const LATENCY_LIFETIME: Duration = Duration::from_secs(5);
/// An avoided node is used again once it syncs a probe within this time, or the usual latency.
const MAX_PROBE_LATENCY: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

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
            sleep(PROBE_INTERVAL).await;
        }
    }
}
