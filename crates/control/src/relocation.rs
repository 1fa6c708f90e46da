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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Applicant;
    use crate::rollback_markers::RollbackMarkers;
    use crate::shared::LeaseStatus;
    use crate::state::State;
    use crate::suspension::SuspendDetector;
    use crate::table::LocalTable;
    use crate::{Bootstrap, NodeDescriptor};
    use hashfold_store::SimulatedDisk;
    use hashfold_transport::Tasks;
    use hashfold_transport::simulated::SimulatedNetwork;
    use tokio::time::{Instant, timeout};

    const LOCAL_INDEX: NodeIndex = 0;
    const PEER_INDEX: NodeIndex = 1;
    const ADDRESS_A: &str = "host-a:1";
    const ADDRESS_B: &str = "host-b:1";
    /// What `list_stored_addresses` returns before a move to B and the move back are replayed.
    const STORED_ADDRESSES: [&str; 3] = [ADDRESS_A, ADDRESS_B, ADDRESS_A];
    const CHECK_TIMEOUT: Duration = Duration::from_secs(60);
    const LEASE_DURATION: Duration = Duration::from_secs(3600);

    /// The state after `move_count` moves of the member `LOCAL_INDEX`, which alternates from A to B.
    fn create_state(move_count: u64) -> State {
        let address = if move_count.is_multiple_of(2) { ADDRESS_A } else { ADDRESS_B };
        let founders = [(LOCAL_INDEX, address), (PEER_INDEX, "peer:1")].map(|(index, address)| {
            let (endpoint, failure_domain) = Default::default();
            let descriptor =
                NodeDescriptor { address: address.into(), endpoint, slot_count: 1, failure_domain };
            Applicant { index, disk_nonce: 0, descriptor }
        });
        let bootstrap =
            Bootstrap { tenant_name: "default".into(), admin_token_hash: <_>::default() };
        let mut state = State::create_initial(1, founders.into(), &bootstrap);
        Arc::make_mut(&mut state.membership).version += move_count;
        state
    }

    /// A node that only answers `fetch_rollback_status`. It has no driver, so it replays nothing.
    fn create_node(network: &SimulatedNetwork, index: NodeIndex) -> Arc<Shared> {
        let (tasks, disk) = (Tasks::simulated(), Arc::new(SimulatedDisk::new(index.into())));
        let transport = network.attach(index, &tasks);
        let table = LocalTable::open(disk.clone(), tasks.clone(), Arc::default()).unwrap();
        let markers = RollbackMarkers::open(disk).unwrap();
        let detector = SuspendDetector::new(|| Duration::ZERO, LEASE_DURATION);
        let node =
            Arc::new(Shared::new(transport, tasks, table, markers, Arc::default(), detector));
        crate::rollback::register_handlers(&node);
        node
    }

    /// The check of the machine at A. `RelocationCheck::new` lists no peers in a simulation.
    fn create_check(shared: &Shared) -> RelocationCheck<'_> {
        let membership = create_state(0).membership;
        RelocationCheck { shared, local_address: ADDRESS_A, membership, peers: [PEER_INDEX].into() }
    }

    /// The result of `has_member_moved` with a peer that has applied `move_count` moves, or `None`
    /// if it is still pending after `CHECK_TIMEOUT` of simulated time.
    async fn run_check(move_count: u64, has_lease: bool) -> Option<bool> {
        let network = SimulatedNetwork::new(1);
        let [node, peer] = [LOCAL_INDEX, PEER_INDEX].map(|index| create_node(&network, index));
        peer.publish_state(&create_state(move_count));
        let expires_at = has_lease.then(|| Instant::now() + LEASE_DURATION);
        peer.publish_lease(LeaseStatus { expires_at, propagated_index: 0 });
        let (mut check, stored_addresses) =
            (create_check(&node), STORED_ADDRESSES.map(String::from));
        timeout(CHECK_TIMEOUT, check.has_member_moved(PEER_INDEX, &stored_addresses)).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_move_is_detected_by_a_peer_with_a_lease() {
        assert_eq!(run_check(2, true).await, Some(false), "the member is at A");
        assert_eq!(run_check(3, true).await, Some(true), "the member is at B again");
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_move_is_detected_in_the_surveyed_membership() {
        let node = create_node(&SimulatedNetwork::new(1), LOCAL_INDEX);
        let (check, stored_addresses) = (create_check(&node), STORED_ADDRESSES.map(String::from));
        assert!(!check.has_successor(&create_state(2).membership, &stored_addresses));
        assert!(check.has_successor(&create_state(3).membership, &stored_addresses));
    }

    #[tokio::test(start_paused = true)]
    async fn earlier_address_from_a_peer_without_a_lease_is_inconclusive() {
        assert_eq!(run_check(1, false).await, None);
    }
}
