//! What happens during a run, and which statements then apply.

use super::checks::{Checks, StoreSamples, check_report};
use super::cluster::{COORDINATOR, Cluster};
use super::graphs::TimedGraph;
use super::{Finding, Situation, Statement};
use crate::cluster::wait_until;
use crate::random::Random;
use hashfold_model::{JobId, NodeIndex, TenantId};
use hashfold_node::{AnswerStatus, JobReport};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const TENANT: TenantId = TenantId(0);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Shorter than the time after which a silent node is marked down.
const MAX_PAUSE: Duration = Duration::from_millis(900);
/// A worker asks about a run after 20 s of silence, and checks for that every 5 s.
const LEASE_TIME: Duration = Duration::from_secs(30);
/// Sampled checks are abandoned after this long.
const SAMPLING_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_TENANT_DELAY: Duration = Duration::from_secs(1);

pub struct Run {
    pub cluster: Cluster,
    pub graph: TimedGraph,
    pub random: Random,
    pub findings: Vec<Finding>,
}

impl Run {
    pub async fn check_situation(&mut self, situation: Situation) {
        if situation == Situation::EndlessSteps {
            return self.run_beside_endless_steps().await;
        }
        self.cluster.upload_inputs(TENANT, &self.graph).await;
        let job = self.cluster.submit_job(TENANT, &self.graph, "first").await;
        let report = match situation {
            Situation::PausedCoordinator => self.run_with_paused_coordinator(job).await,
            Situation::LostWorker => self.run_with_lost_worker(job).await,
            Situation::SlowWorker => self.run_with_slow_worker(job).await,
            _ => self.run_without_faults(job).await,
        };
        self.findings.push(check_report(&self.graph, report.as_ref(), |_| true));
        if situation == Situation::EarlyCutoff {
            let job = self.cluster.submit_job(TENANT, &self.graph, "second").await;
            let report = self.cluster.wait_for_report(TENANT, job).await;
            self.findings.push(check_report(&self.graph, report.as_ref(), |s| s.upload.is_some()));
        }
        self.check_pins_after_lease().await;
    }

    fn apply_checks<T>(&self, apply: impl FnOnce(&Checks) -> T) -> T {
        apply(&Checks::new(&self.cluster.settings, &self.graph, &self.cluster.trace.lock()))
    }

