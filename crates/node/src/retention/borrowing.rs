//! A recipient's access to the objects of shared jobs.
//!
//! A read uses the owner's grant, so it ends with the share. A job *borrows* its inputs: the recipient
//! gets grants of its own, which that job keeps like any other. The log lists the borrowed objects, so
//! that no ref or share passes them on.

use super::guard::{MAX_ENTRY_HASH_COUNT, RemovalGuard};
use super::roots::{InputScope, NamedObject, ReachedObjects, find_description_hash};
use super::{DeletionStatus, Retention, create_unavailable_error};
use crate::billing::Payments;
use crate::logging::LogError;
use crate::storage::{ObjectStatus, SharedJob, SharedJobReader, SharedObjects};
use crate::types::{JobError, list_outputs, list_stored_objects};
use hashfold_control::{Command, Lookup, RetentionCommand};
use hashfold_model::{Graph, Hash, JobId, Set, TenantId};
use hashfold_replication::{Effort, Grant, GrantState, GrantedObject};
use std::sync::Arc;

impl Retention {
    /// Like `Storage::locate_current_objects`, also for the objects of the jobs shared with `tenant`.
    pub async fn locate_readable_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Vec<ObjectStatus> {
        let mut statuses = self.storage.locate_current_objects(tenant, hashes).await;
        let is_miss = |index: &usize| !matches!(statuses[*index], ObjectStatus::Readable(_));
        let mut indexes: Vec<usize> = (0..hashes.len()).filter(is_miss).collect();
        if indexes.is_empty() {
            return statuses;
        }
        let (mut jobs, mut result) = (self.storage.open_shared_jobs(tenant).await, Ok(()));
        let list_misses = |indexes: &[usize]| Vec::from_iter(indexes.iter().map(|i| hashes[*i]));
        while !indexes.is_empty()
            && let Some(job) = jobs.read_next_job(&[], &list_misses(&indexes)).await
        {
            let mut objects = job.objects.lock().await;
            if !indexes.iter().all(|index| objects.names_object(&hashes[*index])) {
                result = result.and(self.update_shared_objects(&job, &mut objects).await);
            }
            let (found_indexes, found_hashes): (Vec<usize>, Vec<Hash>) = indexes
                .extract_if(.., |index| objects.names_object(&hashes[*index]))
                .map(|index| (index, hashes[index]))
                .unzip();
            drop(objects);
            if !found_hashes.is_empty() {
                let found =
                    self.storage.locate_current_objects(job.get_owner(), &found_hashes).await;
                for (index, status) in found_indexes.into_iter().zip(found) {
                    match status {
                        ObjectStatus::Absent(_) => indexes.push(index),
                        status => statuses[index] = status,
                    }
                }
            }
        }
        if result.and(jobs.check_completeness()).log_error("search shared jobs").is_none() {
            indexes.into_iter().for_each(|index| statuses[index] = ObjectStatus::Unreachable);
        }
        statuses
    }

    /// Those of `hashes` that belong to `job`, and that its owner has.
    async fn select_shared_objects(
        &self,
        job: &SharedJob,
        hashes: &[Hash],
    ) -> Result<Set<Hash>, JobError> {
        let mut objects = job.objects.lock().await;
        if !hashes.iter().all(|hash| objects.hashes.contains(hash)) {
            self.update_shared_objects(job, &mut objects).await?;
        }
        Ok(hashes.iter().copied().filter(|hash| objects.hashes.contains(hash)).collect())
    }

    /// Extends `objects`, unless they are complete.
    async fn update_shared_objects(
        &self,
        job: &SharedJob,
        objects: &mut SharedObjects,
    ) -> Result<(), JobError> {
        let owner = job.get_owner();
        let job_count = self.control.get_retention_status(owner).job_count;
        if objects.job_count != Some(job_count) {
            let is_idle =
                self.control.list_unfinished_jobs().iter().all(|job| job.spec.tenant != owner);
            let result = self.extend_shared_objects(job, objects).await;
            let is_complete = result.is_ok() && is_idle && objects.unread_hashes.is_empty();
            objects.job_count = is_complete.then_some(job_count);
            self.storage.cache_shared_objects(job, objects);
            result?;
        }
        Ok(())
    }

