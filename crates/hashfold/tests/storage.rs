//! `storage`, `delete`, `release` and `--expire-after`.

mod common;

use common::graph::GraphText;
use common::{Cluster, generate_bytes, get_count, get_text, hash_blob, send_request, wait_until};
use serde_json::json;
use std::{fs, path::Path};

fn measure_directory(path: &Path) -> u64 {
    // A node may remove a file while it is listed.
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    entries.map(measure_entry).sum()
}

#[test]
fn deleting_a_directory_frees_its_space_and_keeps_the_input_of_a_result() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    workspace.write_file("tree/large", generate_bytes(20 << 20, 0));
    (1..=200).for_each(|seed| {
        workspace.write_file(&format!("tree/small/{seed}"), generate_bytes(100_000, seed))
    });
    workspace.write_file("tree/input", "input");
    GraphText::new()
        .add_line(json!({"name": "input", "file": "tree/input"}))
        .add_step("length", "length", &["input"])
        .write_file(workspace, "graph.jsonl");
    cluster.expect_success(&["run", "graph.jsonl"]);
    let get_stored_bytes =
        || get_count(&cluster.expect_success(&["storage"]).get_last_record(), "stored_bytes");
    let (initial_bytes, initial_disk_bytes) =
        (get_stored_bytes(), measure_directory(&workspace.get_path("cluster")));
    assert!(initial_disk_bytes > 0);
    let tree =
        get_text(&cluster.expect_success(&["put", "tree"]).get_last_record(), "hash").to_owned();
    // Each of the trees' 203 entries has a hash, a size and a short name.
    let tree_bytes = get_stored_bytes() - initial_bytes - (20 << 20) - 200 * 100_000;
    assert!((203 * 32..203 * 64).contains(&tree_bytes), "{tree_bytes}");

    let large = hash_blob(workspace.read_file("tree/large"));
    let refusal = cluster.run_command(&["delete", &large]).expect_status(2).get_last_record();
    assert_eq!(
        refusal,
        json!({"hash": large, "status": "kept", "reason": format!("tree {tree} contains it")})
    );
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    send_request(&endpoint, Some(&token), &format!("DELETE /v1/objects/{large}"), b"")
        .expect_status(409);

    let records = cluster.expect_success(&["delete", "--recursive", &tree]).parse_records();
    let (deleted, kept): (Vec<_>, Vec<_>) =
        records.iter().partition(|record| record["status"] == "deleted");
    assert_eq!(
        (deleted.len(), kept.len(), get_text(kept[0], "hash")),
        (203, 1, &*hash_blob("input"))
    );
    assert_eq!(get_stored_bytes(), initial_bytes);
    cluster.run_command(&["get", &large]).expect_status(2);
    assert_eq!(cluster.expect_success(&["get", &hash_blob("input")]).stdout, b"input");
    wait_until("the space is reclaimed", || {
        measure_directory(&workspace.get_path("cluster")) < initial_disk_bytes + (10 << 20)
    });

    cluster.expect_success(&["put", "tree"]);
    cluster.expect_success(&["get", &tree, "-o", "copy"]);
    assert!(workspace.read_file("copy/large") == workspace.read_file("tree/large"));
}

