//! A succeeded job's price depends on its graph alone, and a budget withholds what it does not pay for.

use crate::deletion::is_readable;
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::Command;
use hashfold_model::Kind;
use hashfold_node::{JobOptions, JobState};
use hashfold_replication::LocateError;
use serde_json::{Value, json};
use std::{collections::BTreeSet, ops::Range, time::Duration};
use tokio::time::sleep;

/// The output awaits a thunk with the inputs `failing` and `sibling`, and handles its failure. Each
/// is the last step of a chain of the given length, so the shorter chain ends first.
async fn create_awaiting_graph(
    cluster: &mut Cluster,
    (failing_length, sibling_length): (usize, usize),
    sibling_fuel: u64,
) -> Vec<Value> {
    let mut lines =
        vec![cluster.upload_module("toolbox").await, cluster.upload_module("recursion").await];
    for (name, length, command) in
        [("failing", failing_length, "exit 1"), ("sibling", sibling_length, "spin 3000000 echo")]
    {
        let mut input = format!("{name}-0");
        lines.push(json!({"name": input, "text": "1"}));
        for index in 1..length {
            let (step, command) = (format!("{name}-{index}"), format!("await-nested {index}"));
            lines.push(create_step(&step, "recursion", &command, &[&input]));
            input = step;
        }
        lines.push(create_step(name, "toolbox", command, &[&input]));
    }
    lines.last_mut().unwrap()["limits"] = json!({"fuel": sibling_fuel});
    lines.push(create_step("consumer", "toolbox", "length", &["sibling", "failing"]));
    lines.push(json!({"name": "output", "procedure": "recursion", "args": ["try"],
        "thunks": ["consumer"], "limits": {"fuel": sibling_fuel}}));
    lines
}

#[tokio::test(start_paused = true)]
async fn awaited_thunk_with_a_failed_input_is_charged_for_its_other_inputs() {
    for node_count in [1, 5] {
        let mut cluster = Cluster::start(node_count).await;
        let lines = create_awaiting_graph(&mut cluster, (1, 6), 1 << 40).await;
        let status = cluster.run_checked(&lines).await.status;
        assert_eq!(status.state, JobState::Succeeded);
        assert_eq!(status.totals.price, cluster.compute_price(&lines));
    }
}

#[tokio::test(start_paused = true)]
async fn failed_input_of_an_awaited_thunk_overrides_an_aborted_one_in_either_order() {
    for lengths in [(1, 6), (6, 1)] {
        let mut cluster = Cluster::start(5).await;
        let lines = create_awaiting_graph(&mut cluster, lengths, 1_000_000).await;
        assert_eq!(cluster.run_checked(&lines).await.status.state, JobState::Succeeded);
    }
}

/// Awaits a thunk with `endless_count` endless inputs, after one that runs `other_command`. Returns the
/// job's state and the number of executions.
async fn await_endless_inputs(endless_count: usize, other_command: &str) -> (JobState, u64) {
    let mut cluster = Cluster::start(1).await;
    let names = Vec::from_iter((0..=endless_count).map(|index| format!("input-{index}")));
    let mut lines = vec![create_step(&names[0], "toolbox", other_command, &[])];
    let create_endless_step =
        |name: &String| create_step(name, "toolbox", &format!("spin forever {name}"), &[]);
    lines.extend(names[1..].iter().map(create_endless_step));
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    lines.push(create_step("consumer", "toolbox", "length", &inputs));
    lines.push(json!({"name": "output", "procedure": "recursion", "args": ["try"],
            "thunks": ["consumer"]}));
    lines.iter_mut().for_each(|line| line["limits"] = json!({"fuel": 1_000_000}));
    for name in ["toolbox", "recursion"] {
        lines.push(cluster.upload_module(name).await);
    }
    let state = cluster.run_lines(&lines).await.status.state;
    (state, cluster.sum_loads(|load| load.execution_count))
}

#[tokio::test(start_paused = true)]
async fn third_aborted_input_ends_an_await_whether_or_not_another_input_fails() {
    for (endless_count, other_command, expected_state) in [
        (2, "exit 1", JobState::Succeeded),
        (3, "exit 1", JobState::Failed),
        (1000, "echo", JobState::Failed),
    ] {
        let (state, execution_count) = await_endless_inputs(endless_count, other_command).await;
        assert_eq!(state, expected_state, "{endless_count}");
        assert!(execution_count < 100, "execution_count = {execution_count}");
    }
}

/// The expected failure for `journal/open-bugs/third-aborted-input-hides-a-failure.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the await is aborted")]
async fn failed_input_of_an_awaited_thunk_overrides_three_aborted_ones() {
    let (state, _) = await_endless_inputs(3, "exit 1").await;
    assert_eq!(state, JobState::Succeeded, "the await is aborted");
}

#[tokio::test(start_paused = true)]
async fn outputs_are_granted_and_returned_exactly_if_the_budget_pays_for_them() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    let texts = Vec::from_iter((0..20).map(|index| format!("answer-{index}")));
    lines.extend(
        texts.iter().map(|text| create_step(text, "toolbox", &format!("echo {text}"), &[])),
    );
    let options = JobOptions { budget: Some(7), ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let report = cluster.wait_for_report(job).await;
    let returned_count = report.outputs.iter().filter_map(|answer| answer.get_result()).count();
    assert_eq!((report.status.totals.price, returned_count), (7, 7));
    for answer in &report.outputs {
        let hash = Kind::Blob.hash_bytes(answer.name.as_ref().unwrap().as_bytes());
        let results =
            cluster.get_gateway().replication().locate_objects(Some(TENANT), &[hash]).await;
        let expected = answer.get_result().ok_or(LocateError::NotFound);
        assert_eq!(results[0].clone().map(|location| location.handle), expected, "{answer:?}");
    }
}

