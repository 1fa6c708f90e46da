//! The random operations of a client while faults are injected. Any of them may fail.

use super::{Client, Result};
use crate::checker::{Job, QueryKind};
use crate::dataset::Upload;
use crate::workload::Workload;
use hashfold_model::{Hash, Priority, TenantId};
use hashfold_node::{JobOptions, Uploader};
use std::sync::Arc;
use tokio::time::sleep;

const BURST_JOB_COUNT: usize = 3;
const MAX_LOOKUP_KEY_COUNT: usize = 20;
/// Of the order of an upload's duration.
const MAX_RACE_OFFSET_MS: u64 = 32;

pub struct Load {
    pub operation_count: usize,
    pub max_interval_ms: u64,
    /// The share of the operations that upload, delete or read objects of `datasets`.
    pub storage_share: f64,
    pub max_step_count: u64,
    pub shape_seeds: Vec<u64>,
    /// Used one after another.
    pub datasets: Vec<Vec<Upload>>,
}

impl Client {
    pub async fn run_load(mut self, load: Arc<Load>) {
        for index in 0..load.operation_count {
            let dataset = &load.datasets[index * load.datasets.len() / load.operation_count];
            let result = match self.random.draw_bool(load.storage_share) {
                true => self.perform_storage_operation(&load, dataset).await,
                false => self.perform_job_operation(&load, dataset).await,
            };
            if let Err(error) = result {
                tracing::info!(error, "an operation failed");
            }
            sleep(self.random.draw_duration(load.max_interval_ms)).await;
        }
    }

    fn draw_tenant(&mut self) -> TenantId {
        TenantId(self.random.choose_value([0, 0, 0, 0, 0, 0, 1, 1, 1, 2]))
    }

    fn draw_upload(&mut self, dataset: &[Upload]) -> Upload {
        self.random.choose_item(dataset).expect("a dataset has objects")
    }

    fn draw_step(&mut self, job: &Job) -> Hash {
        job.workload.steps[self.random.draw_count(0..job.workload.steps.len())].computation
    }

    /// Mostly the job's tenant. Another must learn nothing.
    fn draw_reader(&mut self, job: &Job) -> TenantId {
        if self.random.draw_bool(0.85) { job.tenant } else { self.draw_tenant() }
    }

    async fn perform_storage_operation(&mut self, load: &Load, dataset: &[Upload]) -> Result<()> {
        let (tenant, upload) = (self.draw_tenant(), self.draw_upload(dataset));
        let root = upload.get_handle().hash;
        let uploads = std::slice::from_ref(&upload);
        match self.random.draw_count(0..11) {
            10 => self.release_random_job().await,
            0..3 => self.upload_objects(tenant, uploads).await,
            3..5 => self.delete_and_read(tenant, dataset).await,
            5..7 => self.download_closure(tenant, root).await,
            choice => {
                let mut other =
                    Self::new(self.cluster.clone(), self.random.draw_seed(), self.retry_timeout);
                let other_tenant =
                    if self.random.draw_bool(0.8) { tenant } else { self.draw_tenant() };
                let delays = [(); 2].map(|()| self.random.draw_duration(MAX_RACE_OFFSET_MS));
                let writing = async {
                    sleep(delays[0]).await;
                    if choice == 9 {
                        return self.submit_random_job(tenant, load, dataset).await;
                    }
                    self.upload_objects(tenant, uploads).await?;
                    self.download_closure(tenant, root).await
                };
                let deleting = async {
                    sleep(delays[1]).await;
                    if other.random.draw_bool(0.25) {
                        other.release_random_job().await.ok();
                    }
                    other.delete_and_read(other_tenant, dataset).await
                };
                let results = futures::future::join(writing, deleting).await;
                results.0.and(results.1)
            }
        }
    }

    async fn release_random_job(&mut self) -> Result<()> {
        let checker = self.cluster.checker.clone();
        let mut jobs = checker.list_jobs();
        jobs.retain(|job| !checker.may_be_released(job.tenant, job.id));
        let job = self.random.choose_item(&jobs).ok_or("no job is retained")?;
        // Another tenant's request must have no effect.
        let tenant = self.draw_reader(&job);
        self.release_job(tenant, job.id).await
    }

    async fn delete_and_read(&mut self, tenant: TenantId, dataset: &[Upload]) -> Result<()> {
        let count = self.random.choose_value([1, 1, 2, dataset.len()]);
        let uploads = self.random.shuffle_items(dataset.to_vec());
        let hashes = uploads[..count].iter().map(|upload| upload.get_handle().hash).collect();
        let is_recursive = self.random.draw_bool(0.7);
        self.delete_objects(tenant, hashes, is_recursive).await?;
        let objects = uploads[0].0.iter().map(|object| object.handle().hash);
        self.locate_objects(tenant, objects.collect()).await
    }

