//! Chooses a node for each chain, one level of the graph at a time. Below, a chain's head stands for it.
//!
//! The steps of a level can run together, so each worker gets a quota of every level. First the steps
//! that fit go to the worker where they move the fewest bytes. Each remaining step then goes where it
//! finishes earliest, or fills the quotas in turn, which keeps neighbours in serial order together.

use super::chains::Chains;
use super::estimates::{Estimates, iterate_data_inputs};
use super::gatherers::{list_gathering_steps, order_gatherer_candidates};
use super::holders::{HeldStep, balance_steps};
use super::{PlacementPolicy, Planner, PlanningState};
use crate::ValueId;
use hashfold_model::{Map, NodeIndex, NodeList, StepIndex};

const TRANSFER_NS_PER_BYTE: u64 = 8;
/// The part of a transfer that takes the core of the sender, and again that of the receiver.
const ENDPOINT_NS_PER_BYTE: u64 = 3;
/// What a remote intermediate costs besides its bytes. A stored input is fetched ahead of time.
const LATENCY_NS: u64 = 100_000;
const REQUEST_NS: u64 = 10_000;
/// Uploads balance the first holders, so another holder counts for this fraction less.
const LATER_HOLDER_DIVISOR: u64 = 16;
/// A value with this many consumers for each worker reaches every worker, so it attracts no step.
const BROADCAST_CONSUMERS_PER_WORKER: usize = 2;
/// A step with a stored input of this size is balanced among its holders before any other is placed.
const MIN_HELD_BYTES: u64 = 1 << 20;
const UNPLACED: u32 = u32::MAX;

/// Numbers for a few of the workers, cleared in time proportional to those.
struct SparseTotals {
    totals: Vec<u64>,
    workers: Vec<usize>,
}

impl SparseTotals {
    fn new(worker_count: usize) -> Self {
        Self { totals: vec![0; worker_count], workers: Vec::new() }
    }

    /// `amount` is positive.
    fn add(&mut self, worker: usize, amount: u64) {
        if self.totals[worker] == 0 {
            self.workers.push(worker);
        }
        self.totals[worker] += amount;
    }

    fn clear(&mut self) {
        self.workers.drain(..).for_each(|worker| self.totals[worker] = 0);
    }
}

/// A *worker* here is an index into `Planner::workers`.
struct Placement<'a, S> {
    planner: &'a Planner<'a, S>,
    estimates: &'a Estimates,
    chains: &'a Chains,
    slot_count: u64,
    /// The worker of each node.
    node_workers: Vec<Option<usize>>,
    /// The worker of each step.
    step_workers: Vec<u32>,
    /// The worker that last received each value that has several consumers.
    receivers: Map<ValueId, usize>,
    /// The worker that last read each input of `find_held_input` that has several consumers.
    readers: Map<ValueId, usize>,
    /// For a step of the current level whose large input no worker holds, the time to fetch that.
    receptions_ns: Map<StepIndex, u64>,
    /// The cost of the current level's steps on each worker.
    loads: SparseTotals,
    quota_per_slot: u64,
    /// The transfer time that each worker would save the current step.
    savings: SparseTotals,
    /// The worker that receives the steps that nothing attracts.
    cursor: usize,
    /// The workers that get only wide steps, and those whose large inputs they would have to send.
    gatherers: Vec<usize>,
}

