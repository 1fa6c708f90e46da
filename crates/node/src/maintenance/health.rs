//! Each node's report about itself, and a survey of all of them.

use super::Maintenance;
use futures::future::join_all;
use hashfold_model::{ClusterView, Hash, NodeIndex};
use hashfold_replication::Health;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HealthReport {
    pub view_version: u64,
    pub is_ready: bool,
    pub replication: Health,
    /// The node has yet to rebuild pack fragments that lost disks held.
    pub is_refill_pending: bool,
    /// The node has yet to rebuild, on the live voters, pack fragments that draining voters hold.
    pub is_refill_blocking_drains: bool,
    /// Disks that were replaced or removed, until the repair of their data is confirmed.
    pub unrepaired_disk_count: u64,
    /// The nodes whose changes this one has yet to repair, or to check for missing objects.
    pub unrepaired_nodes: Vec<NodeIndex>,
    /// Ring segments whose holders are all down or lost, and not all lost.
    pub unreachable_segment_count: u64,
    /// Ring segments that lost all their holders, until the operator acknowledges that.
    pub lost_segment_count: u64,
    /// The first of the objects that `missing_object_count` counts.
    pub missing_hashes: Vec<Hash>,
    /// The operator has not acknowledged the loss of all of those objects.
    pub has_unacknowledged_objects: bool,
    /// The control log has lost entries, and no copy is collected until the operator acknowledges that.
    pub has_open_divergence: bool,
    pub free_bytes: Option<u64>,
    pub busy_slot_count: u32,
    pub runnable_step_count: u64,
}

pub struct HealthSurvey {
    pub view: Arc<ClusterView>,
    /// Lacks the members that are down or did not answer.
    pub reports: BTreeMap<NodeIndex, HealthReport>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum GetHealth {
    Only,
    ExpediteRepairs,
    /// Also expedites repairs.
    RecordStopCheck {
        check_time_ms: u64,
    },
    AcknowledgeMissingObjects,
}

impl Rpc for GetHealth {
    const METHOD: u16 = 501;
    const LANE: Lane = Lane::Small;
    type Reply = HealthReport;
}

impl HealthReport {
    /// Positive unless the other counters are known to be true, and no data awaits a further copy.
    pub fn count_pending_repairs(&self) -> u64 {
        let count = self.replication.pending_repair_count.max(self.unrepaired_disk_count);
        count.max((self.is_refill_pending || !self.is_ready).into())
    }

    /// The counters that are 0 unless data lacks a copy.
    pub fn list_repair_counters(&self) -> [(&'static str, u64); 5] {
        let health = &self.replication;
        [
            ("under_replicated_object_count", health.under_replicated_object_count),
            ("under_replicated_record_segment_count", health.under_replicated_record_segment_count),
            ("misplaced_object_count", health.misplaced_object_count),
            ("misplaced_record_segment_count", health.misplaced_record_segment_count),
            ("pending_repair_count", self.count_pending_repairs()),
        ]
    }

    /// Whether no counter needs the operator's attention.
    pub fn is_healthy(&self) -> bool {
        self.list_repair_counters().iter().all(|(_, count)| *count == 0)
            && self.lost_segment_count + self.unreachable_segment_count == 0
            && self.replication.missing_object_count == 0
            && !self.has_open_divergence
    }
}

impl Maintenance {
    /// Asks every member that is up.
    pub async fn survey_health(&self) -> HealthSurvey {
        self.collect_reports(|| GetHealth::Only).await
    }

    /// Like [`Self::survey_health`], for a caller that waits until repair is complete.
    pub(super) async fn survey_and_expedite_repairs(&self) -> HealthSurvey {
        self.collect_reports(|| GetHealth::ExpediteRepairs).await
    }

    /// Like [`Self::survey_and_expedite_repairs`], for `ok-to-stop`.
    pub(super) async fn survey_for_stop_check(&self) -> HealthSurvey {
        let check_time_ms = self.read_clock_ms();
        self.collect_reports(|| GetHealth::RecordStopCheck { check_time_ms }).await
    }

    /// The objects of a node that does not answer keep blocking `ok-to-stop`.
    pub(super) async fn acknowledge_missing_objects(&self) {
        self.collect_reports(|| GetHealth::AcknowledgeMissingObjects).await;
    }

    async fn collect_reports(&self, create_request: impl Fn() -> GetHealth) -> HealthSurvey {
        let view = self.get_view();
        let nodes = view.members().iter().filter(|member| member.is_up).map(|member| member.index);
        let query_node = async |node: NodeIndex| {
            let mut report =
                self.transport.call(node, create_request(), CALL_TIMEOUT).await.ok()?;
            // The node has not seen a change that may call for a repair.
            if report.view_version < view.version() {
                let count = &mut report.replication.pending_repair_count;
                *count = (*count).max(1);
            }
            Some((node, report))
        };
        let reports = join_all(nodes.collect::<Vec<_>>().into_iter().map(query_node)).await;
        HealthSurvey { reports: reports.into_iter().flatten().collect(), view }
    }
}
