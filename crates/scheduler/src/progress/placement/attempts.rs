//! What earlier attempts at a step mean for its next assignment. Most steps have no entry here.

use crate::placement::{History, compute_retry_delay};
use hashfold_model::{Hash, Map, NodeIndex, StepIndex};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Attempt {
    pub history: History,
    /// The nodes that could not compile a module of the step.
    pub compiler_failures: BTreeSet<NodeIndex>,
    /// How often the step could not fetch each object.
    pub miss_counts: Map<Hash, u8>,
    pub timeout_count: u8,
    /// It reads more on its first worker than its arguments show.
    pub is_immovable: bool,
    /// See [`crate::AssignedStep::requires_bytes`].
    pub requires_bytes: bool,
}

impl Attempt {
    /// Returns the number of misses of `object`, including this one.
    pub fn count_miss(&mut self, object: Hash) -> u8 {
        let count = self.miss_counts.entry(object).or_default();
        *count = count.saturating_add(1);
        *count
    }
}

#[derive(Default)]
pub(crate) struct Attempts {
    attempts: BTreeMap<StepIndex, Attempt>,
    retry_times: BTreeMap<StepIndex, Duration>,
}

impl Attempts {
    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    #[inline]
    pub fn get(&self, step: StepIndex) -> Option<&Attempt> {
        self.attempts.get(&step)
    }

    pub fn open_attempt(&mut self, step: StepIndex) -> &mut Attempt {
        self.attempts.entry(step).or_default()
    }

    #[inline]
    pub fn list_excluded_nodes(&self, step: StepIndex) -> &[NodeIndex] {
        self.get(step).map_or(&[], |attempt| &attempt.history.avoided_nodes)
    }

    #[inline]
    pub fn record_success(&mut self, step: StepIndex) {
        if let Some(attempt) = self.attempts.get_mut(&step) {
            attempt.history.record_success();
        }
    }

    pub fn requires_bytes(&self, step: StepIndex) -> bool {
        self.get(step).is_some_and(|attempt| attempt.requires_bytes)
    }

    pub fn take_preferred_worker(&mut self, step: StepIndex) -> Option<NodeIndex> {
        self.attempts.get_mut(&step)?.history.preferred_worker.take()
    }

    /// Each step with an object that it could not fetch, and how often.
    pub fn iterate_misses(&self) -> impl Iterator<Item = (StepIndex, Hash, u8)> + '_ {
        self.attempts.iter().flat_map(|(step, attempt)| {
            attempt.miss_counts.iter().map(|(object, count)| (*step, *object, *count))
        })
    }

    /// Delays the next assignment of `step`, twice as long for each of its `earlier_delay_count`.
    pub fn delay_step(&mut self, step: StepIndex, now: Duration, earlier_delay_count: u8) {
        self.delay_step_until(step, now + compute_retry_delay(earlier_delay_count));
    }

    pub fn delay_step_until(&mut self, step: StepIndex, time: Duration) {
        self.retry_times.insert(step, time);
    }

    pub fn is_delayed(&self, step: StepIndex) -> bool {
        self.retry_times.contains_key(&step)
    }

    /// Returns whether the delay of any step has ended.
    pub fn end_delays(&mut self, now: Duration) -> bool {
        self.retry_times.extract_if(.., |_, time| *time <= now).count() > 0
    }
}
