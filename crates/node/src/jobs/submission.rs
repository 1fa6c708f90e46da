//! From a description to a started job: admission, storing the description, and `Start`.

use super::Jobs;
use super::bases::Base;
use super::preparation::{Authorization, LocatedInputs};
use crate::coordinator::RunDriver;
use crate::retention::RemovalGuard;
use crate::services::{GraphReservation, STEP_STATE_BYTES};
use crate::storage::Description;
use crate::types::{JobError, JobOptions, JobSettings, list_stored_objects};
use bytes::Bytes;
use futures::FutureExt;
use hashfold_control::{Attachment, Command, JobSpec, MAX_INLINE_BYTES};
use hashfold_model::{Coverage, Graph, Hash, JobId, Kind, StepOrigins, TenantId};
use hashfold_replication::UploadContents;
use std::sync::Arc;
use tokio::time::Instant;

/// What a submission has given this node.
pub(super) enum ReceivedGraph {
    /// In the encoding of `Graph::encode`, and not yet validated.
    Whole(Bytes),
    /// The result of a delta, whose encoding may have up to `max_bytes`.
    Changed { description: Description, base: Arc<Base>, origins: StepOrigins, max_bytes: usize },
}

/// A job that is ready to send its first assignments.
pub(super) struct PreparedJob {
    pub driver: RunDriver,
    pub start_time: Instant,
    /// The trees among the job's stored objects, if this node has verified all of those.
    pub verified_trees: Option<Vec<Hash>>,
    pub memory: GraphReservation,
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
            return match is_same && entry.spec.tenant == tenant {
                true => self.check_job_options(job, &options),
                false => Err(JobError::Conflict),
            };
        }
        let (jobs, received) = (self.clone(), ReceivedGraph::Whole(description));
        self.run_detached(async move { jobs.start_job(tenant, job, received, options).await }).await
    }

    /// Refuses a submission that has joined an earlier one which does not do what `options` ask.
    fn check_job_options(&self, job: JobId, options: &JobOptions) -> Result<(), JobError> {
        let settings = self.control.get_job(job)?.map(|entry| JobSettings::from_entry(&entry));
        let is_satisfied = settings.is_none_or(|known| known.options.satisfies_request(options));
        is_satisfied.then_some(()).ok_or(JobError::Conflict)
    }

    /// Starts `future` at once in a task of its own, so that a caller that stops waiting leaves
    /// nothing half done.
    pub(super) fn run_detached<T, F>(
        &self,
        future: F,
    ) -> impl Future<Output = Result<T, JobError>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, JobError>> + Send + 'static,
    {
        let result = self.tasks.spawn_with_result(future);
        async {
            result
                .await
                .unwrap_or_else(|| Err(JobError::Unavailable("the node is stopping".into())))
        }
    }

    pub(super) async fn start_job(
        &self,
        tenant: TenantId,
        job: JobId,
        received: ReceivedGraph,
        options: JobOptions,
    ) -> Result<(), JobError> {
        let start_time = Instant::now();
        tracing::debug!(%job, "received the description");
        let (graph, memory, encoding, derived) = match received {
            ReceivedGraph::Whole(bytes) => {
                let (graph, memory) = match options.is_evaluation {
                    true => {
                        let size_bytes = self.storage.estimate_description_bytes(&bytes);
                        let memory = self.storage.reserve_request_memory(tenant, size_bytes)?;
                        (self.storage.decode_admitted_description(&bytes)?, memory)
                    }
                    false => self.storage.decode_description(tenant, &bytes)?,
                };
                (graph, memory, futures::future::ready(Ok(bytes)).boxed(), None)
            }
            ReceivedGraph::Changed {
                description: Description { graph, hashes },
                base,
                origins,
                max_bytes,
            } => {
                let encoding = self.storage.clone().encode_description(graph.clone(), max_bytes);
                // The new graph shares most of its tables with the base.
                let size_bytes = STEP_STATE_BYTES * graph.step_count() as u64;
                let memory = self.storage.reserve_request_memory(tenant, size_bytes)?;
                (graph, memory, encoding.boxed(), Some((hashes, (base, origins))))
            }
        };
        let encoding = encoding.shared();
        tracing::debug!(%job, "decoded the description");
        let step_count = graph.labels().len().max(graph.step_count()) as u64;
        self.check_job_quota(tenant, job, step_count).await?;
        let _admission = self.admit_job(tenant, step_count)?;
        let guard = RemovalGuard::new(&self.retention, tenant);
        let options = JobOptions { removal_epoch: guard.epoch, ..options };
        let quota = self.control.get_tenant(tenant).and_then(|entry| entry.quotas.storage_bytes);
        let quota = quota.filter(|_| !options.is_evaluation);
        let store_description = || {
            let (storage, encoding) = (self.storage.clone(), encoding.clone());
            self.run_detached(async move {
                storage.store_attachment(tenant, job, encoding.await?).await
            })
        };
        // Without a quota, storing overlaps with planning and with the first executions.
        let storing = quota.is_none().then(store_description);
        // An evaluation has the objects of its parent, whose records may have been lost since.
        let authorization = match options.is_evaluation {
            true => Authorization::NeededObjects,
            false => Authorization::AllObjects,
        };
        let preparing = async {
            let (description, base) = match derived {
                Some((hashes, base)) => (Description { graph: graph.clone(), hashes }, Some(base)),
                None => (self.storage.hash_description(graph.clone()).await, None),
            };
            tracing::debug!(%job, "hashed the steps");
            let context = self.coordinator.create_context(tenant, job, &options);
            self.prepare_job(description, context, base, None, authorization).await
        };
        let listing = self.run_detached(self.clone().list_checked_inputs(tenant, graph.clone()));
        let (prepared, inputs) = tokio::join!(biased; preparing, listing);
        let mut unconfirmed_inputs = None;
        let authorizing = async {
            let ((driver, LocatedInputs { trees, unconfirmed }), mut inputs) = (prepared?, inputs?);
            unconfirmed_inputs = Some(unconfirmed);
            if !options.is_evaluation {
                self.storage.check_queue_memory(&driver.progress, memory.size_bytes)?;
            }
            inputs.extend(self.retention.list_checked_entries(tenant, &trees).await?);
            let verified_trees = (authorization == Authorization::AllObjects).then_some(trees);
            Ok::<_, JobError>((PreparedJob { driver, start_time, verified_trees, memory }, inputs))
        };
        let mut authorized = authorizing.await;
        // Every worker waits for the partitions, so they precede the confirmation, which contacts
        // every node.
        if let (Ok((prepared, _)), Some(_)) = (&mut authorized, &storing) {
            prepared.driver.start_provisional_owners().await;
        }
        let confirming =
            unconfirmed_inputs.and_then(|inputs| self.storage.confirm_job_inputs(tenant, inputs));
        let attachment = match storing {
            Some(storing) => match &mut authorized {
                Ok((prepared, _)) => prepared.driver.assign_during(storing).await,
                Err(_) => storing.await,
            },
            None => {
                let (prepared, _) = authorized.as_mut().map_err(|error| error.clone())?;
                let (limit_bytes, bytes) = (quota.unwrap_or_default(), encoding.clone().await?);
                let storing = async { store_description().await };
                let attachment = match bytes.len() {
                    ..=MAX_INLINE_BYTES => storing.await,
                    size => {
                        let hash = self.tasks.run_blocking(move || Kind::Blob.hash_bytes(&bytes));
                        let contents = UploadContents::from_iter([(hash.await, size as u64)]);
                        self.replication
                            .run_within_quota(tenant, limit_bytes, contents, storing)
                            .await?
                    }
                };
                attachment.inspect(|_| prepared.driver.send_assignments(true))
            }
        };
        tracing::debug!(%job, "stored the description");
        let description = encoding.await?;
        let starting = async {
            let (mut prepared, inputs) = authorized?;
            if let Some(confirming) = confirming {
                prepared.driver.assign_during(confirming).await?;
            }
            let settings =
                JobSettings { options: options.clone(), step_count: graph.labels().len() as u64 };
            let spec = JobSpec {
                tenant,
                description: attachment?,
                options: settings.encode(step_count).into(),
                submitted_at_ms: self.read_clock_ms(),
            };
            self.commit_start((job, options.parent), spec, prepared, guard, inputs, &description)
                .await
        };
        let result = starting.await;
        if result.is_err() && description.len() > MAX_INLINE_BYTES {
            let hash = self.tasks.run_blocking(move || Kind::Blob.hash_bytes(&description)).await;
            self.retention.discard_description(tenant, hash).await;
        }
        result.and_then(|()| self.check_job_options(job, &options))
    }

    /// The stored objects that `graph` names. Those that a base or a parent has verified are not
    /// located, but the job must keep them too, so it fails if the tenant has removed one.
    async fn list_checked_inputs(
        self,
        tenant: TenantId,
        graph: Arc<Graph>,
    ) -> Result<Vec<Hash>, JobError> {
        let list_hashes = || list_stored_objects(&graph).map(|(_, hash)| hash).collect();
        let hashes: Vec<Hash> = self.run_in_place(graph.step_count(), list_hashes);
        self.retention.check_tombstones(tenant, &hashes).await.map(|()| hashes)
    }

    /// An object may have been removed and stored again during the submission, or before this node
    /// caught up. With an earlier `removal_epoch`, its tombstone would keep the job's packs from restoring it.
    fn update_removal_epoch(&self, job: JobId, spec: &mut JobSpec, removal_epoch: u64) {
        let mut settings = JobSettings::from_spec(job, spec);
        settings.options.removal_epoch = removal_epoch;
        let options = settings.encode(spec.decode_options().0.unwrap_or_default()).into();
        let updated_spec = JobSpec { options, ..spec.clone() };
        if let Some((prepared_spec, _)) = self.prepared.lock().get_mut(&job)
            && prepared_spec == spec
        {
            *prepared_spec = updated_spec.clone();
        }
        *spec = updated_spec;
    }

    async fn commit_start(
        &self,
        (job, parent): (JobId, Option<JobId>),
        spec: JobSpec,
        prepared: PreparedJob,
        guard: RemovalGuard,
        mut hashes: Vec<Hash>,
        description: &Bytes,
    ) -> Result<(), JobError> {
        let description_hash = match spec.description {
            Attachment::Stored(handle) => Some(handle.hash),
            Attachment::Inline(_) => None,
        };
        hashes.extend(description_hash);
        self.prepared.lock().insert(job, (spec.clone(), prepared));
        let coverage = hashes.is_empty().then_some(Coverage::Empty);
        let command = Command::Start { job, spec, coordinator: self.index, coverage };
        let update_commands = |commands: &mut [Command], removal_epoch| {
            if let [Command::Start { spec, .. }] = commands {
                self.update_removal_epoch(job, spec, removal_epoch);
            }
        };
        let result = loop {
            let commands = vec![command.clone()];
            let proposal =
                self.retention.propose_root(guard, &hashes, parent, commands, update_commands);
            match proposal.await {
                // An earlier job or attempt had the same description, and has just given it up.
                Err(JobError::UnknownObjects(removed))
                    if removed == description_hash.as_slice() =>
                {
                    // An attempt that outlives its job cannot store it again, but its retry joins the job.
                    if !matches!(self.control.get_job(job), Ok(None)) {
                        let message = format!("another submission has started job {job}");
                        break Err(JobError::Unavailable(message));
                    }
                    if let Err(error) =
                        self.storage.store_attachment(guard.tenant, job, description.clone()).await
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
}
