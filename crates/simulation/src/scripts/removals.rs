//! What the scripts that remove nodes have in common.

use super::Script;
use crate::client::Result;
use crate::cluster::{StopKind, wait_until};
use crate::dataset::Upload;
use crate::engine::generate_blob;
use crate::faults::RECOVERY_TIMEOUT;
use hashfold_control::Command;
use hashfold_model::NodeIndex;

const LARGE_FILE_BYTES: usize = 4 << 20;
/// Room for the control log and the records, but not for a large file.
const SPARE_BYTES: u64 = 3 << 20;

impl Script {
    pub(super) fn generate_oversized_file(&mut self) -> Upload {
        Upload::from_blob(generate_blob(&self.random.draw_seed().to_le_bytes(), LARGE_FILE_BYTES))
    }

    pub(super) fn fill_disk(&self, node: NodeIndex) {
        let disk = self.cluster.get_disk(node);
        disk.set_capacity(Some(disk.get_used_bytes() + SPARE_BYTES));
    }

    pub(super) async fn request_removals(&mut self, nodes: &[NodeIndex]) -> Result<()> {
        let commands = nodes.iter().map(|node| Command::Remove { node: *node });
        self.client.propose(Command::Batch(commands.collect())).await.map(drop)
    }

    pub(super) async fn wait_for_removals(&self, nodes: &[NodeIndex]) -> Result<()> {
        let have_left = || {
            self.cluster.find_most_current_node().is_some_and(|observer| {
                let view = observer.control().subscribe_view().borrow().clone();
                !view.members().is_empty() && nodes.iter().all(|n| view.find_member(*n).is_none())
            })
        };
        if !wait_until(RECOVERY_TIMEOUT, have_left).await {
            return Err(format!("nodes {nodes:?} do not leave"));
        }
        Ok(())
    }

    /// Destroys `nodes` as soon as they have left.
    pub(super) async fn complete_removals(&self, nodes: &[NodeIndex]) -> Result<()> {
        self.wait_for_removals(nodes).await?;
        self.cluster.destroy_machines(nodes, StopKind::Kill).await;
        Ok(())
    }
}
