//! Tenants' weights and jobs' priorities. The simulated clock makes every time exact.

use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::Command;
use hashfold_model::{JobId, Priority, TenantId};
use hashfold_node::{JobOptions, JobReport, JobState, NodeOptions, SimulatedProcessor};
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const NODE_COUNT: u32 = 3;
const SLOT_COUNT: usize = 2 * NODE_COUNT as usize;
/// A step of `submit_job` then takes about 10 ms.
const SHORT_SLOWDOWN: u64 = 10;
const LONG_SLOWDOWN: u64 = 1000 * SHORT_SLOWDOWN;

fn slow_down<const FACTOR: u64>(options: &mut NodeOptions) {
    let processor = SimulatedProcessor::default();
    processor.set_slowdown_factor(FACTOR);
    (options.processor, options.check_rate) = (Arc::new(processor), 0.0);
}

struct Workload {
    cluster: Cluster,
    toolbox: Value,
    tenants: Vec<TenantId>,
    job_count: u8,
}

impl Workload {
    async fn start(configure: fn(&mut NodeOptions)) -> Self {
        let mut cluster = Cluster::start_with_options(NODE_COUNT, configure).await;
        let toolbox = cluster.upload_module("toolbox").await;
        let mut tenants = Vec::new();
        for index in 0..4 {
            tenants.push(cluster.create_tenant(&format!("other-{index}")).await);
        }
        Self { cluster, toolbox, tenants, job_count: 0 }
    }

    /// Each slot gets `round_count` independent steps.
    async fn submit_job(
        &mut self,
        tenant: TenantId,
        priority: Priority,
        round_count: usize,
    ) -> JobId {
        self.job_count += 1;
        let create_line = |index| {
            let command = format!("spin 100000 sum {} {index}", self.job_count);
            create_step(&format!("{index}"), "toolbox", &command, &[])
        };
        let lines = (0..round_count * SLOT_COUNT).map(create_line).chain([self.toolbox.clone()]);
        let description = parse_graph(&Vec::from_iter(lines)).encode().into();
        let (job, options) =
            (JobId([self.job_count; 16]), JobOptions { priority, ..<_>::default() });
        self.cluster
            .get_gateway()
            .jobs
            .submit_job(tenant, job, description, options)
            .await
            .unwrap();
        job
    }

    async fn wait_for_success(&self, tenant: TenantId, job: JobId) -> JobReport {
        let waiting = self.cluster.get_gateway().jobs.wait_for_report(tenant, job);
        let report = timeout(Duration::from_secs(3600), waiting).await.unwrap().unwrap();
        assert_eq!(report.status.state, JobState::Succeeded);
        report
    }

