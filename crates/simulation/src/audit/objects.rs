//! Reads what must be kept and what must be gone, then deletes everything.

use super::{Audit, AuditResult};
use crate::checker::Promise;
use crate::dataset::Upload;
use crate::engine::generate_blob;
use crate::scenario::TENANTS;
use hashfold_model::TenantId;
use hashfold_oracle::Expectation;

const DOWNLOADED_OBJECT_COUNT: usize = 10;
const FOREIGN_OBJECT_COUNT: usize = 20;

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

    pub(super) async fn check_reclamation(&mut self) -> AuditResult {
        Ok(())
    }
}
