//! Knows which node evaluates each list of awaited thunks, and each of their unfinished inputs, for
//! the jobs whose *registry* this node is.
//!
//! One node has all waits of a job, so it can refuse the one that would close a cycle. A procedure
//! that awaits itself therefore reaches a limit instead of a deadlock (journal/bugs/shared-thunks-execute-at-every-depth.md).

use super::Worker;
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::awaits::{
    AwaitStatus, CheckedOutcomes, EndAwait, FindEndedAwaits, RegisterAwait, RegisterSteps,
    StepsStatus, UnregisterAwaits,
};
use hashfold_model::{Hash, Map, NodeIndex, Set};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout, timeout_at};

/// A waiter gets a reply before its call times out.
const REPLY_TIMEOUT: Duration = Duration::from_secs(CALL_TIMEOUT.as_secs() / 2);

/// The node of an evaluation, and its serial there.
type EvaluationId = (NodeIndex, u64);

/// The value is `None` if the entry was removed although its evaluation may still run.
type End = Arc<SetOnce<Option<CheckedOutcomes>>>;
/// A [`RegisterSteps::scope`] and one of its steps.
type StepKey = (u64, u64);

struct Entry {
    id: EvaluationId,
    /// The evaluation that encloses this one.
    parent_key: Option<Hash>,
    /// The evaluations that enclose a waiter of this one.
    waiter_keys: Set<Hash>,
    /// The evaluations that this one encloses or waits for.
    child_keys: Set<Hash>,
    step_keys: Vec<StepKey>,
    end: End,
}

#[derive(Default)]
struct Entries {
    evaluations: Map<Hash, Entry>,
    /// The key of the latest evaluation that has registered each step.
    step_owners: Map<StepKey, Hash>,
}

#[derive(Default)]
pub(super) struct AwaitRegistry(Mutex<Entries>);

impl Entries {
    /// The error is the end of the evaluation that the sender must wait for.
    fn register_await(
        &mut self,
        node: NodeIndex,
        request: RegisterAwait,
    ) -> Result<AwaitStatus, End> {
        let RegisterAwait { key, parent_key, serial } = request;
        if self.contains_evaluation(&key, (node, serial)) {
            return Ok(AwaitStatus::Registered);
        }
        if !self.add_dependency(parent_key, key) {
            return Ok(AwaitStatus::Cyclic);
        }
        if let Some(entry) = self.evaluations.get(&key) {
            return Err(entry.end.clone());
        }
        self.insert_entry(node, request, Vec::new());
        Ok(AwaitStatus::Registered)
    }

    /// Registers all steps or none, so a waiter owns nothing that another one waits for. It takes over
    /// the steps of evaluations that depend on it. The error has the end of each other owner, with
    /// the steps that it shares.
    fn register_steps(
        &mut self,
        node: NodeIndex,
        request: &RegisterSteps,
    ) -> Result<(), Vec<(End, Vec<u64>)>> {
        let RegisterAwait { key, parent_key, serial } = request.evaluation;
        if self.contains_evaluation(&key, (node, serial)) {
            return Ok(());
        }
        let step_keys = Vec::from_iter(request.steps.iter().map(|step| (request.scope, *step)));
        let mut shared_steps = BTreeMap::<Hash, Vec<u64>>::new();
        for step_key @ (_, step) in &step_keys {
            if let Some(owner) = self.step_owners.get(step_key) {
                shared_steps.entry(*owner).or_default().push(*step);
            }
        }
        shared_steps.retain(|owner, _| self.add_dependency(parent_key, *owner));
        if !shared_steps.is_empty() {
            let add_end = |(owner, steps)| (self.evaluations[&owner].end.clone(), steps);
            return Err(shared_steps.into_iter().map(add_end).collect());
        }
        self.add_dependency(parent_key, key);
        self.insert_entry(node, request.evaluation, step_keys);
        Ok(())
    }

    fn insert_entry(&mut self, node: NodeIndex, request: RegisterAwait, step_keys: Vec<StepKey>) {
        let RegisterAwait { key, parent_key, serial } = request;
        self.step_owners.extend(step_keys.iter().map(|step_key| (*step_key, key)));
        let (id, (waiter_keys, child_keys, end)) = ((node, serial), Default::default());
        let entry = Entry { id, parent_key, waiter_keys, child_keys, step_keys, end };
        self.evaluations.insert(key, entry);
    }

