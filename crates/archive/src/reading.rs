//! Collects fragments, and decodes a pack or some of its objects.

use crate::coding::{Extent, Fragment, PackLayout, Piece, RowSelection, decode_pieces};
use crate::relay::Route;
use crate::transfer::{FRAGMENT_TIMEOUT, HashedBytes};
use crate::{ArchiveError, Result, state::State};
use futures::stream::{FuturesUnordered, StreamExt};
use hashfold_model::{Hash, NodeIndex, Object, Position};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The fragments of one pack that are requested through relays at once.
const READ_WINDOW_FRAGMENT_COUNT: usize = 256;
/// One request for so many members is in flight beyond the number of missing fragments, so that a
/// few slow nodes delay nothing.
const MEMBERS_PER_SPARE_REQUEST: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub enum PackPart {
    Whole,
    /// The rows that hold `extents`. A holder reads only those from its disk, unless `is_verified`.
    Rows {
        extents: Arc<[Extent]>,
        is_verified: bool,
    },
}

#[derive(Clone, Serialize, Deserialize)]
struct ReadFragment(Hash, PackPart);

impl Rpc for ReadFragment {
    const METHOD: u16 = 302;
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<HashedBytes>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(|state, ReadFragment(pack, part)| async move {
        let fragments = state.fragments.clone();
        let read = move || match part {
            PackPart::Whole => fragments.read_fragment(&pack),
            PackPart::Rows { extents, is_verified } => {
                fragments.read_rows(&pack, &extents, is_verified)
            }
        };
        let result = state.tasks.run_blocking(read).await;
        result.map_err(ArchiveError::from).ok()?.as_ref().map(HashedBytes::new)
    });
}

/// `None` unless the piece is a whole object with the hash of its handle.
pub fn verify_piece(Piece { handle, position, bytes }: Piece) -> Option<(Object, Position)> {
    let object = Object::new(handle.kind, bytes).ok();
    Some((object.filter(|object| object.handle() == handle)?, position))
}

impl State {
    pub async fn read_layout(&self, holder: NodeIndex, pack: Hash) -> Result<PackLayout> {
        let reply = self
            .call_nodes([(holder, ReadFragment(pack, PackPart::Whole))], FRAGMENT_TIMEOUT)
            .await
            .pop();
        let object = reply.flatten().flatten().and_then(HashedBytes::verify);
        let fragment = object.and_then(|object| Fragment::parse(object.bytes()));
        fragment.map(|fragment| fragment.layout).ok_or(ArchiveError::Unavailable)
    }

    /// Asks the members for fragments of `pack` until it decodes. Those that are unavailable, or
    /// that a relay did not reach, are asked last and directly.
    pub async fn read_payload(&self, pack: Hash) -> Result<(PackLayout, Vec<u8>)> {
        self.collect_payload(pack, &PackPart::Whole, true).await
    }

    pub async fn collect_payload(
        &self,
        pack: Hash,
        part: &PackPart,
        asks_unavailable_nodes: bool,
    ) -> Result<(PackLayout, Vec<u8>)> {
        let view = self.get_view();
        let (available, unavailable): (Vec<NodeIndex>, Vec<_>) = view
            .members()
            .iter()
            .map(|m| m.index)
            .partition(|node| self.is_available(&view, *node));
        let first_route = match part {
            PackPart::Whole => Route::SkipStragglers,
            PackPart::Rows { extents, .. } => {
                let size_bytes: usize = extents.iter().map(Extent::len).sum();
                self.select_fragment_route(size_bytes / (view.members().len() / 2 + 1))
            }
        };
        let spare_count = view.members().len().div_ceil(MEMBERS_PER_SPARE_REQUEST);
        let mut groups = self.group_for_route(first_route, available, |node| *node);
        let first = pack.get_prefix() as usize % groups.len().max(1);
        groups.rotate_left(first);
        let mut queue: VecDeque<_> = groups.into_iter().map(|nodes| (nodes, first_route)).collect();
        if asks_unavailable_nodes {
            queue.extend(unavailable.into_iter().map(|node| (vec![node], Route::Direct)));
        }
        let (mut calls, mut shards) = (FuturesUnordered::new(), BTreeMap::new());
        let (mut missing_count, mut requested_count, mut known_layout) = (1, 0, None);
        let layout = loop {
            while requested_count < missing_count + spare_count
                && let Some((nodes, route)) = queue.pop_front_if(|(_, route)| {
                    *route == Route::Direct || requested_count < READ_WINDOW_FRAGMENT_COUNT
                })
            {
                requested_count += nodes.len();
                let requests =
                    nodes.iter().map(|node| (*node, ReadFragment(pack, part.clone()))).collect();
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
                    // An unverified header may be damaged.
                    if known_layout.is_some_and(|layout| layout != fragment.layout) {
                        return Err(ArchiveError::Unavailable);
                    }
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
        self.restorer.record_decoding(layout.payload_length);
        let payload = self.tasks.run_blocking(move || layout.decode_payload(&shards)).await;
        Ok((layout, payload.ok_or(ArchiveError::Unavailable)?))
    }

    /// Decodes and verifies the objects that have the given hashes and extents, from their rows alone.
    pub async fn read_objects(
        &self,
        pack: Hash,
        mut objects: Vec<(Hash, Extent)>,
    ) -> Result<Vec<(Object, Position)>> {
        objects.sort_unstable_by_key(|(_, extent)| extent.start);
        let extents: Arc<[Extent]> = objects.iter().map(|(_, extent)| extent.clone()).collect();
        // After a wrong object, each holder verifies its whole fragment, and drops a damaged one.
        for is_verified in [false, true] {
            let part = PackPart::Rows { extents: extents.clone(), is_verified };
            let (layout, payload) = match self.read_any_encoding(pack, &part).await {
                Err(ArchiveError::Unavailable) => continue,
                result => result?,
            };
            let (rows, objects) = (RowSelection::new(layout.data_count, &extents), objects.clone());
            let decode_object = move |(hash, extent): (Hash, Extent)| {
                verify_piece(
                    rows.decode_piece(&payload, &extent).filter(|p| p.handle.hash == hash)?,
                )
            };
            let decode_all = move || objects.into_iter().map(decode_object).collect();
            if let Some(objects) = self.tasks.run_blocking(decode_all).await {
                return Ok(objects);
            }
        }
        Err(ArchiveError::Unavailable)
    }

    pub async fn read_pieces(&self, pack: Hash) -> Result<Vec<Piece>> {
        let (_, payload) = self.read_any_encoding(pack, &PackPart::Whole).await?;
        let pieces = self.tasks.run_blocking(move || decode_pieces(&payload)).await;
        pieces.ok_or(ArchiveError::Unavailable)
    }
}
