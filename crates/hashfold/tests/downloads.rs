//! Steps that read a large remote blob while it arrives.

mod common;

use common::graph::GraphText;
use common::oracle::check_outputs;
use common::{Cluster, generate_bytes, get_count, get_text, send_request, wait_until};
use hashfold_client::graph_file::Retention;
use serde_json::json;
use std::thread;

const CLUSTER_SIZE: usize = 7;
const INPUT_BYTES: u64 = 48 << 20;
/// Enough for the planner to use every node.
const READER_COUNT: usize = 28;

/// Stores the file `input`. Also returns the three nodes that have it, and the others.
fn start_cluster(slot_count: &str) -> (Cluster, Vec<usize>, Vec<usize>) {
    let variables = [("HASHFOLD_CHECK_RATE", "0")];
    let cluster = Cluster::start_with(CLUSTER_SIZE, &["--slots", slot_count], &variables);
    cluster.workspace.write_file("input", generate_bytes(INPUT_BYTES as usize, 0));
    let record = cluster.expect_success(&["put", "input"]).get_last_record();
    let has_copy = |index: &usize| {
        let files = std::fs::read_dir(cluster.get_node(*index).data_directory.join("store"));
        let mut names = files.unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
        names.any(|name| name.contains(get_text(&record, "hash")))
    };
    let (holders, others) = (0..CLUSTER_SIZE).partition(has_copy);
    (cluster, holders, others)
}

fn create_graph(name: &str) -> GraphText {
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "input", "file": "input"}));
    for index in 0..READER_COUNT {
        let step = format!("{name}-{index}");
        graph.add_step(&step, "checksum", &["input"]).set_key("salt", &*step);
    }
    graph
}

fn count_received_bytes(cluster: &Cluster, index: usize) -> u64 {
    let (endpoint, token) = (cluster.get_node(index).endpoint, cluster.get_client_options().token);
    let status = send_request(&endpoint, Some(&token), "GET /v1/cluster", b"");
    get_count(&status.expect_status(200).parse_json()["health"], "received_bytes")
}

/// The modules have fewer bytes than this waits for.
fn wait_for_download(cluster: &Cluster, readers: &[usize]) {
    wait_until("a download to begin", || {
        readers.iter().any(|index| count_received_bytes(cluster, *index) > 4 << 20)
    });
}

#[test]
fn an_input_moves_once_to_each_node_for_all_steps_and_jobs() {
    for slot_count in ["1", "3"] {
        let (cluster, _, readers) = start_cluster(slot_count);
        let mut transferred_bytes = 0;
        for name in ["first", "second"] {
            create_graph(name).write_file(&cluster.workspace, name);
            let output = cluster.expect_success(&["run", name]);
            check_outputs(&output, &cluster.workspace, name, Retention::Outputs);
            transferred_bytes += get_count(&output.get_last_record(), "transferred_bytes");
        }
        let received = Vec::from_iter(readers.iter().map(|i| count_received_bytes(&cluster, *i)));
        assert!(received.iter().all(|bytes| *bytes < INPUT_BYTES * 3 / 2), "{received:?}");
        let expected_range = INPUT_BYTES..received.iter().sum::<u64>() + (16 << 20);
        assert!(expected_range.contains(&transferred_bytes), "{transferred_bytes}, {received:?}");
    }
}

#[test]
fn downloads_continue_after_two_of_their_sources_are_killed() {
    let (cluster, holders, readers) = start_cluster("1");
    create_graph("reader").write_file(&cluster.workspace, "graph");
    cluster.expect_success(&["upload", "graph", "-o", "uploaded"]);
    thread::scope(|scope| {
        let run = scope.spawn(|| cluster.run_on_node(readers[0], &["run", "uploaded"]));
        wait_for_download(&cluster, &readers);
        cluster.kill_nodes(&holders[..2]);
        let output = run.join().unwrap().expect_status(0);
        check_outputs(&output, &cluster.workspace, "graph", Retention::Outputs);
    });
}

#[test]
fn shared_downloads_outlive_the_cancelled_job_that_started_them() {
    let (cluster, _, readers) = start_cluster("1");
    let token = cluster.create_token("other", "admin");
    create_graph("surviving").write_file(&cluster.workspace, "surviving");
    cluster.run_with_token(&token, &["upload", "surviving", "-o", "uploaded"]).expect_status(0);
    let mut graph = create_graph("cancelled");
    graph.add_step("endless", "spin forever", &["cancelled-0"]);
    graph.write_file(&cluster.workspace, "cancelled");
    let job = cluster.submit_job("cancelled");
    wait_for_download(&cluster, &readers);
    thread::scope(|scope| {
        let run = scope.spawn(|| cluster.run_with_token(&token, &["run", "uploaded"]));
        cluster.expect_success(&["cancel", &job]);
        let output = run.join().unwrap().expect_status(0);
        check_outputs(&output, &cluster.workspace, "surviving", Retention::Outputs);
    });
    assert_eq!(cluster.get_job_status(&job)["state"], "cancelled");
    wait_until("every execution to end", || cluster.sum_metric("hashfold_slots_busy") == 0);
}
