//! A missed search proves an absence only if it has covered every disk that may have the record.

use crate::records::TableId;
use crate::tests::cluster::*;
use crate::tests::collection::TombstoneLog;
use crate::{LocateError, PREVIOUS_VIEW_RETENTION};
use hashfold_model::{
    ChangeId, ClusterView, Hash, HashRangeSet, Member, MemberRole, NodeIndex, NodeList, Object,
    Position,
};
use hashfold_store::Disk;
use std::time::Duration;
use tokio::time::sleep;

const NOT_FOUND: Result<(), LocateError> = Err(LocateError::NotFound);
const UNAVAILABLE: Result<(), LocateError> = Err(LocateError::Unavailable);

fn create_view(node_count: u32) -> ClusterView {
    ClusterView::new(0, (0..node_count).map(Member::new_voter).collect())
}

fn list_first_nodes(view: &ClusterView, hash: Hash, count: usize) -> NodeList {
    view.select_nodes(hash.get_prefix(), count, |_| true)
}

fn find_blob(is_suitable: impl Fn(Hash) -> bool) -> (Object, Hash) {
    let blob =
        (0..).map(|seed| create_blob(seed, 100)).find(|b| is_suitable(b.handle().hash)).unwrap();
    (blob.clone(), blob.handle().hash)
}

/// A position none of whose holders is among `nodes`.
fn find_position_without(view: &ClusterView, nodes: &[NodeIndex]) -> Position {
    let mut positions = (0..).map(|seed| create_key(seed).get_prefix());
    positions
        .find(|position| view.select_holders(*position).iter().all(|n| !nodes.contains(n)))
        .unwrap()
}

fn find_other_node(nodes: &[NodeIndex]) -> NodeIndex {
    (0..).find(|node| !nodes.contains(node)).unwrap()
}

fn stop_nodes(cluster: &TestCluster, nodes: &[NodeIndex]) {
    for node in nodes {
        cluster.crash_node(*node);
        cluster.set_up(*node, false);
    }
}

fn start_nodes(cluster: &mut TestCluster, nodes: &[NodeIndex]) {
    for node in nodes {
        cluster.restart_node(*node);
        cluster.set_up(*node, true);
    }
}

async fn locate_object(
    cluster: &TestCluster,
    node: NodeIndex,
    hash: Hash,
) -> Result<(), LocateError> {
    cluster.get_replication(node).locate_objects(Some(TENANT), &[hash]).await.remove(0).map(drop)
}

