//! Places synced copies of objects on other nodes, and accepts theirs.

use crate::TransferMeter;
use crate::messages::{ReplicaOffer, ReplicaSource, StoreReplicas, StoredReplicas};
use crate::placement::SegmentCache;
use crate::quorum::{Acknowledgements, QuorumWrite, split_by_size};
use crate::state::{CallFailure, State, log_storage_error};
use crate::transfer::estimate_length;
use futures::{FutureExt, StreamExt, stream};
use hashfold_model::{Handle, Hash, Location, Map, NodeIndex, NodeList, Object, Position, Set};
use hashfold_store::is_large_blob;
use parking_lot::Mutex;
use smallvec::smallvec;
use std::sync::Arc;

/// An offer without its object's bytes.
const OFFER_BYTES: u64 = 64;
const MAX_CONFIRMATION_BYTES: u64 = 512 << 10;
/// The bytes that the receiver of one confirmation reads, unless one object is larger.
const MAX_VERIFICATION_BYTES: u64 = 8 << 20;
const CONCURRENT_CONFIRMATION_COUNT: usize = 256;
/// The receiver fetches a larger object in chunks.
const MAX_INLINE_BYTES: usize = 32 << 20;

/// An object to replicate.
#[derive(Clone)]
pub struct Offer {
    pub handle: Handle,
    pub position: Position,
    pub source: Source,
}

#[derive(Clone)]
pub enum Source {
    Memory(Object),
    LocalStore,
    /// Nodes that have the object.
    Nodes(NodeList),
    /// Nodes that have hashed and synced a new copy for this operation, and need not read it again.
    NewCopies(NodeList),
}

impl Offer {
    pub fn from_memory(object: Object, position: Position) -> Self {
        Self { handle: object.handle(), position, source: Source::Memory(object) }
    }

    pub fn from_local_store(handle: Handle, position: Position) -> Self {
        Self { handle, position, source: Source::LocalStore }
    }

    pub fn from_nodes(handle: Handle, position: Position, nodes: NodeList) -> Self {
        Self { handle, position, source: Source::Nodes(nodes) }
    }

    pub fn from_new_copies(handle: Handle, position: Position, nodes: NodeList) -> Self {
        Self { handle, position, source: Source::NewCopies(nodes) }
    }

    fn estimate_size_bytes(&self) -> u64 {
        OFFER_BYTES
            + match &self.source {
                Source::Memory(object) => object.bytes().len() as u64,
                _ => estimate_length(&self.handle),
            }
    }

    /// Reads a small local object, which saves the receiver a round trip. A handle does not show the
    /// length of a tree, so `read_bytes` counts and bounds what has been read for one message.
    fn encode(&self, state: &State, receiver: NodeIndex, read_bytes: &mut usize) -> ReplicaOffer {
        let object = match &self.source {
            Source::Memory(object) => Some(object.clone()),
            Source::LocalStore
                if !is_large_blob(&self.handle) && *read_bytes < MAX_INLINE_BYTES =>
            {
                let object = log_storage_error(state.store.read_object(&self.handle.hash));
                object.flatten().inspect(|object| *read_bytes += object.bytes().len())
            }
            _ => None,
        };
        let source = match (object, &self.source) {
            (Some(object), _) if object.bytes().len() <= MAX_INLINE_BYTES => {
                ReplicaSource::Inline(object.bytes().clone())
            }
            (_, Source::NewCopies(nodes)) if nodes.contains(&receiver) => ReplicaSource::Index,
            (_, Source::Nodes(nodes) | Source::NewCopies(nodes)) => {
                ReplicaSource::Nodes(nodes.clone())
            }
            _ => ReplicaSource::Nodes(smallvec![state.local_index]),
        };
        ReplicaOffer { handle: self.handle, position: self.position, source }
    }
}

/// A received offer whose inline bytes, if any, were verified.
enum VerifiedOffer {
    Object(Object, Position),
    Location(Location, Position),
    Index(Hash, Position),
    Invalid,
}

impl VerifiedOffer {
    fn get_hash(&self) -> Option<Hash> {
        match self {
            Self::Object(object, _) => Some(object.handle().hash),
            Self::Location(location, _) => Some(location.handle.hash),
            Self::Index(hash, _) => Some(*hash),
            Self::Invalid => None,
        }
    }

