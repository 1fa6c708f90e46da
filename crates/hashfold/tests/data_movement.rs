//! Graph shapes whose data movement or memory use overwhelms similar systems.

mod common;

use common::graph::GraphText;
use common::oracle::check_outputs;
use common::{Cluster, generate_bytes, get_count, send_request};
use hashfold_client::graph_file::Retention;
use serde_json::json;

fn create_names(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{prefix}-{index}")).collect()
}

/// Rechunking, as in <https://github.com/dask/dask/issues/11162>.
#[test]
fn selections_move_only_the_selected_entries() {
    const SPLIT_COUNT: usize = 500;
    const ENTRY_COUNT: usize = 100;
    const SLICE_BYTES: usize = 200_000;
    let cluster = Cluster::start(5);
    let mut graph = GraphText::new();
    for index in 0..SPLIT_COUNT {
        let slice = format!("slice-{index}");
        graph.add_step(&slice, &format!("generate {SLICE_BYTES} {index}"), &[]);
        graph.add_step(&format!("split-{index}"), &format!("split {ENTRY_COUNT}"), &[&slice]);
        graph.set_key("result", "directory");
    }
    for entry in 0..ENTRY_COUNT {
        let parts = create_names(&format!("part-{entry}"), SPLIT_COUNT);
        for (index, part) in parts.iter().enumerate() {
            let (split, path) = (format!("split-{index}"), entry.to_string());
            graph.add_line(json!({"name": part, "select": split, "path": path}));
        }
        graph.add_reduction(&format!("tile-{entry}"), "checksum", &parts, SPLIT_COUNT);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
    let transferred_bytes = get_count(&output.get_last_record(), "transferred_bytes");
    assert!(transferred_bytes < 2 * (SPLIT_COUNT * SLICE_BYTES) as u64, "{transferred_bytes}");
}

/// Each field is read again once its series' baseline exists, so a whole series is live at once.
#[test]
fn live_values_of_many_times_the_caches_are_computed_once() {
    const SERIES_COUNT: usize = 3;
    const MONTH_COUNT: usize = 200;
    let variables = [
        ("HASHFOLD_MEMORY_CACHE", "1MiB"),
        ("HASHFOLD_DISK_CACHE", "1MiB"),
        ("HASHFOLD_CHECK_RATE", "0"),
    ];
    let cluster = Cluster::start_with(3, &["--slots", "2"], &variables);
    let mut graph = GraphText::new();
    for series in 0..SERIES_COUNT {
        let baseline = format!("baseline-{series}");
        let fields = create_names(&format!("field-{series}"), MONTH_COUNT);
        let anomalies = create_names(&format!("anomaly-{series}"), MONTH_COUNT);
        for (month, (field, anomaly)) in fields.iter().zip(&anomalies).enumerate() {
            graph.add_step(
                field,
                &format!("generate 200000 {}", series * MONTH_COUNT + month),
                &[],
            );
            graph.add_step(anomaly, "concatenate", &[field, &baseline]);
        }
        for (name, inputs) in [(baseline, fields), (format!("trend-{series}"), anomalies)] {
            graph.add_step(&name, "checksum", &Vec::from_iter(inputs.iter().map(String::as_str)));
        }
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
    let step_count = SERIES_COUNT * (2 * MONTH_COUNT + 2);
    // A busy machine stalls executions, which are then copied. Nothing else may be repeated.
    common::wait_until("every execution to end", || cluster.sum_metric("hashfold_slots_busy") == 0);
    let [execution_count, copy_count] = ["executions", "copied_executions"]
        .map(|name| cluster.sum_metric(&format!("hashfold_{name}_total")));
    let expected = step_count as u64..=step_count as u64 + copy_count.min(step_count as u64 / 100);
    assert!(expected.contains(&execution_count), "{execution_count} is not in {expected:?}");
}

#[test]
fn byte_ranges_do_not_move_their_blob() {
    const BLOB_BYTES: usize = 64 << 20;
    let cluster = Cluster::start(8);
    cluster.workspace.write_file("blob", generate_bytes(BLOB_BYTES, 0));
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "blob", "file": "blob"}));
    for (index, name) in create_names("range", 32).iter().enumerate() {
        graph.add_line(
            json!({"name": name, "select": "blob", "offset": index << 21, "length": 4096}),
        );
        graph.add_step(&format!("checksum-{index}"), "checksum", &[name]);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.expect_success(&["run", "graph.jsonl"]);
    check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
    let transferred_bytes = get_count(&output.get_last_record(), "transferred_bytes");
    assert!(transferred_bytes < BLOB_BYTES as u64 / 8, "{transferred_bytes}");
}

