//! The rules for prices and counters.

use super::{Checker, History, Job, Promise};
use crate::workload::list_outputs;
use hashfold_control::JobTotals;
use hashfold_model::{Hash, JobId, NodeIndex, Operation, REPLICA_COUNT, StepIndex, TenantId};
use hashfold_node::{JobReport, JobState};
use hashfold_oracle::Bill;
use std::collections::BTreeMap;
use tokio::time::Instant;

fn convert_totals(totals: JobTotals) -> Bill {
    Bill { execution_count: totals.execution_count, price: totals.price }
}

/// When enough nodes were impaired to make a record unreachable.
#[derive(Default)]
pub(super) struct Outages {
    /// The nodes that a fault has affected since the last complete repair, with its time.
    impaired_nodes: BTreeMap<NodeIndex, Instant>,
    /// The start and the end of each outage.
    intervals: Vec<(Instant, Option<Instant>)>,
    /// The nodes that have left `impaired_nodes`, with the start and the end of each impairment.
    repaired_nodes: Vec<(NodeIndex, Instant, Instant)>,
}

impl Checker {
    pub fn record_impaired_nodes(&self, nodes: &[NodeIndex]) {
        let outages = &mut self.0.lock().outages;
        let had_outage = outages.impaired_nodes.len() >= REPLICA_COUNT;
        for node in nodes {
            outages.impaired_nodes.entry(*node).or_insert_with(Instant::now);
        }
        if !had_outage && outages.impaired_nodes.len() >= REPLICA_COUNT {
            outages.intervals.push((Instant::now(), None));
        }
    }

    pub fn record_repair(&self, impaired_nodes: &[NodeIndex]) {
        let outages = &mut self.0.lock().outages;
        let repaired =
            outages.impaired_nodes.extract_if(.., |node, _| !impaired_nodes.contains(node));
        outages.repaired_nodes.extend(repaired.map(|(node, start)| (node, start, Instant::now())));
        if let Some((_, end @ None)) = outages.intervals.last_mut() {
            *end = (outages.impaired_nodes.len() < REPLICA_COUNT).then(Instant::now);
        }
    }

    /// A job may waive executions only if it ran during an outage, and only those without an intact holder.
    /// `list_complete_holders` returns the nodes that are known to have received every claim of a key.
    pub fn check_waiver(
        &self,
        job: JobId,
        waived: Bill,
        [started_at, ended_at]: [Instant; 2],
        list_complete_holders: impl Fn(Hash) -> Vec<NodeIndex>,
    ) {
        let history = &mut *self.0.lock();
        let overlaps = |(start, end): &(Instant, Option<Instant>)| {
            *start <= ended_at && end.is_none_or(|end| end >= started_at)
        };
        if waived != Bill::default() && !history.outages.intervals.iter().any(overlaps) {
            let description =
                format!("job {job} waives {waived:?}, but all records were reachable");
            history.report_violation(Promise::Billing, description);
        }
        // A corrupt value changes the keys of its descendants.
        if waived == Bill::default() || !history.corrupt_keys.is_empty() {
            return;
        }
        let Outages { impaired_nodes, repaired_nodes, .. } = &history.outages;
        let was_impaired = |node: &NodeIndex| {
            let mut repairs = repaired_nodes.iter().filter(|(other, ..)| other == node);
            impaired_nodes.get(node).is_some_and(|start| overlaps(&(*start, None)))
                || repairs.any(|(_, start, end)| overlaps(&(*start, Some(*end))))
        };
        // A job that a node has started for an evaluation may have a step of any workload.
        let is_known = history.jobs.contains_key(&job);
        let jobs = history.jobs.values().filter(|other| other.id == job || !is_known);
        let charges = jobs.flat_map(|job| &job.workload.steps).flat_map(|step| &step.charges);
        let unreachable =
            charges.filter(|charge| list_complete_holders(charge.key).iter().all(was_impaired));
        let maximum = Bill::from_charges(Vec::from_iter(unreachable.copied()));
        if !waived.is_at_most(maximum) {
            let description = format!(
                "job {job} waives {waived:?}, but its keys without an intact holder cost {maximum:?}"
            );
            history.report_violation(Promise::Billing, description);
        }
    }

    pub fn check_overcharge(&self, tenant: TenantId, totals: JobTotals) {
        let history = &mut *self.0.lock();
        if !history.has_corrupt_execution(tenant)
            && let Err(reason) =
                history.get_tenant(tenant).billing.check_maximum(convert_totals(totals))
        {
            history.report_violation(Promise::Billing, format!("{tenant:?}: {reason}"));
        }
    }

