//! Sends values straight from their producers to their consumers' nodes.
//!
//! A small value travels with its bytes while the receiver has credit. Any other is lent, and the
//! receiver fetches it. Nothing waits for a timer: the transport batches while a socket is busy.
//!
//! The inputs of a wide step are *paced*: each sender has one message in flight, of its share of a
//! window. Otherwise they would all queue at the receiver's link, ahead of its other messages.

use super::{Arrival, Delivery, Worker, WorkerRun};
use crate::rpc::{CALL_TIMEOUT, Deliver, DeliverBulk, ReleaseLoans};
use crate::services::{Hold, Release};
use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Handle, Kind, Map, NodeIndex, Object};
use hashfold_scheduler::{
    AssignedStep, KnownValue, PushMode, Route, RunId, TINY_VALUE_BYTES, ValueId,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};

/// A value is pushed if all its copies together fit in this many bytes. A larger broadcast is
/// fetched down a tree.
const MAX_PUSHED_BYTES: u64 = CHUNK_BYTES;
/// Bounds the bytes that are on their way to one node.
const CREDIT_BYTES: u64 = 8 << 20;
/// A message that completes this many bytes is acknowledged, which returns their credit.
const ACKNOWLEDGED_BYTES: u64 = 256 << 10;

/// Bounds the paced bytes that all nodes together have in flight to one node.
const GATHER_WINDOW_BYTES: u64 = 16 << 20;

/// This many messages for one node pay for a connection to it, which saves each of them a hop.
const DIRECT_MESSAGE_COUNT: u64 = 16;

#[derive(Default)]
struct Credit {
    message_count: u64,
    used_bytes: u64,
    /// The part of `used_bytes` that no call in flight will return.
    unrequested_bytes: u64,
    /// Set while a task sends paced values.
    paced_values: Option<VecDeque<(RunId, KnownValue)>>,
}

impl Credit {
    /// Takes the oldest value, and the following ones of its run that fit in `max_bytes` with it.
    fn take_paced_message(&mut self, max_bytes: u64) -> Option<Deliver> {
        self.paced_values.take_if(|queue| queue.is_empty());
        let queue = self.paced_values.as_mut()?;
        let (run, first) = queue.pop_front()?;
        let (mut size_bytes, mut values) = (first.location.handle.size, vec![first]);
        while let Some((_, value)) = queue.pop_front_if(|(next_run, value)| {
            *next_run == run && size_bytes + value.location.handle.size <= max_bytes
        }) {
            size_bytes += value.location.handle.size;
            values.push(value);
        }
        Some(Deliver { run, values })
    }
}

#[derive(Default)]
pub(super) struct Credits(Mutex<Map<NodeIndex, Credit>>);

pub(super) fn is_pushed(handle: &Handle, reader_count: usize) -> bool {
    handle.kind == Kind::Blob
        && (handle.size <= TINY_VALUE_BYTES
            || handle.size.saturating_mul(reader_count as u64) <= MAX_PUSHED_BYTES)
}

fn count_bytes(values: &[KnownValue]) -> u64 {
    values.iter().flat_map(|value| &value.bytes).map(|bytes| bytes.len() as u64).sum()
}

impl Worker {
    pub(super) fn send_deliveries(&self, deliveries: Vec<Delivery>) {
        let mut messages: BTreeMap<(NodeIndex, RunId), Vec<KnownValue>> = BTreeMap::new();
        for Delivery { run, attachment, route, value, hold } in deliveries {
            let Route { step, destinations, exports, push_mode } = route;
            let handle = value.location.handle;
            let bytes = (push_mode != PushMode::Never
                && is_pushed(&handle, destinations.len() + exports.len()))
            .then(|| self.read_small_blob(&handle))
            .flatten();
            let is_paced = push_mode == PushMode::Paced && handle.size > TINY_VALUE_BYTES;
            let exports =
                exports.iter().map(|to| (to.node, run.with_partition(to.partition), to.step));
            for (node, consuming_run, step) in
                destinations.iter().map(|node| (*node, run, step)).chain(exports)
            {
                let mut value = KnownValue { id: ValueId::Step(step), ..value.clone() };
                value.bytes = (bytes.clone()).filter(|_| {
                    node != self.index && self.take_credit(node, handle.size, is_paced)
                });
                self.lend_unless_pushed((run, &attachment), &mut value, hold.as_ref());
                match is_paced && value.bytes.is_some() {
                    true => self.queue_paced_value(node, consuming_run, value),
                    false => messages.entry((node, consuming_run)).or_default().push(value),
                }
            }
        }
        for ((node, run), values) in messages {
            self.send_delivery(node, Deliver { run, values });
        }
    }

