//! One faulty node is never healed or stopped. The others must finish every job beside it.

use super::{OWNER, Script, list_root_hashes};
use crate::client::Result;
use crate::cluster::StopKind;
use crate::workload::Workload;
use hashfold_model::NodeIndex;
use hashfold_transport::Tasks;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const JOB_COUNT: usize = 4;
const FILE_COUNT: usize = 200;
const DELETED_FILE_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum LastingFault {
    ReachesOnlyLeader,
    MissesSomePeers,
    CrashLoop,
}

impl Script {
    pub(super) async fn run_lasting_fault(&mut self, fault: LastingFault) -> Result<()> {
        let (mut jobs, tasks) = (Vec::new(), Tasks::simulated());
        for index in 0..2 * JOB_COUNT {
            let seed = self.random.draw_seed();
            let workload = Arc::new(Workload::generate(seed, 100, &[], &mut self.random));
            let graph = workload.graph.clone();
            jobs.push(self.client.upload_and_submit_job(OWNER, &workload, graph).await?);
            if index == JOB_COUNT {
                self.start_lasting_fault(fault, &tasks)?;
            }
        }
        let cancelled_job = self.random.choose_item(&jobs).ok_or("there is no job")?;
        self.client.cancel_job(&cancelled_job).await?;
        for job in &jobs {
            let waiting = self.client.wait_for_outputs(job);
            waiting.await.map_err(|error| format!("job {} does not finish: {error}", job.id))?;
        }
        let files = self.generate_files(FILE_COUNT);
        self.client.upload_objects(OWNER, &files).await?;
        for (tenant, hash) in self.cluster.checker.list_readable_objects() {
            self.client.read_object(tenant, hash).await?;
        }
        self.client
            .delete_objects(OWNER, list_root_hashes(&files[..DELETED_FILE_COUNT]), false)
            .await?;
        self.check_deleted_objects().await?;
        tasks.shut_down();
        Ok(())
    }

    /// The faulty node is a follower, and a coordinator if there is one among them.
    fn start_lasting_fault(&mut self, fault: LastingFault, tasks: &Tasks) -> Result<()> {
        let node = self.cluster.find_most_current_node().ok_or("no node runs")?;
        let (leader, jobs) =
            (node.control().get_status().leader, node.control().list_unfinished_jobs());
        let mut followers = self.random.shuffle_items(self.cluster.list_machines());
        followers.retain(|index| Some(*index) != leader);
        followers.sort_by_key(|index| jobs.iter().all(|job| job.coordinator != *index));
        let target = followers.remove(0);
        tracing::info!(target, "starting a lasting fault");
        match fault {
            LastingFault::ReachesOnlyLeader => self.block_links(target, &followers),
            LastingFault::MissesSomePeers => {
                let count = self.random.draw_count(1..followers.len());
                self.block_links(target, &followers[..count]);
            }
            LastingFault::CrashLoop => {
                let uptime = Duration::from_millis(100) + self.random.draw_duration(2000);
                let cluster = self.cluster.clone();
                tasks.spawn(async move {
                    loop {
                        cluster.stop_nodes(&[target], StopKind::Kill).await;
                        sleep(Duration::from_secs(1)).await;
                        cluster.start_node(target).await;
                        sleep(uptime).await;
                    }
                });
            }
        }
        Ok(())
    }

    fn block_links(&mut self, target: NodeIndex, peers: &[NodeIndex]) {
        let is_outbound = self.random.draw_bool(0.5);
        for &peer in peers {
            let (from, to) = if is_outbound { (target, peer) } else { (peer, target) };
            self.cluster.network.block_link(from, to);
        }
    }
}
