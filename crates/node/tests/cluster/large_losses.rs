//! What the simultaneous loss of a large minority costs a running job.

use crate::deletion::wait_until;
use crate::faulty_engine::{set_refusal, start_faulty_nodes};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::partitioned_jobs::partition_every_job;
use hashfold_model::NodeIndex;
use hashfold_node::{JobOptions, Node};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

const CHAIN_COUNT: usize = 120;
const CHAIN_LENGTH: usize = 5;

fn count_executions(node: &Node) -> u64 {
    node.worker.get_worker_load().execution_count
}

/// Chains of distinct values, sums of four chains each, and an independent step with the argument 7.
fn create_chains() -> Vec<Value> {
    let mut lines = Vec::new();
    for chain in 0..CHAIN_COUNT {
        let command = format!("sum {}", 1000 * (chain + 1));
        lines.push(create_step(&format!("{chain}-0"), "toolbox", &command, &[]));
        lines.extend((1..CHAIN_LENGTH).map(|level| {
            let input = format!("{chain}-{}", level - 1);
            create_step(&format!("{chain}-{level}"), "toolbox", "increment", &[&input])
        }));
    }
    for first in (0..CHAIN_COUNT).step_by(4) {
        let inputs = [0, 1, 2, 3].map(|offset| format!("{}-{}", first + offset, CHAIN_LENGTH - 1));
        let name = format!("sum-{first}");
        lines.push(create_step(&name, "toolbox", "sum", &inputs.each_ref().map(String::as_str)));
    }
    lines.push(create_step("last", "toolbox", "sum 7", &[]));
    lines
}

/// Crashes five of 11 nodes once `finished_count` steps have finished, and only the one with the argument
/// 7 has not. Returns the number of executions after that. Node 0 is the root.
async fn count_executions_after_loss(
    mut lines: Vec<Value>,
    finished_count: u64,
    crashed_nodes: [NodeIndex; 5],
) -> u64 {
    let (mut cluster, engines) = start_faulty_nodes(11, partition_every_job).await;
    set_refusal(&engines, |request| request.application.args.join(" ") == "sum 7");
    lines.push(cluster.upload_module("toolbox").await);
    if lines.iter().any(|line| line["procedure"] == "recursion") {
        lines.push(cluster.upload_module("recursion").await);
    }
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let jobs = &cluster.get_gateway().jobs;
    jobs.wait_until_accepted(TENANT, job).await.unwrap();
    while jobs.get_job_status(TENANT, job).await.unwrap().finished_step_count < finished_count {
        sleep(Duration::from_millis(5)).await;
    }
    crashed_nodes.into_iter().for_each(|node| cluster.crash_node(node));
    let earlier_count = cluster.sum_loads(|load| load.execution_count);
    set_refusal(&engines, |_| false);
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    assert_eq!(report.status.totals.price, cluster.compute_price(&lines));
    cluster.sum_loads(|load| load.execution_count) - earlier_count
}

#[tokio::test(start_paused = true)]
async fn lost_records_repeat_no_step_that_depends_on_them() {
    for crashed_nodes in [[0, 2, 4, 6, 8], [1, 3, 5, 7, 9]] {
        let lines = create_chains();
        let finished_count = lines.len() as u64 - 1;
        let repeated_count =
            count_executions_after_loss(lines, finished_count, crashed_nodes).await;
        // 6% of the records and outputs are lost, and their steps need inputs that are lost too.
        assert!(repeated_count < finished_count / 3, "{repeated_count} of {finished_count}");
    }
}

/// The expected failure for `journal/open-bugs/lost-cost-repeats-every-await.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "awaiting steps are repeated")]
async fn lost_costs_repeat_only_the_steps_that_awaited_them() {
    const AWAIT_COUNT: u64 = 300;
    let mut lines = vec![create_step("last", "toolbox", "sum 7", &[])];
    for index in 0..AWAIT_COUNT {
        let name = format!("thunk-{index}");
        lines.push(create_step(&name, "toolbox", &format!("sum {}", 1000 + index), &[]));
        lines.push(json!({"name": format!("await-{index}"), "procedure": "recursion",
                          "args": ["try"], "thunks": [name]}));
    }
    let count = count_executions_after_loss(lines, AWAIT_COUNT, [0, 2, 4, 6, 8]).await;
    // 6% of the records of either kind are lost, and a repeated await executes up to three times.
    assert!(count < AWAIT_COUNT / 2, "awaiting steps are repeated: {count} executions");
}

#[tokio::test(start_paused = true)]
async fn first_wait_recovers_outputs_whose_holders_fail_just_before_the_end() {
    const OUTPUT_COUNT: u64 = 200;
    let mut cluster = Cluster::start_with_options(7, |options| options.check_rate = 0.0).await;
    let create_output =
        |index| create_step(&format!("{index}"), "toolbox", &format!("sum {index}"), &[]);
    let mut lines = Vec::from_iter((0..OUTPUT_COUNT).map(create_output));
    lines.push(create_step("last", "toolbox", "spin 1000000000 sum 1000", &[]));
    lines.push(cluster.upload_module("toolbox").await);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let jobs = cluster.get_gateway().jobs.clone();
    jobs.wait_until_accepted(TENANT, job).await.unwrap();
    while jobs.get_job_status(TENANT, job).await.unwrap().finished_step_count < OUTPUT_COUNT {
        sleep(Duration::from_millis(5)).await;
    }
    let counts = Vec::from_iter(cluster.nodes.values().map(count_executions));
    let has_executed =
        |index: &NodeIndex| count_executions(&cluster.nodes[index]) > counts[*index as usize];
    wait_until("the last step has executed", || (0..7).any(|index| has_executed(&index))).await;
    let leader = cluster.get_gateway().control().get_status().leader;
    let bystanders = (1..7).filter(|index| Some(*index) != leader && !has_executed(index));
    Vec::from_iter(bystanders.take(3)).into_iter().for_each(|node| cluster.crash_node(node));
    assert!(cluster.get_gateway().control().find_unfinished_job(job).is_some());

    let report = cluster.wait_for_report(job).await;
    let hashes =
        Vec::from_iter(report.outputs.iter().map(|answer| answer.get_result().unwrap().hash));
    assert!(cluster.get_gateway().replication().are_closures_readable(TENANT, &hashes).await);
}