    /// Opens the connections that `steps` will use often, so that no value waits for a handshake.
    pub(super) fn connect_to_consumers(&self, steps: &[AssignedStep]) {
        let mut counts: BTreeMap<NodeIndex, u64> = BTreeMap::new();
        let exports = steps.iter().flat_map(|step| &step.exports).map(|export| &export.node);
        for node in steps.iter().flat_map(|step| &step.destinations).chain(exports) {
            *counts.entry(*node).or_default() += u64::from(*node != self.index);
        }
        for (node, _) in counts.into_iter().filter(|(_, count)| *count >= DIRECT_MESSAGE_COUNT) {
            self.transport.bypass_relays(node);
            self.transport.send(node, ReleaseLoans(Vec::new()));
        }
    }

    pub(super) fn read_small_blob(&self, handle: &Handle) -> Option<Bytes> {
        Some(self.store.read_object(&handle.hash).ok()??.bytes().clone())
    }

    pub(super) fn lend_unless_pushed(
        &self,
        (id, run): (RunId, &WorkerRun),
        value: &mut KnownValue,
        hold: Option<&Hold>,
    ) {
        if let (None, Some(hold)) = (&value.bytes, hold) {
            let loan = self.loans.lend_value(self.index, id, hold.clone());
            value.loan = Some(loan);
            // The run may have ended its loans just before this one.
            if run.cancellation.is_cancelled() {
                self.loans.end_loans(&[(id, loan.id)]);
            }
        }
    }

    fn take_credit(&self, node: NodeIndex, size_bytes: u64, is_paced: bool) -> bool {
        let mut credits = self.credits.0.lock();
        let credit = credits.entry(node).or_default();
        let is_granted = credit.used_bytes < CREDIT_BYTES || size_bytes <= TINY_VALUE_BYTES;
        if is_granted {
            credit.used_bytes += size_bytes;
            credit.unrequested_bytes += if is_paced { 0 } else { size_bytes };
        }
        is_granted
    }

    fn send_delivery(&self, to: NodeIndex, message: Deliver) {
        let mut credits = self.credits.0.lock();
        let credit = credits.entry(to).or_default();
        credit.message_count += 1;
        let is_frequent = credit.message_count.is_multiple_of(DIRECT_MESSAGE_COUNT);
        let returned_bytes = (credit.unrequested_bytes >= ACKNOWLEDGED_BYTES)
            .then(|| std::mem::take(&mut credit.unrequested_bytes));
        drop(credits);
        if is_frequent {
            self.transport.bypass_relays(to);
        }
        let Some(returned_bytes) = returned_bytes else { return self.transport.send(to, message) };
        let worker = self.clone();
        self.tasks.spawn(async move { worker.call_receiver(to, message, returned_bytes).await });
    }

    async fn call_receiver(&self, to: NodeIndex, message: Deliver, returned_bytes: u64) {
        let result = match count_bytes(&message.values) >= ACKNOWLEDGED_BYTES {
            true => self.transport.call(to, DeliverBulk(message), CALL_TIMEOUT).await,
            false => self.transport.call(to, message, CALL_TIMEOUT).await,
        };
        if let Err(error) = result {
            tracing::debug!(%error, "a delivery may be lost; its coordinator will repeat it");
        }
        self.credits.0.lock().entry(to).or_default().used_bytes -= returned_bytes;
    }

