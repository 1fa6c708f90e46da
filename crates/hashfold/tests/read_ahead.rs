//! How steps read their arguments: small ones ahead, from holders that may fail, and each once.

mod common;

use common::disk::{corrupt_copies, find_copies};
use common::graph::GraphText;
use common::oracle::check_outputs;
use common::{Cluster, generate_bytes};
use hashfold_client::graph_file::Retention;
use serde_json::json;

const CLUSTER_SIZE: usize = 5;
/// Together they exceed the 16 MiB from which a step reads ahead.
const INPUT_COUNT: u64 = 40;
const INPUT_BYTES: usize = 512 << 10;

/// Uploads the inputs of one order-dependent step, to nodes that prefetch nothing.
fn start_cluster() -> Cluster {
    let variables = [("HASHFOLD_PREFETCH_BUDGET", "0")];
    let cluster = Cluster::start_with(CLUSTER_SIZE, &["--slots", "1"], &variables);
    let mut graph = GraphText::new();
    let names: Vec<_> = (0..INPUT_COUNT).map(|index| format!("input-{index}")).collect();
    for (seed, name) in (0..).zip(&names) {
        cluster.workspace.write_file(name, generate_bytes(INPUT_BYTES, seed));
        graph.add_line(json!({"name": name, "file": name}));
    }
    graph.add_reduction("total", "checksum", &names, names.len());
    graph.write_file(&cluster.workspace, "graph.jsonl");
    cluster.expect_success(&["upload", "graph.jsonl", "-o", "uploaded.jsonl"]);
    cluster
}

fn run_and_check(cluster: &Cluster) {
    let output = cluster.run_on_node(0, &["run", "uploaded.jsonl"]).expect_status(0);
    check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
}

#[test]
fn arguments_with_two_corrupt_copies_are_read_from_the_third() {
    let cluster = start_cluster();
    for seed in 0..INPUT_COUNT {
        let prefix = &generate_bytes(INPUT_BYTES, seed)[..4096];
        let directories = (0..CLUSTER_SIZE).map(|index| cluster.get_node(index).data_directory);
        let mut holders: Vec<_> =
            directories.filter(|directory| !find_copies(directory, prefix).is_empty()).collect();
        assert!(holders.len() >= 3, "input {seed} has the holders {holders:?}");
        holders.remove(seed as usize % 3);
        holders.iter().for_each(|directory| corrupt_copies(directory, prefix));
    }
    run_and_check(&cluster);
}

#[test]
fn arguments_are_read_past_a_paused_and_a_killed_holder() {
    let cluster = start_cluster();
    cluster.kill_nodes(&[3]);
    cluster.pause_node(4);
    run_and_check(&cluster);
}

#[cfg(target_os = "linux")]
#[test]
fn a_large_input_of_two_steps_is_read_once() {
    check_inputs_are_read_once(4, 16 << 20);
}

#[cfg(target_os = "linux")]
#[test]
fn a_small_input_of_two_steps_is_read_once() {
    check_inputs_are_read_once(32, 1 << 20);
}

#[cfg(target_os = "linux")]
fn check_inputs_are_read_once(blob_count: u64, blob_bytes: u64) {
    // The blobs fit the cache only in turn.
    let variables = [("HASHFOLD_MEMORY_CACHE", "40MiB"), ("HASHFOLD_CHECK_RATE", "0")];
    let cluster = Cluster::start_with(1, &["--slots", "2"], &variables);
    let mut graph = GraphText::new();
    graph.add_step("second-0", "echo", &[]);
    for index in 1..=blob_count {
        let [input, first, second] = ["input", "first", "second"].map(|n| format!("{n}-{index}"));
        cluster.workspace.write_file(&input, generate_bytes(blob_bytes as usize, index));
        graph.add_line(json!({"name": input, "file": input}));
        graph.add_step(&first, "checksum", &[&input, &format!("second-{}", index - 1)]);
        graph.add_step(&second, "checksum", &[&input, &first]);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    cluster.expect_success(&["upload", "graph.jsonl", "-o", "uploaded.jsonl"]);
    let count_read_bytes = || {
        let path = format!("/proc/{}/io", cluster.get_node(0).pid.unwrap());
        let text = std::fs::read_to_string(path).unwrap();
        text.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse::<u64>().unwrap()
    };
    let initial_bytes = count_read_bytes();
    run_and_check(&cluster);
    let read_bytes = count_read_bytes() - initial_bytes;
    assert!(read_bytes < blob_count * blob_bytes * 5 / 4, "read_bytes = {read_bytes}");
}
