//! A copy counts only if it is intact, and repair passes over a holder that is full.

use super::cluster::*;
use crate::records::TableId;
use crate::{Grant, GrantState, WriteBarrier};
use hashfold_model::{ClusterView, MemberRole, NodeIndex, NodeList, Object};
use hashfold_store::Disk;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// One object in a segment, and one in its own file.
const BLOB_SIZES_BYTES: [usize; 2] = [50_000, 3 << 20];
const POSITION: u64 = 7;

/// Changes one byte of the only durable object on `node`.
fn damage_copy(cluster: &TestCluster, node: NodeIndex) {
    let disk = &cluster.get_node(node).disk;
    let is_copy = |name: &&String| {
        name.starts_with("objects.blob.")
            || name.starts_with("objects.durable.") && name.ends_with(".segment")
    };
    let names = disk.list_files("").unwrap();
    let file = disk.open_file(names.iter().find(is_copy).unwrap()).unwrap().unwrap();
    let byte = file.read_range(1000, 1).unwrap()[0];
    file.write_at(1000, &[!byte]).unwrap();
    file.sync().unwrap();
}

fn count_intact_copies(cluster: &TestCluster, blob: &Object) -> usize {
    let hash = blob.handle().hash;
    let is_intact = |node: &&u32| cluster.get_node(**node).store.verify_object(&hash).unwrap();
    cluster.list_object_holders(&hash).iter().filter(is_intact).count()
}

async fn store_blob(size_bytes: usize) -> (TestCluster, Object) {
    let (cluster, blob) = (TestCluster::start(5), create_blob(0, size_bytes));
    cluster.get_replication(0).store_objects(TENANT, POSITION, vec![blob.clone()]).await.unwrap();
    (cluster, blob)
}

async fn store_blob_with_damaged_copy(size_bytes: usize) -> (TestCluster, Object) {
    let (cluster, blob) = store_blob(size_bytes).await;
    damage_copy(&cluster, cluster.list_expected_holders(POSITION)[2]);
    (cluster, blob)
}

