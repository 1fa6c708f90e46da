//! The report of determinism faults.

use super::job_list::select_tenant;
use crate::Gateway;
use crate::authentication::Caller;
use crate::error::Result;
use crate::extract::Query;
use axum::{Json, extract::State};
use futures::{StreamExt, stream};
use hashfold_client::api::{AffectedOutput, EvidenceRecord, FaultRecord, JobQuery};
use hashfold_control::Fault;
use hashfold_model::{Graph, Hash, JobId, Map, Outcome, Set};
use hashfold_node::Answer;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const PAGE_JOB_COUNT: usize = 1000;
/// Each holds a decoded description in memory.
const CONCURRENT_JOB_COUNT: usize = 4;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(list_faults))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct FaultParameters {
    /// The number of newer jobs to omit.
    skip: Option<u64>,
    /// The number of jobs to search. With `skip`, the default is 100. The maximum is 10000.
    limit: Option<usize>,
    /// The tenant whose jobs are searched. Only the operator may name another than its own.
    tenant: Option<String>,
}

/// For each faulted key, the indexes of the faults that list it.
type FaultIndexes = Map<Hash, Vec<usize>>;

fn index_faults(faults: &[Fault]) -> FaultIndexes {
    let mut indexes = FaultIndexes::default();
    for (index, fault) in faults.iter().enumerate() {
        for key in fault.related_keys.iter().chain([&fault.key]) {
            indexes.entry(*key).or_default().push(index);
        }
    }
    indexes
}

/// Pairs of the index of a fault and an output of `graph` that depends on that fault.
fn find_affected_outputs(
    job: JobId,
    graph: &Graph,
    indexes: &FaultIndexes,
) -> Vec<(usize, AffectedOutput)> {
    let hashes = graph.compute_hashes();
    let mut causes: Vec<Vec<usize>> = Vec::with_capacity(hashes.len());
    for (step, hash) in (0..).zip(&hashes) {
        let inherited = graph.iterate_demands(step).flat_map(|demand| &causes[demand as usize]);
        let mut faults: Vec<usize> =
            indexes.get(hash).into_iter().flatten().chain(inherited).copied().collect();
        faults.sort_unstable();
        faults.dedup();
        causes.push(faults);
    }
    let mut outputs = Vec::new();
    for label in graph.labels().iterate_outputs() {
        let (name, computation) = (label.name.to_owned(), hashes[label.step as usize]);
        let output = AffectedOutput { job, name, computation };
        outputs.extend(causes[label.step as usize].iter().map(|index| (*index, output.clone())));
    }
    outputs
}

fn convert_fault(fault: &Fault) -> FaultRecord {
    let evidence = fault.evidence.iter().map(|evidence| EvidenceRecord {
        node: evidence.node,
        outcome: match evidence.outcome {
            Outcome::Value(handle) => handle.hash.to_string(),
            Outcome::Failure(failure) => failure.to_string(),
        },
    });
    FaultRecord {
        computation: fault.key,
        evidence: evidence.collect(),
        engines: fault.engines.clone(),
        affected_outputs: Vec::new(),
        affected_jobs: Vec::new(),
        unsearched_job_count: 0,
    }
}

/// List the tenant's determinism faults, with the affected outputs of all its jobs, or of one page
#[utoipa::path(
    get, path = "/v1/faults", params(FaultParameters),
    responses((status = 200, body = Vec<FaultRecord>))
)]
async fn list_faults(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(FaultParameters { skip, limit, tenant: name }): Query<FaultParameters>,
) -> Result<Json<Vec<FaultRecord>>> {
    let control = gateway.node.control();
    let is_paged = skip.is_some() || limit.is_some();
    let query = JobQuery { skip, limit, tenant: name.clone(), ..JobQuery::default() };
    let matches = gateway.find_jobs(caller, query).await?;
    let mut entries = Vec::from_iter(matches.into_iter().map(|(_, entry)| entry));
    let tenant = select_tenant(control, caller, name.as_deref())?;
    let faults = control.subscribe_faults().borrow().clone();
    let mut records: Vec<_> = faults.entries().iter().map(convert_fault).collect();
    if records.is_empty() {
        return Ok(Json(records));
    }
    let indexes = Arc::new(index_faults(faults.entries()));
    let search_job = |(stored_id, job): (JobId, JobId)| {
        let (gateway, indexes) = (&gateway, indexes.clone());
        async move {
            let jobs = &gateway.node.jobs;
            if let Ok(graph) = jobs.load_description(tenant, stored_id).await {
                let search = move || find_affected_outputs(job, &graph, &indexes);
                return (gateway.run_blocking(search).await, true);
            }
            // The graph is released or lost. The report still names the outputs that are faulted.
            let answers = jobs.list_reported_outputs(tenant, stored_id).await.unwrap_or_default();
            let outputs = answers.into_iter().flat_map(|Answer { name, computation, .. }| {
                let output = AffectedOutput { job, name: name.unwrap_or_default(), computation };
                indexes.get(&computation).into_iter().flatten().map(move |i| (*i, output.clone()))
            });
            (outputs.collect(), false)
        }
    };
    // A job that is submitted meanwhile shifts the pages.
    let (mut searched_jobs, mut skip_count, mut unsearched_job_count) = (Set::default(), 0, 0);
    while !entries.is_empty() {
        skip_count += entries.len() as u64;
        entries.retain(|entry| searched_jobs.insert(entry.id));
        let jobs = Vec::from_iter(entries.iter().map(|job| (job.id, caller.get_visible_id(job))));
        let mut searches = stream::iter(jobs).map(search_job).buffered(CONCURRENT_JOB_COUNT);
        while let Some((outputs, is_complete)) = searches.next().await {
            unsearched_job_count += u64::from(!is_complete);
            for (index, output) in outputs {
                let FaultRecord { affected_outputs, affected_jobs, .. } = &mut records[index];
                if tenant == caller.tenant {
                    affected_outputs.push(output);
                } else if affected_jobs.last() != Some(&output.job) {
                    affected_jobs.push(output.job);
                }
            }
        }
        entries = match is_paged {
            true => Vec::new(),
            false => control.list_jobs(tenant, skip_count, PAGE_JOB_COUNT)?,
        };
    }
    records.iter_mut().for_each(|record| record.unsearched_job_count = unsearched_job_count);
    let visible_records = records.into_iter().zip(faults.entries()).filter(|(record, fault)| {
        caller.is_operator()
            || fault.tenants.contains(&caller.tenant)
            || !record.affected_outputs.is_empty()
    });
    Ok(Json(visible_records.map(|(record, _)| record).collect()))
}
