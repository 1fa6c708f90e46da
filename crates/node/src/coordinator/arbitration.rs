//! Announces a run's faults, and finds the node to suspect.

use super::{Coordinator, RunDriver, RunGoal};
use crate::faults::{COMPLETION_INTERVAL, Descendants, RETRY_DELAY};
use hashfold_control::{ControlError, Fault, Lookup};
use hashfold_model::{
    Evidence, Hash, Kind, NodeIndex, Outcome, StepIndex, StepRecord, Witness, rules,
};
use hashfold_replication::Unavailable;
use hashfold_scheduler::{CheckPurpose, Progress, RunContext, StepResolution};
use std::{collections::BTreeSet, time::Duration};
use tokio::{sync::oneshot, time::timeout};

/// How long an undecided arbitration keeps its inputs while it waits for nodes that are down.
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
    /// The step's resolved key, if `key` is none of its own and may belong to one of its tail calls.
    caller_key: Option<Hash>,
}

impl Dispute {
    /// Whether a reduction returned two different thunks, which no step's outcome shows.
    fn has_thunks(&self) -> bool {
        self.evidence[0].outcome.get_value().is_some_and(|value| value.kind == Kind::Thunk)
    }
}

struct UndecidedDispute {
    dispute: Dispute,
    /// Silent nodes may have a witness, so the faulty node's results may not be doubted yet.
    lacks_record: bool,
    /// The doubted nodes that were down.
    untested_nodes: Vec<NodeIndex>,
}

/// Evidence that no execution's record supplied names a run's coordinator, so this replaces its node
/// with a known executor of its outcome.
fn attribute_to_executor(evidence: Evidence, record: &StepRecord) -> Evidence {
    let checksum = evidence.outcome.compute_checksum();
    let mut witnesses = record.witnesses.iter().copied();
    let witness = (record.find_witness(&evidence))
        .or_else(|| witnesses.find(|w| w.is_self_contained && w.outcome_checksum == checksum));
    Evidence { node: witness.map_or(evidence.node, |witness| witness.executor), ..evidence }
}

fn has_witness(record: &StepRecord, evidence: &Evidence) -> bool {
    let checksum = evidence.outcome.compute_checksum();
    record.witnesses.iter().any(|witness| witness.outcome_checksum == checksum)
}

/// What an arbitration has proven about an execution that the third node contradicts.
enum Finding {
    Culprit(NodeIndex),
    /// The executor did not repeat the error, and no other node's code caused it.
    CorrectCode,
    Inconclusive,
}

