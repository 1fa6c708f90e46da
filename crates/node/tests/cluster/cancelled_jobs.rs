//! A cancelled job pays for the outputs that its tenant can read, and its steps can be evaluated.

use crate::deletion::is_readable;
use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{TENANT, create_step, parse_graph};
use crate::partitioned_jobs::partition_every_job;
use hashfold_model::Kind;
use hashfold_node::{AnswerStatus, JobOptions, JobState, NodeOptions};
use serde_json::json;
use std::time::Duration;
use tokio::time::sleep;

const OUTPUT_COUNT: usize = 40;

async fn assert_readable_outputs_are_paid(configure: fn(&mut NodeOptions)) {
    let (mut cluster, engines) = start_faulty_cluster(configure).await;
    set_refusal(&engines, |request| request.application.args[0] == "sum");
    let module = cluster.upload_module("toolbox").await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(10)));
    let mut total_readable_count = 0;
    for delay_ms in (0..100).step_by(4) {
        let texts = Vec::from_iter((0..OUTPUT_COUNT).map(|index| format!("{delay_ms}-{index}")));
        let mut lines = vec![module.clone(), create_step("unfinished", "toolbox", "sum", &[])];
        for text in &texts {
            // Each output is charged only together with its input.
            let input = format!("input-{text}");
            lines.push(create_step(&input, "toolbox", &format!("echo {input}"), &[]));
            lines.push(create_step(text, "toolbox", &format!("echo {text}"), &[&input]));
        }
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.get_gateway().jobs.cancel_job(TENANT, job).await.unwrap();
        let status = cluster.wait_for_report(job).await.status;
        assert_eq!(status.state, JobState::Cancelled);
        sleep(Duration::from_secs(2)).await;
        let mut readable_count = 0;
        for hash in texts.iter().map(|text| Kind::Blob.hash_bytes(text.as_bytes())) {
            readable_count += u64::from(is_readable(cluster.get_gateway(), hash).await);
        }
        assert!(
            status.totals.execution_count >= 2 * readable_count,
            "delay_ms = {delay_ms}, readable_count = {readable_count}: {status:?}"
        );
        total_readable_count += readable_count;
    }
    assert!(total_readable_count > 0, "every job was cancelled before its first output");
}

