//! Drained nodes take uploads because the others are full, and are then removed.

use super::{OWNER, Script};
use crate::client::Result;
use crate::cluster::wait_until;
use crate::faults::RECOVERY_TIMEOUT;
use hashfold_control::Command;
use std::time::Duration;
use tokio::time::sleep;

const FILE_COUNT: usize = 200;
const FULL_DURATION: Duration = Duration::from_secs(30);

impl Script {
    pub(super) async fn run_writes_after_drain(&mut self) -> Result<()> {
        let files = self.generate_files(FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        let (drained_nodes, staying_nodes) = nodes.split_at(3);
        for node in drained_nodes {
            self.client.propose(Command::Drain { node: *node }).await?;
        }
        let is_empty = |index: &u32| {
            let node = self.cluster.find_node(*index);
            node.is_some_and(|node| node.store().get_usage().durable_count == 0)
        };
        if !wait_until(RECOVERY_TIMEOUT, || drained_nodes.iter().all(is_empty)).await {
            return Err(format!("nodes {drained_nodes:?} do not drain"));
        }
        sleep(self.random.draw_duration(10_000)).await;
        if self.random.draw_bool(0.5) {
            self.stop_nodes(drained_nodes).await;
            for node in drained_nodes {
                self.cluster.start_node(*node).await;
            }
        }

        staying_nodes.iter().for_each(|node| self.fill_disk(*node));
        let (large_files, position) = ([self.generate_oversized_file()], self.random.draw_seed());
        self.upload_files_at(OWNER, &large_files, position).await?;
        self.request_removals(drained_nodes).await?;
        sleep(FULL_DURATION).await;
        staying_nodes.iter().for_each(|node| self.cluster.get_disk(*node).set_capacity(None));
        self.complete_removals(drained_nodes).await?;
        self.check_all_objects().await
    }
}
