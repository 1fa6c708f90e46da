//! Chooses the steps to give to an idle worker.
//!
//! The busy worker decides, and removes the steps before it sends them, so none runs twice. They
//! carry their arguments and the homes of their consumers, so the coordinator is only told.
//! Only a straggler keeps running: its one copy leaves instead, and the first result is used.

use super::fetching::Locality;
use super::steps::{QueuedStep, Stage};
use super::values::{SlotIndex, ValueSlot};
use super::{Queue, QueueData, Run, RunEditor, RunStepId, Shared, Turn};
use crate::messages::EDGE_BYTES;
use crate::{
    AssignedStep, Assignment, RunContext, RunId, ShippedOperation, StepRequest, StepResult,
    TINY_VALUE_BYTES, ValueId,
};
use hashfold_model::{CHUNK_BYTES, Edge, Location, NodeIndex, Selector, Set, StepIndex};
use std::collections::{BTreeSet, BinaryHeap};
use std::{cmp::Reverse, time::Duration};

/// Bounds the time for which a request holds the queue.
const MAX_SCANNED_STEP_COUNT: usize = 4096;
/// Sending takes a busy holder's time too, and the result must usually come back.
const TRANSFER_FACTOR: f64 = 2.0;
/// A transfer below this share of its step's time, or below a round trip, is not worth asking another
/// worker first.
const CHEAP_TRANSFER_DIVISOR: u32 = 4;
/// Sending an input takes its source about as long as receiving it. If that exceeds the step's time, the
/// handover only adds work to the cluster. The step must then wait this many times as long as its transfer.
const COSTLY_TRANSFER_FACTOR: u32 = 32;
/// It must also wait this many round trips, since loaded nodes answer far later than idle ones.
const COSTLY_TRANSFER_ROUND_TRIPS: u32 = 64;
/// A step that has run for this long is not merely delayed by the node's messages.
const MAX_BLOCKED_TIME: Duration = Duration::from_secs(1);
/// Steps that are cheaper to move may become ready at any time.
const MAX_REFUSAL_PAUSE: Duration = Duration::from_millis(100);
/// The inputs that travel with a handover. The receiver fetches the others.
pub const MAX_HANDOVER_INLINE_BYTES: u64 = 256 << 10;
const MAX_MOVED_STEP_COUNT: usize = 8192;
/// No step joins a handover whose steps take this much to describe.
const MAX_DESCRIPTION_BYTES: u64 = 16 << 20;
/// A shared input that is smaller reaches a worker about as soon as a step does.
pub(super) const MIN_LISTED_SHARED_BYTES: u64 = 64 << 10;

/// Steps that have left this worker.
pub struct Departure<D: QueueData> {
    pub run: RunId,
    pub context: RunContext,
    pub attachment: D::Run,
    pub assignment: Assignment,
    /// For each of the assignment's values, its hold and whether to send its bytes.
    pub holds: Vec<Option<(D::Hold, bool)>>,
}

/// The inputs that may move with a step. A handover uses the first kind for which it finds steps.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Transfers {
    None,
    /// Stored inputs, which other nodes supply.
    FromOthers,
    /// Also the intermediates of this worker.
    Any,
}

struct Receiver<'a> {
    node: NodeIndex,
    request: &'a StepRequest,
    /// The inputs of the steps that were chosen so far.
    inputs: Set<SlotIndex>,
    /// How much longer the first of the refused steps must wait to be worth its transfer.
    shortfall: Duration,
    /// The size of the chosen steps in the message.
    description_bytes: u64,
}

impl<'a> Receiver<'a> {
    fn new(node: NodeIndex, request: &'a StepRequest) -> Self {
        let (inputs, shortfall) = (Set::default(), MAX_REFUSAL_PAUSE);
        Self { node, request, inputs, shortfall, description_bytes: 0 }
    }

    fn add_step<D: QueueData>(&mut self, queued: &QueuedStep<D>) {
        self.inputs.extend(queued.iterate_readable_inputs());
        self.description_bytes +=
            queued.operation.measure_encoding() + EDGE_BYTES * queued.assigned.edges.len() as u64;
    }

    fn is_message_full(&self) -> bool {
        self.description_bytes >= MAX_DESCRIPTION_BYTES
    }

