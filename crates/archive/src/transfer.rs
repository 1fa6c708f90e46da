//! Distributes the fragments of a new pack, and renews packs.

use crate::coding::{Extent, PackLayout, Piece, encode_pieces};
use crate::relay::{Route, compute_straggler_deadline};
use crate::requirement::{PackStatus, Requirement};
use crate::{ArchiveError, Result, state::State};
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use hashfold_model::{CHUNK_BYTES, DiskId, Hash, Kind, NodeIndex, Object, Set, wire};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

pub const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The unacknowledged fragment bytes of one pack, so that receivers pace their senders.
const SEND_WINDOW_BYTES: usize = 16 << 20;
/// A node refuses fragments while this many bytes of them wait for its disk.
pub const MAX_UNSYNCED_BYTES: usize = 256 << 20;
const ATTEMPT_COUNT: usize = 3;
/// Limits the fragments of a pack that is encoded again, as a multiple of the largest pack.
const MAX_REENCODING_FACTOR: usize = 8;
/// The packer sizes fragments to about one chunk, and cannot make them smaller.
const MAX_SIZED_FRAGMENT_BYTES: usize = 2 * CHUNK_BYTES as usize;
/// With every node up, the fragments of a pack have about 2.2 times its size.
const MAX_EXPANSION_FACTOR: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct HashedBytes {
    hash: Hash,
    #[serde(deserialize_with = "wire::deserialize_transient")]
    bytes: Bytes,
}

impl HashedBytes {
    pub fn new(object: &Object) -> Self {
        Self { hash: object.handle().hash, bytes: object.bytes().clone() }
    }