#[tokio::test(start_paused = true)]
async fn a_repeated_upload_replaces_a_damaged_copy() {
    for size_bytes in BLOB_SIZES_BYTES {
        let (cluster, blob) = store_blob_with_damaged_copy(size_bytes).await;
        let replication = cluster.get_replication(0);
        replication.store_objects(OTHER_TENANT, POSITION, vec![blob.clone()]).await.unwrap();
        assert!(count_intact_copies(&cluster, &blob) >= 3, "size_bytes = {size_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_skipped_upload_replaces_a_damaged_copy() {
    for size_bytes in BLOB_SIZES_BYTES {
        let (cluster, blob) = store_blob_with_damaged_copy(size_bytes).await;
        let (replication, hashes) = (cluster.get_replication(0), [blob.handle().hash]);
        let stored = replication.find_uploaded_objects(TENANT, &hashes, GrantState::Uploaded, true);
        assert_eq!(stored.await.len(), 1);
        assert!(count_intact_copies(&cluster, &blob) >= 3, "size_bytes = {size_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_persisted_result_replaces_a_damaged_copy() {
    for size_bytes in BLOB_SIZES_BYTES {
        let (cluster, blob) = store_blob_with_damaged_copy(size_bytes).await;
        let (grant, location) = (Grant::for_root(OTHER_TENANT, 0), create_location(&blob, &[]));
        let results = cluster.get_replication(0).persist_objects(grant, vec![location]).await;
        assert_eq!(results, [Ok(())]);
        assert!(count_intact_copies(&cluster, &blob) >= 3, "size_bytes = {size_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_handoff_does_not_drop_a_copy_in_favour_of_a_damaged_one() {
    for size_bytes in BLOB_SIZES_BYTES {
        let (cluster, blob) = store_blob_with_damaged_copy(size_bytes).await;
        let holders = cluster.list_expected_holders(POSITION);
        cluster.update_member(holders[0], |member| member.role = MemberRole::Draining);
        let is_dropped = |cluster: &TestCluster| {
            !cluster.get_node(holders[0]).store.is_durable(&blob.handle().hash)
        };
        cluster.wait_until("the draining node has dropped its copy", is_dropped).await;
        assert!(count_intact_copies(&cluster, &blob) >= 3, "size_bytes = {size_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_a_backup_confirms_only_intact_copies() {
    for size_bytes in BLOB_SIZES_BYTES {
        let (mut cluster, blob) = store_blob_with_damaged_copy(size_bytes).await;
        let node = cluster.list_expected_holders(POSITION)[2];
        cluster.crash_node(node);
        cluster.update_member(node, |member| member.incarnation += 1);
        cluster.restart_node(node);
        sleep(Duration::from_secs(1)).await;
        cluster.wait_until("no repair is pending", has_no_pending_repair).await;
        assert_eq!(count_intact_copies(&cluster, &blob), 3, "size_bytes = {size_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_truncated_file_is_no_copy_after_a_restart() {
    let (mut cluster, blob) = store_blob(3 << 20).await;
    let node = cluster.list_expected_holders(POSITION)[2];
    cluster.crash_node(node);
    cluster.get_node(node).disk.truncate_random_file("objects.blob.").unwrap();
    cluster.restart_node(node);
    assert!(!cluster.get_node(node).store.is_durable(&blob.handle().hash));
    sleep(GRACE_PERIOD / 2).await;
    assert_eq!(count_intact_copies(&cluster, &blob), 3);
}

fn has_no_pending_repair(cluster: &TestCluster) -> bool {
    cluster.nodes.iter().all(|node| node.replication.get_health().pending_repair_count == 0)
}

/// Stores records and objects while node 0 is full. Returns a check that each has three copies.
async fn store_beside_full_node(cluster: &TestCluster) -> impl Fn(&TestCluster) -> bool + use<> {
    cluster.get_node(0).disk.set_capacity(Some(0));
    let (records, mut objects) = (create_step_records(0..300), create_placed_blobs(0..100));
    objects.extend((100..110).map(|i| (create_blob(i, 2 << 20), create_key(i).get_prefix())));
    let (keys, hashes) = (list_keys(&records), list_hashes(&objects));
    cluster.get_replication(1).write_step_records(records).await.unwrap();
    cluster.get_replication(1).store_placed_objects(TENANT, objects).await.unwrap();
    move |cluster| {
        keys.iter().all(|key| cluster.list_record_holders(TableId::Steps, key).len() >= 3)
            && hashes.iter().all(|hash| {
                cluster.list_object_holders(hash).len() >= 3
                    && cluster.list_record_holders(TableId::Objects, hash).len() >= 3
            })
    }
}

#[tokio::test(start_paused = true)]
async fn repair_uses_a_substitute_for_a_full_holder() {
    for node_count in [5, 12] {
        let mut cluster = TestCluster::start(node_count);
        let has_three_copies = store_beside_full_node(&cluster).await;
        for node in 1..4 {
            cluster.wipe_node(node);
            assert!(!has_three_copies(&cluster));
            cluster.wait_until("all data has three copies", &has_three_copies).await;
            cluster.wait_until("no repair is pending", has_no_pending_repair).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_uses_a_substitute_for_a_full_holder() {
    let cluster = TestCluster::start(6);
    let has_three_copies = store_beside_full_node(&cluster).await;
    cluster.update_member(1, |member| member.role = MemberRole::Draining);
    timeout(5 * GRACE_PERIOD, cluster.get_replication(1).wait_until_drained()).await.unwrap();
    cluster.crash_node(1);
    assert!(has_three_copies(&cluster));
}

#[tokio::test(start_paused = true)]
async fn the_copies_on_substitutes_whose_handoffs_overlap_are_not_misplaced() {
    let (cluster, blob) = (TestCluster::start(6), create_blob(0, 8 << 20));
    for holder in cluster.list_expected_holders(POSITION) {
        cluster.get_node(holder).disk.set_capacity(Some(4 << 20));
    }
    cluster.get_replication(0).store_objects(TENANT, POSITION, vec![blob.clone()]).await.unwrap();
    let hash = blob.handle().hash;
    let substitutes = cluster.list_object_holders(&hash);
    assert_eq!(substitutes.len(), 3);
    // A node's handoff holds such a mark.
    let mark_object = |node: &u32| cluster.get_replication(*node).state.mark_objects(vec![hash]);
    let _marks = Vec::from_iter(substitutes.iter().map(mark_object));
    sleep(Duration::from_secs(120)).await;
    for node in &cluster.nodes {
        assert_eq!(node.replication.get_health().misplaced_object_count, 0);
    }
    assert_eq!(count_intact_copies(&cluster, &blob), 3);
}

#[tokio::test(start_paused = true)]
async fn the_third_copy_on_a_substitute_for_a_full_holder_is_not_misplaced() {
    let (cluster, blob) = (TestCluster::start(5), create_blob(0, 8 << 20));
    let full_disk = &cluster.get_node(cluster.list_expected_holders(POSITION)[0]).disk;
    full_disk.set_capacity(Some(4 << 20));
    cluster.get_replication(0).store_objects(TENANT, POSITION, vec![blob.clone()]).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let placed_blob = (blob.clone(), POSITION);
    assert!(!cluster.is_object_placed(&placed_blob));
    assert_eq!(count_intact_copies(&cluster, &blob), 3);
    for node in &cluster.nodes {
        assert_eq!(node.replication.get_health().misplaced_object_count, 0);
    }
    full_disk.set_capacity(None);
    cluster
        .wait_until("the copy has moved", |cluster| cluster.is_object_placed(&placed_blob))
        .await;
}

/// Persists `blob` from node 0. The grant follows `interfere`, after the first confirmation's lease.
async fn persist_slowly(cluster: &TestCluster, blob: &Object, interfere: impl FnOnce()) {
    let _pin = cluster.get_node(0).store.insert_pinned(blob.clone());
    let may_grant = async {
        sleep(Duration::from_millis(1500)).await;
        interfere();
        true
    };
    let (grant, locations) = (Grant::for_root(TENANT, 0), vec![create_location(blob, &[0])]);
    let replication = cluster.get_replication(0);
    let results =
        replication.persist_objects_if(grant, locations, may_grant, WriteBarrier::Immediate);
    assert_eq!(results.await, [Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn the_new_copies_of_a_result_are_not_read() {
    let (mut cluster, blob) = (TestCluster::start(5), create_blob(0, 40 << 20));
    persist_slowly(&cluster, &blob, || {}).await;
    let read_bytes: u64 = cluster.nodes.iter().map(|node| node.disk.get_read_bytes()).sum();
    assert!(read_bytes < blob.handle().size / 2, "read_bytes = {read_bytes}");
    assert_eq!(count_intact_copies(&cluster, &blob), 3);
    let holders = cluster.list_object_holders(&blob.handle().hash);
    for node in holders {
        cluster.crash_node(node);
        cluster.restart_node(node);
    }
    assert_eq!(count_intact_copies(&cluster, &blob), 3);
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_that_is_collected_before_the_grant_is_stored_again() {
    let (cluster, blob) = (TestCluster::start(5), create_blob(0, 3 << 20));
    let (hash, mut holders) = (blob.handle().hash, NodeList::new());
    let remove_copies = || {
        holders = cluster.list_object_holders(&hash);
        for node in holders.iter().filter(|node| **node != 0) {
            cluster.get_node(*node).store.remove_objects(&[hash]).unwrap();
        }
    };
    persist_slowly(&cluster, &blob, remove_copies).await;
    assert_eq!((holders.len(), cluster.list_object_holders(&hash)), (3, holders));
}

#[tokio::test(start_paused = true)]
async fn an_earlier_copy_is_read_at_the_second_confirmation_too() {
    let (cluster, blob) = (TestCluster::start(5), create_blob(0, 3 << 20));
    let position = ClusterView::find_owned_position(0, blob.handle().hash.get_prefix());
    let holder = cluster.list_expected_holders(position)[2];
    cluster.get_node(holder).store.insert_durable(vec![(blob.clone(), position)]).await.unwrap();
    persist_slowly(&cluster, &blob, || damage_copy(&cluster, holder)).await;
    assert_eq!(count_intact_copies(&cluster, &blob), 3);
}
