//! Nodes that reach the leader, but too few others.

use crate::harness::{Cluster, TENANT, create_reduction, create_step, parse_graph};
use hashfold_model::{NodeIndex, Object, TenantId};
use hashfold_node::{JobOptions, JobState};
use std::time::Duration;
use tokio::time::sleep;

const DETECTION_TIME: Duration = Duration::from_secs(30);

async fn start_cluster(node_count: u32) -> Cluster {
    let cluster = Cluster::start(node_count).await;
    sleep(Duration::from_secs(5)).await;
    cluster
}

fn get_leader(cluster: &Cluster) -> NodeIndex {
    cluster.get_gateway().control().get_status().leader.unwrap()
}

/// Drops the packets from `node` to every other follower.
fn cut_off_follower(cluster: &Cluster, node: NodeIndex) {
    let leader = get_leader(cluster);
    assert_ne!(node, leader);
    let others = cluster.nodes.keys().filter(|other| ![node, leader].contains(other));
    others.for_each(|other| cluster.network.block_link(node, *other));
}

fn list_down_nodes(cluster: &Cluster) -> Vec<NodeIndex> {
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    view.members().iter().filter(|member| !member.is_up).map(|member| member.index).collect()
}

/// Cuts off node 3 once it coordinates a job. Returns the coordinator that has finished the job.
async fn run_on_cut_off_coordinator(extra_output_count: usize) -> NodeIndex {
    let mut cluster = start_cluster(5).await;
    let mut lines = create_reduction(64, |index| format!("spin 2000000 sum {index}"));
    let create_output = |index: usize| {
        create_step(&index.to_string(), "toolbox", &format!("spin 1000000 sum {index}"), &[])
    };
    lines.extend((0..extra_output_count).map(create_output));
    lines.push(cluster.upload_module("toolbox").await);
    let (job, description) = (hashfold_model::JobId([1; 16]), parse_graph(&lines).encode());
    let jobs = &cluster.nodes[&3].jobs;
    jobs.submit_job(TENANT, job, description.into(), JobOptions::default()).await.unwrap();
    cut_off_follower(&cluster, 3);
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    report.status.coordinator
}

/// The writes of so many outputs need read barriers, which the coordinator cannot pass.
#[tokio::test(start_paused = true)]
async fn job_leaves_a_coordinator_that_reaches_only_the_leader() {
    assert_ne!(run_on_cut_off_coordinator(64).await, 3);
}

#[tokio::test(start_paused = true)]
async fn job_with_one_output_finishes_although_its_coordinator_reaches_only_the_leader() {
    run_on_cut_off_coordinator(0).await;
}

