//! Reports steps to their run's owner, and keeps the reports of a job for the owner's successor.

use super::Worker;
use super::cancellation::ReportGuard;
use crate::rpc::takeover::RetainedReports;
use crate::rpc::{CALL_TIMEOUT, ReportSteps};
use hashfold_model::{Map, StepIndex, wire};
use hashfold_scheduler::{Binding, FinishedStep, Report, RunId, RunOwner, StepReport, StepResult};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const REPORT_ATTEMPT_COUNT: usize = 3;
/// Retained reports take at most this fraction of `NodeOptions::graph_memory_bytes`.
const GRAPH_MEMORY_DIVISOR: u64 = 8;
/// A replay is one message.
const MAX_RETAINED_BYTES: u64 = 512 << 20;

/// Has a permit for each byte of reports that the node's runs may retain together.
pub(super) fn create_report_budget(graph_memory_bytes: u64) -> Arc<Semaphore> {
    let size_bytes = MAX_RETAINED_BYTES.min(graph_memory_bytes / GRAPH_MEMORY_DIVISOR);
    Arc::new(Semaphore::new(size_bytes as usize))
}

/// The finished first executions of one run. A successor finds any others in the records.
#[derive(Default)]
pub(super) struct ReportLog {
    /// They have left the queue, and wait for their records.
    pub recording_steps: Map<StepIndex, Binding>,
    pub batches: Vec<(RetainedReports, OwnedSemaphorePermit)>,
}

impl ReportLog {
    /// `encoding` is that of `reports`.
    fn add_reports(&mut self, reports: &[StepReport], encoding: Vec<u8>, budget: &Arc<Semaphore>) {
        let is_retained = |report: &&StepReport| match report.result {
            StepResult::Finished(_) => self.recording_steps.remove(&report.step).is_some(),
            StepResult::Faulted => {
                self.recording_steps.remove(&report.step);
                false
            }
            _ => false,
        };
        let steps: Vec<StepIndex> =
            reports.iter().filter(is_retained).map(|report| report.step).collect();
        let size_bytes = size_of::<RetainedReports>() + size_of_val(&steps[..]) + encoding.len();
        if !steps.is_empty()
            && let Ok(size_bytes) = u32::try_from(size_bytes)
            && let Ok(permit) = budget.clone().try_acquire_many_owned(size_bytes)
        {
            self.batches.push((RetainedReports { steps, encoding: encoding.into() }, permit));
        }
    }
}

impl Worker {
    pub(super) fn start_reports(
        &self,
        reports: Vec<(RunId, StepReport)>,
        mut guards: BTreeMap<RunId, ReportGuard>,
    ) {
        let mut runs: BTreeMap<RunId, Vec<StepReport>> = BTreeMap::new();
        reports.into_iter().for_each(|(run, report)| runs.entry(run).or_default().push(report));
        for (run, steps) in runs {
            self.tasks.spawn(self.clone().report_steps(run, steps, guards.remove(&run)));
        }
    }

    /// A finished step is either in a successor's replay, or reported to it.
    async fn report_steps(
        self,
        id: RunId,
        mut steps: Vec<StepReport>,
        _guard: Option<ReportGuard>,
    ) {
        let count = steps.len() as u32;
        let (Some(run), Some(mut status)) = ({
            let mut state = self.state.lock();
            (state.queue.find_attachment(id).cloned(), self.get_run_status(&mut state, id))
        }) else {
            return;
        };
        // The owner keeps no more of them than this, and queues the reports of all its workers.
        for report in &mut steps {
            if let StepResult::Finished(FinishedStep { diagnostic, .. }) = &mut report.result {
                *diagnostic = run.diagnostic_budget.copy_diagnostic(diagnostic);
            }
        }
        let ownership = {
            let encoding = run.context.allows_takeover().then(|| wire::encode_presized(&steps));
            let mut log = run.report_log.lock();
            if let Some(encoding) = encoding {
                log.add_reports(&steps, encoding, &self.report_budget);
            }
            *run.ownership.borrow()
        };
        if !ownership.is_orphaned {
            status.active_count = status.active_count.saturating_sub(count);
            let sending = self.send_report(id, ownership.owner, Report { steps, status });
            tokio::select! {
                biased;
                is_acknowledged = sending => if !is_acknowledged {
                    self.orphan_run(id, ownership.owner);
                },
                () = run.wait_for_successor(ownership.owner) => {}
            }
        }
        let queue = &mut self.state.lock().queue;
        if queue.find_attachment(id).is_some_and(|current| Arc::ptr_eq(current, &run)) {
            queue.acknowledge_reports(id, count);
        }
    }

    /// Returns whether `owner` has acknowledged `report`.
    async fn send_report(&self, run: RunId, owner: RunOwner, report: Report) -> bool {
        let report = Arc::new(report);
        for _ in 0..REPORT_ATTEMPT_COUNT {
            let request = ReportSteps { run, report: report.clone() };
            let call = self.transport.call(owner.node, request, CALL_TIMEOUT);
            let start_time = tokio::time::Instant::now();
            match call.await {
                Ok(is_acknowledged) => {
                    if owner.node != self.index {
                        self.state.lock().queue.record_round_trip(start_time.elapsed());
                    }
                    return is_acknowledged;
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
        false
    }
}
