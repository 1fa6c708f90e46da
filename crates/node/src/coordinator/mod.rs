//! Drives a run's [`Progress`]: ships assignments, takes reports, and writes what has settled.

mod arbitration;
mod cancellation;
mod channels;
mod costly_values;
mod culprits;
mod driver;
mod free_steps;
mod group_writes;
mod inputs;
mod lazy_limits;
mod nested;
mod partitions;
mod persistence;
mod probes;
mod record_memory;
mod recorded_failures;
mod records;
mod remote_pins;
mod resumption;
mod sampling;
mod selections;
mod settlement;
mod speed_survey;
mod takeover;
mod thunk_samples;

pub(crate) use driver::{RunDriver, RunGoal};
pub(crate) use lazy_limits::ThunkLimits;
pub(crate) use nested::{Evaluated, NestedRequest, PreparedRun, ThunkCache};
pub(crate) use partitions::{PartitionFailure, PendingManifest};
pub(crate) use sampling::ABANDONMENT_CHECK_INTERVAL;
pub(crate) use takeover::Takeover;

use crate::billing::Billing;
use crate::component::{Component, deref_to_services};
use crate::faults::FaultLog;
use crate::rpc::Persist;
use crate::rpc::takeover::Probe;
use crate::services::Services;
use crate::storage::Storage;
use crate::types::JobOptions;
use hashfold_model::{ClusterView, JobId, TenantId};
use hashfold_scheduler::{RunContext, WorkerCapacity};
use sampling::RunningSamples;
use std::sync::{Arc, atomic::AtomicU64};
use thunk_samples::NestedAwaits;
use tokio::time::Instant;

/// Drives the runs of jobs, awaited thunks and checks.
pub(crate) type Coordinator = Component<CoordinatorParts>;

pub(crate) struct CoordinatorParts {
    services: Services,
    storage: Storage,
    pub billing: Billing,
    pub fault_log: FaultLog,
    channels: channels::RunChannels,
    probes: probes::Probes,
    record_memory: record_memory::RecordMemory,
    owned_partitions: partitions::OwnedPartitions,
    /// Each run that leaves this node no time for steps has a clone.
    dedication: Arc<()>,
    pub samples: RunningSamples,
    pub arbitrations: arbitration::RunningArbitrations,
    nested_awaits: NestedAwaits,
    pub start_time: Instant,
    limits_table_load_count: AtomicU64,
}

deref_to_services!(CoordinatorParts);

impl Coordinator {
    pub(crate) fn start(
        services: &Services,
        storage: &Storage,
        billing: &Billing,
        fault_log: &FaultLog,
    ) -> Self {
        let coordinator = Self::from(CoordinatorParts {
            services: services.clone(),
            storage: storage.clone(),
            billing: billing.clone(),
            fault_log: fault_log.clone(),
            channels: Default::default(),
            probes: Default::default(),
            record_memory: record_memory::RecordMemory::new(services.options.graph_memory_bytes),
            owned_partitions: Default::default(),
            dedication: Arc::default(),
            samples: RunningSamples::default(),
            arbitrations: Default::default(),
            nested_awaits: NestedAwaits::default(),
            start_time: Instant::now(),
            limits_table_load_count: AtomicU64::new(0),
        });
        coordinator.register_handlers();
        coordinator.start_writers();
        coordinator
    }

    pub fn is_dedicated(&self) -> bool {
        Arc::strong_count(&self.dedication) > 1
    }

    fn register_handlers(&self) {
        self.register_sample_handler();
        self.register_arbitration_handler();
        self.register_value_handler();
        self.register_channel_handlers();
        self.register(|_, _, Probe| async {});
        self.register_partition_handlers();
        self.register(|coordinator, _, request: Persist| async move {
            coordinator.persist_values(request).await
        });
    }

    fn list_workers(&self, view: &ClusterView) -> Vec<WorkerCapacity> {
        (view.members().iter())
            .filter(|member| member.can_execute() && self.is_responsive(view, member.index))
            .map(|member| WorkerCapacity { node: member.index, slot_count: member.slot_count })
            .collect()
    }

    pub(crate) fn create_context(
        &self,
        tenant: TenantId,
        job: JobId,
        options: &JobOptions,
    ) -> RunContext {
        RunContext {
            executes_twice: options.execute_twice,
            thunk_holders: [self.index][..].into(),
            budget: options.budget,
            is_free: options.is_free,
            priority: options.priority,
            window_step_count: self.options.scale().window_step_count,
            suspects: self.get_faults().suspects().to_vec(),
            ..RunContext::new(job, tenant, self.options.thunk_limit)
        }
    }
}