/// The other tenant uploads and deletes `blob`, and every running node tries to collect it.
async fn upload_and_delete(
    cluster: &TestCluster,
    log: &TombstoneLog,
    node: NodeIndex,
    blob: (Object, Position),
) {
    let hashes = vec![blob.0.handle().hash];
    cluster.get_replication(node).store_placed_objects(OTHER_TENANT, vec![blob]).await.unwrap();
    log.add_tombstones(OTHER_TENANT, &hashes);
    for node in cluster.list_object_holders(&hashes[0]) {
        cluster.get_replication(node).collect_objects(hashes.clone()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_not_handed_off_after_growth_keeps_its_copies() {
    let (mut cluster, log) = TombstoneLog::start_cluster(7);
    let final_view = create_view(30);
    let (blob, hash) =
        find_blob(|hash| list_first_nodes(&final_view, hash, 9).iter().all(|n| *n >= 7));
    let old_holders = cluster.list_expected_holders(hash.get_prefix());
    let (node, position) =
        (find_other_node(&old_holders), find_position_without(&cluster.get_view(), &old_holders));
    cluster
        .get_replication(node)
        .store_objects(TENANT, position, vec![blob.clone()])
        .await
        .unwrap();
    stop_nodes(&cluster, &old_holders);
    (7..30).for_each(|_| _ = cluster.add_node());
    sleep(2 * PREVIOUS_VIEW_RETENTION).await;

    assert_eq!(locate_object(&cluster, 29, hash).await, UNAVAILABLE);
    upload_and_delete(&cluster, &log, 29, (blob, position)).await;
    assert!(cluster.list_object_holders(&hash).len() >= 3);
    assert!(!cluster.confirm_placement(node).await);

    start_nodes(&mut cluster, &old_holders[..1]);
    cluster.wait_until_confirmed(node).await;
    assert!(cluster.is_record_placed(TableId::Objects, &hash));
    assert_eq!(locate_object(&cluster, 29, hash).await, Ok(()));
    assert_eq!(locate_object(&cluster, 29, create_key(0)).await, NOT_FOUND);
}

#[tokio::test(start_paused = true)]
async fn a_record_that_was_written_in_an_outage_is_not_absent_while_its_substitutes_are_down() {
    let mut cluster = TestCluster::start(21);
    let (blob, hash) = find_blob(|_| true);
    let nodes = list_first_nodes(&cluster.get_view(), hash, 12);
    let (node, position) =
        (find_other_node(&nodes), find_position_without(&cluster.get_view(), &nodes));
    stop_nodes(&cluster, &nodes[..9]);
    cluster
        .get_replication(node)
        .store_objects(TENANT, position, vec![blob.clone()])
        .await
        .unwrap();
    stop_nodes(&cluster, &nodes[9..]);
    start_nodes(&mut cluster, &nodes[..9]);
    sleep(2 * PREVIOUS_VIEW_RETENTION).await;

    assert_eq!(locate_object(&cluster, node, hash).await, UNAVAILABLE);
    cluster.get_replication(node).abandon_objects(&[blob.handle()]).await.unwrap();
    assert!(cluster.list_record_holders(TableId::Objects, &hash).is_empty());
    assert!(!cluster.confirm_placement(node).await);
}

#[tokio::test(start_paused = true)]
async fn a_replacement_disk_counts_as_unfilled_until_the_placement_is_confirmed() {
    let (mut cluster, log) = TombstoneLog::start_cluster(7);
    let (blob, hash) = find_blob(|_| true);
    let holders = cluster.list_expected_holders(hash.get_prefix());
    let (node, position) =
        (find_other_node(&holders), find_position_without(&cluster.get_view(), &holders));
    cluster
        .get_replication(node)
        .store_objects(TENANT, position, vec![blob.clone()])
        .await
        .unwrap();
    stop_nodes(&cluster, &holders[1..]);
    cluster.wipe_node(holders[0]);
    sleep(2 * PREVIOUS_VIEW_RETENTION).await;

    upload_and_delete(&cluster, &log, node, (blob, position)).await;
    assert_eq!(cluster.list_object_holders(&hash).len(), 3);
    assert!(!cluster.confirm_placement(node).await);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_removed_without_a_handoff_counts_as_a_lost_copy() {
    let cluster = TestCluster::start(12);
    let (blob, hash) = find_blob(|_| true);
    let holders = cluster.list_expected_holders(hash.get_prefix());
    let node = find_other_node(&holders);
    cluster.get_replication(node).store_objects(TENANT, 0, vec![blob]).await.unwrap();
    stop_nodes(&cluster, &holders);
    cluster.update_members(|members| members.retain(|member| member.index != holders[0]));
    assert_eq!(locate_object(&cluster, node, hash).await, UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn copies_are_not_abandoned_while_two_nodes_are_down_and_a_third_may_be_damaged() {
    let cluster = TestCluster::start(7);
    let (blob, hash) = find_blob(|_| true);
    let holders = cluster.list_expected_holders(hash.get_prefix());
    let replication = cluster.get_replication(holders[0]);
    replication.store_objects(TENANT, 0, vec![blob.clone()]).await.unwrap();
    stop_nodes(&cluster, &holders[1..]);
    replication.state.object_table.table.write_batch(&[(hash, None::<&[u8]>)]).unwrap();

    replication.abandon_objects(&[blob.handle()]).await.unwrap();
    assert!(cluster.list_record_holders(TableId::Objects, &hash).is_empty());
}

#[tokio::test(start_paused = true)]
async fn damage_to_the_last_commit_of_a_replica_is_no_proof() {
    for seed in 0..40 {
        let mut cluster = TestCluster::start(5);
        let blob = create_blob(seed, 100);
        let (hash, holders) =
            (blob.handle().hash, cluster.list_expected_holders(blob.handle().hash.get_prefix()));
        cluster.get_replication(0).store_objects(TENANT, 0, vec![blob]).await.unwrap();
        stop_nodes(&cluster, &holders[1..]);
        cluster.crash_node(holders[0]);
        let file =
            cluster.get_node(holders[0]).disk.open_file("object_records.log").unwrap().unwrap();
        let mut bytes = Vec::new();
        file.read_at(0, file.get_length().unwrap() as usize, &mut bytes).unwrap();
        let offset = bytes.windows(hash.0.len()).position(|window| window == hash.0).unwrap();
        file.write_at(offset as u64, &[!bytes[offset]]).and_then(|()| file.sync()).unwrap();
        cluster.restart_node(holders[0]);
        assert_eq!(locate_object(&cluster, holders[0], hash).await, UNAVAILABLE, "seed = {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_are_down_and_repaired_do_not_prevent_a_proof() {
    let cluster = TestCluster::start(9);
    let objects = create_placed_blobs(0..200);
    cluster.get_replication(0).store_placed_objects(TENANT, objects.clone()).await.unwrap();
    for node in 5..9 {
        stop_nodes(&cluster, &[node]);
        assert!(!cluster.confirm_placement(0).await);
        cluster.wait_until_confirmed(0).await;
        assert!(objects.iter().all(|object| cluster.is_object_placed(object)));
    }
    assert_eq!(locate_object(&cluster, 0, create_key(1000)).await, NOT_FOUND);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_table_is_refilled_beside_nodes_that_are_down_and_repaired() {
    let mut cluster = TestCluster::start(7);
    cluster
        .get_replication(0)
        .store_placed_objects(TENANT, create_placed_blobs(0..200))
        .await
        .unwrap();
    stop_nodes(&cluster, &[5, 6]);
    cluster.wait_until_confirmed(0).await;
    cluster.crash_node(1);
    let file = cluster.get_node(1).disk.open_file("object_records.log").unwrap().unwrap();
    file.truncate(1000).and_then(|()| file.sync()).unwrap();
    cluster.restart_node(1);
    let has_lost_data =
        |cluster: &TestCluster| cluster.get_replication(1).state.object_table.table.has_lost_data();
    assert!(has_lost_data(&cluster));
    cluster.wait_until("the table is refilled", |cluster| !has_lost_data(cluster)).await;
}

#[tokio::test(start_paused = true)]
async fn a_writer_with_an_outdated_view_does_not_count_nodes_that_no_search_asks() {
    for is_leader_reachable in [false, true] {
        let mut cluster = TestCluster::start(5);
        let final_view = create_view(30);
        let (blob, hash) =
            find_blob(|hash| list_first_nodes(&final_view, hash, 9).iter().all(|n| *n >= 5));
        cluster.restart_with_stale_view(0, is_leader_reachable);
        (5..30).for_each(|_| _ = cluster.add_node());
        let result = cluster.get_replication(0).store_objects(TENANT, 0, vec![blob]).await;
        assert_eq!(result.is_ok(), is_leader_reachable);
        let record_holders = cluster.list_record_holders(TableId::Objects, &hash);
        let expected_holders = cluster.list_expected_holders(hash.get_prefix());
        assert!(
            result.is_err() || expected_holders.iter().all(|node| record_holders.contains(node))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_handoff_with_an_outdated_view_drops_no_record() {
    let mut cluster = TestCluster::start(7);
    let records = create_step_records(0..1);
    let (key, holders) = (records[0].0, cluster.list_expected_holders(records[0].0.get_prefix()));
    cluster.crash_node(holders[0]);
    cluster.get_replication(holders[1]).write_step_records(records).await.unwrap();
    let substitute = list_first_nodes(&cluster.get_view(), key, 4)[3];
    cluster.restart_with_stale_view(substitute, false);
    cluster.restart_node(holders[0]);
    cluster
        .wait_until("the holder has the record", |c| {
            c.list_record_holders(TableId::Steps, &key).contains(&holders[0])
        })
        .await;
    sleep(GRACE_PERIOD).await;
    assert!(cluster.list_record_holders(TableId::Steps, &key).contains(&substitute));
}

#[tokio::test(start_paused = true)]
async fn step_records_are_found_on_old_holders_that_have_not_handed_them_off() {
    let mut cluster = TestCluster::start(5);
    let records = create_step_records(0..200);
    cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
    (0..5).for_each(|node| cluster.restart_with_stale_view(node, false));
    (5..30).for_each(|_| _ = cluster.add_node());
    cluster.restart_node(29);
    let (replication, keys) = (cluster.get_replication(29), list_keys(&records));
    assert_eq!(
        replication.list_displaced_records(keys.iter()).len(),
        keys.len() - count_keys_on(&cluster, &keys, 0..5)
    );
    for (record, status) in replication.search_step_records(&keys).await {
        assert!(record.is_some() && status.is_ok());
    }
}

/// The `keys` whose holders are all among `nodes`.
fn count_keys_on(cluster: &TestCluster, keys: &[Hash], nodes: std::ops::Range<NodeIndex>) -> usize {
    let is_on_nodes = |key: &&Hash| {
        cluster.list_expected_holders(key.get_prefix()).iter().all(|n| nodes.contains(n))
    };
    keys.iter().filter(is_on_nodes).count()
}

#[tokio::test(start_paused = true)]
async fn a_record_is_not_absent_after_the_failure_domains_have_changed() {
    let mut cluster = TestCluster::start(16);
    let set_domains = |cluster: &TestCluster, shared_count: u32| {
        cluster.update_members(|members| {
            members
                .iter_mut()
                .for_each(|m| m.failure_domain = format!("rack-{}", m.index.max(shared_count)))
        })
    };
    set_domains(&cluster, 13);
    cluster.wait_until_confirmed(0).await;
    let final_view = create_view(16);
    let (blob, hash) =
        find_blob(|hash| list_first_nodes(&final_view, hash, 9).iter().all(|n| *n < 14));
    cluster.get_replication(0).store_objects(TENANT, 0, vec![blob]).await.unwrap();
    let holders = cluster.list_expected_holders(hash.get_prefix());
    stop_nodes(&cluster, &holders);
    set_domains(&cluster, 0);
    let node = find_other_node(&holders);
    cluster.restart_node(node);
    assert_eq!(locate_object(&cluster, node, hash).await, UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn the_placement_is_confirmed_after_a_drained_node_restarts() {
    let mut cluster = TestCluster::start(7);
    let (blob, hash) = find_blob(|_| true);
    let holders = cluster.list_expected_holders(hash.get_prefix());
    let node = find_other_node(&holders);
    cluster.get_replication(node).store_objects(TENANT, 0, vec![blob]).await.unwrap();
    cluster.update_member(holders[0], |member| member.role = MemberRole::Draining);
    cluster.get_replication(holders[0]).wait_until_drained().await;
    cluster.restart_node(holders[0]);
    stop_nodes(&cluster, &holders[1..]);

    cluster.wait_until_confirmed(node).await;
    assert_eq!(cluster.get_replication(holders[0]).get_health().pending_repair_count, 0);
    assert_eq!(locate_object(&cluster, node, hash).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_are_not_summed_from_a_damaged_table() {
    let mut cluster = TestCluster::start(5);
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
    cluster.crash_node(1);
    let file = cluster.get_node(1).disk.open_file("object_records.log").unwrap().unwrap();
    file.truncate(1000).and_then(|()| file.sync()).unwrap();
    cluster.restart_node(1);
    // Keeps the table from being refilled before the measurement.
    cluster.network.partition(&[1], &[2, 3, 4]);
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(20_000));
}

#[tokio::test(start_paused = true)]
async fn stored_bytes_are_unavailable_while_all_holders_of_a_segment_are_down() {
    let mut cluster = TestCluster::start(7);
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
    stop_nodes(&cluster, &[4, 5]);
    assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(20_000));
    stop_nodes(&cluster, &[6]);
    assert_eq!(replication.measure_stored_bytes(TENANT).await.ok(), None);
    start_nodes(&mut cluster, &[6]);
    let is_counted = async || replication.measure_stored_bytes(TENANT).await == Ok(20_000);
    let counting = async {
        while !is_counted().await {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), counting).await.unwrap();
}

/// Node `n` is in domain `n % 3`.
fn set_three_domains(cluster: &TestCluster) {
    cluster.update_members(|members| {
        members.iter_mut().for_each(|m| m.failure_domain = format!("rack-{}", m.index % 3))
    });
}

async fn count_unavailable_hashes(cluster: &TestCluster) -> usize {
    let hashes = Vec::from_iter((1000..1200).map(create_key));
    let results = cluster.get_replication(0).locate_objects(Some(TENANT), &hashes).await;
    results.iter().filter(|result| **result != Err(LocateError::NotFound)).count()
}

#[tokio::test(start_paused = true)]
async fn only_the_keys_of_which_three_candidates_have_failed_together_stay_unavailable() {
    let (mut cluster, down_nodes) = (TestCluster::start(20), [17, 18, 19]);
    let replication = cluster.get_replication(0).clone();
    replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
    stop_nodes(&cluster, &down_nodes);
    let view = cluster.get_view();
    sleep(2 * GRACE_PERIOD).await;
    assert!(!cluster.confirm_placement(0).await);
    assert!((1..50).contains(&count_unavailable_hashes(&cluster).await));
    for hash in (1000..1200).map(create_key) {
        let segment = view.get_segment_bounds(hash.get_prefix());
        let candidates = view.list_candidates(segment.0).nodes;
        let is_open = down_nodes.iter().all(|node| candidates.contains(node));
        let expected = if is_open { UNAVAILABLE } else { NOT_FOUND };
        assert_eq!(locate_object(&cluster, 0, hash).await, expected);
        assert_eq!(cluster.get_view().stability().is_stable_in(17, segment), !is_open);
    }
    start_nodes(&mut cluster, &down_nodes[..1]);
    cluster.wait_until_confirmed(0).await;
    assert_eq!(count_unavailable_hashes(&cluster).await, 0);
}

#[tokio::test(start_paused = true)]
async fn failures_within_one_grace_period_are_confirmed_one_by_one() {
    let cluster = TestCluster::start(12);
    let replication = cluster.get_replication(0);
    replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
    for node in 7..12 {
        stop_nodes(&cluster, &[node]);
        sleep(GRACE_PERIOD / 4).await;
        cluster.confirm_placement(0).await;
        assert_eq!(count_unavailable_hashes(&cluster).await, 0, "node = {node}");
        assert_eq!(replication.measure_stored_bytes(TENANT).await, Ok(20_000), "node = {node}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_disk_is_confirmed_while_its_replacement_is_in_a_crash_loop() {
    let mut cluster = TestCluster::start(7);
    let replication = cluster.get_replication(0);
    replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
    cluster.wipe_node(6);
    for _ in 0..10 {
        stop_nodes(&cluster, &[6]);
        sleep(Duration::from_secs(2)).await;
        start_nodes(&mut cluster, &[6]);
        sleep(Duration::from_millis(100)).await;
        assert!(!cluster.confirm_placement(0).await);
    }
    assert_eq!(cluster.get_view().stability().iterate_lost_nodes().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_write_is_acknowledged_only_if_it_spans_failure_domains() {
    for is_other_domain_reachable in [false, true] {
        let cluster = TestCluster::start(9);
        set_three_domains(&cluster);
        let other_nodes = [1, 2, 4, 5, 7, 8].into_iter().skip(is_other_domain_reachable.into());
        other_nodes.for_each(|node| cluster.crash_node(node));
        for record in create_step_records(0..30) {
            let key = record.0;
            let result = cluster.get_replication(0).write_step_records(vec![record]).await;
            assert_eq!(result.is_ok(), is_other_domain_reachable);
            let holders = cluster.list_record_holders(TableId::Steps, &key);
            assert_eq!(holders.contains(&1), is_other_domain_reachable);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_failure_domain_prevents_no_proof_once_earlier_records_are_spread() {
    for (is_upgrade, is_confirmed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = TestCluster::start(12);
        let replication = cluster.get_replication(0);
        replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
        set_three_domains(&cluster);
        if is_upgrade {
            cluster.wait_until_confirmed(0).await;
            (0..12).for_each(|node| cluster.restart_node(node));
            cluster.update_stability(|stability| {
                let ring = HashRangeSet::create_full();
                stability.open_change(ChangeId::DomainSpread, 1, &ring, Default::default());
            });
        }
        assert!(!cluster.confirm_placement(0).await);
        if is_confirmed {
            cluster.wait_until_confirmed(0).await;
        }
        stop_nodes(&cluster, &[2, 5, 8, 11]);
        assert_eq!(count_unavailable_hashes(&cluster).await == 0, is_confirmed);
        sleep(2 * GRACE_PERIOD).await;
        assert_eq!(cluster.confirm_placement(0).await, is_confirmed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_handoff_keeps_a_record_that_a_repair_has_counted() {
    let mut cluster = TestCluster::start(7);
    let (blob, hash) = find_blob(|_| true);
    let nodes = list_first_nodes(&cluster.get_view(), hash, 5);
    let (substitute, reader) = (nodes[3], nodes[4]);
    stop_nodes(&cluster, &nodes[..1]);
    let objects = vec![(blob, find_position_without(&cluster.get_view(), &nodes[..4]))];
    cluster.get_replication(reader).store_placed_objects(TENANT, objects).await.unwrap();
    start_nodes(&mut cluster, &nodes[..1]);
    cluster.restart_with_delayed_barriers(substitute, 2 * GRACE_PERIOD);
    let is_sent = |c: &TestCluster| c.list_record_holders(TableId::Objects, &hash).len() == 4;
    cluster.wait_until("the handoff has sent the record", is_sent).await;

    // The substitute is a holder again, while its handoff awaits a barrier of the previous view.
    stop_nodes(&cluster, &nodes[..1]);
    cluster.wait_until_confirmed(reader).await;
    sleep(2 * GRACE_PERIOD).await;
    stop_nodes(&cluster, &nodes[1..3]);
    assert_eq!(locate_object(&cluster, reader, hash).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_count_a_record_that_is_not_synced() {
    let mut cluster = TestCluster::start(7);
    let (blob, hash) = find_blob(|_| true);
    let nodes = list_first_nodes(&cluster.get_view(), hash, 5);
    let (new_holder, reader) = (nodes[3], nodes[4]);
    let objects = vec![(blob, find_position_without(&cluster.get_view(), &nodes[..4]))];
    cluster.get_replication(reader).store_placed_objects(TENANT, objects).await.unwrap();
    let disk = cluster.get_node(new_holder).disk.clone();
    let synced_state = disk.take_snapshot();
    disk.set_sync_latency(Duration::from_secs(3600));
    stop_nodes(&cluster, &nodes[..1]);
    sleep(5 * GRACE_PERIOD).await;
    cluster.confirm_placement(reader).await;

    stop_nodes(&cluster, &nodes[1..3]);
    cluster.crash_node(new_holder);
    disk.roll_back(&synced_state);
    disk.set_sync_latency(Duration::ZERO);
    cluster.restart_node(new_holder);
    assert_ne!(locate_object(&cluster, reader, hash).await, NOT_FOUND);
}

/// Each character of `domains` is the failure domain of one node.
async fn start_with_domains(domains: &str) -> TestCluster {
    let cluster = TestCluster::start(domains.len() as u32);
    cluster.update_members(|members| {
        members.iter_mut().zip(domains.chars()).for_each(|(m, name)| m.failure_domain = name.into())
    });
    cluster.wait_until_confirmed(0).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_minority_of_full_nodes_stops_no_upload_with_uneven_domains() {
    for (domains, full_nodes) in [
        ("aaabc", 3..5),
        ("aaaabbc", 4..7),
        ("aaabbbc", 4..7),
        ("aaaaaaaaaaaabbcc", 12..16),
        ("aaaaaaaaabbbbbbbbbbc", 11..20),
    ] {
        let cluster = start_with_domains(domains).await;
        // That leaves space for records, but for none of the objects.
        full_nodes.for_each(|node| cluster.get_node(node).disk.set_capacity(Some(400_000)));
        let create_object = |seed| (create_blob(seed, 400_000), create_key(seed).get_prefix());
        let objects = (0..20).map(create_object).collect();
        let result = cluster.get_replication(0).store_placed_objects(TENANT, objects).await;
        assert!(result.is_ok(), "domains = {domains}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_minority_domain_prevents_no_proof_beside_a_domain_of_one_node() {
    for (domains, is_restarted) in [("aaabbbc", true), ("aaaaaaaaaaaaaaaaaaaaaaaaabbbbbbc", false)]
    {
        let mut cluster = start_with_domains(domains).await;
        let replication = cluster.get_replication(0);
        replication.store_placed_objects(TENANT, create_placed_blobs(0..200)).await.unwrap();
        let list_nodes = |name| Vec::from_iter(domains.match_indices(name).map(|(n, _)| n as u32));
        if is_restarted {
            stop_nodes(&cluster, &list_nodes('c'));
            start_nodes(&mut cluster, &list_nodes('c'));
        }
        stop_nodes(&cluster, &list_nodes('b'));
        assert_eq!(count_unavailable_hashes(&cluster).await, 0, "domains = {domains}");
        cluster.wait_until_confirmed(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_domain_that_becomes_a_minority_counts_only_after_its_records_are_spread() {
    for is_repaired in [false, true] {
        let mut cluster = start_with_domains("bcaaa").await;
        (0..2).for_each(|node| cluster.crash_node(node));
        let objects = create_placed_blobs(0..50);
        cluster.get_replication(2).store_placed_objects(TENANT, objects.clone()).await.unwrap();
        (0..2).for_each(|node| cluster.restart_node(node));
        (0..2).for_each(|_| _ = cluster.add_node());
        if is_repaired {
            cluster.wait_until_confirmed(0).await;
        }
        stop_nodes(&cluster, &[2, 3, 4]);
        for hash in list_hashes(&objects) {
            let expected = if is_repaired { Ok(()) } else { UNAVAILABLE };
            assert_eq!(locate_object(&cluster, 0, hash).await, expected);
        }
    }
}