    /// Records that `parent_key` depends on `key`. Returns false instead if that would close a cycle.
    fn add_dependency(&mut self, parent_key: Option<Hash>, key: Hash) -> bool {
        let Some(parent_key) = parent_key else { return true };
        let parent = self.evaluations.get(&parent_key);
        if !parent.is_some_and(|parent| parent.child_keys.contains(&key))
            && self.depends_on(key, parent_key)
        {
            return false;
        }
        self.evaluations.entry(parent_key).and_modify(|parent| _ = parent.child_keys.insert(key));
        self.evaluations.entry(key).and_modify(|entry| _ = entry.waiter_keys.insert(parent_key));
        true
    }

    /// A recursion grows at its deepest level, so a key that is awaited again has few descendants.
    fn depends_on(&self, key: Hash, other_key: Hash) -> bool {
        let (mut stack, mut visited_keys) = (vec![key], Set::default());
        while let Some(key) = stack.pop() {
            if key == other_key {
                return true;
            }
            let child_keys =
                self.evaluations.get(&key).into_iter().flat_map(|entry| &entry.child_keys);
            stack.extend(child_keys.filter(|child_key| visited_keys.insert(**child_key)));
        }
        false
    }

    /// Returns the key of the enclosing evaluation.
    fn remove_entry(&mut self, key: Hash, end: Option<CheckedOutcomes>) -> Option<Hash> {
        let entry = self.evaluations.remove(&key)?;
        for parent_key in entry.waiter_keys.into_iter().chain(entry.parent_key) {
            self.evaluations.entry(parent_key).and_modify(|p| _ = p.child_keys.remove(&key));
        }
        for step_key in &entry.step_keys {
            if self.step_owners.get(step_key) == Some(&key) {
                self.step_owners.remove(step_key);
            }
        }
        if self.step_owners.is_empty() {
            self.step_owners.shrink_to_fit();
        }
        entry.end.set(end).ok();
        entry.parent_key
    }

    fn remove_with_ancestors(&mut self, key: Hash) {
        let mut next_key = Some(key);
        while let Some(key) = next_key {
            next_key = self.remove_entry(key, None);
        }
    }

    fn contains_evaluation(&self, key: &Hash, id: EvaluationId) -> bool {
        self.evaluations.get(key).is_some_and(|entry| entry.id == id)
    }
}

impl AwaitRegistry {
    /// Each end shortens the request here, so the sender loads its thunks again only once.
    async fn register_steps(&self, node: NodeIndex, mut request: RegisterSteps) -> StepsStatus {
        let (deadline, mut checked_outcomes) = (Instant::now() + REPLY_TIMEOUT, Vec::new());
        loop {
            let Err(owners) = self.0.lock().register_steps(node, &request) else {
                return StepsStatus { remaining_steps: None, checked_outcomes };
            };
            let mut ended_steps = Set::default();
            for (end, steps) in owners.into_iter().filter(|_| request.may_wait) {
                if let Ok(Some(outcomes)) = timeout_at(deadline, end.wait()).await {
                    ended_steps.extend(steps);
                    let is_shared =
                        |(hash, _): &&(Hash, _)| ended_steps.contains(&hash.get_prefix());
                    checked_outcomes.extend(outcomes.iter().filter(is_shared));
                }
            }
            request.steps.retain(|step| !ended_steps.contains(step));
            if !request.may_wait || Instant::now() >= deadline {
                return StepsStatus { remaining_steps: Some(request.steps), checked_outcomes };
            }
        }
    }
}

impl Worker {
    pub(super) fn register_await_handlers(&self) {
        self.register(|worker, from, request: RegisterAwait| async move {
            if !worker.get_view().is_up(from) {
                return AwaitStatus::SenderDown;
            }
            let result = worker.await_registry.0.lock().register_await(from, request);
            match result {
                Ok(status) => status,
                Err(end) => match timeout(REPLY_TIMEOUT, end.wait()).await {
                    Ok(outcomes) => AwaitStatus::Ended(outcomes.clone().unwrap_or_default()),
                    Err(_) => AwaitStatus::Running,
                },
            }
        });
        self.register(|worker, from, request: RegisterSteps| async move {
            worker.get_view().is_up(from).then_some(())?;
            Some(worker.await_registry.register_steps(from, request).await)
        });
        self.register(|worker, from, EndAwait { key, serial, checked_outcomes }| async move {
            let mut entries = worker.await_registry.0.lock();
            if entries.contains_evaluation(&key, (from, serial)) {
                entries.remove_entry(key, Some(checked_outcomes));
            }
        });
        self.register(|worker, _, UnregisterAwaits(key)| async move {
            worker.await_registry.0.lock().remove_with_ancestors(key)
        });
        self.register(|worker, _, FindEndedAwaits(serials)| async move {
            worker.evaluations.list_ended_serials(serials)
        });
    }

