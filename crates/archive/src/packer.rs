//! Packs the objects for which this node is the packer.

use crate::coding::Piece;
use crate::hints::{PackHint, select_hinted_hashes};
use crate::manifest::{Listing, shorten_hash};
use crate::pack_index::IndexRecord;
use crate::requirement::{PackStatus, Requirement};
use crate::state::State;
use crate::transfer::NewPack;
use crate::{ArchiveError, Priority, Result};
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{Hash, JobId, Kind, Location, Set};
use hashfold_replication::{TransferMeter, split_by_size};
use hashfold_store::CHUNK_BYTES;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// Requests of at most this size share batches, and do not wait for larger ones. A node can create
/// a pack of this size whatever its memory.
pub const BATCH_BYTES: u64 = 32 << 20;
/// Two packs are in progress, with about four times their size each.
const PIPELINE_MEMORY_FACTOR: u64 = 8;
/// A larger request lets others pass after this many packs, within which it encodes while it sends.
const PACKS_PER_TURN: u64 = 8;
/// A packer starts no batch of a request after this time, so that it replies before the timeout.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(240);
/// A pack is renewed after this fraction of its retention, so a fragment may miss two renewals.
const RENEWAL_DIVISOR: u64 = 4;
/// In a large cluster a packer starts a partial batch at most once in this time for each node.
/// Every node then receives at most 250 fragments of partial batches a second.
const PARTIAL_BATCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
/// How long a protection or a pool's request waits for others that could share its pack.
const GATHERING_TIME_PER_NODE: Duration = Duration::from_micros(250);
/// About the size of a piece's header.
const PIECE_OVERHEAD_BYTES: u64 = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    pub location: Location,
    /// The length of the object's bytes, which for a tree differs from its size.
    pub length: u64,
}

impl Input {
    pub fn hash(&self) -> Hash {
        self.location.handle.hash
    }

    pub fn get_weight(&self) -> u64 {
        self.length.saturating_add(PIECE_OVERHEAD_BYTES)
    }
}

/// When a request's objects are packed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PackingOptions {
    pub priority: Priority,
    /// The request fails with `Deferred` instead of packing or verifying many bytes.
    pub is_deferrable: bool,
    /// Packing stops when this job ends.
    pub job: Option<JobId>,
}

impl From<Priority> for PackingOptions {
    fn from(priority: Priority) -> Self {
        Self { priority, is_deferrable: false, job: None }
    }
}

/// Packs that together hold some objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub listings: Vec<Listing>,
    /// The maximum over the packs.
    pub required_count: usize,
    /// The minimum over the packs.
    pub renewed_at_ms: u64,
}

impl Receipt {
    pub fn new(renewed_at_ms: u64) -> Self {
        Self { listings: Vec::new(), required_count: 0, renewed_at_ms }
    }

    pub fn include_pack(&mut self, requirement: &Requirement, status: &PackStatus) {
        self.required_count = self.required_count.max(requirement.get_required_count(status));
        self.renewed_at_ms = self.renewed_at_ms.min(status.renewed_at_ms);
    }

    pub fn merge(&mut self, other: Self) {
        self.listings.extend(other.listings);
        self.required_count = self.required_count.max(other.required_count);
        self.renewed_at_ms = self.renewed_at_ms.min(other.renewed_at_ms);
    }
}

/// What one request has found or packed so far.
pub struct Collection {
    pub receipt: Receipt,
    /// Of the objects whose packs are new or renewed.
    pub hints: Vec<(Hash, PackHint)>,
    renewed_packs: Set<Hash>,
}

