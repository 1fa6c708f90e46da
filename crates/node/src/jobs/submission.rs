//! From a description to a started job: admission, storing the description, and `Start`.

use super::Jobs;
use super::admission::convert_start_error;
use super::bases::Base;
use super::preparation::{Authorization, LocatedInputs};
use crate::coordinator::RunDriver;
use crate::logging::LogError;
use crate::retention::{NamedObject, RemovalGuard};
use crate::services::{GraphReservation, JobMemory, STEP_STATE_BYTES};
use crate::storage::{Description, InputConfirmation, ObjectStatus};
use crate::types::{JobError, JobOptions, JobSettings, list_stored_objects};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use hashfold_control::{Attachment, Command, ControlError, JobSpec, MAX_INLINE_BYTES, Rejection};
use hashfold_model::{Coverage, Graph, Hash, JobId, Kind, StepOrigins, TenantId, WriteCondition};
use hashfold_replication::UploadContents;
use hashfold_scheduler::RunContext;
use std::sync::Arc;
use tokio::time::Instant;

/// The plan of so few steps needs no check of its memory, so `Start` does not wait for their lookups.
const MAX_CONCURRENTLY_PLANNED_STEP_COUNT: usize = 64;
/// If a job's write condition fails, it persists all its outputs again.
const MAX_CONDITIONAL_OUTPUT_COUNT: usize = 64;

/// What a submission has given this node.
pub(super) enum ReceivedGraph {
    /// In the encoding of `Graph::encode`, and not yet decoded.
    Whole(Bytes, GraphReservation),
    /// The result of a delta, whose encoding may have up to `max_bytes`.
    Changed { description: Description, base: Arc<Base>, origins: StepOrigins, max_bytes: usize },
}

/// A job that is ready to send its first assignments.
pub(super) struct PreparedJob {
    pub driver: RunDriver,
    pub start_time: Instant,
    /// The trees among the job's stored objects, if this node has verified all of those.
    pub verified_trees: Option<Vec<Hash>>,
    /// Of the inputs that the job's base lacks. A resumed job has none.
    pub confirmation: Option<InputConfirmation>,
    pub memory: GraphReservation,
}

