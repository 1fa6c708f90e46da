//! Lets the steps of a job that await the same thunks, or thunks with the same unfinished inputs, wait
//! for one evaluation of them, whatever their nodes and depths.
//!
//! A waiter evaluates the thunks too, since it needs its own record edges, and then finds memo hits.
//! So a wait only saves work, and any failure ends it.

use super::Worker;
use crate::coordinator::{Evaluated, NestedRequest, PreparedRun};
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::awaits::{
    AwaitStatus, CheckedOutcomes, EndAwait, RegisterAwait, RegisterSteps, StepsStatus,
};
use crate::types::Stop;
use hashfold_model::{Hash, Kind, Map, NodeIndex, Set, wire};
use hashfold_scheduler::{RegisteredAwait, RunContext};
use hashfold_transport::Rpc;
use parking_lot::Mutex;
use serde::Serialize;
use std::{collections::hash_map::Entry, sync::Arc};
use tokio_util::sync::CancellationToken;

/// Bounds a message that each waiter gets. A waiter repeats the checks that it lacks.
const MAX_SHARED_OUTCOME_COUNT: usize = 4096;
/// Bounds a message. A larger run registers its lowest hashes, so all runs choose the same sample.
const MAX_REGISTERED_STEP_COUNT: usize = 1 << 16;
/// A waiter for steps reads their records again after 1, 2, 4, and at most this many calls.
const MAX_WAITING_CALL_COUNT: u32 = 16;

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
    registry: NodeIndex,
    /// The number of registries that the enclosing evaluations used before this one.
    earlier_count: usize,
    /// The registry has replied that it has another evaluation under the key.
    is_refused: bool,
    request: RegisterAwait,
    checked_outcomes: CheckedOutcomes,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let RegisterAwait { key, serial, .. } = self.request;
        self.worker.evaluations.serials.lock().remove(&serial);
        if !self.is_refused && !self.worker.tasks.is_shut_down() {
            let checked_outcomes = self.checked_outcomes.clone();
            self.worker.transport.send(self.registry, EndAwait { key, serial, checked_outcomes });
        }
    }
}

impl Registration<'_> {
    /// Makes it the innermost registered evaluation of `request`, and of the awaits of its steps.
    fn enclose_request(&self, request: &mut NestedRequest) {
        let ancestors = &mut request.context.registered_awaits;
        ancestors.truncate(self.earlier_count);
        ancestors.push(RegisteredAwait { registry: self.registry, key: self.request.key });
    }

    /// Returns `None` unless the registry is up and answers.
    async fn call_registry<R: Rpc>(&self, request: R) -> Option<R::Reply> {
        let worker = self.worker;
        let call = worker.transport.call(self.registry, request, CALL_TIMEOUT);
        worker.control.run_while_up(self.registry, call).await?.ok()
    }

    /// Returns [`StepsStatus::remaining_steps`], or `None` if the registry refuses or is silent.
    async fn register_steps(
        &self,
        request: &NestedRequest,
        steps: Vec<u64>,
        may_wait: bool,
    ) -> Option<Option<Vec<u64>>> {
        let scope = hash_scope(&request.context, self.earlier_count).get_prefix();
        let message = RegisterSteps { evaluation: self.request, scope, steps, may_wait };
        let StepsStatus { remaining_steps, checked_outcomes } =
            self.call_registry(message).await??;
        request.cache.checked_outcomes.lock().extend(checked_outcomes);
        Some(remaining_steps)
    }
}

/// Runs that differ in these fields get different slots, accept different checks, or end at
/// different times.
fn hash_scope(context: &RunContext, suffix: impl Serialize) -> Hash {
    let flags =
        [context.is_check, context.is_background, context.is_arbitration, context.executes_twice];
    Kind::Blob.hash_bytes(&wire::encode(&(context.job, flags, context.suspects.len(), suffix)))
}

impl Worker {
    pub(super) async fn evaluate_once(
        &self,
        mut request: NestedRequest,
    ) -> Result<Evaluated, Stop> {
        // No other evaluation may wait for one whose checks wait for idle slots.
        if request.resampling_purpose.is_some() {
            let run = Box::pin(self.coordinator.prepare_run(&request)).await?;
            return Box::pin(self.coordinator.evaluate_thunks(request, run)).await;
        }
        let key = hash_scope(&request.context, (request.are_arguments, &request.thunks));
        let depth = request.context.depth;
        let parent_key = request.context.registered_awaits.last().map(|parent| parent.key);
        let local_registration = self.evaluations.register_or_wait((key, parent_key, depth)).await;
        // Described steps may be millions, and each node repeats their awaits at most once.
        let registration = match local_registration.is_some() && depth > 1 {
            true => self.register_or_wait(key, &mut request).await,
            false => None,
        };
        // Each future around these large ones would otherwise have room for a copy of them.
        let (run, step_registration) = Box::pin(self.prepare_exclusive_run(&mut request)).await?;
        let mut evaluated = Box::pin(self.coordinator.evaluate_thunks(request, run)).await?;
        let outcomes = Arc::new(std::mem::take(&mut evaluated.checked_outcomes));
        if outcomes.len() <= MAX_SHARED_OUTCOME_COUNT {
            for registration in [step_registration, registration].iter_mut().flatten() {
                registration.checked_outcomes = outcomes.clone();
            }
        }
        Ok(evaluated)
    }

