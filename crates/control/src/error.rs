//! Why a command or a read did not succeed.

use hashfold_model::{Hash, JobId, NodeIndex, TenantId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    /// A proposed command may still be applied.
    #[error("the control log is unavailable: this node is catching up or reaches no majority")]
    Unavailable,
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error("control log storage failed: {0}")]
    Storage(String),
    /// Nothing was proposed.
    #[error(
        "the disks are full: the control log has {available_bytes} bytes for this request, which \
         needs {size_bytes}; release a job, delete a few large uploads, or add nodes"
    )]
    DisksFull { size_bytes: u64, available_bytes: u64 },
}

impl From<hashfold_store::Error> for ControlError {
    fn from(error: hashfold_store::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

/// A command that changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("last_fault_count is {found}, expected {expected}")]
    StaleFaultCount { expected: u64, found: u64 },
    #[error("job {0} exists with a different tenant or description")]
    JobConflict(JobId),
    #[error("job {0} does not exist")]
    UnknownJob(JobId),
    #[error("the coverage of job {0} does not survive every minority of the current voters")]
    InsufficientCoverage(JobId),
    #[error("tenant {} does not exist", .0.0)]
    UnknownTenant(TenantId),
    #[error("no token has hash {0}")]
    UnknownToken(Hash),
    #[error("the token is unknown or revoked")]
    RevokedToken,
    #[error("this is the last operator token; create another first")]
    LastOperatorToken,
    #[error("the tenant has reached the limit of {limit} tokens")]
    TooManyTokens { limit: u32 },
    #[error("node {0} cannot become suspect, because too few nodes would execute steps")]
    TooManySuspects(NodeIndex),
    #[error("node {0} is not a member")]
    UnknownNode(NodeIndex),
    #[error("the tenant has reached its quota of {limit} unfinished jobs")]
    QuotaExceeded { limit: u32 },
    #[error("the tenant would have {step_count} queued steps; queued_step_count is {limit}")]
    TooManyQueuedSteps { step_count: u64, limit: u64 },
    #[error(
        "{remaining_credits} of the tenant's {limit} monthly credits remain, which is too few for \
         the job's budget"
    )]
    MonthlyLimitReached { limit: u64, remaining_credits: u64 },
    #[error(
        "the budgets of unfinished jobs reserve the tenant's remaining monthly credits; give each \
         job a budget to run several at once"
    )]
    MonthlyCreditsReserved,
    #[error("the tenant has reached its share of the cluster's unfinished jobs")]
    TooManyJobs,
    #[error("tenant {} began or ended a removal concurrently", .0.0)]
    StaleDeletionState(TenantId),
    #[error("job {0} has ended, or a concurrent job has paid for one of its steps")]
    StaleSettlement(JobId),
    #[error("the members changed concurrently")]
    StaleMembership,
    #[error("invalid command: {0}")]
    InvalidCommand(String),
    #[error("the tenant's quotas changed concurrently")]
    StaleQuotas,
    #[error("the ref changed concurrently")]
    StaleRef,
    #[error("the tenant's shares changed concurrently")]
    StaleShares,
    #[error("a further node has returned with lost log entries; list the uploads again")]
    StaleDivergence,
    #[error("the tenant has reached the limit of {limit} {items}")]
    LimitReached { limit: usize, items: &'static str },
    #[error("the members changed, or a removal ended, since the outputs were written")]
    StaleWriteCondition,
}