    fn new(ReplicaOffer { handle, position, source }: ReplicaOffer) -> Self {
        match source {
            ReplicaSource::Nodes(holders) => Self::Location(Location { handle, holders }, position),
            ReplicaSource::Index => Self::Index(handle.hash, position),
            ReplicaSource::Inline(bytes) => match Object::new(handle.kind, bytes) {
                Ok(object) if object.handle() == handle => Self::Object(object, position),
                _ => Self::Invalid,
            },
        }
    }
}

impl State {
    /// Stores each object on the first three nodes in its order that accept it.
    pub async fn replicate_objects(self: &Arc<Self>, offers: Arc<[Offer]>) -> Acknowledgements {
        self.replicate_bypassing(offers, &[]).await
    }

    /// Uses `bypassed_nodes` only if no other node will do.
    pub async fn replicate_bypassing(
        self: &Arc<Self>,
        offers: Arc<[Offer]>,
        bypassed_nodes: &[NodeIndex],
    ) -> Acknowledgements {
        let mut pins = Vec::new();
        for offer in offers.iter() {
            if let Source::Memory(object) = &offer.source
                && object.bytes().len() > MAX_INLINE_BYTES
            {
                pins.push(self.store.pin(offer.handle.hash));
                let object = object.clone();
                self.run_blocking(move |state| state.store.insert_cached(object)).await;
            }
        }
        let items = offers.iter().map(|offer| (offer.position, offer.estimate_size_bytes()));
        let mut router = self.create_router();
        bypassed_nodes.iter().for_each(|node| router.avoid_node(*node));
        let write = QuorumWrite::new(router, items, false);
        let new_copies = &Mutex::new(Map::<usize, NodeList>::default());
        let send = |node, indexes: Arc<[u32]>| {
            self.deliver_offers(node, offers.clone(), indexes.clone()).map(move |reply| {
                let StoredReplicas { rejected_offsets, new_offsets } = reply.ok()?;
                for index in new_offsets.iter().filter_map(|offset| indexes.get(*offset as usize)) {
                    new_copies.lock().entry(*index as usize).or_default().push(node);
                }
                Some(rejected_offsets)
            })
        };
        let mut acknowledgements = write.run(self, send).await;
        acknowledgements.new_copies = std::mem::take(&mut new_copies.lock());
        acknowledgements
    }

    /// Returns the offsets into `indexes` that `node` did not store.
    pub async fn send_offers(
        self: &Arc<Self>,
        node: NodeIndex,
        offers: Arc<[Offer]>,
        indexes: Arc<[u32]>,
    ) -> Result<Vec<u32>, CallFailure> {
        self.deliver_offers(node, offers, indexes).await.map(|reply| reply.rejected_offsets)
    }

    async fn deliver_offers(
        self: &Arc<Self>,
        node: NodeIndex,
        offers: Arc<[Offer]>,
        indexes: Arc<[u32]>,
    ) -> Result<StoredReplicas, CallFailure> {
        let selected = indexes.iter().map(|index| &offers[*index as usize]);
        if node == self.local_index {
            let offers = selected.map(|offer| {
                let holders = match &offer.source {
                    Source::Memory(object) => {
                        return VerifiedOffer::Object(object.clone(), offer.position);
                    }
                    Source::LocalStore => NodeList::new(),
                    Source::NewCopies(nodes) if nodes.contains(&node) => {
                        return VerifiedOffer::Index(offer.handle.hash, offer.position);
                    }
                    Source::Nodes(nodes) | Source::NewCopies(nodes) => nodes.clone(),
                };
                VerifiedOffer::Location(Location { handle: offer.handle, holders }, offer.position)
            });
            let offers = offers.collect();
            return self.store_replicas(offers).await.ok_or(CallFailure::Refused);
        }
        let (mut size_bytes, mut read_bytes) = (0, 0);
        for offer in selected {
            size_bytes += offer.estimate_size_bytes();
            if matches!(offer.source, Source::LocalStore) {
                read_bytes += offer.estimate_size_bytes();
            }
        }
        let encode_offers = move |state: &Arc<Self>| {
            let mut read_bytes = 0;
            let encode = |index: &u32| offers[*index as usize].encode(state, node, &mut read_bytes);
            indexes.iter().map(encode).collect()
        };
        let replicas = self.run_work(read_bytes, encode_offers).await;
        self.try_call(node, StoreReplicas { replicas }, size_bytes).await
    }