    /// Prepares the run of `request` once no other evaluation has one of its unfinished steps. It keeps
    /// only those steps' hash prefixes while it waits.
    async fn prepare_exclusive_run(
        &self,
        request: &mut NestedRequest,
    ) -> Result<(Box<PreparedRun>, Option<Registration<'_>>), Stop> {
        let ancestors = request.context.registered_awaits.clone();
        let (mut earlier_registration, mut call_count) = (None, 1);
        loop {
            let run = self.coordinator.prepare_run(request).await?;
            request.context.registered_awaits.clone_from(&ancestors);
            // The awaits of thunks without inputs may be millions, and need no call.
            let hashes = run.has_inputs().then(|| run.list_unfinished_steps(&request.cache));
            let mut steps = Vec::from_iter(hashes.into_iter().flatten().map(|h| h.get_prefix()));
            if steps.is_empty() {
                return Ok((run, None));
            }
            steps.sort_unstable();
            steps.truncate(MAX_REGISTERED_STEP_COUNT);
            let registration =
                earlier_registration.take().or_else(|| self.create_registration(None, request));
            let Some(registration) = registration else { return Ok((run, None)) };
            // A wait for memory may have unregistered the steps, so each preparation ends with this call.
            let mut steps = match registration.register_steps(request, steps, false).await {
                Some(Some(remaining_steps)) => remaining_steps,
                Some(None) => {
                    registration.enclose_request(request);
                    return Ok((run, Some(registration)));
                }
                None => return Ok((run, None)),
            };
            drop(run);
            tracing::trace!(target: "mechanism", "shared await");
            // The other evaluations may outlast the shared steps, which only their records show.
            for _ in 0..call_count {
                match registration.register_steps(request, steps, true).await {
                    Some(Some(remaining_steps)) => steps = remaining_steps,
                    Some(None) => {
                        registration.enclose_request(request);
                        earlier_registration = Some(registration);
                        break;
                    }
                    None => break,
                }
            }
            call_count = MAX_WAITING_CALL_COUNT.min(2 * call_count);
        }
    }

    /// Selects the job's registry. Without `await_key`, the registration has a unique key.
    fn create_registration(
        &self,
        await_key: Option<Hash>,
        request: &NestedRequest,
    ) -> Option<Registration<'_>> {
        let (view, ancestors) = (self.get_view(), &request.context.registered_awaits);
        let parent = ancestors.last().filter(|parent| self.is_reachable(&view, parent.registry));
        let select_registry = || {
            let position = Kind::Blob.hash_bytes(&request.context.job.0).get_prefix();
            view.select_nodes(position, 1, |member| self.is_reachable(&view, member.index)).pop()
        };
        let registry = parent.map(|parent| parent.registry).or_else(select_registry)?;
        // Each change of the registry gives new keys, so no cycle of waits spans two registries.
        let earlier_count = ancestors.len() - usize::from(parent.is_some());
        let (parent_key, serial) = (parent.map(|parent| parent.key), self.create_serial());
        let identity = await_key.ok_or((self.index, serial));
        let key = Kind::Blob.hash_bytes(&wire::encode(&(identity, earlier_count)));
        self.evaluations.serials.lock().insert(serial);
        Some(Registration {
            worker: self,
            registry,
            earlier_count,
            is_refused: false,
            request: RegisterAwait { key, parent_key, serial },
            checked_outcomes: CheckedOutcomes::default(),
        })
    }

    /// Registers the evaluation of `request` in its job's registry, or waits for the one that it has.
    async fn register_or_wait(
        &self,
        key: Hash,
        request: &mut NestedRequest,
    ) -> Option<Registration<'_>> {
        let mut registration = self.create_registration(Some(key), request)?;
        loop {
            match registration.call_registry(registration.request).await? {
                AwaitStatus::Registered => {
                    registration.enclose_request(request);
                    return Some(registration);
                }
                AwaitStatus::Running => continue,
                AwaitStatus::Ended(outcomes) => {
                    tracing::trace!(target: "mechanism", "shared await");
                    request.cache.checked_outcomes.lock().extend(outcomes.iter().copied());
                }
                AwaitStatus::Cyclic | AwaitStatus::SenderDown => {}
            }
            registration.is_refused = true;
            return None;
        }
    }
}
