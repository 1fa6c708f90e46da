//! If an old copy of a disk goes unnoticed, the nodes that return later have applied entries that the
//! cluster has lost.

use crate::Command;
use crate::consensus::Consensus;
use crate::entry::{Payload, flatten_command};
use crate::state::State;
use hashfold_model::wire;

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
