//! The history of what clients were told, and the rules that it must obey.
//!
//! A time is the number of an event, so that no two events are simultaneous.

mod answers;
mod bills;
mod objects;

pub use answers::{Query, QueryKind, ReturnedResult};

use crate::scenario::TENANTS;
use crate::workload::{Workload, list_outputs};
use hashfold_model::{Graph, Handle, Hash, JobId, Map, Set, StepIndex, TenantId};
use hashfold_node::JobOptions;
use hashfold_oracle::{BillingOracle, RequestId, RetentionOracle};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: an upload or a returned result stays known and fetchable after any two node failures.
    Durability,
    /// P2: a computation has one result, and a disagreement is reported as a fault.
    Consistency,
    /// P3: results come only from bytes that match their hashes.
    Integrity,
    /// P4: an accepted job finishes while a majority is up.
    Completion,
    /// A deleted object is not found, and its copies are removed once nothing keeps it.
    Deletion,
    /// A tenant learns nothing about another's objects, and there is only one cluster.
    Isolation,
    /// A returned step can be executed again.
    Reproducibility,
    /// No result is `ok` that depends on a faulted step or a suspect node. After any fault, the
    /// corrupting node becomes suspect or is doubted.
    Doubt,
    /// A tenant pays for each of its distinct steps exactly once.
    Billing,
    /// A storage quota counts all that a tenant stores, and nothing else.
    Quota,
    /// No node panics.
    Invariant,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

#[derive(Clone)]
pub struct Job {
    pub id: JobId,
    pub tenant: TenantId,
    pub workload: Arc<Workload>,
    /// The workload's steps, possibly with other outputs or a fuel limit.
    pub graph: Arc<Graph>,
    pub options: JobOptions,
    /// Whether a budget or a limit may fail an output.
    pub is_limited: bool,
    pub submitted_at: u64,
    pub is_accepted: bool,
    pub is_cancel_requested: bool,
    pub is_reported: bool,
    /// It started from its difference to an earlier job.
    pub has_base: bool,
    write: RequestId,
}

#[derive(Clone, Default)]
pub struct Checker(Arc<Mutex<History>>);

/// The time of an answer with a result, and the jobs of which one keeps the result.
type RetainingJobs = (u64, Vec<JobId>);

#[derive(Default)]
struct History {
    time: u64,
    violations: Vec<Violation>,
    tenants: [TenantHistory; TENANTS.len()],
    /// A workload that contains each computation.
    steps: Map<Hash, (Arc<Workload>, StepIndex)>,
    jobs: BTreeMap<JobId, Job>,
    first_results: Map<Hash, Handle>,
    returned_results: BTreeMap<(Hash, TenantId), ReturnedResult>,
    retaining_jobs: Map<(Hash, TenantId), Vec<RetainingJobs>>,
    /// When each computation was first reported with a fault, of its own or of an ancestor.
    reported_faults: Map<Hash, u64>,
    /// When a lookup first reported each fault.
    looked_up_faults: Map<Hash, u64>,
    /// The resolved keys of the executions that produced `corrupt_outputs`.
    corrupt_keys: Set<Hash>,
    corrupt_outputs: Set<Hash>,
    /// Returned results other than the expected ones. Any tenant's job may have produced them too.
    wrong_results: Set<Hash>,
    /// When every ready node first showed the corrupting node as suspect.
    suspected_at: Option<u64>,
    has_faults: bool,
    outages: bills::Outages,
    /// Whether more than two disks have lost data, and their nodes answer again. A search can then
    /// miss a record. Only the gateway, which is not simulated, turns that miss into `lost`.
    may_lack_records: bool,
    checked_read_count: usize,
    exact_bill_count: usize,
}

#[derive(Default)]
struct TenantHistory {
    retention: RetentionOracle,
    billing: BillingOracle,
    /// The objects of every attempted upload.
    sent_objects: Set<Hash>,
    /// The jobs that contain each computation.
    jobs_by_step: Map<Hash, Vec<JobId>>,
    /// The number of jobs and evaluations that contain each execution.
    job_counts_by_charge: Map<Hash, usize>,
}

impl Checker {
    pub fn advance_time(&self) -> u64 {
        self.0.lock().advance_time()
    }

    pub fn report_violation(&self, promise: Promise, description: String) {
        self.0.lock().report_violation(promise, description);
    }

    pub fn list_violations(&self) -> Vec<Violation> {
        self.0.lock().violations.clone()
    }

    pub fn list_jobs(&self) -> Vec<Job> {
        self.0.lock().jobs.values().cloned().collect()
    }

    pub fn record_job(
        &self,
        (id, tenant): (JobId, TenantId),
        workload: Arc<Workload>,
        graph: Graph,
        options: JobOptions,
    ) -> Job {
        let history = &mut *self.0.lock();
        let submitted_at = history.advance_time();
        for (index, step) in (0..).zip(&workload.steps) {
            history.steps.insert(step.computation, (workload.clone(), index));
        }
        let records = history.get_tenant(tenant);
        for step in &workload.steps {
            records.jobs_by_step.entry(step.computation).or_default().push(id);
            for charge in &step.charges {
                *records.job_counts_by_charge.entry(charge.key).or_default() += 1;
            }
        }
        for (tree, entries) in &workload.trees {
            records.retention.define_tree(*tree, entries.clone());
        }
        let demanded_steps = workload.list_ancestry(&list_outputs(&graph));
        records.billing.record_request(workload.list_charges(&demanded_steps));
        let job = Job {
            id,
            tenant,
            is_limited: options.budget.is_some()
                || graph.get_limits(0) != workload.graph.get_limits(0),
            write: records.retention.start_write(&workload.list_objects(), submitted_at),
            workload,
            graph: Arc::new(graph),
            options,
            submitted_at,
            is_accepted: false,
            is_cancel_requested: false,
            is_reported: false,
            has_base: false,
        };
        history.jobs.insert(id, job.clone());
        job
    }

    /// Ignores a job that no client submitted, such as the one that an evaluation starts.
    pub fn update_job(&self, job: JobId, update: impl FnOnce(&mut Job)) {
        self.0.lock().jobs.get_mut(&job).map(update);
    }

    pub fn record_corruption(&self, key: Hash, output: Hash) {
        tracing::info!(%key, %output, "corrupted an output");
        let history = &mut *self.0.lock();
        history.corrupt_keys.insert(key);
        history.corrupt_outputs.insert(output);
    }

    pub fn is_hardware_sound(&self) -> bool {
        self.0.lock().corrupt_outputs.is_empty()
    }

    pub fn record_suspect(&self) {
        let time = self.advance_time();
        self.0.lock().suspected_at.get_or_insert(time);
    }

    pub fn has_suspect(&self) -> bool {
        self.0.lock().suspected_at.is_some()
    }

    pub fn record_first_fault(&self) {
        self.0.lock().has_faults = true;
    }

    pub fn record_excess_replacements(&self) {
        self.0.lock().may_lack_records = true;
    }

    pub fn check_bytes(&self, reader: &str, handle: &Handle, actual: Hash) {
        if actual != handle.hash {
            let description = format!("{reader} read object {} with hash {actual}", handle.hash);
            self.report_violation(Promise::Integrity, description);
        }
    }
}

impl History {
    fn advance_time(&mut self) -> u64 {
        self.time += 1;
        self.time
    }

    fn get_tenant(&mut self, tenant: TenantId) -> &mut TenantHistory {
        &mut self.tenants[tenant.0 as usize]
    }

    fn report_violation(&mut self, promise: Promise, description: String) {
        tracing::error!(?promise, "{description}");
        self.violations.push(Violation { promise, description });
    }
}
