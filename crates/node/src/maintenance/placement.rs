//! Confirms in the control log that every record is on its holders.
//!
//! Until then, a search asks every node that may have held a record since the last confirmation, and
//! counts those that are down or have a new disk against its proof of absence.

use super::Maintenance;
use crate::logging::LogError;
use hashfold_control::{Command, ControlError};

impl Maintenance {
    /// Does nothing unless a member has changed, and repair is complete.
    pub(super) async fn confirm_placement(&self) -> Result<(), ControlError> {
        let Some(view_version) = self.replication.survey_placement().await else { return Ok(()) };
        self.control.propose(Command::ConfirmPlacement { view_version }).await.map(drop)
    }

    pub(super) async fn confirm_placements(self) {
        loop {
            self.control.wait_until_ready().await;
            if self.control.get_status().leader == Some(self.index) {
                self.confirm_placement().await.log_error("confirm the placement of records");
            }
            tokio::time::sleep(self.get_survey_interval()).await;
        }
    }
}
