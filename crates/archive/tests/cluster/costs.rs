//! Churn packs nothing again, and a restoration decodes only what is lost, once.

use crate::harness::{Cluster, RETENTION, TOKEN, wait_until};
use futures::future::join_all;
use hashfold_archive::RestorationCounts;
use hashfold_model::{Hash, NodeIndex, Object};
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::sleep;

const BLOB_BYTES: usize = 300_000;

fn sum_counts(cluster: &Cluster, get_count: fn(RestorationCounts) -> u64) -> u64 {
    cluster.processes.values().map(|p| get_count(p.archive.get_restoration_counts())).sum()
}

fn list_hashes(objects: &[Object]) -> Vec<Hash> {
    objects.iter().map(|object| object.handle().hash).collect()
}

async fn replace_disk(cluster: &mut Cluster, node: NodeIndex) {
    let voter_count = cluster.processes.len();
    cluster.crash_node(node);
    cluster.disks.remove(&node);
    cluster.start_node(node).await;
    cluster.wait_for_voter_count(voter_count).await;
    let is_refilled = || cluster.processes.values().all(|p| !p.archive.is_refill_pending());
    wait_until("the fragments are rebuilt", is_refilled).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_packed_again_after_7_of_100_disks_are_replaced() {
    let mut cluster = Cluster::start(100, 0).await;
    let objects = cluster.upload_tree(&[BLOB_BYTES; 60]).await;
    cluster.protect_tree(&objects).await;
    sleep(Duration::from_secs(1)).await;
    for node in (5..100).step_by(14) {
        replace_disk(&mut cluster, node).await;
    }
    let packed_bytes = cluster.get_fragment_bytes();
    let coverage = cluster.protect_tree(&objects).await;
    let written_bytes = cluster.get_fragment_bytes() - packed_bytes;
    assert!(written_bytes < 60 * BLOB_BYTES as u64 / 100, "written_bytes = {written_bytes}");
    cluster.destroy_minority();
    cluster.wait_for_voter_count(100).await;
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_packed_again_if_another_packer_is_down_at_each_renewal() {
    let mut cluster = Cluster::start(12, 0).await;
    let objects = cluster.upload_tree(&[BLOB_BYTES; 60]).await;
    let mut coverage = cluster.protect_tree(&objects).await;
    let packed_bytes = cluster.get_fragment_bytes();
    for node in 1..7 {
        sleep(RETENTION * 3 / 10).await;
        cluster.crash_node(node);
        cluster.wait_for_voter_count(12).await;
        coverage = cluster.protect_tree(&objects).await;
        cluster.start_node(node).await;
        cluster.wait_for_voter_count(12).await;
        assert!(cluster.get_fragment_bytes() < packed_bytes + BLOB_BYTES as u64, "node {node}");
    }
    cluster.destroy_minority();
    cluster.assert_restorable(&coverage, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_restorations_decode_only_the_lost_objects_and_only_once() {
    let mut cluster = Cluster::start(15, 0).await;
    let objects = cluster.upload_tree(&[BLOB_BYTES / 4; 300]).await;
    let coverage = cluster.protect_tree(&objects).await;
    cluster.destroy_minority();
    cluster.wait_for_voter_count(15).await;
    let lost_count = objects.iter().filter(|object| !cluster.has_replica(object)).count() as u64;
    assert!(lost_count >= 10);

    let restorations = (cluster.processes.values())
        .map(|p| p.archive.restore_lost_objects(&coverage, TOKEN, list_hashes(&objects)));
    assert!(join_all(restorations).await.iter().all(Result::is_ok));
    assert_eq!(sum_counts(&cluster, |counts| counts.restored_object_count), lost_count);
    let decoded_bytes = sum_counts(&cluster, |counts| counts.decoded_bytes);
    assert!(decoded_bytes < lost_count * BLOB_BYTES as u64 / 4 * 12 / 10, "{decoded_bytes} bytes");
    assert_eq!(cluster.list_lost_hashes(&objects).await, []);
}

#[tokio::test(start_paused = true)]
async fn objects_are_restored_in_the_requested_order() {
    let mut cluster = Cluster::start(7, 0).await;
    let objects = cluster.upload_tree(&[100; 200]).await;
    // Each blob gets its own pack.
    for index in 1..objects.len() {
        cluster.protect_tree(&objects[index..]).await;
    }
    let coverage = cluster.protect_tree(&objects).await;
    let (hashes, restored_hashes) = (list_hashes(&objects[1..]), Mutex::new(Vec::new()));
    cluster.remove_replicas(&hashes);
    let report_blobs = |hashes| restored_hashes.lock().unwrap().extend(hashes);
    let archive = &cluster.get_client().archive;
    archive.restore_in_order(&coverage, TOKEN, hashes.clone(), &report_blobs).await.unwrap();
    let restored_hashes: Vec<Hash> = restored_hashes.into_inner().unwrap();
    assert_eq!(restored_hashes.len(), 200);
    assert!(hashes[..50].iter().all(|hash| restored_hashes[..100].contains(hash)));
    // One more decoding reads the manifest.
    assert_eq!(sum_counts(&cluster, |counts| counts.decoding_count), 201);
}

#[tokio::test(start_paused = true)]
async fn a_restoration_passes_over_fragments_whose_damage_no_scrub_has_found() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(7, seed).await;
        let objects = cluster.upload_tree(&[100; 100]).await;
        let coverage = cluster.protect_tree(&objects).await;
        (4..7).for_each(|node| cluster.crash_node(node));
        for _ in 0..30 {
            cluster.disks[&1].flip_random_bit("fragments.durable.0").unwrap();
        }
        cluster.assert_restorable(&coverage, &objects).await;
    }
}