/// Crashes the coordinator once `granted_count` of 40 outputs are readable, under a budget for half of
/// the steps. Returns how many outputs were readable then that the job does not return.
async fn check_unpaid_outputs(has_inputs: bool, is_cancelled: bool, granted_count: usize) -> usize {
    let mut cluster = Cluster::start(5).await;
    let (mut lines, mut hashes) = (vec![cluster.upload_module("toolbox").await], Vec::new());
    for index in 0..40 {
        let (name, input) = (format!("output-{index}"), format!("input-{index}"));
        let command = format!("spin {} echo {name}", 100_000 * (1 + index % 7));
        hashes.push(Kind::Blob.hash_bytes(name.as_bytes()));
        // Only the coordinator records such a step under its computation hash.
        if has_inputs {
            lines.push(create_step(&input, "toolbox", &command, &[]));
            lines.push(create_step(&name, "toolbox", "concatenate", &[&input]));
        } else {
            lines.push(create_step(&name, "toolbox", &command, &[]));
        }
    }
    let list_readable = async |cluster: &Cluster| {
        let results =
            cluster.get_gateway().replication().locate_objects(Some(TENANT), &hashes).await;
        let readable = hashes.iter().zip(results).filter(|(_, result)| result.is_ok());
        BTreeSet::from_iter(readable.map(|(hash, _)| *hash))
    };
    let options = JobOptions { budget: Some(cluster.compute_price(&lines) / 2), ..<_>::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let mut granted_hashes = BTreeSet::new();
    while granted_hashes.len() < granted_count {
        let Some(entry) = cluster.get_gateway().control().find_unfinished_job(job) else {
            return 0;
        };
        granted_hashes = list_readable(&cluster).await;
        if granted_hashes.len() >= granted_count {
            cluster.crash_node(entry.coordinator);
        }
    }
    if is_cancelled {
        cluster.get_gateway().control().propose(Command::Cancel { job }).await.ok();
    }
    let report = cluster.wait_for_report(job).await;
    let results = report.outputs.iter().filter_map(|answer| answer.get_result());
    let returned_hashes = BTreeSet::from_iter(results.map(|result| result.hash));
    let case = format!("{has_inputs}, {is_cancelled}, granted_count = {granted_count}");
    assert_eq!(list_readable(&cluster).await, returned_hashes, "{case}");
    granted_hashes.difference(&returned_hashes).count()
}

#[tokio::test(start_paused = true)]
async fn outputs_that_a_crashed_coordinator_granted_are_readable_only_if_the_job_returns_them() {
    for (has_inputs, is_cancelled) in [(false, false), (true, false), (true, true)] {
        let mut removed_count = 0;
        for granted_count in [1, 4, 8, 12, 16] {
            removed_count += check_unpaid_outputs(has_inputs, is_cancelled, granted_count).await;
        }
        assert!(removed_count > 0, "no case has an unpaid output: {has_inputs}, {is_cancelled}");
    }
}

#[tokio::test(start_paused = true)]
async fn removal_of_unpaid_outputs_spares_uploads_and_the_results_of_other_jobs() {
    for delay_ms in [0, 2, 5, 10, 20, 50] {
        let mut cluster = Cluster::start(5).await;
        let toolbox = cluster.upload_module("toolbox").await;
        let get_name = |index: usize| format!("output-{index}");
        let create_lines = |indexes: Range<usize>, spin_count: u32| {
            let steps = indexes.map(get_name).map(|name| {
                create_step(&name, "toolbox", &format!("spin {spin_count} echo {name}"), &[])
            });
            Vec::from_iter([toolbox.clone()].into_iter().chain(steps))
        };
        for name in (0..10).map(get_name) {
            cluster.upload_scattered_blob(&name, name.clone().into()).await;
        }
        cluster.run_lines(&create_lines(10..20, 1)).await;
        let lines = create_lines(0..40, 300_000);
        let budget = Some(cluster.compute_price(&lines) / 8);
        let options = JobOptions { budget, ..<_>::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let entry = cluster.get_gateway().control().find_unfinished_job(job).unwrap();
        cluster.crash_node(entry.coordinator);
        // The concurrent job starts around the removal.
        while cluster.get_gateway().control().subscribe_view().borrow().is_up(entry.coordinator) {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.run_lines(&create_lines(20..30, 2)).await;
        let report = cluster.wait_for_report(job).await;
        let node = cluster.get_gateway();
        assert!(node.control().get_retention_status(TENANT).has_removals, "delay_ms = {delay_ms}");
        let results = report.outputs.iter().filter_map(|answer| Some(answer.get_result()?.hash));
        let hashes = (0..30).map(|index| Kind::Blob.hash_bytes(get_name(index).as_bytes()));
        for hash in hashes.chain(results) {
            assert!(is_readable(node, hash).await, "delay_ms = {delay_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn log_of_an_aborted_step_is_withheld_with_its_input() {
    let mut cluster = Cluster::start(1).await;
    let mut reader = create_step("reader", "toolbox", "spin forever", &["unpaid"]);
    reader["limits"] = json!({"fuel": 1000});
    let unpaid = create_step("unpaid", "toolbox", "generate 4000000 1", &[]);
    let lines = [cluster.upload_module("toolbox").await, unpaid, reader];
    let budget = cluster.compute_price(&lines[..2]) - 1;
    let options = JobOptions { budget: Some(budget), ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let report = cluster.wait_for_report(job).await;
    let message = crate::harness::get_error(&report, 0);
    assert!(message.contains("budget") && !message.contains("fuel"), "{message}");
}
