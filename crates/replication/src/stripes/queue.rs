//! The blobs whose layout this node has to check or to change. A restarted node checks all of its own.

use hashfold_model::{Hash, Map, NodeIndex, NodeList};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A long queue, as during an outage that no spare node can repair, is retried less often.
const RETRY_DELAY_PER_BLOB: Duration = Duration::from_millis(10);

/// What the last check of a blob has found, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StripeStatus {
    /// A shard is absent.
    Degraded,
    Unchecked,
    /// A part has to move, or to be dropped.
    Misplaced,
    /// The policy calls for the other layout.
    Unconverted,
    /// Nothing can be improved until a node has space or returns, or a backup has ended.
    Deferred,
}

impl StripeStatus {
    const ALL: [Self; 5] =
        [Self::Degraded, Self::Unchecked, Self::Misplaced, Self::Unconverted, Self::Deferred];
}

struct Entry {
    status: StripeStatus,
    due_time: Instant,
    retry_delay: Duration,
    /// A request arrived after the last check began.
    is_requested: bool,
    /// The holders whose shards are not replaced.
    absent_nodes: NodeList,
}

#[derive(Default)]
pub struct StripeQueue {
    entries: Map<Hash, Entry>,
    /// The due times, by status.
    schedules: [BTreeSet<(Instant, Hash)>; StripeStatus::ALL.len()],
    /// The blobs that each other node has yet to be asked to reconcile, with whether they have changed.
    pub(super) unsent_requests: BTreeMap<NodeIndex, BTreeMap<Hash, bool>>,
}

impl StripeQueue {
    /// A blob that is queued already keeps its status and its due time.
    pub fn insert_blob(&mut self, hash: Hash, status: StripeStatus) {
        let entry = self.entries.entry(hash).or_insert_with(|| Entry {
            status,
            due_time: Instant::now(),
            retry_delay: MIN_RETRY_DELAY,
            is_requested: true,
            absent_nodes: NodeList::new(),
        });
        entry.is_requested = true;
        self.schedules[entry.status as usize].insert((entry.due_time, hash));
    }

    /// Queues the blob for a check at once, because one of its holders has changed.
    pub fn request_check(&mut self, hash: Hash) {
        self.insert_blob(hash, StripeStatus::Unchecked);
        self.update_entry(hash, |entry| {
            entry.status = entry.status.min(StripeStatus::Unchecked);
            entry.due_time = entry.due_time.min(Instant::now());
            entry.retry_delay = MIN_RETRY_DELAY;
        });
    }

    fn update_entry(&mut self, hash: Hash, update: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(&hash) else { return };
        self.schedules[entry.status as usize].remove(&(entry.due_time, hash));
        update(entry);
        self.schedules[entry.status as usize].insert((entry.due_time, hash));
    }

    /// The `limit` most urgent blobs that are due. They stay queued until [`Self::finish_check`].
    pub(super) fn begin_checks(&mut self, limit: usize) -> Vec<Hash> {
        let now = Instant::now();
        let schedules = self.schedules.iter();
        let due =
            schedules.flat_map(|schedule| schedule.iter().take_while(|(time, _)| *time <= now));
        let hashes = Vec::from_iter(due.map(|(_, hash)| *hash).take(limit));
        for hash in &hashes {
            self.update_entry(*hash, |entry| entry.is_requested = false);
        }
        hashes
    }

    /// A `status` of `None` means that this node has nothing left to do for the blob.
    pub(super) fn finish_check(
        &mut self,
        hash: Hash,
        status: Option<StripeStatus>,
        absent_nodes: NodeList,
    ) {
        let is_requested = self.entries.get(&hash).is_some_and(|entry| entry.is_requested);
        let Some(status) = status.or(is_requested.then_some(StripeStatus::Unchecked)) else {
            if let Some(entry) = self.entries.remove(&hash) {
                self.schedules[entry.status as usize].remove(&(entry.due_time, hash));
            }
            return;
        };
        let max_delay = MAX_RETRY_DELAY.max(RETRY_DELAY_PER_BLOB * self.entries.len() as u32);
        self.update_entry(hash, |entry| {
            (entry.status, entry.absent_nodes) = (status, absent_nodes);
            entry.due_time = Instant::now() + entry.retry_delay;
            entry.retry_delay = max_delay.min(2 * entry.retry_delay);
        });
    }

    pub fn count_blobs(&self, status: StripeStatus) -> u64 {
        self.schedules[status as usize].len() as u64
    }

    /// The nodes whose shards are not replaced yet.
    pub fn list_absent_nodes(&self) -> BTreeSet<NodeIndex> {
        let degraded = self.schedules[StripeStatus::Degraded as usize].iter();
        degraded.flat_map(|(_, hash)| &self.entries[hash].absent_nodes).copied().collect()
    }
}
