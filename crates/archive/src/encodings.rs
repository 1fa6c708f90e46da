//! Further encodings of a pack, for a cluster that has shrunk or grown since it was created.
//!
//! A manifest is final, and names the first encoding. The names of the others differ from it only
//! in their last bytes, so a scan of that range finds them. Each has its own fragments.

use crate::coding::PackLayout;
use crate::reading::PackPart;
use crate::refill::{FragmentPage, ListFragments, QUERY_TIMEOUT};
use crate::{ArchiveError, Result, state::State};
use hashfold_model::{Hash, NodeIndex};
use std::collections::BTreeSet;

pub const NAME_PREFIX_BYTES: usize = 24;
const MAX_ENCODING_COUNT: usize = 64;
/// The coding library supports every split of this many fragments.
const MAX_SPARE_FRAGMENT_COUNT: usize = 1 << 15;

/// The first and last name that an encoding of `pack` can have.
pub fn get_name_range(pack: Hash) -> (Hash, Hash) {
    let (mut first, mut last) = (pack, pack);
    first.0[NAME_PREFIX_BYTES..].fill(0);
    last.0[NAME_PREFIX_BYTES..].fill(u8::MAX);
    (first, last)
}

/// The layouts in which the payload of `source` survives any minority of `voter_count` voters, best
/// first. They leave room for further changes, since each encoding takes space until it expires.
pub fn iterate_layouts(source: PackLayout, voter_count: usize) -> impl Iterator<Item = PackLayout> {
    let majority_count = voter_count / 2 + 1;
    let fragment_count = voter_count.max(MAX_SPARE_FRAGMENT_COUNT.min(voter_count * 3 / 2));
    (1..=majority_count * 3 / 4).rev().map(move |data_count| {
        // The name determines the layout, so concurrent encoders produce the same fragments.
        let counts = [data_count, fragment_count].map(|count| (count as u32).to_be_bytes());
        let mut pack = source.pack;
        pack.0[NAME_PREFIX_BYTES..].copy_from_slice(counts.as_flattened());
        PackLayout { pack, data_count, fragment_count, ..source }
    })
}

impl State {
    /// The fragments of the encodings of `pack` on each node that answers.
    pub async fn list_encodings(&self, pack: Hash) -> Vec<(NodeIndex, FragmentPage)> {
        let (first_pack, last_pack) = get_name_range(pack);
        let request = ListFragments { first_pack, last_pack, limit: MAX_ENCODING_COUNT };
        let replies = self.call_available_nodes(request, QUERY_TIMEOUT).await;
        replies.into_iter().filter_map(|(node, reply)| Some((node, reply.ok()?))).collect()
    }

    /// Decodes any encoding of `pack`. Nodes that are unavailable may not answer for long, so they
    /// are asked only if the others can decode none.
    pub async fn read_any_encoding(
        &self,
        pack: Hash,
        part: &PackPart,
    ) -> Result<(PackLayout, Vec<u8>)> {
        if let Ok(decoded) = self.collect_payload(pack, part, false).await {
            return Ok(decoded);
        }
        let pages = self.list_encodings(pack).await.into_iter().map(|(_, page)| page);
        let mut names: BTreeSet<Hash> =
            pages.flat_map(|page| page.fragments).map(|(name, ..)| name).collect();
        names.remove(&pack);
        let mut attempts = Vec::from_iter(names.iter().map(|name| (*name, false)));
        attempts.extend([pack].into_iter().chain(names).map(|name| (name, true)));
        for (name, asks_unavailable_nodes) in attempts {
            if let Ok(decoded) = self.collect_payload(name, part, asks_unavailable_nodes).await {
                return Ok(decoded);
            }
        }
        Err(if Box::pin(self.is_pack_lost(pack)).await {
            ArchiveError::Lost
        } else {
            ArchiveError::Unavailable
        })
    }
}
