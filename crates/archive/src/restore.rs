//! Restores objects from packs.
//!
//! A pack's name selects the node that decodes it. So concurrent restorations meet there, and the
//! later ones find their objects stored.

use crate::coding::Extent;
use crate::manifest::{Listing, Manifest, ShortHash, shorten_hash};
use crate::protect::select_node;
use crate::reading::verify_piece;
use crate::{ArchiveError, Result, state::State};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hashfold_model::{Coverage, Handle, Hash, Kind, Map, Object, Position, Set};
use hashfold_replication::{ExpectedBlob, FencingToken, StoreError};
use hashfold_transport::{Lane, Rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::{sync::Semaphore, time::Instant};

/// A node that dies fails its call at once, so this bounds only a node that is stuck.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(3600);
const CONCURRENT_DECODE_COUNT: usize = 2;
/// The mean number of one restoration's requests at a node. More would weaken their order.
const REQUESTS_PER_NODE: usize = 4;
const ATTEMPT_COUNT: usize = 3;
/// A node forgets the packs that it has decoded after this many.
const MAX_REMEMBERED_PACK_COUNT: usize = 1 << 14;

/// Objects of a manifest, each with whether it may be an upload.
pub type CoveredObjects = BTreeMap<Hash, bool>;

/// Receives the hashes of blobs once they are readable.
pub type ReportBlobs<'a> = &'a (dyn Fn(Vec<Hash>) + Sync);

/// What one node has done since its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestorationCounts {
    /// Decodings of a pack or of a part of one, also for manifests and refills.
    pub decoding_count: u64,
    pub decoded_bytes: u64,
    pub restored_object_count: u64,
}

pub struct Restorer {
    decode_permits: Semaphore,
    /// For virtual copies, which a restoration that holds one of `decode_permits` may read.
    pub load_permits: Semaphore,
    /// Each is held while its pack is decoded, and tells whether a restoration has preceded.
    pack_locks: Mutex<Map<Hash, Arc<tokio::sync::Mutex<bool>>>>,
    /// The last packed manifest, since a job restores in several calls.
    manifest: Mutex<Option<(Hash, Arc<Vec<Listing>>)>>,
    counts: Mutex<RestorationCounts>,
}

impl Default for Restorer {
    fn default() -> Self {
        let (pack_locks, manifest, counts) = Default::default();
        Self {
            decode_permits: Semaphore::new(CONCURRENT_DECODE_COUNT),
            load_permits: Semaphore::new(CONCURRENT_DECODE_COUNT),
            pack_locks,
            manifest,
            counts,
        }
    }
}

impl Restorer {
    pub fn get_counts(&self) -> RestorationCounts {
        *self.counts.lock()
    }

    pub fn record_decoding(&self, size_bytes: usize) {
        let mut counts = self.counts.lock();
        counts.decoding_count += 1;
        counts.decoded_bytes += size_bytes as u64;
    }

    fn open_pack_lock(&self, pack: Hash) -> Arc<tokio::sync::Mutex<bool>> {
        let mut locks = self.pack_locks.lock();
        if locks.len() >= MAX_REMEMBERED_PACK_COUNT {
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        }
        locks.entry(pack).or_default().clone()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PackedObject {
    may_be_upload: bool,
    extent: Option<Extent>,
}

/// Some objects of a [`Listing`].
#[derive(Clone, Serialize, Deserialize)]
pub struct PackGroup {
    pub packs: Vec<Hash>,
    pub objects: BTreeMap<Hash, PackedObject>,
}

#[derive(Clone, Serialize, Deserialize)]
struct RestoreObjects {
    token: FencingToken,
    group: PackGroup,
    /// Objects get only virtual copies unless their replicas leave space for jobs.
    needs_headroom: bool,
}

impl Rpc for RestoreObjects {
    const METHOD: u16 = 320;
    const LANE: Lane = Lane::Small;
    /// The objects that were in the packs, and are readable.
    type Reply = Result<Vec<Handle>>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(|state, request: RestoreObjects| async move {
        state.restore_group(request).await
    });
}

pub fn list_blob_hashes<'a>(handles: impl Iterator<Item = &'a Handle>) -> Vec<Hash> {
    handles.filter(|handle| handle.kind == Kind::Blob).map(|handle| handle.hash).collect()
}

fn is_stored<T>(result: std::result::Result<T, StoreError>) -> bool {
    result.inspect_err(|error| tracing::warn!(%error, "cannot store restored objects")).is_ok()
}

impl State {
    pub async fn restore_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
        report_blobs: ReportBlobs<'_>,
    ) -> Result<()> {
        let restored_hashes =
            self.restore_covered_objects(coverage, token, hashes, report_blobs).await?;
        let missing_hash = hashes.iter().find(|hash| !restored_hashes.contains(*hash));
        missing_hash.map_or(Ok(()), |hash| Err(ArchiveError::Missing(*hash)))
    }

