//! Task groups and RPC between nodes.
//!
//! [`Transport`] implements calls, failure detection and routing once, above a packet network
//! that is either [`tls`] over TCP or [`simulated`].

mod cluster_id;
mod coalescing;
mod core;
mod grid;
mod handlers;
mod liveness;
mod packet;
mod rpc;
pub mod simulated;
mod tasks;
pub mod tls;
mod traffic;
mod transport;
pub mod watch;

pub use coalescing::coalesce_sends;
pub use rpc::{CallError, Lane, MAX_MESSAGE_BYTES, Rpc};
pub use tasks::Tasks;
pub use traffic::{MethodCounts, TrafficCounts};
pub use transport::{FencingToken, Transport};
