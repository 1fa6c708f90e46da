//! Tells the control log when nothing depends on a draining node, so that it may be removed.

use super::{HealthSurvey, Maintenance};
use crate::logging::LogError;
use hashfold_control::{Command, ControlError, MembershipCommand};
use hashfold_model::NodeIndex;
use hashfold_replication::is_development_cluster;
use std::time::Duration;
use tokio::time::sleep;

const MIN_SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A survey sends one message to each node, so this bounds the rate at 100 a second.
const SURVEY_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);

/// `generation` must have been read before the evidence for the mark.
fn create_mark(node: NodeIndex, generation: u64) -> Command {
    let precondition = MembershipCommand::ExpectDrainGeneration { node, generation };
    Command::Batch(vec![Command::Membership(precondition), Command::MarkDrained { node }])
}

impl HealthSurvey {
    /// Whether the live voters that stay have rebuilt the packs without the draining ones. Their
    /// reports must be of one view, which decides who surveys the shares of the voters that are down.
    fn are_fragments_replaced(&self) -> bool {
        self.view.members().iter().filter(|member| member.can_hold_replicas()).all(|member| {
            self.reports.get(&member.index).is_some_and(|report| {
                report.view_version == self.view.version() && !report.is_refill_blocking_drains
            })
        })
    }

    /// Whether an object may have lost its other copies, which no repair could then replace.
    fn may_have_last_copy(&self, node: NodeIndex) -> bool {
        self.reports.values().any(|report| {
            report.has_unacknowledged_objects
                || report.unrepaired_nodes.contains(&node)
                || !self.view.is_stable(node)
                    && report.replication.pending_repair_count + report.unreachable_segment_count
                        > 0
        })
    }
}

impl Maintenance {
    /// Marks this node whenever it has handed off its replicas.
    pub(super) async fn announce_drains(self) {
        loop {
            self.replication.wait_until_drained().await;
            let (index, incarnation) = (self.index, self.control.get_status().incarnation);
            if let Some(drain) = self.control.find_drain_state((index, incarnation))
                && !drain.is_marked
                && self.survey_health().await.are_fragments_replaced()
                && self.replication.close_if_empty()
            {
                self.control
                    .propose(create_mark(index, drain.generation))
                    .await
                    .log_error("announce a drain");
            }
            sleep(self.get_survey_interval()).await;
        }
    }

    fn get_survey_interval(&self) -> Duration {
        MIN_SURVEY_INTERVAL.max(SURVEY_INTERVAL_PER_NODE * self.get_view().members().len() as u32)
    }

    /// On the leader, marks the leaving members that are down once repair has replaced their copies
    /// and fragments.
    pub(super) async fn mark_repaired_members(self) {
        loop {
            self.control.wait_until_ready().await;
            let mut removals = self.control.list_blocked_removals();
            let view = self.get_view();
            // A development cluster confirms no repair while a member is down.
            removals.retain(|(node, _)| {
                !view.is_up(*node) && (view.is_stable(*node) || is_development_cluster(&view))
            });
            if !removals.is_empty() && self.control.get_status().leader == Some(self.index) {
                let survey = self.survey_and_expedite_repairs().await;
                removals.retain(|(node, _)| {
                    survey.are_fragments_replaced() && !survey.may_have_last_copy(*node)
                });
                self.mark_members(removals).await.log_error("mark a leaving member");
            }
            sleep(self.get_survey_interval()).await;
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