    fn has_value<D: QueueData>(&self, slot: &ValueSlot<D>) -> bool {
        let Some(location) = &slot.location else { return false };
        let handle = location.handle;
        location.holders.contains(&self.node)
            || slot.is_shared
                && (handle.size < MIN_LISTED_SHARED_BYTES
                    || self.request.shared_inputs.contains(&handle.hash.get_prefix()))
    }

    /// The bytes of the step's known inputs that would have to move with it.
    fn count_missing_bytes<D: QueueData>(
        &self,
        run: &Run<D>,
        queued: &QueuedStep<D>,
        is_counted: impl Fn(&ValueSlot<D>) -> bool,
    ) -> u64 {
        let selector = queued.operation.get_selector();
        let count_bytes = |(edge, index): (Edge, SlotIndex)| {
            let slot = &run.values[index];
            let size = slot.location.as_ref().map_or(0, |location| location.handle.size);
            match selector {
                _ if slot.is_module || !is_counted(slot) || self.has_value(slot) => 0,
                Some(Selector::Range { offset, length }) => {
                    count_covering_bytes(offset, length, size)
                }
                // The selected entry stays where it is, so nothing is gained.
                Some(Selector::Path(_)) => u64::MAX,
                None if edge.is_readable() && !self.inputs.contains(&index) => size,
                None => 0,
            }
        };
        queued.iterate_inputs().map(count_bytes).fold(0, u64::saturating_add)
    }

