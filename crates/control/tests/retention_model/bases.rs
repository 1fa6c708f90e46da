//! A bounded model of the rule by which a release skips the jobs that their bases cover.
//!
//! Three jobs name two objects in every possible way. They are submitted, indexed and released in any
//! order, and an indexing commits at any time after its reads. One fault may occur. The parent module
//! checks the race of a submission with a removal, so here a removal is judged and ended in one step.

use super::list_bits;
use stateright::{Checker, Model, Property};

const JOB_COUNT: usize = 3;
const OBJECT_COUNT: usize = 2;
const SAFETY: &str = "a retained job keeps its objects";

/// A safeguard to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    IgnoreExceptions,
    TrustReleasedBase,
    TrustBaseBeingReleased,
    TrustBaseWithLostDescription,
    TrustBaseOutsidePin,
    IndexLostDescriptionAsComplete,
}
use Mutation::*;

struct Scenario(Option<Mutation>);

/// The log entry of one indexing. The pin that it writes has the job's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct IndexEntry {
    job: usize,
    base: Option<usize>,
    joined_pins: u8,
    exception_pins: u8,
    is_partial: bool,
}

/// Each `u8` is a bit mask of jobs, objects or pins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    named_objects: [u8; JOB_COUNT],
    /// The named objects that no fault has taken from each job.
    promised_objects: [u8; JOB_COUNT],
    job_count: usize,
    stored_objects: u8,
    pins: [u8; OBJECT_COUNT],
    retained_jobs: u8,
    indexed_jobs: u8,
    partial_jobs: u8,
    lost_descriptions: u8,
    pin_roots: [u8; JOB_COUNT],
    exceptions: [u8; JOB_COUNT],
    bases: [Option<usize>; JOB_COUNT],
    pending_entry: Option<IndexEntry>,
    has_fault: bool,
    has_skipped_job: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Submit(u8),
    PrepareIndex(usize, Option<usize>),
    CommitIndex,
    Release(u8),
    LoseDescription(usize),
    /// A rerun of the graph stores the same description.
    RestoreDescription,
    /// The loss registry misses this loss, so the next record has only new pins.
    LoseRecord(usize),
}

impl State {
    fn list_reached_objects(&self, job: usize) -> u8 {
        if self.lost_descriptions >> job & 1 == 1 { 0 } else { self.named_objects[job] }
    }

    fn list_pins(&self, objects: u8) -> u8 {
        list_bits(objects).fold(0, |pins, object| pins | self.pins[object])
    }

    fn list_objects_of_jobs(&self, jobs: u8) -> u8 {
        list_bits(jobs).fold(0, |objects, job| objects | self.list_reached_objects(job))
    }
}

impl Scenario {
    fn has(&self, mutation: Mutation) -> bool {
        self.0 == Some(mutation)
    }

    fn prepare_index(&self, state: &mut State, job: usize, base: Option<usize>) {
        let reached_objects = state.list_reached_objects(job);
        let objects = reached_objects & state.stored_objects;
        let joined_pins = state.list_pins(objects);
        let base_objects = base.map_or(0, |base| state.list_reached_objects(base));
        let mut exception_pins = state.list_pins(objects & !base_objects) | 1 << job;
        for pin in list_bits(joined_pins).filter(|_| !self.has(TrustBaseOutsidePin)) {
            let has_base = base.is_some_and(|base| state.pin_roots[pin] >> base & 1 == 1);
            exception_pins |= u8::from(!has_base) << pin;
        }
        for object in list_bits(objects) {
            state.pins[object] |= u8::from(state.pins[object] == 0) << job;
        }
        let is_partial = objects != reached_objects
            || state.lost_descriptions >> job & 1 == 1 && !self.has(IndexLostDescriptionAsComplete);
        let joined_pins = joined_pins | 1 << job;
        state.pending_entry =
            Some(IndexEntry { job, base, joined_pins, exception_pins, is_partial });
    }

