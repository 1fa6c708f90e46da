//! Decides whether a node or a failure domain can be lost without breaking a promise.

use super::{HealthSurvey, Maintenance};
use hashfold_model::{
    DiskId, MIN_PRODUCTION_NODE_COUNT, Member, MemberRole, NodeIndex, REPLICA_COUNT, Set,
};
use hashfold_replication::{RepairTracker, Replication};

#[derive(Clone, Copy)]
enum StopTarget<'a> {
    AnyNode,
    Node(NodeIndex),
    FailureDomain(&'a str),
}

impl StopTarget<'_> {
    fn includes_member(self, member: &Member) -> bool {
        match self {
            Self::AnyNode => false,
            Self::Node(node) => member.index == node,
            Self::FailureDomain(name) => member.failure_domain == name,
        }
    }

    /// The number of `members` that would remain.
    fn count_remaining<'m>(self, members: impl Iterator<Item = &'m Member>) -> usize {
        let count = members.filter(|member| !self.includes_member(member)).count();
        count.saturating_sub(matches!(self, Self::AnyNode).into())
    }
}

impl Maintenance {
    /// The reasons why `target`, or else some one node, must not be lost now. Whatever cannot be
    /// confirmed is a reason. Without any, every object, record and pack has its full redundancy.
    pub async fn list_stop_blockers(&self, target: Option<NodeIndex>) -> Vec<String> {
        self.list_blockers(target.map_or(StopTarget::AnyNode, StopTarget::Node)).await
    }

    /// The same for the loss of all members of the failure domain `name` at once.
    pub async fn list_domain_stop_blockers(&self, name: &str) -> Vec<String> {
        self.list_blockers(StopTarget::FailureDomain(name)).await
    }

    async fn list_blockers(&self, target: StopTarget<'_>) -> Vec<String> {
        let synchronizing = async {
            self.control.wait_for_read_barrier().await?;
            self.confirm_repairs(&mut RepairTracker::default()).await
        };
        if let Err(error) = synchronizing.await {
            return vec![format!("no majority confirms the list of members: {error}")];
        }
        let survey = self.survey_for_stop_check().await;
        let voters = self.control.get_voters();
        let mut blockers = list_quorum_blockers(&survey, &voters, target);
        for member in survey.view.members() {
            // The others' counters show whether a target that is down still has needed copies.
            if member.is_up || !target.includes_member(member) {
                blockers.extend(find_member_blocker(&survey, member));
            }
        }
        blockers.extend(list_loss_blockers(&survey));
        // A member that is down may return, unless it is stopped for good.
        let may_execute = |m: &&Member| m.is_executor() && m.role != MemberRole::Learner;
        let executors = Vec::from_iter(survey.view.members().iter().filter(may_execute));
        if !executors.is_empty()
            && target.count_remaining(executors.iter().copied()) == 0
            && !self.control.list_unfinished_jobs().is_empty()
        {
            let nodes = Vec::from_iter(executors.iter().map(|m| format!("node {}", m.index)));
            let nodes = nodes.join(", ");
            blockers.push(format!("only {nodes} can execute the steps of unfinished jobs"));
        }
        blockers.extend(find_spread_blocker(&survey, target));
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
    target: StopTarget,
) -> Vec<String> {
    let members = survey.view.members();
    let count_remaining = |is_counted: fn(&Member) -> bool| {
        target.count_remaining(members.iter().filter(|member| is_counted(member)))
    };
    let vote_count = count_remaining(Member::can_vote);
    let holder_count = count_remaining(Member::can_hold_replicas);
    let min_holder_count =
        if members.len() < MIN_PRODUCTION_NODE_COUNT { 1 } else { REPLICA_COUNT };
    let mut blockers = Vec::new();
    match target {
        _ if members.iter().any(|member| target.includes_member(member)) => {}
        StopTarget::AnyNode => {}
        StopTarget::Node(node) => blockers.push(format!("node {node} is not a member")),
        StopTarget::FailureDomain(name) => blockers.push(format!("no member is in {name:?}")),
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

/// Objects are placed like records, and a full stripe survives any one domain.
fn find_spread_blocker(survey: &HealthSurvey, target: StopTarget) -> Option<String> {
    let members = survey.view.members().iter();
    let remaining = members.clone().filter(|member| !target.includes_member(member));
    let remaining_nodes = Set::from_iter(remaining.map(|member| member.index));
    (members.len() - remaining_nodes.len() >= REPLICA_COUNT
        && !Replication::has_all_records_on(&survey.view, &remaining_nodes))
    .then(|| "the failure domain may have all replicas of some data".into())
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
