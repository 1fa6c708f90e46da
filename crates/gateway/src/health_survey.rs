//! Converts the nodes' health reports, and caches them for the dashboard's viewers.

use hashfold_client::api::NodeHealth;
use hashfold_model::NodeIndex;
use hashfold_node::{HealthReport, Node};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::{sync::Mutex, time::Instant};

const MIN_CACHE_PERIOD: Duration = Duration::from_secs(1);
/// A survey sends one message to each node, so this bounds the rate at 100 a second.
const CACHE_PERIOD_PER_NODE: Duration = Duration::from_millis(10);

pub fn list_counters(report: &HealthReport) -> BTreeMap<String, u64> {
    let counters = serde_json::to_value(report.replication).and_then(serde_json::from_value);
    let mut counters: BTreeMap<String, u64> = counters.expect("every field is a count");
    let further_counters = [
        ("pending_repair_count", Some(report.count_pending_repairs())),
        ("unrepaired_disk_count", Some(report.unrepaired_disk_count)),
        ("unreachable_segment_count", Some(report.unreachable_segment_count)),
        ("lost_segment_count", Some(report.lost_segment_count)),
        ("open_divergence_count", Some(report.has_open_divergence.into())),
        ("free_bytes", report.free_bytes),
    ];
    let known = further_counters.into_iter().filter_map(|(name, n)| Some((name.into(), n?)));
    counters.extend(known);
    counters
}

fn convert_report((node, report): (NodeIndex, HealthReport)) -> NodeHealth {
    let health = &report.replication;
    NodeHealth {
        node,
        is_ready: report.is_ready,
        is_healthy: report.is_healthy(),
        busy_slot_count: report.busy_slot_count,
        runnable_step_count: report.runnable_step_count,
        durable_bytes: health.durable_bytes,
        shard_count: health.shard_count,
        free_bytes: report.free_bytes,
        under_replicated_object_count: health.under_replicated_object_count,
        under_replicated_record_segment_count: health.under_replicated_record_segment_count,
        pending_repair_count: report.count_pending_repairs(),
        missing_object_count: health.missing_object_count,
        lost_segment_count: report.lost_segment_count,
        corrupt_copy_count: health.corrupt_copy_count,
    }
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
        let survey = node.maintenance.survey_health().await;
        let reports: Vec<_> = survey.reports.into_iter().map(convert_report).collect();
        let member_count = survey.view.members().len() as u32;
        let period = MIN_CACHE_PERIOD.max(CACHE_PERIOD_PER_NODE * member_count);
        *cache = Some((Instant::now() + period, reports.clone()));
        reports
    }
}
