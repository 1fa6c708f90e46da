//! Executes a faulted step on further nodes, and finds the node to suspect or to doubt.

use super::{Coordinator, RunDriver, RunGoal};
use crate::faults::{FaultRecord, RETRY_DELAY};
use hashfold_control::{ControlError, NO_NODE};
use hashfold_model::{Evidence, Hash, Kind, NodeIndex, Outcome, StepIndex, StepRecord, Witness};
use hashfold_scheduler::{CheckPurpose, Progress, StepError};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// The third execution, and a fourth if that agrees with no earlier one.
const MAX_FURTHER_EXECUTION_COUNT: usize = 2;
/// A node that is tested may be slow, or may never finish. It has this long, plus a multiple of the
/// time that the other nodes took.
const MIN_TEST_TIMEOUT: Duration = Duration::from_secs(20);
const TEST_TIMEOUT_FACTOR: u32 = 4;

/// A step with several outcomes under `key`.
pub(super) struct Dispute {
    pub step: StepIndex,
    pub key: Hash,
    /// Under a computation hash, the outcomes may come from different arguments.
    pub is_resolved_key: bool,
    /// One of those outcomes.
    pub outcome: Outcome,
    /// The step's resolved key, if `key` is none of its own and may belong to one of its tail calls.
    pub caller_key: Option<Hash>,
}

impl Dispute {
    /// Whether a reduction returned two different thunks, which no step's outcome shows.
    pub fn has_thunks(&self) -> bool {
        self.outcome.get_value().is_some_and(|value| value.kind == Kind::Thunk)
    }
}

pub(super) enum Verdict {
    Suspect,
    /// Each node that may have caused a wrong outcome is doubted. `untested_nodes` are down.
    Doubts {
        untested_nodes: Vec<NodeIndex>,
    },
    /// The step depends on another fault, which has its own arbitration.
    OtherFault,
    /// No two nodes agree, or no further node can execute the step.
    NoMajority,
    /// Another job, or an enclosing step, may be able to execute the step.
    MissingInput,
}

/// What a test has proven about an execution that two nodes contradict.
enum Finding {
    Culprit(NodeIndex),
    Unproven {
        /// No other node's code caused the error.
        has_right_code: bool,
        /// The executor has executed the step again, without the error.
        has_passed: bool,
    },
}

/// An outcome with its executor, and that node's witness.
type Execution = (Evidence, Option<Witness>);

/// Evidence that no execution's record supplied names a run's coordinator, so this replaces its node
/// with a known executor of its outcome.
fn attribute_to_executor(evidence: Evidence, record: &StepRecord) -> Evidence {
    let checksum = evidence.outcome.compute_checksum();
    let mut witnesses = record.witnesses.iter().copied();
    let witness = (record.find_witness(&evidence))
        .or_else(|| witnesses.find(|w| w.is_self_contained && w.outcome_checksum == checksum));
    Evidence { node: witness.map_or(evidence.node, |witness| witness.executor), ..evidence }
}

/// One execution for each outcome.
fn list_executions(dispute: &Dispute, fault: &FaultRecord) -> Vec<Execution> {
    let (record, mut outcomes) = (&fault.record, BTreeSet::new());
    let find_witness = |evidence: Evidence| match dispute.has_thunks() {
        true => record.witnesses.iter().copied().find(|w| w.executor == evidence.node),
        false => record.find_witness(&evidence),
    };
    (fault.evidence.iter().filter(|evidence| outcomes.insert(evidence.outcome)))
        .map(|evidence| attribute_to_executor(*evidence, record))
        .map(|evidence| (evidence, find_witness(evidence)))
        .collect()
}

