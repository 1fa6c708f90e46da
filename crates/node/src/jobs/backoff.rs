//! Delays a job whose coordinators keep failing, so that a job that crashes nodes leaves the cluster
//! time for the others.
//!
//! No number of failures proves that a job is their cause, so none ends it.

use super::Jobs;
use super::supervisor::LiveJob;
use hashfold_control::{Command, JobEntry};
use hashfold_model::Kind;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const RETRY_DELAY: Duration = Duration::from_millis(100);
pub(super) const MIN_DELAYED_FAILURE_COUNT: u32 = 3;
/// Half of it exceeds the time for which a cancelled job is prepared. So a job that crashes nodes
/// while it is loaded still ends.
const MAX_DELAY: Duration = Duration::from_secs(64);

impl Jobs {
    /// Counts a failure that the log has missed, as when all nodes crash at once. The new epoch ends
    /// the caller's task, and starts another.
    pub(super) async fn record_restart(&self, entry: &JobEntry) {
        let command = Command::RestartJob { job: entry.id, epoch: entry.epoch };
        while self.control.propose(command.clone()).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    }

    /// The earlier epochs of the job, without those that ended in a clean stop or a move.
    pub(super) fn count_failures(&self, entry: &JobEntry) -> u32 {
        (0..entry.epoch).filter(|epoch| !self.control.is_job_epoch_clean(entry.id, *epoch)).count()
            as u32
    }

    /// The delay is random, which separates the jobs that failed together.
    pub(super) async fn wait_for_backoff(&self, entry: &JobEntry, live: &LiveJob) {
        let failure_count = self.count_failures(entry);
        let Some(exponent) = failure_count.checked_sub(MIN_DELAYED_FAILURE_COUNT) else { return };
        let end_time = *live.backoff_end_time.get_or_init(|| {
            let limit = MAX_DELAY.min(Duration::from_secs(2_u64.saturating_pow(exponent)));
            let random = Kind::Blob.hash_bytes(&self.create_job_seed()).get_prefix();
            Instant::now() + limit.mul_f64(0.5 + 0.5 * (random as f64 / u64::MAX as f64))
        });
        live.status.lock().waiting_for = Some(format!(
            "the end of a delay, since its coordinator has failed {failure_count} times"
        ));
        // A job that has failed again since its cancellation serves the delay.
        if entry.is_cancel_requested {
            sleep_until(end_time).await;
        } else {
            live.cancel_requested.run_until_cancelled(sleep_until(end_time)).await;
        }
        live.status.lock().waiting_for = None;
    }
}
