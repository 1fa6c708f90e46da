//! The report of determinism faults.

use super::jobs::PageParameters;
use crate::Gateway;
use crate::authentication::Caller;
use crate::error::Result;
use crate::extract::Query;
use axum::{Json, extract::State};
use hashfold_client::api::{AffectedOutput, EvidenceRecord, FaultRecord};
use hashfold_control::Fault;
use hashfold_model::{Graph, JobId, Map, Outcome, Set, StepIndex};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new().routes(routes!(list_faults))
}

/// Pairs of an index into `faults` and an output of `graph` that depends on that fault.
fn find_affected_outputs(
    job: JobId,
    graph: &Graph,
    faults: &[Fault],
) -> Vec<(usize, AffectedOutput)> {
    let hashes = graph.compute_hashes();
    let steps: Map<_, _> = hashes.iter().zip(0..).collect();
    let mut outputs = Vec::new();
    for (index, fault) in faults.iter().enumerate() {
        let keys = std::iter::once(&fault.key).chain(&fault.related_keys);
        let mut affected_steps: Set<StepIndex> =
            keys.filter_map(|key| steps.get(key).copied()).collect();
        let Some(&first_step) = affected_steps.iter().min() else { continue };
        for step in first_step..graph.step_count() as StepIndex {
            if graph.iterate_demands(step).any(|demand| affected_steps.contains(&demand)) {
                affected_steps.insert(step);
            }
        }
        let labels = graph.labels().iter();
        let labels = labels.filter(|label| label.is_output && affected_steps.contains(&label.step));
        outputs.extend(labels.map(|label| {
            let (name, computation) = (label.name.clone(), hashes[label.step as usize]);
            (index, AffectedOutput { job, name, computation })
        }));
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
        unsearched_job_count: 0,
    }
}

/// List the tenant's determinism faults, with the affected outputs of one page of its jobs
#[utoipa::path(
    get, path = "/v1/faults", params(PageParameters),
    responses((status = 200, body = Vec<FaultRecord>))
)]
async fn list_faults(
    State(gateway): State<Gateway>,
    caller: Caller,
    Query(page): Query<PageParameters>,
) -> Result<Json<Vec<FaultRecord>>> {
    let entries = gateway.list_entries(caller.tenant, page).await?;
    let faults = gateway.node.control().subscribe_faults().borrow().clone();
    let mut records: Vec<_> = faults.entries().iter().map(convert_fault).collect();
    if records.is_empty() {
        return Ok(Json(records));
    }
    for job in entries.into_iter().map(|entry| entry.id) {
        // A finished job's description may be lost with a minority, which must not hide the faults.
        let Ok(graph) = gateway.node.load_description(caller.tenant, job).await else {
            records.iter_mut().for_each(|record| record.unsearched_job_count += 1);
            continue;
        };
        let faults = faults.clone();
        let outputs =
            gateway.run_blocking(move || find_affected_outputs(job, &graph, faults.entries()));
        for (index, output) in outputs.await {
            records[index].affected_outputs.push(output);
        }
    }
    let visible_records = records.into_iter().zip(faults.entries()).filter(|(record, fault)| {
        caller.is_operator()
            || fault.tenants.contains(&caller.tenant)
            || !record.affected_outputs.is_empty()
    });
    Ok(Json(visible_records.map(|(record, _)| record).collect()))
}