/// What an authorized submission leaves for the first run of its job.
pub(super) enum Preparation {
    Complete(Box<PreparedJob>),
    /// A task plans the job and sends its provisional assignments. It yields `None` if the node stops.
    Running(BoxFuture<'static, Option<PreparedJob>>),
}

impl Preparation {
    pub async fn into_job(self) -> Option<PreparedJob> {
        match self {
            Self::Complete(prepared) => Some(*prepared),
            Self::Running(planning) => planning.await,
        }
    }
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
            let is_same = entry.spec.tenant == tenant
                && self.storage.has_same_graph(&entry, &description).await?;
            return match is_same {
                true => self.check_job_options(job, &options),
                false => Err(JobError::Conflict),
            };
        }
        let JobMemory { graph: memory, unassigned } = match options.is_evaluation {
            true => {
                let size_bytes = self.storage.estimate_description_bytes(&description);
                let graph = self.storage.reserve_request_memory(tenant, size_bytes)?;
                JobMemory { graph, unassigned: self.count_assigned_memory(0) }
            }
            false => {
                self.storage.admit_description((tenant, options.priority), &description).await?
            }
        };
        let (jobs, received) = (self.clone(), ReceivedGraph::Whole(description, memory));
        self.run_detached(async move {
            let _unassigned = unassigned;
            jobs.start_job(tenant, job, received, options).await
        })
        .await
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
        let (mut borrowed, epoch) = (Vec::new(), self.get_closed_epoch(tenant));
        let result = self.attempt_start((tenant, job), received, options, &mut borrowed).await;
        let Err(mut error) = result else { return result };
        // The job borrows nothing that the tenant has, and the release of an earlier job may take that.
        if let JobError::UnknownObjects(hashes) = &error
            && self.storage.has_received_shares(tenant)
        {
            let statuses = self.retention.locate_readable_objects(tenant, hashes).await;
            let is_present = |status: &_| !matches!(status, ObjectStatus::Absent(_));
            if let Some(index) = statuses.iter().position(is_present)
                && (self.control.wait_for_read_barrier().await.is_err()
                    || self.control.get_retention_status(tenant).epoch > epoch)
            {
                let message = format!("a removal may have taken shared object {}", hashes[index]);
                error = JobError::Unavailable(message);
            }
        }
        if !borrowed.is_empty() {
            // The sweep removes what this leaves.
            let removal = self.retention.remove_unneeded_objects(tenant, borrowed).await;
            removal.log_error("remove borrowed objects");
        }
        Err(error)
    }

    /// Adds the objects that the tenant has got from shares to `borrowed`.
    async fn attempt_start(
        &self,
        (tenant, job): (TenantId, JobId),
        received: ReceivedGraph,
        options: JobOptions,
        borrowed: &mut Vec<NamedObject>,
    ) -> Result<(), JobError> {
        let start_time = Instant::now();
        tracing::debug!(%job, "received the description");
        let (graph, memory, encoding, derived) = match received {
            ReceivedGraph::Whole(bytes, memory) => {
                let graph = self.storage.decode_admitted_description(&bytes)?;
                (graph, memory, futures::future::ready(Ok(bytes)).boxed(), None)
            }
            ReceivedGraph::Changed {
                description: Description { graph, hashes },
                base,
                origins,
                max_bytes,
            } => {
                let encoding = self.storage.clone().encode_description(graph.clone(), max_bytes);
                // A graph that shares the base's tables adds only its encoding.
                let table_bytes = match base.shares_template(&graph) {
                    true => base.graph_bytes,
                    false => {
                        2 * self.run_in_place(graph.step_count(), || graph.measure_decoded_bytes())
                    }
                };
                let size_bytes = STEP_STATE_BYTES * graph.step_count() as u64 + table_bytes;
                let memory = self.storage.reserve_request_memory(tenant, size_bytes)?;
                (graph, memory, encoding.boxed(), Some((hashes, (base, origins))))
            }
        };
        let encoding = encoding.shared();
        let is_inline =
            |result: Result<Bytes, _>| result.is_ok_and(|b| b.len() <= MAX_INLINE_BYTES);
        // Storing a description may exceed the tenant's quota, which no execution may precede.
        let plans_concurrently = graph.step_count() <= MAX_CONCURRENTLY_PLANNED_STEP_COUNT
            && encoding.clone().now_or_never().is_some_and(is_inline);
        tracing::debug!(%job, "decoded the description");
        let step_count = graph.labels().len().max(graph.step_count()) as u64;
        self.check_job_quota(tenant, job, step_count, options.is_evaluation).await?;
        let options = self.apply_monthly_limit(tenant, job, options).await?;
        let _admission = self.admit_job(tenant, step_count)?;
        let guard = RemovalGuard::new(&self.retention, tenant);
        let has_shared_steps = (self.retention)
            .borrow_objects((tenant, job), &graph, options.is_evaluation, borrowed)
            .await?;
        let mut attached_hashes = Vec::new();
        if let Some(tree) = options.attachments {
            attached_hashes = self.retention.confirm_closure(tenant, tree).await?.1;
        }
        let options = JobOptions { removal_epoch: guard.epoch, has_shared_steps, ..options };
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
            let (hashes, base) = derived.unzip();
            let hashing = async {
                match hashes {
                    Some(hashes) => hashes,
                    None => self.storage.hash_description(graph.clone()).await.hashes,
                }
            };
            let context = RunContext {
                write_condition: self.select_write_condition(&graph),
                ..self.coordinator.create_context(tenant, job, &options)
            };
            self.prepare_job(graph.clone(), hashing, context, base, None, authorization).await
        };
        let listing = self.run_detached(self.clone().list_checked_inputs(tenant, graph.clone()));
        let (prepared, inputs) = tokio::join!(biased; preparing, listing);
        let mut input_confirmation = None;
        let authorizing = async {
            let ((planning, LocatedInputs { trees, confirmation }), mut inputs) =
                (prepared?, inputs?);
            inputs.append(&mut attached_hashes);
            inputs.extend(self.retention.list_checked_entries(tenant, &trees).await?);
            let verified_trees = (authorization == Authorization::AllObjects).then_some(trees);
            input_confirmation.clone_from(&confirmation);
            let planning = planning.map(move |driver| PreparedJob {
                driver,
                start_time,
                verified_trees,
                confirmation,
                memory,
            });
            if plans_concurrently {
                let assigning = planning.map(|mut prepared| {
                    prepared.driver.send_assignments(true);
                    prepared
                });
                let result = self.tasks.spawn_with_result(assigning);
                return Ok((Preparation::Running(result.boxed()), inputs));
            }
            let prepared = planning.await;
            if !options.is_evaluation {
                let progress = &prepared.driver.progress;
                self.storage.check_queue_memory(progress, prepared.memory.size_bytes)?;
            }
            Ok::<_, JobError>((Preparation::Complete(prepared.into()), inputs))
        };
        let mut authorized = authorizing.await;
        // Every worker waits for the partitions, so they precede the confirmation, which contacts
        // every node.
        if let (Ok((Preparation::Complete(prepared), _)), Some(_)) = (&mut authorized, &storing) {
            prepared.driver.start_provisional_owners().await;
        }
        let confirmation = input_confirmation.filter(|_| authorized.is_ok());
        self.tasks.spawn(OptionFuture::from(confirmation.clone()).map(drop));
        let attachment = match storing {
            Some(storing) => match &mut authorized {
                Ok((Preparation::Complete(prepared), _)) => {
                    prepared.driver.assign_during(storing).await
                }
                _ => storing.await,
            },
            None => {
                let (preparation, _) = authorized.as_mut().map_err(|error| error.clone())?;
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
                if let (Ok(_), Preparation::Complete(prepared)) = (&attachment, preparation) {
                    prepared.driver.send_assignments(true);
                }
                attachment
            }
        };
        tracing::debug!(%job, "stored the description");
        let description = encoding.await?;
        let starting = async {
            let (preparation, inputs) = authorized?;
            let settings =
                JobSettings { options: options.clone(), step_count: graph.labels().len() as u64 };
            let spec = JobSpec {
                tenant,
                description: attachment?,
                options: settings.encode(step_count).into(),
                submitted_at_ms: self.read_clock_ms(),
            };
            self.commit_start((job, options.parent), spec, preparation, guard, inputs, &description)
                .await
        };
        let result = starting.await;
        if result.is_err() && description.len() > MAX_INLINE_BYTES {
            let hash = self.tasks.run_blocking(move || Kind::Blob.hash_bytes(&description)).await;
            self.retention.discard_description(tenant, hash).await;
        }
        result.map_err(|error| convert_start_error(error, &options))?;
        // The client has skipped the upload of each input that had a record. After a failure, the
        // job's acceptance repeats the confirmation.
        OptionFuture::from(confirmation).await;
        self.check_job_options(job, &options)
    }

    /// The owners of a partitioned job would keep the condition after their root's failure.
    fn select_write_condition(&self, graph: &Graph) -> Option<WriteCondition> {
        let is_small = graph.step_count() < self.options.scale().min_partitioned_step_count
            && graph.labels().iterate_outputs().nth(MAX_CONDITIONAL_OUTPUT_COUNT).is_none();
        is_small.then(|| self.read_write_condition())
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
        let updated_spec = settings.update_spec(spec);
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
        mut spec: JobSpec,
        preparation: Preparation,
        guard: RemovalGuard,
        mut hashes: Vec<Hash>,
        description: &Bytes,
    ) -> Result<(), JobError> {
        let description_hash = match spec.description {
            Attachment::Stored(handle) => Some(handle.hash),
            Attachment::Inline(_) => None,
        };
        hashes.extend(description_hash);
        self.prepared.lock().insert(job, (spec.clone(), preparation));
        let coverage = hashes.is_empty().then_some(Coverage::Empty);
        let update_commands = |commands: &mut [Command], removal_epoch| {
            if let [Command::Start { spec, .. }] = commands {
                self.update_removal_epoch(job, spec, removal_epoch);
            }
        };
        let result = loop {
            let (coordinator, coverage) = (self.index, coverage.clone());
            let commands = vec![Command::Start { job, spec: spec.clone(), coordinator, coverage }];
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
                // The plan has the earlier budget, so the job's coordinator makes another.
                Ok(Err(
                    error @ ControlError::Rejected(
                        Rejection::MonthlyCreditsReserved | Rejection::MonthlyLimitReached { .. },
                    ),
                )) => match self.lower_monthly_budget(job, &spec) {
                    Some(lowered_spec) => spec = lowered_spec,
                    None => break Err(error.into()),
                },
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
