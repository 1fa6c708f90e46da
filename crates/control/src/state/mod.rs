//! The replicated state: a deterministic function of the log.
//!
//! That function is part of the stored format. Nodes replay from different checkpoints, so a release
//! that changes the effect of an entry must raise the format version of entries.
//!
//! Each part is copied on write, so a clone is cheap and readers never wait for the applier.

mod admission;
mod bypassed_holders;
mod capacities;
mod divergence;
mod drains;
mod earlier_stability;
mod generations;
mod history;
mod job_shares;
mod jobs;
mod key_summaries;
mod lineage;
mod loss_registry;
mod membership;
#[cfg(test)]
mod model_check;
mod monthly_credits;
mod portable;
mod publications;
mod refs;
mod refunds;
mod restore;
pub mod retention;
mod reviews;
mod saved_tokens;
mod slow_nodes;
mod stability;
mod statements;
mod storage_policy;
mod tenants;
mod weights;

pub use admission::SpecOptions;
pub use divergence::{Divergence, DivergenceReport};
pub use drains::{DrainState, MembershipCommand};
pub use earlier_stability::EarlierStability;
pub use generations::{EpochToken, Generations};
pub use history::{History, HistoryPoint};
pub use job_shares::{Share, ShareCommand, Shares};
pub use key_summaries::{KeySummary, SummarySource};
pub use lineage::{Lineage, SkippedEpochs};
pub use loss_registry::{HolderDisk, LossRegistry, LossRegistryUpdate};
pub use membership::{Configuration, MemberState, Membership};
pub use monthly_credits::{MonthlyBalance, MonthlyCredits};
pub use publications::Faults;
pub use refs::{Ref, RefCommand, RefVersion, TenantRefs};
pub use refunds::{ProvisionalPayment, ProvisionalQueue, Refund};
pub use restore::{Restore, RestorePoint, RestoredDisk};
pub use reviews::{InvalidationVersion, NO_NODE, ReviewCommand};
pub use stability::ConfirmedRepair;
pub use statements::{Payment, Settlement, StatementState, Verification};

use crate::entry::{Applicant, Entry, Payload, Position, flatten_command};
use crate::record::{Records, Value};
use crate::{Applied, Bootstrap, Command, JobEntry, Principal, Rejection, Role, Tenant, Token};
use hashfold_model::wire::{self, DecodeError};
use hashfold_model::{Hash, JobId, NodeIndex, Resources, Stability, TenantId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Random. Nodes ignore messages from other clusters.
    pub cluster_id: u64,
    pub restore_point: Option<restore::RestorePoint>,
    /// The last applied entry.
    pub position: Position,
    /// The last entry that may have written to the table.
    pub table_index: u64,
    pub membership: Arc<Membership>,
    pub unfinished_jobs: Arc<BTreeMap<JobId, Arc<JobEntry>>>,
    /// Sorted by ID.
    pub tenants: Arc<Vec<Arc<Tenant>>>,
    pub tokens: Arc<BTreeMap<Hash, Token>>,
    pub faults: Arc<Faults>,
    pub pack_horizon_ms: u64,
    /// The jobs whose sampled checks have not ended.
    pub sampled_jobs: Arc<BTreeSet<JobId>>,
    pub retention: Arc<retention::Retention>,
    pub settlement_count: u64,
    /// The last entry of format 3 or later that added, replaced, drained or removed a member.
    pub placement_log_index: u64,
    pub provisional_queues: Arc<BTreeMap<TenantId, ProvisionalQueue>>,
    /// Only for the replay of entries before format 6. `None` before their first confirmation.
    pub earlier_stability: Option<Arc<EarlierStability>>,
    /// `None` in an upgraded cluster until the first entry of format 6.
    pub stability: Option<Arc<Stability>>,
    /// Kept after a removal, so that no generation repeats at an index.
    pub drains: Arc<BTreeMap<NodeIndex, DrainState>>,
    pub protection_counts: Arc<BTreeMap<TenantId, u64>>,
    pub history: Arc<History>,
    /// For an index with several incarnations: a run that knew at least this many suspects began
    /// after its current machine joined. Entries before format 5 add no index.
    pub machine_suspect_counts: Arc<BTreeMap<NodeIndex, u32>>,
    pub capacities: Arc<BTreeMap<NodeIndex, Resources>>,
    pub slow_nodes: Arc<hashfold_model::SlowNodes>,
    /// The sum of the refunds in entries of format 6 or later.
    pub refunded_price: u64,
    /// The holders that may lack a claim. See `bypassed_holders.rs`.
    pub bypassed_holders: Arc<BTreeSet<NodeIndex>>,
    /// With its version. `None` until an operator sets one.
    pub storage_policy: Option<(u64, hashfold_model::StoragePolicy)>,
    pub tenant_weights: Arc<hashfold_model::TenantWeights>,
    pub refs: Arc<BTreeMap<TenantId, Arc<TenantRefs>>>,
    pub shares: Arc<Shares>,
    pub backup: Arc<crate::BackupState>,
    pub monthly_credits: Arc<BTreeMap<TenantId, Arc<monthly_credits::MonthlyCredits>>>,
    /// The epochs of each unfinished job that ended without a failure of its coordinator.
    pub clean_job_epochs: Arc<BTreeMap<JobId, BTreeSet<u32>>>,
    pub lineage: Arc<lineage::Lineage>,
    /// The number of changes of each tenant's quotas in entries of format 7 or later.
    pub quota_versions: Arc<BTreeMap<TenantId, u64>>,
    /// In a large cluster, each node's incarnation and stamp after its last restart.
    pub restart_stamps: Arc<BTreeMap<NodeIndex, (u32, crate::Stamp)>>,
    /// The keys of the faults whose arbitration has ended. Any other fault with evidence has an open one.
    pub arbitrated_faults: Arc<BTreeSet<Hash>>,
    /// For each tenant, the last epoch whose removed objects an earlier release may have granted again
    /// without `AddRegrants`. `None` in an upgraded cluster until the first entry of format 7.
    pub unlogged_regrant_epochs: Option<Arc<BTreeMap<TenantId, u64>>>,
    /// The bypassed holders that are about to leave that set, each with the entry that began this.
    pub recovering_holders: Arc<BTreeMap<NodeIndex, u64>>,
    pub generations: Arc<generations::Generations>,
    pub divergence: Arc<Divergence>,
}