    async fn perform_job_operation(&mut self, load: &Load, dataset: &[Upload]) -> Result<()> {
        let earlier_job = self.random.choose_item(&self.cluster.checker.list_jobs());
        let earlier_result = self.random.choose_item(&self.cluster.checker.list_returned_results());
        match (self.random.draw_count(0..20), earlier_job, earlier_result) {
            (0..4, Some(job), _) => {
                let keys = (0..MAX_LOOKUP_KEY_COUNT).map(|_| self.draw_step(&job)).collect();
                let tenant = self.draw_reader(&job);
                self.lookup_results(tenant, keys).await.map(drop)
            }
            (4..6, Some(job), Some(result)) => {
                let tenant = if self.random.draw_bool(0.7) { result.tenant } else { job.tenant };
                self.download_closure(tenant, result.handle.hash).await
            }
            (6..8, _, Some(result)) => self
                .query_step(result.tenant, result.computation, QueryKind::Verify)
                .await
                .map(drop),
            (8..10, Some(job), _) => {
                let (tenant, computation) = (self.draw_reader(&job), self.draw_step(&job));
                self.query_step(tenant, computation, QueryKind::Evaluate).await.map(drop)
            }
            (10, Some(job), _) => {
                if self.random.draw_bool(0.5) {
                    self.release_job(job.tenant, job.id).await?;
                }
                let hashes = job.workload.inputs.iter().map(|input| input.get_handle().hash);
                self.delete_objects(job.tenant, hashes.collect(), true).await.map(drop)
            }
            _ => {
                let tenant = self.draw_tenant();
                self.submit_random_job(tenant, load, dataset).await
            }
        }
    }

    pub fn draw_job_options(&mut self) -> JobOptions {
        JobOptions {
            execute_twice: self.random.draw_bool(0.2),
            requires_acceptance: self.random.draw_bool(0.5),
            priority: match self.cluster.settings.is_overloaded {
                true => self.random.choose_value([Priority::Low, Priority::Normal, Priority::High]),
                false => Priority::Normal,
            },
            ..JobOptions::default()
        }
    }

    /// Submits jobs at the same instant, so that some wait for the memory of the others.
    async fn submit_burst(&mut self, tenant: TenantId, workload: Arc<Workload>) -> Result<()> {
        let jobs = [(); BURST_JOB_COUNT].map(|()| {
            let mut client =
                Self::new(self.cluster.clone(), self.random.draw_seed(), self.retry_timeout);
            let workload = workload.clone();
            async move {
                let (graph, options) = (workload.graph.clone(), client.draw_job_options());
                let job = client.submit_job(tenant, workload, graph, options).await?;
                client.wait_for_outputs(&job).await.map(drop)
            }
        });
        futures::future::join_all(jobs).await.into_iter().collect()
    }

    async fn submit_random_job(
        &mut self,
        tenant: TenantId,
        load: &Load,
        dataset: &[Upload],
    ) -> Result<()> {
        let shape_seed = self.random.choose_item(&load.shape_seeds).expect("there are shapes");
        let dataset = if load.storage_share > 0.0 { dataset } else { &[] };
        let workload = Arc::new(Workload::generate(
            shape_seed,
            load.max_step_count,
            dataset,
            &mut self.random,
        ));
        // Otherwise the job relies on earlier uploads, which may be deleted or another tenant's.
        let uploaded_count = if self.random.draw_bool(0.9) { workload.inputs.len() } else { 1 };
        let uploader =
            Uploader { tenant, is_input: self.random.draw_bool(0.5), client_epoch: None };
        self.upload_objects(uploader, &workload.inputs[..uploaded_count]).await?;
        let (mut graph, mut options) = (workload.graph.clone(), self.draw_job_options());
        if self.cluster.settings.is_overloaded && self.random.draw_bool(0.4) {
            return self.submit_burst(tenant, workload).await;
        }
        match self.random.draw_count(0..20) {
            0..2 => {
                graph = workload.create_limited_graph(1_000_000 * self.random.draw_magnitude(100))
            }
            2..4 => options.budget = Some(self.random.draw_magnitude(1000)),
            6 => options.expire_after_ms = Some(1000 * self.random.draw_magnitude(30)),
            4..6 => {
                // An identical job at the same time, whose cancellation must not affect this one.
                let other_tenant =
                    if self.random.draw_bool(0.7) { tenant } else { self.draw_tenant() };
                let other = self
                    .submit_job(other_tenant, workload.clone(), graph.clone(), options.clone())
                    .await;
                let job = self.submit_job(tenant, workload, graph, options).await?;
                sleep(self.random.draw_duration(200)).await;
                if let Some(other) = other.ok().filter(|_| self.random.draw_bool(0.5)) {
                    self.cancel_job(&other).await?;
                }
                return self.wait_for_outputs(&job).await.map(drop);
            }
            _ => {}
        }
        let job = self.submit_job(tenant, workload, graph, options).await?;
        match self.random.draw_count(0..20) {
            0..2 => {
                sleep(self.random.draw_duration(200)).await;
                self.cancel_job(&job).await
            }
            2..10 => self.wait_until_accepted(&job).await,
            _ => self.wait_for_outputs(&job).await.map(drop),
        }
    }
}
