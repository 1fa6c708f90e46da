//! Makes a stripe full, and records it.

use super::coding::{encode_row, split_chunks};
use super::messages::ConfirmShard;
use super::sender::ShardSender;
use super::survey::Assignment;
use super::{StripeLocation, StripeReader, StripeSurvey};
use crate::objects::{ObjectRecord, Offer};
use crate::state::{State, log_storage_error};
use crate::{TransferMeter, Unavailable};
use futures::{StreamExt, future::join_all, stream};
use hashfold_model::{Hash, Location, NodeIndex, NodeList, Position, Stripe, TenantId};
use hashfold_store::{Cell, ChunkHashes};
use smallvec::smallvec;
use std::{collections::BTreeMap, sync::Arc};

/// Each round replaces the nodes that failed in the previous one.
const MAX_ROUND_COUNT: usize = 4;
const CONCURRENT_VERIFICATION_COUNT: usize = 64;
/// No tenant has this ID, so rebuilt shards have their own share of a holder's incoming uploads.
const REPAIR_TENANT: TenantId = TenantId(u32::MAX);

impl State {
    /// Returns the holders that have not confirmed their shards. Those for which `reads_shard` is
    /// false may confirm a damaged one, which is acceptable only if they have just written or read it.
    pub(super) async fn confirm_shards(
        &self,
        StripeLocation { stripe, holders }: &StripeLocation,
        reads_shard: impl Fn(NodeIndex) -> bool,
    ) -> NodeList {
        let mut calls = Vec::new();
        for (index, &node) in (0..).zip(holders) {
            let request =
                ConfirmShard { id: stripe.get_shard_id(index), reads_shard: reads_shard(node) };
            let size_bytes = if request.reads_shard { stripe.get_shard_bytes() } else { 0 };
            calls.push(async move {
                self.call(node, request, size_bytes).await.is_none().then_some(node)
            });
        }
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Whether the holders confirm a full stripe, on disks that still count afterwards.
    pub(super) async fn confirm_stripe(
        &self,
        location: &StripeLocation,
        reads_shards: bool,
    ) -> bool {
        let list_incarnations = || {
            let view = self.get_view();
            let members = location.holders.iter().filter_map(|node| view.find_member(*node));
            view.is_full_stripe(location.stripe.code, &location.holders)
                .then(|| Vec::from_iter(members.map(|member| member.incarnation)))
        };
        let incarnations = list_incarnations();
        incarnations.is_some()
            && self.confirm_shards(location, |_| reads_shards).await.is_empty()
            && list_incarnations() == incarnations
    }

    /// Copies or rebuilds the shards that the first usable nodes in the stripe's order lack, and
    /// returns those nodes. With `reads_shards`, it also replaces damaged shards.
    pub async fn complete_stripe(
        self: &Arc<Self>,
        mut survey: StripeSurvey,
        reads_shards: bool,
    ) -> Option<StripeLocation> {
        for _ in 0..MAX_ROUND_COUNT {
            survey = self.survey_stripe(survey).await;
            let Assignment { location, missing_indexes } = survey.assign_shards()?;
            let targets = missing_indexes.iter().map(|i| (*i, location.holders[usize::from(*i)]));
            let targets = Vec::from_iter(targets);
            let new_nodes = self.write_shards(&survey, targets.clone()).await?;
            let reads_shard = |node| reads_shards && !new_nodes.contains(&node);
            let mut failed_nodes = self.confirm_shards(&location, reads_shard).await;
            if failed_nodes.is_empty() {
                return Some(location);
            }
            // A node whose old shard was damaged can take a new one.
            failed_nodes.retain(|node| targets.iter().any(|(_, target)| target == node));
            survey.prepare_repetition(failed_nodes);
        }
        None
    }

    /// Returns the nodes of `targets` that have synced their shards, or `None` if the blob is unreadable.
    pub(super) async fn write_shards(
        self: &Arc<Self>,
        survey: &StripeSurvey,
        targets: Vec<(u8, NodeIndex)>,
    ) -> Option<NodeList> {
        if targets.is_empty() {
            return Some(NodeList::new());
        }
        let (stripe, sources) = (survey.location.stripe, survey.list_sources());
        let (handle, indexes) = (stripe.handle, Vec::from_iter(targets.iter().map(|(i, _)| *i)));
        let _pin = self.store.pin(handle.hash);
        let can_copy = indexes.iter().all(|index| sources[usize::from(*index)].is_some());
        let reader = match can_copy || survey.is_decodable() {
            true => self.open_shards(stripe, sources).await,
            false => None,
        };
        let hashes = match &reader {
            Some(reader) => reader.chunk_hashes.clone(),
            None => {
                let location = Location { handle, holders: survey.list_replica_holders() };
                self.fetch_objects(vec![location], &TransferMeter::default()).await;
                let read = move |state: &Arc<Self>| state.store.read_chunk_hashes(&handle.hash);
                log_storage_error(self.run_blocking(read).await)??
            }
        };
        let sender = ShardSender::new(self, REPAIR_TENANT, &stripe, targets, Default::default());
        for row in (0..stripe.count_rows()).take_while(|_| sender.count_targets() > 0) {
            let permits = sender.reserve_row().await;
            let mut cells = match reader.as_ref().filter(|_| can_copy) {
                Some(reader) => self.copy_cells(reader, row, &indexes).await,
                None => None,
            };
            if cells.is_none() {
                cells = self.rebuild_cells(stripe, reader.as_ref(), &hashes, row).await;
            }
            let cells = cells?;
            sender.send_row(row, permits, move |index| cells[&index].clone()).await;
        }
        Some(sender.finish_shards(stripe, &hashes).await)
    }

    /// The cells keep their checksums, which their receivers verify.
    async fn copy_cells(
        self: &Arc<Self>,
        reader: &StripeReader,
        row: u64,
        indexes: &[u8],
    ) -> Option<BTreeMap<u8, Cell>> {
        let (mut cells, meter) = (BTreeMap::new(), TransferMeter::default());
        for &index in indexes {
            cells.insert(index, self.read_cell(reader, (index, row), None, &meter).await?);
        }
        Some(cells)
    }

    /// Encodes `row` from this node's plain copy or else from other shards, and verifies the result.
    async fn rebuild_cells(
        self: &Arc<Self>,
        stripe: Stripe,
        reader: Option<&StripeReader>,
        hashes: &ChunkHashes,
        row: u64,
    ) -> Option<BTreeMap<u8, Cell>> {
        let read_local_chunks = move |state: &Arc<Self>| {
            let read =
                |index| log_storage_error(state.store.read_chunk(&stripe.handle.hash, index))?;
            stripe.list_row_chunks(row).map(read).collect()
        };
        let chunks = match self.run_blocking(read_local_chunks).await {
            Some(chunks) => chunks,
            None => self.read_row(reader?, row, &TransferMeter::default()).await?,
        };
        let (hashes, range) = (hashes.clone(), stripe.get_row_range(row));
        let encode = move || {
            let cells = encode_row(stripe.code, row, chunks)?;
            let chunks = split_chunks(stripe.code, &cells, (range.end - range.start) as usize);
            let mut chunks = stripe.list_row_chunks(row).zip(chunks);
            log_storage_error(
                chunks.try_for_each(|(index, bytes)| hashes.verify_chunk(index, &bytes)),
            )?;
            Some((0..).zip(cells).collect())
        };
        self.tasks.run_blocking(encode).await
    }

    /// Writes `record` with the full stripe at `location`, unless a concurrent writer has recorded
    /// another full one.
    ///
    /// The holders confirm their shards after the write. One that collects or drops its shard later
    /// sees the record, and one that fails later is noticed by the record's holders.
    pub async fn commit_stripe(
        self: &Arc<Self>,
        mut location: StripeLocation,
        mut record: ObjectRecord,
    ) -> Result<(), Unavailable> {
        let hash = location.stripe.handle.hash;
        let (mut former_holders, mut min_generation) = (NodeList::new(), 0);
        let mut known = self.read_records::<ObjectRecord>(&[hash]).await.remove(0);
        for _ in 0..MAX_ROUND_COUNT {
            record.stripe = record.stripe.max(known.and_then(|known| known.stripe));
            former_holders.extend(record.list_holders());
            record.set_stripe(&location, min_generation);
            let merged = self.write_all_record_copies(hash, record.clone()).await?;
            let recorded = merged.locate_stripe(hash);
            let is_own = recorded.as_ref() == Some(&location);
            match recorded {
                Some(recorded) if self.confirm_stripe(&recorded, !is_own).await => {
                    if merged.is_unconfirmed() {
                        (location, min_generation) = (recorded, 1);
                    } else {
                        former_holders.extend(location.holders);
                        former_holders.retain(|node| !recorded.holders.contains(node));
                        former_holders.extend(merged.placement.holders);
                        self.announce_layout_change(hash, former_holders);
                        return Ok(());
                    }
                }
                _ => {
                    match self.complete_stripe(StripeSurvey::new(location.clone()), true).await {
                        Some(full_location) => location = full_location,
                        // The holders drop their shards in favour of a later stripe. The next round
                        // confirms that one, and does not override it.
                        None if self.has_later_stripe(hash, &merged).await => {
                            known = None;
                            continue;
                        }
                        None => return Err(Unavailable),
                    }
                }
            }
            known = Some(merged);
        }
        Err(Unavailable)
    }

    async fn has_later_stripe(self: &Arc<Self>, hash: Hash, record: &ObjectRecord) -> bool {
        let current = self.read_records::<ObjectRecord>(&[hash]).await.remove(0);
        current.is_some_and(|current| current.stripe > record.stripe)
    }

    /// Has the live holders of each stripe read their shards if it can spare none of them. A holder
    /// drops a damaged one.
    pub async fn verify_last_shards(&self, locations: Vec<StripeLocation>) {
        let (router, mut requests) = (self.create_router(), Vec::new());
        for StripeLocation { stripe, holders } in locations {
            let mut shards = Vec::from_iter((0..).zip(holders));
            shards.retain(|(_, node)| router.view().is_up(*node) && router.is_live(*node));
            if shards.len() == usize::from(stripe.code.data_count) {
                requests.extend(shards.into_iter().map(|(index, node)| (node, stripe, index)));
            }
        }
        let verify_shard = |(node, stripe, index): (NodeIndex, Stripe, u8)| async move {
            let request = ConfirmShard { id: stripe.get_shard_id(index), reads_shard: true };
            self.call(node, request, stripe.get_shard_bytes()).await;
        };
        stream::iter(requests)
            .for_each_concurrent(CONCURRENT_VERIFICATION_COUNT, verify_shard)
            .await
    }

    /// Decodes the blob into the cache, where the caller must have pinned it. If that fails, the
    /// receivers of the offer find the stripe by its record.
    pub(super) async fn create_replica_offer(
        self: &Arc<Self>,
        location: &StripeLocation,
        position: Position,
    ) -> Offer {
        let handle = location.stripe.handle;
        if self.store.find_handle(&handle.hash).is_none() && self.store.has_space_for(handle.size) {
            let blob = Location { handle, holders: Default::default() };
            Box::pin(self.download_blob(&blob, Some(location), &TransferMeter::default())).await;
        }
        Offer::from_nodes(handle, position, smallvec![self.local_index])
    }
}
