//! A thunk that paths of different lengths reach is evaluated once, and work ends with its job.

use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_model::Kind;
use hashfold_node::{AnswerStatus, JobOptions, JobState, NodeOptions};
use serde_json::{Value, json};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::sleep;

const LEVEL_COUNT: usize = 40;
/// A level's awaiting step runs for both levels above it, and is replayed each time.
const MAX_EXECUTIONS_PER_LEVEL: u64 = 8;
const END_RUN_METHOD: u16 = 403;
const END_AWAIT_METHOD: u16 = 451;
const RANDOM_STEP_COUNT: usize = 400;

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

/// Each step reads three of the 30 before it, except that every fifth one awaits one of those.
async fn create_random_graph(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    for index in 0..RANDOM_STEP_COUNT {
        let select_input = |edge: u8| {
            let hash = Kind::Blob.hash_bytes(format!("{index} {edge}").as_bytes());
            format!("step-{}", index - 1 - hash.select_range(index.min(30)))
        };
        let inputs = BTreeSet::from_iter((0..3).filter(|_| index > 0).map(select_input));
        let mut step = match index % 5 {
            4 => json!({"procedure": "recursion", "args": ["try"], "thunks": [select_input(0)]}),
            _ => json!({"procedure": "toolbox", "args": ["checksum"], "inputs": inputs}),
        };
        (step["name"], step["salt"]) = (json!(format!("step-{index}")), json!(index.to_string()));
        lines.push(step);
    }
    lines
}

/// 30 steps await different thunks, which all read one step that runs `command`.
async fn create_shared_input(cluster: &mut Cluster, command: &str) -> Vec<Value> {
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("recursion").await,
        create_step("shared", "toolbox", command, &[]),
    ];
    for index in 0..30 {
        let name = format!("sum-{index}");
        lines.push(create_step(&name, "toolbox", &format!("sum {index}"), &["shared"]));
        lines.push(json!({"name": format!("await-{index}"), "procedure": "recursion",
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
async fn different_thunks_share_one_execution_of_their_input() {
    let mut cluster = start_cluster().await;
    let lines = create_shared_input(&mut cluster, "spin 100000000 echo 1").await;
    let report = cluster.run_checked(&lines).await;
    assert_eq!(report.status.totals.price, cluster.compute_price(&lines));
    // An awaiting step is replayed once.
    assert_eq!(count_executions(&cluster), 1 + 3 * 30);
}

#[tokio::test(start_paused = true)]
async fn aborted_input_of_different_thunks_ends_all_their_awaits() {
    let mut cluster = start_cluster().await;
    let mut lines = create_shared_input(&mut cluster, "spin forever").await;
    lines[2]["limits"] = json!({"fuel": 1_000_000});
    let report = cluster.run_lines(&lines).await;
    assert!((0..30).all(|index| get_error(&report, index).contains("fuel")), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn awaits_of_a_random_graph_do_not_repeat_their_shared_inputs() {
    for (execute_twice, max_executions_per_step) in [(false, 3), (true, 8)] {
        let mut cluster = start_cluster().await;
        let lines = create_random_graph(&mut cluster).await;
        let options = JobOptions { execute_twice, ..JobOptions::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let report = cluster.wait_for_report(job).await;
        cluster.assert_answers(&lines, &report);
        assert_eq!(report.status.totals.price, cluster.compute_price(&lines));
        let count = count_executions(&cluster) as usize;
        assert!(count <= max_executions_per_step * RANDOM_STEP_COUNT, "{execute_twice}: {count}");
    }
}

#[tokio::test(start_paused = true)]
async fn awaits_of_a_random_graph_survive_the_crash_of_any_node() {
    for node in 0..5 {
        let mut cluster = start_cluster().await;
        let lines = create_random_graph(&mut cluster).await;
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        while count_executions(&cluster) < RANDOM_STEP_COUNT as u64 {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.crash_node(node);
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    }
}

/// The node still answers one other follower, which is the registry of some of the jobs.
#[tokio::test(start_paused = true)]
async fn awaits_do_not_wait_for_a_node_that_is_marked_down() {
    /// In simulated time. After 20 s, the node would give up its silent runs anyway.
    const TIMEOUT: Duration = Duration::from_secs(15);
    const JOB_COUNT: usize = 30;
    const DEPTH: usize = 20;
    let mut cluster = start_cluster().await;
    sleep(Duration::from_secs(5)).await;
    let leader = cluster.get_gateway().control().get_status().leader.unwrap();
    let followers = Vec::from_iter((1..5).filter(|node| *node != leader));
    let (isolated_node, peer) = (followers[0], followers[1]);
    let (mut lines, mut jobs) = (create_levels(&mut cluster, "echo 1").await, Vec::new());
    lines.truncate(2 + 2 * DEPTH);
    for index in 0..JOB_COUNT {
        lines[2] = create_step("sum-0", "toolbox", &format!("spin 100000000 echo {index}"), &[]);
        jobs.push(cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await);
    }
    while count_executions(&cluster) < (DEPTH * JOB_COUNT) as u64 {
        sleep(Duration::from_millis(1)).await;
    }
    let is_cut = |node: &u32| ![isolated_node, peer].contains(node);
    cluster.network.partition(&[isolated_node], &Vec::from_iter((0..5).filter(is_cut)));
    let start_time = tokio::time::Instant::now();
    for job in jobs {
        assert_eq!(cluster.wait_for_report(job).await.status.state, JobState::Succeeded);
    }
    assert!(start_time.elapsed() < TIMEOUT, "{:?}", start_time.elapsed());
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
