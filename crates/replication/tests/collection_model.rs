//! A bounded model of collecting a copy, as `src/objects/collection.rs` describes it.
//!
//! Three holders have an object whose only grant is revoked, and collect it any number of times. A
//! writer stores it again. Time appears only as a mark that has aged, which takes longer than a lease.

use stateright::{Checker, Model, Property};

const HOLDER_COUNT: usize = 3;
const SAFETY: &str = "an acknowledged object has all its copies";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Complete,
    /// The others leave out one safeguard.
    ConfirmWithoutCancellingMark,
    ReadRecordWithoutDelay,
    ReadRecordBeforeMark,
    SkipSecondConfirmation,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    has_copy: bool,
    is_marked: bool,
    is_mark_aged: bool,
    /// The mark was set after the writer began, so its ageing ends the writer's lease.
    is_mark_recent: bool,
    has_read_revocation: bool,
    confirmation_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    holders: [Holder; HOLDER_COUNT],
    has_writer_started: bool,
    has_lease_ended: bool,
    has_grant: bool,
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Mark,
    AgeMark,
    ReadRecord,
    RemoveCopy,
    Restart,
    /// Stores the copy if there is none.
    Confirm,
    WriteGrant,
    Acknowledge,
}

impl Model for Variant {
    type State = State;
    type Action = (Action, usize);

    fn init_states(&self) -> Vec<State> {
        vec![State {
            holders: [Holder { has_copy: true, ..Holder::default() }; HOLDER_COUNT],
            ..State::default()
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        actions.extend([(WriteGrant, 0), (Acknowledge, 0)]);
        for action in [Mark, AgeMark, ReadRecord, RemoveCopy, Restart, Confirm] {
            actions.extend((0..HOLDER_COUNT).map(|index| (action, index)));
        }
    }

    fn next_state(&self, state: &State, (action, index): Self::Action) -> Option<State> {
        let mut state = *state;
        let confirmation_count =
            state.holders.iter().map(|holder| holder.confirmation_count).min()?;
        let holder = &mut state.holders[index];
        let unmarked = Holder {
            has_copy: holder.has_copy,
            confirmation_count: holder.confirmation_count,
            ..Holder::default()
        };
        let may_read = match self {
            Self::ReadRecordBeforeMark => true,
            Self::ReadRecordWithoutDelay => holder.is_marked,
            _ => holder.is_mark_aged,
        };
        match action {
            Action::Mark if !holder.is_marked => {
                (holder.is_marked, holder.is_mark_recent) = (true, state.has_writer_started)
            }
            Action::AgeMark if holder.is_marked => {
                holder.is_mark_aged = true;
                state.has_lease_ended |= holder.is_mark_recent;
            }
            Action::ReadRecord if may_read => holder.has_read_revocation = !state.has_grant,
            Action::RemoveCopy if holder.is_marked && holder.has_read_revocation => {
                *holder = Holder { has_copy: false, ..unmarked }
            }
            Action::Restart => *holder = unmarked,
            Action::Confirm if holder.confirmation_count == u8::from(state.has_grant) => {
                if *self != Self::ConfirmWithoutCancellingMark {
                    *holder = unmarked;
                }
                (holder.has_copy, state.has_writer_started) = (true, true);
                holder.confirmation_count += 1;
            }
            Action::WriteGrant if confirmation_count == 1 => state.has_grant = true,
            Action::Acknowledge if state.has_grant => {
                state.is_acknowledged |= confirmation_count == 2
                    || !state.has_lease_ended
                    || *self == Self::SkipSecondConfirmation;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                !state.is_acknowledged || state.holders.iter().all(|holder| holder.has_copy)
            }),
            Property::sometimes("every copy is collected", |_, state: &State| {
                state.holders.iter().all(|holder| !holder.has_copy)
            }),
            Property::sometimes("a late writer succeeds", |_, state: &State| {
                state.is_acknowledged && state.has_lease_ended
            }),
        ]
    }
}

#[test]
fn no_copy_of_an_acknowledged_object_is_collected() {
    Variant::Complete.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn leaving_out_any_safeguard_loses_a_copy() {
    use Variant::*;
    for variant in [
        ConfirmWithoutCancellingMark,
        ReadRecordWithoutDelay,
        ReadRecordBeforeMark,
        SkipSecondConfirmation,
    ] {
        variant.checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