impl Coordinator {
    /// Commits the suspects and doubts that it finds. It never names a winner.
    pub(super) async fn find_verdict(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        fault: &FaultRecord,
    ) -> Verdict {
        if self.fault_log.has_proven_suspect(fault) {
            return Verdict::Suspect;
        }
        let (start_time, mut mismatches) = (Instant::now(), list_executions(dispute, fault));
        let expected = match self.find_majority(inputs, dispute, &mut mismatches).await {
            Ok(outcome) => outcome,
            Err(verdict) => return verdict,
        };
        mismatches.retain(|(evidence, _)| evidence.outcome != expected);
        let test = (expected, MIN_TEST_TIMEOUT + start_time.elapsed() * TEST_TIMEOUT_FACTOR);
        let mut findings = Vec::new();
        for mismatch in &mismatches {
            findings.push(self.find_culprit(inputs, dispute, test, *mismatch).await);
        }
        let get_culprit = |finding: &Finding| match finding {
            Finding::Culprit(node) => Some(*node),
            Finding::Unproven { .. } => None,
        };
        let culprits = BTreeSet::from_iter(findings.iter().filter_map(get_culprit));
        // No majority confirms the outcome behind two thunks. If both of their nodes contradict the
        // third, that one may be faulty.
        let are_culprits_proven = !dispute.has_thunks() || culprits.len() == 1;

        let (mut suspect_counts, mut has_suspect) = (BTreeMap::new(), false);
        for (mismatch @ (Evidence { node, .. }, witness), finding) in
            mismatches.into_iter().zip(findings)
        {
            let compiler = witness.and_then(|witness| witness.find_remote_compiler());
            let doubted_nodes = match finding {
                Finding::Culprit(culprit) if are_culprits_proven => {
                    let is_suspect = self.mark_suspect(culprit).await;
                    has_suspect |= is_suspect;
                    [(!is_suspect).then_some(culprit), None]
                }
                Finding::Culprit(_) => [Some(node), compiler],
                Finding::Unproven { .. } if dispute.has_thunks() && are_culprits_proven => continue,
                Finding::Unproven { has_right_code, has_passed } => {
                    if !self.may_be_culprit(dispute, fault, mismatch, has_passed) {
                        continue;
                    }
                    [Some(node), compiler.filter(|_| !has_right_code)]
                }
            };
            let suspect_count = witness.map_or(0, |witness| witness.suspect_count);
            suspect_counts.extend(doubted_nodes.into_iter().flatten().map(|n| (n, suspect_count)));
        }
        if suspect_counts.is_empty() && has_suspect {
            return Verdict::Suspect;
        }
        let faults = self.get_faults();
        let is_untested = |(node, suspect_count): &(&NodeIndex, &u32)| {
            let mut later_suspects = faults.suspects().iter().skip(**suspect_count as usize);
            self.is_member_down(**node) && later_suspects.all(|(index, _)| index != *node)
        };
        let untested_nodes = suspect_counts.iter().filter(is_untested).map(|(n, _)| *n).collect();
        if !suspect_counts.is_empty() {
            self.fault_log.doubt_results(suspect_counts).await;
        }
        Verdict::Doubts { untested_nodes }
    }

    /// Returns the outcome on which two nodes agree, and appends the executions that agreed with none.
    async fn find_majority(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        executions: &mut Vec<Execution>,
    ) -> Result<Outcome, Verdict> {
        for _ in 0..MAX_FURTHER_EXECUTION_COUNT {
            let nodes = Vec::from_iter(executions.iter().map(|(evidence, _)| evidence.node));
            let (witness, outcome) =
                self.execute_dispute(inputs, dispute, CheckPurpose::Requested, &nodes).await?;
            if nodes.contains(&witness.executor) {
                break;
            }
            if dispute.has_thunks() || executions.iter().any(|(known, _)| known.outcome == outcome)
            {
                return Ok(outcome);
            }
            executions.push((Evidence { outcome, node: witness.executor }, Some(witness)));
        }
        Err(Verdict::NoMajority)
    }

    fn has_later_suspect(&self, witness: &Witness) -> bool {
        let faults = self.get_faults();
        faults.iterate_proven_suspects().skip(witness.suspect_count as usize).any(|s| s.is_some())
    }

    /// The further executions met no faulted thunk, so a mismatch had the same awaited values, unless
    /// a suspect supplied one that was never recorded.
    fn has_trusted_inputs(&self, dispute: &Dispute, witness: &Witness) -> bool {
        dispute.is_resolved_key
            && (witness.is_self_contained
                || !dispute.has_thunks() && !self.has_later_suspect(witness))
    }

