//! Nodes that crash again and again, by themselves or because of a job.

use crate::harness::{Cluster, ENGINE, TENANT, create_step, parse_graph};
use hashfold_model::{Abort, Engine, Execution, Handle, Hash, Host, JobId, NodeIndex, Request};
use hashfold_node::{JobOptions, JobState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Asks the test to crash the node that executes a step with the argument "crash".
#[derive(Default)]
struct CrashingEngine {
    is_crash_due: AtomicBool,
}

impl Engine for CrashingEngine {
    fn is_prepared(&self, module: &Hash) -> bool {
        ENGINE.is_prepared(module)
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        ENGINE.prepare(module, host)
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        if request.application.args.iter().any(|argument| argument == "crash") {
            self.is_crash_due.store(true, Relaxed);
        }
        ENGINE.execute(request, host)
    }

    fn cancel(&self, _: u64) {}

    fn get_description(&self) -> String {
        ENGINE.get_description()
    }
}

/// A cluster whose nodes restart after `RESTART_DELAY`, as under systemd.
struct SupervisedCluster {
    cluster: Cluster,
    engines: Vec<Arc<CrashingEngine>>,
    restarts: Vec<(Instant, NodeIndex)>,
}

impl SupervisedCluster {
    async fn start(step_count: usize) -> (Self, JobId) {
        let engines: Vec<Arc<CrashingEngine>> = (0..5).map(|_| Arc::default()).collect();
        let node_engines = engines.iter().map(|engine| engine.clone() as _).collect();
        let mut cluster = Cluster::start_with_engines(node_engines).await;
        let mut lines = vec![cluster.upload_module("toolbox").await];
        for index in 0..step_count {
            let command = format!("spin 20000000 echo crash {index}");
            lines.push(create_step(&format!("step-{index}"), "toolbox", &command, &[]));
        }
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        (Self { cluster, engines, restarts: Vec::new() }, job)
    }

    /// Returns the number of crashes.
    async fn supervise_nodes(&mut self, duration: Duration) -> usize {
        let (end_time, mut crash_count) = (Instant::now() + duration, 0);
        while Instant::now() < end_time || !self.restarts.is_empty() {
            assert!(Instant::now() < end_time + duration, "the nodes never stop crashing");
            sleep(Duration::from_millis(2)).await;
            for (node, engine) in (0..).zip(&self.engines) {
                if engine.is_crash_due.swap(false, Relaxed) {
                    self.cluster.crash_node(node);
                    self.restarts.push((Instant::now() + RESTART_DELAY, node));
                    crash_count += 1;
                }
            }
            let restarts = self.restarts.extract_if(.., |(time, _)| *time <= Instant::now());
            for (_, node) in Vec::from_iter(restarts) {
                self.cluster.start_node(node).await;
            }
        }
        crash_count
    }
}

#[tokio::test(start_paused = true)]
async fn job_that_crashes_its_workers_backs_off_and_can_be_cancelled() {
    // One step crashes the nodes in turn, and many crash them all at once.
    for step_count in [1, 40] {
        let (mut supervised, job) = SupervisedCluster::start(step_count).await;
        assert!(supervised.supervise_nodes(Duration::from_secs(240)).await >= 8);
        let crash_count = supervised.supervise_nodes(Duration::from_secs(120)).await;
        assert!(crash_count <= 20, "{crash_count} crashes with {step_count} steps");

        let cluster = &mut supervised.cluster;
        cluster.wait_until_ready().await;
        let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
        assert!(status.waiting_for.is_some_and(|text| text.starts_with("the end of a delay")));
        let lines =
            [cluster.upload_module("toolbox").await, create_step("a", "toolbox", "sum 1", &[])];
        cluster.run_checked(&lines).await;
        cluster.get_gateway().jobs.cancel_job(TENANT, job).await.unwrap();
        assert_eq!(cluster.wait_for_report(job).await.status.state, JobState::Cancelled);
    }
}

#[tokio::test(start_paused = true)]
async fn job_finishes_after_many_power_failures() {
    let mut cluster = Cluster::start(5).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("step", "toolbox", "spin 500000000 echo done", &[]),
    ];
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    for epoch in 1..=12 {
        (0..5).for_each(|node| cluster.crash_node(node));
        for node in 0..5 {
            cluster.start_node(node).await;
        }
        let control = cluster.get_gateway().control();
        while control.get_job(job).ok().flatten().is_none_or(|entry| {
            assert_eq!(entry.end, None);
            entry.epoch < epoch
        }) {
            sleep(Duration::from_millis(1)).await;
        }
    }
    cluster.wait_until_ready().await;
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn clean_restarts_do_not_delay_a_job() {
    let mut cluster = Cluster::start(5).await;
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("step", "toolbox", "spin 500000000 echo done", &[]),
    ];
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let find_entry = |cluster: &Cluster| cluster.get_gateway().control().find_unfinished_job(job);
    for epoch in 1..=8 {
        for node in 0..5 {
            cluster.nodes[&node].jobs.record_clean_stop().await.unwrap();
        }
        (0..5).for_each(|node| cluster.crash_node(node));
        for node in 0..5 {
            cluster.start_node(node).await;
        }
        while find_entry(&cluster).is_none_or(|entry| entry.epoch < epoch) {
            sleep(Duration::from_millis(1)).await;
        }
    }
    while find_entry(&cluster).is_some() {
        let status = cluster.get_gateway().jobs.get_job_status(TENANT, job).await.unwrap();
        assert!(status.waiting_for.is_none_or(|text| !text.starts_with("the end of a delay")));
        sleep(Duration::from_millis(50)).await;
    }
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

/// Restarts the nodes from index 4 on in turn, until a job has finished.
async fn run_job_during_restarts(node_count: u32, max_crash_count: u32) {
    let mut cluster = Cluster::start(node_count).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..200 {
        lines.push(create_step(&format!("step-{index}"), "toolbox", &format!("sum {index}"), &[]));
    }
    // Every pass over the outputs then takes longer than one restart.
    cluster.get_disk(3).set_sync_latency(Duration::from_millis(900));
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    let control = cluster.get_gateway().control().clone();
    let mut views = control.subscribe_view();
    let mut crash_count = 0;
    while control.get_job(job).unwrap().unwrap().end.is_none() {
        assert!(crash_count < max_crash_count, "the job does not finish");
        let node = 4 + crash_count % (node_count - 4);
        crash_count += 1;
        cluster.crash_node(node);
        drop(views.wait_for(|view| !view.is_up(node)).await);
        cluster.start_node(node).await;
        drop(views.wait_for(|view| view.is_up(node)).await);
    }
    assert!(crash_count > 2);
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
}

#[tokio::test(start_paused = true)]
async fn job_finishes_although_a_node_crashes_during_each_confirmation_of_its_outputs() {
    run_job_during_restarts(5, 100).await;
}

#[tokio::test(start_paused = true)]
async fn job_finishes_although_another_node_crashes_during_each_confirmation() {
    run_job_during_restarts(64, 60).await;
}
