//! Adds, reads and removes the versions of refs. Each version is a root.

use super::decision::Purpose;
use super::guard::{MAX_ATTEMPT_COUNT, RemovalGuard};
use super::roots::{NamedObject, ReachedObjects};
use super::{DeletionStatus, Retention, create_unavailable_error};
use crate::logging::LogError;
use crate::storage::{ObjectStatus, check_input_statuses};
use crate::types::JobError;
use hashfold_control::{Command, ControlError, RefCommand, RefVersion, Rejection, Root};
use hashfold_model::{Handle, Hash, Set, TenantId};
use std::ops::RangeInclusive;

/// A request for the next version of a ref.
#[derive(Clone, Debug)]
pub struct RefUpdate {
    pub name: String,
    pub hash: Hash,
    /// The number that the newest version must have, or 0 if there must be none.
    pub if_version: Option<u64>,
    /// Requests with the same ID add one version.
    pub request_id: u128,
}

impl Retention {
    /// Adds a version, which keeps everything that its object reaches.
    pub async fn set_ref(
        &self,
        tenant: TenantId,
        update: RefUpdate,
    ) -> Result<RefVersion, JobError> {
        let RefUpdate { name, hash, if_version, request_id } = update;
        self.control.wait_for_read_barrier().await?;
        let mut confirmed_closure = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            // Before the request's row: if another attempt commits in between, this one is stale.
            let current = self.control.get_refs(tenant).get_ref(&name);
            if let Some(version) = self.control.read_ref_request(tenant, request_id)? {
                let is_same = version.name == name && version.object.hash == hash;
                let message = "request_id was already used for another name or hash";
                return is_same.then_some(version).ok_or(JobError::Refused(message.into()));
            }
            let newest_number = current.get_newest_number();
            if let Some(expected) = if_version.filter(|expected| *expected != newest_number) {
                return Err(JobError::Refused(format!(
                    "the newest version of ref {name} is {newest_number}, expected {expected}"
                )));
            }
            let Some((guard, object, hashes)) = &confirmed_closure else {
                let guard = RemovalGuard::new(self, tenant);
                let (object, hashes) = self.confirm_closure(tenant, hash).await?;
                self.refuse_borrowed_objects(tenant, &hashes).await?;
                confirmed_closure = Some((guard, object, hashes));
                continue;
            };
            // A lookup by date relies on the order, whatever the nodes' clocks say.
            self.synchronize_clock().await;
            let mut created_at_ms = self.read_clock_ms();
            if let Some(ordinal) = current.ordinals.get(&newest_number) {
                let previous = self.control.read_ref_root(tenant, *ordinal)?;
                created_at_ms = created_at_ms.max(previous.created_at_ms);
            }
            let (name, number) = (name.clone(), current.last_number + 1);
            let version = RefVersion { name, number, object: *object, created_at_ms };
            let command =
                RefCommand::AddVersion { version: version.clone(), newest_number, request_id };
            let commands = vec![Command::Ref(tenant, command)];
            match self.propose_root(*guard, hashes, None, commands, |_, _| {}).await? {
                Err(ControlError::Rejected(Rejection::StaleRef)) => {}
                result => return Ok(result.map(|_| version)?),
            }
        }
        Err(create_unavailable_error(format!(
            "other updates of ref {name} overtook the request {MAX_ATTEMPT_COUNT} times"
        )))
    }

    /// The tenant's object `hash`, with everything that it reaches. All their records are durable.
    pub(crate) async fn confirm_closure(
        &self,
        tenant: TenantId,
        hash: Hash,
    ) -> Result<(Handle, Vec<Hash>), JobError> {
        let object = match self.storage.locate_current_objects(tenant, &[hash]).await.remove(0) {
            ObjectStatus::Readable(location) => location.handle,
            ObjectStatus::Absent(_) | ObjectStatus::Lost => {
                return Err(JobError::UnknownObjects(vec![hash]));
            }
            ObjectStatus::Unreachable => {
                return Err(create_unavailable_error(format!("object {hash} is unreachable")));
            }
        };
        let mut reached = ReachedObjects::new(tenant);
        reached.add_hashes(self, &[hash]).await?;
        while let Some(result) = reached.restore_lost_objects(self).await {
            result?;
        }
        if let Some(tree) = reached.unread_hashes.iter().next() {
            return Err(JobError::UnknownObjects(vec![*tree]));
        }
        let statuses = self.replication.confirm_object_records(tenant, &reached.hashes).await;
        check_input_statuses(reached.hashes.iter().copied().zip(statuses))?;
        Ok((object, reached.hashes))
    }

    /// Removes the versions with `numbers`, and then what only they kept, apart from uploads. Returns
    /// the versions that this call found.
    pub async fn delete_ref_versions(
        &self,
        tenant: TenantId,
        name: &str,
        numbers: RangeInclusive<u64>,
    ) -> Result<Vec<RefVersion>, JobError> {
        let mut versions = self.list_ref_versions(tenant, name).await?;
        versions.retain(|version| numbers.contains(&version.number));
        let (Some(newest), Some(oldest)) = (versions.first(), versions.last()) else {
            return Ok(versions);
        };
        // The command may be applied again after later versions were added.
        let (name, numbers) = (name.to_owned(), oldest.number..=newest.number);
        let command = Command::Ref(tenant, RefCommand::RemoveVersions { name, numbers });
        let create_object = |version: &RefVersion| (version.object.hash, DeletionStatus::Deleted);
        let (retention, objects) = (self.clone(), versions.iter().map(create_object).collect());
        self.run_detached(async move {
            retention.control.propose(command).await?;
            // The sweep removes what this leaves.
            retention
                .remove_unneeded_objects(tenant, objects)
                .await
                .log_error("remove a ref's objects");
            Ok(versions)
        })
        .await
    }

    /// Removes what `objects` reach, apart from uploads and what a root needs.
    pub(crate) async fn remove_unneeded_objects(
        &self,
        tenant: TenantId,
        objects: Vec<NamedObject>,
    ) -> Result<(), JobError> {
        let (candidates, outputs) = self.list_release_candidates(tenant, objects).await?;
        let purpose = Purpose::Release { jobs: Set::default(), outputs };
        self.remove_objects(tenant, &purpose, &candidates).await.map(drop)
    }

    /// The retained versions, newest first.
    pub async fn list_ref_versions(
        &self,
        tenant: TenantId,
        name: &str,
    ) -> Result<Vec<RefVersion>, JobError> {
        self.control.wait_for_read_barrier().await?;
        let current = self.control.get_refs(tenant).get_ref(name);
        self.read_ref_roots(tenant, current.ordinals.values().rev().copied().collect())
    }

    /// The newest version of each ref, by name.
    pub async fn list_refs(&self, tenant: TenantId) -> Result<Vec<RefVersion>, JobError> {
        self.control.wait_for_read_barrier().await?;
        let refs = self.control.get_refs(tenant);
        let ordinals = refs.names.values().filter_map(|entry| entry.ordinals.values().next_back());
        self.read_ref_roots(tenant, ordinals.copied().collect())
    }

    /// The newest retained version among `numbers` that was created before `before_ms`. The caller
    /// must have passed a read barrier.
    pub fn find_ref_version(
        &self,
        tenant: TenantId,
        name: &str,
        numbers: RangeInclusive<u64>,
        before_ms: u64,
    ) -> Result<Option<RefVersion>, JobError> {
        let current = self.control.get_refs(tenant).get_ref(name);
        for (_, ordinal) in current.ordinals.range(numbers).rev() {
            let version = self.control.read_ref_root(tenant, *ordinal)?;
            if version.created_at_ms < before_ms {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    fn read_ref_roots(
        &self,
        tenant: TenantId,
        ordinals: Vec<u64>,
    ) -> Result<Vec<RefVersion>, JobError> {
        let read_root = |ordinal: &u64| Ok(self.control.read_ref_root(tenant, *ordinal)?);
        self.run_in_place(ordinals.len(), || ordinals.iter().map(read_root).collect())
    }

    /// The object of the root's version, unless the root is no ref or the version was removed.
    pub(super) fn read_retained_ref(
        &self,
        tenant: TenantId,
        root: Root,
    ) -> Result<Option<NamedObject>, JobError> {
        let Root::Ref(ordinal) = root else { return Ok(None) };
        let RefVersion { name, number, object, .. } =
            self.control.read_ref_root(tenant, ordinal)?;
        let is_retained =
            self.control.get_refs(tenant).get_ref(&name).ordinals.contains_key(&number);
        Ok(is_retained.then_some((object.hash, DeletionStatus::NamedByRef(ordinal))))
    }
}
