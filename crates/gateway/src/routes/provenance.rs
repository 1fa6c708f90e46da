//! Provenance queries. They read descriptions and stored trees, and show no result hash (I4).

use super::job_list::PageParameters;
use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, extract::State};
use hashfold_audit::{Provenance, StoredObjects, find_first_differences};
use hashfold_client::api::{DifferenceRecord, SourceRecord, UsePage, UseRecord};
use hashfold_model::{Graph, Handle, Hash, JobId, Kind, Location, Map, Object, TenantId, Tree};
use hashfold_node::ObjectMemory;
use std::sync::Arc;
use utoipa_axum::{router::OpenApiRouter, routes};

/// An entry of [`StoredObjects::handles`] or [`StoredObjects::trees`], with the table's spare capacity.
const TABLE_ENTRY_BYTES: u64 = 160;
/// `uses` may keep this much of the objects of earlier jobs, however small each job is.
const MIN_CACHE_BYTES: u64 = 16 << 20;

/// Stored objects, and the request's memory that they take.
#[derive(Default)]
struct ObjectCache {
    objects: StoredObjects,
    memory: Vec<ObjectMemory>,
    size_bytes: u64,
    /// The most that one graph has added.
    max_graph_bytes: u64,
}

impl ObjectCache {
    /// Successive jobs share most trees, but those of a whole page may exceed the node's memory.
    fn clear_if_full(&mut self) {
        if self.size_bytes > MIN_CACHE_BYTES.max(2 * self.max_graph_bytes) {
            *self = Self { max_graph_bytes: self.max_graph_bytes, ..Self::default() };
        }
    }
}

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(list_sources))
        .routes(routes!(list_uses))
        .routes(routes!(list_differences))
}

impl GatewayState {
    async fn load_job_graph(&self, tenant: TenantId, job: JobId) -> Result<Arc<Graph>> {
        let graph = self.node.jobs.load_description(tenant, job).await;
        graph.map_err(|error| ApiError::from_job_error(error, format_args!("job {job}")))
    }

    /// Adds the objects that `graph` names, and every tree that they reach, except deleted ones.
    /// An incomplete answer would read as "not used", so an unreachable object is an error.
    async fn load_stored_objects(
        &self,
        tenant: TenantId,
        graph: &Graph,
        cache: &mut ObjectCache,
    ) -> Result<()> {
        cache.clear_if_full();
        let (objects, initial_bytes) = (&mut cache.objects, cache.size_bytes);
        let mut handle_count = objects.handles.len();
        let literals =
            graph.literals().iter().map(|bytes| Object::from_blob(bytes.clone()).handle());
        objects.handles.extend(literals.map(|handle| (handle.hash, handle)));
        let mut level = graph.objects().to_vec();
        while !level.is_empty() {
            level.retain(|hash| !objects.handles.contains_key(hash));
            level.sort_unstable();
            level.dedup();
            let mut locations: Vec<_> =
                self.locate_objects(tenant, &level).await?.into_iter().flatten().collect();
            objects
                .handles
                .extend(locations.iter().map(|location| (location.handle.hash, location.handle)));
            locations.retain(|location| location.handle.kind == Kind::Tree);
            let trees = self.load_trees(tenant, &locations).await?;
            let entries =
                trees.iter().flat_map(|(_, tree)| tree.entries()).map(|entry| entry.handle);
            level =
                entries.filter(|entry| entry.kind == Kind::Tree).map(|entry| entry.hash).collect();
            let entry_count = objects.handles.len() - handle_count + trees.len();
            let tree_bytes: u64 = trees.iter().map(|(_, tree)| tree.get_memory_bytes()).sum();
            let size_bytes = TABLE_ENTRY_BYTES * entry_count as u64 + tree_bytes;
            cache.memory.push(self.node.reserve_object_memory(size_bytes).await);
            cache.size_bytes += size_bytes;
            handle_count = objects.handles.len();
            objects.trees.extend(trees);
        }
        cache.max_graph_bytes = cache.max_graph_bytes.max(cache.size_bytes - initial_bytes);
        Ok(())
    }

    async fn load_trees(&self, tenant: TenantId, trees: &[Location]) -> Result<Vec<(Hash, Tree)>> {
        let (objects, _memory) = self.load_objects(tenant, trees, u64::MAX).await?;
        let decode_tree = |object: Object| {
            let tree = Tree::decode(object.bytes()).map_err(ApiError::from_invalid_input)?;
            Ok((object.handle().hash, tree))
        };
        self.run_blocking(move || objects.into_iter().map(decode_tree).collect()).await
    }
}

