//! Runs a session on one node, the *driver*, and lets every node wait for its progress.
//!
//! Two nodes may both be the driver for a moment. Only one of them can create the next manifest.

use crate::prune::PruneSlot;
use crate::retry::{MIN_RETRY_INTERVAL, compute_retry_interval};
use crate::session::run_session;
use crate::{Backup, BackupError, Result, read_clock_ms};
use bytes::Bytes;
use hashfold_control::HistoryPoint;
use hashfold_model::{ClusterView, NodeIndex, TenantId};
use hashfold_replication::Grant;
use hashfold_transport::{Lane, Rpc, watch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// How long a request waits for a round or a prune.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BackupProgress {
    /// The destination that the other fields describe.
    pub(crate) destination: Bytes,
    /// The last ticket that was taken before the last round whose objects are all saved.
    pub(crate) ticket: u64,
    /// The bucket has the log through this entry.
    pub(crate) log_point: HistoryPoint,
    /// The tenants whose objects it has only through an earlier entry.
    pub(crate) delayed_tenants: BTreeMap<TenantId, HistoryPoint>,
    /// The bucket has everything that was confirmed before this time.
    pub complete_through_ms: Option<u64>,
    pub lost_object_count: u64,
    /// The last failure since the last saved round.
    pub error: Option<BackupError>,
}

/// All values are 0 on the nodes that do not write the backup, apart from `error_count`.
#[derive(Default)]
pub struct DriverMetrics {
    pub is_driver: bool,
    /// The age of the oldest change that the bucket may lack. Before the first complete round, the time
    /// for which this node has been the driver.
    pub lag: Duration,
    pub pending_object_count: u64,
    pub lost_object_count: u64,
    pub has_error: bool,
    /// The failed requests and rounds since the node's start.
    pub error_count: u64,
}

/// What a response with results needs in the bucket: the log through `log_index`, and the objects that
/// `tenants` had then.
#[derive(Clone, Serialize, Deserialize)]
pub struct ResultNeeds {
    log_index: u64,
    tenants: Vec<TenantId>,
}

#[derive(Default)]
pub struct DriverState {
    pub progress: watch::Sender<BackupProgress>,
    /// The requests that wait for results, by their tickets.
    pub waiters: watch::Sender<BTreeMap<u64, ResultNeeds>>,
    pub round_request: Notify,
    pub prune_slot: watch::Sender<PruneSlot>,
    pub pending_object_count: AtomicU64,
    error_count: AtomicU64,
    selected_at_ms: AtomicU64,
    last_ticket: AtomicU64,
    needs_manifest_check: AtomicBool,
    /// On any node: the last progress that has released one of its responses.
    known_progress: Mutex<Arc<BackupProgress>>,
}

impl DriverState {
    fn take_ticket(&self) -> u64 {
        self.last_ticket.fetch_add(1, SeqCst) + 1
    }

    /// The last ticket, and whether the round must check the manifests first.
    pub fn begin_round(&self) -> (u64, bool) {
        (self.last_ticket.load(SeqCst), self.needs_manifest_check.swap(false, SeqCst))
    }

    /// Returns when a round that began after the call is saved with all its objects.
    pub async fn wait_for_complete_round(&self) {
        let (ticket, mut progress) = (self.take_ticket(), self.progress.subscribe());
        self.round_request.notify_one();
        drop(progress.wait_for(|progress| progress.ticket >= ticket).await);
    }
}

/// Removes a ticket from [`DriverState::waiters`].
struct WaiterGuard<'a>(&'a DriverState, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.waiters.send_if_modified(|waiters| {
            waiters.remove(&self.1);
            false
        });
    }
}

