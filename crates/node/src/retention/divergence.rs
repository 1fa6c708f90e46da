//! Lists the disputed uploads of an open divergence, and ends it as the operator decides.

use super::uploads::is_tree;
use super::{Retention, Uploader, create_unavailable_error};
use crate::types::JobError;
use futures::{StreamExt, stream};
use hashfold_control::{Command, ControlError, Rejection};
use hashfold_model::{Handle, Hash, Kind, Location, Object, TenantId, TreeEntry};
use hashfold_replication::{GrantState, GrantedObject, StoreError};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const PAGE_HASH_COUNT: usize = 4096;
const CONCURRENT_UPLOAD_COUNT: usize = 64;

/// What the entries of a divergence have removed from one tenant, as far as it may have a copy.
#[derive(Default)]
struct RemovedObjects {
    locations: BTreeMap<Hash, Location>,
    disputed_hashes: Vec<Hash>,
}

impl Retention {
    /// Returns the number of reports that the listing covers too.
    pub async fn list_disputed_uploads(&self) -> Result<(u64, Vec<(TenantId, Handle)>), JobError> {
        self.control.wait_for_read_barrier().await?;
        let (divergence, mut uploads) = (self.control.get_divergence(), Vec::new());
        if let Some(entries) = &divergence.open_entries {
            for status in self.control.list_retention_statuses() {
                let removed = self.list_removed_objects(entries, status.tenant).await?;
                let get_upload = |hash| (status.tenant, removed.locations[hash].handle);
                uploads.extend(removed.disputed_hashes.iter().map(get_upload));
            }
        }
        Ok((divergence.count_reports(), uploads))
    }

    /// Lets the nodes collect copies again. With `keeps_uploads`, it first makes the disputed uploads
    /// readable, and otherwise deletes those that still are. Fails unless the log has `report_count` reports. Repeating the call is safe.
    pub async fn acknowledge_divergence(
        &self,
        report_count: u64,
        keeps_uploads: bool,
    ) -> Result<(), JobError> {
        let retention = self.clone();
        self.run_detached(async move {
            let control = &retention.control;
            control.wait_for_read_barrier().await?;
            let divergence = control.get_divergence();
            if divergence.count_reports() != report_count {
                return Err(ControlError::from(Rejection::StaleDivergence).into());
            }
            if let Some(entries) = &divergence.open_entries {
                for status in control.list_retention_statuses() {
                    match keeps_uploads {
                        true => retention.restore_disputed_uploads(entries, status.tenant).await?,
                        false => retention.delete_disputed_trees(entries, status.tenant).await?,
                    }
                }
            }
            control.propose(Command::AcknowledgeDivergence { report_count }).await?;
            Ok(())
        })
        .await
    }

    async fn list_removed_objects(
        &self,
        entries: &Range<u64>,
        tenant: TenantId,
    ) -> Result<RemovedObjects, JobError> {
        let (status, mut hashes) = (self.control.get_retention_status(tenant), BTreeSet::new());
        for epoch in status.iterate_later_epochs(0) {
            if self.control.may_be_epoch_of_lost_entries(entries.start, tenant, epoch)? {
                hashes.extend(self.control.read_removal(tenant, epoch)?);
            }
            tokio::task::yield_now().await;
        }
        let (mut removed, mut uploaded_trees) = (RemovedObjects::default(), Vec::new());
        for hashes in Vec::from_iter(hashes).chunks(PAGE_HASH_COUNT) {
            let objects = self.storage.find_removed_objects(entries, tenant, hashes).await?;
            for (upload, is_disputed) in objects {
                let hash = upload.location.handle.hash;
                removed.disputed_hashes.extend(is_disputed.then_some(hash));
                removed.locations.insert(hash, upload.location);
            }
            let mut other_hashes = Vec::new();
            for hash in hashes.iter().filter(|hash| !removed.locations.contains_key(hash)) {
                let is_removed = self.control.is_removed_in(entries, tenant, *hash)?;
                other_hashes.extend(is_removed.then_some(*hash));
            }
            let mut objects = self.read_granted_objects(tenant, &other_hashes).await?;
            objects.retain(|object| is_tree(object) && object.state == GrantState::Uploaded);
            uploaded_trees.extend(objects.iter().map(GrantedObject::get_location));
        }
        // A lost upload of a later epoch outlasts the tree's tombstone, but does not renew its entries.
        let trees = self.replication.fetch_trees(&uploaded_trees).await;
        for (location, tree) in uploaded_trees.into_iter().zip(trees) {
            let (hash, locations) = (location.handle.hash, &removed.locations);
            let is_removed = |entry: &TreeEntry| locations.contains_key(&entry.handle.hash);
            if self.is_granted_by_lost_entries(tenant, hash)
                || tree.is_none_or(|tree| tree.entries().iter().any(is_removed))
            {
                removed.disputed_hashes.push(hash);
                removed.locations.insert(hash, location);
            }
        }
        Ok(removed)
    }

