//! Scenarios with a fixed sequence of faults, which random ones are unlikely to produce.
//!
//! The seed still decides the settings, the data, the timing and the nodes that take requests.

mod churn;
mod failures_after_repair;
mod full_disks;
mod growth;
mod interrupted_removal;
mod lasting_faults;
mod literal_inputs;
mod refs;
mod removals;
mod removed_coordinator;
mod repair_beside_full_disk;
mod repeated_deletion;
mod restore;
mod shared_entries;
mod shares;
mod successive_failures;
mod takeover_without_layout;
mod two_outages;
mod wait_after_replacement;
mod writes_after_drain;

use crate::checker::{Promise, QueryKind};
use crate::client::{Client, Result, describe_error};
use crate::cluster::{Cluster, StopKind, wait_until};
use crate::dataset::Upload;
use crate::engine::generate_blob;
use crate::faults::{RECOVERY_TIMEOUT, is_ready_voter};
use crate::random::Random;
use crate::scenario::Scenario;
use crate::stripes::is_stored_durably;
use crate::workload::Workload;
use hashfold_model::{Hash, JobId, NodeIndex, Position, TenantId};
use hashfold_oracle::Expectation;
use lasting_faults::LastingFault;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const OWNER: TenantId = TenantId(0);
const OTHER_TENANT: TenantId = TenantId(1);
const DIRECTORY_FILE_COUNT: usize = 4;
/// Several of the longest sweep intervals.
const SWEEP_DURATION: Duration = Duration::from_secs(60);

pub struct Script {
    cluster: Arc<Cluster>,
    /// Retries until the cluster has recovered.
    client: Client,
    /// Makes one attempt, which may fail but must not get a wrong answer.
    probe: Client,
    random: Random,
}

/// Does nothing unless the cluster's scenario has a script. Returns whether it has.
pub async fn run_script(cluster: &Arc<Cluster>, random: &mut Random) -> bool {
    let mut create_script = || {
        cluster.checker.record_first_fault();
        Script {
            client: Client::new(cluster.clone(), random.draw_seed(), RECOVERY_TIMEOUT),
            probe: Client::new(cluster.clone(), random.draw_seed(), Duration::ZERO),
            random: Random::new(random.draw_seed()),
            cluster: cluster.clone(),
        }
    };
    let result = match cluster.settings.scenario {
        Scenario::FullDisks => create_script().run_full_disks().await,
        Scenario::SteadyChurn => create_script().run_steady_churn().await,
        Scenario::LostDomain => create_script().run_lost_domain().await,
        Scenario::Growth => create_script().run_growth().await,
        Scenario::LiteralInputs => create_script().run_literal_inputs().await,
        Scenario::InheritedDirectory => create_script().run_inherited_directory().await,
        Scenario::PublicationOutage => create_script().run_publication_outage().await,
        Scenario::RepeatedDeletion => create_script().run_repeated_deletion().await,
        Scenario::Refs => create_script().run_refs().await,
        Scenario::Shares => create_script().run_shares().await,
        Scenario::Restore => create_script().run_restore().await,
        Scenario::TwoOutages => create_script().run_two_outages().await,
        Scenario::SuccessiveFailures => create_script().run_successive_failures().await,
        Scenario::InterruptedRemoval => create_script().run_interrupted_removal().await,
        Scenario::WritesAfterDrain => create_script().run_writes_after_drain().await,
        Scenario::RepairBesideFullDisk => create_script().run_repair_beside_full_disk().await,
        Scenario::FailuresAfterRepair => create_script().run_failures_after_repair().await,
        Scenario::WaitAfterReplacement => create_script().run_wait_after_replacement().await,
        Scenario::RemovedCoordinator => create_script().run_removed_coordinator().await,
        Scenario::TakeoverWithoutLayout => create_script().run_takeover_without_layout().await,
        Scenario::ReachesOnlyLeader => {
            create_script().run_lasting_fault(LastingFault::ReachesOnlyLeader).await
        }
        Scenario::MissesSomePeers => {
            create_script().run_lasting_fault(LastingFault::MissesSomePeers).await
        }
        Scenario::CrashLoop => create_script().run_lasting_fault(LastingFault::CrashLoop).await,
        _ => return false,
    };
    if let Err(description) = result {
        cluster.checker.report_violation(Promise::Durability, description);
    }
    true
}

fn list_root_hashes(uploads: &[Upload]) -> Vec<Hash> {
    uploads.iter().map(|upload| upload.get_handle().hash).collect()
}

/// A tree with one subtree for each few of `files`.
fn create_nested_directory(files: &[Upload]) -> Upload {
    Upload::from_entries(&Vec::from_iter(
        files.chunks(DIRECTORY_FILE_COUNT).map(Upload::from_entries),
    ))
}

