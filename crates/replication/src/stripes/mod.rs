//! Large blobs as Reed-Solomon stripes. `docs/stripes.md` describes the protocols.
//!
//! A stripe is *full* when each of its shards is on another voter, and no failure domain has more shards
//! than the code has parity shards. Only a full stripe justifies an acknowledgement or a drop (I8). A
//! cached plain copy never counts, and neither does a record, which only says where to ask.

mod backups;
mod coding;
mod completion;
mod drops;
mod holder_checks;
pub(crate) mod messages;
mod queue;
mod reader;
mod reconciliation;
mod sender;
mod server;
mod source;
mod survey;
mod triggers;
mod upload;

pub use backups::{StopCheckMarker, remove_stop_check_marker};
pub use queue::StripeStatus;
pub use reader::StripeReader;
pub use source::StripeSource;
pub use survey::StripeSurvey;

use crate::objects::{Grant, ObjectRecord};
use crate::state::State;
use hashfold_model::{ClusterView, StoragePolicy, Stripe, StripeCode};
use hashfold_model::{Handle, Hash, Kind, Layout, Member, NodeIndex, NodeList, Set, ShardId};
use parking_lot::Mutex;
use std::sync::atomic::AtomicU64;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::Semaphore;

/// These bound a node's memory for cells, at 1 MiB a cell and 16 MiB a row.
const MAX_SENT_CELL_COUNT: usize = 128;
const MAX_READ_ROW_COUNT: usize = 6;
pub(crate) const MAX_CACHED_ROW_COUNT: usize = 16;

/// A stripe, and the node that probably has each shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StripeLocation {
    pub stripe: Stripe,
    /// By shard index. Empty if none is known.
    pub holders: NodeList,
}

pub struct StripeState {
    pub queue: Mutex<queue::StripeQueue>,
    /// The local shards that may be dropped, and that this node therefore does not confirm.
    pub marked_shards: Mutex<Set<ShardId>>,
    /// The blobs of the shards that have arrived since the last check of new shards.
    new_hashes: Mutex<Vec<Hash>>,
    /// The nodes that may have lost shards without a change of the view, since they have restarted.
    /// Each is true once the local shards of their stripes are due for a check.
    pub restarted_nodes: Mutex<BTreeMap<NodeIndex, bool>>,
    /// The last view in which the misplaced local shards were queued.
    pub scanned_view_version: AtomicU64,
    sending_permits: Arc<Semaphore>,
    reading_permits: Semaphore,
    cached_row_permits: Arc<Semaphore>,
}

impl Default for StripeState {
    fn default() -> Self {
        Self {
            queue: Mutex::default(),
            marked_shards: Mutex::default(),
            new_hashes: Mutex::default(),
            restarted_nodes: Mutex::default(),
            scanned_view_version: AtomicU64::new(0),
            sending_permits: Arc::new(Semaphore::new(MAX_SENT_CELL_COUNT)),
            reading_permits: Semaphore::new(MAX_READ_ROW_COUNT),
            cached_row_permits: Arc::new(Semaphore::new(MAX_CACHED_ROW_COUNT)),
        }
    }
}

/// The home of `stripe` or, if that is among `slow_nodes`, the next node in its order.
pub fn select_prompt_home(
    view: &ClusterView,
    slow_nodes: &NodeList,
    stripe: &Stripe,
) -> Option<NodeIndex> {
    let is_prompt =
        |member: &Member| member.can_hold_replicas() && !slow_nodes.contains(&member.index);
    view.select_nodes(stripe.position, 1, is_prompt).first().copied()
}

pub fn start_tasks(state: &Arc<State>) {
    server::register_handlers(state);
    backups::register_handlers(state);
    state.tasks.spawn(backups::classify_restart(state.clone()));
    state.tasks.spawn(triggers::watch_placement(state.clone()));
    state.tasks.spawn(triggers::check_new_shards(state.clone()));
    state.tasks.spawn(reconciliation::run_reconciliations(state.clone()));
}

impl State {
    pub fn get_storage_policy(&self) -> StoragePolicy {
        self.options.storage_policy.as_ref().map_or_else(Default::default, |s| s.get_policy())
    }

    /// The code for a new blob, if the policy stripes it and enough voters are up.
    pub fn select_stripe_code(&self, size_bytes: u64, grant: &Grant) -> Option<StripeCode> {
        let policy = self.get_storage_policy();
        let is_striped = grant.select_layout(&policy, size_bytes) == Layout::Stripes
            && self.view.borrow().can_hold_stripe(policy.code, Member::can_hold_replicas);
        is_striped.then_some(policy.code)
    }

    /// Whether it is worth a search for a record that shows the object as striped.
    pub fn may_be_striped(&self, handle: &Handle) -> bool {
        let min_bytes = self.get_storage_policy().min_striped_bytes;
        handle.kind == Kind::Blob
            && handle.size >= min_bytes.min(StoragePolicy::MIN_THRESHOLD_BYTES)
    }

    /// Those of `hashes` that are striped, and of which enough shards are reachable now.
    pub async fn find_decodable_stripes(self: &Arc<Self>, hashes: &[Hash]) -> Set<Hash> {
        if hashes.is_empty() {
            return Set::default();
        }
        let records = hashes.iter().zip(self.read_records::<ObjectRecord>(hashes).await);
        let locations = records.filter_map(|(hash, record)| record?.locate_stripe(*hash));
        let surveys = self.survey_stripes(locations.map(StripeSurvey::new).collect()).await;
        let decodable = surveys.iter().filter(|survey| survey.is_decodable());
        decodable.map(|survey| survey.location.stripe.handle.hash).collect()
    }
}
