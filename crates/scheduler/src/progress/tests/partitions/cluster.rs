//! Drives the owners of one job against mock workers, records and a network.

use super::workload::{WORKER_COUNT, Workload, price_key, resolve_key};
use crate::progress::tests::{create_handle, create_workers};
use crate::*;
use hashfold_model::{Cost, Hash, NodeIndex, Outcome, StatementId, StepIndex, wire};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub struct Owner {
    pub run: Progress,
    pub global_steps: Vec<StepIndex>,
    assigned_steps: BTreeMap<(NodeIndex, StepIndex), AssignedStep>,
    /// The values that each worker has been told of.
    known_values: BTreeMap<(NodeIndex, StepIndex), Hash>,
}

pub struct Cluster {
    pub workload: Workload,
    pub map: PartitionMap,
    pub owners: Vec<Owner>,
    pub epochs: Vec<Epoch>,
    pub messages: Vec<OwnerMessage>,
    pub random: StdRng,
    /// The probability that a message or its reply is lost, and that a message is repeated.
    pub network_fault_rate: f64,
    pub cached_values: BTreeSet<Hash>,
    /// Replace the outcomes of resolved keys.
    pub outcome_overrides: BTreeMap<Hash, Outcome>,
    pub claims: BTreeMap<Hash, BTreeSet<StatementId>>,
    /// The outcomes that the owners have recorded under each computation hash.
    pub evidence: BTreeMap<Hash, BTreeSet<Outcome>>,
    /// The global step and the mode of each execution or memo hit on a worker.
    pub executions: Vec<(StepIndex, ExecutionMode)>,
    executed_keys: BTreeSet<Hash>,
    /// From partition 1.
    partitions: Vec<Partition>,
    now: Duration,
}

impl Cluster {
    /// Without `map`, one run has the whole graph.
    pub fn new(workload: Workload, map: Option<PartitionMap>, seed: u64) -> Self {
        let mut root = workload.plan_run();
        let epochs = vec![0; map.as_ref().map_or(1, PartitionMap::count_partitions)];
        let partitions = map.as_ref().map_or(Vec::new(), |map| root.split_run(map, &epochs));
        if map.is_none() {
            root.assign_held_plan();
        }
        let step_count = workload.graph.step_count();
        let mut cluster = Self {
            workload,
            map: map.unwrap_or(PartitionMap(vec![0; step_count])),
            owners: Vec::new(),
            epochs,
            messages: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            network_fault_rate: 0.0,
            cached_values: BTreeSet::new(),
            outcome_overrides: BTreeMap::new(),
            claims: BTreeMap::new(),
            evidence: BTreeMap::new(),
            executions: Vec::new(),
            executed_keys: BTreeSet::new(),
            partitions,
            now: Duration::ZERO,
        };
        let root = cluster.create_owner(0, root, (0..step_count as StepIndex).collect());
        let others = (1..cluster.epochs.len()).map(|index| cluster.start_partition(index));
        cluster.owners = [root].into_iter().chain(others).collect();
        cluster
    }

    fn start_partition(&self, index: usize) -> Owner {
        let Some(offset) = index.checked_sub(1) else {
            let mut root = self.workload.plan_run();
            root.split_run(&self.map, &self.epochs);
            return self.create_owner(0, root, (0..self.map.0.len() as StepIndex).collect());
        };
        let partition: Partition = wire::decode(&wire::encode(&self.partitions[offset])).unwrap();
        let (context, planning) = (self.workload.context.clone(), (0, PlacementPolicy::Planned, 0));
        let mut run = Progress::from_partition(partition.clone(), &self.epochs, context, planning);
        run.set_workers(create_workers(WORKER_COUNT));
        self.create_owner(index, run, partition.global_steps)
    }

    fn create_owner(&self, index: usize, mut run: Progress, global_steps: Vec<StepIndex>) -> Owner {
        run.open_ledger(Some(create_handle(&format!("{index} {}", self.epochs[index]), 0).hash));
        Owner { run, global_steps, assigned_steps: BTreeMap::new(), known_values: BTreeMap::new() }
    }

    /// The other owners learn of it when they are next driven.
    pub fn replace_owner(&mut self, index: usize) {
        self.epochs[index] += 1;
        self.owners[index] = self.start_partition(index);
    }

    /// Returns whether the owner had anything to do.
    pub fn drive_owner(&mut self, index: usize) -> bool {
        let run = &mut self.owners[index].run;
        (0..).zip(&self.epochs).for_each(|(partition, epoch)| {
            if run.boundary.is_some() {
                run.advance_epoch(partition, *epoch)
            }
        });
        let is_active = self.assign_steps(index) | self.execute_step(index);
        let run = &mut self.owners[index].run;
        for step in run.take_unpersisted_outputs() {
            let hash = run.find_value(step).unwrap().handle.hash;
            run.handle_persistence(step, Some(hash).filter(|h| !self.cached_values.contains(h)));
        }
        self.flush_ledger(index);
        self.flush_records(index);
        self.owners[index].run.check_invariants();
        is_active || self.owners[index].run.needs_replanning()
    }

