//! From a description to a started job: admission, authorization, pruning and the first plan.

use super::Jobs;
use super::attachments::Description;
use super::retention::RemovalGuard;
use super::types::JobSettings;
use super::{JobError, JobOptions};
use crate::coordinator::{RunDriver, RunGoal};
use bytes::Bytes;
use hashfold_control::{Attachment, Command, JobSpec, Lookup, MAX_INLINE_BYTES};
use hashfold_model::{Coverage, Graph, Hash, JobId, Kind, Location, Set, StepIndex, TenantId};
use hashfold_replication::LocateError;
use hashfold_scheduler::{Progress, RunContext, ValueId, mark_ancestors};
use std::sync::Arc;
use tokio::time::Instant;

/// A job of up to this size executes while its `Start` commits. A larger one would gain little.
const MAX_PROVISIONAL_STEP_COUNT: u64 = 64;

/// A job that is ready to send its first assignments.
pub(super) struct PreparedJob {
    pub driver: RunDriver,
    pub start_time: Instant,
}

/// The objects that the steps of `graph` name, other than its literals, with their indexes. Any
/// other entry of its table was never authorized, and must not be protected or granted.
pub(super) fn list_stored_objects(graph: &Graph) -> impl Iterator<Item = (u32, Hash)> {
    list_needed_objects(graph, &vec![true; graph.step_count()]).into_iter()
}

pub(crate) fn list_outputs(graph: &Graph) -> Vec<StepIndex> {
    graph.labels().iter().filter(|label| label.is_output).map(|label| label.step).collect()
}

impl Jobs {
    /// Returns once `Start` is committed. Repeating the call with the same `job` is one job.
    pub async fn submit_job(
        &self,
        tenant: TenantId,
        job: JobId,
        description: Bytes,
        options: JobOptions,
    ) -> Result<(), JobError> {
        if let Some(entry) = self.control.get_job(job)? {
            let is_same = match &entry.spec.description {
                Attachment::Inline(bytes) => *bytes == description,
                Attachment::Stored(handle) => handle.hash == Kind::Blob.hash_bytes(&description),
            };
            return (is_same && entry.spec.tenant == tenant)
                .then_some(())
                .ok_or(JobError::Conflict);
        }
        // A task of its own, so that a client that disconnects leaves nothing half done.
        let jobs = self.clone();
        let starting = async move { jobs.start_job(tenant, job, description, options).await };
        let result = self.tasks.spawn_with_result(starting).await;
        result.unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
    }

    async fn start_job(
        &self,
        tenant: TenantId,
        job: JobId,
        description: Bytes,
        options: JobOptions,
    ) -> Result<(), JobError> {
        let start_time = Instant::now();
        tracing::debug!(%job, "received the description");
        let graph = self.storage.decode_description(&description)?;
        tracing::debug!(%job, "decoded the description");
        let step_count = graph.labels().len().max(graph.step_count()) as u64;
        let _admission = self.admit_job(tenant, step_count)?;
        self.check_job_quota(tenant, job).await?;
        let guard = RemovalGuard::for_inputs(&self.retention, tenant);
        let options = JobOptions { removal_epoch: guard.epoch, ..options };
        let quota = self.control.get_tenant(tenant).and_then(|entry| entry.quotas.storage_bytes);
        let quota =
            quota.filter(|_| !options.is_evaluation && description.len() > MAX_INLINE_BYTES);
        let store_description = || {
            let (jobs, bytes) = (self.clone(), description.clone());
            let storing = self.tasks.spawn_with_result(async move {
                jobs.storage.store_attachment(tenant, bytes).await
            });
            async {
                storing
                    .await
                    .unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
            }
        };
        // Without a quota, storing overlaps with planning.
        let storing = quota.is_none().then(store_description);
        let preparing = self.prepare_job(
            graph.clone(),
            self.coordinator.create_context(tenant, job, &options),
            true,
        );
        let (driver, inputs) =
            tokio::join!(biased; preparing, self.list_checked_inputs(tenant, graph.clone()));
        let prepared = driver.and_then(|driver| Ok((PreparedJob { driver, start_time }, inputs?)));
        let attachment = match (storing, &prepared) {
            (Some(storing), _) => storing.await,
            (None, Err(error)) => return Err(error.clone()),
            (None, Ok(_)) => {
                let (limit_bytes, size_bytes) =
                    (quota.unwrap_or_default(), description.len() as u64);
                let storing = async { store_description().await };
                self.replication.run_within_quota(tenant, limit_bytes, size_bytes, storing).await?
            }
        };
        let starting = async {
            let (prepared, inputs) = prepared?;
            let options =
                JobSettings { options, step_count: graph.labels().len() as u64 }.encode().into();
            let spec = JobSpec {
                tenant,
                description: attachment?,
                options,
                submitted_at_ms: self.read_clock_ms(),
            };
            self.commit_start(job, spec, prepared, guard, inputs, &description).await
        };
        let result = starting.await;
        if result.is_err() && description.len() > MAX_INLINE_BYTES {
            let hash = self.tasks.run_blocking(move || Kind::Blob.hash_bytes(&description)).await;
            self.retention.discard_description(tenant, hash).await;
        }
        result
    }

