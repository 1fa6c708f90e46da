//! The bodies and parameters of the HTTP API, shared by the client and the gateway.

mod administration;
mod audit;
mod backups;
pub mod binary;
mod buckets;
mod divergence;
mod error;
mod job_list;
mod jobs;
mod monitoring;
mod objects;
mod period;
mod refs;
mod shares;
mod storage_policy;

pub use administration::*;
pub use audit::*;
pub use backups::*;
pub use buckets::*;
pub use divergence::*;
pub use error::*;
pub use job_list::*;
pub use jobs::*;
pub use monitoring::*;
pub use objects::*;
pub use period::*;
pub use refs::*;
pub use shares::*;
pub use storage_policy::*;
