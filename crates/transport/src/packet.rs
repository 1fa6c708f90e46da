//! The unit that a network carries, and the interface that a network implements.

use crate::cluster_id::ClusterId;
use crate::{CallError, FencingToken, Lane};
use bytes::Bytes;
use hashfold_model::{NodeIndex, NodeList};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A larger request writes data, and its sender turns to another node instead.
pub(crate) const MAX_DETOURED_REQUEST_BYTES: usize = 256 << 10;

/// Unique among the calls of one node, across restarts too.
pub(crate) type CallId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Header {
    Direct(Message),
    /// Asks a relay to pass the message to each target.
    Forward {
        targets: NodeList,
        message: Message,
    },
    Forwarded {
        origin: NodeIndex,
        message: Message,
    },
    /// A relay cannot reach `target`.
    RouteFailed {
        target: NodeIndex,
    },
    /// The pong has the same body.
    Ping,
    Pong,
    /// Precedes the first packet that a node sends on a connection as a member of this cluster.
    ClusterId(u64),
    /// Carries a packet around a stalled link.
    Detour(Box<Detour>),
    /// On the urgent lane: a connection of another lane delivers nothing to the receiver.
    Blocked,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Detour {
    pub origin: NodeIndex,
    pub target: NodeIndex,
    /// The origin's.
    pub cluster_id: Option<u64>,
    /// The packet's own [`Header`], encoded.
    pub header: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// A request without `call_id` expects no reply.
    Request {
        method: u16,
        call_id: Option<CallId>,
    },
    Reply {
        call_id: CallId,
        status: ReplyStatus,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReplyStatus {
    Ok,
    UnknownMethod,
    /// The body is the reason, in UTF-8.
    InvalidMessage,
    /// The body is from [`crate::Rpc::into_raw_reply`].
    Raw,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Packet {
    pub header: Header,
    pub body: Bytes,
}

impl Packet {
    /// Whether the packet is repeated through another node if its link stalls.
    pub fn can_detour(&self) -> bool {
        let message = match &self.header {
            Header::Direct(message)
            | Header::Forward { message, .. }
            | Header::Forwarded { message, .. } => message,
            _ => return false,
        };
        matches!(message, Message::Reply { .. }) || self.body.len() <= MAX_DETOURED_REQUEST_BYTES
    }
}

impl From<Header> for Packet {
    fn from(header: Header) -> Self {
        Self { header, body: Bytes::new() }
    }
}

/// A path to one peer on one lane.
pub(crate) trait Channel: Send + Sync {
    /// Queues `packet` without blocking. Success does not imply delivery.
    fn send_packet(&self, packet: Packet) -> Result<(), CallError>;
    /// The peer, if the link has stalled. The network has then passed its earlier packets to
    /// `Core::repeat_stalled_packet`. The urgent lane never stalls, because the control log relies on
    /// the order of its messages, and on their loss to detect failures.
    fn find_stalled_peer(&self) -> Option<NodeIndex> {
        None
    }
    fn is_detour(&self) -> bool {
        false
    }
}

/// Carries packets, and passes arrivals and connection failures to the node's `Core`.
pub(crate) trait Network: Send + Sync {
    fn get_channel(&self, to: NodeIndex, lane: Lane) -> Result<Arc<dyn Channel>, CallError>;
    /// The latest urgent connection that `from` opened to this node, if it is still open.
    fn find_accepted_channel(&self, _from: NodeIndex) -> Option<Arc<dyn Channel>> {
        None
    }
    /// Whether this node has an urgent connection of its own to `to`.
    fn has_urgent_channel(&self, _to: NodeIndex) -> bool {
        false
    }
    /// `None` once the local process has ended.
    fn find_cluster_id(&self) -> Option<ClusterId>;
    /// Only a network with addresses can have two processes at one index.
    fn set_fencing_token(&self, _token: FencingToken) {}
    fn retire_disk(&self) {}
    fn set_member(&self, _node: NodeIndex, _token: FencingToken, _address: String) {}
    fn list_announced_addresses(&self) -> Vec<(NodeIndex, String)> {
        Vec::new()
    }
    fn set_address(&self, node: NodeIndex, address: String);
    /// Closes the connections to a silent peer, so that its recovery waits for no TCP backoff.
    fn close_channels(&self, node: NodeIndex);
    /// Like `close_channels`, but keeps the urgent lane.
    fn close_data_channels(&self, _node: NodeIndex) {}
}