/// Returns the home of each step, and the gatherers.
pub(super) fn place_steps<S: PlanningState>(
    planner: &Planner<'_, S>,
    estimates: &Estimates,
    steps: &[StepIndex],
) -> (Vec<NodeIndex>, NodeList) {
    let (workers, chains) = (planner.workers, &Chains::new(planner, estimates, steps));
    let mut node_workers = vec![None; workers.last().map_or(0, |worker| worker.node as usize + 1)];
    (0..).zip(workers).for_each(|(index, worker)| node_workers[worker.node as usize] = Some(index));
    let mut placement = Placement {
        planner,
        estimates,
        chains,
        slot_count: workers.iter().map(|worker| u64::from(worker.slot_count)).sum::<u64>().max(1),
        node_workers,
        step_workers: vec![UNPLACED; planner.graph.step_count()],
        receivers: Map::default(),
        readers: Map::default(),
        receptions_ns: Map::default(),
        loads: SparseTotals::new(workers.len()),
        quota_per_slot: 0,
        savings: SparseTotals::new(workers.len()),
        cursor: workers.partition_point(|worker| worker.node < planner.first_node) % workers.len(),
        gatherers: Vec::new(),
    };
    placement.place_gathering_steps(list_gathering_steps(planner, estimates, steps));
    let (selections, mut others): (Vec<StepIndex>, Vec<StepIndex>) = steps
        .iter()
        .filter(|step| chains.is_head(**step))
        .partition(|step| estimates.get(**step).source.is_some());
    others.retain(|step| placement.step_workers[*step as usize] == UNPLACED);
    others.sort_by_key(|step| chains.get_level(*step));
    for level in others.chunk_by(|a, b| chains.get_level(*a) == chains.get_level(*b)) {
        placement.place_level(level);
    }
    selections.iter().rev().for_each(|step| placement.place_selection(*step));
    let find_home =
        |step: &StepIndex| workers[placement.step_workers[*step as usize] as usize].node;
    let gatherers = placement.gatherers.iter().map(|worker| workers[*worker].node);
    (steps.iter().map(find_home).collect(), gatherers.collect())
}

