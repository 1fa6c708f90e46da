//! Reads what must be kept and what must be gone, then deletes everything.

use super::{Audit, AuditResult};
use crate::checker::Promise;
use crate::client::{Result, describe_error};
use crate::cluster::{StopKind, wait_until};
use crate::dataset::Upload;
use crate::engine::generate_blob;
use crate::scenario::TENANTS;
use hashfold_control::Attachment;
use hashfold_model::{Hash, Set, TenantId};
use hashfold_oracle::Expectation;
use std::time::Duration;

const DOWNLOADED_OBJECT_COUNT: usize = 10;
const FOREIGN_OBJECT_COUNT: usize = 20;
const MAX_JOB_COUNT: usize = 100_000;
/// Longer than the grace period of repair.
const RECLAMATION_TIMEOUT: Duration = Duration::from_secs(150);

impl Audit {
    /// Data that was lost must not keep a tenant from storing and deleting other data.
    pub(super) async fn check_new_deletion(&mut self) -> AuditResult {
        // While three nodes are down, an absent record may be on them.
        if !self.keeps_replicas() && !self.loss.is_replaced {
            return Ok(());
        }
        let upload = Upload::from_blob(generate_blob(&self.random.draw_seed().to_le_bytes(), 100));
        let (client, hash) = (&mut self.client, upload.get_handle().hash);
        let requests = async {
            client.upload_objects(TenantId(0), &[upload]).await?;
            let kept_hashes = client.delete_objects(TenantId(0), vec![hash], false).await?;
            let is_gone =
                kept_hashes.is_empty() && client.read_object(TenantId(0), hash).await?.is_none();
            is_gone.then_some(()).ok_or(format!("{hash} is kept"))
        };
        requests.await.map_err(|error| {
            (Promise::Deletion, format!("a new upload cannot be deleted: {error}"))
        })
    }

    pub(super) async fn check_objects(&mut self) -> AuditResult {
        let (checker, survivors) = (self.cluster.checker.clone(), self.list_survivors());
        let readable = Vec::from_iter(checker.list_readable_objects());
        // A read may be served from a cache.
        let lost = readable
            .iter()
            .find(|(_, hash)| !survivors.iter().any(|node| node.store().is_durable(hash)));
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

    /// Releases every job, and deletes every upload. Returns the hashes of the jobs' descriptions.
    async fn remove_everything(&mut self, tenant: TenantId) -> Result<Vec<Hash>> {
        let entries = self.client.call(|node| async move {
            node.control().wait_for_read_barrier().await.map_err(describe_error)?;
            node.control().list_jobs(tenant, 0, MAX_JOB_COUNT).map_err(describe_error)
        });
        let mut descriptions = Vec::new();
        for entry in self.random.shuffle_items(entries.await?) {
            self.client.release_job(tenant, entry.id).await?;
            if let Attachment::Stored(handle) = entry.spec.description {
                descriptions.push(handle.hash);
            }
        }
        let hashes = self.cluster.checker.list_sent_objects(tenant);
        match self.client.delete_objects(tenant, hashes, true).await?.first() {
            Some((hash, status)) => Err(format!("{hash} is kept: {status:?}")),
            None => Ok(descriptions),
        }
    }

    /// Those of `hashes` that a tenant can read although they were returned only to others. A worker stored
    /// them for a job that ended without recording them, which `docs/retention.md` lists as a limit.
    async fn list_unreturned_outputs(&self, hashes: &[Hash]) -> Set<Hash> {
        let (checker, node) = (&self.cluster.checker, self.list_survivors().remove(0));
        let (results, mut outputs) = (checker.list_returned_results(), Set::default());
        for tenant in TENANTS {
            let returned = results.iter().filter(|result| result.tenant == tenant);
            let mut roots = Vec::from_iter(returned.map(|result| result.handle.hash));
            roots.extend(checker.list_sent_objects(tenant));
            let own = checker.update_retention(tenant, |oracle, _| oracle.expand_closure(&roots));
            let hashes = Vec::from_iter(hashes.iter().copied().filter(|hash| !own.contains(hash)));
            let locations = node.retention.locate_current_objects(tenant, &hashes).await;
            outputs.extend(locations.into_iter().flatten().map(|location| location.handle.hash));
        }
        outputs
    }

    /// Once every tenant has removed all it has, no survivor may keep a confirmed upload, a returned
    /// result or a description. The copies of an upload that never wrote its record do remain.
    pub(super) async fn check_reclamation(&mut self) -> AuditResult {
        let checker = self.cluster.checker.clone();
        // A node whose control log is stuck still repairs removed objects, and only the next scrub
        // would collect those copies.
        let mut running_nodes = self.loss.lost_nodes.clone();
        running_nodes.retain(|index| self.cluster.find_node(*index).is_some());
        self.cluster.destroy_machines(&running_nodes, StopKind::Kill).await;
        let mut hashes =
            Vec::from_iter(checker.list_returned_results().iter().map(|result| result.handle.hash));
        hashes.extend(checker.list_uploaded_objects());
        hashes.extend(checker.list_readable_objects().into_iter().map(|(_, hash)| hash));
        let mut descriptions = Vec::new();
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
            descriptions.extend(removal.map_err(|error| {
                (Promise::Deletion, format!("{tenant:?} cannot remove everything: {error}"))
            })?);
        }
        let unreturned_hashes = self.list_unreturned_outputs(&hashes).await;
        hashes.retain(|hash| !unreturned_hashes.contains(hash));
        hashes.extend(&descriptions);
        let survivors = self.list_survivors();
        let find_copy = || {
            let mut copies =
                survivors.iter().flat_map(|node| hashes.iter().map(move |hash| (node, *hash)));
            copies.find(|(node, hash)| node.control().is_ready() && node.store().is_durable(hash))
        };
        wait_until(RECLAMATION_TIMEOUT, || find_copy().is_none()).await;
        let Some((node, hash)) = find_copy() else { return Ok(()) };
        let mut owners = Vec::new();
        for tenant in TENANTS {
            let object = node.replication().read_grants(tenant, &[hash], true).await.remove(0);
            owners
                .extend(object.ok().map(|o| (o.get_location().handle.kind, o.get_grant().clone())));
        }
        let index = node.transport().get_local_index();
        let kind = if descriptions.contains(&hash) { "description" } else { "object" };
        Err((
            Promise::Deletion,
            format!(
                "node {index} keeps {kind} {hash}, which nothing needs, with the grants {owners:?}"
            ),
        ))
    }
}
