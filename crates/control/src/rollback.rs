//! The rollbacks from which a cluster cannot recover by admitting the node as a new disk.
//!
//! If half of the voters are restored from old copies, none is left to admit them. If a rollback goes
//! unnoticed, the nodes that return later have applied entries that the cluster has lost.

use crate::consensus::Consensus;
use crate::entry::{Payload, flatten_command};
use crate::shared::Shared;
use crate::state::{Membership, State};
use crate::{Command, Tuning};
use hashfold_model::{DiskId, NodeIndex, wire};
use hashfold_transport::{CallError, Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
/// For how many rounds the survey waits for voters without a membership. One that replays its log
/// may know of a move, but one with an empty disk never gets a membership.
const MAX_REPLAY_ROUND_COUNT: u32 = 6;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct GetRollbackStatus {
    membership_version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct RollbackStatus {
    pub is_rolled_back: bool,
    pub has_lease: bool,
    /// False while the node replays its log, or has none.
    has_membership: bool,
    /// `Some` if its version exceeds the request's.
    pub newer_membership: Option<Arc<Membership>>,
}

impl Rpc for GetRollbackStatus {
    const METHOD: u16 = 104;
    const LANE: Lane = Lane::Small;
    type Reply = RollbackStatus;
}

pub fn register_handlers(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.transport.register(move |_, request: GetRollbackStatus| {
        let is_rolled_back = node.is_rolled_back.load(Ordering::SeqCst);
        let membership = match is_rolled_back {
            true => node.surveyed_membership.lock().clone(),
            false => node.state.borrow().membership.clone(),
        };
        std::future::ready(RollbackStatus {
            is_rolled_back,
            has_lease: node.has_lease(),
            has_membership: !membership.members.is_empty(),
            newer_membership: Some(membership).filter(|m| m.version > request.membership_version),
        })
    });
}

pub async fn fetch_rollback_status(
    shared: &Shared,
    node: NodeIndex,
    membership_version: u64,
) -> Result<RollbackStatus, CallError> {
    shared.transport.call(node, GetRollbackStatus { membership_version }, CALL_TIMEOUT).await
}

/// Asks the peers of a rolled-back node whether it may continue from its old copy. The copy's own
/// membership proves nothing, since the cluster may have grown after it.
pub struct Survey<'a> {
    shared: &'a Shared,
    disk: DiskId,
    /// The peer that reported the rollback, until it has answered with a membership.
    reporter: Option<NodeIndex>,
    seeds: Vec<NodeIndex>,
    /// The peers that no node knew to be rolled back, in the last complete round.
    current_nodes: BTreeSet<NodeIndex>,
    /// The complete rounds in which a voter had no membership.
    replay_round_count: u32,
}

impl<'a> Survey<'a> {
    pub fn new(
        shared: &'a Shared,
        disk: DiskId,
        reporter: NodeIndex,
        seeds: Vec<NodeIndex>,
    ) -> Self {
        let (reporter, current_nodes) = (Some(reporter), BTreeSet::new());
        Self { shared, disk, reporter, seeds, current_nodes, replay_round_count: 0 }
    }

    /// Returns the newest membership once two successive rounds have found a rolled-back majority in
    /// it. In the first, a rolled-back peer may not have learned the newest membership itself.
    pub async fn wait_for_rolled_back_majority(&mut self) -> Arc<Membership> {
        let mut confirmed_version = None;
        loop {
            let membership = self.shared.surveyed_membership.lock().clone();
            let Some(is_confirmed) = self.run_round(&membership).await else { continue };
            if is_confirmed && confirmed_version == Some(membership.version) {
                return membership;
            }
            confirmed_version = is_confirmed.then_some(membership.version);
            tokio::time::sleep(SURVEY_INTERVAL).await;
        }
    }

    /// Whether every voter answers, no node serves, and the voters with current disks are no majority.
    /// A silent voter may have the only copy of an entry. `None` if a peer had a newer membership.
    async fn run_round(&mut self, membership: &Membership) -> Option<bool> {
        let configuration = membership.get_configuration();
        let voter_sets = [&configuration.voters, &configuration.outgoing_voters];
        let voters = voter_sets.into_iter().flatten().map(|(node, _)| *node);
        let required_nodes = Vec::from_iter(self.reporter.into_iter().chain(voters));
        let other_nodes = membership.members.keys().chain(&self.seeds);
        let nodes = Vec::from_iter(required_nodes.iter().chain(other_nodes).copied());
        let mut asked_nodes = BTreeSet::from([self.disk.0]);
        let (mut current_nodes, mut may_be_replaying) = (BTreeSet::new(), false);
        for node in nodes.into_iter().filter(|node| asked_nodes.insert(*node)) {
            let status = match fetch_rollback_status(self.shared, node, membership.version).await {
                Ok(status) => status,
                Err(_) if !required_nodes.contains(&node) => continue,
                Err(error) => {
                    tracing::warn!(
                        node,
                        %error,
                        "not serving: the data directory is an old copy, and a voter does not \
                         answer; if most nodes were restored, all of them must run"
                    );
                    return Some(false);
                }
            };
            self.reporter.take_if(|reporter| *reporter == node && status.has_membership);
            if status.has_lease {
                return Some(false);
            } else if let Some(newer) = status.newer_membership {
                self.adopt_membership(newer);
                return None;
            }
            current_nodes.extend((!status.is_rolled_back).then_some(node));
            may_be_replaying |= !status.has_membership && required_nodes.contains(&node);
        }
        if may_be_replaying && self.replay_round_count < MAX_REPLAY_ROUND_COUNT {
            self.replay_round_count += 1;
            return Some(false);
        }
        self.current_nodes = current_nodes;
        let lacks_majority = |voters: &Vec<DiskId>| {
            let current_voters =
                voters.iter().filter(|(node, _)| self.current_nodes.contains(node));
            !voters.is_empty() && current_voters.count() <= voters.len() / 2
        };
        Some(
            self.reporter.is_none()
                && !membership.is_retired(self.disk)
                && voter_sets.into_iter().any(lacks_majority),
        )
    }

    /// The members of `membership` whose disks may lack data that the newest copy of the log names.
    pub fn list_rolled_back_nodes(
        &self,
        membership: &Membership,
        tuning: &Tuning,
    ) -> BTreeSet<NodeIndex> {
        // In a larger cluster, too few peers learn of a restart to expose every old copy.
        let is_conclusive = membership.members.len() <= tuning.scale.max_direct_member_count;
        let nodes = membership.members.keys().copied();
        nodes.filter(|node| !is_conclusive || !self.current_nodes.contains(node)).collect()
    }

    fn adopt_membership(&self, membership: Arc<Membership>) {
        for (&node, member) in membership.members.iter().filter(|(n, _)| **n != self.disk.0) {
            let address = member.descriptor.address.clone();
            self.shared.transport.set_member((node, member.incarnation), address);
        }
        *self.shared.surveyed_membership.lock() = membership;
    }
}

/// Logs what this node has committed and `adopted` lacks.
pub fn report_lost_entries(consensus: &Consensus, adopted: &State) {
    let first_index = consensus.get_state().find_divergence_index(adopted);
    let (mut listed_entry_count, mut publication_count) = (0, 0);
    for entry in consensus.list_committed_entries(first_index) {
        listed_entry_count += 1;
        let Ok(Payload::Commands(proposals)) = entry.decode_payload() else { continue };
        let commands = proposals.iter().filter_map(|proposal| wire::decode(&proposal.command).ok());
        for command in commands.flat_map(flatten_command) {
            match command {
                Command::Publish { entries, .. } => publication_count += entries.len(),
                Command::Start { job, .. } => tracing::error!(%job, "lost a job"),
                Command::Fault(fault) => tracing::error!(key = %fault.key, "lost a fault"),
                Command::CreateTenant { name } => tracing::error!(name, "lost a tenant"),
                Command::CreateToken { hash, .. } => tracing::error!(%hash, "lost a token"),
                Command::RevokeToken { hash } => {
                    tracing::error!(%hash, "lost the revocation of a token")
                }
                _ => {}
            }
        }
    }
    tracing::error!(
        first_index,
        last_index = consensus.get_commit_position().index,
        listed_entry_count,
        publication_count,
        "the cluster has lost committed entries, because a disk was restored from an old copy \
         while this node was unreachable; continuing with the leader's log"
    );
}