    /// Asks the listed nodes of each object to verify their synced copies. Moves no bytes, and
    /// returns the nodes that have an intact one.
    pub async fn confirm_replicas(
        self: &Arc<Self>,
        objects: &[(Handle, Position, NodeList)],
    ) -> Vec<NodeList> {
        self.query_copies(objects, true).await
    }

    /// Without `reads_copies`, a damaged copy may count. That must not justify a drop, or the
    /// acknowledgement of any copy but those of [`Source::NewCopies`].
    pub async fn query_copies(
        self: &Arc<Self>,
        objects: &[(Handle, Position, NodeList)],
        reads_copies: bool,
    ) -> Vec<NodeList> {
        let max_bytes = if reads_copies { MAX_VERIFICATION_BYTES } else { MAX_CONFIRMATION_BYTES };
        let get_size = |index: &usize| match reads_copies {
            true => OFFER_BYTES + estimate_length(&objects[*index].0),
            false => OFFER_BYTES,
        };
        let mut assignments = Map::<NodeIndex, Vec<usize>>::default();
        for (index, (_, _, nodes)) in objects.iter().enumerate() {
            nodes.iter().for_each(|node| assignments.entry(*node).or_default().push(index));
        }
        let mut calls = Vec::new();
        for (node, indexes) in &assignments {
            for (indexes, size_bytes) in split_by_size(indexes, max_bytes, get_size) {
                calls.push(async move {
                    let replicas = indexes.iter().map(|index| {
                        let (handle, position, _) = objects[*index];
                        let source = match reads_copies {
                            true => ReplicaSource::Nodes(smallvec![]),
                            false => ReplicaSource::Index,
                        };
                        ReplicaOffer { handle, position, source }
                    });
                    let request = StoreReplicas { replicas: replicas.collect() };
                    (*node, indexes, self.call(*node, request, size_bytes).await)
                });
            }
        }
        let mut replies = stream::iter(calls).buffer_unordered(CONCURRENT_CONFIRMATION_COUNT);
        let mut confirmed_nodes = vec![NodeList::new(); objects.len()];
        while let Some((node, indexes, reply)) = replies.next().await {
            let Some(StoredReplicas { rejected_offsets, .. }) = reply else { continue };
            let rejected_offsets = Set::from_iter(rejected_offsets);
            for (offset, index) in (0..).zip(indexes) {
                if !rejected_offsets.contains(&offset) {
                    confirmed_nodes[*index].push(node);
                }
            }
        }
        confirmed_nodes
    }