    /// For an object with a valid grant: whether an open divergence has removed it, and this log has not
    /// stored it again.
    pub(super) fn is_granted_by_lost_entries(&self, tenant: TenantId, hash: Hash) -> bool {
        self.control.is_removed_in_open_divergence(tenant, hash) == Ok(true)
            && self.control.has_final_tombstone(tenant, hash)
    }

    /// Deletes the disputed trees that are readable, since clients would never send their entries again.
    async fn delete_disputed_trees(
        &self,
        entries: &Range<u64>,
        tenant: TenantId,
    ) -> Result<(), JobError> {
        let mut hashes = self.list_removed_objects(entries, tenant).await?.disputed_hashes;
        hashes.retain(|hash| self.is_granted_by_lost_entries(tenant, *hash));
        let trees = self.read_granted_objects(tenant, &hashes).await?.into_iter().filter(is_tree);
        let hashes = Vec::from_iter(trees.map(|tree| tree.hash));
        if !hashes.is_empty() {
            self.delete_uploads(tenant, hashes, false, None).await?;
        }
        Ok(())
    }

    async fn restore_disputed_uploads(
        &self,
        entries: &Range<u64>,
        tenant: TenantId,
    ) -> Result<(), JobError> {
        // It precedes the listing, so that a deletion by the tenant meanwhile stays final.
        let token = self.issue_epoch_token(tenant).await?;
        let uploader = Uploader { client_epoch: Some(token.0), ..tenant.into() };
        let RemovedObjects { mut locations, disputed_hashes: mut level } =
            self.list_removed_objects(entries, tenant).await?;
        // A repeated upload of a tree skips its entries, so those keep their earlier epochs.
        let (mut blobs, mut trees) = (Vec::new(), Vec::new());
        while !level.is_empty() {
            let (tree_locations, blob_locations): (Vec<_>, Vec<_>) = (level.drain(..))
                .filter_map(|hash| locations.remove(&hash))
                .partition(|location| location.handle.kind == Kind::Tree);
            blobs.extend(blob_locations);
            for tree in self.replication.fetch_trees(&tree_locations).await {
                let tree = tree.ok_or_else(|| create_restoration_error(StoreError::Unavailable))?;
                level.extend(tree.entries().iter().map(|entry| entry.handle.hash));
                trees.push(Object::from_tree(&tree));
            }
        }
        let uploads = stream::iter(blobs).map(|blob| self.upload_stored_blob(uploader, blob));
        let results = uploads.buffer_unordered(CONCURRENT_UPLOAD_COUNT).collect::<Vec<_>>().await;
        results
            .into_iter()
            .try_for_each(|result| result.map(drop).map_err(create_restoration_error))?;
        self.restore_trees(uploader, trees).await
    }

    /// Uploads each tree after its subtrees. One with an entry that is gone stays removed.
    async fn restore_trees(
        &self,
        uploader: Uploader,
        mut trees: Vec<Object>,
    ) -> Result<(), JobError> {
        loop {
            let tree_count = trees.len();
            let upload_tree = async |tree: Object| {
                let objects = vec![(tree.clone(), tree.handle().hash.get_prefix())];
                (tree, self.upload_objects(uploader, objects).await)
            };
            let uploads = stream::iter(std::mem::take(&mut trees)).map(upload_tree);
            for (tree, result) in
                uploads.buffer_unordered(CONCURRENT_UPLOAD_COUNT).collect::<Vec<_>>().await
            {
                match result {
                    Err(StoreError::UnknownEntry { .. }) => trees.push(tree),
                    result => result.map_err(create_restoration_error)?,
                }
            }
            if trees.len() == tree_count {
                for hash in trees.iter().map(|tree| tree.handle().hash) {
                    tracing::warn!(tenant = uploader.tenant.0, %hash, "cannot restore a tree that lacks an entry");
                }
                return Ok(());
            }
        }
    }
}

fn create_restoration_error(error: StoreError) -> JobError {
    create_unavailable_error(format!(
        "cannot restore a disputed upload: {error}; start or remove the nodes that are down"
    ))
}