    fn release_jobs(&self, state: &mut State, jobs: u8) {
        let remaining_jobs = state.retained_jobs & !jobs;
        let valid_bases = match self.0 {
            Some(TrustReleasedBase) => !jobs,
            Some(TrustBaseBeingReleased) => state.retained_jobs,
            _ => remaining_jobs,
        };
        let is_covered = |job: &usize| state.bases[*job].is_some_and(|b| valid_bases >> b & 1 == 1);
        let covered_jobs: u8 = (0..JOB_COUNT).filter(is_covered).map(|job| 1 << job).sum();
        let candidates = state.list_objects_of_jobs(jobs);
        // Each candidate is judged alone, since a search may end before it reads the others' roots.
        for object in list_bits(candidates) {
            let (mut read_jobs, mut skipped_jobs) = (!state.indexed_jobs | state.partial_jobs, 0);
            for pin in list_bits(state.pins[object]) {
                let exceptions = if self.has(IgnoreExceptions) { 0 } else { state.exceptions[pin] };
                read_jobs |= state.pin_roots[pin] & (!covered_jobs | exceptions);
                skipped_jobs |= state.pin_roots[pin] & covered_jobs & !exceptions;
            }
            read_jobs &= remaining_jobs;
            if read_jobs & state.lost_descriptions != 0 && !self.has(TrustBaseWithLostDescription) {
                read_jobs |= skipped_jobs & remaining_jobs;
            }
            if state.list_objects_of_jobs(read_jobs) >> object & 1 == 0 {
                state.stored_objects &= !(1 << object);
                state.has_skipped_job |= skipped_jobs & remaining_jobs & !read_jobs != 0;
            }
        }
        state.retained_jobs = remaining_jobs;
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.job_count < JOB_COUNT {
            actions.extend((1..1 << OBJECT_COUNT).map(Action::Submit));
        }
        let unindexed_jobs = state.retained_jobs & !state.indexed_jobs;
        for job in list_bits(unindexed_jobs).filter(|_| state.pending_entry.is_none()) {
            let bases = list_bits(state.retained_jobs).filter(|base| *base < job).map(Some);
            actions.extend(bases.chain([None]).map(|base| Action::PrepareIndex(job, base)));
        }
        actions.push(Action::CommitIndex);
        let job_sets = (1..1 << JOB_COUNT).filter(|jobs| jobs & !state.retained_jobs == 0);
        actions.extend(job_sets.map(Action::Release));
        if !state.has_fault {
            actions.extend(list_bits(state.retained_jobs).map(Action::LoseDescription));
            actions.extend(list_bits(state.stored_objects).map(Action::LoseRecord));
        }
        actions.push(Action::RestoreDescription);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Submit(objects) => {
                let job = state.job_count;
                (state.named_objects[job], state.promised_objects[job]) = (objects, objects);
                state.stored_objects |= objects;
                state.retained_jobs |= 1 << job;
                state.job_count += 1;
            }
            Action::PrepareIndex(job, base) => self.prepare_index(&mut state, job, base),
            Action::CommitIndex => {
                let entry = state.pending_entry.take()?;
                let job_bit = 1 << entry.job;
                list_bits(entry.joined_pins).for_each(|pin| state.pin_roots[pin] |= job_bit);
                list_bits(entry.exception_pins).for_each(|pin| state.exceptions[pin] |= job_bit);
                state.bases[entry.job] = entry.base;
                state.indexed_jobs |= job_bit;
                state.partial_jobs |= u8::from(entry.is_partial) << entry.job;
            }
            Action::Release(jobs) => self.release_jobs(&mut state, jobs),
            Action::LoseDescription(job) => {
                (state.lost_descriptions, state.promised_objects[job]) = (1 << job, 0);
                state.has_fault = true;
            }
            Action::RestoreDescription => {
                let job = list_bits(std::mem::take(&mut state.lost_descriptions)).next()?;
                state.promised_objects[job] = state.named_objects[job] & state.stored_objects;
            }
            Action::LoseRecord(object) => {
                state.promised_objects.iter_mut().for_each(|objects| *objects &= !(1 << object));
                state.stored_objects &= !(1 << object);
                (state.pins[object], state.has_fault) = (0, true);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                list_bits(state.retained_jobs)
                    .all(|job| state.promised_objects[job] & !state.stored_objects == 0)
            }),
            Property::sometimes("a removal skips a job", |_, state: &State| state.has_skipped_job),
        ]
    }
}

#[test]
fn no_release_takes_what_a_skipped_job_needs() {
    Scenario(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn leaving_out_any_safeguard_of_bases_loses_an_object() {
    for mutation in [
        IgnoreExceptions,
        TrustReleasedBase,
        TrustBaseBeingReleased,
        TrustBaseWithLostDescription,
        TrustBaseOutsidePin,
        IndexLostDescriptionAsComplete,
    ] {
        let checker = Scenario(Some(mutation)).checker().spawn_bfs().join();
        assert!(checker.discovery(SAFETY).is_some(), "{mutation:?} loses nothing");
    }
}
