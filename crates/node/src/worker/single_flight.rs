//! Lets the steps of a job that await the same thunks wait for one evaluation of them, whatever their
//! nodes and depths.
//!
//! A waiter evaluates the thunks too, since it needs its own record edges, and then finds memo hits.
//! So a wait only saves work, and any failure ends it.

use super::Worker;
use crate::coordinator::{Evaluated, NestedRequest};
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::awaits::{AwaitStatus, CheckedOutcomes, EndAwait, RegisterAwait};
use crate::types::Stop;
use hashfold_model::{Hash, Kind, Map, NodeIndex, Set, wire};
use hashfold_scheduler::RegisteredAwait;
use parking_lot::Mutex;
use std::collections::hash_map::Entry;
use tokio_util::sync::CancellationToken;

/// Bounds a message that each waiter gets. A waiter repeats the checks that it lacks.
const MAX_SHARED_OUTCOME_COUNT: usize = 4096;

/// The await's key, that of the enclosing one, and the depth. Such awaits cannot enclose one another,
/// so only the first on a node contacts the registry.
type LocalKey = (Hash, Option<Hash>, u32);

#[derive(Default)]
pub(super) struct RunningEvaluations {
    /// Each token is cancelled when its evaluation ends.
    tokens: Mutex<Map<LocalKey, CancellationToken>>,
    /// Of the evaluations that a registry may have.
    serials: Mutex<Set<u64>>,
}

struct LocalRegistration<'a>(&'a RunningEvaluations, LocalKey);

impl RunningEvaluations {
    /// Registers the caller's evaluation, or waits until the registered one has ended.
    async fn register_or_wait(&self, key: LocalKey) -> Option<LocalRegistration<'_>> {
        let token = match self.tokens.lock().entry(key) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                entry.insert(CancellationToken::new());
                return Some(LocalRegistration(self, key));
            }
        };
        token.cancelled().await;
        None
    }

    pub fn list_ended_serials(&self, mut serials: Vec<u64>) -> Vec<u64> {
        let running_serials = self.serials.lock();
        serials.retain(|serial| !running_serials.contains(serial));
        serials
    }
}

impl Drop for LocalRegistration<'_> {
    fn drop(&mut self) {
        if let Some(token) = self.0.tokens.lock().remove(&self.1) {
            token.cancel();
        }
    }
}

/// Tells the registry when an evaluation ends, also if it is cancelled before the registry's reply.
struct Registration<'a> {
    worker: &'a Worker,
    /// `None` once it has replied that it has another evaluation.
    registry: Option<NodeIndex>,
    request: RegisterAwait,
    checked_outcomes: CheckedOutcomes,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let RegisterAwait { key, serial, .. } = self.request;
        self.worker.evaluations.serials.lock().remove(&serial);
        if let Some(registry) = self.registry.filter(|_| !self.worker.tasks.is_shut_down()) {
            let checked_outcomes = self.checked_outcomes.clone();
            self.worker.transport.send(registry, EndAwait { key, serial, checked_outcomes });
        }
    }
}

/// Runs that differ in these fields get different slots, accept different checks, or end at
/// different times.
fn compute_await_key(NestedRequest { context, thunks, are_arguments, .. }: &NestedRequest) -> Hash {
    let flags = [
        context.is_check,
        context.is_background,
        context.is_arbitration,
        context.executes_twice,
        *are_arguments,
    ];
    Kind::Blob.hash_bytes(&wire::encode(&(context.job, flags, context.suspects.len(), thunks)))
}

impl Worker {
    pub(super) async fn evaluate_once(
        &self,
        mut request: NestedRequest,
    ) -> Result<Evaluated, Stop> {
        // No other evaluation may wait for one whose checks wait for idle slots.
        if request.resampling_purpose.is_some() {
            return Box::pin(self.coordinator.evaluate_thunks(request)).await;
        }
        let (key, depth) = (compute_await_key(&request), request.context.depth);
        let parent_key = request.context.registered_awaits.last().map(|parent| parent.key);
        let local_registration = self.evaluations.register_or_wait((key, parent_key, depth)).await;
        // Described steps may be millions, and each node repeats their awaits at most once.
        let registration = match local_registration.is_some() && depth > 1 {
            true => self.register_or_wait(key, &mut request).await,
            false => None,
        };
        // Each future around this large one would otherwise have room for a copy of it.
        let mut evaluated = Box::pin(self.coordinator.evaluate_thunks(request)).await?;
        let outcomes = std::mem::take(&mut evaluated.checked_outcomes);
        if let Some(mut registration) = registration
            && outcomes.len() <= MAX_SHARED_OUTCOME_COUNT
        {
            registration.checked_outcomes = outcomes.into();
        }
        Ok(evaluated)
    }

    /// Registers the evaluation of `request` in its job's registry, or waits for the one that it has.
    async fn register_or_wait(
        &self,
        key: Hash,
        request: &mut NestedRequest,
    ) -> Option<Registration<'_>> {
        let (view, ancestors) = (self.get_view(), &mut request.context.registered_awaits);
        let parent = ancestors.last().filter(|parent| self.is_reachable(&view, parent.registry));
        let select_registry = || {
            let position = Kind::Blob.hash_bytes(&request.context.job.0).get_prefix();
            view.select_nodes(position, 1, |member| self.is_reachable(&view, member.index)).pop()
        };
        let registry = parent.map(|parent| parent.registry).or_else(select_registry)?;
        // Each change of the registry gives new keys, so no cycle of waits spans two registries.
        let earlier_count = ancestors.len() - usize::from(parent.is_some());
        let key = Kind::Blob.hash_bytes(&wire::encode(&(key, earlier_count)));
        let (parent_key, serial) = (parent.map(|parent| parent.key), self.create_serial());
        self.evaluations.serials.lock().insert(serial);
        let mut registration = Registration {
            worker: self,
            registry: Some(registry),
            request: RegisterAwait { key, parent_key, serial },
            checked_outcomes: CheckedOutcomes::default(),
        };
        loop {
            match self.transport.call(registry, registration.request, CALL_TIMEOUT).await.ok()? {
                AwaitStatus::Registered => {
                    ancestors.truncate(earlier_count);
                    ancestors.push(RegisteredAwait { registry, key });
                    return Some(registration);
                }
                AwaitStatus::Running => continue,
                AwaitStatus::Ended(outcomes) => {
                    tracing::trace!(target: "mechanism", "shared await");
                    request.cache.checked_outcomes.lock().extend(outcomes.iter().copied());
                }
                AwaitStatus::Cyclic => {}
            }
            registration.registry = None;
            return None;
        }
    }
}
