//! Stripes a blob while its bytes arrive.
//!
//! The body is read once. The shard of a holder that fails midway is rebuilt afterwards, and if the
//! stripe cannot be made full, the blob gets replicas.

use super::coding::{encode_row, split_chunks};
use super::messages::CacheBlob;
use super::sender::ShardSender;
use super::{StripeLocation, StripeSurvey};
use crate::objects::{ObjectRecord, check_hash};
use crate::state::{State, log_storage_error};
use crate::{Grant, GrantState, StoreError};
use bytes::Bytes;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use hashfold_model::chunks::{combine_hashes, hash_subtree};
use hashfold_model::{
    CHUNK_BYTES, Handle, Hash, Kind, Layout, Map, Member, Object, Position, Stripe, StripeCode,
    TenantId,
};
use hashfold_store::{BlobWriter, ChunkHashes, Retention};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const ROWS_IN_FLIGHT: usize = 2;

/// What the rows of one upload share.
struct StripeUpload {
    code: StripeCode,
    sender: ShardSender,
    /// `None` unless this node is the blob's home, and after a storage error.
    cache_writer: Mutex<Option<BlobWriter>>,
    /// By chunk index.
    chunk_hashes: Mutex<BTreeMap<u64, Hash>>,
}

impl StripeUpload {
    async fn store_row(self: Arc<Self>, state: &State, row: u64, chunks: Vec<Bytes>) -> Option<()> {
        let (code, row_bytes) = (self.code, chunks.iter().map(Bytes::len).sum());
        let encode = move || {
            let cells = encode_row(code, row, chunks)?;
            let chunks =
                (row * u64::from(code.data_count)..).zip(split_chunks(code, &cells, row_bytes));
            let chunks =
                chunks.map(|(index, bytes)| match row == 0 && row_bytes as u64 <= CHUNK_BYTES {
                    true => (index, Kind::Blob.hash_bytes(&bytes), bytes),
                    false => (index, hash_subtree(index, &bytes), bytes),
                });
            Some((Vec::from_iter(chunks), cells))
        };
        let (chunks, cells) = state.tasks.run_blocking(encode).await?;
        self.chunk_hashes.lock().extend(chunks.iter().map(|(index, hash, _)| (*index, *hash)));
        let upload = self.clone();
        let write_cache = state.tasks.run_blocking(move || {
            let Some(writer) = upload.cache_writer.lock().clone() else { return };
            let write = |(index, hash, bytes)| writer.write_hashed_chunk(index, hash, bytes);
            if chunks.into_iter().try_for_each(write).is_err() {
                *upload.cache_writer.lock() = None;
            }
        });
        let send_cells = self.sender.send_row(row, |index| cells[usize::from(index)].clone());
        futures::join!(send_cells, write_cache);
        let is_recoverable = self.sender.count_targets() >= code.data_count.into()
            || self.cache_writer.lock().is_some();
        is_recoverable.then_some(())
    }
}

impl State {
    /// The holders for a new blob of about `size_bytes`, if it is to be striped and enough nodes have
    /// space. The stripe has no hash yet.
    pub async fn plan_stripe(
        &self,
        grant: &Grant,
        position: Position,
        size_bytes: u64,
    ) -> Option<StripeLocation> {
        let code = self.select_stripe_code(size_bytes, grant)?;
        let handle = Handle { kind: Kind::Blob, size: size_bytes, hash: Hash::default() };
        let location = StripeLocation {
            stripe: Stripe { handle, code, position },
            holders: Default::default(),
        };
        let (mut survey, slow_nodes) = (StripeSurvey::new(location), self.list_slow_nodes());
        let is_fast_holder = |m: &Member| m.can_hold_replicas() && !slow_nodes.contains(&m.index);
        if self.get_view().can_hold_stripe(code, is_fast_holder) {
            survey.excluded_nodes = slow_nodes;
        }
        Some(self.survey_stripe(survey).await.assign_shards()?.location)
    }

