//! Repair, handoff, scrub, loss and collection of stripes.

use super::*;
use crate::stripes::{StripeLocation, StripeSurvey};
use crate::tests::collection::TombstoneLog;
use hashfold_model::{MemberRole, Set, Stripe};
use hashfold_store::Disk;

fn corrupt_shards(node: &TestNode) {
    for suffix in node.disk.list_files("objects.shard.").unwrap() {
        let file = node.disk.open_file(&format!("objects.shard.{suffix}")).unwrap().unwrap();
        file.write_at(100, b"damage").unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn stripes_survive_successive_losses_of_four_disks() {
    let mut cluster = start_cluster(16);
    let blobs = cluster.upload_scattered_blobs(20).await;
    for first_node in [0, 4, 8, 12] {
        (first_node..first_node + 4).for_each(|node| cluster.wipe_node(node));
        // No node may report health before the repair is complete.
        cluster.wait_until("all nodes are healthy", |c| c.count_unhealthy_nodes() == 0).await;
        assert!(blobs.iter().all(|blob| cluster.is_stripe_placed(blob)));
        cluster.wait_until_confirmed(HOME).await;
    }
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn a_stripe_waits_longer_for_one_holder_than_for_two() {
    let cluster = start_cluster(20);
    let blobs = cluster.upload_scattered_blobs(1).await;
    let holders = cluster.list_shard_holders(&blobs[0].0);
    cluster.fail_nodes(&holders[..1]);
    sleep(10 * GRACE_PERIOD).await;
    assert_eq!(cluster.list_shard_holders(&blobs[0].0)[..], holders[1..]);
    let blocks_removal =
        |node: &TestNode| node.replication.list_unrepaired_nodes().contains(&holders[0]);
    assert!(cluster.nodes.iter().filter(|node| !node.tasks.is_shut_down()).any(blocks_removal));
    cluster.wait_until_striped(&blobs).await;
    cluster.fail_nodes(&holders[1..3]);
    sleep(2 * GRACE_PERIOD).await;
    assert!(cluster.is_stripe_placed(&blobs[0]));
}

#[tokio::test(start_paused = true)]
async fn without_spare_nodes_replicas_protect_a_stripe_until_its_holders_return() {
    let mut cluster = start_cluster(16);
    let blobs = cluster.upload_scattered_blobs(5).await;
    cluster.fail_nodes(&[1, 2, 3]);
    let has_replicas =
        |c: &TestCluster| list_hashes(&blobs).iter().all(|h| c.list_object_holders(h).len() == 3);
    cluster.wait_until("each blob has replicas", has_replicas).await;
    assert!(blobs.iter().all(|(blob, _)| cluster.list_shard_holders(blob).len() == 13));
    for node in [1, 2, 3] {
        cluster.restart_node(node);
        cluster.set_up(node, true);
    }
    cluster.wait_until_striped(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn a_join_or_a_drain_moves_at_most_one_shard_of_each_blob() {
    let mut cluster = start_cluster(17);
    let blobs = cluster.upload_scattered_blobs(20).await;
    let old_holders =
        Vec::from_iter(blobs.iter().map(|(blob, _)| cluster.list_shard_holders(blob)));
    cluster.add_node();
    cluster.wait_until_striped(&blobs).await;
    cluster.update_member(3, |member| member.role = MemberRole::Draining);
    cluster.wait_until_striped(&blobs).await;
    assert!(cluster.get_replication(3).close_if_empty());
    for ((blob, _), old_holders) in blobs.iter().zip(old_holders) {
        let holders = cluster.list_shard_holders(blob).into_iter().zip(old_holders);
        assert!(holders.filter(|(new, old)| new != old).count() <= 2);
    }
    cluster.fail_nodes(&[3, 4, 5, 6, 7]);
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_passed_over_until_it_has_space() {
    let cluster = start_cluster(17);
    cluster.get_node(1).disk.set_capacity(Some(0));
    let blobs = cluster.upload_scattered_blobs(5).await;
    let view = cluster.get_view();
    assert!(
        blobs
            .iter()
            .all(|(b, _)| view.is_full_stripe(StripeCode::DEFAULT, &cluster.list_shard_holders(b)))
    );
    sleep(2 * GRACE_PERIOD).await;
    cluster.get_node(1).disk.set_capacity(None);
    cluster.wait_until_striped(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_and_a_confirmation_replace_damaged_shards() {
    let options =
        ReplicationOptions { scrub_interval: Duration::from_secs(200), ..create_options().0 };
    let cluster = TestCluster::start_with_options(16, options);
    let blobs = cluster.upload_scattered_blobs(3).await;
    cluster.nodes[..4].iter().for_each(corrupt_shards);
    sleep(Duration::from_secs(250)).await;
    assert!(
        cluster.nodes[..4].iter().all(|node| node.replication.get_health().corrupt_copy_count == 3)
    );
    cluster.nodes[4..8].iter().for_each(corrupt_shards);
    let hashes = list_hashes(&blobs);
    assert_eq!(
        cluster.get_replication(9).find_stored_objects(TENANT, &hashes, true).await.len(),
        3
    );
    cluster.fail_nodes(&[8, 9, 10, 11]);
    assert!(hashes.iter().all(|hash| cluster.list_object_holders(hash).is_empty()));
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn five_absent_shards_are_reported_and_are_a_loss_only_if_their_disks_are() {
    let mut cluster = start_cluster(18);
    let blobs = cluster.upload_scattered_blobs(1).await;
    let hashes = list_hashes(&blobs);
    let record_holders = cluster.list_record_holders(TableId::Objects, &hashes[0]);
    let mut nodes = cluster.list_shard_holders(&blobs[0].0);
    nodes.retain(|node| !record_holders.contains(node));
    let replication = cluster.get_replication(record_holders[0]).clone();
    cluster.fail_nodes(&nodes[..5]);
    cluster
        .wait_until("the blob is missing", |_| replication.get_health().missing_object_count == 1)
        .await;
    assert!(replication.find_lost_objects(&hashes).await.is_empty());
    for node in &nodes[..5] {
        cluster.wipe_node(*node);
        cluster.set_up(*node, true);
    }
    sleep(2 * GRACE_PERIOD).await;
    assert_eq!(replication.find_lost_objects(&hashes).await.len(), 1);
    assert!(replication.find_stored_objects(TENANT, &hashes, false).await.is_empty());

    cluster.update_member(nodes[5], |member| member.role = MemberRole::Draining);
    cluster
        .wait_until("the node is drained", |c| c.get_replication(nodes[5]).close_if_empty())
        .await;
    assert_eq!(cluster.list_shards(&hashes[0]).len(), 11);
    replication.acknowledge_missing_objects().await;
    assert!(!replication.has_unacknowledged_objects());
    replication.store_placed_objects(TENANT, blobs.clone()).await.unwrap();
    cluster.wait_until_striped(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn the_cached_copy_saves_a_blob_that_has_lost_five_shards() {
    let mut cluster = start_cluster(16);
    let blob = cluster.upload_blob(1, 2 * CHUNK_BYTES as usize).await;
    let record_holders = cluster.list_record_holders(TableId::Objects, &blob.handle().hash);
    (1..16)
        .filter(|node| !record_holders.contains(node))
        .take(5)
        .for_each(|n| cluster.wipe_node(n));
    let blobs = [(blob, get_home_position())];
    cluster.wait_until_striped(&blobs).await;
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn lost_and_damaged_shards_are_rebuilt_although_too_few_nodes_are_up_for_a_full_stripe() {
    for node_count in [16, 17] {
        let options =
            ReplicationOptions { scrub_interval: Duration::from_secs(200), ..create_options().0 };
        let mut cluster = TestCluster::start_with_options(node_count, options);
        let blobs = cluster.upload_scattered_blobs(10).await;
        let has_15_shards = |cluster: &TestCluster| {
            list_hashes(&blobs).iter().all(|hash| {
                let (mut indexes, nodes): (Vec<_>, Set<_>) =
                    cluster.list_shards(hash).into_iter().unzip();
                indexes.dedup();
                (indexes.len(), nodes.len()) == (15, 15)
            })
        };
        let down_nodes = Vec::from_iter(15..node_count);
        cluster.fail_nodes(&down_nodes);
        cluster.wipe_node(14);
        cluster.wait_until("the new disk has its shards", has_15_shards).await;
        corrupt_shards(cluster.get_node(13));
        let get_health = |cluster: &TestCluster| cluster.get_replication(13).get_health();
        cluster.wait_until("the damage is found", |c| get_health(c).corrupt_copy_count == 10).await;
        cluster.wait_until("the damaged shards are replaced", has_15_shards).await;

        cluster.fail_nodes(&[10, 11, 12]);
        cluster.assert_fetchable_without_caches(&blobs).await;
        for node in down_nodes.into_iter().chain(10..13) {
            cluster.restart_node(node);
            cluster.set_up(node, true);
        }
        cluster.wait_until_striped(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_although_the_other_nodes_cannot_hold_a_full_stripe() {
    for is_full in [false, true] {
        let mut cluster = start_cluster(17);
        match is_full {
            true => cluster.get_node(3).disk.set_capacity(Some(0)),
            false => cluster.fail_nodes(&[3]),
        }
        let blobs = cluster.upload_scattered_blobs(5).await;
        cluster.update_member(7, |member| member.role = MemberRole::Draining);
        cluster.wait_until("the node is drained", |c| c.get_replication(7).close_if_empty()).await;
        assert!(
            list_hashes(&blobs).iter().all(|hash| cluster.list_object_holders(hash).len() >= 3)
        );

        cluster.crash_node(7);
        cluster.update_members(|members| members.retain(|member| member.index != 7));
        cluster.get_node(3).disk.set_capacity(None);
        cluster.restart_node(3);
        cluster.set_up(3, true);
        cluster.wait_until_striped(&blobs).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_at_another_position_keeps_a_full_stripe() {
    let cluster = start_cluster(20);
    let blobs = cluster.upload_scattered_blobs(1).await;
    let (blob, position) = blobs[0].clone();
    let shards = cluster.list_shards(&blob.handle().hash);
    let objects = vec![(blob.clone(), !position)];
    cluster.get_replication(HOME).store_placed_objects(TENANT, objects).await.unwrap();
    assert_eq!(cluster.list_shards(&blob.handle().hash), shards);
    assert!(cluster.is_stripe_placed(&blobs[0]));
}

#[tokio::test(start_paused = true)]
async fn an_input_is_missing_once_damage_has_taken_its_last_spare_shard() {
    let mut cluster = start_cluster(16);
    let hashes = list_hashes(&cluster.upload_scattered_blobs(1).await);
    corrupt_shards(cluster.get_node(4));
    (0..4).for_each(|node| cluster.wipe_node(node));
    let is_missing = |node: &TestNode| node.replication.get_health().missing_object_count == 1;
    cluster.wait_until("the blob is missing", |c| c.nodes.iter().any(is_missing)).await;
    assert!(
        cluster.get_replication(9).find_stored_objects(TENANT, &hashes, false).await.is_empty()
    );
}

#[tokio::test(start_paused = true)]
async fn a_stripe_whose_last_spare_shard_is_damaged_does_not_count_as_readable() {
    for (failure_count, is_readable) in [(3, true), (4, false)] {
        let cluster = start_cluster(16);
        let blobs = cluster.upload_scattered_blobs(1).await;
        let mut holders = cluster.list_shard_holders(&blobs[0].0);
        holders.retain(|node| *node != HOME);
        corrupt_shards(cluster.get_node(holders[4]));
        cluster.fail_nodes(&holders[..failure_count]);
        let (replication, hashes) = (cluster.get_replication(HOME), list_hashes(&blobs));
        assert_eq!(replication.are_closures_readable(TENANT, &hashes).await, is_readable);
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_stripe_is_overridden_and_no_longer_confirmed_accepts_the_later_one() {
    let cluster = start_cluster(20);
    let blobs = cluster.upload_scattered_blobs(1).await;
    let (handle, state) = (blobs[0].0.handle(), &cluster.get_replication(HOME).state);
    let read_location = async || {
        let record = state.read_records::<ObjectRecord>(&[handle.hash]).await.remove(0);
        record.unwrap().locate_stripe(handle.hash).unwrap()
    };
    let first = read_location().await;
    state.fetch_objects(vec![create_location(&blobs[0].0, &[])], &TransferMeter::default()).await;
    let stripe = Stripe { position: !first.stripe.position, ..first.stripe };
    let survey = StripeSurvey::new(StripeLocation { stripe, holders: NodeList::new() });
    let second = state.complete_stripe(survey, true).await.unwrap();
    // This holder is about to drop its shard.
    let mut shards = (0..).zip(&second.holders);
    let (index, holder) = shards.find(|(_, node)| !first.holders.contains(node)).unwrap();
    let marked_shards = &cluster.get_replication(*holder).state.stripes.marked_shards;
    marked_shards.lock().extend([stripe.get_shard_id(index)]);

    let record = ObjectRecord::without_placement(handle);
    let overriding = async {
        while read_location().await != second {
            sleep(Duration::from_millis(1)).await;
        }
        state.commit_stripe(first.clone(), record.clone()).await
    };
    let results = tokio::join!(state.commit_stripe(second.clone(), record.clone()), overriding);
    assert_eq!(results, (Ok(()), Ok(())));
    cluster.assert_fetchable_without_caches(&blobs).await;
}

#[tokio::test(start_paused = true)]
async fn node_with_a_stale_log_rebuilds_no_shard_of_a_deleted_blob() {
    let ((options, policy), log) = (create_options(), Arc::new(TombstoneLog::default()));
    policy.lock().code = StripeCode { data_count: 1, parity_count: 3 };
    let options = ReplicationOptions { tombstones: Some(log.clone()), ..options };
    let mut cluster = TestCluster::start_with_options(6, options);
    let (blob, _) = cluster.upload_scattered_blobs(1).await.remove(0);
    let (hash, stale_node) = (blob.handle().hash, cluster.list_shard_holders(&blob)[0]);
    log.remove_without_node(&mut cluster, hash, stale_node).await;
    for _ in 0..300 {
        assert_eq!(cluster.list_shard_holders(&blob)[..], [stale_node]);
        assert!(cluster.list_object_holders(&hash).is_empty());
        sleep(Duration::from_secs(1)).await;
    }
}
