//! Lets nodes that have moved at the same time find each other through their seeds.
//!
//! A new address enters the log only once its node serves, which may need other moved nodes.

use crate::shared::Shared;
use hashfold_model::NodeIndex;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering::SeqCst;
use std::{sync::Arc, time::Duration};

const QUERY_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct ListAddresses;

impl Rpc for ListAddresses {
    const METHOD: u16 = 105;
    const LANE: Lane = Lane::Small;
    type Reply = Vec<(NodeIndex, String)>;
}

pub fn register_handlers(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.transport.register(move |_, ListAddresses| {
        std::future::ready(node.transport.list_announced_addresses())
    });
}

/// Asks `seeds` in turn, but only while this node has a new address and no lease.
pub async fn discover_addresses(shared: Arc<Shared>, local_address: String, seeds: Vec<NodeIndex>) {
    let local_index = shared.transport.get_local_index();
    for seed in seeds.iter().filter(|seed| **seed != local_index).cycle() {
        tokio::time::sleep(QUERY_INTERVAL).await;
        if shared.is_removed.load(SeqCst) {
            return;
        }
        let membership = match shared.is_rolled_back.load(SeqCst) {
            true => shared.surveyed_membership.lock().clone(),
            false => shared.state.borrow().membership.clone(),
        };
        let is_new_address = |node: NodeIndex, address: &str| {
            membership.members.get(&node).is_some_and(|member| member.descriptor.address != address)
        };
        if !shared.has_lease()
            && is_new_address(local_index, &local_address)
            && let Ok(mut addresses) =
                shared.transport.call(*seed, ListAddresses, CALL_TIMEOUT).await
        {
            addresses.retain(|(node, address)| {
                *node != local_index && !seeds.contains(node) && is_new_address(*node, address)
            });
            shared.transport.set_addresses(addresses);
        }
    }
}
