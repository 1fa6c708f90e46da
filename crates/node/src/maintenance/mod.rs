//! What an operator must know before stopping a node: the health of all nodes, and what is lost.

mod health;
mod losses;
mod returns;
mod stopping;

pub use health::{HealthReport, HealthSurvey};
pub(crate) use losses::LossCache;
pub(crate) use returns::ReturnWatch;

use crate::Node;
use hashfold_control::{Command, LedgerUpdate};
use std::time::Duration;

const DRAIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

impl Node {
    pub(crate) fn start_maintenance(&self) {
        self.register(|node, _, request| node.handle_health_request(request));
        self.tasks.spawn(self.clone().announce_drains());
        self.tasks.spawn(self.clone().restore_missing_objects());
        self.tasks.spawn(self.clone().watch_returns());
        self.tasks.spawn(self.clone().maintain_disk_ledger());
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