    fn assign_steps(&mut self, index: usize) -> bool {
        let Owner { run, global_steps, assigned_steps, known_values } = &mut self.owners[index];
        // Longer than any retry delay.
        self.now += Duration::from_secs(3600);
        run.set_time(self.now);
        run.release_delayed_steps();
        let is_active = run.needs_replanning();
        while run.needs_replanning() {
            run.update_plan();
            if let Some(requests) = run.take_value_requests() {
                let values = BTreeMap::from_iter(requests.into_values().flatten());
                let cached = values.iter().filter(|(_, v)| self.cached_values.contains(&v.hash));
                let holders =
                    cached.map(|(step, _)| (*step, PinHolder { node: 0, has_closure: true }));
                run.handle_pin_holders(holders, &Vec::from_iter(values.keys().copied()));
            }
        }
        while let Some((node, assignment)) = run.poll_assignment() {
            assignment.revoked.iter().for_each(|step| _ = assigned_steps.remove(&(node, *step)));
            for value in assignment.values {
                if let ValueId::Step(step) = value.id {
                    assert!(!(value.is_exclusive && run.dependencies.steps[step].is_import()));
                    known_values.insert((node, step), value.location.handle.hash);
                }
            }
            for assigned in assignment.steps {
                let partition = self.map.get_partition(global_steps[assigned.step as usize]);
                assert_eq!(usize::from(partition), index, "an import was assigned");
                let is_export = run.placement.partition.boundary_steps.contains(&assigned.step);
                assert!(!(assigned.is_transient && is_export));
                assigned_steps.insert((node, assigned.step), assigned);
            }
            for route in assignment.routes {
                if let Some(assigned) = assigned_steps.get_mut(&(node, route.step)) {
                    (assigned.destinations, assigned.exports) = (route.destinations, route.exports);
                }
            }
            run.handle_assignment_reply(node, Ok(WorkerStatus::default()));
        }
        is_active
    }

    /// Reports a random step whose worker knows all its inputs, and returns whether there is one.
    fn execute_step(&mut self, index: usize) -> bool {
        let Owner { run, global_steps, assigned_steps, known_values } = &mut self.owners[index];
        let ready_steps = Vec::from_iter(assigned_steps.keys().filter_map(|&(node, step)| {
            let find_value = |input| known_values.get(&(node, input)).copied();
            Some((node, step, resolve_key(run.graph(), run.hashes(), step, find_value)?))
        }));
        if ready_steps.is_empty() {
            return false;
        }
        let (node, step, key) = ready_steps[self.random.random_range(0..ready_steps.len())];
        let AssignedStep { binding, destinations, exports, mode, .. } =
            assigned_steps.remove(&(node, step)).unwrap();
        let is_evicted =
            |input: &StepIndex| !self.cached_values.contains(&known_values[&(node, *input)]);
        let evicted_input = run.graph().iterate_demands(step).find(is_evicted);
        let result = if let Some(input) = evicted_input {
            let object = known_values[&(node, input)];
            // The worker forgets the value with its last reader, and must be told of it again.
            let mut others = assigned_steps.keys().filter(|(other_node, _)| *other_node == node);
            if !others.any(|(_, other)| run.graph().iterate_demands(*other).any(|i| i == input)) {
                known_values.remove(&(node, input));
            }
            StepResult::Missing(MissingInput { object, inputs: vec![ValueId::Step(input)] })
        } else {
            let outcome =
                *self.outcome_overrides.get(&key).unwrap_or(&self.workload.execute_key(key));
            if let Some(value) = outcome.get_value() {
                self.cached_values.insert(value.hash);
                known_values.extend(destinations.iter().map(|node| ((*node, step), value.hash)));
            }
            self.executions.push((global_steps[step as usize], mode));
            let was_executed = self.executed_keys.insert(key)
                || mode != ExecutionMode::First
                || self.random.random_bool(0.5);
            let (execution, is_paid) = (price_key(key), run.dependencies.steps[step].is_paid());
            let charge = was_executed.then(|| {
                if is_paid || self.claims.contains_key(&key) {
                    return Charge::Reduction {
                        key,
                        cost: Some(Cost::new(Some(execution), vec![])),
                    };
                }
                let statement = run.context().block_statements.unwrap().select_statement(step);
                self.claims.insert(key, [statement].into());
                Charge::ClaimedReduction { key, execution, step }
            });
            StepResult::Finished(FinishedStep {
                key_prefix: key.get_prefix(),
                outcome,
                holders: [node][..].into(),
                executor: node,
                was_executed,
                witness: None,
                hit_witness: None,
                is_unchecked_hit: false,
                is_check: matches!(mode, ExecutionMode::Check { .. }),
                durability: crate::OutputDurability::Cached,
                charges: charge.into_iter().collect(),
                diagnostic: format!("log of {key}"),
            })
        };
        let value = match &result {
            StepResult::Finished(finished) => finished.outcome.get_value(),
            _ => None,
        };
        run.report_step(node, (step, binding), result);
        for ExportDestination { node, partition, step } in exports {
            let known_values = &mut self.owners[usize::from(partition)].known_values;
            known_values.extend(value.map(|value| ((node, step), value.hash)));
        }
        true
    }

