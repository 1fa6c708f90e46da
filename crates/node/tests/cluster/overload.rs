//! Many large jobs at once wait before they start, and none that has started is dropped.

use crate::harness::{Cluster, TENANT, create_reduction, create_step, parse_graph};
use futures::future::join_all;
use hashfold_control::Command;
use hashfold_model::{JobId, NodeIndex, Priority, TenantId};
use hashfold_node::{JobError, JobOptions, JobReport, Node, NodeOptions, SimulatedProcessor};
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const GRAPH_BYTES: u64 = 4 << 20;
/// Such a job takes about 0.6 MB on its coordinator, and as much on the other nodes together.
const LEAF_COUNT: usize = 400;

fn limit_memory(options: &mut NodeOptions) {
    let processor = SimulatedProcessor::default();
    processor.set_slowdown_factor(1000);
    (options.processor, options.graph_memory_bytes) = (Arc::new(processor), GRAPH_BYTES);
    options.control.tuning.scale.min_partitioned_step_count = LEAF_COUNT;
}

fn create_lines(toolbox: &Value, salt: u8) -> Vec<Value> {
    let mut lines =
        create_reduction(LEAF_COUNT, |index| format!("sum {}", 1000 * index + usize::from(salt)));
    lines.push(toolbox.clone());
    lines
}

