//! A job that several owners coordinate has the answers, bill and reports of any other.

use crate::faulty_engine::{set_corruption, set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_reduction, create_step, get_error, parse_graph};
use crate::next_night::{run_base, run_changes};
use hashfold_model::{Hash, JobId};
use hashfold_node::{AnswerStatus, JobError, JobOptions, JobReport, NodeOptions};
use serde_json::Value;
use std::time::Duration;
use tokio::time::sleep;

const START_PARTITION: u16 = 480;
const DELEGATED_READS: [u16; 2] = [495, 496];

pub fn partition_every_job(options: &mut NodeOptions) {
    options.control.tuning.scale.min_partitioned_step_count = 2;
    options.control.tuning.scale.min_delegated_key_count = 1;
    (options.min_base_step_count, options.check_rate) = (0, 0.0);
}

fn count_partition_starts(cluster: &Cluster) -> u64 {
    count_requests(cluster, START_PARTITION)
}

fn count_requests(cluster: &Cluster, method: u16) -> u64 {
    let counts = cluster.nodes.values().flat_map(|node| node.transport().list_method_counts());
    counts.filter(|counts| counts.method == method).map(|counts| counts.request_count).sum()
}

/// All leaves have one value, so the sums of each level share a resolved key across partitions.
async fn create_lines(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines = create_reduction(64, |index| format!("spin {} sum 1", 100_000 + index));
    lines.push(cluster.upload_module("toolbox").await);
    lines
}

async fn run_job(cluster: &mut Cluster, lines: &[Value], options: JobOptions) -> JobReport {
    let job = cluster.submit_graph(&parse_graph(lines), options).await;
    cluster.wait_for_report(job).await
}

#[tokio::test(start_paused = true)]
async fn report_equals_that_of_the_unpartitioned_job() {
    let mut summaries = Vec::new();
    for (configure, is_partitioned) in [(partition_every_job as fn(&mut _), true), (|_| {}, false)]
    {
        let mut cluster = Cluster::start_with_options(5, configure).await;
        let mut lines = create_lines(&mut cluster).await;
        lines.push(create_step("failing", "toolbox", "exit 3", &["merge-84"]));
        for index in 0..20 {
            let inputs = [&format!("leaf-{}", 3 * index), "failing"];
            lines.push(create_step(&format!("blocked-{index}"), "toolbox", "sum", &inputs));
        }
        let report = cluster.run_checked(&lines).await;
        assert_eq!(count_partition_starts(&cluster) > 0, is_partitioned);
        assert!(get_error(&report, 19).contains("failing"), "{}", get_error(&report, 19));
        let totals = report.status.totals;
        assert_eq!(totals.price, cluster.compute_price(&lines));
        let counts =
            (totals.execution_count, totals.memo_hit_count, report.status.finished_step_count);
        summaries.push(format!("{:?}", (counts, report.outputs, report.usage)));
        assert_eq!(cluster.run_checked(&lines).await.status.totals.price, 0);
    }
    assert_eq!(summaries[0], summaries[1]);
}