    /// The stored objects that `graph` names. Those that only published outputs use are not
    /// located, but the job must keep them too, so it fails if the tenant has removed one.
    async fn list_checked_inputs(
        &self,
        tenant: TenantId,
        graph: Arc<Graph>,
    ) -> Result<Vec<Hash>, JobError> {
        let jobs = self.clone();
        let listing = self.tasks.spawn_with_result(async move {
            let list_hashes = || list_stored_objects(&graph).map(|(_, hash)| hash).collect();
            let hashes: Vec<Hash> = jobs.run_in_place(graph.step_count(), list_hashes);
            jobs.retention.check_tombstones(tenant, &hashes).await.map(|()| hashes)
        });
        listing.await.unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
    }

    async fn commit_start(
        &self,
        job: JobId,
        spec: JobSpec,
        mut prepared: PreparedJob,
        mut guard: RemovalGuard,
        mut hashes: Vec<Hash>,
        description: &Bytes,
    ) -> Result<(), JobError> {
        let description_hash = match spec.description {
            Attachment::Stored(handle) => Some(handle.hash),
            Attachment::Inline(_) => None,
        };
        hashes.extend(description_hash);
        let trees = prepared.driver.progress.list_located_trees();
        hashes.extend(self.retention.list_checked_entries(guard.tenant, &trees).await?);
        let graph = prepared.driver.progress.graph();
        if graph.labels().len().max(graph.step_count()) as u64 <= MAX_PROVISIONAL_STEP_COUNT {
            prepared.driver.send_assignments(true);
        }
        self.prepared.lock().insert(job, (spec.clone(), prepared));
        let coverage = hashes.is_empty().then_some(Coverage::Empty);
        let command = Command::Start { job, spec, coordinator: self.index, coverage };
        let result = loop {
            match self.retention.propose_root(&mut guard, &hashes, vec![command.clone()]).await {
                // An earlier job or attempt had the same description, and has just given it up.
                Err(JobError::UnknownObjects(removed))
                    if removed == description_hash.as_slice() =>
                {
                    if let Err(error) =
                        self.storage.store_attachment(guard.tenant, description.clone()).await
                    {
                        break Err(error);
                    }
                }
                result => break result.and_then(|applied| Ok(applied.map(drop)?)),
            }
        };
        let entry = self.control.get_job(job).ok().flatten();
        if entry.is_none_or(|entry| entry.coordinator != self.index || entry.end.is_some()) {
            self.prepared.lock().remove(&job);
        }
        result
    }

