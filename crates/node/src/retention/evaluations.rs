//! Decides which release takes an evaluation: that of the last job that has its steps.
//!
//! `eval` names a step and no job, so its parent is just one of the jobs with that step. When the
//! parent is released, the evaluation joins the parent pin of another. The pin is committed before
//! that job is checked again, and a release reads its pins again once it has taken effect, so of
//! two concurrent releases one takes the evaluation. An evaluation of store format 1 names no
//! parent, and gets one in the same way when it is indexed.

use super::Retention;
use super::index::derive_parent_pin;
use crate::storage::Description;
use crate::types::{JobError, JobSettings, list_outputs};
use hashfold_control::{Command, JobEntry, RetentionCommand, Root, RootSet};
use hashfold_model::{Hash, JobId, Set, TenantId};

/// A finished and retained evaluation whose parent is unknown, is released, or is about to be.
pub(super) struct Evaluation {
    root: Root,
    entry: JobEntry,
    /// The computation hashes of its outputs.
    keys: Vec<Hash>,
}

impl Retention {
    /// Adds to `entries` the evaluations that must be released with them. After an error, `entries`
    /// lacks some, and the release must be repeated.
    pub(super) async fn add_descendants(
        &self,
        tenant: TenantId,
        entries: &mut Vec<JobEntry>,
    ) -> Result<(), JobError> {
        let (mut expanded_count, mut result) = (0, Ok(()));
        while expanded_count < entries.len() {
            let released_jobs: Set<JobId> = entries.iter().map(|entry| entry.id).collect();
            let mut roots = RootSet::default();
            for entry in &entries[expanded_count..] {
                roots.add_roots(&self.control.read_pin_roots(tenant, derive_parent_pin(entry.id))?);
            }
            expanded_count = entries.len();
            let mut evaluations = Vec::new();
            for root in roots.iter() {
                match self.read_evaluation(tenant, root, &released_jobs).await {
                    Ok(evaluation) => evaluations.extend(evaluation),
                    Err(error) => result = Err(error),
                }
            }
            entries.extend(self.reassign_evaluations(tenant, evaluations, &released_jobs).await?);
        }
        result
    }

    /// `None` unless `root` is an [`Evaluation`], given that `released_jobs` are being released.
    pub(super) async fn read_evaluation(
        &self,
        tenant: TenantId,
        root: Root,
        released_jobs: &Set<JobId>,
    ) -> Result<Option<Evaluation>, JobError> {
        let Some(entry) = self.read_retained_job(tenant, root)? else { return Ok(None) };
        let options = JobSettings::from_entry(&entry).options;
        if !options.is_evaluation || entry.end.is_none() || released_jobs.contains(&entry.id) {
            return Ok(None);
        }
        if let Some(parent) = options.parent
            && !released_jobs.contains(&parent)
            && !self.control.is_job_released(tenant, parent)?
        {
            return Ok(None);
        }
        let _memory = self.reserve_job_read(&entry).await;
        let keys = match self.storage.load_job_description(&entry).await {
            Ok(Description { graph, hashes }) => {
                list_outputs(&graph).into_iter().map(|step| hashes[step as usize]).collect()
            }
            Err(JobError::Lost(_) | JobError::Released(_)) => Vec::new(),
            Err(error) => return Err(error),
        };
        Ok(Some(Evaluation { root, entry, keys }))
    }

    /// Passes each of `evaluations` to the newest retained job outside `released_jobs` that has its
    /// steps, or cannot be read. Returns those for which there is none.
    pub(super) async fn reassign_evaluations(
        &self,
        tenant: TenantId,
        evaluations: Vec<Evaluation>,
        released_jobs: &Set<JobId>,
    ) -> Result<Vec<JobEntry>, JobError> {
        let (mut unassigned, mut pending): (Vec<_>, Vec<_>) =
            evaluations.into_iter().partition(|evaluation| evaluation.keys.is_empty());
        for ordinal in (0..self.control.get_retention_status(tenant).job_count).rev() {
            if pending.is_empty() {
                break;
            }
            let is_eligible = |entry: &JobEntry| {
                !released_jobs.contains(&entry.id)
                    && !JobSettings::from_entry(entry).options.is_evaluation
            };
            let entry = self.read_retained_job(tenant, Root::Job(ordinal))?;
            let Some(entry) = entry.filter(is_eligible) else { continue };
            let mut absent_keys: Set<Hash> =
                pending.iter().flat_map(|evaluation| &evaluation.keys).copied().collect();
            let memory = self.reserve_job_read(&entry).await;
            match self.storage.load_job_description(&entry).await {
                Ok(Description { hashes, .. }) => self.run_in_place(hashes.len(), || {
                    hashes.iter().for_each(|hash| _ = absent_keys.remove(hash))
                }),
                Err(JobError::Lost(_) | JobError::Released(_)) => continue,
                Err(_) => absent_keys.clear(),
            }
            drop(memory);
            let has_steps =
                |evaluation: &Evaluation| !evaluation.keys.iter().any(|k| absent_keys.contains(k));
            let roots: RootSet = pending.iter().filter(|e| has_steps(e)).map(|e| e.root).collect();
            if roots.is_empty() {
                continue;
            }
            let pin = derive_parent_pin(entry.id);
            if !roots.subtract_roots(&self.control.read_pin_roots(tenant, pin)?).is_empty() {
                let (pins, (roots, expiries)) = (vec![(pin, roots)], Default::default());
                let command = RetentionCommand::IndexRoots { roots, pins, expiries };
                self.control.propose(Command::Retention(tenant, command)).await?;
            }
            if !self.control.is_job_released(tenant, entry.id)? {
                pending.retain(|evaluation| !has_steps(evaluation));
            }
        }
        unassigned.extend(pending);
        Ok(unassigned.into_iter().map(|evaluation| evaluation.entry).collect())
    }
}
