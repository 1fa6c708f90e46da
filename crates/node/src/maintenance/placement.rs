//! Confirms in the control log that every record is on its holders.
//!
//! Until then, a search asks every node that may have held a record since the last confirmation, and
//! counts those that are down or have a new disk against its proof of absence.

use super::Maintenance;
use crate::logging::LogError;
use hashfold_control::{Command, ControlError};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// How long the disk ledger waits for a confirmation in one view. It outlasts a few lost calls, but a
/// handoff to full disks can block the confirmation without end.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The version of the view in which the ledger waits, and the end of that wait.
#[derive(Default)]
pub(super) struct ConfirmationDeadline(Mutex<Option<(u64, Instant)>>);

impl Maintenance {
    /// Does nothing unless a member has changed, and repair is complete.
    pub(super) async fn confirm_placement(&self) -> Result<(), ControlError> {
        let Some(view_version) = self.replication.survey_placement().await else { return Ok(()) };
        self.control.propose(Command::ConfirmPlacement { view_version }).await.map(drop)
    }

    /// Whether searches still count a lost disk, and a later survey in this view may end that.
    pub(super) async fn should_await_confirmation(&self) -> bool {
        let view = self.get_view();
        if view.stability().iterate_lost_nodes().next().is_none()
            || !self.replication.can_confirm_placement().await
        {
            return false;
        }
        let (mut deadline, now) = (self.confirmation_deadline.0.lock(), Instant::now());
        deadline.take_if(|(view_version, _)| *view_version != view.version());
        now < deadline.get_or_insert((view.version(), now + CONFIRMATION_TIMEOUT)).1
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
