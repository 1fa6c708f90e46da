//! Repeats the packets of a stalled link through a third node.
//!
//! The network reports a stall when its own retransmission fails, so neither a slow handler nor a
//! busy peer causes one, and a healthy link needs no further packet. A detour is no evidence of
//! life: it only keeps messages moving until the link recovers, or the peer is declared silent.

use super::Core;
use crate::liveness::Reachability;
use crate::packet::{Channel, Detour, Header, MAX_DETOURED_REQUEST_BYTES, Packet};
use crate::{CallError, Lane};
use hashfold_model::{NodeIndex, wire};
use std::sync::Arc;

/// Repetitions add at most one byte for this many that the node sends.
const SENT_BYTES_PER_REPEATED_BYTE: u64 = 20;
const MAX_BURST_BYTES: u64 = 16 << 20;
/// A packet costs about as much as this many bytes of its body.
const PACKET_COST_BYTES: u64 = 4 << 10;

/// Bounds the repetitions of a node whose links all stall because they are overloaded.
#[derive(Default)]
pub(super) struct DetourBudget {
    debt_bytes: u64,
    /// The cost of all packets that the node had sent at the last reservation.
    sent_bytes: u64,
}

impl DetourBudget {
    fn reserve_bytes(&mut self, size_bytes: u64, sent_bytes: u64) -> bool {
        let credit = sent_bytes.saturating_sub(self.sent_bytes) / SENT_BYTES_PER_REPEATED_BYTE;
        (self.debt_bytes, self.sent_bytes) = (self.debt_bytes.saturating_sub(credit), sent_bytes);
        let is_affordable = self.debt_bytes + size_bytes <= MAX_BURST_BYTES;
        self.debt_bytes += if is_affordable { size_bytes } else { 0 };
        is_affordable
    }
}

/// The path to `target` through `relay`.
struct DetourChannel {
    core: Arc<Core>,
    relay: NodeIndex,
    target: NodeIndex,
}

impl Channel for DetourChannel {
    fn send_packet(&self, packet: Packet) -> Result<(), CallError> {
        self.core.send_through_relay(self.relay, self.target, packet)
    }

    fn is_detour(&self) -> bool {
        true
    }
}

fn select_lane(packet: &Packet) -> Lane {
    if packet.body.len() > MAX_DETOURED_REQUEST_BYTES { Lane::Bulk } else { Lane::Small }
}

impl Core {
    /// Sends `packet`, which is stuck on the link to `target`, again through another node.
    pub fn repeat_stalled_packet(&self, target: NodeIndex, packet: Packet) {
        let traffic = self.traffic.get_totals();
        let sent_bytes = traffic.sent_bytes + traffic.sent_message_count * PACKET_COST_BYTES;
        let mut state = self.state.lock();
        if state.liveness.get_reachability(target) == Reachability::Silent
            || state.grid.down_nodes.contains(&target)
        {
            return;
        }
        state.liveness.record_stall(target);
        self.wake_monitor(&mut state);
        let is_usable =
            |node| state.liveness.is_reachable(node) && !state.liveness.is_stalled(node);
        let Some(relay) = state.grid.select_detour(self.local_index, target, is_usable) else {
            return;
        };
        let size_bytes = packet.body.len() as u64 + PACKET_COST_BYTES;
        if state.detour_budget.reserve_bytes(size_bytes, sent_bytes) {
            drop(state);
            let _ = self.send_through_relay(relay, target, packet);
        }
    }

    fn send_through_relay(
        &self,
        relay: NodeIndex,
        target: NodeIndex,
        Packet { header, body }: Packet,
    ) -> Result<(), CallError> {
        let (origin, cluster_id) = (self.local_index, self.cluster_id.get());
        let detour = Detour { origin, target, cluster_id, header: wire::encode(&header) };
        let packet = Packet { header: Header::Detour(Box::new(detour)), body };
        self.send_packet(relay, select_lane(&packet), packet)
    }

    /// Passes on or handles a packet that arrived from `from` with a [`Header::Detour`].
    pub(super) fn handle_detour(self: &Arc<Self>, from: NodeIndex, packet: Packet) {
        let Header::Detour(detour) = &packet.header else { return };
        if detour.target != self.local_index {
            if self.is_reachable(detour.target) {
                let _ = self.send_packet(detour.target, select_lane(&packet), packet);
            }
        // A relay with an empty disk exchanges packets with any cluster.
        } else if self.cluster_id.check_peer(detour.cluster_id).is_ok()
            && let Ok(header) = wire::decode(&detour.header)
        {
            let (origin, lane) = (detour.origin, select_lane(&packet));
            let channel = DetourChannel { core: self.clone(), relay: from, target: origin };
            let packet = Packet { header, body: packet.body };
            self.handle_packet(origin, lane, packet, &(Arc::new(channel) as _));
        }
    }
}