    /// Like [`Self::group_listed_objects`], but a lost manifest covers nothing.
    async fn group_covered_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Result<Vec<PackGroup>> {
        match self.group_listed_objects(coverage, hashes).await {
            Err(ArchiveError::Lost) => Ok(Vec::new()),
            result => result,
        }
    }

    /// Groups those of `hashes` that `coverage` lists by their packs, in the order of each group's
    /// first hash.
    pub async fn group_listed_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Result<Vec<PackGroup>> {
        let (Coverage::Packs { manifest, .. }, [_, ..]) = (coverage, hashes) else {
            return Ok(Vec::new());
        };
        let mut candidates = Map::<ShortHash, Vec<usize>>::default();
        for (rank, hash) in hashes.iter().enumerate() {
            candidates.entry(shorten_hash(hash)).or_default().push(rank);
        }
        let (listings, mut groups) = (self.read_listings(manifest).await?, BTreeMap::new());
        for listing in listings.iter() {
            for (index, (object, extent)) in listing.objects.iter().enumerate() {
                for &rank in candidates.get(object).into_iter().flatten() {
                    let (first_rank, objects) =
                        groups.entry(&listing.packs).or_insert((rank, BTreeMap::new()));
                    *first_rank = rank.min(*first_rank);
                    let may_be_upload = index >= listing.non_upload_count;
                    objects.insert(
                        hashes[rank],
                        PackedObject { may_be_upload, extent: extent.clone() },
                    );
                }
            }
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(_, (first_rank, _))| *first_rank);
        let groups = groups
            .into_iter()
            .map(|(packs, (_, objects))| PackGroup { packs: packs.clone(), objects });
        Ok(groups.collect())
    }

    pub async fn find_covered_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Result<CoveredObjects> {
        let groups = self.group_covered_objects(coverage, hashes).await?;
        let objects = groups.into_iter().flat_map(|group| group.objects);
        Ok(objects.map(|(hash, object)| (hash, object.may_be_upload)).collect())
    }

