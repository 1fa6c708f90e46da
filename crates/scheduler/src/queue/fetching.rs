//! Fetches inputs ahead of execution, in the order in which they are needed.
//!
//! A budget bounds the bytes that wait for their readers. Each class of jobs has its own, because its readers
//! may wait for ever. A much smaller window bounds the bytes in flight, so that an urgent input never
//! waits behind many others.

use super::handover::MIN_LISTED_SHARED_BYTES;
use super::steps::Stage;
use super::values::SlotIndex;
use super::{Queue, QueueData, QueueOptions, ReadSite, RunEditor, Turn};
use crate::{JobClass, RunId, ValueId};
use hashfold_model::{Hash, Location, Set, StepIndex};
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::{cmp::Reverse, time::Duration};

const WINDOW_BYTES: u64 = 16 << 20;
/// The bounds of one value's share of the window. Long transfers share the link anyway.
const WEIGHT_BOUNDS_BYTES: (u64, u64) = (4 << 10, 2 << 20);
const MIN_SHUFFLED_BYTES: u64 = 256 << 10;
const MAX_REMEMBERED_MODULE_COUNT: usize = 4096;
const MAX_LISTED_SHARED_COUNT: usize = 64;
const STREAMED_BUDGET_DIVISOR: u64 = 16;
/// With fewer bytes in flight, a transfer's time is mostly latency.
const MIN_MEASURED_BYTES: u64 = 256 << 10;
/// Until it is measured, a link moves this much in a round trip, which distinguishes loopback from a
/// network. That guess counts as a measurement of `PRIOR_BYTES`.
const BYTES_PER_ROUND_TRIP: u32 = 128 << 10;
const PRIOR_BYTES: u32 = 4 << 20;
/// A long round trip alone does not mean a link below 100 MB/s.
const MAX_PRIOR_TIME: Duration = Duration::from_millis(40);
const LINK_HISTORY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Locality {
    Remote,
    /// A step needs the bytes, and the fetch waits for the window.
    Requested,
    Fetching,
    /// Readers start without the bytes, and read them as they arrive. A fetch may be running.
    Streamed,
    /// Believed to be in the local store. An execution that finds otherwise reads it remotely.
    Local,
    /// The last fetch did not find this object, which the value reaches.
    Missing(Hash),
}

/// Why a value is fetched. The later two are *early*: no reader has all its arguments yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Awaited,
    /// It is live somewhere anyway, and a wide step would otherwise wait for all its inputs to move.
    Intermediate,
    Stored,
}

/// Bytes that count toward a budget until a reader starts.
#[derive(Default)]
pub(super) struct Reservation {
    bytes: u64,
    /// Whose budget it is. `None` if no reader had all its arguments.
    class: Option<JobClass>,
}

#[derive(Default)]
struct Budget {
    /// Steps with remote inputs. Sampled checks, which have `true`, come last.
    waiting_steps: BinaryHeap<Reverse<(bool, Turn)>>,
    reserved_bytes: u64,
}

pub struct Fetch<D: QueueData> {
    pub run: RunId,
    pub attachment: D::Run,
    pub location: Location,
    /// The value is a procedure, and should be compiled too.
    pub is_module: bool,
    /// Other steps than this run's readers are likely to need the bytes.
    pub is_shared: bool,
    /// The value is no intermediate.
    pub is_stored: bool,
    pub site: ReadSite,
    slot: SlotIndex,
}

impl<D: QueueData> Fetch<D> {
    /// A module takes no share of the window, since most of its time is compilation.
    fn get_weight(&self) -> u64 {
        let (min_bytes, max_bytes) = WEIGHT_BOUNDS_BYTES;
        if self.is_module { 0 } else { self.location.handle.size.clamp(min_bytes, max_bytes) }
    }
}

#[derive(Default)]
pub(super) struct Fetcher {
    budgets: BTreeMap<JobClass, Budget>,
    /// Values to fetch, each with its first reader's turn and its order among that reader's inputs.
    requests: BinaryHeap<Reverse<(Urgency, Turn, u64, SlotIndex)>>,
    /// The running fetches whose readers may start before they end.
    streamable_values: Vec<(RunId, SlotIndex)>,
    early_bytes: u64,
    window_bytes: u64,
    measured_bytes: u64,
    measured_time: Duration,
    /// The periods of `measured_time`. Each begins with a round trip in which no byte arrives.
    measured_period_count: u32,
    prepared_modules: Set<Hash>,
    /// The hash prefixes of the large shared inputs that were fetched last.
    shared_inputs: VecDeque<u64>,
}

