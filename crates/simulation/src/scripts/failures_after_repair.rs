//! Two nodes fail as soon as the cluster reports that a replaced disk is repaired.

use super::{OWNER, Script, list_root_hashes};
use crate::client::Result;
use crate::faults::RECOVERY_TIMEOUT;
use hashfold_node::Node;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const FILE_COUNT: usize = 200;
const DELETED_FILE_COUNT: usize = 20;
/// Shorter than a commit, so that the nodes fail before the control log's next entry.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

impl Script {
    pub(super) async fn run_failures_after_repair(&mut self) -> Result<()> {
        let files = self.generate_files(FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        let hashes = list_root_hashes(&files[..DELETED_FILE_COUNT]);
        self.client.delete_objects(OWNER, hashes, false).await?;

        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        self.stop_nodes(&nodes[..1]).await;
        self.cluster.get_disk(nodes[0]).wipe();
        self.start_nodes(&nodes[..1]).await?;
        let running_nodes = self.cluster.list_running_nodes();
        let reports_repair = |node: &Node| {
            let view = node.control().subscribe_view().borrow().clone();
            view.find_member(nodes[0]).is_some_and(|m| m.incarnation > 0 && m.can_hold_replicas())
                && node.get_health_report().count_pending_repairs() == 0
        };
        let repair = async {
            while !running_nodes.iter().any(reports_repair) {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(RECOVERY_TIMEOUT, repair)
            .await
            .map_err(|_| format!("the repair after the loss of disk {} does not end", nodes[0]))?;
        drop(running_nodes);

        self.stop_nodes(&nodes[1..3]).await;
        self.wait_for_liveness().await?;
        self.check_deleted_objects().await?;
        self.check_all_objects().await
    }
}
