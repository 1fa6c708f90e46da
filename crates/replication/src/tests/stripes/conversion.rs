//! Conversions between replicas and stripes.

use super::*;
use crate::tests::collection::TombstoneLog;
use hashfold_model::MemberRole;

#[tokio::test(start_paused = true)]
async fn existing_blobs_are_converted_only_on_request_and_always_keep_a_full_layout() {
    let (options, policy) = create_options();
    let mut cluster = TestCluster::start_with_options(17, options);
    policy.lock().uploads = Layout::Replicas;
    let blobs = cluster.upload_scattered_blobs(10).await;
    policy.lock().uploads = Layout::Stripes;
    (0..17).for_each(|node| cluster.restart_node(node));
    sleep(3 * GRACE_PERIOD).await;
    assert!(blobs.iter().all(|blob| cluster.is_replicated(blob)));

    policy.lock().converts_existing = true;
    let has_full_layout = |(blob, _): &(Object, Position)| {
        let mut shards = cluster.list_shards(&blob.handle().hash);
        shards.dedup_by_key(|(index, _)| *index);
        shards.len() == 16 || cluster.list_object_holders(&blob.handle().hash).len() >= 3
    };
    for round in 0..30 {
        policy.lock().uploads = [Layout::Replicas, Layout::Stripes][round % 2];
        for _ in 0..10 * round {
            sleep(Duration::from_millis(10)).await;
            assert!(blobs.iter().all(has_full_layout), "round = {round}");
        }
    }
    cluster.wait_until_striped(&blobs).await;
    cluster.assert_fetchable_without_caches(&blobs).await;
    policy.lock().uploads = Layout::Replicas;
    cluster
        .wait_until("all blobs are replicated", |c| blobs.iter().all(|b| c.is_replicated(b)))
        .await;
    cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_shrinks_below_sixteen_nodes_returns_to_replicas() {
    for is_up in [true, false] {
        let cluster = start_cluster(16);
        let blobs = cluster.upload_scattered_blobs(10).await;
        cluster.fail_nodes(&[3][..usize::from(!is_up)]);
        cluster.update_member(3, |member| member.role = MemberRole::Draining);
        cluster
            .wait_until("all blobs are replicated", |c| blobs.iter().all(|b| c.is_replicated(b)))
            .await;
        cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
        assert!(!is_up || cluster.get_replication(3).close_if_empty());
        cluster.assert_fetchable_without_caches(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn results_are_striped_only_on_request() {
    let (options, policy) = create_options();
    let cluster = TestCluster::start_with_options(16, options);
    for (seed, layout) in [(1, Layout::Replicas), (2, Layout::Stripes)] {
        policy.lock().results = layout;
        let blob = create_blob(seed, 2 * CHUNK_BYTES as usize);
        cluster.get_node(1).store.insert_cached(blob.clone());
        let (grant, location) = (Grant::for_root(TENANT, 0), create_location(&blob, &[1]));
        assert_eq!(
            cluster.get_replication(2).persist_objects(grant, vec![location]).await,
            [Ok(())]
        );
        let position = ClusterView::find_owned_position(2, blob.handle().hash.get_prefix());
        let blobs = [(blob, position)];
        assert_eq!(cluster.is_stripe_placed(&blobs[0]), layout == Layout::Stripes);
        assert_eq!(cluster.is_replicated(&blobs[0]), layout == Layout::Replicas);
        cluster.assert_fetchable_without_caches(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_internal_object_is_neither_stored_as_a_stripe_nor_converted() {
    let (options, policy) = create_options();
    let cluster = TestCluster::start_with_options(16, options);
    let (grant, blob) = (Grant::for_internal_object(), (create_blob(1, SMALL_BLOB_BYTES), 1));
    cluster.get_replication(HOME).store_granted_objects(&grant, vec![blob.clone()]).await.unwrap();
    assert!(cluster.is_replicated(&blob));

    policy.lock().results = Layout::Stripes;
    policy.lock().converts_existing = true;
    sleep(GRACE_PERIOD).await;
    assert!(cluster.is_replicated(&blob));
    cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_stripe_does_not_decide_the_layout_of_a_later_upload() {
    let ((mut options, policy), log) = (create_options(), Arc::new(TombstoneLog::default()));
    options.tombstones = Some(log.clone());
    let cluster = TestCluster::start_with_options(16, options);
    let hash = cluster.upload_scattered_blobs(1).await[0].0.handle().hash;
    log.remove_objects(&cluster, TENANT, &[hash]).await;
    assert_eq!(cluster.list_shards(&hash), []);

    policy.lock().uploads = Layout::Replicas;
    let blobs = cluster.upload_scattered_blobs(1).await;
    sleep(GRACE_PERIOD).await;
    assert!(cluster.is_replicated(&blobs[0]));
    cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
    let locations = cluster.get_replication(HOME).locate_objects(Some(TENANT), &[hash]).await;
    assert_eq!(locations[0].as_ref().unwrap().holders.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_blobs_that_are_converted_during_it() {
    check_rolling_backup(async |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_every_part_of_the_blobs_that_are_converted_after_two_copies() {
    use Layout::{Replicas, Stripes};
    for (first_layout, second_layout) in [(Replicas, Stripes), (Stripes, Replicas)] {
        let (options, policy) = create_options();
        let mut cluster = TestCluster::start_with_options(17, options);
        policy.lock().uploads = first_layout;
        let (blobs, mut snapshots) = (cluster.upload_scattered_blobs(30).await, Vec::new());
        for node in 0..17 {
            if node == 2 {
                policy.lock().uploads = second_layout;
                policy.lock().converts_existing = true;
                sleep(3 * GRACE_PERIOD).await;
            }
            snapshots.push(cluster.back_up_node(node).await);
        }
        cluster.restore_snapshots(&snapshots);
        for (blob, _) in &blobs {
            let mut shards = cluster.list_shards(&blob.handle().hash);
            shards.dedup_by_key(|(index, _)| *index);
            let counts = (shards.len(), cluster.list_object_holders(&blob.handle().hash).len());
            assert!(counts.0 == 16 || counts.1 >= 3, "shards and replicas: {counts:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_blobs_of_nodes_that_restart_before_their_copy() {
    check_rolling_backup(async |cluster| {
        for node in 8..17 {
            sleep(Duration::from_secs(5)).await;
            cluster.restart_node(node);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_blobs_after_a_restart_of_all_nodes() {
    check_rolling_backup(async |cluster| (0..17).for_each(|node| cluster.restart_node(node))).await;
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_blobs_of_disks_that_are_replaced_before_or_after_their_copy() {
    for nodes in [0..8, 8..17] {
        check_rolling_backup(async |cluster| {
            for node in nodes.clone() {
                cluster.wipe_node(node);
                cluster.wait_until_confirmed(0).await;
                cluster.check_stop().await;
            }
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_blobs_after_new_disks_and_restarts_of_all_nodes() {
    check_rolling_backup(async |cluster| {
        for node in 0..8 {
            cluster.wipe_node(node);
            cluster.wait_until_confirmed(0).await;
            cluster.check_stop().await;
        }
        for _ in 0..2 {
            restart_all_nodes_after_stop_check(cluster).await;
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_rolling_backup_has_the_blobs_if_all_nodes_restart_during_its_first_copy() {
    let (options, policy) = create_options();
    let mut cluster = TestCluster::start_with_options(17, options);
    policy.lock().uploads = Layout::Replicas;
    let blobs = cluster.upload_scattered_blobs(30).await;
    cluster.check_stop().await;
    let mut snapshots = vec![cluster.get_node(0).disk.take_snapshot()];
    restart_all_nodes_after_stop_check(&mut cluster).await;
    sleep(Duration::from_secs(10)).await;
    for node in 1..17 {
        // With node 0, five holders are copied, and eleven shards are too few.
        if node == 5 {
            policy.lock().uploads = Layout::Stripes;
            policy.lock().converts_existing = true;
            sleep(3 * GRACE_PERIOD).await;
        }
        snapshots.push(cluster.back_up_node(node).await);
    }
    cluster.restore_snapshots(&snapshots);
    cluster.assert_fetchable_without_caches(&blobs).await;
}

async fn restart_all_nodes_after_stop_check(cluster: &mut TestCluster) {
    cluster.check_stop().await;
    sleep(Duration::from_secs(1)).await;
    (0..17).for_each(|node| cluster.crash_node(node));
    for node in 0..17 {
        sleep(Duration::from_millis(300)).await;
        cluster.restart_node(node);
        // Like `ok-to-stop --wait`, which reaches the first nodes before the last ones start.
        cluster.get_replication(0).record_stop_check(cluster.read_clock_ms()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_conversion_frees_space_after_a_restart_of_all_nodes_without_a_rolling_restart() {
    let (options, policy) = create_options();
    let mut cluster = TestCluster::start_with_options(17, options);
    policy.lock().uploads = Layout::Replicas;
    let blobs = cluster.upload_scattered_blobs(10).await;
    for _ in 0..2 {
        restart_all_nodes_after_stop_check(&mut cluster).await;
    }
    cluster.check_stop().await;
    policy.lock().uploads = Layout::Stripes;
    policy.lock().converts_existing = true;
    let is_converted = |c: &TestCluster| blobs.iter().all(|blob| c.is_stripe_placed(blob));
    cluster.wait_until("no replica is left", is_converted).await;
}

/// Converts the blobs after eight copies and `inject_fault`.
async fn check_rolling_backup(inject_fault: impl AsyncFn(&mut TestCluster)) {
    use Layout::{Replicas, Stripes};
    for (first_layout, second_layout) in [(Replicas, Stripes), (Stripes, Replicas)] {
        let (options, policy) = create_options();
        let mut cluster = TestCluster::start_with_options(17, options);
        policy.lock().uploads = first_layout;
        let (blobs, mut snapshots) = (cluster.upload_scattered_blobs(30).await, Vec::new());
        for node in 0..17 {
            if node == 8 {
                inject_fault(&mut cluster).await;
                policy.lock().uploads = second_layout;
                policy.lock().converts_existing = true;
                sleep(3 * GRACE_PERIOD).await;
            }
            snapshots.push(cluster.back_up_node(node).await);
        }
        let has_one_layout = |cluster: &TestCluster| {
            blobs.iter().all(|blob| match second_layout {
                Stripes => cluster.is_stripe_placed(blob),
                Replicas => cluster.is_replicated(blob),
            })
        };

        cluster.restore_snapshots(&snapshots);
        for (blob, _) in &blobs {
            let mut shards = cluster.list_shards(&blob.handle().hash);
            shards.dedup_by_key(|(index, _)| *index);
            let replica_count = cluster.list_object_holders(&blob.handle().hash).len();
            assert!(shards.len() >= 12 || replica_count > 0, "the backup lacks a blob");
        }
        cluster.wait_until("each blob has one layout", has_one_layout).await;
        cluster.assert_fetchable_without_caches(&blobs).await;
    }
}
