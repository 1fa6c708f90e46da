//! A bounded model of dropping replicas and shards, as `src/stripes/drops.rs` describes it.
//!
//! Views, records and policies are not modelled. Any node may build any part, and may drop its own for
//! either layout, which covers duplicate repairs and conversions in both directions at once. A full
//! layout is two replicas, or two shards of different indexes on different nodes.

use stateright::{Checker, Model, Property};

const NODE_COUNT: usize = 3;
/// Each node may have a replica, shard 0 and shard 1. A set of parts has one bit for each.
const KIND_COUNT: usize = 3;
const PART_COUNT: usize = NODE_COUNT * KIND_COUNT;
/// Enough for two full layouts at once. With all nine parts, the check takes 25 s.
const MAX_STORED_PART_COUNT: u32 = 4;
const SAFETY: &str = "a full layout exists";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Complete,
    /// The others leave out one safeguard.
    ConfirmMarkedShard,
    ConfirmMarkedReplica,
    CountDuplicateIndexes,
    CountShardsOnOneDisk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    stored_parts: u16,
    marked_parts: u16,
    /// For each node, the first part that was confirmed since its mark, and whether a second one has
    /// completed a layout.
    confirmations: [(Option<usize>, bool); NODE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Build(usize),
    /// The node marks this set of its parts.
    Mark(u16),
    Confirm(usize),
    Drop,
    /// A restart, a timeout or a changed record.
    Abandon,
}

impl Variant {
    fn is_full_layout(self, first: usize, second: usize) -> bool {
        let shares_node = first / KIND_COUNT == second / KIND_COUNT;
        match (first % KIND_COUNT, second % KIND_COUNT) {
            (0, 0) => !shares_node,
            (0, _) | (_, 0) => false,
            (first_kind, second_kind) => {
                (first_kind != second_kind || self == Self::CountDuplicateIndexes)
                    && (!shares_node || self == Self::CountShardsOnOneDisk)
            }
        }
    }
}

impl Model for Variant {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State { stored_parts: 0b001_001, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if state.stored_parts.count_ones() < MAX_STORED_PART_COUNT {
            actions.extend((0..PART_COUNT).map(|part| (0, Action::Build(part))));
        }
        for node in 0..NODE_COUNT {
            actions.extend((1..1 << KIND_COUNT).map(|kinds| (node, Action::Mark(kinds))));
            actions.extend((0..PART_COUNT).map(|part| (node, Action::Confirm(part))));
            actions.extend([(node, Action::Drop), (node, Action::Abandon)]);
        }
    }

    fn next_state(&self, state: &State, (node, action): Self::Action) -> Option<State> {
        let mut state = *state;
        let own_marks = state.marked_parts & 0b111 << (node * KIND_COUNT);
        match (action, state.confirmations[node]) {
            (Action::Build(part), _) => state.stored_parts |= 1 << part,
            (Action::Mark(kinds), _) if own_marks == 0 => {
                state.marked_parts |= state.stored_parts & kinds << (node * KIND_COUNT)
            }
            (Action::Confirm(part), (first, false)) if own_marks != 0 => {
                let ignores_mark = match part % KIND_COUNT {
                    0 => *self == Self::ConfirmMarkedReplica,
                    _ => *self == Self::ConfirmMarkedShard,
                };
                let refused_parts = if ignores_mark { own_marks } else { state.marked_parts };
                (state.stored_parts & !refused_parts & 1 << part != 0).then_some(())?;
                state.confirmations[node] = match first {
                    Some(first) => self.is_full_layout(first, part).then_some((None, true))?,
                    None => (Some(part), false),
                };
            }
            (Action::Drop, (_, true)) | (Action::Abandon, _) => {
                state.stored_parts &= if action == Action::Drop { !own_marks } else { u16::MAX };
                state.marked_parts &= !own_marks;
                state.confirmations[node] = (None, false);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                let parts = (0..PART_COUNT).filter(|part| state.stored_parts >> part & 1 == 1);
                parts.clone().any(|a| parts.clone().any(|b| Variant::Complete.is_full_layout(a, b)))
            }),
            Property::sometimes("the replicas' nodes have only shards", |_, state: &State| {
                state.stored_parts == 0b100_010
            }),
        ]
    }
}

#[test]
fn a_full_layout_remains_under_any_repairs_and_conversions() {
    Variant::Complete.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn leaving_out_any_safeguard_loses_the_last_full_layout() {
    use Variant::*;
    for variant in
        [ConfirmMarkedShard, ConfirmMarkedReplica, CountDuplicateIndexes, CountShardsOnOneDisk]
    {
        variant.checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
