//! Runs a session on one node, the *driver*, and lets every node wait for its progress.
//!
//! Two nodes may both be the driver for a moment. Only one of them can create the next manifest.

use crate::session::Session;
use crate::{Backup, BackupError, Result};
use bytes::Bytes;
use hashfold_control::HistoryPoint;
use hashfold_model::{ClusterView, NodeIndex};
use hashfold_transport::{Lane, Rpc, watch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// The pause between two rounds while no request waits.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// How long a request waits for a round.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BackupProgress {
    /// The destination that the other fields describe.
    destination: Bytes,
    /// The last ticket that was taken before the last complete round.
    ticket: u64,
    log_point: HistoryPoint,
    /// The bucket has everything that was confirmed before this time.
    pub complete_through_ms: Option<u64>,
    pub lost_object_count: u64,
    /// The last failure since the last complete round.
    pub error: Option<String>,
}

#[derive(Default)]
pub struct DriverState {
    progress: watch::Sender<BackupProgress>,
    last_ticket: AtomicU64,
    needs_manifest_check: AtomicBool,
    round_request: Notify,
    /// On any node: a destination, and a log entry that it is known to have.
    saved_log_point: Mutex<(Bytes, HistoryPoint)>,
}

/// Waits for the entry `log_index`, or else for a round that begins after the request's arrival.
#[derive(Serialize, Deserialize)]
pub struct WaitForRound {
    destination: Bytes,
    log_index: Option<u64>,
}

impl Rpc for WaitForRound {
    const METHOD: u16 = 603;
    const LANE: Lane = Lane::Small;
    /// Whether the wait succeeded.
    type Reply = (bool, BackupProgress);
}

pub async fn handle_wait(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    WaitForRound { destination, log_index }: WaitForRound,
) -> (bool, BackupProgress) {
    let driver = &backup.driver;
    driver.needs_manifest_check.fetch_or(log_index.is_none(), SeqCst);
    let ticket = driver.last_ticket.fetch_add(1, SeqCst) + 1;
    let is_reached = |progress: &BackupProgress| {
        progress.destination == destination
            && log_index.map_or(progress.ticket >= ticket, |index| {
                backup.includes_entry(progress.log_point, index)
            })
    };
    let mut receiver = driver.progress.subscribe();
    if !is_reached(&receiver.borrow()) {
        driver.round_request.notify_one();
        drop(timeout(WAIT_TIMEOUT, receiver.wait_for(is_reached)).await);
    }
    let progress = driver.progress.borrow().clone();
    (is_reached(&progress), progress)
}

/// Any fixed position on the ring selects a node that rarely changes.
fn select_driver(view: &ClusterView) -> Option<NodeIndex> {
    view.select_holders(0).first().copied()
}

impl Backup {
    pub(crate) fn report_error(&self, error: &BackupError) {
        let message = Some(error.to_string());
        self.driver.progress.send_modify(|progress| {
            if progress.error != message {
                tracing::warn!(%error, "the backup is delayed");
                progress.error = message;
            }
        });
    }

    /// Whether a backup through `point` has the entry `log_index` of the present log.
    fn includes_entry(&self, point: HistoryPoint, log_index: u64) -> bool {
        point.get_index() >= log_index && self.control.has_applied(point)
    }

    fn find_destination(&self) -> Option<Bytes> {
        let state = self.control.get_backup_state();
        state.settings.as_ref().filter(|_| !state.is_restoring()).map(|s| s.destination.clone())
    }

    pub(crate) async fn run_driver(self: Arc<Self>) {
        let mut states = self.control.subscribe_backup_state();
        loop {
            states.mark_unchanged();
            let Some(destination) = self.find_destination() else {
                self.replication.discard_record_feed();
                _ = states.changed().await;
                continue;
            };
            let wait_for_change = async {
                while self.find_destination().as_ref() == Some(&destination) {
                    _ = states.changed().await;
                }
            };
            tokio::select! {
                biased;
                () = wait_for_change => {}
                _ = self.run_while_selected(&destination) => {}
            }
        }
    }

