//! Lost nodes, full disks and hangs that users of similar systems reported.

mod common;

use common::file_system::SmallFileSystem;
use common::graph::GraphText;
use common::oracle::check_outputs;
use common::{Cluster, get_count, get_text, wait_until};
use hashfold_client::graph_file::Retention;
use serde_json::json;

fn wait_until_down(cluster: &Cluster, observer: usize, index: usize) {
    let token = cluster.get_client_options().token;
    wait_until("the node to be marked down", || {
        let endpoint = cluster.get_node(observer).endpoint;
        let response = common::send_request(&endpoint, Some(&token), "GET /v1/cluster", b"");
        response.status == 200 && response.parse_json()["members"][index]["is_up"] == false
    });
}

#[track_caller]
fn assert_total(cluster: &Cluster, job: &str, expected: usize) {
    let output = cluster.expect_success(&["wait", job]);
    assert_eq!(cluster.get_result(&output.find_record("total")), expected.to_string().as_bytes());
}

/// <https://github.com/pangeo-data/pangeo/issues/691>: unreachable chunks were read as absent.
#[test]
fn an_unreachable_chunk_delays_a_sum_and_never_changes_it() {
    let cluster = Cluster::start(7);
    let format_chunk = |index: usize| format!("{:0>1000}", 1_000_003 * (index + 1));
    for index in 0..16 {
        cluster.workspace.write_file(&format!("chunks/{index}"), format_chunk(index));
    }
    let tree = cluster.expect_success(&["put", "chunks"]).get_last_record();
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "chunks", "hash": tree["hash"]}));
    graph.add_step("total", "sum", &["chunks"]).write_file(&cluster.workspace, "graph.jsonl");

    let has_chunk = |index: &usize| {
        let directory = cluster.get_node(*index).data_directory;
        !common::disk::find_copies(&directory, format_chunk(5).as_bytes()).is_empty()
    };
    let holders: Vec<_> = (0..7).filter(has_chunk).collect();
    assert!(holders.len() >= 3, "{holders:?}");
    cluster.kill_nodes(&holders[..3]);
    let observer = (0..7).find(|index| !holders[..3].contains(index)).unwrap();
    let output = std::thread::scope(|scope| {
        let run = scope.spawn(|| cluster.run_command(&["run", "graph.jsonl"]));
        holders[..3].iter().for_each(|index| wait_until_down(&cluster, observer, *index));
        std::thread::sleep(std::time::Duration::from_secs(5));
        cluster.restart();
        run.join().unwrap()
    });
    let output = match output.status {
        Some(4) => cluster.expect_success(&["run", "graph.jsonl"]),
        _ => output.expect_status(0),
    };
    let expected = (1_000_003 * (1..=16).sum::<usize>()).to_string();
    assert_eq!(cluster.get_result(&output.find_record("total")), expected.as_bytes());
}

/// <https://github.com/dask/distributed/issues/3761>: a large graph hung after a worker's loss.
#[test]
fn a_large_graph_finishes_with_one_node_killed_and_one_paused() {
    const LEAF_COUNT: usize = 200_000;
    let cluster = Cluster::start(5);
    let mut graph = GraphText::new();
    let leaves: Vec<_> = (0..LEAF_COUNT).map(|index| format!("leaf-{index}")).collect();
    for (index, leaf) in leaves.iter().enumerate() {
        graph.add_step(leaf, &format!("echo {index}"), &[]);
    }
    graph.add_reduction("total", "sum", &leaves, 100).write_file(&cluster.workspace, "graph.jsonl");
    let submission = cluster.run_on_node(0, &["submit", "graph.jsonl"]).expect_status(0);
    let job = get_text(&submission.get_last_record(), "job").to_owned();
    let get_status =
        || cluster.run_on_node(0, &["status", &job]).expect_status(0).get_last_record();
    wait_until("some steps to finish", || get_count(&get_status(), "finished_step_count") > 1000);

    cluster.kill_nodes(&[1]);
    cluster.pause_node(2);
    wait_until("the job to finish", || get_status()["state"] != "running");
    cluster.resume_node(2);
    assert_total(&cluster, &job, LEAF_COUNT * (LEAF_COUNT - 1) / 2);
}

/// <https://github.com/ray-project/ray/pull/65660>: a dead node's late message hid a lost object.
#[test]
fn a_chain_finishes_after_its_nodes_are_paused_resumed_and_wiped() {
    let cluster = Cluster::start(5);
    let mut graph = GraphText::new();
    graph.add_step("step-0", "echo 0", &[]);
    for index in 1..5 {
        let input = format!("step-{}", index - 1);
        graph.add_step(&format!("step-{index}"), "spin 1000000000 increment", &[&input]);
    }
    graph.add_step("total", "increment", &["step-4"]).write_file(&cluster.workspace, "graph.jsonl");
    let job = cluster.submit_job("graph.jsonl");
    wait_until("three steps to finish", || {
        get_count(&cluster.get_job_status(&job), "finished_step_count") >= 3
    });

    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let route = format!("GET /v1/jobs/{job}/timeline");
    let timeline = common::send_request(&endpoint, Some(&token), &route, b"").parse_json();
    let nodes = timeline["nodes"].as_array().unwrap().iter();
    let busiest = nodes.max_by_key(|node| get_count(node, "execution_count")).unwrap();
    let worker = get_count(busiest, "node") as usize;
    cluster.pause_node(worker);
    wait_until_down(&cluster, (worker + 1) % 5, worker);
    cluster.resume_node(worker);
    wait_until("the node to serve", || cluster.list_nodes()[worker].state == "up");
    cluster.kill_nodes(&[worker]);
    cluster.wipe_node(worker);
    assert_total(&cluster, &job, 5);
}

/// <https://github.com/bazelbuild/bazel/issues/4276>: a worker's full disk poisoned the cache.
#[test]
#[ignore = "needs user namespaces"]
fn a_node_with_a_disk_smaller_than_its_outputs_memoizes_no_truncated_result() {
    let file_system = SmallFileSystem::create(16 << 20);
    let cluster = Cluster::start_with(5, &["--slots", "1"], &[("HASHFOLD_MEMORY_CACHE", "16MiB")]);
    cluster.kill_nodes(&[1]);
    let data_directory = cluster.get_node(1).data_directory;
    std::fs::remove_dir_all(&data_directory).unwrap();
    file_system.link_directory(&data_directory);
    cluster.start_node(1, &[("HASHFOLD_DISK_CACHE", "16GiB")]);
    wait_until("the node to vote", || {
        cluster.run_command(&["cluster", "status"]).parse_records()[1]["role"] == "voter"
    });

    let mut graph = GraphText::new();
    for index in 0..10 {
        let (bytes, parts) = (format!("bytes-{index}"), format!("parts-{index}"));
        graph.add_step(&bytes, &format!("generate {} {index}", 32 << 20), &[]);
        graph.add_step(&parts, "split 1", &[&bytes]).set_key("result", "directory");
        if index > 0 {
            graph.add_step(&format!("checksum-{index}"), "checksum", &[&parts]);
        }
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    // The second run reads the memo table.
    for node in [1, 2] {
        let arguments = ["run", "graph.jsonl", "--output-directory", &format!("results-{node}")];
        let output = cluster.run_on_node(node, &arguments).expect_status(0);
        check_outputs(&output, &cluster.workspace, "graph.jsonl", Retention::Outputs);
    }
}
