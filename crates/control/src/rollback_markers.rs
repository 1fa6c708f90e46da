//! Remembers an accepted rollback until the disk ledger has it.
//!
//! The disks keep their incarnations, so nothing else shows that they lack data, and after its next
//! sync a disk no longer looks old. Each has an empty file on every node that accepted the rollback.

use crate::log_file::retry_write;
use crate::{Command, Control, LedgerUpdate};
use hashfold_model::NodeIndex;
use hashfold_store::{Disk, Result};
use hashfold_transport::{Tasks, watch};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

const FILE_PREFIX: &str = "control-rollback.";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct RollbackMarkers {
    disk: Arc<dyn Disk>,
    nodes: watch::Sender<BTreeSet<NodeIndex>>,
}

impl RollbackMarkers {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let names = disk.list_files(FILE_PREFIX)?;
        let nodes = watch::Sender::new(names.iter().filter_map(|name| name.parse().ok()).collect());
        Ok(Self { disk, nodes })
    }

    /// Returns once the markers are durable.
    pub async fn add_nodes(&self, tasks: &Tasks, nodes: BTreeSet<NodeIndex>) {
        self.edit_files(tasks, &nodes, |disk, name| disk.create_file(name)?.sync()).await;
        self.nodes.send_modify(|known| known.extend(nodes));
    }

    async fn remove_nodes(&self, tasks: &Tasks, nodes: &BTreeSet<NodeIndex>) {
        self.edit_files(tasks, nodes, |disk, name| disk.remove_file(name)).await;
        self.nodes.send_modify(|known| known.retain(|node| !nodes.contains(node)));
    }

    async fn edit_files(
        &self,
        tasks: &Tasks,
        nodes: &BTreeSet<NodeIndex>,
        edit: fn(&dyn Disk, &str) -> Result<()>,
    ) {
        retry_write(|| {
            let (disk, nodes) = (self.disk.clone(), nodes.clone());
            tasks.run_blocking(move || {
                nodes.iter().try_for_each(|node| edit(&*disk, &format!("{FILE_PREFIX}{node}")))?;
                disk.sync_directory()
            })
        })
        .await
    }
}

impl Control {
    /// Whether the disk ledger may still lack a rollback that this node has accepted.
    pub fn has_unrecorded_rollback(&self) -> bool {
        !self.shared.rollback_markers.nodes.borrow().is_empty()
    }

    pub(crate) async fn record_rollbacks(self) {
        let markers = &self.shared.rollback_markers;
        let mut receiver = markers.nodes.subscribe();
        while receiver.wait_for(|nodes| !nodes.is_empty()).await.is_ok() {
            self.wait_until_ready().await;
            let nodes = receiver.borrow().clone();
            let update = LedgerUpdate::RolledBack { nodes: nodes.iter().copied().collect() };
            match self.propose(Command::UpdateDiskLedger(update)).await {
                Ok(_) => markers.remove_nodes(&self.shared.tasks, &nodes).await,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}
