//! Graphs and live values that would take a node beyond its memory.

use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_model::{JobId, Kind, StepRecord};
use hashfold_node::{JobError, JobOptions, NodeOptions};
use hashfold_store::Disk;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

const CACHE_BYTES: u64 = 8 << 20;
const GRAPH_BYTES: u64 = 4 << 20;

pub(super) fn limit_memory(options: &mut NodeOptions) {
    (options.memory_cache_bytes, options.graph_memory_bytes) = (CACHE_BYTES, GRAPH_BYTES);
}

/// One step that reads `part_count` results of `part_bytes` each.
pub(super) async fn create_fan_in(
    cluster: &mut Cluster,
    part_count: usize,
    part_bytes: u64,
) -> Vec<Value> {
    let names = Vec::from_iter((0..part_count).map(|index| format!("part-{index}")));
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for (index, name) in names.iter().enumerate() {
        lines.push(create_step(name, "toolbox", &format!("generate {part_bytes} {index}"), &[]));
    }
    let inputs = Vec::from_iter(names.iter().map(String::as_str));
    lines.push(create_step("checksum", "toolbox", "checksum", &inputs));
    lines
}

async fn wait_for_status(cluster: &Cluster, job: JobId, expected: &str) {
    for _ in 0..1200 {
        let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await;
        if status.is_ok_and(|status| status.waiting_for.is_some_and(|text| text.contains(expected)))
        {
            return;
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("timeout: waiting_for of job {job} never contained {expected:?}");
}

fn limit_disk(cluster: &Cluster, node: u32) {
    let disk = cluster.get_disk(node);
    disk.set_capacity(Some(disk.get_used_bytes() + (8 << 20)));
}

#[tokio::test(start_paused = true)]
async fn job_whose_live_values_exceed_the_disks_fails_within_the_memory_cache() {
    for (node_count, part_count, part_bytes) in
        [(1, 20, 2 << 20), (3, 40, 2 << 20), (1, 1, 12 << 20)]
    {
        let mut cluster = Cluster::start_with_options(node_count, limit_memory).await;
        let lines = create_fan_in(&mut cluster, part_count, part_bytes).await;
        (0..node_count).for_each(|node| limit_disk(&cluster, node));
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        sleep(Duration::from_secs(10)).await;
        for node in cluster.nodes.values() {
            let usage = node.store().get_usage();
            assert!(usage.memory_cache_bytes <= CACHE_BYTES + CACHE_BYTES / 16, "{usage:?}");
        }
        let other_lines = [lines[0].clone(), create_step("other", "toolbox", "echo 1", &[])];
        cluster.run_checked(&other_lines).await;
        let report = cluster.wait_for_report(job).await;
        assert!(get_error(&report, 0).contains("exceed the free disk space"), "{report:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn job_whose_live_values_exceed_one_disk_uses_the_other_nodes() {
    let mut cluster = Cluster::start_with_options(3, limit_memory).await;
    let lines = create_fan_in(&mut cluster, 40, 2 << 20).await;
    limit_disk(&cluster, 1);
    cluster.run_checked(&lines).await;
}

#[tokio::test(start_paused = true)]
async fn job_says_that_it_waits_for_disk_space_and_finishes_once_there_is_some() {
    let mut cluster = Cluster::start_with_options(1, limit_memory).await;
    let lines = create_fan_in(&mut cluster, 20, 2 << 20).await;
    limit_disk(&cluster, 0);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    wait_for_status(&cluster, job, "free disk space").await;
    cluster.get_disk(0).set_capacity(None);
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn step_records_leave_half_of_the_reserve_free() {
    let cluster = Cluster::start(1).await;
    let (disk, capacity_bytes) = (cluster.get_disk(0), 16 << 20);
    disk.set_capacity(Some(capacity_bytes));
    for index in 0u32.. {
        let record = StepRecord { diagnostic: "x".repeat(8000), ..StepRecord::default() };
        let records = vec![(Kind::Blob.hash_bytes(&index.to_le_bytes()), record)];
        if cluster.get_gateway().replication().write_step_records(records).await.is_err() {
            break;
        }
    }
    let free_bytes = capacity_bytes - disk.get_used_bytes();
    assert!((280 << 10..512 << 10).contains(&free_bytes), "{free_bytes}");
}

fn create_chain(step_count: usize) -> Vec<Value> {
    let create_link = |index: usize| {
        let (name, source) = (format!("s{}", index + 1), format!("s{index}"));
        json!({"name": name, "select": source, "offset": 0, "length": 4, "salt": source})
    };
    [json!({"name": "s0", "text": "data"})]
        .into_iter()
        .chain((0..step_count).map(create_link))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn graph_that_its_coordinator_cannot_also_execute_is_refused_or_executed_elsewhere() {
    let lines = create_chain(3700);
    let cluster = Cluster::start_with_options(1, limit_memory).await;
    let (description, options) = (parse_graph(&lines).encode().into(), JobOptions::default());
    let jobs = &cluster.get_gateway().jobs;
    let result = jobs.submit_job(TENANT, JobId([1; 16]), description, options).await;
    assert!(matches!(result, Err(JobError::TooLarge(_))), "{result:?}");

    let mut cluster = Cluster::start_with_options(3, limit_memory).await;
    cluster.run_checked(&lines).await;
    assert_eq!(cluster.get_gateway().worker.get_worker_load().execution_count, 0);
}

/// A job that takes more than half of `GRAPH_BYTES`.
async fn create_padded_graph(cluster: &mut Cluster, salt: u8) -> Vec<Value> {
    vec![
        cluster.upload_module("toolbox").await,
        json!({"name": "padding", "text": "x".repeat(GRAPH_BYTES as usize / 3)}),
        create_step("step", "toolbox", &format!("echo {salt}"), &["padding"]),
    ]
}

#[tokio::test(start_paused = true)]
async fn requests_and_takeovers_wait_for_the_memory_of_other_graphs() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        limit_memory(options);
        // No job can finish, so each keeps its memory.
        (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
    })
    .await;
    for node in 0..3 {
        let lines = create_padded_graph(&mut cluster, node).await;
        let description = bytes::Bytes::from(parse_graph(&lines).encode());
        let (jobs, job) = (&cluster.nodes[&node.into()].jobs, JobId([node; 16]));
        jobs.submit_job(TENANT, job, description.clone(), JobOptions::default()).await.unwrap();
        jobs.wait_until_accepted(TENANT, job).await.unwrap();
        let other_job = JobId([9; 16]);
        for result in [
            jobs.estimate_job(TENANT, description.clone(), &Default::default()).await.map(drop),
            jobs.lookup_outputs(TENANT, description.clone()).await.map(drop),
            jobs.submit_job(TENANT, other_job, description, JobOptions::default()).await,
        ] {
            assert!(matches!(result, Err(JobError::Overloaded { .. })), "{result:?}");
        }
    }
    cluster.crash_node(2);
    wait_for_status(&cluster, JobId([2; 16]), "free memory").await;
    for node in 0..2 {
        cluster.get_gateway().jobs.cancel_job(TENANT, JobId([node; 16])).await.unwrap();
    }
    wait_for_status(&cluster, JobId([2; 16]), "can execute steps").await;
}

#[tokio::test(start_paused = true)]
async fn taken_over_job_moves_to_a_node_that_has_memory_for_its_graph() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        limit_memory(options);
        (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
    })
    .await;
    // Node 1 has the most jobs, so the log chooses node 0.
    for (salt, node) in [(0, 0), (1, 1), (3, 1), (2, 2)] {
        let mut lines = create_padded_graph(&mut cluster, salt).await;
        if node == 1 {
            lines[1]["text"] = json!("short");
        }
        let (jobs, job) = (&cluster.nodes[&node].jobs, JobId([salt; 16]));
        let description = parse_graph(&lines).encode().into();
        jobs.submit_job(TENANT, job, description, JobOptions::default()).await.unwrap();
        jobs.wait_until_accepted(TENANT, job).await.unwrap();
    }
    let job = JobId([2; 16]);
    cluster.crash_node(2);
    wait_for_status(&cluster, job, "node 0 to free memory").await;
    wait_for_status(&cluster, job, "can execute steps").await;
    let control = cluster.get_gateway().control();
    assert_eq!(control.find_unfinished_job(job).unwrap().coordinator, 1);
    assert_eq!([0, 1].map(|epoch| control.is_job_epoch_clean(job, epoch)), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn job_waits_while_another_file_fills_the_disk() {
    let capacity_bytes = 64 << 20;
    for (part_count, part_bytes) in [(10, 2 << 20), (1, 20 << 20)] {
        // The last file stays for longer than a job may occupy the remaining space.
        for (free_bytes, duration_s, should_fail) in
            [(4 << 20, 600, false), (12 << 20, 120, false), (12 << 20, 400, true)]
        {
            let mut cluster = Cluster::start_with_options(1, limit_memory).await;
            let lines = create_fan_in(&mut cluster, part_count, part_bytes).await;
            let disk = cluster.get_disk(0);
            disk.set_capacity(Some(capacity_bytes));
            let bytes = vec![1; (capacity_bytes - disk.get_used_bytes() - free_bytes) as usize];
            disk.create_file("unrelated").unwrap().write_at(0, &bytes).unwrap();
            let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
            sleep(Duration::from_secs(duration_s)).await;
            cluster.get_disk(0).remove_file("unrelated").unwrap();
            let report = cluster.wait_for_report(job).await;
            if should_fail {
                assert!(get_error(&report, 0).contains("exceed the free disk space"), "{report:?}");
            } else {
                cluster.assert_answers(&lines, &report);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn job_waits_while_the_live_values_of_another_job_fill_the_disk() {
    let (mut cluster, engines) = start_faulty_cluster(|options| {
        limit_memory(options);
        if options.control.descriptor.address != "node-0:1" {
            (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
        }
    })
    .await;
    set_refusal(&engines, |request| request.application.args[0] == "checksum");
    let first_lines = create_fan_in(&mut cluster, 24, 2 << 20).await;
    let mut lines = vec![first_lines[0].clone()];
    lines.push(create_step("part", "toolbox", &format!("generate {} 99", 30 << 20), &[]));
    lines.push(create_step("length", "toolbox", "length", &["part"]));
    cluster.get_disk(0).set_capacity(Some(64 << 20));
    cluster.submit_graph(&parse_graph(&first_lines), JobOptions::default()).await;
    sleep(Duration::from_secs(5)).await;
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    sleep(Duration::from_secs(60)).await;
    set_refusal(&engines, |_| false);
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn check_fails_only_if_its_result_fits_on_no_second_disk() {
    for (large_disk_count, should_fail) in [(1, true), (2, false)] {
        let mut cluster = Cluster::start_with_options(5, limit_memory).await;
        let lines = create_fan_in(&mut cluster, 1, 20 << 20).await;
        (large_disk_count..5).for_each(|node| cluster.get_disk(node).set_capacity(Some(16 << 20)));
        let options = JobOptions { execute_twice: true, ..JobOptions::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let report = cluster.wait_for_report(job).await;
        if should_fail {
            assert!(get_error(&report, 0).contains("disk space"), "{report:?}");
        } else {
            cluster.assert_answers(&lines, &report);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn step_fails_after_five_minutes_if_other_files_fill_most_of_every_disk() {
    let (capacity_bytes, free_bytes) = (16 << 20, 6 << 20);
    let mut cluster = Cluster::start_with_options(5, limit_memory).await;
    let mut lines = create_fan_in(&mut cluster, 1, 0).await;
    // A worker's refusals end before the step has been executed on all the others.
    let command = format!("spin 100000000 generate {} 0", 9 << 20);
    lines[1] = create_step("part-0", "toolbox", &command, &[]);
    for disk in (0..5).map(|node| cluster.get_disk(node)) {
        disk.set_capacity(Some(capacity_bytes));
        let bytes = vec![1; (capacity_bytes - disk.get_used_bytes() - free_bytes) as usize];
        disk.create_file("unrelated").unwrap().write_at(0, &bytes).unwrap();
    }
    let start_time = tokio::time::Instant::now();
    let report = cluster.run_lines(&lines).await;
    assert!(get_error(&report, 0).contains("exceed the free disk space"), "{report:?}");
    let elapsed_s = start_time.elapsed().as_secs();
    assert!((300..400).contains(&elapsed_s), "the job failed after {elapsed_s} s");
}

#[tokio::test(start_paused = true)]
async fn step_runs_on_the_second_largest_worker_if_the_largest_lacks_disk_space() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        limit_memory(options);
        options.step_memory_bytes = match &options.control.descriptor.address[..] {
            "node-3:1" => 300 << 20,
            "node-4:1" => 200 << 20,
            _ => 32 << 20,
        };
    })
    .await;
    let mut lines = create_fan_in(&mut cluster, 1, 0).await;
    let command = format!("allocate 100000000 generate {} 0", 20 << 20);
    lines[1] = create_step("part-0", "toolbox", &command, &[]);
    cluster.get_disk(3).set_capacity(Some(16 << 20));
    cluster.run_checked(&lines).await;
    assert!(cluster.nodes[&4].worker.get_worker_load().execution_count > 0);
}

#[tokio::test(start_paused = true)]
async fn job_that_fills_the_disks_fails_after_one_timeout_also_if_it_executes_twice() {
    for (node_count, execute_twice) in [(1, false), (1, true), (3, false), (3, true), (5, true)] {
        let mut cluster = Cluster::start_with_options(node_count, limit_memory).await;
        let lines = create_fan_in(&mut cluster, 14 * node_count as usize, 2 << 20).await;
        (0..node_count).for_each(|node| limit_disk(&cluster, node));
        let options = JobOptions { execute_twice, ..JobOptions::default() };
        let start_time = tokio::time::Instant::now();
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let report = cluster.wait_for_report(job).await;
        assert!(get_error(&report, 0).contains("exceed the free disk space"), "{report:?}");
        let elapsed_s = start_time.elapsed().as_secs();
        assert!((15..20).contains(&elapsed_s), "{node_count}, {execute_twice}: {elapsed_s} s");
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_that_each_exceed_the_disks_do_not_wait_for_one_another() {
    let mut cluster = Cluster::start_with_options(4, limit_memory).await;
    let mut graphs = Vec::new();
    for index in 0..4 {
        graphs.push(parse_graph(&create_fan_in(&mut cluster, 50, (2 << 20) + index).await));
    }
    (0..4).for_each(|node| limit_disk(&cluster, node));
    let (start_time, mut jobs) = (tokio::time::Instant::now(), Vec::new());
    for graph in &graphs {
        jobs.push(cluster.submit_graph(graph, JobOptions::default()).await);
    }
    for job in jobs {
        let report = cluster.wait_for_report(job).await;
        assert!(get_error(&report, 0).contains("exceed the free disk space"), "{report:?}");
    }
    let elapsed_s = start_time.elapsed().as_secs();
    assert!(elapsed_s < 4 * 20, "the last job failed after {elapsed_s} s");
}

#[tokio::test(start_paused = true)]
async fn worker_starts_no_step_while_many_logs_are_unrecorded() {
    const STEP_COUNT: usize = 100;
    let mut cluster = Cluster::start_with_options(1, limit_memory).await;
    let (mut lines, log) = (vec![cluster.upload_module("toolbox").await], "x".repeat(8000));
    for index in 0..STEP_COUNT {
        lines.push(create_step(&index.to_string(), "toolbox", &format!("exit 1 {log}"), &[]));
        lines[index + 1]["salt"] = index.to_string().into();
    }
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    while cluster.sum_loads(|load| load.execution_count) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.get_disk(0).set_sync_latency(Duration::from_millis(500));
    let earlier_count = cluster.sum_loads(|load| load.execution_count);
    sleep(Duration::from_millis(400)).await;
    let count = cluster.sum_loads(|load| load.execution_count);
    assert!(count < 20, "{count} executions, and {earlier_count} before the slow sync");
    cluster.get_disk(0).set_sync_latency(Duration::ZERO);
    let report = cluster.wait_for_report(job).await;
    assert!(get_error(&report, STEP_COUNT - 1).ends_with(&log), "the log is incomplete");
}

#[tokio::test(start_paused = true)]
async fn job_that_exceeds_the_memory_of_its_successor_moves_to_a_larger_node() {
    let mut cluster = Cluster::start_with_options(3, |options| {
        limit_memory(options);
        (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
        if options.control.descriptor.address == "node-0:1" {
            options.graph_memory_bytes /= 4;
        }
    })
    .await;
    // Node 1 has a job, so the log chooses node 0.
    for node in [1, 2] {
        let mut lines = create_padded_graph(&mut cluster, node).await;
        if node == 1 {
            lines[1]["text"] = json!("short");
        }
        let (jobs, job) = (&cluster.nodes[&node.into()].jobs, JobId([node; 16]));
        let description = parse_graph(&lines).encode().into();
        jobs.submit_job(TENANT, job, description, JobOptions::default()).await.unwrap();
        jobs.wait_until_accepted(TENANT, job).await.unwrap();
    }
    let job = JobId([2; 16]);
    cluster.crash_node(2);
    wait_for_status(&cluster, job, "can execute steps").await;
    let entry = cluster.get_gateway().control().find_unfinished_job(job).unwrap();
    assert_eq!((entry.coordinator, entry.epoch), (1, 2));
}
