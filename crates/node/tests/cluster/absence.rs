//! No request takes a record that is out of reach for an absent one.

use crate::deletion::{count_copies, is_readable, put_objects, wait_until};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::Command;
use hashfold_model::{Hash, NodeIndex, Object, REPLICA_COUNT};
use hashfold_node::{JobError, JobOptions, ObjectStatus, extract_ancestry};
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

const LEAF_COUNT: usize = 40;

/// The module, and steps with distinct results.
async fn create_leaves(cluster: &mut Cluster) -> Vec<Value> {
    let create_leaf = |index| {
        create_step(&format!("leaf-{index}"), "toolbox", &format!("generate 3000 {index}"), &[])
    };
    [vec![cluster.upload_module("toolbox").await], (0..LEAF_COUNT).map(create_leaf).collect()]
        .concat()
}

/// `leaves`, and one output that reads them all.
fn add_consumer(leaves: &[Value], command: &str) -> Vec<Value> {
    let names = Vec::from_iter(leaves[1..].iter().map(|line| line["name"].as_str().unwrap()));
    [leaves, &[create_step("output", "toolbox", command, &names)]].concat()
}

async fn stop_nodes(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|node| cluster.crash_node(*node));
    let view = cluster.get_gateway().control().subscribe_view();
    wait_until("the nodes are marked down", || {
        nodes.iter().all(|node| !view.borrow().is_up(*node))
    })
    .await;
}

async fn start_nodes(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    for node in nodes {
        cluster.start_node(*node).await;
    }
    cluster.wait_until_ready().await;
    sleep(Duration::from_secs(100)).await;
}

