//! Lends cached values to a coordinator that plans steps again.

use super::{Hold, Worker};
use crate::rpc::{BorrowValues, LentValue};
use hashfold_model::{Handle, Kind, Set, Tree};

impl Worker {
    pub(super) async fn lend_values(self, request: BorrowValues) -> Vec<Option<LentValue>> {
        let (BorrowValues { run, values }, worker) = (request, self.clone());
        let hold_values = move || Vec::from_iter(values.iter().map(|v| worker.hold_closure(v)));
        let holds = self.tasks.run_blocking(hold_values).await;
        let lend_value = |(hold, has_closure)| LentValue {
            loan: self.loans.lend_value(self.index, run, hold),
            has_closure,
        };
        let loans = holds.into_iter().map(|held| held.map(lend_value)).collect();
        // The queue notices the end of the run, even if this node gets none of its steps.
        self.update_worker(|state| state.queue.handle_deliveries(run, std::iter::empty()));
        loans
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
