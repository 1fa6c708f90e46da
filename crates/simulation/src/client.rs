//! A client, which calls random nodes as the HTTP gateway does and tells the checker every reply.

use crate::checker::{Job, Query};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::workload::Workload;
use bytes::Bytes;
use hashfold_control::Command;
use hashfold_model::{Handle, Hash, JobId, Kind, TenantId, Tree};
use hashfold_node::{JobOptions, JobReport, Node};
use hashfold_replication::TransferMeter;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY_MS: u64 = 1000;
const MAX_LOOKUP_KEY_COUNT: usize = 20;

/// The last error of a request that did not succeed.
pub type Result<T> = std::result::Result<T, String>;

pub struct Client {
    cluster: Arc<Cluster>,
    random: Random,
    /// How long one operation retries.
    pub retry_timeout: Duration,
}

fn describe_error(error: impl std::fmt::Debug) -> String {
    format!("{error:?}")
}

impl Client {
    pub fn new(cluster: Arc<Cluster>, seed: u64, retry_timeout: Duration) -> Self {
        Self { cluster, random: Random::new(seed), retry_timeout }
    }

    /// Runs `request` inside random nodes until it succeeds.
    pub async fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        request: impl Fn(Node) -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.retry_timeout;
        let mut error = "no node is ready".to_owned();
        loop {
            if let Some(node) = self.random.choose_item(&self.cluster.list_running_nodes()) {
                let (tasks, handling) = (node.tasks().clone(), request(node.clone()));
                let reply = tasks.spawn_with_result(async move {
                    node.control().is_ready().then_some(())?;
                    timeout(REQUEST_TIMEOUT, handling).await.ok()
                });
                match timeout(REQUEST_TIMEOUT, reply).await {
                    Ok(Some(Some(Ok(value)))) => return Ok(value),
                    Ok(Some(Some(Err(reason)))) => error = reason,
                    // The node is not ready, or stopped.
                    Ok(_) => {}
                    Err(_) => error = "the request timed out".into(),
                }
            }
            tracing::debug!(error, "a request failed");
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(self.random.draw_duration(MAX_RETRY_DELAY_MS)).await;
        }
    }

    pub async fn propose(&mut self, command: Command) -> Result<()> {
        self.call(|node| {
            let command = command.clone();
            async move { node.control().propose(command).await.map(drop).map_err(describe_error) }
        })
        .await
    }

    /// Uploads the inputs and starts the job.
    pub async fn submit_job(&mut self, tenant: TenantId, workload: Workload) -> Result<Job> {
        let id = [self.random.draw_seed(), self.random.draw_seed()].map(u64::to_le_bytes);
        let job = Job {
            id: JobId(id.as_flattened().try_into().expect("16 bytes")),
            tenant,
            workload: Arc::new(workload),
            options: JobOptions {
                execute_twice: self.random.draw_bool(0.2),
                requires_acceptance: self.random.draw_bool(0.5),
                ..Default::default()
            },
            is_accepted: false,
            is_cancel_requested: false,
            is_reported: false,
        };
        self.cluster.checker.record_job(job.clone());
        let inputs = job.workload.inputs.iter();
        let objects: Vec<_> =
            inputs.map(|input| (input.clone(), self.random.draw_seed())).collect();
        self.call(|node| {
            let objects = objects.clone();
            async move {
                node.replication()
                    .store_placed_objects(tenant, objects)
                    .await
                    .map_err(describe_error)
            }
        })
        .await?;
        tracing::info!(job = %job.id, step_count = job.workload.steps.len(), ?job.options, "submitting");
        let description = Bytes::from(job.workload.graph.encode());
        self.call(|node| {
            let (id, description, options) = (job.id, description.clone(), job.options.clone());
            async move {
                node.submit_job(tenant, id, description, options).await.map_err(describe_error)
            }
        })
        .await?;
        Ok(job)
    }

    pub async fn wait_until_accepted(&mut self, &Job { id, tenant, .. }: &Job) -> Result<()> {
        self.call(|node| async move {
            node.wait_until_accepted(tenant, id).await.map_err(describe_error)
        })
        .await?;
        tracing::info!(job = %id, "accepted");
        self.cluster.checker.update_job(id, |job| job.is_accepted = true);
        Ok(())
    }

    pub async fn wait_for_report(&mut self, &Job { id, tenant, .. }: &Job) -> Result<JobReport> {
        let report =
            self.call(|node| async move {
                node.wait_for_report(tenant, id).await.map_err(describe_error)
            })
            .await?;
        tracing::info!(job = %id, state = ?report.status.state, "reported");
        self.cluster.checker.check_report(id, &report);
        Ok(report)
    }

    async fn cancel_job(&mut self, &Job { id, tenant, .. }: &Job) -> Result<()> {
        self.cluster.checker.update_job(id, |job| job.is_cancel_requested = true);
        self.call(|node| async move { node.cancel_job(tenant, id).await.map_err(describe_error) })
            .await
    }

    /// Must leave everything that a publication or an unfinished job reaches.
    async fn delete_inputs(&mut self, job: &Job) -> Result<()> {
        let hashes: Vec<_> = job.workload.inputs.iter().map(|input| input.handle().hash).collect();
        tracing::info!(job = %job.id, "deleting inputs");
        self.call(|node| {
            let (tenant, hashes) = (job.tenant, hashes.clone());
            async move {
                node.delete_uploads(tenant, hashes, true).await.map(drop).map_err(describe_error)
            }
        })
        .await
    }

    pub async fn lookup_results(&mut self, tenant: TenantId, keys: Vec<Hash>) -> Result<()> {
        let (started_at, answers) = self
            .call(|node| {
                let (keys, started_at) = (keys.clone(), Instant::now());
                async move {
                    Ok((
                        started_at,
                        node.lookup_results(tenant, &keys).await.map_err(describe_error)?,
                    ))
                }
            })
            .await?;
        for answer in &answers {
            self.cluster.checker.check_answer(tenant, Query::Lookup { started_at }, answer);
        }
        Ok(())
    }

    async fn query_step(
        &mut self,
        tenant: TenantId,
        computation: Hash,
        query: Query,
    ) -> Result<()> {
        let covers_ancestry = self.random.draw_bool(0.3);
        tracing::info!(%computation, ?query, covers_ancestry, "querying a step");
        let answer = self
            .call(|node| async move {
                match query {
                    Query::Verify => node.verify_step(tenant, computation, covers_ancestry).await,
                    _ => node.evaluate_step(tenant, computation).await,
                }
                .map_err(describe_error)
            })
            .await?;
        self.cluster.checker.check_answer(tenant, query, &answer);
        Ok(())
    }

    /// Downloads a result with everything that it reaches, one authorized object at a time.
    pub async fn download_result(&mut self, tenant: TenantId, result: Handle) -> Result<()> {
        let mut handles = vec![result];
        while let Some(handle) = handles.pop() {
            let bytes = self.call(|node| download_object(node, tenant, handle.hash)).await;
            let bytes = bytes.map_err(|error| format!("object {}: {error}", handle.hash))?;
            self.cluster.checker.check_bytes("a client", &handle, handle.kind.hash_bytes(&bytes));
            if handle.kind == Kind::Tree {
                let tree = Tree::decode(&bytes).map_err(describe_error)?;
                handles.extend(tree.entries().iter().map(|entry| entry.handle));
            }
        }
        Ok(())
    }

    /// Performs one random operation. It may fail, because faults are being injected.
    pub async fn perform_operation(
        &mut self,
        shape_seeds: &[u64],
        max_step_count: u64,
    ) -> Result<()> {
        let earlier_job = self.random.choose_item(&self.cluster.checker.list_jobs());
        let earlier_result = self.random.choose_item(&self.cluster.checker.list_returned_results());
        let choose_step = |random: &mut Random, job: &Job| {
            random.choose_item(&job.workload.steps).expect("a graph has steps").computation
        };
        match (self.random.draw_count(0..20), earlier_job, earlier_result) {
            (0..4, Some(job), _) => {
                let keys = (0..MAX_LOOKUP_KEY_COUNT).map(|_| choose_step(&mut self.random, &job));
                let keys = keys.collect();
                self.lookup_results(job.tenant, keys).await
            }
            (4..6, _, Some(result)) => self.download_result(result.tenant, result.handle).await,
            (6..8, _, Some(result)) => {
                self.query_step(result.tenant, result.computation, Query::Verify).await
            }
            (8..10, Some(job), _) => {
                let computation = choose_step(&mut self.random, &job);
                self.query_step(job.tenant, computation, Query::Evaluate).await
            }
            (10, Some(job), _) => self.delete_inputs(&job).await,
            _ => {
                let shape_seed = self.random.choose_item(shape_seeds).expect("there are shapes");
                let workload = Workload::generate(shape_seed, max_step_count, &mut self.random);
                let tenant = TenantId(self.random.choose_value([0, 0, 0, 1]));
                let job = self.submit_job(tenant, workload).await?;
                match self.random.draw_count(0..20) {
                    0 => self.cancel_job(&job).await,
                    1..10 => self.wait_until_accepted(&job).await,
                    _ => self.wait_for_report(&job).await.map(drop),
                }
            }
        }
    }
}

async fn download_object(node: Node, tenant: TenantId, hash: Hash) -> Result<Bytes> {
    let replication = node.replication();
    let location = replication.locate_objects(Some(tenant), &[hash]).await.remove(0);
    let (location, meter) = (location.map_err(describe_error)?, TransferMeter::default());
    let bytes = match location.handle.kind {
        Kind::Blob => replication.read_range(&location, 0, location.handle.size, &meter).await,
        _ => {
            let object = replication.fetch_by_hash(hash, location.holders, &meter).await;
            object.map(|object| object.bytes().clone())
        }
    };
    bytes.map_err(describe_error)
}
