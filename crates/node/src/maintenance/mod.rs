//! What an operator must know before stopping a node: the health of all nodes, and what is lost.

mod availability;
mod bypassed_holders;
mod confirmation;
mod drains;
mod health;
mod losses;
mod stopping;

pub use availability::UnavailableShares;
pub(crate) use health::GetHealth;
pub use health::{HealthReport, HealthSurvey};
pub(crate) use losses::Losses;

use crate::component::{Component, deref_to_services};
use crate::services::Services;
use losses::LossCache;

/// Follows the health of the nodes, and the loss of their disks.
pub type Maintenance = Component<MaintenanceParts>;

pub struct MaintenanceParts {
    services: Services,
    losses: LossCache,
}

deref_to_services!(MaintenanceParts);

impl Maintenance {
    pub(crate) fn start(services: &Services) -> Self {
        let maintenance = Self::from(MaintenanceParts {
            services: services.clone(),
            losses: LossCache::default(),
        });
        services.tasks.spawn(maintenance.clone().announce_drains());
        services.tasks.spawn(maintenance.clone().mark_repaired_members());
        services.tasks.spawn(maintenance.clone().run_confirmations());
        services.tasks.spawn(maintenance.clone().run_handoff_surveys());
        maintenance
    }
}