    fn flush_ledger(&mut self, index: usize) {
        let spending = self.owners[index].run.take_spending();
        let ledger = self.owners[index].run.ledger_mut();
        ledger.add_spending(spending);
        let read_cost = |key| (key, RecordedCost::Unpaid(Cost::new(Some(price_key(key)), vec![])));
        let costs = ledger.take_reads(usize::MAX).into_iter().map(read_cost).collect();
        ledger.handle_reads(costs);
        for (key, statement) in ledger.take_claims() {
            let claims = self.claims.entry(key).or_default();
            let conflicting_claims = claims.iter().copied().collect();
            claims.insert(statement);
            ledger.handle_statuses(vec![(key, PaymentStatus::Unpaid { conflicting_claims })]);
        }
    }

    pub fn flush_records(&mut self, index: usize) {
        let run = &mut self.owners[index].run;
        if run.boundary.is_none() {
            return;
        }
        let records = run.take_records();
        for (key, record) in records.iter().map(|record| record.to_step_record(run.context())) {
            let step = self.workload.hashes.iter().position(|hash| *hash == key).unwrap();
            assert_eq!(usize::from(self.map.0[step]), index, "an import was recorded");
            self.evidence.entry(key).or_default().extend(record.evidence.iter().map(|e| e.outcome));
        }

        while let Some(message) = run.poll_owner_message() {
            self.messages.push(wire::decode(&wire::encode(&message)).unwrap());
        }
    }

    /// Delivers a random message, if there is one.
    pub fn deliver_message(&mut self) {
        if self.messages.is_empty() {
            return;
        }
        let message = self.messages.swap_remove(self.random.random_range(0..self.messages.len()));
        let (sender, receiver) = (usize::from(message.sender.0), usize::from(message.receiver.0));
        let [is_repeated, is_lost, is_reply_lost] =
            [(); 3].map(|()| self.random.random_bool(self.network_fault_rate));
        self.messages.extend(is_repeated.then(|| message.clone()));
        if !is_lost
            && let Some(acknowledgement) = self.owners[receiver].run.handle_owner_message(message)
            && !is_reply_lost
        {
            self.owners[sender].run.handle_acknowledgement(acknowledgement);
        }
    }

    pub fn drive_until_idle(&mut self) {
        for _ in 0..10_000 {
            let mut is_active = false;
            for index in 0..self.owners.len() {
                if self.owners[index].run.boundary.is_some() {
                    self.owners[index].run.resend_entries();
                }
                is_active |= self.drive_owner(index);
            }
            if !is_active && self.messages.is_empty() {
                return;
            }
            while !self.messages.is_empty() {
                self.deliver_message();
            }
        }
        panic!("the owners did not become idle");
    }

    pub fn create_seal(&mut self, index: usize, shared_prefixes: &BTreeSet<u64>) -> Seal {
        self.owners[index].run.withdraw_incomplete_blocks();
        self.flush_ledger(index);
        wire::decode(&wire::encode(&self.owners[index].run.create_seal(0, shared_prefixes)))
            .unwrap()
    }

    pub fn collect_seals(&mut self, shared_prefixes: &BTreeSet<u64>) -> Vec<Seal> {
        (0..self.owners.len()).map(|index| self.create_seal(index, shared_prefixes)).collect()
    }

    /// Collects seals, a second time if partitions share keys.
    pub fn seal_job(&mut self) -> Result<JobSeal, SealRejection> {
        match combine_seals(&self.collect_seals(&BTreeSet::new()), &self.epochs, 0) {
            Err(SealRejection::SharedPrefixes(prefixes)) => {
                combine_seals(&self.collect_seals(&prefixes), &self.epochs, 0)
            }
            result => result,
        }
    }

    /// The run that owns the global `step`, and the step's index in it.
    pub fn locate_step(&self, step: StepIndex) -> (&Progress, StepIndex) {
        let owner = &self.owners[usize::from(self.map.get_partition(step))];
        (&owner.run, owner.global_steps.binary_search(&step).unwrap() as StepIndex)
    }
}
