//! Routes the workers' messages to the drivers of the runs that this node owns.

use super::Coordinator;
use super::driver::Event;
use crate::rpc::{FindEndedRuns, ReportSpending, ReportSteps};
use hashfold_model::Map;
use hashfold_scheduler::{Epoch, ROOT_PARTITION, RunId};
use parking_lot::Mutex;
use tokio::sync::mpsc;

/// A channel holds at most the reports of its run's assigned steps.
#[derive(Default)]
pub(super) struct RunChannels(Mutex<Map<RunId, (Epoch, mpsc::UnboundedSender<Event>)>>);

/// Receives the events of a run until `Coordinator::close_channel`.
pub(crate) struct RunChannel {
    pub(super) id: RunId,
    pub(super) epoch: Epoch,
    pub(super) sender: mpsc::UnboundedSender<Event>,
    pub(super) receiver: mpsc::UnboundedReceiver<Event>,
}

impl RunChannels {
    pub fn count_runs(&self) -> usize {
        self.0.lock().len()
    }

    /// Returns whether a driver received `event`, or `None` if `run` has no channel.
    pub fn send_event(&self, run: RunId, event: Event) -> Option<bool> {
        self.0.lock().get(&run).map(|(_, sender)| sender.send(event).is_ok())
    }
}

impl Coordinator {
    pub(crate) fn create_run_id(&self) -> RunId {
        RunId { origin: self.index, serial: self.create_serial(), partition: ROOT_PARTITION }
    }

    /// Replaces this node's channel of an earlier epoch.
    pub(crate) fn open_channel(&self, id: RunId, epoch: Epoch) -> RunChannel {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut channels = self.channels.0.lock();
        if channels.get(&id).is_none_or(|(known_epoch, _)| *known_epoch <= epoch) {
            channels.insert(id, (epoch, sender.clone()));
        }
        RunChannel { id, epoch, sender, receiver }
    }

    pub(crate) fn close_channel(&self, id: RunId, epoch: Epoch) {
        let mut channels = self.channels.0.lock();
        if channels.get(&id).is_some_and(|(known_epoch, _)| *known_epoch == epoch) {
            channels.remove(&id);
        }
    }

    pub(super) fn register_channel_handlers(&self) {
        self.register(|coordinator, from, ReportSteps { run, report }| async move {
            // A finished nested run has no receiver, but still keeps its outputs live.
            coordinator.channels.send_event(run, Event::Report(from, report)).is_some()
        });
        self.register(|coordinator, _, FindEndedRuns(mut runs)| async move {
            let channels = coordinator.channels.0.lock();
            runs.retain(|run| !channels.contains_key(run));
            runs
        });
        self.register(|coordinator, _, ReportSpending { payer, spending }| async move {
            let event = Event::Spending(payer.step, spending);
            coordinator.channels.send_event(payer.run, event) == Some(true)
        });
    }
}