/// Repeats a refused submission, as a client does.
async fn run_job(node: &Node, tenant: TenantId, job: JobId, lines: &[Value]) -> JobReport {
    let description = bytes::Bytes::from(parse_graph(lines).encode());
    while let Err(error) =
        node.jobs.submit_job(tenant, job, description.clone(), <_>::default()).await
    {
        assert!(matches!(error, JobError::Overloaded { .. }), "{error}");
        sleep(Duration::from_millis(200)).await;
    }
    node.jobs.wait_for_report(tenant, job).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn concurrent_jobs_stay_within_the_memory_for_graphs_and_delay_no_small_job() {
    let mut cluster = Cluster::start_with_options(3, limit_memory).await;
    let toolbox = cluster.upload_module("toolbox").await;
    let mut jobs = Vec::new();
    for index in 0..15u8 {
        jobs.push((
            index,
            cluster.create_tenant(&format!("{index}")).await,
            create_lines(&toolbox, index),
        ));
    }
    let running = join_all(jobs.iter().map(|(index, tenant, lines)| {
        run_job(&cluster.nodes[&NodeIndex::from(index % 3)], *tenant, JobId([*index; 16]), lines)
    }));
    let (mut peak_bytes, mut max_latency) = (0, Duration::ZERO);
    let probing = async {
        for index in 1000u128.. {
            let step = create_step("probe", "toolbox", &format!("echo {index}"), &[]);
            let (job, start_time) = (JobId(index.to_le_bytes()), Instant::now());
            run_job(cluster.get_gateway(), TENANT, job, &[toolbox.clone(), step]).await;
            max_latency = max_latency.max(start_time.elapsed());
            let sizes =
                cluster.nodes.values().map(|node| node.worker.get_worker_load().graph_bytes);
            peak_bytes = sizes.fold(peak_bytes, u64::max);
        }
    };
    let reports = tokio::select! {
        biased;
        reports = running => reports,
        () = probing => unreachable!(),
    };
    jobs.iter()
        .zip(&reports)
        .for_each(|((.., lines), report)| cluster.assert_answers(lines, report));
    assert!((GRAPH_BYTES / 4..GRAPH_BYTES).contains(&peak_bytes), "{peak_bytes}");
    assert!(max_latency < Duration::from_secs(1), "{max_latency:?}");
    assert!(cluster.sum_loads(|load| load.delayed_submission_count) >= 9);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(cluster.sum_loads(|load| load.graph_bytes), 0);
}

#[tokio::test(start_paused = true)]
async fn weight_and_priority_admit_a_job_that_would_otherwise_be_refused() {
    let mut cluster = Cluster::start_with_options(1, |options| {
        limit_memory(options);
        // No job can finish, so each keeps its memory.
        (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
    })
    .await;
    let toolbox = cluster.upload_module("toolbox").await;
    let (other_tenant, node) = (cluster.create_tenant("other").await, cluster.get_gateway());
    let mut salt = 0;
    let mut is_admitted = async |tenant, priority| {
        salt += 1;
        let description = parse_graph(&create_lines(&toolbox, salt)).encode().into();
        let options = JobOptions { priority, ..JobOptions::default() };
        match node.jobs.submit_job(tenant, JobId([salt; 16]), description, options).await {
            Err(JobError::Overloaded { .. }) => false,
            result => result.map(|()| true).unwrap(),
        }
    };
    while is_admitted(TENANT, Priority::Normal).await {}
    assert!(!is_admitted(other_tenant, Priority::High).await);
    assert!(is_admitted(TENANT, Priority::High).await);
    let command = Command::SetWeight { tenant: other_tenant, weight: 2.try_into().unwrap() };
    node.control().propose(command).await.unwrap();
    assert!(is_admitted(other_tenant, Priority::Low).await);
}

/// Every worker is full from its first assignment on.
#[tokio::test(start_paused = true)]
async fn full_workers_get_their_steps_in_windows_also_after_a_crash() {
    const WINDOW_STEP_COUNT: u32 = 8;
    for has_crash in [false, true] {
        let mut cluster = Cluster::start_with_options(5, |options| {
            limit_memory(options);
            let scale = &mut options.control.tuning.scale;
            (scale.admission_memory_divisor, scale.window_step_count) =
                (GRAPH_BYTES, WINDOW_STEP_COUNT);
            scale.min_partitioned_step_count = usize::MAX;
        })
        .await;
        let lines = create_lines(&cluster.upload_module("toolbox").await, 0);
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        let mut peak_count = 0;
        while cluster.sum_loads(|load| load.execution_count) < LEAF_COUNT as u64 / 2 {
            peak_count = peak_count.max(cluster.sum_loads(|load| load.runnable_step_count));
            sleep(Duration::from_millis(1)).await;
        }
        assert!(peak_count <= u64::from(5 * 2 * WINDOW_STEP_COUNT), "{peak_count}");
        if has_crash {
            cluster.crash_node(3);
        }
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    }
}

/// An open bug: see `journal/open-bugs/graphs-exceed-memory.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the graphs exceed the memory")]
async fn shares_of_other_tenants_fit_beside_a_very_large_graph() {
    const LIMIT_BYTES: u64 = 32 << 20;
    let mut cluster = Cluster::start_with_options(1, |options| {
        limit_memory(options);
        options.graph_memory_bytes = LIMIT_BYTES;
        // No job can finish, so each keeps its memory.
        (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
    })
    .await;
    let toolbox = cluster.upload_module("toolbox").await;
    let mut tenants = vec![(TENANT, 23_000)];
    for name in ["second", "third", "fourth"] {
        tenants.push((cluster.create_tenant(name).await, 1200));
    }
    for (index, (tenant, leaf_count)) in (0..).zip(tenants) {
        let mut lines = create_reduction(leaf_count, |leaf| format!("sum {leaf} {index}"));
        lines.push(toolbox.clone());
        let (jobs, description) = (&cluster.get_gateway().jobs, parse_graph(&lines).encode());
        let submission =
            jobs.submit_job(tenant, JobId([index; 16]), description.into(), <_>::default());
        match submission.await {
            Err(JobError::Overloaded { .. }) if index > 0 => {}
            result => result.unwrap(),
        }
        let size_bytes = cluster.sum_loads(|load| load.graph_bytes);
        assert!(index > 0 || size_bytes <= LIMIT_BYTES, "the first job takes {size_bytes} bytes");
        assert!(size_bytes <= LIMIT_BYTES, "the graphs exceed the memory: {size_bytes} bytes");
    }
}