    /// After an error, `objects` has whatever does not depend on the unreachable object.
    async fn extend_shared_objects(
        &self,
        job: &SharedJob,
        objects: &mut SharedObjects,
    ) -> Result<(), JobError> {
        let (owner, description) = (job.get_owner(), find_description_hash(&job.entry));
        let named = self.list_job_objects(&job.entry, InputScope::All).await?.into_iter();
        let mut hashes =
            Vec::from_iter(named.map(|(hash, _)| hash).filter(|hash| Some(*hash) != description));
        let keys = Vec::from_iter(job.steps.iter().copied());
        for publication in
            self.run_in_place(keys.len(), || self.control.read_local_publications(owner, &keys))?
        {
            if let Lookup::Found(outcome) = publication {
                hashes.extend(outcome.get_value().map(|value| value.hash));
            }
        }
        hashes.retain(|hash| !objects.hashes.contains(hash));
        let mut reached = ReachedObjects::new(owner);
        let result = reached.add_candidates(self, &hashes).await;
        objects
            .hashes
            .extend(reached.hashes.iter().filter(|hash| !reached.unread_hashes.contains(*hash)));
        objects.unread_hashes = reached.unread_hashes;
        result.map(drop)
    }

    /// Grants `tenant` the shared objects that `graph` names, and logs them and the shared results
    /// that it returns. Adds both to `borrowed`, which the caller must discard unless `job` starts.
    /// Returns whether `graph` has a shared step.
    ///
    /// An evaluation has its inputs from its parent, whose lost results it may be recomputing. So it
    /// waits for no shared job, and borrows no result again.
    pub(crate) async fn borrow_objects(
        &self,
        (tenant, job): (TenantId, JobId),
        graph: &Arc<Graph>,
        is_evaluation: bool,
        borrowed: &mut Vec<NamedObject>,
    ) -> Result<bool, JobError> {
        let mut shared_jobs = self.storage.open_shared_jobs(tenant).await;
        let check_reachability = |jobs: &SharedJobReader<'_>| match is_evaluation {
            true => Ok(()),
            false => jobs.check_reachability(),
        };
        check_reachability(&shared_jobs)?;
        if shared_jobs.is_empty() {
            return Ok(false);
        }
        let guard = RemovalGuard::new(self, tenant);
        let inputs = list_stored_objects(graph).filter(|_| !is_evaluation);
        let mut inputs: Set<Hash> = inputs.map(|(_, hash)| hash).collect();
        // An interrupted attempt may have granted a tree without its entries.
        for object in self.read_granted_objects(tenant, &Vec::from_iter(inputs.clone())).await? {
            if !self.is_only_borrowed(tenant, &object)? {
                inputs.remove(&object.hash);
            }
        }
        let hashes = self.storage.hash_description(graph.clone()).await.hashes;
        let mut outputs =
            Vec::from_iter(list_outputs(graph).iter().map(|step| hashes[*step as usize]));
        let mut has_shared_steps = false;
        while let Some(shared_job) =
            shared_jobs.read_next_job(&hashes, &Vec::from_iter(inputs.iter().copied())).await
        {
            check_reachability(&shared_jobs)?;
            self.run_in_place(hashes.len(), || {
                has_shared_steps =
                    has_shared_steps || hashes.iter().any(|hash| shared_job.steps.contains(hash));
                if is_evaluation { Ok(()) } else { shared_job.check_steps(&hashes) }
            })?;
            let (owner, owner_guard) =
                (shared_job.get_owner(), RemovalGuard::new(self, shared_job.get_owner()));
            let keys = Vec::from_iter(shared_job.extract_steps(&mut outputs));
            let records = self.replication.read_step_records(&keys, Effort::Thorough).await;
            let results = self.run_in_place(records.len(), || {
                // The result of a step that the tenant has paid for is its own.
                let mut payments = Payments::new(self, tenant);
                let unpaid = records.iter().flatten().filter(|record| !payments.is_paid(record));
                let evidence = unpaid.flat_map(|record| &record.evidence);
                let results = evidence.filter_map(|item| Some(item.outcome.get_value()?.hash));
                let is_borrowed = |hash| self.control.is_borrowed(tenant, hash) == Ok(true);
                Vec::from_iter(results.filter(|hash| !(is_evaluation && is_borrowed(*hash))))
            });
            let results = self.log_borrowings(guard, owner, &results).await?;
            borrowed.extend(results.into_iter().map(|hash| (hash, DeletionStatus::Result(job))));

            let roots =
                self.select_shared_objects(&shared_job, &Vec::from_iter(inputs.clone())).await?;
            inputs.retain(|hash| !roots.contains(hash));
            let missing = self.log_borrowings(guard, owner, &Vec::from_iter(roots.clone())).await?;
            borrowed.extend(missing.iter().map(|hash| (*hash, DeletionStatus::UsedByJob(job))));
            self.copy_grants(guard, owner_guard, &roots, &missing).await?;
        }
        check_reachability(&shared_jobs)?;
        // An input that was not found may be the result of an undecided step.
        if !inputs.is_empty() {
            shared_jobs.check_completeness()?;
        }
        Ok(has_shared_steps)
    }

    /// Logs and returns what `roots` reach among the objects of `owner`, and the guard's tenant lacks.
    async fn log_borrowings(
        &self,
        RemovalGuard { tenant, epoch }: RemovalGuard,
        owner: TenantId,
        roots: &[Hash],
    ) -> Result<Vec<Hash>, JobError> {
        let mut reached = ReachedObjects::new(owner);
        reached.add_candidates(self, roots).await?;
        let owned = self.read_granted_objects(tenant, &reached.hashes).await?;
        let owned: Set<Hash> = owned.iter().map(|object| object.hash).collect();
        reached.hashes.retain(|hash| !owned.contains(hash));
        for hashes in reached.hashes.chunks(MAX_ENTRY_HASH_COUNT) {
            let command = RetentionCommand::AddBorrowings { epoch, hashes: hashes.to_vec() };
            self.control.propose(Command::Retention(tenant, command)).await?;
        }
        Ok(reached.hashes)
    }

    /// Copies are collected only while every grant is revoked. So they are intact if the owner's
    /// grants have outlasted the write of the new ones.
    async fn copy_grants(
        &self,
        RemovalGuard { tenant, epoch }: RemovalGuard,
        owner_guard: RemovalGuard,
        roots: &Set<Hash>,
        hashes: &[Hash],
    ) -> Result<(), JobError> {
        if hashes.is_empty() {
            return Ok(());
        }
        let objects = self.read_granted_objects(owner_guard.tenant, hashes).await?;
        if objects.len() < hashes.len() {
            let granted: Set<Hash> = objects.iter().map(|object| object.hash).collect();
            let absent = hashes.iter().copied().filter(|hash| !granted.contains(hash));
            return Err(JobError::UnknownObjects(absent.collect()));
        }
        let (roots, entries) = objects.into_iter().partition(|object| roots.contains(&object.hash));
        for objects in [entries, roots] {
            let grant = Grant::for_root(tenant, epoch);
            self.replication
                .extend_grants(objects, &grant)
                .await
                .map_err(create_unavailable_error)?;
        }
        self.control.wait_for_read_barrier().await?;
        match self.check_removals(owner_guard, hashes).await?.announced_hashes.first() {
            Some(hash) => {
                Err(create_unavailable_error(format!("shared object {hash} is being removed")))
            }
            None => Ok(()),
        }
    }

    /// Whether `tenant` has `object` through a share, and has not uploaded its bytes.
    pub(super) fn is_only_borrowed(
        &self,
        tenant: TenantId,
        object: &GrantedObject,
    ) -> Result<bool, JobError> {
        Ok(object.state < GrantState::Input && self.control.is_borrowed(tenant, object.hash)?)
    }

    /// Fails if `tenant` has one of `hashes` only through a share.
    pub(super) async fn refuse_borrowed_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<(), JobError> {
        let mut borrowed = Vec::new();
        self.run_in_place(hashes.len(), || {
            hashes.iter().try_for_each(|hash| {
                self.control
                    .is_borrowed(tenant, *hash)
                    .map(|is_borrowed| borrowed.extend(is_borrowed.then_some(*hash)))
            })
        })?;
        let objects = self.read_granted_objects(tenant, &borrowed).await?;
        match objects.iter().find(|object| object.state < GrantState::Input) {
            Some(object) => Err(JobError::Refused(format!(
                "object {} comes from a job that another tenant has shared, so no ref, share or uploaded tree may retain it",
                object.hash
            ))),
            None => Ok(()),
        }
    }
}
