//! Drives a batch of writes until enough nodes have acknowledged each item.
//!
//! Records and objects share this driver. It sends each node its items in pipelined messages,
//! and replaces a node that fails, rejects an item or falls far behind with the next in the order.

use crate::placement::{Router, SegmentCache, is_full_replica_set, is_voting};
use crate::slow_nodes::StragglerTimer;
use crate::state::State;
use futures::{StreamExt, stream::FuturesUnordered};
use hashfold_model::{ClusterView, Map, Member, NodeIndex, NodeList, Position, REPLICA_COUNT, Set};
use hashfold_transport::coalesce_sends;
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    future::Future,
    sync::Arc,
    time::Duration,
};
use tokio::{sync::Semaphore, time::Instant};

const MAX_MESSAGE_BYTES: u64 = 2 << 20;
const MESSAGES_IN_FLIGHT_PER_NODE: usize = 4;
/// Bounds the walk along the preference order in a large, mostly unreachable cluster.
pub const MAX_ATTEMPTS_PER_ITEM: usize = 24;
/// After this long without an acknowledgement, no further node is tried.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// A node is slow when it has not answered for this long after the others have.
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// It must also be this many times slower than the mean of this node's writes.
const SLOWNESS_FACTOR: u32 = 4;
/// How often a waiting write looks for a node that does not answer pings either.
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MIN_HEDGED_NODE_COUNT: usize = 8;
/// With fewer targets, the replies do not show the usual latency.
const MIN_WIDE_WRITE_NODE_COUNT: usize = 16;
/// Sets timeouts and hedge delays in proportion to the bytes that a message moves.
const MIN_BYTES_PER_SECOND: u64 = 2 << 20;

/// The time that a healthy but loaded node may need to receive or read `size_bytes`.
pub fn compute_transfer_allowance(size_bytes: u64) -> Duration {
    Duration::from_millis(size_bytes / (MIN_BYTES_PER_SECOND / 1000))
}

/// Whether a write that began at `started_at` should pass over `node`. `overdue_duration` is the
/// time since its hedge delay ended.
fn is_slow_node(
    state: &State,
    node: NodeIndex,
    started_at: Instant,
    overdue_duration: Option<Duration>,
) -> bool {
    let misses_pings = state.transport.is_overdue(node);
    let latencies = &state.placement_history.lock().write_latencies;
    // A node that works through a queue of this node's writes gets more time.
    let is_late = overdue_duration.is_some_and(|duration| {
        duration > SLOWNESS_FACTOR * MIN_HEDGE_DELAY
            || !latencies.is_progressing(node, MIN_HEDGE_DELAY)
    });
    (is_late || misses_pings) && started_at.elapsed() > SLOWNESS_FACTOR * latencies.get_mean()
}

struct Item {
    position: Position,
    size_bytes: u64,
    copy_count: usize,
    tried_nodes: NodeList,
    acknowledged_nodes: NodeList,
    /// Messages with this item that are neither answered nor hedged.
    pending_count: u8,
}

impl Item {
    fn lacks_domain_spread(&self, view: &ClusterView) -> bool {
        self.acknowledged_nodes.len() >= REPLICA_COUNT
            && view.lacks_domain_spread(self.position, &self.acknowledged_nodes)
    }
}

struct Message {
    node: NodeIndex,
    indexes: Arc<[u32]>,
    size_bytes: u64,
    /// Substitutes were chosen for its items. Its acknowledgement still counts.
    is_hedged: bool,
}

/// The progress of one batch. Routing a large batch is CPU-heavy, so it is a separate step.
pub struct QuorumWrite {
    router: Router,
    items: Vec<Item>,
    unsent_indexes: BTreeMap<NodeIndex, Vec<u32>>,
    /// The nodes that were passed over, or did not acknowledge an item.
    bypassed_nodes: BTreeSet<NodeIndex>,
    hedges_stragglers: bool,
}

