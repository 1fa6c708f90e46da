//! Tail calls, collections and awaits. In the simulation no instance is kept, so every await replays.

use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use crate::recording_engine::RecordingEngine;
use hashfold_control::{Command, Fault, ReviewCommand};
use hashfold_model::{Evidence, Object, Outcome, StepRecord};
use hashfold_node::{AnswerStatus, JobOptions};
use serde_json::json;
use std::time::Duration;

#[tokio::test(start_paused = true)]
async fn run_time_thunks_give_the_evaluators_answers() {
    let mut cluster = Cluster::start(5).await;
    let module = cluster.upload_module("recursion").await;
    for command in
        ["countdown 500", "collect 300", "await-all 200", "await-each 20", "await-nested 50"]
    {
        let lines = [module.clone(), create_step("step", "recursion", command, &[])];
        assert!(cluster.run_checked(&lines).await.status.totals.execution_count > 0, "{command}");
    }
}

#[tokio::test(start_paused = true)]
async fn recursive_map_reduce_spreads_and_is_memoized() {
    let mut cluster = Cluster::start(5).await;
    let module = cluster.upload_module("map_reduce").await;
    let mut lines = [module, create_step("count", "map_reduce", "count 0 100000 100", &[])];
    assert_eq!(cluster.run_checked(&lines).await.status.totals.execution_count, 1222);
    lines[1]["salt"] = json!("another root");
    assert!(cluster.run_checked(&lines).await.status.totals.execution_count <= 2);
}

#[tokio::test(start_paused = true)]
async fn untaken_branch_costs_nothing() {
    let mut cluster = Cluster::start(3).await;
    let lines = [
        cluster.upload_module("branch").await,
        cluster.upload_module("toolbox").await,
        json!({"name": "condition", "text": "true"}),
        json!({"name": "literal", "text": "41"}),
        create_step("input", "toolbox", "sum", &["literal"]),
        create_step("taken", "toolbox", "increment", &["input"]),
        create_step("untaken", "toolbox", "spin forever", &[]),
        json!({"name": "choice", "procedure": "branch", "inputs": {"condition": "condition"},
               "thunks": {"then": "taken", "else": "untaken"}}),
    ];
    assert_eq!(cluster.run_checked(&lines).await.status.totals.execution_count, 3);
}

#[tokio::test(start_paused = true)]
async fn awaited_and_tail_called_steps_read_a_large_literal() {
    let mut cluster = Cluster::start(5).await;
    // The gateway coordinates the job, and another node must fetch the literal from it.
    let command = Command::Review(ReviewCommand::AddSuspect((0, 0)));
    cluster.get_gateway().control().propose(command).await.unwrap();
    let awaiting = json!({"procedure": "recursion", "args": ["try"], "thunks": ["lazy"]});
    let tail_calling = json!({"procedure": "branch", "inputs": {"condition": "condition"},
                              "thunks": {"then": "lazy", "else": "lazy"}});
    for (size_bytes, mut output) in [(1_080_000, awaiting), (2 << 20, tail_calling)] {
        output["name"] = json!("output");
        let lines = [
            cluster.upload_module(output["procedure"].as_str().unwrap()).await,
            cluster.upload_module("toolbox").await,
            json!({"name": "condition", "text": "true"}),
            json!({"name": "literal", "text": "x".repeat(size_bytes)}),
            create_step("lazy", "toolbox", "checksum", &["literal"]),
            output,
        ];
        cluster.run_checked(&lines).await;
    }
}

#[tokio::test(start_paused = true)]
async fn tree_that_is_spread_over_nodes_is_searched_by_reference() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = vec![
        cluster.upload_module("btree").await,
        create_step("tree", "btree", "build 0 4000 16 1000", &[]),
    ];
    for (command, key) in [("lookup", 2468), ("lookup", 3), ("await-lookup", 7998)] {
        lines.push(json!({"name": format!("{command}-{key}"), "procedure": "btree",
                          "args": [command, key.to_string()], "references": {"node": "tree"}}));
    }
    assert!(cluster.run_checked(&lines).await.status.totals.transferred_bytes < 2_000_000);
}