    pub fn verify(self) -> Option<Object> {
        Some(Object::from_blob(self.bytes)).filter(|object| object.handle().hash == self.hash)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct StoreFragment {
    fragment: HashedBytes,
    renewed_at_ms: u64,
    /// The sender is not the packer, and replaces a fragment that a lost disk held.
    is_rebuilt: bool,
    may_use_reserve: bool,
}

impl Rpc for StoreFragment {
    const METHOD: u16 = 300;
    const LANE: Lane = Lane::Bulk;
    /// Whether the fragment is synced.
    type Reply = bool;
}

#[derive(Clone, Serialize, Deserialize)]
struct RenewFragments {
    packs: Arc<[Hash]>,
    renewed_at_ms: u64,
}

impl Rpc for RenewFragments {
    const METHOD: u16 = 303;
    const LANE: Lane = Lane::Small;
    /// The index of each pack's fragment, if it is renewed.
    type Reply = Result<Vec<Option<usize>>>;
}

pub struct NewPack {
    pub pack: Hash,
    pub status: PackStatus,
    /// One for each piece.
    pub extents: Vec<Extent>,
}

async fn handle_store(state: Arc<State>, request: StoreFragment) -> bool {
    let length = request.fragment.bytes.len().min(MAX_UNSYNCED_BYTES) as u32;
    let Ok(_permit) = state.unsynced_budget.try_acquire_many(length) else { return false };
    let Some(object) = request.fragment.verify() else { return false };
    let result = match request.is_rebuilt {
        true => state.fragments.insert_rebuilt_fragment(object, request.renewed_at_ms).await,
        false => {
            state
                .fragments
                .insert_fragment(object, request.renewed_at_ms, request.may_use_reserve)
                .await
        }
    };
    result.map_err(ArchiveError::from) == Ok(true)
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(handle_store);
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

    /// Encodes `pieces` as a new pack that meets `requirement`.
    /// `targets` are the disks for which the caller sized it. Fewer would multiply its fragments.
    pub async fn create_pack(
        &self,
        requirement: &Requirement,
        mut targets: Vec<DiskId>,
        pieces: Vec<Piece>,
    ) -> Result<NewPack> {
        let pieces = Arc::new(pieces);
        let payload_bytes = pieces.iter().map(|piece| piece.bytes.len()).sum();
        let max_pack_bytes = self.get_max_pack_bytes() as usize;
        for attempt in 0..ATTEMPT_COUNT {
            let Some(data_count) = requirement.choose_data_count(targets.len()) else { break };
            let is_first_allowed =
                attempt == 0 && is_well_sized(payload_bytes, data_count, targets.len());
            if !is_first_allowed
                && !is_affordable(payload_bytes, data_count, targets.len(), max_pack_bytes)
            {
                break;
            }
            let renewed_at_ms = self.get_renewal_time_ms();
            let mut status = PackStatus { data_count, holders: targets, renewed_at_ms };
            let (pieces, planned_status) = (pieces.clone(), status.clone());
            let encode = move || encode_pack(&pieces, &planned_status);
            let Some((pack, extents, fragments)) = self.tasks.run_blocking(encode).await else {
                break;
            };
            self.send_fragments(requirement, &mut status, fragments).await;
            if requirement.is_met_by(&status) {
                return Ok(NewPack { pack, status, extents });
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
        let first_route = self.select_fragment_route(fragments[0].bytes().len());
        let create_request = |object| StoreFragment {
            fragment: HashedBytes::new(&object),
            renewed_at_ms,
            is_rebuilt: false,
            may_use_reserve: requirement.blocks_promotion,
        };
        let mut unsent: BTreeMap<DiskId, StoreFragment> =
            status.holders.drain(..).zip(fragments.into_iter().map(create_request)).collect();
        let required_count =
            requirement.disks.len() + status.data_count - requirement.max_required_count;
        let started_at = Instant::now();
        // Sending the missing fragments again costs much less than encoding a new pack.
        for route in [first_route, Route::Alternate] {
            let groups = self.group_for_route(route, unsent.clone(), |((node, _), _)| *node);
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
                    may_use_reserve: false,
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

    /// Renews `packs` with one message a disk. Their holders become the disks that confirm, which
    /// includes those that a refill has reached, or that missed the last renewal.
    pub async fn renew_packs(&self, requirement: &Requirement, packs: &mut [(Hash, PackStatus)]) {
        let renewed_at_ms = self.get_renewal_time_ms();
        let request =
            RenewFragments { packs: packs.iter().map(|(pack, _)| *pack).collect(), renewed_at_ms };
        let disks = self.list_available_disks(requirement);
        let requests: Vec<_> = disks.iter().map(|(node, _)| (*node, request.clone())).collect();
        let replies = self.call_nodes(requests, FRAGMENT_TIMEOUT).await;
        for (index, (_, status)) in packs.iter_mut().enumerate() {
            status.renewed_at_ms = renewed_at_ms;
            // A refill may have rebuilt a fragment that a returning node also has.
            let mut fragment_indexes = Set::default();
            let holders = disks.iter().zip(&replies).filter(|(_, reply)| {
                let Some(Ok(indexes)) = reply else { return false };
                indexes.get(index).copied().flatten().is_some_and(|i| fragment_indexes.insert(i))
            });
            status.holders = holders.map(|(disk, _)| *disk).collect();
        }
    }
}

/// A pack is sized for the nodes that were available. If barely a majority of them acknowledged it,
/// encoding it for those would take up to a full copy each, so the caller must make smaller packs.
fn is_affordable(
    payload_bytes: usize,
    data_count: usize,
    fragment_count: usize,
    max_pack_bytes: usize,
) -> bool {
    payload_bytes / data_count * fragment_count <= MAX_REENCODING_FACTOR * max_pack_bytes
}

/// Whether a first attempt may exceed that limit. A tree or a manifest is not split, so
/// near a bare majority all its full copies would be in memory at once. It waits for more nodes.
fn is_well_sized(payload_bytes: usize, data_count: usize, fragment_count: usize) -> bool {
    payload_bytes / data_count <= MAX_SIZED_FRAGMENT_BYTES
        || fragment_count <= MAX_EXPANSION_FACTOR * data_count
}

/// Returns the pack's name, the extents of `pieces`, and one fragment for each of `status.holders`.
fn encode_pack(pieces: &[Piece], status: &PackStatus) -> Option<(Hash, Vec<Extent>, Vec<Object>)> {
    let ((payload, extents), is_interleaved) = (encode_pieces(pieces), true);
    // The name covers the order of the holders, so a node never gets two fragments of one pack.
    let pack = Kind::Blob.hash_bytes(&wire::encode(&(
        Kind::Blob.hash_bytes(&payload),
        status,
        is_interleaved,
    )));
    let layout = PackLayout {
        pack,
        data_count: status.data_count,
        fragment_count: status.holders.len(),
        payload_length: payload.len(),
        is_interleaved,
    };
    Some((pack, extents, layout.encode_fragments(payload)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packer::BATCH_BYTES;

    #[test]
    fn a_full_pack_is_not_encoded_again_for_a_bare_majority_of_1000_nodes() {
        assert!(is_affordable(BATCH_BYTES as usize, 270, 800, BATCH_BYTES as usize));
        assert!(!is_affordable(BATCH_BYTES as usize, 5, 505, BATCH_BYTES as usize));
    }

    #[test]
    fn only_an_unsplit_object_waits_for_more_than_a_bare_majority() {
        assert!(is_well_sized(CHUNK_BYTES as usize, 1, 501));
        assert!(is_well_sized(256 << 20, 450, 1000) && is_well_sized(256 << 20, 1, 4));
        assert!(!is_well_sized(6 << 20, 1, 501));
    }
}
