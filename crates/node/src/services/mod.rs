//! What every component of a node uses: its disk, network, control log and replicas.

mod await_memory;
mod clock;
mod connectivity;
mod cpu_history;
mod delegation;
mod graph_memory;
mod holds;
mod logged_state;
mod parts;
mod read_memory;
mod records;
mod request_budget;
mod speed;
mod starvation;
mod submission_queue;
mod write_pacing;

pub(crate) use await_memory::AwaitReservation;
pub(crate) use clock::ReadClock;
pub(crate) use graph_memory::{
    AssignedMemory, GraphReservation, QUEUED_APPLICATION_BYTES, STEP_STATE_BYTES,
    estimate_graph_bytes, estimate_queue_bytes,
};
pub(crate) use holds::{Hold, Release, RemotePins};
pub(crate) use parts::PendingParts;
pub(crate) use read_memory::BackgroundReader;
pub use read_memory::{MEMORY_WAIT_TIMEOUT, ObjectMemory, ReadMemory};
pub use request_budget::{RequestBudget, Reservation};
pub(crate) use submission_queue::{JobDemand, JobMemory};
pub(crate) use write_pacing::WritePacer;

use crate::component::Component;
use crate::options::NodeOptions;
use crate::types::JobSettings;
use hashfold_archive::{Archive, ArchiveOptions};
use hashfold_control::{Control, ControlError, Faults, JobEntry};
use hashfold_model::{ClusterView, Engine, JobId, NodeIndex, TenantId};
use hashfold_replication::{
    FaultReporter, FencingToken, ReadBarrier, Replication, ReplicationOptions,
};
use hashfold_store::{Disk, MeteredDisk, ObjectStore, ObjectStoreOptions};
use hashfold_transport::{Tasks, Transport, watch};
use logged_state::{LoggedDamage, LoggedDrainMark, LoggedPolicy, LoggedTombstones};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::{runtime, time::Instant};

/// Work on this many steps, records or hashes is too long for a runtime thread.
pub(crate) const LARGE_ITEM_COUNT: usize = 10_000;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Store(#[from] hashfold_store::Error),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("cannot start an execution thread: {0}")]
    Thread(#[from] std::io::Error),
}

pub type Services = Component<ServiceParts>;

pub struct ServiceParts {
    pub(crate) options: NodeOptions,
    pub(crate) index: NodeIndex,
    pub(crate) start_time: Instant,
    pub(crate) tasks: Tasks,
    pub(crate) transport: Transport,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) store: ObjectStore,
    pub(crate) control: Control,
    pub(crate) replication: Replication,
    pub(crate) archive: Archive,
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) view: watch::Receiver<Arc<ClusterView>>,
    pub(crate) remote_pins: RemotePins,
    pub(crate) speed: Arc<speed::SpeedSensors>,
    graph_memory: graph_memory::GraphMemory,
    submission_queue: submission_queue::SubmissionQueue,
    await_memory: await_memory::AwaitMemory,
    read_budget: RequestBudget,
    background_budgets: read_memory::BackgroundBudgets,
    /// Each write of step records that has failed, and is being repeated, has a clone.
    failing_writes: Arc<()>,
    next_serial: AtomicU64,
}