    async fn store_replicas(
        self: &Arc<Self>,
        offers: Vec<VerifiedOffer>,
    ) -> Option<StoredReplicas> {
        let _write = self.begin_write().await?;
        self.collector.cancel_marks(offers.iter().filter_map(VerifiedOffer::get_hash)).await;
        let mut rejected_offsets = Vec::new();
        let mut objects = Vec::new();
        let mut promotions = Vec::new();
        let mut downloads = Vec::new();
        let mut pins = Vec::new();
        let view = self.get_view();
        let mut is_holder = SegmentCache::new(&view, |position| {
            view.select_holders(position).contains(&self.local_index)
        });
        let mut has_misplaced_copy = false;
        let mut fallback_sources = Map::default();
        let (mut pending_replicas, mut new_offsets) = (Map::default(), Vec::new());
        for (offset, offer) in (0..).zip(offers) {
            let (hash, position) = match &offer {
                VerifiedOffer::Object(object, position) => (object.handle().hash, *position),
                VerifiedOffer::Location(location, position) => (location.handle.hash, *position),
                VerifiedOffer::Index(hash, position) => (*hash, *position),
                VerifiedOffer::Invalid => {
                    rejected_offsets.push(offset);
                    continue;
                }
            };
            // A copy that is being dropped must not justify another node's drop (I8).
            if self.repair.is_dropping_object(&hash) {
                rejected_offsets.push(offset);
                continue;
            }
            self.retired_parts.replicas.lock().remove(&hash);
            has_misplaced_copy |= !*is_holder.get(position);
            let handle = match &offer {
                VerifiedOffer::Object(object, _) => Some(object.handle()),
                VerifiedOffer::Location(location, _) => Some(location.handle),
                VerifiedOffer::Index(..) | VerifiedOffer::Invalid => None,
            };
            let is_new_blob =
                handle.as_ref().is_some_and(is_large_blob) && !self.store.is_durable(&hash);
            new_offsets.extend(is_new_blob.then_some(offset));
            match offer {
                VerifiedOffer::Object(object, _) => objects.push((object, position)),
                VerifiedOffer::Location(location, _) => {
                    if !location.holders.is_empty() {
                        if is_new_blob {
                            pending_replicas
                                .insert(offset, self.store.expect_replica(hash, position));
                        }
                        pins.push(self.store.pin(hash));
                        match self.store.find_handle(&hash) {
                            Some(_) => _ = fallback_sources.insert(hash, location),
                            None => downloads.push(location),
                        }
                    }
                    promotions.push((offset, hash, position));
                }
                VerifiedOffer::Index(..) if self.store.has_replica(&hash, position) => {}
                VerifiedOffer::Index(..) => promotions.push((offset, hash, position)),
                VerifiedOffer::Invalid => {}
            }
        }
        let insert_objects = async {
            if objects.is_empty() { Ok(()) } else { self.store.insert_durable(objects).await }
        };
        let promote_objects = async {
            if promotions.is_empty() {
                return Ok(Vec::new());
            }
            self.fetch_objects(downloads, &TransferMeter::default()).await;
            pending_replicas.values().try_for_each(|replica| replica.check_storage())?;
            promotions.retain(|(offset, ..)| {
                !pending_replicas.get(offset).is_some_and(|r| r.is_written())
            });
            let objects = promotions.iter().map(|(_, hash, position)| (*hash, *position));
            let mut absent_hashes = self.store.promote_objects(objects.clone().collect()).await?;
            // These had a local copy, which turned out to be damaged.
            let damaged_hashes: Set<Hash> =
                absent_hashes.extract_if(.., |hash| fallback_sources.contains_key(hash)).collect();
            if !damaged_hashes.is_empty() {
                let downloads = damaged_hashes.iter().map(|hash| fallback_sources[hash].clone());
                self.fetch_objects(downloads.collect(), &TransferMeter::default()).await;
                let objects = objects.filter(|(hash, _)| damaged_hashes.contains(hash));
                absent_hashes.extend(self.store.promote_objects(objects.collect()).await?);
            }
            Ok(absent_hashes)
        };
        let (inserted, absent_hashes) = futures::join!(insert_objects, promote_objects);
        if has_misplaced_copy {
            self.repair.request_substitute_handoff();
        }
        log_storage_error(inserted)?;
        let absent_hashes: Set<Hash> = log_storage_error(absent_hashes)?.into_iter().collect();
        let absent = promotions.iter().filter(|(_, hash, _)| absent_hashes.contains(hash));
        rejected_offsets.extend(absent.map(|(offset, _, _)| *offset));
        new_offsets.retain(|offset| !rejected_offsets.contains(offset));
        Some(StoredReplicas { rejected_offsets, new_offsets })
    }
}

pub async fn handle_store_replicas(
    state: Arc<State>,
    _sender: NodeIndex,
    request: StoreReplicas,
) -> Option<StoredReplicas> {
    let inline_lengths = request.replicas.iter().map(|offer| match &offer.source {
        ReplicaSource::Inline(bytes) => bytes.len() as u64,
        ReplicaSource::Nodes(_) | ReplicaSource::Index => 0,
    });
    let size_bytes = inline_lengths.sum();
    let verify = |_: &Arc<State>| request.replicas.into_iter().map(VerifiedOffer::new).collect();
    let offers = state.run_work(size_bytes, verify).await;
    state.store_replicas(offers).await
}
