//! The first steps of a graph execute before its job starts, and only the job is billed for them.

use crate::harness::{Cluster, TENANT, create_reduction, parse_graph};
use hashfold_model::{JobId, TenantId};
use hashfold_replication::{Effort, LocateError};
use serde_json::Value;
use std::time::Duration;

const JOB: JobId = JobId([7; 16]);
const PREFIX_STEP_COUNT: usize = 18;

/// Returns a reduction of 16 leaves, once `tenant` has sent its first lines and their run has ended.
async fn run_prefix(cluster: &mut Cluster, tenant: TenantId) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend(create_reduction(16, |index| format!("sum {}", 1 << index)));
    let prefix = parse_graph(&lines[..=PREFIX_STEP_COUNT]);
    cluster.get_gateway().jobs.start_prefix(tenant, JOB, &prefix.encode()).unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;
    lines
}

async fn start_cluster() -> Cluster {
    Cluster::start_with_options(5, |options| options.check_rate = 0.0).await
}

#[tokio::test(start_paused = true)]
async fn job_pays_for_its_prefix_and_does_not_repeat_it() {
    let mut cluster = start_cluster().await;
    let lines = run_prefix(&mut cluster, TENANT).await;
    assert_eq!(cluster.sum_loads(|load| load.execution_count), PREFIX_STEP_COUNT as u64);
    let totals = cluster.run_checked(&lines).await.status.totals;
    assert_eq!((totals.execution_count, totals.memo_hit_count), (21, 0));
    assert_eq!(totals.price, cluster.compute_price(&lines));
    assert_eq!(cluster.sum_loads(|load| load.execution_count), 21);
}

#[tokio::test(start_paused = true)]
async fn prefix_without_a_job_leaves_no_origin_or_grant() {
    let mut cluster = start_cluster().await;
    let lines = run_prefix(&mut cluster, TENANT).await;
    let replication = cluster.get_gateway().replication();
    let hashes = parse_graph(&lines[..=PREFIX_STEP_COUNT]).compute_hashes();
    for record in replication.read_step_records(&hashes, Effort::Thorough).await {
        let record = record.unwrap();
        assert_eq!((record.find_origin(TENANT), record.claims.len()), (None, 0));
        let value = record.find_hit(&[]).unwrap().outcome.get_value().unwrap();
        let locations = replication.locate_objects(Some(TENANT), &[value.hash]).await;
        assert_eq!(locations, [Err(LocateError::NotFound)]);
    }
}

#[tokio::test(start_paused = true)]
async fn prefix_with_another_tenants_object_executes_nothing() {
    let mut cluster = start_cluster().await;
    run_prefix(&mut cluster, TenantId(1)).await;
    assert_eq!(cluster.sum_loads(|load| load.execution_count), 0);
}
