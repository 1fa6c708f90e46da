//! Task groups and RPC between nodes.
//!
//! [`Transport`] implements calls, failure detection and routing once, above a packet network
//! that is either TLS over TCP or [`simulated`].

mod handlers;
mod liveness;
mod packet;
mod rpc;
pub mod simulated;
mod tasks;
mod transport;

pub use rpc::{CallError, Lane, MAX_MESSAGE_BYTES, Rpc};
pub use tasks::Tasks;
pub use transport::{TrafficCounts, Transport};
