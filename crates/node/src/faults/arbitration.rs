//! Announces a run's faults, and finds the node to suspect.

use super::review::Descendants;
use super::{COMPLETION_INTERVAL, RETRY_DELAY};
use crate::coordinator::Coordinator;
use crate::coordinator::{RunDriver, RunGoal};
use hashfold_control::{ControlError, Fault, Lookup};
use hashfold_model::{Evidence, Hash, NodeIndex, Outcome, StepIndex, StepRecord, Witness};
use hashfold_replication::Unavailable;
use hashfold_scheduler::{CheckPurpose, Progress, StepResolution};
use std::time::Duration;
use tokio::time::timeout;

const ARBITRATION_TIMEOUT: Duration = Duration::from_secs(3600);
/// One faulty node causes many faults, and each third execution would name the same node.
const MAX_ARBITRATIONS_PER_RUN: usize = 4;

/// A step with two outcomes under `key`.
struct Dispute {
    step: StepIndex,
    key: Hash,
    /// Under a computation hash, the outcomes may come from different arguments.
    is_resolved_key: bool,
    evidence: [Evidence; 2],
}

impl Coordinator {
    /// Makes the run's faults visible to its tenant on every node, and starts third executions.
    pub(crate) async fn announce_faults(&self, progress: &mut Progress) {
        let steps = progress.list_faulted_steps();
        if steps.is_empty() {
            return;
        }
        while self.control.wait_for_read_barrier().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let known = self.get_faults();
        let (tenant, mut additions, mut disputes) = (progress.context().tenant, vec![], vec![]);
        for step in steps {
            let computation = progress.hashes()[step as usize];
            let keys = progress.compute_resolved_key(step).into_iter().chain([computation]);
            let Some(fault) = keys.into_iter().find_map(|key| known.find(&key)) else { continue };
            if !fault.tenants.contains(&tenant) || !known.contains(&computation) {
                let related_keys = Vec::from_iter(Some(computation).filter(|c| *c != fault.key));
                let (key, tenants) = (fault.key, vec![tenant]);
                additions.push(Fault { key, related_keys, tenants, ..Fault::default() });
            }
            let is_own_key = [progress.compute_resolved_key(step), Some(computation)];
            if let [first, second] = fault.evidence[..]
                && is_own_key.contains(&Some(fault.key))
                && disputes.len() < MAX_ARBITRATIONS_PER_RUN
            {
                let (key, is_resolved_key) = (fault.key, is_own_key[0] == Some(fault.key));
                disputes.push(Dispute { step, key, is_resolved_key, evidence: [first, second] });
            }
        }
        self.fault_log.commit_faults(additions).await;
        if let Err(error) = self.fault_published_outputs(progress).await {
            tracing::warn!(%error, "cannot fault the published outputs of a run");
        }
        self.control.wait_for_fault_propagation().await;

        if disputes.is_empty() {
            return;
        }
        let steps = disputes.iter().map(|dispute| dispute.step).collect();
        let (coordinator, inputs) = (self.clone(), progress.fork_for_checks(steps));
        self.tasks.spawn(async move {
            // Only the step's record tells who executed and compiled it. An arbitration that names no
            // suspect from a part of the record is repeated with the whole.
            let mut undecided_disputes = Vec::new();
            for dispute in disputes {
                let (record, conclusion) = coordinator.search_disputed_record(&dispute).await;
                let arbitration = coordinator.arbitrate_dispute(&inputs, &dispute, record);
                let result = timeout(ARBITRATION_TIMEOUT, arbitration).await;
                if result.ok().flatten().is_none() && conclusion.is_err() {
                    undecided_disputes.push(dispute);
                }
            }
            let repeating = async {
                for dispute in undecided_disputes {
                    let record = coordinator.wait_for_disputed_record(&dispute).await;
                    coordinator.arbitrate_dispute(&inputs, &dispute, record).await;
                }
            };
            timeout(ARBITRATION_TIMEOUT, repeating).await.ok();
        });
    }

    /// The review of the fault may have ended before this run, without a job that describes them.
    async fn fault_published_outputs(&self, progress: &Progress) -> Result<(), ControlError> {
        let (faults, tenant) = (self.get_faults(), progress.context().tenant);
        let find_fault = |step: &StepIndex| match progress.get_resolution(*step) {
            StepResolution::Error { cause, .. } => {
                let fault = faults.find(&progress.hashes()[cause as usize])?;
                Some((fault.key, progress.hashes()[*step as usize]))
            }
            StepResolution::Pending | StepResolution::Settled(_) => None,
        };
        let (causes, keys): (Vec<Hash>, Vec<Hash>) =
            progress.outputs().iter().filter_map(find_fault).unzip();
        let publications = self.control.read_local_publications(tenant, &keys)?;
        let mut descendants = Descendants::new();
        for ((cause, key), publication) in causes.into_iter().zip(keys).zip(publications) {
            if matches!(publication, Lookup::Found(_)) {
                descendants.entry(cause).or_default().push(key);
            }
        }
        self.fault_log.fault_descendants(tenant, descendants).await
    }

    async fn search_disputed_record(
        &self,
        dispute: &Dispute,
    ) -> (Option<StepRecord>, Result<(), Unavailable>) {
        self.replication.search_step_records(&[dispute.key]).await.remove(0)
    }