impl QueueOptions {
    /// A fetch of this urgency starts only while early fetches hold fewer bytes.
    fn get_early_limit(&self, urgency: Urgency) -> u64 {
        match urgency {
            Urgency::Awaited => u64::MAX,
            Urgency::Intermediate if self.prefetch_budget_bytes > 0 => self.gathering_budget_bytes,
            _ => self.prefetch_budget_bytes / 2,
        }
    }
}

impl Fetcher {
    pub fn is_prepared(&self, module: &Hash) -> bool {
        self.prepared_modules.contains(module)
    }

    pub fn release_reservation(&mut self, reservation: &mut Reservation) {
        let Reservation { bytes, class } = std::mem::take(reservation);
        *self.get_total(class) -= bytes;
    }

    fn reserve_bytes(
        &mut self,
        reservation: &mut Reservation,
        bytes: u64,
        class: Option<JobClass>,
    ) {
        self.release_reservation(reservation);
        *reservation = Reservation { bytes, class };
        *self.get_total(class) += bytes;
    }

    fn get_total(&mut self, class: Option<JobClass>) -> &mut u64 {
        match class {
            Some(class) => &mut self.budgets.entry(class).or_default().reserved_bytes,
            None => &mut self.early_bytes,
        }
    }

    /// The budget may be exceeded by one step, so that no step is too large to start.
    fn pop_admitted_step(&mut self, budget_bytes: u64) -> Option<Turn> {
        self.budgets.retain(|_, b| b.reserved_bytes > 0 || !b.waiting_steps.is_empty());
        let mut budgets = self.budgets.values_mut().filter(|b| b.reserved_bytes <= budget_bytes);
        budgets.find_map(|budget| budget.waiting_steps.pop()).map(|Reverse((_, turn))| turn)
    }

    fn list_if_shared<D: QueueData>(&mut self, fetch: &Fetch<D>) {
        let handle = fetch.location.handle;
        if fetch.is_shared && handle.size >= MIN_LISTED_SHARED_BYTES {
            self.shared_inputs.retain(|prefix| *prefix != handle.hash.get_prefix());
            self.shared_inputs.push_front(handle.hash.get_prefix());
            self.shared_inputs.truncate(MAX_LISTED_SHARED_COUNT);
        }
    }

    pub fn list_shared_inputs(&self) -> Vec<u64> {
        self.shared_inputs.iter().copied().collect()
    }

    pub fn count_reserved_bytes(&self) -> u64 {
        self.budgets.values().map(|budget| budget.reserved_bytes).sum::<u64>() + self.early_bytes
    }

    pub fn advance_clock(&mut self, elapsed: Duration) {
        if self.window_bytes >= MIN_MEASURED_BYTES {
            self.measured_time += elapsed;
        }
    }

    fn record_arrival(&mut self, size_bytes: u64, weight: u64) {
        if self.window_bytes >= MIN_MEASURED_BYTES {
            self.measured_bytes += size_bytes;
            self.measured_period_count +=
                u32::from(self.window_bytes - weight < MIN_MEASURED_BYTES);
            if self.measured_time > LINK_HISTORY {
                (self.measured_bytes, self.measured_time) =
                    (self.measured_bytes / 2, self.measured_time / 2);
                self.measured_period_count /= 2;
            }
        }
    }

    /// The rate at which this node has recently received inputs.
    pub fn estimate_bytes_per_second(&self, round_trip: Duration) -> u64 {
        let prior_time = MAX_PRIOR_TIME.min(round_trip * (PRIOR_BYTES / BYTES_PER_ROUND_TRIP));
        let link_time = self.measured_time.saturating_sub(round_trip * self.measured_period_count);
        let seconds = (prior_time + link_time.min(2 * LINK_HISTORY)).as_secs_f64();
        ((u64::from(PRIOR_BYTES) + self.measured_bytes) as f64 / seconds) as u64
    }
}

