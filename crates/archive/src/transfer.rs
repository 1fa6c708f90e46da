//! Moves fragments: distributes a new pack, renews packs, and collects fragments to decode one.

use crate::coding::{Fragment, PackLayout, Piece, decode_pieces, encode_pieces};
use crate::relay::{Route, compute_straggler_deadline};
use crate::requirement::{PackStatus, Requirement};
use crate::{ArchiveError, Result, state::State};
use bytes::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt};
use hashfold_model::{CHUNK_BYTES, DiskId, Hash, Kind, NodeIndex, Object, wire};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The unacknowledged fragment bytes of one pack, so that receivers pace their senders.
const SEND_WINDOW_BYTES: usize = 16 << 20;
/// A node refuses fragments while this many bytes of them wait for its disk.
pub const MAX_UNSYNCED_BYTES: usize = 256 << 20;
/// The fragments of one pack that are requested through relays at once.
const READ_WINDOW_FRAGMENT_COUNT: usize = 256;
const ATTEMPT_COUNT: usize = 3;
const MAX_REENCODED_BYTES: usize = 256 << 20;
/// The packer sizes fragments to about one chunk, and cannot make them smaller.
const MAX_SIZED_FRAGMENT_BYTES: usize = 2 * CHUNK_BYTES as usize;
/// With every node up, the fragments of a pack have about 2.2 times its size.
const MAX_EXPANSION_FACTOR: usize = 4;
/// Requests in flight beyond the number of missing fragments, so one slow node delays nothing.
const SPARE_REQUEST_COUNT: usize = 1;

#[derive(Clone, Serialize, Deserialize)]
struct HashedBytes {
    hash: Hash,
    #[serde(deserialize_with = "wire::deserialize_transient")]
    bytes: Bytes,
}

impl HashedBytes {
    fn new(object: &Object) -> Self {
        Self { hash: object.handle().hash, bytes: object.bytes().clone() }
    }

