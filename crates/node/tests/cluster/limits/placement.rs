//! The timeouts of a step that lacks memory or disk space, while the cluster changes.

use super::memory::{create_fan_in, limit_memory};
use crate::harness::{Cluster, TENANT, create_step, get_error, parse_graph};
use hashfold_node::{JobOptions, NodeOptions};
use hashfold_store::Disk;
use serde_json::Value;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn limit_step_memory(options: &mut NodeOptions) {
    options.step_memory_bytes = 32 << 20;
}

fn dedicate_coordinator(options: &mut NodeOptions) {
    limit_step_memory(options);
    options.control.tuning.scale.dedicated_coordinator_worker_count = 3;
}

/// One of `part_count` independent steps exceeds the memory that `limit_step_memory` sets.
async fn create_graph_with_large_step(cluster: &mut Cluster, part_count: usize) -> Vec<Value> {
    let mut lines = create_fan_in(cluster, part_count, 8).await;
    lines[1] = create_step("part-0", "toolbox", "allocate 100000000 echo 1", &[]);
    lines
}

#[tokio::test(start_paused = true)]
async fn step_that_fits_on_no_node_does_not_wait_for_a_dedicated_coordinator() {
    let mut cluster = Cluster::start_with_options(5, dedicate_coordinator).await;
    let lines = create_graph_with_large_step(&mut cluster, 100).await;
    let start_time = Instant::now();
    let report = cluster.run_lines(&lines).await;
    assert!(get_error(&report, 0).contains("bytes of memory"), "{report:?}");
    assert!(start_time.elapsed().as_secs() < 5, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn dedicated_coordinator_executes_a_step_that_fits_on_no_other_node() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        dedicate_coordinator(options);
        if options.control.descriptor.address == "node-0:1" {
            options.step_memory_bytes = 300 << 20;
        }
    })
    .await;
    let lines = create_graph_with_large_step(&mut cluster, 100).await;
    assert_eq!(cluster.run_checked(&lines).await.status.coordinator, 0);
}

#[tokio::test(start_paused = true)]
async fn dedicated_coordinator_checks_a_step_that_fits_on_one_other_node() {
    let mut cluster = Cluster::start_with_options(5, |options| {
        dedicate_coordinator(options);
        if ["node-0:1", "node-3:1"].contains(&&*options.control.descriptor.address) {
            options.step_memory_bytes = 300 << 20;
        }
    })
    .await;
    let lines = create_graph_with_large_step(&mut cluster, 100).await;
    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn overlapping_restarts_of_small_nodes_do_not_extend_the_wait_for_memory() {
    let mut cluster = Cluster::start_with_options(5, limit_step_memory).await;
    let lines = create_graph_with_large_step(&mut cluster, 1).await;
    cluster.crash_node(3);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    for (crashing_node, starting_node) in [(4, 3), (3, 4), (4, 3)] {
        sleep(Duration::from_secs(20)).await;
        cluster.crash_node(crashing_node);
        sleep(Duration::from_secs(15)).await;
        cluster.start_node(starting_node).await;
    }
    let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
    assert!(status.finished_at_ms.is_some(), "{status:?}");
    assert!(get_error(&cluster.wait_for_report(job).await, 0).contains("bytes of memory"));
}

#[tokio::test(start_paused = true)]
async fn time_on_an_exhausted_disk_does_not_count_toward_the_timeout_for_space() {
    let capacity_bytes = 64 << 20;
    for (part_count, part_bytes) in [(10, 2 << 20), (1, 20 << 20)] {
        let mut cluster = Cluster::start_with_options(1, limit_memory).await;
        let lines = create_fan_in(&mut cluster, part_count, part_bytes).await;
        let disk = cluster.get_disk(0).clone();
        disk.set_capacity(Some(capacity_bytes));
        for (name, free_bytes) in [("large", 12 << 20), ("small", 4 << 20)] {
            let bytes = vec![1; (capacity_bytes - disk.get_used_bytes() - free_bytes) as usize];
            disk.create_file(name).unwrap().write_at(0, &bytes).unwrap();
        }
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        for (name, delay_s) in [("small", 400), ("large", 60)] {
            sleep(Duration::from_secs(delay_s)).await;
            disk.remove_file(name).unwrap();
        }
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    }
}