    /// Stores the blob that consists of `chunks`, of which there is at least one, and records `grant`.
    pub async fn store_stripe(
        self: &Arc<Self>,
        grant: &Grant,
        mut location: StripeLocation,
        expected_hash: Option<Hash>,
        chunks: BoxStream<'_, Result<Bytes, StoreError>>,
    ) -> Result<Handle, StoreError> {
        let Stripe { handle: planned, code, position } = location.stripe;
        let home = self.get_view().select_home(position).ok_or(StoreError::Unavailable)?;
        // The cached copy must not take the space for this node's shard.
        let is_cached = home == self.local_index && self.store.has_space_for(2 * planned.size);
        let cache_writer = is_cached.then(|| self.store.create_blob_writer(None));
        let upload = Arc::new(StripeUpload {
            code,
            sender: ShardSender::new(
                self,
                grant.tenant,
                (0..).zip(location.holders.clone()).collect(),
            ),
            cache_writer: Mutex::new(cache_writer.and_then(log_storage_error)),
            chunk_hashes: Mutex::default(),
        });
        let hashes = self.send_rows(&upload, chunks).await?;
        let handle = check_hash(expected_hash, hashes.handle())?;
        location.stripe.handle = handle;

        let record = ObjectRecord::without_placement(handle).with_grant(grant);
        if let Some(stored) = self.find_full_stripe(grant.tenant, handle.hash).await
            && self.commit_stripe(stored, record.clone()).await.is_ok()
        {
            return Ok(handle);
        }

        let _pin = self.store.pin(handle.hash);
        let finish_cache = async {
            let writer = upload.cache_writer.lock().take()?;
            writer.finish(Some(handle.hash), Retention::Cached).await.ok()
        };
        let (synced_nodes, _) =
            futures::join!(upload.sender.finish_shards(location.stripe, &hashes), finish_cache);
        let mut survey = StripeSurvey::new(location.clone());
        survey
            .excluded_nodes
            .extend(location.holders.iter().copied().filter(|n| !synced_nodes.contains(n)));
        let full_location = match survey.excluded_nodes.is_empty() {
            true => Some(location.clone()),
            false => self.complete_stripe(survey, false).await,
        };
        if let Some(location) = full_location
            && self.commit_stripe(location, record).await.is_ok()
        {
            if home != self.local_index {
                let state = self.clone();
                self.tasks
                    .spawn(async move { _ = state.call(home, CacheBlob { handle }, 0).await });
            }
            return Ok(handle);
        }
        let offer = self.create_replica_offer(&location, position).await;
        self.store_offers(grant, Arc::new([offer]), &Map::default(), None).await.map(|()| handle)
    }

    /// The verified stripe of a blob that `tenant` has already. A second one would only replace it.
    async fn find_full_stripe(
        self: &Arc<Self>,
        tenant: TenantId,
        hash: Hash,
    ) -> Option<StripeLocation> {
        let record = self.read_records::<ObjectRecord>(&[hash]).await.pop()??;
        let state = self.get_grant_state(Some(tenant), hash, &record).ok()?;
        let location = record.locate_stripe(hash).filter(|_| state != GrantState::Revoked)?;
        self.confirm_stripe(&location, true).await.then_some(location)
    }

    /// Stripes those of `objects` for which the policy says so, and returns the others.
    pub async fn stripe_objects(
        self: &Arc<Self>,
        grant: &Grant,
        mut objects: Vec<(Object, Position)>,
    ) -> Result<Vec<(Object, Position)>, StoreError> {
        let policy = self.get_storage_policy();
        let blobs = Vec::from_iter(objects.extract_if(.., |(object, _)| {
            let Handle { kind, size, .. } = object.handle();
            kind == Kind::Blob && grant.select_layout(&policy, size) == Layout::Stripes
        }));
        for (blob, position) in blobs {
            let Handle { size, hash, .. } = blob.handle();
            let Some(location) = self.plan_stripe(grant, position, size).await else {
                objects.push((blob, position));
                continue;
            };
            let chunks = blob.bytes().chunks(CHUNK_BYTES as usize);
            let chunks = Vec::from_iter(chunks.map(|chunk| Ok(blob.bytes().slice_ref(chunk))));
            self.store_stripe(grant, location, Some(hash), stream::iter(chunks).boxed()).await?;
        }
        Ok(objects)
    }

    async fn send_rows(
        self: &Arc<Self>,
        upload: &Arc<StripeUpload>,
        chunks: BoxStream<'_, Result<Bytes, StoreError>>,
    ) -> Result<ChunkHashes, StoreError> {
        let mut rows = chunks.try_chunks(upload.code.data_count.into());
        let (mut writes, mut size) = (FuturesUnordered::new(), 0);
        let check_write =
            |result: Option<Option<()>>| result.flatten().ok_or(StoreError::Unavailable);
        while let Some(chunks) = rows.try_next().await.map_err(|error| error.1)? {
            let (state, upload, row) =
                (self.clone(), upload.clone(), size / upload.code.get_row_bytes());
            size += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
            let permit = self.stripes.sending_permits.clone().acquire_owned().await;
            writes.push(self.tasks.spawn_with_result(async move {
                let _permit = permit;
                upload.store_row(&state, row, chunks).await
            }));
            if writes.len() == ROWS_IN_FLIGHT {
                check_write(writes.next().await.flatten())?;
            }
        }
        writes.map(check_write).try_collect::<()>().await?;
        let hashes = Vec::from_iter(upload.chunk_hashes.lock().values().flat_map(|hash| hash.0));
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&hashes) };
        ChunkHashes::new(handle, hashes.into()).map_err(|_| StoreError::Unavailable)
    }
}
