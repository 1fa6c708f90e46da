//! Sends the calls to an unreachable peer through a relay that the node has chosen for it.
//!
//! A relayed reply is no evidence of a direct link, so the peer stays unreachable, and callers use it
//! only as a last resort.

use super::{Core, PendingCall, State};
use crate::{CallError, Lane};
use hashfold_model::{Map, NodeIndex};

impl State {
    pub(super) fn find_fallback_relay(&self, to: NodeIndex, lane: Lane) -> Option<NodeIndex> {
        let relay = *self.fallback_relays.get(&to)?;
        // The control log relies on the loss of urgent messages to detect failures.
        (lane != Lane::Urgent
            && !self.liveness.is_reachable(to)
            && self.liveness.is_reachable(relay))
        .then_some(relay)
    }
}

impl Core {
    pub fn set_fallback_relays(&self, relays: Map<NodeIndex, NodeIndex>) {
        self.state.lock().fallback_relays = relays.clone();
        // A relay does not report a target that falls silent after it has received the request.
        self.fail_fallback_calls(|target, relay| relays.get(&target) != Some(&relay));
    }

    /// Fails each call whose target and fallback relay satisfy `predicate`.
    pub(super) fn fail_fallback_calls(&self, predicate: impl Fn(NodeIndex, NodeIndex) -> bool) {
        let is_failed = |_: &_, call: &mut PendingCall| {
            call.fallback_relay.is_some_and(|relay| predicate(call.to, relay))
        };
        let calls: Vec<_> = self.state.lock().calls.extract_if(.., is_failed).collect();
        for (_, call) in calls {
            let reason = "the route through a relay has ended".into();
            let _ = call.completion.send(Err(CallError::Unreachable { node: call.to, reason }));
        }
    }
}
