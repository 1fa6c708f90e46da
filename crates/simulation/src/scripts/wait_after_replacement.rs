//! Three nodes return with empty disks, and clients wait for finished jobs before the loss registry
//! lists that.

use super::{OWNER, Script};
use crate::client::{Client, Result};
use crate::faults::RECOVERY_TIMEOUT;
use crate::workload::Workload;
use futures::future::try_join_all;
use hashfold_model::REPLICA_COUNT;
use hashfold_node::{AnswerStatus, JobOptions};
use std::sync::Arc;

const JOB_COUNT: usize = 8;

impl Script {
    pub(super) async fn run_wait_after_replacement(&mut self) -> Result<()> {
        let mut jobs = Vec::new();
        for _ in 0..JOB_COUNT {
            let seed = self.random.draw_seed();
            let workload = Arc::new(Workload::generate(seed, 100, &[], &mut self.random));
            self.client.upload_objects(OWNER, &workload.inputs).await?;
            let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
            let graph = workload.graph.clone();
            let job = self.client.submit_job(OWNER, workload, graph, options).await?;
            self.client.wait_until_accepted(&job).await?;
            self.client.wait_for_outputs(&job).await?;
            jobs.push(job);
        }

        self.cluster.checker.record_excess_replacements();
        let mut nodes = self.random.shuffle_items(self.cluster.list_machines());
        nodes.truncate(REPLICA_COUNT);
        self.stop_nodes(&nodes).await;
        nodes.iter().for_each(|node| self.cluster.get_disk(*node).wipe());
        self.start_nodes(&nodes).await?;
        let downloads = jobs.iter().map(|job| {
            let mut client =
                Client::new(self.cluster.clone(), self.random.draw_seed(), RECOVERY_TIMEOUT);
            async move {
                for answer in client.wait_for_outputs(job).await? {
                    if let AnswerStatus::Ok(handle) = answer.status {
                        client.download_closure(OWNER, handle.hash).await?;
                    }
                }
                Ok(())
            }
        });
        try_join_all(downloads).await.map(drop)
    }
}