    /// Starts to remove the entries whose `EndAwait` is lost, or whose nodes have failed or are
    /// marked down.
    pub(super) fn remove_ended_awaits(&self) {
        let mut queries: BTreeMap<NodeIndex, BTreeMap<u64, Hash>> = BTreeMap::new();
        for (key, Entry { id: (node, serial), .. }) in &self.await_registry.0.lock().evaluations {
            queries.entry(*node).or_default().insert(*serial, *key);
        }
        for (node, keys) in queries {
            self.tasks.spawn(self.clone().remove_ended_awaits_of_node(node, keys));
        }
    }

    async fn remove_ended_awaits_of_node(self, node: NodeIndex, keys: BTreeMap<u64, Hash>) {
        let request = FindEndedAwaits(keys.keys().copied().collect());
        // A node that is marked down may answer this one, although its evaluations cannot proceed.
        let call = self.transport.call(node, request, CALL_TIMEOUT);
        let reply =
            self.control.run_while_up(node, call).await.filter(|_| self.get_view().is_up(node));
        let ended_serials = reply.and_then(Result::ok).map(Set::from_iter);
        let mut entries = self.await_registry.0.lock();
        for (serial, key) in keys {
            match &ended_serials {
                _ if !entries.contains_evaluation(&key, (node, serial)) => {}
                Some(serials) if !serials.contains(&serial) => {}
                Some(_) => _ = entries.remove_entry(key, Some(CheckedOutcomes::default())),
                // It may still run, and a cycle through it would be invisible without its entry.
                None => entries.remove_with_ancestors(key),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn register_await(entries: &mut Entries, (parent, key): (u8, u8)) -> Result<AwaitStatus, End> {
        let (parent_key, serial) = (Some(Hash([parent; 32])), u16::from_le_bytes([parent, key]));
        let request = RegisterAwait { key: Hash([key; 32]), parent_key, serial: serial.into() };
        entries.register_await(0, request)
    }

    /// 1 encloses 2 and 3, which enclose 4 and 5. Returns the end of 3, for which 4 waits.
    fn create_branches(entries: &mut Entries) -> End {
        for edge in [(0, 1), (1, 2), (1, 3), (2, 4), (3, 5)] {
            assert!(matches!(register_await(entries, edge), Ok(AwaitStatus::Registered)));
        }
        register_await(entries, (4, 3)).err().unwrap()
    }

    #[test]
    fn wait_that_would_close_a_cycle_is_refused() {
        let entries = &mut Entries::default();
        create_branches(entries);
        for edge in [(5, 5), (5, 1), (5, 2), (5, 4)] {
            assert!(matches!(register_await(entries, edge), Ok(AwaitStatus::Cyclic)), "{edge:?}");
        }
        assert!(register_await(entries, (4, 5)).is_err());
    }

    /// Returns the steps that the evaluation must wait for.
    fn register_steps(entries: &mut Entries, (parent, key): (u8, u8), steps: &[u64]) -> Vec<u64> {
        let (parent_key, serial) = (Some(Hash([parent; 32])), key.into());
        let evaluation = RegisterAwait { key: Hash([key; 32]), parent_key, serial };
        let request = RegisterSteps { evaluation, scope: 0, steps: steps.into(), may_wait: true };
        let owners = entries.register_steps(0, &request).err().unwrap_or_default();
        owners.into_iter().flat_map(|(_, steps)| steps).collect()
    }

    #[test]
    fn evaluation_waits_for_shared_steps_unless_their_owner_depends_on_it() {
        let entries = &mut Entries::default();
        assert_eq!(register_steps(entries, (0, 1), &[10, 11]), [0; 0]);
        assert_eq!(register_steps(entries, (0, 2), &[20]), [0; 0]);
        // The waiter has not registered step 30.
        assert_eq!(register_steps(entries, (1, 3), &[10, 20, 30]), [20]);
        assert_eq!(register_steps(entries, (2, 4), &[11, 30]), [0; 0]);
        entries.remove_entry(Hash([1; 32]), None);
        assert_eq!(register_steps(entries, (0, 5), &[10, 11]), [11]);
        entries.remove_with_ancestors(Hash([4; 32]));
        assert!(entries.evaluations.is_empty() && entries.step_owners.is_empty());
    }

    #[test]
    fn unregistering_an_await_ends_the_waits_for_its_ancestors() {
        let entries = &mut Entries::default();
        let end = create_branches(entries);
        entries.remove_with_ancestors(Hash([5; 32]));
        assert!(end.initialized());
        assert!(register_await(entries, (6, 4)).is_err());
    }
}
