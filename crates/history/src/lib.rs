//! Records clients' requests and replies while a real cluster fails, and checks that history against
//! each promise of `docs/guarantees.md`. Something else injects the faults. See `docs/testing.md`.
//!
//! Each request is one attempt at one node, so that no retry hides a wrong reply. Expected results
//! are computed natively, without the sandbox.

mod audit;
mod checkers;
mod connection;
mod facts;
mod history;
mod limited_load;
mod load;
mod probes;
mod recorder;
mod retention;
mod tenant_load;
mod workload;

pub use checkers::{Promise, Violation, check_history};
pub use history::{AuditScope, FaultClass, History, JobState, JobSummary, Milestone};
pub use recorder::{Recorder, Session};
pub use workload::{GraphSpecification, Workload};
