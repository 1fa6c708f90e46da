//! Requests for jobs and their steps.

use super::{Client, Result, describe_error};
use crate::checker::{Job, Query, QueryKind};
use crate::workload::Workload;
use bytes::Bytes;
use hashfold_model::{Graph, GraphDelta, Hash, JobId, StepIndex, TenantId};
use hashfold_node::{Answer, AnswerStatus, GraphChanges, JobError, JobOptions, extract_ancestry};
use std::sync::Arc;
use std::time::Duration;

pub const UNKNOWN_INPUT_PREFIX: &str = "unknown inputs";

impl Client {
    /// Uploads the inputs once more if they are refused as unknown, since a deletion that is still
    /// running may take effect between the upload and the submission. The checker judges that refusal.
    pub async fn upload_and_submit_job(
        &mut self,
        tenant: TenantId,
        workload: &Arc<Workload>,
        graph: Graph,
    ) -> Result<Job> {
        let mut may_retry = true;
        loop {
            self.upload_objects(tenant, &workload.inputs).await?;
            let options = self.draw_job_options();
            match self.submit_job(tenant, workload.clone(), graph.clone(), options).await {
                Err(error) if may_retry && error.starts_with(UNKNOWN_INPUT_PREFIX) => {
                    may_retry = false;
                }
                result => return result,
            }
        }
    }

