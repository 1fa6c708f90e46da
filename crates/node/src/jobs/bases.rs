//! Starts a job from its difference to an earlier one, its *base*.
//!
//! A coordinator keeps its last large jobs in memory. Nothing else depends on them: the new job
//! stores its whole description, and a client whose base is gone sends the whole graph.

use super::Jobs;
use super::submission::ReceivedGraph;
use crate::coordinator::{PendingManifest, RunDriver};
use crate::rpc::{CALL_TIMEOUT, SubmitChanges};
use crate::storage::Description;
use crate::types::{GraphChanges, JobError, JobOptions, JobSettings, list_stored_objects};
use hashfold_control::{Attachment, Command, JobEnd};
use hashfold_model::{DiskId, Graph, GraphDelta, Hash, JobId, Set, StepOrigins, TenantId};
use hashfold_scheduler::{Inheritance, Manifest, RunContext};
use std::{collections::VecDeque, sync::Arc};

/// The memory for one step of a base besides its description: its hash, topology and value.
const BYTES_PER_STEP: u64 = 160;
const MAX_BASE_COUNT: usize = 16;

pub(super) struct Base {
    job: JobId,
    tenant: TenantId,
    description: Description,
    /// The memory of the graph's tables.
    pub graph_bytes: u64,
    /// See `PreparedJob::verified_trees`.
    verified_trees: Option<Vec<Hash>>,
    manifest: PendingManifest,
    /// The manifest counts only if the job has ended with this report.
    report: Attachment,
    fault_count: u64,
    suspects: Vec<DiskId>,
    /// The outputs had three replicas in this view.
    pub view_version: u64,
}

/// The least recently used first.
pub(super) type Bases = VecDeque<Arc<Base>>;

fn estimate_base_bytes(graph: &Graph, graph_bytes: u64) -> u64 {
    graph_bytes + BYTES_PER_STEP * graph.step_count() as u64
}

impl Jobs {
    /// Like [`Self::submit_job`], on the coordinator of the base. It fails with `NotFound` if the
    /// caller must submit the whole graph instead, under the same `job`.
    pub async fn submit_changes(
        &self,
        tenant: TenantId,
        job: JobId,
        changes: GraphChanges,
        options: JobOptions,
    ) -> Result<(), JobError> {
        let entry = self.control.get_job(changes.base)?.filter(|entry| {
            entry.spec.tenant == tenant && !JobSettings::from_entry(entry).options.has_shared_steps
        });
        let coordinator = entry.ok_or(JobError::NotFound)?.coordinator;
        let request = SubmitChanges { tenant, job, changes, options };
        if coordinator == self.index {
            self.start_from_base(request).await
        } else if self.is_reachable(&self.get_view(), coordinator) {
            let reply = self.transport.call(coordinator, request, CALL_TIMEOUT).await;
            reply.unwrap_or(Err(JobError::NotFound))
        } else {
            Err(JobError::NotFound)
        }
    }

    pub(super) async fn start_from_base(&self, request: SubmitChanges) -> Result<(), JobError> {
        let SubmitChanges { tenant, job, changes, options } = request;
        tracing::debug!(%job, "received the changes");
        // Only the whole description shows whether a repeated request is the same job.
        if self.control.get_job(job)?.is_some() {
            return Err(JobError::NotFound);
        }
        let base = self.find_base(tenant, changes.base)?.ok_or(JobError::NotFound)?;
        base.manifest.clone().await.ok_or(JobError::NotFound)?;
        let jobs = self.clone();
        self.run_detached(async move {
            let Description { graph, hashes } = &base.description;
            let measure = || GraphDelta::measure_encoding(&changes.delta);
            let size = jobs.run_in_place(graph.step_count(), measure);
            // The estimate for a delta is rough, so the whole submission decides.
            (jobs.storage.check_graph_memory(size, changes.delta.len())).map_err(|error| {
                if let JobError::TooLarge(_) = error { JobError::NotFound } else { error }
            })?;
            let applied = jobs.run_in_place(graph.step_count(), || {
                let (graph, origins) = GraphDelta::decode(&changes.delta)?.apply(graph)?;
                Ok((origins.derive_hashes(&graph, hashes), graph, origins))
            });
            let (hashes, graph, origins) = applied.map_err(JobError::from_graph_error)?;
            let description = Description { graph: graph.into(), hashes: hashes.into() };
            let is_superseded = base.shares_template(&description.graph);
            tracing::debug!(%job, "applied the changes");
            let max_bytes = changes.max_description_bytes;
            let received = ReceivedGraph::Changed { description, base, origins, max_bytes };
            jobs.start_job(tenant, job, received, options).await?;
            // The client replaces its own copy too.
            jobs.bases.lock().retain(|base| !is_superseded || base.job != changes.base);
            Ok(())
        })
        .await
    }