impl QuorumWrite {
    /// `items` yields each item's position and size in bytes.
    pub fn new(
        router: Router,
        items: impl Iterator<Item = (Position, u64)>,
        reaches_recent_holders: bool,
    ) -> Self {
        let view = router.view().clone();
        let bypassed_nodes = RefCell::new(BTreeSet::new());
        let mut targets = SegmentCache::new(&view, |position| {
            let mut targets = router.select_write_targets(position);
            while targets.len() < REPLICA_COUNT
                && let Some(node) = router.select_substitute(position, &targets)
            {
                targets.push(node);
            }
            if reaches_recent_holders {
                router.add_recent_holders(position, &mut targets);
                let holders = view.select_holders(position).into_iter();
                bypassed_nodes.borrow_mut().extend(holders.filter(|node| !targets.contains(node)));
            }
            targets
        });
        let mut unsent_indexes = Map::<NodeIndex, Vec<u32>>::default();
        let items = (0..).zip(items).map(|(index, (position, size_bytes))| {
            let tried_nodes = NodeList::from_slice(targets.get(position));
            for node in &tried_nodes {
                unsent_indexes.entry(*node).or_default().push(index);
            }
            let pending_count = tried_nodes.len() as u8;
            let acknowledged_nodes = NodeList::new();
            Item {
                position,
                size_bytes,
                copy_count: REPLICA_COUNT,
                tried_nodes,
                acknowledged_nodes,
                pending_count,
            }
        });
        let items = items.collect();
        let (unsent_indexes, bypassed_nodes) =
            (unsent_indexes.into_iter().collect(), bypassed_nodes.take());
        Self { router, items, unsent_indexes, bypassed_nodes, hedges_stragglers: false }
    }

    /// For items of similar sizes: a wide write in a large cluster then replaces its last nodes early.
    pub fn hedge_stragglers(&mut self) {
        self.hedges_stragglers = self.unsent_indexes.len() >= MIN_WIDE_WRITE_NODE_COUNT;
    }

    /// Sends the item at `index` to `copy_count` nodes, or to all voters that are up if those are fewer.
    pub fn request_copies(&mut self, index: usize, copy_count: usize) {
        let item = &mut self.items[index];
        if copy_count <= item.copy_count {
            return;
        }
        let holders = self.router.view().members().iter().filter(|m| m.can_hold_replicas());
        item.copy_count = item.copy_count.max(holders.take(copy_count).count());
        while item.tried_nodes.len() < item.copy_count
            && let Some(node) = self.router.select_substitute(item.position, &item.tried_nodes)
        {
            item.tried_nodes.push(node);
            item.pending_count += 1;
            self.unsent_indexes.entry(node).or_default().push(index as u32);
        }
    }

