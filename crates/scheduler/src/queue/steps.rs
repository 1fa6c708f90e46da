//! The transitions of a step between its stages.

use super::fetching::Locality;
use super::values::SlotIndex;
use super::{Account, Arrival, Queue, QueueData, ReadSite, RunEditor, RunStepId, Task};
use crate::{
    AssignedStep, Binding, ExecutionMode, KnownValue, MissingInput, Route, StepReport, StepResult,
    ValueId,
};
use hashfold_model::{
    CHUNK_BYTES, Edge, Handle, Hash, Kind, Limits, Location, NodeList, Operation, Set, StepIndex,
    Value,
};
use smallvec::SmallVec;
use std::{sync::Arc, time::Duration};

/// Each read of an execution searches its `reread_blobs`.
const MAX_SMALL_REREAD_COUNT: usize = 64;

/// A value that only saves time if its consumer changes is kept if that saves more than this. It is
/// about ten times what new memory and a write cost.
const KEEPING_TIME: Duration = Duration::from_micros(100);
const KEEPING_NS_PER_BYTE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// For the values of its arguments.
    Waiting,
    LookingUp,
    AwaitingBudget,
    Fetching,
    Runnable,
    Executing,
    /// It awaits thunks.
    Suspended,
    /// It misses an object, and the driver checks its other inputs.
    Diagnosing,
    /// It has reported missing inputs, and keeps the others until it is assigned again.
    Blocked,
}

impl Stage {
    /// Whether a step has its arguments, and has not started.
    pub fn is_ready(self) -> bool {
        matches!(self, Self::LookingUp | Self::AwaitingBudget | Self::Fetching | Self::Runnable)
    }
}

pub(super) struct QueuedStep<D: QueueData> {
    /// Its indexes of an operation and of limits are meaningless here.
    pub assigned: AssignedStep,
    pub operation: Arc<Operation>,
    pub limits: Limits,
    /// The slot of each edge that is not lazy.
    pub inputs: SmallVec<[SlotIndex; 6]>,
    pub output: SlotIndex,
    pub stage: Stage,
    /// The inputs before this one satisfy the current stage. It counts edges, and then slots.
    cursor: (u32, u32),
    /// The resolved key may be recorded, and has not been looked up.
    pub may_hit: bool,
    pub continuation: Option<Box<D::Continuation>>,
    /// `continuation` has no progress, so another worker loses nothing by starting the step again.
    is_restartable: bool,
}

impl<D: QueueData> QueuedStep<D> {
    pub fn iterate_inputs(&self) -> impl Iterator<Item = (Edge, SlotIndex)> + '_ {
        let edges = self.assigned.edges.iter().filter(|edge| !matches!(edge, Edge::Lazy(_)));
        edges.copied().zip(self.inputs.iter().copied())
    }

    pub fn iterate_readable_inputs(&self) -> impl Iterator<Item = SlotIndex> + '_ {
        self.iterate_inputs().filter(|(edge, _)| edge.is_readable()).map(|(_, index)| index)
    }

    fn has_started(&self) -> bool {
        matches!(self.stage, Stage::Executing | Stage::Suspended) || self.continuation.is_some()
    }
}

pub struct ProducedValue<D: QueueData> {
    pub location: Location,
    pub arrival: Arrival<D>,
    /// The step's time in a slot, or `None` after a memo hit.
    pub duration: Option<Duration>,
}

/// What becomes of a finished step's value.
#[derive(Default)]
pub struct Completion {
    /// The other nodes that read the bytes.
    pub readers: NodeList,
    /// The bytes are not worth caching once the value is dead.
    pub is_transient: bool,
}

impl<D: QueueData> Queue<D> {
    /// Ends a step that has an outcome, and passes its value on. The driver reports it.
    pub fn finish_step(
        &mut self,
        step_id: RunStepId,
        key_prefix: u64,
        value: Option<ProducedValue<D>>,
    ) -> Completion {
        let finish =
            |editor: &mut RunEditor<D>| editor.finish_step(step_id.step, key_prefix, value);
        self.edit_run(step_id.run, finish).flatten().unwrap_or_default()
    }

    /// The holds of the step's inputs, for a result that may be or contain one of them.
    pub fn list_input_holds(&self, step_id: RunStepId) -> Vec<D::Hold> {
        let Some(run) = self.runs.get(&step_id.run) else { return Vec::new() };
        let inputs = run.steps.get(&step_id.step).into_iter().flat_map(|queued| &queued.inputs);
        let slots = inputs.map(|index| &run.values[*index]);
        slots.flat_map(|slot| slot.hold.iter().chain(&slot.partial_hold).cloned()).collect()
    }

