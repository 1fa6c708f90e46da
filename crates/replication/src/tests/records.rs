mod absence;

use super::cluster::*;
use crate::records::TableId;
use crate::{Effort, Unavailable};
use hashfold_model::{Claim, StatementId, StepRecord, TenantId};
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn create_claim_record(statement: u64) -> StepRecord {
    let claim = Claim { tenant: TenantId(0), statement: StatementId(statement) };
    StepRecord { claims: [claim].into(), ..create_step_record(1) }
}

#[tokio::test(start_paused = true)]
async fn acknowledged_records_survive_a_power_loss_of_every_node() {
    let mut cluster = TestCluster::start(5);
    let records = create_step_records(0..20_000);
    let merged = cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
    assert!(merged.iter().eq(records.iter().map(|(_, record)| record)));
    (0..5).for_each(|index| cluster.restart_node(index));

    let keys = list_keys(&records);
    assert!(keys.iter().all(|key| cluster.is_record_placed(TableId::Steps, key)));
    for effort in [Effort::Fast, Effort::Thorough] {
        let found = cluster.get_replication(3).read_step_records(&keys, effort).await;
        assert!(found.into_iter().eq(merged.iter().cloned().map(Some)));
        let unknown =
            cluster.get_replication(3).read_step_records(&[create_key(u64::MAX)], effort).await;
        assert_eq!(unknown, [None]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_avoids_a_holder_that_has_just_lost_its_disk() {
    let mut cluster = TestCluster::start(5);
    let records = create_step_records(0..1000);
    cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    cluster.wipe_node(1);
    sleep(Duration::from_millis(500)).await;
    let keys = list_keys(&records);
    assert!(!keys.iter().all(|key| cluster.is_record_placed(TableId::Steps, key)));
    for index in [0, 2, 3, 4] {
        let found = cluster.get_replication(index).read_step_records(&keys, Effort::Fast).await;
        assert_eq!(found.iter().flatten().count(), keys.len(), "reader {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_takes_one_round_trip_and_one_sync() {
    let cluster = TestCluster::start(5);
    cluster.nodes.iter().for_each(|node| node.disk.set_sync_latency(Duration::from_millis(100)));
    cluster.get_replication(0).write_step_records(create_step_records(0..100)).await.unwrap();
    let started_at = Instant::now();
    cluster.get_replication(0).write_step_records(create_step_records(100..101)).await.unwrap();
    assert_eq!(started_at.elapsed().as_millis() / 100, 1);
}

#[tokio::test(start_paused = true)]
async fn a_write_returns_the_union_and_reports_a_conflict() {
    let cluster = TestCluster::start(5);
    let key = create_key(0);
    let merged = cluster
        .get_replication(0)
        .write_step_records(vec![(key, create_claim_record(1))])
        .await
        .unwrap();
    assert_eq!(merged[0].claims, create_claim_record(1).claims);
    let merged = cluster
        .get_replication(1)
        .write_step_records(vec![(key, create_claim_record(2))])
        .await
        .unwrap();
    assert_eq!(merged[0].claims.len(), 2);
    assert!(cluster.conflicts.0.lock().is_empty());

    let merged =
        cluster.get_replication(2).write_step_records(vec![(key, create_step_record(2))]).await;
    assert!(merged.unwrap()[0].has_conflict());
    assert!(cluster.conflicts.0.lock().contains(&key));
}

#[tokio::test(start_paused = true)]
async fn only_a_node_that_misses_pings_is_passed_over_early() {
    for is_paused in [true, false] {
        let cluster = TestCluster::start(5);
        match is_paused {
            true => cluster.get_node(1).tasks.pause(),
            false => cluster.get_node(1).disk.set_sync_latency(Duration::from_millis(800)),
        }
        let started_at = Instant::now();
        cluster.get_replication(0).write_step_records(create_step_records(0..200)).await.unwrap();
        let elapsed = started_at.elapsed();
        assert_eq!(elapsed < Duration::from_millis(600), is_paused, "{elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_pass_over_crashed_paused_full_and_slow_nodes() {
    let faults: [fn(&TestCluster); 4] = [
        |cluster| cluster.crash_node(1),
        |cluster| cluster.get_node(1).tasks.pause(),
        |cluster| cluster.get_node(1).disk.set_capacity(Some(0)),
        |cluster| cluster.get_node(1).disk.set_sync_latency(Duration::from_secs(30)),
    ];
    for (fault_index, inject_fault) in faults.iter().enumerate() {
        let cluster = TestCluster::start(5);
        inject_fault(&cluster);
        for (seeds, limit) in
            [(0..200, Duration::from_secs(3)), (200..400, Duration::from_millis(50))]
        {
            let (records, started_at) = (create_step_records(seeds), Instant::now());
            cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
            assert!(
                started_at.elapsed() < limit,
                "fault {fault_index}: {:?}",
                started_at.elapsed()
            );
            for key in list_keys(&records) {
                let holders = cluster.list_record_holders(TableId::Steps, &key);
                assert!(
                    holders.iter().filter(|node| **node != 1).count() >= 3,
                    "fault {fault_index}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_development_cluster_acknowledges_with_fewer_than_three_nodes() {
    for (node_count, expected) in [(1, Ok(())), (3, Ok(())), (4, Ok(())), (5, Err(Unavailable))] {
        let cluster = TestCluster::start(node_count);
        (2..node_count).for_each(|index| cluster.crash_node(index));
        let result =
            cluster.get_replication(0).write_step_records(create_step_records(0..50)).await;
        assert_eq!(result.map(drop), expected, "{node_count} nodes");
        let holders = cluster.list_record_holders(TableId::Steps, &create_key(0));
        assert_eq!(holders.len(), node_count.min(2) as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_uses_nodes_that_a_stale_view_calls_down() {
    let cluster = TestCluster::start(5);
    (1..5).for_each(|index| cluster.set_up(index, false));
    cluster.get_replication(0).write_step_records(create_step_records(0..1)).await.unwrap();
    assert_eq!(cluster.list_record_holders(TableId::Steps, &create_key(0)).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_a_partition_hid_is_found_when_it_heals() {
    let cluster = TestCluster::start(6);
    let key = create_key(0);
    cluster.network.partition(&[0, 1, 2], &[3, 4, 5]);
    for index in [0, 3] {
        let records = vec![(key, create_step_record(index.into()))];
        assert!(
            !cluster.get_replication(index).write_step_records(records).await.unwrap()[0]
                .has_conflict()
        );
    }
    // The obligation to forward survives a restart.
    let mut cluster = cluster;
    (0..6).for_each(|index| cluster.restart_node(index));
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.conflicts.0.lock().is_empty());

    cluster.network.heal();
    cluster
        .wait_until("substitutes forwarded", |cluster| {
            cluster.is_record_placed(TableId::Steps, &key)
        })
        .await;
    assert!(cluster.conflicts.0.lock().contains(&key));
    for holder in cluster.list_expected_holders(key.get_prefix()) {
        assert!(cluster.read_local_record::<StepRecord>(holder, &key).unwrap().has_conflict());
    }
}

#[tokio::test(start_paused = true)]
async fn reads_and_writes_reach_previous_holders_before_rebalancing() {
    let mut cluster = TestCluster::start(5);
    let records = create_step_records(0..300);
    cluster.get_replication(0).write_step_records(records.clone()).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    (0..10).for_each(|_| _ = cluster.add_node());

    let keys = list_keys(&records);
    let found = cluster.get_replication(0).read_step_records(&keys, Effort::Thorough).await;
    assert!(found.iter().all(Option::is_some));
    let others = keys.iter().map(|key| (*key, create_step_record(u64::MAX))).collect();
    let merged = cluster.get_replication(0).write_step_records(others).await.unwrap();
    assert!(merged.iter().all(StepRecord::has_conflict));
}

#[tokio::test(start_paused = true)]
async fn a_fast_read_retries_past_a_crashed_replica() {
    let cluster = TestCluster::start(7);
    let records = create_step_records(0..500);
    cluster.get_replication(1).write_step_records(records.clone()).await.unwrap();
    cluster.crash_node(5);
    cluster.get_node(6).tasks.pause();
    let found =
        cluster.get_replication(0).read_step_records(&list_keys(&records), Effort::Fast).await;
    assert!(found.iter().all(Option::is_some));
}

#[tokio::test(start_paused = true)]
async fn every_parent_of_a_popular_key_is_kept_in_small_records() {
    let cluster = TestCluster::start(5);
    let key = create_key(0);
    let mut expected: Vec<_> = (1..=10_000).map(create_key).collect();
    for (index, parents) in (0..).zip(expected.chunks(2500)) {
        let create_edge =
            |parent| (key, StepRecord { parents: vec![parent], ..Default::default() });
        let edges = parents.iter().copied().map(create_edge).collect();
        cluster.get_replication(index).write_step_records(edges).await.unwrap();
    }
    let (mut keys, mut found) = (vec![key], Vec::new());
    while let Some(key) = keys.pop() {
        let mut records = cluster.get_replication(4).read_step_records(&[key], Effort::Fast).await;
        let record = records.remove(0).unwrap_or_default();
        assert!(record.parents.len() <= 64, "{} parents", record.parents.len());
        keys.extend(StepRecord::list_overflow_keys(&key).filter(|_| record.has_full_parents()));
        found.extend(record.parents);
    }
    expected.sort_unstable();
    found.sort_unstable();
    found.dedup();
    assert!(found == expected, "found {} parents", found.len());
}

#[tokio::test(start_paused = true)]
async fn a_write_that_avoids_every_holder_still_meets_a_later_one() {
    let cluster = TestCluster::start(8);
    let key = create_key(0);
    let holders = cluster.list_expected_holders(key.get_prefix());
    let writer = cluster.get_replication((0..8).find(|node| !holders.contains(node)).unwrap());
    holders.iter().for_each(|node| writer.state.avoid_node(*node));
    writer.write_step_records(vec![(key, create_claim_record(1))]).await.unwrap();
    let merged = cluster
        .get_replication(holders[0])
        .write_step_records(vec![(key, create_claim_record(2))])
        .await;
    assert_eq!(merged.unwrap()[0].claims.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_long_wait_for_the_first_view_displaces_no_record() {
    let cluster = TestCluster::start(5);
    let transport = cluster.get_replication(0).state.transport.clone();
    let mut history = crate::placement::PlacementHistory::new(Default::default());
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    let router = history.create_router(&cluster.get_view(), transport, || false);
    assert!(router.has_stable_holders(0, &[]));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_misses_a_holder_with_a_failing_disk_is_displaced() {
    let cluster = TestCluster::start(7);
    let (replication, records) = (cluster.get_replication(0), create_step_records(0..1));
    let key = records[0].0;
    assert!(replication.list_displaced_records([&key].into_iter()).is_empty());
    let holder = cluster.list_expected_holders(key.get_prefix())[0];
    cluster.get_node(holder).disk.fail_next_syncs(u32::MAX);
    replication.write_step_records(records).await.unwrap();
    assert_eq!(replication.list_displaced_records([&key].into_iter()), [0]);
}
