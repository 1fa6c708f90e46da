//! Sends small messages through the grid, and forwards those of other nodes.
//!
//! A relayed call keeps its request. If its relay fails or takes too long, it is repeated through
//! the other relay, and only then directly: if every caller of a slow node connected to it at once,
//! the handshakes would slow it further.

use super::{Core, State};
use crate::packet::{Header, Message, Packet};
use crate::{Lane, coalesce_sends};
use bytes::Bytes;
use hashfold_model::{NodeIndex, NodeList, Set};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

/// This many packets for one target within a window are a burst, such as the replies to a node that
/// has called every other. A packet costs that node more than a few kilobytes do.
const BURST_PACKET_COUNT: u32 = 3;
const BURST_WINDOW: Duration = Duration::from_millis(4);
const MAX_COMBINED_BYTES: usize = 16 << 10;
/// With fewer late targets, their relay is no likelier the cause than they are.
const MIN_LATE_TARGET_COUNT: usize = 2;

pub(super) struct Burst {
    window_end: Instant,
    packet_count: u32,
}

pub(super) struct RelayedRequest {
    pub relay: NodeIndex,
    pub message: Message,
    pub body: Bytes,
    pub tick_count: u32,
    /// This is the second attempt through a relay.
    pub is_repeated: bool,
}

impl Header {
    pub(super) fn new_forward(target: NodeIndex, message: Message) -> Self {
        Self::Forward { targets: NodeList::from_slice(&[target]), message }
    }
}

impl Core {
    /// Chooses the relay, if any, and starts to watch it.
    pub(super) fn select_relay(
        &self,
        state: &mut State,
        to: NodeIndex,
        lane: Lane,
        body: &Bytes,
    ) -> Option<NodeIndex> {
        if lane != Lane::Small || body.len() > state.grid.get_max_relayed_bytes() {
            return None;
        }
        let is_reachable = |node| state.liveness.is_reachable(node);
        let relay = state.grid.select_relay(self.local_index, to, is_reachable)?;
        state.liveness.expect_response(relay);
        self.wake_monitor(state);
        Some(relay)
    }

    /// A small message of a burst waits briefly, to share a write with others for its target.
    pub(super) fn forward_message(
        self: &Arc<Self>,
        origin: NodeIndex,
        targets: &[NodeIndex],
        message: Message,
        body: &Bytes,
    ) {
        for &target in targets {
            let mut is_route_healthy = true;
            let mut state = self.state.lock();
            if matches!(message, Message::Request { .. }) {
                is_route_healthy = state.liveness.is_reachable(target);
                state.relayed_origins.entry(target).or_default().insert(origin);
                state.liveness.expect_response(target);
                self.wake_monitor(&mut state);
            }
            let packet =
                Packet { header: Header::Forwarded { origin, message }, body: body.clone() };
            let is_small = body.len() <= MAX_COMBINED_BYTES;
            if is_route_healthy && is_small && self.join_burst(&mut state, target) {
                state.deferred_packets.entry(target).or_default().push(packet);
                continue;
            }
            let deferred_packets = state.deferred_packets.remove(&target).unwrap_or_default();
            drop(state);
            self.forward_packets(target, deferred_packets.into_iter().chain([packet]));
            if !is_route_healthy {
                self.report_route_failure(target);
            }
        }
    }

    /// Counts a packet for `target`, and returns whether it should wait for the end of the window.
    fn join_burst(self: &Arc<Self>, state: &mut State, target: NodeIndex) -> bool {
        let now = Instant::now();
        let burst =
            state.bursts.entry(target).or_insert(Burst { window_end: now, packet_count: 0 });
        if now >= burst.window_end {
            let continues =
                burst.packet_count > BURST_PACKET_COUNT && now < burst.window_end + BURST_WINDOW;
            let packet_count = if continues { BURST_PACKET_COUNT - 1 } else { 0 };
            *burst = Burst { window_end: now + BURST_WINDOW, packet_count };
        }
        burst.packet_count += 1;
        if burst.packet_count == BURST_PACKET_COUNT {
            let (core, window_end) = (self.clone(), burst.window_end);
            self.tasks.spawn(async move {
                sleep_until(window_end).await;
                let packets = core.state.lock().deferred_packets.remove(&target);
                let forward = async { core.forward_packets(target, packets.unwrap_or_default()) };
                coalesce_sends(forward).await;
            });
        }
        burst.packet_count >= BURST_PACKET_COUNT
    }

