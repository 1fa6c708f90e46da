use super::cluster::*;
use crate::{ExpectedBlob, Grant, LocateError, PersistError, StoreError};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use hashfold_model::{Handle, Hash, Object, Tree, TreeEntry};
use std::collections::BTreeMap;
use std::{io, time::Duration};
use tokio::time::{Instant, sleep};

/// Yields the blob in pieces that are not aligned to chunks.
fn create_body(blob: &Object) -> impl Stream<Item = io::Result<Bytes>> + use<> {
    let pieces = blob.bytes().chunks(300_000).map(|piece| Ok(blob.bytes().slice_ref(piece)));
    stream::iter(pieces.collect::<Vec<_>>())
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_durable_and_visible_only_to_its_tenant() {
    let mut cluster = TestCluster::start(6);
    let objects = create_placed_blobs(0..300);
    cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    (0..6).for_each(|index| cluster.restart_node(index));
    assert!(objects.iter().all(|object| cluster.is_object_placed(object)));

    let (replication, hashes) = (cluster.get_replication(4), list_hashes(&objects));
    for tenant in [Some(TENANT), None] {
        for (location, (object, position)) in
            replication.locate_objects(tenant, &hashes).await.into_iter().zip(&objects)
        {
            assert_eq!(
                location,
                Ok(create_location(object, &cluster.list_located_holders(*position)))
            );
        }
    }
    let locations = replication.locate_objects(Some(OTHER_TENANT), &hashes).await;
    assert!(locations.iter().all(|location| *location == Err(LocateError::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn silence_is_never_reported_as_absence() {
    let cluster = TestCluster::start(7);
    let objects = create_placed_blobs(0..300);
    cluster.get_replication(1).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    cluster.crash_node(4);
    cluster.crash_node(5);
    cluster.get_node(6).tasks.pause();

    // Nodes 4 to 6 may be on the other side of a partition, and have acknowledged any object.
    let unknown_hashes: Vec<_> = (0..300).map(create_key).collect();
    let started_at = Instant::now();
    let locations = cluster.get_replication(0).locate_objects(Some(TENANT), &unknown_hashes).await;
    assert!(started_at.elapsed() < Duration::from_secs(3));
    assert!(locations.iter().all(|location| *location == Err(LocateError::Unavailable)));

    let holders: BTreeMap<_, _> = (list_hashes(&objects).iter().chain(&unknown_hashes))
        .map(|hash| (*hash, cluster.list_expected_holders(hash.get_prefix())))
        .collect();
    (4..7).for_each(|index| cluster.set_up(index, false));
    for (hashes, is_stored) in [(list_hashes(&objects), true), (unknown_hashes, false)] {
        let started_at = Instant::now();
        let locations = cluster.get_replication(0).locate_objects(Some(TENANT), &hashes).await;
        assert!(started_at.elapsed() < Duration::from_secs(3));
        assert!(locations.contains(&Err(LocateError::Unavailable)));
        for (hash, location) in hashes.iter().zip(locations) {
            let expected = match holders[hash][..] {
                [4, 5, 6] => Err(LocateError::Unavailable),
                _ if is_stored => Ok(()),
                // Being marked down does not make the three acknowledge less.
                _ => Err(LocateError::Unavailable),
            };
            assert_eq!(location.map(drop), expected);
        }
    }
}

async fn locate_hashes(cluster: &TestCluster, hashes: &[Hash]) -> Vec<Result<(), LocateError>> {
    let reader = cluster.nodes.len() as u32 - 1;
    let locations = cluster.get_replication(reader).locate_objects(Some(TENANT), hashes).await;
    locations.into_iter().map(|location| location.map(drop)).collect()
}

/// A node with a full disk is marked down, but still serves reads.
#[tokio::test(start_paused = true)]
async fn a_record_is_found_on_running_nodes_that_are_marked_down() {
    let cluster = TestCluster::start(7);
    let objects = create_placed_blobs(0..1);
    let hashes = list_hashes(&objects);
    cluster.get_replication(0).store_placed_objects(TENANT, objects).await.unwrap();
    for node in cluster.list_expected_holders(hashes[0].get_prefix()) {
        cluster.get_node(node).disk.set_capacity(Some(0));
        cluster.set_up(node, false);
    }
    assert_eq!(locate_hashes(&cluster, &hashes).await, [Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn two_silent_nodes_do_not_hide_an_absence() {
    for node_count in [5, 7, 16] {
        let cluster = TestCluster::start(node_count);
        (0..2).for_each(|index| cluster.crash_node(index));
        cluster.set_up(0, false);
        let results = locate_hashes(&cluster, &Vec::from_iter((0..300).map(create_key))).await;
        assert!(results.iter().all(|result| *result == Err(LocateError::NotFound)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_a_minority_acknowledged_is_never_absent() {
    for (node_count, minority_size) in [(7, 3), (16, 5), (40, 12)] {
        let cluster = TestCluster::start(node_count);
        let nodes = Vec::from_iter(0..node_count);
        let (minority, majority) = nodes.split_at(minority_size);
        cluster.network.partition(minority, majority);
        let mut acknowledged_hashes = Vec::new();
        for object in create_placed_blobs(0..100) {
            let hash = object.0.handle().hash;
            let result =
                cluster.get_replication(0).store_placed_objects(TENANT, vec![object]).await;
            acknowledged_hashes.extend(result.is_ok().then_some(hash));
        }
        assert!(acknowledged_hashes.len() > 10);
        minority.iter().for_each(|index| cluster.set_up(*index, false));
        // Longer than previous views are remembered.
        for delay_seconds in [0, 1000] {
            tokio::time::sleep(Duration::from_secs(delay_seconds)).await;
            let results = locate_hashes(&cluster, &acknowledged_hashes).await;
            assert!(results.iter().all(|result| *result == Err(LocateError::Unavailable)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_replaced_disks_do_not_prove_an_absence_while_a_third_node_is_silent() {
    let mut cluster = TestCluster::start(5);
    let objects = create_placed_blobs(0..300);
    cluster.get_replication(4).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    cluster.crash_node(2);
    cluster.set_up(2, false);
    (0..2).for_each(|index| cluster.wipe_node(index));
    let results = locate_hashes(&cluster, &list_hashes(&objects)).await;
    assert!(results.contains(&Err(LocateError::Unavailable)));
    assert!(!results.contains(&Err(LocateError::NotFound)));

    cluster.restart_node(2);
    cluster.set_up(2, true);
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(locate_hashes(&cluster, &list_hashes(&objects)).await.iter().all(Result::is_ok));
    assert_eq!(locate_hashes(&cluster, &[create_key(0)]).await, [Err(LocateError::NotFound)]);
}

#[tokio::test(start_paused = true)]
async fn a_tree_needs_grants_for_its_entries_with_their_true_handles() {
    let cluster = TestCluster::start(5);
    let replication = cluster.get_replication(0);
    let blob = create_blob(0, 10);
    let inner = create_tree(&[&blob]);
    let outer = create_tree(&[&inner, &blob]);
    replication
        .store_objects(TENANT, 0, vec![outer.clone(), blob.clone(), inner.clone()])
        .await
        .unwrap();

    let result = replication.store_objects(OTHER_TENANT, 0, vec![inner]).await;
    assert!(
        matches!(result, Err(StoreError::UnknownEntry { entry, .. }) if entry == blob.handle())
    );
    let forged_entry = TreeEntry { name: "a".into(), handle: Handle { size: 11, ..blob.handle() } };
    let forged = Object::from_tree(&Tree::new(vec![forged_entry]).unwrap());
    let result = replication.store_objects(TENANT, 0, vec![forged.clone()]).await;
    assert!(matches!(result, Err(StoreError::UnknownEntry { .. })));
    assert!(cluster.list_object_holders(&forged.handle().hash).is_empty());
    replication.store_objects(TENANT, 0, vec![create_tree(&[&outer])]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn streams_of_any_size_reach_three_holders() {
    let mut cluster = TestCluster::start(5);
    let mut objects = Vec::new();
    for (index, size_bytes) in (0..).zip([0, 1000, 1 << 20, (1 << 20) + 1, 20 << 20]) {
        let (blob, position) =
            (create_blob(index.into(), size_bytes), create_key(index.into()).get_prefix());
        let stored = cluster
            .get_replication(index)
            .store_stream(&Grant::for_upload(TENANT, 0), position, None, create_body(&blob))
            .await;
        assert_eq!(stored.unwrap(), blob.handle());
        objects.push((blob, position));
    }
    (0..5).for_each(|index| cluster.restart_node(index));
    for object in &objects {
        assert!(cluster.is_object_placed(object), "{:?}", object.0.handle());
        cluster.assert_fetchable(0, &object.0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_stream_stores_nothing() {
    let cluster = TestCluster::start(5);
    let replication = cluster.get_replication(0);
    for blob in [create_blob(0, 100), create_blob(0, 3 << 20)] {
        let result = replication
            .store_stream(&Grant::for_upload(TENANT, 0), 0, Some(create_key(0)), create_body(&blob))
            .await;
        assert!(
            matches!(result, Err(StoreError::HashMismatch { actual, .. }) if actual == blob.handle().hash)
        );
        let failure = stream::once(async {
            sleep(Duration::from_secs(1)).await;
            Err(io::Error::other("connection reset"))
        });
        let result = replication
            .store_stream(&Grant::for_upload(TENANT, 0), 0, None, create_body(&blob).chain(failure))
            .await;
        assert!(matches!(result, Err(StoreError::Body(_))));
    }
    sleep(Duration::from_secs(1)).await;
    assert!(cluster.nodes.iter().all(|node| node.disk.get_used_bytes() < 1 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_stream_survives_the_crash_of_a_later_holder() {
    for crashed_offset in [1, 2] {
        let cluster = TestCluster::start(5);
        let holders = cluster.get_view().select_holders(0);
        let blob = create_blob(0, 6 << 20);
        let body = create_body(&blob).enumerate().then(async |(index, piece)| {
            sleep(Duration::from_millis(10)).await;
            if index == 10 {
                cluster.crash_node(holders[crashed_offset]);
            }
            piece
        });
        cluster
            .get_replication(holders[0])
            .store_stream(&Grant::for_upload(TENANT, 0), 0, None, body)
            .await
            .unwrap();
        assert_eq!(cluster.list_object_holders(&blob.handle().hash).len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_passes_over_a_full_disk() {
    let cluster = TestCluster::start(5);
    let holders = cluster.get_view().select_holders(0);
    cluster.get_node(holders[0]).disk.set_capacity(Some(1 << 20));
    for blob in [create_blob(0, 4 << 20), create_blob(1, (1 << 20) - 1)] {
        cluster
            .get_replication(holders[0])
            .store_stream(&Grant::for_upload(TENANT, 0), 0, None, create_body(&blob))
            .await
            .unwrap();
        let stored_holders = cluster.list_object_holders(&blob.handle().hash);
        assert!(
            stored_holders.len() == 3 && !stored_holders.contains(&holders[0]),
            "{stored_holders:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_goes_to_substitutes_if_no_holder_has_space_for_it() {
    let cluster = TestCluster::start(7);
    let holders = cluster.get_view().select_holders(0);
    let store_blob = async |blob: &Object| {
        let expected = ExpectedBlob { hash: None, size_bytes: Some(blob.handle().size) };
        let (replication, grant) =
            (cluster.get_replication(holders[0]), Grant::for_upload(TENANT, 0));
        replication.store_stream(&grant, 0, expected, create_body(blob)).await
    };
    holders.iter().for_each(|node| cluster.get_node(*node).disk.set_capacity(Some(3 << 20)));
    let blob = create_blob(0, 4 << 20);
    store_blob(&blob).await.unwrap();
    let substitutes = cluster.list_object_holders(&blob.handle().hash);
    assert!(substitutes.len() == 3 && substitutes.iter().all(|node| !holders.contains(node)));

    // Two nodes with space are too few, and get no copy.
    substitutes[..2]
        .iter()
        .for_each(|node| cluster.get_node(*node).disk.set_capacity(Some(7 << 20)));
    let blob = create_blob(1, 4 << 20);
    assert!(matches!(store_blob(&blob).await, Err(StoreError::Unavailable)));
    assert!(cluster.list_object_holders(&blob.handle().hash).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_node_persists_a_blob_that_fits_neither_its_disk_nor_its_memory_cache() {
    let cluster = TestCluster::start(5);
    cluster.get_node(0).disk.set_capacity(Some(16 << 20));
    let blob = create_blob(0, 40 << 20);
    cluster.get_node(3).store.insert_cached(blob.clone());
    let (replication, grant) = (cluster.get_replication(0), Grant::for_root(TENANT, 0));
    let results = replication.persist_objects(grant, vec![create_location(&blob, &[3])]).await;
    assert_eq!(results, [Ok(())]);
    let holders = cluster.list_object_holders(&blob.handle().hash);
    assert!(holders.len() == 3 && !holders.contains(&0), "{holders:?}");
}

#[tokio::test(start_paused = true)]
async fn persisting_covers_the_closure_wherever_its_parts_are_cached() {
    let mut cluster = TestCluster::start(7);
    let blobs = [create_blob(0, 10), create_blob(1, 100_000), create_blob(2, 3 << 20)];
    let inner = create_tree(&[&blobs[0], &blobs[1]]);
    let outer = create_tree(&[&inner, &blobs[2]]);
    let objects = [&blobs[0], &blobs[1], &blobs[2], &inner, &outer];
    for (index, object) in (1..).zip(objects) {
        cluster.get_node(index).store.insert_cached(object.clone());
    }
    let results = cluster
        .get_replication(0)
        .persist_objects(Grant::for_root(TENANT, 0), vec![create_location(&outer, &[5])])
        .await;
    assert_eq!(results, [Ok(())]);
    (0..7).for_each(|index| cluster.restart_node(index));

    // A memo hit of another tenant confirms the copies without moving them.
    let results = cluster
        .get_replication(6)
        .persist_objects(Grant::for_root(OTHER_TENANT, 0), vec![create_location(&outer, &[])])
        .await;
    assert_eq!(results, [Ok(())]);
    assert!(cluster.get_replication(6).get_health().received_bytes < 1000);
    for object in objects {
        let hash = object.handle().hash;
        assert_eq!(cluster.list_object_holders(&hash).len(), 3);
        for tenant in [TENANT, OTHER_TENANT] {
            assert!(
                cluster.get_replication(1).locate_objects(Some(tenant), &[hash]).await[0].is_ok()
            );
        }
    }
    assert!(cluster.list_object_holders(&blobs[2].handle().hash).contains(&0));
}

#[tokio::test(start_paused = true)]
async fn persisting_names_a_lost_entry_and_grants_no_tree_above_it() {
    let cluster = TestCluster::start(5);
    let (kept, lost) = (create_blob(0, 10), create_blob(1, 10));
    let tree = create_tree(&[&kept, &lost]);
    cluster.get_node(0).store.insert_cached(kept.clone());
    cluster.get_node(0).store.insert_cached(tree.clone());
    let locations = vec![create_location(&tree, &[]), create_location(&kept, &[])];
    let results =
        cluster.get_replication(0).persist_objects(Grant::for_root(TENANT, 0), locations).await;
    assert_eq!(results, [Err(PersistError::Missing(lost.handle())), Ok(())]);
    let locations = cluster.get_replication(0).locate_objects(None, &[tree.handle().hash]).await;
    assert_eq!(locations, [Err(LocateError::NotFound)]);
}

#[tokio::test(start_paused = true)]
async fn persisting_restores_three_copies_of_an_under_replicated_result() {
    let cluster = TestCluster::start(6);
    let blob = create_blob(0, 100_000);
    cluster.get_replication(0).store_objects(TENANT, 0, vec![blob.clone()]).await.unwrap();
    let holders = cluster.list_object_holders(&blob.handle().hash);
    holders[1..].iter().for_each(|index| cluster.crash_node(*index));
    let index = (0..6).find(|index| !holders.contains(index)).unwrap();
    let results = cluster
        .get_replication(index)
        .persist_objects(Grant::for_root(TENANT, 0), vec![create_location(&blob, &[])])
        .await;
    assert_eq!(results, [Ok(())]);
    assert_eq!(cluster.list_object_holders(&blob.handle().hash).len(), 3);
}

/// The copy, the record, and the header of the record's log.
#[tokio::test(start_paused = true)]
async fn persisting_a_new_small_result_takes_three_syncs() {
    let cluster = TestCluster::start(5);
    cluster
        .get_replication(0)
        .store_placed_objects(TENANT, create_placed_blobs(0..100))
        .await
        .unwrap();
    cluster.nodes.iter().for_each(|node| node.disk.set_sync_latency(Duration::from_millis(100)));
    let blob = create_blob(1000, 100);
    cluster.get_node(0).store.insert_cached(blob.clone());
    let started_at = Instant::now();
    let results = cluster
        .get_replication(0)
        .persist_objects(Grant::for_root(TENANT, 0), vec![create_location(&blob, &[])])
        .await;
    assert_eq!((results, started_at.elapsed().as_millis() / 100), (vec![Ok(())], 3));
}

#[tokio::test(start_paused = true)]
async fn two_lost_nodes_never_hide_that_an_object_is_absent() {
    let mut cluster = TestCluster::start(5);
    cluster
        .get_replication(0)
        .store_placed_objects(TENANT, create_placed_blobs(0..50))
        .await
        .unwrap();
    // The two nodes were once the only holders, and now share segments with a learner.
    cluster.update_members(|members| members[..3].iter_mut().for_each(|m| m.is_up = false));
    sleep(Duration::from_secs(10)).await;
    cluster.update_members(|members| members.iter_mut().for_each(|m| m.is_up = m.index < 3));
    [3, 4].into_iter().for_each(|index| cluster.crash_node(index));
    let learner = cluster.add_node();
    cluster.update_member(learner, |member| member.role = hashfold_model::MemberRole::Learner);
    let hashes = Vec::from_iter((100..400).map(create_key));
    let results = cluster.get_replication(0).locate_objects(Some(TENANT), &hashes).await;
    assert!(results.iter().all(|result| *result == Err(LocateError::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn a_grant_that_reached_one_replica_is_made_durable_before_it_counts_as_stored() {
    use crate::objects::ObjectRecord;
    use crate::records::Record;
    let mut cluster = TestCluster::start(5);
    let objects = create_placed_blobs(0..1);
    let hashes = list_hashes(&objects);
    cluster.get_replication(0).store_placed_objects(OTHER_TENANT, objects).await.unwrap();
    // As after an upload whose node failed while it wrote the record.
    let holder = cluster.list_expected_holders(hashes[0].get_prefix())[0];
    let record: ObjectRecord = cluster.read_local_record(holder, &hashes[0]).unwrap();
    let mut bytes = Vec::new();
    record.with_grant(&crate::Grant::for_upload(TENANT, 0)).encode_into(&mut bytes);
    let replication = cluster.get_replication(holder);
    replication.state.object_table.table.write_batch(&[(hashes[0], Some(&bytes))]).unwrap();

    assert_eq!(replication.find_stored_objects(TENANT, &hashes, false).await.len(), 1);
    cluster.wipe_node(holder);
    assert!(cluster.get_replication(holder).locate_objects(Some(TENANT), &hashes).await[0].is_ok());
}
