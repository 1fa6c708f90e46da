//! Restores objects from packs. The decoding is spread over the available nodes.

use crate::coding::Piece;
use crate::manifest::{Listing, Manifest, ShortHash, shorten_hash};
use crate::{ArchiveError, Result, state::State};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hashfold_model::{Coverage, Hash, Kind, Map, Object, Set};
use hashfold_replication::{ExpectedBlob, FencingToken};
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
/// Bounds the requests that wait at a node, which counts toward their timeout.
const REQUESTS_PER_NODE: usize = 32;
const ATTEMPT_COUNT: usize = 3;

/// Objects of a manifest, each with whether it may be an upload.
pub type CoveredObjects = BTreeMap<Hash, bool>;

pub struct Restorer {
    decode_permits: Semaphore,
    /// The last packed manifest, since a job restores in several calls.
    manifest: Mutex<Option<(Hash, Arc<Vec<Listing>>)>>,
}

impl Default for Restorer {
    fn default() -> Self {
        Self { decode_permits: Semaphore::new(CONCURRENT_DECODE_COUNT), manifest: Mutex::default() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct RestoreObjects {
    token: FencingToken,
    /// As in a [`Listing`].
    packs: Vec<Hash>,
    objects: CoveredObjects,
}

impl Rpc for RestoreObjects {
    const METHOD: u16 = 320;
    const LANE: Lane = Lane::Small;
    /// The hashes that were in the packs, and are restored.
    type Reply = Result<Vec<Hash>>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(|state, request: RestoreObjects| async move {
        let _permit = state.restorer.decode_permits.acquire().await;
        state.restore_from_packs(request).await
    });
}

impl State {
    pub async fn restore_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
    ) -> Result<()> {
        let restored_hashes = self.restore_covered_objects(coverage, token, hashes).await?;
        let missing_hash = hashes.iter().find(|hash| !restored_hashes.contains(*hash));
        missing_hash.map_or(Ok(()), |hash| Err(ArchiveError::Missing(*hash)))
    }

    /// Groups those of `hashes` that `coverage` covers by their packs.
    async fn group_covered_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Result<BTreeMap<Vec<Hash>, CoveredObjects>> {
        let mut groups = BTreeMap::<_, CoveredObjects>::new();
        let (Coverage::Packs { manifest, .. }, [_, ..]) = (coverage, hashes) else {
            return Ok(groups);
        };
        let mut candidates = Map::<ShortHash, Vec<Hash>>::default();
        hashes
            .iter()
            .for_each(|hash| candidates.entry(shorten_hash(hash)).or_default().push(*hash));
        for listing in self.read_listings(manifest).await?.iter() {
            for (index, object) in listing.objects.iter().enumerate() {
                for hash in candidates.get(object).into_iter().flatten() {
                    let may_be_upload = index >= listing.non_upload_count;
                    groups.entry(listing.packs.clone()).or_default().insert(*hash, may_be_upload);
                }
            }
        }
        Ok(groups)
    }

    pub async fn find_covered_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Result<CoveredObjects> {
        Ok(self.group_covered_objects(coverage, hashes).await?.into_values().flatten().collect())
    }

    pub async fn restore_covered_objects(
        &self,
        coverage: &Coverage,
        token: FencingToken,
        hashes: &[Hash],
    ) -> Result<Set<Hash>> {
        let covered_objects = self.find_covered_objects(coverage, hashes).await?;
        let mut hashes = Vec::from_iter(covered_objects.into_keys());
        self.replication.omit_removed_objects(token, &mut hashes).await;
        let groups = self.group_covered_objects(coverage, &hashes).await?;
        let create_request = |(packs, objects)| RestoreObjects { token, packs, objects };
        let requests: Vec<_> = groups.into_iter().map(create_request).collect();
        let (mut restored_hashes, started_at) = (Set::default(), Instant::now());
        for round in requests.chunks(REQUESTS_PER_NODE * self.get_view().members().len().max(1)) {
            restored_hashes.extend(self.delegate_restoration(round.to_vec()).await?);
        }
        if !restored_hashes.is_empty() {
            let (object_count, pack_count) = (restored_hashes.len(), requests.len());
            let duration = started_at.elapsed();
            tracing::info!(object_count, pack_count, ?duration, "restored objects from packs");
        }
        Ok(restored_hashes)
    }

    /// Spreads `requests` evenly over the available nodes, and those that fail over the remaining
    /// nodes. This node makes the last attempt. Returns the restored hashes.
    async fn delegate_restoration(&self, mut requests: Vec<RestoreObjects>) -> Result<Set<Hash>> {
        let (mut restored_hashes, mut failed_nodes) = (Set::default(), Set::default());
        for attempt in 1..=ATTEMPT_COUNT {
            let mut nodes = self.list_available_nodes();
            nodes.retain(|node| !failed_nodes.contains(node));
            if nodes.is_empty() || attempt == ATTEMPT_COUNT {
                nodes = vec![self.transport.get_local_index()];
            }
            let calls: Vec<_> =
                nodes.into_iter().cycle().zip(std::mem::take(&mut requests)).collect();
            let replies = self.call_nodes(calls.clone(), RESTORE_TIMEOUT).await;
            for ((node, request), reply) in calls.into_iter().zip(replies) {
                if let Some(Ok(hashes)) = reply {
                    restored_hashes.extend(hashes);
                } else {
                    failed_nodes.insert(node);
                    requests.push(request);
                }
            }
            if requests.is_empty() {
                return Ok(restored_hashes);
            }
            tracing::info!(attempt, pack_count = requests.len(), "some packs were not restored");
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

    /// Every object is verified against its hash before it is stored.
    async fn restore_from_packs(&self, request: RestoreObjects) -> Result<Vec<Hash>> {
        let Some((first_pack, other_packs)) = request.packs.split_first() else {
            return Ok(Vec::new());
        };
        let mut pieces = self.read_pieces(*first_pack).await?;
        pieces.retain(|piece| request.objects.contains_key(&piece.handle.hash));
        let hashes = pieces.iter().map(|piece| piece.handle.hash).collect();
        let result = if !other_packs.is_empty()
            && let Some(first) = pieces.pop()
        {
            let rest = stream::iter(other_packs.to_vec()).then(|pack| self.read_blob_range(pack));
            let body = stream::iter([Ok(first.bytes)]).chain(rest);
            let hash = Some(first.handle.hash);
            let expected = ExpectedBlob { hash, size_bytes: Some(first.handle.size) };
            let grant = request.token.create_restoration_grant(request.objects[&first.handle.hash]);
            let grants = self.replication.select_restoration_grants(&grant, hash.as_slice()).await;
            self.replication
                .store_stream(&grants[0], first.position, expected, body)
                .await
                .map(drop)
        } else {
            let verify = |Piece { handle, position, bytes }| {
                let object = Object::new(handle.kind, bytes).ok();
                Some((object.filter(|object| object.handle() == handle)?, position))
            };
            let verify_all = move || pieces.into_iter().map(verify).collect::<Option<Vec<_>>>();
            let objects =
                self.tasks.run_blocking(verify_all).await.ok_or(ArchiveError::Unavailable)?;
            let (uploads, others) = (objects.into_iter())
                .partition(|(object, _)| request.objects[&object.handle().hash]);
            let restore_group = |may_be_upload, objects: Vec<_>| async move {
                if objects.is_empty() {
                    return Ok(());
                }
                let grant = request.token.create_restoration_grant(may_be_upload);
                self.replication.restore_objects(&grant, objects).await
            };
            restore_group(true, uploads).await.and(restore_group(false, others).await)
        };
        result.map(|()| hashes).map_err(|error| {
            tracing::warn!(%error, pack = %first_pack, "cannot store restored objects");
            ArchiveError::Unavailable
        })
    }

    async fn read_blob_range(&self, pack: Hash) -> std::io::Result<Bytes> {
        let mut pieces = self.read_pieces(pack).await.map_err(std::io::Error::other)?;
        Ok(pieces.pop().map(|piece| piece.bytes).unwrap_or_default())
    }
}
