//! Builds this node's health report.

use crate::Node;
use crate::maintenance::{GetHealth, HealthReport};

const MAX_LISTED_HASH_COUNT: usize = 10;

impl Node {
    pub fn get_health_report(&self) -> HealthReport {
        // First, so that the counters are at least as new as this version.
        let view_version = self.get_view().version();
        let unrepaired_nodes = self.replication.list_unrepaired_nodes();
        let (losses, load) = (self.maintenance.find_losses(), self.worker.get_worker_load());
        let missing_objects = self.replication.list_missing_objects(MAX_LISTED_HASH_COUNT);
        HealthReport {
            view_version,
            is_ready: self.control.is_ready() && losses.is_some(),
            replication: self.replication.get_health(),
            is_refill_pending: self.archive.is_refill_pending(),
            is_refill_blocking_drains: self.archive.is_refill_blocking_drains(),
            unrepaired_disk_count: losses.as_ref().map_or(0, |losses| losses.lost_disk_count),
            unrepaired_nodes,
            unreachable_segment_count: losses
                .as_ref()
                .map_or(0, |losses| losses.count_unreachable_segments()),
            lost_segment_count: losses.map_or(0, |losses| losses.count_unacknowledged_segments()),
            missing_hashes: missing_objects.into_iter().map(|(hash, _)| hash).collect(),
            has_unacknowledged_objects: self.replication.has_unacknowledged_objects(),
            has_open_divergence: self.control.has_open_divergence(),
            free_bytes: self.disk.get_free_bytes(),
            busy_slot_count: load.busy_slot_count,
            runnable_step_count: load.runnable_step_count,
        }
    }

    pub(crate) async fn handle_health_request(self, request: GetHealth) -> HealthReport {
        match request {
            GetHealth::Only => {}
            GetHealth::ExpediteRepairs => self.replication.expedite_repairs(),
            GetHealth::RecordStopCheck { check_time_ms } => {
                self.replication.record_stop_check(check_time_ms).await;
                self.replication.expedite_repairs()
            }
            GetHealth::AcknowledgeMissingObjects => {
                self.replication.acknowledge_missing_objects().await
            }
        }
        self.get_health_report()
    }
}