    /// Calls `send` with a node and the indexes of its items. `send` returns the offsets into
    /// those indexes that the node rejected, or `None` if the node failed.
    pub async fn run<F: Future<Output = Option<Vec<u32>>>>(
        mut self,
        state: &Arc<State>,
        send: impl Fn(NodeIndex, Arc<[u32]>) -> F,
    ) -> Acknowledgements {
        let send = &send;
        let started_at = Instant::now();
        let mut acknowledged_at: Option<Instant> = None;
        let mut hedged_at = started_at;
        // The router has used these only where no other node would do.
        let earlier_outliers = state.list_slow_nodes();
        let mut windows = Map::<NodeIndex, Arc<Semaphore>>::default();
        let mut messages = BTreeMap::<usize, Message>::new();
        let mut replies = FuturesUnordered::new();
        let mut message_ids = 0..;
        let mut straggler_timer = (self.hedges_stragglers && state.transport.has_relays())
            .then(|| StragglerTimer::new(self.unsent_indexes.len()));
        let mut has_rerouted = false;
        loop {
            for (message, id) in self.take_messages().into_iter().zip(&mut message_ids) {
                let (node, indexes) = (message.node, message.indexes.clone());
                let create_window = || Arc::new(Semaphore::new(MESSAGES_IN_FLIGHT_PER_NODE));
                let window = windows.entry(node).or_insert_with(create_window).clone();
                messages.insert(id, message);
                replies.push(async move {
                    let Ok(_permit) = window.acquire().await else { return (id, None) };
                    let sent_at = Instant::now();
                    let reply = send(node, indexes).await;
                    if reply.is_some() {
                        let latencies = &mut state.placement_history.lock().write_latencies;
                        latencies.record_acknowledgement(node, sent_at.elapsed());
                    } else {
                        window.close();
                    }
                    (id, reply)
                });
            }
            let awaited_bytes = messages.values().filter(|message| !message.is_hedged);
            let awaited_bytes = awaited_bytes.map(|message| message.size_bytes).max();
            if messages.is_empty() || awaited_bytes.is_none() && self.is_complete() {
                break;
            }
            // Slowness is relative: when no node has answered, all are equally loaded.
            let hedge_time = acknowledged_at.zip(awaited_bytes).map(|(time, size_bytes)| {
                let delay = MIN_HEDGE_DELAY + compute_transfer_allowance(size_bytes) / 4;
                time.max(hedged_at) + delay.max(time - started_at)
            });
            let straggler_time =
                straggler_timer.as_mut().and_then(|timer| timer.update_deadline(messages.len()));
            let next_reply = coalesce_sends(replies.next());
            let reply = match hedge_time {
                Some(time) => {
                    let deadline = Instant::now() + OVERDUE_CHECK_INTERVAL;
                    let deadline =
                        if time > Instant::now() { time.min(deadline) } else { deadline };
                    tokio::time::timeout_at(deadline, next_reply).await.ok().flatten()
                }
                None => next_reply.await,
            };
            let can_retry = acknowledged_at.unwrap_or(started_at).elapsed() < PROGRESS_TIMEOUT;
            let Some((id, rejected_offsets)) = reply else {
                let overdue_duration =
                    hedge_time.and_then(|time| Instant::now().checked_duration_since(time));
                let awaited = messages.values().filter(|message| !message.is_hedged);
                let mut slow_nodes: Set<_> = awaited.map(|message| message.node).collect();
                let mut stragglers = Set::default();
                if let Some(timer) = &mut straggler_timer
                    && straggler_time.is_some_and(|time| time <= Instant::now())
                {
                    timer.restart_deadline();
                    stragglers.clone_from(&slow_nodes);
                    if !std::mem::replace(&mut has_rerouted, true) {
                        let rerouted_nodes = state.transport.avoid_late_relays(&stragglers);
                        stragglers.retain(|node| !rerouted_nodes.contains(node));
                    }
                }
                slow_nodes.retain(|node| is_slow_node(state, *node, started_at, overdue_duration));
                if overdue_duration.is_some() && !slow_nodes.is_empty() {
                    hedged_at = Instant::now();
                }
                // Hedging against many nodes would multiply the load of a writer that is itself slow.
                if slow_nodes.len() > MIN_HEDGED_NODE_COUNT.max(windows.len() / 8) {
                    slow_nodes.clear();
                }
                if stragglers.len() <= windows.len() / 8 {
                    slow_nodes.extend(stragglers);
                }
                let mut new_outliers = state.list_slow_nodes();
                new_outliers.retain(|node| !earlier_outliers.contains(node));
                let is_slow = |message: &&mut Message| {
                    (slow_nodes.contains(&message.node) || new_outliers.contains(&message.node))
                        && !message.is_hedged
                };
                for message in messages.values_mut().filter(is_slow) {
                    if !new_outliers.contains(&message.node) {
                        state.avoid_slow_node(message.node);
                    }
                    self.finish_message(message, None, true);
                    message.is_hedged = true;
                }
                continue;
            };
            let message = messages.remove(&id).expect("each message has one reply");
            if rejected_offsets.is_some() {
                acknowledged_at = Some(Instant::now());
            }
            self.finish_message(&message, rejected_offsets, can_retry);
        }
        let view = self.router.view();
        let mut voters = SegmentCache::new(view, |position| {
            view.select_nodes(position, REPLICA_COUNT, is_voting)
        });
        let is_stray = |index: &usize| {
            let item = &self.items[*index];
            let voters = voters.get(item.position);
            let is_holder =
                |node: &u32| view.find_member(*node).is_some_and(Member::can_hold_replicas);
            !item.acknowledged_nodes.iter().any(|node| voters.contains(node))
                && voters.iter().all(is_holder)
        };
        let stray_indexes = match self.bypassed_nodes.is_empty() {
            true => Vec::new(),
            false => (0..self.items.len()).filter(is_stray).collect(),
        };
        let mut holders = SegmentCache::new(view, |position| view.select_holders(position));
        let mut bypassed_holders = BTreeSet::new();
        for item in self.items.iter().take_while(|_| !self.bypassed_nodes.is_empty()) {
            let nodes = holders.get(item.position).iter();
            bypassed_holders.extend(nodes.filter(|node| !item.acknowledged_nodes.contains(node)));
        }
        for node in self.bypassed_nodes {
            state.placement_history.lock().bypassed_nodes.insert(node);
        }
        let required_count = if self.router.is_development_cluster() { 1 } else { REPLICA_COUNT };
        Acknowledgements {
            view: view.clone(),
            items: self.items,
            required_count,
            stray_indexes,
            bypassed_holders,
            new_copies: Map::default(),
        }
    }

    fn is_complete(&self) -> bool {
        self.items.iter().all(|item| {
            item.acknowledged_nodes.len() >= item.copy_count
                && !item.lacks_domain_spread(self.router.view())
        })
    }

    /// Interleaves the nodes' messages, so that all nodes start at once.
    fn take_messages(&mut self) -> Vec<Message> {
        let mut messages = Vec::new();
        for (node, indexes) in std::mem::take(&mut self.unsent_indexes) {
            let batches = split_by_size(&indexes, MAX_MESSAGE_BYTES, |index| {
                self.items[*index as usize].size_bytes
            });
            messages.extend(batches.enumerate().map(|(ordinal, (indexes, size_bytes))| {
                (ordinal, Message { node, indexes: indexes.into(), size_bytes, is_hedged: false })
            }));
        }
        messages.sort_by_key(|(ordinal, _)| *ordinal);
        messages.into_iter().map(|(_, message)| message).collect()
    }

