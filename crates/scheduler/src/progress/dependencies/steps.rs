//! What a run knows of each step, and the transitions between a step's phases.

use super::{Availability, Durability, Precedent, Provenance, RecordState, Role, StepError};
use hashfold_model::{
    DiagnosticBudget, Failure, Graph, Location, Map, NodeIndex, NodeList, Outcome, StepIndex,
    Witness,
};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

/// An outcome, with the holders of a value. They are empty if they are unknown.
#[derive(Clone, Debug)]
enum Answer {
    Value(Location),
    Failure(Failure),
}

#[derive(Clone, Debug, Default)]
enum Phase {
    #[default]
    Pending,
    /// Recorded under the resolved key. It returns to `Pending` if it used other values than its
    /// demands settle on.
    Reported(Answer),
    /// Final, apart from the holders.
    Settled(Answer),
}

#[derive(Clone, Debug)]
pub(crate) struct StepState {
    phase: Phase,
    pub availability: Availability,
    pub key_prefix: u64,
    pub executor: Option<NodeIndex>,
    pub witness: Option<Witness>,
    /// From the first plan that had the step.
    pub rank: u32,
    /// The step whose entry in `StepTable::errors` prevents this one from having an outcome.
    pub cause: Option<StepIndex>,
    /// Without mutable access, use [`StepTable::count_unsettled_inputs`].
    pub(super) unsettled_input_count: u32,
    pub role: Role,
    pub provenance: Provenance,
    pub precedent: Precedent,
    pub record: RecordState,
    pub durability: Durability,
}

impl StepState {
    const fn new(role: Role) -> Self {
        Self {
            phase: Phase::Pending,
            availability: Availability::Assumed,
            key_prefix: 0,
            executor: None,
            witness: None,
            rank: 0,
            cause: None,
            unsettled_input_count: 0,
            role,
            provenance: Provenance::Memoized,
            precedent: Precedent::None,
            record: RecordState::WithoutOrigin,
            durability: Durability::Cached,
        }
    }

    pub fn is_output(&self) -> bool {
        self.role == Role::Output
    }

    pub fn is_import(&self) -> bool {
        self.role == Role::Import
    }

    pub fn is_checkable(&self) -> bool {
        self.is_settled() && self.cause.is_none() && !self.is_import()
    }

    pub fn is_published(&self) -> bool {
        self.provenance == Provenance::Published
    }

    pub fn is_paid(&self) -> bool {
        self.precedent >= Precedent::Implied
    }

    pub fn is_persisted(&self) -> bool {
        self.durability == Durability::Durable
    }

    fn find_answer(&self) -> Option<&Answer> {
        match &self.phase {
            Phase::Pending => None,
            Phase::Reported(answer) | Phase::Settled(answer) => Some(answer),
        }
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.phase, Phase::Pending)
    }

    pub fn is_reported(&self) -> bool {
        matches!(self.phase, Phase::Reported(_))
    }

    pub fn is_settled(&self) -> bool {
        matches!(self.phase, Phase::Settled(_))
    }

    /// Whether the step has a final outcome or an error.
    pub fn is_closed(&self) -> bool {
        self.is_settled() || self.cause.is_some()
    }

    pub fn is_lost(&self) -> bool {
        self.availability == Availability::Lost
    }

    pub fn get_outcome(&self) -> Option<Outcome> {
        self.find_answer().map(|answer| match answer {
            Answer::Value(location) => Outcome::Value(location.handle),
            Answer::Failure(failure) => Outcome::Failure(*failure),
        })
    }

    pub fn find_value(&self) -> Option<&Location> {
        match self.find_answer()? {
            Answer::Value(location) => Some(location),
            Answer::Failure(_) => None,
        }
    }

    pub fn find_available_value(&self) -> Option<&Location> {
        self.find_value().filter(|_| !self.is_lost())
    }

    pub fn find_settled_failure(&self) -> Option<Failure> {
        match self.phase {
            Phase::Settled(Answer::Failure(failure)) => Some(failure),
            _ => None,
        }
    }

    /// Gives a pending step its outcome, or the value of any other step new holders.
    ///
    /// # Panics
    /// In a debug build, if the step has settled on another outcome.
    pub fn set_outcome(&mut self, outcome: Outcome, holders: NodeList) {
        let answer = match outcome {
            Outcome::Value(handle) => Answer::Value(Location { handle, holders }),
            Outcome::Failure(failure) => Answer::Failure(failure),
        };
        self.phase = if self.is_settled() {
            debug_assert_eq!(
                self.get_outcome(),
                Some(outcome),
                "a settled outcome must not change"
            );
            Phase::Settled(answer)
        } else {
            Phase::Reported(answer)
        };
        self.availability = Availability::Assumed;
    }

    /// # Panics
    /// If the step has settled.
    pub fn discard_outcome(&mut self) {
        assert!(!self.is_settled(), "a settled outcome must not be discarded");
        (self.phase, self.availability, self.durability) = Default::default();
    }
}

const CHUNK_LENGTH: usize = 1 << 15;

/// The states of the steps that have none of their own. Their counts of inputs are not meaningful.
static SHARED_STATES: [StepState; 2] =
    [StepState::new(Role::Intermediate), StepState::new(Role::Import)];
const IMPORT_SLOT: u32 = 1;