#[tokio::test(start_paused = true)]
async fn endless_awaiting_fails_on_a_named_limit() {
    let mut cluster = Cluster::start(1).await;
    let module = cluster.upload_module("recursion").await;
    let report =
        cluster.run_lines(&[module, create_step("step", "recursion", "await-cycle", &[])]).await;
    assert!(get_error(&report, 0).contains("await_depth"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn thunk_that_many_steps_await_is_executed_once_on_a_node() {
    let engine = RecordingEngine::new(Default::default());
    let mut cluster = Cluster::start_with_engines(vec![engine.clone()]).await;
    let lines = [
        cluster.upload_module("recursion").await,
        create_step("gate", "recursion", "square 7", &[]),
        json!({"name": "step", "procedure": "recursion", "args": ["await-waiters", "500"],
               "thunks": {"gate": "gate"}}),
    ];
    cluster.run_checked(&lines).await;
    let commands = engine.commands.lock().unwrap();
    assert_eq!(commands.iter().filter(|command| *command == "square 7").count(), 1);
}

#[tokio::test(start_paused = true)]
async fn fault_of_a_thunk_reaches_every_step_that_awaited_it() {
    const WAITER_COUNT: usize = 4500;
    let mut cluster = Cluster::start(3).await;
    let mut lines = vec![
        cluster.upload_module("recursion").await,
        create_step("gate", "recursion", "square 7", &[]),
    ];
    lines.extend((0..WAITER_COUNT).map(|index| {
        json!({"name": format!("waiter-{index}"), "procedure": "recursion",
               "args": ["wait", index.to_string()], "thunks": {"gate": "gate"}})
    }));
    assert!(cluster.run_lines(&lines).await.outputs.iter().all(|a| a.get_result().is_some()));

    let hashes = parse_graph(&lines).compute_hashes();
    let outcome = Outcome::Value(Object::from_blob("not 49").handle());
    let record =
        StepRecord { evidence: [Evidence { outcome, node: 0 }].into(), ..Default::default() };
    let gateway = cluster.get_gateway();
    gateway.replication().write_step_records(vec![(hashes[0], record)]).await.unwrap();
    let answers = gateway.jobs.lookup_results(TENANT, &hashes[1..]).await.unwrap();
    let is_faulted = |status: &AnswerStatus| matches!(status, AnswerStatus::DeterminismFault(_));
    assert_eq!(answers.iter().filter(|answer| is_faulted(&answer.status)).count(), WAITER_COUNT);

    lines.push(create_step("consumer", "recursion", "square 8", &["waiter-4499"]));
    assert!(cluster.run_lines(&lines).await.outputs.iter().all(|a| is_faulted(&a.status)));
}

/// The log is as a node leaves it that crashes before its second search for the thunk's parents.
#[tokio::test(start_paused = true)]
async fn fault_without_its_parents_is_completed_by_another_node() {
    let mut cluster = Cluster::start(5).await;
    let lines = [
        cluster.upload_module("recursion").await,
        create_step("gate", "recursion", "square 7", &[]),
        json!({"name": "waiter", "procedure": "recursion", "args": ["wait", "1"],
               "thunks": {"gate": "gate"}}),
    ];
    cluster.run_checked(&lines).await;
    let hashes = parse_graph(&lines).compute_hashes();
    let fault = Fault { key: hashes[0], tenants: vec![TENANT], ..Fault::default() };
    cluster.get_gateway().control().propose(Command::Fault(fault)).await.unwrap();
    cluster.crash_node(0);
    tokio::time::sleep(Duration::from_secs(60)).await;
    let answers = cluster.get_gateway().jobs.lookup_results(TENANT, &hashes[1..]).await.unwrap();
    assert!(matches!(answers[0].status, AnswerStatus::DeterminismFault(_)), "{answers:?}");
}

/// Each step awaits the two before it, so 10,946 paths of awaits lead to the first.
#[tokio::test(start_paused = true)]
async fn double_execution_does_not_check_a_thunk_once_for_each_path() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = vec![cluster.upload_module("recursion").await];
    lines.extend(
        (0..2).map(|n| create_step(&n.to_string(), "recursion", &format!("square {n}"), &[])),
    );
    lines.extend((2..22).map(|index| {
        json!({"name": index.to_string(), "procedure": "recursion", "args": ["await-read", "8"],
               "thunks": {"a": (index - 1).to_string(), "b": (index - 2).to_string()}})
    }));
    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    let attempt_count = cluster.sum_loads(|load| load.execution_count);
    assert!(attempt_count < 1000, "attempt_count = {attempt_count}");
}
