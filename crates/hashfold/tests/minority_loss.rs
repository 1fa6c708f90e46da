//! An accepted job finishes on any majority of the nodes (P4).

mod common;

use common::graph::GraphText;
use common::{Cluster, generate_bytes, get_text, hash_blob, send_request, wait_until};
use serde_json::json;

const INPUT_COUNT: usize = 400;

/// Writes a graph that reads all its inputs after the step `gate`, and returns the expected sum.
/// Half of the inputs are in one directory, and one spans several packs.
fn write_gated_graph(cluster: &Cluster, gate_command: &str) -> usize {
    let mut graph = GraphText::new();
    graph.add_step("gate", gate_command, &[]);
    let mut names = vec!["directory".to_owned(), "large".to_owned()];
    let large_size = 9_000_000;
    cluster.workspace.write_file("large", generate_bytes(large_size, 0));
    let mut total_size = large_size;
    for index in 0..INPUT_COUNT {
        let path =
            if index % 2 == 0 { format!("directory/{index}") } else { format!("file-{index}") };
        cluster.workspace.write_file(&path, generate_bytes(5000 + index, 1));
        names.extend((index % 2 == 1).then_some(path));
        total_size += 5000 + index;
    }
    let steps: Vec<_> = names.iter().map(|name| format!("length-of-{name}")).collect();
    for (name, step) in names.iter().zip(&steps) {
        // The concatenation reads every byte, which `length` alone need not do.
        let copy = format!("copy-of-{name}");
        graph.add_line(json!({"name": name, "file": name}));
        graph.add_step(&copy, "concatenate", &["gate", name]).add_step(step, "length", &[&copy]);
    }
    graph.add_reduction("total", "sum", &steps, 8).write_file(&cluster.workspace, "graph.jsonl");
    total_size
}

#[test]
fn an_accepted_job_finishes_after_three_of_seven_nodes_are_destroyed() {
    let cluster = Cluster::start(7);
    let total_size = write_gated_graph(&cluster, "spin 10000000000 echo");
    // The node that takes a submission coordinates the job, and the first node leads.
    let submission = cluster.run_on_node(3, &["submit", "graph.jsonl"]).expect_status(0);
    let destroyed_nodes = [0, 3, 5];
    cluster.kill_nodes(&destroyed_nodes);
    destroyed_nodes.into_iter().for_each(|index| cluster.wipe_node(index));

    let output = cluster.expect_success(&["wait", get_text(&submission.get_last_record(), "job")]);
    assert_eq!(cluster.get_result(&output.find_record("total")), total_size.to_string().as_bytes());
}

#[test]
fn a_protected_upload_survives_the_destruction_of_three_of_seven_nodes() {
    let cluster = Cluster::start(7);
    let total_size = write_gated_graph(&cluster, "echo");
    cluster.expect_success(&["upload", "--protect", "graph.jsonl", "-o", "stored.jsonl"]);
    cluster.kill_nodes(&[4, 5, 6]);
    (4..7).for_each(|index| cluster.wipe_node(index));

    let output = cluster.expect_success(&["run", "stored.jsonl"]);
    assert_eq!(cluster.get_result(&output.find_record("total")), total_size.to_string().as_bytes());
}

#[test]
fn a_short_job_keeps_every_output_after_three_of_seven_nodes_are_destroyed() {
    let cluster = Cluster::start(7);
    let mut graph = GraphText::new();
    cluster.workspace.write_file("large", generate_bytes(40_000_000, 0));
    graph.add_line(json!({"name": "large", "file": "large"}));
    graph.add_step("length", "length", &["large"]);
    for index in 0..INPUT_COUNT {
        graph.add_step(&format!("output-{index}"), &format!("echo {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let submission = cluster.run_on_node(3, &["submit", "graph.jsonl"]).expect_status(0);
    let destroyed_nodes = [0, 3, 5];
    cluster.kill_nodes(&destroyed_nodes);
    destroyed_nodes.into_iter().for_each(|index| cluster.wipe_node(index));

    let record = submission.get_last_record();
    cluster.expect_success(&["wait", get_text(&record, "job"), "--output-directory", "results"]);
    for index in 0..INPUT_COUNT {
        let path = cluster.workspace.get_path(format!("results/output-{index}"));
        assert_eq!(std::fs::read_to_string(path).unwrap(), index.to_string());
    }
}

#[test]
fn new_and_wiped_nodes_become_voters_while_a_job_is_unfinished() {
    let cluster = Cluster::start(6);
    write_gated_graph(&cluster, "spin forever");
    let job = cluster.submit_job("graph.jsonl");
    let wait_for_seven_voters = || {
        wait_until("seven voters", || {
            let nodes = cluster.run_command(&["cluster", "status"]).parse_records();
            nodes.iter().filter(|node| node["role"] == "voter" && node["state"] == "up").count()
                == 7
        });
    };
    cluster.start_node(6, &[]);
    wait_for_seven_voters();

    cluster.kill_nodes(&[0, 1, 2]);
    (0..3).for_each(|index| cluster.wipe_node(index));
    cluster.restart();
    wait_for_seven_voters();
    assert_eq!(cluster.get_job_status(&job)["state"], "running");
}

#[test]
fn run_sends_the_inputs_again_that_were_lost_with_three_disks() {
    let cluster = Cluster::start(7);
    let contents: Vec<_> = (0..INPUT_COUNT as u64).map(|seed| generate_bytes(100, seed)).collect();
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let send_request =
        |route: &str, body: &[u8]| send_request(&endpoint, Some(&token), route, body);
    let mut graph = GraphText::new();
    for (index, bytes) in contents.iter().enumerate() {
        let name = format!("file-{index}");
        cluster.workspace.write_file(&name, bytes);
        send_request("PUT /v1/objects", bytes).expect_status(200);
        graph.add_line(json!({"name": name, "file": name}));
        graph.add_step(&format!("copy-{index}"), "concatenate", &[&name]);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    cluster.expect_success(&["cluster", "ok-to-stop", "--wait", "170"]);
    cluster.kill_nodes(&[4, 5, 6]);
    (4..7).for_each(|index| cluster.wipe_node(index));
    cluster.restart();
    wait_until("the repair and the report of the loss", || {
        let nodes = cluster.run_command(&["cluster", "status"]).parse_records();
        nodes.iter().map(|node| &node["health"]).all(|health| {
            health["pending_repair_count"] == 0 && health["lost_segment_count"].as_u64() > Some(0)
        })
    });
    cluster.run_command(&["cluster", "ok-to-stop", "--wait", "0"]).expect_status(4);
    let read_blob = |bytes| send_request(&format!("GET /v1/objects/{}", hash_blob(bytes)), b"");
    let errors: Vec<_> =
        contents.iter().map(read_blob).filter(|reply| reply.status != 200).collect();
    assert!(!errors.is_empty() && errors.iter().all(|reply| reply.parse_json()["code"] == "lost"));

    cluster.expect_success(&["run", "graph.jsonl"]);
    assert!(contents.iter().all(|bytes| read_blob(bytes).body == *bytes));
    cluster.expect_success(&["cluster", "acknowledge-loss"]);
    cluster.expect_success(&["cluster", "ok-to-stop", "--wait", "170"]);
}