    async fn wait_for_first_execution(&self) {
        while self.cluster.trace.lock().attempts.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Ends when the last step does, since sampled checks follow.
    async fn sample_stores(&self) -> StoreSamples {
        let (mut samples, root) = (StoreSamples::default(), self.graph.steps.len() - 1);
        loop {
            let attempts = self.cluster.trace.lock().attempts.clone();
            match attempts.iter().find(|attempt| attempt.step == root) {
                Some(attempt) if attempt.end < Instant::now() + POLL_INTERVAL => {
                    return samples;
                }
                _ => sleep(POLL_INTERVAL).await,
            }
            for store in self.cluster.nodes.iter().map(|node| node.store()) {
                let resident_bytes = store.get_usage().memory_cache_bytes;
                samples.peak_resident_bytes = samples.peak_resident_bytes.max(resident_bytes);
                let pinned = store.list_pinned_objects().into_iter();
                samples.last_pins.extend(pinned.map(|hash| (hash, Instant::now())));
            }
        }
    }

    async fn run_without_faults(&mut self, job: JobId) -> Option<JobReport> {
        let samples = timeout(10 * LEASE_TIME, self.sample_stores()).await.ok()?;
        let findings = self.apply_checks(|checks| {
            [
                checks.check_single_execution(),
                checks.check_live_values(),
                checks.check_resident_bytes(&samples),
                checks.check_dead_values(&samples),
                checks.check_idle_slots(),
                checks.check_single_arrival(),
                checks.check_moved_bytes(),
                checks.check_makespan(),
            ]
        });
        self.findings.extend(findings);
        self.cluster.wait_for_report(TENANT, job).await
    }

    async fn run_with_paused_coordinator(&mut self, job: JobId) -> Option<JobReport> {
        self.wait_for_first_execution().await;
        // Assignments are confirmed, and modules fetched, within a few round trips.
        sleep(8 * self.cluster.settings.latency).await;
        let (coordinator, disks) = (&self.cluster.nodes[COORDINATOR as usize], &self.cluster.disks);
        let is_finished = self.apply_checks(|checks| checks.check_all_executed().ratio == 0.0);
        coordinator.tasks().pause();
        disks.iter().for_each(|disk| disk.set_sync_latency(MAX_PAUSE));
        sleep(MAX_PAUSE).await;
        if self.apply_checks(|checks| 2 * checks.compute_reference_makespan() < MAX_PAUSE) {
            self.findings.push(self.apply_checks(|checks| checks.check_all_executed()));
        }
        let root = self.graph.build_graph("first").compute_hashes().pop().expect("it has a step");
        let lookup = self.cluster.nodes[1].jobs.lookup_results(TENANT, std::slice::from_ref(&root));
        let answers = timeout(16 * self.cluster.settings.latency, lookup).await;
        let answers = answers.into_iter().flatten().flatten().filter(|_| !is_finished);
        let published = answers.filter(|answer| matches!(answer.status, AnswerStatus::Ok(_)));
        let description = "answers that are published without their coordinator";
        self.findings.push(Finding::forbid(Statement::NoCoordinator, description, published));
        disks.iter().for_each(|disk| disk.set_sync_latency(Duration::ZERO));
        coordinator.tasks().resume();
        self.cluster.wait_for_report(TENANT, job).await
    }

    async fn run_with_lost_worker(&mut self, job: JobId) -> Option<JobReport> {
        self.wait_for_first_execution().await;
        let makespan = self.apply_checks(|checks| checks.compute_reference_makespan());
        let delay = makespan * self.random.draw_count(1..6) as u32 / 10;
        // Sampled checks follow the job, and would look like recomputations.
        if let Ok(report) = timeout(delay, self.cluster.wait_for_report(TENANT, job)).await {
            return report;
        }
        let node = self.random.draw_count(1..self.cluster.nodes.len()) as NodeIndex;
        let loss_time = Instant::now();
        self.cluster.destroy_node(node);
        let report = self.cluster.wait_for_report(TENANT, job).await;
        self.findings.push(self.apply_checks(|c| c.check_recomputation(node, loss_time)));
        report
    }

    async fn run_with_slow_worker(&mut self, job: JobId) -> Option<JobReport> {
        let node = self.random.draw_count(1..self.cluster.nodes.len());
        let tasks = self.cluster.nodes[node].tasks();
        let throttle_node = async {
            loop {
                tasks.pause();
                sleep(9 * POLL_INTERVAL).await;
                tasks.resume();
                sleep(POLL_INTERVAL).await;
            }
        };
        let report = tokio::select! {
            biased;
            report = self.cluster.wait_for_report(TENANT, job) => report,
            never = throttle_node => never,
        };
        tasks.resume();
        self.findings.push(self.apply_checks(|c| c.check_stragglers(node as NodeIndex)));
        report
    }

    async fn run_beside_endless_steps(&mut self) {
        let durations =
            vec![Duration::from_secs(1_000_000); 2 * self.cluster.settings.count_slots()];
        for tenant in (1..=self.random.choose_value([1, 3, 40])).map(TenantId) {
            let graph = TimedGraph::create_independent(&durations, &mut self.random);
            self.cluster.create_tenant(tenant).await;
            self.cluster.upload_inputs(tenant, &graph).await;
            self.cluster.submit_job(tenant, &graph, "").await;
        }
        sleep(self.random.draw_duration(20_000)).await;
        for duration in [Duration::from_millis(2), Duration::from_secs(2)] {
            let graph = TimedGraph::create_independent(&[duration], &mut self.random);
            self.cluster.upload_inputs(TENANT, &graph).await;
            let start = Instant::now();
            let job = self.cluster.submit_job(TENANT, &graph, "").await;
            let report = self.cluster.wait_for_report(TENANT, job).await;
            self.findings.push(check_report(&graph, report.as_ref(), |_| true));
            if duration < MAX_TENANT_DELAY {
                let description = format!("a one-step job takes {:?}", start.elapsed());
                let ratio = start.elapsed().div_duration_f64(MAX_TENANT_DELAY);
                self.findings.push(Finding::new(Statement::Tenants, ratio, description));
            }
        }
    }

    async fn check_pins_after_lease(&mut self) {
        let nodes = self.cluster.trace.lock().nodes.clone();
        let list_pins = || {
            let counts =
                nodes.iter().map(|(i, node)| (*i, node.store().list_pinned_objects().len()));
            Vec::from_iter(counts.filter(|(_, count)| *count > 0))
        };
        // Sampled checks are runs of their own, so the lease starts with the last execution.
        let find_deadline = || {
            let ends = self.cluster.trace.lock().attempts.iter().map(|attempt| attempt.end).max();
            ends.map(|end| end + LEASE_TIME)
        };
        let is_due = || list_pins().is_empty() || find_deadline() < Some(Instant::now());
        wait_until(SAMPLING_TIMEOUT + LEASE_TIME, is_due).await;
        let description = "nodes with their pinned objects after the job";
        self.findings.push(Finding::forbid(Statement::LiveValues, description, list_pins()));
    }
}
