//! One node of a cluster: a voter, a replica holder, a worker, and the coordinator of some jobs.
//!
//! It reaches the outside only through the [`Disk`], [`Transport`] and [`Engine`] that it is
//! given, so the simulation runs this same code.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod billing;
mod coordinator;
mod faults;
mod jobs;
mod maintenance;
mod options;
mod rpc;
mod worker;

pub use billing::InexactCharges;
pub use hashfold_scheduler::PlacementPolicy;
pub use jobs::{
    Answer, AnswerStatus, DeletionStatus, Estimate, JobError, JobOptions, JobReport, JobState,
    JobStatus, NodeTotals, ProcedureUsage, Timeline, TimelineSample, extract_ancestry,
};
pub use maintenance::{HealthReport, HealthSurvey};
pub use options::NodeOptions;
pub use worker::WorkerLoad;

use hashfold_archive::{Archive, ArchiveOptions};
use hashfold_control::{Command, Control, ControlError};
use hashfold_model::{ClusterView, Engine, Map, NodeIndex, TenantId};
use hashfold_replication::{ReadBarrier, Replication, ReplicationOptions};
use hashfold_store::{Disk, ObjectStore, ObjectStoreOptions};
use hashfold_transport::{Rpc, Tasks, Transport, watch};
use std::{ops::Deref, sync::Arc, time::Duration};
use tokio::{runtime, time::Instant};

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Store(#[from] hashfold_store::Error),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("cannot start an execution thread: {0}")]
    Thread(#[from] std::io::Error),
}

/// A handle to a running node. It stops when its `Tasks` shut down.
#[derive(Clone)]
pub struct Node(Arc<Services>);

/// The parts of a node.
pub struct Services {
    options: NodeOptions,
    index: NodeIndex,
    start_time: Instant,
    tasks: Tasks,
    transport: Transport,
    disk: Arc<dyn Disk>,
    losses: maintenance::LossCache,
    returns: maintenance::ReturnWatch,
    store: ObjectStore,
    control: Control,
    replication: Replication,
    archive: Archive,
    engine: Arc<dyn Engine>,
    view: watch::Receiver<Arc<ClusterView>>,
    worker: worker::Worker,
    runs: coordinator::RunRegistry,
    jobs: jobs::JobRegistry,
    reviews: faults::Reviews,
    samples: faults::RunningSamples,
    inexact_charges: parking_lot::Mutex<Map<TenantId, InexactCharges>>,
}

impl Deref for Node {
    type Target = Services;

    fn deref(&self) -> &Services {
        &self.0
    }
}

impl Node {
    /// Returns before the cluster has formed. See `Control::wait_until_ready`.
    pub async fn start(
        options: NodeOptions,
        disk: Arc<dyn Disk>,
        transport: Transport,
        tasks: Tasks,
        engine: Arc<dyn Engine>,
    ) -> Result<Self, StartError> {
        let store_options = ObjectStoreOptions {
            memory_cache_bytes: options.memory_cache_bytes,
            disk_cache_bytes: options.disk_cache_bytes,
            ..ObjectStoreOptions::default()
        };
        let store = ObjectStore::open(disk.clone(), store_options, &tasks)?;
        let control =
            Control::start(options.control.clone(), disk.clone(), transport.clone(), tasks.clone())
                .await?;
        let view = control.subscribe_view();
        let (reporter, conflicts) = faults::create_reporter();
        let barrier_control = control.clone();
        let read_barrier = Some(ReadBarrier::new(move || {
            let control = barrier_control.clone();
            Box::pin(async move { control.wait_for_read_barrier().await.is_ok() })
        }));
        let tombstones = Some(Arc::new(jobs::LoggedTombstones(control.clone())) as _);
        let replication = Replication::start(
            ReplicationOptions { read_barrier, tombstones, ..options.replication.clone() },
            disk.clone(),
            Arc::new(store.clone()),
            transport.clone(),
            tasks.clone(),
            view.clone(),
            reporter,
        )?;
        let archive = Archive::start(
            ArchiveOptions::new(options.clock_origin_ms),
            disk.clone(),
            Arc::new(store.clone()),
            replication.clone(),
            control.clone(),
            transport.clone(),
            tasks.clone(),
        )?;
        let index = transport.get_local_index();
        let (worker, releases) = worker::Worker::new(&options, index);
        let node = Self(Arc::new(Services {
            worker,
            runs: coordinator::RunRegistry::new(options.seed),
            jobs: jobs::JobRegistry::default(),
            reviews: faults::Reviews::new(),
            samples: faults::RunningSamples::default(),
            start_time: Instant::now(),
            options,
            index,
            tasks,
            transport,
            disk,
            losses: Default::default(),
            returns: Default::default(),
            inexact_charges: Default::default(),
            store,
            control,
            replication,
            archive,
            engine,
            view,
        }));
        node.start_worker(releases)?;
        node.start_coordinator();
        node.start_job_supervisor();
        node.start_retention_tasks();
        node.start_maintenance();
        node.tasks.spawn(node.clone().probe_disks());
        node.tasks.spawn(node.clone().commit_conflicts(conflicts));
        node.tasks.spawn(node.clone().complete_abandoned_faults());
        node.tasks.spawn(node.clone().resume_abandoned_samples());
        node.tasks.spawn(node.clone().sweep_jobs());
        node.register(|node, _, request| node.serve_review(request));
        Ok(node)
    }

    /// A hung disk is noticed only when its node fails to sync an entry. Until then it holds up
    /// uploads and its own jobs, so the leader of an idle log commits an empty entry.
    async fn probe_disks(self) {
        loop {
            let applied_index = self.control.get_status().applied_index;
            tokio::time::sleep(DISK_PROBE_INTERVAL).await;
            let status = self.control.get_status();
            if status.leader == Some(self.index) && status.applied_index == applied_index {
                self.control.propose(Command::Batch(Vec::new())).await.ok();
            }
        }
    }

    fn register<R: Rpc, F: Future<Output = R::Reply> + Send + 'static>(
        &self,
        handler: fn(Node, NodeIndex, R) -> F,
    ) {
        self.transport.register_weakly(&self.0, move |services, from, request| {
            handler(Node(services), from, request)
        });
    }
}

impl Services {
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

    /// Milliseconds since the Unix epoch. No decision depends on it.
    pub fn read_clock_ms(&self) -> u64 {
        self.options.clock_origin_ms + self.start_time.elapsed().as_millis() as u64
    }

    fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    fn is_reachable(&self, view: &ClusterView, node: NodeIndex) -> bool {
        node == self.index || view.is_up(node) && self.transport.is_reachable(node)
    }

    /// Runs `work` on the current task. If it covers many items, other tasks move to another
    /// thread first.
    fn run_in_place<T>(&self, item_count: usize, work: impl FnOnce() -> T) -> T {
        const LARGE_ITEM_COUNT: usize = 10_000;
        if item_count >= LARGE_ITEM_COUNT
            && runtime::Handle::current().runtime_flavor() == runtime::RuntimeFlavor::MultiThread
        {
            tokio::task::block_in_place(work)
        } else {
            work()
        }
    }
}
