//! Jobs: runs that the control log names, so that they outlive their client and coordinator.

mod acceptance;
mod admission;
mod backoff;
mod bases;
mod clean_stops;
mod cost_samples;
mod estimate;
mod late_acceptance;
mod lifecycle;
mod memoized;
mod moves;
mod origins;
mod preparation;
mod queries;
mod recovery;
mod refunds;
mod report;
mod shared_steps;
mod small_results;
mod step_filters;
mod steps;
mod submission;
mod supervisor;
mod timeline;
mod usage;

pub use shared_steps::StepScope;
pub use steps::extract_ancestry;
pub use supervisor::Jobs;
