//! Calls, failure detection and relaying, on the simulated network and clock.

mod common;

use common::*;
use futures::future::join_all;
use hashfold_transport::simulated::{Conditions, SimulatedNetwork};
use hashfold_transport::{CallError, Tasks, Transport};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, sleep};

struct Cluster {
    network: SimulatedNetwork,
    tasks: Vec<Tasks>,
    nodes: Vec<Transport>,
}

fn start_cluster(seed: u64, node_count: u32) -> Cluster {
    let network = SimulatedNetwork::new(seed);
    let tasks: Vec<_> = (0..node_count).map(|_| Tasks::simulated()).collect();
    let nodes: Vec<_> =
        (0..).zip(&tasks).map(|(index, tasks)| network.attach(index, tasks)).collect();
    for node in &nodes {
        node.set_addresses((0..node_count).map(|index| (index, String::new())));
        serve_echoes(node);
    }
    Cluster { network, tasks, nodes }
}

async fn assert_unreachable_within(caller: &Transport, to: u32, limit_ms: u64) {
    let start = Instant::now();
    let result = caller.call(to, create_echo(60_000), TIMEOUT).await;
    assert!(matches!(result, Err(CallError::Unreachable { .. })), "{result:?}");
    assert!(start.elapsed() <= Duration::from_millis(limit_ms), "{:?}", start.elapsed());
    assert!(!caller.is_reachable(to));
}

#[tokio::test(start_paused = true)]
async fn slow_handler_is_not_silence() {
    let Cluster { nodes, .. } = start_cluster(1, 2);
    for to in [0, 1] {
        assert_eq!(nodes[0].call(to, create_echo(30_000), TIMEOUT).await.unwrap().0, 0);
    }
    let timeout = Duration::from_secs(5);
    let result = nodes[0].call(1, create_echo(30_000), timeout).await;
    assert_eq!(result, Err(CallError::Timeout { node: 1, timeout }));
    assert!(nodes[0].is_reachable(1));
}

