//! Packs: the inputs of accepted jobs, erasure-coded across all voters (invariant I10).
//!
//! One holder of each object, its *packer*, batches objects into packs and sends one fragment to
//! every node. A job's [`Coverage`] names a manifest of its packs, so the control log needs no
//! entry for a pack. `docs/storage.md` describes the protocol.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod background;
mod coding;
mod deferral;
mod encodings;
mod expiry;
mod fragments;
mod hints;
mod losses;
mod manifest;
mod object_scan;
mod pack_index;
mod packer;
mod pooling;
mod protect;
mod reading;
mod refill;
mod relay;
mod requirement;
mod restore;
mod scrub;
mod state;
mod transfer;
mod virtual_copies;

pub use background::PauseGuard;
pub use deferral::PackingEstimate;
pub use manifest::{find_output_epoch, mark_output_coverage, update_output_epoch};
pub use packer::PackingOptions;
pub use protect::CoverJob;
pub use restore::{CoveredObjects, RestorationCounts};

use hashfold_control::Control;
use hashfold_model::{Coverage, Hash, Location, ScaleOptions, Set, TenantId};
use hashfold_replication::{FencingToken, Missing, Replication};
use hashfold_store::{Disk, ObjectStore};
use hashfold_transport::{Tasks, Transport};
use serde::{Deserialize, Serialize};
use state::State;
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    /// The wall-clock time at the start. It is only the origin of the pack horizon.
    pub started_at_ms: u64,
    /// A pack expires between three quarters and all of this time after the last job that names it began,
    /// and never before that job ends.
    pub retention: Duration,
    /// The pause between two verifications of all local fragments.
    pub scrub_interval: Duration,
    /// For the packs that this node is creating. It limits their size, but not below 32 MiB.
    pub packing_memory_bytes: u64,
    pub scale: ScaleOptions,
}

impl ArchiveOptions {
    pub fn new(started_at_ms: u64, packing_memory_bytes: u64, scale: ScaleOptions) -> Self {
        let day = Duration::from_secs(24 * 3600);
        Self { started_at_ms, retention: 8 * day, scrub_interval: day, packing_memory_bytes, scale }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// A client or a membership change waits for the packs.
    Awaited,
    /// Packing yields to jobs.
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ArchiveError {
    /// The operation is safe to repeat, and keeps its progress.
    #[error("too few nodes are reachable or have free space")]
    Unavailable,
    #[error("no reachable replica or pack has object {0}")]
    Missing(Hash),
    /// Only for a request with `is_deferrable`.
    #[error("{} bytes are not packed yet", .0.unpacked_bytes)]
    Deferred(PackingEstimate),
    #[error("the members have too few fragments of a pack")]
    Lost,
}

impl From<hashfold_store::Error> for ArchiveError {
    fn from(error: hashfold_store::Error) -> Self {
        tracing::warn!(%error, "the archive's local storage failed");
        Self::Unavailable
    }
}

impl From<Missing> for ArchiveError {
    fn from(Missing(hash): Missing) -> Self {
        Self::Missing(hash)
    }
}

type Result<T> = std::result::Result<T, ArchiveError>;

/// One node's access to the packs. Every method is cancel-safe.
#[derive(Clone)]
pub struct Archive {
    state: Arc<State>,
}

impl Archive {
    pub fn start(
        options: ArchiveOptions,
        disk: Arc<dyn Disk>,
        store: Arc<ObjectStore>,
        replication: Replication,
        control: Control,
        transport: Transport,
        tasks: Tasks,
    ) -> hashfold_store::Result<Self> {
        let state = Arc::new(State {
            fragments: fragments::FragmentStore::open(disk.clone(), &tasks)?,
            pack_index: pack_index::PackIndex::open(disk, &tasks)?,
            batch_start_time: Default::default(),
            large_request_turn: Default::default(),
            background: background::BackgroundQueue::default(),
            packing_rate: Default::default(),
            restorer: restore::Restorer::default(),
            unsynced_budget: tokio::sync::Semaphore::new(transfer::MAX_UNSYNCED_BYTES),
            delegation_count: Default::default(),
            is_fragment_repair_pending: true.into(),
            last_survey: Default::default(),
            drain_survey: Default::default(),
            view: control.subscribe_view(),
            started_at: tokio::time::Instant::now(),
            options,
            store,
            replication,
            control,
            transport,
            tasks,
        });
        transfer::register_handlers(&state);
        reading::register_handlers(&state);
        hints::register_handlers(&state);
        pooling::register_handlers(&state);
        protect::register_handlers(&state);
        restore::register_handlers(&state);
        object_scan::register_handlers(&state);
        refill::start_tasks(&state);
        state.tasks.spawn(state.clone().run_expiry());
        state.tasks.spawn(state.clone().run_scrub());
        Ok(Self { state })
    }

    /// Makes a job's objects, with everything that a tree reaches, survive the loss of any minority.
    /// The coverage is valid for the current voters and, if possible, after pending membership
    /// changes. Objects that are already packed cost one index lookup each.
    pub async fn cover_job(&self, request: CoverJob) -> Result<Coverage> {
        self.state.delegate_coverage(request).await
    }

    /// About how long [`Self::cover_job`] loads a busy cluster even if all `object_count` objects are packed.
    pub fn estimate_survey_duration(&self, object_count: usize) -> Duration {
        self.state.estimate_survey_duration(object_count)
    }

    /// Packs `roots` as [`Self::cover_job`] would, ahead of any job.
    pub async fn protect_objects(&self, tenant: TenantId, roots: Vec<Location>) -> Result<()> {
        self.state.protect_objects(tenant, roots).await
    }

    /// Decodes objects that `coverage` covers, and stores their replicas, records and grants again.
    /// It needs only a majority of the voters. After `Missing`, the other objects are restored.
    pub async fn restore_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
    ) -> Result<()> {
        self.state.restore_objects(coverage, token, hashes, &|_| {}).await
    }

    /// Like [`Self::restore_objects`], but returns those of `hashes` that it restored: `coverage`
    /// covers them, and no removal has followed `token`.
    pub async fn restore_covered_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
    ) -> Result<Set<Hash>> {
        self.state.restore_covered_objects(coverage, token, hashes, &|_| {}).await
    }

