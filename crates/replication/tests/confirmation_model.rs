//! An exhaustive model of the confirmation of repairs, as `src/repair/confirmation.rs` describes it.
//!
//! Ranges are independent, so the model has one, with one record. Sets of nodes are bit masks, and the
//! preference order is that of the bits. Nodes' views are not modelled: a write, a handoff or a repair
//! may send the record to any nodes, which covers stale views and full disks. A node that is marked
//! down may still act, any node may be silent in a search, and a join is a return. Reports and
//! decisions are made as early as they can be, and may be committed at any later time. Likewise, a
//! handoff drops its copy at any time after its barrier, also during another operation.

use stateright::{Checker, Model, Property};

type Nodes = u8;
/// Bit `n` is the placement change of node `n`, and bit `MAX_NODE_COUNT + n` the loss of its disk.
type Changes = u16;

const MAX_NODE_COUNT: usize = 5;
const SAFETY: &str = "no search proves the absence of an acknowledged record";

/// Deliberately broken variants.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    WriteSkipsBarrier,
    HandoffSkipsBarrier,
    RepairSkipsBarrier,
    BarrierIgnoresIncarnations,
    /// A repair counts a copy without cancelling its pending drop.
    RepairKeepsPendingDrop,
    /// A report also counts for a later occurrence of its change.
    ReportIgnoresVersion,
    CommitIgnoresVersion,
    ConfirmationTrustsNewDisks,
    ConfirmationIgnoresDownNodes,
    ChangedNodesEndCandidates,
    WriteIgnoresDomains,
    ProofIgnoresStabilityOfDomains,
}