    fn forward_packets(&self, target: NodeIndex, packets: impl IntoIterator<Item = Packet>) {
        let send_packet = |packet: Packet| {
            let is_reply =
                matches!(packet.header, Header::Forwarded { message: Message::Reply { .. }, .. });
            let channel = is_reply.then(|| self.state.lock().return_channels.get(&target).cloned());
            match channel.flatten().map(|channel| self.send_on_channel(&*channel, packet.clone())) {
                Some(Ok(())) => Ok(()),
                _ => self.send_packet(target, Lane::Small, packet),
            }
        };
        if packets.into_iter().try_for_each(send_packet).is_err() {
            self.report_route_failure(target);
        }
    }

    pub(super) fn report_route_failure(&self, target: NodeIndex) {
        let origins = self.state.lock().relayed_origins.remove(&target);
        for origin in origins.unwrap_or_default() {
            let _ = self.send_packet(origin, Lane::Small, Header::RouteFailed { target }.into());
        }
    }

    /// See [`crate::Transport::avoid_late_relays`].
    pub fn avoid_late_relays(&self, late_targets: &Set<NodeIndex>) -> Set<NodeIndex> {
        let mut targets_by_relay = BTreeMap::<NodeIndex, Set<NodeIndex>>::new();
        let mut state = self.state.lock();
        for call in state.calls.values().filter(|call| late_targets.contains(&call.to)) {
            if let Some(request) = call.relayed.as_ref().filter(|request| !request.is_repeated) {
                targets_by_relay.entry(request.relay).or_default().insert(call.to);
            }
        }
        targets_by_relay.retain(|_, targets| targets.len() >= MIN_LATE_TARGET_COUNT);
        targets_by_relay.keys().for_each(|relay| state.grid.avoid_late_relay(*relay));
        drop(state);
        self.repeat_relayed_calls(|to, request| {
            let targets = targets_by_relay.get(&request.relay);
            !request.is_repeated && targets.is_some_and(|targets| targets.contains(&to))
        });
        targets_by_relay.into_values().flatten().collect()
    }

    /// Repeats, on its next route, each relayed call whose target and request satisfy `predicate`.
    pub(super) fn repeat_relayed_calls(
        &self,
        mut predicate: impl FnMut(NodeIndex, &mut RelayedRequest) -> bool,
    ) {
        let mut repetitions = Vec::new();
        let mut state = self.state.lock();
        let State { calls, liveness, grid, .. } = &mut *state;
        for call in calls.values_mut() {
            let Some(request) = call.relayed.take_if(|request| predicate(call.to, request)) else {
                continue;
            };
            let select_relay = |excluded: Option<NodeIndex>| {
                let is_usable = |node| Some(node) != excluded && liveness.is_reachable(node);
                grid.select_relay(self.local_index, call.to, is_usable)
            };
            // A node in the last, partial row has only one relay to most nodes.
            let relay = select_relay(Some(request.relay)).or_else(|| select_relay(None));
            let relay = relay.filter(|_| !request.is_repeated);
            repetitions.push((call.to, relay, request.message, request.body.clone()));
            call.relayed = relay.map(|relay| RelayedRequest {
                relay,
                tick_count: 0,
                is_repeated: true,
                ..request
            });
        }
        drop(state);
        for (to, relay, message, body) in repetitions {
            let header = match relay {
                Some(_) => Header::new_forward(to, message),
                None => Header::Direct(message),
            };
            let result =
                self.send_packet(relay.unwrap_or(to), Lane::Small, Packet { header, body });
            if let (Err(error), None) = (result, relay) {
                self.fail_calls(to, &error);
            }
        }
    }
}
