//! Logs which entries of a job's trees are uploads, before their records can be lost.
//!
//! A record that is rebuilt from a tree does not show whether its object was an upload. Below a
//! *classified* tree every uploaded blob is logged, so a release may remove the other entries. An
//! uploaded tree needs no such entry, since it is a root.

use super::Retention;
use super::guard::{MAX_ENTRY_HASH_COUNT, RemovalGuard};
use super::roots::ReachedObjects;
use super::uploads::is_tree;
use crate::types::JobError;
use hashfold_control::{Command, RetentionCommand};
use hashfold_model::{Hash, Set, TenantId};
use hashfold_replication::GrantedObject;
use std::collections::BTreeMap;

impl Retention {
    pub(super) fn may_be_upload(&self, object: &GrantedObject) -> bool {
        object.may_be_upload(self.storage.may_have_lost_record(&object.hash))
    }

    /// Classifies `trees`, unless the record of an object that they reach is absent or incomplete.
    ///
    /// Each entry that is no upload has a job's grant. An uploader writes its grant and then reads that
    /// one, so either it logs the upload, or this call sees it.
    pub(super) async fn classify_trees(
        &self,
        tenant: TenantId,
        mut trees: Vec<Hash>,
    ) -> Result<(), JobError> {
        trees
            .retain(|tree| !matches!(self.control.read_classification(tenant, *tree), Ok(Some(_))));
        if trees.is_empty() || self.control.get_retention_status(tenant).needs_migration {
            return Ok(());
        }
        let (guard, mut reached) = (RemovalGuard::new(self, tenant), ReachedObjects::new(tenant));
        reached.add_hashes(self, &trees).await?;
        if !reached.unread_hashes.is_empty() {
            return Ok(());
        }
        let mut uploads = Vec::new();
        for result in self.replication.read_grants(tenant, &reached.hashes, true).await {
            let Some(object) = result.ok().filter(|object| object.is_complete) else {
                return Ok(());
            };
            uploads
                .extend((!is_tree(&object) && self.may_be_upload(&object)).then_some(object.hash));
        }
        self.commit_uploads(guard, uploads).await?;
        for trees in trees.chunks(MAX_ENTRY_HASH_COUNT) {
            let command =
                RetentionCommand::ClassifyTrees { epoch: guard.epoch, trees: trees.to_vec() };
            self.control.propose(Command::Retention(tenant, command)).await?;
        }
        Ok(())
    }

    /// The objects below the classified trees among `hashes` that are uploads only if the log says so.
    pub(super) async fn list_classified_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Set<Hash>, JobError> {
        let mut trees_by_epoch = BTreeMap::<u64, Vec<Hash>>::new();
        for hash in hashes {
            if let Some(epoch) = self.control.read_classification(tenant, *hash)? {
                trees_by_epoch.entry(epoch).or_default().push(*hash);
            }
        }
        let mut classified_hashes = Set::default();
        for (epoch, trees) in trees_by_epoch {
            let mut reached = ReachedObjects::new(tenant);
            reached.add_hashes(self, &trees).await?;
            for hash in reached.hashes {
                // A later removal has revoked the grant that makes an uploader log the object.
                if self.control.read_tombstone(tenant, hash)? <= epoch {
                    classified_hashes.insert(hash);
                }
            }
        }
        Ok(classified_hashes)
    }
}