impl Coordinator {
    /// Makes the run's faults visible to its tenant on every node, and starts third executions.
    ///
    /// The returned channel closes when those have ended.
    pub(crate) async fn announce_faults(
        &self,
        progress: &mut Progress,
    ) -> Option<oneshot::Receiver<()>> {
        let steps = progress.list_faulted_steps();
        if steps.is_empty() {
            return None;
        }
        while self.control.wait_for_read_barrier().await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        let known = self.get_faults();
        let (tenant, mut disputes) = (progress.context().tenant, vec![]);
        let mut additions = Descendants::new();
        let mut caller_disputes: Vec<Dispute> = Vec::new();
        // An arbitration follows only one path of awaits down to its fault.
        let RunContext { job, is_arbitration, .. } = *progress.context();
        let max_caller_count = if is_arbitration { 1 } else { MAX_ARBITRATIONS_PER_RUN };
        let computations =
            Vec::from_iter(steps.iter().map(|step| progress.hashes()[*step as usize]));
        for step in steps {
            let computation = progress.hashes()[step as usize];
            let keys = progress.compute_resolved_key(step).into_iter().chain([computation]);
            let Some(fault) = keys.into_iter().find_map(|key| known.find(&key)) else { continue };
            if !fault.tenants.contains(&tenant) || !known.contains(&computation) {
                let related_key = Some(computation).filter(|key| *key != fault.key);
                additions.entry(fault.key).or_default().extend(related_key);
            }
            let [first, second] = fault.evidence[..] else { continue };
            let (key, evidence) = (fault.key, [first, second]);
            let resolved_key = progress.compute_resolved_key(step);
            let is_resolved_key = resolved_key == Some(key);
            let dispute = Dispute { step, key, is_resolved_key, evidence, caller_key: None };
            if is_resolved_key || key == computation {
                disputes.extend((disputes.len() < MAX_ARBITRATIONS_PER_RUN).then_some(dispute));
            } else if resolved_key.is_some_and(|key| known.contains(&key))
                && caller_disputes.len() < max_caller_count
                && caller_disputes.iter().all(|dispute| dispute.key != key)
            {
                let caller_key = resolved_key;
                caller_disputes.push(Dispute { is_resolved_key: true, caller_key, ..dispute });
            }
        }
        disputes.append(&mut caller_disputes);
        let create_fault = |(key, related_keys)| Fault {
            key,
            related_keys,
            tenants: vec![tenant],
            ..Fault::default()
        };
        self.fault_log.commit_faults(additions.into_iter().map(create_fault).collect()).await;
        while let Err(error) = self.fault_log.disclose_faults(tenant, &computations).await {
            tracing::warn!(%error, "cannot disclose the faults of a run to its tenant");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        if let Err(error) = self.fault_published_outputs(progress).await {
            tracing::warn!(%error, "cannot fault the published outputs of a run");
        }
        self.control.wait_for_fault_propagation().await;

        if disputes.is_empty() {
            return None;
        }
        let steps = disputes.iter().map(|dispute| dispute.step).collect();
        let (coordinator, inputs) = (self.clone(), progress.fork_for_checks(steps));
        let registration = self.samples.register_job(job);
        let (sender, receiver) = oneshot::channel::<()>();
        self.tasks.spawn(async move {
            let mut undecided_disputes = coordinator.arbitrate_disputes(&inputs, disputes).await;
            drop(sender);
            let waiting = coordinator.arbitrate_with_records(&inputs, &mut undecided_disputes);
            // The job's note remains, so the arbitration is resumed as after a restart.
            if timeout(ARBITRATION_TIMEOUT, waiting).await.is_err() {
                return;
            }
            coordinator.release_sample(job, registration).await;
            let repeating = coordinator.repeat_arbitrations(&inputs, undecided_disputes);
            timeout(ARBITRATION_TIMEOUT, repeating).await.ok();
        });
        // The job's note in the control log ends with the outermost arbitration.
        if is_arbitration {
            receiver.await.ok();
            return None;
        }
        Some(receiver)
    }

    /// Only a step's record tells who executed and compiled it, and only a running node can repeat
    /// its error. Returns the disputes that lacked either.
    async fn arbitrate_disputes(
        &self,
        inputs: &Progress,
        disputes: Vec<Dispute>,
    ) -> Vec<UndecidedDispute> {
        let mut undecided_disputes = Vec::new();
        for dispute in disputes {
            // The run that awaited a thunk arbitrates its fault. Only the outermost run repeats that,
            // since it is the one that is resumed.
            let RunContext { depth, is_arbitration, .. } = *inputs.context();
            if let Some(key) = dispute.caller_key.filter(|_| depth > 0 && !is_arbitration)
                && !self.may_have_tail_call(&key).await
            {
                continue;
            }
            let (record, conclusion) = self.search_disputed_record(&dispute).await;
            // The nodes that are doubted without a witness need not include the executor.
            let may_miss_witness = conclusion.is_err()
                && (record.as_ref())
                    .is_none_or(|record| !dispute.evidence.iter().all(|e| has_witness(record, e)));
            let result = self.arbitrate_dispute(inputs, &dispute, record).await;
            let lacks_record = may_miss_witness || result.is_none() && conclusion.is_err();
            let untested_nodes = result.unwrap_or_default();
            if lacks_record || !untested_nodes.is_empty() {
                undecided_disputes.push(UndecidedDispute { dispute, lacks_record, untested_nodes });
            }
        }
        undecided_disputes
    }

    /// Repeats each arbitration that lacked its record, once the holders answer.
    async fn arbitrate_with_records(&self, inputs: &Progress, disputes: &mut [UndecidedDispute]) {
        for undecided in disputes.iter_mut().filter(|undecided| undecided.lacks_record) {
            let record = self.wait_for_disputed_record(&undecided.dispute).await;
            let nodes = self.arbitrate_dispute(inputs, &undecided.dispute, record).await;
            undecided.untested_nodes.extend(nodes.unwrap_or_default());
        }
    }

    /// Tests the doubted nodes once they return.
    async fn repeat_arbitrations(&self, inputs: &Progress, mut disputes: Vec<UndecidedDispute>) {
        disputes.retain(|undecided| !undecided.untested_nodes.is_empty());
        for UndecidedDispute { dispute, untested_nodes, .. } in disputes {
            while untested_nodes.iter().any(|node| self.is_member_down(*node)) {
                tokio::time::sleep(COMPLETION_INTERVAL).await;
            }
            let record = self.wait_for_disputed_record(&dispute).await;
            self.arbitrate_dispute(inputs, &dispute, record).await;
        }
    }

    fn is_member_down(&self, node: NodeIndex) -> bool {
        self.get_view().find_member(node).is_some_and(|member| !member.is_up)
    }

    async fn may_have_tail_call(&self, resolved_key: &Hash) -> bool {
        let key = rules::compute_tail_call_key(resolved_key);
        !matches!(self.replication.search_step_records(&[key]).await.remove(0), (None, Ok(())))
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
        // The record of a returned thunk has no witnesses.
        let key = dispute.caller_key.filter(|_| dispute.has_thunks()).unwrap_or(dispute.key);
        self.replication.search_step_records(&[key]).await.remove(0)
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
    ///
    /// Returns `None` if it blamed no node, and otherwise the newly doubted nodes that are down.
    async fn arbitrate_dispute(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        record: Option<StepRecord>,
    ) -> Option<Vec<NodeIndex>> {
        let record = record.unwrap_or_default();
        let evidence = dispute.evidence.map(|evidence| attribute_to_executor(evidence, &record));
        let (view, nodes) = (self.get_view(), evidence.map(|evidence| evidence.node));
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
        self.begin_resumable_checks(inputs.context()).await;
        let (third, expected) =
            self.execute_dispute(inputs, dispute, CheckPurpose::Requested, &nodes).await?;
        if nodes.contains(&third.executor) {
            return None;
        }
        let mut mismatches = evidence.iter().filter(|known| known.outcome != expected);
        let candidates = match (mismatches.next(), mismatches.next()) {
            (Some(mismatch), None) => vec![(mismatch, record.find_witness(mismatch))],
            _ if dispute.has_thunks() => {
                let find_witness =
                    |node| record.witnesses.iter().copied().find(|w| w.executor == node);
                evidence.iter().map(|known| (known, find_witness(known.node))).collect()
            }
            _ => return None,
        };
        // The third execution met no faulted thunk, so a sole mismatch had the same awaited values,
        // unless a suspect supplied one that was never recorded.
        let is_sole_mismatch = candidates.len() == 1;
        let has_trusted_inputs = |witness: &Witness| {
            let faults = self.get_faults();
            let mut suspects =
                faults.iterate_proven_suspects().skip(witness.suspect_count as usize);
            dispute.is_resolved_key
                && (witness.is_self_contained || is_sole_mismatch && suspects.all(|s| s.is_none()))
        };
        let (mut culprits, mut cleared_compilers) = (BTreeSet::new(), Vec::new());
        for (Evidence { node, .. }, witness) in &candidates {
            // An awaited value is less certain than an argument, so it takes a second error: one in
            // a run that began after the node was doubted.
            let has_equal_inputs = witness.filter(has_trusted_inputs).is_some_and(|witness| {
                let mut suspects = faults.suspects().iter().take(witness.suspect_count as usize);
                witness.is_self_contained || suspects.any(|(index, _)| index == node)
            });
            match self
                .find_culprit(inputs, dispute, expected, *node, *witness, has_equal_inputs)
                .await
            {
                Finding::Culprit(node) => drop(culprits.insert(node)),
                Finding::CorrectCode => {
                    cleared_compilers.extend(witness.and_then(|w| w.find_remote_compiler()))
                }
                Finding::Inconclusive => {}
            }
        }
        // If both candidates contradict the third node, that one may be faulty.
        let culprit = culprits.first().copied().filter(|_| culprits.len() == 1);
        if let Some(node) = culprit
            && self.mark_suspect(node).await
        {
            return Some(Vec::new());
        }

        let (mut doubted_nodes, mut suspect_count) = (Vec::from_iter(culprit), u32::MAX);
        for (mismatch, witness) in candidates {
            // With equal inputs, the executor or its code is at fault even if neither repeats it.
            // An outcome of format 1 has no witness, and any earlier suspect has put it in doubt.
            // If the record has only the other outcome, `mismatch` names the node that published it.
            let is_format_1 = faults.suspects().is_empty()
                && !has_witness(&record, mismatch)
                && (record.evidence.is_empty()
                    || record.evidence.iter().any(|known| known.outcome == mismatch.outcome));
            let has_equal_inputs =
                witness.as_ref().map_or(dispute.is_resolved_key && is_format_1, has_trusted_inputs);
            if culprit.is_none() && (has_equal_inputs || dispute.has_thunks()) {
                doubted_nodes.push(mismatch.node);
                let compiler = witness.and_then(|witness| witness.find_remote_compiler());
                doubted_nodes.extend(compiler.filter(|node| !cleared_compilers.contains(node)));
            }
            suspect_count = suspect_count.min(witness.map_or(0, |witness| witness.suspect_count));
        }
        doubted_nodes.first()?;
        let faults = self.get_faults();
        let is_untested = |node: &NodeIndex| {
            let mut later_suspects = faults.suspects().iter().skip(suspect_count as usize);
            self.is_member_down(*node) && later_suspects.all(|(index, _)| index != node)
        };
        let untested_nodes = doubted_nodes.iter().copied().filter(is_untested).collect();
        self.fault_log.doubt_results(doubted_nodes, suspect_count).await;
        Some(untested_nodes)
    }

    /// Returns false if `node` is no member, or the control log allows no further suspect.
    async fn mark_suspect(&self, node: NodeIndex) -> bool {
        let Some(incarnation) = self.get_view().find_member(node).map(|m| m.incarnation) else {
            return false;
        };
        loop {
            match self.fault_log.add_suspect((node, incarnation)).await {
                Ok(()) => {
                    tracing::error!(node, "two nodes contradict the node; it is suspect");
                    return true;
                }
                Err(error @ ControlError::Rejected(_)) => {
                    tracing::error!(node, %error, "two nodes contradict the node");
                    return false;
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Tells whether `executor`, which did not give `expected`, or the compiler of its code is at
    /// fault. A healthy node gives a wrong outcome for a wrong argument or awaited value, so without
    /// `has_equal_inputs` the executor must repeat the error.
    async fn find_culprit(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        expected: Outcome,
        executor: NodeIndex,
        witness: Option<Witness>,
        has_equal_inputs: bool,
    ) -> Finding {
        let execute_on_node = async |node: NodeIndex, purpose| {
            let view = self.get_view();
            view.find_member(node).filter(|member| member.can_execute())?;
            let others = view.members().iter().map(|member| member.index).filter(|n| *n != node);
            let others: Vec<NodeIndex> = others.collect();
            let executing = self.execute_dispute(inputs, dispute, purpose, &others);
            let result = self.control.run_while_up(node, executing).await?;
            result.filter(|(witness, _)| witness.executor == node)
        };
        let mut has_right_code = false;
        // Any other witness does not name all the code that the step executed.
        if let Some(witness) = witness.filter(|w| w.is_self_contained || w.code.is_some()) {
            let get_checksum = |witness: Witness| witness.code.map(|code| code.checksum);
            has_right_code = match witness.find_remote_compiler() {
                None => true,
                Some(compiler) => match execute_on_node(compiler, CheckPurpose::Reproduction).await
                {
                    Some((own, _)) if own.find_remote_compiler().is_some() => false,
                    Some((_, outcome)) if outcome != expected => return Finding::Culprit(compiler),
                    own => own.is_some_and(|(own, _)| get_checksum(own) == get_checksum(witness)),
                },
            };
            // A witness names only an index. If another machine may have had it then, the member
            // must repeat the error.
            let is_same_machine = self.control.is_current_machine(executor, witness.suspect_count);
            if has_right_code && has_equal_inputs && is_same_machine {
                return Finding::Culprit(executor);
            }
        }
        match execute_on_node(executor, CheckPurpose::Requested).await {
            Some((_, outcome)) if outcome != expected => Finding::Culprit(executor),
            _ if has_right_code => Finding::CorrectCode,
            _ => Finding::Inconclusive,
        }
    }

    async fn execute_dispute(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
    ) -> Option<(Witness, Outcome)> {
        let mut progress = inputs.fork_for_arbitration(dispute.step);
        progress.apply_publication(dispute.step, dispute.evidence[0].outcome);
        let mut driver = RunDriver::new(self, progress, RunGoal::Arbitrate);
        driver.progress.request_check(dispute.step, purpose, excluded);
        let should_stop = |progress: &mut Progress| {
            // The evidence is of another key, and must not be recorded as the step's.
            if dispute.caller_key.is_some() {
                progress.take_records();
            }
            self.lacks_input_for_good(progress)
        };
        driver.drive(should_stop).await;
        driver.progress.find_check_outcome(dispute.step)
    }
}
