//! Makes a committed change, such as a revocation, take effect on every reachable node.

use hashfold_node::Node;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A node that misses it applies the change when it catches up, or else loses its lease.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Answered once the receiver has applied everything that was committed before.
#[derive(Serialize, Deserialize)]
struct CatchUp;

impl Rpc for CatchUp {
    const METHOD: u16 = 500;
    const LANE: Lane = Lane::Small;
    type Reply = bool;
}

pub fn register_handler(node: &Node) {
    let control = node.control().clone();
    node.transport().register(move |_, CatchUp| {
        let control = control.clone();
        async move { control.wait_for_read_barrier().await.is_ok() }
    });
}

pub async fn synchronize_nodes(node: &Node) {
    let view = node.control().subscribe_view().borrow().clone();
    let members = view.members().iter().filter(|member| member.is_up);
    let calls = members.map(|member| node.transport().call(member.index, CatchUp, TIMEOUT));
    futures::future::join_all(calls).await;
}
