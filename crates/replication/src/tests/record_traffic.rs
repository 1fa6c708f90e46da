//! The messages for records in a large cluster with a slow node. All durations are virtual.

use super::cluster::*;
use crate::ReadBarrier;
use crate::messages::{AnnounceBacklog, ReadRecords, WriteRecords};
use crate::records::TableId;
use hashfold_model::{Claim, Hash, NodeIndex, StatementId, StepRecord};
use hashfold_transport::Rpc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const NODE_COUNT: u32 = 225;
/// In the grid's first row, so it relays the calls of node 0 to its column.
const SLOW_NODE: NodeIndex = 7;
const SLOW_SYNC_LATENCY: Duration = Duration::from_secs(3);

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(NODE_COUNT);
    for node in &cluster.nodes {
        let transport = &node.replication.state.transport;
        transport.set_addresses((0..NODE_COUNT).map(|member| (member, String::new())));
        assert!(transport.has_relays());
    }
    sleep(Duration::from_secs(1)).await;
    cluster
}

/// The requests that `node` has sent or served.
fn count_requests<R: Rpc>(cluster: &TestCluster, node: NodeIndex) -> u64 {
    let counts = cluster.get_replication(node).state.transport.list_method_counts();
    counts.iter().filter(|counts| counts.method == R::METHOD).map(|c| c.request_count).sum()
}

/// Writes claims past `bypassed_nodes`, and returns the keys of which `SLOW_NODE` is a holder.
async fn write_displaced_claims(cluster: &TestCluster, bypassed_nodes: &[NodeIndex]) -> Vec<Hash> {
    let mut keys: Vec<Hash> = (0..8000).map(create_key).collect();
    keys.retain(|key| cluster.list_expected_holders(key.get_prefix()).contains(&SLOW_NODE));
    let claim = Claim { tenant: TENANT, statement: StatementId::PAID };
    let record = StepRecord { claims: [claim].into(), ..StepRecord::default() };
    let writer = cluster.get_replication(1);
    bypassed_nodes.iter().for_each(|node| writer.state.avoid_node(*node));
    writer
        .write_step_records(keys.iter().map(|key| (*key, record.clone())).collect())
        .await
        .unwrap();
    keys
}

/// `get_list` returns the bypassed holders in the control log.
async fn assert_claims_are_found(
    cluster: &TestCluster,
    keys: &[Hash],
    get_list: impl Fn() -> Arc<BTreeSet<NodeIndex>>,
) {
    let reader = cluster.get_replication(0);
    for (record, status) in reader.read_claim_records(keys, &[SLOW_NODE].into(), get_list).await {
        assert_eq!((record.map(|record| record.claims.len()), status), (Some(1), Ok(())));
    }
}

fn list_other_holders(cluster: &TestCluster, key: &Hash) -> Vec<NodeIndex> {
    let holders = cluster.list_expected_holders(key.get_prefix()).into_iter();
    holders.filter(|node| *node != SLOW_NODE).collect()
}

#[tokio::test(start_paused = true)]
async fn a_bypassed_holder_gets_few_handoffs_and_announcements() {
    let cluster = start_cluster().await;
    let mut keys = Vec::new();
    for round in 0..10 {
        let (writer, start_time) = (cluster.get_replication(round + 20), Instant::now());
        let records = create_step_records(u64::from(round) * 10_000..u64::from(round + 1) * 10_000);
        keys.extend(list_keys(&records).into_iter().step_by(20));
        cluster.get_node(SLOW_NODE).disk.set_sync_latency(SLOW_SYNC_LATENCY / 10);
        writer.state.avoid_node(SLOW_NODE);
        writer.write_step_records(records).await.unwrap();
        tokio::time::sleep_until(start_time + Duration::from_millis(400)).await;
    }
    let handoff_count = count_requests::<WriteRecords>(&cluster, SLOW_NODE);
    let announcement_count = count_requests::<AnnounceBacklog>(&cluster, SLOW_NODE);
    let is_placed =
        |c: &TestCluster| keys.iter().all(|key| c.is_record_placed(TableId::Steps, key));
    cluster.wait_until("the handoff has ended", is_placed).await;
    assert_eq!(handoff_count, 0);
    assert!(announcement_count < NODE_COUNT.into(), "announcement_count = {announcement_count}");
}

