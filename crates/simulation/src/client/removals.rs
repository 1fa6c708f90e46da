//! Deletions of uploads, and releases of jobs.

use super::{Client, Result, describe_error};
use crate::checker::Checker;
use hashfold_model::{Hash, JobId, TenantId};
use hashfold_node::{DeletionStatus, JobError, Node};
use hashfold_oracle::{Interval, RequestId};
use parking_lot::Mutex;
use std::sync::Arc;

/// One deletion, which may take several attempts.
#[derive(Clone)]
pub struct Deletion {
    checker: Checker,
    tenant: TenantId,
    hashes: Vec<Hash>,
    is_recursive: bool,
    /// The removal epoch that every attempt passes, and the time before it was read.
    epoch: Option<(u64, u64)>,
    /// `None` once an attempt with `epoch` is confirmed, after which no other may have an effect.
    attempts: Arc<Mutex<Option<Vec<RequestId>>>>,
}

/// Ends a request when its task finishes, or when its node stops.
struct RequestGuard(Checker, TenantId, RequestId);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.end_request(self.1, self.2);
    }
}

impl Deletion {
    pub fn new(checker: Checker, tenant: TenantId, hashes: Vec<Hash>, is_recursive: bool) -> Self {
        let attempts = Arc::new(Mutex::new(Some(Vec::new())));
        Self { checker, tenant, hashes, is_recursive, epoch: None, attempts }
    }

    /// Returns the objects that are kept. The attempt continues if its caller gives up.
    pub async fn attempt_on(self, node: Node) -> Result<Vec<(Hash, DeletionStatus)>> {
        let attempt = node.tasks().clone().spawn_with_result(self.run_attempt(node));
        attempt.await.unwrap_or_else(|| Err("the node stopped".into()))
    }

    async fn run_attempt(self, node: Node) -> Result<Vec<(Hash, DeletionStatus)>> {
        let Self { checker, tenant, hashes, is_recursive, epoch, attempts } = self;
        node.control().is_ready().then_some(()).ok_or("the node is not ready")?;
        tracing::info!(?tenant, ?hashes, is_recursive, ?epoch, "deleting");
        let start = checker.advance_time();
        let _guard = attempts.lock().as_mut().map(|attempts| {
            let request = checker.update_retention(tenant, |oracle, _| {
                oracle.start_deletion(&hashes, is_recursive, start)
            });
            attempts.push(request);
            RequestGuard(checker.clone(), tenant, request)
        });
        let deletion =
            node.retention.delete_uploads(tenant, hashes, is_recursive, epoch.map(|epoch| epoch.0));
        let reply = deletion.await.map_err(describe_error);
        let mut statuses = reply.inspect_err(|error| checker.check_refusal("a deletion", error))?;
        tracing::info!(?tenant, ?statuses, "deleted");
        let is_absent =
            |status| matches!(status, DeletionStatus::Deleted | DeletionStatus::NotFound);
        let start = epoch.map_or(start, |(_, start)| start);
        for &(hash, status) in &statuses {
            if is_absent(status) {
                checker.check_read("a deletion", tenant, hash, start, false);
                checker.update_retention(tenant, |oracle, end| {
                    oracle.confirm_deletion(hash, Interval { start, end })
                });
            }
            if status != DeletionStatus::NotFound {
                checker.check_ownership("a deletion", tenant, hash);
            }
        }
        let ended_attempts = attempts.lock().take_if(|_| epoch.is_some());
        ended_attempts
            .into_iter()
            .flatten()
            .for_each(|request| checker.end_request(tenant, request));
        statuses.retain(|(_, status)| !is_absent(*status));
        Ok(statuses)
    }
}

impl Client {
    /// Returns the objects that are kept.
    pub async fn delete_objects(
        &mut self,
        tenant: TenantId,
        hashes: Vec<Hash>,
        is_recursive: bool,
    ) -> Result<Vec<(Hash, DeletionStatus)>> {
        // As the command line does. A caller of the HTTP API may omit the epoch.
        let deletion = match self.random.draw_bool(0.5) {
            true => self.prepare_deletion(tenant, hashes, is_recursive).await?,
            false => Deletion::new(self.cluster.checker.clone(), tenant, hashes, is_recursive),
        };
        self.call(|node| deletion.clone().attempt_on(node)).await
    }

    /// Reads the epoch that every attempt of the deletion passes.
    pub async fn prepare_deletion(
        &mut self,
        tenant: TenantId,
        hashes: Vec<Hash>,
        is_recursive: bool,
    ) -> Result<Deletion> {
        let deletion = Deletion::new(self.cluster.checker.clone(), tenant, hashes, is_recursive);
        let start = self.cluster.checker.advance_time();
        let reading = self.call(|node| async move {
            node.retention.read_removal_epoch(tenant).await.map_err(describe_error)
        });
        Ok(Deletion { epoch: Some((reading.await?, start)), ..deletion })
    }

    pub async fn release_job(&mut self, tenant: TenantId, job: JobId) -> Result<()> {
        let checker = self.cluster.checker.clone();
        tracing::info!(?tenant, %job, "releasing");
        checker.update_retention(tenant, |oracle, time| oracle.start_release(job, time));
        self.call(|node| {
            let checker = checker.clone();
            async move {
                match node.retention.release_job(tenant, job).await {
                    Ok(_) => Ok(Ok(())),
                    Err(error @ (JobError::NotFound | JobError::Unfinished(_))) => {
                        Ok(Err(describe_error(error)))
                    }
                    Err(error) => {
                        checker.check_refusal("a release", &describe_error(&error));
                        Err(describe_error(error))
                    }
                }
            }
        })
        .await?
    }
}