    fn finish_message(
        &mut self,
        message: &Message,
        rejected_offsets: Option<Vec<u32>>,
        can_retry: bool,
    ) {
        if rejected_offsets.is_none() {
            self.router.avoid_node(message.node);
            self.bypassed_nodes.insert(message.node);
        }
        let mut is_accepted = vec![rejected_offsets.is_some(); message.indexes.len()];
        for offset in rejected_offsets.unwrap_or_default() {
            if let Some(is_accepted) = is_accepted.get_mut(offset as usize) {
                *is_accepted = false;
            }
        }
        let mut substitutes = Map::default();
        for (index, is_accepted) in message.indexes.iter().zip(is_accepted) {
            let item = &mut self.items[*index as usize];
            item.pending_count -= u8::from(!message.is_hedged);
            if is_accepted {
                let is_repeated = item.acknowledged_nodes.contains(&message.node);
                assert!(!is_repeated, "I8: node {} counts as two replicas", message.node);
                item.acknowledged_nodes.push(message.node);
            }
            let expected_count = item.acknowledged_nodes.len() + usize::from(item.pending_count);
            let substitute = if !can_retry || item.tried_nodes.len() >= MAX_ATTEMPTS_PER_ITEM {
                None
            } else if !is_accepted && expected_count < item.copy_count {
                let segment = self.router.view().find_segment(item.position);
                *substitutes.entry((segment, item.tried_nodes.clone())).or_insert_with(|| {
                    self.router.select_substitute(item.position, &item.tried_nodes)
                })
            } else if item.pending_count == 0 && item.lacks_domain_spread(self.router.view()) {
                let replica = item.acknowledged_nodes[0];
                self.router.select_other_domain(item.position, replica, &item.tried_nodes)
            } else {
                None
            };
            if let Some(node) = substitute {
                item.tried_nodes.push(node);
                item.pending_count += 1;
                self.unsent_indexes.entry(node).or_default().push(*index);
            }
        }
    }
}

pub struct Acknowledgements {
    view: Arc<ClusterView>,
    items: Vec<Item>,
    required_count: usize,
    /// See [`crate::WrittenRecords::stray_indexes`].
    pub stray_indexes: Vec<usize>,
    pub bypassed_holders: BTreeSet<NodeIndex>,
    /// By an item's index, the nodes of `Source::NewCopies`.
    pub new_copies: Map<usize, NodeList>,
}

impl Acknowledgements {
    /// Whether the item at `index` was written for fewer than `copy_count` nodes, although more are up.
    pub fn lacks_copies(&self, index: usize, copy_count: usize) -> bool {
        let (written_count, members) = (self.items[index].copy_count, self.view.members());
        copy_count > written_count
            && members.iter().filter(|m| m.can_hold_replicas()).nth(written_count).is_some()
    }

    /// The nodes that synced the item, if they are enough for it to be durable (I8).
    pub fn get_holders(&self, index: usize) -> Option<&NodeList> {
        let item = &self.items[index];
        let nodes = &item.acknowledged_nodes;
        (nodes.len() >= self.required_count && !item.lacks_domain_spread(&self.view))
            .then_some(nodes)
    }

    pub fn is_complete(&self) -> bool {
        (0..self.items.len()).all(|index| self.get_holders(index).is_some())
    }

    pub fn get_view_version(&self) -> u64 {
        self.view.version()
    }

    /// Whether each item has a full set of replicas in `view`.
    pub fn is_complete_in(&self, view: &ClusterView, needs_all_copies: bool) -> bool {
        let mut candidates =
            SegmentCache::new(view, |position| view.list_confirmed_candidates(position));
        self.items.iter().all(|item @ Item { position, acknowledged_nodes, .. }| {
            let candidates = (*position, &candidates.get(*position)[..]);
            let extra_count = if needs_all_copies { item.copy_count - REPLICA_COUNT } else { 0 };
            let (views, required_count) = ((&*self.view, view), self.required_count + extra_count);
            is_full_replica_set(views, candidates, acknowledged_nodes, required_count)
        })
    }
}

/// Splits `items` into runs of at most `max_bytes`, or of one larger item, with their sizes.
pub fn split_by_size<T>(
    mut items: &[T],
    max_bytes: u64,
    get_size: impl Fn(&T) -> u64,
) -> impl Iterator<Item = (&[T], u64)> {
    std::iter::from_fn(move || {
        let mut size_bytes = get_size(items.first()?);
        let mut count = 1;
        while let Some(item) = items.get(count)
            && size_bytes.saturating_add(get_size(item)) <= max_bytes
        {
            size_bytes += get_size(item);
            count += 1;
        }
        Some((items.split_off(..count)?, size_bytes))
    })
}
