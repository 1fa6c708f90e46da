//! A release removes an entry of a directory that another job has stored and not yet returned.

use super::{OWNER, Script};
use crate::checker::Job;
use crate::client::{Result, describe_error};
use crate::workload::{SLOW_STEP_FUEL_MS, Workload};
use hashfold_control::{Command, RetentionCommand};
use hashfold_model::JobId;
use hashfold_node::JobOptions;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const ROUND_COUNT: usize = 4;
/// Longer than a proposal's timeout.
const OUTAGE_DURATION: Duration = Duration::from_secs(30);

impl Script {
    /// The directory's job stops at its budget, and is the base of the job that returns it.
    pub(super) async fn run_inherited_directory(&mut self) -> Result<()> {
        for _ in 0..ROUND_COUNT {
            let (earlier_job, workload) = self.return_shared_entry().await?;
            let budget = Some(SLOW_STEP_FUEL_MS / 2);
            let options = JobOptions { execute_twice: true, budget, ..JobOptions::default() };
            let base = self.submit_workload(&workload, options).await?;
            self.client.wait_for_outputs(&base).await?;
            self.client.release_job(OWNER, earlier_job).await?;
            let job = self.submit_workload(&workload, JobOptions::default()).await?;
            self.client.wait_for_outputs(&job).await?;
        }
        self.check_all_objects().await
    }

    /// The directory's job tries to publish beside an open removal, while no majority is reachable.
    pub(super) async fn run_publication_outage(&mut self) -> Result<()> {
        for _ in 0..ROUND_COUNT {
            let (earlier_job, workload) = self.return_shared_entry().await?;
            let job = self.submit_workload(&workload, JobOptions::default()).await?;
            sleep(Duration::from_millis(SLOW_STEP_FUEL_MS / 2)).await;
            self.client.release_job(OWNER, earlier_job).await?;
            self.begin_empty_removal().await?;
            sleep(Duration::from_millis(SLOW_STEP_FUEL_MS / 2) + self.random.draw_duration(3000))
                .await;
            let (network, nodes) = (&self.cluster.network, self.cluster.list_machines());
            nodes.iter().for_each(|node| network.isolate_node(*node));
            sleep(OUTAGE_DURATION).await;
            network.heal();
            self.client.wait_for_outputs(&job).await?;
        }
        self.check_all_objects().await
    }

    /// Runs a job that returns a blob. Returns it, and a workload with a directory of that blob.
    async fn return_shared_entry(&mut self) -> Result<(JobId, Arc<Workload>)> {
        let modules = self.generate_files(1);
        self.client.upload_objects(OWNER, &modules).await?;
        let [earlier, later] = [false, true].map(|has_directory| {
            Arc::new(Workload::create_shared_entry(&modules[0], has_directory))
        });
        let job = self.submit_workload(&earlier, JobOptions::default()).await?;
        self.client.wait_for_outputs(&job).await?;
        Ok((job.id, later))
    }

    async fn submit_workload(
        &mut self,
        workload: &Arc<Workload>,
        options: JobOptions,
    ) -> Result<Job> {
        self.client.submit_job(OWNER, workload.clone(), workload.graph.clone(), options).await
    }

    /// The removal stays open until a node aborts it, like one whose request stalls.
    async fn begin_empty_removal(&mut self) -> Result<()> {
        let reading = self.client.call(|node| async move {
            node.retention.read_removal_epoch(OWNER).await.map_err(describe_error)
        });
        let last_epoch = reading.await?;
        let command = RetentionCommand::BeginRemoval { id: 0, last_epoch, hashes: Vec::new() };
        // It is rejected if a sweep has begun a removal meanwhile.
        self.probe.propose(Command::Retention(OWNER, command)).await.ok();
        Ok(())
    }
}
