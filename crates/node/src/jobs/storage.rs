//! The component that loads what jobs have stored, and restores what is lost.

use super::paid_steps::LostClaimCache;
use super::recent_inputs::RecentInputs;
use crate::Services;
use crate::component::{Component, deref_to_services};
use crate::maintenance::Maintenance;
use parking_lot::Mutex;

/// Stores and loads the objects, descriptions and reports of jobs. Restores lost ones from packs.
pub type Storage = Component<StorageParts>;

pub struct StorageParts {
    services: Services,
    pub(super) maintenance: Maintenance,
    pub(super) recent_inputs: Mutex<RecentInputs>,
    pub(super) lost_claims: LostClaimCache,
}

deref_to_services!(StorageParts);

impl Storage {
    pub(crate) fn start(services: &Services, maintenance: &Maintenance) -> Self {
        let storage = Self::from(StorageParts {
            services: services.clone(),
            maintenance: maintenance.clone(),
            recent_inputs: Mutex::default(),
            lost_claims: LostClaimCache::default(),
        });
        storage.register(|storage, _, request| storage.store_delegated_attachment(request));
        services.tasks.spawn(storage.clone().restore_missing_objects());
        storage
    }
}
