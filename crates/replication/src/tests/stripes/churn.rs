//! What a node that fails and returns costs the other nodes, and how soon exposed stripes are rebuilt.

use super::*;
use crate::messages::ReadRecords;
use crate::stripes::messages::FindParts;
use hashfold_transport::Rpc;

const NODE_COUNT: u32 = 100;

/// The `FindParts` and `ReadRecords` requests that `nodes` have sent or served.
fn count_check_requests(cluster: &TestCluster, nodes: std::ops::Range<NodeIndex>) -> u64 {
    let counts =
        nodes.flat_map(|n| cluster.get_replication(n).state.transport.list_method_counts());
    let counts = counts.filter(|c| [FindParts::METHOD, ReadRecords::METHOD].contains(&c.method));
    counts.map(|counts| counts.request_count).sum()
}

#[tokio::test(start_paused = true)]
async fn an_outage_within_the_grace_period_is_not_surveyed() {
    let mut cluster = start_cluster(NODE_COUNT);
    let blobs = cluster.upload_scattered_blobs(300).await;
    sleep(3 * GRACE_PERIOD).await;
    let node = NODE_COUNT - 1;
    let count_requests = |cluster: &TestCluster| count_check_requests(cluster, 0..node);
    let initial_count = count_requests(&cluster);
    cluster.fail_nodes(&[node]);
    sleep(5 * GRACE_PERIOD).await;
    let outage_count = count_requests(&cluster) - initial_count;
    assert!(cluster.count_unhealthy_nodes() > 0);

    cluster.restart_node(node);
    sleep(Duration::from_secs(1)).await;
    cluster.set_up(node, true);
    sleep(GRACE_PERIOD / 2).await;
    let restart_count = count_check_requests(&cluster, node..NODE_COUNT);
    cluster.wait_until_striped(&blobs).await;
    let return_count = count_requests(&cluster) - initial_count - outage_count;
    assert_eq!(outage_count, 0);
    assert!(restart_count <= u64::from(NODE_COUNT), "restart_count = {restart_count}");
    assert!(return_count <= 30 * u64::from(NODE_COUNT), "return_count = {return_count}");
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_a_restart_has_lost_is_rebuilt() {
    for is_marked_down in [false, true] {
        let mut cluster = start_cluster(20);
        let blobs = cluster.upload_scattered_blobs(10).await;
        sleep(3 * GRACE_PERIOD).await;
        let store = &cluster.get_node(7).store;
        let shards = store.list_shards(Hash::default(), usize::MAX);
        assert!(!shards.is_empty());
        shards.iter().for_each(|shard| store.remove_shard(&shard.get_id()).unwrap());
        if is_marked_down {
            cluster.fail_nodes(&[7]);
            sleep(3 * GRACE_PERIOD).await;
        }
        cluster.restart_node(7);
        cluster.set_up(7, true);
        sleep(2 * GRACE_PERIOD).await;
        assert!(blobs.iter().all(|blob| cluster.is_stripe_placed(blob)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_exposed_stripe_is_repaired_before_its_home_fails() {
    for failure_count in [3, 5] {
        let cluster = start_cluster(NODE_COUNT);
        let blob = cluster.upload_blob(1, 2 * CHUNK_BYTES as usize).await;
        sleep(3 * GRACE_PERIOD).await;
        let record_holders = cluster.list_record_holders(TableId::Objects, &blob.handle().hash);
        let mut nodes = cluster.list_shard_holders(&blob);
        nodes.retain(|node| *node != HOME && !record_holders.contains(node));
        cluster.fail_nodes(&nodes[..failure_count]);
        sleep(Duration::from_secs(15)).await;
        cluster.fail_nodes(&[HOME, nodes[failure_count]]);
        cluster.assert_fetchable(cluster.find_running_node(), &blob).await;
    }
}
