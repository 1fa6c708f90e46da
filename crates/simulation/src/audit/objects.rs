//! Reads what must be kept and what must be gone, then deletes everything.

use super::{Audit, AuditResult};
use crate::checker::Promise;
use crate::client::{Result, describe_error};
use crate::cluster::wait_until;
use crate::dataset::Upload;
use crate::engine::generate_blob;
use crate::scenario::TENANTS;
use crate::stripes::is_stored_durably;
use hashfold_control::{Attachment, JobEnd, JobEntry};
use hashfold_model::{Handle, Hash, Set, TenantId};
use hashfold_oracle::Expectation;
use std::time::Duration;

const DOWNLOADED_OBJECT_COUNT: usize = 10;
const FOREIGN_OBJECT_COUNT: usize = 20;
const MAX_JOB_COUNT: usize = 100_000;
const MAX_COPY_COUNT: usize = 100_000;
/// Longer than the grace period of repair.
const RECLAMATION_TIMEOUT: Duration = Duration::from_secs(150);

impl Audit {
    /// Data that was lost must not keep a tenant from storing and deleting other data.
    pub(super) async fn check_new_deletion(&mut self) -> AuditResult {
        let upload = Upload::from_blob(generate_blob(&self.random.draw_seed().to_le_bytes(), 100));
        let hash = upload.get_handle().hash;
        // While three nodes are down, a later record or a job's description may be on them.
        let may_be_unavailable = !self.keeps_replicas() && !self.loss.is_replaced;
        let mut probe = self.create_probe();
        let requests = async {
            self.client.upload_objects(TenantId(0), &[upload]).await?;
            if may_be_unavailable {
                probe.delete_objects(TenantId(0), vec![hash], false).await.ok();
                probe.read_object(TenantId(0), hash).await.ok();
                return Ok(());
            }
            let client = &mut self.client;
            let kept_hashes = client.delete_objects(TenantId(0), vec![hash], false).await?;
            let is_gone =
                kept_hashes.is_empty() && client.read_object(TenantId(0), hash).await?.is_none();
            is_gone.then_some(()).ok_or(format!("{hash} is kept"))
        };
        requests.await.map_err(|error| {
            (Promise::Deletion, format!("a new upload cannot be deleted: {error}"))
        })
    }

    /// After three failures, a read may be unavailable. The checker still rejects a kept object that is
    /// not found, and a deleted or foreign one that is.
    pub(super) async fn probe_objects(&mut self) {
        let mut client = self.create_probe();
        for expectation in [Expectation::Readable, Expectation::Deleted, Expectation::NeverStored] {
            let objects = self.cluster.checker.list_objects(expectation);
            for tenant in TENANTS {
                let own_objects = objects.iter().filter(|object| object.0 == tenant);
                client
                    .locate_objects(tenant, own_objects.map(|object| object.1).collect())
                    .await
                    .ok();
            }
        }
    }

    pub(super) async fn check_objects(&mut self) -> AuditResult {
        let (checker, survivors) = (self.cluster.checker.clone(), self.list_survivors());
        let readable = Vec::from_iter(checker.list_readable_objects());
        // A read may be served from a cache.
        let lost = readable.iter().find(|(_, hash)| !is_stored_durably(&survivors, hash));
        if let Some((tenant, hash)) = lost {
            return Err((
                Promise::Durability,
                format!("object {hash} of {tenant:?} has no durable copy"),
            ));
        }
        let mut objects = self
            .random
            .shuffle_items(Vec::from_iter(checker.list_objects(Expectation::NeverStored)));
        objects.truncate(FOREIGN_OBJECT_COUNT);
        objects.extend(readable.iter().chain(&checker.list_objects(Expectation::Deleted)));
        for tenant in TENANTS {
            let hashes = objects.iter().filter(|object| object.0 == tenant).map(|object| object.1);
            let reading = self.client.locate_objects(tenant, hashes.collect()).await;
            reading.map_err(|error| {
                (Promise::Durability, format!("no node answers a read: {error}"))
            })?;
        }
        for result in checker.list_retained_results() {
            self.check_download(result.tenant, result.handle).await?;
        }
        for (tenant, hash) in
            self.random.shuffle_items(readable).into_iter().take(DOWNLOADED_OBJECT_COUNT)
        {
            let reading = self.client.read_object(tenant, hash).await;
            reading
                .map_err(|error| (Promise::Durability, format!("an object is lost: {error}")))?;
        }
        Ok(())
    }

