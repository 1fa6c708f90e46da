//! A share of a job's executions is repeated after it has finished.

use crate::deletion::{create_directory, delete_object, put_objects};
use crate::faulty_engine::{
    FaultyEngine, set_corruption, set_refusal, start_faulty_cluster, start_faulty_nodes,
};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::invalidation::{wait_for_faults, wait_until};
use crate::partitioned_jobs::partition_every_job;
use crate::recording_engine::RecordingEngine;
use crate::recursion::{create_fibonacci_step, upload_fibonacci};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{CodeVariant, JobId, Kind, Object};
use hashfold_node::{DeletionStatus, JobOptions, JobState};
use hashfold_transport::simulated::Conditions;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

#[tokio::test(start_paused = true)]
async fn sample_is_repeated_on_another_node_and_partly_on_the_second_backend() {
    let engines = [(); 3].map(|()| RecordingEngine::new(Default::default()));
    let node_engines = engines.iter().map(|engine| engine.clone() as _).collect();
    let mut cluster = Cluster::start_nodes(node_engines, |options| options.check_rate = 0.2).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend(
        (0..1000).map(|i| create_step(&i.to_string(), "toolbox", &format!("sum {i}"), &[])),
    );
    assert_eq!(cluster.run_lines(&lines).await.status.totals.price, 1000);
    tokio::time::sleep(Duration::from_secs(10)).await;

    let mut executors: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    for (node, engine) in engines.iter().enumerate() {
        for command in engine.commands.lock().unwrap().iter() {
            executors.entry(command.clone()).or_default().push(node);
        }
    }
    executors.retain(|_, nodes| nodes.len() > 1);
    assert!((150..300).contains(&executors.len()), "{} repeated steps", executors.len());
    assert!(executors.values().all(|nodes| nodes.first() != nodes.last()));
    let counts = engines.iter().map(|engine| engine.alternate_backend_count.load(Relaxed));
    assert!((25..100).contains(&counts.sum::<usize>()));
}

#[tokio::test(start_paused = true)]
async fn resumed_sample_ends_although_the_input_of_a_failed_job_is_deleted() {
    check_sample_with_deleted_input(5).await;
}

#[tokio::test(start_paused = true)]
async fn resumed_sample_ends_although_a_pack_lists_its_deleted_input() {
    check_sample_with_deleted_input(7).await;
}

async fn check_sample_with_deleted_input(node_count: u32) {
    let (mut cluster, engines) =
        start_faulty_nodes(node_count, |options| options.check_rate = 1.0).await;
    let mut limited = create_step("limited", "toolbox", "spin 3000000 sum", &["reader"]);
    limited["limits"] = json!({"fuel": 1000});
    // A restoration reads the job's trees after its survey.
    let directory = create_directory(&[Object::from_blob("entry")]);
    let tree_hash = put_objects(cluster.get_gateway(), &directory).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        cluster.upload_blob("input", b"41".to_vec(), 1).await,
        create_step("reader", "toolbox", "sum 1", &["input"]),
        limited,
        json!({"name": "tree", "hash": tree_hash}),
        create_step("other", "toolbox", "echo 1", &["tree"]),
    ];
    set_refusal(&engines, |request| request.application.args[0] == "spin");
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let jobs = &cluster.get_gateway().jobs;
    jobs.wait_until_accepted(TENANT, job).await.unwrap();
    while jobs.get_job_status(TENANT, job).await.unwrap().finished_step_count < 2 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    set_refusal(&engines, |request| request.code != CodeVariant::Shared);
    let status = cluster.wait_for_report(job).await.status;
    assert_eq!(status.state, JobState::Failed);
    cluster.crash_node(status.coordinator);
    let node = cluster.get_gateway().clone();
    assert_eq!(delete_object(&node, Kind::Blob.hash_bytes(b"41")).await, DeletionStatus::Deleted);
    assert_eq!(node.control().list_sampled_jobs(), [status.job]);

    set_refusal(&engines, |_| false);
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(node.control().list_sampled_jobs(), []);
}

#[tokio::test(start_paused = true)]
async fn sampled_check_waits_for_another_node_for_any_time() {
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
    let lines =
        [cluster.upload_module("toolbox").await, create_step("step", "toolbox", "sum 1", &[])];
    for node in [1, 2] {
        let command = Command::Review(ReviewCommand::AddSuspect((node + 2, 0)));
        cluster.get_gateway().control().propose(command).await.unwrap();
        cluster.crash_node(node);
    }
    set_corruption(&engines[..1], |_| true);
    let key = cluster.run_lines(&lines).await.outputs[0].computation;
    tokio::time::sleep(Duration::from_secs(1300)).await;
    cluster.start_node(1).await;
    wait_for_faults(&cluster, |faults| faults.contains(&key)).await;
}

