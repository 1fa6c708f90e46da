//! One node of a cluster: a voter, a replica holder, a worker, and the coordinator of some jobs.
//!
//! It reaches the outside only through the [`Disk`], [`Transport`] and [`Engine`] that it is
//! given, so the simulation runs this same code.
//!
//! A node consists of [`Component`]s. Each owns its state, and holds the components that it calls.
//! [`Node::start`] creates them in the order of their dependencies.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod billing;
mod component;
mod coordinator;
mod facade;
mod faults;
mod jobs;
mod logging;
mod maintenance;
mod options;
mod processor;
mod retention;
mod reviewer;
mod rpc;
mod services;
mod storage;
mod types;
mod worker;

pub use billing::{Billing, sum_payments};
pub use component::Component;
pub use hashfold_replication::{count_object_records, remove_stop_check_marker};
pub use hashfold_scheduler::PlacementPolicy;
pub use jobs::{Jobs, StepScope, extract_ancestry};
pub use maintenance::{HealthReport, HealthSurvey, Maintenance, UnavailableShares};
pub use options::{NodeOptions, WallClock};
pub use processor::{CpuTimes, Processor, SimulatedProcessor, ThreadClock};
pub use retention::{DeletionStatus, RefUpdate, Retention, Uploader};
pub use services::{
    MEMORY_WAIT_TIMEOUT, ObjectMemory, ReadMemory, RequestBudget, Reservation, Services, StartError,
};
pub use storage::{AbsenceProof, ObjectStatus, Storage};
pub use types::{
    Answer, AnswerStatus, Estimate, FailureKind, FailureKinds, GraphChanges, JobError, JobOptions,
    JobReport, JobState, JobStatus, NodeTotals, ProcedureUsage, Timeline, TimelineSample,
};
pub use worker::{Worker, WorkerLoad};

use component::deref_to_services;
use coordinator::Coordinator;
use faults::FaultLog;
use hashfold_control::Command;
use hashfold_model::Engine;
use hashfold_store::Disk;
use hashfold_transport::{Tasks, Transport};
use reviewer::Reviewer;
use std::{sync::Arc, time::Duration};

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(20);

/// A handle to a running node. It stops when its `Tasks` shut down.
pub type Node = Component<NodeParts>;

pub struct NodeParts {
    services: Services,
    pub maintenance: Maintenance,
    pub storage: Storage,
    pub billing: Billing,
    pub worker: Worker,
    pub retention: Retention,
    pub jobs: Jobs,
    home_ledger: parking_lot::Mutex<hashfold_scheduler::HomeLedger>,
}

deref_to_services!(NodeParts);

impl Node {
    /// Returns before the cluster has formed. See `Control::wait_until_ready`.
    pub async fn start(
        options: NodeOptions,
        disk: Arc<dyn Disk>,
        transport: Transport,
        tasks: Tasks,
        engine: Arc<dyn Engine>,
    ) -> Result<Self, StartError> {
        Self::start_after(options, disk, transport, tasks, engine, async |_| Ok(())).await
    }

    /// Runs `prepare` while the node only votes and holds replicas. No job, review or removal runs on
    /// it before `prepare` has returned.
    pub async fn start_after<E: From<StartError>>(
        options: NodeOptions,
        disk: Arc<dyn Disk>,
        transport: Transport,
        tasks: Tasks,
        engine: Arc<dyn Engine>,
        prepare: impl AsyncFnOnce(Services) -> Result<(), E>,
    ) -> Result<Self, E> {
        let (reporter, conflicts) = faults::create_reporter();
        let (remote_pins, releases) = services::RemotePins::new(options.seed);
        let services =
            Services::start(options, disk, transport, tasks, engine, reporter, remote_pins).await?;
        prepare(services.clone()).await?;
        let fault_log = FaultLog::start(&services, conflicts);
        let maintenance = Maintenance::start(&services);
        let storage = Storage::start(&services, &maintenance);
        let billing = Billing::start(&services, &storage);
        let coordinator = Coordinator::start(&services, &storage, &billing, &fault_log);
        let reviewer = Reviewer::start(&services, &storage, &fault_log, &coordinator);
        let worker = Worker::start(&services, &fault_log, &coordinator, releases)
            .map_err(StartError::from)?;
        let retention = Retention::start(&services, &maintenance, &storage, &fault_log, &worker);
        let jobs =
            Jobs::start(&services, &storage, &fault_log, &coordinator, &reviewer, &retention);
        let node = Self::from(NodeParts {
            services,
            maintenance,
            storage,
            billing,
            worker,
            retention,
            jobs,
            home_ledger: Default::default(),
        });
        node.register(|node, _, request| node.handle_health_request(request));
        node.register(|node, _, request| node.serve_home_reservation(request));
        node.register(|node, _, request| node.services.clone().serve_locations(request));
        node.register(|node, _, request| node.services.clone().serve_lookups(request));
        node.register(|node, _, request| node.services.clone().report_speed(request));
        node.register(|node, _, services::ReadClock| {
            std::future::ready(node.services.options.clock.read_uncorrected_ms())
        });
        node.register(|node, _, rpc::MeasureStarvation| node.services.clone().report_starvation());
        node.tasks.spawn(node.clone().probe_disks());
        node.tasks.spawn(node.services.clone().monitor_connectivity());
        node.tasks.spawn(node.services.clone().monitor_speed());
        node.tasks.spawn(node.services.clone().monitor_starvation());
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
}