#[tokio::test(start_paused = true)]
async fn cancelled_job_pays_for_each_readable_output() {
    assert_readable_outputs_are_paid(|_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn cancelled_partitioned_job_pays_for_each_readable_output() {
    assert_readable_outputs_are_paid(partition_every_job).await;
}

#[tokio::test(start_paused = true)]
async fn cancelled_job_keeps_a_finished_selection() {
    for configure in [partition_every_job as fn(&mut _), |_| {}] {
        let (mut cluster, engines) = start_faulty_cluster(configure).await;
        let (mut reference, _) = start_faulty_cluster(|_| {}).await;
        set_refusal(&engines, |request| request.application.args[0] == "sum");
        let mut lines = Vec::new();
        for name in ["toolbox", "recursion"] {
            reference.upload_module(name).await;
            lines.push(cluster.upload_module(name).await);
        }
        lines.extend([
            create_step("source", "toolbox", "echo 0123456789", &[]),
            json!({"name": "selection", "select": "source", "offset": 2, "length": 5}),
            // It tail-calls a collection, which is free like a selection.
            create_step("tree", "recursion", "collect 4", &[]),
        ]);
        let expected = reference.run_checked(&lines).await;
        let hashes = expected.outputs.iter().map(|answer| answer.get_result().unwrap().hash);
        let hashes: [_; 2] = Vec::from_iter(hashes).try_into().unwrap();
        let unfinished = create_step("unfinished", "toolbox", "sum", &[]);
        let graph = parse_graph(&[&lines[..], &[unfinished]].concat());
        let job = cluster.submit_graph(&graph, JobOptions::default()).await;
        let gateway = cluster.get_gateway();
        sleep(Duration::from_secs(5)).await;
        for hash in hashes {
            assert!(is_readable(gateway, hash).await, "output {hash} has not finished");
        }
        gateway.jobs.cancel_job(TENANT, job).await.unwrap();
        let totals = cluster.wait_for_report(job).await.status.totals;
        assert_eq!(totals.execution_count, expected.status.totals.execution_count);
        sleep(Duration::from_secs(10)).await;
        for hash in hashes {
            assert!(is_readable(gateway, hash).await, "output {hash} was removed");
        }
        assert_eq!(cluster.run_checked(&lines).await.status.totals.price, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn unknown_hashes_read_the_description_of_a_cancelled_job_only_once() {
    let (mut cluster, engines) = start_faulty_cluster(|_| {}).await;
    set_refusal(&engines, |_| true);
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend((0..100).map(|index| {
        create_step(&format!("step-{index}"), "toolbox", &format!("echo {index:01000}"), &[])
    }));
    let graph = parse_graph(&lines);
    let job = cluster.submit_graph(&graph, JobOptions::default()).await;
    let gateway = cluster.get_gateway().clone();
    gateway.jobs.cancel_job(TENANT, job).await.unwrap();
    let assert_not_found = async |text: &str| {
        let answer = gateway.jobs.evaluate_step(TENANT, Kind::Blob.hash_bytes(text.as_bytes()));
        assert_eq!(answer.await.unwrap().status, AnswerStatus::NotFound);
    };
    assert_not_found("first").await;
    for computation in graph.compute_hashes() {
        gateway.jobs.describe_step(TENANT, computation).await.unwrap();
    }

    // With a node down, a further read either fails as `Unavailable` or restores the description.
    let description = gateway.control().get_job(job).unwrap().unwrap().spec.description;
    let hash = description.find_stored_hash().unwrap();
    cluster.crash_node(4);
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&[hash]).unwrap());
    assert_not_found("second").await;
    assert_eq!(crate::deletion::count_copies(&cluster, &hash), 0);
}

#[tokio::test(start_paused = true)]
async fn unexecuted_step_is_found_before_and_after_the_cancellation() {
    for configure in [partition_every_job as fn(&mut _), |_| {}] {
        let (mut cluster, engines) = start_faulty_cluster(configure).await;
        set_refusal(&engines, |_| true);
        let graph = parse_graph(&[
            cluster.upload_module("toolbox").await,
            create_step("first", "toolbox", "sum 41", &[]),
            create_step("last", "toolbox", "increment", &["first"]),
        ]);
        let job = cluster.submit_graph(&graph, JobOptions::default()).await;
        let (jobs, computation) = (&cluster.get_gateway().jobs, graph.compute_hashes()[1]);
        assert_eq!(jobs.describe_step(TENANT, computation).await.unwrap().1, 1);
        jobs.cancel_job(TENANT, job).await.unwrap();
        assert_eq!(cluster.wait_for_report(job).await.status.state, JobState::Cancelled);
        set_refusal(&engines, |_| false);
        let status = jobs.verify_step(TENANT, computation, true).await.unwrap().status;
        assert!(matches!(status, AnswerStatus::Ok(_)), "{status:?}");
        let unknown_hash = Kind::Blob.hash_bytes(b"unknown");
        let status = jobs.evaluate_step(TENANT, unknown_hash).await.unwrap().status;
        assert_eq!(status, AnswerStatus::NotFound);
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_job_pays_for_the_steps_of_workers_that_do_not_report() {
    const REPORT_STEPS: u16 = 402;
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 0.0).await;
    set_refusal(&engines, |request| request.application.args[0] == "exit");
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for chain in 0..20 {
        let get_name = |depth: u32| format!("{chain}-{depth}");
        lines.push(create_step(&get_name(0), "toolbox", &format!("sum {}", 100 * chain), &[]));
        lines.extend((1..8).map(|depth| {
            create_step(&get_name(depth), "toolbox", "increment", &[&get_name(depth - 1)])
        }));
    }
    let unfinished_lines =
        [&lines[..], &[create_step("unfinished", "toolbox", "exit 0", &[])]].concat();
    cluster.network.block_method(0, REPORT_STEPS);
    let job = cluster.submit_graph(&parse_graph(&unfinished_lines), JobOptions::default()).await;
    sleep(Duration::from_secs(1)).await;
    let count_completions =
        |command| -> usize { engines.iter().map(|engine| engine.count_completions(command)).sum() };
    assert!(count_completions("increment") >= 20 * 7, "some steps have not finished");
    cluster.get_gateway().jobs.cancel_job(TENANT, job).await.unwrap();
    let status = cluster.wait_for_report(job).await.status;
    assert_eq!((status.state, status.totals.execution_count), (JobState::Cancelled, 20 * 8));
    assert_eq!(status.totals.memo_hit_count, 0);
    cluster.network.heal();
    assert_eq!(cluster.run_checked(&lines).await.status.totals.price, 0);
}
