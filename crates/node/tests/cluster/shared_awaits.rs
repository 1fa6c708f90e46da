//! A thunk that paths of different lengths reach is evaluated once, and work ends with its job.

use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_node::{AnswerStatus, JobOptions, NodeOptions};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

const LEVEL_COUNT: usize = 40;
/// A level's awaiting step runs for both levels above it, and is replayed each time.
const MAX_EXECUTIONS_PER_LEVEL: u64 = 8;
const END_RUN_METHOD: u16 = 403;
const END_AWAIT_METHOD: u16 = 451;

async fn start_cluster() -> Cluster {
    Cluster::start_with_options(5, |options: &mut NodeOptions| options.check_rate = 0.0).await
}

/// Each level reads the two before it, through steps that await them. The first runs `command`.
async fn create_levels(cluster: &mut Cluster, command: &str) -> Vec<Value> {
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    for level in 0..LEVEL_COUNT {
        let inputs = Vec::from_iter((level.saturating_sub(2)..level).map(|l| format!("await-{l}")));
        let inputs = Vec::from_iter(inputs.iter().map(String::as_str));
        let (name, command) =
            (format!("sum-{level}"), if level == 0 { command } else { "checksum" });
        lines.push(create_step(&name, "toolbox", command, &inputs));
        lines.push(json!({"name": format!("await-{level}"), "procedure": "recursion",
                          "args": ["try"], "thunks": [name]}));
    }
    lines
}

fn count_executions(cluster: &Cluster) -> u64 {
    cluster.sum_loads(|load| load.execution_count)
}

#[tokio::test(start_paused = true)]
async fn job_and_verification_evaluate_a_thunk_once_for_all_its_depths() {
    let mut cluster = start_cluster().await;
    let lines = create_levels(&mut cluster, "spin 100000000 echo 1").await;
    let computation = cluster.run_checked(&lines).await.outputs[0].computation;
    let (job_count, max_count) =
        (count_executions(&cluster), MAX_EXECUTIONS_PER_LEVEL * LEVEL_COUNT as u64);
    assert!(job_count <= max_count, "{job_count} executions");
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, computation, false).await.unwrap();
    assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
    let check_count = count_executions(&cluster) - job_count;
    assert!((2 * LEVEL_COUNT as u64..=max_count).contains(&check_count), "{check_count} checks");
}

#[tokio::test(start_paused = true)]
async fn waits_for_a_thunk_end_if_their_messages_are_lost() {
    let mut cluster = start_cluster().await;
    (0..5).for_each(|node| cluster.network.block_method(node, END_AWAIT_METHOD));
    let lines = create_levels(&mut cluster, "spin 100000000 echo 1").await;
    cluster.run_checked(&lines).await;
}

/// One of the nodes has the job's waits, and most evaluate thunks that others wait for.
#[tokio::test(start_paused = true)]
async fn recursion_with_shared_thunks_survives_the_crash_of_any_node() {
    for node in 0..5 {
        let mut cluster = start_cluster().await;
        let lines = create_levels(&mut cluster, "spin 100000000 echo 1").await;
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        while count_executions(&cluster) < LEVEL_COUNT as u64 {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.crash_node(node);
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
        let count = count_executions(&cluster);
        assert!(count <= 3 * MAX_EXECUTIONS_PER_LEVEL * LEVEL_COUNT as u64, "{node}: {count}");
    }
}

#[tokio::test(start_paused = true)]
async fn procedure_that_awaits_itself_on_several_nodes_fails_on_the_depth() {
    let mut cluster = start_cluster().await;
    let module = cluster.upload_module("recursion").await;
    let report =
        cluster.run_lines(&[module, create_step("step", "recursion", "await-cycle", &[])]).await;
    assert!(get_error(&report, 0).contains("await_depth"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn work_of_a_cancelled_job_ends_within_two_seconds_without_a_message() {
    for has_awaits in [false, true] {
        let mut cluster = Cluster::start_with_options(5, |options| {
            let processor = hashfold_node::SimulatedProcessor::default();
            processor.set_slowdown_factor(100_000);
            (options.processor, options.check_rate) = (std::sync::Arc::new(processor), 0.0);
        })
        .await;
        let mut lines =
            vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
        for index in 0..30 {
            let name = format!("long-{index}");
            lines.push(create_step(&name, "toolbox", &format!("spin 1000000 echo {index}"), &[]));
            lines.extend(has_awaits.then(|| {
                json!({"name": format!("await-{index}"), "procedure": "recursion",
                       "args": ["try"], "thunks": [name]})
            }));
        }
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        sleep(Duration::from_secs(100)).await;
        let count_running_steps = || cluster.sum_loads(|load| load.running_step_count.into());
        assert!(count_running_steps() > 0);
        (0..5).for_each(|node| cluster.network.block_method(node, END_RUN_METHOD));
        cluster.get_gateway().jobs.cancel_job(TENANT, job).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(count_running_steps(), 0, "has_awaits = {has_awaits}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_argument_of_a_tail_call_overrides_an_aborted_one() {
    for failing_command in ["exit 1", "spin 5000000 exit 1"] {
        let mut cluster = start_cluster().await;
        let mut lines = vec![
            cluster.upload_module("toolbox").await,
            cluster.upload_module("recursion").await,
            cluster.upload_module("branch").await,
            json!({"name": "condition", "text": "true"}),
            create_step("endless", "toolbox", "spin forever", &[]),
            create_step("failing", "toolbox", failing_command, &[]),
            create_step("sum", "toolbox", "sum", &["endless", "failing"]),
            json!({"name": "caller", "procedure": "branch", "inputs": {"condition": "condition"},
                   "thunks": {"then": "sum", "else": "sum"}}),
            json!({"name": "handler", "procedure": "recursion", "args": ["try"],
                   "thunks": ["caller"]}),
        ];
        lines[4]["limits"] = json!({"fuel": 1_000_000});
        let report = cluster.run_checked(&lines).await;
        assert!(report.outputs[0].get_result().is_some(), "{report:?}");
        assert_eq!(report.status.totals.price, cluster.compute_price(&lines));
    }
}
