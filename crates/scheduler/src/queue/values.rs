//! What a worker knows of each value of a run, and how long it keeps the value live.

use super::fetching::{Locality, Reservation};
use super::{Delivery, QueueData, ReadSite, RunEditor};
use crate::{Binding, KnownValue, Route, StepResult, ValueId};
use hashfold_model::{Location, Map, StepIndex};
use smallvec::SmallVec;
use std::ops::{Index, IndexMut};
use std::time::Duration;

/// What the driver did with a value that came in a message.
pub struct Arrival<D: QueueData> {
    /// The bytes, and all that they reach, are in the local store.
    pub is_local: bool,
    pub hold: Option<D::Hold>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SlotIndex(u32);

pub(super) struct ValueSlot<D: QueueData> {
    pub id: ValueId,
    /// Absent for a dead intermediate. A later consumer waits to be told, since the bytes may be gone.
    pub location: Option<Location>,
    /// What `location` was, to compare with the coordinator's value.
    pub dead_location: Option<Location>,
    /// Set if the producer sent the value.
    pub key_prefix: Option<u64>,
    pub locality: Locality,
    /// Present only while the value is live.
    pub hold: Option<D::Hold>,
    /// Keeps the parts of a streamed value that are here, while `hold` keeps the others.
    pub partial_hold: Option<D::Hold>,
    /// That of the latest reader.
    pub read_site: ReadSite,
    /// The edges of this worker's unfinished steps that pass the value.
    pub reference_count: u32,
    /// The lowest rank of a step that reads the bytes, or `u32::MAX` if none does.
    pub reader_rank: u32,
    pub is_shared: bool,
    /// See [`KnownValue::is_exclusive`].
    pub is_exclusive: bool,
    pub is_module: bool,
    /// An output of the run, which is live until the run ends.
    pub is_output: bool,
    /// The value was delivered before the assignment of its consumer.
    pub awaits_consumer: bool,
    /// If the value will be discarded, the time to compute it again from values that are kept.
    pub recomputation_time: Duration,
    /// The binding under which the value's step last finished here or left.
    pub ended_binding: Binding,
    pub reservation: Reservation,
    /// Steps that may be waiting for the location or the bytes.
    pub waiters: SmallVec<[StepIndex; 2]>,
}

/// Slots are never removed, so steps name their inputs by index.
pub(super) struct ValueTable<D: QueueData> {
    slots: Vec<ValueSlot<D>>,
    indexes: Map<ValueId, SlotIndex>,
}

impl<D: QueueData> Default for ValueTable<D> {
    fn default() -> Self {
        Self { slots: Vec::new(), indexes: Map::default() }
    }
}

impl<D: QueueData> ValueTable<D> {
    pub fn reserve(&mut self, count: usize) {
        self.slots.reserve(count);
        self.indexes.reserve(count);
    }

    pub fn find_slot(&self, id: ValueId) -> Option<SlotIndex> {
        self.indexes.get(&id).copied()
    }

    pub fn open_slot(&mut self, id: ValueId) -> SlotIndex {
        *self.indexes.entry(id).or_insert_with(|| {
            self.slots.push(ValueSlot {
                id,
                location: None,
                dead_location: None,
                key_prefix: None,
                locality: Locality::Remote,
                hold: None,
                partial_hold: None,
                read_site: ReadSite::default(),
                reference_count: 0,
                reader_rank: u32::MAX,
                is_shared: false,
                is_exclusive: false,
                is_module: false,
                is_output: false,
                awaits_consumer: false,
                recomputation_time: Duration::ZERO,
                ended_binding: Binding::default(),
                reservation: Reservation::default(),
                waiters: SmallVec::new(),
            });
            SlotIndex(self.slots.len() as u32 - 1)
        })
    }

    pub fn get_mut(&mut self, index: SlotIndex) -> Option<&mut ValueSlot<D>> {
        self.slots.get_mut(index.0 as usize)
    }

