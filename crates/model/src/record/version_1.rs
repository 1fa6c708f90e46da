//! Format version 1 of step records. A replica rewrites such a record when it next merges into it.

use super::{Evidence, Origin, StepRecord};
use crate::{Hash, JobId, TenantId, Usage};
use serde::Deserialize;
use smallvec::SmallVec;

#[derive(Deserialize)]
pub(super) struct StepRecordV1 {
    evidence: SmallVec<[Evidence; 1]>,
    /// It omits the thunks that the step created, so it cannot become a cost.
    _usage: Usage,
    claims: SmallVec<[JobId; 1]>,
    /// Each tenant's first job that described the step, whether or not it settled there.
    origins: SmallVec<[(TenantId, JobId); 1]>,
    parents: Vec<Hash>,
    diagnostic: String,
}

impl From<StepRecordV1> for StepRecord {
    fn from(record: StepRecordV1) -> Self {
        let StepRecordV1 { evidence, claims: payers, origins, parents, diagnostic, .. } = record;
        // A tenant with an origin had the answer, even if another tenant had paid for it.
        let answered = origins.iter().filter(|_| !evidence.is_empty()).map(|(_, job)| *job);
        let version_1_payers = payers.into_iter().chain(answered).collect();
        let origins = origins.iter().map(|(tenant, job)| Origin::new(*tenant, *job, false));
        let origins = origins.collect();
        Self {
            evidence,
            latest_producer: None,
            witnesses: SmallVec::new(),
            cost: None,
            claims: SmallVec::new(),
            version_1_payers,
            origins,
            parents,
            diagnostic,
        }
    }
}
