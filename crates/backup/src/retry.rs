//! The two policies for failed requests: a bounded one for operations, and an unbounded one for sessions.

use crate::{Backup, BackupError, Result};
use futures::FutureExt;
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// For the requests of a restore or a prune. It covers the restart of a node.
pub const OPERATION_RETRY_TIMEOUT: Duration = Duration::from_secs(120);

pub fn compute_retry_interval(failure_count: u32) -> Duration {
    MAX_RETRY_INTERVAL.min(MIN_RETRY_INTERVAL * 2u32.pow(failure_count.min(8)))
}

/// Repeats an unavailable request until `timeout` after its first failure.
pub async fn retry_within<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    mut send_request: impl FnMut() -> F,
) -> Result<T> {
    let (mut deadline, mut failure_count) = (None, 0);
    loop {
        match send_request().await {
            Err(BackupError::Unavailable(error))
                if *deadline.get_or_insert(Instant::now() + timeout) > Instant::now() =>
            {
                tracing::warn!(error, "a request of the backup is repeated")
            }
            result => return result,
        }
        failure_count += 1;
        sleep(compute_retry_interval(failure_count)).await;
    }
}

pub async fn retry_operation<T, F: Future<Output = Result<T>>>(
    send_request: impl FnMut() -> F,
) -> Result<T> {
    retry_within(OPERATION_RETRY_TIMEOUT, send_request).await
}

impl Backup {
    /// Like [`Self::retry_request`] for a relayed read, but it fails if the file is missing or damaged.
    pub(crate) async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        mut read_file: impl FnMut() -> F,
    ) -> Result<T> {
        let classify_result = |result| match result {
            Err(error @ BackupError::Unavailable(_)) => Err(error),
            result => Ok(result),
        };
        self.retry_request(|| read_file().map(classify_result)).await
    }

    /// Repeats a request until it succeeds, so that an outage does not end the session. A refusal is
    /// repeated too, since an operator can end it at the server. The status and the metrics show each failure.
    pub(crate) async fn retry_request<T, F: Future<Output = Result<T>>>(
        &self,
        mut send_request: impl FnMut() -> F,
    ) -> T {
        let mut failure_count = 0u32;
        loop {
            match send_request().await {
                Ok(value) => return value,
                Err(error) => self.report_error(&error),
            }
            sleep(compute_retry_interval(failure_count)).await;
            failure_count = failure_count.saturating_add(1);
        }
    }
}