    fn queue_paced_value(&self, to: NodeIndex, run: RunId, value: KnownValue) {
        let mut credits = self.credits.0.lock();
        let queue = &mut credits.entry(to).or_default().paced_values;
        let is_sending = queue.is_some();
        queue.get_or_insert_default().push_back((run, value));
        drop(credits);
        if !is_sending {
            self.tasks.spawn(self.clone().send_paced_values(to));
        }
    }

    async fn send_paced_values(self, to: NodeIndex) {
        let max_bytes = GATHER_WINDOW_BYTES / self.get_view().members().len().max(1) as u64;
        let take_message = || self.credits.0.lock().get_mut(&to)?.take_paced_message(max_bytes);
        while let Some(message) = take_message() {
            let size_bytes = count_bytes(&message.values);
            self.call_receiver(to, message, size_bytes).await;
        }
    }

    pub(super) fn handle_delivery(&self, Deliver { run, mut values }: Deliver) {
        let (arrivals, byte_count) = self.accept_values(run, &mut values);
        self.update_worker(|state| {
            state.queue.handle_deliveries(run, values.into_iter().zip(arrivals));
            state.queue.add_transferred_bytes(run, byte_count);
        });
    }

    /// Takes the bytes and loans out of `values`. Also returns the number of those bytes.
    pub(super) fn accept_values(
        &self,
        run: RunId,
        values: &mut [KnownValue],
    ) -> (Vec<Arrival>, u64) {
        let byte_count = count_bytes(values);
        (values.iter_mut().map(|value| self.accept_value(run, value)).collect(), byte_count)
    }

    fn accept_value(&self, run: RunId, value: &mut KnownValue) -> Arrival {
        let (handle, is_stored) = (value.location.handle, matches!(value.id, ValueId::Object(_)));
        let loan = value.loan.take();
        let loan = loan.map(|loan| self.loans.create_hold(Release::Loan(run, loan)));
        // Bytes that do not match are discarded (I9).
        if let Some(object) = value.bytes.take().map(Object::from_blob)
            && object.handle() == handle
            && let Some(pin) = self.store.try_insert_pinned(object)
        {
            // The sender keeps what is worth caching.
            if !is_stored {
                pin.allow_discarding();
            }
            return Arrival { is_local: true, hold: Some(pin.into()) };
        }
        // A holder of a tree may lack what the tree reaches.
        if handle.kind != Kind::Blob || !value.location.holders.contains(&self.index) {
            return Arrival { is_local: false, hold: loan };
        }
        // The holder of a striped blob has only a cached copy, or none.
        if is_stored && !hashfold_store::is_large_blob(&handle) {
            return Arrival { is_local: true, hold: loan };
        }
        let pin = self.store.pin(handle.hash);
        let is_local = self.store.find_handle(&handle.hash).is_some();
        Arrival { is_local, hold: if is_local { Some(pin.into()) } else { loan } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Location;

    #[test]
    fn paced_message_has_one_run_and_exceeds_its_limit_only_with_a_single_value() {
        let create_entry = |(partition, size)| {
            let handle = Handle { kind: Kind::Blob, size, hash: Kind::Blob.hash_bytes(&[]) };
            let value = KnownValue {
                id: ValueId::Step(0),
                location: Location { handle, holders: Default::default() },
                is_shared: false,
                is_exclusive: false,
                key_prefix: None,
                bytes: None,
                loan: None,
            };
            (RunId { origin: 0, serial: 0, partition }, value)
        };
        let queue = [(0, 150), (0, 60), (0, 40), (0, 1), (1, 2)].map(create_entry);
        let mut credit = Credit { paced_values: Some(queue.into()), ..Credit::default() };
        let sizes: Vec<Vec<u64>> = std::iter::from_fn(|| credit.take_paced_message(100))
            .map(|message| message.values.iter().map(|value| value.location.handle.size).collect())
            .collect();
        assert_eq!(sizes, [vec![150], vec![60, 40], vec![1], vec![2]]);
        assert!(credit.paced_values.is_none(), "the next value must start a new task");
    }
}
