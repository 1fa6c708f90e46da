//! The one exception to "a memo hit is the tenant's own": the steps of the jobs shared with it.

use super::Payments;
use crate::services::Services;
use crate::storage::SharedJob;
use hashfold_model::{Hash, StepRecord};
use std::sync::Arc;

/// The payments of the owners of some shared jobs. It caches, so it is short-lived.
pub(crate) struct SharedPayments<'a>(Vec<(&'a SharedJob, Payments<'a>)>);

impl<'a> SharedPayments<'a> {
    pub fn new(services: &'a Services, jobs: &'a [Arc<SharedJob>]) -> Self {
        Self(jobs.iter().map(|job| (&**job, Payments::new(services, job.get_owner()))).collect())
    }

    /// Whether a job has the step `computation`, and its owner has paid for that `record`.
    pub fn is_paid(&mut self, computation: &Hash, record: &StepRecord) -> bool {
        (self.0.iter_mut())
            .any(|(job, payments)| job.steps.contains(computation) && payments.is_paid(record))
    }
}
