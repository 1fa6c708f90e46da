//! A wide step reads its small arguments ahead from one holder each, which may fail.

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
