//! What must hold after the loss of a minority.

mod bills;
mod objects;
mod steps;

use crate::checker::{Job, Promise};
use crate::client::{Client, UploadHistory};
use crate::cluster::{Cluster, wait_until};
use crate::faults::{FaultInjector, Loss, RECOVERY_TIMEOUT};
use crate::random::Random;
use crate::scenario::TENANTS;
use crate::workload::Workload;
use hashfold_model::{Coverage, Graph, Handle, NodeIndex, REPLICA_COUNT, TenantId};
use hashfold_node::{AnswerStatus, JobState, JobStatus, Node};
use hashfold_oracle::{Expectation, Interval};
use std::sync::Arc;
use std::time::Duration;

/// How long the audit waits for a report that no promise covers.
const UNPROMISED_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Audit {
    pub cluster: Arc<Cluster>,
    pub injector: FaultInjector,
    pub loss: Loss,
    pub client: Client,
    pub upload_history: UploadHistory,
    pub random: Random,
}

type AuditResult = Result<(), (Promise, String)>;

impl Audit {
    /// Whether at most two nodes failed, so that P1 covers the results returned before.
    fn keeps_replicas(&self) -> bool {
        self.loss.failure_count < REPLICA_COUNT
    }

    /// Whether every ready node has marked `nodes` down.
    fn is_detected(&self, nodes: &[NodeIndex]) -> bool {
        self.cluster.list_running_nodes().iter().all(|node| {
            let view = node.control().subscribe_view().borrow().clone();
            !node.control().is_ready() || !nodes.iter().any(|lost| view.is_up(*lost))
        })
    }

    fn list_survivors(&self) -> Vec<Node> {
        let mut nodes = self.cluster.list_running_nodes();
        nodes.retain(|node| !self.loss.lost_nodes.contains(&node.transport().get_local_index()));
        nodes
    }

    /// A client that makes one attempt, which may fail but must not get a wrong answer.
    fn create_probe(&mut self) -> Client {
        Client::new(self.cluster.clone(), self.random.draw_seed(), Duration::ZERO)
    }

    pub async fn check_survivors(&mut self, new_workload: Workload) -> AuditResult {
        let checker = self.cluster.checker.clone();
        if !self.keeps_replicas() && self.loss.is_replaced {
            checker.record_excess_replacements();
        }
        // Before the jobs finish, since they could publish a lost result again.
        for tenant in TENANTS {
            let results = checker.list_returned_results().into_iter();
            let keys =
                results.filter(|result| result.tenant == tenant).map(|result| result.computation);
            let lookup = self.client.lookup_results(tenant, keys.collect()).await;
            lookup.map_err(|error| {
                (Promise::Completion, format!("no node answers a lookup: {error}"))
            })?;
        }
        for job in checker.list_jobs() {
            let is_checked = if job.is_reported { !self.keeps_replicas() } else { job.is_accepted };
            if is_checked && !checker.may_be_released(job.tenant, job.id) {
                self.check_completion(&job, false).await?;
            }
        }
        let workload = Arc::new(new_workload);
        let new_job = self.submit_workload(TenantId(0), &workload, workload.graph.clone()).await?;
        self.check_completion(&new_job, true).await?;
        self.check_new_deletion().await?;
        if self.keeps_replicas() {
            self.check_objects().await?;
            self.check_reruns().await?;
            self.check_reviews().await?;
            self.check_suspect_results().await?;
            self.check_bills().await?;
        } else {
            self.probe_objects().await;
            if !self.loss.is_replaced {
                self.probe_evaluations().await;
            }
            self.check_overcharges();
        }
        let nodes = &self.loss.unresponsive_nodes;
        if !wait_until(RECOVERY_TIMEOUT, || self.is_detected(nodes)).await {
            return Err((Promise::Completion, format!("not all of {nodes:?} are marked down")));
        }
        if self.loss.is_replaced {
            self.injector.wait_for_members().await;
        }
        if self.keeps_replicas() {
            // An upload that its client gave up may take effect after a deletion.
            let requests = &self.cluster.running_requests;
            wait_until(RECOVERY_TIMEOUT, || Arc::strong_count(requests) == 1).await;
            self.client.audit_quota(std::mem::take(&mut self.upload_history)).await?;
            self.check_reclamation().await?;
        }
        Ok(())
    }

    async fn submit_workload(
        &mut self,
        tenant: TenantId,
        workload: &Arc<Workload>,
        graph: Graph,
    ) -> Result<Job, (Promise, String)> {
        self.client
            .upload_and_submit_job(tenant, workload, graph)
            .await
            .map_err(|error| (Promise::Completion, format!("a new job is refused: {error}")))
    }

    async fn check_download(&mut self, tenant: TenantId, result: Handle) -> AuditResult {
        let start = self.cluster.checker.advance_time();
        let download = self.client.download_closure(tenant, result.hash).await;
        // The result's job may expire during the download.
        let expectation = self.cluster.checker.update_retention(tenant, |oracle, end| {
            oracle.get_expectation(result.hash, Interval { start, end })
        });
        if expectation != Expectation::Readable {
            return Ok(());
        }
        download
            .map_err(|error| (Promise::Durability, format!("a returned result is lost: {error}")))
    }

    async fn check_completion(&mut self, job: &Job, is_new: bool) -> AuditResult {
        let (tenant, id) = (job.tenant, job.id);
        let create_violation = |error| (Promise::Completion, format!("accepted job {id}: {error}"));
        let is_failure_recoverable =
            !job.options.execute_twice && self.cluster.settings.corruption.is_none();
        // Without packs, a replaced disk and a lost minority can take all three replicas of an input.
        // Packs survive only a minority of the disks, including any that are not refilled yet.
        let (has_original_disks, is_minority) =
            (self.injector.has_original_disks(), self.loss.is_minority);
        let (finished_at_ms, is_covered) = self
            .client
            .call(|node| async move {
                let status = node
                    .jobs
                    .get_job_status(tenant, id)
                    .await
                    .map_err(|error| error.to_string())?;
                let JobStatus { state, coordinator, waiting_for, .. } = status;
                let entry = node.control().get_job(id).map_err(|error| error.to_string())?;
                let coverage = entry.and_then(|entry| entry.coverage);
                let is_covered = coverage.is_some_and(|coverage| {
                    has_original_disks || is_minority && matches!(coverage, Coverage::Packs { .. })
                }) && (state != JobState::Failed || is_failure_recoverable);
                (status.finished_at_ms.map(|time| (time, is_covered)))
                    .ok_or(format!("{state:?} on node {coordinator}, waiting for {waiting_for:?}"))
            })
            .await
            .map_err(create_violation)?;
        // Beyond two failures, a job that finished before the loss could be noticed is recovered from
        // its packs.
        let finished_at = self.cluster.convert_timestamp(finished_at_ms);
        let is_intact = self.keeps_replicas() || is_new || finished_at > self.loss.detected_at;
        if is_intact || is_covered {
            for answer in self.client.wait_for_outputs(job).await.map_err(create_violation)? {
                let is_released = self.cluster.checker.may_be_released(tenant, id);
                if let (AnswerStatus::Ok(handle), false) = (answer.status, is_released) {
                    self.check_download(tenant, handle).await?;
                }
            }
        } else {
            self.client.retry_timeout = UNPROMISED_REPORT_TIMEOUT;
            self.client.wait_for_outputs(job).await.ok();
            self.client.retry_timeout = RECOVERY_TIMEOUT;
        }
        Ok(())
    }
}
