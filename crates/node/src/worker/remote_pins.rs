//! Pins cached values for a coordinator that plans steps again.

use super::Worker;
use crate::rpc::{AcquirePins, PinnedValue, PinnedValues};
use crate::services::Hold;
use hashfold_model::{Handle, Kind, Set, Tree};

impl Worker {
    pub(super) async fn pin_values(self, request: AcquirePins) -> PinnedValues {
        let (AcquirePins { run, values }, worker) = (request, self.clone());
        let steps = values.iter().map(|(step, _)| *step).collect();
        let pin_value = move |(step, handle)| {
            let (hold, has_closure) = worker.hold_closure(&handle)?;
            let remote_pin = worker.remote_pins.pin_value(worker.index, run, hold);
            Some(PinnedValue { step, remote_pin, has_closure })
        };
        let values = self.tasks.run_blocking(|| values.into_iter().filter_map(pin_value).collect());
        let values = values.await;
        let awaited_steps = self.update_worker(|state| state.queue.list_awaited_steps(run, steps));
        PinnedValues { values, awaited_steps }
    }

    /// Pins `value` and what it reaches in the local store, and tells whether that is all of it.
    /// Returns `None` if `value` itself is absent.
    fn hold_closure(&self, value: &Handle) -> Option<(Hold, bool)> {
        let (mut holds, mut has_closure) = (Vec::new(), true);
        let (mut stack, mut visited) = (vec![*value], Set::default());
        while let Some(handle) = stack.pop() {
            let pin = self.store.pin(handle.hash);
            match self.list_local_entries(&handle) {
                Some(entries) => {
                    holds.push(Hold::from(pin));
                    stack.extend(entries.into_iter().filter(|entry| visited.insert(entry.hash)));
                }
                None => has_closure = false,
            }
        }
        (!holds.is_empty()).then(|| (holds.into_iter().collect(), has_closure))
    }

    /// `None` if the object is absent or unreadable. Only a tree has entries.
    fn list_local_entries(&self, object: &Handle) -> Option<Vec<Handle>> {
        if object.kind != Kind::Tree {
            return self.store.find_handle(&object.hash).map(|_| Vec::new());
        }
        let log_error = |error: &_| tracing::warn!(%error, %object.hash, "cannot read a tree");
        let tree = self.store.read_object(&object.hash).inspect_err(log_error).ok()??;
        Some(Tree::decode(tree.bytes()).ok()?.entries().iter().map(|entry| entry.handle).collect())
    }
}