/// A step gets its state when it first changes, so the root of a partitioned run has 4 bytes for most.
pub(crate) struct StepTable {
    graph: Arc<Graph>,
    /// For each step, an index into `SHARED_STATES` followed by `chunks`.
    slots: Vec<u32>,
    /// Of `CHUNK_LENGTH` states. The allocator would take one huge block from the kernel, whose new
    /// pages cost more than filling those of an earlier job.
    chunks: Vec<Vec<StepState>>,
    state_count: usize,
    settled_count: u64,
    pub errors: BTreeMap<StepIndex, StepError>,
    diagnostics: Map<StepIndex, String>,
    /// Covers `diagnostics`, and the messages of aborts in `errors`.
    pub diagnostic_budget: DiagnosticBudget,
}

impl StepTable {
    pub fn new(graph: Arc<Graph>, outputs: &[StepIndex]) -> Self {
        let mut table = Self {
            slots: vec![0; graph.step_count()],
            graph,
            chunks: Vec::new(),
            state_count: 0,
            settled_count: 0,
            errors: BTreeMap::new(),
            diagnostics: Map::default(),
            diagnostic_budget: DiagnosticBudget::default(),
        };
        outputs.iter().for_each(|output| table[*output].role = Role::Output);
        table
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn get(&self, step: StepIndex) -> Option<&StepState> {
        ((step as usize) < self.len()).then(|| &self[step])
    }

    #[inline]
    fn find_position(&self, step: StepIndex) -> Option<usize> {
        (self.slots[step as usize] as usize).checked_sub(SHARED_STATES.len())
    }

    /// Returns the position of the new state.
    fn create_state(&mut self, step: StepIndex) -> usize {
        let position = self.state_count;
        if position.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push(Vec::with_capacity(CHUNK_LENGTH.min(self.len() - position)));
        }
        let unsettled_input_count = self.graph.iterate_demands(step).count() as u32;
        let state = StepState { unsettled_input_count, ..StepState::new(self[step].role) };
        self.chunks[position / CHUNK_LENGTH].push(state);
        self.state_count += 1;
        self.slots[step as usize] = (position + SHARED_STATES.len()) as u32;
        position
    }

    #[inline]
    pub fn mark_import(&mut self, step: StepIndex) {
        match self.find_position(step) {
            Some(_) => self[step].role = Role::Import,
            None => self.slots[step as usize] = IMPORT_SLOT,
        }
    }

    /// The demands of `step` that have not settled on a value.
    pub fn count_unsettled_inputs(&self, step: StepIndex) -> u32 {
        match self.find_position(step) {
            Some(_) => self[step].unsettled_input_count,
            None => self.graph.iterate_demands(step).count() as u32,
        }
    }

    pub fn get_diagnostic(&self, step: StepIndex) -> &str {
        self.diagnostics.get(&step).map_or("", String::as_str)
    }

    pub fn set_diagnostic(&mut self, step: StepIndex, diagnostic: &str) {
        if !diagnostic.is_empty() {
            self.diagnostics.insert(step, self.diagnostic_budget.copy_diagnostic(diagnostic));
        }
    }

    pub fn settled_count(&self) -> u64 {
        self.settled_count
    }

    /// Returns false if the step had already settled.
    ///
    /// # Panics
    /// If the step is pending.
    pub fn settle_outcome(&mut self, step: StepIndex) -> bool {
        let phase = &mut self[step].phase;
        let is_new = !matches!(phase, Phase::Settled(_));
        *phase = match std::mem::take(phase) {
            Phase::Pending => panic!("step {step} cannot settle without an outcome"),
            Phase::Reported(answer) | Phase::Settled(answer) => Phase::Settled(answer),
        };
        self.settled_count += u64::from(is_new);
        is_new
    }

    /// # Panics
    /// If a count of one of `demanded_steps` is wrong, or its fields contradict one another.
    pub fn check_invariants(&self, graph: &Graph, demanded_steps: &[StepIndex]) {
        let settled_count = self.chunks.iter().flatten().filter(|state| state.is_settled()).count();
        assert_eq!(self.settled_count, settled_count as u64);
        let is_unsettled =
            |input: &StepIndex| !self[*input].is_settled() || self[*input].find_value().is_none();
        for step in demanded_steps.iter().filter(|step| !self[**step].is_import()) {
            let (state, demands) = (&self[*step], graph.iterate_demands(*step));
            let expected_count = demands.filter(is_unsettled).count();
            assert_eq!(self.count_unsettled_inputs(*step) as usize, expected_count, "step {step}");
            let has_value = state.find_value().is_some();
            assert!(has_value || state.availability == Availability::Assumed, "step {step}");
            assert!(
                state.cause.is_none_or(|cause| self.errors.contains_key(&cause)),
                "step {step}"
            );
        }
    }
}

impl Index<StepIndex> for StepTable {
    type Output = StepState;

    #[inline]
    fn index(&self, step: StepIndex) -> &StepState {
        match self.find_position(step) {
            Some(position) => &self.chunks[position / CHUNK_LENGTH][position % CHUNK_LENGTH],
            None => &SHARED_STATES[self.slots[step as usize] as usize],
        }
    }
}

impl IndexMut<StepIndex> for StepTable {
    #[inline]
    fn index_mut(&mut self, step: StepIndex) -> &mut StepState {
        let position = self.find_position(step).unwrap_or_else(|| self.create_state(step));
        &mut self.chunks[position / CHUNK_LENGTH][position % CHUNK_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dispatch::StepAssignment;

    #[test]
    fn state_of_each_step_stays_small() {
        let size_bytes = size_of::<StepState>() + size_of::<StepAssignment>();
        assert!(size_bytes <= 168, "{size_bytes}");
    }
}
