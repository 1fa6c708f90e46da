//! Decides how long objects are kept. `docs/retention.md` describes the protocol.
//!
//! A *root* is a job, a version of a ref or the trees of an upload request, and is an entry of the
//! control log. A *removal* gives tombstones to objects that no root needs, in one entry. *Pins* are an index from
//! objects to roots, which is built in the background, so that a removal reads few roots.
//! `tests/retention_model.rs` checks the protocol.

mod abandoned;
mod bases;
mod borrowing;
mod classification;
mod decision;
mod divergence;
mod earlier_regrants;
mod evaluations;
mod generations;
mod guard;
mod index;
mod maintenance;
mod refs;
mod removal;
mod roots;
mod search;
mod shares;
mod sweep;
mod unpaid_outputs;
mod uploads;

pub(crate) use guard::RemovalGuard;
pub use refs::RefUpdate;
pub(crate) use roots::NamedObject;
pub use uploads::Uploader;

use crate::component::{Component, deref_to_services};
use crate::faults::FaultLog;
use crate::maintenance::Maintenance;
use crate::services::Services;
use crate::storage::Storage;
use crate::types::JobError;
use crate::worker::Worker;
use hashfold_model::{Hash, JobId};
use index::IndexLocks;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeletionStatus {
    Deleted,
    NotFound,
    /// This job returned the object, and is not released.
    Result(JobId),
    /// This job is unfinished, or returned a result that depends on the object.
    UsedByJob(JobId),
    /// This tree of the tenant stays, and contains the object.
    EntryOf(Hash),
    /// The object was uploaded after a removal that followed the start of this deletion.
    UploadedLater,
    /// The version of a ref whose root has this ordinal names the object.
    NamedByRef(u64),
}

/// Accepts uploads, and deletes, releases and expires objects.
pub type Retention = Component<RetentionParts>;

pub struct RetentionParts {
    services: Services,
    maintenance: Maintenance,
    storage: Storage,
    fault_log: FaultLog,
    worker: Worker,
    index_locks: IndexLocks,
    examined_root_count: AtomicU64,
}

deref_to_services!(RetentionParts);

impl Retention {
    pub(crate) fn start(
        services: &Services,
        maintenance: &Maintenance,
        storage: &Storage,
        fault_log: &FaultLog,
        worker: &Worker,
    ) -> Self {
        let retention = Self::from(RetentionParts {
            services: services.clone(),
            maintenance: maintenance.clone(),
            storage: storage.clone(),
            fault_log: fault_log.clone(),
            worker: worker.clone(),
            index_locks: IndexLocks::default(),
            examined_root_count: AtomicU64::new(0),
        });
        retention.register_listing_handler();
        retention.start_retention_tasks();
        retention
    }

    /// The number of retained jobs whose objects the removals on this node have listed.
    pub fn get_examined_root_count(&self) -> u64 {
        self.examined_root_count.load(Relaxed)
    }
}

fn create_unavailable_error(error: impl ToString) -> JobError {
    JobError::Unavailable(error.to_string())
}