    /// Ends a step that has no outcome.
    pub fn fail_step(&mut self, step_id: RunStepId, result: StepResult) {
        self.edit_run(step_id.run, |editor| {
            if let Some(queued) = editor.remove_step(step_id.step) {
                editor.push_report(step_id.step, queued.assigned.binding, result);
            }
        });
    }

    /// Stops a step that could not read `object`, which one of its inputs may reach.
    pub fn block_step(&mut self, step_id: RunStepId, object: Hash) {
        self.edit_run(step_id.run, |editor| editor.block_step(step_id.step, object));
    }

    /// Reports `object`, and the `other_objects` that the step's inputs also lack.
    pub fn report_missing_objects(
        &mut self,
        step_id: RunStepId,
        object: Hash,
        other_objects: Set<Hash>,
    ) {
        self.edit_run(step_id.run, |e| {
            e.report_missing_objects(step_id.step, object, other_objects)
        });
    }

    /// Makes a step whose execution was discarded wait for a slot again.
    pub fn requeue_step(&mut self, step_id: RunStepId) {
        self.edit_run(step_id.run, |editor| editor.restart_step(step_id.step));
    }

    /// Frees the step's slot until `resume_step`.
    pub fn suspend_step(&mut self, step_id: RunStepId) {
        self.set_awaiting(step_id, true);
    }

    /// Counts a step that keeps its instance as suspended, or as executing again.
    pub fn set_awaiting(&mut self, step_id: RunStepId, is_awaiting: bool) {
        let stage = if is_awaiting { Stage::Suspended } else { Stage::Executing };
        self.edit_run(step_id.run, |editor| editor.set_stage(step_id.step, stage));
    }

    pub fn resume_step(&mut self, step_id: RunStepId, continuation: Box<D::Continuation>) {
        self.resume_preempted_step(step_id, continuation, false);
    }

    /// A step that `is_restartable` may be handed over without its `continuation`.
    pub fn resume_preempted_step(
        &mut self,
        step_id: RunStepId,
        continuation: Box<D::Continuation>,
        is_restartable: bool,
    ) {
        self.edit_run(step_id.run, |editor| {
            if let Some(queued) = editor.run.steps.get_mut(&step_id.step) {
                (queued.continuation, queued.is_restartable) = (Some(continuation), is_restartable);
                queued.may_hit = false;
                editor.make_runnable(step_id.step);
            }
        });
    }
}

