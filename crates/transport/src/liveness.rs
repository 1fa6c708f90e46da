//! Failure detection, as a state machine without I/O.
//!
//! Only a round trip (a reply or a pong) shows that a peer is reachable, so a one-way partition
//! counts as silence. Time is counted in ticks that the local node executed, so a node that was
//! itself paused or starved suspects nobody. An idle, healthy peer is never pinged.

use hashfold_model::{NodeIndex, Set};
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(100);
const BLOCKED_PROBE_TICK_COUNT: u32 = 20;
/// The silence of a node that the log has just marked down. Callers with an earlier view still choose it.
const NEWLY_DOWN_SILENCE_TICK_COUNT: u32 = 3;

/// Durations in ticks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    ping_interval: u32,
    silence: u32,
    max_probe_interval: u32,
    /// The shortest interval for a node that is marked down, as half of a large cluster may be.
    down_probe_interval: u32,
}

impl Timeouts {
    /// In a large cluster each peer contacted costs CPU, and an idle link can take seconds to wake.
    pub fn for_cluster(node_count: usize) -> Self {
        let (ping_interval, silence, max_probe_interval, down_probe_interval) = match node_count {
            0..=16 => (2, 9, 5, 0),
            17..=64 => (5, 25, 20, 0),
            65..=256 => (10, 50, 50, 300),
            _ => (20, 100, 150, 1200),
        };
        Self { ping_interval, silence, max_probe_interval, down_probe_interval }
    }

    pub fn get_silence_timeout(&self) -> Duration {
        TICK_INTERVAL * self.silence
    }

    /// The age at which a relayed call is repeated on its next route.
    pub fn get_relay_timeout(&self) -> u32 {
        2 * self.ping_interval
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reachability {
    Reachable,
    /// A connection failed. Calls are still attempted, because a refusal is quick.
    Disconnected,
    /// Pings went unanswered. Calls fail without an attempt.
    Silent,
}

#[derive(Debug)]
struct Peer {
    reachability: Reachability,
    /// Ticks spent waiting since the last round trip.
    silent_tick_count: u32,
    /// Ticks since the peer became unreachable.
    unreachable_tick_count: u32,
    next_probe_tick: u32,
    /// A link to the peer has stalled since the last round trip.
    is_stalled: bool,
}

/// What a tick requires of the caller.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct TickEffects {
    pub peers_to_ping: Vec<NodeIndex>,
    pub peers_to_probe: Vec<NodeIndex>,
    pub silent_peers: Vec<NodeIndex>,
}

/// Holds an entry only for a peer that is unreachable or owes a round trip.
#[derive(Default)]
pub(crate) struct Liveness {
    peers: BTreeMap<NodeIndex, Peer>,
    /// The peers that may answer pings but exchange no data, with the ticks until their next probe.
    blocked_peers: BTreeMap<NodeIndex, u32>,
    /// The nodes that the log has marked down, with the ticks for which that shortens their silence.
    newly_down_nodes: BTreeMap<NodeIndex, u32>,
}

impl Liveness {
    pub fn is_idle(&self) -> bool {
        self.peers.is_empty() && self.blocked_peers.is_empty() && self.newly_down_nodes.is_empty()
    }

    pub fn get_reachability(&self, node: NodeIndex) -> Reachability {
        self.peers.get(&node).map_or(Reachability::Reachable, |peer| peer.reachability)
    }

    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        self.get_reachability(node) == Reachability::Reachable && !self.is_blocked(node)
    }

    pub fn is_blocked(&self, node: NodeIndex) -> bool {
        self.blocked_peers.contains_key(&node)
    }

    pub fn record_blockage(&mut self, node: NodeIndex) {
        self.blocked_peers.insert(node, 0);
    }

    pub fn end_blockage(&mut self, node: NodeIndex) {
        self.blocked_peers.remove(&node);
    }

    /// Whether `node` has left a ping unanswered for a whole ping interval.
    pub fn is_overdue(&self, node: NodeIndex, timeouts: Timeouts) -> bool {
        let peer = self.peers.get(&node);
        peer.is_some_and(|peer| peer.silent_tick_count >= 2 * timeouts.ping_interval)
    }

    /// Starts to count silence, unless already counting.
    pub fn expect_response(&mut self, node: NodeIndex) {
        self.get_peer(node);
    }

    pub fn record_stall(&mut self, node: NodeIndex) {
        self.get_peer(node).is_stalled = true;
    }

