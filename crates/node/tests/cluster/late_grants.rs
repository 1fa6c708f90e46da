//! A worker that misses a job's cancellation leaves no output readable that the job has not paid for.

use crate::deletion::is_readable;
use crate::faulty_engine::{set_refusal, start_faulty_cluster};
use crate::harness::{TENANT, create_step, parse_graph};
use hashfold_model::Kind;
use hashfold_node::{JobOptions, SimulatedProcessor};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const OUTPUT_COUNT: usize = 40;
const CONTROL_PACKET: u16 = 100;

async fn assert_late_grants_are_revoked(should_release: bool) {
    let (mut cluster, engines) = start_faulty_cluster(|options| {
        let processor = SimulatedProcessor::default();
        processor.set_slowdown_factor(300);
        (options.check_rate, options.processor) = (0.0, Arc::new(processor));
    })
    .await;
    set_refusal(&engines, |request| request.application.args[0] == "sum");
    let module = cluster.upload_module("toolbox").await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(10)));
    let mut paid_count = 0;
    // The first job's steps take 2 s, and finish after its end. The others' grants are in flight.
    let short_jobs = (0..400).step_by(20).map(|delay_ms| (delay_ms, 0));
    for (delay_ms, spin_count) in [(110, 1_000_000)].into_iter().chain(short_jobs) {
        let texts = Vec::from_iter((0..OUTPUT_COUNT).map(|index| format!("{delay_ms}-{index}")));
        let create_output = |text: &String| {
            create_step(text, "toolbox", &format!("spin {spin_count} echo {text}"), &[])
        };
        let mut lines = vec![module.clone(), create_step("unfinished", "toolbox", "sum", &[])];
        lines.extend(texts.iter().map(create_output));
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        sleep(Duration::from_millis(delay_ms)).await;
        let gateway = cluster.get_gateway();
        let worker = if gateway.control().get_status().leader == Some(4) { 3 } else { 4 };
        cluster.network.isolate_node(worker);
        gateway.jobs.cancel_job(TENANT, job).await.unwrap();
        if should_release {
            gateway.retention.release_job(TENANT, job).await.unwrap();
        }
        // Like a process that resumes, the worker finishes its writes before it has applied the log.
        cluster.network.block_method(worker, CONTROL_PACKET);
        cluster.network.reconnect_node(worker);
        sleep(Duration::from_secs(5)).await;
        cluster.network.heal();
        sleep(Duration::from_secs(30)).await;

        let mut readable_lines = Vec::new();
        for text in &texts {
            if is_readable(gateway, Kind::Blob.hash_bytes(text.as_bytes())).await {
                readable_lines.push(create_output(text));
            }
        }
        paid_count += readable_lines.len();
        if should_release {
            assert_eq!(readable_lines.len(), 0, "delay_ms = {delay_ms}");
        } else if !readable_lines.is_empty() {
            // This job pays for exactly the steps that the cancelled one has not paid for.
            readable_lines.insert(0, module.clone());
            let totals = cluster.run_lines(&readable_lines).await.status.totals;
            assert_eq!(totals.execution_count, 0, "delay_ms = {delay_ms}");
        }
    }
    assert!(should_release || paid_count > 0, "no paid output stayed readable");
}

#[tokio::test(start_paused = true)]
async fn isolated_worker_leaves_no_unpaid_output_of_a_cancelled_job() {
    assert_late_grants_are_revoked(false).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_worker_leaves_no_output_of_a_released_job() {
    assert_late_grants_are_revoked(true).await;
}
