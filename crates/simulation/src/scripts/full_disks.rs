//! Uploads fill every disk. No disk grows afterwards, so only deletion can free space.

use super::{OTHER_TENANT, OWNER, SWEEP_DURATION, Script, list_root_hashes};
use crate::client::Result;
use crate::cluster::{StopKind, wait_until};
use crate::dataset::Upload;
use crate::engine::generate_blob;
use crate::faults::RECOVERY_TIMEOUT;
use hashfold_control::Command;
use std::collections::BTreeSet;
use tokio::time::sleep;

const CAPACITY_BYTES: u64 = 24 << 20;
const FILE_BYTES: usize = 100_000;
/// Consecutive refusals, after which the disks count as full.
const MAX_REFUSAL_COUNT: usize = 20;

impl Script {
    pub(super) async fn run_full_disks(&mut self) -> Result<()> {
        let mut nodes = self.random.shuffle_items(self.cluster.list_machines());
        for node in &nodes {
            self.cluster.get_disk(*node).set_capacity(Some(CAPACITY_BYTES));
        }
        let other_files = self.generate_files(20);
        self.client.upload_objects(OTHER_TENANT, &other_files).await?;
        let files = self.upload_until_refused().await;
        if (files.len() * FILE_BYTES * 3) < nodes.len() * CAPACITY_BYTES as usize / 2 {
            return Err(format!("the disks were full after only {} files", files.len()));
        }
        self.restart_running_nodes().await?;
        self.check_all_objects().await?;

        // Most segments keep some live records.
        let deleted_files = self.random.shuffle_items(files.clone()).split_off(files.len() / 3);
        self.client.delete_objects(OWNER, list_root_hashes(&deleted_files), false).await?;
        sleep(SWEEP_DURATION).await;
        for _ in 0..files.len() / 4 {
            let file = self.generate_large_file();
            self.client.upload_objects(OWNER, &[file]).await?;
        }

        let node = nodes.pop().ok_or("the cluster has no node")?;
        self.cluster.update_peers(BTreeSet::from_iter(nodes.iter().copied()));
        self.client.propose(Command::Remove { node }).await?;
        let is_removed = || {
            let views = nodes.iter().filter_map(|index| self.cluster.find_node(*index));
            views
                .map(|other| other.control().subscribe_view())
                .all(|view| view.borrow().find_member(node).is_none())
        };
        if !wait_until(RECOVERY_TIMEOUT, is_removed).await {
            return Err(format!("node {node} is never removed"));
        }
        self.cluster.destroy_machines(&[node], StopKind::Kill).await;
        self.check_all_objects().await
    }

    fn generate_large_file(&mut self) -> Upload {
        Upload::from_blob(generate_blob(&self.random.draw_seed().to_le_bytes(), FILE_BYTES))
    }

    /// Returns the acknowledged files.
    async fn upload_until_refused(&mut self) -> Vec<Upload> {
        let (mut files, mut refusal_count) = (Vec::new(), 0);
        while refusal_count < MAX_REFUSAL_COUNT {
            let file = self.generate_large_file();
            if self.probe.upload_objects(OWNER, std::slice::from_ref(&file)).await.is_ok() {
                files.push(file);
                refusal_count = 0;
            } else {
                refusal_count += 1;
            }
        }
        files
    }
}
