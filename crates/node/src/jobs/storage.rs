//! The component that loads what jobs have stored, and restores what is lost.

use crate::Services;
use crate::component::{Component, deref_to_services};
use crate::maintenance::Maintenance;

/// Stores and loads the objects, descriptions and reports of jobs. Restores lost ones from packs.
pub type Storage = Component<StorageParts>;

pub struct StorageParts {
    services: Services,
    pub(super) maintenance: Maintenance,
}

deref_to_services!(StorageParts);

impl Storage {
    pub(crate) fn start(services: &Services, maintenance: &Maintenance) -> Self {
        let storage = Self::from(StorageParts {
            services: services.clone(),
            maintenance: maintenance.clone(),
        });
        storage.register(|storage, _, request| storage.store_delegated_attachment(request));
        services.tasks.spawn(storage.clone().restore_missing_objects());
        storage
    }
}