    /// Whether the tenant has received an answer for each step of the job's workload.
    pub fn is_workload_answered(&self, job: &Job) -> bool {
        let history = &mut *self.0.lock();
        let mut charges = job.workload.steps.iter().flat_map(|step| &step.charges);
        charges.all(|charge| history.get_tenant(job.tenant).billing.is_answered(&charge.key))
    }

    /// `totals` is the sum over the tenant's jobs, of which none may be unfinished.
    pub fn check_bills(&self, tenant: TenantId, totals: JobTotals, waived: Bill) {
        let history = &mut *self.0.lock();
        if history.has_corrupt_execution(tenant) {
            return;
        }
        let billing = &history.get_tenant(tenant).billing;
        let (is_exact, verdict) =
            (billing.is_exact(), billing.check_total(convert_totals(totals), waived));
        history.exact_bill_count += usize::from(is_exact && totals.price > 0 && waived.price == 0);
        if let Err(reason) = verdict {
            history.report_violation(Promise::Billing, format!("{tenant:?}: {reason}"));
        }
    }

    pub fn has_corrupt_execution(&self, tenant: TenantId) -> bool {
        self.0.lock().has_corrupt_execution(tenant)
    }

    pub fn count_exact_bills(&self) -> usize {
        self.0.lock().exact_bill_count
    }
}

impl History {
    /// Whether a job of `tenant` contains an execution whose output was corrupted. That changes the
    /// executions of its descendants, so the workload no longer predicts their prices.
    fn has_corrupt_execution(&self, tenant: TenantId) -> bool {
        let job_counts = &self.tenants[tenant.0 as usize].job_counts_by_charge;
        self.corrupt_keys.iter().any(|key| job_counts.contains_key(key))
    }

    pub(super) fn check_job_totals(&mut self, job: &Job, report: &JobReport, waived: Bill) {
        if let Some(reason) = self.find_wrong_total(job, report, waived) {
            let description =
                format!("job {} has {:?}, but {reason}", job.id, report.status.totals);
            self.report_violation(Promise::Billing, description);
        }
    }

    fn find_wrong_total(&self, job: &Job, report: &JobReport, waived: Bill) -> Option<String> {
        let (totals, workload) = (report.status.totals, &job.workload);
        if let Some(budget) = job.options.budget.filter(|budget| totals.price > *budget) {
            return Some(format!("its budget is {budget}"));
        }
        let itemized_price: u64 = report.usage.iter().map(|item| item.price).sum();
        if itemized_price != totals.price {
            return Some(format!("its items cost {itemized_price}"));
        }
        let demanded_steps = workload.list_ancestry(&list_outputs(&job.graph));
        let charges = workload.list_charges(&demanded_steps);
        // A corrupt value changes the executions of its descendants.
        if charges.iter().any(|charge| self.corrupt_keys.contains(&charge.key)) {
            return None;
        }
        let maximum = Bill::from_charges(charges);
        if !convert_totals(totals).is_at_most(maximum) {
            return Some(format!("all its steps cost {maximum:?}"));
        }
        // Only the tenant's own other jobs can lower a job's price, or raise its memo hits.
        let job_counts = &self.tenants[job.tenant.0 as usize].job_counts_by_charge;
        let is_exclusive = |step: &StepIndex| {
            let charges = &workload.get_step(*step).charges;
            !charges.is_empty() && charges.iter().all(|charge| job_counts[&charge.key] == 1)
        };
        let outputs = list_outputs(&job.graph).into_iter();
        let necessary_steps = outputs.flat_map(|output| workload.list_necessary_steps(output));
        let exclusive_steps = necessary_steps.filter(is_exclusive).collect();
        let minimum = Bill::from_charges(workload.list_charges(&exclusive_steps));
        let is_application =
            |step: &&StepIndex| matches!(job.graph.get_operation(**step), Operation::Apply(_));
        let max_hit_count =
            demanded_steps.difference(&exclusive_steps).filter(is_application).count();
        let is_plausible = minimum.is_at_most(convert_totals(totals).add_bill(waived))
            && totals.memo_hit_count <= max_hit_count as u64 + waived.execution_count;
        (report.status.state == JobState::Succeeded && !is_plausible).then(|| {
            format!("steps of no other job of the tenant cost {minimum:?}, and leave {max_hit_count} memo hits")
        })
    }
}
