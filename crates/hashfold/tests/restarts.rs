//! What clients see when nodes are killed, paused or restarted.

mod common;

use common::graph::GraphText;
use common::oracle::check_outputs;
use common::{Cluster, Workspace, generate_bytes, get_count, get_text, hash_blob, run_command};
use common::{send_request, wait_until};
use hashfold_client::graph_file::Retention;

#[test]
fn results_and_accepted_jobs_survive_killing_every_node() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    GraphText::new()
        .add_step("small", "echo small", &[])
        .add_step("large", "generate 5000000 1", &[])
        .write_file(workspace, "finished.jsonl");
    let returned = cluster.expect_success(&["run", "finished.jsonl"]);
    let mut graph = GraphText::new();
    let leaves: Vec<_> = (0..200).map(|index| format!("leaf-{index}")).collect();
    for (index, leaf) in leaves.iter().enumerate() {
        graph.add_step(leaf, &format!("spin 100000000 echo {index}"), &[]);
    }
    graph.add_reduction("total", "sum", &leaves, 4).write_file(workspace, "accepted.jsonl");
    let job = cluster.submit_job("accepted.jsonl");

    cluster.kill_all_nodes();
    cluster.run_command(&["status", &job, "--retry-timeout", "1"]).expect_status(4);
    cluster.restart();

    for name in ["small", "large"] {
        let record = returned.find_record(name);
        let found = cluster.expect_success(&["lookup", get_text(&record, "computation")]);
        assert_eq!(found.get_last_record()["result"], record["result"]);
        assert_eq!(hash_blob(cluster.get_result(&record)), record["result"]);
    }
    let first_job = returned.get_last_record();
    assert_eq!(
        cluster.expect_success(&["wait", get_text(&first_job, "job")]).stdout,
        returned.stdout
    );
    let output = cluster.expect_success(&["wait", &job]);
    assert_eq!(cluster.get_result(&output.find_record("total")), b"19900");
    let summary = cluster.expect_success(&["run", "finished.jsonl"]).get_last_record();
    assert_eq!(get_count(&summary, "execution_count"), 0);
}

#[test]
fn commands_pass_over_a_dead_and_a_paused_node() {
    let cluster = Cluster::start(5);
    let workspace = &cluster.workspace;
    cluster.kill_nodes(&[1]);
    cluster.pause_node(2);
    // Each command starts at a random node.
    for round in 0..5 {
        workspace.write_file("input", generate_bytes(2 << 20, round));
        GraphText::new()
            .add_line(serde_json::json!({"name": "input", "file": "input"}))
            .add_step("copy", "concatenate !", &["input"])
            .write_file(workspace, "graph.jsonl");
        let output =
            cluster.expect_success(&["run", "graph.jsonl", "--output-directory", "results"]);
        check_outputs(&output, workspace, "graph.jsonl", Retention::Outputs);
        assert_eq!(
            hash_blob(workspace.read_file("results/copy")),
            output.find_record("copy")["result"]
        );
    }
    assert_eq!(cluster.expect_success(&["jobs"]).parse_records().len(), 5);
}

#[test]
fn a_node_without_a_majority_is_unavailable_instead_of_wrong() {
    let cluster = Cluster::start(3);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    cluster.kill_nodes(&[1, 2]);
    wait_until("the lease to expire", || {
        send_request(&endpoint, None, "GET /v1/ready", b"").status == 503
    });
    send_request(&endpoint, None, "GET /v1/health", b"").expect_status(200);
    let response = send_request(&endpoint, Some(&token), "GET /v1/jobs", b"").expect_status(503);
    assert!(response.headers.contains_key("retry-after"));
    let output = cluster.run_command(&["lookup", &hash_blob(""), "--retry-timeout", "2"]);
    assert!(output.expect_status(4).stdout.is_empty());
}

#[test]
fn incomplete_connection_options_are_bad_usage() {
    let workspace = Workspace::create();
    workspace.run_command(&["jobs"]).expect_invalid_input(&["--cluster", "--endpoint"]);
    workspace.run_command(&["jobs", "--cluster", "absent"]).expect_invalid_input(&["absent"]);
    let mut command = workspace.create_command(&["jobs", "--endpoint", "no scheme"]);
    run_command(&mut command, b"").expect_invalid_input(&["HASHFOLD_TOKEN"]);
    run_command(command.env("HASHFOLD_TOKEN", "token"), b"").expect_invalid_input(&["not a URL"]);
}

#[test]
fn a_repeated_put_survives_two_further_failures() {
    let cluster = Cluster::start(9);
    let paths: Vec<_> = (0..200).map(|index| format!("input-{index}")).collect();
    for (seed, path) in (0..).zip(&paths) {
        cluster.workspace.write_file(path, generate_bytes(70_000, seed));
    }
    let arguments: Vec<_> = ["put"].into_iter().chain(paths.iter().map(|path| &**path)).collect();
    cluster.expect_success(&arguments);
    cluster.kill_nodes(&[0, 1]);
    let records = cluster.expect_success(&arguments).parse_records();
    cluster.kill_nodes(&[2, 3]);
    for record in records {
        let hash = get_text(&record, "hash");
        assert_eq!(hash_blob(cluster.expect_success(&["get", hash]).stdout), hash);
    }
}

/// Shares end by the clock of any node, so one that lags ends those that it grants early.
#[test]
fn clock_does_not_lag_by_the_duration_of_the_start() {
    use std::time::{Instant, UNIX_EPOCH};
    let (origin, start_time) = (UNIX_EPOCH.elapsed().unwrap(), Instant::now());
    let cluster = Cluster::start(1);
    let token = cluster.get_client_options().token;
    let (endpoint, graph) = (
        cluster.get_node(0).endpoint,
        r#"{"name": "a", "text": "ab"}
{"name": "b", "select": "a", "offset": 0, "length": 1}"#,
    );
    // The system's clock may be stepped meanwhile, which a running node does not follow.
    let earliest_time = UNIX_EPOCH.elapsed().unwrap().min(origin + start_time.elapsed());
    let route = "POST /v1/jobs?wait=finished";
    let response = send_request(&endpoint, Some(&token), route, graph.as_bytes());
    let submitted_at_ms = get_count(&response.expect_status(200).parse_json(), "submitted_at_ms");
    // The node rounds down twice.
    let lag_ms = (earliest_time.as_millis() as u64).saturating_sub(submitted_at_ms);
    assert!(lag_ms <= 2, "the node's clock lags by {lag_ms} ms");
}