/// The entry could not be applied on this node. Applying it again to the earlier state is safe.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    #[error(transparent)]
    Storage(#[from] hashfold_store::Error),
    #[error(transparent)]
    Format(#[from] DecodeError),
}

#[derive(Debug)]
pub struct ProposalResult {
    pub proposer: NodeIndex,
    pub id: u64,
    pub result: Result<Applied, Rejection>,
}

/// Separates a command's replicated result from a local failure.
#[derive(Debug, thiserror::Error)]
enum CommandError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Storage(#[from] hashfold_store::Error),
}

/// The application of one entry.
struct Transaction<'a, R> {
    state: &'a mut State,
    records: &'a R,
    log_index: u64,
    format_version: u8,
    /// The jobs that this entry finished, whose records it cannot see.
    finished_jobs: BTreeMap<JobId, JobEntry>,
    /// The same for statements and payments.
    settlement_records: BTreeMap<Hash, Value>,
}

impl State {
    /// The state of a new cluster whose voters are `founders`.
    pub fn create_initial(cluster_id: u64, founders: Vec<Applicant>, options: &Bootstrap) -> Self {
        let position = Position { term: 1, index: 1 };
        let membership = Arc::new(Membership::new(position.index, founders));
        let mut state = Self { cluster_id, position, membership, ..Self::default() };
        state.stability = Some(Arc::default());
        state.unlogged_regrant_epochs = Some(Arc::default());
        Arc::make_mut(&mut state.retention).has_only_rooted_trees = true;
        state.insert_tenant(TenantId(0), options.tenant_name.clone());
        let principal = Principal { tenant: TenantId(0), role: Role::Admin };
        state.insert_token(options.admin_token_hash, principal, 0);
        state
    }

    /// After an error, `self` is partly updated and must be discarded.
    pub fn apply_entry(
        &mut self,
        entry: &Entry,
        records: &impl Records,
    ) -> Result<Vec<ProposalResult>, ApplyError> {
        let log_index = entry.position.index;
        assert_eq!(log_index, self.position.index + 1, "entries are applied in order");
        let previous_position = std::mem::replace(&mut self.position, entry.position);
        self.record_history(entry);
        self.upgrade_stability(entry, records)?;
        self.record_unlogged_regrant_epochs(entry);
        let (mut results, previous_membership) = (Vec::new(), self.membership.clone());
        if entry.is_configuration && entry.get_format_version() >= 3 && !entry.data.is_empty() {
            self.placement_log_index = log_index;
        }
        match entry.decode_payload()? {
            Payload::Commands(proposals) => {
                let mut transaction = Transaction::new(self, records, entry);
                for proposal in proposals {
                    let command = wire::decode(&proposal.command)?;
                    let result = match transaction.apply_command(command, proposal.proposer) {
                        Ok(applied) => Ok(applied),
                        Err(CommandError::Rejected(rejection)) => Err(rejection),
                        Err(CommandError::Storage(error)) => return Err(error.into()),
                    };
                    let (proposer, id) = (proposal.proposer, proposal.id);
                    results.push(ProposalResult { proposer, id, result });
                }
            }
            Payload::Liveness { down, up } => {
                self.remove_bypassed_holders(&down);
                self.edit_membership().set_liveness(&down, &up)
            }
            Payload::Admit(applicants) => {
                let previous = self.membership.clone();
                self.edit_membership().admit_learners(applicants);
                if entry.get_format_version() >= 5 {
                    self.record_machines(&previous);
                }
            }
            Payload::BeginTransition(transition) => {
                let has_evidence = entry.get_format_version() < 4
                    || transition.removed.iter().all(|node| self.is_removable(*node));
                if has_evidence && self.permits_transition(&transition) {
                    self.edit_membership().transition = Some(transition);
                }
            }
            Payload::Restore(restore) => self.apply_restore(restore, previous_position),
            Payload::EndTransition => {
                if entry.get_format_version() >= 4 {
                    self.cover_promoted_disks();
                }
                self.edit_membership().end_transition();
            }
        }
        if self.membership.version == log_index {
            if entry.get_format_version() >= 4 {
                self.clear_outdated_drain_marks(&previous_membership);
                if self.stability.is_none() {
                    self.record_new_holders(&previous_membership, records)?;
                }
            }
            self.record_member_changes(&previous_membership, entry.get_format_version());
            self.reassign_jobs();
        }
        Ok(results)
    }

