//! What an operator must know before stopping a node: the health of all nodes, and what is lost.

mod health;
mod losses;
mod placement;
mod stopping;

pub use health::{HealthReport, HealthSurvey};

use crate::Services;
use crate::component::{Component, deref_to_services};
use hashfold_control::{Command, LedgerUpdate};
use losses::LossCache;
use std::time::Duration;

const DRAIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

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
        services.tasks.spawn(maintenance.clone().confirm_placements());
        services.tasks.spawn(maintenance.clone().maintain_disk_ledger());
        services.tasks.spawn(maintenance.clone().record_added_holders());
        maintenance
    }

    /// Lets the control log remove this node once it has handed over its replicas.
    async fn announce_drains(self) {
        loop {
            self.replication.wait_until_drained().await;
            let (index, incarnation) = (self.index, self.control.get_status().incarnation);
            let handoff = Command::UpdateDiskLedger(LedgerUpdate::HandedOff { index, incarnation });
            let batch = Command::Batch(vec![handoff, Command::MarkDrained { node: index }]);
            self.control.propose(batch).await.ok();
            tokio::time::sleep(DRAIN_ANNOUNCEMENT_INTERVAL).await;
        }
    }
}
