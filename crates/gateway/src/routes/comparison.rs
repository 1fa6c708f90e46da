//! Compares the outputs of two finished jobs.

use super::jobs::convert_error;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::Path;
use crate::{Gateway, GatewayState};
use axum::{Json, extract::State};
use hashfold_audit::{
    ArrayComparison, ArrayMetadata, METADATA_NAME, find_first_differences, list_tile_steps,
    trace_differences,
};
use hashfold_client::api::{ChangedRange, OutputChange, OutputComparison, ValueChanges};
use hashfold_model::{Graph, Handle, JobId, Kind, Map, Object, StepIndex, TenantId, Tree};
use hashfold_node::{JobError, ObjectMemory};
use std::sync::Arc;
use utoipa_axum::{router::OpenApiRouter, routes};

const MAX_CAUSE_COUNT: usize = 5;
/// What one request may read. An object counts as at least `MIN_CHARGED_BYTES`.
const MAX_READ_BYTES: u64 = 1 << 30;
const MIN_CHARGED_BYTES: u64 = 128 << 10;
const MAX_OBJECT_BYTES: u64 = 64 << 20;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(compare_outputs))
}

struct FinishedJob {
    /// The tenant whose objects the job has.
    tenant: TenantId,
    graph: Arc<Graph>,
    results: Map<String, Option<Handle>>,
}

/// Reads objects until it has spent `MAX_READ_BYTES`.
struct ObjectReader<'a> {
    gateway: &'a GatewayState,
    read_bytes: u64,
}

impl ObjectReader<'_> {
    /// `None` if a limit forbids it.
    async fn read_object(
        &mut self,
        tenant: TenantId,
        Handle { kind, size, hash }: Handle,
    ) -> Result<Option<(Object, ObjectMemory)>> {
        if self.read_bytes >= MAX_READ_BYTES || kind == Kind::Blob && size > MAX_OBJECT_BYTES {
            return Ok(None);
        }
        let location = self.gateway.locate_downloads(tenant, &[hash]).await?.pop().flatten();
        let location = location.ok_or_else(|| ApiError::from_unknown_objects(&[hash]))?;
        let (mut objects, memory) =
            self.gateway.load_objects(tenant, &[location], u64::MAX).await?;
        let object = objects.remove(0);
        self.read_bytes += MIN_CHARGED_BYTES.max(object.bytes().len() as u64);
        Ok(Some((object, memory)))
    }

    async fn read_array(
        &mut self,
        tenant: TenantId,
        result: Handle,
    ) -> Result<Option<(Tree, ArrayMetadata, [ObjectMemory; 2])>> {
        let Some((object, tree_memory)) = self.read_object(tenant, result).await? else {
            return Ok(None);
        };
        let tree = Tree::decode(object.bytes()).map_err(ApiError::from_invalid_input)?;
        let Some(entry) = tree.find_entry(METADATA_NAME) else { return Ok(None) };
        let metadata = self.read_object(tenant, entry).await?;
        Ok(metadata.and_then(|(object, memory)| {
            Some((tree, ArrayMetadata::decode(object.bytes())?, [tree_memory, memory]))
        }))
    }

    /// Also returns whether the arrays differ only in their tiling.
    async fn compare_arrays(
        &mut self,
        tenants: [TenantId; 2],
        results: [Handle; 2],
    ) -> Result<Option<(ValueChanges, bool)>> {
        if results.iter().any(|result| result.kind != Kind::Tree) {
            return Ok(None);
        }
        let Some((first_tree, first, _first_memory)) =
            self.read_array(tenants[0], results[0]).await?
        else {
            return Ok(None);
        };
        let Some((second_tree, second, _second_memory)) =
            self.read_array(tenants[1], results[1]).await?
        else {
            return Ok(None);
        };
        let Some(mut comparison) = ArrayComparison::new([first, second]) else { return Ok(None) };
        let mut is_complete = true;
        for overlap in comparison.iterate_overlaps() {
            let [first_name, second_name] = overlap.get_tile_names();
            let Some((first, second)) =
                first_tree.find_entry(&first_name).zip(second_tree.find_entry(&second_name))
            else {
                return Ok(None);
            };
            if first == second && overlap.is_aligned() {
                continue;
            }
            let first = self.read_object(tenants[0], first).await?;
            let Some(((first, _first_memory), (second, _second_memory))) =
                first.zip(self.read_object(tenants[1], second).await?)
            else {
                is_complete = false;
                break;
            };
            let compare = move || {
                comparison
                    .compare_tiles(&overlap, [first.bytes(), second.bytes()])
                    .then_some(comparison)
            };
            let Some(updated) = self.gateway.run_blocking(compare).await else { return Ok(None) };
            comparison = updated;
        }
        let is_equal = is_complete && comparison.is_equal();
        let ArrayComparison { arrays, changed_count, nan_change_count, max_difference, bounds } =
            comparison;
        let create_range = |(axis, (first, last)): (usize, (u32, u32))| ChangedRange {
            dimension: arrays[1].dims[axis].clone(),
            first: arrays[1].format_label(axis, first),
            last: arrays[1].format_label(axis, last),
        };
        let ranges = bounds.into_iter().enumerate().map(create_range).collect();
        let shapes = arrays.map(|array| array.shape).into();
        let values = ValueChanges {
            shapes,
            changed_count,
            nan_change_count,
            max_difference,
            ranges,
            is_complete,
        };
        Ok(Some((values, is_equal)))
    }
}

