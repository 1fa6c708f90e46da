//! If an old copy of a disk goes unnoticed, the nodes that return later have applied entries that the
//! cluster has lost.

use crate::consensus::Consensus;
use crate::entry::{Payload, flatten_command};
use crate::record::{Records, RetentionKey};
use crate::shared::Shared;
use crate::state::{Divergence, DivergenceReport, State};
use crate::{Command, Control, ControlError};
use hashfold_model::{Hash, TenantId, wire};
use std::{ops::Range, sync::Arc, time::Duration};

const REPORT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Call it before the log file gets `adopted`, which then saves the report too.
pub fn create_divergence_report(shared: &Shared, discarded: &State, adopted: &State, id: u64) {
    // An earlier report may be among the discarded entries, or in no log yet.
    let earlier_indexes = [
        shared.find_unlogged_report().map(|report| report.first_index),
        discarded.divergence.open_entries.as_ref().map(|entries| entries.start),
    ];
    let first_index = earlier_indexes
        .into_iter()
        .flatten()
        .fold(discarded.find_divergence_index(adopted), u64::min);
    shared.divergence_report.send_replace(Some(DivergenceReport { id, first_index }));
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

impl Control {
    pub(crate) async fn log_divergence_reports(self) {
        let mut reports = self.shared.divergence_report.subscribe();
        loop {
            while let Some(report) = self.shared.find_unlogged_report() {
                if self.propose(Command::ReportDivergence(report)).await.is_err() {
                    tokio::time::sleep(REPORT_RETRY_INTERVAL).await;
                }
            }
            if reports.changed().await.is_err() {
                return;
            }
        }
    }

    pub fn get_divergence(&self) -> Arc<Divergence> {
        self.shared.state.borrow().divergence.clone()
    }

    /// Whether a tombstone may revoke an upload that followed it. No copy may be collected then.
    pub fn has_open_divergence(&self) -> bool {
        self.shared.find_unlogged_report().is_some() || self.get_divergence().open_entries.is_some()
    }

    /// The entry that last wrote the row.
    fn read_row_index(
        &self,
        tenant: TenantId,
        key: RetentionKey,
    ) -> Result<Option<u64>, ControlError> {
        let record =
            self.shared.table.read_table(|table| table.get_record(key.derive_key(tenant)))?;
        Ok(record.map(|record| record.log_index))
    }

    /// Whether one of `entries` wrote the object's last tombstone.
    pub fn is_removed_in(
        &self,
        entries: &Range<u64>,
        tenant: TenantId,
        hash: Hash,
    ) -> Result<bool, ControlError> {
        let index = self.read_row_index(tenant, RetentionKey::Tombstone(hash))?;
        Ok(index.is_some_and(|index| entries.contains(&index)))
    }

    /// Whether the entries of an open divergence wrote the object's last tombstone. The lost entries may
    /// have uploaded it, or a tree that reaches it.
    pub fn is_removed_in_open_divergence(
        &self,
        tenant: TenantId,
        hash: Hash,
    ) -> Result<bool, ControlError> {
        let entries = self.shared.state.borrow().divergence.open_entries.clone();
        entries.map_or(Ok(false), |entries| self.is_removed_in(&entries, tenant, hash))
    }

    /// Whether a log that shares only the entries before `first_index` can have granted an upload in
    /// `epoch` afterwards. That epoch stays the closed one until the next removal ends, which is before
    /// the second next one begins.
    pub fn may_be_epoch_of_lost_entries(
        &self,
        first_index: u64,
        tenant: TenantId,
        epoch: u64,
    ) -> Result<bool, ControlError> {
        let Some(later_epoch) =
            self.get_retention_status(tenant).iterate_later_epochs(epoch).nth(1)
        else {
            return Ok(true);
        };
        let index = self.read_row_index(tenant, RetentionKey::Removal(later_epoch))?;
        Ok(index.is_none_or(|index| index >= first_index))
    }
}