    /// Prunes and plans a job. A successor skips `authorizes`: the job was authorized before
    /// `Start`, and objects that it cannot locate now are restored later.
    pub(super) async fn prepare_job(
        &self,
        graph: Arc<Graph>,
        context: RunContext,
        authorizes: bool,
    ) -> Result<RunDriver, JobError> {
        let RunContext { job, tenant, .. } = context;
        let Description { hashes, .. } = self.storage.hash_description(graph.clone()).await;
        tracing::debug!(%job, "hashed the steps");
        let outputs = list_outputs(&graph);
        let keys: Vec<Hash> = outputs.iter().map(|step| hashes[*step as usize]).collect();
        let publications = self.fault_log.read_trusted_publications(tenant, &keys)?;

        // A step that only published outputs use was authorized and recorded by an earlier job.
        let mut is_needed = vec![context.executes_twice; graph.step_count()];
        let mut is_covered = vec![false; graph.step_count()];
        for (step, publication) in outputs.iter().zip(&publications) {
            match publication {
                Lookup::Found(outcome) if outcome.get_value().is_some() => {
                    is_covered[*step as usize] = true
                }
                _ => is_needed[*step as usize] = true,
            }
        }
        mark_ancestors(&graph, &mut is_covered);
        is_needed.iter_mut().zip(&is_covered).for_each(|(needed, covered)| *needed |= !covered);
        mark_ancestors(&graph, &mut is_needed);

        let lookups = match authorizes {
            true => self.coordinator.start_staged_lookups(&context, &graph, &hashes, &is_needed),
            false => {
                self.coordinator.start_lookups(&context, &hashes, |step| is_needed[step as usize])
            }
        };
        let (jobs, located_graph) = (self.clone(), graph.clone());
        let locating = self.tasks.spawn_with_result(async move {
            let indexes = list_needed_objects(&located_graph, &is_needed);
            let hashes: Vec<Hash> = indexes.iter().map(|(_, hash)| *hash).collect();
            let locations = match authorizes {
                true => jobs.storage.locate_or_restore_objects(tenant, &hashes).await,
                false => jobs.locate_in_parts(None, &hashes).await,
            };
            (indexes, locations)
        });
        let mut progress =
            self.coordinator.create_progress(graph, hashes, outputs.clone(), context);
        for (step, publication) in outputs.into_iter().zip(publications) {
            if let Lookup::Found(outcome) = publication {
                progress.apply_publication(step, outcome);
            }
        }
        (0..)
            .zip(is_covered)
            .filter(|(_, is_covered)| *is_covered)
            .for_each(|(step, _)| progress.apply_known_origin(step));
        tracing::debug!(%job, "created progress");
        self.coordinator.apply_lookups(&mut progress, lookups).await;
        tracing::debug!(%job, "looked up the steps");
        let (objects, locations) = locating.await.unwrap_or_default();
        let result = apply_locations(&mut progress, objects.into_iter().zip(locations));
        if authorizes {
            result?;
        }
        self.coordinator.resolve_stored_selections(&mut progress).await;
        tracing::debug!(%job, "located the inputs");
        let mut driver = RunDriver::new(&self.coordinator, progress, RunGoal::Return);
        driver.update_plan();
        tracing::debug!(%job, "planned the steps");
        Ok(driver)
    }
}

pub(crate) fn list_needed_objects(graph: &Graph, is_needed: &[bool]) -> Vec<(u32, Hash)> {
    let mut is_object_needed = vec![false; graph.objects().len()];
    for step in (0..).zip(is_needed).filter(|(_, is_needed)| **is_needed).map(|(step, _)| step) {
        for edge in graph.get_edges(step) {
            if let Some(ValueId::Object(index)) = ValueId::from_edge(*edge) {
                is_object_needed[index as usize] = true;
            }
        }
    }
    let literals: Set<Hash> = graph.literals().iter().map(|b| Kind::Blob.hash_bytes(b)).collect();
    let objects = (0..).zip(graph.objects().iter().copied());
    objects
        .filter(|(index, hash)| is_object_needed[*index as usize] && !literals.contains(hash))
        .collect()
}

type LocatedObject = ((u32, Hash), Result<Location, LocateError>);

fn apply_locations(
    progress: &mut Progress,
    locations: impl Iterator<Item = LocatedObject>,
) -> Result<(), JobError> {
    let (mut unknown, mut unavailable) = (Vec::new(), None);
    for ((index, hash), result) in locations {
        match result {
            Ok(location) => progress.set_object(index, location),
            Err(LocateError::NotFound) => unknown.push(hash),
            Err(LocateError::Unavailable) => unavailable = Some(hash),
        }
    }
    match unavailable {
        _ if !unknown.is_empty() => Err(JobError::UnknownObjects(unknown)),
        Some(hash) => {
            Err(JobError::Unavailable(format!("the record of object {hash} is unreachable")))
        }
        None => Ok(()),
    }
}