impl GatewayState {
    async fn load_finished_job(&self, caller: Caller, job: JobId) -> Result<FinishedJob> {
        let (_, stored_id, tenant) = self.resolve_readable_job(caller, job).await?;
        let loading = async {
            let jobs = &self.node.jobs;
            if !jobs.get_job_status(tenant, stored_id).await?.state.is_finished() {
                return Err(JobError::Unfinished(job));
            }
            let graph = jobs.load_description(tenant, stored_id).await?;
            let answers = jobs.wait_for_report(tenant, stored_id).await?.outputs;
            let results = answers
                .iter()
                .filter_map(|answer| Some((answer.name.clone()?, answer.get_result())));
            Ok(FinishedJob { tenant, graph, results: results.collect() })
        };
        loading.await.map_err(convert_error(job))
    }
}

/// The names and steps of the outputs, apart from the tiles of an array that is an output itself.
fn list_reported_outputs(job: &FinishedJob) -> Vec<(&str, StepIndex)> {
    let (graph, mut is_tile) = (&job.graph, vec![false; job.graph.step_count()]);
    let list_inputs = |step| {
        graph.get_edges(step).iter().filter(|edge| edge.is_thunk()).map(|edge| edge.get_target())
    };
    for label in graph.labels().iterate_outputs() {
        for tile in list_tile_steps(graph, label.step) {
            is_tile[tile as usize] = true;
            // Variables that share a step select their tiles from its result.
            if !matches!(graph.get_operation(tile), hashfold_model::Operation::Apply(_)) {
                list_inputs(tile).for_each(|step| is_tile[step as usize] = true);
            }
        }
    }
    let outputs = graph.labels().iterate_outputs().map(|label| (label.name, label.step));
    outputs.filter(|(_, step)| !is_tile[*step as usize]).collect()
}

/// Every output, with both results if they differ.
fn match_outputs(
    first: &FinishedJob,
    second: &FinishedJob,
) -> Vec<(OutputComparison, Option<[Handle; 2]>)> {
    let differences = find_first_differences(&first.graph, &second.graph);
    let origins = trace_differences(&second.graph, &differences, MAX_CAUSE_COUNT);
    let describe_cause = |index: &usize| {
        format!("{}: {}", differences[*index].name, differences[*index].causes.join(", "))
    };
    let (first_outputs, mut comparisons) = (list_reported_outputs(first), Vec::new());
    let mut unmatched: Map<&str, StepIndex> = first_outputs.iter().copied().collect();
    let create_comparison = |name: &str, change, causes| OutputComparison {
        name: name.into(),
        change,
        causes,
        values: None,
    };
    for (name, step) in list_reported_outputs(second) {
        let [old, new] = [first, second].map(|job| job.results.get(name).copied().flatten());
        let results = old.zip(new).map(<[Handle; 2]>::from);
        let change = match (unmatched.remove(name), results) {
            (None, _) => OutputChange::Added,
            (_, None) => OutputChange::Unknown,
            (_, Some([old, new])) if old == new => OutputChange::Equal,
            _ => OutputChange::Changed,
        };
        let origins = origins[step as usize].iter().filter(|_| change != OutputChange::Equal);
        let comparison = create_comparison(name, change, origins.map(describe_cause).collect());
        comparisons.push((comparison, results.filter(|_| change == OutputChange::Changed)));
    }
    let removed = first_outputs.iter().filter(|(name, _)| unmatched.contains_key(name));
    comparisons.extend(
        removed.map(|(name, _)| (create_comparison(name, OutputChange::Removed, Vec::new()), None)),
    );
    comparisons
}

/// Say which outputs differ between two finished jobs, where, by how much and why
#[utoipa::path(
    get, path = "/v1/jobs/{job}/comparison/{other_job}",
    params(("job" = String, Path), ("other_job" = String, Path)),
    responses((status = 200, body = Vec<OutputComparison>))
)]
async fn compare_outputs(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path((job, other_job)): Path<(JobId, JobId)>,
) -> Result<Json<Vec<OutputComparison>>> {
    gateway.write_limiter.admit_request(caller.tenant)?;
    let first = gateway.load_finished_job(caller, job).await?;
    let second = gateway.load_finished_job(caller, other_job).await?;
    let tenants = [first.tenant, second.tenant];
    let (mut reader, mut comparisons) =
        (ObjectReader { gateway: &gateway, read_bytes: 0 }, Vec::new());
    for (mut comparison, results) in
        gateway.run_blocking(move || match_outputs(&first, &second)).await
    {
        if let Some(results) = results {
            match reader.compare_arrays(tenants, results).await? {
                Some((_, true)) => {
                    (comparison.change, comparison.causes) = (OutputChange::Equal, Vec::new())
                }
                changes => comparison.values = changes.map(|(values, _)| values),
            }
        }
        comparisons.push(comparison);
    }
    Ok(Json(comparisons))
}
