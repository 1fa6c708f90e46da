//! A model check of publication and faults, over the production state machine.
//!
//! Raft is abstracted to one committed log. Replicas apply it at their own pace, hold leases, and
//! crash with any prefix of their table writes on disk. Coordinators publish conflicting outcomes
//! of a step, and an output that depends on another step, which may be faulted at any time.

use super::State;
use crate::entry::{Entry, Payload, Position, Proposal};
use crate::record::{MemoryRecords, Records, Value};
use crate::{Command, Fault};
use hashfold_model::{Failure, Hash, Outcome, TenantId, wire};
use stateright::{Checker, Model, Property};

const OUTPUT: Hash = Hash([1; 32]);
const ANCESTOR: Hash = Hash([2; 32]);
const REPLICA_COUNT: usize = 2;
const MAX_LOG_LENGTH: usize = 3;

/// A safeguard to leave out, to show that the properties can fail.
#[derive(Clone, Copy, PartialEq)]
enum Defect {
    UncheckedFaultCount,
    EarlyFaultReport,
    MissWithoutBarrier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Publish { exit_status: u32, last_fault_count: u64 },
    FaultAncestor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    applied_count: usize,
    /// The entries whose writes are in the table. More than `applied_count` after a crash.
    written_count: usize,
    has_lease: bool,
    /// A `Publish` that the replica's coordinator has checked and not yet committed.
    pending: Option<Request>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    log: Vec<Request>,
    replicas: [Replica; REPLICA_COUNT],
    /// What clients have been told of `OUTPUT`.
    returned: Option<Outcome>,
    has_reported_fault: bool,
    has_wrong_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Prepare(usize, u32),
    Commit(usize),
    FaultAncestor,
    Apply(usize),
    Crash(usize, usize),
    RenewLease(usize),
    ExpireLease(usize),
    Lookup(usize),
}

struct PublicationModel {
    defect: Option<Defect>,
}

impl PublicationModel {
    fn replay_log(&self, log: &[Request], records: &MemoryRecords) -> State {
        let mut state = State::default();
        for request in log {
            let command = match *request {
                Request::Publish { exit_status, mut last_fault_count } => {
                    if self.defect == Some(Defect::UncheckedFaultCount) {
                        last_fault_count = state.faults.count();
                    }
                    let entries = vec![(OUTPUT, Outcome::Failure(Failure::Exit(exit_status)))];
                    Command::Publish { tenant: TenantId(0), last_fault_count, entries }
                }
                Request::FaultAncestor => {
                    Command::Fault(Fault { key: ANCESTOR, ..Fault::default() })
                }
            };
            let proposal = Proposal { proposer: 0, id: 0, command: wire::encode(&command).into() };
            let position = Position { term: 1, index: state.position.index + 1 };
            let data = Payload::Commands(vec![proposal]).encode();
            state.apply_entry(&Entry { position, is_configuration: false, data }, records).unwrap();
        }
        state
    }

    /// The state and the published outcome after applying one prefix over the table of another.
    fn load_replica(
        &self,
        log: &[Request],
        written: usize,
        applied: usize,
    ) -> (State, Option<Outcome>) {
        let records = MemoryRecords::default();
        self.replay_log(&log[..written], &records);
        let state = self.replay_log(&log[..applied], &records);
        match records.get_record(OUTPUT).unwrap().map(|record| record.value) {
            Some(Value::Publication(publication)) => (state, Some(publication.outcome)),
            _ => (state, None),
        }
    }