    fn edit_membership(&mut self) -> &mut Membership {
        let membership = Arc::make_mut(&mut self.membership);
        membership.version = self.position.index;
        membership
    }

    fn edit_member(&mut self, node: NodeIndex) -> Result<&mut MemberState, Rejection> {
        self.edit_membership().members.get_mut(&node).ok_or(Rejection::UnknownNode(node))
    }
}

impl<'a, R: Records> Transaction<'a, R> {
    fn new(state: &'a mut State, records: &'a R, entry: &Entry) -> Self {
        let (log_index, format_version) = (entry.position.index, entry.get_format_version());
        let (finished_jobs, settlement_records) = Default::default();
        Self { state, records, log_index, format_version, finished_jobs, settlement_records }
    }

    fn apply_command(
        &mut self,
        command: Command,
        proposer: NodeIndex,
    ) -> Result<Applied, CommandError> {
        match command {
            Command::Batch(_) => {
                for command in flatten_command(command) {
                    let applied = self.apply_command(command, proposer)?;
                    if !applied.faulted_keys.is_empty() {
                        return Ok(applied);
                    }
                }
            }
            Command::Publish { tenant, last_fault_count, entries } => {
                return self.publish_outcomes(tenant, last_fault_count, &entries, proposer);
            }
            Command::SetStoragePolicy { replaced_version, policy } => {
                self.state.set_storage_policy(replaced_version, policy)
            }
            Command::SetBackup { replaced_version, settings } => {
                Arc::make_mut(&mut self.state.backup).replace_settings(replaced_version, settings)
            }
            Command::EndBackupRestore { lost_object_count } => {
                Arc::make_mut(&mut self.state.backup).end_restore(lost_object_count)
            }
            Command::Fault(fault) => self.state.record_fault(fault),
            Command::Review(command) => self.apply_review_command(command)?,
            Command::Start { job, spec, coordinator, coverage } => {
                self.start_job(job, spec, coordinator, coverage)?;
            }
            Command::Accept { job, coverage } => self.accept_job(job, coverage)?,
            Command::AcceptFinished { job, coverage } => self.accept_finished_job(job, coverage)?,
            Command::Settle(settlement) => self.settle_statements(settlement)?,
            Command::RecordBypassedHolders(nodes) => self.state.add_bypassed_holders(nodes),
            Command::ConfirmHandoffs { log_index, nodes } => {
                self.state.confirm_handoffs(log_index, nodes)
            }
            Command::RecordDamage(disk) => self.state.record_damage(disk),
            Command::SetKeySummary(tenant, summary) => self.set_key_summary(tenant, summary)?,
            Command::Refund(refund) => self.apply_refund(refund)?,
            Command::Cancel { job } => self.cancel_job(job)?,
            Command::RecordProgress { job, finished_step_count } => {
                self.record_progress(job, finished_step_count)?;
            }
            Command::RestartJob { job, epoch } => self.state.restart_job(job, epoch),
            Command::RecordCleanStop { job, epoch } => self.state.record_clean_stop(job, epoch),
            Command::MoveJob { job, epoch, coordinator } => {
                self.state.move_job(job, epoch, coordinator)
            }
            Command::Finish { job, end } => self.finish_job(job, end)?,
            Command::Retention(tenant, command) => self.apply_retention_command(tenant, command)?,
            Command::Ref(tenant, command) => self.apply_ref_command(tenant, command)?,
            Command::Share(owner, command) => self.state.apply_share_command(owner, command)?,
            Command::AdvanceClock { from_ms } => self.state.advance_clock(from_ms),
            Command::ExpirePacks { before_ms } => self.state.expire_packs(before_ms),
            Command::CreateTenant { name } => self.state.create_tenant(name)?,
            Command::SetWeight { tenant, weight } => self.state.set_weight(tenant, weight)?,
            Command::SetMonthlyLimit { tenant, limit } => {
                self.state.set_monthly_limit(tenant, limit)?
            }
            Command::RecordRestart { disk, stamp } => self.state.record_restart(disk, stamp),
            Command::BeginGeneration { nonce } => {
                Arc::make_mut(&mut self.state.generations).begin_generation(nonce)
            }
            Command::ReportDivergence(report) => {
                Arc::make_mut(&mut self.state.divergence).add_report(report, self.log_index)
            }
            Command::AcknowledgeDivergence { report_count } => {
                Arc::make_mut(&mut self.state.divergence).acknowledge_reports(report_count)?
            }
            Command::ReplaceQuotaVersion { tenant, version } => {
                self.state.replace_quota_version(tenant, version)?
            }
            Command::SetQuotas { tenant, quotas } => {
                self.state.edit_tenant(tenant)?.quotas = quotas
            }
            Command::CreateToken { hash, principal, created_at_ms } => {
                self.state.get_tenant(principal.tenant)?;
                self.state.insert_token(hash, principal, created_at_ms);
            }
            Command::RevokeToken { hash } => {
                if self.format_version >= 4 && self.state.is_last_operator_token(hash) {
                    return Err(Rejection::LastOperatorToken.into());
                }
                self.state.revoke_token(hash)?;
            }
            Command::ExpectToken { hash } => self.state.expect_token(hash)?,
            Command::ExpectTokenCapacity { tenant, hash, limit } => {
                let counts_revoked = self.format_version < 5;
                self.state.expect_token_capacity(tenant, hash, limit, counts_revoked)?;
            }
            Command::MarkSuspect { node, is_suspect } => {
                self.state.edit_member(node)?.is_suspect = is_suspect;
            }
            Command::Drain { node } | Command::Remove { node } => {
                let is_removal = matches!(command, Command::Remove { .. });
                if self.format_version >= 4 {
                    self.state.membership.check_remaining_holders(node, is_removal)?;
                }
                if self.format_version >= 5 && is_removal {
                    self.state.membership.check_drained_minority(node)?;
                }
                if self.format_version >= 5 && !self.state.unfinished_jobs.is_empty() {
                    self.state.membership.check_remaining_executors(node)?;
                }
                self.state.edit_membership().drain_member(node, is_removal)?;
                if self.format_version >= 3 {
                    self.state.placement_log_index = self.log_index;
                }
            }
            Command::ConfirmPlacement { view_version } => {
                self.state.confirm_placement(view_version)
            }
            Command::InitializeStability { view_version, repaired_nodes } => {
                self.state.initialize_stability(view_version, &repaired_nodes)
            }
            Command::ConfirmRepairs(repairs) => self.confirm_repairs(repairs)?,
            Command::UpdateLossRegistry(update) => self.update_loss_registry(update)?,
            Command::MarkDrained { node } => {
                let member = self.state.edit_member(node)?;
                member.is_drained = member.is_draining;
                if self.format_version >= 4 {
                    self.state.mark_drained(node, proposer);
                }
            }
            Command::AdvertiseCapacity { node, capacity } => {
                self.state.set_capacity(node, capacity)
            }
            Command::SetSlowResources { node, resources } => {
                self.state.set_slow_resources(node, resources)
            }
            Command::Membership(command) => self.state.apply_membership_command(command)?,
            Command::BeginDeletion { tenant, job_count, items } => {
                self.state.begin_deletion(tenant, job_count, items)?;
            }
            Command::EndDeletion { tenant, deletion_epoch } => {
                let tenant = self.state.edit_tenant(tenant)?;
                tenant.pending_deletion.take_if(|_| tenant.deletion_epoch == deletion_epoch);
            }
            Command::ExpectDeletionEpoch { tenant, deletion_epoch } => {
                if self.state.get_tenant(tenant)?.deletion_epoch != deletion_epoch {
                    return Err(Rejection::StaleDeletionState(tenant).into());
                }
            }
            Command::ExpectWriteCondition(condition) => {
                if self.state.compute_write_condition() != condition {
                    return Err(Rejection::StaleWriteCondition.into());
                }
            }
            Command::UpdateDescriptor { disk, move_count, descriptor } => {
                self.state.edit_membership().update_descriptor(disk, move_count, descriptor)?;
            }
            Command::UpdateMember { node, incarnation, descriptor } => {
                let member = self.state.edit_member(node)?;
                if member.incarnation == incarnation {
                    member.descriptor = descriptor;
                }
            }
        }
        Ok(Applied::default())
    }
}
