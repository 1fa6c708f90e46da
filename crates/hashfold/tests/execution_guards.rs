//! The wall-time timeout, the budget and the limits on compilation, on node processes.

mod common;

use common::graph::GraphText;
use common::{Cluster, get_text, wait_until};
use std::time::Duration;

fn write_step(cluster: &Cluster, command: &str) {
    GraphText::new().add_step("step", command, &[]).write_file(&cluster.workspace, "graph.jsonl");
}

#[test]
fn executions_that_time_out_or_are_paused_finish_with_the_same_result_and_price() {
    const COMMAND: &str = "spin 2000000000 echo done";
    let reference = Cluster::start(1);
    write_step(&reference, COMMAND);
    let expected = reference.expect_success(&["run", "graph.jsonl"]);
    assert_eq!(reference.sum_metric("hashfold_execution_timeouts_total"), 0);

    let cluster = Cluster::start_with(1, &[], &[("HASHFOLD_EXECUTION_TIMEOUT", "0.005")]);
    write_step(&cluster, COMMAND);
    let job = cluster.submit_job("graph.jsonl");
    wait_until("a timeout", || cluster.sum_metric("hashfold_execution_timeouts_total") > 0);
    cluster.pause_node(0);
    std::thread::sleep(Duration::from_secs(2));
    cluster.resume_node(0);
    let output = cluster.expect_success(&["wait", &job]);
    assert_eq!(output.find_record("step"), expected.find_record("step"));
    assert_eq!(output.get_last_record()["price"], expected.get_last_record()["price"]);
}

#[test]
fn a_budget_stops_an_endless_step() {
    let cluster = Cluster::start(1);
    write_step(&cluster, "spin forever");
    let output = cluster.run_command(&["run", "graph.jsonl", "--budget", "100"]).expect_status(1);
    assert!(get_text(&output.find_record("step"), "error").contains("budget of 100 credits"));
}

#[test]
fn a_compilation_beyond_a_limit_fails_its_step_and_is_not_memoized() {
    let cluster = Cluster::start(1);
    write_step(&cluster, "echo done");
    for (variable, limit) in [
        (("HASHFOLD_COMPILATION_TIME", "0.001"), "exceeded the limit compilation_cpu_ms = 1"),
        (("HASHFOLD_COMPILATION_MEMORY", "1MiB"), "exceeded the limit compilation_memory_bytes"),
    ] {
        cluster.kill_all_nodes();
        cluster.start_node(0, &[variable]);
        let output = cluster.run_command(&["run", "graph.jsonl"]).expect_status(1);
        let record = output.find_record("step");
        assert!(get_text(&record, "error").contains(limit), "{record}");
    }
    cluster.kill_all_nodes();
    cluster.restart();
    cluster.expect_success(&["run", "graph.jsonl"]);
}
