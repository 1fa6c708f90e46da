//! The cluster grows to 30 nodes, while the first ones cannot hand off their records.

use super::{OTHER_TENANT, OWNER, Script, create_nested_directory, list_root_hashes};
use crate::client::Result;

const FINAL_NODE_COUNT: u32 = 30;
const FILE_COUNT: usize = 200;

impl Script {
    pub(super) async fn run_growth(&mut self) -> Result<()> {
        let (files, entries) = (self.generate_files(FILE_COUNT), self.generate_files(FILE_COUNT));
        let position = self.random.draw_seed();
        self.upload_files_at(OWNER, &files, position).await?;
        self.client.upload_objects(OWNER, &[create_nested_directory(&entries)]).await?;
        let (_, computations) = self.run_job().await?;

        let founders = self.random.shuffle_items(self.cluster.list_machines());
        self.stop_nodes(&founders[..(founders.len() - 1) / 2]).await;
        let new_nodes = Vec::from_iter(founders.len() as u32..FINAL_NODE_COUNT);
        new_nodes.iter().for_each(|node| self.cluster.add_machine(*node));
        self.start_nodes(&new_nodes).await?;
        if self.random.draw_bool(0.5) {
            self.stop_nodes(&founders).await;
        }
        self.restart_running_nodes().await?;

        self.upload_files_at(OTHER_TENANT, &files, position).await?;
        self.probe.delete_objects(OTHER_TENANT, list_root_hashes(&files), false).await.ok();
        self.probe_objects(&files, &entries, &computations).await;
        self.check_all_objects().await
    }
}
