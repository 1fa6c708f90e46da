//! Serves lost objects that a pack has, while the disks lack the space to store them again.
//!
//! A node with a *virtual copy* answers readers like a holder, and decodes the object into its cache when
//! they ask. Such a copy justifies no acknowledgement and no drop, and its object counts as missing.

use crate::objects::ObjectRecord;
use crate::state::State;
use crate::{Grant, Replication, Unavailable};
use futures::{StreamExt, future::BoxFuture, stream};
use hashfold_model::{Handle, Hash, Map, NodeList, Position};
use hashfold_store::PinGuard;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::sleep;

/// A decoded object stays pinned for this long after each request, so that one read decodes it once.
const PIN_DURATION: Duration = Duration::from_secs(2);
const CONCURRENT_LOAD_COUNT: usize = 16;

/// Verifies an object and puts it into this node's cache.
pub type ObjectLoader = Box<dyn Fn() -> BoxFuture<'static, Option<PinGuard>> + Send + Sync>;

struct VirtualCopy {
    loader: ObjectLoader,
    /// Locked during a load.
    pin: tokio::sync::Mutex<Weak<PinGuard>>,
}

#[derive(Default)]
pub struct VirtualCopies(Mutex<Map<Hash, Arc<VirtualCopy>>>);

impl State {
    pub fn has_virtual_copy(&self, hash: &Hash) -> bool {
        self.transfers.virtual_copies.0.lock().contains_key(hash)
    }

    pub fn remove_virtual_copy(&self, hash: &Hash) {
        self.transfers.virtual_copies.0.lock().remove(hash);
    }

    /// Brings those of `hashes` that have a virtual copy into the cache, until the result is dropped.
    pub async fn load_virtual_copies(
        self: &Arc<Self>,
        hashes: impl Iterator<Item = Hash>,
    ) -> Vec<Arc<PinGuard>> {
        let copies = {
            let copies = self.transfers.virtual_copies.0.lock();
            if copies.is_empty() {
                return Vec::new();
            }
            Vec::from_iter(hashes.filter_map(|hash| Some((hash, copies.get(&hash)?.clone()))))
        };
        let state = self.clone();
        // Tasks, so that a reader whose call has timed out finds the object at its next attempt.
        let start_load =
            move |(hash, copy)| state.tasks.spawn_with_result(state.clone().load_copy(hash, copy));
        let loads = stream::iter(copies).map(start_load).buffer_unordered(CONCURRENT_LOAD_COUNT);
        let pins: Vec<_> = loads.boxed().collect().await;
        pins.into_iter().flatten().flatten().collect()
    }

    async fn load_copy(
        self: Arc<Self>,
        hash: Hash,
        copy: Arc<VirtualCopy>,
    ) -> Option<Arc<PinGuard>> {
        let mut shared_pin = copy.pin.lock().await;
        let pin = shared_pin.upgrade().unwrap_or_else(|| Arc::new(self.store.pin(hash)));
        let pin = match self.store.find_handle(&hash) {
            Some(_) => pin,
            None => Arc::new((copy.loader)().await?),
        };
        *shared_pin = Arc::downgrade(&pin);
        let retained_pin = pin.clone();
        self.tasks.spawn(async move {
            sleep(PIN_DURATION).await;
            drop(retained_pin);
        });
        Some(pin)
    }
}

impl Replication {
    /// Adds this node to the recorded holders of `objects`. Each gets the valid grant of its record, or
    /// else `default_grant`. The copies last until the objects are stored again or removed.
    pub async fn add_virtual_copies(
        &self,
        default_grant: &Grant,
        objects: Vec<(Handle, Position, ObjectLoader)>,
    ) -> Result<(), Unavailable> {
        let state = &self.state;
        let hashes = Vec::from_iter(objects.iter().map(|(handle, ..)| handle.hash));
        let grants = self.select_restoration_grants(default_grant, &hashes).await;
        let known_records = state.read_all_replicas::<ObjectRecord>(&hashes, |_| true).await;
        let mut records = Vec::new();
        for (((handle, position, loader), grant), known) in
            objects.into_iter().zip(grants).zip(known_records)
        {
            let copy = Arc::new(VirtualCopy { loader, pin: Default::default() });
            state.transfers.virtual_copies.0.lock().insert(handle.hash, copy);
            let mut record =
                known.unwrap_or_else(|| ObjectRecord::new(handle, position, NodeList::new()));
            if !record.has_placement() {
                record.placement.position = position;
            }
            // The other holders may return.
            record.placement.add_holder(state.local_index);
            records.push((handle.hash, record.with_grant(&grant)));
        }
        state.write_records(records.clone()).await?;
        state.check_records(records).await;
        Ok(())
    }
}