#[tokio::test(start_paused = true)]
async fn a_holder_causes_no_miss_while_its_handoff_is_delayed() {
    let cluster = start_cluster().await;
    let keys = write_displaced_claims(&cluster, &[SLOW_NODE]).await;
    for _ in 0..8 {
        sleep(Duration::from_secs(1)).await;
        let reader = cluster.get_replication(SLOW_NODE);
        let records = reader.read_step_records(&keys, crate::Effort::Fast).await;
        assert!(records.iter().all(Option::is_some));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wide_write_bypasses_a_slow_relay_but_none_of_its_targets() {
    let cluster = start_cluster().await;
    cluster.get_node(SLOW_NODE).tasks.pause();
    let records = create_step_records(0..2000);
    let written = cluster.get_replication(0).write_claim_records(records).await.unwrap();
    assert_eq!(written.bypassed_holders, [SLOW_NODE].into());
}

#[tokio::test(start_paused = true)]
async fn displaced_claims_are_read_from_one_trusted_holder() {
    let cluster = start_cluster().await;
    let keys = write_displaced_claims(&cluster, &[SLOW_NODE]).await;
    assert_claims_are_found(&cluster, &keys, || Arc::new([SLOW_NODE].into())).await;
    let request_count = count_requests::<ReadRecords>(&cluster, 0);
    assert!(request_count < keys.len() as u64, "request_count = {request_count}");
    assert_eq!(count_requests::<ReadRecords>(&cluster, SLOW_NODE), 0);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_listed_during_the_read_is_not_trusted() {
    let cluster = start_cluster().await;
    let key = write_displaced_claims(&cluster, &[SLOW_NODE]).await[0];
    let bypassed_node = list_other_holders(&cluster, &key)[0];
    let cluster = start_cluster().await;
    write_displaced_claims(&cluster, &[SLOW_NODE, bypassed_node]).await;
    // Until it is listed itself, the node that lacks the claim is the only trusted holder.
    let holders = BTreeSet::from_iter(cluster.list_expected_holders(key.get_prefix()));
    let is_first_read = std::cell::Cell::new(true);
    let get_list = || {
        let unlisted_node = is_first_read.replace(false).then_some(bypassed_node);
        Arc::new(holders.iter().copied().filter(|node| Some(*node) != unlisted_node).collect())
    };
    assert_claims_are_found(&cluster, &[key], get_list).await;
    assert_eq!(count_requests::<ReadRecords>(&cluster, SLOW_NODE), 0);
}

/// Writes a claim past `SLOW_NODE` and another holder. Returns its key, and a function that reads the
/// bypassed holders as a lagging log has them.
async fn start_cluster_with_stale_list()
-> (TestCluster, Hash, impl Fn() -> Arc<BTreeSet<NodeIndex>>) {
    let cluster = start_cluster().await;
    let key = write_displaced_claims(&cluster, &[SLOW_NODE]).await[0];
    let bypassed_node = list_other_holders(&cluster, &key)[0];
    let mut cluster = start_cluster().await;
    let is_log_current = Arc::new(AtomicBool::new(false));
    let barrier_flag = is_log_current.clone();
    cluster.options.read_barrier = Some(ReadBarrier::new(move |_| {
        barrier_flag.store(true, Ordering::Relaxed);
        Box::pin(async { true })
    }));
    cluster.restart_node(0);
    write_displaced_claims(&cluster, &[SLOW_NODE, bypassed_node]).await;
    // The reader's log lacks the entry that lists the node, and a later entry removes it again.
    is_log_current.store(false, Ordering::Relaxed);
    let holders = BTreeSet::from_iter(cluster.list_expected_holders(key.get_prefix()));
    let is_first_read = std::cell::Cell::new(true);
    let get_list = move || {
        let is_listed = is_first_read.replace(false) && is_log_current.load(Ordering::Relaxed);
        Arc::new(holders.iter().copied().filter(|n| is_listed || *n != bypassed_node).collect())
    };
    (cluster, key, get_list)
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_unlisted_during_the_read_is_not_trusted() {
    let (cluster, key, get_list) = start_cluster_with_stale_list().await;
    assert_claims_are_found(&cluster, &[key], get_list).await;
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_unlisted_during_the_search_proves_no_absence() {
    let (cluster, key, get_list) = start_cluster_with_stale_list().await;
    let replicas = cluster.list_record_holders(TableId::Steps, &key);
    replicas.iter().for_each(|node| cluster.get_node(*node).tasks.pause());
    let results = cluster.get_replication(0).search_claim_records(&[key], get_list).await;
    assert_eq!(results, [(None, Err(crate::Unavailable))]);
}

#[tokio::test(start_paused = true)]
async fn claims_are_not_proved_complete_while_all_their_replicas_are_silent() {
    let cluster = start_cluster().await;
    let key = write_displaced_claims(&cluster, &[SLOW_NODE]).await[0];
    let replicas = cluster.list_record_holders(TableId::Steps, &key);
    replicas.iter().for_each(|node| cluster.get_node(*node).tasks.pause());
    let reader = (0..NODE_COUNT).find(|node| !replicas.contains(node)).unwrap();
    let (late_nodes, get_list) = (BTreeSet::new(), || Arc::new([SLOW_NODE].into()));
    let reader = cluster.get_replication(reader);
    let results = reader.read_claim_records(&[key], &late_nodes, get_list).await;
    assert!(results[0].1.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_wide_write_replaces_a_holder_that_is_far_slower_than_all_others() {
    let cluster = start_cluster().await;
    // A narrow write would wait for 1 s.
    cluster.get_node(100).disk.set_sync_latency(Duration::from_millis(800));
    let records = create_step_records(0..2000);
    let written = cluster.get_replication(0).write_claim_records(records).await.unwrap();
    assert_eq!(written.bypassed_holders, [100].into());
}
