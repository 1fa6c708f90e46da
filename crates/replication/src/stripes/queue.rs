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
    /// The holders that the next check concerns. `None` if it has to survey all nodes.
    doubtful_nodes: Option<NodeList>,
}

impl Entry {
    fn add_doubtful_nodes(&mut self, nodes: &[NodeIndex]) {
        if let Some(doubtful_nodes) = &mut self.doubtful_nodes {
            doubtful_nodes.retain(|node| !nodes.contains(node));
            doubtful_nodes.extend_from_slice(nodes);
        }
    }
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
        self.insert_entry(hash, status).doubtful_nodes = None;
    }

    fn insert_entry(&mut self, hash: Hash, status: StripeStatus) -> &mut Entry {
        let entry = self.entries.entry(hash).or_insert_with(|| Entry {
            status,
            due_time: Instant::now(),
            retry_delay: MIN_RETRY_DELAY,
            is_requested: true,
            absent_nodes: NodeList::new(),
            doubtful_nodes: Some(NodeList::new()),
        });
        entry.is_requested = true;
        self.schedules[entry.status as usize].insert((entry.due_time, hash));
        entry
    }

    /// Queues the blob for a survey at once.
    pub fn request_check(&mut self, hash: Hash) {
        self.insert_blob(hash, StripeStatus::Unchecked);
        self.expedite_check(hash);
    }

    /// Queues the blob for a check at once, because its holders among `nodes` have changed.
    pub fn request_holder_check(&mut self, hash: Hash, nodes: &[NodeIndex]) {
        self.insert_entry(hash, StripeStatus::Unchecked).add_doubtful_nodes(nodes);
        self.expedite_check(hash);
    }

    fn expedite_check(&mut self, hash: Hash) {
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

    /// The `limit` most urgent blobs that are due, each with its doubtful holders unless it needs a
    /// survey. They stay queued until [`Self::finish_check`] or [`Self::await_holders`].
    pub(super) fn begin_checks(&mut self, limit: usize) -> Vec<(Hash, Option<NodeList>)> {
        let now = Instant::now();
        let schedules = self.schedules.iter();
        let due =
            schedules.flat_map(|schedule| schedule.iter().take_while(|(time, _)| *time <= now));
        let hashes = Vec::from_iter(due.map(|(_, hash)| *hash).take(limit));
        let begin_check = |hash| {
            let entry = self.entries.get_mut(&hash)?;
            entry.is_requested = false;
            Some((hash, entry.doubtful_nodes.replace(NodeList::new())))
        };
        hashes.into_iter().filter_map(begin_check).collect()
    }

    /// Ends a check that has found nothing to do before `deadline`, unless one of `absent_nodes` returns.
    pub(super) fn await_holders(&mut self, hash: Hash, absent_nodes: NodeList, deadline: Instant) {
        self.schedule_retry(hash, StripeStatus::Degraded, absent_nodes.clone());
        self.update_entry(hash, |entry| {
            entry.add_doubtful_nodes(&absent_nodes);
            entry.due_time = entry.due_time.min(deadline);
        });
    }

    /// A `status` of `None` means that this node has nothing left to do for the blob.
    pub(super) fn finish_check(
        &mut self,
        hash: Hash,
        status: Option<StripeStatus>,
        absent_nodes: NodeList,
    ) {
        let is_requested = self.entries.get(&hash).is_some_and(|entry| entry.is_requested);
        if let Some(status) = status {
            self.schedule_retry(hash, status, absent_nodes);
            self.update_entry(hash, |entry| entry.doubtful_nodes = None);
        } else if is_requested {
            // This check has succeeded, and the next one blocks `ok-to-stop`.
            self.update_entry(hash, |entry| entry.retry_delay = MIN_RETRY_DELAY);
            self.schedule_retry(hash, StripeStatus::Unchecked, absent_nodes);
        } else if let Some(entry) = self.entries.remove(&hash) {
            self.schedules[entry.status as usize].remove(&(entry.due_time, hash));
        }
    }

    fn schedule_retry(&mut self, hash: Hash, status: StripeStatus, absent_nodes: NodeList) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_during_a_successful_check_inherits_no_backoff() {
        let (mut queue, hash) = (StripeQueue::default(), Hash::default());
        queue.insert_blob(hash, StripeStatus::Unchecked);
        for _ in 0..6 {
            assert_eq!(queue.begin_checks(1).len(), 1);
            queue.finish_check(hash, Some(StripeStatus::Misplaced), NodeList::new());
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
        assert_eq!(queue.begin_checks(1).len(), 1);
        queue.insert_blob(hash, StripeStatus::Unchecked);
        queue.finish_check(hash, None, NodeList::new());
        tokio::time::sleep(MIN_RETRY_DELAY).await;
        assert_eq!(queue.begin_checks(1).len(), 1);
    }
}