impl Services {
    pub(crate) async fn start(
        options: NodeOptions,
        disk: Arc<dyn Disk>,
        transport: Transport,
        tasks: Tasks,
        engine: Arc<dyn Engine>,
        reporter: Arc<dyn FaultReporter>,
        remote_pins: RemotePins,
    ) -> Result<Self, StartError> {
        transport.set_scale_options(*options.scale());
        let store_options = ObjectStoreOptions {
            memory_cache_bytes: options.memory_cache_bytes,
            disk_cache_bytes: options.disk_cache_bytes,
            ..ObjectStoreOptions::default()
        };
        let check_signal = Arc::new(tokio::sync::Notify::new());
        let disk = Arc::new(MeteredDisk::new(disk, check_signal.clone()));
        let store = ObjectStore::open(disk.clone(), store_options, &tasks)?;
        let control =
            Control::start(options.control.clone(), disk.clone(), transport.clone(), tasks.clone())
                .await?;
        let view = control.subscribe_view();
        let barrier_control = control.clone();
        let read_barrier = Some(ReadBarrier::new(move |upload_start| {
            let control = barrier_control.clone();
            let started_at = upload_start.unwrap_or_else(tokio::time::Instant::now);
            Box::pin(async move { control.wait_for_deferred_barrier(started_at).await.is_ok() })
        }));
        let tombstones = Some(Arc::new(LoggedTombstones(control.clone())) as _);
        let index = transport.get_local_index();
        let drain_mark = Some(Arc::new(LoggedDrainMark { control: control.clone(), index }) as _);
        let speed = Arc::new(speed::SpeedSensors::new(control.clone(), disk.clone(), check_signal));
        let replication = Replication::start(
            ReplicationOptions {
                start_time_ms: options.clock.read_unix_ms(),
                read_barrier,
                storage_policy: Some(Arc::new(LoggedPolicy(control.clone()))),
                tombstones,
                drain_mark,
                damage_log: Some(Arc::new(LoggedDamage { control: control.clone(), index })),
                speed_monitor: Some(speed.clone()),
                ..options.replication.clone()
            },
            disk.clone(),
            Arc::new(store.clone()),
            transport.clone(),
            tasks.clone(),
            view.clone(),
            reporter,
        )?;
        let archive = Archive::start(
            ArchiveOptions::new(
                options.clock.read_unix_ms(),
                options.memory_cache_bytes,
                *options.scale(),
            ),
            disk.clone(),
            Arc::new(store.clone()),
            replication.clone(),
            control.clone(),
            transport.clone(),
            tasks.clone(),
        )?;
        Ok(Self::from(ServiceParts {
            index: transport.get_local_index(),
            start_time: Instant::now(),
            graph_memory: Default::default(),
            submission_queue: Default::default(),
            await_memory: Default::default(),
            read_budget: RequestBudget::default(),
            background_budgets: Default::default(),
            failing_writes: Arc::default(),
            next_serial: AtomicU64::new(options.seed),
            options,
            tasks,
            transport,
            disk,
            store,
            control,
            replication,
            archive,
            engine,
            view,
            remote_pins,
            speed,
        }))
    }

    pub fn control(&self) -> &Control {
        &self.control
    }

    pub fn replication(&self) -> &Replication {
        &self.replication
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn store(&self) -> &ObjectStore {
        &self.store
    }

    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    pub fn tasks(&self) -> &Tasks {
        &self.tasks
    }

    /// Milliseconds since the Unix epoch. Call [`Self::synchronize_clock`] before a decision.
    pub fn read_clock_ms(&self) -> u64 {
        self.options.clock.read_unix_ms()
    }

    pub(crate) fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    pub(crate) fn is_reachable(&self, view: &ClusterView, node: NodeIndex) -> bool {
        node == self.index || view.is_up(node) && self.transport.is_reachable(node)
    }

    /// Runs `work` on the current task. If it covers many items, other tasks move to another
    /// thread first.
    pub(crate) fn run_in_place<T>(&self, item_count: usize, work: impl FnOnce() -> T) -> T {
        if item_count >= LARGE_ITEM_COUNT
            && runtime::Handle::current().runtime_flavor() == runtime::RuntimeFlavor::MultiThread
        {
            tokio::task::block_in_place(work)
        } else {
            work()
        }
    }

    /// A number that no other call returns, and that varies between processes.
    pub(crate) fn create_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn create_job_seed(&self) -> Vec<u8> {
        [self.create_serial().to_le_bytes(), u64::from(self.index).to_le_bytes()].concat()
    }

    /// The number of the tenant's removals that this node knows to have ended.
    pub(crate) fn get_closed_epoch(&self, tenant: TenantId) -> u64 {
        self.control.get_retention_status(tenant).get_closed_epoch()
    }

    /// The view is the one that writes use, which may follow the control log's state.
    pub(crate) fn read_write_condition(&self) -> hashfold_model::WriteCondition {
        let view_version = self.view.borrow().version();
        hashfold_model::WriteCondition { view_version, ..self.control.compute_write_condition() }
    }

    /// The token for everything that is stored or restored for `job`. Its epoch precedes every removal
    /// that begins after the job's end, so no late write of the job undoes one.
    pub(crate) fn read_fencing_token(&self, tenant: TenantId, job: JobId) -> FencingToken {
        // Read first: if the job has not ended afterwards, it had not in this epoch.
        let current_epoch = self.get_closed_epoch(tenant);
        let epoch = match self.control.get_job(job) {
            Ok(None | Some(JobEntry { end: None, .. })) => current_epoch,
            Ok(Some(entry)) if entry.spec.tenant == tenant => {
                JobSettings::from_entry(&entry).options.removal_epoch
            }
            _ => 0,
        };
        FencingToken { tenant, epoch }
    }

    pub(crate) fn get_faults(&self) -> Arc<Faults> {
        self.control.subscribe_faults().borrow().clone()
    }
}
