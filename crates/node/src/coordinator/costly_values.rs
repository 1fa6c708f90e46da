//! Has workers keep a finished run's costly values cached, so that a review need not repeat their
//! ancestors. A value that is lost anyway is recomputed.

use super::Coordinator;
use crate::logging::LogError;
use hashfold_model::Hash;
use hashfold_scheduler::Progress;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};

/// Repeating a smaller graph costs less than these messages for each of them.
const MIN_GRAPH_STEP_COUNT: usize = 64;

/// Those that spare the most steps come first.
#[derive(Serialize, Deserialize)]
struct KeepValues(Vec<Hash>);

impl Rpc for KeepValues {
    const METHOD: u16 = 415;
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

impl Coordinator {
    pub(super) fn register_value_handler(&self) {
        self.register(|coordinator, _, KeepValues(hashes)| async move {
            let store = coordinator.store.clone();
            let writing = coordinator.tasks.run_blocking(move || store.prioritize_objects(&hashes));
            writing.await.log_error("keep costly values");
        });
    }

    pub(super) fn keep_costly_values(&self, progress: &Progress) {
        let step_count = progress.demanded_steps().len();
        if step_count >= MIN_GRAPH_STEP_COUNT && progress.context().is_described() {
            for (node, mut values) in
                self.run_in_place(step_count, || progress.select_costly_values())
            {
                values.sort_by_key(|(_, step_count)| std::cmp::Reverse(*step_count));
                self.transport
                    .send(node, KeepValues(values.into_iter().map(|(hash, _)| hash).collect()));
            }
        }
    }
}
