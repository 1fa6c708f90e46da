//! The rollbacks from which a cluster cannot recover by admitting the node as a new disk.
//!
//! If half of the voters are restored from old copies, none is left to admit them. If a rollback goes
//! unnoticed, the nodes that return later have applied entries that the cluster has lost.

use crate::Command;
use crate::consensus::Consensus;
use crate::entry::{Payload, flatten_command};
use crate::shared::Shared;
use crate::state::State;
use hashfold_model::{DiskId, wire};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

const SURVEY_INTERVAL: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct GetRollbackStatus;

#[derive(Serialize, Deserialize)]
struct RollbackStatus {
    is_rolled_back: bool,
    has_lease: bool,
}

impl Rpc for GetRollbackStatus {
    const METHOD: u16 = 104;
    const LANE: Lane = Lane::Small;
    type Reply = RollbackStatus;
}

pub fn register_handlers(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.transport.register(move |_, GetRollbackStatus| {
        std::future::ready(RollbackStatus {
            is_rolled_back: node.is_rolled_back.load(Ordering::SeqCst),
            has_lease: node.has_lease(),
        })
    });
}

/// Returns once every voter answers, none serves, and those with current disks are no majority. A
/// silent voter may have the only copy of an entry.
pub async fn wait_for_rolled_back_majority(shared: &Shared, voters: &[DiskId]) {
    let local_index = shared.transport.get_local_index();
    'survey: loop {
        tokio::time::sleep(SURVEY_INTERVAL).await;
        let mut current_count = 0;
        for &(node, _) in voters.iter().filter(|(node, _)| *node != local_index) {
            match shared.transport.call(node, GetRollbackStatus, CALL_TIMEOUT).await {
                Ok(RollbackStatus { has_lease: true, .. }) => continue 'survey,
                Ok(status) => current_count += usize::from(!status.is_rolled_back),
                Err(error) => {
                    tracing::warn!(
                        node,
                        %error,
                        "not serving: the data directory is an old copy, and a voter does not \
                         answer; if most nodes were restored, all of them must run"
                    );
                    continue 'survey;
                }
            }
        }
        if current_count <= voters.len() / 2 {
            return;
        }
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