#[tokio::test(start_paused = true)]
async fn job_finishes_on_a_cut_off_coordinator_that_a_majority_needs() {
    let mut cluster = start_cluster(5).await;
    let mut lines = create_reduction(64, |index| format!("spin 2000000 sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    [3, 4].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(DETECTION_TIME).await;
    let (job, description) = (hashfold_model::JobId([1; 16]), parse_graph(&lines).encode());
    let jobs = &cluster.nodes[&1].jobs;
    jobs.submit_job(TENANT, job, description.into(), JobOptions::default()).await.unwrap();
    cluster.network.partition(&[1], &[2]);
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    assert_eq!(report.status.coordinator, 1);
}

#[tokio::test(start_paused = true)]
async fn steps_leave_a_worker_that_reaches_only_the_leader() {
    let mut cluster = start_cluster(5).await;
    let mut lines = create_reduction(64, |index| format!("spin 2000000 sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    cluster.network.partition(&[3], &[1, 2, 4]);
    // Until the worker finds its peers silent, its writes take detours through the leader.
    [1, 2, 4].into_iter().for_each(|node| cluster.nodes[&3].transport().probe_peer(node));
    sleep(Duration::from_secs(2)).await;
    cluster.run_checked(&lines).await;
    assert!(cluster.nodes[&3].worker.get_worker_load().execution_count > 0);
}

#[tokio::test(start_paused = true)]
async fn idle_node_is_down_for_as_long_as_it_reaches_only_the_leader() {
    for node_count in [5, 12, 70] {
        let cluster = start_cluster(node_count).await;
        cut_off_follower(&cluster, 3);
        sleep(2 * DETECTION_TIME).await;
        let views = cluster.get_gateway().control().subscribe_view();
        let version = views.borrow().version();
        sleep(DETECTION_TIME).await;
        assert_eq!((list_down_nodes(&cluster), views.borrow().version()), (vec![3], version));
        cluster.network.heal();
        sleep(DETECTION_TIME).await;
        assert_eq!(list_down_nodes(&cluster), [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn storage_is_reserved_while_its_quota_coordinator_reaches_only_the_leader() {
    let cluster = start_cluster(5).await;
    cut_off_follower(&cluster, 3);
    sleep(DETECTION_TIME).await;
    for tenant in (0..32).map(TenantId) {
        let replication = cluster.nodes[&2].replication();
        assert_eq!(replication.run_within_quota(tenant, 1000, 10, async {}).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_miss_only_a_minority_stay_up() {
    for (node_count, left, right) in [(3, &[1][..], &[2][..]), (5, &[1, 2], &[3, 4])] {
        let cluster = start_cluster(node_count).await;
        assert_eq!(get_leader(&cluster), 0);
        cluster.network.partition(left, right);
        sleep(2 * DETECTION_TIME).await;
        assert_eq!(list_down_nodes(&cluster), [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_reach_only_half_of_the_members_are_down() {
    let cluster = start_cluster(6).await;
    cluster.network.partition(&[1, 2], &[3, 4, 5]);
    sleep(DETECTION_TIME).await;
    assert_eq!(list_down_nodes(&cluster), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn job_finishes_if_every_follower_reaches_only_the_leader() {
    let mut cluster = start_cluster(5).await;
    let mut lines = create_reduction(64, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    (1..5).for_each(|node| cut_off_follower(&cluster, node));
    assert_eq!(cluster.run_checked(&lines).await.status.state, JobState::Succeeded);
}

#[tokio::test(start_paused = true)]
async fn steps_leave_cut_off_workers_that_stay_up() {
    for (node_count, live_count) in [(5, 3), (5, 5), (7, 7)] {
        // After the short delay, the workers take steps before they know that they are cut off.
        for delay in [Duration::from_secs(3), DETECTION_TIME] {
            let mut cluster = start_cluster(node_count).await;
            let mut lines = create_reduction(64, |index| format!("spin 2000000 sum {index}"));
            lines.push(cluster.upload_module("toolbox").await);
            (live_count..node_count).for_each(|node| cluster.crash_node(node));
            for node in 1..live_count {
                cut_off_follower(&cluster, node);
                let peers = (1..node_count).filter(|peer| *peer != node);
                peers.for_each(|peer| cluster.nodes[&node].transport().probe_peer(peer));
            }
            sleep(delay).await;
            cluster.run_checked(&lines).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_receives_nothing_stops_repeating_its_writes() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        if !options.control.descriptor.address.starts_with("node-0") {
            (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
        }
    })
    .await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("step", "toolbox", "spin 200000000 echo done", &[]),
    ];
    cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    while cluster.sum_loads(|load| load.busy_slot_count.into()) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    (1..5).for_each(|node| cluster.network.block_link(node, 0));
    let count_requests = || {
        let methods = cluster.nodes[&0].transport().list_method_counts().into_iter();
        let methods = methods.filter(|counts| (200..300).contains(&counts.method));
        methods.map(|counts| counts.request_count).sum::<u64>()
    };
    let first_count = count_requests();
    sleep(4 * DETECTION_TIME).await;
    let second_count = count_requests();
    assert!(second_count > first_count);
    sleep(DETECTION_TIME).await;
    assert!(count_requests() - second_count < 30, "{}", count_requests() - second_count);
}

/// The view must stay the same, and have `expected_up_count` members that are up.
async fn assert_uploads_succeed(cluster: &mut Cluster, expected_up_count: usize) {
    sleep(2 * DETECTION_TIME).await;
    assert_eq!(get_leader(cluster), 0);
    let views = cluster.get_gateway().control().subscribe_view();
    let view = views.borrow().clone();
    assert_eq!(view.members().iter().filter(|member| member.is_up).count(), expected_up_count);
    for number in 0..30 {
        cluster.upload_scattered_blob("blob", vec![number; 50]).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(views.borrow().version(), view.version());
}

#[tokio::test(start_paused = true)]
async fn cut_off_nodes_stay_up_while_a_majority_needs_them() {
    for (node_count, live_count, expected_up_count) in [(5, 3, 3), (5, 5, 3), (7, 4, 4), (7, 7, 4)]
    {
        let mut cluster = start_cluster(node_count).await;
        (live_count..node_count).for_each(|node| cluster.crash_node(node));
        (1..live_count).for_each(|node| cut_off_follower(&cluster, node));
        assert_uploads_succeed(&mut cluster, expected_up_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cut_off_node_is_marked_up_when_others_fail() {
    let mut cluster = start_cluster(5).await;
    cut_off_follower(&cluster, 3);
    assert_uploads_succeed(&mut cluster, 4).await;
    [1, 2].into_iter().for_each(|node| cluster.crash_node(node));
    assert_uploads_succeed(&mut cluster, 3).await;
}

async fn execute_twice_across_cut(left: &[NodeIndex], right: &[NodeIndex]) {
    let mut cluster = start_cluster(5).await;
    let mut lines = create_reduction(256, |index| format!("sum {}", index * index));
    lines.push(cluster.upload_module("toolbox").await);
    cluster.network.partition(left, right);
    sleep(DETECTION_TIME).await;
    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn checks_leave_a_worker_that_cannot_reach_their_inputs() {
    execute_twice_across_cut(&[1, 2], &[3]).await;
}

#[tokio::test(start_paused = true)]
async fn job_finishes_while_two_pairs_of_workers_miss_each_other() {
    execute_twice_across_cut(&[1, 2], &[3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_misses_all_holders_of_a_record_reads_it_or_is_marked_down() {
    let cluster = start_cluster(9).await;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    let list_holders = |blob: &Object| view.select_holders(blob.handle().hash.get_prefix());
    let is_remote = |blob: &Object| list_holders(blob).iter().all(|node| ![0, 3].contains(node));
    let blob = (0..).map(|index| Object::from_blob(format!("{index}"))).find(is_remote).unwrap();
    let (hash, holders) = (blob.handle().hash, list_holders(&blob));
    let replication = cluster.nodes[&3].replication();
    replication.store_objects(TENANT, hash.get_prefix(), vec![blob]).await.unwrap();
    cluster.network.partition(&[3], &holders);
    sleep(2 * DETECTION_TIME).await;
    let is_located = replication.locate_objects(Some(TENANT), &[hash]).await[0].is_ok();
    let is_down = list_down_nodes(&cluster).contains(&3);
    assert!(is_located || is_down, "the node stays up without access to a record");
}
