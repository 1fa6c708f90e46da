//! A bounded model of dropping a copy (I8), as `src/repair/mod.rs` describes it.
//!
//! Views are not modelled: a node may hand off to any three others at any time, which covers every
//! combination of stale views. Any steps may separate a confirmation from the drop. A draining node may
//! retire its copy instead (`src/retired_parts.rs`), and then leave with it at any time.

#[path = "drop_model/stripes.rs"]
mod stripes;

use stateright::{Checker, Model, Property};

const CLUSTER_SIZE: usize = 5;
const REPLICA_COUNT: u32 = 3;

/// What a node does with a confirmation request while its own copy is marked for a drop.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The rule for objects.
    Refuse,
    /// The rule for records.
    CancelDrop,
    /// Deliberately broken.
    Ignore,
    /// Deliberately broken: like `Refuse`, but a retired copy stays retired when it is confirmed.
    KeepRetired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    has_copy: bool,
    is_marked: bool,
    /// The copy does not count.
    is_retired: bool,
    /// A bit for each node that has confirmed since the mark.
    confirmations: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Mark(usize),
    /// The second node stores a copy if it has none, and confirms it to the first.
    Confirm(usize, usize),
    Drop(usize),
    Retire(usize),
    /// A restart, a timeout or a new view.
    Abandon(usize),
}

impl Model for Rule {
    type State = [Node; CLUSTER_SIZE];
    type Action = Action;

    fn init_states(&self) -> Vec<Self::State> {
        let create_node =
            |index| Node { has_copy: index < REPLICA_COUNT as usize, ..Node::default() };
        vec![std::array::from_fn(create_node)]
    }

    fn actions(&self, nodes: &Self::State, actions: &mut Vec<Action>) {
        for (index, node) in nodes.iter().enumerate().filter(|(_, node)| node.has_copy) {
            if node.is_retired {
                actions.extend([Action::Drop(index), Action::Abandon(index)]);
                continue;
            }
            if !node.is_marked {
                actions.push(Action::Mark(index));
                continue;
            }
            actions.push(Action::Abandon(index));
            if node.confirmations.count_ones() == REPLICA_COUNT {
                actions.extend([Action::Drop(index), Action::Retire(index)]);
            } else {
                actions.extend(
                    (0..CLUSTER_SIZE)
                        .filter(|other| *other != index)
                        .map(|other| Action::Confirm(index, other)),
                );
            }
        }
    }

    fn next_state(&self, nodes: &Self::State, action: Action) -> Option<Self::State> {
        let unmarked_holder = Node { has_copy: true, ..Node::default() };
        let mut nodes = *nodes;
        match action {
            Action::Mark(index) => nodes[index].is_marked = true,
            Action::Drop(index) => nodes[index] = Node::default(),
            Action::Retire(index) => nodes[index] = Node { is_retired: true, ..unmarked_holder },
            Action::Abandon(index) => nodes[index] = unmarked_holder,
            Action::Confirm(sender, receiver) => {
                match (nodes[receiver].is_marked, self) {
                    (true, Rule::Refuse | Rule::KeepRetired) => return None,
                    (false, Rule::KeepRetired) if nodes[receiver].is_retired => {}
                    (true, Rule::Ignore) => {}
                    _ => nodes[receiver] = unmarked_holder,
                }
                nodes[sender].confirmations |= 1 << receiver;
            }
        }
        Some(nodes)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("three copies exist", |_, nodes: &Self::State| {
                let copies = nodes.iter().filter(|node| node.has_copy && !node.is_retired);
                copies.count() >= REPLICA_COUNT as usize
            }),
            Property::sometimes("two original copies moved", |_, nodes: &Self::State| {
                !nodes[0].has_copy && !nodes[1].has_copy
            }),
        ]
    }
}

#[test]
fn three_copies_remain_under_any_views() {
    for rule in [Rule::Refuse, Rule::CancelDrop] {
        rule.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn confirming_a_marked_copy_loses_one() {
    Rule::Ignore.checker().spawn_bfs().join().assert_any_discovery("three copies exist");
}

#[test]
fn confirming_a_copy_that_stays_retired_loses_one() {
    Rule::KeepRetired.checker().spawn_bfs().join().assert_any_discovery("three copies exist");
}
