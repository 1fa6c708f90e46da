//! All nodes lose power while three are removed, and those three start much later than the others.

use super::{OWNER, Script};
use crate::client::Result;
use crate::cluster::StopKind;
use std::time::Duration;
use tokio::time::sleep;

const FILE_COUNT: usize = 300;
const BOOT_DELAY: Duration = Duration::from_secs(120);

impl Script {
    pub(super) async fn run_interrupted_removal(&mut self) -> Result<()> {
        let files = self.generate_files(FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        self.run_job().await?;
        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        let (leaving_nodes, staying_nodes) = nodes.split_at(3);
        self.request_removals(leaving_nodes).await?;
        sleep(self.random.draw_duration(4000)).await;
        self.cluster.stop_nodes(&nodes, StopKind::PowerLoss).await;
        for (group, delay) in [(staying_nodes, BOOT_DELAY), (leaving_nodes, Duration::ZERO)] {
            for node in group {
                self.cluster.start_node(*node).await;
            }
            sleep(delay).await;
        }
        self.complete_removals(leaving_nodes).await?;
        self.check_all_objects().await
    }
}
