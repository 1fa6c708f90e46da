//! Keeps a machine out of the cluster after a copy of its data directory has continued on another.
//!
//! Both have the same incarnation, so peers cannot tell them apart, and send their consensus messages
//! to only one. The outdated machine therefore asks for its member's address with calls.

use crate::rollback::fetch_rollback_status;
use crate::shared::Shared;
use crate::state::Membership;
use hashfold_model::NodeIndex;
use std::collections::{BTreeSet, VecDeque};
use std::{future::pending, sync::Arc, time::Duration};
use tokio::time::sleep;

const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);

pub struct RelocationCheck<'a> {
    shared: &'a Shared,
    local_address: &'a str,
    /// From the local disk.
    membership: Arc<Membership>,
    /// In the order of the next queries.
    peers: VecDeque<NodeIndex>,
}

impl<'a> RelocationCheck<'a> {
    pub fn new(
        shared: &'a Shared,
        local_address: &'a str,
        membership: Arc<Membership>,
        seeds: &[NodeIndex],
    ) -> Self {
        let local_index = shared.transport.get_local_index();
        let mut peers = BTreeSet::from_iter(membership.members.keys().chain(seeds).copied());
        // The simulated network has one process at each index.
        peers.retain(|node| *node != local_index && !shared.tasks.is_simulated());
        let peers = peers.split_off(&local_index).into_iter().chain(peers).collect();
        Self { shared, local_address, membership, peers }
    }

    /// The address of this node's member in `membership`, unless it is the local one.
    fn find_other_address(&self, membership: &Membership) -> Option<String> {
        let member = membership.members.get(&self.shared.transport.get_local_index())?;
        Some(member.descriptor.address.clone()).filter(|address| address != self.local_address)
    }

    /// Returns the other address according to the next peer, and whether that peer has a lease.
    async fn query_next_peer(&mut self) -> Option<(Option<String>, bool)> {
        let node = *self.peers.front()?;
        self.peers.rotate_left(1);
        let status = fetch_rollback_status(self.shared, node, self.membership.version).await;
        let status = status.ok().filter(|status| status.has_lease || !status.is_rolled_back)?;
        let membership = status.newer_membership.as_ref().unwrap_or(&self.membership);
        Some((self.find_other_address(membership), status.has_lease))
    }

    /// Returns once another process runs with this disk's identity at the member's address.
    pub async fn wait_for_running_successor(mut self) {
        let mut interval = MIN_QUERY_INTERVAL;
        while !self.peers.is_empty() {
            if !self.shared.has_lease()
                && let Some((Some(address), true)) = self.query_next_peer().await
                && self.shared.transport.has_duplicate_process(address).await
            {
                return;
            }
            sleep(interval).await;
            interval = MAX_QUERY_INTERVAL.min(2 * interval);
        }
        pending().await
    }

    /// Whether the member has left this machine since its outdated disk was written. Otherwise that
    /// disk is a restored backup. `reporter` is the peer that found it outdated.
    pub async fn has_member_moved(mut self, reporter: NodeIndex) -> bool {
        if self.peers.is_empty() || self.find_other_address(&self.membership).is_some() {
            return false;
        }
        self.peers.push_front(reporter);
        for _ in 0..self.peers.len() {
            match self.query_next_peer().await {
                Some((Some(_), _)) => return true,
                Some((None, true)) => break,
                _ => {}
            }
        }
        false
    }
}
