//! What packs restore after the loss of a minority, and at what cost.

use crate::deletion::{count_copies, is_readable};
use crate::faulty_engine::{set_refusal, start_faulty_nodes};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use futures::future::join_all;
use hashfold_control::{Attachment, Command, JobSpec};
use hashfold_model::{Hash, JobId, NodeIndex, Object, wire};
use hashfold_node::{AnswerStatus, JobOptions};
use hashfold_replication::Grant;
use hashfold_store::Disk;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

const CLUSTER_SIZE: u32 = 9;
const INPUT_COUNT: u32 = 1800;
const INPUT_BYTES: usize = 8 << 10;
const FIND_OBJECTS: u16 = 222;
const RESTORE_OBJECTS: u16 = 320;

pub fn sum_method_bytes(cluster: &Cluster, method: u16) -> u64 {
    let counts = cluster.nodes.values().flat_map(|node| node.transport().list_method_counts());
    counts.filter(|counts| counts.method == method).map(|counts| counts.bytes).sum()
}

/// Returns an accepted job, its graph, and the number of its inputs that were on `crashed_nodes` only.
async fn lose_inputs(cluster: &mut Cluster, crashed_nodes: [u32; 4]) -> (JobId, Vec<Value>, u64) {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..INPUT_COUNT {
        let (input, bytes) = (format!("input-{index}"), format!("{index:0INPUT_BYTES$}"));
        lines.push(cluster.upload_scattered_blob(&input, bytes.into()).await);
        let command = "spin 500000 sum";
        lines.push(create_step(&format!("output-{index}"), "toolbox", command, &[&input]));
    }
    let graph = parse_graph(&lines);
    let job = cluster.submit_graph(&graph, JobOptions::default()).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    crashed_nodes.iter().for_each(|node| cluster.crash_node(*node));
    let is_stored = |hash| cluster.nodes.values().any(|node| node.store().is_durable(hash));
    let lost_count = graph.objects().iter().filter(|hash| !is_stored(hash)).count() as u64;

    (job, lines, lost_count)
}

