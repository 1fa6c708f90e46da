//! Reads each record from one holder, and from the next only if that one fails, is late, or may
//! lack it.

use super::Record;
use super::client::{Assignments, MAX_KEYS_PER_READ, ReplicaReply};
use super::hedging::READ_STALL_TIMEOUT;
use crate::placement::{Readers, SegmentCache};
use crate::state::State;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use hashfold_model::{Hash, NodeIndex, Position, REPLICA_COUNT};
use hashfold_transport::coalesce_sends;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

/// An inconclusive miss waits this many hedge delays for the last holder, which may be paused.
const CONFIRMATION_DELAY_FACTOR: u32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum KeyState {
    Unanswered,
    /// Missed by holders that may lack an acknowledged record.
    Inconclusive,
    Settled,
}

struct Request {
    node: NodeIndex,
    /// The node's offset in the `Readers` of these keys.
    rank: usize,
    indexes: Arc<[u32]>,
}

struct FastRead<'a, R, F> {
    state: &'a Arc<State>,
    keys: &'a [Hash],
    readers: SegmentCache<'a, Readers, F>,
    records: Vec<Option<R>>,
    key_states: Vec<KeyState>,
    unsettled_count: usize,
    request_count: usize,
    pending_requests: BTreeMap<usize, Request>,
    replies: FuturesUnordered<BoxFuture<'static, (usize, Option<ReplicaReply<R>>)>>,
}

impl State {
    /// A key whose holders all fail is a miss.
    pub async fn read_records<R: Record>(self: &Arc<Self>, keys: &[Hash]) -> Vec<Option<R>> {
        let router = self.create_router();
        let read = FastRead {
            state: self,
            keys,
            readers: SegmentCache::new(router.view(), |position| router.rank_readers(position)),
            records: vec![None; keys.len()],
            key_states: vec![KeyState::Unanswered; keys.len()],
            unsettled_count: keys.len(),
            request_count: 0,
            pending_requests: BTreeMap::new(),
            replies: FuturesUnordered::new(),
        };
        read.run().await
    }
}

impl<R: Record, F: FnMut(Position) -> Readers> FastRead<'_, R, F> {
    async fn run(mut self) -> Vec<Option<R>> {
        let (state, assignments) = (self.state, self.assign_keys(0));
        state.hedge_policy.lock().record_requests(assignments.len());
        let hedge_delay = state.hedge_policy.lock().compute_delay(self.keys.len());
        self.send_requests(0, assignments);
        for rank in 1..REPLICA_COUNT {
            let is_stalled = self.receive_replies(hedge_delay).await;
            if self.unsettled_count == 0 {
                break;
            }
            let mut assignments = self.assign_keys(rank);
            if is_stalled {
                let nodes = self.pending_requests.values().map(|request| request.node);
                nodes.for_each(|node| state.placement_history.lock().stalled_nodes.insert(node));
                let mut stall_duration = hedge_delay;
                while stall_duration < READ_STALL_TIMEOUT
                    && !state.hedge_policy.lock().reserve_hedges(assignments.len())
                {
                    let interval = stall_duration.min(READ_STALL_TIMEOUT - stall_duration);
                    self.receive_replies(interval).await;
                    stall_duration += interval;
                    assignments = self.assign_keys(rank);
                }
            }
            self.send_requests(rank, assignments);
        }
        let confirmation_timeout = READ_STALL_TIMEOUT.min(CONFIRMATION_DELAY_FACTOR * hedge_delay);
        while self.receive_replies(confirmation_timeout).await
            && self.key_states.contains(&KeyState::Unanswered)
        {}
        if !self.replies.is_empty() {
            // Their replies show when the stalled nodes can be asked again.
            state.tasks.spawn(self.replies.map(drop).collect::<()>());
        }
        self.records
    }

    /// Assigns each unsettled key to its reader of `rank`.
    fn assign_keys(&mut self, rank: usize) -> Assignments {
        let mut assignments = Assignments::default();
        for (index, (key, key_state)) in (0..).zip(self.keys.iter().zip(&self.key_states)) {
            if *key_state != KeyState::Settled
                && let Some(node) = self.readers.get(key.get_prefix()).nodes.get(rank)
            {
                assignments.entry(*node).or_default().push(index);
            }
        }
        assignments
    }

    fn send_requests(&mut self, rank: usize, assignments: Assignments) {
        for (node, indexes) in assignments {
            for indexes in indexes.chunks(MAX_KEYS_PER_READ).map(Arc::<[u32]>::from) {
                let (id, state) = (self.request_count, self.state.clone());
                let query = state.query_replica(node, self.keys, indexes.clone());
                self.request_count += 1;
                self.pending_requests.insert(id, Request { node, rank, indexes });
                let measure_query = async move {
                    let started_at = Instant::now();
                    let reply = query.await;
                    state.placement_history.lock().stalled_nodes.remove(node);
                    if reply.is_some() && node != state.local_index {
                        state.hedge_policy.lock().record_latency(started_at.elapsed());
                    }
                    (id, reply)
                };
                self.replies.push(measure_query.boxed());
            }
        }
    }

    /// Ends when every key is settled or every request has ended. Returns true if, before that, no
    /// reply arrives for `stall_timeout`.
    async fn receive_replies(&mut self, stall_timeout: Duration) -> bool {
        while self.unsettled_count > 0 {
            let next_reply = coalesce_sends(self.replies.next());
            let Ok(next) = timeout(stall_timeout, next_reply).await else { return true };
            let Some((id, reply)) = next else { break };
            let request = self.pending_requests.remove(&id).expect("each request ends once");
            if let Some(reply) = reply {
                self.apply_reply(&request, reply);
            }
        }
        false
    }

    fn apply_reply(&mut self, request: &Request, reply: ReplicaReply<R>) {
        self.state.merge_replica_records(self.keys, reply.records, &mut self.records);
        for index in request.indexes.iter().map(|index| *index as usize) {
            if self.key_states[index] == KeyState::Settled {
                continue;
            }
            let mut is_new_holder = || {
                let readers = self.readers.get(self.keys[index].get_prefix());
                request.rank >= readers.established_count
            };
            let is_inconclusive = self.records[index].is_none()
                && (reply.is_incomplete
                    || reply.has_backlog
                    || request.rank > 0 && is_new_holder());
            self.key_states[index] =
                if is_inconclusive { KeyState::Inconclusive } else { KeyState::Settled };
            self.unsettled_count -= usize::from(!is_inconclusive);
        }
    }
}
