//! Suspects, and the checks of returned results that the cluster still owes.

use super::{CommandError, Faults, Membership, State, Transaction};
use crate::record::{
    Record, Records, Value, derive_confirmation_key, derive_disclosure_key,
    derive_reported_fault_key,
};
use crate::{Fault, Rejection};
use hashfold_model::{DiskId, Hash, JobId, MemberRole, NodeIndex, TenantId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// No disk has it, so the node can still become suspect after its results were doubted.
const NO_INCARNATION: u32 = u32::MAX;
/// No member has it, so doubting it doubts only the outcomes that used run-time thunks.
pub const NO_NODE: NodeIndex = NodeIndex::MAX;

/// Counts the reasons to doubt results that were published before them. Both counts only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvalidationVersion {
    /// The faulted keys, without the descendants that reviews added.
    pub key_count: u64,
    pub suspect_count: u32,
}

impl InvalidationVersion {
    pub fn includes(&self, other: &Self) -> bool {
        self.key_count >= other.key_count && self.suspect_count >= other.suspect_count
    }

    fn merge(self, other: Self) -> Self {
        Self {
            key_count: self.key_count.max(other.key_count),
            suspect_count: self.suspect_count.max(other.suspect_count),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReviewCommand {
    /// The node executes nothing until its disk is replaced, and its earlier results are doubted.
    AddSuspect(DiskId),
    /// Like `Command::Fault` for keys that a review found, which need no review themselves.
    AddDescendants(Fault),
    /// States that every job was reviewed for this invalidation version.
    EndReview(InvalidationVersion),
    /// Notes that the job's sampled checks are due, in the batch of its `Finish`.
    BeginSample(JobId),
    EndSample(JobId),
    /// States that no invalidation up to `version` affects the tenant's publications of `keys`.
    Confirm {
        tenant: TenantId,
        version: InvalidationVersion,
        keys: Vec<Hash>,
    },
    /// States that the review of the remaining jobs makes no progress, so no request waits for it.
    StallSweep(InvalidationVersion),
    /// Doubts what `node` has executed or compiled, like `AddSuspect`, but marks no member. It is
    /// ignored if `node` follows the first `suspect_count` suspects already.
    DoubtResults {
        node: NodeIndex,
        suspect_count: u32,
    },
    /// Precedes faults whose dependants may not all be listed, and doubts the results of [`NO_NODE`].
    /// It is ignored if all these keys are faulted already, so a node can repeat its proposal.
    DoubtDependants(Vec<Hash>),
    /// Shows the faults of `keys` in the lookups of `tenant`, which need not have published them.
    DiscloseFaults {
        tenant: TenantId,
        keys: Vec<Hash>,
    },
    /// States that the faults of these keys need no further search for a faulty node.
    EndArbitrations(Vec<Hash>),
    /// States that a job of `tenant` reported the outputs `keys` as faulted. Unlike `DiscloseFaults`, it
    /// needs no related key, and makes none visible to a run, which would reveal who has computed it.
    RecordReportedFaults {
        tenant: TenantId,
        keys: Vec<Hash>,
    },
}

impl Faults {
    /// Like [`Self::suspects`], with `None` for a node whose results are only doubted.
    pub fn iterate_proven_suspects(&self) -> impl Iterator<Item = Option<DiskId>> {
        self.suspects.iter().map(|suspect| (suspect.1 != NO_INCARNATION).then_some(*suspect))
    }
}

impl State {
    /// The entry that gives a fault its evidence thereby opens its arbitration.
    pub(crate) fn is_arbitration_open(&self, key: &Hash) -> bool {
        self.faults.find(key).is_some_and(|fault| fault.key == *key && !fault.evidence.is_empty())
            && !self.arbitrated_faults.contains(key)
    }

    fn doubt_results(&mut self, node: NodeIndex) {
        let faults = Arc::make_mut(&mut self.faults);
        faults.suspects.push((node, NO_INCARNATION));
        faults.log_index = self.position.index;
    }

    /// Tells the members that `previous` lacks, which may be other machines, from new disks.
    pub(super) fn record_machines(&mut self, previous: &Membership) {
        let next_suspect_count = self.faults.suspects.len() as u32 + 1;
        for (index, _) in self.membership.members.iter().filter(|(_, m)| m.incarnation > 0) {
            let suspect_count = match previous.members.get(index) {
                None => next_suspect_count,
                Some(old) if old.incarnation == 0 => 0,
                Some(_) => continue,
            };
            Arc::make_mut(&mut self.machine_suspect_counts).insert(*index, suspect_count);
        }
    }

    pub(crate) fn is_current_machine(&self, node: NodeIndex, suspect_count: u32) -> bool {
        self.membership.members.get(&node).is_none_or(|member| member.incarnation == 0)
            || self.machine_suspect_counts.get(&node).is_some_and(|count| *count <= suspect_count)
    }

    /// A majority without an executing node would finish no accepted job.
    fn permits_suspect(&self, node: NodeIndex) -> bool {
        let members = &self.membership.members;
        let suspect_count = members.values().filter(|member| member.is_suspect).count();
        let has_other_worker = members.iter().any(|(index, member)| {
            // Stored entries count a draining member too.
            *index != node
                && MemberRole::Voter.is_executor(member.descriptor.slot_count, member.is_suspect)
        });
        members.get(&node).is_some_and(|member| member.is_suspect)
            || has_other_worker && suspect_count + 1 < members.len().div_ceil(2)
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn apply_review_command(
        &mut self,
        command: ReviewCommand,
    ) -> Result<(), CommandError> {
        let state = &mut *self.state;
        match command {
            ReviewCommand::AddSuspect(suspect @ (node, incarnation)) => {
                // A disk that was replaced during the arbitration is in the same faulty machine.
                let is_new = !state.faults.suspects.contains(&suspect);
                if is_new && self.format_version >= 4 && !state.permits_suspect(node) {
                    return Err(Rejection::TooManySuspects(node).into());
                }
                let member = state.edit_member(node)?;
                member.is_suspect |= is_new || member.incarnation == incarnation;
                let current = (node, member.incarnation);
                if is_new {
                    let faults = Arc::make_mut(&mut state.faults);
                    faults.suspects.push(suspect);
                    if !faults.suspects.contains(&current) {
                        faults.suspects.push(current);
                    }
                    faults.log_index = state.position.index;
                }
            }
            ReviewCommand::DoubtResults { node, suspect_count } => {
                let mut later_suspects = state.faults.suspects.iter().skip(suspect_count as usize);
                if !later_suspects.any(|(index, _)| *index == node) {
                    state.doubt_results(node);
                    // A member that joined under an earlier format has no count yet.
                    if self.format_version >= 5 && state.membership.members.contains_key(&node) {
                        let counts = Arc::make_mut(&mut state.machine_suspect_counts);
                        counts.entry(node).or_insert(state.faults.suspects.len() as u32);
                    }
                }
            }
            ReviewCommand::DoubtDependants(keys) => {
                if !keys.iter().all(|key| state.faults.contains(key)) {
                    state.doubt_results(NO_NODE);
                }
            }
            ReviewCommand::AddDescendants(fault) => {
                let previous_count = state.faults.count();
                state.record_fault(fault);
                let faults = Arc::make_mut(&mut state.faults);
                faults.descendant_count += faults.count() - previous_count;
            }
            ReviewCommand::Confirm { tenant, version, keys } => {
                self.confirm_publications(tenant, version, &keys)?;
            }
            ReviewCommand::DiscloseFaults { tenant, keys } => {
                self.insert_disclosures(keys.iter().map(|key| derive_disclosure_key(tenant, key)))?;
            }
            ReviewCommand::RecordReportedFaults { tenant, keys } => {
                self.insert_disclosures(
                    keys.iter().map(|key| derive_reported_fault_key(tenant, key)),
                )?;
            }
            ReviewCommand::StallSweep(version) => {
                let faults = Arc::make_mut(&mut state.faults);
                faults.swept = faults.swept.merge(version);
            }
            ReviewCommand::EndReview(version) => {
                let faults = Arc::make_mut(&mut state.faults);
                faults.swept = faults.swept.merge(version);
                faults.reviewed = faults.reviewed.merge(version);
            }
            ReviewCommand::EndArbitrations(keys) => {
                Arc::make_mut(&mut state.arbitrated_faults).extend(keys);
            }
            ReviewCommand::BeginSample(job) => {
                Arc::make_mut(&mut state.sampled_jobs).insert(job);
            }
            ReviewCommand::EndSample(job) => {
                Arc::make_mut(&mut state.sampled_jobs).remove(&job);
            }
        }
        Ok(())
    }

    fn insert_disclosures(&mut self, keys: impl Iterator<Item = Hash>) -> Result<(), CommandError> {
        let log_index = self.log_index;
        self.state.table_index = log_index;
        Ok(self.records.update_records(&Vec::from_iter(keys), |_, record| {
            record.is_none().then_some(Record { log_index, value: Value::FaultDisclosure })
        })?)
    }

    pub(super) fn confirm_publications(
        &mut self,
        tenant: TenantId,
        version: InvalidationVersion,
        keys: &[Hash],
    ) -> Result<(), CommandError> {
        let log_index = self.log_index;
        self.state.table_index = log_index;
        let keys: Vec<Hash> = keys.iter().map(|key| derive_confirmation_key(tenant, key)).collect();
        Ok(self.records.update_records(&keys, |_, record| {
            let merged = match record.map(|record| record.value) {
                Some(Value::Confirmation(known)) if known.includes(&version) => return None,
                Some(Value::Confirmation(known)) => known.merge(version),
                _ => version,
            };
            Some(Record { log_index, value: Value::Confirmation(merged) })
        })?)
    }
}
