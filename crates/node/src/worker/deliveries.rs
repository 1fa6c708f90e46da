//! Sends values straight from their producers to their consumers' nodes.
//!
//! A small value travels with its bytes while the receiver has credit. Any other gets a remote pin,
//! and the receiver fetches it. Nothing waits for a timer: the transport batches while a socket is
//! busy.

use super::{Arrival, Delivery, Worker, WorkerRun};
use crate::rpc::{CALL_TIMEOUT, Deliver, DeliverBulk, ReleasePins};
use crate::services::{Hold, Release};
use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Handle, Kind, Map, NodeIndex, Object};
use hashfold_scheduler::{AssignedStep, KnownValue, Route, RunId, TINY_VALUE_BYTES, ValueId};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// A value is pushed if all its copies together fit in this many bytes. A larger broadcast is
/// fetched down a tree.
const MAX_PUSHED_BYTES: u64 = CHUNK_BYTES;
/// Bounds the bytes that are on their way to one node.
const CREDIT_BYTES: u64 = 8 << 20;
/// A message that completes this many bytes is acknowledged, which returns their credit.
const ACKNOWLEDGED_BYTES: u64 = 256 << 10;

/// This many messages for one node pay for a connection to it, which saves each of them a hop.
const DIRECT_MESSAGE_COUNT: u64 = 16;

#[derive(Default)]
struct Credit {
    message_count: u64,
    used_bytes: u64,
    /// The part of `used_bytes` that no call in flight will return.
    unrequested_bytes: u64,
}

#[derive(Default)]
pub(super) struct Credits(Mutex<Map<NodeIndex, Credit>>);

pub(super) fn is_pushed(handle: &Handle, reader_count: usize) -> bool {
    handle.kind == Kind::Blob
        && (handle.size <= TINY_VALUE_BYTES
            || handle.size.saturating_mul(reader_count as u64) <= MAX_PUSHED_BYTES)
}

impl Worker {
    pub(super) fn send_deliveries(&self, deliveries: Vec<Delivery>) {
        let mut messages: BTreeMap<(NodeIndex, RunId, bool), Vec<KnownValue>> = BTreeMap::new();
        for Delivery { run, attachment, route, value, hold } in deliveries {
            let Route { step, destinations, exports, pushes_bytes } = route;
            let handle = value.location.handle;
            let bytes = (pushes_bytes && is_pushed(&handle, destinations.len() + exports.len()))
                .then(|| self.read_small_blob(&handle))
                .flatten();
            let exports =
                exports.iter().map(|to| (to.node, run.with_partition(to.partition), to.step));
            for (node, consuming_run, step) in
                destinations.iter().map(|node| (*node, run, step)).chain(exports)
            {
                let mut value = KnownValue { id: ValueId::Step(step), ..value.clone() };
                value.bytes = (bytes.clone())
                    .filter(|_| node != self.index && self.take_credit(node, handle.size));
                self.pin_unless_pushed((run, &attachment), &mut value, hold.as_ref());
                let is_gathered =
                    node != self.index && attachment.context.gatherers.contains(&node);
                messages.entry((node, consuming_run, is_gathered)).or_default().push(value);
            }
        }
        for ((node, run, is_gathered), values) in messages {
            match is_gathered {
                true => self.start_gathered_delivery(node, Deliver { run, values }),
                false => self.send_delivery(node, Deliver { run, values }),
            }
        }
    }

    /// Opens the connections that `steps` will use often, so that no value waits for a handshake.
    pub(super) fn connect_to_consumers(&self, steps: &[AssignedStep], gatherers: &[NodeIndex]) {
        let mut counts: BTreeMap<NodeIndex, u64> = BTreeMap::new();
        let exports = steps.iter().flat_map(|step| &step.exports).map(|export| &export.node);
        for node in steps.iter().flat_map(|step| &step.destinations).chain(exports) {
            *counts.entry(*node).or_default() +=
                u64::from(*node != self.index && !gatherers.contains(node));
        }
        for (node, _) in counts.into_iter().filter(|(_, count)| *count >= DIRECT_MESSAGE_COUNT) {
            self.transport.bypass_relays(node);
            self.transport.send(node, ReleasePins(Vec::new()));
        }
    }

    pub(super) fn read_small_blob(&self, handle: &Handle) -> Option<Bytes> {
        Some(self.store.read_object(&handle.hash).ok()??.bytes().clone())
    }

