//! Failures that a large cluster has all the time. Each request must succeed before the next failure,
//! no data may be reported as lost, and the bills must equal the oracle's.

use super::{OWNER, Script, list_root_hashes};
use crate::client::{Result, UploadHistory, describe_error};
use crate::cluster::{StopKind, wait_until};
use crate::faults::RECOVERY_TIMEOUT;
use crate::workload::Workload;
use hashfold_control::Command;
use hashfold_model::{NodeIndex, StepIndex};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// Half of the default grace period, so that some repair is always pending.
const FAILURE_INTERVAL: Duration = Duration::from_secs(30);
const ROUND_COUNT: usize = 12;
const MAX_DOWN_COUNT: usize = 4;
const KEPT_FILE_COUNT: usize = 200;
const DELETED_FILE_COUNT: usize = 40;

impl Script {
    /// One node fails in each round, and the one that has been down longest returns, sometimes with an
    /// empty disk. The first to fail is removed.
    pub(super) async fn run_steady_churn(&mut self) -> Result<()> {
        let files = self.generate_files(KEPT_FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        let mut nodes = self.random.shuffle_items(self.cluster.list_machines());
        let dead_node = nodes.remove(0);
        let max_down_count = MAX_DOWN_COUNT.min(nodes.len() / 2 - 2);
        let (mut down_nodes, mut workloads) = (VecDeque::new(), Vec::new());
        self.run_round(&[dead_node], &mut workloads).await?;
        self.client.propose(Command::Remove { node: dead_node }).await?;
        for _ in 1..ROUND_COUNT {
            if down_nodes.len() > max_down_count
                && let Some(node) = down_nodes.pop_front()
            {
                if self.random.draw_bool(0.3) {
                    self.cluster.get_disk(node).wipe();
                }
                self.start_nodes(&[node]).await?;
                nodes.push(node);
            }
            nodes = self.random.shuffle_items(nodes);
            if max_down_count > 0 && self.random.draw_bool(0.4) {
                self.replace_disk(nodes[1]).await?;
            }
            down_nodes.push_back(nodes[0]);
            self.run_round(&[nodes.remove(0)], &mut workloads).await?;
        }
        if self.is_member(dead_node) {
            return Err(format!("node {dead_node} is not removed during the churn"));
        }
        self.finish_rounds(dead_node).await
    }

    pub(super) async fn run_lost_domain(&mut self) -> Result<()> {
        let files = self.generate_files(KEPT_FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        let node = self.cluster.find_most_current_node().ok_or("no node runs")?;
        let views = node.control().subscribe_view();
        drop(node);
        wait_until(RECOVERY_TIMEOUT, || views.borrow().stability().is_confirmed()).await;
        let view = views.borrow().clone();
        let mut nodes = self.random.shuffle_items(self.cluster.list_machines());
        let dead_node = nodes[0];
        nodes.retain(|node| view.find_domain(*node) == view.find_domain(dead_node));
        let mut workloads = Vec::new();
        self.run_round(&nodes, &mut workloads).await?;
        self.client.propose(Command::Remove { node: dead_node }).await?;
        self.run_round(&[], &mut workloads).await?;
        if !wait_until(RECOVERY_TIMEOUT, || !self.is_member(dead_node)).await {
            return Err(format!("node {dead_node} of the lost domain is not removed"));
        }
        self.run_round(&[], &mut workloads).await?;
        self.finish_rounds(dead_node).await
    }

    fn is_member(&self, index: NodeIndex) -> bool {
        let node = self.cluster.find_most_current_node();
        node.is_none_or(|node| {
            node.control().subscribe_view().borrow().find_member(index).is_some()
        })
    }

    /// Its repair must be confirmed although other nodes are in their grace period.
    async fn replace_disk(&mut self, index: NodeIndex) -> Result<()> {
        self.stop_nodes(&[index]).await;
        self.cluster.get_disk(index).wipe();
        self.start_nodes(&[index]).await?;
        let is_repaired = || {
            let nodes = self.cluster.list_running_nodes();
            nodes.iter().all(|node| node.get_health_report().unrepaired_disk_count == 0)
        };
        let is_repaired = wait_until(FAILURE_INTERVAL, is_repaired).await;
        is_repaired.then_some(()).ok_or(format!("the repair of disk {index} is not confirmed"))
    }

    /// `nodes` fail during a job, which may repeat one of the earlier `workloads`.
    async fn run_round(
        &mut self,
        nodes: &[NodeIndex],
        workloads: &mut Vec<Arc<Workload>>,
    ) -> Result<()> {
        let earlier = self.random.choose_item(workloads).filter(|_| self.random.draw_bool(0.3));
        let workload = earlier.unwrap_or_else(|| {
            Arc::new(Workload::generate(self.random.draw_seed(), 40, &[], &mut self.random))
        });
        let steps = Vec::from_iter(0..workload.graph.step_count() as StepIndex);
        let graph = workload.graph.clone().with_outputs(&steps);
        self.client.retry_timeout = FAILURE_INTERVAL;
        let job = self.client.upload_and_submit_job(OWNER, &workload, graph).await?;
        workloads.push(workload);
        sleep(self.random.draw_duration(200)).await;
        self.stop_nodes(nodes).await;
        let end_time = Instant::now() + FAILURE_INTERVAL;
        self.client.wait_for_outputs(&job).await?;
        let files = self.generate_files(DELETED_FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        self.client.delete_objects(OWNER, list_root_hashes(&files), false).await?;
        self.client.audit_quota(UploadHistory::default()).await.map_err(|(_, error)| error)?;
        self.client.release_job(OWNER, job.id).await?;
        sleep_until(end_time).await;
        let nodes = self.cluster.list_running_nodes();
        match nodes.iter().map(|node| node.get_health_report().lost_segment_count).max() {
            Some(count @ 1..) => Err(format!("lost_segment_count = {count}, expected 0")),
            _ => Ok(()),
        }
    }

    async fn finish_rounds(&mut self, removed_node: NodeIndex) -> Result<()> {
        let reading = self.client.call(|node| async move {
            node.control().wait_for_read_barrier().await.map_err(describe_error)?;
            Ok(node.control().get_tenant(OWNER).ok_or("the tenant is unknown")?.totals)
        });
        let totals = reading.await?;
        let waived = hashfold_oracle::Bill::default();
        self.cluster.checker.check_bills(OWNER, totals, waived);
        self.cluster.destroy_machines(&[removed_node], StopKind::Kill).await;
        self.client.retry_timeout = RECOVERY_TIMEOUT;
        self.check_all_objects().await
    }
}