    /// The objects of `coverages` whose records have a position that `is_selected`. It decodes their packs.
    pub async fn list_covered_objects(
        &self,
        coverages: &[Coverage],
        is_selected: &(dyn Fn(hashfold_model::Position) -> bool + Sync),
    ) -> Result<Vec<Hash>> {
        self.state.list_covered_objects(coverages, is_selected).await
    }

    /// Those of `hashes` whose packs in `coverage` are proven to be lost, or all if its manifest is.
    pub async fn find_undecodable_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Set<Hash> {
        self.state.find_undecodable_objects(coverage, hashes).await
    }

    /// Those of `hashes` that `coverage` covers. It reads only the manifest. A lost one covers nothing.
    pub async fn find_covered_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Result<CoveredObjects> {
        self.state.find_covered_objects(coverage, hashes).await
    }

    /// Those of `hashes` that `coverage` covers, and that have no record or no reachable replica.
    pub async fn list_lost_objects(
        &self,
        coverage: &Coverage,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<Hash>> {
        self.state.list_lost_objects(coverage, tenant, hashes).await
    }

    /// Restores each of `roots`, and each object that they reach, that has no record or no
    /// reachable replica. Restoring them together decodes each pack once.
    pub async fn restore_lost_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        roots: Vec<Hash>,
    ) -> Result<()> {
        self.restore_in_order(coverage, token, roots, &|_| {}).await
    }

    /// Like [`Self::restore_lost_objects`], beginning with the packs of the first `roots`. It calls
    /// `report_blobs` with the blobs that need no decoding, and then with those of each pack.
    pub async fn restore_in_order(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        roots: Vec<Hash>,
        report_blobs: &(dyn Fn(Vec<Hash>) + Sync),
    ) -> Result<()> {
        self.state.restore_lost_objects(coverage, token, roots, report_blobs).await
    }

    pub fn get_restoration_counts(&self) -> RestorationCounts {
        self.state.restorer.get_counts()
    }

    /// Slows this node's packing with [`Priority::Background`] while the guard lives.
    pub fn pause_background_packing(&self) -> PauseGuard {
        self.state.background.pause()
    }

    /// Whether this node has yet to rebuild the fragments that it has lost, or that lost disks held of
    /// its share of packs.
    pub fn is_refill_pending(&self) -> bool {
        self.state.is_fragment_repair_pending.load(Ordering::SeqCst)
            || self.state.is_refill_pending()
    }

    /// Whether a pack that this node surveys may still need the fragment of a draining voter.
    pub fn is_refill_blocking_drains(&self) -> bool {
        self.state.is_refill_blocking_drains()
    }

    /// Whether an unfinished job should replace `coverage`, which would soon keep every later pack
    /// from expiring.
    pub fn needs_renewal(&self, coverage: &Coverage) -> bool {
        self.state.expires_soon(coverage)
    }

    /// The size of the fragments on this node's disk.
    pub fn get_fragment_bytes(&self) -> u64 {
        self.state.fragments.objects.get_usage().durable_bytes
    }
}