    pub(super) fn pin_unless_pushed(
        &self,
        (id, run): (RunId, &WorkerRun),
        value: &mut KnownValue,
        hold: Option<&Hold>,
    ) {
        if let (None, Some(hold)) = (&value.bytes, hold) {
            let remote_pin = self.remote_pins.pin_value(self.index, id, hold.clone());
            value.remote_pin = Some(remote_pin);
            // The run may have ended its remote pins just before this one.
            if run.cancellation.is_cancelled() {
                self.remote_pins.end_pins(&[(id, remote_pin.id)]);
            }
        }
    }

    fn take_credit(&self, node: NodeIndex, size_bytes: u64) -> bool {
        let mut credits = self.credits.0.lock();
        let credit = credits.entry(node).or_default();
        let is_granted = credit.used_bytes < CREDIT_BYTES || size_bytes <= TINY_VALUE_BYTES;
        if is_granted {
            credit.used_bytes += size_bytes;
        }
        is_granted
    }

    fn return_credit(&self, node: NodeIndex, size_bytes: u64) {
        self.credits.0.lock().entry(node).or_default().used_bytes -= size_bytes;
    }

    fn start_gathered_delivery(&self, gatherer: NodeIndex, message: Deliver) {
        let (worker, size_bytes) = (self.clone(), message.count_bytes());
        self.tasks.spawn(async move {
            worker.send_to_gatherer(gatherer, message).await;
            worker.return_credit(gatherer, size_bytes);
        });
    }

    fn send_delivery(&self, to: NodeIndex, message: Deliver) {
        let mut credits = self.credits.0.lock();
        let credit = credits.entry(to).or_default();
        credit.message_count += 1;
        credit.unrequested_bytes += message.count_bytes();
        let is_frequent = credit.message_count.is_multiple_of(DIRECT_MESSAGE_COUNT);
        let returned_bytes = (credit.unrequested_bytes >= ACKNOWLEDGED_BYTES)
            .then(|| std::mem::take(&mut credit.unrequested_bytes));
        drop(credits);
        if is_frequent {
            self.transport.bypass_relays(to);
        }
        let Some(returned_bytes) = returned_bytes else { return self.transport.send(to, message) };
        let worker = self.clone();
        self.tasks.spawn(async move {
            let result = match message.count_bytes() >= ACKNOWLEDGED_BYTES {
                true => worker.transport.call(to, DeliverBulk(message), CALL_TIMEOUT).await,
                false => worker.transport.call(to, message, CALL_TIMEOUT).await,
            };
            if let Err(error) = result {
                tracing::debug!(%error, "a delivery may be lost; its coordinator will repeat it");
            }
            worker.return_credit(to, returned_bytes);
        });
    }

    pub(super) fn handle_delivery(&self, Deliver { run, mut values }: Deliver) {
        let (arrivals, byte_count) = self.accept_values(run, &mut values);
        self.update_worker(|state| {
            state.queue.handle_deliveries(run, values.into_iter().zip(arrivals));
            state.queue.add_transferred_bytes(run, byte_count);
        });
    }

    /// Takes the bytes and remote pins out of `values`. Also returns the number of those bytes.
    pub(super) fn accept_values(
        &self,
        run: RunId,
        values: &mut [KnownValue],
    ) -> (Vec<Arrival>, u64) {
        let byte_count = KnownValue::count_bytes(values);
        (values.iter_mut().map(|value| self.accept_value(run, value)).collect(), byte_count)
    }

    fn accept_value(&self, run: RunId, value: &mut KnownValue) -> Arrival {
        let (handle, is_stored) = (value.location.handle, matches!(value.id, ValueId::Object(_)));
        let remote_pin = value.remote_pin.take();
        let remote_pin = remote_pin
            .map(|remote_pin| self.remote_pins.create_hold(Release::RemotePin(run, remote_pin)));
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
            return Arrival { is_local: false, hold: remote_pin };
        }
        // The holder of a striped blob has only a cached copy, or none.
        if is_stored && !hashfold_store::is_large_blob(&handle) {
            return Arrival { is_local: true, hold: remote_pin };
        }
        let pin = self.store.pin(handle.hash);
        let is_local = self.store.find_handle(&handle.hash).is_some();
        Arrival { is_local, hold: if is_local { Some(pin.into()) } else { remote_pin } }
    }
}