#[tokio::test(start_paused = true)]
async fn cancelled_job_and_its_repetition_pay_for_each_execution_once() {
    let (mut cluster, engines) = start_faulty_cluster(partition_every_job).await;
    set_refusal(&engines, |request| request.application.args.join(" ") == "sum 63");
    let mut lines = create_reduction(64, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let jobs = &cluster.get_gateway().jobs;
    while jobs.get_job_status(TENANT, job).await.unwrap().finished_step_count == 0 {
        sleep(Duration::from_millis(5)).await;
    }
    jobs.cancel_job(TENANT, job).await.unwrap();
    let first_price = cluster.wait_for_report(job).await.status.totals.price;
    set_refusal(&engines, |_| false);
    let second_price = cluster.run_checked(&lines).await.status.totals.price;
    assert!(first_price > 0 && second_price > 0, "prices {first_price} and {second_price}");
    assert_eq!(first_price + second_price, cluster.compute_price(&lines));
}

#[tokio::test(start_paused = true)]
async fn next_night_inherits_the_values_of_every_partition() {
    let mut cluster = Cluster::start_with_options(5, partition_every_job).await;
    let base_lines = create_lines(&mut cluster).await;
    let base = run_base(&mut cluster, &base_lines).await;
    let mut lines = base_lines.clone();
    lines[0] = create_step("leaf-0", "toolbox", "sum 7", &[]);
    let report = run_changes(&cluster, (base, &base_lines), &lines).await;
    cluster.assert_answers(&lines, &report);
    assert_eq!(report.status.totals.execution_count, 4);
}

#[tokio::test(start_paused = true)]
async fn second_executions_find_a_fault_in_a_partition() {
    let (mut cluster, engines) = start_faulty_cluster(partition_every_job).await;
    let lines = create_lines(&mut cluster).await;
    set_corruption(&engines[3..4], |_| true);
    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    let status = &run_job(&mut cluster, &lines, options).await.outputs[0].status;
    assert!(matches!(status, AnswerStatus::DeterminismFault(_)), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn sample_of_the_merged_outcomes_finds_the_faulty_node() {
    let (mut cluster, engines) = start_faulty_cluster(|options| {
        partition_every_job(options);
        options.check_rate = 1.0;
    })
    .await;
    let lines = create_lines(&mut cluster).await;
    set_corruption(&engines[3..4], |_| true);
    cluster.run_lines(&lines).await;
    let mut views = cluster.get_gateway().control().subscribe_view();
    let waiting = views.wait_for(|view| view.find_member(3).unwrap().is_suspect);
    assert!(tokio::time::timeout(Duration::from_secs(60), waiting).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn budget_covers_all_partitions_together() {
    for missing_price in [0, 1, 40] {
        let mut cluster = Cluster::start_with_options(5, partition_every_job).await;
        let mut lines = create_reduction(64, |index| format!("spin 100000 sum {}", 1000 * index));
        lines.push(cluster.upload_module("toolbox").await);
        let price = cluster.compute_price(&lines);
        let options = JobOptions { budget: Some(price - missing_price), ..JobOptions::default() };
        let report = run_job(&mut cluster, &lines, options).await;
        assert!(count_partition_starts(&cluster) > 0);
        match missing_price {
            0 => cluster.assert_answers(&lines, &report),
            _ => assert!(get_error(&report, 0).contains("budget"), "{}", get_error(&report, 0)),
        }
        let first_price = report.status.totals.price;
        assert!((1..=price - missing_price).contains(&first_price), "{first_price} of {price}");
        assert_eq!(first_price + cluster.run_checked(&lines).await.status.totals.price, price);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_delegate_hides_no_input_and_no_memo_hit() {
    let mut cluster = Cluster::start_with_options(5, partition_every_job).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..40 {
        let name = format!("input-{index}");
        lines.push(cluster.upload_scattered_blob(&name, index.to_string().into()).await);
        lines.push(create_step(&format!("step-{index}"), "toolbox", "increment", &[&name]));
    }
    let names = Vec::from_iter((0..40).map(|index| format!("step-{index}")));
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    lines.push(create_step("total", "toolbox", "sum", &inputs));
    assert_eq!(cluster.run_checked(&lines).await.status.totals.execution_count, 41);
    assert!(DELEGATED_READS.iter().all(|method| count_requests(&cluster, *method) > 0));

    let unknown_hash = Hash([9; 32]);
    let mut invalid_lines = lines.clone();
    invalid_lines[1]["hash"] = unknown_hash.to_string().into();
    let description = parse_graph(&invalid_lines).encode().into();
    let jobs = &cluster.get_gateway().jobs;
    let result = jobs.submit_job(TENANT, JobId([9; 16]), description, JobOptions::default()).await;
    assert!(matches!(result, Err(JobError::UnknownObjects(hashes)) if hashes == [unknown_hash]));

    // The first node of the second row is the gateway's delegate.
    cluster.crash_node(3);
    *lines.last_mut().unwrap() = create_step("total", "toolbox", "sum 1", &inputs);
    let totals = cluster.run_checked(&lines).await.status.totals;
    assert_eq!((totals.execution_count, totals.memo_hit_count), (1, 40));
}
