//! Stripes a blob while its bytes arrive.
//!
//! The body is read once. The shard of a holder that fails or lags midway is rebuilt afterwards, and
//! if the stripe cannot be made full, the blob gets replicas.

use super::coding::{encode_row, split_chunks};
use super::messages::CacheBlob;
use super::sender::{CellPermits, ShardSender};
use super::{StripeLocation, StripeSurvey};
use crate::objects::{ObjectRecord, ReplacementLimit, UploadPhases, check_hash};
use crate::state::{State, log_storage_error};
use crate::{Grant, GrantState, StoreError};
use bytes::Bytes;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use hashfold_model::chunks::{combine_hashes, hash_subtree};
use hashfold_model::{
    CHUNK_BYTES, Handle, Hash, Kind, Layout, Map, Member, NodeIndex, NodeList, Object, Position,
    Stripe, StripeCode, TenantId,
};
use hashfold_store::{BlobWriter, ChunkHashes, Retention};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const CONCURRENT_BLOB_COUNT: usize = 8;

/// The holders of a blob that is about to be striped.
pub struct StripePlan {
    /// Its stripe has no hash yet.
    location: StripeLocation,
    /// The nodes that were passed over as slow or silent.
    bypassed_nodes: NodeList,
    phases: UploadPhases,
}

/// What the rows of one upload share.
struct StripeUpload {
    code: StripeCode,
    sender: ShardSender,
    /// `None` unless this node is one of the blob's first holders, and after a storage error.
    cache_writer: Mutex<Option<BlobWriter>>,
    /// By chunk index.
    chunk_hashes: Mutex<BTreeMap<u64, Hash>>,
}

impl StripeUpload {
    async fn store_row(
        self: Arc<Self>,
        state: &State,
        row: u64,
        chunks: Vec<Bytes>,
        permits: CellPermits,
    ) -> Option<()> {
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
        // The chunks share the cells' memory, which the permits cover only until it is sent.
        write_cache.await;
        self.sender.send_row(row, permits, move |index| cells[usize::from(index)].clone()).await;
        let is_recoverable = self.sender.count_targets() >= code.data_count.into()
            || self.cache_writer.lock().is_some();
        is_recoverable.then_some(())
    }
}

impl State {
    /// The holders for a new blob of about `size_bytes`, if it is to be striped and enough nodes have
    /// space.
    pub async fn plan_stripe(
        &self,
        grant: &Grant,
        position: Position,
        size_bytes: u64,
    ) -> Option<StripePlan> {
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
        let (mut phases, mut prompt_survey) = (UploadPhases::new(size_bytes), survey.clone());
        prompt_survey.bypasses_lagging_nodes = true;
        let prompt_survey = self.survey_stripe(prompt_survey).await;
        let survey = match prompt_survey.assign_shards() {
            Some(_) => prompt_survey,
            None => self.survey_stripe(survey).await,
        };
        let location = survey.assign_shards()?.location;
        let bypassed_nodes =
            NodeList::from_iter(survey.excluded_nodes.into_iter().chain(survey.silent_nodes));
        phases.bypassed_count = bypassed_nodes.len();
        phases.end_phase("plan");
        Some(StripePlan { location, bypassed_nodes, phases })
    }

    /// Unless the code has one parity shard, the upload still tolerates a failure afterwards.
    fn create_replacement_limit(
        &self,
        code: StripeCode,
        bypassed_nodes: NodeList,
    ) -> ReplacementLimit {
        let views = self.view.clone();
        let has_substitutes = Box::new(move |nodes: &[NodeIndex]| {
            views.borrow().can_hold_stripe(code, |member| {
                let is_passed_over =
                    nodes.iter().chain(&bypassed_nodes).any(|n| *n == member.index);
                member.can_hold_replicas() && !is_passed_over
            })
        });
        ReplacementLimit { max_count: usize::from(code.parity_count).max(2) - 1, has_substitutes }
    }

    /// Makes the stripe full although only `synced_nodes` have their shards. `slow_nodes` are not even
    /// asked, unless no others can take the missing shards.
    async fn replace_holders(
        self: &Arc<Self>,
        location: &StripeLocation,
        synced_nodes: &[NodeIndex],
        slow_nodes: NodeList,
    ) -> Option<StripeLocation> {
        let mut survey = StripeSurvey::new(location.clone());
        let failed_nodes = location.holders.iter().copied();
        survey
            .excluded_nodes
            .extend(failed_nodes.filter(|n| !synced_nodes.contains(n) && !slow_nodes.contains(n)));
        if !slow_nodes.is_empty() {
            let mut survey = survey.clone();
            survey.excluded_nodes.extend_from_slice(&slow_nodes);
            survey.silent_nodes = slow_nodes;
            if let Some(location) = self.complete_stripe(survey, false).await {
                return Some(location);
            }
        }
        self.complete_stripe(survey, false).await
    }

