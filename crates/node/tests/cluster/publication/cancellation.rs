//! A cancellation ends a job in every state, and the job pays for the steps that it had finished.

use crate::deletion::wait_until;
use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::publication::commit_unchecked_removal;
use hashfold_control::Command;
use hashfold_model::{JobId, NodeIndex, Object};
use hashfold_node::{JobOptions, JobState};
use serde_json::Value;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const JOB: JobId = JobId([9; 16]);
const STEP_COUNT: u64 = 20;

async fn create_graph(cluster: &mut Cluster, last_command: &str) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    let create_sum =
        |index| create_step(&format!("sum-{index}"), "toolbox", &format!("sum {index}"), &[]);
    lines.extend((0..STEP_COUNT).map(create_sum));
    lines.push(create_step("last", "toolbox", last_command, &[]));
    lines
}

/// Returns the leader and the job's coordinator, which is another node.
async fn start_job(cluster: &Cluster, lines: &[Value]) -> (NodeIndex, NodeIndex) {
    let leader = cluster.get_gateway().control().get_status().leader.unwrap();
    let (coordinator, description) = ((leader + 1) % 5, parse_graph(lines).encode().into());
    let jobs = &cluster.nodes[&coordinator].jobs;
    jobs.submit_job(TENANT, JOB, description, JobOptions::default()).await.unwrap();
    (leader, coordinator)
}

async fn cancel_job(cluster: &Cluster, node: NodeIndex) -> u64 {
    let jobs = &cluster.nodes[&node].jobs;
    timeout(Duration::from_secs(120), jobs.cancel_job(TENANT, JOB)).await.unwrap().unwrap();
    let status = jobs.get_job_status(TENANT, JOB).await.unwrap();
    assert_eq!(status.state, JobState::Cancelled);
    status.totals.execution_count
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_that_precedes_the_takeover_pays_for_the_finished_steps() {
    let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
    set_refusal(&engines, |request| request.application.args[0] == "echo");
    let lines = create_graph(&mut cluster, "echo blocked").await;
    let (leader, coordinator) = start_job(&cluster, &lines).await;
    sleep(Duration::from_secs(1)).await;
    cluster.crash_node(coordinator);
    cluster.nodes[&leader].control().propose(Command::Cancel { job: JOB }).await.unwrap();
    assert_eq!(cancel_job(&cluster, leader).await, STEP_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_cannot_publish_is_cancelled_and_pays_for_its_steps() {
    let mut cluster = Cluster::start(5).await;
    let lines = create_graph(&mut cluster, "sum 777").await;
    let (leader, coordinator) = start_job(&cluster, &lines).await;
    // The job waits for a removal of an output, and can then store nothing.
    let interruption = async {
        sleep(Duration::from_secs(2)).await;
        let others = Vec::from_iter((0..5).filter(|node| ![leader, coordinator].contains(node)));
        cluster.network.partition(&[coordinator], &others);
    };
    let (node, output) = (&cluster.nodes[&leader], Object::from_blob("777").handle().hash);
    commit_unchecked_removal(node, output, Vec::new(), interruption).await;
    wait_until("the coordinator has applied the removal", || {
        cluster.nodes[&coordinator].control().read_tombstone(TENANT, output) == Ok(1)
    })
    .await;
    assert_eq!(cancel_job(&cluster, leader).await, STEP_COUNT + 1);
}
