//! Packs the objects for which this node is the packer.

use crate::coding::Piece;
use crate::manifest::{Listing, shorten_hash};
use crate::pack_index::IndexRecord;
use crate::requirement::{PackStatus, Requirement};
use crate::state::State;
use crate::{ArchiveError, Priority, Result};
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{Hash, JobId, Kind, Location, Set};
use hashfold_replication::{TransferMeter, split_by_size};
use hashfold_store::CHUNK_BYTES;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// The most object bytes that a node packs at once, and so the largest pack of blobs. At 1,000
/// nodes a fragment then has 73 KiB, which outweighs the cost of its message.
pub const BATCH_BYTES: u64 = 32 << 20;
/// In a large cluster a packer starts a partial batch at most once in this time for each node.
/// Every node then receives at most 250 fragments of partial batches a second.
const PARTIAL_BATCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
/// How long a protection waits for others that could share its pack.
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
    pub async fn pack_objects(
        self: &Arc<Self>,
        requirement: &Requirement,
        inputs: Vec<Input>,
        PackingOptions { priority, is_deferrable, job }: PackingOptions,
    ) -> Result<Receipt> {
        self.initialize_horizon().await?;
        let mut receipt = Receipt::new(self.get_renewal_time_ms());
        let unpacked = self.collect_packed(requirement, inputs, &mut receipt).await?;
        let (unpacked_bytes, requested_at) =
            (unpacked.iter().map(Input::get_weight).sum(), Instant::now());
        if is_deferrable {
            self.check_immediate_packing(unpacked_bytes)?;
        }
        let combines_requests = self.transport.has_relays();
        let batches = split_inputs(unpacked, BATCH_BYTES);
        if combines_requests && let Some(last_batch) = batches.last() {
            self.background.push_awaited_inputs(last_batch);
            // Many clients protect their parts of one upload at once.
            if job.is_none() {
                sleep_until(
                    requested_at + GATHERING_TIME_PER_NODE * requirement.disks.len() as u32,
                )
                .await;
            }
        }
        for batch in batches {
            if priority == Priority::Background {
                self.background.yield_to_foreground().await;
            }
            let mut batch_start_time = self.batch_start_time.lock().await;
            if job.is_some_and(|job| self.has_job_ended(job)) {
                return Err(ArchiveError::Unavailable);
            }
            let batch = self.collect_packed(requirement, batch, &mut receipt).await?;
            if batch.is_empty() {
                continue;
            }
            let mut extras = Vec::new();
            if combines_requests {
                extras = self.fill_batch(requirement, &batch, *batch_start_time).await?;
            }
            let started_at = *batch_start_time.insert(Instant::now());
            match self.pack_batch(requirement, [&batch[..], &extras].concat(), priority).await {
                Err(ArchiveError::Missing(hash)) if extras.iter().any(|e| e.hash() == hash) => {
                    self.pack_batch(requirement, batch.clone(), priority).await?;
                }
                result => result?,
            }
            // Beside a job, each pack has had its own pause.
            if priority == Priority::Awaited || !self.background.has_running_job() {
                self.background.record_batch(started_at);
            }
            if !self.collect_packed(requirement, batch, &mut receipt).await?.is_empty() {
                return Err(ArchiveError::Unavailable);
            }
        }
        if priority == Priority::Awaited {
            self.packing_rate.record_request(unpacked_bytes, requested_at.elapsed());
        }
        let index = self.pack_index.clone();
        self.tasks.spawn(async move { _ = index.sync().await });
        Ok(receipt)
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
        let mut free_bytes = BATCH_BYTES.saturating_sub(batch.iter().map(Input::get_weight).sum());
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
                hashes.insert(input.hash()) && self.store.is_durable(&input.hash())
            });
            let unpacked = self.collect_packed(requirement, inputs, &mut Receipt::new(0)).await?;
            free_bytes -= unpacked.iter().map(Input::get_weight).sum::<u64>();
            extras.extend(unpacked);
        }
    }

    /// Adds the inputs that are in sufficient packs to `receipt`, and returns the others.
    async fn collect_packed(
        self: &Arc<Self>,
        requirement: &Requirement,
        inputs: Vec<Input>,
        receipt: &mut Receipt,
    ) -> Result<Vec<Input>> {
        let state = self.clone();
        let groups =
            self.tasks.run_blocking(move || state.pack_index.group_by_packs(inputs)).await?;
        let packs: Vec<Hash> = groups.keys().flatten().copied().collect();
        let mut statuses = self.pack_index.read_statuses(&packs)?;
        statuses.retain(|_, status| requirement.is_met_by(status));

        let min_renewed_at_ms = self.get_renewal_time_ms() - self.get_retention_ms() / 2;
        let mut old_packs: Vec<_> =
            statuses.extract_if(|_, status| status.renewed_at_ms < min_renewed_at_ms).collect();
        if !old_packs.is_empty() {
            self.renew_packs(requirement, &mut old_packs).await;
            old_packs.retain(|(_, status)| requirement.is_met_by(status));
            let records = old_packs.iter().map(|(pack, s)| (*pack, IndexRecord::Pack(s.clone())));
            self.pack_index.write_records(records)?;
            statuses.extend(old_packs);
        }

        let mut unpacked = Vec::new();
        for (packs, inputs) in groups {
            if packs.is_empty() || !packs.iter().all(|pack| statuses.contains_key(pack)) {
                unpacked.extend(inputs);
                continue;
            }
            packs.iter().for_each(|pack| receipt.include_pack(requirement, &statuses[pack]));
            let objects = inputs.iter().map(|input| shorten_hash(&input.hash())).collect();
            receipt.listings.push(Listing { packs, objects, non_upload_count: 0 });
        }
        Ok(unpacked)
    }

    /// Creates packs for all `inputs`, and adds them to the index.
    async fn pack_batch(
        &self,
        requirement: &Requirement,
        inputs: Vec<Input>,
        priority: Priority,
    ) -> Result<()> {
        let targets = &self.list_available_disks(requirement);
        let data_count = requirement.choose_data_count(targets.len());
        // Fragments of less than a chunk share segment files and syncs on their holders.
        let chunk_count = data_count.ok_or(ArchiveError::Unavailable)? as u64 * 7 / 8;
        let pack_bytes = (chunk_count * CHUNK_BYTES).clamp(CHUNK_BYTES, BATCH_BYTES);
        // The fragments in flight have about `BATCH_BYTES`, unless one pack has more.
        let fragment_bytes = pack_bytes * requirement.disks.len() as u64 / (chunk_count + 1);
        let concurrency = (BATCH_BYTES / fragment_bytes.max(1)).max(1) as usize;

        let groups = split_inputs(inputs, pack_bytes);
        let mut creations = Vec::new();
        for (group_index, group) in groups.iter().enumerate() {
            creations.extend(plan_packs(group, pack_bytes).into_iter().map(|plan| async move {
                let creation = async {
                    self.create_pack(requirement, targets.clone(), self.load_pieces(plan).await?)
                        .await
                };
                let (pack, status) = match priority {
                    Priority::Background => self.background.pace_creation(creation).await?,
                    Priority::Awaited => creation.await?,
                };
                Ok::<_, ArchiveError>((group_index, pack, status))
            }));
        }
        let mut creations = stream::iter(creations).buffered(concurrency);
        let mut packs_by_group = vec![Vec::new(); groups.len()];
        while let Some((group_index, pack, status)) = creations.try_next().await? {
            self.pack_index.write_records([(pack, IndexRecord::Pack(status))].into_iter())?;
            packs_by_group[group_index].push(pack);
        }
        for (group, packs) in groups.iter().zip(packs_by_group) {
            let records =
                group.iter().map(|input| (input.hash(), IndexRecord::Object(packs.clone())));
            self.pack_index.write_records(records)?;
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