impl Reservation {
    pub fn byte_count(&self) -> u64 {
        self.bytes
    }
}

impl<D: QueueData> Queue<D> {
    /// `result` is the hold of the local copy, or the object that no node supplied.
    pub fn handle_fetch(&mut self, fetch: &Fetch<D>, result: Result<D::Hold, Hash>) {
        let (fetcher, handle) = (&mut self.shared.fetcher, fetch.location.handle);
        if result.is_ok() && fetch.is_module {
            if fetcher.prepared_modules.len() >= MAX_REMEMBERED_MODULE_COUNT {
                fetcher.prepared_modules.clear();
            }
            fetcher.prepared_modules.insert(handle.hash);
        } else if result.is_ok() {
            fetcher.record_arrival(handle.size, fetch.get_weight());
            fetcher.list_if_shared(fetch);
        }
        fetcher.streamable_values.retain(|value| *value != (fetch.run, fetch.slot));
        fetcher.window_bytes -= fetch.get_weight();
        self.edit_run(fetch.run, |editor| editor.handle_fetch(fetch, result));
    }

    /// Ends a fetch that has moved no large blob, since its readers will request what they need.
    /// `hold` keeps what is here of the value.
    pub fn skip_fetch(&mut self, fetch: &Fetch<D>, hold: D::Hold) {
        self.shared.fetcher.list_if_shared(fetch);
        self.shared.fetcher.window_bytes -= fetch.get_weight();
        let mut hold = Some(hold);
        self.edit_run(fetch.run, |editor| editor.start_streaming(fetch.slot, &mut hold));
        self.shared.effects.released_holds.extend(hold);
    }

    /// Lets [`Self::stream_until_runnable`] start the readers of a running fetch.
    pub fn allow_streaming(&mut self, fetch: &Fetch<D>) {
        self.shared.fetcher.streamable_values.push((fetch.run, fetch.slot));
    }

    pub fn has_streamable_fetches(&self) -> bool {
        !self.shared.fetcher.streamable_values.is_empty()
    }

    /// Stops waiting for the oldest streamable fetches, until some step can start.
    pub fn stream_until_runnable(&mut self) {
        let mut index = 0;
        while self.count_runnable_steps() == 0
            && let Some(&(run, slot)) = self.shared.fetcher.streamable_values.get(index)
        {
            if self.edit_run(run, |editor| editor.stream_if_awaited(slot)) == Some(true) {
                self.shared.fetcher.streamable_values.remove(index);
                index = 0;
            } else {
                index += 1;
            }
        }
    }

    pub(super) fn start_fetches(&mut self) {
        let budget_bytes = self.shared.options.prefetch_budget_bytes;
        while let Some(turn) = self.shared.fetcher.pop_admitted_step(budget_bytes) {
            self.edit_run(turn.step_id.run, |editor| editor.request_inputs(turn.step_id.step));
        }
        // Waiting for half of the window keeps the batches large.
        if self.shared.fetcher.window_bytes > WINDOW_BYTES / 2 {
            return;
        }
        while let fetcher = &mut self.shared.fetcher
            && fetcher.window_bytes < WINDOW_BYTES
            && let Some(&Reverse((urgency, turn, _, slot))) = fetcher.requests.peek()
            && fetcher.early_bytes < self.shared.options.get_early_limit(urgency)
        {
            fetcher.requests.pop();
            let is_early = urgency != Urgency::Awaited;
            self.edit_run(turn.step_id.run, |editor| editor.start_fetch(slot, is_early));
        }
    }
}

