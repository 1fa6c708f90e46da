//! A job's coordinator is cut off and removed. Its process keeps running, and reaches the others again.

use super::{OWNER, Script};
use crate::client::Result;
use crate::cluster::wait_until;
use crate::faults::RECOVERY_TIMEOUT;
use crate::workload::Workload;
use std::sync::Arc;

impl Script {
    pub(super) async fn run_removed_coordinator(&mut self) -> Result<()> {
        let workload = Arc::new(Workload::create_shared_entry(&self.generate_files(1)[0], true));
        let graph = workload.graph.clone();
        let job = self.client.upload_and_submit_job(OWNER, &workload, graph).await?;
        self.client.wait_until_accepted(&job).await?;
        let observer = self.cluster.find_most_current_node().ok_or("no node runs")?;
        let entry = observer.control().list_unfinished_jobs().pop().ok_or("the job has ended")?;
        let coordinator =
            self.cluster.find_node(entry.coordinator).ok_or("it has no coordinator")?;

        self.cluster.network.isolate_node(entry.coordinator);
        self.client.wait_for_outputs(&job).await?;
        self.request_removals(&[entry.coordinator]).await?;
        self.wait_for_removals(&[entry.coordinator]).await?;
        self.cluster.network.reconnect_node(entry.coordinator);
        let list_pins = || coordinator.store().list_pinned_objects();
        let has_stopped = wait_until(RECOVERY_TIMEOUT, || list_pins().is_empty()).await;
        has_stopped.then_some(()).ok_or(format!("the removed node still pins {:?}", list_pins()))
    }
}
