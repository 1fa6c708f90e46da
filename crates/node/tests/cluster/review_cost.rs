//! A review executes little more than the suspect's steps, and yields to jobs and lookups.

use crate::faulty_engine::{
    COMPILER, FaultyEngine, set_corruption, set_refusal, start_faulty_cluster, start_faulty_nodes,
};
use crate::harness::{TENANT, create_step, parse_graph};
use crate::invalidation::{
    add_suspect, disable_checks, is_faulted, look_up_again, wait_for_faults,
};
use hashfold_control::{Command, Fault, ReviewCommand};
use serde_json::Value;
use std::{sync::Arc, time::Duration};

/// A chain of small values, many large values that each need its last one, and their reduction.
fn create_night(module: &Value, night: usize) -> Vec<Value> {
    const CHAIN_LENGTH: usize = 100;
    let mut lines = vec![module.clone()];
    for index in 0..CHAIN_LENGTH {
        let (command, input) = (format!("generate 2000 {night}{index:03}"), index.to_string());
        let inputs = Vec::from_iter((index > 0).then_some(&*input));
        lines.push(create_step(
            &(index + 1).to_string(),
            "toolbox",
            &format!("spin 1000000 {command}"),
            &inputs,
        ));
    }
    for index in 0..100 {
        let (name, command) = (format!("map-{index}"), format!("generate 50000 {night}{index:03}"));
        lines.push(create_step(&name, "toolbox", &command, &[&CHAIN_LENGTH.to_string()]));
    }
    let names = Vec::from_iter((0..100).map(|index| format!("map-{index}")));
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    lines.push(create_step("output", "toolbox", "checksum", &inputs));
    lines
}

fn count_executions(engines: &[Arc<FaultyEngine>]) -> usize {
    engines
        .iter()
        .map(|engine| engine.count_completions("spin") + engine.count_completions("generate"))
        .sum()
}

/// See `journal/open-bugs/review-repeats-evicted-chain.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "review_count = ")]
async fn a_review_does_not_repeat_the_evicted_ancestors_of_a_small_value() {
    let (mut cluster, engines) = start_faulty_nodes(10, |options| {
        disable_checks(options);
        (options.memory_cache_bytes, options.disk_cache_bytes) = (1 << 20, 4 << 20);
    })
    .await;
    let (module, mut answers) = (cluster.upload_module("toolbox").await, Vec::new());
    for night in 1..=3 {
        answers.extend(cluster.run_lines(&create_night(&module, night)).await.outputs);
    }
    // Three times the capacity of the disk caches.
    for index in 0..120u8 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let blob = hashfold_model::Object::from_blob(vec![index; 100_000]);
        cluster.nodes.values().for_each(|node| node.store().insert_cached(blob.clone()));
    }
    // All steps rely on `COMPILER`, and a doubted reduction needs all its inputs again.
    let nodes = (4..10).filter(|node| engines[*node].count_completions("checksum") == 0);
    let counts = nodes.map(|node| (count_executions(&engines[node..=node]), node));
    let (suspect_count, suspect) = counts.filter(|(count, _)| *count > 0).min().unwrap();
    let history_count = count_executions(&engines);
    add_suspect(&cluster, suspect as u32).await;
    wait_for_faults(&cluster, |faults| faults.count() > 0 && !faults.needs_review()).await;

    let review_count = count_executions(&engines) - history_count;
    assert!(
        (suspect_count..=3 * suspect_count).contains(&review_count),
        "review_count = {review_count}, suspect_count = {suspect_count}"
    );
    assert_eq!(look_up_again(&cluster, TENANT, &answers).await, answers);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_waits_only_for_the_review_of_its_own_result() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.push(create_step("requested", "toolbox", "sum 1", &[]));
    lines.push(create_step("other", "toolbox", "echo 2", &[]));
    let answers = cluster.run_lines(&lines).await.outputs;
    set_refusal(&engines, |request| &*request.application.args[0] == "echo");
    add_suspect(&cluster, COMPILER).await;

    let lookups = look_up_again(&cluster, TENANT, &answers[..1]).await;
    assert_eq!(lookups, answers[..1]);
    assert!(engines.iter().map(|engine| engine.count_completions("sum")).sum::<usize>() > 1);
    let control = cluster.get_gateway().control();
    let confirmations = control.read_confirmations(TENANT, &[answers[1].computation]);
    assert_eq!(confirmations.unwrap()[0].suspect_count, 0, "the other result is confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_job_takes_the_slots_of_a_background_review() {
    const STEP_COUNT: usize = 300;
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let module = cluster.upload_module("toolbox").await;
    let create_lines = |night: usize| {
        let create_line = |index: usize| {
            create_step(
                &index.to_string(),
                "toolbox",
                &format!("spin 5000000 sum {night} {index}"),
                &[],
            )
        };
        Vec::from_iter([module.clone()].into_iter().chain((0..STEP_COUNT).map(create_line)))
    };
    cluster.run_lines(&create_lines(1)).await;
    let history_count = count_executions(&engines);
    add_suspect(&cluster, COMPILER).await;
    while count_executions(&engines) == history_count {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    cluster.run_lines(&create_lines(2)).await;

    let review_count = count_executions(&engines) - history_count - STEP_COUNT;
    assert!(review_count < STEP_COUNT / 2, "review_count = {review_count}");
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
}

/// See "Large faults" in `journal/review-cost.md`.
#[tokio::test(start_paused = true)]
async fn a_review_executes_nothing_for_the_unlisted_dependants_of_a_faulted_resolved_key() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    let create_consumer =
        |name: &str, input: &str| create_step(name, "toolbox", "generate 1000 1", &[input]);
    let value = cluster.upload_blob("value", b"7".to_vec(), 0).await;
    let resolved_graph = parse_graph(&[lines[0].clone(), value, create_consumer("key", "value")]);
    let key = resolved_graph.compute_hashes()[0];
    for index in 1..=50 {
        let source = format!("source-{index}");
        lines.push(create_step(&source, "toolbox", &format!("spin {index} sum 7"), &[]));
        lines.push(create_consumer(&index.to_string(), &source));
    }
    let answers = cluster.run_lines(&lines).await.outputs;
    let history_count = count_executions(&engines);
    let commands = vec![
        Command::Review(ReviewCommand::DoubtDependants(vec![key])),
        Command::Fault(Fault { key, tenants: vec![TENANT], ..Fault::default() }),
        Command::Review(ReviewCommand::AddSuspect((COMPILER, 0))),
    ];
    cluster.get_gateway().control().propose(Command::Batch(commands)).await.unwrap();
    wait_for_faults(&cluster, |faults| faults.count() > 0 && !faults.needs_review()).await;

    assert!(look_up_again(&cluster, TENANT, &answers).await.iter().all(is_faulted));
    assert_eq!(count_executions(&engines), history_count);
}

