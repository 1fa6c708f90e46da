//! Nodes that stay up although their disks have no space for a job's description.

use crate::deletion::wait_until;
use crate::harness::{Cluster, TENANT, create_reduction, parse_graph};
use futures::future::join_all;
use hashfold_control::{Attachment, Command, JobSpec, SpecOptions};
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

async fn wait_for_description(cluster: &Cluster, job: JobId, expected: &str) {
    let mut waiting_for = None;
    for _ in 0..120 {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
        waiting_for = status.waiting_for;
        if waiting_for.as_ref().is_some_and(|text| text.contains(expected)) {
            return;
        }
    }
    panic!("waiting_for is {waiting_for:?}, expected {expected:?}");
}

#[tokio::test(start_paused = true)]
async fn job_whose_step_records_fit_on_no_three_nodes_says_so() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = create_reduction(20, |index| format!("spin 20000000 sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    for disk in (2..5).map(|node| cluster.get_disk(node)) {
        disk.set_capacity(Some(disk.get_used_bytes()));
    }
    wait_for_description(&cluster, job, "disk space for the records").await;
    (2..5).for_each(|node| cluster.get_disk(node).set_capacity(None));
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn job_with_settings_of_an_unknown_version_waits_until_it_is_cancelled() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = create_reduction(2, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let (node, job) = (cluster.get_gateway(), JobId([9; 16]));
    let description = Attachment::Inline(parse_graph(&lines).encode().into());
    let options =
        SpecOptions { queued_step_count: Some(3), settings: &[200], ..SpecOptions::default() };
    let options = options.encode().into();
    let spec = JobSpec { tenant: TENANT, description, options, submitted_at_ms: 0 };
    let command = Command::Start { job, spec, coordinator: 0, coverage: None };
    node.control().propose(command).await.unwrap();
    wait_for_description(&cluster, job, "decode its settings").await;
    assert_eq!(cluster.sum_loads(|load| load.execution_count), 0);
    node.jobs.cancel_job(TENANT, job).await.unwrap();
    assert_eq!(cluster.wait_for_report(job).await.status.state, JobState::Cancelled);
    cluster.run_checked(&lines).await;
}