    async fn run_while_selected(&self, destination: &Bytes) -> Infallible {
        let (mut views, local_index) =
            (self.control.subscribe_view(), Some(self.transport.get_local_index()));
        loop {
            drop(views.wait_for(|view| select_driver(view) == local_index).await);
            let progress = BackupProgress { destination: destination.clone(), ..<_>::default() };
            self.driver.progress.send_replace(progress);
            let wait_for_successor =
                async { drop(views.wait_for(|view| select_driver(view) != local_index).await) };
            let run_sessions = async {
                for failure_count in 0.. {
                    let Err(error) = self.run_session(destination).await;
                    self.report_error(&error);
                    sleep(compute_retry_interval(failure_count)).await;
                }
            };
            tokio::select! {
                biased;
                () = wait_for_successor => {}
                () = run_sessions => {}
            }
        }
    }

    async fn run_session(&self, destination: &Bytes) -> Result<Infallible> {
        self.control.wait_until_ready().await;
        let (mut session, mut failure_count) = (Session::open(self, destination.clone()).await?, 0);
        loop {
            let ticket = self.driver.last_ticket.load(SeqCst);
            if self.driver.needs_manifest_check.swap(false, SeqCst) {
                session.check_manifests().await?;
            }
            match session.run_round().await? {
                Ok(round) => {
                    self.driver.progress.send_replace(BackupProgress {
                        destination: destination.clone(),
                        ticket,
                        log_point: round.log_point,
                        complete_through_ms: Some(round.started_at_ms),
                        lost_object_count: round.lost_object_count,
                        error: None,
                    });
                    failure_count = 0;
                    drop(timeout(ROUND_INTERVAL, self.driver.round_request.notified()).await);
                }
                Err(error) => {
                    self.report_error(&error);
                    sleep(compute_retry_interval(failure_count)).await;
                    failure_count += 1;
                }
            }
        }
    }

    async fn wait_for_round(
        &self,
        destination: &Bytes,
        log_index: Option<u64>,
    ) -> (bool, BackupProgress) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while Instant::now() < deadline {
            let request = WaitForRound { destination: destination.clone(), log_index };
            if let Some(node) = select_driver(&self.get_view())
                && let call = self.transport.call(node, request, 2 * WAIT_TIMEOUT)
                && let Some(Ok((is_reached, progress))) =
                    self.control.run_while_up(node, call).await
                && progress.destination == destination
            {
                return (is_reached, progress);
            }
            sleep(MIN_RETRY_INTERVAL).await;
        }
        let error = Some("the node that writes the backup does not answer".into());
        (false, BackupProgress { error, ..BackupProgress::default() })
    }

    /// Whether `destination` has everything that was confirmed before the call. It waits a few seconds
    /// for that.
    pub async fn read_progress(&self, destination: &Bytes) -> Result<(bool, BackupProgress)> {
        let (is_complete, mut progress) = self.wait_for_round(destination, None).await;
        self.control.wait_for_read_barrier().await?;
        if !self.control.get_loss_registry()?.get_unacknowledged_segments().is_empty() {
            let message = "the cluster has lost segments, whose last records the backup may lack";
            progress.error = Some(message.into());
            return Ok((false, progress));
        }
        Ok((is_complete && progress.lost_object_count == 0, progress))
    }

    /// With a synchronous backup, returns once the bucket has each publication and fault that any node
    /// could read before the call. Otherwise it returns at once.
    pub async fn wait_for_publications(&self) -> Result<()> {
        let find_destination = || {
            let settings = self.control.get_backup_state().settings.clone()?;
            settings.is_synchronous.then_some(settings.destination)
        };
        if find_destination().is_none() {
            return Ok(());
        }
        // The caller may have read another node's reply, or a table that is ahead of the state.
        self.control.wait_for_read_barrier().await?;
        let Some(destination) = find_destination() else { return Ok(()) };
        let log_index = self.control.get_last_result_index();
        let (saved_destination, saved_point) = self.driver.saved_log_point.lock().clone();
        if saved_destination == destination && self.includes_entry(saved_point, log_index) {
            return Ok(());
        }
        let (is_saved, progress) = self.wait_for_round(&destination, Some(log_index)).await;
        if !is_saved {
            let cause = progress.error.unwrap_or_else(|| "it is uploading".into());
            let message = format!("the synchronous backup lacks the latest results: {cause}");
            return Err(BackupError::Unavailable(message));
        }
        *self.driver.saved_log_point.lock() = (destination, progress.log_point);
        Ok(())
    }
}

pub fn compute_retry_interval(failure_count: u32) -> Duration {
    MAX_RETRY_INTERVAL.min(MIN_RETRY_INTERVAL * 2u32.pow(failure_count.min(8)))
}
