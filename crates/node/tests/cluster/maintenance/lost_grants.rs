//! Deletions and releases are final after the loss of three disks, and a release keeps uploads.

use super::{replace_disks, upload_inputs, wait_until, wait_until_ok_to_stop, wait_until_repaired};
use crate::deletion::{create_directory, is_readable, put_objects};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::release::send_inputs;
use crate::restoration::count_readable_objects;
use hashfold_model::{Hash, JobId, Object};
use hashfold_node::{DeletionStatus, JobOptions};
use serde_json::{Value, json};

const OBJECT_COUNT: usize = 100;

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(7).await;
    wait_until_ok_to_stop(&cluster, None).await;
    cluster
}

/// Replaces the three disks with the record of `hash`.
async fn lose_record(cluster: &mut Cluster, hash: Hash) {
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    replace_disks(cluster, &view.select_holders(hash.get_prefix())).await;
    wait_until("the ledger lists the loss", async || {
        let mut ledgers = cluster.nodes.values().map(|node| node.control().get_disk_ledger());
        ledgers.all(|ledger| ledger.is_ok_and(|ledger| !ledger.lost_segments.is_empty()))
    })
    .await;
    wait_until_repaired(cluster).await;
}

fn create_blobs() -> (Vec<Object>, Vec<Hash>) {
    let blobs = (0..OBJECT_COUNT).map(|index| Object::from_blob(index.to_string()));
    blobs.map(|blob| (blob.clone(), blob.handle().hash)).unzip()
}

async fn run_accepted_job(cluster: &mut Cluster, lines: &[Value]) -> JobId {
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    assert!(cluster.wait_for_report(job).await.outputs[0].get_result().is_some());
    job
}

/// Runs a job whose results are the blobs of [`create_blobs`], and one that packs them as inputs.
async fn run_producer_and_consumer(cluster: &mut Cluster) -> [JobId; 2] {
    let (module, (_, hashes)) = (cluster.upload_module("toolbox").await, create_blobs());
    let names = Vec::from_iter((0..OBJECT_COUNT).map(|index| index.to_string()));
    let mut lines = vec![module.clone()];
    lines
        .extend(names.iter().map(|name| create_step(name, "toolbox", &format!("sum {name}"), &[])));
    let producer = cluster.run_lines(&lines).await.status.job;
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    let mut lines = vec![module];
    lines.extend(names.iter().zip(hashes).map(|(name, hash)| json!({"name": name, "hash": hash})));
    lines.push(create_step("output", "toolbox", "checksum", &inputs));
    [producer, run_accepted_job(cluster, &lines).await]
}

async fn release_jobs(cluster: &Cluster, jobs: &[JobId]) {
    for job in jobs {
        cluster.get_gateway().retention.release_job(TENANT, *job).await.unwrap();
    }
}

async fn protect_objects(cluster: &Cluster, hashes: &[Hash]) {
    let node = cluster.get_gateway();
    let locations = node.replication().locate_objects(Some(TENANT), hashes).await;
    let locations = locations.into_iter().map(Result::unwrap).collect();
    node.archive().protect_objects(TENANT, locations).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_pack_restores_an_upload_that_was_deleted_without_a_record() {
    let mut cluster = start_cluster().await;
    let inputs = upload_inputs(&mut cluster, OBJECT_COUNT as u32).await;
    let hashes = Vec::from_iter(inputs.iter().map(|(_, hash)| *hash));
    protect_objects(&cluster, &hashes).await;
    lose_record(&mut cluster, hashes[0]).await;
    let retention = &cluster.get_gateway().retention;
    let statuses = retention.delete_uploads(TENANT, hashes.clone(), false, None).await.unwrap();
    assert_eq!(statuses[0].1, DeletionStatus::NotFound);
    assert_eq!(count_readable_objects(&cluster, &hashes).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_release_removes_packed_results_but_not_those_that_were_uploaded_later() {
    for is_restored_first in [false, true] {
        for is_uploaded in [false, true] {
            let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
            let jobs = run_producer_and_consumer(&mut cluster).await;
            if is_uploaded {
                put_objects(cluster.get_gateway(), &blobs).await;
            }
            lose_record(&mut cluster, hashes[0]).await;
            if is_restored_first {
                assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
            }
            release_jobs(&cluster, &jobs).await;
            assert_eq!(
                count_readable_objects(&cluster, &hashes).await,
                if is_uploaded { OBJECT_COUNT } else { 0 },
                "is_restored_first = {is_restored_first}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_removal_takes_the_entries_of_a_packed_tree_whose_record_is_lost() {
    for is_upload in [false, true] {
        let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
        let objects = create_directory(&blobs);
        let tree = objects[OBJECT_COUNT].handle().hash;
        if is_upload {
            put_objects(cluster.get_gateway(), &objects).await;
        }
        let lines = send_inputs(&mut cluster, &objects).await;
        let job = run_accepted_job(&mut cluster, &lines).await;
        lose_record(&mut cluster, tree).await;
        release_jobs(&cluster, &[job]).await;
        let node = cluster.get_gateway();
        if is_upload {
            assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
            node.retention.delete_uploads(TENANT, vec![tree], true, None).await.unwrap();
        }
        assert!(!is_readable(node, tree).await, "is_upload = {is_upload}");
        assert_eq!(count_readable_objects(&cluster, &hashes).await, 0, "is_upload = {is_upload}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_keeps_a_protected_upload_that_a_job_stored_again_after_its_loss() {
    let (mut cluster, (blobs, hashes)) = (start_cluster().await, create_blobs());
    put_objects(cluster.get_gateway(), &blobs).await;
    protect_objects(&cluster, &hashes).await;
    lose_record(&mut cluster, hashes[0]).await;
    let jobs = run_producer_and_consumer(&mut cluster).await;
    release_jobs(&cluster, &jobs).await;
    assert_eq!(count_readable_objects(&cluster, &hashes).await, OBJECT_COUNT);
}
