//! Decides when finished steps are recorded and reported. No other step waits for that.
//!
//! Every batch contacts most nodes, so workers write at intervals that grow with the cluster, and at
//! the same instants of their clocks, which lets replicas share syncs and relays share packets.
//! Clocks that disagree only cost packets. A worker's last steps of a run are written at once.

use super::Worker;
use super::recording::CompletedStep;
use super::{State, WorkerRun};
use hashfold_transport::run_with_deferral;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

const INTERVAL_MS_PER_NODE: u64 = 2;
const INTERVAL_BOUNDS_MS: (u64, u64) = (25, 400);
const MAX_CONCURRENT_BATCH_COUNT: usize = 2;
/// Relays delay a deferred batch by up to 300 ms, which must not delay the end of its run.
const MIN_WORK_FOR_DEFERRAL: Duration = Duration::from_millis(500);

impl State {
    fn is_batch_deferrable(&self) -> bool {
        self.completed.chunk_by(|a, b| a.ticket.run == b.ticket.run).all(|steps| {
            self.queue.estimate_remaining_time(steps[0].ticket.run) >= Some(MIN_WORK_FOR_DEFERRAL)
        })
    }
}

impl Worker {
    pub(super) async fn record_completed_steps(self) {
        let [prompt_permits, deferred_permits] =
            [(); 2].map(|()| Arc::new(Semaphore::new(MAX_CONCURRENT_BATCH_COUNT)));
        loop {
            self.completed_available.notified().await;
            let is_deferrable = self.wait_for_batch().await;
            let permits = if is_deferrable { &deferred_permits } else { &prompt_permits };
            let permit = permits.clone().acquire_owned().await;
            let (mut completed, is_deferrable) = {
                let mut state = self.state.lock();
                let is_deferrable = is_deferrable && state.is_batch_deferrable();
                state.is_batch_awaited = false;
                (std::mem::take(&mut state.completed), is_deferrable)
            };
            self.start_provisional_batches(&mut completed);
            if completed.is_empty() {
                continue;
            }
            let worker = self.clone();
            self.tasks.spawn(async move {
                let reports =
                    run_with_deferral(is_deferrable, worker.record_batch(completed, None)).await;
                drop(permit);
                worker.start_reports(reports);
            });
        }
    }

    /// Lets the batch grow. Returns whether it is deferrable.
    async fn wait_for_batch(&self) -> bool {
        let node_count = self.view.borrow().members().len() as u64;
        let (min_ms, max_ms) = INTERVAL_BOUNDS_MS;
        let interval_ms = (INTERVAL_MS_PER_NODE * node_count).clamp(min_ms, max_ms);
        let delay = Duration::from_millis(interval_ms - self.read_clock_ms() % interval_ms);
        let wait_until_awaited = async {
            while !self.state.lock().is_batch_awaited {
                self.completed_available.notified().await;
            }
        };
        tokio::time::timeout(delay, wait_until_awaited).await.is_err()
            && self.state.lock().is_batch_deferrable()
    }

    /// Moves the steps of each provisional run to a batch of their own, whose wait delays no other job.
    fn start_provisional_batches(&self, completed: &mut Vec<CompletedStep>) {
        let mut batches: BTreeMap<u64, (Arc<WorkerRun>, Vec<CompletedStep>)> = BTreeMap::new();
        for mut step in completed.extract_if(.., |step| step.provisional_run.is_some()) {
            let run = step.provisional_run.take().expect("the filter checked it");
            batches.entry(run.serial).or_insert((run, Vec::new())).1.push(step);
        }
        for (run, steps) in batches.into_values() {
            let worker = self.clone();
            self.tasks.spawn(async move {
                worker.start_reports(worker.record_batch(steps, Some(&run)).await);
            });
        }
    }
}
