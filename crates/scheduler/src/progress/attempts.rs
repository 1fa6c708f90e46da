//! What earlier attempts at a step mean for its next assignment. Most steps have no entry here.

use hashfold_model::{Hash, Map, NodeIndex, NodeList, StepIndex};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// An object may stay unreachable for long, and each attempt asks every node for it.
const RETRY_DELAY_BOUNDS: (Duration, Duration) =
    (Duration::from_millis(25), Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Attempt {
    pub excluded_nodes: NodeList,
    /// The node for the next assignment, where the step has its inputs.
    pub preferred_worker: Option<NodeIndex>,
    /// The nodes that could not compile a module of the step.
    pub compiler_failures: BTreeSet<NodeIndex>,
    /// How often the step could not fetch each object.
    pub miss_counts: Map<Hash, u8>,
    pub timeout_count: u8,
    /// Since when and how often nodes had too little memory for the step, and no larger one took it.
    pub memory_failures: Option<(Duration, u8)>,
    /// Some workers have too little memory for it, so they never show whether its result fits.
    pub exceeds_small_workers: bool,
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
pub(super) struct Attempts {
    attempts: BTreeMap<StepIndex, Attempt>,
    retry_times: BTreeMap<StepIndex, Duration>,
}

impl Attempts {
    #[inline]
    pub fn get(&self, step: StepIndex) -> Option<&Attempt> {
        self.attempts.get(&step)
    }

    pub fn open_attempt(&mut self, step: StepIndex) -> &mut Attempt {
        self.attempts.entry(step).or_default()
    }

    #[inline]
    pub fn list_excluded_nodes(&self, step: StepIndex) -> &[NodeIndex] {
        self.get(step).map_or(&[], |attempt| &attempt.excluded_nodes)
    }

    pub fn requires_bytes(&self, step: StepIndex) -> bool {
        self.get(step).is_some_and(|attempt| attempt.requires_bytes)
    }

    pub fn take_preferred_worker(&mut self, step: StepIndex) -> Option<NodeIndex> {
        self.attempts.get_mut(&step)?.preferred_worker.take()
    }

    /// Each step with an object that it could not fetch, and how often.
    pub fn iterate_misses(&self) -> impl Iterator<Item = (StepIndex, Hash, u8)> + '_ {
        self.attempts.iter().flat_map(|(step, attempt)| {
            attempt.miss_counts.iter().map(|(object, count)| (*step, *object, *count))
        })
    }

    /// Delays the next assignment of `step`, twice as long for each of its `earlier_delay_count`.
    pub fn delay_step(&mut self, step: StepIndex, now: Duration, earlier_delay_count: u8) {
        let (min_delay, max_delay) = RETRY_DELAY_BOUNDS;
        let delay = min_delay.saturating_mul(2u32.saturating_pow(earlier_delay_count.into()));
        self.retry_times.insert(step, now + delay.min(max_delay));
    }

    pub fn is_delayed(&self, step: StepIndex) -> bool {
        self.retry_times.contains_key(&step)
    }

    /// Returns whether the delay of any step has ended.
    pub fn end_delays(&mut self, now: Duration) -> bool {
        self.retry_times.extract_if(.., |_, time| *time <= now).count() > 0
    }
}