    pub fn is_stalled(&self, node: NodeIndex) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_stalled)
    }

    pub fn record_round_trip(&mut self, node: NodeIndex) {
        self.peers.remove(&node);
    }

    /// Returns whether to probe `node` now: it was unreachable, but is evidently running.
    pub fn record_request(&mut self, node: NodeIndex) -> bool {
        let Some(peer) = self.peers.get_mut(&node) else { return false };
        if peer.reachability == Reachability::Reachable || peer.unreachable_tick_count == 0 {
            return false;
        }
        let is_silent = peer.reachability == Reachability::Silent;
        *peer = Peer {
            reachability: Reachability::Disconnected,
            silent_tick_count: if is_silent { 0 } else { peer.silent_tick_count },
            ..Peer::new()
        };
        true
    }

    /// Returns whether `node` was reachable before.
    pub fn record_disconnection(&mut self, node: NodeIndex) -> bool {
        let peer = self.get_peer(node);
        let was_reachable = peer.reachability == Reachability::Reachable;
        if was_reachable {
            peer.reachability = Reachability::Disconnected;
        }
        peer.silent_tick_count = 0;
        was_reachable
    }

    /// For one silence timeout, `node` is pinged at every tick at which it owes a round trip.
    pub fn record_down_verdict(&mut self, node: NodeIndex, timeouts: Timeouts) {
        self.newly_down_nodes.insert(node, timeouts.silence);
        // It may not have been pinged yet.
        self.peers.entry(node).and_modify(|peer| peer.silent_tick_count = 0);
    }

    /// If `node` is unreachable, its probes start again at the shortest interval.
    pub fn restart_probes(&mut self, node: NodeIndex) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.unreachable_tick_count, peer.next_probe_tick) = (0, 0);
        }
    }

    pub fn handle_tick(&mut self, timeouts: Timeouts, down_nodes: &Set<NodeIndex>) -> TickEffects {
        let mut effects = TickEffects::default();
        self.newly_down_nodes.retain(|node, tick_count| {
            *tick_count -= 1;
            *tick_count > 0 && down_nodes.contains(node)
        });
        for (&node, peer) in &mut self.peers {
            let timeouts = match self.newly_down_nodes.contains_key(&node) {
                true => Timeouts {
                    ping_interval: 1,
                    silence: NEWLY_DOWN_SILENCE_TICK_COUNT,
                    ..timeouts
                },
                false => timeouts,
            };
            peer.silent_tick_count = peer.silent_tick_count.saturating_add(1);
            if peer.reachability != Reachability::Silent
                && peer.silent_tick_count > timeouts.silence
            {
                peer.reachability = Reachability::Silent;
                effects.silent_peers.push(node);
            }
            let is_ping_due = if peer.reachability == Reachability::Reachable {
                peer.silent_tick_count.is_multiple_of(timeouts.ping_interval)
            } else {
                peer.advance_probe_timer(timeouts, down_nodes.contains(&node))
            };
            if is_ping_due {
                effects.peers_to_ping.push(node);
            }
        }
        for (&node, tick_count) in &mut self.blocked_peers {
            *tick_count = tick_count.saturating_sub(1);
            let peer = self.peers.get(&node);
            if *tick_count == 0 && peer.is_none_or(|p| p.reachability == Reachability::Reachable) {
                *tick_count = BLOCKED_PROBE_TICK_COUNT;
                effects.peers_to_probe.push(node);
            }
        }
        effects
    }

    fn get_peer(&mut self, node: NodeIndex) -> &mut Peer {
        self.peers.entry(node).or_insert_with(Peer::new)
    }
}

impl Peer {
    fn new() -> Self {
        Self {
            reachability: Reachability::Reachable,
            silent_tick_count: 0,
            unreachable_tick_count: 0,
            next_probe_tick: 0,
            is_stalled: false,
        }
    }

    /// Returns whether a probe is due. Probes back off exponentially.
    fn advance_probe_timer(&mut self, timeouts: Timeouts, is_down: bool) -> bool {
        self.unreachable_tick_count = self.unreachable_tick_count.saturating_add(1);
        let tick = self.unreachable_tick_count;
        let is_due = tick >= self.next_probe_tick;
        if is_due {
            let backoff = tick.min(timeouts.max_probe_interval);
            let min_interval = if is_down { timeouts.down_probe_interval } else { 0 };
            self.next_probe_tick = tick.saturating_add(backoff.max(min_interval));
        }
        is_due
    }
}