impl<S: PlanningState> Placement<'_, S> {
    fn find_worker(&self, node: NodeIndex) -> Option<usize> {
        *self.node_workers.get(node as usize)?
    }

    fn is_allowed(&self, step: StepIndex, worker: usize) -> bool {
        !self.is_excluded(step, worker) && !self.gatherers.contains(&worker)
    }

    fn is_excluded(&self, step: StepIndex, worker: usize) -> bool {
        self.planner.state.list_excluded_nodes(step).contains(&self.planner.workers[worker].node)
    }

    /// Gatherers for which no fast node is known are spread over the cluster.
    fn place_gathering_steps(&mut self, mut steps: Vec<(StepIndex, usize)>) {
        steps.retain(|(step, _)| self.chains.is_head(*step));
        let count = steps.iter().map(|(_, index)| index + 1).max().unwrap_or(0);
        let worker_count = self.planner.workers.len();
        if count == 0 {
            return;
        }
        let fast_nodes = order_gatherer_candidates(self.planner, MIN_HELD_BYTES);
        let fast_workers = fast_nodes.iter().filter_map(|node| self.find_worker(*node));
        let others = (1..=count)
            .map(|index| (self.cursor + index * worker_count / (count + 1)) % worker_count);
        for worker in Vec::from_iter(fast_workers.chain(others)) {
            if self.gatherers.len() == count || self.gatherers.contains(&worker) {
                continue;
            }
            self.slot_count = self.slot_count.saturating_sub(self.get_slot_count(worker)).max(1);
            self.gatherers.push(worker);
        }
        for (step, index) in steps {
            self.assign_step(step, self.gatherers[index]);
        }
    }

    /// The step's largest stored input, if that has `MIN_HELD_BYTES` and few consumers.
    fn find_held_input(&self, step: StepIndex) -> Option<ValueId> {
        let Planner { graph, topology, state, .. } = *self.planner;
        let inputs = iterate_data_inputs(graph, step).filter(|(edge, value)| {
            matches!(value, ValueId::Object(_)) && edge.is_readable() && !topology.is_shared(*value)
        });
        let sizes = inputs.map(|(_, value)| (self.estimates.estimate_size(state, value), value));
        let (size, value) = sizes.max_by_key(|(size, _)| *size)?;
        (size >= MIN_HELD_BYTES).then_some(value)
    }

    /// Places the steps that fit on a holder of their large inputs, and returns the others. A step
    /// starts beside the earlier reader of its input, whose bytes may still be in memory there.
    fn place_held_steps(&mut self, steps: &[StepIndex]) -> Vec<StepIndex> {
        let (mut held_steps, mut choices) = (Vec::new(), Vec::new());
        let mut total_reception_ns = 0;
        for step in steps.iter().copied() {
            let Some(input) = self.find_held_input(step) else { continue };
            if !S::PRECEDES_UPLOAD && self.iterate_holders(input).next().is_none() {
                let reception_ns = self.estimate_transfer_ns(input, TRANSFER_NS_PER_BYTE);
                self.receptions_ns.insert(step, reception_ns);
                total_reception_ns += reception_ns;
            }
            self.compute_savings(step);
            let SparseTotals { totals, workers } = &self.savings;
            let Some(best) = workers.iter().copied().max_by_key(|w| totals[*w]) else { continue };
            let min_saving = totals[best] - 2 * totals[best] / LATER_HOLDER_DIVISOR;
            let holders = workers.iter().filter(|worker| totals[**worker] >= min_saving);
            let reader = self.readers.get(&input).filter(|w| totals[**w] >= min_saving);
            held_steps.push((step, input));
            choices.push(HeldStep {
                cost_ns: self.get_cost_ns(step),
                holders: holders.map(|worker| *worker as u32).collect(),
                worker: *reader.unwrap_or(&best) as u32,
            });
        }
        self.quota_per_slot += total_reception_ns / self.slot_count;
        if held_steps.is_empty() {
            return steps.to_vec();
        }
        let worker_count = self.planner.workers.len();
        balance_steps(&mut choices, worker_count, self.quota_per_slot, |w| self.get_slot_count(w));
        let mut held_steps = Vec::from_iter(held_steps.into_iter().zip(choices));
        // The steps that do not fit should be the ones that have other holders.
        held_steps.sort_by_key(|(_, choice)| choice.holders.len() > 1);
        for ((step, input), HeldStep { worker, .. }) in held_steps {
            if self.planner.topology.count_consumers(input) > 1 {
                self.readers.insert(input, worker as usize);
            }
            if self.predict_wait_ns(step, worker as usize) == 0 {
                self.assign_step(step, worker as usize);
            }
        }
        steps.iter().copied().filter(|step| self.step_workers[*step as usize] == UNPLACED).collect()
    }

    fn get_cost_ns(&self, step: StepIndex) -> u64 {
        self.chains.get_cost_ns(step) + self.receptions_ns.get(&step).unwrap_or(&0)
    }

    /// One consumer's part of the time, since a value moves to a node once.
    fn estimate_transfer_ns(&self, value: ValueId, ns_per_byte: u64) -> u64 {
        let consumer_count = u64::from(self.planner.topology.count_consumers(value).max(1));
        self.estimates.estimate_size(self.planner.state, value) * ns_per_byte / consumer_count
    }

    fn get_slot_count(&self, worker: usize) -> u64 {
        self.planner.workers[worker].slot_count.max(1).into()
    }

    /// The workers that hold `source` or will produce it.
    fn iterate_holders(&self, source: ValueId) -> impl Iterator<Item = usize> + Clone {
        let state = self.planner.state;
        let (holders, producer) = match (state.find_location(source), source) {
            (Some(location), _) => (&location.holders[..], None),
            (None, ValueId::Step(step)) => match self.step_workers[step as usize] {
                UNPLACED => (&[][..], state.find_producer(step).and_then(|n| self.find_worker(n))),
                worker => (&[][..], Some(worker as usize)),
            },
            (None, ValueId::Object(_)) => (&[][..], None),
        };
        holders.iter().filter_map(|node| self.find_worker(*node)).chain(producer)
    }

    fn place_level(&mut self, steps: &[StepIndex]) {
        let total_ns: u64 = steps.iter().map(|step| self.chains.get_cost_ns(*step)).sum();
        self.quota_per_slot = total_ns / self.slot_count;
        self.loads.clear();
        self.receptions_ns.clear();
        if self.planner.policy == PlacementPolicy::Random {
            for step in steps.iter().copied() {
                let draw = u64::from(step).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 33;
                self.cursor = draw as usize % self.planner.workers.len();
                self.assign_step(step, self.find_allowed_worker(step, self.cursor));
            }
            return;
        }
        let mut remaining = Vec::new();
        for step in self.place_held_steps(steps) {
            self.compute_savings(step);
            let best_saving = self.savings.workers.iter().map(|w| self.savings.totals[*w]).max();
            let is_best = |worker: &usize| Some(self.savings.totals[*worker]) == best_saving;
            let best = self.savings.workers.iter().copied().filter(is_best);
            let fitting = best.filter(|worker| self.predict_wait_ns(step, *worker) == 0);
            match fitting.min_by_key(|worker| self.loads.totals[*worker]) {
                Some(worker) => self.assign_step(step, worker),
                None => remaining.push(step),
            }
        }
        for step in remaining {
            self.compute_savings(step);
            let next_worker = self.advance_cursor(step);
            let input = self.find_held_input(step);
            let compute_delay = |worker: &usize| {
                let tolerance_ns = input.map_or(0, |i| self.compute_tolerance_ns(step, i, *worker));
                let wait_ns = self.predict_wait_ns(step, *worker) as i64 - tolerance_ns as i64;
                (wait_ns - self.savings.totals[*worker] as i64, self.loads.totals[*worker])
            };
            let candidates = self.savings.workers.iter().copied().chain([next_worker]);
            let worker = candidates.min_by_key(compute_delay).unwrap_or(next_worker);
            input.into_iter().for_each(|input| self.add_transfer_load(input, worker));
            self.assign_step(step, worker);
        }
    }

    /// The wait that `step` accepts on a worker that has `input`, if moving that takes more CPU time
    /// than the step. The step's estimate may be far too low, so a worker keeps at most two quotas.
    fn compute_tolerance_ns(&self, step: StepIndex, input: ValueId, worker: usize) -> u64 {
        let receiver = self.receivers.get(&input).copied();
        let has_input = self.iterate_holders(input).chain(receiver).any(|other| other == worker);
        let transfer_ns = self.estimate_transfer_ns(input, 2 * ENDPOINT_NS_PER_BYTE);
        match has_input && transfer_ns > self.chains.get_cost_ns(step) {
            true => self.quota_per_slot.max(self.get_cost_ns(step)),
            false => 0,
        }
    }

    /// A worker that fetches large inputs has time for far fewer steps than one that holds them.
    fn add_transfer_load(&mut self, input: ValueId, worker: usize) {
        let best_saving = self.savings.workers.iter().map(|w| self.savings.totals[*w]).max();
        if self.savings.totals[worker] < best_saving.unwrap_or(0) / 2 {
            self.loads.add(worker, self.estimate_transfer_ns(input, ENDPOINT_NS_PER_BYTE));
        }
    }

    fn compute_savings(&mut self, step: StepIndex) {
        let Planner { graph, topology, state, workers, .. } = *self.planner;
        let mut savings = std::mem::replace(&mut self.savings, SparseTotals::new(0));
        savings.clear();
        for (edge, value) in iterate_data_inputs(graph, step) {
            let consumer_count = topology.count_consumers(value).max(1);
            if consumer_count as usize >= BROADCAST_CONSUMERS_PER_WORKER * workers.len() {
                continue;
            }
            let source = self.estimates.find_source(value);
            let size = self.estimates.estimate_size(state, value) * u64::from(edge.is_readable());
            let fixed_ns =
                if state.find_location(source).is_some() { REQUEST_NS } else { LATENCY_NS };
            // A value moves to a node once, whatever number of its consumers are there.
            let saving_ns = fixed_ns + size * TRANSFER_NS_PER_BYTE / u64::from(consumer_count);
            let holders = self.iterate_holders(source);
            let receiver = (consumer_count > 1).then(|| self.receivers.get(&value)).flatten();
            let receiver = receiver.filter(|worker| !holders.clone().any(|h| h == **worker));
            let mut weight_ns = saving_ns;
            // Sending the value would take more of a gatherer's time than the step does.
            let is_sole_copy =
                || size >= MIN_HELD_BYTES && self.iterate_holders(source).count() == 1;
            for worker in holders.chain(receiver.copied()) {
                if !self.is_excluded(step, worker)
                    && (!self.gatherers.contains(&worker) || is_sole_copy())
                {
                    savings.add(worker, weight_ns);
                }
                weight_ns = saving_ns - saving_ns / LATER_HOLDER_DIVISOR;
            }
        }
        self.savings = savings;
    }

    /// How much later than the rest of its level `step` would finish on `worker`.
    fn predict_wait_ns(&self, step: StepIndex, worker: usize) -> u64 {
        let (cost_ns, slot_count) = (self.get_cost_ns(step), self.get_slot_count(worker));
        let quota_ns = self.quota_per_slot.max(cost_ns) * slot_count;
        match (self.loads.totals[worker] + cost_ns / 2).checked_sub(quota_ns) {
            Some(excess_ns @ 1..) => cost_ns / 2 + excess_ns / slot_count,
            _ => 0,
        }
    }

    /// Moves the cursor to the next worker with room for `step`, raising the quotas if none has.
    fn advance_cursor(&mut self, step: StepIndex) -> usize {
        let (cost_ns, worker_count) = (self.get_cost_ns(step), self.planner.workers.len());
        // The cursor must pass an excluded worker, whose load would never grow.
        let has_allowed_worker = (0..worker_count).any(|worker| self.is_allowed(step, worker));
        loop {
            let is_candidate = |worker: &usize| match has_allowed_worker {
                true => self.is_allowed(step, *worker),
                false => !self.gatherers.contains(worker),
            };
            let has_room = |worker: &usize| {
                let load_ns = self.loads.totals[*worker];
                load_ns == 0
                    || load_ns + cost_ns / 2 <= self.quota_per_slot * self.get_slot_count(*worker)
            };
            let mut rotation =
                (0..worker_count).map(|offset| (self.cursor + offset) % worker_count);
            if let Some(worker) = rotation.find(|w| has_room(w) && is_candidate(w)) {
                self.cursor = worker;
                return worker;
            }
            self.quota_per_slot += (cost_ns / self.get_slot_count(self.cursor) / 2).max(1);
        }
    }

    /// If every worker is excluded, any worker is better than none.
    fn find_allowed_worker(&self, step: StepIndex, first: usize) -> usize {
        let worker_count = self.planner.workers.len();
        let mut rotation = (0..worker_count).map(|offset| (first + offset) % worker_count);
        rotation.find(|worker| self.is_allowed(step, *worker)).unwrap_or(first)
    }

    fn assign_step(&mut self, step: StepIndex, worker: usize) {
        let Planner { graph, topology, workers, .. } = *self.planner;
        for member in self.chains.iterate_steps(step) {
            self.step_workers[member as usize] = worker as u32;
        }
        self.loads.add(worker, self.get_cost_ns(step));
        let attracting_counts = 2..(BROADCAST_CONSUMERS_PER_WORKER * workers.len()) as u32;
        for (_, value) in iterate_data_inputs(graph, step) {
            if attracting_counts.contains(&topology.count_consumers(value))
                && !self.iterate_holders(self.estimates.find_source(value)).any(|h| h == worker)
            {
                self.receivers.insert(value, worker);
            }
        }
    }

    /// A selection runs on a holder of its source, so that only the selected bytes move. Its
    /// consumers are placed already.
    fn place_selection(&mut self, step: StepIndex) {
        let source = self.estimates.find_source(ValueId::Step(step));
        let consumers = self.planner.topology.get_consumers(step).iter();
        let consumer = (consumers.map(|consumer| self.step_workers[*consumer as usize]))
            .find(|worker| *worker != UNPLACED)
            .map(|worker| worker as usize);
        let holders = self.iterate_holders(source).filter(|worker| self.is_allowed(step, *worker));
        let worker = (holders.clone().find(|holder| Some(*holder) == consumer))
            .or_else(|| holders.clone().nth(step as usize % holders.clone().count().max(1)))
            .unwrap_or_else(|| self.find_allowed_worker(step, consumer.unwrap_or(self.cursor)));
        drop(holders);
        self.step_workers[step as usize] = worker as u32;
    }
}
