//! Decides whether a node can be lost without breaking a promise.

use super::{HealthSurvey, Maintenance};
use hashfold_model::{
    DiskId, MIN_PRODUCTION_NODE_COUNT, Member, MemberRole, NodeIndex, REPLICA_COUNT,
};
use hashfold_replication::RepairTracker;

impl Maintenance {
    /// The reasons why `target`, or else some one node, must not be lost now. Whatever cannot be
    /// confirmed is a reason. Without any, every object, record and pack has its full redundancy.
    pub async fn list_stop_blockers(&self, target: Option<NodeIndex>) -> Vec<String> {
        let synchronizing = async {
            self.control.wait_for_read_barrier().await?;
            self.confirm_repairs(&mut RepairTracker::default()).await
        };
        if let Err(error) = synchronizing.await {
            return vec![format!("no majority confirms the list of members: {error}")];
        }
        let survey = self.survey_and_expedite_repairs().await;
        let voters = self.control.get_voters();
        let mut blockers = list_quorum_blockers(&survey, &voters, target);
        for member in survey.view.members() {
            // The others' counters show whether a target that is down still has needed copies.
            if member.is_up || target != Some(member.index) {
                blockers.extend(find_member_blocker(&survey, member));
            }
        }
        blockers.extend(list_loss_blockers(&survey));
        // A member that is down may return, unless it is stopped for good.
        let may_execute = |m: &&Member| m.is_executor() && m.role != MemberRole::Learner;
        let executors = Vec::from_iter(survey.view.members().iter().filter(may_execute));
        if let [Member { index, .. }] = executors[..]
            && target.is_none_or(|target| target == *index)
            && !self.control.list_unfinished_jobs().is_empty()
        {
            blockers.push(format!("only node {index} can execute the steps of unfinished jobs"));
        }
        if let Some(node) = survey.view.stability().iterate_lost_nodes().next() {
            blockers
                .push(format!("the records of the lost disk of node {node} are not repaired yet"));
        }
        let blocking_job_count = self.control.list_blocking_jobs().len();
        if blocking_job_count > 0 {
            blockers.push(format!("{blocking_job_count} accepted jobs are being packed again"));
        }
        if self.control.get_pending_voters() != voters {
            blockers.push("a change of the voters is in progress".into());
        }
        if blockers.is_empty() && !self.replication.is_view_current(&survey.view).await {
            blockers.push("the members changed during the check".into());
        }
        blockers
    }
}

fn list_quorum_blockers(
    survey: &HealthSurvey,
    voters: &[DiskId],
    target: Option<NodeIndex>,
) -> Vec<String> {
    let members = survey.view.members();
    let count_remaining = |is_counted: fn(&Member) -> bool| {
        let count = members.iter().filter(|m| is_counted(m) && Some(m.index) != target).count();
        count.saturating_sub(target.is_none().into())
    };
    let vote_count = count_remaining(Member::can_vote);
    let holder_count = count_remaining(Member::can_hold_replicas);
    let min_holder_count =
        if members.len() < MIN_PRODUCTION_NODE_COUNT { 1 } else { REPLICA_COUNT };
    let mut blockers = Vec::new();
    if let Some(target) = target.filter(|target| survey.view.find_member(*target).is_none()) {
        blockers.push(format!("node {target} is not a member"));
    }
    if vote_count <= voters.len() / 2 {
        let voter_count = voters.len();
        blockers.push(format!(
            "{vote_count} of {voter_count} voters would remain, which is no majority"
        ));
    }
    if holder_count < min_holder_count {
        blockers.push(format!("only {holder_count} nodes would remain to hold replicas"));
    }
    blockers
}

fn find_member_blocker(survey: &HealthSurvey, member: &Member) -> Option<String> {
    let reason = match survey.reports.get(&member.index) {
        _ if !member.is_up => "is down".into(),
        None => "does not answer".into(),
        Some(report) if !report.is_ready => "is not ready".into(),
        Some(_) if member.role == MemberRole::Learner => "does not vote yet".into(),
        Some(report) => {
            let counters = report.list_repair_counters().into_iter();
            let positive = counters.filter(|(_, count)| *count > 0);
            let counters: Vec<_> =
                positive.map(|(name, count)| format!("{name} {count}")).collect();
            (!counters.is_empty()).then(|| format!("is repairing: {}", counters.join(", ")))?
        }
    };
    Some(format!("node {} {reason}", member.index))
}

fn list_loss_blockers(survey: &HealthSurvey) -> Vec<String> {
    let mut blockers = Vec::new();
    let reports = || survey.reports.values();
    if let Some(count @ 1..) = reports().map(|report| report.lost_segment_count).max() {
        blockers.push(format!(
            "{count} ring segments lost all their holders; see `hashfold cluster acknowledge-loss`"
        ));
    }
    let has_missing_objects = reports().any(|report| report.has_unacknowledged_objects);
    if has_missing_objects && survey.view.members().iter().any(|member| !member.is_up) {
        blockers.push("a node that is down may have the last copy of missing objects".into());
    } else if has_missing_objects {
        blockers.push("some objects have no copy; see `hashfold cluster acknowledge-loss`".into());
    }
    blockers
}