    pub fn iter(&self) -> impl Iterator<Item = &ValueSlot<D>> {
        self.slots.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut ValueSlot<D>> {
        self.slots.iter_mut()
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = SlotIndex> + use<D> {
        (0..self.slots.len() as u32).map(SlotIndex)
    }
}

impl<D: QueueData> Index<SlotIndex> for ValueTable<D> {
    type Output = ValueSlot<D>;

    fn index(&self, index: SlotIndex) -> &ValueSlot<D> {
        &self.slots[index.0 as usize]
    }
}

impl<D: QueueData> IndexMut<SlotIndex> for ValueTable<D> {
    fn index_mut(&mut self, index: SlotIndex) -> &mut ValueSlot<D> {
        &mut self.slots[index.0 as usize]
    }
}

impl<D: QueueData> ValueSlot<D> {
    pub fn add_reference(&mut self) {
        self.reference_count += 1;
        self.awaits_consumer = false;
    }

    /// `has_more_steps` tells whether the run's next assignment may name any value.
    pub fn is_live(&self, has_more_steps: bool) -> bool {
        self.reference_count > 0 || self.is_output || self.awaits_consumer || has_more_steps
    }

    pub fn describe(&self) -> Option<KnownValue> {
        let Self { id, is_shared, key_prefix, .. } = *self;
        let location = self.location.clone()?;
        Some(KnownValue {
            id,
            location,
            is_shared,
            is_exclusive: false,
            key_prefix,
            bytes: None,
            remote_pin: None,
        })
    }
}

impl<D: QueueData> RunEditor<'_, D> {
    /// Takes a value from its producer.
    pub fn take_delivery(&mut self, value: KnownValue, arrival: Arrival<D>) {
        let index = self.run.values.open_slot(value.id);
        let slot = &mut self.run.values[index];
        slot.awaits_consumer |= !slot.is_live(self.run.has_more_steps);
        self.set_value(value, arrival);
    }

    pub fn set_value(&mut self, value: KnownValue, arrival: Arrival<D>) {
        let KnownValue { id, location, is_shared, is_exclusive, key_prefix, .. } = value;
        let index = self.run.values.open_slot(id);
        let slot = &mut self.run.values[index];
        slot.is_shared |= is_shared;
        slot.is_exclusive = is_exclusive;
        let is_different = |known: &Location| known.handle != location.handle;
        // The coordinator's value is the recorded one, so it wins over a producer's.
        if key_prefix.is_some() && slot.location.as_ref().is_some_and(is_different) {
            return self.shared.effects.released_holds.extend(arrival.hold);
        }
        let dead_location = slot.dead_location.take().filter(is_different);
        if let Some(known) = slot.location.take_if(|known| is_different(known)).or(dead_location)
            && let (ValueId::Step(step), Some(known_prefix), None) =
                (id, slot.key_prefix, key_prefix)
        {
            let result = StepResult::Disagreement { key_prefix: known_prefix, location: known };
            self.push_report(step, Binding::default(), result);
        }
        self.run.values[index].key_prefix = key_prefix;
        self.store_value(index, location, arrival);
    }

    /// The slot is empty, or has the same handle.
    pub fn store_value(&mut self, index: SlotIndex, location: Location, arrival: Arrival<D>) {
        let slot = &mut self.run.values[index];
        let is_known = slot.location.is_some();
        let was_local = is_known && slot.locality == Locality::Local;
        // A remote pin must not replace the hold of bytes that are already here.
        let is_better = arrival.hold.is_some() && (arrival.is_local || !was_local);
        let released = match is_better || !is_known {
            true => std::mem::replace(&mut slot.hold, arrival.hold),
            false => arrival.hold,
        };
        self.shared.effects.released_holds.extend(released);
        let is_local = match slot.is_module {
            true => self.shared.fetcher.is_prepared(&location.handle.hash),
            false => was_local || arrival.is_local,
        };
        let is_moving =
            !is_local && matches!(slot.locality, Locality::Fetching | Locality::Streamed);
        slot.locality = match slot.locality {
            _ if is_local => Locality::Local,
            Locality::Streamed if is_known => Locality::Streamed,
            pending @ (Locality::Requested | Locality::Fetching) => pending,
            _ => Locality::Remote,
        };
        if is_moving && slot.location.as_ref() != Some(&location) {
            self.shared.effects.added_sources.push(location.clone());
        }
        slot.location = Some(location);
        self.release_if_dead(index);
        self.prefetch_value(index);
        self.wake_waiters(index);
    }

    pub fn wake_waiters(&mut self, index: SlotIndex) {
        for step in std::mem::take(&mut self.run.values[index].waiters) {
            self.advance_step(step);
        }
    }

    pub fn remove_reference(&mut self, index: SlotIndex) {
        self.run.values[index].reference_count -= 1;
        self.release_if_dead(index);
    }

    pub fn release_if_dead(&mut self, index: SlotIndex) {
        let slot = &mut self.run.values[index];
        if slot.reference_count > 0 {
            return;
        }
        slot.reader_rank = u32::MAX;
        self.shared.fetcher.release_reservation(&mut slot.reservation);
        if slot.locality == Locality::Streamed {
            slot.locality = Locality::Remote;
        }
        self.shared.effects.released_holds.extend(slot.partial_hold.take());
        if slot.is_live(self.run.has_more_steps) {
            return;
        }
        let hold = slot.hold.take();
        let is_intermediate = matches!(slot.id, ValueId::Step(_));
        if is_intermediate && slot.location.is_some() {
            slot.dead_location = slot.location.take();
        }
        // A later consumer must find out whether the bytes are still here.
        if (hold.is_some() || is_intermediate)
            && slot.locality == Locality::Local
            && !slot.is_module
        {
            slot.locality = Locality::Remote;
        }
        self.shared.effects.released_holds.extend(hold);
    }

    /// Releases the values that were kept for steps that did not come.
    pub fn close_assignments(&mut self) {
        if std::mem::take(&mut self.run.has_more_steps) {
            self.run.values.list_indexes().for_each(|index| self.release_if_dead(index));
        }
    }

    /// Sends a step's value to consumers that were assigned after it, now or when it exists.
    pub fn add_route(&mut self, route: Route) {
        if let Some(queued) = self.run.steps.get_mut(&route.step) {
            queued.assigned.destinations = route.destinations;
            queued.assigned.exports = route.exports;
            queued.assigned.pushes_bytes = route.pushes_bytes;
        } else if let Some(slot) = self.run.values.find_slot(ValueId::Step(route.step))
            && let slot = &self.run.values[slot]
            && let Some(value) = slot.describe().filter(|value| value.key_prefix.is_some())
        {
            self.deliver_value(value, slot.hold.clone(), route);
        }
    }

    pub fn deliver_value(&mut self, value: KnownValue, hold: Option<D::Hold>, mut route: Route) {
        route.destinations.retain(|node| *node != self.shared.options.local_node);
        let has_receiver = !route.destinations.is_empty() || !route.exports.is_empty();
        if let Some((_, attachment)) = self.run.header.as_ref().filter(|_| has_receiver) {
            let (run, attachment) = (self.id, attachment.clone());
            self.shared.effects.deliveries.push(Delivery { run, attachment, route, value, hold });
        }
    }
}