#[tokio::test(start_paused = true)]
async fn idle_cluster_sends_nothing() {
    let Cluster { network, nodes, .. } = start_cluster(1, 2);
    nodes[0].call(1, create_echo(0), TIMEOUT).await.unwrap();
    sleep(TIMEOUT).await;
    assert_eq!(network.get_packet_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn crash_is_noticed_at_once_and_restart_by_a_probe() {
    let Cluster { network, tasks, nodes } = start_cluster(1, 2);
    let mut disconnections = nodes[0].subscribe_disconnections();
    nodes[0].call(1, create_echo(0), TIMEOUT).await.unwrap();
    tasks[1].shut_down();
    assert_eq!(disconnections.recv().await, Ok(1));
    assert_unreachable_within(&nodes[0], 1, 5).await;
    network.attach(1, &Tasks::simulated());
    wait_until(|| nodes[0].is_reachable(1)).await;
    let result = nodes[0].call(1, create_echo(0), TIMEOUT).await;
    assert_eq!(result, Err(CallError::UnknownMethod { node: 1, method: SMALL }));
}

#[tokio::test(start_paused = true)]
async fn paused_peer_is_silent_until_it_resumes() {
    let Cluster { tasks, nodes, .. } = start_cluster(1, 2);
    tasks[1].pause();
    assert_unreachable_within(&nodes[0], 1, 1050).await;
    assert_unreachable_within(&nodes[0], 1, 5).await;
    tasks[1].resume();
    wait_until(|| nodes[0].is_reachable(1)).await;
    nodes[0].call(1, create_echo(0), TIMEOUT).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn paused_caller_suspects_nobody() {
    let Cluster { tasks, nodes, .. } = start_cluster(1, 2);
    let caller = nodes[0].clone();
    let call = tasks[0]
        .spawn_with_result(async move { caller.call(1, create_echo(20_000), TIMEOUT).await });
    sleep(Duration::from_millis(150)).await;
    tasks[0].pause();
    sleep(Duration::from_secs(10)).await;
    tasks[0].resume();
    assert!(call.await.unwrap().is_ok());
}

#[tokio::test(start_paused = true)]
async fn one_way_partition_is_silence_although_the_peer_is_heard() {
    let Cluster { network, tasks, nodes } = start_cluster(1, 2);
    network.block_link(0, 1);
    let peer = nodes[1].clone();
    tasks[1].spawn(async move {
        loop {
            peer.send(0, Note::<URGENT>("heartbeat".into()));
            sleep(Duration::from_millis(50)).await;
        }
    });
    assert_unreachable_within(&nodes[0], 1, 1050).await;
    assert_unreachable_within(&nodes[0], 1, 1050).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_drops_tasks_and_handlers() {
    let Cluster { tasks, nodes, .. } = start_cluster(1, 1);
    let mut notes = collect_notes::<SMALL>(&nodes[0]);
    let task = tasks[0].spawn_with_result(std::future::pending::<()>());
    sleep(Duration::from_secs(1)).await;
    tasks[0].shut_down();
    assert_eq!(task.await, None);
    assert_eq!(notes.recv().await, None);
}

#[tokio::test(start_paused = true)]
async fn grid_expands_a_multicast_at_the_relays() {
    let Cluster { nodes, .. } = start_cluster(1, 100);
    let mut inboxes: Vec<_> = nodes.iter().map(collect_notes::<SMALL>).collect();
    nodes[37].multicast(&Vec::from_iter(0..100), Note::<SMALL>("plan".into()));
    assert_eq!(nodes[37].get_traffic_counts().sent_message_count, 18 + 9);
    sleep(Duration::from_secs(1)).await;
    for inbox in &mut inboxes {
        assert_eq!(inbox.try_recv(), Ok((37, "plan".into())));
        assert!(inbox.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn grid_carries_calls_without_a_direct_link() {
    let Cluster { network, nodes, .. } = start_cluster(1, 100);
    network.partition(&[12], &[87]);
    assert_eq!(nodes[12].call(87, create_echo(0), TIMEOUT).await.unwrap().0, 12);
}

/// Node 0 has found node 1 silent, and has node 2 as its fallback relay.
async fn start_cluster_with_fallback_relay() -> Cluster {
    let cluster = start_cluster(1, 3);
    cluster.network.partition(&[0], &[1]);
    assert_unreachable_within(&cluster.nodes[0], 1, 1050).await;
    cluster.nodes[0].set_fallback_relays([(1, 2)].into_iter().collect());
    cluster
}

#[tokio::test(start_paused = true)]
async fn fallback_relay_carries_all_but_urgent_calls_to_an_unreachable_peer() {
    let Cluster { nodes, .. } = start_cluster_with_fallback_relay().await;
    assert_eq!(nodes[0].call(1, create_echo(30_000), TIMEOUT).await.unwrap().0, 0);
    let request = Echo::<BULK> { payload: vec![1; 4 << 20].into(), ..Echo::default() };
    assert_eq!(nodes[0].call(1, request, TIMEOUT).await.unwrap().1.len(), 4 << 20);
    assert!(nodes[0].call(1, Echo::<URGENT>::default(), TIMEOUT).await.is_err());
    assert!(!nodes[0].is_reachable(1));
}

#[tokio::test(start_paused = true)]
async fn call_over_a_fallback_relay_fails_with_its_route() {
    let faults: [fn(&Cluster); 4] = [
        |cluster| cluster.tasks[1].shut_down(),
        |cluster| cluster.tasks[2].shut_down(),
        |cluster| cluster.tasks[2].pause(),
        |cluster| cluster.nodes[0].set_fallback_relays(Default::default()),
    ];
    for inject_fault in faults {
        let cluster = start_cluster_with_fallback_relay().await;
        let injecting = async {
            sleep(Duration::from_secs(5)).await;
            inject_fault(&cluster);
        };
        tokio::join!(assert_unreachable_within(&cluster.nodes[0], 1, 6500), injecting);
    }
}

#[tokio::test(start_paused = true)]
async fn relayed_call_survives_any_relay_failure() {
    let faults: [fn(&Cluster); 4] = [
        |cluster| cluster.tasks[17].shut_down(),
        |cluster| cluster.tasks[17].pause(),
        |cluster| cluster.network.block_link(17, 87),
        |cluster| cluster.network.block_link(17, 12),
    ];
    for inject_fault in faults {
        let cluster = start_cluster(1, 100);
        inject_fault(&cluster);
        assert_eq!(cluster.nodes[12].call(87, create_echo(0), TIMEOUT).await.unwrap().0, 12);
    }
}

#[tokio::test(start_paused = true)]
async fn silent_link_delays_messages_by_a_retransmission_at_any_cluster_size() {
    // In the grids, node 3 reaches its row directly, and node 47 through node 7 or node 11.
    let cases = [
        (5, 4, (3, 4)),
        (100, 47, (3, 7)),
        (100, 47, (7, 47)),
        (300, 4, (3, 4)),
        (300, 47, (3, 47)),
        (300, 47, (11, 47)),
    ];
    for (node_count, target, (first, second)) in cases {
        for links in
            [&[(first, second)][..], &[(second, first)], &[(first, second), (second, first)]]
        {
            let Cluster { network, nodes, .. } = start_cluster(1, node_count);
            links.iter().for_each(|(from, to)| network.block_link(*from, *to));
            let mut notes = collect_notes::<SMALL>(&nodes[target as usize]);
            // A relay notices the stall separately in each direction. From then on, a message costs
            // only further hops.
            for timeout in [750, 20].map(Duration::from_millis) {
                nodes[3].send(target, Note::<SMALL>("delivery".into()));
                let results = tokio::join!(
                    nodes[3].call(target, create_echo(0), timeout),
                    nodes[3].call(target, Echo::<BULK>::default(), timeout),
                    tokio::time::timeout(timeout, notes.recv()),
                );
                assert!(
                    matches!(results, (Ok((3, _)), Ok((3, _)), Ok(Some((3, _))))),
                    "{links:?} of {node_count} nodes: {results:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn detours_add_little_traffic_and_do_not_hide_a_silent_link() {
    let Cluster { network, nodes, .. } = start_cluster(1, 5);
    network.partition(&[0], &[1]);
    let payload = bytes::Bytes::from(vec![0; 100_000]);
    (0..2000).for_each(|_| nodes[0].send(1, Note::<SMALL>(payload.clone())));
    sleep(Duration::from_secs(2)).await;
    let received_bytes = nodes[1].get_traffic_counts().received_bytes;
    assert!((1..40 << 20).contains(&received_bytes), "{received_bytes}");
    assert!(!nodes[0].is_reachable(1));
}

#[tokio::test(start_paused = true)]
async fn detour_does_not_join_two_clusters() {
    let Cluster { network, nodes, .. } = start_cluster(1, 3);
    [0, 1].into_iter().for_each(|index| nodes[index].set_cluster_id(index as u64 + 1));
    let mut notes = collect_notes::<SMALL>(&nodes[1]);
    network.partition(&[0], &[1]);
    nodes[0].send(1, Note::<SMALL>("delivery".into()));
    sleep(TIMEOUT).await;
    assert!(notes.try_recv().is_err());
}

#[tokio::test(start_paused = true)]
async fn one_way_messages_avoid_a_failed_route() {
    for (from, to) in [(12, 17), (17, 87)] {
        let Cluster { network, nodes, .. } = start_cluster(1, 100);
        let mut notes = collect_notes::<SMALL>(&nodes[87]);
        network.block_link(from, to);
        nodes[12].send(87, Note::<SMALL>("first".into()));
        sleep(Duration::from_secs(6)).await;
        nodes[12].send(87, Note::<SMALL>("second".into()));
        for expected in ["first", "second"] {
            assert_eq!(notes.recv().await, Some((12, expected.into())));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn crash_behind_a_relay_is_noticed_at_once() {
    let Cluster { tasks, nodes, .. } = start_cluster(1, 100);
    tasks[87].shut_down();
    assert_unreachable_within(&nodes[12], 87, 20).await;
}

#[tokio::test(start_paused = true)]
async fn slow_relayed_request_is_handled_once() {
    let Cluster { nodes, .. } = start_cluster(1, 100);
    let invocation_count = Arc::new(AtomicU32::new(0));
    let counter = invocation_count.clone();
    nodes[87].register(move |_, _: Note<SMALL>| {
        counter.fetch_add(1, Ordering::Relaxed);
        sleep(Duration::from_secs(30))
    });
    nodes[12].call(87, Note::<SMALL>("poll".into()), TIMEOUT).await.unwrap();
    assert_eq!(invocation_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn callers_of_a_stalled_node_do_not_connect_to_it() {
    let Cluster { network, tasks, nodes } = start_cluster(1, 300);
    tasks[87].pause();
    let calls = join_all(nodes[88..].iter().map(|node| node.call(87, create_echo(0), TIMEOUT)));
    let resumption = async {
        sleep(Duration::from_secs(7)).await;
        tasks[87].resume();
    };
    assert!(tokio::join!(calls, resumption).0.iter().all(Result::is_ok));
    let neighbors = nodes[87].list_grid_neighbors();
    assert!(network.list_peers(87).iter().all(|peer| neighbors.contains(peer)));
}

#[tokio::test(start_paused = true)]
async fn relayed_call_survives_the_failure_of_both_relays() {
    let Cluster { tasks, nodes, .. } = start_cluster(1, 100);
    [17, 82].into_iter().for_each(|relay| tasks[relay].pause());
    assert_eq!(nodes[12].call(87, create_echo(0), TIMEOUT).await.unwrap().0, 12);
}

#[tokio::test(start_paused = true)]
async fn relay_forwards_bursts_together() {
    for (interval_ms, expected_ms) in [(10, [2, 12, 22, 32, 42, 52]), (1, [2, 3, 6, 6, 10, 10])] {
        let Cluster { nodes, .. } = start_cluster(1, 100);
        let (start, arrivals) = (Instant::now(), Arc::new(Mutex::new(Vec::new())));
        let recorded_arrivals = arrivals.clone();
        nodes[87].register(move |_, _: Note<SMALL>| {
            recorded_arrivals.lock().unwrap().push(start.elapsed().as_millis());
            async {}
        });
        let results = join_all((0..6).map(async |offset: u64| {
            sleep(Duration::from_millis(interval_ms * offset)).await;
            nodes[10 + offset as usize].call(87, Note::<SMALL>("report".into()), TIMEOUT).await
        }));
        assert!(results.await.iter().all(Result::is_ok));
        assert_eq!(*arrivals.lock().unwrap(), expected_ms);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_grid_connects_each_node_to_its_row_and_column() {
    let Cluster { network, nodes, .. } = start_cluster(1, 95);
    sleep(Duration::from_secs(60)).await;
    let expected = Vec::from_iter((2..92).step_by(10).chain([90, 91, 93, 94]));
    assert_eq!(network.list_peers(92), expected.into_iter().collect());
    assert_eq!(nodes[92].list_grid_neighbors().len(), 13);
}

#[tokio::test(start_paused = true)]
async fn pending_calls_to_and_through_a_paused_node_end_when_it_is_marked_down() {
    let Cluster { tasks, nodes, .. } = start_cluster(1, 100);
    tasks[17].pause();
    let mark_down = async {
        sleep(Duration::from_millis(300)).await;
        [12, 55].into_iter().for_each(|origin| nodes[origin].set_down_nodes([17]));
    };
    let call = |origin: usize, target| nodes[origin].call(target, create_echo(0), TIMEOUT);
    let calls = async { tokio::join!(call(12, 17), call(55, 17), call(12, 87), mark_down) };
    let results = tokio::time::timeout(Duration::from_millis(400), calls).await.unwrap();
    assert_eq!([results.0.is_ok(), results.1.is_ok(), results.2.is_ok()], [false, false, true]);
    assert_unreachable_within(&nodes[55], 17, 600).await;

    // A node that answers stays reachable.
    nodes[55].set_down_nodes([17, 18]);
    nodes[55].call(18, create_echo(0), TIMEOUT).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(nodes[55].is_reachable(18));
}

#[tokio::test(start_paused = true)]
async fn slow_node_relays_only_if_the_other_relay_is_slow_too() {
    let Cluster { network, nodes, .. } = start_cluster(1, 100);
    for (slow_nodes, is_relay_expected) in [(&[17][..], false), (&[17, 82], true)] {
        nodes[12].set_slow_nodes(slow_nodes.iter().copied());
        nodes[12].call(87, create_echo(0), TIMEOUT).await.unwrap();
        assert_eq!(network.list_peers(12).contains(&17), is_relay_expected);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_is_marked_down_relays_nothing_and_is_rarely_probed() {
    let Cluster { network, tasks, nodes } = start_cluster(1, 100);
    tasks[17].pause();
    nodes[12].set_down_nodes([17]);
    nodes[12].call(87, create_echo(0), TIMEOUT).await.unwrap();
    assert!(!network.list_peers(12).contains(&17));

    assert_unreachable_within(&nodes[12], 17, 5200).await;
    let packet_count = network.get_packet_count();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(network.get_packet_count(), packet_count);
    nodes[12].set_down_nodes([]);
    sleep(Duration::from_millis(150)).await;
    assert!(network.get_packet_count() > packet_count);
}

#[test]
fn equal_seeds_give_equal_traces() {
    let compute_digest = |seed| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            let Cluster { network, nodes, .. } = start_cluster(seed, 5);
            network.set_conditions(Conditions {
                max_delay: Duration::from_millis(80),
                loss_probability: 0.2,
                duplication_probability: 0.1,
                ..Conditions::default()
            });
            let calls = (0..100).map(|n| nodes[n % 5].call(n as u32 % 4, create_echo(9), TIMEOUT));
            join_all(calls).await;
            network.get_trace_digest()
        })
    };
    assert_eq!(compute_digest(1), compute_digest(1));
    assert_ne!(compute_digest(1), compute_digest(2));
}
