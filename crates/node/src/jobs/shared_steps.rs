//! Answers a recipient's requests for the steps of shared jobs, on behalf of their owners.

use super::Jobs;
use crate::types::{Answer, AnswerStatus, JobError};
use hashfold_model::{Hash, JobId, TenantId};

/// Where a step is searched.
#[derive(Clone, Copy, Debug)]
pub struct StepScope {
    pub tenant: TenantId,
    /// The shared job whose description a recipient may read. Without it, any of the tenant's.
    pub job: Option<JobId>,
}

impl StepScope {
    pub(super) fn is_shared(&self) -> bool {
        self.job.is_some()
    }
}

impl From<TenantId> for StepScope {
    fn from(tenant: TenantId) -> Self {
        Self { tenant, job: None }
    }
}

impl Jobs {
    /// The tenant's own jobs, unless only a shared job has `computation`. Its own come first, so that a
    /// result outlasts the share, and the owner sees no evaluation.
    pub async fn select_step_scope(
        &self,
        tenant: TenantId,
        computation: Hash,
    ) -> Result<StepScope, JobError> {
        let mut jobs = self.storage.open_shared_jobs(tenant).await;
        let scope = loop {
            match jobs.read_next_job(&[computation], &[]).await {
                Some(job) if job.steps.contains(&computation) => {
                    break Ok(StepScope { tenant: job.get_owner(), job: Some(job.entry.id) });
                }
                Some(_) => {}
                None => match jobs.check_completeness() {
                    Ok(()) => return Ok(tenant.into()),
                    Err(error) => break Err(error),
                },
            }
        };
        if self.describe_step(tenant, computation).await.is_ok() {
            Ok(tenant.into())
        } else {
            scope
        }
    }

    /// Like [`Self::lookup_results`], also for the steps of the jobs that are shared with `tenant`.
    pub async fn lookup_readable_results(
        &self,
        tenant: TenantId,
        keys: &[Hash],
    ) -> Result<Vec<Answer>, JobError> {
        let mut answers = self.lookup_results(tenant, keys).await?;
        let is_miss = |answer: &Answer| answer.status == AnswerStatus::NotFound;
        if !answers.iter().any(is_miss) {
            return Ok(answers);
        }
        let mut jobs = self.storage.open_shared_jobs(tenant).await;
        let list_misses = |answers: &[Answer]| {
            Vec::from_iter(answers.iter().filter(|a| is_miss(a)).map(|answer| answer.computation))
        };
        while answers.iter().any(is_miss)
            && let Some(job) = jobs.read_next_job(&list_misses(&answers), &[]).await
        {
            let is_shared =
                |answer: &&mut Answer| is_miss(answer) && job.steps.contains(&answer.computation);
            let misses: Vec<&mut Answer> = answers.iter_mut().filter(is_shared).collect();
            if !misses.is_empty() {
                let keys = Vec::from_iter(misses.iter().map(|answer| answer.computation));
                let found = self.lookup_results(job.get_owner(), &keys).await?;
                misses.into_iter().zip(found).for_each(|(miss, answer)| *miss = answer);
            }
        }
        if answers.iter().any(is_miss) {
            jobs.check_completeness().map(|()| answers)
        } else {
            Ok(answers)
        }
    }
}
