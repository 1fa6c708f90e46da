//! Deletes uploads and releases jobs. Both are removals, which take effect in one log entry.
//!
//! A removal whose node fails before that entry has no effect, and nothing completes it later.

use super::decision::Purpose;
use super::guard::{MAX_ATTEMPT_COUNT, create_contention_error, is_stale_epoch};
use super::roots::{
    InputScope, MAX_GROUP_ROOT_COUNT, NamedObject, ReachedObjects, find_description_hash,
};
use super::search::{RootSearch, Verdict};
use super::{DeletionStatus, Retention, create_unavailable_error};
use crate::logging::LogError;
use crate::types::JobError;
use hashfold_control::{Command, EndState, JobEntry, RetentionCommand, RootSet};
use hashfold_model::{Hash, JobId, Kind, Map, Set, TenantId};
use hashfold_replication::GrantState;
use std::time::Duration;

/// Fits one log entry. More objects take several removals, trees first.
pub(super) const MAX_REMOVAL_OBJECT_COUNT: usize = 400_000;
/// What a removal adds to the control log and its table, in all and for each object.
const REMOVAL_LOG_BYTES: u64 = 512;
const TOMBSTONE_LOG_BYTES: u64 = 160;
/// How long a refusal waits for the removal of its description, which then continues alone.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);

