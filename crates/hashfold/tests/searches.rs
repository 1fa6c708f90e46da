//! A record that is out of reach after growth or outages is not absent, so nothing it keeps is removed.

mod common;

use common::{Cluster, HttpResponse, get_text, hash_blob, send_request, wait_until};
use hashfold_model::{ClusterView, Hash, Member, Position};
use std::time::Duration;

/// Twice the time from a removal to the collection of its copies.
const COLLECTION_DURATION: Duration = Duration::from_secs(6);

fn start_cluster(node_count: usize) -> Cluster {
    Cluster::start_with(node_count, &["--slots", "1"], &[])
}

/// The first `count` nodes in the preference order of `position`.
fn list_first_nodes(node_count: usize, position: Position, count: usize) -> Vec<usize> {
    let view = ClusterView::new(0, (0..node_count as u32).map(Member::new_voter).collect());
    view.select_nodes(position, count, |_| true).into_iter().map(|node| node as usize).collect()
}

fn get_record_position(content: &str) -> Position {
    hash_blob(content).parse::<Hash>().unwrap().get_prefix()
}

fn find_content(is_suitable: impl Fn(Position) -> bool) -> String {
    (0..)
        .map(|index| format!("content {index}"))
        .find(|text| is_suitable(get_record_position(text)))
        .unwrap()
}

/// A position none of whose holders is among `nodes`.
fn find_position_without(node_count: usize, nodes: &[usize]) -> Position {
    get_record_position(&find_content(|position| {
        list_first_nodes(node_count, position, 3).iter().all(|node| !nodes.contains(node))
    }))
}

/// Repeats the request while it is unavailable.
fn call_node(
    cluster: &Cluster,
    node: usize,
    token: &str,
    route: &str,
    body: &[u8],
) -> HttpResponse {
    common::wait_for(route, || {
        Some(send_request(&cluster.get_node(node).endpoint, Some(token), route, body))
            .filter(|r| r.status != 503)
    })
}

fn wait_for_live_voters(cluster: &Cluster, node: usize, expected_count: usize) {
    let token = cluster.get_client_options().token;
    wait_until("the view to show the running nodes", || {
        let reply = call_node(cluster, node, &token, "GET /v1/cluster", b"").parse_json();
        let members = reply["members"].as_array().unwrap().iter();
        members.filter(|m| m["is_up"] == true && m["role"] == "voter").count() == expected_count
    });
}

/// The node forgets its earlier views.
fn restart_node(cluster: &Cluster, node: usize) {
    cluster.kill_nodes(&[node]);
    cluster.start_node(node, &[]);
}

/// Another tenant's upload and deletion of `content` must not affect the first tenant's.
fn check_unreachable_upload(cluster: &Cluster, node: usize, content: &str, position: Position) {
    let (token, hash) = (cluster.get_client_options().token, hash_blob(content));
    let download_route = format!("GET /v1/objects/{hash}");
    let status =
        send_request(&cluster.get_node(node).endpoint, Some(&token), &download_route, b"").status;
    assert_eq!(status, 503);

    let other_token = cluster.create_token("other", "admin");
    let upload_route = format!("PUT /v1/objects?position={position}");
    call_node(cluster, node, &other_token, &upload_route, content.as_bytes()).expect_status(200);
    let deletion = cluster.run_with_token(&other_token, &["delete", &hash]).expect_status(0);
    assert_eq!(get_text(&deletion.get_last_record(), "status"), "deleted");
    std::thread::sleep(COLLECTION_DURATION);

    cluster.restart();
    let download = call_node(cluster, node, &token, &download_route, b"");
    assert_eq!(download.expect_status(200).body, content.as_bytes());
}

#[test]
fn an_upload_survives_growth_while_the_holders_of_its_record_are_down() {
    let (initial_count, final_count) = (7, 21);
    let cluster = start_cluster(initial_count);
    let content = find_content(|position| {
        let old_holders = list_first_nodes(initial_count, position, 3);
        list_first_nodes(final_count, position, 9).iter().all(|node| !old_holders.contains(node))
    });
    let old_holders = list_first_nodes(initial_count, get_record_position(&content), 3);
    let (token, position) =
        (cluster.get_client_options().token, find_position_without(initial_count, &old_holders));
    let route = format!("PUT /v1/objects?position={position}");
    call_node(&cluster, 0, &token, &route, content.as_bytes()).expect_status(200);
    cluster.expect_success(&["cluster", "ok-to-stop", "--wait", "180"]);

    cluster.kill_nodes(&old_holders);
    (initial_count..final_count).for_each(|node| cluster.start_node(node, &[]));
    let node = final_count - 1;
    wait_for_live_voters(&cluster, node, final_count - old_holders.len());
    let holders = list_first_nodes(final_count, position, 6);
    for node in holders.into_iter().chain([node]).filter(|node| !old_holders.contains(node)) {
        restart_node(&cluster, node);
    }
    check_unreachable_upload(&cluster, node, &content, position);
}

#[test]
fn an_upload_survives_two_overlapping_outages() {
    let (node_count, content) = (19, "written during an outage");
    let cluster = start_cluster(node_count);
    let nodes = list_first_nodes(node_count, get_record_position(content), 12);
    let (first_minority, substitutes) = nodes.split_at(9);
    let position = find_position_without(node_count, &nodes);
    let holders = list_first_nodes(node_count, position, 3);
    let (token, node) = (cluster.get_client_options().token, holders[0]);
    first_minority.iter().for_each(|node| cluster.pause_node(*node));
    wait_for_live_voters(&cluster, node, node_count - first_minority.len());
    let route = format!("PUT /v1/objects?position={position}");
    call_node(&cluster, node, &token, &route, content.as_bytes()).expect_status(200);

    // A slow substitute may have been passed over, so every node that may have the record stops.
    let mut second_minority = Vec::from_iter(0..node_count);
    second_minority.retain(|node| !first_minority.contains(node) && !holders.contains(node));
    assert!(substitutes.iter().all(|node| second_minority.contains(node)));
    cluster.kill_nodes(&second_minority);
    first_minority.iter().for_each(|node| cluster.resume_node(*node));
    wait_for_live_voters(&cluster, node, node_count - second_minority.len());
    holders.iter().for_each(|node| restart_node(&cluster, *node));
    check_unreachable_upload(&cluster, node, content, position);
}
