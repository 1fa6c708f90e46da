//! The component that loads what jobs have stored, and restores what is lost.

mod attachments;
mod awaited_steps;
mod disputed_uploads;
mod downloads;
mod graph_limits;
mod input_restoration;
mod job_inputs;
mod locate;
mod lost_objects;
mod policy;
mod queries;
mod recent_inputs;
mod restore;
mod shared_job_cache;
mod shared_jobs;
mod version_1_deletions;

pub(crate) use attachments::Description;
pub(crate) use input_restoration::InputRestoration;
pub use locate::{AbsenceProof, ObjectStatus};
pub(crate) use recent_inputs::{InputConfirmation, UnconfirmedInputs, check_input_statuses};
pub(crate) use shared_jobs::{SharedJob, SharedJobReader, SharedObjects};

use crate::component::{Component, deref_to_services};
use crate::maintenance::Maintenance;
use crate::services::Services;
use parking_lot::Mutex;
use recent_inputs::RecentInputs;

/// Stores and loads the objects, descriptions and reports of jobs. Restores lost ones from packs.
pub type Storage = Component<StorageParts>;

pub struct StorageParts {
    services: Services,
    pub(crate) maintenance: Maintenance,
    pub(crate) recent_inputs: Mutex<RecentInputs>,
    shared_jobs: parking_lot::Mutex<shared_job_cache::SharedJobCache>,
    /// The log index of the last loss after which this node has restored all unrecorded objects.
    restored_loss_index: tokio::sync::Mutex<u64>,
}

deref_to_services!(StorageParts);

impl Storage {
    pub(crate) fn start(services: &Services, maintenance: &Maintenance) -> Self {
        let storage = Self::from(StorageParts {
            services: services.clone(),
            maintenance: maintenance.clone(),
            recent_inputs: Mutex::default(),
            shared_jobs: Mutex::default(),
            restored_loss_index: Default::default(),
        });
        storage.register(|storage, _, request| storage.store_delegated_attachment(request));
        services.tasks.spawn(storage.clone().restore_missing_objects());
        storage
    }
}
