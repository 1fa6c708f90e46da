//! Nodes fail two at a time and stay down, as in any large cluster. After each repair, absence is
//! provable again, so releases and deletions succeed and free their space.

use super::{OWNER, Script, list_root_hashes};
use crate::client::Result;
use crate::cluster::wait_until;
use crate::faults::RECOVERY_TIMEOUT;
use std::time::Duration;
use tokio::time::sleep;

const FILE_COUNT: usize = 200;
const JOB_COUNT: usize = 4;
/// For the repair itself, after its grace period, and the leader's survey.
const REPAIR_DURATION: Duration = Duration::from_secs(20);

impl Script {
    pub(super) async fn run_successive_failures(&mut self) -> Result<()> {
        let (files, kept_files) =
            (self.generate_files(FILE_COUNT), self.generate_files(FILE_COUNT));
        self.client.upload_objects(OWNER, &[&files[..], &kept_files].concat()).await?;
        let mut jobs = Vec::new();
        for _ in 0..JOB_COUNT {
            jobs.push(self.run_job().await?.0);
        }
        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        for nodes in nodes[..8.min((nodes.len() - 1) / 2)].chunks(2) {
            self.stop_nodes(nodes).await;
            self.wait_for_liveness().await?;
            sleep(self.cluster.settings.repair_grace_period + REPAIR_DURATION).await;
        }

        for job in jobs {
            self.client.release_job(OWNER, job).await?;
        }
        let hashes = list_root_hashes(&files);
        self.client.delete_objects(OWNER, hashes.clone(), false).await?;
        self.check_deleted_objects().await?;
        let is_collected = || {
            let nodes = self.cluster.list_running_nodes();
            !nodes.iter().any(|node| hashes.iter().any(|hash| node.store().has_durable_data(hash)))
        };
        if !wait_until(RECOVERY_TIMEOUT, is_collected).await {
            return Err("the copies of deleted objects are not collected".into());
        }
        self.client.locate_objects(OWNER, list_root_hashes(&kept_files)).await
    }
}