#[tokio::test(start_paused = true)]
async fn executions_that_a_stopped_job_never_settled_are_sampled_by_the_next() {
    for ending in ["budget", "cancellation"] {
        let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
        let mut lines = vec![cluster.upload_module("toolbox").await];
        for index in 0..500 {
            let [leaf, output] = ["leaf", "output"].map(|name| format!("{name}-{index}"));
            lines.push(create_step(&leaf, "toolbox", &format!("sum {index}"), &[]));
            lines.push(create_step(&output, "toolbox", &format!("sum 0 {index}"), &[&leaf]));
        }
        let options = JobOptions { budget: (ending == "budget").then_some(200), ..<_>::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        if ending == "cancellation" {
            while cluster.sum_loads(|load| load.execution_count) < 100 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            cluster.get_gateway().jobs.cancel_job(TENANT, job).await.unwrap();
        }
        assert_ne!(cluster.wait_for_report(job).await.status.state, JobState::Succeeded);
        let control = cluster.get_gateway().control().clone();
        wait_until(|| control.list_sampled_jobs().is_empty()).await;
        cluster.run_checked(&lines).await;
        wait_until(|| control.list_sampled_jobs().is_empty()).await;
        let checked = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
        assert_eq!(BTreeSet::from_iter(checked).len(), 1000, "ending = {ending}");
    }
}

/// Reordered packets let a step's report arrive before that of its input.
#[tokio::test(start_paused = true)]
async fn steps_that_a_cancelled_job_reported_before_their_inputs_are_sampled() {
    const WIDTH: usize = 40;
    const STEP_COUNT: usize = 10 * WIDTH;
    let configure = |options: &mut _| {
        partition_every_job(options);
        options.check_rate = 1.0;
    };
    let (mut cluster, engines) = start_faulty_nodes(7, configure).await;
    let module = cluster.upload_module("toolbox").await;
    let max_delay = Duration::from_millis(20);
    cluster.network.set_conditions(Conditions { max_delay, ..Conditions::default() });
    for execution_count in (20..STEP_COUNT as u64 / 2).step_by(20) {
        let mut lines = vec![module.clone()];
        for index in 0..STEP_COUNT {
            let select_input = |edge: u8| {
                let hash = Kind::Blob.hash_bytes(format!("{index} {edge}").as_bytes());
                ((index / WIDTH - 1) * WIDTH + hash.select_range(WIDTH)).to_string()
            };
            let inputs = Vec::from_iter((0..2).filter(|_| index >= WIDTH).map(select_input));
            let (name, command) = (index.to_string(), format!("sum {execution_count} {index}"));
            let inputs = Vec::from_iter(inputs.iter().map(String::as_str));
            lines.push(create_step(&name, "toolbox", &command, &inputs));
        }
        let target_count = cluster.sum_loads(|load| load.execution_count) + execution_count;
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        while cluster.sum_loads(|load| load.execution_count) < target_count {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let node = cluster.get_gateway().clone();
        node.jobs.cancel_job(TENANT, job).await.unwrap();
        cluster.wait_for_report(job).await;
        cluster.run_checked(&lines).await;
        node.control().wait_for_read_barrier().await.unwrap();
        wait_until(|| node.control().list_sampled_jobs().is_empty()).await;
        let checked = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().split_off(0));
        assert_eq!(
            BTreeSet::from_iter(checked).len(),
            STEP_COUNT,
            "execution_count = {execution_count}"
        );
    }
}

/// Runs 100 chains of `depth` awaits, and stops a worker before any sampled check has run. With
/// `has_single_root`, the chains are thunks of one step, so that the worker executes no described step.
async fn assert_thunks_are_checked_after_crash(
    depth: usize,
    should_restart: bool,
    has_single_root: bool,
) {
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
    set_refusal(&engines, |request| request.code != CodeVariant::Shared);
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    for index in 0..100 {
        lines.push(create_step(&format!("{index}-0"), "toolbox", &format!("sum {index}"), &[]));
        lines.extend((1..=depth).map(|level| {
            json!({"name": format!("{index}-{level}"), "procedure": "recursion", "args": ["try"],
                "thunks": {"0": format!("{index}-{}", level - 1)}})
        }));
    }
    if has_single_root {
        let chains = Vec::from_iter((0..100).map(|index| format!("{index}-{depth}")));
        lines.extend([
            json!({"name": "all", "procedure": "toolbox", "args": ["checksum"], "inputs": chains}),
            json!({"name": "root", "procedure": "recursion", "args": ["try"], "thunks": {"0": "all"}}),
        ]);
    }
    let status = cluster.run_checked(&lines).await.status;
    assert_ne!(status.coordinator, 4);
    assert!(engines[4].count_completions("try") > 0);
    cluster.crash_node(4);
    if should_restart {
        cluster.start_node(4).await;
    }
    set_refusal(&engines, |_| false);
    wait_until(|| !cluster.get_gateway().control().is_job_sampled(status.job)).await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    let commands = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
    let commands = BTreeSet::from_iter(commands.filter(|command| command.starts_with("sum")));
    assert_eq!(commands.len(), 100, "sampled checks are dropped");
}

#[tokio::test(start_paused = true)]
async fn thunks_that_a_stopped_worker_awaited_are_still_sampled() {
    assert_thunks_are_checked_after_crash(1, false, false).await;
    assert_thunks_are_checked_after_crash(1, true, false).await;
}

#[tokio::test(start_paused = true)]
async fn thunks_that_another_thunk_awaited_on_a_stopped_worker_are_still_sampled() {
    assert_thunks_are_checked_after_crash(2, false, false).await;
    assert_thunks_are_checked_after_crash(4, true, false).await;
}

#[tokio::test(start_paused = true)]
async fn thunks_are_still_sampled_after_a_worker_without_a_described_step_stops() {
    assert_thunks_are_checked_after_crash(1, false, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_recursion_is_not_sampled_again_for_each_of_its_paths() {
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
    set_refusal(&engines, |request| request.code != CodeVariant::Shared);
    let lines = [upload_fibonacci(&mut cluster, false).await, create_fibonacci_step(20)];
    let status = cluster.run_checked(&lines).await.status;
    wait_until(|| cluster.nodes.values().all(|n| n.control().is_job_sampled(status.job))).await;
    cluster.crash_node(status.coordinator);
    set_refusal(&engines, |_| false);
    wait_until(|| !cluster.get_gateway().control().is_job_sampled(status.job)).await;
    let commands = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
    let commands = Vec::from_iter(commands);
    // There are 21,891 paths. Each await stops an attempt, and lost values are computed again.
    assert!(commands.len() < 500, "{} attempts for 21 thunks", commands.len());
    assert_eq!(BTreeSet::from_iter(commands).len(), 21, "sampled checks are dropped");
}

#[tokio::test(start_paused = true)]
async fn a_recursion_is_still_sampled_after_a_second_node_stops_during_its_resampling() {
    for (first_node, second_node) in [(0, 4), (4, 0), (3, 4), (1, 2)] {
        let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
        set_refusal(&engines, |request| request.code != CodeVariant::Shared);
        let lines = [upload_fibonacci(&mut cluster, false).await, create_fibonacci_step(12)];
        let job = cluster.run_checked(&lines).await.status.job;
        wait_until(|| cluster.nodes.values().all(|n| n.control().is_job_sampled(job))).await;
        cluster.crash_node(first_node);
        tokio::time::sleep(std::time::Duration::from_secs(20)).await;
        cluster.crash_node(second_node);
        cluster.start_node(second_node).await;
        set_refusal(&engines, |_| false);
        wait_until(|| cluster.nodes.values().all(|n| !n.control().is_job_sampled(job))).await;
        let commands = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
        assert_eq!(BTreeSet::from_iter(commands).len(), 13, "nodes {first_node} and {second_node}");
    }
}

/// The distinct commands with `prefix` that were checked.
fn list_checked_commands(engines: &[Arc<FaultyEngine>], prefix: &str) -> BTreeSet<String> {
    let commands = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
    commands.filter(|command| command.starts_with(prefix)).collect()
}

async fn wait_for_sample(cluster: &Cluster, job: JobId) {
    wait_until(|| cluster.nodes.values().all(|node| !node.control().is_job_sampled(job))).await;
}

#[tokio::test(start_paused = true)]
async fn thunks_are_still_sampled_after_any_number_of_restarts() {
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
    // Each resampling descends to the innermost thunk, and waits there.
    set_refusal(&engines, |request| {
        request.code != CodeVariant::Shared && request.application.args[0] == "sum"
    });
    let lines = create_await_chains(&mut cluster, 2).await;
    let status = cluster.run_checked(&lines).await.status;
    for _ in 0..5 {
        for node in (0..5).filter(|node| *node != status.coordinator) {
            tokio::time::sleep(Duration::from_secs(1)).await;
            cluster.crash_node(node);
            cluster.start_node(node).await;
            cluster.wait_until_ready().await;
        }
    }
    set_refusal(&engines, |_| false);
    wait_for_sample(&cluster, status.job).await;
    assert_eq!(list_checked_commands(&engines, "sum").len(), CHAIN_COUNT);
}

const CHAIN_COUNT: usize = 20;

fn create_literal(index: usize) -> String {
    (1_000_000 + index).to_string()
}

/// Chains of `depth` awaits. The innermost thunk of each reads a literal, which only caches hold.
async fn create_await_chains(cluster: &mut Cluster, depth: usize) -> Vec<Value> {
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    for index in 0..CHAIN_COUNT {
        let input = format!("input-{index}");
        lines.push(json!({"name": input, "text": create_literal(index)}));
        lines.push(create_step(
            &format!("{index}-0"),
            "toolbox",
            &format!("sum {index}"),
            &[&input],
        ));
        lines.extend((1..=depth).map(|level| {
            json!({"name": format!("{index}-{level}"), "procedure": "recursion", "args": ["try"],
                "thunks": {"0": format!("{index}-{}", level - 1)}})
        }));
    }
    lines
}

#[tokio::test(start_paused = true)]
async fn thunks_are_still_sampled_after_their_inputs_are_evicted() {
    for depth in [1, 3] {
        let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
        set_refusal(&engines, |request| request.code != CodeVariant::Shared);
        let lines = create_await_chains(&mut cluster, depth).await;
        let job = cluster.run_checked(&lines).await.status.job;
        let hash_literal = |index| Kind::Blob.hash_bytes(create_literal(index).as_bytes());
        let hashes = Vec::from_iter((0..CHAIN_COUNT).map(hash_literal));
        for _ in 0..10 {
            cluster.nodes.values().for_each(|node| node.store().remove_objects(&hashes).unwrap());
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        set_refusal(&engines, |_| false);
        wait_for_sample(&cluster, job).await;
        assert_eq!(list_checked_commands(&engines, "sum").len(), CHAIN_COUNT, "depth = {depth}");
    }
}

#[tokio::test(start_paused = true)]
async fn tail_call_with_a_large_remote_input_is_sampled() {
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 1.0).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        cluster.upload_module("branch").await,
        cluster.upload_blob("input", vec![1; 2 << 20], 4).await,
        json!({"name": "yes", "text": "1"}),
        create_step("callee", "toolbox", "checksum", &["input"]),
        json!({"name": "caller", "procedure": "branch", "args": ["call"],
            "inputs": {"condition": "yes"}, "thunks": {"then": "callee"}}),
    ];
    let input = Kind::Blob.hash_bytes(&vec![1; 2 << 20]);
    assert!(cluster.nodes[&4].store().find_handle(&input).is_some());
    // Node 4 executes the step, and only the nodes without its input can check it.
    for (node, engine) in cluster.nodes.values().zip(engines[..4].chunks(1)) {
        match node.store().find_handle(&input) {
            Some(_) => set_refusal(engine, |_| true),
            None => set_refusal(engine, |request| request.code == CodeVariant::Shared),
        }
    }
    let job = cluster.run_checked(&lines).await.status.job;
    wait_for_sample(&cluster, job).await;
    assert_eq!(list_checked_commands(&engines, "checksum").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn sampled_check_waits_for_a_large_node_for_any_time() {
    let (mut cluster, engines) = start_faulty_cluster(|options| {
        options.check_rate = 1.0;
        if !["node-3:1", "node-4:1"].contains(&&*options.control.descriptor.address) {
            options.step_memory_bytes = 32 << 20;
        }
    })
    .await;
    let step = create_step("large", "toolbox", "allocate 100000000 echo 1", &[]);
    let lines = [cluster.upload_module("toolbox").await, step];
    cluster.crash_node(3);
    set_corruption(&engines[4..], |_| true);
    let key = cluster.run_lines(&lines).await.outputs[0].computation;
    tokio::time::sleep(Duration::from_secs(1000)).await;
    cluster.start_node(3).await;
    wait_for_faults(&cluster, |faults| faults.contains(&key)).await;
}
