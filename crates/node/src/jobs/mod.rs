//! Jobs: runs that the control log names, so that they outlive their client and coordinator.

mod acceptance;
mod admission;
mod backoff;
mod bases;
mod estimate;
mod lifecycle;
mod memoized;
mod origins;
mod preparation;
mod queries;
mod recovery;
mod refunds;
mod report;
mod small_results;
mod steps;
mod submission;
mod supervisor;
mod timeline;
mod usage;

pub use steps::extract_ancestry;
pub use supervisor::Jobs;
