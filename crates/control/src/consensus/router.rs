//! Two-level broadcast trees, so that a node of a large cluster contacts about sqrt(N) peers.
//!
//! Nodes with adjacent indexes form a group. Its first live target relays a broadcast to the others and
//! combines their replies. A lost relay loses messages, and senders then go direct.

use super::message::{Body, Envelope, Packet};
use hashfold_model::NodeIndex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// How long a relay holds a reply while others are outstanding.
const COMBINING_TIMEOUT: Duration = Duration::from_millis(10);
/// A smaller part of a group is contacted directly.
const MIN_RELAYED_COUNT: usize = 3;

/// How a broadcast reaches a node.
#[derive(Clone, Copy, PartialEq)]
pub enum Route {
    Direct,
    /// Through its group's relay, which it may be itself.
    Relayed,
    /// Like `Relayed`, but it is the relay only if no other node can be.
    Slow,
    /// Through its group's relay if there is one, and else not at all.
    Optional,
}

pub struct Router {
    local_index: NodeIndex,
    /// `None` in a cluster that is too small for relays.
    group_size: Option<u32>,
    /// The origin of the latest relayed broadcast, and the relay that it came through.
    return_route: Option<(NodeIndex, NodeIndex)>,
    /// The replies being combined, by the broadcast's origin.
    batches: BTreeMap<NodeIndex, ReplyBatch>,
    outbox: Vec<(Vec<NodeIndex>, Packet)>,
}

#[derive(Default)]
struct ReplyBatch {
    outstanding_count: usize,
    replies: Vec<Envelope>,
    deadline: Option<Instant>,
}

impl Router {
    pub fn new(local_index: NodeIndex) -> Self {
        let (batches, outbox) = Default::default();
        Self { local_index, group_size: None, return_route: None, batches, outbox }
    }

    pub fn set_group_size(&mut self, group_size: Option<u32>) {
        self.group_size = group_size;
    }

    pub fn send_envelope(&mut self, now: Instant, to: NodeIndex, envelope: Envelope) {
        match envelope.body.is_broadcast_reply() {
            true => self.send_along_reply(now, to, envelope),
            false => self.outbox.push((vec![to], Packet::Direct(envelope))),
        }
    }

    /// Sends `envelope` through the relay of the latest broadcast of `to`, if there was one.
    pub fn send_along_reply(&mut self, now: Instant, to: NodeIndex, envelope: Envelope) {
        match self.return_route {
            Some((origin, relay)) if origin == to => {
                if relay == self.local_index {
                    self.combine_reply(now, to, envelope);
                } else {
                    self.outbox.push((vec![relay], Packet::Reply { to, envelope }));
                }
            }
            _ => self.outbox.push((vec![to], Packet::Direct(envelope))),
        }
    }

    /// Sends `envelope` to the sorted `targets`. Without groups, every route is direct.
    pub fn broadcast_envelope(
        &mut self,
        mut targets: Vec<NodeIndex>,
        envelope: Envelope,
        get_route: impl Fn(NodeIndex) -> Route,
    ) {
        if let Some(group_size) = self.group_size {
            let relayed: Vec<_> =
                targets.extract_if(.., |node| get_route(*node) != Route::Direct).collect();
            for group in relayed.chunk_by(|left, right| left / group_size == right / group_size) {
                let relays = group.iter().filter(|node| get_route(**node) != Route::Optional);
                if group.len() < MIN_RELAYED_COUNT {
                    targets.extend(relays);
                } else if let Some(&relay) = relays.min_by_key(|n| get_route(**n) == Route::Slow) {
                    let targets = group.iter().copied().filter(|node| *node != relay).collect();
                    let envelope = envelope.clone();
                    self.outbox.push((vec![relay], Packet::Relay { envelope, targets }));
                }
            }
        }
        if !targets.is_empty() {
            self.outbox.push((targets, Packet::Direct(envelope)));
        }
    }

    /// Forwards what is for other nodes, and returns what is for this one.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        from: NodeIndex,
        packet: Packet,
    ) -> Vec<Envelope> {
        let (envelope, relay) = match packet {
            Packet::Direct(envelope) => {
                if envelope.body.expects_reply() {
                    self.return_route.take_if(|(origin, _)| *origin == from);
                }
                return vec![envelope];
            }
            Packet::Relay { envelope, targets } => {
                if envelope.body.expects_reply() {
                    self.batches.entry(from).or_default().outstanding_count = targets.len() + 1;
                }
                self.outbox.push((targets, Packet::Relayed(envelope.clone())));
                (envelope, self.local_index)
            }
            Packet::Relayed(envelope) => (envelope, from),
            Packet::Reply { to, envelope } => {
                self.combine_reply(now, to, envelope);
                return Vec::new();
            }
            Packet::Replies(envelopes) => return envelopes,
        };
        if !matches!(envelope.body, Body::Commit(_)) {
            self.return_route = Some((envelope.from.0, relay));
        }
        vec![envelope]
    }

    fn combine_reply(&mut self, now: Instant, to: NodeIndex, envelope: Envelope) {
        let batch = self.batches.entry(to).or_default();
        let reply_count = usize::from(envelope.body.is_broadcast_reply());
        batch.outstanding_count = batch.outstanding_count.saturating_sub(reply_count);
        batch.replies.push(envelope);
        batch.deadline.get_or_insert(now + COMBINING_TIMEOUT);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.batches.values().filter_map(|batch| batch.deadline).min()
    }

    /// Each packet with its receivers.
    pub fn take_packets(&mut self, now: Instant) -> Vec<(Vec<NodeIndex>, Packet)> {
        self.batches.retain(|to, batch| {
            let is_complete = batch.outstanding_count == 0;
            if batch.deadline.take_if(|deadline| is_complete || *deadline <= now).is_some() {
                self.outbox.push((vec![*to], Packet::Replies(std::mem::take(&mut batch.replies))));
            }
            !is_complete
        });
        std::mem::take(&mut self.outbox)
    }
}