#[tokio::test(start_paused = true)]
async fn a_receipt_stores_a_removed_result_again_while_three_nodes_are_down() {
    let mut cluster = Cluster::start(7).await;
    let leaves = create_leaves(&mut cluster).await;
    let released = cluster.run_checked(&leaves).await;
    cluster.run_checked(&add_consumer(&leaves, "checksum")).await;
    let node = cluster.get_gateway().clone();
    node.retention.release_job(TENANT, released.status.job).await.unwrap();
    stop_nodes(&mut cluster, &[4, 5, 6]).await;

    let (graph, mut signed_hashes) = (parse_graph(&leaves), Vec::<Hash>::new());
    for step in 0..10 {
        let ancestry = extract_ancestry(&graph, step);
        let hashes = ancestry.compute_hashes();
        match node.jobs.publish_steps(TENANT, ancestry, &[0], &hashes).await {
            Ok(answers) => signed_hashes.push(answers[0].get_result().unwrap().hash),
            Err(error) => assert!(matches!(error, JobError::Unavailable(_)), "{error}"),
        }
    }
    assert!(!signed_hashes.is_empty());
    start_nodes(&mut cluster, &[4, 5, 6]).await;
    for hash in signed_hashes {
        assert!(is_readable(&node, hash).await);
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_are_released_after_three_nodes_have_failed_in_turn() {
    let mut cluster = Cluster::start(9).await;
    for node in 6..9 {
        stop_nodes(&mut cluster, &[node]).await;
        sleep(Duration::from_secs(100)).await;
    }
    let leaves = create_leaves(&mut cluster).await;
    let report = cluster.run_checked(&leaves).await;
    cluster.get_gateway().retention.release_job(TENANT, report.status.job).await.unwrap();
    let hash = report.outputs[0].get_result().unwrap().hash;
    wait_until("the result is collected", || count_copies(&cluster, &hash) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_is_released_while_three_nodes_are_down_and_its_results_are_removed_later() {
    let mut cluster = Cluster::start(7).await;
    let leaves = create_leaves(&mut cluster).await;
    stop_nodes(&mut cluster, &[4, 5, 6]).await;
    let report = cluster.run_checked(&leaves).await;
    let (node, job) = (cluster.get_gateway().clone(), report.status.job);
    let result = node.retention.release_job(TENANT, job).await;
    assert!(matches!(result, Err(JobError::Unavailable(_))), "{result:?}");
    assert_eq!(node.control().is_job_released(TENANT, job), Ok(true));
    let hash = report.outputs[0].get_result().unwrap().hash;
    assert_eq!(count_copies(&cluster, &hash), REPLICA_COUNT);

    start_nodes(&mut cluster, &[4, 5, 6]).await;
    wait_until("the result is collected", || count_copies(&cluster, &hash) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_delayed_deletion_spares_a_later_upload_whose_record_is_unreachable() {
    let mut cluster = Cluster::start(7).await;
    let blob = Object::from_blob("uploaded twice");
    let (hash, view) = (blob.handle().hash, cluster.get_gateway().control().subscribe_view());
    let nodes = view.borrow().select_nodes(hash.get_prefix(), 7, |_| true);
    let (holders, substitutes, node) =
        (&nodes[..3], &nodes[3..6], cluster.nodes[&nodes[6]].clone());
    put_objects(&node, std::slice::from_ref(&blob)).await;
    let max_epoch = node.retention.read_removal_epoch(TENANT).await.unwrap();
    let other_hash = put_objects(&node, &[Object::from_blob("ends the epoch")]).await;
    node.retention.delete_uploads(TENANT, vec![other_hash], false, None).await.unwrap();

    holders.iter().for_each(|holder| cluster.crash_node(*holder));
    sleep(Duration::from_secs(10)).await;
    node.retention.upload_objects(TENANT, vec![(blob, 0)]).await.unwrap();
    substitutes.iter().for_each(|substitute| cluster.crash_node(*substitute));
    start_nodes(&mut cluster, holders).await;
    let result = node.retention.delete_uploads(TENANT, vec![hash], false, Some(max_epoch)).await;
    assert!(matches!(result, Err(JobError::Unavailable(_))), "{result:?}");
    start_nodes(&mut cluster, substitutes).await;
    assert!(is_readable(&node, hash).await);
}

#[tokio::test(start_paused = true)]
async fn ancestors_of_a_returned_result_stay_paid_after_three_disks_are_lost() {
    let mut cluster = Cluster::start(7).await;
    let mut leaves = create_leaves(&mut cluster).await;
    leaves.extend((0..400).map(|index| {
        create_step(&format!("echo-{index}"), "toolbox", &format!("echo {index}"), &[])
    }));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&add_consumer(&leaves, "checksum")), options).await;
    cluster.wait_for_report(job).await;
    let control = cluster.get_gateway().control().clone();
    wait_until("every change is confirmed", || {
        control.subscribe_view().borrow().stability().is_confirmed()
    })
    .await;
    (4..7).for_each(|node| cluster.destroy_node(node));
    start_nodes(&mut cluster, &[4, 5, 6]).await;
    assert!(cluster.get_gateway().get_health_report().lost_segment_count > 0);

    cluster.upload_module("toolbox").await;
    let report = cluster.run_checked(&add_consumer(&leaves, "length")).await;
    assert_eq!(report.status.totals.execution_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_that_is_removed_while_it_is_down_has_lost_nothing() {
    let mut cluster = Cluster::start(7).await;
    let node = cluster.get_gateway().clone();
    let (control, view) = (node.control(), node.control().subscribe_view());
    control.propose(Command::Drain { node: 6 }).await.unwrap();
    wait_until("the drain is marked", || control.find_drain_state((6, 0)).unwrap().is_marked).await;
    stop_nodes(&mut cluster, &[4, 5, 6]).await;
    control.propose(Command::Remove { node: 6 }).await.unwrap();
    wait_until("the node is removed", || view.borrow().find_member(6).is_none()).await;
    let results = node.storage.locate_current_objects(TENANT, &[Hash::default()]).await;
    assert!(matches!(results[..], [ObjectStatus::Absent(_)]), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_is_unavailable_until_one_of_three_unrepaired_nodes_returns() {
    let mut cluster = Cluster::start(7).await;
    let node = cluster.get_gateway().clone();
    let objects = Vec::from_iter((0..250).map(|index| Object::from_blob(format!("blob {index}"))));
    put_objects(&node, &objects).await;
    let hashes = Vec::from_iter(objects.iter().map(|object| object.handle().hash));
    stop_nodes(&mut cluster, &[4, 5, 6]).await;
    sleep(Duration::from_secs(100)).await;
    let result = node.retention.delete_uploads(TENANT, hashes.clone(), false, None).await;
    assert!(matches!(result, Err(JobError::Unavailable(_))), "{result:?}");

    start_nodes(&mut cluster, &[4]).await;
    node.retention.delete_uploads(TENANT, hashes.clone(), false, None).await.unwrap();
    let results = node.storage.locate_current_objects(TENANT, &hashes).await;
    assert!(results.iter().all(|result| matches!(result, ObjectStatus::Absent(_))));
}