#[test]
fn releasing_or_expiring_a_job_frees_its_results_and_its_inputs() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    workspace.write_file("input", generate_bytes(8 << 20, 0));
    let input = hash_blob(workspace.read_file("input"));
    GraphText::new()
        .add_line(json!({"name": "input", "file": "input"}))
        .add_line(json!({"name": "tail", "select": "input", "offset": 1, "length": 7 << 20}))
        .write_file(workspace, "graph.jsonl");
    let get_stored_bytes =
        || get_count(&cluster.expect_success(&["storage"]).get_last_record(), "stored_bytes");
    let records = cluster.expect_success(&["run", "graph.jsonl"]).parse_records();
    let (result, job) = (get_text(&records[0], "result"), get_text(&records[1], "job"));
    let computation = get_text(&records[0], "computation");
    let (stored_bytes, disk_bytes) =
        (get_stored_bytes(), measure_directory(&workspace.get_path("cluster")));
    let refusal = cluster.run_command(&["delete", &input]).expect_status(2).get_last_record();
    assert_eq!(refusal["reason"], format!("job {job} depends on it"));

    let record = cluster.expect_success(&["release", job]).get_last_record();
    assert_eq!(record, json!({"job": job, "removed_bytes": 15 << 20, "is_deferred": false}));
    assert_eq!(get_stored_bytes(), stored_bytes - (15 << 20));
    cluster.run_command(&["get", &input]).expect_status(2);
    cluster.run_command(&["get", result]).expect_status(2);
    for command in [&["eval"][..], &["verify"], &["receipt"], &["export", "-o", "bundle"]] {
        let output = cluster.run_command(&[command, &[computation]].concat()).expect_status(2);
        assert!(output.stderr.contains(&format!("job {job} was released")), "{}", output.stderr);
    }
    assert_eq!(
        cluster.expect_success(&["lookup", computation]).get_last_record()["result"],
        result
    );
    let uses = cluster.expect_success(&["uses", &input]);
    assert!(uses.stdout.is_empty() && uses.stderr.contains("released jobs: "), "{}", uses.stderr);
    assert_eq!(cluster.expect_success(&["status", job]).get_last_record()["is_released"], true);
    assert_eq!(cluster.expect_success(&["usage"]).get_last_record()["job"], job);
    wait_until("the replicas are collected", || {
        measure_directory(&workspace.get_path("cluster")) < disk_bytes - (40 << 20)
    });

    for duration in ["soon", "5", "1M"] {
        cluster.run_command(&["run", "graph.jsonl", "--expire-after", duration]).expect_status(2);
    }
    // An upload outlasts the job.
    cluster.expect_success(&["put", "input"]);
    let arguments = ["run", "graph.jsonl", "--expire-after", "5s", "--output-directory", "outputs"];
    cluster.expect_success(&arguments);
    assert_eq!(hash_blob(workspace.read_file("outputs/tail")), result);
    wait_until("the job expires", || get_stored_bytes() == stored_bytes - (7 << 20));
    cluster.expect_success(&["delete", &input]);
}

#[test]
fn releasing_each_earlier_night_keeps_the_stored_bytes_constant() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    workspace.write_file("tree/constant", generate_bytes(100_000, 0));
    GraphText::new()
        .add_line(json!({"name": "tree", "file": "tree"}))
        .add_line(json!({"name": "file", "select": "tree", "path": "nightly"}))
        .add_line(json!({"name": "head", "select": "file", "offset": 0, "length": 1000}))
        .add_step("length", "length", &["file"])
        .write_file(workspace, "graph.jsonl");
    let get_stored_bytes =
        || get_count(&cluster.expect_success(&["storage"]).get_last_record(), "stored_bytes");
    let run_night = |night| {
        workspace.write_file("tree/nightly", generate_bytes(200_000, night));
        let record = cluster.expect_success(&["run", "graph.jsonl"]).get_last_record();
        get_text(&record, "job").to_owned()
    };
    let mut job = run_night(1);
    let expected_bytes = get_stored_bytes();
    for night in [2, 3, 1] {
        let earlier_job = std::mem::replace(&mut job, run_night(night));
        cluster.expect_success(&["release", &earlier_job]);
        assert_eq!(get_stored_bytes(), expected_bytes);
    }
    cluster.expect_success(&["release", &job]);
    assert_eq!(get_stored_bytes(), 0);
    // The graph and its files are unchanged, but must be sent again.
    run_night(1);
    assert_eq!(get_stored_bytes(), expected_bytes);
}

