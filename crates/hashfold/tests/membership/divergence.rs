//! The operator's commands after an old copy of a disk has let two majorities commit different entries.

use super::*;
use common::disk::{copy_directory, restore_directory};

/// Dropping them kills the nodes.
fn start_only(cluster: &Cluster, indexes: [u32; 2]) -> [OtherMachine; 2] {
    let start_node =
        |index| OtherMachine::start_at(cluster, index, &format!("cluster/node-{index}"), &[]);
    let machines = indexes.map(start_node);
    machines.iter().for_each(OtherMachine::wait_until_ready);
    machines
}

#[test]
fn operator_restores_the_uploads_that_a_returning_node_has_revoked() {
    let cluster = Cluster::start(3);
    let tenant_token = cluster.create_token("tenant", "admin");
    let mut hashes = put_blobs(&cluster, 0, 0..5);
    cluster.kill_all_nodes();
    let [disk, copy] = ["cluster/node-1", "copy"].map(|path| cluster.workspace.get_path(path));
    copy_directory(&disk, &copy);
    // Each restart raises the term, so that this log prevails.
    for seed in 10..20 {
        let _machines = start_only(&cluster, [1, 2]);
        put_blobs(&cluster, 2, seed..seed + 1);
    }
    let machines = start_only(&cluster, [1, 2]);
    let arguments = Vec::from_iter(["delete"].into_iter().chain(hashes.iter().map(String::as_str)));
    cluster.run_on_node(2, &arguments).expect_status(0);
    drop(machines);
    restore_directory(&copy, &disk);
    let machines = start_only(&cluster, [0, 1]);
    assert_eq!(put_blobs(&cluster, 0, 0..5), hashes);
    drop(machines);

    let machines = start_only(&cluster, [0, 2]);
    let (endpoint, token) = (machines[0].get_endpoint(), cluster.get_client_options().token);
    let send = |token: &str, route: &str, body: &str| {
        send_request(&endpoint, Some(token), route, body.as_bytes())
    };
    let has_metric = |value: u64| {
        let metrics = String::from_utf8(send(&token, "GET /metrics", "").body).unwrap();
        metrics.contains(&format!("\nhashfold_cluster_open_divergences {value}\n"))
    };
    for hash in &hashes {
        let error = send(&token, &format!("GET /v1/objects/{hash}"), "").parse_json();
        assert_eq!(error["code"], "lost");
        assert!(get_text(&error, "error").contains("divergence"), "{error}");
    }
    assert!(has_metric(1));
    assert_eq!(
        send(&token, "GET /v1/cluster", "").parse_json()["health"]["open_divergence_count"],
        1
    );
    let records =
        cluster.run_on_node(2, &["cluster", "divergence"]).expect_status(0).parse_records();
    hashes.sort();
    assert_eq!(Vec::from_iter(records.iter().map(|record| get_text(record, "hash"))), hashes);

    let route = "POST /v1/cluster/acknowledge-divergence";
    send(&tenant_token, "GET /v1/cluster/divergence", "").expect_status(403);
    send(&tenant_token, route, r#"{"report_count": 1, "keep": "removals"}"#).expect_status(403);
    send(&token, route, r#"{"report_count": 0, "keep": "removals"}"#).expect_status(409);
    send(&token, route, r#"{"report_count": 1}"#).expect_status(400);
    cluster.run_on_node(2, &["cluster", "acknowledge-divergence"]).expect_status(0);
    assert_readable(&cluster, 0, &hashes);
    assert!(has_metric(0));
}
