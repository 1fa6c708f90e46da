//! Knows which node evaluates each list of awaited thunks, for the jobs whose *registry* this node is.
//!
//! One node has all waits of a job, so it can refuse the one that would close a cycle. A procedure
//! that awaits itself therefore reaches a limit instead of a deadlock (journal/bugs/shared-thunks-execute-at-every-depth.md).

use super::Worker;
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::awaits::{
    AwaitStatus, CheckedOutcomes, EndAwait, FindEndedAwaits, RegisterAwait, UnregisterAwaits,
};
use hashfold_model::{Hash, Map, NodeIndex, Set};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::SetOnce;

/// A waiter gets a reply before its call times out.
const REPLY_TIMEOUT: Duration = Duration::from_secs(CALL_TIMEOUT.as_secs() / 2);

/// The node of an evaluation, and its serial there.
type EvaluationId = (NodeIndex, u64);

struct Entry {
    id: EvaluationId,
    /// The evaluation that encloses this one.
    parent_key: Option<Hash>,
    /// The evaluations that enclose a waiter of this one.
    waiter_keys: Set<Hash>,
    /// The evaluations that this one encloses or waits for.
    child_keys: Set<Hash>,
    end: Arc<SetOnce<CheckedOutcomes>>,
}

#[derive(Default)]
struct Entries(Map<Hash, Entry>);

#[derive(Default)]
pub(super) struct AwaitRegistry(Mutex<Entries>);

impl Entries {
    /// The error is the end of the evaluation that the sender must wait for.
    fn register_await(
        &mut self,
        node: NodeIndex,
        RegisterAwait { key, parent_key, serial }: RegisterAwait,
    ) -> Result<AwaitStatus, Arc<SetOnce<CheckedOutcomes>>> {
        let id = (node, serial);
        if self.0.get(&key).is_some_and(|entry| entry.id == id) {
            return Ok(AwaitStatus::Registered);
        }
        if let Some(parent_key) = parent_key
            && !self.0.get(&parent_key).is_some_and(|parent| parent.child_keys.contains(&key))
        {
            if self.depends_on(key, parent_key) {
                return Ok(AwaitStatus::Cyclic);
            }
            self.0.entry(parent_key).and_modify(|parent| _ = parent.child_keys.insert(key));
        }
        if let Some(entry) = self.0.get_mut(&key) {
            entry.waiter_keys.extend(parent_key);
            return Err(entry.end.clone());
        }
        let (waiter_keys, child_keys, end) = Default::default();
        self.0.insert(key, Entry { id, parent_key, waiter_keys, child_keys, end });
        Ok(AwaitStatus::Registered)
    }

    /// A recursion grows at its deepest level, so a key that is awaited again has few descendants.
    fn depends_on(&self, key: Hash, other_key: Hash) -> bool {
        let (mut stack, mut visited_keys) = (vec![key], Set::default());
        while let Some(key) = stack.pop() {
            if key == other_key {
                return true;
            }
            let child_keys = self.0.get(&key).into_iter().flat_map(|entry| &entry.child_keys);
            stack.extend(child_keys.filter(|child_key| visited_keys.insert(**child_key)));
        }
        false
    }

    /// Returns the key of the enclosing evaluation.
    fn remove_entry(&mut self, key: Hash, checked_outcomes: CheckedOutcomes) -> Option<Hash> {
        let entry = self.0.remove(&key)?;
        for parent_key in entry.waiter_keys.into_iter().chain(entry.parent_key) {
            self.0.entry(parent_key).and_modify(|parent| _ = parent.child_keys.remove(&key));
        }
        entry.end.set(checked_outcomes).ok();
        entry.parent_key
    }

    fn remove_with_ancestors(&mut self, key: Hash) {
        let mut next_key = Some(key);
        while let Some(key) = next_key {
            next_key = self.remove_entry(key, CheckedOutcomes::default());
        }
    }

    fn contains_evaluation(&self, key: &Hash, id: EvaluationId) -> bool {
        self.0.get(key).is_some_and(|entry| entry.id == id)
    }
}

impl Worker {
    pub(super) fn register_await_handlers(&self) {
        self.register(|worker, from, request: RegisterAwait| async move {
            let result = worker.await_registry.0.lock().register_await(from, request);
            match result {
                Ok(status) => status,
                Err(end) => (tokio::time::timeout(REPLY_TIMEOUT, end.wait()).await)
                    .map_or(AwaitStatus::Running, |outcomes| AwaitStatus::Ended(outcomes.clone())),
            }
        });
        self.register(|worker, from, EndAwait { key, serial, checked_outcomes }| async move {
            let mut entries = worker.await_registry.0.lock();
            if entries.contains_evaluation(&key, (from, serial)) {
                entries.remove_entry(key, checked_outcomes);
            }
        });
        self.register(|worker, _, UnregisterAwaits(key)| async move {
            worker.await_registry.0.lock().remove_with_ancestors(key)
        });
        self.register(|worker, _, FindEndedAwaits(serials)| async move {
            worker.evaluations.list_ended_serials(serials)
        });
    }

    /// Starts to remove the entries whose `EndAwait` is lost, or whose nodes have failed.
    pub(super) fn remove_ended_awaits(&self) {
        let mut queries: BTreeMap<NodeIndex, BTreeMap<u64, Hash>> = BTreeMap::new();
        for (key, Entry { id: (node, serial), .. }) in &self.await_registry.0.lock().0 {
            queries.entry(*node).or_default().insert(*serial, *key);
        }
        for (node, keys) in queries {
            self.tasks.spawn(self.clone().remove_ended_awaits_of_node(node, keys));
        }
    }

    async fn remove_ended_awaits_of_node(self, node: NodeIndex, keys: BTreeMap<u64, Hash>) {
        let request = FindEndedAwaits(keys.keys().copied().collect());
        let reply = self.transport.call(node, request, CALL_TIMEOUT).await;
        let ended_serials = reply.ok().map(Set::from_iter);
        let mut entries = self.await_registry.0.lock();
        for (serial, key) in keys {
            match &ended_serials {
                _ if !entries.contains_evaluation(&key, (node, serial)) => {}
                Some(serials) if !serials.contains(&serial) => {}
                Some(_) => _ = entries.remove_entry(key, CheckedOutcomes::default()),
                // It may still run, and a cycle through it would be invisible without its entry.
                None => entries.remove_with_ancestors(key),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn register_await(
        entries: &mut Entries,
        (parent, key): (u8, u8),
    ) -> Result<AwaitStatus, Arc<SetOnce<CheckedOutcomes>>> {
        let (parent_key, serial) = (Some(Hash([parent; 32])), u16::from_le_bytes([parent, key]));
        let request = RegisterAwait { key: Hash([key; 32]), parent_key, serial: serial.into() };
        entries.register_await(0, request)
    }

    /// 1 encloses 2 and 3, which enclose 4 and 5. Returns the end of 3, for which 4 waits.
    fn create_branches(entries: &mut Entries) -> Arc<SetOnce<CheckedOutcomes>> {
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

    #[test]
    fn unregistering_an_await_ends_the_waits_for_its_ancestors() {
        let entries = &mut Entries::default();
        let end = create_branches(entries);
        entries.remove_with_ancestors(Hash([5; 32]));
        assert!(end.initialized());
        assert!(register_await(entries, (6, 4)).is_err());
    }
}
