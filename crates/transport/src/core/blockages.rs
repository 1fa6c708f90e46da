//! Gives up a link that passes pings but not data.
//!
//! A wrong MTU drops only large packets, and a firewall may forget only some connections. Either end
//! may notice that, and tells the other. Both close their data connections and count the peer as
//! unreachable, until a *probe*, which is a large ping, returns on a new connection.

use super::Core;
use crate::packet::{Header, Packet};
use crate::{CallError, Lane};
use bytes::Bytes;
use hashfold_model::NodeIndex;

/// Larger than a jumbo frame.
static PROBE_BODY: [u8; 10_000] = [0; _];

pub(super) fn create_blockage_error(node: NodeIndex) -> CallError {
    CallError::Unreachable { node, reason: "it answers pings, but data packets are lost".into() }
}

impl Core {
    /// The kernel of `node` has acknowledged nothing on a data connection for seconds.
    pub fn report_blockage(&self, node: NodeIndex) {
        let _ = self.send_packet(node, Lane::Urgent, Header::Blocked.into());
        self.handle_blockage(node);
    }

    pub(super) fn handle_blockage(&self, node: NodeIndex) {
        let mut state = self.state.lock();
        let was_reachable = state.liveness.is_reachable(node);
        state.liveness.record_blockage(node);
        self.wake_monitor(&mut state);
        drop(state);
        if was_reachable {
            tracing::warn!(node, "data packets to or from a peer are lost; reconnecting");
        }
        self.network.close_data_channels(node);
        self.abandon_calls(node, &create_blockage_error(node));
    }

    /// Updates the reachability of `node` without a call.
    pub fn probe_peer(&self, node: NodeIndex) {
        let mut state = self.state.lock();
        state.liveness.expect_response(node);
        self.wake_monitor(&mut state);
        drop(state);
        let packet = Packet { header: Header::Ping, body: Bytes::from_static(&PROBE_BODY) };
        let _ = self.send_packet(node, Lane::Small, packet);
    }

    pub(super) fn handle_pong(&self, node: NodeIndex, body: &Bytes) {
        let liveness = &mut self.state.lock().liveness;
        liveness.record_round_trip(node);
        if !body.is_empty() {
            liveness.end_blockage(node);
        }
    }
}
