//! Striped uploads on real processes, with the default code.

use super::*;
use common::graph::GraphText;
use serde_json::json;

const BLOB_BYTES: usize = 14_000_000;

fn put_large_blob(cluster: &Cluster, seed: u64) -> String {
    cluster.workspace.write_file("large", generate_bytes(BLOB_BYTES, seed));
    get_text(&cluster.expect_success(&["put", "large"]).get_last_record(), "hash").into()
}

/// The files of all nodes whose names start with `objects.KIND.HASH`.
fn list_files(cluster: &Cluster, kind: &str, hash: &str) -> Vec<PathBuf> {
    let (nodes, prefix) = (cluster.workspace.get_path("cluster"), format!("objects.{kind}.{hash}"));
    let stores =
        nodes.read_dir().unwrap().flat_map(|node| node.unwrap().path().join("store").read_dir());
    let entries = stores.flatten().flatten();
    entries
        .filter(|e| e.file_name().to_string_lossy().starts_with(&prefix))
        .map(|e| e.path())
        .collect()
}

/// In the order of their shards.
fn list_shard_holders(cluster: &Cluster, hash: &str) -> Vec<usize> {
    let mut paths = list_files(cluster, "shard", hash);
    paths.sort_by_key(|path| path.to_str()?.rsplit('.').nth(1)?.parse::<u8>().ok());
    let parse_node_index = |path: &PathBuf| {
        path.ancestors().nth(2)?.to_str()?.rsplit('-').next()?.parse::<usize>().ok()
    };
    paths.iter().filter_map(parse_node_index).collect()
}

fn remove_cached_copies(cluster: &Cluster, hash: &str) {
    for path in list_files(cluster, "blob", hash) {
        assert_eq!(path.extension().unwrap(), "cached");
        std::fs::remove_file(path).unwrap();
    }
}

#[test]
fn a_stripe_is_restored_without_four_disks_and_is_then_deleted_or_converted() {
    let cluster = Cluster::start(16);
    wait_until_ok_to_stop(&cluster);
    let hashes = [0, 1].map(|seed| put_large_blob(&cluster, seed));
    let durable_bytes = cluster.sum_metric("hashfold_durable_bytes");
    assert_eq!(100 * durable_bytes / (2 * BLOB_BYTES as u64), 133);

    cluster.kill_all_nodes();
    hashes.iter().for_each(|hash| remove_cached_copies(&cluster, hash));
    (3..7).for_each(|index| cluster.wipe_node(index));
    cluster.expect_success(&["cluster", "restore"]);
    cluster.restart();
    assert_readable(&cluster, 0, &hashes);
    wait_until("the repair of all shards", || cluster.sum_metric("hashfold_shards") == 32);

    cluster.expect_success(&["delete", &hashes[0]]);
    wait_until("the removal of the shards", || {
        list_files(&cluster, "shard", &hashes[0]).is_empty()
    });

    let set_policy =
        |options: &[&str]| cluster.run_command(&[&["cluster", "storage-policy"], options].concat());
    set_policy(&["--min-striped-size", "1kB"]).expect_invalid_input(&["min_striped_bytes"]);
    let output = set_policy(&["--uploads", "replicas", "--convert-existing", "true"]);
    let mut policy = output.expect_status(0).get_last_record();
    assert_eq!(policy["version"], 1);
    (policy["version"], policy["uploads"]) = (json!(0), json!("stripes"));
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let (route, body) = ("PUT /v1/cluster/storage-policy", policy.to_string());
    send_request(&endpoint, Some(&token), route, body.as_bytes()).expect_status(409);
    wait_until("the conversion", || list_files(&cluster, "shard", &hashes[1]).is_empty());
    assert_eq!(cluster.sum_metric("hashfold_durable_bytes"), 3 * BLOB_BYTES as u64);
    assert_readable(&cluster, 0, &hashes[1..]);
}

