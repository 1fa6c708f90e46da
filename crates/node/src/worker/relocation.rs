//! Moves a step to the large values that it awaited, when replaying it there costs less than
//! moving them.
//!
//! A procedure may await a value only to pass it on, so the step moves only after it has begun to
//! read. On the other node it is replayed, and its awaits are memo hits. It moves again only for
//! twice the bytes that it moved to, so it never returns for a value that it has already read.

use super::continuation::MAX_PLACEMENT_DEPTH;
use super::execution::Continuation;
use super::{Task, Worker};
use hashfold_model::{Handle, Hash, Kind, NodeIndex, NodeList, Outcome, Value};
use hashfold_scheduler::ExecutionMode;
use std::{collections::BTreeMap, time::Duration};

/// A cautious estimate of a link, which converts the time of a replay to bytes.
const LINK_BYTES_PER_US: u64 = 100;
/// A replayed await looks up its thunks and writes their edges.
const REPLAYED_AWAIT_TIME: Duration = Duration::from_millis(1);

/// What the current reduction has done that a replay would repeat.
#[derive(Default)]
pub(super) struct ReplayEstimate {
    pub await_count: u32,
    /// The bytes that it has requested of remote blobs since its first await.
    remote_read_bytes: u64,
    /// The decision takes time linear in the awaited values, so it is repeated ever more rarely.
    next_decision_bytes: u64,
}

pub(super) struct RelocationRequest {
    /// The blobs that the reduction has read or probably will.
    blobs: Vec<Handle>,
    /// A node that holds more of `blobs` than this is worth the replay.
    break_even_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Destination {
    pub node: NodeIndex,
    /// The part of the reduction's blobs that `node` holds.
    pub held_bytes: u64,
}

impl Worker {
    /// Notes a read of `length` bytes of the remote `blob`, after `elapsed` of execution. Returns
    /// a request if some node may hold enough to make a replay worthwhile.
    pub(super) fn consider_relocation(
        &self,
        (task, continuation): (&Task, &Continuation),
        estimate: &mut ReplayEstimate,
        (blob, length): (&Handle, u64),
        elapsed: Duration,
    ) -> Option<RelocationRequest> {
        // A nested run would answer a check or a recomputation from the memo table.
        let is_movable =
            task.mode == ExecutionMode::First && task.run.context.depth < MAX_PLACEMENT_DEPTH;
        if !is_movable || estimate.await_count == 0 {
            return None;
        }
        let threshold_bytes = self.options.relocation_threshold_bytes;
        let earlier_bytes = estimate.remote_read_bytes;
        estimate.remote_read_bytes = earlier_bytes.saturating_add(length);
        if estimate.remote_read_bytes <= threshold_bytes.max(estimate.next_decision_bytes) {
            return None;
        }
        estimate.next_decision_bytes = estimate.remote_read_bytes.saturating_mul(2);

        let arguments = continuation.values.iter().filter_map(|value| match value {
            Value::Object(handle) => Some(*handle),
            _ => None,
        });
        let awaited = continuation.awaited.values().filter_map(Outcome::get_value);
        let mut blobs: Vec<Handle> = awaited
            .filter(|value| value.kind == Kind::Blob)
            .chain(arguments)
            .chain([*blob])
            .collect();
        blobs.sort_unstable();
        blobs.dedup();
        let replay_time = elapsed + REPLAYED_AWAIT_TIME * (estimate.await_count - 1);
        let replay_bytes = replay_time.as_micros() as u64 * LINK_BYTES_PER_US;
        let local = blobs.iter().filter(|blob| self.store.find_handle(&blob.hash).is_some());
        let break_even_bytes = (local.map(|blob| blob.size))
            .chain([replay_bytes, earlier_bytes, threshold_bytes])
            .fold(0, u64::saturating_add)
            .max(continuation.min_relocation_bytes);
        let request = RelocationRequest { blobs, break_even_bytes };
        // The holders of a selected entry are a guess, which may name only this node.
        let holders = |blob: &Handle| continuation.locate_object(task, *blob).holders;
        let is_worthwhile = self.find_best_holder(&request, holders).is_some()
            || blob.size > request.break_even_bytes;
        is_worthwhile.then_some(request)
    }

    /// Repeats the decision with the recorded holders of stored blobs. After `None`, the step
    /// continues here, and asks again only for much more data.
    pub(super) async fn choose_destination(
        &self,
        task: &Task,
        continuation: &mut Continuation,
        request: RelocationRequest,
    ) -> Option<Destination> {
        let hashes: Vec<Hash> = request.blobs.iter().map(|blob| blob.hash).collect();
        let results = self.replication.locate_objects(None, &hashes).await;
        let stored: BTreeMap<Hash, NodeList> =
            results.into_iter().flatten().map(|found| (found.handle.hash, found.holders)).collect();
        let holders = |blob: &Handle| match stored.get(&blob.hash) {
            Some(holders) => holders.clone(),
            None => continuation.locate_object(task, *blob).holders,
        };
        let destination = self.find_best_holder(&request, holders);
        let total_bytes = request.blobs.iter().map(|blob| blob.size).fold(0, u64::saturating_add);
        continuation.min_relocation_bytes = total_bytes.saturating_mul(2);
        destination
    }

    /// The worker that holds the most of the blobs, if it is worth the replay.
    fn find_best_holder(
        &self,
        request: &RelocationRequest,
        list_holders: impl Fn(&Handle) -> NodeList,
    ) -> Option<Destination> {
        let mut held_bytes = BTreeMap::<NodeIndex, u64>::new();
        for blob in &request.blobs {
            for node in list_holders(blob).into_iter().filter(|node| *node != self.index) {
                let total = held_bytes.entry(node).or_default();
                *total = total.saturating_add(blob.size);
            }
        }
        let view = self.get_view();
        held_bytes.retain(|node, _| {
            view.find_member(*node).is_some_and(|member| member.can_execute())
                && self.is_reachable(&view, *node)
        });
        let (node, held_bytes) = held_bytes.into_iter().max_by_key(|(_, bytes)| *bytes)?;
        (held_bytes > request.break_even_bytes).then_some(Destination { node, held_bytes })
    }
}
