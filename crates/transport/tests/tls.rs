//! The production network, on loopback sockets.

mod common;

use bytes::Bytes;
use common::*;
use hashfold_transport::tls::{Credentials, PROTOCOL_VERSION, TlsOptions, start_transport};
use hashfold_transport::{CallError, FencingToken, Tasks, Transport};
use std::net::TcpListener;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

struct TestNode {
    transport: Transport,
    tasks: Tasks,
    address: String,
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.tasks.shut_down();
    }
}

fn start_node(index: u32, credentials: &Credentials, protocol_version: u8) -> TestNode {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let credentials = credentials.clone();
    let options = TlsOptions { index, address: address.clone(), credentials, protocol_version };
    let tasks = Tasks::new();
    let transport = start_transport(options, listener, &tasks).unwrap();
    serve_echoes(&transport);
    TestNode { transport, tasks, address }
}

/// Only node 0 knows the other's address.
fn start_pair() -> (TestNode, TestNode) {
    let credentials = Credentials::generate().unwrap();
    let [client, server] = [0, 1].map(|index| start_node(index, &credentials, PROTOCOL_VERSION));
    client.transport.set_addresses([(1, server.address.clone())]);
    (client, server)
}

async fn get_refusal(client: &TestNode, address: &str) -> String {
    client.transport.set_addresses([(1, address.to_owned())]);
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap_err().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_of_all_sizes_return_their_own_payloads() {
    let (client, _server) = start_pair();
    let sizes = [100 << 20, 0, 1, 16 << 10, 200_000, 5 << 20].into_iter().chain(0..2_000);
    let calls = sizes.map(async |size| {
        let payload: Bytes = (0..size).map(|offset| (offset % 251 + size) as u8).collect();
        let request = Echo::<BULK> { payload: payload.clone(), delay: Duration::ZERO };
        assert!(client.transport.call(1, request, TIMEOUT).await.unwrap() == (0, payload));
    });
    futures::future::join_all(calls).await;
    assert!(client.transport.get_traffic_counts().received_bytes > 105 << 20);
}

#[tokio::test]
async fn urgent_messages_keep_their_order() {
    let (client, server) = start_pair();
    let mut notes = collect_notes::<URGENT>(&server.transport);
    let sizes = [1 << 20, 1, 5 << 20, 0, 70_000, 2];
    for size in sizes {
        client.transport.send(1, Note::<URGENT>(vec![0; size].into()));
    }
    for size in sizes {
        assert_eq!(notes.recv().await.unwrap().1.len(), size);
    }
}

#[tokio::test]
async fn hub_sends_on_the_connection_that_a_node_keeps_open() {
    let (node, hub) = start_pair();
    let mut notes = collect_notes::<URGENT>(&node.transport);
    node.transport.set_hubs(vec![1]);
    hub.transport.set_hubs(vec![1]);
    wait_until(|| hub.transport.get_traffic_counts().connection_count == 1).await;
    hub.transport.send(0, Note::<URGENT>(Bytes::new()));
    assert_eq!(notes.recv().await.unwrap().0, 1);
    assert_eq!(hub.transport.get_traffic_counts().connection_count, 1);

    let mut disconnections = node.transport.subscribe_disconnections();
    drop(hub);
    assert_eq!(disconnections.recv().await, Ok(1));
}

#[tokio::test]
async fn callee_learns_the_address_of_its_caller() {
    let (client, server) = start_pair();
    let error = server.transport.call(0, create_echo(0), TIMEOUT).await.unwrap_err();
    assert_eq!(error.to_string(), "node 0 is unreachable: its address is unknown");
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
    assert_eq!(server.transport.call(0, create_echo(0), TIMEOUT).await.unwrap().0, 1);
}

#[tokio::test]
async fn shutdown_fails_pending_calls() {
    let (client, server) = start_pair();
    let mut disconnections = client.transport.subscribe_disconnections();
    let stop_server = async {
        client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
        drop(server);
    };
    let (result, ()) =
        tokio::join!(client.transport.call(1, create_echo(600_000), TIMEOUT), stop_server);
    assert!(matches!(result, Err(CallError::Unreachable { node: 1, .. })), "{result:?}");
    assert_eq!(disconnections.recv().await, Ok(1));
}

#[tokio::test]
async fn restart_without_a_reset_fails_pending_calls() {
    let credentials = Credentials::generate().unwrap();
    let [client, old, new] =
        [0, 1, 1].map(|index| start_node(index, &credentials, PROTOCOL_VERSION));
    client.transport.set_addresses([(1, old.address.clone())]);
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
    old.tasks.pause();
    client.transport.set_addresses([(1, new.address.clone())]);
    let result = client.transport.call(1, create_echo(0), TIMEOUT).await;
    assert!(matches!(result, Err(CallError::Unreachable { .. })), "{result:?}");
    wait_until(|| client.transport.is_reachable(1)).await;
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn paused_peer_is_silent_until_it_resumes() {
    let (client, server) = start_pair();
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
    server.tasks.pause();
    let error = client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap_err();
    assert_eq!(error.to_string(), "node 1 is unreachable: it does not answer pings");
    server.tasks.resume();
    wait_until(|| client.transport.is_reachable(1)).await;
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn blocked_main_runtime_delays_no_urgent_call_and_is_not_silence() {
    let (client, _server) = start_pair();
    let caller = client.transport.clone();
    let block_runtime = async {
        let (sender, receiver) = std::sync::mpsc::channel();
        client.transport.get_urgent_tasks().spawn(async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            sender.send(caller.call(1, Echo::<URGENT>::default(), TIMEOUT).await).unwrap();
        });
        receiver.recv().unwrap()
    };
    let (small, urgent) =
        tokio::join!(biased; client.transport.call(1, create_echo(0), TIMEOUT), block_runtime);
    assert!(small.is_ok() && urgent.is_ok(), "{small:?} {urgent:?}");
}

#[tokio::test]
async fn misconfigured_peers_are_refused_with_the_cause() {
    let credentials = Credentials::generate().unwrap();
    let other_cluster = Credentials::generate().unwrap();
    let cases = [
        (start_node(1, &other_cluster, PROTOCOL_VERSION), "credentials of another cluster"),
        (start_node(1, &credentials, 200), "the peer uses protocol version 200"),
        (start_node(7, &credentials, PROTOCOL_VERSION), "the peer is node 7, not 1"),
    ];
    for (server, expected) in &cases {
        let client = start_node(0, &credentials, PROTOCOL_VERSION);
        let refusal = get_refusal(&client, &server.address).await;
        assert!(refusal.contains(expected), "{refusal}");
    }
}

#[tokio::test]
async fn members_of_different_clusters_cannot_call_each_other() {
    for is_connected_first in [false, true] {
        let (client, server) = start_pair();
        if is_connected_first {
            client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
        }
        client.transport.set_cluster_id(1);
        server.transport.set_cluster_id(2);
        let refusal = get_refusal(&client, &server.address).await;
        assert!(is_connected_first || refusal.contains("belongs to cluster"), "{refusal}");
    }
    let (client, server) = start_pair();
    server.transport.set_cluster_id(2);
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
    client.transport.set_cluster_id(2);
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn mismatched_ca_key_is_refused_at_start() {
    let mut credentials = Credentials::generate().unwrap();
    credentials.ca_key_pem = Credentials::generate().unwrap().ca_key_pem;
    let options = TlsOptions {
        index: 0,
        address: String::new(),
        credentials,
        protocol_version: PROTOCOL_VERSION,
    };
    let result = start_transport(options, TcpListener::bind("127.0.0.1:0").unwrap(), &Tasks::new());
    assert!(result.err().unwrap().to_string().contains("does not belong to the CA certificate"));
}

#[tokio::test]
async fn client_of_another_protocol_is_disconnected() {
    let (client, server) = start_pair();
    let mut socket = tokio::net::TcpStream::connect(&server.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(socket.read(&mut [0; 64]).await.unwrap_or(0), 0);
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
}

/// Makes the kernel discard every packet that arrives for `socket`, as a broken link would.
#[cfg(target_os = "linux")]
fn discard_packets(socket: &impl std::os::fd::AsFd) {
    let filter = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket2::SockRef::from(socket).attach_filter(&[filter]).unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn call_takes_a_detour_if_its_connection_stalls_or_does_not_open() {
    for is_connected in [true, false] {
        let credentials = Credentials::generate().unwrap();
        let nodes = [0, 1, 2].map(|index| start_node(index, &credentials, PROTOCOL_VERSION));
        for node in &nodes {
            // Further members lengthen the silence timeout to 10 s.
            node.transport.set_addresses((3..300).map(|index| (index, String::new())));
            node.transport.set_down_nodes(3..300);
            node.transport.set_addresses((0..).zip(nodes.iter().map(|node| node.address.clone())));
        }
        let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = &nodes[0].transport;
        client.set_addresses([(1, proxy.local_addr().unwrap().to_string())]);
        let connect = async {
            let (mut inbound, _) = proxy.accept().await.unwrap();
            let mut outbound = tokio::net::TcpStream::connect(&nodes[1].address).await.unwrap();
            tokio::select! {
                biased;
                _ = client.call(1, create_echo(0), TIMEOUT) => {}
                result = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => panic!("{result:?}"),
            }
            discard_packets(&inbound);
            (inbound, outbound)
        };
        let _sockets = if is_connected {
            client.send(1, Note::<SMALL>(Bytes::new()));
            Some(connect.await)
        } else {
            None
        };
        discard_packets(&proxy);
        assert_eq!(client.call(1, create_echo(0), TIMEOUT).await.unwrap().0, 0);
    }
}

/// Node 0 has a connection to the first disk of node 1, which keeps running beside the second.
async fn start_replaced_peer() -> [TestNode; 3] {
    let credentials = Credentials::generate().unwrap();
    let [client, old, new] = [0, 1, 1].map(|i| start_node(i, &credentials, PROTOCOL_VERSION));
    let tokens = [0, 1].map(|incarnation| FencingToken { incarnation, move_count: 0 });
    old.transport.set_fencing_token(tokens[0]);
    new.transport.set_fencing_token(tokens[1]);
    client.transport.set_addresses([(1, old.address.clone())]);
    client.transport.set_member(1, tokens[0], old.address.clone());
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
    client.transport.set_member(1, tokens[1], new.address.clone());
    [client, old, new]
}

fn count_echoes(node: &TestNode) -> u64 {
    let counts = node.transport.list_method_counts();
    counts.iter().find(|counts| counts.method == SMALL).map_or(0, |counts| counts.request_count)
}

#[tokio::test]
async fn a_replaced_disk_loses_its_connections_and_cannot_take_the_address_back() {
    let [client, old, new] = start_replaced_peer().await;
    old.transport.set_addresses([(0, client.address.clone())]);
    old.transport.call(0, create_echo(0), TIMEOUT).await.unwrap();
    client.transport.call(1, create_echo(0), TIMEOUT).await.unwrap();
    assert_eq!(count_echoes(&new), 1);
}

#[tokio::test]
async fn a_seed_that_is_outdated_gives_way_to_the_stored_address() {
    for is_old_host_up in [true, false] {
        let [client, old, new] = start_replaced_peer().await;
        client.transport.set_addresses([(1, old.address.clone())]);
        let _old = is_old_host_up.then_some(old);
        let calling =
            async { while client.transport.call(1, create_echo(0), TIMEOUT).await.is_err() {} };
        tokio::time::timeout(TIMEOUT, calling).await.unwrap();
        assert_eq!(count_echoes(&new), 1);
    }
}