/// List the stored objects from which a step's result is computed
#[utoipa::path(
    get, path = "/v1/computations/{computation}/sources", params(("computation" = String, Path)),
    responses((status = 200, body = Vec<SourceRecord>))
)]
async fn list_sources(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(computation): Path<Hash>,
) -> Result<Json<Vec<SourceRecord>>> {
    let scope = gateway.select_step_scope(caller, computation).await?;
    let graph = gateway.load_ancestry(scope, computation).await?;
    let mut cache = ObjectCache::default();
    gateway.load_stored_objects(scope.tenant, &graph, &mut cache).await?;
    let list_records = move || {
        let names: Map<_, _> =
            graph.labels().iter().rev().map(|label| (label.step, label.name)).collect();
        let sources = Provenance::new(&graph, &cache.objects).list_sources().into_iter();
        let records = sources.map(|source| {
            let Handle { kind, size, hash } = source.object;
            let step = names.get(&source.step).map(ToString::to_string).unwrap_or_default();
            SourceRecord { hash, kind, size, step, argument: source.argument.into() }
        });
        records.collect()
    };
    Ok(Json(gateway.run_blocking(list_records).await))
}

/// List the outputs that depend on a stored object, for one page of the tenant's jobs
#[utoipa::path(
    get, path = "/v1/objects/{hash}/uses", params(("hash" = String, Path), PageParameters),
    responses((status = 200, body = UsePage))
)]
async fn list_uses(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(hash): Path<Hash>,
    Query(page): Query<PageParameters>,
) -> Result<Json<UsePage>> {
    let entries = gateway.list_entries(caller, page).await?;
    let (mut uses, mut cache) = (Vec::new(), ObjectCache::default());
    let mut released_jobs = Vec::new();
    for entry in &entries {
        let job = caller.get_visible_id(entry);
        if gateway.node.control().is_job_released(caller.tenant, entry.id)? {
            released_jobs.push(job);
            continue;
        }
        let graph = gateway.load_job_graph(caller.tenant, entry.id).await?;
        gateway.load_stored_objects(caller.tenant, &graph, &mut cache).await?;
        let search_graph = move || {
            let outputs = Provenance::new(&graph, &cache.objects).list_dependent_outputs(hash);
            let hashes = if outputs.is_empty() { Vec::new() } else { graph.compute_hashes() };
            uses.extend(outputs.into_iter().map(|label| UseRecord {
                job,
                name: label.name.to_owned(),
                computation: hashes[label.step as usize],
            }));
            (uses, cache)
        };
        (uses, cache) = gateway.run_blocking(search_graph).await;
    }
    Ok(Json(UsePage { uses, searched_job_count: entries.len() as u64, released_jobs }))
}

/// List the first steps that differ between two jobs, matched by name
#[utoipa::path(
    get, path = "/v1/jobs/{job}/differences/{other_job}",
    params(("job" = String, Path), ("other_job" = String, Path)),
    responses((status = 200, body = Vec<DifferenceRecord>))
)]
async fn list_differences(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path((job, other_job)): Path<(JobId, JobId)>,
) -> Result<Json<Vec<DifferenceRecord>>> {
    let (_, job, reader) = gateway.resolve_readable_job(caller, job).await?;
    let first = gateway.load_job_graph(reader, job).await?;
    let (_, other_job, reader) = gateway.resolve_readable_job(caller, other_job).await?;
    let second = gateway.load_job_graph(reader, other_job).await?;
    let differences = gateway.run_blocking(move || find_first_differences(&first, &second)).await;
    let records = differences.into_iter().map(|difference| {
        let [first_computation, second_computation] = difference.computations;
        DifferenceRecord {
            name: difference.name,
            first_computation,
            second_computation,
            causes: difference.causes,
        }
    });
    Ok(Json(records.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_keeps_at_most_twice_the_objects_of_its_largest_graph() {
        let measure_kept_bytes = |size_bytes, max_graph_bytes| {
            let mut cache = ObjectCache { size_bytes, max_graph_bytes, ..ObjectCache::default() };
            cache.clear_if_full();
            cache.size_bytes
        };
        assert_eq!(measure_kept_bytes(MIN_CACHE_BYTES, 1), MIN_CACHE_BYTES);
        assert_eq!(measure_kept_bytes(MIN_CACHE_BYTES + 1, 1), 0);
        assert_eq!(measure_kept_bytes(2 << 30, 1 << 30), 2 << 30);
        assert_eq!(measure_kept_bytes(3 << 30, 1 << 30), 0);
    }
}
