//! Tells the control log when nothing depends on a draining node, so that it may be removed.

use super::Maintenance;
use crate::logging::LogError;
use hashfold_control::{Command, ControlError, LedgerUpdate, MembershipCommand};
use hashfold_model::NodeIndex;
use hashfold_replication::is_development_cluster;
use std::time::Duration;
use tokio::time::sleep;

const DRAIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// `generation` must have been read before the evidence for the mark.
fn create_mark(node: NodeIndex, generation: u64) -> Command {
    let precondition = MembershipCommand::ExpectDrainGeneration { node, generation };
    Command::Batch(vec![Command::Membership(precondition), Command::MarkDrained { node }])
}

impl Maintenance {
    /// Marks this node whenever it has handed off its replicas.
    pub(super) async fn announce_drains(self) {
        loop {
            self.replication.wait_until_drained().await;
            let (index, incarnation) = (self.index, self.control.get_status().incarnation);
            if let Some(drain) = self.control.find_drain_state((index, incarnation))
                && !drain.is_marked
                && self.are_fragments_replaced().await
                && self.replication.close_if_empty()
            {
                let handoff = LedgerUpdate::HandedOff { index, incarnation };
                let batch =
                    vec![create_mark(index, drain.generation), Command::UpdateDiskLedger(handoff)];
                self.control.propose(Command::Batch(batch)).await.log_error("announce a drain");
            }
            sleep(DRAIN_CHECK_INTERVAL.max(self.get_survey_interval())).await;
        }
    }

    /// Whether the live voters that stay have rebuilt the packs without this node. Their reports
    /// must be of one view, which decides who surveys the shares of the voters that are down.
    async fn are_fragments_replaced(&self) -> bool {
        let survey = self.survey_health().await;
        survey.view.members().iter().filter(|member| member.can_hold_replicas()).all(|member| {
            survey.reports.get(&member.index).is_some_and(|report| {
                report.view_version == survey.view.version() && !report.is_refill_blocking_drains
            })
        })
    }

    /// On the leader, marks the leaving members that are down once repair has replaced their copies
    /// and fragments.
    pub(super) async fn mark_repaired_members(self) {
        loop {
            self.control.wait_until_ready().await;
            let mut removals = self.control.list_blocked_removals();
            if !removals.is_empty() && self.control.get_status().leader == Some(self.index) {
                let survey = self.survey_and_expedite_repairs().await;
                let has_all_data = survey.is_repair_complete()
                    && survey.reports.values().all(|report| {
                        !report.has_unacknowledged_objects
                            && report.unreachable_segment_count == 0
                            && !report.is_refill_blocking_drains
                    });
                // A development cluster confirms no placement while a member is down.
                let view = &survey.view;
                removals.retain(|(node, _)| {
                    has_all_data
                        && !view.is_up(*node)
                        && (view.stability().is_stable(*node) || is_development_cluster(view))
                });
                self.mark_members(removals).await.log_error("mark a leaving member");
            }
            sleep(DRAIN_CHECK_INTERVAL.max(self.get_survey_interval())).await;
        }
    }

    pub(super) async fn mark_members(
        &self,
        removals: Vec<(NodeIndex, u64)>,
    ) -> Result<(), ControlError> {
        for (node, generation) in removals {
            self.control.propose(create_mark(node, generation)).await?;
        }
        Ok(())
    }
}