    async fn wait_for_disputed_record(&self, dispute: &Dispute) -> Option<StepRecord> {
        loop {
            if let (record, Ok(())) = self.search_disputed_record(dispute).await {
                return record;
            }
            tokio::time::sleep(COMPLETION_INTERVAL).await;
        }
    }

    /// Executes a faulted step on a third node. The result names a suspect, never a winner.
    async fn arbitrate_dispute(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        record: Option<StepRecord>,
    ) -> Option<()> {
        let (view, nodes) = (self.get_view(), dispute.evidence.map(|evidence| evidence.node));
        let record = record.unwrap_or_default();
        let faults = self.get_faults();
        // A node that is only doubted still executes, and must be able to become suspect.
        let has_suspect = |witness: &Witness| {
            let suspects = faults.iterate_proven_suspects().skip(witness.suspect_count as usize);
            let witness = Witness { suspect_count: 0, ..*witness };
            witness.is_self_contained && !witness.is_trusted(&Vec::from_iter(suspects.flatten()))
        };
        if nodes.iter().any(|node| view.find_member(*node).is_some_and(|member| member.is_suspect))
            || record.witnesses.iter().any(has_suspect)
        {
            return None;
        }
        let (third, expected) =
            self.execute_dispute(inputs, dispute, CheckPurpose::Requested, &nodes).await?;
        let mut mismatches = dispute.evidence.iter().filter(|known| known.outcome != expected);
        let (Some(mismatch), None) = (mismatches.next(), mismatches.next()) else { return None };
        if nodes.contains(&third.executor) {
            return None;
        }
        let witness = record.find_witness(mismatch);
        let culprit = self.find_culprit(inputs, dispute, expected, mismatch.node, witness).await;
        let Some(member) = culprit.and_then(|node| view.find_member(node)) else {
            // With equal inputs, the executor or its code is at fault even if neither repeats it.
            // An outcome of format 1 has no witness, and any earlier suspect has put it in doubt.
            let checksum = mismatch.outcome.compute_checksum();
            let is_format_1 = faults.suspects().is_empty()
                && record.witnesses.iter().all(|witness| witness.outcome_checksum != checksum);
            let has_equal_inputs = dispute.is_resolved_key
                && witness.map_or(is_format_1, |witness| witness.is_self_contained);
            let compiler = witness.and_then(|witness| witness.find_remote_compiler());
            let nodes = match culprit {
                Some(node) => vec![node],
                None if has_equal_inputs => [mismatch.node].into_iter().chain(compiler).collect(),
                None => return None,
            };
            let suspect_count = witness.map_or(0, |witness| witness.suspect_count);
            self.fault_log.doubt_results(nodes, suspect_count).await;
            return Some(());
        };
        let node = member.index;
        let result = self.fault_log.add_suspect((node, member.incarnation)).await;
        match &result {
            Ok(()) => tracing::error!(node, "two nodes contradict the node; it is suspect"),
            Err(error) => tracing::error!(node, %error, "two nodes contradict the node"),
        }
        result.ok()
    }

    /// Tells whether `executor`, which did not give `expected`, or the compiler of its code is at
    /// fault. Returns `None` if neither is proven.
    async fn find_culprit(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        expected: Outcome,
        executor: NodeIndex,
        witness: Option<Witness>,
    ) -> Option<NodeIndex> {
        let execute_on_node = async |node: NodeIndex, purpose| {
            let view = self.get_view();
            view.find_member(node).filter(|member| member.can_execute())?;
            let others = view.members().iter().map(|member| member.index).filter(|n| *n != node);
            let others: Vec<NodeIndex> = others.collect();
            let result = self.execute_dispute(inputs, dispute, purpose, &others).await;
            result.filter(|(witness, _)| witness.executor == node)
        };
        // Any other witness does not name all the code that the step executed.
        if let Some(witness) = witness.filter(|w| w.is_self_contained || w.code.is_some()) {
            // A healthy node gives a wrong outcome for a wrong argument or awaited value.
            let has_equal_inputs = witness.is_self_contained && dispute.is_resolved_key;
            let get_checksum = |witness: Witness| witness.code.map(|code| code.checksum);
            let has_right_code = match witness.find_remote_compiler() {
                None => true,
                Some(compiler) => match execute_on_node(compiler, CheckPurpose::Reproduction).await
                {
                    Some((own, _)) if own.find_remote_compiler().is_some() => false,
                    Some((_, outcome)) if outcome != expected => return Some(compiler),
                    own => own.is_some_and(|(own, _)| get_checksum(own) == get_checksum(witness)),
                },
            };
            if has_right_code && has_equal_inputs {
                return Some(executor);
            }
        }
        let (_, outcome) = execute_on_node(executor, CheckPurpose::Requested).await?;
        (outcome != expected).then_some(executor)
    }

    async fn execute_dispute(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
    ) -> Option<(Witness, Outcome)> {
        let mut progress = inputs.fork_for_checks(vec![dispute.step]);
        progress.apply_publication(dispute.step, dispute.evidence[0].outcome);
        let mut driver = RunDriver::new(self, progress, RunGoal::Arbitrate);
        driver.progress.request_check(dispute.step, purpose, excluded);
        driver.drive(|progress| progress.has_lost_run_time_input()).await;
        driver.progress.find_check_outcome(dispute.step)
    }
}
