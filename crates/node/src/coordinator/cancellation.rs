//! Collects the reports that workers still hold when a job is cancelled.
//!
//! A worker grants a small output to the tenant before it reports the step. The job can charge that
//! step only with its report, and with those of the steps that it demands.

use super::driver::RunDriver;
use crate::rpc::{ApplyCancellations, FlushReports};
use futures::future::join_all;
use hashfold_model::NodeIndex;
use hashfold_transport::Rpc;
use std::time::Duration;
use tokio::time::Instant;

/// The steps of a worker that takes longer are found through their records.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

impl RunDriver {
    /// Call it once the cancellation is committed. It assigns no step. Returns whether the run has the
    /// report of every step that a worker has finished.
    pub async fn collect_reports(&mut self) -> bool {
        // Handovers and the other partitions have workers that this run does not know.
        let view = self.coordinator.get_view();
        let workers = || view.members().iter().filter(|member| member.slot_count > 0);
        let nodes = workers().filter(|member| member.is_up);
        // A step may finish until the last node stops granting, and that node may grant its consumer.
        let nodes =
            self.call_nodes(nodes.map(|node| node.index).collect(), ApplyCancellations).await;
        let request = FlushReports { job: self.progress.context().job, run: self.id };
        let reply_count = self.call_nodes(nodes, request).await.len();
        self.handle_received_events();
        reply_count == workers().count()
    }

    pub(super) fn handle_received_events(&mut self) {
        while let Ok(event) = self.receiver.try_recv() {
            self.handle_event(event, Instant::now());
        }
    }

    /// Returns those that have replied.
    fn call_nodes<R: Rpc + Clone>(
        &self,
        nodes: Vec<NodeIndex>,
        request: R,
    ) -> impl Future<Output = Vec<NodeIndex>> + use<R> {
        let calls = nodes.into_iter().map(|node| {
            let (coordinator, request) = (self.coordinator.clone(), request.clone());
            async move {
                let call = coordinator.transport.call(node, request, REPLY_TIMEOUT);
                coordinator.run_while_responsive(node, call).await?.ok().map(|_| node)
            }
        });
        let replies = join_all(calls);
        async move { replies.await.into_iter().flatten().collect() }
    }
}