    /// Simulated steps do not slow one another, so this scales the job's time by the steps that ran on
    /// each slot meanwhile.
    async fn measure_job(&mut self, priority: Priority, round_count: usize) -> Duration {
        let start_time = Instant::now();
        let job = self.submit_job(TENANT, priority, round_count).await;
        let mut running_counts = Vec::new();
        let sampling = async {
            loop {
                let count = self.cluster.sum_loads(|load| load.running_step_count.into());
                running_counts.push(count.max(SLOT_COUNT as u64));
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            biased;
            _ = sampling => {}
            report = self.wait_for_success(TENANT, job) => assert_eq!(report.status.priority, priority),
        }
        let mean_count = running_counts.iter().sum::<u64>() as f64 / running_counts.len() as f64;
        start_time.elapsed().mul_f64(mean_count / SLOT_COUNT as f64)
    }

    /// The time of a job of `TENANT` beside one job of each of `rivals`, over its time alone.
    async fn measure_slowdown(
        &mut self,
        priority: Priority,
        rivals: &[TenantId],
        round_count: usize,
    ) -> f64 {
        let solitary_time = self.measure_job(priority, round_count).await;
        let mut jobs = Vec::new();
        for tenant in rivals {
            jobs.push((*tenant, self.submit_job(*tenant, Priority::Normal, round_count).await));
        }
        sleep(solitary_time / 7).await;
        let time = self.measure_job(priority, round_count).await;
        for (tenant, job) in jobs {
            self.wait_for_success(tenant, job).await;
        }
        time.div_duration_f64(solitary_time)
    }
}

type Configure = fn(&mut NodeOptions);

/// Each with the steps for each slot.
const STEP_LENGTHS: [(Configure, usize); 2] =
    [(slow_down::<SHORT_SLOWDOWN>, 100), (slow_down::<LONG_SLOWDOWN>, 3)];

#[tokio::test(start_paused = true)]
async fn tenant_with_weight_20_is_barely_delayed_by_four_others() {
    for (configure, round_count) in STEP_LENGTHS {
        let mut workload = Workload::start(configure).await;
        let rivals = workload.tenants.clone();
        let equal_factor = workload.measure_slowdown(Priority::High, &rivals, round_count).await;
        let command = Command::SetWeight { tenant: TENANT, weight: 20.try_into().unwrap() };
        workload.cluster.get_gateway().control().propose(command).await.unwrap();
        let factor = workload.measure_slowdown(Priority::Normal, &rivals, round_count).await;
        println!("{round_count} rounds: {equal_factor:.2} and {factor:.2}");
        assert!(equal_factor > 3.0 && factor <= 1.4, "{equal_factor} and {factor}");
    }
}

#[tokio::test(start_paused = true)]
async fn job_with_high_priority_is_barely_delayed_by_eight_of_its_tenant() {
    for (configure, round_count) in STEP_LENGTHS {
        let (mut workload, rivals) = (Workload::start(configure).await, [TENANT; 8]);
        let equal_factor = workload.measure_slowdown(Priority::Normal, &rivals, round_count).await;
        let factor = workload.measure_slowdown(Priority::High, &rivals, round_count).await;
        println!("{round_count} rounds: {equal_factor:.2} and {factor:.2}");
        assert!(equal_factor > 3.0 && factor <= 1.4, "{equal_factor} and {factor}");
    }
}

#[tokio::test(start_paused = true)]
async fn long_steps_of_a_lighter_tenant_finish_while_a_heavier_one_keeps_every_slot_busy() {
    let mut workload = Workload::start(slow_down::<LONG_SLOWDOWN>).await;
    let command = Command::SetWeight { tenant: TENANT, weight: 5.try_into().unwrap() };
    workload.cluster.get_gateway().control().propose(command).await.unwrap();
    let (heavy_job, tenant) =
        (workload.submit_job(TENANT, Priority::Normal, 40).await, workload.tenants[0]);
    let job = workload.submit_job(tenant, Priority::Low, 1).await;
    workload.wait_for_success(tenant, job).await;
    let status =
        workload.cluster.get_gateway().jobs.get_job_status(TENANT, heavy_job).await.unwrap();
    assert!(status.finished_step_count < status.totals.step_count / 2, "{status:?}");
    assert!(workload.cluster.sum_loads(|load| load.preemption_count) > 0);
}

#[tokio::test(start_paused = true)]
async fn timeline_tells_waiting_for_other_jobs_from_idle_time() {
    let mut workload = Workload::start(slow_down::<SHORT_SLOWDOWN>).await;
    let get_last_sample = |report: JobReport| *report.timeline.samples.last().unwrap();
    let job = workload.submit_job(TENANT, Priority::Normal, 50).await;
    assert_eq!(get_last_sample(workload.wait_for_success(TENANT, job).await).queued_us, 0);
    workload.submit_job(workload.tenants[0], Priority::Normal, 100).await;
    let job = workload.submit_job(TENANT, Priority::Normal, 50).await;
    let sample = get_last_sample(workload.wait_for_success(TENANT, job).await);
    let capacity_us = sample.elapsed_us * SLOT_COUNT as u64;
    let percentage = 100 * (sample.executing_us + sample.queued_us) / capacity_us;
    assert!(sample.queued_us > capacity_us / 3 && (85..=105).contains(&percentage), "{sample:?}");
}

#[tokio::test(start_paused = true)]
async fn step_that_a_heavier_tenant_has_preempted_moves_to_an_idle_node() {
    let mut workload = Workload::start(|options| {
        slow_down::<LONG_SLOWDOWN>(options);
        (options.slot_count, options.control.descriptor.slot_count) = (1, 1);
    })
    .await;
    let (tenant, toolbox) = (workload.tenants[0], workload.toolbox.clone());
    let cluster = &mut workload.cluster;
    let command = Command::SetWeight { tenant, weight: 1000.try_into().unwrap() };
    cluster.get_gateway().control().propose(command).await.unwrap();
    let lines = [toolbox.clone(), create_step("long", "toolbox", "spin 10000000 echo", &[])];
    let (job, description) = (JobId([1; 16]), parse_graph(&lines).encode().into());
    cluster.get_gateway().jobs.submit_job(tenant, job, description, <_>::default()).await.unwrap();
    sleep(Duration::from_secs(1)).await;

    let create_line = |index| {
        create_step(&format!("{index}"), "toolbox", &format!("spin 20000 sum {index}"), &[])
    };
    let lines = Vec::from_iter((0..NODE_COUNT).map(create_line).chain([toolbox]));
    let start_time = Instant::now();
    cluster.run_checked(&lines).await;
    assert!(start_time.elapsed() < Duration::from_secs(30), "{:?}", start_time.elapsed());
}