#[tokio::test(start_paused = true)]
async fn steps_with_live_inputs_finish_while_lost_inputs_are_restored() {
    for crashed_nodes in [[0, 2, 4, 6], [1, 2, 4, 6]] {
        let mut cluster = Cluster::start(CLUSTER_SIZE).await;
        let (job, _, lost_count) = lose_inputs(&mut cluster, crashed_nodes).await;
        (0..CLUSTER_SIZE).for_each(|node| cluster.network.block_method(node, RESTORE_OBJECTS));
        sleep(Duration::from_secs(30)).await;
        let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
        let waiting_count = u64::from(INPUT_COUNT) - status.finished_step_count;
        assert!(
            (1..=lost_count).contains(&waiting_count),
            "{lost_count} inputs are lost: {status:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn lost_inputs_are_restored_once_and_before_workers_search_for_them() {
    for crashed_nodes in [[0, 2, 4, 6], [1, 2, 4, 6]] {
        let mut cluster = Cluster::start(CLUSTER_SIZE).await;
        let (job, lines, lost_count) = lose_inputs(&mut cluster, crashed_nodes).await;
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
        let counts = || cluster.nodes.values().map(|node| node.archive().get_restoration_counts());
        let restored_count: u64 = counts().map(|counts| counts.restored_object_count).sum();
        // The description may be lost too.
        assert!(
            (lost_count..=lost_count + 1).contains(&restored_count),
            "{restored_count} objects were restored, and {lost_count} lost"
        );
        let searched_count = sum_method_bytes(&cluster, FIND_OBJECTS) / (2 * 32 * 4);
        assert!(searched_count < lost_count / 2, "{searched_count} of {lost_count} were searched");
    }
}

async fn upload_blobs(cluster: &Cluster, grant: &Grant) -> Vec<Hash> {
    let blobs = (0..300).map(|index| Object::from_blob(format!("blob {index}")));
    let blobs = Vec::from_iter(blobs.map(|blob| (blob.clone(), blob.handle().hash.get_prefix())));
    let hashes = blobs.iter().map(|(blob, _)| blob.handle().hash).collect();
    cluster.get_gateway().replication().store_granted_objects(grant, blobs).await.unwrap();
    hashes
}

/// Destroys the three holders of `hash`, which must have had every copy of one of `other_hashes`.
async fn destroy_holders(cluster: &mut Cluster, hash: Hash, other_hashes: &[Hash]) {
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    view.select_holders(hash.get_prefix()).into_iter().for_each(|node| cluster.destroy_node(node));
    sleep(Duration::from_secs(10)).await;
    assert!(other_hashes.iter().any(|hash| count_copies(cluster, hash) == 0));
}

pub async fn count_readable_objects(cluster: &Cluster, hashes: &[Hash]) -> usize {
    let reads = hashes.iter().map(|hash| is_readable(cluster.get_gateway(), *hash));
    join_all(reads).await.into_iter().filter(|is_readable| *is_readable).count()
}

#[tokio::test(start_paused = true)]
async fn protected_objects_survive_a_minority_unless_they_are_deleted() {
    let mut cluster = Cluster::start(7).await;
    let node = cluster.get_gateway().clone();
    let hashes = upload_blobs(&cluster, &Grant::for_upload(TENANT, 0)).await;
    let locations = node.storage.locate_current_objects(TENANT, &hashes).await;
    let locations = locations.into_iter().map(|status| status.into_readable().unwrap()).collect();
    node.archive().protect_objects(TENANT, locations).await.unwrap();
    let (deleted, kept) = hashes.split_at(hashes.len() / 2);
    node.retention.delete_uploads(TENANT, deleted.to_vec(), false, None).await.unwrap();

    destroy_holders(&mut cluster, deleted[0], kept).await;
    assert_eq!(count_readable_objects(&cluster, kept).await, kept.len());
    assert_eq!(count_readable_objects(&cluster, deleted).await, 0);
}

pub async fn protect_objects(cluster: &Cluster, hashes: &[Hash]) {
    let node = cluster.get_gateway();
    let locations = node.replication().locate_objects(Some(TENANT), hashes).await;
    let locations = locations.into_iter().map(Result::unwrap).collect();
    node.archive().protect_objects(TENANT, locations).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn packs_supply_objects_after_one_of_their_three_failed_holders_is_replaced() {
    let mut cluster = Cluster::start(7).await;
    let mut hashes = Vec::new();
    for index in 0..20 {
        let blob = Object::from_blob(format!("blob {index}"));
        hashes.push(blob.handle().hash);
        cluster.upload_object("blob", blob, 6).await;
    }
    protect_objects(&cluster, &hashes).await;
    let mut holders = Vec::from_iter(cluster.nodes.keys().copied());
    holders.retain(|node| cluster.nodes[node].store().is_durable(&hashes[0]));
    holders.iter().for_each(|node| cluster.destroy_node(*node));
    cluster.start_node(holders[0]).await;
    sleep(Duration::from_secs(120)).await;
    assert_eq!(count_readable_objects(&cluster, &hashes).await, hashes.len());
}

#[tokio::test(start_paused = true)]
async fn packs_supply_a_stripe_whose_holders_have_failed_one_after_another() {
    let mut cluster = Cluster::start(16).await;
    let blob = Object::from_blob(vec![7; 12 << 20]);
    let hash = blob.handle().hash;
    cluster.upload_object("blob", blob, 15).await;
    protect_objects(&cluster, &[hash]).await;
    // The record stays reachable.
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    let record_holders = view.select_holders(hash.get_prefix());
    let mut nodes = (0..16).rev().filter(|node| !record_holders.contains(node));
    // With two holders down, the blob gets no replicas, and the repair is confirmed.
    nodes.by_ref().take(2).for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(180)).await;
    nodes.by_ref().take(2).for_each(|node| cluster.crash_node(node));
    cluster.nodes[&nodes.next().unwrap()].store().remove_objects(&[hash]).unwrap();
    cluster.nodes.values().for_each(|node| node.store().remove_copies(&[hash]).unwrap());
    sleep(Duration::from_secs(180)).await;
    assert_eq!(count_copies(&cluster, &hash), 0);
    assert!(is_readable(cluster.get_gateway(), hash).await);
}

#[tokio::test(start_paused = true)]
async fn packed_objects_regain_their_replicas_while_their_holders_stay_down() {
    let mut cluster = Cluster::start(7).await;
    let blob = Object::from_blob("blob");
    let hash = blob.handle().hash;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    let record_holder = view.select_holders(hash.get_prefix())[0];
    let mut positions = view.iterate_segments((0, u64::MAX)).map(|(first, _)| first);
    let position = positions.find(|p| !view.select_holders(*p).contains(&record_holder)).unwrap();
    cluster.store_object("blob", blob, position).await;
    protect_objects(&cluster, &[hash]).await;
    view.select_holders(position).into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(3800)).await;
    assert_eq!(count_copies(&cluster, &hash), 3);
}

/// The grant of an upload of store format 1. An odd `counter` deletes it.
fn create_version_1_grant(counter: u32) -> Grant {
    serde_json::from_value(json!({"tenant": TENANT, "version_1_counter": counter, "pins": []}))
        .unwrap()
}

#[tokio::test(start_paused = true)]
async fn packs_restore_only_those_inputs_that_no_deletion_of_format_1_can_have_taken() {
    let mut cluster = Cluster::start(7).await;
    let node = cluster.get_gateway().clone();
    let hashes = upload_blobs(&cluster, &create_version_1_grant(0)).await;
    let (deleted, kept) = hashes.split_at(hashes.len() / 2);
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for hash in &hashes {
        let mut step =
            create_step(&format!("length-{hash}"), "toolbox", "length", &[&hash.to_string()]);
        step["output"] = kept.contains(hash).into();
        lines.extend([json!({"name": hash, "hash": hash}), step]);
    }
    // Settings of version 2, with `requires_acceptance`.
    let options = wire::encode_versioned(2, &(false, None::<u64>, false, true, 300u64)).into();
    let description = Object::from_blob(parse_graph(&lines).encode());
    let (handle, grant) = (description.handle(), Grant::for_root(TENANT, 0));
    let objects = vec![(description, handle.hash.get_prefix())];
    node.replication().store_granted_objects(&grant, objects).await.unwrap();
    let (job, description) = (JobId([9; 16]), Attachment::Stored(handle));
    let spec = JobSpec { tenant: TENANT, description, options, submitted_at_ms: 0 };
    node.control()
        .propose(Command::Start { job, spec, coordinator: 0, coverage: None })
        .await
        .unwrap();
    cluster.wait_for_report(job).await;

    let deletion = Command::BeginDeletion { tenant: TENANT, job_count: 1, items: "".into() };
    node.control().propose(deletion).await.unwrap();
    let objects = node.replication().read_grants(TENANT, deleted, true).await;
    let objects = objects.into_iter().map(Result::unwrap).collect();
    node.replication().extend_grants(objects, &create_version_1_grant(1)).await.unwrap();
    assert_eq!(count_readable_objects(&cluster, deleted).await, 0);

    destroy_holders(&mut cluster, deleted[0], kept).await;
    assert_eq!(count_readable_objects(&cluster, deleted).await, 0);
    assert_eq!(count_readable_objects(&cluster, kept).await, kept.len());
}

async fn restart_with_damaged_file(cluster: &mut Cluster, node: NodeIndex, file_name: &str) {
    cluster.crash_node(node);
    let file = cluster.get_disk(node).open_file(file_name).unwrap().unwrap();
    let garbage = vec![0xAA; file.get_length().unwrap() as usize - 1000];
    file.write_at(1000, &garbage).and_then(|()| file.sync()).unwrap();
    cluster.start_node(node).await;
}

/// Damages `file_name` on one node and destroys two others, which the loss registry counts as no loss.
async fn check_wait_beside_damaged_file(file_name: &str) {
    let mut cluster = Cluster::start(7).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend((0..300).map(|index| {
        create_step(&format!("output-{index}"), "toolbox", &format!("sum {index}"), &[])
    }));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    cluster.wait_for_report(job).await;
    sleep(Duration::from_secs(5)).await;

    [5, 6].into_iter().for_each(|node| cluster.destroy_node(node));
    restart_with_damaged_file(&mut cluster, 4, file_name).await;
    sleep(Duration::from_secs(3)).await;

    let waiting = async {
        loop {
            match cluster.get_gateway().jobs.wait_for_report(TENANT, job).await {
                Ok(report) => return report,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    let report = tokio::time::timeout(Duration::from_secs(120), waiting).await.unwrap();
    for answer in report.outputs {
        let AnswerStatus::Ok(handle) = answer.status else { panic!("{answer:?}") };
        assert!(is_readable(cluster.get_gateway(), handle.hash).await, "{:?}", answer.name);
    }
}

#[tokio::test(start_paused = true)]
async fn wait_recomputes_outputs_whose_last_record_is_damaged() {
    check_wait_beside_damaged_file("object_records.log").await;
}

#[tokio::test(start_paused = true)]
async fn wait_recomputes_outputs_whose_last_copy_is_damaged() {
    check_wait_beside_damaged_file("objects.durable.00000000.segment").await;
}

#[tokio::test(start_paused = true)]
async fn wait_rebuilds_a_report_whose_last_copy_is_damaged() {
    let (mut cluster, engines) = start_faulty_nodes(7, |_| {}).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend((0..300).map(|index| {
        create_step(&format!("output-{index}"), "toolbox", &format!("sum {index}"), &[])
    }));
    // A job that is accepted before its end has no pack of its report.
    set_refusal(&engines, |request| request.application.args.join(" ") == "sum 0");
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    set_refusal(&engines, |_| false);
    let expected = cluster.wait_for_report(job).await.outputs;
    sleep(Duration::from_secs(5)).await;

    let control = cluster.get_gateway().control();
    let report = control.get_job(job).unwrap().unwrap().end.unwrap().report;
    let position = report.find_stored_hash().unwrap().get_prefix();
    let holders = control.subscribe_view().borrow().select_holders(position);
    // The job's coordinator has the report in its cache.
    restart_with_damaged_file(&mut cluster, 0, "objects.cache.00000000.segment").await;
    cluster.wait_until_ready().await;
    holders[1..].iter().for_each(|node| cluster.destroy_node(*node));
    restart_with_damaged_file(&mut cluster, holders[0], "objects.durable.00000000.segment").await;
    sleep(Duration::from_secs(3)).await;

    let reader = &cluster.nodes[&(1..7).find(|node| !holders.contains(node)).unwrap()];
    let waiting = async {
        loop {
            match reader.jobs.wait_for_report(TENANT, job).await {
                Ok(report) => return report,
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
    };
    let report = tokio::time::timeout(Duration::from_secs(120), waiting).await.unwrap();
    assert_eq!(report.outputs, expected);
    assert!(report.timeline.samples.is_empty(), "the stored report was readable");
}