impl Retention {
    /// Runs `work` in a task of its own, so that a client that disconnects leaves no removal open.
    pub(super) async fn run_detached<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, JobError>> + Send + 'static,
    ) -> Result<T, JobError> {
        let result = self.tasks.spawn_with_result(work).await;
        result.unwrap_or_else(|| Err(create_unavailable_error("the node is stopping")))
    }

    /// The `max_epoch` for a deletion that starts now.
    pub async fn read_removal_epoch(&self, tenant: TenantId) -> Result<u64, JobError> {
        self.control.wait_for_read_barrier().await?;
        Ok(self.get_closed_epoch(tenant))
    }

    /// Deletes those of `hashes` that no root needs, and with `is_recursive` what they reach. Returns
    /// the status of each distinct hash, and then of those entries.
    ///
    /// A client that repeats the request passes one `max_epoch` each time, so that an attempt that
    /// is delayed beyond the confirmed one cannot delete a later upload.
    pub async fn delete_uploads(
        &self,
        tenant: TenantId,
        hashes: Vec<Hash>,
        is_recursive: bool,
        max_epoch: Option<u64>,
    ) -> Result<Vec<(Hash, DeletionStatus)>, JobError> {
        let retention = self.clone();
        self.run_detached(async move {
            // The resolution of a token has entered the generation already.
            let max_epoch = match max_epoch {
                Some(epoch) => retention.read_removal_epoch(tenant).await.map(|_| epoch)?,
                None => retention.read_upload_epoch(tenant).await?,
            };
            let purpose = Purpose::Deletion { max_epoch, is_recursive };
            let (mut reached, mut trees) = (ReachedObjects::new(tenant), Set::default());
            if is_recursive {
                let objects = reached.add_candidates(&retention, &hashes).await?.into_iter();
                let handles = objects.map(|object| object.get_location().handle);
                trees.extend(
                    handles.filter(|handle| handle.kind == Kind::Tree).map(|tree| tree.hash),
                );
            } else {
                hashes
                    .iter()
                    .for_each(|hash| _ = reached.insert_object((*hash, DeletionStatus::Deleted)));
            }
            let mut candidates = reached.hashes.clone();
            candidates.sort_by_key(|hash| !trees.contains(hash));
            let statuses = retention.remove_objects(tenant, &purpose, &candidates).await?.statuses;
            // An upload that follows this reply must have a later epoch, whatever the statuses are.
            if retention.get_closed_epoch(tenant) <= max_epoch {
                retention.control.check_log_space(REMOVAL_LOG_BYTES, false)?;
                let mut search = RootSearch::new(&retention, tenant, &purpose);
                retention.commit_removal(tenant, &mut search, &[], Vec::new()).await?;
            }
            Ok(reached.hashes.into_iter().map(|hash| (hash, statuses[&hash])).collect())
        })
        .await
    }

    /// Gives up a finished job's results and inputs, with those of the evaluations
    /// of its steps. Returns the size of the objects that this removed. Repeating the call is safe.
    pub async fn release_job(&self, tenant: TenantId, job: JobId) -> Result<u64, JobError> {
        self.control.wait_for_read_barrier().await?;
        if self.storage.find_job(tenant, job).await?.end.is_none() {
            return Err(JobError::Unfinished(job));
        }
        let retention = self.clone();
        self.run_detached(async move {
            let result = retention.release_jobs(tenant, &[job]).await;
            // An expiry is repeated until it succeeds, also if the client gives up.
            if result.is_err() && retention.control.is_job_released(tenant, job)? {
                let (roots, pins, expiries) = (RootSet::default(), Vec::new(), vec![(job, 0)]);
                let command = RetentionCommand::IndexRoots { roots, pins, expiries };
                retention
                    .control
                    .propose(Command::Retention(tenant, command))
                    .await
                    .log_error("schedule the expiry of a job");
            }
            result
        })
        .await
    }

    /// A job whose objects cannot be listed or judged is released too, but the call then fails.
    pub(super) async fn release_jobs(
        &self,
        tenant: TenantId,
        jobs: &[JobId],
    ) -> Result<u64, JobError> {
        let jobs = &self.defer_shared_jobs(tenant, jobs).await?;
        if jobs.is_empty() {
            return Ok(0);
        }
        self.enter_generation(tenant).await?;
        // An unindexed root only makes the search longer.
        self.index_roots(tenant).await.log_error("index the roots");
        let (mut removed_bytes, mut result) = (0, Ok(()));
        let (mut groups, mut needs_sweep) = (Vec::new(), false);
        for jobs in jobs.chunks(MAX_GROUP_ROOT_COUNT).rev() {
            let mut entries = Vec::new();
            for job in jobs {
                entries.push(self.storage.find_job(tenant, *job).await?);
            }
            groups.push(entries);
        }
        while let Some(mut entries) = groups.pop() {
            result = self.add_descendants(tenant, &mut entries).await.and(result);
            let mut objects = Vec::new();
            for entry in &entries {
                needs_sweep = needs_sweep || self.may_have_abandoned_outputs(entry).await;
                match self.list_released_objects(entry).await {
                    Ok(listed) => objects.extend(listed),
                    Err(error) => result = Err(error),
                }
            }
            let (mut candidates, outputs) =
                self.list_release_candidates(tenant, objects).await.unwrap_or_else(|error| {
                    result = Err(error);
                    Default::default()
                });
            // They go last, since a repeated release lists the rest from them.
            let descriptions: Set<Hash> =
                entries.iter().filter_map(find_description_hash).collect();
            candidates.sort_by_key(|hash| descriptions.contains(hash));
            let purpose =
                Purpose::Release { jobs: entries.iter().map(|entry| entry.id).collect(), outputs };
            let epoch = self.get_closed_epoch(tenant);
            let verdict = match self.remove_objects(tenant, &purpose, &candidates).await {
                Err(error @ JobError::Unavailable(_)) if !candidates.is_empty() => {
                    result = Err(error);
                    candidates.clear();
                    self.remove_objects(tenant, &purpose, &[]).await?
                }
                verdict => verdict?,
            };
            removed_bytes += verdict.removable_bytes;
            // Two concurrent releases may each have kept an object for the other's job.
            let is_gone =
                |status| matches!(status, DeletionStatus::Deleted | DeletionStatus::NotFound);
            candidates.retain(|hash| !is_gone(verdict.statuses[hash]));
            if !candidates.is_empty() && self.get_closed_epoch(tenant) > epoch + 1 {
                removed_bytes +=
                    self.remove_objects(tenant, &purpose, &candidates).await?.removable_bytes;
            }
            // A concurrent release may have passed evaluations to these jobs.
            let released_count = entries.len();
            result = self.add_descendants(tenant, &mut entries).await.and(result);
            groups.extend(Some(entries.split_off(released_count)).filter(|late| !late.is_empty()));
        }
        if needs_sweep && result.is_ok() {
            let sweeping = self.sweep_tenant(tenant);
            removed_bytes += sweeping.await.log_error("remove abandoned outputs").unwrap_or(0);
        }
        result.map(|()| removed_bytes).map_err(|error| {
            create_unavailable_error(format!(
                "the job is released, but its objects are not removed yet: {error}"
            ))
        })
    }

    /// What the job needs, the files that were sent with it, and the outputs that it may have stored
    /// without returning them.
    async fn list_released_objects(&self, entry: &JobEntry) -> Result<Vec<NamedObject>, JobError> {
        let description_hashes = Vec::from_iter(find_description_hash(entry));
        if let Err(JobError::UnknownObjects(_)) =
            self.check_tombstones(entry.spec.tenant, &description_hashes).await
        {
            return Ok(Vec::new());
        }
        let mut objects = self.list_job_objects(entry, InputScope::All).await?;
        // A client also sends a file that has the bytes of a literal.
        let memory = self.reserve_job_read(entry).await;
        match self.storage.load_any_job_graph(entry).await {
            Err(JobError::Lost(_)) => {}
            graph => objects.extend(
                graph?.objects().iter().map(|hash| (*hash, DeletionStatus::UsedByJob(entry.id))),
            ),
        }
        drop(memory);
        // A job that started again after a new suspect may have succeeded with other outputs.
        if self.get_faults().count() > 0
            || entry.end.as_ref().is_some_and(|end| end.state != EndState::Succeeded)
        {
            let outputs =
                self.list_known_outputs(entry).await.log_error("list the outputs of a job");
            let outputs = outputs.into_iter().flatten();
            objects.extend(outputs.map(|hash| (hash, DeletionStatus::Result(entry.id))));
        }
        Ok(objects)
    }

    /// What `objects` reach, trees first and without uploads, and what the results among them reach.
    pub(super) async fn list_release_candidates(
        &self,
        tenant: TenantId,
        objects: Vec<NamedObject>,
    ) -> Result<(Vec<Hash>, Set<Hash>), JobError> {
        let (mut results, mut inputs) = (Vec::new(), Vec::new());
        for (hash, reason) in objects {
            match reason {
                DeletionStatus::Result(_) => results.push(hash),
                _ => inputs.push(hash),
            }
        }
        let mut reached = ReachedObjects::new(tenant);
        let mut objects = reached.add_candidates(self, &results).await?;
        let outputs = reached.hashes.iter().copied().collect();
        objects.extend(reached.add_candidates(self, &inputs).await?);
        let (mut uploads, mut trees) = (Set::default(), Set::default());
        for object in objects {
            if object.state == GrantState::Uploaded {
                uploads.insert(object.hash);
            } else if object.get_location().handle.kind == Kind::Tree {
                trees.insert(object.hash);
            }
        }
        reached.hashes.retain(|hash| !uploads.contains(hash));
        reached.hashes.sort_by_key(|hash| !trees.contains(hash));
        Ok((reached.hashes, outputs))
    }

    /// Removes the description of a submission that was refused, unless a job has the same one. If
    /// that fails, the sweep removes it.
    pub(crate) async fn discard_description(&self, tenant: TenantId, hash: Hash) {
        let (node, (jobs, outputs)) = (self.clone(), Default::default());
        let purpose = Purpose::Release { jobs, outputs };
        let removal = async move { node.remove_objects(tenant, &purpose, &[hash]).await };
        tokio::time::timeout(DISCARD_TIMEOUT, self.run_detached(removal)).await.ok();
    }

    pub(super) async fn remove_objects(
        &self,
        tenant: TenantId,
        purpose: &Purpose,
        candidates: &[Hash],
    ) -> Result<Verdict, JobError> {
        self.migrate_trees(tenant).await?;
        if !matches!(purpose, Purpose::Release { .. }) {
            self.index_roots(tenant).await.log_error("index the roots");
        }
        let mut jobs = Vec::new();
        if let Purpose::Release { jobs: released_jobs, .. } = purpose {
            for job in released_jobs {
                jobs.extend((!self.control.is_job_released(tenant, *job)?).then_some(*job));
            }
        }
        let (mut search, mut total) = (RootSearch::new(self, tenant, purpose), Verdict::default());
        if matches!(purpose, Purpose::Release { .. })
            && candidates.iter().any(|hash| self.storage.may_have_lost_record(hash))
        {
            search.classified_hashes = self.list_classified_objects(tenant, candidates).await?;
        }
        let named_hashes: Set<Hash> = match purpose {
            Purpose::Deletion { is_recursive: false, .. } => candidates.iter().copied().collect(),
            _ => Set::default(),
        };
        let no_candidates = candidates.is_empty().then_some(candidates);
        for candidates in candidates.chunks(MAX_REMOVAL_OBJECT_COUNT).chain(no_candidates) {
            let mut verdict = search.judge_candidates(candidates).await?;
            if self.skip_lost_epochs(tenant, &mut search, &verdict.future_epochs).await? {
                verdict = search.judge_candidates(candidates).await?;
            }
            let Verdict { statuses, removable_hashes, removable_bytes, .. } = verdict;
            total.statuses.extend(statuses);
            if removable_hashes.is_empty() && jobs.is_empty() {
                continue;
            }
            // Tombstones are permanent, and an unknown hash gets one too.
            let log_bytes = REMOVAL_LOG_BYTES + TOMBSTONE_LOG_BYTES * removable_hashes.len() as u64;
            let frees_space = removable_bytes > log_bytes || !jobs.is_empty();
            self.control.check_log_space(log_bytes, frees_space)?;
            if let Purpose::Deletion { is_recursive: false, .. } = purpose {
                self.upload_entries(tenant, &removable_hashes, &named_hashes).await?;
            }
            let jobs = std::mem::take(&mut jobs);
            let verdict = self.commit_removal(tenant, &mut search, &removable_hashes, jobs).await?;
            total.statuses.extend(verdict.statuses);
            total.removable_bytes += verdict.removable_bytes;
        }
        Ok(total)
    }

    /// Records can outlive the log entries of their epochs, if a disk was restored from an old copy.
    /// This moves the tenant past those of `epochs`, so that a tombstone can revoke their grants, and
    /// a later upload differs from them. Returns whether there were any.
    async fn skip_lost_epochs(
        &self,
        tenant: TenantId,
        search: &mut RootSearch<'_>,
        epochs: &[(Hash, u64)],
    ) -> Result<bool, JobError> {
        if epochs.is_empty() {
            return Ok(false);
        }
        self.control.wait_for_read_barrier().await?;
        let current_epoch = self.control.get_retention_status(tenant).epoch;
        let lost_epochs = epochs.iter().copied().filter(|(_, epoch)| *epoch > current_epoch);
        let Some(last_epoch) = lost_epochs.clone().map(|(_, epoch)| epoch).max() else {
            return Ok(false);
        };
        search.lost_epochs.extend(lost_epochs);
        while self.get_closed_epoch(tenant) <= last_epoch {
            self.commit_removal(tenant, search, &[], Vec::new()).await?;
        }
        Ok(true)
    }

    /// Announces the removal, judges `candidates` again by the roots that precede it, and ends it.
    async fn commit_removal(
        &self,
        tenant: TenantId,
        search: &mut RootSearch<'_>,
        candidates: &[Hash],
        jobs: Vec<JobId>,
    ) -> Result<Verdict, JobError> {
        let propose = |command| self.control.propose(Command::Retention(tenant, command));
        for _ in 0..MAX_ATTEMPT_COUNT {
            let last_epoch = self.control.get_retention_status(tenant).epoch;
            self.wait_for_removal(tenant, last_epoch).await?;
            // A release that has ended since the first judgement may have kept objects for `jobs`. The
            // descriptions list those, so they stay until the second pass, which may be interrupted.
            let mut kept_descriptions = Map::default();
            for job in jobs.iter().filter(|_| last_epoch > search.initial_epoch) {
                let hash = self.control.get_job(*job)?.as_ref().and_then(find_description_hash);
                kept_descriptions.extend(hash.map(|hash| (hash, DeletionStatus::UsedByJob(*job))));
            }
            let mut candidates = candidates.to_vec();
            candidates.retain(|hash| !kept_descriptions.contains_key(hash));
            // The low half names the node, so that waiters notice its failure.
            let id = self.create_serial() << 32 | u64::from(self.index);
            match propose(RetentionCommand::BeginRemoval {
                id,
                last_epoch,
                hashes: candidates.clone(),
            })
            .await
            {
                Err(error) if is_stale_epoch(&error) => continue,
                result => result?,
            };
            let judging = async {
                self.check_unshared(tenant, &jobs)?;
                search.judge_candidates(&candidates).await
            };
            let mut verdict = match judging.await {
                Ok(verdict) => verdict,
                Err(error) => return self.abort_removal(tenant, id).await.and(Err(error)),
            };
            verdict.statuses.extend(kept_descriptions);
            let (hashes, jobs) = (verdict.removable_hashes.clone(), jobs.clone());
            match propose(RetentionCommand::EndRemoval { id, hashes, jobs }).await {
                Err(error) if is_stale_epoch(&error) => {}
                result => return Ok(result.map(|_| verdict)?),
            }
        }
        Err(create_contention_error())
    }
}
