//! Pings the peers that owe a response, and fails the calls to those that are lost.

use super::{Core, PendingCall, State, create_silence_error};
use crate::CallError;
use crate::liveness::{TICK_INTERVAL, Timeouts};
use crate::packet::CallId;
use hashfold_model::NodeIndex;

impl Core {
    pub fn record_round_trip(&self, node: NodeIndex) {
        self.state.lock().liveness.record_round_trip(node);
    }

    /// Fails every call to `node`, after a connection to it was refused or reset.
    pub fn handle_disconnection(&self, node: NodeIndex, reason: &str) {
        let mut state = self.state.lock();
        let was_reachable = state.liveness.record_disconnection(node);
        self.wake_monitor(&mut state);
        drop(state);
        let error = CallError::Unreachable { node, reason: reason.into() };
        self.abandon_peer(node, &error, was_reachable);
    }

    /// Fails one call whose request or reply the network has lost for good.
    pub fn handle_lost_call(&self, call_id: CallId) {
        let Some(call) = self.state.lock().calls.remove(&call_id) else { return };
        let error = CallError::Unreachable { node: call.to, reason: "a packet was lost".into() };
        let _ = call.completion.send(Err(error));
    }

    fn abandon_peer(&self, node: NodeIndex, error: &CallError, notifies_subscribers: bool) {
        self.network.close_channels(node);
        self.abandon_calls(node, error);
        if notifies_subscribers {
            tracing::debug!(%error, "lost a peer");
            let _ = self.disconnections.send(node);
        }
    }

    /// Fails the calls to `node`, and reroutes those that it relays or that this node relays to it.
    pub(super) fn abandon_calls(&self, node: NodeIndex, error: &CallError) {
        self.fail_calls(node, error);
        self.repeat_relayed_calls(|_, request| request.relay == node);
        self.report_route_failure(node);
    }

    /// Reroutes the calls that `node` relays, and fails those to it. Urgent calls remain, since they
    /// show whether it is alive.
    pub(super) fn abandon_down_node(&self, node: NodeIndex) {
        self.repeat_relayed_calls(|_, request| request.relay == node);
        let is_abandoned = |_: &CallId, call: &mut PendingCall| {
            call.get_required_peer() == node && !call.is_urgent
        };
        let calls = Vec::from_iter(self.state.lock().calls.extract_if(.., is_abandoned));
        for (_, call) in calls {
            let error = CallError::Unreachable { node, reason: "it was marked down".into() };
            let _ = call.completion.send(Err(error));
        }
    }

    pub(super) fn fail_calls(&self, node: NodeIndex, error: &CallError) {
        let calls: Vec<_> = self
            .state
            .lock()
            .calls
            .extract_if(.., |_, call| call.get_required_peer() == node)
            .collect();
        for (_, call) in calls {
            let _ = call.completion.send(Err(error.clone()));
        }
    }

    pub(super) fn wake_monitor(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_monitor_running, true) {
            self.monitor_wakeup.notify_one();
        }
    }

    /// Ticks only while a peer owes a response or is unreachable.
    pub(super) async fn run_monitor(&self) {
        loop {
            self.monitor_wakeup.notified().await;
            loop {
                tokio::time::sleep(TICK_INTERVAL).await;
                if !self.handle_tick() {
                    break;
                }
            }
        }
    }

    /// Returns whether another tick is needed.
    fn handle_tick(&self) -> bool {
        let mut state = self.state.lock();
        let State { calls, liveness, grid, is_monitor_running, .. } = &mut *state;
        for call in calls.values() {
            let relay = call.relayed.as_ref().map(|request| request.relay);
            liveness.expect_response(relay.unwrap_or(call.get_required_peer()));
        }
        if liveness.is_idle() {
            *is_monitor_running = false;
            return false;
        }
        let timeouts = Timeouts::for_cluster(grid.get_node_count());
        let effects = liveness.handle_tick(timeouts, &grid.down_nodes);
        drop(state);
        for node in effects.silent_peers {
            self.abandon_peer(node, &create_silence_error(node), true);
        }
        for node in effects.peers_to_ping {
            self.send_ping(node);
        }
        for node in effects.peers_to_probe {
            self.probe_peer(node);
        }
        self.repeat_relayed_calls(|_, request| {
            request.tick_count += 1;
            request.tick_count > timeouts.get_relay_timeout()
        });
        true
    }
}
