//! Keeps a machine out of the cluster after a copy of its data directory has continued on another.
//!
//! Both have the same incarnation, so peers cannot tell them apart, and send their consensus messages
//! to only one. The outdated machine therefore asks for its member's address with calls.

use crate::Command;
use crate::consensus::Consensus;
use crate::entry::{Payload, flatten_command};
use crate::rollback::fetch_rollback_status;
use crate::shared::Shared;
use crate::state::Membership;
use hashfold_model::{NodeIndex, wire};
use std::collections::{BTreeSet, VecDeque};
use std::{future::pending, sync::Arc, time::Duration};
use tokio::time::sleep;

const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(20);
/// Between two rounds of queries to all peers.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(250);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);

/// The addresses that the local disk has for the member `index`. A peer can report the rollback
/// before the log is replayed, so the state alone may lack the latest.
pub fn list_stored_addresses(consensus: &Consensus, index: NodeIndex) -> Vec<String> {
    let member = consensus.get_state().membership.members.get(&index);
    let mut addresses = Vec::from_iter(member.map(|member| member.descriptor.address.clone()));
    for entry in consensus.list_unapplied_entries() {
        let Ok(Payload::Commands(proposals)) = entry.decode_payload() else { continue };
        let commands = proposals.iter().filter_map(|proposal| wire::decode(&proposal.command).ok());
        for command in commands.flat_map(flatten_command) {
            if let Command::UpdateMember { node, descriptor, .. } = command
                && node == index
            {
                addresses.push(descriptor.address);
            }
        }
    }
    addresses
}

pub struct RelocationCheck<'a> {
    shared: &'a Shared,
    local_address: &'a str,
    /// From the local disk, until `has_member_moved` learns a newer one.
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

    /// Returns the next peer's membership unless the local one is newer, and whether it has a lease.
    async fn query_next_peer(&mut self) -> Option<(Arc<Membership>, bool)> {
        let node = *self.peers.front()?;
        self.peers.rotate_left(1);
        let status = fetch_rollback_status(self.shared, node, self.membership.version).await;
        let status = status.ok().filter(|status| status.has_lease || !status.is_rolled_back)?;
        let membership = status.newer_membership.unwrap_or_else(|| self.membership.clone());
        Some((membership, status.has_lease))
    }

    /// Returns once another process runs with this disk's identity at the member's address.
    pub async fn wait_for_running_successor(mut self) {
        let mut interval = MIN_QUERY_INTERVAL;
        while !self.peers.is_empty() {
            if !self.shared.has_lease()
                && let Some((membership, true)) = self.query_next_peer().await
                && let Some(address) = self.find_other_address(&membership)
                && self.shared.transport.has_duplicate_process(address).await
            {
                return;
            }
            sleep(interval).await;
            interval = MAX_QUERY_INTERVAL.min(2 * interval);
        }
        pending().await
    }

    /// Whether the member's address in `membership`, which must be the cluster's newest, is neither
    /// local nor the last of `stored_addresses`. The member may have returned to an earlier one.
    pub fn has_successor(&self, membership: &Membership, stored_addresses: &[String]) -> bool {
        let last_index = stored_addresses.len().saturating_sub(1);
        self.has_unknown_address(membership, &stored_addresses[last_index..])
    }

    /// Whether the member's address in `membership` is neither local nor in `stored_addresses`.
    fn has_unknown_address(&self, membership: &Membership, stored_addresses: &[String]) -> bool {
        let address = self.find_other_address(membership).filter(|_| !self.peers.is_empty());
        address.is_some_and(|address| !stored_addresses.contains(&address))
    }

    /// Whether the member has moved to another machine since the outdated disk was written.
    /// Otherwise that disk is a restored backup. `reporter` is the peer that found it outdated.
    ///
    /// Only a peer with a lease can rule out a move, so this waits while the cluster has no majority.
    pub async fn has_member_moved(
        &mut self,
        reporter: NodeIndex,
        stored_addresses: &[String],
    ) -> bool {
        if self.peers.is_empty() {
            return false;
        }
        // Any other address may be the member's latest, which a peer that lags does not know.
        let is_at_stored_address = stored_addresses.last().is_some_and(|a| a == self.local_address);
        let mut interval = MIN_ROUND_INTERVAL;
        self.peers.push_front(reporter);
        loop {
            for _ in 0..self.peers.len() {
                let Some((membership, has_lease)) = self.query_next_peer().await else { continue };
                self.membership = membership;
                if has_lease {
                    return self.has_successor(&self.membership, stored_addresses);
                }
                if is_at_stored_address
                    && self.has_unknown_address(&self.membership, stored_addresses)
                {
                    return true;
                }
            }
            if self.has_unknown_address(&self.membership, stored_addresses) {
                return true;
            }
            let mut peers =
                BTreeSet::from_iter(self.membership.members.keys().chain(&self.peers).copied());
            peers.remove(&self.shared.transport.get_local_index());
            self.peers = peers.into_iter().collect();
            sleep(interval).await;
            interval = MAX_QUERY_INTERVAL.min(2 * interval);
        }
    }
}
