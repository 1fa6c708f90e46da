//! Which evaluations and inputs a release takes.

use crate::deletion::{create_directory, delete_object, is_readable};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::release::{send_inputs, wait_until_indexed};
use hashfold_model::{Hash, JobId, Object};
use hashfold_node::{DeletionStatus, Uploader};
use serde_json::json;

const INPUT_UPLOADER: Uploader = Uploader { tenant: TENANT, is_input: true, client_epoch: None };

/// Runs `N` jobs with one intermediate step, and evaluates it. Returns the jobs and the step's result.
async fn evaluate_shared_step<const N: usize>(cluster: &mut Cluster) -> ([JobId; N], Hash) {
    let shared =
        [cluster.upload_module("toolbox").await, create_step("a", "toolbox", "sum 5", &[])];
    let mut jobs = Vec::new();
    for index in 0..N {
        let output = create_step("b", "toolbox", &format!("sum 10{index}"), &["a"]);
        jobs.push(cluster.run_checked(&[&shared[..], &[output]].concat()).await.status.job);
    }
    let computation = parse_graph(&shared).compute_hashes()[0];
    let answer = cluster.get_gateway().jobs.evaluate_step(TENANT, computation).await.unwrap();
    (jobs.try_into().unwrap(), answer.get_result().unwrap().hash)
}

#[tokio::test(start_paused = true)]
async fn an_evaluation_stays_until_the_last_job_with_its_step_is_released() {
    for order in [[0, 1, 2], [0, 2, 1], [2, 1, 0]] {
        let mut cluster = Cluster::start(5).await;
        let (jobs, result) = evaluate_shared_step::<3>(&mut cluster).await;
        let toolbox = cluster.upload_module("toolbox").await;
        cluster.run_checked(&[toolbox, create_step("unrelated", "toolbox", "sum 6", &[])]).await;
        let node = cluster.get_gateway();
        for index in order {
            assert!(is_readable(node, result).await, "{order:?}, before job {index}");
            node.retention.release_job(TENANT, jobs[index]).await.unwrap();
        }
        assert!(!is_readable(node, result).await, "{order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_result_in_a_receipt_stays_until_the_last_job_with_its_step_is_released() {
    let mut cluster = Cluster::start(5).await;
    let shared =
        [cluster.upload_module("toolbox").await, create_step("a", "toolbox", "sum 5", &[])];
    let first_job = cluster.run_checked(&shared).await.status.job;
    let lines = [&shared[..], &[create_step("b", "toolbox", "sum 10", &["a"])]].concat();
    let second_job = cluster.run_checked(&lines).await.status.job;
    let (node, graph) = (cluster.get_gateway(), parse_graph(&shared));
    let hashes = graph.compute_hashes();
    let answers = node.jobs.publish_steps(TENANT, graph, &[0], &hashes).await.unwrap();
    let result = answers[0].get_result().unwrap().hash;
    node.retention.release_job(TENANT, first_job).await.unwrap();
    assert!(is_readable(node, result).await);
    node.retention.release_job(TENANT, second_job).await.unwrap();
    assert!(!is_readable(node, result).await);
}

#[tokio::test(start_paused = true)]
async fn one_of_two_concurrent_releases_takes_the_evaluation() {
    let mut cluster = Cluster::start(5).await;
    let (jobs, result) = evaluate_shared_step::<2>(&mut cluster).await;
    wait_until_indexed(&cluster).await;
    let release_job =
        |index: u32| cluster.nodes[&index].retention.release_job(TENANT, jobs[index as usize]);
    tokio::try_join!(release_job(0), release_job(1)).unwrap();
    assert!(!is_readable(cluster.get_gateway(), result).await);
}

#[tokio::test(start_paused = true)]
async fn a_release_takes_an_input_but_no_upload_that_is_a_literal_too() {
    let mut cluster = Cluster::start(5).await;
    let node = cluster.get_gateway().clone();
    let [input, upload] = ["input", "upload"].map(Object::from_blob);
    node.retention.upload_objects(INPUT_UPLOADER, vec![(input.clone(), 0)]).await.unwrap();
    let lines = [
        cluster.upload_module("toolbox").await,
        json!({"name": "input", "hash": input.handle().hash}),
        cluster.upload_scattered_blob("upload", "upload".into()).await,
        json!({"name": "first", "text": "input"}),
        json!({"name": "second", "text": "upload"}),
        create_step("output", "toolbox", "checksum", &["input", "upload", "first", "second"]),
    ];
    let job = cluster.run_lines(&lines).await.status.job;
    node.retention.release_job(TENANT, job).await.unwrap();
    assert!(!is_readable(&node, input.handle().hash).await);
    assert!(is_readable(&node, upload.handle().hash).await);
}

#[tokio::test(start_paused = true)]
async fn the_entries_of_a_deleted_input_tree_remain_as_uploads() {
    let mut cluster = Cluster::start(5).await;
    let node = cluster.get_gateway().clone();
    let inner = create_directory(&[Object::from_blob("nested")]);
    let outer = create_directory(&[Object::from_blob("file"), inner[1].clone()]);
    let toolbox = send_inputs(&mut cluster, &[&inner[..1], &outer].concat()).await.remove(0);
    let [nested, file, subtree, tree] =
        [&inner[0], &outer[0], &outer[1], &outer[2]].map(|object| object.handle().hash);
    assert_eq!(delete_object(&node, tree).await, DeletionStatus::Deleted);

    let lines = [
        toolbox,
        json!({"name": "file", "hash": file}),
        json!({"name": "subtree", "hash": subtree}),
        json!({"name": "nested", "select": "subtree", "path": "0000"}),
        create_step("output", "toolbox", "checksum", &["file", "nested"]),
    ];
    let job = cluster.run_lines(&lines).await.status.job;
    node.retention.release_job(TENANT, job).await.unwrap();
    assert_eq!(delete_object(&node, nested).await, DeletionStatus::EntryOf(subtree));
    for hash in [file, subtree, nested] {
        assert!(is_readable(&node, hash).await);
        assert_eq!(delete_object(&node, hash).await, DeletionStatus::Deleted);
    }
}
