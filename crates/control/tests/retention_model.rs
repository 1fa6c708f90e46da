//! A bounded model of roots, pins and removals, as `docs/retention.md` describes them.
//!
//! The trees OLD and NEW both contain FILE. Root 0 names OLD, and a remover gives it up, in two
//! attempts that share their `max_epoch`. A writer concurrently uploads, or adds root 1. An indexer
//! pins both roots. The writer and the indexer may crash, and an open removal may be aborted.
//! Replicas appear only as a pin that was never acknowledged and vanishes.

#[path = "retention_model/bases.rs"]
mod bases;

use stateright::{Checker, Model, Property};

/// Bit masks of objects.
const FILE: u8 = 1;
const OLD: u8 = 2;
const NEW: u8 = 4;
const ATTEMPT_COUNT: usize = 2;
const PIN_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Removal {
    /// Root 0 is the upload of OLD.
    DeleteRecursively,
    /// Root 0 is a job that returned OLD.
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Request {
    PutFile,
    PutNewTree,
    SubmitJobOnOldTree,
    ReturnNewTree,
}

macro_rules! define_mutations {
    ($($name:ident,)*) => {
        /// A safeguard to leave out.
        #[derive(Clone, Copy, Debug, PartialEq)]
        enum Mutation { $($name),* }
        const MUTATIONS: &[Mutation] = &[$($name),*];
    };
}

define_mutations! {
    JudgeOnlyBeforeAnnouncement,
    EndAbortedRemoval,
    IgnoreUnindexedRoots,
    ReadPinsBeforeIndex,
    IgnoreMaxEpoch,
    SkipPrecondition,
    IgnoreAnnouncements,
    SkipWaitForOpenRemoval,
    IgnoreEntriesOfResults,
    MarkTreeUploadedBeforeRoot,
    SkipUploadOfResult,
    LeaveExistingPinsAlone,
    TrustUncommittedPin,
}
use Mutation::*;

#[derive(Clone, Copy, Debug)]
struct Scenario(Removal, Request, Option<Mutation>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Object {
    upload_epoch: Option<u8>,
    root_epoch: Option<u8>,
    tombstone: u8,
    pins: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Remover {
    step: u8,
    attempt: u8,
    /// The roots that were not indexed, and the pins, when each was read.
    unindexed_roots: u8,
    pins: [u8; 3],
    candidates: u8,
    has_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    step: u8,
    has_crashed: bool,
    follows_deletion: bool,
    epoch: u8,
    expected_epoch: u8,
    conflicts: u8,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Indexer {
    step: u8,
    root: u8,
    /// Also the number of earlier passes.
    pin: u8,
    joined_pins: u8,
    unpinned_objects: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    objects: [Object; 3],
    epoch: u8,
    is_open: bool,
    announcements: [u8; ATTEMPT_COUNT],
    /// The objects that each root names. Empty before it exists and after it is given up.
    roots: [u8; 2],
    indexed_roots: u8,
    pin_roots: [u8; PIN_COUNT],
    /// The pins of a crashed pass may be on one replica only.
    acknowledged_pins: u8,
    remover: Remover,
    writer: Writer,
    indexer: Indexer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    StepRemover,
    AbortRemoval,
    StepWriter,
    CrashWriter,
    StepIndexer(u8),
    CrashIndexer,
    LosePin(u8),
}

fn expand_closure(objects: u8) -> u8 {
    if objects & (OLD | NEW) == 0 { objects } else { objects | FILE }
}

fn list_bits(mask: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |index| mask >> index & 1 == 1)
}

impl State {
    fn select_objects(&self, predicate: impl Fn(&Object) -> bool) -> u8 {
        (0..3).filter(|index| predicate(&self.objects[*index])).map(|index| 1 << index).sum()
    }

    fn list_uploaded(&self) -> u8 {
        self.select_objects(|object| object.upload_epoch >= Some(object.tombstone))
    }

    fn list_granted(&self) -> u8 {
        self.list_uploaded()
            | self.select_objects(|object| object.root_epoch >= Some(object.tombstone))
    }

    fn add_grants(&mut self, objects: u8, is_upload: bool, epoch: u8) {
        for index in list_bits(objects) {
            let Object { upload_epoch, root_epoch, .. } = &mut self.objects[index];
            let known = if is_upload { upload_epoch } else { root_epoch };
            *known = Some(epoch).max(*known);
        }
    }

    fn get_closed_epoch(&self) -> u8 {
        self.epoch - u8::from(self.is_open)
    }

    fn list_announced_since(&self, epoch: u8) -> u8 {
        self.announcements[epoch.into()..].iter().fold(0, |all, objects| all | objects)
    }

    fn list_unindexed_roots(&self) -> u8 {
        (1 | u8::from(self.roots[1] != 0) << 1) & !self.indexed_roots
    }
}

impl Scenario {
    fn has(&self, mutation: Mutation) -> bool {
        self.2 == Some(mutation)
    }

    /// Those of the remover's candidates that no root which it reads needs.
    fn judge_candidates(&self, state: &State) -> u8 {
        let Remover { unindexed_roots, pins, candidates, .. } = state.remover;
        let is_later_upload = |object: &Object| match self.0 {
            Removal::DeleteRecursively => {
                object.upload_epoch > Some(0) && !self.has(IgnoreMaxEpoch)
            }
            Removal::Release => object.upload_epoch >= Some(object.tombstone),
        };
        let candidates = candidates & state.list_granted() & !state.select_objects(is_later_upload);
        let mut roots = if self.has(IgnoreUnindexedRoots) { 0 } else { unindexed_roots };
        for pin in list_bits(candidates).flat_map(|index| list_bits(pins[index])) {
            roots |= state.pin_roots[pin];
        }
        if roots & 2 == 0 { candidates } else { candidates & !expand_closure(state.roots[1]) }
    }

    fn step_remover(&self, state: &mut State) -> Option<()> {
        let step = state.remover.step;
        match step {
            _ if usize::from(state.remover.attempt) == ATTEMPT_COUNT => return None,
            0 | 1 | 4 | 5 if step.is_multiple_of(4) != self.has(ReadPinsBeforeIndex) => {
                state.remover.unindexed_roots = state.list_unindexed_roots();
            }
            0 | 1 | 4 | 5 => state.remover.pins = state.objects.map(|object| object.pins),
            2 => {
                state.remover.candidates = OLD | FILE;
                state.remover.candidates = self.judge_candidates(state);
            }
            3 => {
                state.announcements[usize::from(state.epoch)] = state.remover.candidates;
                (state.epoch, state.is_open) = (state.epoch + 1, true);
            }
            6 if self.has(JudgeOnlyBeforeAnnouncement) => {}
            6 => state.remover.candidates = self.judge_candidates(state),
            _ => {
                let Remover { attempt, candidates, mut has_confirmed, .. } = state.remover;
                if state.is_open || self.has(EndAbortedRemoval) {
                    list_bits(candidates)
                        .for_each(|index| state.objects[index].tombstone = state.epoch);
                    (state.roots[0], state.is_open, has_confirmed) = (0, false, true);
                }
                state.remover =
                    Remover { attempt: attempt + 1, has_confirmed, ..Remover::default() };
                return Some(());
            }
        }
        state.remover.step += 1;
        Some(())
    }

    fn get_written_objects(&self) -> u8 {
        match self.1 {
            Request::PutFile => FILE,
            Request::SubmitJobOnOldTree => OLD,
            Request::PutNewTree | Request::ReturnNewTree => NEW,
        }
    }

    fn step_writer(&self, state: &mut State) -> Option<()> {
        let (named, Writer { step, epoch, .. }) = (self.get_written_objects(), state.writer);
        let is_upload = matches!(self.1, Request::PutFile | Request::PutNewTree);
        let guarded = match self.1 {
            Request::SubmitJobOnOldTree => named,
            Request::ReturnNewTree if self.has(IgnoreEntriesOfResults) => named,
            _ => expand_closure(named),
        };
        let stored =
            if self.has(SkipUploadOfResult) { state.list_granted() } else { state.list_uploaded() };
        state.writer.step = match step {
            _ if state.writer.is_confirmed => return None,
            0 => {
                state.writer.epoch = state.get_closed_epoch();
                state.writer.follows_deletion = state.remover.has_confirmed;
                1
            }
            // Deduplicates, stores or authorizes.
            1 if is_upload && guarded & !stored == 0 => 6,
            1 if is_upload => {
                state.add_grants(FILE & !stored, true, epoch);
                state.add_grants(named & NEW, self.has(MarkTreeUploadedBeforeRoot), epoch);
                if self.1 == Request::PutFile { 6 } else { 2 }
            }
            1 if self.1 == Request::ReturnNewTree => {
                state.add_grants(NEW | FILE, false, epoch);
                2
            }
            1 => (state.list_granted() & named != 0).then_some(2)?,
            // Checks the announcements, waits for the removal, and reads the tombstones.
            2 => {
                let announced = if self.has(IgnoreAnnouncements) {
                    0
                } else {
                    state.list_announced_since(epoch)
                };
                (state.writer.conflicts, state.writer.expected_epoch) =
                    (announced & guarded, state.epoch);
                3
            }
            3 => {
                let Writer { conflicts, expected_epoch, .. } = state.writer;
                if conflicts != 0
                    && state.get_closed_epoch() < expected_epoch
                    && !self.has(SkipWaitForOpenRemoval)
                {
                    return None;
                }
                if conflicts & !state.list_granted() == 0 { 4 } else { 0 }
            }
            4 if state.writer.expected_epoch != state.epoch && !self.has(SkipPrecondition) => 2,
            4 => {
                state.roots[1] = named;
                state.writer.is_confirmed = !is_upload;
                5
            }
            5 => {
                state.add_grants(named, true, epoch);
                state.writer.is_confirmed = true;
                0
            }
            // Confirms an upload that adds no root, after a read barrier.
            _ => {
                let announced = if self.has(IgnoreAnnouncements) {
                    0
                } else {
                    state.list_announced_since(epoch)
                };
                state.writer.is_confirmed = announced & guarded == 0;
                0
            }
        };
        Some(())
    }

    fn step_indexer(&self, state: &mut State, root: u8) -> Option<()> {
        let Indexer { step, pin, joined_pins, unpinned_objects, .. } = state.indexer;
        match step {
            0 if usize::from(pin) < PIN_COUNT && state.list_unindexed_roots() >> root & 1 == 1 => {
                let is_committed =
                    |pin: &usize| state.pin_roots[*pin] != 0 || self.has(TrustUncommittedPin);
                let mut indexer = Indexer { step: 1, root, pin, ..Indexer::default() };
                for index in list_bits(expand_closure(state.roots[usize::from(root)])) {
                    match list_bits(state.objects[index].pins).find(is_committed) {
                        Some(pin) => indexer.joined_pins |= 1 << pin,
                        None => indexer.unpinned_objects |= 1 << index,
                    }
                }
                state.indexer = indexer;
            }
            1 if root == state.indexer.root => {
                list_bits(unpinned_objects).for_each(|index| state.objects[index].pins |= 1 << pin);
                state.indexer.step = 2;
            }
            2 if root == state.indexer.root => {
                let joined_pins = if self.has(LeaveExistingPinsAlone) { 0 } else { joined_pins };
                list_bits(joined_pins | 1 << pin).for_each(|pin| state.pin_roots[pin] |= 1 << root);
                state.indexed_roots |= 1 << root;
                state.indexer = Indexer { pin: pin + 1, ..Indexer::default() };
                state.acknowledged_pins |= 1 << pin;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { roots: [OLD, 0], ..State::default() };
        state.add_grants(OLD | FILE, self.0 == Removal::DeleteRecursively, 0);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::StepRemover,
            Action::StepWriter,
            Action::StepIndexer(0),
            Action::StepIndexer(1),
        ]);
        actions.extend(state.is_open.then_some(Action::AbortRemoval));
        actions.extend(
            (!state.writer.has_crashed && !state.writer.is_confirmed)
                .then_some(Action::CrashWriter),
        );
        actions.extend((state.indexer.step == 2).then_some(Action::CrashIndexer));
        actions.extend(
            (0..state.indexer.pin)
                .filter(|pin| state.acknowledged_pins >> pin & 1 == 0)
                .map(Action::LosePin),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::StepRemover => self.step_remover(&mut state)?,
            Action::AbortRemoval => state.is_open = false,
            Action::StepWriter => self.step_writer(&mut state)?,
            Action::CrashWriter => state.writer = Writer { has_crashed: true, ..Writer::default() },
            Action::StepIndexer(root) => self.step_indexer(&mut state, root)?,
            Action::CrashIndexer => {
                state.indexer = Indexer { pin: state.indexer.pin + 1, ..Indexer::default() }
            }
            Action::LosePin(pin) => {
                state.objects.iter_mut().for_each(|object| object.pins &= !(1 << pin))
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |scenario: &Self, state: &State| {
                // A deletion may take an upload of FILE that is concurrent with it.
                let may_be_deleted = (scenario.0, scenario.1)
                    == (Removal::DeleteRecursively, Request::PutFile)
                    && !state.writer.follows_deletion;
                let lost_objects =
                    expand_closure(scenario.get_written_objects()) & !state.list_granted();
                !state.writer.is_confirmed || may_be_deleted || lost_objects == 0
            }),
            Property::sometimes("FILE is removed", |_, state: &State| {
                state.list_granted() & FILE == 0
            }),
            Property::sometimes("both requests are confirmed", |_, state: &State| {
                state.writer.is_confirmed && state.remover.has_confirmed
            }),
        ]
    }
}

const SAFETY: &str = "what was confirmed stays granted";

fn list_scenarios(mutation: Option<Mutation>) -> impl Iterator<Item = Scenario> {
    let requests = [
        Request::PutFile,
        Request::PutNewTree,
        Request::SubmitJobOnOldTree,
        Request::ReturnNewTree,
    ];
    requests.into_iter().flat_map(move |request| {
        [Removal::DeleteRecursively, Removal::Release]
            .map(|removal| Scenario(removal, request, mutation))
    })
}

#[test]
fn no_removal_takes_what_a_confirmed_request_needs() {
    for scenario in list_scenarios(None) {
        let checker = scenario.checker().spawn_bfs().join();
        println!("{scenario:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn leaving_out_any_safeguard_loses_an_object() {
    for &mutation in MUTATIONS {
        let is_caught =
            |scenario: Scenario| scenario.checker().spawn_bfs().join().discovery(SAFETY).is_some();
        assert!(list_scenarios(Some(mutation)).any(is_caught), "{mutation:?} loses nothing");
    }
}
