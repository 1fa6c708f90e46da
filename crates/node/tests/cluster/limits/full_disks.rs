//! Nodes that stay up although their disks have no space for a job's description.

use crate::deletion::wait_until;
use crate::harness::{Cluster, TENANT, create_reduction, parse_graph};
use futures::future::join_all;
use hashfold_model::JobId;
use hashfold_node::{JobOptions, JobState};
use serde_json::{Value, json};

const DESCRIPTION_BYTES: usize = 6 << 20;

/// Leaves space for the logs, the tables and small objects.
fn limit_disk(cluster: &Cluster, node: u32) {
    let disk = cluster.get_disk(node);
    disk.set_capacity(Some(disk.get_used_bytes() + DESCRIPTION_BYTES as u64 / 2));
}

async fn create_large_graph(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines = create_reduction(2, |index| format!("spin 200000000 sum {index}"));
    lines.push(json!({"name": "padding", "text": "x".repeat(DESCRIPTION_BYTES)}));
    lines.push(json!({"name": "prefix", "select": "padding", "offset": 0, "length": 8}));
    lines.push(cluster.upload_module("toolbox").await);
    lines
}

#[tokio::test(start_paused = true)]
async fn a_node_without_space_for_the_description_takes_over_a_job() {
    // Nor may a node keep the description in its memory cache.
    let mut cluster =
        Cluster::start_with_options(5, |options| options.memory_cache_bytes = 4 << 20).await;
    let lines = create_large_graph(&mut cluster).await;
    [3, 4].into_iter().for_each(|node| limit_disk(&cluster, node));
    // Each of the other nodes takes over one of these.
    let jobs = [1, 2, 3, 4].map(|id| JobId([id; 16]));
    let (node, description) = (cluster.get_gateway(), parse_graph(&lines).encode());
    let submit_job = async |job| {
        let options = JobOptions::default();
        node.jobs.submit_job(TENANT, job, description.clone().into(), options).await.unwrap();
        node.jobs.wait_until_accepted(TENANT, job).await.unwrap();
    };
    join_all(jobs.map(submit_job)).await;
    cluster.crash_node(0);
    let mut coordinators = Vec::new();
    for job in jobs {
        let report = cluster.wait_for_report(job).await;
        cluster.assert_answers(&lines, &report);
        coordinators.push(report.status.coordinator);
    }
    assert!(coordinators.iter().any(|node| *node >= 3), "{coordinators:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_expires_although_its_maintainer_has_no_space_for_the_description() {
    let mut cluster = Cluster::start(5).await;
    let graph = parse_graph(&create_large_graph(&mut cluster).await);
    // Node 0 maintains the first tenant.
    limit_disk(&cluster, 0);
    let (node, job) = (&cluster.nodes[&3], JobId([1; 16]));
    let options = JobOptions { expire_after_ms: Some(1000), ..JobOptions::default() };
    node.jobs.submit_job(TENANT, job, graph.encode().into(), options).await.unwrap();
    assert_eq!(cluster.wait_for_report(job).await.status.state, JobState::Succeeded);
    wait_until("the job expires", || node.control().is_job_released(TENANT, job) == Ok(true)).await;
}