    async fn list_jobs(&mut self, tenant: TenantId) -> Result<Vec<JobEntry>> {
        let listing = self.client.call(|node| async move {
            node.control().wait_for_read_barrier().await.map_err(describe_error)?;
            node.control().list_jobs(tenant, 0, MAX_JOB_COUNT).map_err(describe_error)
        });
        listing.await
    }

    /// Releases every job, and deletes every upload. Returns the hashes of the jobs' reports.
    async fn remove_everything(&mut self, tenant: TenantId) -> Result<Vec<Hash>> {
        let (entries, mut reports) = (self.list_jobs(tenant).await?, Vec::new());
        for entry in self.random.shuffle_items(entries) {
            self.client.release_job(tenant, entry.id).await?;
            if let Some(JobEnd { report: Attachment::Stored(handle), .. }) = entry.end {
                reports.push(handle.hash);
            }
        }
        let hashes = self.cluster.checker.list_sent_objects(tenant);
        match self.client.delete_objects(tenant, hashes, true).await?.first() {
            Some((hash, status)) => Err(format!("{hash} is kept: {status:?}")),
            None => Ok(reports),
        }
    }

    /// Once every tenant has removed all it has, the survivors must keep the jobs' reports, and no
    /// other durable copy.
    pub(super) async fn check_reclamation(&mut self) -> AuditResult {
        let mut reports = Set::default();
        for tenant in TENANTS {
            // A submission that its client gave up may start a job at any time.
            let removal = loop {
                let count_jobs = |audit: &Self| {
                    let node = audit.cluster.find_most_current_node()?;
                    Some(node.control().get_tenant(tenant)?.job_count)
                };
                let job_count = count_jobs(self);
                self.wait_for_all_jobs().await?;
                let removal = self.remove_everything(tenant).await;
                if count_jobs(self) == job_count {
                    break removal;
                }
            };
            reports.extend(removal.map_err(|error| {
                (Promise::Deletion, format!("{tenant:?} cannot remove everything: {error}"))
            })?);
        }
        let survivors = self.list_survivors();
        let find_copy = || {
            survivors.iter().filter(|node| node.control().is_ready()).find_map(|node| {
                let copies = node.store().list_replicas(Hash::default(), MAX_COPY_COUNT).ok()?;
                let shards = node.store().list_shards(Hash::default(), MAX_COPY_COUNT);
                let mut handles = (copies.iter().map(|copy| copy.handle))
                    .chain(shards.iter().map(|shard| shard.stripe.handle));
                Some((node, handles.find(|handle| !reports.contains(&handle.hash))?))
            })
        };
        wait_until(RECLAMATION_TIMEOUT, || find_copy().is_none()).await;
        if let Some((node, Handle { kind, hash, .. })) = find_copy() {
            let mut grants = Vec::new();
            for tenant in TENANTS {
                let object = node.replication().read_grants(tenant, &[hash], true).await.remove(0);
                grants.push(object.map(|object| object.get_grant().clone()));
            }
            let index = node.transport().get_local_index();
            let description = format!(
                "node {index} keeps {kind:?} {hash}, which nothing needs, with the grants {grants:?}"
            );
            return Err((Promise::Deletion, description));
        }
        match reports.iter().find(|hash| !is_stored_durably(&survivors, hash)) {
            Some(hash) => Err((Promise::Durability, format!("report {hash} has no durable copy"))),
            None => Ok(()),
        }
    }
}
