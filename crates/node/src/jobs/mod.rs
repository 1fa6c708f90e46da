//! Jobs: runs that the control log names, so that they outlive their client and coordinator.

mod acceptance;
mod admission;
mod attachments;
mod backoff;
mod bases;
mod downloads;
mod estimate;
mod lifecycle;
mod lost_objects;
mod memoized;
mod origins;
mod paid_steps;
mod prefixes;
mod preparation;
mod queries;
mod recent_inputs;
mod recovery;
mod refunds;
mod report;
mod retention;
mod small_results;
mod steps;
mod storage;
mod submission;
mod supervisor;
mod timeline;
mod types;
mod usage;
mod version_1_deletions;

pub(crate) use attachments::Description;
pub use bases::GraphChanges;
pub use report::BUDGET_STOP_PREFIX;
pub(crate) use report::FAULT_MESSAGE;
pub(crate) use report::{append_diagnostic, describe_budget_stop, describe_step_error};
pub(crate) use retention::LoggedTombstones;
pub use retention::{DeletionStatus, Retention, Uploader};
pub use steps::extract_ancestry;
pub use storage::Storage;
pub(crate) use submission::{list_needed_objects, list_outputs};
pub use supervisor::Jobs;
pub(crate) use supervisor::LiveStatus;
pub use types::{
    Answer, AnswerStatus, Estimate, JobError, JobOptions, JobReport, JobState, JobStatus,
    NodeTotals, ProcedureUsage, Timeline, TimelineSample,
};
