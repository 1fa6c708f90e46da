//! Records are written while one minority is down, which returns only after another has failed.

use super::{OWNER, Script, create_nested_directory};
use crate::client::Result;
use hashfold_model::{ClusterView, Member};

const FILE_COUNT: usize = 600;

impl Script {
    pub(super) async fn run_two_outages(&mut self) -> Result<()> {
        let (files, entries) =
            (self.generate_files(FILE_COUNT), self.generate_files(FILE_COUNT / 4));
        self.client.upload_objects(OWNER, &entries).await?;
        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        let (first_minority, majority) = nodes.split_at((nodes.len() - 1) / 2);
        self.stop_nodes(first_minority).await;
        self.wait_for_liveness().await?;

        let position = ClusterView::find_owned_position(majority[0], 0);
        self.upload_files_at(OWNER, &files, position).await?;
        self.client.upload_objects(OWNER, &[create_nested_directory(&entries)]).await?;
        let (_, computations) = self.run_job().await?;

        // The holders of the copies stay, so that their sweeps look for the records.
        let node = self.cluster.find_most_current_node().ok_or("no node runs")?;
        let view = node.control().subscribe_view().borrow().clone();
        let holders = view.select_nodes(position, 3, Member::can_hold_replicas);
        let second_minority = majority.iter().copied().filter(|node| !holders.contains(node));
        self.stop_nodes(&Vec::from_iter(second_minority)).await;
        self.start_nodes(first_minority).await?;
        self.restart_running_nodes().await?;

        self.probe_objects(&files, &entries, &computations).await;
        self.check_all_objects().await
    }
}