impl<D: QueueData> RunEditor<'_, D> {
    pub fn set_stage(&mut self, step: StepIndex, stage: Stage) {
        let Some(queued) = self.run.steps.get_mut(&step) else { return };
        let previous = std::mem::replace(&mut queued.stage, stage);
        queued.cursor = (0, 0);
        let AssignedStep { rank, mode, .. } = queued.assigned;
        let is_movable =
            queued.assigned.is_movable && (queued.continuation.is_none() || queued.is_restartable);
        // Only a step that needs nothing else to start may hold the budget, or it could deadlock.
        if previous.is_ready()
            && !stage.is_ready()
            && self.shared.fetcher.count_reserved_bytes() > 0
        {
            for index in &queued.inputs {
                self.shared.fetcher.release_reservation(&mut self.run.values[*index].reservation);
            }
        }
        self.count_stage(previous, -1);
        self.count_stage(stage, 1);
        let turn = self.get_turn(step, rank);
        let shared = &mut *self.shared;
        if previous == Stage::Executing {
            shared.unchecked.retain(|(step_id, _)| *step_id != turn.step_id);
            shared.remove_straggler(&turn);
        }
        if previous.is_ready() == stage.is_ready() || mode.is_background() {
            return;
        }
        if previous.is_ready() {
            shared.ready_count -= 1;
            shared.movable.remove(&turn);
            return;
        }
        if shared.ready_count == 0 {
            shared.last_start = shared.now;
        }
        shared.ready_count += 1;
        if is_movable {
            shared.movable.insert(turn);
        }
    }

    fn count_stage(&mut self, stage: Stage, change: i32) {
        let (status, fetching_count) = (&mut self.run.status, &mut self.run.fetching_count);
        let add = |count: &mut u32| *count = count.saturating_add_signed(change);
        match stage {
            Stage::Waiting | Stage::Blocked => {}
            Stage::Executing | Stage::Diagnosing => add(&mut status.active_count),
            Stage::Suspended => add(&mut status.suspended_count),
            _ => add(&mut status.queued_count),
        }
        if stage == Stage::Fetching {
            add(fetching_count);
        }
        if stage != Stage::Blocked {
            add(&mut status.pending_count);
        }
    }

    /// Takes references to the step's inputs. Returns its index if it needs `admit_step`.
    pub fn add_step(
        &mut self,
        assigned: AssignedStep,
        operation: &Arc<Operation>,
        limits: Limits,
    ) -> Option<StepIndex> {
        let (step, mode) = (assigned.step, assigned.mode);
        let output = self.run.values.open_slot(ValueId::Step(step));
        if assigned.binding <= self.run.values[output].ended_binding {
            return None;
        }
        if let Some(known) = self.run.steps.get_mut(&step)
            && (known.has_started() || assigned.binding <= known.assigned.binding)
        {
            known.assigned.binding = known.assigned.binding.max(assigned.binding);
            known.assigned.destinations = assigned.destinations;
            known.assigned.exports = assigned.exports;
            known.assigned.pushes_bytes = assigned.pushes_bytes;
            // A further handover would give the step the binding of its next assignment.
            if !known.assigned.binding.allows_handover() {
                known.assigned.is_movable = false;
                let rank = known.assigned.rank;
                let turn = self.get_turn(step, rank);
                self.shared.remove_straggler(&turn);
                self.shared.movable.remove(&turn);
            }
            return None;
        }
        // A value from an earlier assignment is lost or wrong, unless this one only checks it.
        if !matches!(mode, ExecutionMode::Check { .. }) {
            let slot = &mut self.run.values[output];
            (slot.location, slot.dead_location) = (None, None);
        }
        let add_reference = |edge: &Edge| {
            let index = self.run.values.open_slot(ValueId::from_edge(*edge)?);
            self.run.values[index].add_reference();
            Some(index)
        };
        let inputs = assigned.edges.iter().filter_map(add_reference).collect();
        self.remove_step(step);
        // The coordinator has looked up the one key of a step without demands.
        let may_hit = mode == ExecutionMode::First
            && assigned.computation.is_some()
            && matches!(**operation, Operation::Apply(_));
        let (operation, stage, cursor) = (operation.clone(), Stage::Waiting, (0, 0));
        let queued = QueuedStep {
            assigned,
            operation,
            limits,
            inputs,
            output,
            stage,
            cursor,
            may_hit,
            continuation: None,
            is_restartable: false,
        };
        self.count_stage(stage, 1);
        self.run.steps.insert(step, Box::new(queued));
        Some(step)
    }

    /// Starts to collect the inputs of a step that was just added.
    pub fn admit_step(&mut self, step: StepIndex) {
        let Some(queued) = self.run.steps.get(&step) else { return };
        let (rank, is_application) =
            (queued.assigned.rank, matches!(*queued.operation, Operation::Apply(_)));
        let edges = &queued.assigned.edges;
        let module = queued.inputs.first().and_then(|i| self.run.values[*i].location.as_ref());
        let site =
            ReadSite::new(&module.map_or_else(Hash::default, |m| m.handle.hash), edges.len());
        let arguments = edges.iter().enumerate().filter(|(_, edge)| !matches!(edge, Edge::Lazy(_)));
        let inputs: SmallVec<[(usize, SlotIndex); 6]> = (arguments.zip(&queued.inputs))
            .filter_map(|((offset, edge), index)| edge.is_readable().then_some((offset, *index)))
            .collect();
        for (offset, index) in inputs {
            self.run.values[index].read_site = site.with_argument(offset);
            self.register_reader(index, rank, is_application && offset == 0);
        }
        self.advance_step(step);
    }

    pub fn remove_step(&mut self, step: StepIndex) -> Option<Box<QueuedStep<D>>> {
        self.set_stage(step, Stage::Blocked);
        let queued = self.run.steps.remove(&step)?;
        queued.inputs.iter().for_each(|index| self.remove_reference(*index));
        Some(queued)
    }

    pub fn revoke_step(&mut self, step: StepIndex) {
        if self.run.steps.get(&step).is_some_and(|queued| !queued.has_started()) {
            self.remove_step(step);
        }
    }

    fn finish_step(
        &mut self,
        step: StepIndex,
        key_prefix: u64,
        value: Option<ProducedValue<D>>,
    ) -> Option<Completion> {
        self.run.status.active_count += 1;
        let queued = self.remove_step(step)?;
        let QueuedStep { assigned, inputs, output, .. } = *queued;
        let values = &mut self.run.values;
        values[output].ended_binding = assigned.binding;
        let ProducedValue { location, arrival, duration } = value?;
        let keeping_time = KEEPING_TIME
            + Duration::from_nanos(location.handle.size.saturating_mul(KEEPING_NS_PER_BYTE));
        let recomputation_time = (duration.filter(|_| assigned.is_transient))
            .map(|own| own + inputs.iter().map(|index| values[*index].recomputation_time).sum())
            .filter(|time| *time < keeping_time);
        let slot = &mut values[output];
        slot.recomputation_time = recomputation_time.unwrap_or_default();
        slot.is_shared |= assigned.is_shared;
        slot.is_output |= assigned.is_output;
        // A check must not replace the value that other steps were told to use.
        let is_usable = slot.location.as_ref().is_none_or(|known| known.handle == location.handle);
        let (id, is_shared, key_prefix) = (slot.id, slot.is_shared, Some(key_prefix));
        let local_node = self.shared.options.local_node;
        let mut readers = NodeList::new();
        slot.is_exclusive = assigned.exports.is_empty()
            && assigned.destinations.iter().all(|node| *node == local_node);
        if !slot.is_exclusive {
            let AssignedStep { destinations, exports, pushes_bytes, .. } = assigned;
            let nodes =
                destinations.iter().copied().chain(exports.iter().map(|export| export.node));
            readers.extend(nodes.filter(|node| pushes_bytes && *node != local_node));
            readers.dedup();
            let location = location.clone();
            let is_exclusive = destinations.len() + exports.len() == 1;
            let value = KnownValue {
                id,
                location,
                is_shared,
                is_exclusive,
                key_prefix,
                bytes: None,
                remote_pin: None,
            };
            let hold = arrival.hold.clone();
            self.deliver_value(value, hold, Route { step, destinations, exports, pushes_bytes });
        }
        if is_usable {
            self.run.values[output].key_prefix = key_prefix;
            self.store_value(output, location, arrival);
        } else {
            self.shared.effects.released_holds.extend(arrival.hold);
        }
        Some(Completion { readers, is_transient: recomputation_time.is_some() })
    }

    pub fn restart_step(&mut self, step: StepIndex) {
        self.set_stage(step, Stage::Waiting);
        self.advance_step(step);
    }

    /// Moves a waiting step on to its next unsatisfied input, or to its next stage.
    pub fn advance_step(&mut self, step: StepIndex) {
        let Some(queued) = self.run.steps.get_mut(&step) else { return };
        let is_fetching = match queued.stage {
            Stage::Waiting => false,
            Stage::Fetching => true,
            _ => return,
        };
        while let Some(edge) = queued.assigned.edges.get(queued.cursor.0 as usize) {
            if !matches!(edge, Edge::Lazy(_)) {
                let slot = &mut self.run.values[queued.inputs[queued.cursor.1 as usize]];
                let is_read = is_fetching && edge.is_readable();
                match (&slot.location, slot.locality) {
                    (None, _) if is_fetching => return self.restart_step(step),
                    (None, _) => return slot.waiters.push(step),
                    (_, Locality::Requested | Locality::Fetching) if is_read => {
                        return slot.waiters.push(step);
                    }
                    _ => queued.cursor.1 += 1,
                }
            }
            queued.cursor.0 += 1;
        }
        if is_fetching { self.finish_fetching(step) } else { self.route_step(step) }
    }

    /// Chooses the next stage of a step whose arguments are known.
    pub fn route_step(&mut self, step: StepIndex) {
        let queued = &self.run.steps[&step];
        let (mut is_local, mut unrequested_bytes) = (true, 0u64);
        for slot in queued.iterate_readable_inputs().map(|index| &self.run.values[index]) {
            is_local &= matches!(slot.locality, Locality::Local | Locality::Streamed);
            if let (Some(location), Locality::Remote | Locality::Streamed) =
                (&slot.location, slot.locality)
            {
                unrequested_bytes = unrequested_bytes.saturating_add(location.handle.size);
            }
        }
        if queued.may_hit && self.run.lookups.precedes_execution(unrequested_bytes) {
            self.set_stage(step, Stage::LookingUp);
            if !self.request_lookup(step) {
                self.restart_step(step);
            }
        } else if is_local {
            self.make_runnable(step);
        } else {
            self.await_budget(step);
        }
    }

    pub fn make_runnable(&mut self, step: StepIndex) {
        let Some((context, _)) = &self.run.header else { return };
        let AssignedStep { mode, rank, .. } = self.run.steps[&step].assigned;
        self.shared.runnable.push(Account::new(context, mode), self.get_turn(step, rank));
        self.set_stage(step, Stage::Runnable);
    }

    pub fn start_step(&mut self, step: StepIndex) -> Option<Task<D>> {
        self.run.steps.get(&step).filter(|queued| queued.stage == Stage::Runnable)?;
        let Some(mut task) = self.create_task(step) else {
            self.restart_step(step);
            return None;
        };
        self.set_stage(step, Stage::Executing);
        self.shared.last_start = self.shared.now;
        let queued = self.run.steps.get_mut(&step)?;
        task.continuation = queued.continuation.take();
        if queued.may_hit {
            self.watch_execution(step);
        }
        Some(task)
    }

    /// `None` if an argument was found missing since it arrived.
    pub fn create_task(&self, step: StepIndex) -> Option<Task<D>> {
        let queued = self.run.steps.get(&step)?;
        let AssignedStep {
            binding,
            computation,
            mode,
            is_returned,
            requires_bytes,
            timeout_count,
            is_copy,
            ..
        } = queued.assigned;
        let edges = &queued.assigned.edges;
        let mut values = SmallVec::with_capacity(edges.len());
        let mut holders = SmallVec::with_capacity(edges.len());
        let (mut inputs, mut reread_blobs) = (queued.inputs.iter(), Vec::new());
        let (mut stored_blobs, mut has_remote_input) = (Vec::new(), false);
        for edge in edges {
            if let Edge::Lazy(target) = edge {
                values.push(Value::Thunk(*self.run.lazy_thunks.get(target)?));
                holders.push(NodeList::new());
            } else {
                let slot = &self.run.values[*inputs.next()?];
                let location = slot.location.as_ref()?;
                // The memory cache has a small intermediate, and soon a small shared input.
                let is_reread = match location.handle.size > CHUNK_BYTES {
                    true => slot.is_shared || slot.reference_count > 1,
                    false => {
                        matches!(slot.id, ValueId::Object(_))
                            && !(slot.is_shared || slot.is_module)
                            && slot.reference_count > 1
                            && reread_blobs.len() < MAX_SMALL_REREAD_COUNT
                    }
                };
                if is_reread {
                    reread_blobs.push((location.handle.hash, slot.reference_count, slot.is_shared));
                }
                if edge.is_readable() && slot.locality != Locality::Local {
                    has_remote_input = true;
                    if matches!(slot.id, ValueId::Object(_)) && location.handle.size > CHUNK_BYTES {
                        stored_blobs.push(location.handle.hash);
                    }
                }
                values.push(Value::substitute(*edge, location.handle));
                holders.push(NodeList::from_slice(&location.holders));
            }
        }
        Some(Task {
            step_id: RunStepId { run: self.id, step },
            binding,
            run: self.run.header.as_ref()?.1.clone(),
            operation: queued.operation.clone(),
            values,
            holders,
            reread_blobs,
            stored_blobs,
            has_remote_input,
            limits: queued.limits,
            computation,
            mode,
            is_returned,
            requires_bytes,
            timeout_count,
            is_copy,
            continuation: None,
        })
    }

    pub fn push_report(&mut self, step: StepIndex, binding: Binding, result: StepResult) {
        self.run.status.active_count += 1;
        self.shared.effects.reports.push((self.id, StepReport { step, binding, result }));
    }

    pub fn block_step(&mut self, step: StepIndex, object: Hash) {
        self.set_stage(step, Stage::Diagnosing);
        match self.create_task(step) {
            Some(task) => self.shared.effects.losses.push((task, object)),
            None => self.report_missing_objects(step, object, Set::default()),
        }
    }

    /// Forgets the locations of the missing inputs, so that other steps wait for their recomputation.
    fn report_missing_objects(&mut self, step: StepIndex, object: Hash, other_objects: Set<Hash>) {
        let queued = self.run.steps.get_mut(&step);
        let Some(queued) = queued.filter(|queued| queued.stage == Stage::Diagnosing) else {
            return;
        };
        // A step with a continuation counts as started, so no later assignment would replace it.
        queued.continuation = None;
        let values = &mut self.run.values;
        let find_handle = |index: &SlotIndex| Some(values[*index].location.as_ref()?.handle);
        let is_direct = queued.inputs.iter().filter_map(find_handle).any(|h| h.hash == object);
        let is_missing = |handle: Handle| {
            other_objects.contains(&handle.hash)
                || if is_direct { handle.hash == object } else { handle.kind == Kind::Tree }
        };
        let forget_location = |index: &SlotIndex| {
            let slot = &mut values[*index];
            slot.location.take_if(|location| is_missing(location.handle)).map(|_| slot.id)
        };
        let inputs = queued.inputs.iter().filter_map(forget_location).collect();
        let binding = queued.assigned.binding;
        self.set_stage(step, Stage::Blocked);
        self.push_report(step, binding, StepResult::Missing(MissingInput { object, inputs }));
    }
}