/// Waits for `needs`, or else for a complete round that begins after the request's arrival.
#[derive(Clone, Serialize, Deserialize)]
pub struct WaitForRound {
    destination: Bytes,
    needs: Option<ResultNeeds>,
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
    WaitForRound { destination, needs }: WaitForRound,
) -> (bool, BackupProgress) {
    let driver = &backup.driver;
    driver.needs_manifest_check.fetch_or(needs.is_none(), SeqCst);
    let ticket = driver.take_ticket();
    let is_reached = |progress: &BackupProgress| {
        progress.destination == destination
            && needs.as_ref().map_or(progress.ticket >= ticket, |n| backup.meets_needs(progress, n))
    };
    let mut receiver = driver.progress.subscribe();
    if !is_reached(&receiver.borrow()) {
        let _guard = WaiterGuard(driver, ticket);
        driver.waiters.send_modify(|waiters| waiters.extend(needs.clone().map(|n| (ticket, n))));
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
        self.driver.error_count.fetch_add(1, SeqCst);
        self.driver.progress.send_modify(|progress| {
            if progress.error.as_ref() != Some(error) {
                tracing::warn!(%error, "the backup is delayed");
                progress.error = Some(error.clone());
            }
        });
    }

    pub fn get_metrics(&self) -> DriverMetrics {
        let (driver, local_index) = (&self.driver, Some(self.transport.get_local_index()));
        let (error_count, selected_at_ms) =
            (driver.error_count.load(SeqCst), driver.selected_at_ms.load(SeqCst));
        if self.find_destination().is_none()
            || select_driver(&self.get_view()) != local_index
            || selected_at_ms == 0
        {
            return DriverMetrics { error_count, ..DriverMetrics::default() };
        }
        let progress = driver.progress.borrow();
        let start_ms = progress.complete_through_ms.unwrap_or(selected_at_ms);
        DriverMetrics {
            is_driver: true,
            lag: Duration::from_millis(read_clock_ms().saturating_sub(start_ms)),
            pending_object_count: driver.pending_object_count.load(SeqCst),
            lost_object_count: progress.lost_object_count,
            has_error: progress.error.is_some(),
            error_count,
        }
    }

    fn meets_needs(&self, progress: &BackupProgress, needs: &ResultNeeds) -> bool {
        let points = needs.tenants.iter().filter_map(|tenant| progress.delayed_tenants.get(tenant));
        // An unnoticed rollback may have replaced the entries that the bucket has.
        (points.chain([&progress.log_point]))
            .all(|point| point.get_index() >= needs.log_index && self.control.has_applied(*point))
    }

    /// Whether a request waits that `progress` would release.
    pub(crate) fn releases_waiter(&self, progress: &BackupProgress) -> bool {
        let (waiters, saved) =
            (self.driver.waiters.borrow().clone(), self.driver.progress.borrow().clone());
        waiters.values().any(|n| self.meets_needs(progress, n) && !self.meets_needs(&saved, n))
    }

    /// Whether a request waits that `progress` would not release, although no upload delays it.
    pub(crate) fn needs_later_round(
        &self,
        progress: &BackupProgress,
        has_uploads: impl Fn(TenantId) -> bool,
    ) -> bool {
        self.driver.waiters.borrow().values().any(|needs| {
            !self.meets_needs(progress, needs) && !needs.tenants.iter().copied().any(&has_uploads)
        })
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

    async fn run_while_selected(self: &Arc<Self>, destination: &Bytes) -> Infallible {
        let (mut views, local_index) =
            (self.control.subscribe_view(), Some(self.transport.get_local_index()));
        loop {
            drop(views.wait_for(|view| select_driver(view) == local_index).await);
            let progress = BackupProgress { destination: destination.clone(), ..<_>::default() };
            self.driver.progress.send_replace(progress);
            self.driver.selected_at_ms.store(read_clock_ms(), SeqCst);
            let wait_for_successor =
                async { drop(views.wait_for(|view| select_driver(view) != local_index).await) };
            let run_sessions = async {
                let (mut failure_count, mut is_damaged) = (0u32, false);
                loop {
                    self.control.wait_until_ready().await;
                    let ticket = self.driver.progress.borrow().ticket;
                    let Err(error) = run_session(self, destination, is_damaged).await;
                    // No later session may report a damaged backup as current before it finds the damage.
                    is_damaged |= matches!(error, BackupError::Invalid(_));
                    self.report_error(&error);
                    if self.driver.progress.borrow().ticket != ticket {
                        failure_count = 0;
                    }
                    sleep(compute_retry_interval(failure_count)).await;
                    failure_count = failure_count.saturating_add(1);
                }
            };
            tokio::select! {
                biased;
                () = wait_for_successor => {}
                () = run_sessions => {}
            }
        }
    }

    /// `None` if no driver answers within a few seconds.
    pub(crate) async fn call_driver<R: Rpc + Clone>(&self, request: R) -> Option<R::Reply> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(node) = select_driver(&self.get_view())
                && let call = self.transport.call(node, request.clone(), 2 * WAIT_TIMEOUT)
                && let Some(Ok(reply)) = self.control.run_while_up(node, call).await
            {
                return Some(reply);
            }
            sleep(MIN_RETRY_INTERVAL).await;
        }
        None
    }

    async fn wait_for_round(
        &self,
        destination: &Bytes,
        needs: Option<ResultNeeds>,
    ) -> (bool, BackupProgress) {
        let reply =
            self.call_driver(WaitForRound { destination: destination.clone(), needs }).await;
        reply.filter(|(_, progress)| progress.destination == destination).unwrap_or_else(|| {
            let error =
                BackupError::Unavailable("the node that writes the backup does not answer".into());
            (false, BackupProgress { error: Some(error), ..BackupProgress::default() })
        })
    }

    /// Whether `destination` has everything that was confirmed before the call. It waits a few seconds
    /// for that.
    pub async fn read_progress(&self, destination: &Bytes) -> Result<(bool, BackupProgress)> {
        let (is_complete, mut progress) = self.wait_for_round(destination, None).await;
        self.control.wait_for_read_barrier().await?;
        if !self.control.get_loss_registry()?.get_unacknowledged_segments().is_empty() {
            let message = "the cluster has lost segments, whose last records the backup may lack";
            progress.error = Some(BackupError::Unavailable(message.into()));
            return Ok((false, progress));
        }
        Ok((is_complete && progress.lost_object_count == 0, progress))
    }

    /// With a synchronous backup, returns once the bucket has each publication and fault that any node
    /// could read before the call, and the objects that `tenant` could read then. Otherwise it returns at once.
    pub async fn wait_for_publications(&self, tenant: TenantId) -> Result<()> {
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
        let mut tenants = vec![tenant, Grant::for_internal_object().tenant];
        tenants.extend(self.control.get_shares().iterate_received(tenant).map(|share| share.owner));
        tenants.sort_unstable();
        tenants.dedup();
        let needs = ResultNeeds { log_index: self.control.get_last_result_index(), tenants };
        let known_progress = self.driver.known_progress.lock().clone();
        if known_progress.destination == destination && self.meets_needs(&known_progress, &needs) {
            return Ok(());
        }
        let (is_saved, progress) = self.wait_for_round(&destination, Some(needs)).await;
        if !is_saved {
            let cause = progress.error.map_or("it is uploading".into(), |error| error.to_string());
            let message = format!("the synchronous backup lacks the latest results: {cause}");
            return Err(BackupError::Unavailable(message));
        }
        *self.driver.known_progress.lock() = Arc::new(progress);
        Ok(())
    }
}
