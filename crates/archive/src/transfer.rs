//! Moves fragments: distributes a new pack, renews packs, and collects fragments to decode one.

use crate::coding::{Fragment, PackLayout, Piece, decode_pieces, encode_pieces};
use crate::requirement::{PackStatus, Requirement};
use crate::{ArchiveError, Result, state::State};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use hashfold_model::{DiskId, Hash, Kind, NodeIndex, Object, wire};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Once a pack meets its requirement, further holders only add slack, and get at least this long.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// Up to this size, relaying a fragment costs less than a connection to its holder.
const MAX_RELAYED_BYTES: usize = 2048;
const ATTEMPT_COUNT: usize = 3;
const MAX_REENCODED_BYTES: usize = 256 << 20;
/// Requests in flight beyond the number of missing fragments, so one slow node delays nothing.
const SPARE_REQUEST_COUNT: usize = 1;

#[derive(Serialize, Deserialize)]
struct HashedBytes {
    hash: Hash,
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

#[derive(Serialize, Deserialize)]
struct StoreFragment<const IS_BULK: bool> {
    fragment: HashedBytes,
    renewed_at_ms: u64,
}

impl<const IS_BULK: bool> Rpc for StoreFragment<IS_BULK> {
    const METHOD: u16 = if IS_BULK { 300 } else { 301 };
    const LANE: Lane = if IS_BULK { Lane::Bulk } else { Lane::Small };
    /// Whether the fragment is synced.
    type Reply = bool;
}

#[derive(Serialize, Deserialize)]
struct ReadFragment(Hash);

impl Rpc for ReadFragment {
    const METHOD: u16 = 302;
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<HashedBytes>;
}

#[derive(Serialize, Deserialize)]
struct RenewFragments {
    packs: Vec<Hash>,
    renewed_at_ms: u64,
}

impl Rpc for RenewFragments {
    const METHOD: u16 = 303;
    const LANE: Lane = Lane::Small;
    /// Whether each pack's fragment is renewed.
    type Reply = Result<Vec<bool>>;
}

async fn handle_store<const IS_BULK: bool>(
    state: Arc<State>,
    request: StoreFragment<IS_BULK>,
) -> bool {
    let Some(object) = request.fragment.verify() else { return false };
    let result = state.fragments.insert_fragment(object, request.renewed_at_ms).await;
    result.map_err(ArchiveError::from) == Ok(true)
}

pub fn register_handlers(state: &Arc<State>) {
    state.register(handle_store::<true>);
    state.register(handle_store::<false>);
    state.register(|state, ReadFragment(pack)| async move {
        let fragments = state.fragments.clone();
        let result = state.tasks.run_blocking(move || fragments.read_fragment(&pack)).await;
        result.map_err(ArchiveError::from).ok()?.as_ref().map(HashedBytes::new)
    });
    state.register(|state, request: RenewFragments| async move {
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
    pub async fn create_pack(
        &self,
        requirement: &Requirement,
        pieces: Vec<Piece>,
    ) -> Result<(Hash, PackStatus)> {
        let pieces = Arc::new(pieces);
        let payload_bytes = pieces.iter().map(|piece| piece.bytes.len()).sum();
        let mut targets = self.list_available_disks(requirement);
        for attempt in 0..ATTEMPT_COUNT {
            let Some(data_count) = requirement.choose_data_count(targets.len()) else { break };
            if attempt > 0 && !is_affordable(payload_bytes, data_count, targets.len()) {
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
        let mut sends: Vec<_> = status.holders.drain(..).zip(fragments).collect();
        // Each packer starts with another node, so that they do not all load the same one.
        let local_index = self.transport.get_local_index();
        let first = sends.partition_point(|((node, _), _)| *node < local_index);
        sends.rotate_left(first);
        let send = async |(disk, object): (DiskId, Object)| {
            let fragment = HashedBytes::new(&object);
            let reply = if fragment.bytes.len() > MAX_RELAYED_BYTES {
                let request = StoreFragment::<true> { fragment, renewed_at_ms };
                self.transport.call(disk.0, request, FRAGMENT_TIMEOUT).await
            } else {
                let request = StoreFragment::<false> { fragment, renewed_at_ms };
                self.transport.call(disk.0, request, FRAGMENT_TIMEOUT).await
            };
            (reply == Ok(true)).then_some(disk)
        };
        let mut calls: FuturesUnordered<_> = sends.into_iter().map(send).collect();
        let required_holder_count =
            requirement.disks.len() + status.data_count - requirement.max_required_count;
        let started_at = Instant::now();
        let mut deadline = started_at + 2 * FRAGMENT_TIMEOUT;
        while let Ok(Some(holder)) = timeout_at(deadline, calls.next()).await {
            status.holders.extend(holder);
            if holder.is_some() && status.holders.len() == required_holder_count {
                deadline = Instant::now() + STRAGGLER_TIMEOUT.max(started_at.elapsed());
            }
        }
        status.holders.sort_unstable();
    }

    /// Renews `packs` with one message a disk. A holder that does not confirm is dropped.
    pub async fn renew_packs(&self, requirement: &Requirement, packs: &mut [(Hash, PackStatus)]) {
        let renewed_at_ms = self.get_renewal_time_ms();
        let names: Vec<Hash> = packs.iter().map(|(pack, _)| *pack).collect();
        let disks = self.list_available_disks(requirement);
        let replies = join_all(disks.iter().map(|(node, _)| {
            let request = RenewFragments { packs: names.clone(), renewed_at_ms };
            self.transport.call(*node, request, FRAGMENT_TIMEOUT)
        }))
        .await;
        for (index, (_, status)) in packs.iter_mut().enumerate() {
            status.renewed_at_ms = renewed_at_ms;
            status.holders.retain(|disk| {
                let reply = disks.binary_search(disk).map(|offset| &replies[offset]);
                matches!(reply, Ok(Ok(Ok(flags))) if flags.get(index) == Some(&true))
            });
        }
    }

    /// Asks the members for fragments of `pack` until it decodes.
    pub async fn read_payload(&self, pack: Hash) -> Result<(PackLayout, Vec<u8>)> {
        let view = self.get_view();
        let mut nodes: Vec<NodeIndex> = view.members().iter().map(|member| member.index).collect();
        let first = pack.get_prefix() as usize % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.sort_by_cached_key(|node| !self.is_available(&view, *node));
        let mut nodes = nodes.into_iter();
        let (mut calls, mut shards) = (FuturesUnordered::new(), BTreeMap::new());
        let mut missing_count = 1;
        let layout = loop {
            let request_count = (missing_count + SPARE_REQUEST_COUNT).saturating_sub(calls.len());
            let call = |node| self.transport.call(node, ReadFragment(pack), FRAGMENT_TIMEOUT);
            calls.extend(nodes.by_ref().take(request_count).map(call));
            let reply = calls.next().await.ok_or(ArchiveError::Unavailable)?;
            let object = reply.ok().flatten().and_then(HashedBytes::verify);
            let fragment = object.and_then(|object| Fragment::parse(object.bytes()));
            let Some(Fragment { layout, index, shard }) =
                fragment.filter(|f| f.layout.pack == pack)
            else {
                continue;
            };
            shards.insert(index, shard);
            missing_count = layout.data_count.saturating_sub(shards.len());
            if missing_count == 0 {
                break layout;
            }
        };
        drop(calls);
        let payload = self.tasks.run_blocking(move || layout.decode_payload(&shards)).await;
        Ok((layout, payload.ok_or(ArchiveError::Unavailable)?))
    }

    pub async fn read_pieces(&self, pack: Hash) -> Result<Vec<Piece>> {
        let (_, payload) = self.read_payload(pack).await?;
        let pieces = self.tasks.run_blocking(move || decode_pieces(&payload)).await;
        pieces.ok_or(ArchiveError::Unavailable)
    }
}

/// A pack is sized for the nodes that were available. If barely a majority of them acknowledged it,
/// encoding it for those would take up to a full copy each, so the caller must make smaller packs.
fn is_affordable(payload_bytes: usize, data_count: usize, fragment_count: usize) -> bool {
    payload_bytes / data_count * fragment_count <= MAX_REENCODED_BYTES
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
}
