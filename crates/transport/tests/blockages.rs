//! Links that pass pings but not data. Each test runs in its own network namespace.

#![cfg(target_os = "linux")]

#[expect(dead_code)]
mod common;
#[path = "common/namespace.rs"]
mod namespace;

use bytes::Bytes;
use common::*;
use hashfold_transport::tls::{Credentials, PROTOCOL_VERSION, TlsOptions, start_transport};
use hashfold_transport::{CallError, Tasks, Transport};
use namespace::enter_namespace;
use std::{net::TcpListener, process::Command, time::Duration};

const LINK_OPTIONS: &str = "mtu 1500 gso_max_size 1500 gso_max_segs 1";

fn run_shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

fn drop_packets(hook: &str, condition: &str) {
    run_shell(&format!(
        "nft 'add table ip test; add chain ip test {hook} {{ type filter hook {hook} priority 0; }}; \
         add rule ip test {hook} {condition} drop'"
    ));
}

/// Node `index` listens on port 7000 + `index`, and has opened its urgent and bulk connections.
async fn start_pair(tasks: &Tasks) -> [Transport; 2] {
    let credentials = Credentials::generate().unwrap();
    let get_address = |index| format!("127.0.0.1:{}", 7000 + index);
    let nodes = [0, 1].map(|index| {
        let (address, credentials) = (get_address(index), credentials.clone());
        let listener = TcpListener::bind(&address).unwrap();
        let options =
            TlsOptions { index, address, credentials, protocol_version: PROTOCOL_VERSION };
        let transport = start_transport(options, listener, tasks).unwrap();
        transport.set_addresses([(1 - index, get_address(1 - index))]);
        serve_echoes(&transport);
        transport
    });
    for (node, peer) in nodes.iter().zip([1, 0]) {
        node.call(peer, Echo::<URGENT>::default(), TIMEOUT).await.unwrap();
        node.call(peer, Echo::<BULK>::default(), TIMEOUT).await.unwrap();
    }
    nodes
}

/// The request is too large for a detour.
async fn call_with_large_payload(node: &Transport) -> Result<(), CallError> {
    let request = Echo::<BULK> { payload: Bytes::from(vec![1; 300_000]), delay: Duration::ZERO };
    node.call(1, request, TIMEOUT).await.map(drop)
}

async fn check_lost_large_packets(hook: &str, port_field: &str) {
    if !enter_namespace(LINK_OPTIONS) {
        return;
    }
    let tasks = Tasks::new();
    let [client, server] = start_pair(&tasks).await;
    drop_packets(hook, &format!("tcp {port_field} 7001 meta length gt 1400"));
    // On a loaded machine, a call may also fail because a pong is late.
    loop {
        let error = call_with_large_payload(&client).await.unwrap_err();
        assert!(matches!(error, CallError::Unreachable { node: 1, .. }), "{error}");
        if error.to_string().ends_with("data packets are lost") {
            break;
        }
    }
    for _ in 0..30 {
        client.call(1, Echo::<URGENT>::default(), TIMEOUT).await.ok();
        assert!(!client.is_reachable(1));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    run_shell("nft flush ruleset");
    wait_until_call_succeeds(&client).await;
    wait_until(|| server.is_reachable(0)).await;
}

async fn wait_until_call_succeeds(node: &Transport) {
    let calling = async { while call_with_large_payload(node).await.is_err() {} };
    tokio::time::timeout(TIMEOUT, calling).await.expect("a call succeeds within TIMEOUT");
}

#[tokio::test]
#[ignore = "needs user namespaces, nft and ip"]
async fn peer_is_unreachable_while_large_requests_are_lost() {
    check_lost_large_packets("input", "dport").await;
}

#[tokio::test]
#[ignore = "needs user namespaces, nft and ip"]
async fn peer_is_unreachable_while_large_replies_are_lost() {
    check_lost_large_packets("input", "sport").await;
}

#[tokio::test]
#[ignore = "needs user namespaces, nft and ip"]
async fn peer_is_unreachable_while_a_local_filter_drops_large_requests() {
    check_lost_large_packets("output", "dport").await;
}

#[tokio::test]
#[ignore = "needs user namespaces, nft and ip"]
async fn connection_that_a_firewall_forgets_is_replaced() {
    if !enter_namespace(LINK_OPTIONS) {
        return;
    }
    let tasks = Tasks::new();
    let [client, _server] = start_pair(&tasks).await;
    // Only the bulk connection has large packets. New connections pass.
    run_shell(
        "nft 'add table ip test; add set ip test ports { type inet_service; size 1; flags dynamic; }; \
         add chain ip test marking { type filter hook input priority -1; }; \
         add rule ip test marking tcp dport 7001 meta length gt 1400 add @ports { tcp sport }'",
    );
    drop_packets("input", "tcp sport @ports");
    let result = call_with_large_payload(&client).await;
    assert!(matches!(result, Err(CallError::Unreachable { node: 1, .. })), "{result:?}");
    wait_until_call_succeeds(&client).await;
}