    fn find_base(&self, tenant: TenantId, job: JobId) -> Result<Option<Arc<Base>>, JobError> {
        let entry = self.control.get_job(job)?.filter(|entry| entry.spec.tenant == tenant);
        let Some(end) = entry.as_ref().and_then(|entry| entry.end.as_ref()) else {
            return Ok(None);
        };
        let is_released = self.control.is_job_released(tenant, job)?;
        // A whole submission finds the inputs that were lost since, and the client stores them again.
        let mut bases = self.bases.lock();
        let index = bases.iter().position(|base| base.job == job);
        let base = index.and_then(|index| bases.remove(index));
        let base = base.filter(|base| base.report == end.report && !is_released);
        let base = base.filter(|base| !self.storage.may_have_lost_objects_since(base.view_version));
        bases.extend(base.clone());
        Ok(base)
    }

    /// Call it while proposing `finish`, whose `Publish` expects `fault_count`.
    pub(super) fn save_base(
        &self,
        driver: &mut RunDriver,
        verified_trees: Option<&[Hash]>,
        finish: Command,
        fault_count: u64,
    ) {
        let Command::Finish { end: JobEnd { report, .. }, .. } = finish else { return };
        let (progress, limit_bytes) = (&driver.progress, self.options.memory_cache_bytes / 2);
        let (graph, hashes) = (progress.graph().clone(), progress.hashes().clone());
        if graph.step_count() < self.options.min_base_step_count {
            return;
        }
        let graph_bytes = self.run_in_place(graph.step_count(), || graph.measure_decoded_bytes());
        if estimate_base_bytes(&graph, graph_bytes) > limit_bytes {
            return;
        }
        let RunContext { job, tenant, suspects, .. } = progress.context().clone();
        let manifest = driver.request_manifest();
        let (description, view_version) =
            (Description { graph, hashes }, driver.get_confirmed_view_version());
        let mut bases = self.bases.lock();
        bases.retain(|base| {
            base.job != job && self.control.is_job_released(base.tenant, base.job) != Ok(true)
        });
        let verified_trees = verified_trees.map(<[Hash]>::to_vec);
        let base = Base {
            job,
            tenant,
            description,
            graph_bytes,
            verified_trees,
            manifest,
            report,
            fault_count,
            suspects,
            view_version,
        };
        bases.push_back(Arc::new(base));
        let estimate_bytes =
            |base: &Arc<Base>| estimate_base_bytes(&base.description.graph, base.graph_bytes);
        while bases.len() > MAX_BASE_COUNT
            || bases.iter().map(estimate_bytes).sum::<u64>() > limit_bytes
        {
            bases.pop_front();
        }
    }

    /// The values of `base`, unless the job must read the records: after a fault or a new suspect
    /// they decide what still counts (I4).
    pub(super) fn create_inheritance(
        &self,
        base: &Base,
        origins: StepOrigins,
        context: &RunContext,
    ) -> Option<Inheritance> {
        let is_current =
            base.fault_count == self.get_faults().count() && base.suspects == context.suspects;
        (is_current && !context.executes_twice)
            .then(|| Inheritance { manifest: base.get_manifest().clone(), origins })
    }
}

impl Base {
    pub fn get_manifest(&self) -> &Arc<Manifest> {
        self.manifest.peek().and_then(Option::as_ref).expect("`start_from_base` has awaited it")
    }

    /// The stored objects of `graph`, apart from the blobs that were the tenant's when the base's job
    /// started, and are until they have a tombstone. A literal is not among those, and neither is a
    /// tree, whose entries a later job must guard.
    pub fn list_unverified_objects(&self, graph: &Graph) -> Vec<(u32, Hash)> {
        let (objects, base_graph) = (list_stored_objects(graph), &self.description.graph);
        let Some(trees) = &self.verified_trees else { return objects.collect() };
        let trees = Set::from_iter(trees);
        if self.shares_template(graph) {
            let is_changed = |index: u32, hash| base_graph.objects()[index as usize] != hash;
            return objects
                .filter(|(i, hash)| is_changed(*i, *hash) || trees.contains(hash))
                .collect();
        }
        let known = Set::from_iter(list_stored_objects(base_graph).map(|(_, hash)| hash));
        objects.filter(|(_, hash)| !known.contains(hash) || trees.contains(hash)).collect()
    }

    pub fn shares_template(&self, graph: &Graph) -> bool {
        self.description.graph.shares_template(graph)
    }
}