    fn verify(self) -> Option<Object> {
        Some(Object::from_blob(self.bytes)).filter(|object| object.handle().hash == self.hash)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct StoreFragment {
    fragment: HashedBytes,
    renewed_at_ms: u64,
    /// The sender is not the packer, and replaces a fragment that a lost disk held.
    is_rebuilt: bool,
}

impl Rpc for StoreFragment {
    const METHOD: u16 = 300;
    const LANE: Lane = Lane::Bulk;
    /// Whether the fragment is synced.
    type Reply = bool;
}

#[derive(Clone, Serialize, Deserialize)]
struct ReadFragment(Hash);

impl Rpc for ReadFragment {
    const METHOD: u16 = 302;
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<HashedBytes>;
}

#[derive(Clone, Serialize, Deserialize)]
struct RenewFragments {
    packs: Arc<[Hash]>,
    renewed_at_ms: u64,
}

impl Rpc for RenewFragments {
    const METHOD: u16 = 303;
    const LANE: Lane = Lane::Small;
    /// Whether each pack's fragment is renewed.
    type Reply = Result<Vec<bool>>;
}

async fn handle_store(state: Arc<State>, request: StoreFragment) -> bool {
    let length = request.fragment.bytes.len().min(MAX_UNSYNCED_BYTES) as u32;
    let Ok(_permit) = state.unsynced_budget.try_acquire_many(length) else { return false };
    let Some(object) = request.fragment.verify() else { return false };
    let result = match request.is_rebuilt {
        true => state.fragments.insert_rebuilt_fragment(object, request.renewed_at_ms).await,
        false => state.fragments.insert_fragment(object, request.renewed_at_ms).await,
    };
    result.map_err(ArchiveError::from) == Ok(true)
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(handle_store);
    state.register_relayed(|state, ReadFragment(pack)| async move {
        let fragments = state.fragments.clone();
        let result = state.tasks.run_blocking(move || fragments.read_fragment(&pack)).await;
        result.map_err(ArchiveError::from).ok()?.as_ref().map(HashedBytes::new)
    });
    state.register_relayed(|state, request: RenewFragments| async move {
        Ok(state.fragments.renew_fragments(&request.packs, request.renewed_at_ms).await?)
    });
}

impl State {
    pub fn list_available_disks(&self, requirement: &Requirement) -> Vec<DiskId> {
        let view = self.get_view();
        let disks = requirement.disks.iter().copied();
        disks.filter(|(node, _)| self.is_available(&view, *node)).collect()
    }

    /// Encodes `pieces` as a new pack that meets `requirement`. Returns its name and status.
    /// `targets` are the disks for which the caller sized it. Fewer would multiply its fragments.
    pub async fn create_pack(
        &self,
        requirement: &Requirement,
        mut targets: Vec<DiskId>,
        pieces: Vec<Piece>,
    ) -> Result<(Hash, PackStatus)> {
        let pieces = Arc::new(pieces);
        let payload_bytes = pieces.iter().map(|piece| piece.bytes.len()).sum();
        for attempt in 0..ATTEMPT_COUNT {
            let Some(data_count) = requirement.choose_data_count(targets.len()) else { break };
            let is_first_allowed =
                attempt == 0 && is_well_sized(payload_bytes, data_count, targets.len());
            if !is_first_allowed && !is_affordable(payload_bytes, data_count, targets.len()) {
                break;
            }
            let renewed_at_ms = self.get_renewal_time_ms();
            let mut status = PackStatus { data_count, holders: targets, renewed_at_ms };
            let (pieces, planned_status) = (pieces.clone(), status.clone());
            let encode = move || encode_pack(&pieces, &planned_status);
            let Some((pack, fragments)) = self.tasks.run_blocking(encode).await else { break };
            self.send_fragments(requirement, &mut status, fragments).await;
            if requirement.is_met_by(&status) {
                return Ok((pack, status));
            }
            targets = status.holders;
        }
        Err(ArchiveError::Unavailable)
    }

    /// Sends one fragment to each of `status.holders`, and keeps those that acknowledge it.
    async fn send_fragments(
        &self,
        requirement: &Requirement,
        status: &mut PackStatus,
        fragments: Vec<Object>,
    ) {
        let renewed_at_ms = status.renewed_at_ms;
        let create_request = |object| StoreFragment {
            fragment: HashedBytes::new(&object),
            renewed_at_ms,
            is_rebuilt: false,
        };
        let mut unsent: BTreeMap<DiskId, StoreFragment> =
            status.holders.drain(..).zip(fragments.into_iter().map(create_request)).collect();
        let required_count =
            requirement.disks.len() + status.data_count - requirement.max_required_count;
        let started_at = Instant::now();
        // Sending the missing fragments again costs much less than encoding a new pack.
        for route in [Route::SkipStragglers, Route::Alternate] {
            let groups = self.group_by_column(unsent.clone(), |((node, _), _)| *node);
            let group_bytes =
                groups.iter().map(|group| group.len() * group[0].1.fragment.bytes.len());
            let window = (SEND_WINDOW_BYTES / group_bytes.max().unwrap_or(1)).max(2);
            let sends: Vec<_> =
                groups.into_iter().map(|group| self.send_group(group, route)).collect();
            let mut sends = stream::iter(sends).buffer_unordered(window);
            let mut deadline = Instant::now() + 2 * FRAGMENT_TIMEOUT;
            while let Ok(Some(holders)) = timeout_at(deadline, sends.next()).await {
                let was_sufficient = status.holders.len() >= required_count;
                holders.iter().for_each(|disk| _ = unsent.remove(disk));
                status.holders.extend(holders);
                // Further holders only add slack.
                if !was_sufficient && status.holders.len() >= required_count {
                    deadline = compute_straggler_deadline(started_at);
                }
            }
            if status.holders.len() >= required_count || !self.transport.has_relays() {
                break;
            }
        }
        status.holders.sort_unstable();
    }

    /// Returns the disks that synced their fragments.
    async fn send_group(&self, group: Vec<(DiskId, StoreFragment)>, route: Route) -> Vec<DiskId> {
        let (disks, requests): (Vec<DiskId>, Vec<_>) =
            group.into_iter().map(|(disk, request)| (disk, (disk.0, request))).unzip();
        let replies =
            disks.into_iter().zip(self.call_group(requests, route, FRAGMENT_TIMEOUT).await);
        replies.filter_map(|(disk, reply)| reply?.then_some(disk)).collect()
    }

    pub async fn send_rebuilt_fragments(
        &self,
        fragments: Vec<(NodeIndex, &Object)>,
        renewed_at_ms: u64,
    ) -> Result<()> {
        let requests = fragments.into_iter().map(|(node, object)| {
            (
                node,
                StoreFragment {
                    fragment: HashedBytes::new(object),
                    renewed_at_ms,
                    is_rebuilt: true,
                },
            )
        });
        let replies = self.call_nodes(requests.collect::<Vec<_>>(), FRAGMENT_TIMEOUT).await;
        replies
            .iter()
            .all(|reply| *reply == Some(true))
            .then_some(())
            .ok_or(ArchiveError::Unavailable)
    }

    pub async fn read_layout(&self, holder: NodeIndex, pack: Hash) -> Result<PackLayout> {
        let reply = self.call_nodes([(holder, ReadFragment(pack))], FRAGMENT_TIMEOUT).await.pop();
        let object = reply.flatten().flatten().and_then(HashedBytes::verify);
        let fragment = object.and_then(|object| Fragment::parse(object.bytes()));
        fragment.map(|fragment| fragment.layout).ok_or(ArchiveError::Unavailable)
    }

    /// Renews `packs` with one message a disk. A holder that does not confirm is dropped.
    pub async fn renew_packs(&self, requirement: &Requirement, packs: &mut [(Hash, PackStatus)]) {
        let renewed_at_ms = self.get_renewal_time_ms();
        let request =
            RenewFragments { packs: packs.iter().map(|(pack, _)| *pack).collect(), renewed_at_ms };
        let disks = self.list_available_disks(requirement);
        let requests: Vec<_> = disks.iter().map(|(node, _)| (*node, request.clone())).collect();
        let replies = self.call_nodes(requests, FRAGMENT_TIMEOUT).await;
        for (index, (_, status)) in packs.iter_mut().enumerate() {
            status.renewed_at_ms = renewed_at_ms;
            status.holders.retain(|disk| {
                let reply = disks.binary_search(disk).map(|offset| &replies[offset]);
                matches!(reply, Ok(Some(Ok(flags))) if flags.get(index) == Some(&true))
            });
        }
    }

    /// Asks the members for fragments of `pack` until it decodes. Those that are unavailable, or
    /// that a relay did not reach, are asked last and directly.
    pub async fn read_payload(&self, pack: Hash) -> Result<(PackLayout, Vec<u8>)> {
        self.collect_payload(pack, true).await
    }

    pub async fn collect_payload(
        &self,
        pack: Hash,
        asks_unavailable_nodes: bool,
    ) -> Result<(PackLayout, Vec<u8>)> {
        let view = self.get_view();
        let (available, unavailable): (Vec<NodeIndex>, Vec<_>) = view
            .members()
            .iter()
            .map(|m| m.index)
            .partition(|node| self.is_available(&view, *node));
        let mut groups = self.group_by_column(available, |node| *node);
        let first = pack.get_prefix() as usize % groups.len().max(1);
        groups.rotate_left(first);
        let mut queue: VecDeque<_> =
            groups.into_iter().map(|nodes| (nodes, Route::SkipStragglers)).collect();
        if asks_unavailable_nodes {
            queue.extend(unavailable.into_iter().map(|node| (vec![node], Route::Direct)));
        }
        let (mut calls, mut shards) = (FuturesUnordered::new(), BTreeMap::new());
        let (mut missing_count, mut requested_count, mut known_layout) = (1, 0, None);
        let layout = loop {
            while requested_count < missing_count + SPARE_REQUEST_COUNT
                && let Some((nodes, route)) = queue.pop_front_if(|(_, route)| {
                    *route == Route::Direct || requested_count < READ_WINDOW_FRAGMENT_COUNT
                })
            {
                requested_count += nodes.len();
                let requests = nodes.iter().map(|node| (*node, ReadFragment(pack))).collect();
                let call = self.call_group(requests, route, FRAGMENT_TIMEOUT);
                calls.push(async move { (nodes, route, call.await) });
            }
            let (nodes, route, replies) = calls.next().await.ok_or(ArchiveError::Unavailable)?;
            requested_count -= nodes.len();
            for (node, reply) in nodes.into_iter().zip(replies) {
                if reply.is_none() && route != Route::Direct {
                    let index = queue.partition_point(|(_, route)| *route != Route::Direct);
                    queue.insert(index, (vec![node], Route::Direct));
                }
                let object = reply.flatten().and_then(HashedBytes::verify);
                let fragment = object.and_then(|object| Fragment::parse(object.bytes()));
                if let Some(fragment) = fragment.filter(|fragment| fragment.layout.pack == pack) {
                    shards.insert(fragment.index, fragment.shard);
                    missing_count = fragment.layout.data_count.saturating_sub(shards.len());
                    known_layout = Some(fragment.layout);
                }
            }
            if let Some(layout) = known_layout.filter(|_| missing_count == 0) {
                break layout;
            }
        };
        drop(calls);
        let payload = self.tasks.run_blocking(move || layout.decode_payload(&shards)).await;
        Ok((layout, payload.ok_or(ArchiveError::Unavailable)?))
    }

    pub async fn read_pieces(&self, pack: Hash) -> Result<Vec<Piece>> {
        let payload = self.read_any_encoding(pack).await?;
        let pieces = self.tasks.run_blocking(move || decode_pieces(&payload)).await;
        pieces.ok_or(ArchiveError::Unavailable)
    }
}

/// A pack is sized for the nodes that were available. If barely a majority of them acknowledged it,
/// encoding it for those would take up to a full copy each, so the caller must make smaller packs.
fn is_affordable(payload_bytes: usize, data_count: usize, fragment_count: usize) -> bool {
    payload_bytes / data_count * fragment_count <= MAX_REENCODED_BYTES
}

/// Whether a first attempt may exceed `MAX_REENCODED_BYTES`. A tree or a manifest is not split, so
/// near a bare majority all its full copies would be in memory at once. It waits for more nodes.
fn is_well_sized(payload_bytes: usize, data_count: usize, fragment_count: usize) -> bool {
    payload_bytes / data_count <= MAX_SIZED_FRAGMENT_BYTES
        || fragment_count <= MAX_EXPANSION_FACTOR * data_count
}

/// Returns the pack's name, and one fragment for each of `status.holders`.
fn encode_pack(pieces: &[Piece], status: &PackStatus) -> Option<(Hash, Vec<Object>)> {
    let payload = encode_pieces(pieces);
    // The name covers the order of the holders, so a node never gets two fragments of one pack.
    let pack = Kind::Blob.hash_bytes(&wire::encode(&(Kind::Blob.hash_bytes(&payload), status)));
    let layout = PackLayout {
        pack,
        data_count: status.data_count,
        fragment_count: status.holders.len(),
        payload_length: payload.len(),
    };
    Some((pack, layout.encode_fragments(payload)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packer::BATCH_BYTES;

    #[test]
    fn a_full_pack_is_not_encoded_again_for_a_bare_majority_of_1000_nodes() {
        assert!(is_affordable(BATCH_BYTES as usize, 270, 800));
        assert!(!is_affordable(BATCH_BYTES as usize, 5, 505));
    }

    #[test]
    fn only_an_unsplit_object_waits_for_more_than_a_bare_majority() {
        assert!(is_well_sized(CHUNK_BYTES as usize, 1, 501));
        assert!(is_well_sized(256 << 20, 450, 1000) && is_well_sized(256 << 20, 1, 4));
        assert!(!is_well_sized(6 << 20, 1, 501));
    }
}
