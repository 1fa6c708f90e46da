//! Read barriers that wait for a lease renewal instead of querying the leader.

use crate::harness::*;
use futures::future::join_all;
use hashfold_model::Hash;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const NODE_COUNT: u32 = 30;

#[tokio::test(start_paused = true)]
async fn only_the_barriers_of_short_transfers_send_messages_to_the_leader() {
    let cluster = Cluster::start(NODE_COUNT).await;
    let leader = &cluster.processes[&cluster.find_leader().unwrap()].transport;
    let first_start = Instant::now();
    sleep(Duration::from_secs(3)).await;
    let count_messages = async |find_start: &dyn Fn() -> Option<Instant>| {
        let (counts, end) = (leader.get_traffic_counts(), Instant::now() + Duration::from_secs(2));
        let wait_repeatedly = async |node| {
            while Instant::now() < end {
                if let Some(start) = find_start() {
                    cluster.get_control(node).wait_for_deferred_barrier(start).await.unwrap();
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        join_all((0..NODE_COUNT).map(wait_repeatedly)).await;
        leader.get_traffic_counts().received_message_count - counts.received_message_count
    };
    let idle_count = count_messages(&|| None).await;
    let deferred_count = count_messages(&|| Some(first_start)).await;
    let immediate_count = count_messages(&|| Some(Instant::now())).await;
    assert!(deferred_count < idle_count * 5 / 4, "{deferred_count}, idle {idle_count}");
    assert!(immediate_count > idle_count * 3, "{immediate_count}, idle {idle_count}");
}

#[tokio::test(start_paused = true)]
async fn an_earlier_lease_completes_no_deferred_barrier() {
    let cluster = Cluster::start(NODE_COUNT).await;
    let (leader, started_at) = (cluster.find_leader().unwrap(), Instant::now());
    let node = *cluster.list_followers().last().unwrap();
    let control = cluster.get_control(node);
    sleep(Duration::from_secs(3)).await;
    for number in 0..20 {
        // The renewals in transit precede the entry. The delay shifts the heartbeats' phase.
        sleep(Duration::from_millis(300 + 7 * number)).await;
        cluster.network.isolate_node(node);
        cluster.publish_range(leader, number..number + 1).await;
        let reconnection = async {
            sleep(Duration::from_millis(20 * number)).await;
            cluster.network.reconnect_node(node);
        };
        let barrier = async {
            assert!(control.is_ready());
            control.wait_for_deferred_barrier(started_at).await.unwrap();
            control.scan_publications(Hash::default(), 100).unwrap().len() as u64
        };
        assert_eq!(tokio::join!(reconnection, barrier).1, number + 1);
    }
}