#[test]
fn export_stores_an_input_again_that_only_a_released_job_had_returned() {
    let cluster = Cluster::start(5);
    GraphText::new()
        .add_step("first", "sum 40", &[])
        .add_step("second", "increment", &["first"])
        .write_file(&cluster.workspace, "graph.jsonl");
    let released = cluster.expect_success(&["run", "graph.jsonl", "--retain", "all"]);
    let output = cluster.expect_success(&["run", "graph.jsonl"]).find_record("second");
    cluster.expect_success(&["release", get_text(&released.get_last_record(), "job")]);
    cluster.run_command(&["get", &hash_blob("40")]).expect_status(2);

    cluster.expect_success(&["export", get_text(&output, "computation"), "-o", "bundle"]);
    cluster.expect_success(&["replay", "bundle", "-o", "result"]);
    assert_eq!(cluster.workspace.read_file("result"), b"41");
}

#[test]
fn a_ref_retains_its_versions_and_is_an_input_of_graphs() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    workspace.write_file("input", "first");
    GraphText::new()
        .add_line(json!({"name": "input", "file": "input"}))
        .add_step("output", "concatenate !", &["input"])
        .write_file(workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    let (record, status) = (output.find_record("output"), output.get_last_record());
    let (result, bytes) = (get_text(&record, "result"), cluster.get_result(&record));
    let upload =
        get_text(&cluster.expect_success(&["put", "input"]).get_last_record(), "hash").to_owned();
    let set_ref = |hash: &str, version: &str| {
        cluster.run_command(&["ref", "set", "audit/tas", hash, "--if-version", version])
    };
    assert_eq!(set_ref(result, "0").expect_status(0).get_last_record()["version"], 1);
    set_ref(&upload, "0").expect_invalid_input(&["is 1, expected 0"]);
    set_ref(&hash_blob("absent"), "1").expect_invalid_input(&["unknown hash"]);
    set_ref(&upload, "1").expect_status(0);
    let other_token = cluster.create_token("other", "submitter");
    cluster.run_with_token(&other_token, &["ref", "get", "audit/tas"]).expect_status(2);
    cluster.run_with_token(&other_token, &["ref", "set", "copy", result]).expect_status(2);

    cluster.expect_success(&["release", get_text(&status, "job")]);
    let refusal = cluster.run_command(&["delete", &upload]).expect_status(2).get_last_record();
    assert_eq!(refusal["reason"], "ref audit/tas@2 names it");
    cluster.kill_all_nodes();
    cluster.restart();
    assert_eq!(cluster.get_result(&record), bytes);
    let log = cluster.expect_success(&["ref", "log", "audit/tas"]).parse_records();
    assert_eq!(Vec::from_iter(log.iter().map(|item| get_text(item, "hash"))), [&upload, result]);

    let write_graph = |selector: &str| {
        let mut graph = GraphText::new();
        graph.add_line(json!({"name": "old", "ref": selector})).add_step(
            "copy",
            "concatenate",
            &["old"],
        );
        graph.write_file(workspace, "next.jsonl");
    };
    write_graph("audit/tas@3");
    cluster.run_command(&["run", "next.jsonl"]).expect_invalid_input(&["line 2", "audit/tas@3"]);
    write_graph("audit/tas@1");
    workspace.run_command(&["hash", "next.jsonl"]).expect_invalid_input(&["only a cluster"]);
    let output = cluster.expect_success(&["run", "next.jsonl"]);
    assert_eq!(get_text(&output.find_record("copy"), "result"), result);
    cluster.expect_success(&["release", get_text(&output.get_last_record(), "job")]);

    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let body = json!({"hash": upload, "request_id": "repeated"}).to_string();
    for _ in 0..2 {
        let reply =
            send_request(&endpoint, Some(&token), "POST /v1/refs/audit%2Ftas", body.as_bytes());
        assert_eq!(reply.expect_status(200).parse_json()["version"], 3);
    }
    assert_eq!(cluster.expect_success(&["ref", "delete", "audit/tas"]).parse_records().len(), 3);
    assert!(cluster.expect_success(&["ref", "list"]).parse_records().is_empty());
    cluster.run_command(&["get", result]).expect_status(2);
    assert_eq!(set_ref(&upload, "0").expect_status(0).get_last_record()["version"], 4);
}