/// The durations are in virtual time, so they show queueing and timeouts, but not CPU time.
#[tokio::test(start_paused = true)]
async fn a_fault_with_thousands_of_parents_delays_no_other_job() {
    const SIDE_COUNT: usize = 60;
    const MAX_JOB_DURATION: Duration = Duration::from_secs(5);
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let module = cluster.upload_module("toolbox").await;
    let sources = Vec::from_iter((0..SIDE_COUNT).map(|index| format!("source-{index}")));
    let mut lines = vec![module.clone()];
    for (index, row) in sources.iter().enumerate() {
        lines.push(create_step(row, "toolbox", &format!("spin {index} sum 7"), &[]));
        for column in &sources {
            let name = format!("{row}-{column}");
            lines.push(create_step(&name, "toolbox", "generate 1000 1", &[row, column]));
        }
    }
    set_corruption(&engines, |request| &*request.application.args[0] == "generate");
    let answers = cluster.run_lines(&lines).await.outputs;
    set_corruption(&engines, |_| false);
    let history_count = count_executions(&engines);
    let (jobs, key) = (cluster.get_gateway().jobs.clone(), answers[0].computation);
    let verifying = tokio::spawn(async move { jobs.verify_step(TENANT, key, false).await });

    let faults = cluster.get_gateway().control().subscribe_faults();
    for job_index in 0.. {
        let create_line = |index: usize| {
            create_step(&index.to_string(), "toolbox", &format!("sum {job_index} {index}"), &[])
        };
        let lines = Vec::from_iter([module.clone()].into_iter().chain((0..60).map(create_line)));
        let start_time = tokio::time::Instant::now();
        cluster.run_checked(&lines).await;
        let duration = start_time.elapsed();
        assert!(duration < MAX_JOB_DURATION, "job {job_index} took {duration:?}");
        let faults = faults.borrow();
        if verifying.is_finished() && !faults.needs_review() && !faults.suspects().is_empty() {
            break;
        }
        assert!(job_index < 1000, "the review has not ended");
    }
    assert!(is_faulted(&verifying.await.unwrap().unwrap()));
    assert!(look_up_again(&cluster, TENANT, &answers).await.iter().all(is_faulted));
    let review_count = count_executions(&engines) - history_count;
    assert!(review_count < 2 * SIDE_COUNT, "review_count = {review_count}");
}
