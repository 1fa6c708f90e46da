//! The sweep removes what failures leave, and nothing else.

use crate::deletion::{
    count_copies, create_directory, get_hash, is_readable, put_objects, wait_until,
};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::publication::commit_unchecked_removal;
use crate::release::{send_inputs, wait_until_indexed};
use hashfold_control::{Attachment, Command, Settlement};
use hashfold_model::{Hash, JobId, Location, Object, StatementId};
use hashfold_node::{JobOptions, NodeOptions, RefUpdate};
use hashfold_replication::{FencingToken, Grant};
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

async fn start_cluster() -> Cluster {
    Cluster::start_with_options(5, |options| options.sweep_interval = SWEEP_INTERVAL).await
}

async fn wait_until_collected(cluster: &Cluster, hash: Hash) {
    wait_until("the copies are collected", || count_copies(cluster, &hash) == 0).await;
}

/// Stores `object` as a worker does for a job.
async fn store_for_root(cluster: &Cluster, object: Object) -> Hash {
    let (hash, replication) = (object.handle().hash, cluster.get_gateway().replication());
    let epoch = cluster.get_gateway().retention.read_removal_epoch(TENANT).await.unwrap();
    let grant = Grant::for_root(TENANT, epoch);
    replication.store_granted_objects(&grant, vec![(object, 0)]).await.unwrap();
    hash
}

/// Returns once the sweep has judged everything that was stored before the call.
async fn wait_for_sweeps(cluster: &Cluster, name: &str) {
    for round in 0..2 {
        let hash = store_for_root(cluster, Object::from_blob(format!("{name} {round}"))).await;
        wait_until_collected(cluster, hash).await;
    }
}

async fn create_outputs(cluster: &mut Cluster, count: usize) -> Vec<Value> {
    let create_output =
        |index| create_step(&format!("output-{index}"), "toolbox", &format!("echo {index}"), &[]);
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend((0..count).map(create_output));
    lines
}