#[derive(Clone, Copy)]
struct Protocol {
    node_count: usize,
    replica_count: u32,
    search_width: u32,
    /// These share a failure domain that is not exempt, and each other node has its own.
    shared_domain: Nodes,
    max_fault_count: u8,
    defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Operation {
    Write,
    Handoff(usize),
    Repair(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    up_nodes: Nodes,
    copies: Nodes,
    /// Their handoffs have passed the barrier.
    dropping_nodes: Nodes,
    is_acknowledged: bool,
    open_changes: Changes,
    /// The nodes that have reported the repair of each change.
    reports: [Nodes; 2 * MAX_NODE_COUNT],
    /// Their confirmations are proposed.
    decided_changes: Changes,
    operation: Option<Operation>,
    /// The nodes that have synced the record for `operation`.
    replicas: Nodes,
    /// The changes that preceded `operation`.
    covered_changes: Changes,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Start(Operation),
    Send(usize),
    /// The read barrier and the check of the replicas.
    Finish,
    Abandon,
    Drop(usize),
    ToggleLiveness(usize),
    ReplaceDisk(usize),
    Commit(usize),
}

fn iterate_bits(mask: impl Into<u16>) -> impl Iterator<Item = usize> {
    let masks =
        std::iter::successors(Some(mask.into()), |mask: &u16| Some(mask & mask.wrapping_sub(1)));
    masks.take_while(|mask| *mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

impl State {
    fn get_lost_nodes(&self) -> Nodes {
        (self.open_changes >> MAX_NODE_COUNT) as Nodes
    }

    fn get_changed_nodes(&self) -> Nodes {
        (self.open_changes % (1 << MAX_NODE_COUNT)) as Nodes | self.get_lost_nodes()
    }

    fn end_operation(&mut self) {
        (self.operation, self.replicas, self.covered_changes) = (None, 0, 0);
    }
}

impl Protocol {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn get_all_nodes(&self) -> Nodes {
        (1 << self.node_count) - 1
    }

    /// The nodes up to the last of the first `search_width` of `holders`.
    fn get_window(&self, holders: Nodes) -> Nodes {
        let last_node = iterate_bits(holders).nth(self.search_width as usize - 1);
        last_node.map_or(self.get_all_nodes(), |node| (2 << node) - 1)
    }

    fn get_candidates(&self, state: &State) -> Nodes {
        let mut holders = state.up_nodes;
        if !self.has_defect(Defect::ChangedNodesEndCandidates) {
            holders &= !state.get_changed_nodes();
        }
        self.get_window(holders) & (state.up_nodes | state.get_changed_nodes())
    }

    fn lacks_domain_spread(&self, nodes: Nodes, holders: Nodes) -> bool {
        nodes & !self.shared_domain == 0 && holders & !self.shared_domain != 0
    }

    fn is_full_replica_set(&self, state: &State, skips_barrier: bool) -> bool {
        let window = self.get_window(state.up_nodes) & state.up_nodes;
        let replicas = if skips_barrier { state.replicas } else { state.replicas & window };
        replicas.count_ones() >= self.replica_count
            && (self.has_defect(Defect::WriteIgnoresDomains)
                || !self.lacks_domain_spread(replicas, state.up_nodes))
    }

    fn may_overlook_record(&self, state: &State, silent_nodes: Nodes, lost_nodes: Nodes) -> bool {
        let (candidates, mut holders) = (self.get_candidates(state), state.up_nodes);
        if !self.has_defect(Defect::ProofIgnoresStabilityOfDomains) {
            holders &= !state.get_changed_nodes();
        }
        let doubtful_nodes = (silent_nodes | lost_nodes) & candidates;
        silent_nodes & candidates != 0
            && doubtful_nodes.count_ones() >= self.replica_count
            && !self.lacks_domain_spread(doubtful_nodes, holders)
    }

    fn open_change(&self, state: &mut State, change: usize) {
        state.fault_count += 1;
        state.open_changes |= 1 << change;
        state.covered_changes &= !(1 << change);
        if !self.has_defect(Defect::ReportIgnoresVersion) {
            state.reports[change] = 0;
        }
        if !self.has_defect(Defect::CommitIgnoresVersion) {
            state.decided_changes &= !(1 << change);
        }
    }

    fn finish_operation(&self, state: &mut State) -> Option<()> {
        let defect = match state.operation? {
            Operation::Write => Defect::WriteSkipsBarrier,
            Operation::Handoff(_) => Defect::HandoffSkipsBarrier,
            Operation::Repair(_) => Defect::RepairSkipsBarrier,
        };
        self.is_full_replica_set(state, self.has_defect(defect)).then_some(())?;
        match state.operation? {
            Operation::Write => state.is_acknowledged = true,
            Operation::Handoff(node) => state.dropping_nodes |= 1 << node,
            Operation::Repair(node) => {
                iterate_bits(state.covered_changes).for_each(|c| state.reports[c] |= 1 << node)
            }
        }
        state.end_operation();
        Some(())
    }

    /// A node without the record has nothing to repair.
    fn decide_confirmations(&self, state: &mut State) {
        for change in iterate_bits(state.open_changes) {
            state.reports[change] |= self.get_all_nodes() & !state.copies;
            let (mut silent_nodes, mut lost_nodes) =
                (!state.reports[change], state.get_lost_nodes());
            match self.defect {
                Some(Defect::ConfirmationIgnoresDownNodes) => silent_nodes &= state.up_nodes,
                Some(Defect::ConfirmationTrustsNewDisks) => lost_nodes = 0,
                _ => {}
            }
            if !self.may_overlook_record(state, silent_nodes, lost_nodes) {
                state.decided_changes |= 1 << change;
            }
        }
        // Steps without an effect would only multiply the states.
        iterate_bits(state.decided_changes).for_each(|change| state.reports[change] = 0);
        if let Some(Operation::Repair(node)) = state.operation {
            let changes = iterate_bits(state.covered_changes & !state.decided_changes);
            let pending_changes = changes.filter(|change| state.reports[*change] >> node & 1 == 0);
            state.covered_changes = pending_changes.map(|change| 1 << change).sum();
            if state.covered_changes == 0 {
                state.end_operation();
            }
        }
    }

    /// The search that is most likely to err has no silent nodes but those with the record.
    fn proves_absence(&self, state: &State) -> bool {
        !self.may_overlook_record(state, state.copies, state.get_lost_nodes())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // At most one node is down, and its repair is confirmed.
        let masks = (0..=self.node_count).map(|node| self.get_all_nodes() & !(1 << node));
        masks.map(|up_nodes| State { up_nodes, ..State::default() }).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(operation) = state.operation {
            let targets = iterate_bits(self.get_all_nodes() & !state.replicas);
            if state.replicas.count_ones() < self.replica_count {
                actions.extend(
                    targets.filter(|n| operation != Operation::Handoff(*n)).map(Action::Send),
                );
            }
            actions.extend([Action::Finish, Action::Abandon]);
        } else if !state.is_acknowledged {
            actions.push(Action::Start(Operation::Write));
        } else {
            for node in iterate_bits(state.copies) {
                actions.push(Action::Start(Operation::Repair(node)));
                // `drop_model.rs` covers concurrent drops.
                if state.dropping_nodes == 0 {
                    actions.push(Action::Start(Operation::Handoff(node)));
                }
            }
        }
        for node in (0..self.node_count).filter(|_| state.fault_count < self.max_fault_count) {
            actions.push(Action::ToggleLiveness(node));
            // A record does not survive as many unrepaired losses as it has replicas.
            if (state.get_lost_nodes() | 1 << node).count_ones() < self.replica_count {
                actions.push(Action::ReplaceDisk(node));
            }
        }
        actions.extend(iterate_bits(state.dropping_nodes).map(Action::Drop));
        actions.extend(iterate_bits(state.decided_changes).map(Action::Commit));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Start(operation) => {
                state.operation = Some(operation);
                if let Operation::Repair(_) = operation {
                    state.covered_changes = state.open_changes;
                }
            }
            Action::Send(node) => {
                state.copies |= 1 << node;
                state.replicas |= 1 << node;
                if !self.has_defect(Defect::RepairKeepsPendingDrop) {
                    state.dropping_nodes &= !(1 << node);
                }
            }
            Action::Drop(node) => {
                state.copies &= !(1 << node);
                state.dropping_nodes &= !(1 << node);
            }
            Action::Finish => self.finish_operation(&mut state)?,
            Action::Abandon => state.end_operation(),
            Action::ToggleLiveness(node) => {
                state.up_nodes ^= 1 << node;
                self.open_change(&mut state, node);
            }
            Action::ReplaceDisk(node) => {
                state.copies &= !(1 << node);
                state.dropping_nodes &= !(1 << node);
                if !self.has_defect(Defect::BarrierIgnoresIncarnations) {
                    state.replicas &= !(1 << node);
                }
                self.open_change(&mut state, MAX_NODE_COUNT + node);
            }
            Action::Commit(change) => {
                state.open_changes &= !(1 << change);
                state.decided_changes &= !(1 << change);
            }
        }
        self.decide_confirmations(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |protocol: &Self, state: &State| {
            !state.is_acknowledged || !protocol.proves_absence(state)
        });
        let progress = Property::sometimes(
            "a lost disk is confirmed beside a replica that is down and unrepaired",
            |_, state: &State| {
                let absent_replicas = state.copies & !state.up_nodes;
                let undecided_changes = state.open_changes & !state.decided_changes;
                state.is_acknowledged
                    && undecided_changes & Changes::from(absent_replicas) != 0
                    && state.decided_changes >> MAX_NODE_COUNT != 0
            },
        );
        [safety].into_iter().chain(self.defect.is_none().then_some(progress)).collect()
    }
}

const TWO_REPLICAS: Protocol = Protocol {
    node_count: 4,
    replica_count: 2,
    search_width: 3,
    shared_domain: 0b0011,
    max_fault_count: 3,
    defect: None,
};
const THREE_REPLICAS: Protocol = Protocol {
    node_count: 5,
    replica_count: 3,
    search_width: 4,
    shared_domain: 0b01011,
    max_fault_count: 2,
    defect: None,
};

fn check_protocol(protocol: Protocol) {
    let checker = protocol.checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!("state_count = {}", checker.unique_state_count());
}

#[test]
fn no_record_with_two_replicas_is_proven_absent() {
    check_protocol(TWO_REPLICAS);
}

#[test]
fn no_record_with_three_replicas_is_proven_absent() {
    check_protocol(THREE_REPLICAS);
}

#[test]
fn each_defect_permits_a_false_proof() {
    use Defect::*;
    for defect in [
        WriteSkipsBarrier,
        HandoffSkipsBarrier,
        RepairSkipsBarrier,
        BarrierIgnoresIncarnations,
        RepairKeepsPendingDrop,
        ReportIgnoresVersion,
        CommitIgnoresVersion,
        ConfirmationTrustsNewDisks,
        ConfirmationIgnoresDownNodes,
        ChangedNodesEndCandidates,
        WriteIgnoresDomains,
        ProofIgnoresStabilityOfDomains,
    ] {
        let checker =
            Protocol { defect: Some(defect), ..TWO_REPLICAS }.checker().spawn_bfs().join();
        assert!(checker.discovery(SAFETY).is_some(), "defect = {defect:?}");
    }
}
