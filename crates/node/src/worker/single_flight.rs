//! Lets many steps that await the same thunks wait for one evaluation of them.

use hashfold_model::{Hash, JobId, Map};
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use tokio_util::sync::CancellationToken;

/// The job, the await depth and the thunks. An evaluation waits only for deeper ones, so with the
/// depth in the key, a procedure that awaits itself reaches a limit instead of a deadlock.
pub(super) type EvaluationKey = (JobId, u32, Vec<Hash>);

/// Each token is cancelled when its evaluation ends.
#[derive(Default)]
pub(super) struct RunningEvaluations(Mutex<Map<EvaluationKey, CancellationToken>>);

pub(super) struct Registration<'a>(&'a RunningEvaluations, EvaluationKey);

impl RunningEvaluations {
    /// Registers the caller's evaluation, or waits until the registered one has ended. The caller
    /// evaluates in both cases, since it needs its own record edges, and then finds memo hits.
    pub async fn register_or_wait(&self, key: EvaluationKey) -> Option<Registration<'_>> {
        let token = match self.0.lock().entry(key.clone()) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                entry.insert(CancellationToken::new());
                return Some(Registration(self, key));
            }
        };
        token.cancelled().await;
        None
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let Some(token) = self.0.0.lock().remove(&self.1) {
            token.cancel();
        }
    }
}