/// Starts a job of `lines` and one more step, which never ends.
async fn start_blocked_job(cluster: &mut Cluster, mut lines: Vec<Value>) -> JobId {
    let input = cluster.upload_blob("input", b"unreachable".into(), 1).await;
    // The job waits for the last copy of this input.
    cluster.crash_node(1);
    cluster.nodes.values().for_each(|n| n.store().remove_objects(&[get_hash(&input)]).unwrap());
    lines.extend([input, create_step("blocked", "toolbox", "checksum", &["input"])]);
    cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn copies_without_a_record_are_collected_and_can_be_uploaded_later() {
    let cluster = start_cluster().await;
    let blob = Object::from_blob("interrupted");
    for node in cluster.nodes.values().take(3) {
        node.store().insert_durable(vec![(blob.clone(), 0)]).await.unwrap();
    }
    wait_until_collected(&cluster, blob.handle().hash).await;
    let hash = put_objects(cluster.get_gateway(), &[blob]).await;
    wait_for_sweeps(&cluster, "uploaded").await;
    assert_eq!(count_copies(&cluster, &hash), 3);
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_copies_were_collected_before_its_record_is_not_acknowledged() {
    let cluster = start_cluster().await;
    let (node, blob) = (cluster.get_gateway(), Object::from_blob("slow"));
    let handle = blob.handle();
    node.store().insert_cached(blob);
    let stall = async {
        assert_eq!(count_copies(&cluster, &handle.hash), 3);
        wait_until_collected(&cluster, handle.hash).await;
        true
    };
    let location = Location { handle, holders: Default::default() };
    let results = node
        .replication()
        .persist_objects_if(
            Grant::for_root(TENANT, 0),
            vec![location],
            stall,
            hashfold_replication::WriteBarrier::Immediate,
        )
        .await;
    assert_eq!(results[0].is_ok(), count_copies(&cluster, &handle.hash) == 3, "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_arrives_long_after_its_deletion_is_collected() {
    let cluster = start_cluster().await;
    let (node, blob) = (cluster.get_gateway(), Object::from_blob("late"));
    let hash = put_objects(node, std::slice::from_ref(&blob)).await;
    node.retention.delete_uploads(TENANT, vec![hash], false, None).await.unwrap();
    // Beyond the two passes that follow a removal.
    sleep(Duration::from_secs(120)).await;
    for node in cluster.nodes.values() {
        node.store().insert_durable(vec![(blob.clone(), 0)]).await.unwrap();
    }
    wait_until_collected(&cluster, hash).await;
}

#[tokio::test(start_paused = true)]
async fn objects_that_were_stored_for_no_root_are_removed() {
    let mut cluster = start_cluster().await;
    let lines = create_outputs(&mut cluster, 1).await;
    let report = cluster.run_checked(&lines).await;
    let node = cluster.get_gateway();
    let result = report.outputs[0].get_result().unwrap().hash;
    let meter = Default::default();
    let output =
        node.replication().fetch_by_hash(result, Default::default(), &meter).await.unwrap();
    let directory = create_directory(&[Object::from_blob("entry")]);
    let entry = put_objects(node, &directory[..1]).await;

    // The tree of an upload that failed.
    let tree = store_for_root(&cluster, directory[1].clone()).await;
    wait_until_collected(&cluster, tree).await;
    assert!(is_readable(node, entry).await && is_readable(node, result).await);

    // An output that a delayed worker stores after the release of its job.
    node.retention.release_job(TENANT, report.status.job).await.unwrap();
    store_for_root(&cluster, output).await;
    wait_until_collected(&cluster, result).await;
    assert!(!is_readable(node, result).await);
}

#[tokio::test(start_paused = true)]
async fn the_report_of_a_released_job_stays() {
    let mut cluster = start_cluster().await;
    let lines = create_outputs(&mut cluster, 200).await;
    let report = cluster.run_checked(&lines).await;
    let (node, job) = (cluster.get_gateway(), report.status.job);
    let end = node.control().get_job(job).unwrap().unwrap().end.unwrap();
    let Attachment::Stored(handle) = end.report else { panic!("the report is inline") };
    wait_for_sweeps(&cluster, "retained").await;
    node.retention.release_job(TENANT, job).await.unwrap();
    wait_for_sweeps(&cluster, "released").await;
    assert_eq!(count_copies(&cluster, &handle.hash), 3);
    assert_eq!(cluster.wait_for_report(job).await.usage[0].price, report.usage[0].price);
}

#[tokio::test(start_paused = true)]
async fn a_restored_object_counts_as_an_upload_only_if_its_record_does_not_return() {
    let mut cluster = start_cluster().await;
    let lines = create_outputs(&mut cluster, 1).await;
    let report = cluster.run_checked(&lines).await;
    let (node, unknown) = (cluster.get_gateway(), Object::from_blob("unknown"));
    let result = report.outputs[0].get_result().unwrap().hash;
    let location = node.replication().locate_objects(Some(TENANT), &[result]).await.remove(0);
    let grant = FencingToken { tenant: TENANT, epoch: 0 }.create_restoration_grant(true);
    node.replication().restore_records(&[(location.unwrap(), 0, grant.clone())]).await.unwrap();
    node.replication().restore_objects(&grant, vec![(unknown.clone(), 0)]).await.unwrap();

    node.retention.release_job(TENANT, report.status.job).await.unwrap();
    assert!(!is_readable(node, result).await);
    wait_for_sweeps(&cluster, "restored").await;
    assert!(is_readable(node, unknown.handle().hash).await);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_job_keeps_the_outputs_that_it_has_stored() {
    let mut cluster = start_cluster().await;
    let lines = create_outputs(&mut cluster, 1).await;
    let job = start_blocked_job(&mut cluster, lines).await;
    let output = Object::from_blob("0").handle().hash;
    wait_until("the output is stored", || count_copies(&cluster, &output) == 3).await;
    wait_for_sweeps(&cluster, "unfinished").await;
    let control = cluster.get_gateway().control();
    assert_eq!(control.get_job(job).unwrap().unwrap().end, None);
    assert_eq!(control.read_tombstone(TENANT, output), Ok(0));

    // No root lists the output of a cancelled job.
    cluster.get_gateway().jobs.cancel_job(TENANT, job).await.unwrap();
    wait_until_collected(&cluster, output).await;
}

/// The payment stays in its queue, because its job does not end.
#[tokio::test(start_paused = true)]
async fn the_keys_of_a_provisional_payment_stay() {
    let mut cluster = start_cluster().await;
    let lines = create_outputs(&mut cluster, 1).await;
    let job = start_blocked_job(&mut cluster, lines).await;
    let charges = Object::from_blob("charges");
    let mut settlement = Settlement::create_guard(job, 0);
    settlement.statements.push(StatementId(7));
    settlement.verification.provisional_charges = Some(Attachment::Stored(charges.handle()));
    let hash = store_for_root(&cluster, charges).await;
    let control = cluster.get_gateway().control();
    control.propose(Command::Settle(settlement)).await.unwrap();
    wait_for_sweeps(&cluster, "provisional").await;
    assert_eq!(control.read_tombstone(TENANT, hash), Ok(0));
}

#[tokio::test(start_paused = true)]
async fn inputs_whose_job_never_starts_are_removed_after_many_sweeps() {
    let configure = |options: &mut NodeOptions| options.sweep_interval = SWEEP_INTERVAL / 100;
    let mut cluster = Cluster::start_with_options(5, configure).await;
    let [used, unused] =
        ["used", "unused"].map(|text| create_directory(&[Object::from_blob(text)]));
    let lines = send_inputs(&mut cluster, &used).await;
    cluster.run_lines(&lines).await;
    wait_until_indexed(&cluster).await;
    send_inputs(&mut cluster, &unused).await;
    wait_for_sweeps(&cluster, "sent").await;
    assert_eq!(count_copies(&cluster, &unused[0].handle().hash), 3);
    for (used, unused) in used.iter().zip(&unused) {
        wait_until_collected(&cluster, unused.handle().hash).await;
        assert!(is_readable(cluster.get_gateway(), used.handle().hash).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_that_was_absent_when_its_job_was_indexed_stays() {
    let mut cluster = start_cluster().await;
    let lines = create_outputs(&mut cluster, 1).await;
    // The module gets a pin that the result does not share.
    cluster.run_checked(&[lines[0].clone(), create_step("other", "toolbox", "echo 1", &[])]).await;
    wait_until_indexed(&cluster).await;
    let (first_job, output) =
        (cluster.run_checked(&lines).await.status.job, Object::from_blob("0"));
    let (node, hash) = (cluster.get_gateway().clone(), output.handle().hash);
    let job = start_blocked_job(&mut cluster, lines).await;
    wait_for_sweeps(&cluster, "unfinished").await;
    // No release takes a published result of an unfinished job.
    commit_unchecked_removal(&node, hash, vec![first_job], async {}).await;
    node.jobs.cancel_job(TENANT, job).await.unwrap();
    wait_until_indexed(&cluster).await;
    assert!(!is_readable(&node, hash).await);

    // As if its record had been on nodes that were down.
    store_for_root(&cluster, output).await;
    wait_for_sweeps(&cluster, "returned").await;
    assert!(is_readable(&node, hash).await);
}

#[tokio::test(start_paused = true)]
async fn a_ref_keeps_a_tree_and_its_entries_that_nothing_else_needs() {
    let cluster = start_cluster().await;
    let (node, mut hashes) = (cluster.get_gateway(), Vec::new());
    for object in create_directory(&[Object::from_blob("entry")]) {
        hashes.push(store_for_root(&cluster, object).await);
    }
    let update =
        RefUpdate { name: "audit".into(), hash: hashes[1], if_version: None, request_id: 1 };
    node.retention.set_ref(TENANT, update).await.unwrap();
    wait_for_sweeps(&cluster, "named").await;
    for hash in &hashes {
        assert!(is_readable(node, *hash).await && count_copies(&cluster, hash) == 3);
    }

    node.retention.delete_ref_versions(TENANT, "audit", 1..=1).await.unwrap();
    for hash in hashes {
        wait_until_collected(&cluster, hash).await;
    }
}