impl Collection {
    pub fn new(renewed_at_ms: u64) -> Self {
        Self {
            receipt: Receipt::new(renewed_at_ms),
            hints: Vec::new(),
            renewed_packs: Set::default(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// Renews the packs that are old or seem insufficient.
    First,
    /// Finds the packs that were created since.
    Later,
}

pub fn sum_weights(inputs: &[Input]) -> u64 {
    inputs.iter().map(Input::get_weight).fold(0, u64::saturating_add)
}

/// Splits `inputs` into consecutive groups of at most `max_bytes`, or of one larger object.
pub fn split_inputs(inputs: Vec<Input>, max_bytes: u64) -> Vec<Vec<Input>> {
    split_by_size(&inputs, max_bytes, Input::get_weight).map(|(group, _)| group.to_vec()).collect()
}

/// The contents of one pack.
enum PackPlan<'a> {
    Objects(&'a [Input]),
    BlobRange { blob: &'a Location, offset: u64, length: u64 },
}

fn plan_packs(group: &[Input], pack_bytes: u64) -> Vec<PackPlan<'_>> {
    match group {
        [Input { location: blob, length }]
            if blob.handle.kind == Kind::Blob && *length > pack_bytes =>
        {
            let offsets = (0..*length).step_by(pack_bytes as usize);
            offsets.map(|offset| PackPlan::BlobRange { blob, offset, length: pack_bytes }).collect()
        }
        _ => vec![PackPlan::Objects(group)],
    }
}

impl State {
    /// Returns packs that meet `requirement` and hold all `inputs`, creating those that it must.
    /// After `None`, it has packed a part, and the caller must repeat the request.
    /// `packer_count` nodes get a share of the same objects.
    pub async fn pack_objects(
        self: &Arc<Self>,
        requirement: &Requirement,
        inputs: Vec<Input>,
        options: PackingOptions,
        packer_count: usize,
    ) -> Result<Option<Receipt>> {
        self.initialize_horizon().await?;
        let hinted_hashes = Set::from_iter(select_hinted_hashes(&inputs));
        let mut collection = Collection::new(self.get_renewal_time_ms());
        let result = self
            .pack_missing_objects(requirement, inputs, options, packer_count, &mut collection)
            .await;
        collection.hints.retain(|(hash, _)| hinted_hashes.contains(hash));
        if !collection.hints.is_empty() {
            self.publish_hints(collection.hints);
        }
        let index = self.pack_index.clone();
        self.tasks.spawn(async move { _ = index.sync().await });
        Ok(result?.then_some(collection.receipt))
    }

    /// Returns whether `collection` is complete.
    async fn pack_missing_objects(
        self: &Arc<Self>,
        requirement: &Requirement,
        inputs: Vec<Input>,
        options: PackingOptions,
        packer_count: usize,
        collection: &mut Collection,
    ) -> Result<bool> {
        let mut unpacked =
            self.collect_packed(requirement, inputs, Pass::First, collection).await?;
        if self.adopt_hints(&unpacked).await? {
            unpacked = self.collect_packed(requirement, unpacked, Pass::First, collection).await?;
        }
        let (unpacked_bytes, started_at) = (sum_weights(&unpacked), Instant::now());
        if unpacked.is_empty() {
            return Ok(true);
        }
        if options.is_deferrable {
            return Err(ArchiveError::Deferred(self.estimate_packing(unpacked_bytes)));
        }
        if unpacked_bytes <= BATCH_BYTES {
            self.delegate_to_pool(requirement, &unpacked, options, packer_count).await?;
            let batch = self.collect_packed(requirement, unpacked, Pass::Later, collection).await?;
            if !batch.is_empty() {
                // Many clients protect their parts of one upload at once.
                let gathers = options.job.is_none();
                self.pack_small_request(requirement, batch, options, gathers, collection).await?;
            }
            return Ok(true);
        }
        let pack_count = if options.priority == Priority::Awaited { PACKS_PER_TURN } else { 1 };
        let target_count = self.list_available_disks(requirement).len();
        let turn_bytes = pack_count * self.choose_pack_bytes(requirement, target_count)?;
        for batch in split_inputs(unpacked, turn_bytes.max(BATCH_BYTES)) {
            if started_at.elapsed() > MAX_REQUEST_DURATION {
                return Ok(false);
            }
            let _turn = self.large_request_turn.lock().await;
            let batch = self.collect_packed(requirement, batch, Pass::Later, collection).await?;
            self.pack_batch(requirement, batch.clone(), options).await?;
            self.collect_batch(requirement, batch, collection).await?;
        }
        if options.priority == Priority::Awaited {
            self.packing_rate.record_request(unpacked_bytes, started_at.elapsed());
        }
        Ok(true)
    }

    /// In a large cluster, packs `batch` together with the objects of other small requests, for
    /// which it first waits if it `gathers`.
    pub async fn pack_small_request(
        self: &Arc<Self>,
        requirement: &Requirement,
        batch: Vec<Input>,
        options: PackingOptions,
        gathers: bool,
        collection: &mut Collection,
    ) -> Result<()> {
        let combines_requests = self.transport.has_relays();
        if combines_requests {
            self.background.push_awaited_inputs(&batch);
            if gathers {
                sleep(GATHERING_TIME_PER_NODE * requirement.disks.len() as u32).await;
            }
        }
        if options.priority == Priority::Background {
            self.background.yield_to_foreground().await;
        }
        let mut batch_start_time = self.batch_start_time.lock().await;
        let batch = self.collect_packed(requirement, batch, Pass::Later, collection).await?;
        if batch.is_empty() {
            return Ok(());
        }
        let mut extras = Vec::new();
        if combines_requests {
            extras = self.fill_batch(requirement, &batch, *batch_start_time).await?;
        }
        *batch_start_time = Some(Instant::now());
        match self.pack_batch(requirement, [&batch[..], &extras].concat(), options).await {
            Err(ArchiveError::Missing(hash)) if extras.iter().any(|e| e.hash() == hash) => {
                self.pack_batch(requirement, batch.clone(), options).await?;
            }
            result => result?,
        }
        self.collect_batch(requirement, batch, collection).await
    }

    /// Adds the objects of a `batch` that was just packed to `collection`.
    async fn collect_batch(
        self: &Arc<Self>,
        requirement: &Requirement,
        batch: Vec<Input>,
        collection: &mut Collection,
    ) -> Result<()> {
        let unpacked = self.collect_packed(requirement, batch, Pass::Later, collection).await?;
        unpacked.is_empty().then_some(()).ok_or(ArchiveError::Unavailable)
    }

    pub fn get_max_pack_bytes(&self) -> u64 {
        (self.options.packing_memory_bytes / PIPELINE_MEMORY_FACTOR).max(BATCH_BYTES)
    }

    fn choose_pack_bytes(&self, requirement: &Requirement, target_count: usize) -> Result<u64> {
        let data_count = requirement.choose_data_count(target_count);
        // Fragments of less than a chunk share segment files and syncs on their holders.
        let chunk_count = data_count.ok_or(ArchiveError::Unavailable)? as u64 * 7 / 8;
        Ok((chunk_count * CHUNK_BYTES).clamp(CHUNK_BYTES, self.get_max_pack_bytes()))
    }

    fn has_job_ended(&self, job: JobId) -> bool {
        matches!(self.control.get_job(job), Ok(Some(entry)) if entry.end.is_some())
    }

    /// Returns unpacked local objects of other requests, to pack along with `batch`.
    /// A pack costs a message for every node, however small it is.
    async fn fill_batch(
        self: &Arc<Self>,
        requirement: &Requirement,
        batch: &[Input],
        previous_start_time: Option<Instant>,
    ) -> Result<Vec<Input>> {
        let mut hashes: Set<Hash> = batch.iter().map(Input::hash).collect();
        let mut free_bytes = BATCH_BYTES.saturating_sub(sum_weights(batch));
        let interval = PARTIAL_BATCH_INTERVAL_PER_NODE * requirement.disks.len() as u32;
        let mut partial_start_time = previous_start_time.map(|time| time + interval);
        let mut extras = Vec::new();
        loop {
            let mut inputs = self.background.take_inputs(free_bytes);
            if inputs.is_empty() {
                match partial_start_time.take().filter(|_| free_bytes > BATCH_BYTES / 2) {
                    Some(time) => sleep_until(time).await,
                    None => return Ok(extras),
                }
            }
            inputs.retain(|input| {
                hashes.insert(input.hash()) && self.store.find_handle(&input.hash()).is_some()
            });
            let unpacked = self
                .collect_packed(requirement, inputs, Pass::Later, &mut Collection::new(0))
                .await?;
            free_bytes -= sum_weights(&unpacked);
            extras.extend(unpacked);
        }
    }

    /// Adds the inputs that are in sufficient packs to `collection`, and returns the others.
    async fn collect_packed(
        self: &Arc<Self>,
        requirement: &Requirement,
        inputs: Vec<Input>,
        pass: Pass,
        Collection { receipt, hints, renewed_packs }: &mut Collection,
    ) -> Result<Vec<Input>> {
        let state = self.clone();
        let groups =
            self.tasks.run_blocking(move || state.pack_index.group_by_packs(inputs)).await?;
        let packs: Vec<Hash> = groups.keys().flatten().copied().collect();
        let mut statuses = self.pack_index.read_statuses(&packs)?;
        let renewed_at_ms = self.get_renewal_time_ms();
        let min_renewed_at_ms = renewed_at_ms - self.get_retention_ms() / RENEWAL_DIVISOR;
        let needs_renewal = |pack: &Hash, status: &mut PackStatus| {
            (status.renewed_at_ms < min_renewed_at_ms || !requirement.is_met_by(status))
                && pass == Pass::First
                && renewed_packs.insert(*pack)
        };
        let mut old_packs: Vec<_> = statuses.extract_if(needs_renewal).collect();
        if !old_packs.is_empty() {
            self.renew_packs(requirement, &mut old_packs).await;
            let records = old_packs.iter().map(|(pack, s)| (*pack, IndexRecord::Pack(s.clone())));
            self.pack_index.write_records(records)?;
            statuses.extend(old_packs);
        }
        statuses.retain(|_, s| requirement.is_met_by(s) && s.renewed_at_ms >= min_renewed_at_ms);

        let mut unpacked = Vec::new();
        for (packs, inputs) in groups {
            if packs.is_empty() || !packs.iter().all(|pack| statuses.contains_key(pack)) {
                unpacked.extend(inputs.into_iter().map(|(input, _)| input));
                continue;
            }
            packs.iter().for_each(|pack| receipt.include_pack(requirement, &statuses[pack]));
            if pass == Pass::Later || packs.iter().any(|pack| renewed_packs.contains(pack)) {
                hints.extend(inputs.iter().map(|(input, extent)| {
                    let packs = packs.iter().map(|p| (*p, statuses[p].data_count)).collect();
                    (input.hash(), PackHint { packs, extent: extent.clone(), renewed_at_ms })
                }));
            }
            let objects = inputs.into_iter().map(|(input, e)| (shorten_hash(&input.hash()), e));
            receipt.listings.push(Listing {
                packs,
                objects: objects.collect(),
                non_upload_count: 0,
            });
        }
        Ok(unpacked)
    }

    /// Creates packs for all `inputs`, and adds them to the index.
    async fn pack_batch(
        &self,
        requirement: &Requirement,
        inputs: Vec<Input>,
        PackingOptions { priority, job, .. }: PackingOptions,
    ) -> Result<()> {
        let targets = &self.list_available_disks(requirement);
        let pack_bytes = self.choose_pack_bytes(requirement, targets.len())?;
        // One pack is encoded while another is sent, unless their fragments exceed the memory.
        let data_count = requirement.choose_data_count(targets.len()).unwrap_or(1);
        let fragment_bytes = pack_bytes * targets.len() as u64 / data_count as u64;
        let max_count =
            PIPELINE_MEMORY_FACTOR * self.get_max_pack_bytes() / (pack_bytes + fragment_bytes);
        let concurrency = (BATCH_BYTES / fragment_bytes).max(max_count.clamp(1, 2)) as usize;

        let groups = split_inputs(inputs, pack_bytes);
        let mut creations = Vec::new();
        for group in &groups {
            let plans = plan_packs(group, pack_bytes);
            let pack_count = plans.len();
            creations.extend(plans.into_iter().map(|plan| async move {
                let creation = async {
                    if job.is_some_and(|job| self.has_job_ended(job)) {
                        return Err(ArchiveError::Unavailable);
                    }
                    self.create_pack(requirement, targets.clone(), self.load_pieces(plan).await?)
                        .await
                };
                let new_pack = match priority {
                    Priority::Background => self.background.pace_creation(creation).await?,
                    Priority::Awaited => creation.await?,
                };
                Ok::<_, ArchiveError>((group, pack_count, new_pack))
            }));
        }
        let (mut creations, mut packs) =
            (stream::iter(creations).buffered(concurrency), Vec::new());
        while let Some((group, pack_count, new_pack)) = creations.try_next().await? {
            let NewPack { pack, status, extents } = new_pack;
            let mut records = vec![(pack, IndexRecord::Pack(status))];
            packs.push(pack);
            if packs.len() == pack_count {
                records.extend(group.iter().zip(extents).map(|(input, extent)| {
                    (input.hash(), IndexRecord::for_object(packs.clone(), Some(extent)))
                }));
                packs.clear();
            }
            self.pack_index.write_records(records.into_iter())?;
        }
        Ok(())
    }

    /// Reads the local copies, or fetches those that this node lacks.
    async fn load_pieces(&self, plan: PackPlan<'_>) -> Result<Vec<Piece>> {
        let (store, meter) = (self.store.clone(), TransferMeter::default());
        let find_position = move |hash: &Hash| {
            store.find_replica(hash).map_or(hash.get_prefix(), |replica| replica.position)
        };
        let inputs = match plan {
            PackPlan::Objects(inputs) => inputs,
            PackPlan::BlobRange { blob, offset, length } => {
                let bytes = self.replication.read_range(blob, offset, length, &meter).await?;
                let position = find_position(&blob.handle.hash);
                return Ok(vec![Piece { handle: blob.handle, position, bytes }]);
            }
        };
        let hashes: Vec<Hash> = inputs.iter().map(Input::hash).collect();
        let _pins: Vec<_> = hashes.iter().map(|hash| self.store.pin(*hash)).collect();
        let absent = inputs.iter().filter(|input| self.store.find_handle(&input.hash()).is_none());
        let absent: Vec<Location> = absent.map(|input| input.location.clone()).collect();
        if !absent.is_empty() {
            let results = self.replication.fetch_objects(absent, &meter).await;
            results.into_iter().try_for_each(|result| result)?;
        }
        let store = self.store.clone();
        let read_piece = move |hash: &Hash| {
            // A damaged copy has been dropped, so the next attempt fetches another.
            let object = store.read_object(hash)?.ok_or(ArchiveError::Unavailable)?;
            let (handle, bytes) = (object.handle(), object.bytes().clone());
            Ok(Piece { handle, position: find_position(hash), bytes })
        };
        self.tasks.run_blocking(move || hashes.iter().map(read_piece).collect()).await
    }
}
