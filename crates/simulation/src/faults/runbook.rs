//! An operator who replaces disks one at a time, as soon as the runbook permits it.

use super::{FaultInjector, RECOVERY_TIMEOUT};
use crate::checker::Promise;
use crate::client::Result;
use crate::cluster::StopKind;
use crate::stripes::count_fatal_failures;
use hashfold_model::{NodeIndex, REPLICA_COUNT};
use hashfold_node::Node;
use std::time::Duration;

/// How long the operator asks before it ends the other faults.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(2);

async fn check_stop(node: Node, index: NodeIndex) -> Result<()> {
    let blockers = node.maintenance.list_stop_blockers(Some(index)).await;
    blockers.is_empty().then_some(()).ok_or(blockers.join("; "))
}

impl FaultInjector {
    async fn wait_until_ok_to_stop(&mut self, index: NodeIndex, timeout: Duration) -> Result<()> {
        self.operator.retry_timeout = timeout;
        let reply = self.operator.call(|node| check_stop(node, index)).await;
        self.operator.retry_timeout = Duration::ZERO;
        reply
    }

    pub(super) async fn replace_disk(&mut self, index: NodeIndex, kind: StopKind) {
        let checker = self.cluster.checker.clone();
        let mut objects = checker.list_readable_objects();
        if self.wait_until_ok_to_stop(index, INITIAL_TIMEOUT).await.is_err() {
            self.heal().await;
            if let Err(reason) = self.wait_until_ok_to_stop(index, RECOVERY_TIMEOUT).await {
                let description =
                    format!("in a healed cluster, node {index} may never stop: {reason}");
                return checker.report_violation(Promise::Completion, description);
            }
        }
        let still_readable = checker.list_readable_objects();
        objects.retain(|object| still_readable.contains(object));
        let nodes = self.cluster.list_running_nodes();
        let stopped_count = self.cluster.list_machines().len() - nodes.len();
        for (_, hash) in objects {
            let failure_count = count_fatal_failures(&nodes, stopped_count, &hash);
            if failure_count < REPLICA_COUNT {
                let description =
                    format!("node {index} may stop, but {failure_count} failures lose {hash}");
                checker.report_violation(Promise::Durability, description);
                break;
            }
        }
        self.damaged_nodes.clear();
        // A slow disk prolongs the repair.
        self.cluster.get_disk(index).set_sync_latency(self.random.draw_duration(100));
        self.wipe_disk(index, kind).await;
    }
}
