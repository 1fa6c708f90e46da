//! Lets another node find an object's packs when its packer is down, or has lost its index.
//!
//! The packer leaves a *hint* on the first nodes of the object's hash. A hint proves nothing: its
//! reader counts the pack's holders itself, by renewing it.

use crate::coding::Extent;
use crate::pack_index::IndexRecord;
use crate::packer::Input;
use crate::requirement::PackStatus;
use crate::{Result, state::State};
use hashfold_model::{Hash, Map, NodeIndex};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Fewer bytes cost less to pack again than to look up.
const MIN_HINTED_BYTES: u64 = 256 << 10;
/// Likewise for one object, since in a large cluster each hint is a message of its own.
const MIN_HINTED_OBJECT_BYTES: u64 = 16 << 10;
const HINT_COPY_COUNT: usize = 2;
const HINT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub struct PackHint {
    /// Each pack of the object, with its number of data fragments.
    pub packs: Vec<(Hash, usize)>,
    pub extent: Option<Extent>,
    pub renewed_at_ms: u64,
}

impl PackHint {
    /// The index record of its object.
    pub fn into_record(self) -> IndexRecord {
        IndexRecord::for_object(self.packs.into_iter().map(|(pack, _)| pack).collect(), self.extent)
    }
}

/// The hashes of those of `inputs` that are worth a hint.
pub fn select_hinted_hashes(inputs: &[Input]) -> Vec<Hash> {
    let is_hinted = |input: &&Input| input.length >= MIN_HINTED_OBJECT_BYTES;
    let size_bytes = inputs.iter().filter(is_hinted).map(|i| i.length).fold(0, u64::saturating_add);
    let hashes = inputs.iter().filter(is_hinted).map(Input::hash);
    if size_bytes >= MIN_HINTED_BYTES { hashes.collect() } else { Vec::new() }
}

#[derive(Clone, Serialize, Deserialize)]
struct WriteHints(Vec<(Hash, PackHint)>);

impl Rpc for WriteHints {
    const METHOD: u16 = 313;
    const LANE: Lane = Lane::Small;
    type Reply = Result<()>;
}

#[derive(Clone, Serialize, Deserialize)]
struct ReadHints(Vec<Hash>);

impl Rpc for ReadHints {
    const METHOD: u16 = 314;
    const LANE: Lane = Lane::Small;
    type Reply = Result<Vec<Option<PackHint>>>;
}

/// The key differs from `object`, under which this node may have a record of its own packs.
fn derive_hint_key(mut object: Hash) -> Hash {
    object.0[31] ^= 1;
    object
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(|state, WriteHints(hints)| async move {
        let index = state.pack_index.clone();
        let records =
            hints.into_iter().map(|(hash, hint)| (derive_hint_key(hash), IndexRecord::Hint(hint)));
        state.tasks.run_blocking(move || index.write_records(records)).await
    });
    state.register_relayed(|state, ReadHints(hashes)| async move {
        let index = state.pack_index.clone();
        let keys = Vec::from_iter(hashes.into_iter().map(derive_hint_key));
        state.tasks.run_blocking(move || index.read_hints(&keys)).await
    });
}

impl State {
    fn group_by_hint_node<T: Clone>(
        &self,
        items: impl IntoIterator<Item = T>,
        get_hash: impl Fn(&T) -> Hash,
    ) -> BTreeMap<NodeIndex, Vec<T>> {
        let (view, mut groups) = (self.get_view(), BTreeMap::<_, Vec<T>>::new());
        for item in items {
            let nodes = view.select_holders(get_hash(&item).get_prefix()).into_iter();
            for node in nodes.filter(|node| self.is_available(&view, *node)).take(HINT_COPY_COUNT) {
                groups.entry(node).or_default().push(item.clone());
            }
        }
        groups
    }

    /// Does not wait.
    pub fn publish_hints(self: &Arc<Self>, hints: Vec<(Hash, PackHint)>) {
        let groups = self.group_by_hint_node(hints, |(hash, _)| *hash);
        let requests = Vec::from_iter(groups.into_iter().map(|(n, hints)| (n, WriteHints(hints))));
        let state = self.clone();
        self.tasks.spawn(async move { drop(state.call_nodes(requests, HINT_TIMEOUT).await) });
    }

    /// Adds the newest hint of each of `inputs` to this node's index, with no known holder of a
    /// pack that is new to it. Returns whether there was any.
    pub async fn adopt_hints(&self, inputs: &[Input]) -> Result<bool> {
        let groups = self.group_by_hint_node(select_hinted_hashes(inputs), |hash| *hash);
        if groups.is_empty() {
            return Ok(false);
        }
        let requests = groups.iter().map(|(node, hashes)| (*node, ReadHints(hashes.clone())));
        let replies = self.call_nodes(Vec::from_iter(requests), HINT_TIMEOUT).await;
        let mut hints = Vec::new();
        for (hashes, reply) in groups.into_values().zip(replies) {
            let found = hashes.into_iter().zip(reply.and_then(Result::ok).unwrap_or_default());
            hints.extend(found.filter_map(|(hash, hint)| Some((hash, hint?))));
        }
        hints.sort_by_key(|(_, hint)| hint.renewed_at_ms);
        let mut statuses = Map::default();
        for (_, PackHint { packs, renewed_at_ms, .. }) in &hints {
            statuses.extend(packs.iter().map(|&(pack, data_count)| {
                (
                    pack,
                    PackStatus { data_count, holders: Vec::new(), renewed_at_ms: *renewed_at_ms },
                )
            }));
        }
        let known = self.pack_index.read_statuses(&Vec::from_iter(statuses.keys().copied()))?;
        statuses.retain(|pack, _| !known.contains_key(pack));
        let mut records: BTreeMap<Hash, IndexRecord> =
            statuses.into_iter().map(|(pack, status)| (pack, IndexRecord::Pack(status))).collect();
        records.extend(hints.into_iter().map(|(hash, hint)| (hash, hint.into_record())));
        let has_hints = !records.is_empty();
        self.pack_index.write_records(records.into_iter()).map(|()| has_hints)
    }
}
