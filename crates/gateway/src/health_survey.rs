//! Collects every node's health, at a cost that does not grow with the number of viewers.

use hashfold_client::api::NodeHealth;
use hashfold_node::Node;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{sync::Mutex, time::Instant};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_CACHE_PERIOD: Duration = Duration::from_secs(1);
/// A survey sends one message to each node, so this bounds the rate at 100 a second.
const CACHE_PERIOD_PER_NODE: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
struct GetHealth;

impl Rpc for GetHealth {
    const METHOD: u16 = 501;
    const LANE: Lane = Lane::Small;
    type Reply = Option<NodeHealth>;
}

fn read_health(node: &Node) -> NodeHealth {
    let (health, load) = (node.replication().get_health(), node.get_worker_load());
    NodeHealth {
        node: node.transport().get_local_index(),
        is_ready: node.control().is_ready(),
        busy_slot_count: load.busy_slot_count,
        runnable_step_count: load.runnable_step_count,
        durable_bytes: health.durable_bytes,
        under_replicated_object_count: health.under_replicated_object_count,
        under_replicated_record_segment_count: health.under_replicated_record_segment_count,
        pending_repair_count: health.pending_repair_count,
        corrupt_copy_count: health.corrupt_copy_count,
    }
}

/// Holds the gateway weakly, since its node owns the transport that owns the handler.
pub fn register_handler(gateway: &crate::Gateway) {
    let weak_gateway = std::sync::Arc::downgrade(gateway);
    gateway.node.transport().register(move |_, GetHealth| {
        std::future::ready(weak_gateway.upgrade().map(|gateway| read_health(&gateway.node)))
    });
}

#[derive(Default)]
pub struct HealthSurvey {
    /// The last result and when it expires. It is locked during a survey, so callers share one.
    cache: Mutex<Option<(Instant, Vec<NodeHealth>)>>,
}

impl HealthSurvey {
    /// Omits the nodes that are down or do not answer.
    pub async fn list_health(&self, node: &Node) -> Vec<NodeHealth> {
        let mut cache = self.cache.lock().await;
        if let Some((_, reports)) = cache.as_ref().filter(|(expiry, _)| Instant::now() < *expiry) {
            return reports.clone();
        }
        let view = node.control().subscribe_view().borrow().clone();
        let members = view.members().iter().filter(|member| member.is_up);
        let calls =
            members.map(|member| node.transport().call(member.index, GetHealth, CALL_TIMEOUT));
        let reports: Vec<_> =
            futures::future::join_all(calls).await.into_iter().flatten().flatten().collect();
        let period = MIN_CACHE_PERIOD.max(CACHE_PERIOD_PER_NODE * view.members().len() as u32);
        *cache = Some((Instant::now() + period, reports.clone()));
        reports
    }
}
