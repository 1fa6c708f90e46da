//! Fetches inputs ahead of execution, under a byte budget.

use super::stages::RunEditor;
use super::{Fetch, Locality, Queue, QueuedStep, Shared, Stage, ValueSlot};
use crate::{MissingInput, ValueId};
use hashfold_model::{Hash, Map, StepIndex};

const MAX_REMEMBERED_MODULE_COUNT: usize = 4096;
const STREAMED_BUDGET_DIVISOR: u64 = 16;

impl<R: Clone, C> Queue<R, C> {
    /// `missing` is the object that no node supplied, if any.
    pub fn handle_fetch(&mut self, fetch: &Fetch<R>, missing: Option<Hash>) {
        if fetch.is_module && missing.is_none() {
            if self.shared.prepared_modules.len() >= MAX_REMEMBERED_MODULE_COUNT {
                self.shared.prepared_modules.clear();
            }
            self.shared.prepared_modules.insert(fetch.location.handle.hash);
        }
        self.update_run(fetch.run, |editor| editor.handle_fetch(fetch, missing));
    }

    /// The budget may be exceeded by one step, so that no step is too large to start.
    pub(super) fn admit_steps(&mut self) {
        while self.shared.reserved_bytes <= self.shared.options.prefetch_budget_bytes
            && let Some((_, _, ticket)) = self.shared.awaiting_budget.pop()
        {
            self.edit_run(ticket.run, |editor| editor.admit_step(ticket.step));
        }
    }
}

impl<R, C> Shared<R, C> {
    pub(super) fn release_reservation(&mut self, slot: &mut ValueSlot) {
        let total = if slot.is_early { &mut self.early_bytes } else { &mut self.reserved_bytes };
        *total -= std::mem::take(&mut slot.reserved_bytes);
    }

    pub(super) fn release_inputs(
        &mut self,
        queued: &QueuedStep<C>,
        values: &mut Map<ValueId, ValueSlot>,
    ) {
        if self.reserved_bytes + self.early_bytes == 0 {
            return;
        }
        for id in queued.iterate_readable_inputs() {
            if let Some(slot) = values.get_mut(&id) {
                self.release_reservation(slot);
            }
        }
    }
}

impl<R: Clone, C> RunEditor<'_, R, C> {
    /// Notes that an assigned step reads the value.
    pub fn register_reader(&mut self, id: ValueId, is_module: bool) {
        let slot = self.run.values.entry(id).or_default();
        let is_new_module = is_module && !slot.is_module;
        let is_new = is_new_module || slot.reader_count == 0;
        slot.reader_count += 1;
        slot.is_module |= is_module;
        let Some(location) = &slot.location else { return };
        if is_new_module && slot.locality != Locality::Fetching {
            let is_prepared = self.shared.prepared_modules.contains(&location.handle.hash);
            slot.locality = if is_prepared { Locality::Local } else { Locality::Remote };
        }
        if is_new && (slot.is_module || slot.is_shared) {
            self.prefetch_early(id);
        }
    }

    /// Fetches a value before its consumers have all their arguments: at once if it is shared or a
    /// module, and within half of the budget if it was just produced for a wide step.
    pub fn prefetch_early(&mut self, id: ValueId) {
        let slot = &self.run.values[&id];
        let Some(location) = slot.location.as_ref().filter(|_| slot.locality == Locality::Remote)
        else {
            return;
        };
        let (size, options) = (location.handle.size, &self.shared.options);
        let is_within_budget =
            self.shared.early_bytes.saturating_add(size) < options.prefetch_budget_bytes / 2;
        if slot.is_module || slot.is_shared && size <= options.shared_input_limit_bytes {
            self.start_fetch(id, None);
        } else if slot.key_prefix.is_some() && is_within_budget {
            self.start_fetch(id, Some(true));
        }
    }

    /// `reservation` is `None` for no charge to the budget, and otherwise whether it is early.
    fn start_fetch(&mut self, id: ValueId, reservation: Option<bool>) {
        let Some(slot) = self.run.values.get_mut(&id) else { return };
        let (Some(location), Some((_, attachment))) = (slot.location.clone(), &self.run.header)
        else {
            return;
        };
        slot.locality = Locality::Fetching;
        self.shared.release_reservation(slot);
        if let Some(is_early) = reservation {
            (slot.is_early, slot.reserved_bytes) = (is_early, location.handle.size);
            let shared = &mut *self.shared;
            let total = if is_early { &mut shared.early_bytes } else { &mut shared.reserved_bytes };
            *total += slot.reserved_bytes;
        }
        let (attachment, is_module) = (attachment.clone(), slot.is_module);
        let fetch = Fetch { run: self.id, attachment, value: id, location, is_module };
        self.shared.effects.fetches.push(fetch);
    }

    /// Fetches the step's remote inputs that fit the budget. The execution streams the others.
    fn admit_step(&mut self, step: StepIndex) {
        let queued = self.run.steps.get(&step);
        let Some(queued) = queued.filter(|queued| queued.stage == Stage::AwaitingBudget) else {
            return;
        };
        let options = self.shared.options;
        let inputs: Vec<ValueId> = queued.iterate_readable_inputs().collect();
        let slots = inputs.iter().map(|id| &self.run.values[id]);
        let remote = slots.filter(|slot| slot.locality == Locality::Remote && !slot.is_shared);
        let sizes = remote.filter_map(|slot| Some(slot.location.as_ref()?.handle.size));
        // A step that must stream most of its inputs would only start later with the others cached.
        let is_streamed = sizes.fold(0, u64::saturating_add) / 2 > options.prefetch_budget_bytes;
        let mut remaining_bytes =
            options.prefetch_budget_bytes / if is_streamed { STREAMED_BUDGET_DIVISOR } else { 1 };
        for id in inputs {
            let slot = &self.run.values[&id];
            let (Some(location), Locality::Remote) = (&slot.location, slot.locality) else {
                continue;
            };
            let size = location.handle.size;
            if slot.is_module || slot.is_shared && size <= options.shared_input_limit_bytes {
                self.start_fetch(id, None);
            } else if size <= remaining_bytes {
                remaining_bytes -= size;
                self.start_fetch(id, Some(false));
            }
        }
        self.set_stage(step, Stage::Fetching);
        self.advance_step(step);
    }

    fn handle_fetch(&mut self, fetch: &Fetch<R>, missing: Option<Hash>) {
        let Some(slot) = self.run.values.get_mut(&fetch.value) else { return };
        let is_same_object =
            slot.location.as_ref().is_some_and(|known| known.handle == fetch.location.handle);
        slot.locality = Locality::Remote;
        match missing {
            None if is_same_object => slot.locality = Locality::Local,
            Some(object) if slot.location.as_ref() == Some(&fetch.location) => {
                self.shared.release_reservation(slot);
                // Without a waiting step, the first step that is admitted tries again and reports.
                for step in std::mem::take(&mut slot.waiters) {
                    if self.run.steps.get(&step).is_some_and(|s| s.stage == Stage::Fetching) {
                        let inputs = vec![(fetch.value, fetch.location.holders.clone())];
                        self.report_missing_inputs(step, MissingInput { object, inputs });
                    } else {
                        self.advance_step(step);
                    }
                }
            }
            // The value has changed or moved during the fetch.
            _ => self.start_fetch(fetch.value, None),
        }
        self.wake_waiters(fetch.value);
    }
}