    /// Starts a job on `graph`, which has the steps of `workload`.
    pub async fn submit_job(
        &mut self,
        tenant: TenantId,
        workload: Arc<Workload>,
        graph: Graph,
        options: JobOptions,
    ) -> Result<Job> {
        let id = [self.random.draw_seed(), self.random.draw_seed()].map(u64::to_le_bytes);
        let id = JobId(id.as_flattened().try_into().expect("16 bytes"));
        let (checker, description) = (self.cluster.checker.clone(), Bytes::from(graph.encode()));
        let changes = self.draw_changes(tenant, &graph);
        let job = checker.record_job((id, tenant), workload, graph, options);
        if let Some(duration_ms) = job.options.expire_after_ms {
            let checker = checker.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(duration_ms)).await;
                checker.update_retention(tenant, |oracle, time| oracle.start_release(id, time));
            });
        }
        tracing::info!(%id, ?tenant, step_count = job.workload.steps.len(), ?job.options, job.is_limited, "submitting");
        if !job.is_limited && !job.options.execute_twice && self.random.draw_bool(0.15) {
            self.send_prefix(&job).await;
        }
        self.call(|node| {
            let (checker, description, job) = (checker.clone(), description.clone(), job.clone());
            let changes = changes.clone();
            async move {
                let inputs =
                    Vec::from_iter(job.workload.inputs.iter().map(|input| input.get_handle().hash));
                let (write, start) = checker.update_retention(tenant, |oracle, time| {
                    (oracle.start_write(&inputs, time), time)
                });
                let mut result = Err(JobError::NotFound);
                if let Some(changes) = changes {
                    result =
                        node.jobs.submit_changes(tenant, id, changes, job.options.clone()).await;
                    checker.update_job(id, |job| job.has_base |= result.is_ok());
                }
                if matches!(result, Err(JobError::NotFound)) {
                    result = node.jobs.submit_job(tenant, id, description, job.options).await;
                }
                let reply = match result {
                    Ok(()) => Ok(()),
                    Err(JobError::UnknownObjects(hashes)) => {
                        hashes.iter().for_each(|hash| {
                            checker.check_read("a submission", tenant, *hash, start, false)
                        });
                        Err(format!("{UNKNOWN_INPUT_PREFIX}: {hashes:?}"))
                    }
                    Err(error) => return Err(describe_error(error)),
                };
                checker.end_request(tenant, write);
                Ok(reply)
            }
        })
        .await??;
        Ok(job)
    }

    /// The job follows before, while or after its prefix is compiled.
    async fn send_prefix(&mut self, job: &Job) {
        let step = self.random.draw_count(0..job.graph.step_count()) as StepIndex;
        tracing::info!(id = %job.id, step, "sending a prefix");
        if let Some(node) = self.random.choose_item(&self.cluster.list_running_nodes()) {
            let description = extract_ancestry(&job.graph, step).encode();
            node.start_prefix(job.tenant, &description).expect("the graph is valid");
        }
        tokio::time::sleep(self.random.draw_duration(500)).await;
    }

    /// The base usually has the graph's module and tenant. It may also be unrelated, another tenant's,
    /// unfinished, released, or lost with its coordinator.
    fn draw_changes(&mut self, tenant: TenantId, graph: &Graph) -> Option<GraphChanges> {
        let mut jobs = self.cluster.checker.list_jobs();
        if self.random.draw_bool(0.9) {
            jobs.retain(|job| job.tenant == tenant && job.graph.objects()[0] == graph.objects()[0]);
        }
        let base = self.random.choose_item(&jobs).filter(|_| self.random.draw_bool(0.8))?;
        tracing::info!(base = %base.id, "sending only changes");
        let delta = GraphDelta::compare_graphs(&base.graph, graph).encode().into();
        Some(GraphChanges { base: base.id, delta, max_description_bytes: usize::MAX })
    }

    pub async fn wait_until_accepted(&mut self, &Job { id, tenant, .. }: &Job) -> Result<()> {
        self.call(|node| async move {
            node.jobs.wait_until_accepted(tenant, id).await.map_err(describe_error)
        })
        .await?;
        tracing::info!(job = %id, "accepted");
        self.cluster.checker.update_job(id, |job| job.is_accepted = true);
        Ok(())
    }

    /// Returns no outputs for a job that is released.
    pub async fn wait_for_outputs(&mut self, &Job { id, tenant, .. }: &Job) -> Result<Vec<Answer>> {
        let checker = self.cluster.checker.clone();
        let cluster = self.cluster.clone();
        let (query, report) = self
            .call(|node| {
                let (query, checker) =
                    (checker.start_query(tenant, QueryKind::Run(id)), checker.clone());
                let cluster = cluster.clone();
                async move {
                    match node.jobs.wait_for_report(tenant, id).await {
                        Err(JobError::Released(_)) if checker.may_be_released(tenant, id) => {
                            Ok((query, None))
                        }
                        report => {
                            let report = report.map_err(describe_error)?;
                            let waived = cluster.check_waiver(&node, id).map_err(describe_error)?;
                            Ok((query, Some((report, waived))))
                        }
                    }
                }
            })
            .await?;
        let Some((report, waived)) = report else { return Ok(Vec::new()) };
        tracing::info!(job = %id, state = ?report.status.state, totals = ?report.status.totals, "reported");
        checker.check_report(id, query, &report, waived);
        self.start_closure_check(tenant, id, &report.outputs);
        Ok(report.outputs)
    }

    pub async fn cancel_job(&mut self, &Job { id, tenant, .. }: &Job) -> Result<()> {
        tracing::info!(job = %id, "cancelling");
        self.cluster.checker.update_job(id, |job| job.is_cancel_requested = true);
        self.call(
            |node| async move { node.jobs.cancel_job(tenant, id).await.map_err(describe_error) },
        )
        .await
    }

    pub async fn lookup_results(
        &mut self,
        tenant: TenantId,
        keys: Vec<Hash>,
    ) -> Result<Vec<Answer>> {
        let checker = self.cluster.checker.clone();
        let (query, answers) = self
            .call(|node| {
                let (keys, query) = (keys.clone(), checker.start_query(tenant, QueryKind::Lookup));
                async move {
                    Ok((
                        query,
                        node.jobs.lookup_results(tenant, &keys).await.map_err(describe_error)?,
                    ))
                }
            })
            .await?;
        answers.iter().for_each(|answer| checker.check_answer(query, answer));
        Ok(answers)
    }

    /// `kind` is `Evaluate` or `Verify`.
    pub async fn query_step(
        &mut self,
        tenant: TenantId,
        computation: Hash,
        kind: QueryKind,
    ) -> Result<Answer> {
        let (checker, covers_ancestry) = (self.cluster.checker.clone(), self.random.draw_bool(0.3));
        tracing::info!(%computation, ?tenant, ?kind, covers_ancestry, "querying a step");
        self.call(|node| {
            let checker = checker.clone();
            async move {
                let query = Query { covers_ancestry, ..checker.start_query(tenant, kind) };
                let write = checker.start_evaluation(query, computation);
                let answer = match kind {
                    QueryKind::Verify => {
                        node.jobs.verify_step(tenant, computation, covers_ancestry).await
                    }
                    _ => node.jobs.evaluate_step(tenant, computation).await,
                };
                let answer = match answer {
                    Err(JobError::UnknownObjects(hashes)) => {
                        hashes.iter().for_each(|hash| {
                            checker.check_read(
                                "an evaluation",
                                tenant,
                                *hash,
                                query.started_at,
                                false,
                            )
                        });
                        return Ok(Err(format!("objects {hashes:?} are unknown")));
                    }
                    Err(JobError::Released(_)) => {
                        Answer { name: None, computation, status: AnswerStatus::NotFound }
                    }
                    answer => answer.map_err(describe_error)?,
                };
                checker.end_request(tenant, write);
                checker.check_answer(query, &answer);
                Ok(Ok(answer))
            }
        })
        .await?
    }
}
