//! Lets readers use a pack directly, where storing its objects again would fill the disks.
//!
//! Replicas need three times the size of the lost objects, on the disks of a bare majority, and the
//! jobs need space for their results too.

use crate::restore::{PackGroup, PackedObject};
use crate::{ArchiveError, Result, state::State};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use hashfold_model::{Coverage, Handle, Hash, Object, Position, REPLICA_COUNT};
use hashfold_replication::{Grant, ObjectLoader};
use hashfold_store::PinGuard;
use std::sync::Arc;

/// A restoration leaves this many times the disk's reserve to unfinished jobs.
const HEADROOM_FACTOR: u64 = 3;
/// A larger blob is decoded into the disk cache.
const MAX_IN_MEMORY_BYTES: u64 = 32 << 20;

impl State {
    pub fn expires_soon(&self, coverage: &Coverage) -> bool {
        let margin_ms = self.get_retention_ms() / 4;
        coverage.get_max_pack_horizon_ms() < self.control.get_pack_horizon_ms() + margin_ms
    }

    /// Whether jobs need the disks more urgently than the objects of `coverage` need replicas.
    pub fn needs_headroom(&self, coverage: &Coverage) -> bool {
        !self.expires_soon(coverage) && !self.control.list_unfinished_jobs().is_empty()
    }

    /// This node's disk stands for all, since the ring fills them evenly.
    pub fn has_headroom(&self, size_bytes: u64) -> bool {
        let headroom_bytes = HEADROOM_FACTOR * self.store.get_reserve_bytes();
        self.store.has_space_for(REPLICA_COUNT as u64 * size_bytes + headroom_bytes)
    }

    /// `objects` are in `group`.
    pub async fn add_virtual_copies(
        self: &Arc<Self>,
        grant: &Grant,
        group: &PackGroup,
        objects: Vec<(Handle, Position)>,
    ) -> Result<()> {
        let packs: Arc<[Hash]> = group.packs.clone().into();
        let create_loader = |handle: Handle| -> ObjectLoader {
            let (state, packs) = (Arc::downgrade(self), packs.clone());
            let object = group.objects[&handle.hash].clone();
            Box::new(move || {
                let (state, packs, object) = (state.clone(), packs.clone(), object.clone());
                async move { state.upgrade()?.load_object(handle, &packs, object).await }.boxed()
            })
        };
        let copies = objects.into_iter().map(|(handle, at)| (handle, at, create_loader(handle)));
        let copies = Vec::from_iter(copies);
        let result = self.replication.add_virtual_copies(grant, copies).await;
        result.map_err(|_| ArchiveError::Unavailable)
    }

    async fn load_object(
        &self,
        Handle { hash, size, .. }: Handle,
        packs: &[Hash],
        object: PackedObject,
    ) -> Option<PinGuard> {
        let _permit = self.restorer.load_permits.acquire().await;
        let store = self.store.clone();
        if let [pack] = packs {
            let (object, _) =
                self.decode_objects(*pack, &[(hash, object)].into()).await.ok()?.pop()?;
            return self.tasks.run_blocking(move || store.try_insert_pinned(object)).await;
        }
        let body = stream::iter(packs.to_vec()).then(|pack| self.read_blob_range(pack)).boxed();
        if size > MAX_IN_MEMORY_BYTES {
            let pin = store.pin(hash);
            return self.replication.cache_stream(hash, body).await.map(|()| pin);
        }
        let parts: Vec<_> = body.try_collect().await.ok()?;
        let insert_blob = move || {
            let blob = Object::from_blob(parts.concat());
            (blob.handle().hash == hash).then(|| store.try_insert_pinned(blob))?
        };
        self.tasks.run_blocking(insert_blob).await
    }
}