/// As in <https://github.com/ray-project/ray/issues/2945>.
#[test]
fn a_broadcast_reaches_each_node_once_and_overloads_none() {
    const CLUSTER_SIZE: usize = 16;
    const BLOB_BYTES: u64 = 32 << 20;
    let cluster = Cluster::start_with(CLUSTER_SIZE, &["--slots", "1"], &[]);
    cluster.workspace.write_file("reference", generate_bytes(BLOB_BYTES as usize, 0));
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "reference", "file": "reference"}));
    for name in create_names("reader", 500) {
        graph.add_step(&name, "checksum", &["reference"]).set_key("salt", &*name);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let mut records = cluster.expect_success(&["run", "graph.jsonl"]).parse_records();
    assert_eq!(records.pop().unwrap()["execution_count"], 500);
    assert!(records.iter().all(|record| record["result"] == records[0]["result"]));
    let token = cluster.get_client_options().token;
    for index in 0..CLUSTER_SIZE {
        let status =
            send_request(&cluster.get_node(index).endpoint, Some(&token), "GET /v1/cluster", b"");
        let health = &status.expect_status(200).parse_json()["health"];
        assert!(get_count(health, "received_bytes") < BLOB_BYTES * 3 / 2, "node {index}: {health}");
        assert!(get_count(health, "sent_bytes") < BLOB_BYTES * 6, "node {index}: {health}");
    }
}

/// Other threads read ahead of these steps: first from the device, and then from the page cache.
#[test]
fn large_inputs_are_read_correctly_from_every_tier() {
    let cluster = Cluster::start_with(1, &["--slots", "2"], &[("HASHFOLD_MEMORY_CACHE", "32MiB")]);
    let names = create_names("input", 3);
    for (seed, (name, size)) in
        (0..).zip(names.iter().zip([(1 << 20) + 1, 7 << 20, (70 << 20) + 5]))
    {
        cluster.workspace.write_file(name, generate_bytes(size, seed));
        cluster.expect_success(&["put", name]);
    }
    #[cfg(target_os = "linux")]
    for entry in std::fs::read_dir(cluster.get_node(0).data_directory.join("store")).unwrap() {
        // The node may have removed a temporary file.
        if let Ok(file) = std::fs::File::open(entry.unwrap().path()) {
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }
    for salt in ["device", "page cache"] {
        let mut graph = GraphText::new();
        for name in &names {
            graph.add_line(json!({"name": name, "file": name}));
            for command in ["checksum", "length"] {
                graph
                    .add_step(&format!("{command}-{name}"), command, &[name])
                    .set_key("salt", salt);
            }
        }
        graph.write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.expect_success(&["run", "graph.jsonl"]);
        check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
    }
}

/// As in <https://github.com/dask/distributed/issues/5223>.
#[test]
fn peak_memory_does_not_grow_with_the_number_of_large_intermediates() {
    let variables = [("HASHFOLD_MEMORY_CACHE", "32MiB"), ("HASHFOLD_DISK_CACHE", "128MiB")];
    let cluster = Cluster::start_with(3, &["--slots", "2"], &variables);
    let measure_peak_bytes = |step_count: usize| {
        let mut graph = GraphText::new();
        let lengths = create_names("length", step_count);
        for (index, name) in lengths.iter().enumerate() {
            let (load, seed) = (format!("load-{index}"), step_count * 10_000 + index);
            graph.add_step(&load, &format!("generate {} {seed}", 4 << 20), &[]);
            graph.add_step(name, "length", &[&load]);
        }
        graph
            .add_reduction("total", "sum", &lengths, 8)
            .write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.expect_success(&["run", "graph.jsonl"]);
        let expected = (step_count << 22).to_string();
        assert_eq!(cluster.get_result(&output.find_record("total")), expected.as_bytes());
        (0..3).map(|index| cluster.read_peak_memory_bytes(index)).max().unwrap()
    };
    let (small_peak_bytes, large_peak_bytes) = (measure_peak_bytes(200), measure_peak_bytes(2000));
    // Each node produces 2.4 GiB more in the second job.
    assert!(
        large_peak_bytes < small_peak_bytes + (400 << 20),
        "{small_peak_bytes} to {large_peak_bytes}"
    );
}
