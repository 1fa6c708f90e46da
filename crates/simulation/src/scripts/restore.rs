//! All disks are copied, together or in turn, and the cluster is restored without up to two copies.

use super::{OWNER, Script, create_nested_directory};
use crate::checker::QueryKind;
use crate::client::Result;
use crate::cluster::StopKind;
use crate::faults::RECOVERY_TIMEOUT;
use crate::workload::Workload;
use hashfold_control::DirectoryCopy;
use hashfold_model::NodeIndex;
use hashfold_transport::Tasks;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const FILE_COUNT: usize = 200;

impl Script {
    pub(super) async fn run_restore(&mut self) -> Result<()> {
        let files = self.generate_files(FILE_COUNT);
        self.client.upload_objects(OWNER, &[create_nested_directory(&files)]).await?;
        let (_, computations) = self.run_job().await?;
        let workload =
            Arc::new(Workload::generate(self.random.draw_seed(), 20, &[], &mut self.random));
        let job =
            self.client.upload_and_submit_job(OWNER, &workload, workload.graph.clone()).await?;

        let nodes = self.random.shuffle_items(self.cluster.list_machines());
        let group_size = self.random.choose_value([1, nodes.len()]);
        if group_size == 1 {
            // A rolling backup need not have what is stored after its first copy.
            self.client.wait_for_outputs(&job).await?;
        }
        let mut snapshots = Vec::new();
        for group in nodes.chunks(group_size) {
            self.stop_nodes(group).await;
            snapshots.extend(group.iter().map(|n| (*n, self.cluster.get_disk(*n).take_snapshot())));
            self.start_nodes(group).await?;
        }

        self.cluster.stop_nodes(&nodes, StopKind::PowerLoss).await;
        let mut snapshots = self.random.shuffle_items(snapshots);
        for (node, _) in snapshots.drain(..self.random.draw_count(0..3)) {
            self.cluster.get_disk(node).wipe();
        }
        for (node, snapshot) in &snapshots {
            self.cluster.get_disk(*node).roll_back(snapshot);
            self.mark_copy(*node).await?;
        }
        for node in &nodes {
            self.cluster.start_node(*node).await;
        }
        sleep(self.random.draw_duration(500)).await;
        let crash_count = self.random.draw_count(0..nodes.len() + 1);
        self.stop_nodes(&nodes[..crash_count]).await;
        self.check_all_objects().await?;

        self.client.wait_for_outputs(&job).await?;
        for computation in computations {
            self.client.query_step(OWNER, computation, QueryKind::Evaluate).await?;
        }
        self.run_job().await?;
        self.wait_until_ok_to_stop_after_losses().await
    }

    async fn mark_copy(&mut self, node: NodeIndex) -> Result<()> {
        let copy = DirectoryCopy::open(Arc::new(self.cluster.get_disk(node)), &Tasks::simulated());
        let copy = copy.map_err(|error| error.to_string())?.ok_or("a copy has no control log")?;
        let marking = copy.mark_for_restore(self.random.draw_seed(), <_>::default());
        marking.await.map_err(|error| error.to_string())
    }

    async fn wait_until_ok_to_stop_after_losses(&self) -> Result<()> {
        let node = self.cluster.find_most_current_node().ok_or("no node runs")?;
        let mut blockers = Vec::new();
        let polling = async {
            loop {
                node.maintenance.acknowledge_loss().await.ok();
                blockers = node.maintenance.list_stop_blockers(None).await;
                if blockers.is_empty() {
                    return;
                }
                sleep(Duration::from_secs(1)).await;
            }
        };
        let result = timeout(RECOVERY_TIMEOUT, polling).await;
        result.map_err(|_| format!("ok-to-stop refuses after the restore: {blockers:?}"))
    }
}
