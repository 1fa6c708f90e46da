//! Ends the arbitrations that the control log lists as open.

use super::{FaultLog, MAX_KEYS_PER_COMMAND};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{Evidence, Hash, NodeIndex, StepRecord, Witness};
use std::collections::BTreeMap;

/// A fault's evidence, with the record that tells who executed and compiled its step.
pub(crate) struct FaultRecord {
    pub key: Hash,
    pub evidence: Vec<Evidence>,
    pub record: StepRecord,
    /// Silent nodes may have a further witness, so the faulty node may be unknown yet.
    pub may_lack_witness: bool,
}

impl FaultRecord {
    /// Whether `evidence` names the node that published its outcome, which may not have executed it.
    pub(crate) fn is_publication(&self, evidence: &Evidence) -> bool {
        let recorded = &self.record.evidence;
        !recorded.is_empty() && recorded.iter().all(|known| known.outcome != evidence.outcome)
    }
}

impl FaultLog {
    /// Takes the key of each fault, and the key of the record that has its witnesses.
    pub(crate) async fn search_fault_records(&self, keys: &[(Hash, Hash)]) -> Vec<FaultRecord> {
        let record_keys = Vec::from_iter(keys.iter().map(|(_, record_key)| *record_key));
        let results = self.replication.search_step_records(&record_keys).await;
        let faults = self.get_faults();
        let combine = |((key, _), (record, conclusion)): (&(Hash, Hash), (_, Result<(), _>))| {
            let record: StepRecord = Option::unwrap_or_default(record);
            let evidence = faults.find(key).map(|fault| fault.evidence.clone()).unwrap_or_default();
            let may_lack_witness =
                conclusion.is_err() && !evidence.iter().all(|e| record.has_witness(&e.outcome));
            FaultRecord { key: *key, evidence, record, may_lack_witness }
        };
        keys.iter().zip(results).map(combine).collect()
    }

    /// Whether one of the executions relied on a node that is suspect by now. A node that is only
    /// doubted still executes, and must be able to become suspect.
    pub(crate) fn has_proven_suspect(&self, fault: &FaultRecord) -> bool {
        let (view, faults) = (self.get_view(), self.get_faults());
        let is_suspect = |node| view.find_member(node).is_some_and(|member| member.is_suspect);
        let has_suspect = |witness: &Witness| {
            let suspects = faults.iterate_proven_suspects().skip(witness.suspect_count as usize);
            let witness = Witness { suspect_count: 0, is_self_contained: true, ..*witness };
            !witness.is_trusted(&Vec::from_iter(suspects.flatten()))
        };
        fault.evidence.iter().any(|evidence| is_suspect(evidence.node))
            || fault.record.witnesses.iter().any(has_suspect)
    }

    /// Ends arbitrations that have no verdict. Every node that may have caused one of the faults
    /// has its results reviewed, which repeats its other errors with their inputs.
    pub(crate) async fn doubt_executors(&self, faults: &[FaultRecord]) {
        let current_count = self.get_faults().get_invalidation_version().suspect_count;
        // A doubt is needed unless one followed the node's latest execution among these.
        let mut suspect_counts = BTreeMap::<NodeIndex, u32>::new();
        let mut add_node = |node, count: u32| {
            suspect_counts
                .entry(node)
                .and_modify(|known| *known = count.max(*known))
                .or_insert(count);
        };
        for fault in faults {
            for witness in &fault.record.witnesses {
                let nodes = [witness.executor].into_iter().chain(witness.find_remote_compiler());
                nodes.for_each(|node| add_node(node, witness.suspect_count));
            }
            for evidence in &fault.evidence {
                if !fault.record.has_witness(&evidence.outcome) && !fault.is_publication(evidence) {
                    add_node(evidence.node, current_count);
                }
            }
        }
        if !suspect_counts.is_empty() {
            self.doubt_results(suspect_counts).await;
        }
        self.end_arbitrations(faults.iter().map(|fault| fault.key).collect()).await;
    }

    /// Has each node's results reviewed, unless that began after its number of suspects.
    pub(crate) async fn doubt_results(&self, suspect_counts: BTreeMap<NodeIndex, u32>) {
        let nodes = suspect_counts.keys();
        tracing::error!(?nodes, "one of the nodes caused a fault; their results are doubted");
        let create_command = |(node, suspect_count)| {
            Command::Review(ReviewCommand::DoubtResults { node, suspect_count })
        };
        self.commit_batch(suspect_counts.into_iter().map(create_command).collect()).await;
    }

    /// Call it only after the suspects or doubts that follow from these faults are committed.
    pub(crate) async fn end_arbitrations(&self, mut keys: Vec<Hash>) {
        keys.retain(|key| self.control.is_arbitration_open(key));
        for keys in keys.chunks(MAX_KEYS_PER_COMMAND) {
            let command = ReviewCommand::EndArbitrations(keys.to_vec());
            self.commit_batch(vec![Command::Review(command)]).await;
        }
    }
}