impl Script {
    fn generate_files(&mut self, count: usize) -> Vec<Upload> {
        let generate_file =
            |_| Upload::from_blob(generate_blob(&self.random.draw_seed().to_le_bytes(), 40));
        (0..count).map(generate_file).collect()
    }

    /// Puts the copies of all `files` on the holders of `position`. Their records are scattered.
    async fn upload_files_at(
        &mut self,
        tenant: TenantId,
        files: &[Upload],
        position: Position,
    ) -> Result<()> {
        let (checker, hashes) = (self.cluster.checker.clone(), list_root_hashes(files));
        checker.record_uploads(tenant, files);
        let (write, start) = checker
            .update_retention(tenant, |oracle, time| (oracle.start_write(&hashes, time), time));
        let uploading =
            self.client.call(|node| {
                let objects =
                    Vec::from_iter(files.iter().map(|file| (file.0[0].clone(), position)));
                async move {
                    node.retention.upload_objects(tenant, objects).await.map_err(describe_error)
                }
            });
        uploading.await?;
        checker.end_request(tenant, write);
        checker.confirm_upload(tenant, &hashes, start);
        Ok(())
    }

    /// Returns the finished job with the computations of its outputs.
    async fn run_job(&mut self) -> Result<(JobId, Vec<Hash>)> {
        let workload =
            Arc::new(Workload::generate(self.random.draw_seed(), 20, &[], &mut self.random));
        let job =
            self.client.upload_and_submit_job(OWNER, &workload, workload.graph.clone()).await?;
        let answers = self.client.wait_for_outputs(&job).await?;
        Ok((job.id, answers.iter().map(|answer| answer.computation).collect()))
    }

    async fn wait_for_liveness(&self) -> Result<()> {
        let is_current = || {
            self.cluster.list_running_nodes().iter().all(|node| {
                let view = node.control().subscribe_view().borrow().clone();
                let mut members = view.members().iter();
                is_ready_voter(node)
                    && members.all(|member| {
                        member.is_up == self.cluster.find_node(member.index).is_some()
                    })
            })
        };
        let is_reached = wait_until(RECOVERY_TIMEOUT, is_current).await;
        is_reached.then_some(()).ok_or("the views do not show the running nodes".into())
    }

    async fn stop_nodes(&mut self, nodes: &[NodeIndex]) {
        let kind = self.random.choose_value([StopKind::Kill, StopKind::PowerLoss]);
        self.cluster.stop_nodes(nodes, kind).await;
    }

    async fn start_nodes(&self, nodes: &[NodeIndex]) -> Result<()> {
        for node in nodes {
            self.cluster.start_node(*node).await;
        }
        self.wait_for_liveness().await
    }

    /// Makes the running nodes forget every earlier view.
    async fn restart_running_nodes(&mut self) -> Result<()> {
        let mut nodes = self.cluster.list_machines();
        nodes.retain(|node| self.cluster.find_node(*node).is_some());
        self.stop_nodes(&nodes).await;
        self.start_nodes(&nodes).await
    }

    /// Sends requests for which some records may be out of reach. The checker judges each answer.
    async fn probe_objects(&mut self, files: &[Upload], entries: &[Upload], computations: &[Hash]) {
        for hash in list_root_hashes(files) {
            self.probe.locate_objects(OWNER, vec![hash]).await.ok();
        }
        for computation in computations {
            self.probe.query_step(OWNER, *computation, QueryKind::Evaluate).await.ok();
        }
        for entries in entries.chunks(DIRECTORY_FILE_COUNT) {
            self.probe.delete_objects(OWNER, list_root_hashes(entries), false).await.ok();
        }
        sleep(SWEEP_DURATION).await;
    }

    /// Starts every node, and downloads everything that must be kept.
    async fn check_all_objects(&mut self) -> Result<()> {
        self.start_nodes(&self.cluster.list_machines()).await?;
        sleep(SWEEP_DURATION).await;
        let nodes = self.cluster.list_running_nodes();
        for (tenant, hash) in self.cluster.checker.list_readable_objects() {
            if !is_stored_durably(&nodes, &hash) {
                return Err(format!("object {hash} of {tenant:?} has no durable copy"));
            }
            self.client.read_object(tenant, hash).await?;
        }
        self.check_deleted_objects().await
    }

    async fn check_deleted_objects(&mut self) -> Result<()> {
        for (tenant, hash) in self.cluster.checker.list_objects(Expectation::Deleted) {
            self.client.read_object(tenant, hash).await?;
        }
        Ok(())
    }
}