impl<D: QueueData> RunEditor<'_, D> {
    /// Notes that a step of `rank` reads the value.
    pub fn register_reader(&mut self, index: SlotIndex, rank: u32, is_module: bool) {
        let slot = &mut self.run.values[index];
        let is_new_module = is_module && !slot.is_module;
        let is_first_reader = slot.reader_rank == u32::MAX;
        slot.reader_rank = slot.reader_rank.min(rank).min(u32::MAX - 1);
        slot.is_module |= is_module;
        if is_new_module && let Some(location) = &slot.location {
            let is_prepared = self.shared.fetcher.is_prepared(&location.handle.hash);
            slot.locality = if is_prepared { Locality::Local } else { Locality::Remote };
        }
        if is_new_module || is_first_reader {
            self.prefetch_value(index);
        }
    }

    /// Fetches a value before its readers have all their arguments: at once if it is shared or a
    /// module, and otherwise within the limit on early bytes.
    pub fn prefetch_value(&mut self, index: SlotIndex) {
        let (slot, options) = (&self.run.values[index], &self.shared.options);
        let is_needed = slot.locality == Locality::Remote && slot.reader_rank != u32::MAX;
        let Some(location) = slot.location.as_ref().filter(|_| is_needed) else { return };
        let size = location.handle.size;
        let urgency = match slot.id {
            ValueId::Step(_) => Urgency::Intermediate,
            ValueId::Object(_) => Urgency::Stored,
        };
        if slot.is_module || slot.is_shared && size <= options.shared_input_limit_bytes {
            self.request_value(index);
        } else if size < options.get_early_limit(urgency) {
            self.queue_fetch(index, urgency);
        }
    }

    fn request_value(&mut self, index: SlotIndex) {
        let slot = &mut self.run.values[index];
        slot.locality = Locality::Requested;
        if slot.is_module {
            self.start_fetch(index, false);
        } else {
            self.queue_fetch(index, Urgency::Awaited);
        }
    }

    /// Consecutive inputs of a step often have one holder, and one connection seldom fills a link. So
    /// those that are too large to share a message are fetched in the order of their hashes.
    fn queue_fetch(&mut self, index: SlotIndex, urgency: Urgency) {
        let slot = &self.run.values[index];
        let handle = slot.location.as_ref().map(|location| location.handle);
        let large = handle.filter(|handle| handle.size >= MIN_SHUFFLED_BYTES);
        let order = large.map_or(0, |handle| handle.hash.get_prefix());
        let turn = self.get_turn(0, slot.reader_rank);
        self.shared.fetcher.requests.push(Reverse((urgency, turn, order, index)));
    }

    fn start_fetch(&mut self, index: SlotIndex, is_early: bool) {
        // A run that ended and began again has other slots.
        let Some(slot) = self.run.values.get_mut(index) else { return };
        if slot.locality != if is_early { Locality::Remote } else { Locality::Requested } {
            return;
        }
        let location = slot.location.clone().filter(|_| slot.reference_count > 0);
        let (Some(location), Some((_, attachment))) = (location, &self.run.header) else {
            slot.locality = Locality::Remote;
            return self.wake_waiters(index);
        };
        slot.locality = Locality::Fetching;
        if is_early {
            self.shared.fetcher.reserve_bytes(&mut slot.reservation, location.handle.size, None);
        }
        let (attachment, is_module, is_shared) =
            (attachment.clone(), slot.is_module, slot.is_shared);
        let (run, is_stored, site) =
            (self.id, matches!(slot.id, ValueId::Object(_)), slot.read_site);
        let fetch =
            Fetch { run, attachment, location, is_module, is_shared, is_stored, site, slot: index };
        self.shared.fetcher.window_bytes += fetch.get_weight();
        self.shared.effects.fetches.push(fetch);
    }

    fn find_class(&self) -> Option<JobClass> {
        self.run.header.as_ref().map(|(context, _)| context.get_class())
    }

    pub fn await_budget(&mut self, step: StepIndex) {
        let assigned = &self.run.steps[&step].assigned;
        let entry = (assigned.mode.is_background(), self.get_turn(step, assigned.rank));
        let Some(class) = self.find_class() else { return };
        self.shared.fetcher.budgets.entry(class).or_default().waiting_steps.push(Reverse(entry));
        self.set_stage(step, Stage::AwaitingBudget);
    }

    /// Requests the step's remote inputs that fit the budget. The execution streams the others.
    fn request_inputs(&mut self, step: StepIndex) {
        let queued = self.run.steps.get(&step);
        let Some(queued) = queued.filter(|queued| queued.stage == Stage::AwaitingBudget) else {
            return;
        };
        let (options, class) = (self.shared.options, self.find_class());
        let is_remote = |index: &SlotIndex, values: &super::ValueTable<D>| {
            matches!(values[*index].locality, Locality::Remote | Locality::Missing(_))
        };
        let values = &self.run.values;
        let inputs: Vec<SlotIndex> =
            queued.iterate_readable_inputs().filter(|index| is_remote(index, values)).collect();
        let unshared = inputs.iter().map(|index| &values[*index]).filter(|slot| !slot.is_shared);
        let sizes = unshared.filter_map(|slot| Some(slot.location.as_ref()?.handle.size));
        // A step that must stream most of its inputs would only start later with the others cached.
        let is_streamed = sizes.fold(0, u64::saturating_add) / 2 > options.prefetch_budget_bytes;
        let mut remaining_bytes =
            options.prefetch_budget_bytes / if is_streamed { STREAMED_BUDGET_DIVISOR } else { 1 };
        let mut gathering_bytes = (options.get_early_limit(Urgency::Intermediate))
            .saturating_sub(self.shared.fetcher.early_bytes);
        for index in inputs {
            // The step may have the same input twice.
            if !is_remote(&index, &self.run.values) {
                continue;
            }
            let slot = &mut self.run.values[index];
            let size = slot.location.as_ref().map_or(0, |location| location.handle.size);
            let allowance = match slot.id {
                ValueId::Step(_) if size <= gathering_bytes => &mut gathering_bytes,
                _ => &mut remaining_bytes,
            };
            if slot.is_module || slot.is_shared && size <= options.shared_input_limit_bytes {
                self.request_value(index);
            } else if size <= *allowance {
                *allowance -= size;
                self.shared.fetcher.reserve_bytes(&mut slot.reservation, size, class);
                self.request_value(index);
            }
        }
        self.set_stage(step, Stage::Fetching);
        self.advance_step(step);
    }

    /// Continues a step none of whose inputs is on its way.
    pub fn finish_fetching(&mut self, step: StepIndex) {
        let find_missing = |index| match self.run.values[index].locality {
            Locality::Missing(object) => Some(object),
            _ => None,
        };
        let queued = &self.run.steps[&step];
        let Some(object) = queued.iterate_readable_inputs().find_map(find_missing) else {
            return self.make_runnable(step);
        };
        self.block_step(step, object);
    }

    /// Takes `hold` if the value is being fetched.
    fn start_streaming(&mut self, index: SlotIndex, hold: &mut Option<D::Hold>) {
        let slot = self.run.values.get_mut(index);
        let Some(slot) = slot.filter(|slot| slot.locality == Locality::Fetching) else { return };
        slot.locality = Locality::Streamed;
        if hold.is_some() {
            std::mem::swap(&mut slot.partial_hold, hold);
        }
        if slot.reference_count == 0 {
            self.release_if_dead(index);
        }
        self.wake_waiters(index);
    }

    /// Streams the value if a step that has all its arguments waits for it. Returns whether it did.
    fn stream_if_awaited(&mut self, index: SlotIndex) -> bool {
        let Some(slot) = self.run.values.get_mut(index) else { return false };
        let is_fetching =
            |step| self.run.steps.get(step).is_some_and(|s| s.stage == Stage::Fetching);
        let is_awaited = slot.waiters.iter().any(is_fetching);
        if is_awaited {
            self.start_streaming(index, &mut None);
        }
        is_awaited
    }

    fn handle_fetch(&mut self, fetch: &Fetch<D>, result: Result<D::Hold, Hash>) {
        let slot = self.run.values.get_mut(fetch.slot);
        let is_current = |slot: &&mut super::values::ValueSlot<D>| {
            matches!(slot.locality, Locality::Fetching | Locality::Streamed)
                && slot.is_module == fetch.is_module
        };
        let Some(slot) = slot.filter(is_current) else {
            return self.shared.effects.released_holds.extend(result.ok());
        };
        let is_same_object =
            slot.location.as_ref().is_some_and(|known| known.handle == fetch.location.handle);
        match result {
            Ok(hold) if is_same_object => {
                slot.locality = Locality::Local;
                self.shared.effects.released_holds.extend(slot.hold.replace(hold));
                self.release_if_dead(fetch.slot);
            }
            Err(object) if slot.location.as_ref() == Some(&fetch.location) => {
                slot.locality = Locality::Missing(object);
                self.shared.fetcher.release_reservation(&mut slot.reservation);
            }
            // The value has changed or moved during the fetch.
            _ => self.request_value(fetch.slot),
        }
        self.wake_waiters(fetch.slot);
    }
}