    fn predict_transfer(&self, size_bytes: u64) -> Duration {
        let seconds =
            TRANSFER_FACTOR * size_bytes as f64 / self.request.bytes_per_second.max(1) as f64;
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

/// The bytes of the chunks that cover a range, since a holder sends only whole chunks.
fn count_covering_bytes(offset: u64, length: u64, size: u64) -> u64 {
    let end = offset.saturating_add(length).min(size);
    if offset >= end {
        return 0;
    }
    end.div_ceil(CHUNK_BYTES).saturating_mul(CHUNK_BYTES).min(size)
        - offset / CHUNK_BYTES * CHUNK_BYTES
}

impl<D: QueueData> Shared<D> {
    pub fn remove_straggler(&mut self, turn: &Turn) {
        if self.stragglers.remove(turn).is_some() {
            self.movable.remove(turn);
        }
    }
}

impl<D: QueueData> Queue<D> {
    /// Lets an idle worker take a copy of a step that has been executing slowly for `elapsed`.
    pub fn offer_copy(&mut self, step_id: RunStepId, elapsed: Duration) {
        self.balancer.last_straggler = Some(self.shared.now);
        self.edit_run(step_id.run, |editor| {
            if let Some(queued) = editor.run.steps.get(&step_id.step)
                && queued.stage == Stage::Executing
                && queued.assigned.is_movable
                && !queued.assigned.is_copy
                && !queued.assigned.mode.is_background()
            {
                let turn = editor.get_turn(step_id.step, queued.assigned.rank);
                editor.shared.stragglers.insert(turn, editor.shared.now.saturating_sub(elapsed));
                editor.shared.movable.insert(turn);
            }
        });
    }

    /// Returns the steps for `node`, and the wait that this worker advertises afterwards.
    pub fn handle_step_request(
        &mut self,
        node: NodeIndex,
        request: &StepRequest,
        free_slot_count: u32,
    ) -> (Option<Departure<D>>, Option<Duration>) {
        let mut receiver = Receiver::new(node, request);
        let chosen = [Transfers::None, Transfers::FromOthers, Transfers::Any]
            .into_iter()
            .find_map(|transfers| self.choose_steps(&mut receiver, free_slot_count, transfers));
        let departure = chosen.and_then(|(run, steps, moved_bytes)| {
            self.edit_run(run, |editor| {
                let steps = editor.add_successors(steps, &mut receiver, moved_bytes);
                editor.remove_departing_steps(steps, &receiver)
            })?
        });
        let last_wait = self.predict_last_wait(free_slot_count);
        let wait = last_wait.filter(|_| departure.is_some() || !request.accepts_any_transfer);
        // The next request arrives a round trip after the advertisement.
        let shortfall = receiver.shortfall.saturating_sub(self.balancer.round_trip());
        let pause = wait.is_none().then(|| shortfall.min(last_wait.unwrap_or_default()));
        self.balancer.record_request((node, request), self.shared.now, pause);
        (departure, wait)
    }

    /// How long `request` of `node` would still be refused, up to `MAX_REFUSAL_PAUSE`.
    pub(super) fn predict_refusal_time(
        &self,
        (node, request): (NodeIndex, &StepRequest),
        free_slot_count: u32,
    ) -> Duration {
        let mut receiver = Receiver::new(node, request);
        self.choose_steps(&mut receiver, free_slot_count, Transfers::Any);
        receiver.shortfall
    }

    /// How long the movable step at `index` will wait for a slot, for its inputs or for a slow execution.
    /// What has taken long is expected to take as long again, so step times need not be known.
    pub(super) fn predict_wait(&self, turn: &Turn, index: usize, free_slot_count: u32) -> Duration {
        if let Some(start_time) = self.shared.stragglers.get(turn) {
            return self.shared.now - *start_time;
        }
        let step_time = self.runs[&turn.step_id.run].step_time;
        let slot_count = self.shared.options.slot_count.max(1);
        let half_step_count = (2 * index as u32 + 1).saturating_sub(2 * free_slot_count);
        self.shared.now - self.shared.last_start + step_time * half_step_count / (2 * slot_count)
    }

    /// How long a step must wait to leave inputs whose transfer takes `transfer_time`.
    fn compute_min_wait(&self, transfer_time: Duration, step_time: Duration) -> Duration {
        let min_wait = COSTLY_TRANSFER_ROUND_TRIPS * self.balancer.round_trip();
        // A running step may be far longer than the earlier ones, if there were any.
        let mut blocked_time = min_wait.max(transfer_time);
        if !step_time.is_zero() {
            let delay = transfer_time.saturating_mul(COSTLY_TRANSFER_FACTOR / 4);
            blocked_time = blocked_time.max(delay.min(MAX_BLOCKED_TIME));
        }
        let is_blocked = self.shared.now - self.shared.last_start >= blocked_time;
        match is_blocked || transfer_time <= step_time {
            true => Duration::ZERO,
            false => min_wait.max(transfer_time.saturating_mul(COSTLY_TRANSFER_FACTOR)),
        }
    }

    /// The largest input of a step, other than those that reach most workers anyway.
    pub(super) fn find_main_input(&self, step_id: RunStepId) -> Option<&Location> {
        let run = &self.runs[&step_id.run];
        let slots = run.steps[&step_id.step].inputs.iter().map(|index| &run.values[*index]);
        let slots = slots.filter(|slot| !slot.is_module && !slot.is_shared);
        slots.filter_map(|slot| slot.location.as_ref()).max_by_key(|location| location.handle.size)
    }

    /// Steps of one run that would finish earlier on the receiver, and the bytes that they move.
    fn choose_steps(
        &self,
        receiver: &mut Receiver,
        free_slot_count: u32,
        transfers: Transfers,
    ) -> Option<(RunId, Vec<StepIndex>, u64)> {
        let (movable, request) = (&self.shared.movable, receiver.request);
        let limit = (request.max_step_count as usize)
            .min((movable.len() / 2).max(request.idle_slot_count as usize));
        // Long steps start at once there, so the most urgent ones go. Short ones go from the end,
        // which splits the serial order in one place.
        let turns = movable.iter().enumerate();
        let turns: &mut dyn Iterator<Item = _> =
            match request.max_step_count <= request.idle_slot_count {
                true => &mut turns.into_iter(),
                false => &mut turns.rev(),
            };
        let (mut chosen_run, mut steps, mut moved_bytes) = (None, Vec::new(), 0u64);
        for (index, turn) in turns.take(MAX_SCANNED_STEP_COUNT) {
            let RunStepId { run: id, step } = turn.step_id;
            let run = &self.runs[&id];
            if !run.is_confirmed || chosen_run.is_some_and(|chosen| chosen != id) {
                continue;
            }
            let queued = &run.steps[&step];
            let is_copy = queued.stage == Stage::Executing;
            if request.is_slow && (is_copy || !self.balancer.is_slow(self.shared.now)) {
                continue;
            }
            let missing_bytes = receiver.count_missing_bytes(run, queued, |_| true);
            let sent_bytes = receiver.count_missing_bytes(run, queued, |slot| {
                matches!(slot.id, ValueId::Step(_)) && slot.locality == Locality::Local
            });
            let is_excluded = match transfers {
                Transfers::None => missing_bytes > 0,
                Transfers::FromOthers => sent_bytes > MIN_LISTED_SHARED_BYTES,
                Transfers::Any => false,
            };
            // A step that has a slot waits only for its inputs, which must not be far from the receiver too.
            let has_slot = !is_copy && index < free_slot_count as usize;
            let lacks_data = |index| {
                let slot: &ValueSlot<D> = &run.values[index];
                !slot.is_module && slot.locality != Locality::Local
            };
            let has_data = !queued.iterate_readable_inputs().any(lacks_data);
            if is_excluded || has_slot && (missing_bytes > 0 || has_data) {
                continue;
            }
            let step_time = run.step_time.max(self.shared.now - self.shared.last_start);
            let cheap_time = self.balancer.round_trip().max(step_time / CHEAP_TRANSFER_DIVISOR);
            let transfer_time = receiver.predict_transfer(missing_bytes);
            if !request.accepts_any_transfer && transfer_time > cheap_time {
                continue;
            }
            let total_bytes = moved_bytes.saturating_add(missing_bytes);
            let mut delay = receiver
                .predict_transfer(total_bytes)
                .saturating_add(self.balancer.get_handover_time());
            if has_data && !is_copy && missing_bytes > MIN_LISTED_SHARED_BYTES {
                delay = delay.max(self.compute_min_wait(transfer_time, run.step_time));
            }
            if !is_copy {
                delay = delay.max(self.balancer.compute_short_step_wait(run.step_time));
            }
            let shortfall = delay.saturating_sub(self.predict_wait(turn, index, free_slot_count));
            receiver.shortfall = receiver.shortfall.min(shortfall);
            if shortfall.is_zero() {
                receiver.add_step(queued);
                (chosen_run, moved_bytes) = (Some(id), total_bytes);
                steps.push(step);
                if steps.len() >= limit || receiver.is_message_full() {
                    break;
                }
            }
        }
        Some((chosen_run?, steps, moved_bytes))
    }
}

impl<D: QueueData> RunEditor<'_, D> {
    /// Adds the steps that wait only for `steps`, unless their other inputs outweigh the input that
    /// would otherwise come back, whose size is guessed from its producer's. A shared stored input does
    /// not count, since the receiver reads only its part of that from other nodes.
    fn add_successors(
        &self,
        steps: Vec<StepIndex>,
        receiver: &mut Receiver,
        moved_bytes: u64,
    ) -> BTreeSet<StepIndex> {
        let run = &*self.run;
        let count_input_bytes = |step: &StepIndex| {
            let slots = run.steps[step].iterate_readable_inputs().map(|index| &run.values[index]);
            let unshared = slots.filter(|slot| !slot.is_shared && !slot.is_module);
            let sizes = unshared.filter_map(|slot| Some(slot.location.as_ref()?.handle.size));
            sizes.fold(0, u64::saturating_add)
        };
        let mut allowance_bytes = steps.iter().map(count_input_bytes).fold(0, u64::saturating_add);
        allowance_bytes =
            allowance_bytes.saturating_sub(moved_bytes / 2).max(MIN_LISTED_SHARED_BYTES);
        let list_waiters = |step: &StepIndex| {
            run.values[run.steps[step].output].waiters.iter().copied().map(Reverse)
        };
        // Indexes are in topological order, so a step is considered after all its moving inputs.
        let mut candidates: BinaryHeap<_> = steps.iter().flat_map(list_waiters).collect();
        let mut outputs: Set<SlotIndex> = steps.iter().map(|step| run.steps[step].output).collect();
        let mut steps: BTreeSet<StepIndex> = steps.into_iter().collect();
        while let Some(Reverse(step)) = candidates.pop()
            && steps.len() < MAX_MOVED_STEP_COUNT
            && !receiver.is_message_full()
        {
            let is_available = |index: &SlotIndex| {
                run.values[*index].location.is_some() || outputs.contains(index)
            };
            let is_counted =
                |slot: &ValueSlot<D>| !slot.is_shared || matches!(slot.id, ValueId::Step(_));
            if let Some(queued) = run.steps.get(&step)
                && queued.stage == Stage::Waiting
                && queued.assigned.is_movable
                && !steps.contains(&step)
                && queued.inputs.iter().all(is_available)
                && let Some(remaining_bytes) = allowance_bytes
                    .checked_sub(receiver.count_missing_bytes(run, queued, is_counted))
            {
                allowance_bytes = remaining_bytes;
                receiver.add_step(queued);
                outputs.insert(queued.output);
                candidates.extend(list_waiters(&step));
                steps.insert(step);
            }
        }
        steps
    }

    /// The original of a copy keeps running, and is not copied again.
    fn give_up_step(&mut self, &AssignedStep { step, rank, .. }: &AssignedStep, is_copy: bool) {
        if is_copy {
            self.shared.remove_straggler(&self.get_turn(step, rank));
            self.run.steps.entry(step).and_modify(|queued| queued.assigned.is_movable = false);
        } else {
            self.remove_step(step);
        }
    }

    fn remove_departing_steps(
        &mut self,
        steps: BTreeSet<StepIndex>,
        receiver: &Receiver,
    ) -> Option<Departure<D>> {
        let (context, attachment) = self.run.header.clone()?;
        let local_node = self.shared.options.local_node;
        let (mut assignment, mut holds) = (Assignment::default(), Vec::new());
        let inputs = steps.iter().flat_map(|step| &self.run.steps[step].inputs);
        for index in inputs.copied().collect::<BTreeSet<_>>() {
            let slot = &mut self.run.values[index];
            let Some(mut value) = slot.describe() else { continue };
            let (is_exclusive, size) =
                (std::mem::take(&mut slot.is_exclusive), value.location.handle.size);
            // The receiver fetches any other input, unless it has that for another consumer.
            let is_sent = receiver.inputs.contains(&index)
                && !slot.is_module
                && !receiver.has_value(slot)
                && (is_exclusive || size <= TINY_VALUE_BYTES);
            let holders = &mut value.location.holders;
            // This worker is the busiest source. With no holder, the receiver reads the blob's shards.
            let has_other_source = matches!(slot.id, ValueId::Object(_))
                && !(slot.is_module
                    || slot.is_shared
                    || is_sent && size <= MAX_HANDOVER_INLINE_BYTES)
                && (size > CHUNK_BYTES || holders.iter().any(|node| *node != local_node));
            if has_other_source {
                holders.retain(|node| *node != local_node);
            } else if slot.locality == Locality::Local && !holders.contains(&local_node) {
                holders.push(local_node);
            }
            assignment.values.push(value);
            holds.push(slot.hold.clone().filter(|_| !has_other_source).map(|hold| (hold, is_sent)));
        }
        // Consumers leave first, so that a producer's references are those that stay.
        for step in steps.into_iter().rev() {
            let queued = self.run.steps.get(&step)?;
            let (mut assigned, operation) = (queued.assigned.clone(), queued.operation.clone());
            let (limits, output, is_copy) =
                (queued.limits, queued.output, queued.stage == Stage::Executing);
            self.give_up_step(&assigned, is_copy);
            let slot = &mut self.run.values[output];
            slot.ended_binding = assigned.binding;
            if slot.reference_count == 0 && !self.run.has_more_steps {
                assigned.destinations.retain(|node| *node != local_node);
            } else if !assigned.destinations.contains(&local_node) {
                assigned.destinations.push(local_node);
                assigned.pushes_bytes |= slot.reader_rank != u32::MAX;
            }
            assigned.binding = assigned.binding.advance_by_handover();
            assigned.is_movable = assigned.binding.allows_handover();
            assigned.is_copy |= is_copy;
            for edge in &assigned.edges {
                if let Edge::Lazy(target) = edge {
                    let hash = self.run.lazy_thunks.get(target);
                    assignment.lazy_thunks.extend(hash.map(|hash| (*target, *hash)));
                }
            }
            self.push_report(step, assigned.binding, StepResult::HandedOver(receiver.node));
            assignment.add_step(assigned, ShippedOperation::Owned(operation), limits);
        }
        assignment.steps.reverse();
        Some(Departure { run: self.id, context, attachment, assignment, holds })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_moves_its_covering_chunks() {
        let size = 3 * CHUNK_BYTES + 100;
        for (offset, length, expected_bytes) in [
            (10, 1, CHUNK_BYTES),
            (CHUNK_BYTES, CHUNK_BYTES, CHUNK_BYTES),
            (CHUNK_BYTES - 1, 2, 2 * CHUNK_BYTES),
            (3 * CHUNK_BYTES + 1, u64::MAX, 100),
            (10, 0, 0),
            (u64::MAX, u64::MAX, 0),
        ] {
            assert_eq!(count_covering_bytes(offset, length, size), expected_bytes, "{offset}");
        }
        assert_eq!(count_covering_bytes(10, 1, 5000), 5000);
    }
}
