//! Drives a run's [`Progress`]: ships assignments, takes reports, and writes what has settled.

mod driver;
mod inputs;
mod nested;
mod persistence;
mod records;
mod selections;
mod settlement;

pub(crate) use driver::{RunDriver, RunGoal};
pub(crate) use nested::{Evaluated, NestedRequest};
pub(crate) use settlement::sum_payments;

use crate::Node;
use crate::rpc::{DelegateRecords, FindEndedRuns, Persist, ReportSpending, ReportSteps};
use driver::Event;
use hashfold_model::{ClusterView, Map};
use hashfold_scheduler::{RunId, WorkerCapacity};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::mpsc;

/// The runs that this node coordinates.
pub(crate) struct RunRegistry {
    next_serial: AtomicU64,
    /// A channel holds at most the reports of the run's assigned steps.
    senders: Mutex<Map<u64, mpsc::UnboundedSender<Event>>>,
}

impl RunRegistry {
    pub fn new(seed: u64) -> Self {
        Self { next_serial: AtomicU64::new(seed), senders: Mutex::default() }
    }

    pub fn remove_run(&self, run: RunId) {
        self.senders.lock().remove(&run.serial);
    }

    /// A number that no other call returns, and that varies between processes.
    pub fn create_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Ordering::Relaxed)
    }
}

impl Node {
    pub(crate) fn start_coordinator(&self) {
        self.register(|node, from, ReportSteps { run, report }| async move {
            let senders = node.runs.senders.lock();
            // A finished nested run has no receiver, but still keeps its outputs live.
            senders.get(&run.serial).map(|s| s.send(Event::Report(from, report))).is_some()
        });
        self.register(|node, _, FindEndedRuns(mut runs)| async move {
            let senders = node.runs.senders.lock();
            runs.retain(|run| !senders.contains_key(&run.serial));
            runs
        });
        self.register(|node, _, DelegateRecords(records)| async move {
            node.write_delegated_records(records).await
        });
        self.register(|node, _, ReportSpending { payer, spending }| async move {
            let (senders, event) =
                (node.runs.senders.lock(), Event::Spending(payer.step, spending));
            senders.get(&payer.run.serial).is_some_and(|sender| sender.send(event).is_ok())
        });
        self.register(
            |node, _, request: Persist| async move { node.persist_values(request).await },
        );
    }

    fn list_workers(&self, view: &ClusterView) -> Vec<WorkerCapacity> {
        (view.members().iter())
            .filter(|member| member.can_execute() && self.is_reachable(view, member.index))
            .map(|member| WorkerCapacity { node: member.index, slot_count: member.slot_count })
            .collect()
    }
}
