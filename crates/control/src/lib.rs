//! The control log: one Raft group in which every node votes.
//!
//! - `state` is the replicated state, a deterministic function of the log.
//! - `consensus` is one node's protocol logic. It performs no I/O and reads no clock.
//! - `driver` connects both to the network, the disk and timers.
//! - `lifecycle` decides whether the data directory joins, moves, is restored or is a member.
//! - [`Control`] is the handle that the rest of a node uses.
//!
//! `docs/control-log.md` describes the protocol.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod applier;
mod backup;
mod command;
mod consensus;
mod control;
mod divergence;
mod driver;
mod entry;
mod error;
mod founding_permit;
mod hit_cache;
mod join;
mod lifecycle;
mod log_file;
mod log_space;
mod lookup;
mod migrations;
mod moves;
mod options;
mod record;
mod restarts;
mod restore;
mod retention;
mod root_set;
mod shared;
mod snapshot;
mod state;
mod suspension;
mod table;

pub use backup::{
    BackupOrigin, BackupSettings, BackupState, Capture, ControlChanges, ControlImage, ImageSource,
    TableRows, read_saved_tombstone,
};
pub use command::{
    Applied, Attachment, Command, EndState, Fault, JobEnd, JobEntry, JobSpec, JobTotals,
    MAX_INLINE_BYTES, OPERATOR_TENANT, Principal, Quotas, Role, Tenant, Token, hash_token,
};
pub use consensus::Stamp;
pub use control::Control;
pub use error::{ControlError, Rejection};
pub use founding_permit::{FoundingPermit, MemoryPermit};
pub use hashfold_model::Coverage;
pub use lookup::Lookup;
pub use options::{Bootstrap, ControlOptions, NodeDescriptor, Tuning};
pub use record::Publication;
pub use restore::{CopySummary, DirectoryCopy};
pub use retention::RetentionStatus;
pub use root_set::{Root, RootSet};
pub use shared::ControlStatus;
pub use state::retention::{
    CLOCK_STEP_MS, Protection, RetentionCommand, TenantRetention, TreeRoot,
};
pub use state::{ConfirmedRepair, HolderDisk, LossRegistry, LossRegistryUpdate};
pub use state::{Divergence, DivergenceReport};
pub use state::{DrainState, EpochToken, HistoryPoint, MembershipCommand};
pub use state::{Faults, InvalidationVersion, NO_NODE, ReviewCommand};
pub use state::{KeySummary, SummarySource};
pub use state::{MonthlyBalance, SpecOptions};
pub use state::{Payment, Settlement, StatementState, Verification};
pub use state::{ProvisionalPayment, ProvisionalQueue, Refund};
pub use state::{Ref, RefCommand, RefVersion, Share, ShareCommand, Shares, TenantRefs};
