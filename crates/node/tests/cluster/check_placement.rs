//! A check never runs on the node that executed any part of its step, or with that node's code.

use crate::faulty_engine::{set_corruption, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use crate::invalidation::{disable_checks, look_up_again, wait_for_faults, wait_until};
use crate::recording_engine::RecordingEngine;
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{CodeVariant, NodeIndex, Object};
use hashfold_node::{AnswerStatus, JobOptions};
use hashfold_sandbox::NanCanonicalization;
use serde_json::json;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{collections::BTreeMap, time::Duration};

const REFUSAL: &str = "only the step's own executor is available";

async fn start_cluster(node_count: usize) -> (Cluster, Vec<Arc<RecordingEngine>>) {
    let create_engine = |_| RecordingEngine::new(NanCanonicalization::Deferred);
    let engines: Vec<_> = (0..node_count).map(create_engine).collect();
    let node_engines = engines.iter().map(|engine| engine.clone() as _).collect();
    (Cluster::start_nodes(node_engines, |options| options.check_rate = 0.0).await, engines)
}

/// The node of each execution of each command since the last call.
fn take_executors(engines: &[Arc<RecordingEngine>]) -> BTreeMap<String, Vec<usize>> {
    let mut executors: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    for (node, engine) in engines.iter().enumerate() {
        for command in engine.commands.lock().unwrap().drain(..) {
            executors.entry(command).or_default().push(node);
        }
    }
    executors
}

async fn add_suspect(cluster: &Cluster, node: NodeIndex) {
    let command = Command::Review(ReviewCommand::AddSuspect((node, 0)));
    cluster.get_gateway().control().propose(command).await.unwrap();
}

fn execute_twice() -> JobOptions {
    JobOptions { execute_twice: true, ..JobOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn check_waits_for_another_worker_than_the_executor() {
    let (mut cluster, engines) = start_cluster(5).await;
    let toolbox = cluster.upload_module("toolbox").await;
    for node in [1, 2] {
        add_suspect(&cluster, node + 2).await;
        cluster.crash_node(node);
    }
    let lines = [toolbox.clone(), create_step("once", "toolbox", "sum 1", &[])];
    let key = cluster.run_checked(&lines).await.outputs[0].computation;
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap();
    assert!(matches!(&answer.status, AnswerStatus::Failed(e) if e.contains(REFUSAL)), "{answer:?}");

    let lines = [toolbox, create_step("twice", "toolbox", "sum 2", &[])];
    let job = cluster.submit_graph(&parse_graph(&lines), execute_twice()).await;
    tokio::time::sleep(Duration::from_secs(120)).await;
    let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
    assert!(status.waiting_for.is_some_and(|reason| reason.starts_with("another node")));
    cluster.start_node(1).await;
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    assert_eq!(take_executors(&engines)["sum 2"], [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn check_that_no_other_member_can_execute_fails_the_outputs_that_need_it() {
    let (mut cluster, _) = start_cluster(3).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let source = create_step("source", "toolbox", "sum 1", &[]);
    add_suspect(&cluster, 2).await;
    cluster.get_gateway().control().propose(Command::Drain { node: 1 }).await.unwrap();
    let lines = [toolbox, source, create_step("output", "toolbox", "increment", &["source"])];
    let job = cluster.submit_graph(&parse_graph(&lines), execute_twice()).await;
    assert!(get_error(&cluster.wait_for_report(job).await, 0).contains(REFUSAL));
}

#[tokio::test(start_paused = true)]
async fn each_reduction_of_a_chain_of_tail_calls_is_checked_on_another_node() {
    for (node_count, first_nodes) in
        [(2, [0, 1, 0]), (2, [0, 0, 1]), (5, [0, 1, 2]), (5, [2, 1, 0])]
    {
        let (mut cluster, engines) = start_cluster(node_count).await;
        let mut lines = vec![
            cluster.upload_module("toolbox").await,
            cluster.upload_module("branch").await,
            create_step("yes", "toolbox", "sum 1", &[]),
        ];
        let create_caller = |name: &str, callee: &str| {
            json!({"name": name, "procedure": "branch", "args": [name],
                "inputs": {"condition": "yes"}, "thunks": {"then": callee}})
        };
        let steps = [
            create_step("work", "toolbox", "increment", &["yes"]),
            create_caller("inner", "work"),
            create_caller("outer", "inner"),
        ];
        // Each step ends with a memo hit of the previous one.
        let mut keys = Vec::new();
        for (step, node) in steps.into_iter().zip(first_nodes) {
            lines.push(step);
            (0..).zip(&engines).for_each(|(index, e)| e.is_refusing.store(index != node, Relaxed));
            keys.push(cluster.run_checked(&lines).await.outputs[0].computation);
            engines.iter().for_each(|engine| engine.is_refusing.store(false, Relaxed));
        }
        let executors = take_executors(&engines);
        let answer = cluster.get_gateway().jobs.verify_step(TENANT, keys[2], false).await.unwrap();
        assert!(answer.get_result().is_some(), "{answer:?}");
        let checkers = take_executors(&engines);
        for (command, node) in ["increment", "inner", "outer"].into_iter().zip(first_nodes) {
            assert_eq!(executors[command], [node as usize], "{executors:?}");
            assert!(!checkers[command].contains(&(node as usize)), "{executors:?} {checkers:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recomputation_with_shared_code_does_not_count_as_a_check() {
    let (mut cluster, engines) = start_faulty_cluster(|options| {
        (options.check_rate, options.disk_cache_bytes) = (0.0, 0);
    })
    .await;
    set_corruption(&engines, |r| r.code == CodeVariant::Shared && r.application.args[0] == "sum");
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("source", "toolbox", "sum 1", &[]),
        create_step("output", "toolbox", "increment", &["source"]),
    ];
    let key = cluster.run_lines(&lines).await.outputs[0].computation;
    for node in 0..5 {
        cluster.crash_node(node);
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, key, true).await.unwrap();
    assert!(matches!(answer.status, AnswerStatus::DeterminismFault(_)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn step_whose_record_is_unreachable_is_still_executed_on_two_nodes() {
    let (mut cluster, engines) = start_cluster(7).await;
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("branch").await,
        json!({"name": "yes", "text": "1"}),
    ];
    let allow_nodes = |nodes: &[usize]| {
        for (node, engine) in engines.iter().enumerate() {
            engine.is_refusing.store(!nodes.contains(&node), Relaxed);
        }
    };
    let name_callee = |index: usize| format!("callee-{index}");
    lines
        .extend((0..50).map(|i| create_step(&name_callee(i), "toolbox", &format!("sum {i}"), &[])));
    allow_nodes(&[1]);
    cluster.run_checked(&lines).await;
    lines.extend((0..50).map(|index| {
        json!({"name": index.to_string(), "procedure": "branch", "args": [index.to_string()],
            "inputs": {"condition": "yes"}, "thunks": {"then": name_callee(index)}})
    }));
    allow_nodes(&[0]);
    let answers = cluster.run_checked(&lines).await.outputs;
    (4..7).for_each(|node| cluster.crash_node(node));
    tokio::time::sleep(Duration::from_secs(10)).await;
    allow_nodes(&[0, 1]);
    let (jobs, mut verified_indexes) = (&cluster.get_gateway().jobs, Vec::new());
    for (index, answer) in answers.iter().enumerate() {
        let result = jobs.verify_step(TENANT, answer.computation, false).await;
        verified_indexes.extend(result.is_ok_and(|a| a.get_result().is_some()).then_some(index));
    }
    assert!(verified_indexes.len() > 25, "{verified_indexes:?}");
    let executors = take_executors(&engines);
    for command in verified_indexes.iter().flat_map(|i| [i.to_string(), format!("sum {i}")]) {
        let nodes = &executors[&command];
        assert!(nodes.contains(&0) && nodes.contains(&1), "{command}: {nodes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn recomputation_does_not_start_the_other_arguments_of_a_failed_thunk() {
    let engines = [(); 3].map(|()| RecordingEngine::new(NanCanonicalization::Deferred));
    let node_engines = engines.iter().map(|engine| engine.clone() as _).collect();
    let mut cluster = Cluster::start_nodes(node_engines, |options| {
        (options.check_rate, options.disk_cache_bytes) = (0.0, 0);
    })
    .await;
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("recursion").await,
        create_step("failing", "toolbox", "exit 3", &[]),
    ];
    cluster.run_checked(&lines).await;
    let create_waiter = |name: &str, thunk: &str| json!({"name": name, "procedure": "recursion", "args": ["try"], "thunks": {"0": thunk}});
    lines.extend([
        create_step("unneeded", "toolbox", "sum 7", &[]),
        create_step("consumer", "toolbox", "sum", &["unneeded", "failing"]),
        create_waiter("handler", "consumer"),
        create_step("large", "toolbox", "generate 2000000 1", &["handler"]),
        create_waiter("outer", "large"),
        json!({"name": "head", "select": "outer", "offset": 0, "length": 1}),
    ]);
    cluster.run_checked(&lines).await;
    for node in 0..3 {
        cluster.crash_node(node);
    }
    for node in 0..3 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    take_executors(&engines);
    lines.pop();
    cluster.run_checked(&lines).await;
    let executors = take_executors(&engines);
    assert!(executors.contains_key("generate 2000000 1"), "{executors:?}");
    assert!(!executors.contains_key("sum 7"), "{executors:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn endless_arguments_of_a_failed_thunk_are_stopped() {
    let engine = RecordingEngine::new(NanCanonicalization::Deferred);
    let mut cluster = Cluster::start_nodes(vec![engine.clone()], disable_checks).await;
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    lines.extend([
        create_step("source", "toolbox", "echo source", &[]),
        create_step("first", "toolbox", "spin forever 1", &["source"]),
        create_step("failing", "toolbox", "spin 30000000 exit 3", &[]),
        create_step("second", "toolbox", "spin forever 2", &["source"]),
        create_step("consumer", "toolbox", "sum", &["first", "failing", "second"]),
        json!({"name": "waiter", "procedure": "recursion", "args": ["try"],
            "thunks": {"0": "consumer"}}),
    ]);
    for line in lines.iter_mut().filter(|line| line["procedure"].is_string()) {
        line["limits"] = json!({"fuel": 10_000_000});
    }
    // A review repeats a recorded failure first. So `failing` exceeds its fuel too, and the waiter's
    // result is published as if the failure's record had been lost.
    let mut answers = cluster.run_lines(&lines).await.outputs;
    let result = Object::from_blob("failed").handle();
    answers[0].status = hashfold_node::AnswerStatus::Ok(result);
    let entries = vec![(answers[0].computation, hashfold_model::Outcome::Value(result))];
    let command = Command::Publish { tenant: TENANT, last_fault_count: 0, entries };
    cluster.get_gateway().control().propose(command).await.unwrap();

    // The review executes every step again, without a fuel limit. One endless step takes the slot
    // of `source`, and the other takes that of `failing`, which the waiter needs.
    engine.commands.lock().unwrap().clear();
    *engine.prerequisites.lock().unwrap() =
        vec![("echo source", "spin 30000000"), ("spin 30000000 exit 3", "spin forever")];
    let command = Command::Review(ReviewCommand::DoubtResults { node: 0, suspect_count: 0 });
    cluster.get_gateway().control().propose(command).await.unwrap();
    wait_for_faults(&cluster, |faults| faults.count() > 0 && !faults.needs_review()).await;
    assert_eq!(look_up_again(&cluster, TENANT, &answers).await, answers);
    assert!(engine.commands.lock().unwrap().iter().any(|c| c.starts_with("spin forever")));
    wait_until(|| cluster.sum_loads(|load| load.busy_slot_count.into()) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn review_does_not_start_the_other_arguments_of_a_failed_thunk() {
    let engine = RecordingEngine::new(NanCanonicalization::Deferred);
    let mut cluster = Cluster::start_nodes(vec![engine.clone()], disable_checks).await;
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    lines.extend([
        create_step("first", "toolbox", "spin 30000000 sum 1", &[]),
        create_step("second", "toolbox", "spin 30000000 sum 2", &[]),
        create_step("source", "toolbox", "echo source", &[]),
        create_step("failing", "toolbox", "exit 3", &["source"]),
        create_step("consumer", "toolbox", "sum", &["first", "second", "failing"]),
        json!({"name": "waiter", "procedure": "recursion", "args": ["try"],
            "thunks": {"0": "consumer"}}),
    ]);
    for line in lines.iter_mut().filter(|line| line["procedure"].is_string()) {
        line["limits"] = json!({"fuel": 10_000_000});
    }
    let answers = cluster.run_lines(&lines).await.outputs;
    assert_eq!(answers[0].get_result(), Some(Object::from_blob("failed").handle()), "{answers:?}");

    engine.commands.lock().unwrap().clear();
    let command = Command::Review(ReviewCommand::DoubtResults { node: 0, suspect_count: 0 });
    cluster.get_gateway().control().propose(command).await.unwrap();
    wait_for_faults(&cluster, |faults| faults.count() > 0 && !faults.needs_review()).await;
    assert_eq!(look_up_again(&cluster, TENANT, &answers).await, answers);
    let commands = engine.commands.lock().unwrap();
    assert!(commands.contains(&"exit 3".into()), "{commands:?}");
    assert!(
        !commands.iter().any(|command| command.starts_with("spin")),
        "an unneeded argument has started"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_says_that_only_the_executor_has_the_memory() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        options.check_rate = 0.0;
        if options.control.descriptor.address != "node-2:1" {
            options.step_memory_bytes = 32 << 20;
        }
    })
    .await;
    let step = create_step("large", "toolbox", "allocate 100000000 echo 41", &[]);
    let lines = [cluster.upload_module("toolbox").await, step];
    let key = cluster.run_checked(&lines).await.outputs[0].computation;
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap();
    let expected = "only node 2, which executed the step, has the memory";
    assert!(format!("{:?}", answer.status).contains(expected), "{answer:?}");
}