    /// Stores the blob that consists of `chunks`, of which there is at least one, and records `grant`.
    pub async fn store_stripe(
        self: &Arc<Self>,
        grant: &Grant,
        StripePlan { mut location, mut bypassed_nodes, mut phases }: StripePlan,
        expected_hash: Option<Hash>,
        chunks: BoxStream<'_, Result<Bytes, StoreError>>,
    ) -> Result<Handle, StoreError> {
        let Stripe { handle: planned, code, position } = location.stripe;
        let home = self.get_view().select_home(position).ok_or(StoreError::Unavailable)?;
        // A client that passes over the home uses the next holders. Without a plain copy, those would
        // read 12 shards to rebuild one. The copy must not take the space for this node's shard.
        let is_cached = self.get_view().select_holders(position).contains(&self.local_index)
            && self.store.has_space_for(2 * planned.size);
        let cache_writer = is_cached.then(|| self.store.create_blob_writer(None));
        let upload = Arc::new(StripeUpload {
            code,
            sender: ShardSender::new(
                self,
                grant.tenant,
                &location.stripe,
                (0..).zip(location.holders.clone()).collect(),
                self.create_replacement_limit(code, bypassed_nodes.clone()),
            ),
            cache_writer: Mutex::new(cache_writer.and_then(log_storage_error)),
            chunk_hashes: Mutex::default(),
        });
        let hashes = self.send_rows(&upload, chunks).await?;
        let handle = check_hash(expected_hash, hashes.handle())?;
        location.stripe.handle = handle;
        phases.end_phase("send");

        let record = ObjectRecord::without_placement(handle).with_grant(grant);
        if let Some(stored) = self.find_full_stripe(grant.tenant, handle.hash).await
            && self.commit_stripe(stored, record.clone()).await.is_ok()
        {
            return Ok(handle);
        }

        let _pin = self.store.pin(handle.hash);
        let finish_cache = async || {
            let writer = upload.cache_writer.lock().take()?;
            writer.finish(Some(handle.hash), Retention::Cached).await.ok()
        };
        let finish_shards = upload.sender.finish_shards(location.stripe, &hashes);
        let synced_nodes = if home == self.local_index {
            futures::join!(finish_shards, finish_cache()).0
        } else {
            let synced_nodes = finish_shards.await;
            if synced_nodes.len() < location.holders.len() {
                finish_cache().await;
            }
            synced_nodes
        };
        let lagging_nodes = upload.sender.fanout.list_lagging_nodes();
        drop(upload);
        phases.replaced_count = lagging_nodes.len();
        phases.end_phase("sync");
        bypassed_nodes.extend(lagging_nodes);
        let full_location = match synced_nodes.len() == location.holders.len() {
            true => Some(location.clone()),
            false => self.replace_holders(&location, &synced_nodes, bypassed_nodes).await,
        };
        phases.end_phase("rebuild");
        if let Some(location) = full_location
            && self.commit_stripe(location, record).await.is_ok()
        {
            phases.end_phase("record");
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
        let stripe_blob = |(blob, position): (Object, Position)| async move {
            let Handle { size, hash, .. } = blob.handle();
            let Some(plan) = self.plan_stripe(grant, position, size).await else {
                return Ok::<_, StoreError>(Some((blob, position)));
            };
            let chunks = blob.bytes().chunks(CHUNK_BYTES as usize);
            let chunks = Vec::from_iter(chunks.map(|chunk| Ok(blob.bytes().slice_ref(chunk))));
            self.store_stripe(grant, plan, Some(hash), stream::iter(chunks).boxed()).await?;
            Ok(None)
        };
        let mut results =
            stream::iter(blobs).map(stripe_blob).buffer_unordered(CONCURRENT_BLOB_COUNT);
        while let Some(unstriped_blob) = results.try_next().await? {
            objects.extend(unstriped_blob);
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
            let permits = upload.sender.reserve_row().await;
            writes.push(self.tasks.spawn_with_result(async move {
                upload.store_row(&state, row, chunks, permits).await
            }));
            while let Some(Some(result)) = writes.next().now_or_never() {
                check_write(result)?;
            }
        }
        writes.map(check_write).try_collect::<()>().await?;
        let hashes = Vec::from_iter(upload.chunk_hashes.lock().values().flat_map(|hash| hash.0));
        let handle = Handle { kind: Kind::Blob, size, hash: combine_hashes(&hashes) };
        ChunkHashes::new(handle, hashes.into()).map_err(|_| StoreError::Unavailable)
    }
}
