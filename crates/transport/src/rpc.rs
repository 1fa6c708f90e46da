//! The types that define a remote procedure.

use bytes::Bytes;
use hashfold_model::NodeIndex;
use serde::{Serialize, de::DeserializeOwned};
use std::time::Duration;

/// The limit on one encoded request or reply.
pub const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// A traffic class. Each has its own connections, so none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, serde::Deserialize)]
pub enum Lane {
    /// Direct, and handled on a dedicated thread: consensus and heartbeats.
    Urgent,
    /// Metadata. Relayed over the grid in a large cluster.
    Small,
    /// Object bytes. Direct.
    Bulk,
}

/// A request type. Delivery is unordered and may repeat, so handlers must be idempotent.
pub trait Rpc: Serialize + DeserializeOwned + Send + 'static {
    /// Unique in the product: control 100.., replication 200.., archive 300.., node 400..,
    /// gateway 500...
    const METHOD: u16;
    /// The lane of the request and of its reply.
    const LANE: Lane;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// The bytes of a reply that has no other content. They are sent without encoding, so neither side
    /// copies them. Any other reply is returned as the error.
    fn into_raw_reply(reply: Self::Reply) -> Result<Bytes, Self::Reply> {
        Err(reply)
    }

    /// The inverse of [`Self::into_raw_reply`].
    fn from_raw_reply(_bytes: Bytes) -> Option<Self::Reply> {
        None
    }
}

/// A call returned no reply. The handler may have run, or may still run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("node {node} did not reply within {timeout:?}")]
    Timeout { node: NodeIndex, timeout: Duration },
    /// The peer has no known address, refused or reset the connection, or stopped answering pings.
    #[error("node {node} is unreachable: {reason}")]
    Unreachable { node: NodeIndex, reason: String },
    /// The peer may still be starting.
    #[error("node {node} has no handler for method {method}")]
    UnknownMethod { node: NodeIndex, method: u16 },
    #[error("the send queue for node {node} is full")]
    QueueFull { node: NodeIndex },
    /// The request or reply is too large or does not decode.
    #[error("invalid message of method {method} exchanged with node {node}: {reason}")]
    InvalidMessage { node: NodeIndex, method: u16, reason: String },
}
