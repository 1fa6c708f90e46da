//! A job's status, summary and timeline are true, and show nothing of other tenants.

mod common;

use common::graph::GraphText;
use common::{Cluster, get_count, get_text, send_request, wait_until};
use serde_json::{Value, json};

fn fetch_json(cluster: &Cluster, token: &str, path: &str) -> Value {
    let route = format!("GET /v1/{path}");
    send_request(&cluster.get_node(0).endpoint, Some(token), &route, b"")
        .expect_status(200)
        .parse_json()
}

#[test]
fn another_tenants_executions_show_in_no_counter_and_take_no_longer_than_the_job() {
    let cluster = Cluster::start_with(3, &["--slots", "1"], &[("HASHFOLD_CHECK_RATE", "0")]);
    let mut graph = GraphText::new();
    let names = ["0", "1", "2", "3", "4", "5"];
    for name in names {
        graph.add_step(name, &format!("spin 1000000000 generate 1000000 {name}"), &[]);
    }
    graph.add_step("total", "checksum", &names).write_file(&cluster.workspace, "graph.jsonl");
    let list_counters = |tenant| {
        let token = cluster.create_token(tenant, "submitter");
        let output = cluster.run_with_token(&token, &["run", "graph.jsonl"]).expect_status(0);
        let status = output.get_last_record();
        let path = format!("jobs/{}/timeline", get_text(&status, "job"));
        let timeline = fetch_json(&cluster, &token, &path);
        let nodes = timeline["nodes"].as_array().unwrap();
        let duration_us = get_count(&timeline, "duration_us");
        assert!(
            nodes.iter().all(|node| get_count(node, "executing_us") <= duration_us),
            "{timeline}"
        );
        let node_bytes: u64 = nodes.iter().map(|node| get_count(node, "transferred_bytes")).sum();
        let keys = ["execution_count", "memo_hit_count", "transferred_bytes", "price"];
        (keys.map(|key| get_count(&status, key)), node_bytes)
    };
    assert_eq!(list_counters("first"), list_counters("second"));
}

#[test]
fn a_cancelled_job_keeps_its_progress() {
    let cluster = Cluster::start(1);
    let mut graph = GraphText::new();
    graph.add_step("first", "echo 1", &[]).add_step("second", "increment", &["first"]);
    graph
        .add_step("loop", "spin forever", &["second"])
        .set_key("limits", json!({"fuel": 1u64 << 60}));
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let job = cluster.submit_job("graph.jsonl");
    wait_until("two steps to finish", || cluster.get_job_status(&job)["finished_step_count"] == 2);
    let cancelled = cluster.expect_success(&["cancel", &job]).get_last_record();
    cluster.kill_all_nodes();
    cluster.restart();
    let listed = cluster.expect_success(&["jobs"]).get_last_record();
    for status in [cancelled, listed] {
        assert_eq!(
            (get_text(&status, "state"), get_count(&status, "finished_step_count")),
            ("cancelled", 2)
        );
    }
}

#[test]
fn the_summary_names_the_budget_and_the_step_beyond_it_before_other_failures() {
    let cluster = Cluster::start(1);
    let mut graph = GraphText::new();
    graph.add_step("cheap", "spin 7000000 echo 1", &[]);
    for index in 0..12 {
        graph.add_step(&format!("failure{index}"), &format!("exit 1 {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "paid.jsonl");
    // The failures are paid for, so the budget withholds none of them.
    cluster.run_command(&["run", "paid.jsonl"]).expect_status(1);
    graph.add_step("expensive", "spin 500000000 increment", &["cheap"]);
    graph
        .add_step("last", "increment", &["expensive"])
        .write_file(&cluster.workspace, "graph.jsonl");
    let output = cluster.run_command(&["run", "graph.jsonl", "--budget", "50"]).expect_status(1);
    let expected =
        "the job stopped at its budget of 50 credits, which does not cover step \"expensive\"";
    assert_eq!(output.find_record("last")["error"], expected);
    let path = format!("jobs/{}/summary", get_text(&output.get_last_record(), "job"));
    let summary = fetch_json(&cluster, &cluster.get_client_options().token, &path);
    assert_eq!(
        (get_count(&summary, "failed_output_count"), &summary["failures"][0]["error"]),
        (13, &json!(expected))
    );
}

#[test]
fn a_prefix_finds_finished_jobs_only_of_the_tenants_that_the_caller_can_see() {
    let cluster = Cluster::start(1);
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let [owner, other] = ["owner", "other"].map(|name| cluster.create_token(name, "admin"));
    let status = cluster.run_with_token(&owner, &["run", "graph.jsonl"]).get_last_record();
    let path = format!(
        "jobs?all_tenants=true&state=finished&id_prefix={}",
        &get_text(&status, "job")[..8]
    );
    let count_jobs = |token: String| fetch_json(&cluster, &token, &path).as_array().unwrap().len();
    assert_eq!([cluster.get_client_options().token, owner, other].map(count_jobs), [1, 1, 0]);
}

#[test]
fn a_new_coordinator_does_not_count_the_earlier_steps_again() {
    let cluster = Cluster::start_with(5, &[], &[("HASHFOLD_CHECK_RATE", "0")]);
    let token = cluster.get_client_options().token;
    let mut graph = GraphText::new();
    graph.add_step("0", "echo 1", &[]);
    for index in 1..40 {
        graph.add_step(&index.to_string(), "increment", &[&(index - 1).to_string()]);
    }
    graph.add_step("loop", "spin forever", &["39"]).set_key("limits", json!({"fuel": 1u64 << 60}));
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let status = cluster.run_on_node(1, &["submit", "graph.jsonl"]).get_last_record();
    let job = get_text(&status, "job");
    let fetch_timeline = || fetch_json(&cluster, &token, &format!("jobs/{job}/timeline"));
    let has_finished_chain = || cluster.get_job_status(job)["finished_step_count"] == 40;
    wait_until("the chain to finish", has_finished_chain);
    // The coordinator copies its timeline to other nodes once a second.
    let end_us = get_count(&fetch_timeline(), "duration_us") + 3_000_000;
    wait_until("a copy of the timeline", || get_count(&fetch_timeline(), "duration_us") > end_us);
    let read_execution_count = |index| {
        let endpoint = cluster.get_node(index).endpoint;
        let body = send_request(&endpoint, Some(&token), "GET /metrics", b"").body;
        let text = String::from_utf8(body).unwrap();
        let count = text.lines().find_map(|line| line.strip_prefix("hashfold_executions_total "));
        count.unwrap().parse::<f64>().unwrap() as u64
    };
    let killed_count = read_execution_count(1);
    cluster.kill_nodes(&[1]);
    wait_until("another coordinator", || cluster.get_job_status(job)["coordinator"] != 1);
    wait_until("the chain to be found", has_finished_chain);
    let end_us = get_count(&fetch_timeline(), "duration_us") + 1_000_000;
    wait_until("the workers' reports", || get_count(&fetch_timeline(), "duration_us") > end_us);
    cluster.expect_success(&["cancel", job]);
    let timeline = fetch_timeline();
    let nodes = timeline["nodes"].as_array().unwrap().iter();
    let execution_count: u64 = nodes.map(|node| get_count(node, "execution_count")).sum();
    // The chain really runs again if its values were on the killed node.
    let real_count = killed_count + [0, 2, 3, 4].map(read_execution_count).iter().sum::<u64>();
    assert!((40..=real_count).contains(&execution_count), "{real_count} executions: {timeline}");
}
