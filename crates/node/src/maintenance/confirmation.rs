//! Records in the control log in which ranges each change of a member is repaired.

use super::Maintenance;
use crate::logging::LogError;
use hashfold_control::{Command, ConfirmedRepair, ControlError};
use hashfold_model::RepairConfirmation;
use hashfold_replication::RepairTracker;
use std::time::Duration;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the leader's calls at 500 a second.
const ROUND_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// After a mass failure, the confirmations beyond this many ranges wait for the next round.
const MAX_RANGES_PER_ENTRY: usize = 8192;

impl Maintenance {
    /// Proposes at most one entry.
    pub(super) async fn confirm_repairs(
        &self,
        tracker: &mut RepairTracker,
    ) -> Result<(), ControlError> {
        if !self.control.is_stability_initialized() {
            return self.control.propose(Command::ConfirmRepairs(Vec::new())).await.map(drop);
        }
        let (confirmations, view) = self.replication.collect_confirmations(tracker).await;
        if confirmations.is_empty() {
            return Ok(());
        }
        let losses = self.find_losses_in(view.clone()).ok_or(ControlError::Unavailable)?;
        let add_losses = |confirmation: RepairConfirmation| {
            let mut lost_segments = losses.new_lost_segments.clone();
            lost_segments.retain(|segment| {
                view.stability().find_change_in(confirmation.change, *segment).is_some()
                    && !confirmation.open_ranges.covers(*segment)
            });
            ConfirmedRepair { confirmation, lost_segments }
        };
        let mut range_count = 0;
        let repairs = confirmations.into_iter().map(add_losses).take_while(|repair| {
            let has_room = range_count < MAX_RANGES_PER_ENTRY;
            range_count +=
                repair.confirmation.open_ranges.iter().len() + repair.lost_segments.len();
            has_room
        });
        let repairs = Vec::from_iter(repairs);
        if repairs.iter().any(|repair| !repair.lost_segments.is_empty()) {
            let (segment_count, disk_count) =
                (losses.new_lost_segments.len(), losses.lost_disk_count);
            tracing::error!(segment_count, disk_count, "all holders of some data were lost");
        }
        self.control.propose(Command::ConfirmRepairs(repairs)).await.map(drop)
    }

    pub(super) async fn run_confirmations(self) {
        let mut tracker = RepairTracker::default();
        loop {
            self.control.wait_until_ready().await;
            if self.control.get_status().leader == Some(self.index) {
                self.confirm_repairs(&mut tracker).await.log_error("confirm repairs");
            } else {
                tracker = RepairTracker::default();
            }
            let interval = ROUND_INTERVAL_PER_NODE * tracker.count_pending_nodes() as u32;
            tokio::time::sleep(interval.max(MIN_ROUND_INTERVAL)).await;
        }
    }
}
