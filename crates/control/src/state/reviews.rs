//! Suspects, and the checks of returned results that the cluster still owes.

use super::State;
use crate::{Fault, Rejection};
use hashfold_model::{DiskId, JobId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Counts the reasons to doubt results that were published before them. Both counts only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    /// The faulted keys, without the descendants that reviews added.
    pub key_count: u64,
    pub suspect_count: u32,
}

impl Doubts {
    pub fn includes(&self, other: &Self) -> bool {
        self.key_count >= other.key_count && self.suspect_count >= other.suspect_count
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReviewCommand {
    /// The node executes nothing until its disk is replaced, and its earlier results are doubted.
    AddSuspect(DiskId),
    /// Like `Command::Fault` for keys that a review found, which need no review themselves.
    AddDescendants(Fault),
    /// States that every job was reviewed for these doubts.
    EndReview(Doubts),
    /// Notes that the job's sampled checks are due, in the batch of its `Finish`.
    BeginSample(JobId),
    EndSample(JobId),
}

impl State {
    pub(super) fn apply_review_command(&mut self, command: ReviewCommand) -> Result<(), Rejection> {
        match command {
            ReviewCommand::AddSuspect(suspect @ (node, incarnation)) => {
                let member = self.edit_member(node)?;
                member.is_suspect |= member.incarnation == incarnation;
                if !self.faults.suspects.contains(&suspect) {
                    let faults = Arc::make_mut(&mut self.faults);
                    faults.suspects.push(suspect);
                    faults.log_index = self.position.index;
                }
            }
            ReviewCommand::AddDescendants(fault) => {
                let previous_count = self.faults.count();
                self.record_fault(fault);
                let faults = Arc::make_mut(&mut self.faults);
                faults.descendant_count += faults.count() - previous_count;
            }
            ReviewCommand::EndReview(doubts) => {
                if doubts.includes(&self.faults.reviewed) {
                    Arc::make_mut(&mut self.faults).reviewed = doubts;
                }
            }
            ReviewCommand::BeginSample(job) => {
                Arc::make_mut(&mut self.sampled_jobs).insert(job);
            }
            ReviewCommand::EndSample(job) => {
                Arc::make_mut(&mut self.sampled_jobs).remove(&job);
            }
        }
        Ok(())
    }
}
