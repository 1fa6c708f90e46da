//! One disk stays full while the others are replaced in turn.

use super::{OWNER, Script, list_root_hashes};
use crate::client::Result;
use crate::cluster::wait_until;
use crate::faults::RECOVERY_TIMEOUT;
use crate::stripes::count_fatal_failures;
use hashfold_model::{Hash, REPLICA_COUNT};
use hashfold_node::Node;

const FILE_COUNT: usize = 200;
const LARGE_FILE_COUNT: usize = 4;

impl Script {
    pub(super) async fn run_repair_beside_full_disk(&mut self) -> Result<()> {
        let files = self.generate_files(FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        let mut hashes = list_root_hashes(&files);
        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        self.fill_disk(nodes[0]);
        for _ in 0..LARGE_FILE_COUNT {
            let (files, position) = ([self.generate_oversized_file()], self.random.draw_seed());
            self.upload_files_at(OWNER, &files, position).await?;
            hashes.extend(list_root_hashes(&files));
        }
        for index in &nodes[1..] {
            self.stop_nodes(&[*index]).await;
            self.cluster.get_disk(*index).wipe();
            self.start_nodes(&[*index]).await?;
            let running_nodes = self.cluster.list_running_nodes();
            let has_copies =
                |hash: &Hash| count_fatal_failures(&running_nodes, 0, hash) >= REPLICA_COUNT;
            let is_idle = |node: &Node| node.get_health_report().count_pending_repairs() == 0;
            let is_repaired = || hashes.iter().all(has_copies) && running_nodes.iter().all(is_idle);
            if !wait_until(RECOVERY_TIMEOUT, is_repaired).await {
                return Err(format!("the repair after the loss of disk {index} does not end"));
            }
        }
        self.check_all_objects().await
    }
}
