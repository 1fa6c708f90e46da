//! The root of a partitioned job stops twice, and the first successor reaches none of the owners.

use super::{OWNER, Script};
use crate::client::Result;
use crate::workload::{SLOW_STEP_FUEL_MS, Workload};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const ADOPT_OWNERS_METHOD: u16 = 475;
const PAIR_COUNT: u64 = 24;
/// Exceeds the time for which a successor waits for the owners.
const MIN_OUTAGE: Duration = Duration::from_secs(11);
/// By then the root has found the intermediates lost, and has assigned their steps.
const MIN_RUN_TIME: Duration = Duration::from_millis(500);

impl Script {
    pub(super) async fn run_takeover_without_layout(&mut self) -> Result<()> {
        let module = self.generate_files(1).remove(0);
        let first = Arc::new(Workload::create_pairs(&module, PAIR_COUNT, 1));
        let job = self.client.upload_and_submit_job(OWNER, &first, first.graph.clone()).await?;
        self.client.wait_for_outputs(&job).await?;
        // The intermediates are lost, so the next job has steps in its root's own partition too.
        self.restart_running_nodes().await?;

        let second = Workload::create_pairs(&module, 2 * PAIR_COUNT, 2 * SLOW_STEP_FUEL_MS);
        let second = Arc::new(second);
        let job = self.client.upload_and_submit_job(OWNER, &second, second.graph.clone()).await?;
        self.client.wait_until_accepted(&job).await?;
        sleep(MIN_RUN_TIME + self.random.draw_duration(2 * SLOW_STEP_FUEL_MS)).await;
        for node in self.cluster.list_machines() {
            self.cluster.network.block_method(node, ADOPT_OWNERS_METHOD);
        }
        self.restart_coordinator().await?;
        sleep(MIN_OUTAGE + self.random.draw_duration(4 * SLOW_STEP_FUEL_MS)).await;
        self.cluster.network.heal();
        self.restart_coordinator().await?;
        self.client.wait_for_outputs(&job).await.map(drop)
    }

    /// Does nothing if every job has ended.
    async fn restart_coordinator(&mut self) -> Result<()> {
        let observer = self.cluster.find_most_current_node().ok_or("no node runs")?;
        let Some(entry) = observer.control().list_unfinished_jobs().pop() else { return Ok(()) };
        self.stop_nodes(&[entry.coordinator]).await;
        // After a longer stop, another node becomes the root.
        let max_stop_ms = self.random.choose_value([10, 4000]);
        sleep(self.random.draw_duration(max_stop_ms)).await;
        self.start_nodes(&[entry.coordinator]).await
    }
}
