//! What the driver publishes to the rest of the node. No reader waits for the driver.

use crate::backup::{BackupState, CaptureSlot};
use crate::consensus::BarrierProgress;
use crate::lifecycle::Lifecycle;
use crate::log_space::LogSpace;
use crate::state::{DivergenceReport, Faults, State};
use crate::suspension::SuspendDetector;
use crate::table::LocalTable;
use crate::{Stamp, Token};
use hashfold_model::{ClusterView, DiskId, Hash, NodeIndex};
use hashfold_transport::{Tasks, Transport, watch};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlStatus {
    pub leader: Option<NodeIndex>,
    pub term: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    pub incarnation: u32,
    pub is_ready: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct LeaseStatus {
    /// `None` also while the table is incomplete.
    pub expires_at: Option<Instant>,
    /// Every member has applied this entry.
    pub propagated_index: u64,
}

pub struct Shared {
    pub transport: Transport,
    pub tasks: Tasks,
    pub table: LocalTable,
    /// The default value until the node is a member. The table is never behind it.
    pub state: watch::Sender<State>,
    /// Empty until the node's first lease. An old copy of its disk would otherwise act as a replica
    /// of a membership that has moved on (I5).
    pub view: watch::Sender<Arc<ClusterView>>,
    pub faults: watch::Sender<Arc<Faults>>,
    /// Every fault in `faults` was committed before this time.
    pub faults_changed_at: Mutex<Instant>,
    pub backup: watch::Sender<Arc<BackupState>>,
    pub capture: CaptureSlot,
    /// The node was told of a restore from a backup, and runs no job before its end.
    awaits_restore: bool,
    pub jobs: watch::Sender<()>,
    pub lease: watch::Sender<LeaseStatus>,
    suspend_detector: SuspendDetector,
    pub status: Mutex<ControlStatus>,
    /// `None` until the node is a member.
    pub stamp: Mutex<Option<(DiskId, Stamp)>>,
    /// The tokens in the log file, for a node that has no state before it is a member.
    pub saved_tokens: Mutex<Arc<BTreeMap<Hash, Token>>>,
    /// The latest barrier ticket that a reader took.
    pub barrier_ticket: AtomicU64,
    pub barrier: watch::Sender<BarrierProgress>,
    /// See [`crate::Control::set_cut_off`].
    pub is_cut_off: AtomicBool,
    pub local_space: Mutex<Option<LogSpace>>,
    /// As of the leader's last heartbeat.
    pub majority_space: Mutex<Option<LogSpace>>,
    /// Tells the driver of a new ticket or a damaged table.
    pub wakeup: Arc<Notify>,
    pub lifecycle: Mutex<Lifecycle>,
    /// This node's last report. It does not serve while `state` lacks it.
    pub divergence_report: watch::Sender<Option<DivergenceReport>>,
    /// Set once a committed entry cannot be decoded. No later one is applied.
    pub decoding_error: tokio::sync::SetOnce<crate::ControlError>,
}

impl Shared {
    pub fn new(
        transport: Transport,
        tasks: Tasks,
        table: LocalTable,
        wakeup: Arc<Notify>,
        suspend_detector: SuspendDetector,
        awaits_restore: bool,
        divergence_report: watch::Sender<Option<DivergenceReport>>,
    ) -> Self {
        Self {
            transport,
            tasks,
            table,
            state: watch::Sender::default(),
            view: watch::Sender::default(),
            faults: watch::Sender::default(),
            faults_changed_at: Mutex::new(Instant::now()),
            backup: watch::Sender::default(),
            capture: CaptureSlot::default(),
            awaits_restore,
            jobs: watch::Sender::default(),
            lease: watch::Sender::default(),
            suspend_detector,
            status: Mutex::default(),
            stamp: Mutex::default(),
            saved_tokens: Mutex::default(),
            barrier_ticket: AtomicU64::new(0),
            barrier: watch::Sender::default(),
            is_cut_off: AtomicBool::new(false),
            local_space: Mutex::default(),
            majority_space: Mutex::default(),
            wakeup,
            lifecycle: Mutex::default(),
            divergence_report,
            decoding_error: Default::default(),
        }
    }

    pub fn is_member(&self) -> bool {
        matches!(*self.lifecycle.lock(), Lifecycle::Member)
    }

    pub fn has_lease(&self) -> bool {
        self.is_lease_valid(&self.lease.borrow())
    }

    pub fn is_lease_valid(&self, lease: &LeaseStatus) -> bool {
        lease.expires_at.is_some_and(|expires_at| {
            !self.suspend_detector.is_lease_void(expires_at) && Instant::now() < expires_at
        })
    }

    fn has_view(&self) -> bool {
        !self.view.borrow().members().is_empty()
    }

    fn publish_view(&self) {
        let view = self.state.borrow().create_view();
        self.view.send_replace(Arc::new(view));
    }

    /// With the state or a lease, the node would run jobs whose inputs are not loaded yet.
    fn is_restore_unexpected(&self) -> bool {
        !self.awaits_restore && self.backup.borrow().is_restoring()
    }

    pub fn find_unlogged_report(&self) -> Option<DivergenceReport> {
        let report = *self.divergence_report.borrow();
        report.filter(|report| !self.state.borrow().divergence.contains_report(report))
    }

    pub fn publish_lease(&self, lease: LeaseStatus) {
        if self.is_restore_unexpected() || self.find_unlogged_report().is_some() {
            return;
        }
        if self.is_lease_valid(&lease) && !self.has_view() {
            self.publish_view();
        }
        self.lease.send_if_modified(|known| std::mem::replace(known, lease) != lease);
    }

    pub fn publish_state(&self, state: &State) {
        if !Arc::ptr_eq(&self.backup.borrow(), &state.backup) {
            self.backup.send_replace(state.backup.clone());
        }
        if self.is_restore_unexpected() {
            return;
        }
        // Faults go first, so a reader that sees the new state also sees its faults.
        if !Arc::ptr_eq(&self.faults.borrow(), &state.faults) {
            if self.faults.borrow().count() != state.faults.count() {
                *self.faults_changed_at.lock() = Instant::now();
            }
            self.faults.send_replace(state.faults.clone());
        }
        let previous = self.state.send_replace(state.clone());
        let has_new_members = previous.membership.version != state.membership.version;
        if (has_new_members || previous.stability != state.stability) && self.has_view() {
            self.publish_view();
        }
        if has_new_members || !Arc::ptr_eq(&previous.unfinished_jobs, &state.unfinished_jobs) {
            self.jobs.send_replace(());
        }
    }
}