#[test]
fn an_accepted_job_finishes_after_its_striped_input_has_lost_seven_shards() {
    let cluster = Cluster::start(16);
    wait_until_ok_to_stop(&cluster);
    let hash = put_large_blob(&cluster, 0);
    let mut graph = GraphText::new();
    graph.add_step("gate", "spin 10000000000 echo", &[]);
    graph.add_line(json!({"name": "input", "hash": hash}));
    graph
        .add_step("copy", "concatenate", &["gate", "input"])
        .write_file(&cluster.workspace, "graph.jsonl");
    let job = cluster.submit_job("graph.jsonl");
    assert_eq!(list_files(&cluster, "shard", &hash).len(), 16);

    cluster.kill_all_nodes();
    remove_cached_copies(&cluster, &hash);
    (9..16).for_each(|index| cluster.wipe_node(index));
    cluster.restart();
    let output = cluster.expect_success(&["wait", &job]);
    assert!(
        cluster.get_result(&output.find_record("copy")).ends_with(&generate_bytes(BLOB_BYTES, 0))
    );
    wait_until("the repair of the stripe", || cluster.sum_metric("hashfold_shards") == 16);
}

#[test]
fn a_protected_stripe_is_downloaded_although_only_its_first_chunk_is_readable() {
    let cluster = Cluster::start(16);
    wait_until_ok_to_stop(&cluster);
    let hash = put_large_blob(&cluster, 0);
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "input", "hash": hash}));
    graph.add_step("copy", "concatenate", &["input"]).write_file(&cluster.workspace, "graph.jsonl");
    cluster.expect_success(&["upload", "--protect", "graph.jsonl", "--output", "uploaded.jsonl"]);
    cluster.kill_all_nodes();
    remove_cached_copies(&cluster, &hash);
    cluster.restart();

    let holders = list_shard_holders(&cluster, &hash);
    cluster.kill_nodes(&holders[1..8]);
    let (endpoint, token) =
        (cluster.get_node(holders[0]).endpoint, cluster.get_client_options().token);
    let call_api = |route: &str| send_request(&endpoint, Some(&token), route, b"");
    wait_until("seven members to be marked down", || {
        let status = call_api("GET /v1/cluster").parse_json();
        let members = status["members"].as_array().into_iter().flatten();
        members.filter(|member| member["is_up"] == false).count() == 7
    });
    let response = call_api(&format!("GET /v1/objects/{hash}")).expect_status(200);
    assert_eq!(hash_blob(response.body), hash);
}

#[test]
fn a_download_of_a_lost_stripe_fails_at_once_although_its_first_chunk_is_readable() {
    let cluster = Cluster::start(16);
    wait_until_ok_to_stop(&cluster);
    let hash = put_large_blob(&cluster, 0);
    let holders = list_shard_holders(&cluster, &hash);
    cluster.kill_all_nodes();
    remove_cached_copies(&cluster, &hash);
    // The record's holders keep their disks, so only the stripe is lost.
    let is_lost = |path: &PathBuf| {
        holders[3..10].iter().any(|index| path.starts_with(cluster.get_node(*index).data_directory))
    };
    let paths = list_files(&cluster, "shard", &hash).into_iter().filter(is_lost);
    assert_eq!(paths.map(|path| std::fs::remove_file(path).unwrap()).count(), 7);
    cluster.restart();

    let (endpoint, token) =
        (cluster.get_node(holders[0]).endpoint, cluster.get_client_options().token);
    let call_api = |route: &str| send_request(&endpoint, Some(&token), route, b"");
    let route = format!("GET /v1/objects/{hash}");
    wait_until("the first chunk", || call_api(&format!("{route}?length=1000")).status == 200);
    // Without its body, a response that starts and then closes has status 200.
    wait_until("the loss to be proven", || call_api(&route.replace("GET", "HEAD")).status == 503);
    assert_eq!(call_api(&route).expect_status(503).parse_json()["code"], "lost");
}
