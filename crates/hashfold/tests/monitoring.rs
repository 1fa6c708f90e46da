//! Metrics, node health, the time breakdown and traces.

mod common;

use common::graph::GraphText;
use common::{Cluster, get_count, get_text, send_request, wait_until};
use serde_json::Value;
use std::io::{Read, Write};
use std::net::TcpStream;

fn run_busy_job(cluster: &Cluster) -> String {
    let mut graph = GraphText::new();
    for index in 0..12 {
        graph.add_step(&index.to_string(), &format!("spin 50000000 echo {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "graph.jsonl");
    get_text(&cluster.expect_success(&["run", "graph.jsonl"]).get_last_record(), "job").into()
}

#[test]
fn metrics_count_work_and_outlast_the_majority() {
    let cluster = Cluster::start(3);
    let tenants = cluster.expect_success(&["tenant", "list"]).get_last_record();
    let token = cluster.create_token(get_text(&tenants, "name"), "auditor");
    let read_metric = |index: usize, name: &str| {
        let response =
            send_request(&cluster.get_node(index).endpoint, Some(&token), "GET /metrics", b"");
        let text = String::from_utf8(response.expect_status(200).body).unwrap();
        let values = text.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        values.map(|value| value.parse::<f64>().unwrap()).sum::<f64>()
    };
    let sum_metric = |name: &str| (0..3).map(|index| read_metric(index, name)).sum::<f64>();
    run_busy_job(&cluster);
    assert_eq!((sum_metric("hashfold_ready"), sum_metric("hashfold_slots")), (3.0, 6.0));
    assert!(sum_metric("hashfold_executions_total") >= 12.0);
    assert!(sum_metric("hashfold_executing_seconds_total") > 0.0);
    let submissions = r#"hashfold_http_request_duration_seconds_count{method="POST",route="/v1/jobs",status="200"}"#;
    assert!(sum_metric(submissions) >= 1.0);
    wait_until("every node to report", || {
        let response =
            send_request(&cluster.get_node(0).endpoint, Some(&token), "GET /v1/nodes", b"");
        let reports = response.expect_status(200).parse_json();
        reports
            .as_array()
            .unwrap()
            .iter()
            .filter(|report| get_count(report, "durable_bytes") > 0)
            .count()
            == 3
    });

    let other_token = cluster.create_token("alpha", "admin");
    for route in ["GET /metrics", "GET /v1/nodes", "GET /v1/availability"] {
        send_request(&cluster.get_node(0).endpoint, Some(&other_token), route, b"")
            .expect_status(403);
    }
    cluster.kill_nodes(&[1, 2]);
    wait_until("the lease to expire", || read_metric(0, "hashfold_ready") == 0.0);
    assert_eq!(read_metric(0, "hashfold_cluster_nodes"), 3.0);
}

#[test]
fn a_node_that_is_behind_does_not_refuse_a_new_token_for_metrics() {
    let cluster = Cluster::start(3);
    let endpoint = cluster.get_node(2).endpoint;
    // The request races with the log entry, so one round may miss a refusal.
    for _ in 0..5 {
        cluster.pause_node(2);
        let output = cluster.run_on_node(0, &["token", "create", "--role", "auditor"]);
        let record = output.expect_status(0).get_last_record();
        let token = get_text(&record, "token");
        let mut stream = TcpStream::connect(endpoint.trim_start_matches("http://")).unwrap();
        write!(stream, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
        cluster.resume_node(2);
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        // The pause may have outlasted the node's lease.
        assert!(matches!(response.split(' ').nth(1), Some("200" | "503")), "{response}");
    }
}

#[test]
fn the_status_and_the_trace_account_for_the_same_slot_time() {
    let cluster = Cluster::start(3);
    let job = run_busy_job(&cluster);
    let time = &cluster.get_job_status(&job)["time"];
    let (executing_us, capacity_us) =
        (get_count(time, "executing_us"), 6 * get_count(time, "duration_us"));
    assert!(executing_us > 0);
    assert_eq!(
        executing_us
            + get_count(time, "waiting_us")
            + get_count(time, "queued_us")
            + get_count(time, "idle_us"),
        capacity_us
    );

    cluster.expect_success(&["trace", &job, "-o", "trace.json"]);
    let trace: Value = serde_json::from_slice(&cluster.workspace.read_file("trace.json")).unwrap();
    assert_eq!(cluster.expect_success(&["trace", &job]).get_last_record(), trace);
    let events = trace["traceEvents"].as_array().unwrap();
    let list_events = |name: &'static str| events.iter().filter(move |event| event["name"] == name);
    let areas = list_events("slots").zip(list_events("steps")).map(|(start, end)| {
        start["args"]["executing"].as_f64().unwrap()
            * (get_count(end, "ts") - get_count(start, "ts")) as f64
    });
    assert!((areas.sum::<f64>() - executing_us as f64).abs() < 1.0);
    assert_eq!(list_events("steps").next_back().unwrap()["args"]["finished"], 12);
    assert!(list_events("thread_name").count() >= 2);
    cluster.run_command(&["trace", &"0".repeat(32)]).expect_invalid_input(&["not found"]);
}

#[test]
fn a_node_without_a_majority_does_not_report_all_nodes_as_up() {
    let cluster = Cluster::start(3);
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let wait_for_up_count = |count: u32| {
        common::wait_until(&format!("{count} nodes to count as up"), || {
            let response = send_request(&endpoint, Some(&token), "GET /metrics", b"");
            String::from_utf8_lossy(&response.body).contains(&format!("cluster_nodes_up {count}\n"))
        })
    };
    wait_for_up_count(3);
    cluster.kill_nodes(&[1, 2]);
    wait_for_up_count(1);
}