    pub async fn restore_covered_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
        report_blobs: ReportBlobs<'_>,
    ) -> Result<Set<Hash>> {
        let covered_objects = self.find_covered_objects(coverage, hashes).await?;
        let mut hashes = hashes.to_vec();
        hashes.retain(|hash| covered_objects.contains_key(hash));
        self.replication.omit_removed_objects(token, &mut hashes).await;
        let groups = self.group_covered_objects(coverage, &hashes).await?;
        let (pack_count, started_at) = (groups.len(), Instant::now());
        let window = REQUESTS_PER_NODE * self.list_available_nodes().len().max(1);
        let needs_headroom = pack_count > 0 && self.needs_headroom(coverage);
        let mut calls = stream::iter(groups)
            .map(|group| self.delegate_restoration(RestoreObjects { token, group, needs_headroom }))
            .buffer_unordered(window);
        let (mut restored_hashes, mut failed_count) = (Set::default(), 0);
        // After a window of failures, the remaining packs would fail too.
        while failed_count < window
            && let Some(result) = calls.next().await
        {
            let handles = result.inspect_err(|_| failed_count += 1).unwrap_or_default();
            restored_hashes.extend(handles.iter().map(|handle| handle.hash));
            report_blobs(list_blob_hashes(handles.iter()));
        }
        if pack_count > 0 {
            let (object_count, duration) = (restored_hashes.len(), started_at.elapsed());
            tracing::info!(
                object_count,
                pack_count,
                failed_count,
                ?duration,
                "restored objects from packs"
            );
        }
        (failed_count == 0).then_some(restored_hashes).ok_or(ArchiveError::Unavailable)
    }

    /// Tries the nodes that the pack's name selects. This node makes the last attempt.
    async fn delegate_restoration(&self, request: RestoreObjects) -> Result<Vec<Handle>> {
        let mut failed_nodes = Vec::new();
        for attempt in 1..=ATTEMPT_COUNT {
            let mut nodes = self.list_available_nodes();
            nodes.retain(|node| !failed_nodes.contains(node) && attempt < ATTEMPT_COUNT);
            let node = select_node(&request.group.packs[0], nodes.into_iter());
            let node = node.unwrap_or(self.transport.get_local_index());
            match self.call_nodes([(node, request.clone())], RESTORE_TIMEOUT).await.pop() {
                Some(Some(Ok(handles))) => return Ok(handles),
                Some(Some(Err(ArchiveError::Lost))) => return Ok(Vec::new()),
                _ => failed_nodes.push(node),
            }
        }
        Err(ArchiveError::Unavailable)
    }

    pub async fn read_listings(&self, manifest: &[u8]) -> Result<Arc<Vec<Listing>>> {
        let (pack, hash) = match Manifest::decode(manifest).ok_or(ArchiveError::Unavailable)? {
            Manifest::Listings(listings) => return Ok(Arc::new(listings)),
            Manifest::Packed { pack, hash } => (pack, hash),
            Manifest::Outputs { manifest, .. } => {
                return Box::pin(self.read_listings(&manifest)).await;
            }
        };
        let lock = self.restorer.open_pack_lock(pack);
        let _decoding = lock.lock().await;
        if let Some((_, listings)) =
            self.restorer.manifest.lock().clone().filter(|(h, _)| *h == hash)
        {
            return Ok(listings);
        }
        let bytes = self.read_pieces(pack).await?.pop().map(|piece| piece.bytes);
        let bytes = bytes.filter(|bytes| Kind::Blob.hash_bytes(bytes) == hash);
        let Some(Manifest::Listings(listings)) = bytes.as_deref().and_then(Manifest::decode) else {
            return Err(ArchiveError::Unavailable);
        };
        Ok(self.restorer.manifest.lock().insert((hash, Arc::new(listings))).1.clone())
    }

    /// Restores the objects of `group` that no earlier request has restored.
    async fn restore_group(self: &Arc<Self>, request: RestoreObjects) -> Result<Vec<Handle>> {
        let RestoreObjects { token, mut group, needs_headroom } = request;
        let lock = self.restorer.open_pack_lock(group.packs[0]);
        let (mut was_decoded, mut handles) = (lock.lock().await, Vec::new());
        if *was_decoded {
            let hashes = Vec::from_iter(group.objects.keys().copied());
            handles = self.find_stored_objects(token.tenant, &hashes).await;
            handles.iter().for_each(|handle| _ = group.objects.remove(&handle.hash));
        }
        if !group.objects.is_empty() {
            let _permit = self.restorer.decode_permits.acquire().await;
            // A failure may leave an object with too few copies, which must not count as restored.
            *was_decoded = false;
            let restored = match group.packs[..] {
                [_] => self.restore_whole_objects(token, &group, needs_headroom).await?,
                _ => Vec::from_iter(self.restore_split_blob(token, &group, needs_headroom).await?),
            };
            *was_decoded = true;
            self.restorer.counts.lock().restored_object_count += restored.len() as u64;
            handles.extend(restored);
        }
        Ok(handles)
    }

    /// Every object is verified against its hash.
    pub async fn decode_objects(
        &self,
        pack: Hash,
        requested: &BTreeMap<Hash, PackedObject>,
    ) -> Result<Vec<(Object, Position)>> {
        let extents = requested.iter().map(|(hash, object)| Some((*hash, object.extent.clone()?)));
        if let Some(extents) = extents.collect() {
            self.read_objects(pack, extents).await
        } else {
            let mut pieces = self.read_pieces(pack).await?;
            pieces.retain(|piece| requested.contains_key(&piece.handle.hash));
            let verify_all =
                move || pieces.into_iter().map(verify_piece).collect::<Option<Vec<_>>>();
            self.tasks.run_blocking(verify_all).await.ok_or(ArchiveError::Unavailable)
        }
    }

    async fn restore_whole_objects(
        self: &Arc<Self>,
        token: FencingToken,
        group: &PackGroup,
        needs_headroom: bool,
    ) -> Result<Vec<Handle>> {
        let objects = self.decode_objects(group.packs[0], &group.objects).await?;
        let size_bytes = objects.iter().map(|(object, _)| object.bytes().len() as u64).sum();
        let may_store = !needs_headroom || self.has_headroom(size_bytes);
        let handles = objects.iter().map(|(object, _)| object.handle()).collect();
        let (uploads, others) = (objects.into_iter())
            .partition(|(object, _)| group.objects[&object.handle().hash].may_be_upload);
        let store_objects = |may_be_upload, objects: Vec<(Object, Position)>| async move {
            if objects.is_empty() {
                return Ok(());
            }
            let grant = token.create_restoration_grant(may_be_upload);
            let handles = objects.iter().map(|(object, at)| (object.handle(), *at)).collect();
            if may_store && is_stored(self.replication.restore_objects(&grant, objects).await) {
                return Ok(());
            }
            self.add_virtual_copies(&grant, group, handles).await
        };
        let result = store_objects(true, uploads).await.and(store_objects(false, others).await);
        result.map(|()| handles)
    }

    /// Restores the one blob that fills the packs of `group`. Storing it verifies its hash.
    async fn restore_split_blob(
        self: &Arc<Self>,
        token: FencingToken,
        group: &PackGroup,
        needs_headroom: bool,
    ) -> Result<Option<Handle>> {
        let first = self.read_pieces(group.packs[0]).await?.pop();
        let Some(first) = first.filter(|piece| group.objects.contains_key(&piece.handle.hash))
        else {
            return Ok(None);
        };
        let Handle { hash, size, .. } = first.handle;
        let rest = stream::iter(group.packs[1..].to_vec()).then(|pack| self.read_blob_range(pack));
        let body = stream::iter([Ok(first.bytes)]).chain(rest);
        let expected = ExpectedBlob { hash: Some(hash), size_bytes: Some(size) };
        let grant = token.create_restoration_grant(group.objects[&hash].may_be_upload);
        let grants = self.replication.select_restoration_grants(&grant, &[hash]).await;
        let result = match !needs_headroom || self.has_headroom(size) {
            true => self.replication.store_stream(&grants[0], first.position, expected, body).await,
            false => Err(StoreError::Unavailable),
        };
        let Err(error) = result else { return Ok(Some(first.handle)) };
        for pack in &group.packs {
            if self.is_pack_lost(*pack).await {
                return Err(ArchiveError::Lost);
            }
        }
        // A virtual copy would have the same unreadable part.
        if !matches!(error, StoreError::Unavailable) {
            tracing::warn!(%error, %hash, "cannot decode a blob from its packs");
            return Err(ArchiveError::Unavailable);
        }
        self.add_virtual_copies(&grant, group, vec![(first.handle, first.position)]).await?;
        Ok(Some(first.handle))
    }

    pub async fn read_blob_range(&self, pack: Hash) -> std::io::Result<Bytes> {
        let mut pieces = self.read_pieces(pack).await.map_err(std::io::Error::other)?;
        Ok(pieces.pop().map(|piece| piece.bytes).unwrap_or_default())
    }
}