    /// Whether a node that was doubted after the first `suspect_count` suspects, or the node that
    /// another open arbitration will find, may have supplied a wrong input. Only smaller keys count,
    /// so that two arbitrations cannot rely on each other.
    fn may_have_other_cause(&self, dispute: &Dispute, suspect_count: u32) -> bool {
        let faults = self.get_faults();
        faults.suspects().iter().skip(suspect_count as usize).any(|(node, _)| *node != NO_NODE)
            || self.control.list_open_arbitrations().iter().any(|key| *key < dispute.key)
    }

    /// With equal inputs, the executor or its code is at fault even if neither repeats the error.
    /// Otherwise a wrong input explains it, if the executor has passed its test and that input has a
    /// possible source.
    fn may_be_culprit(
        &self,
        dispute: &Dispute,
        fault: &FaultRecord,
        (evidence, witness): Execution,
        has_passed: bool,
    ) -> bool {
        if dispute.has_thunks() {
            return true;
        }
        if let Some(witness) = witness {
            return self.has_trusted_inputs(dispute, &witness)
                || !has_passed && !self.has_later_suspect(&witness)
                || !self.may_have_other_cause(dispute, witness.suspect_count);
        }
        // A run records a conflict of two reports without witnesses, and the executor may never have
        // written its own record. An outcome of format 1 has no witness either.
        let may_be_displaced = dispute.is_resolved_key && fault.record.has_full_witnesses();
        let may_be_format_1 = dispute.is_resolved_key && self.get_faults().suspects().is_empty();
        (!has_passed
            || may_be_displaced
            || may_be_format_1
            || !self.may_have_other_cause(dispute, 0))
            && !fault.record.has_witness(&evidence.outcome)
            && !fault.is_publication(&evidence)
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
    /// equal inputs the executor must repeat the error.
    async fn find_culprit(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        (expected, test_timeout): (Outcome, Duration),
        (Evidence { node: executor, .. }, witness): Execution,
    ) -> Finding {
        let execute_on_node = async |node: NodeIndex, purpose| {
            let view = self.get_view();
            view.find_member(node).filter(|member| member.can_execute())?;
            let others = view.members().iter().map(|member| member.index).filter(|n| *n != node);
            let others: Vec<NodeIndex> = others.collect();
            let executing =
                timeout(test_timeout, self.execute_dispute(inputs, dispute, purpose, &others));
            let result = self.control.run_while_up(node, executing).await?.ok()?.ok();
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
            // An awaited value is less certain than an argument, so it takes a second error: one in
            // a run that began after the node was doubted.
            let was_doubted = (self.get_faults().suspects().iter())
                .take(witness.suspect_count as usize)
                .any(|(node, _)| *node == executor);
            let has_equal_inputs = self.has_trusted_inputs(dispute, &witness)
                && (witness.is_self_contained || was_doubted);
            // A witness names only an index. If another machine may have had it then, the member
            // must repeat the error.
            let is_same_machine = self.control.is_current_machine(executor, witness.suspect_count);
            if has_right_code && has_equal_inputs && is_same_machine {
                return Finding::Culprit(executor);
            }
        }
        match execute_on_node(executor, CheckPurpose::Requested).await {
            Some((_, outcome)) if outcome != expected => Finding::Culprit(executor),
            result => Finding::Unproven { has_right_code, has_passed: result.is_some() },
        }
    }

    async fn execute_dispute(
        &self,
        inputs: &Progress,
        dispute: &Dispute,
        purpose: CheckPurpose,
        excluded: &[NodeIndex],
    ) -> Result<(Witness, Outcome), Verdict> {
        let mut progress = inputs.fork_for_arbitration(dispute.step);
        progress.apply_publication(dispute.step, dispute.outcome);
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
        driver.progress.find_check_outcome(dispute.step).ok_or_else(|| {
            match driver.progress.find_abort() {
                // A caller meets the disputed fault itself if it awaits that key.
                Some(StepError::DeterminismFault) if dispute.caller_key.is_none() => {
                    Verdict::OtherFault
                }
                Some(StepError::Aborted(_)) => Verdict::NoMajority,
                _ => Verdict::MissingInput,
            }
        })
    }
}
