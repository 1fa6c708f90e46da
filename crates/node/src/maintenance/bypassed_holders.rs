//! Removes a holder from the bypassed ones in the control log once it has the claims that it missed.

use super::Maintenance;
use crate::logging::LogError;
use hashfold_control::{Command, ControlError};
use std::time::Duration;

const MIN_SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A survey calls each node twice, so this bounds the leader's calls at 100 a second.
const SURVEY_INTERVAL_PER_NODE: Duration = Duration::from_millis(20);

impl Maintenance {
    async fn confirm_handoffs(&self) -> Result<(), ControlError> {
        let status = self.control.get_status();
        let nodes = self.control.get_bypassed_holders();
        if status.leader != Some(self.index) || nodes.is_empty() {
            return Ok(());
        }
        // The view must include `applied_index`.
        self.control.wait_for_read_barrier().await?;
        let nodes = self.replication.list_complete_holders(&nodes).await.unwrap_or_default();
        if !nodes.is_empty() {
            let command = Command::ConfirmHandoffs { log_index: status.applied_index, nodes };
            self.control.propose(command).await?;
        }
        Ok(())
    }

    pub(super) async fn run_handoff_surveys(self) {
        loop {
            let interval = SURVEY_INTERVAL_PER_NODE * self.get_view().members().len() as u32;
            tokio::time::sleep(interval.max(MIN_SURVEY_INTERVAL)).await;
            self.confirm_handoffs().await.log_error("confirm handoffs");
        }
    }
}