    /// `None` while the lookup must wait.
    fn answer_lookup(&self, world: &mut World, replica: Replica) -> Option<()> {
        replica.has_lease.then_some(())?;
        let (state, outcome) =
            self.load_replica(&world.log, replica.written_count, replica.applied_count);
        if state.faults.contains(&OUTPUT) {
            let is_propagated = world.replicas.iter().all(|other| {
                !other.has_lease || other.applied_count as u64 >= state.faults.log_index
            });
            (is_propagated || self.defect == Some(Defect::EarlyFaultReport)).then_some(())?;
            world.has_reported_fault = true;
        } else if let Some(outcome) = outcome {
            let first = *world.returned.get_or_insert(outcome);
            world.has_wrong_answer |= first != outcome || world.has_reported_fault;
        } else {
            let is_current = replica.applied_count == world.log.len();
            (is_current || self.defect == Some(Defect::MissWithoutBarrier)).then_some(())?;
            world.has_wrong_answer |= world.returned.is_some();
        }
        Some(())
    }
}

impl Model for PublicationModel {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let has_room = world.log.len() < MAX_LOG_LENGTH;
        actions.extend(has_room.then_some(Action::FaultAncestor));
        for (node, replica) in world.replicas.iter().enumerate() {
            actions.extend([
                Action::RenewLease(node),
                Action::ExpireLease(node),
                Action::Lookup(node),
            ]);
            actions
                .extend((replica.applied_count < world.log.len()).then_some(Action::Apply(node)));
            actions.extend((0..=replica.written_count).map(|kept| Action::Crash(node, kept)));
            if has_room {
                actions.extend([Action::Prepare(node, node as u32), Action::Commit(node)]);
            }
        }
    }

    fn next_state(&self, previous: &World, action: Action) -> Option<World> {
        let mut world = previous.clone();
        match action {
            Action::Prepare(node, exit_status) => {
                let replica = &mut world.replicas[node];
                let (state, _) = self.load_replica(&world.log, 0, replica.applied_count);
                (!state.faults.contains(&ANCESTOR)).then_some(())?;
                let last_fault_count = state.faults.count();
                replica.pending = Some(Request::Publish { exit_status, last_fault_count });
            }
            // The request stays pending, since it may be committed twice.
            Action::Commit(node) => world.log.push(world.replicas[node].pending?),
            Action::FaultAncestor => world.log.push(Request::FaultAncestor),
            Action::Apply(node) => {
                let replica = &mut world.replicas[node];
                replica.applied_count += 1;
                replica.written_count = replica.written_count.max(replica.applied_count);
            }
            Action::Crash(node, written_count) => {
                let pending = world.replicas[node].pending;
                world.replicas[node] = Replica { written_count, pending, ..Replica::default() };
            }
            Action::RenewLease(node) => {
                world.replicas[node].has_lease |=
                    world.replicas[node].applied_count == world.log.len();
            }
            Action::ExpireLease(node) => world.replicas[node].has_lease = false,
            Action::Lookup(node) => self.answer_lookup(&mut world, previous.replicas[node])?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("answers are consistent", |_, world| !world.has_wrong_answer),
            Property::<Self>::always(
                "nothing is published after its ancestor's fault",
                |model, world| {
                    let fault =
                        world.log.iter().position(|request| *request == Request::FaultAncestor);
                    let find_outcome = |length| model.load_replica(&world.log, 0, length).1;
                    fault.is_none_or(|length| find_outcome(length) == find_outcome(world.log.len()))
                },
            ),
            Property::<Self>::always("replay does not depend on the table", |model, world| {
                world.replicas.iter().all(|Replica { applied_count, written_count, .. }| {
                    let load = |written| model.load_replica(&world.log, written, *applied_count).0;
                    load(0) == load(*written_count)
                })
            }),
            Property::<Self>::sometimes("a returned outcome is faulted", |_, world| {
                world.returned.is_some() && world.has_reported_fault
            }),
        ]
    }
}

#[test]
fn publications_and_faults_are_consistent() {
    let checker = PublicationModel { defect: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_safeguard_is_necessary() {
    for (defect, property) in [
        (Defect::UncheckedFaultCount, "nothing is published after its ancestor's fault"),
        (Defect::EarlyFaultReport, "answers are consistent"),
        (Defect::MissWithoutBarrier, "answers are consistent"),
    ] {
        let checker = PublicationModel { defect: Some(defect) }.checker().spawn_bfs().join();
        checker.assert_any_discovery(property);
    }
}
