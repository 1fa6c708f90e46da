//! Commits the conflicts that records reveal as determinism faults. The submodules look for
//! conflicts, find their cause, and pass doubts on to published results.

mod arbitration;
mod doubts;
mod review;
mod sampling;

pub(crate) use review::Reviewer;
pub(crate) use sampling::RunningSamples;

use crate::Services;
use crate::component::{Component, deref_to_services};
use futures::future::{BoxFuture, FutureExt, join_all};
use hashfold_control::{Command, ControlError, Fault, ReviewCommand};
use hashfold_model::{DiskId, Hash, Map, NodeIndex, Set, StepRecord};
use hashfold_replication::{Effort, FaultReporter};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

const MAX_QUEUED_CONFLICT_COUNT: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(200);
const COMPLETION_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps an entry of the control log as small as one of publications.
const MAX_KEYS_PER_COMMAND: usize = 3000;

pub(crate) struct Conflict {
    key: Hash,
    record: StepRecord,
    committed: oneshot::Sender<()>,
}

struct ChannelReporter(mpsc::Sender<Conflict>);

impl FaultReporter for ChannelReporter {
    fn report_conflict(&self, key: Hash, record: StepRecord) -> BoxFuture<'static, ()> {
        let sender = self.0.clone();
        Box::pin(async move {
            let (committed, receiver) = oneshot::channel();
            if sender.send(Conflict { key, record, committed }).await.is_err()
                || receiver.await.is_err()
            {
                // The node is stopping, and must not acknowledge an uncommitted conflict.
                std::future::pending().await
            }
        })
    }
}

pub(crate) fn create_reporter() -> (Arc<dyn FaultReporter>, mpsc::Receiver<Conflict>) {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_CONFLICT_COUNT);
    (Arc::new(ChannelReporter(sender)), receiver)
}

/// Writes determinism faults and suspects to the control log.
pub(crate) type FaultLog = Component<FaultLogParts>;

pub(crate) struct FaultLogParts {
    services: Services,
}

deref_to_services!(FaultLogParts);

impl FaultLog {
    pub(crate) fn start(services: &Services, conflicts: mpsc::Receiver<Conflict>) -> Self {
        let fault_log = Self::from(FaultLogParts { services: services.clone() });
        services.tasks.spawn(fault_log.clone().commit_conflicts(conflicts));
        services.tasks.spawn(fault_log.clone().complete_abandoned_faults());
        fault_log
    }

    async fn commit_conflicts(self, mut receiver: mpsc::Receiver<Conflict>) {
        let mut conflicts = Vec::new();
        while receiver.recv_many(&mut conflicts, MAX_QUEUED_CONFLICT_COUNT).await > 0 {
            let known = self.get_faults();
            let is_new = |conflict: &&Conflict| {
                known.find(&conflict.key).is_none_or(|fault| {
                    !conflict.record.parents.iter().all(|parent| known.contains(parent))
                        || fault.key == conflict.key
                            && fault.evidence.len() < conflict.record.evidence.len()
                })
            };
            // Many writers of one key would each repeat the search for its parents.
            let mut records: BTreeMap<Hash, StepRecord> = BTreeMap::new();
            for Conflict { key, record, .. } in conflicts.iter().filter(is_new) {
                tracing::error!(%key, evidence = ?record.evidence, "executions disagree");
                records.entry(*key).or_default().merge(record);
            }
            let keys: Vec<Hash> = records.keys().copied().collect();
            let describe = |(key, record)| self.describe_fault(key, record, Effort::Fast);
            let descriptions = join_all(records.into_iter().map(describe)).await;
            self.commit_faults(descriptions.into_iter().map(|(fault, _)| fault).collect()).await;
            // The leader repeats an inconclusive search.
            self.tasks.spawn(self.clone().complete_faults(keys).map(drop));
            for conflict in conflicts.drain(..) {
                conflict.committed.send(()).ok();
            }
        }
    }

    async fn commit_faults(&self, faults: Vec<Fault>) {
        for batch in split_faults(faults) {
            self.commit_batch(batch.into_iter().map(Command::Fault).collect()).await;
        }
    }

    /// Has the results of `nodes` reviewed, unless that began after `suspect_count` suspects.
    async fn doubt_results(&self, nodes: Vec<NodeIndex>, suspect_count: u32) {
        tracing::error!(?nodes, "one of the nodes caused a fault; their results are doubted");
        let create_command =
            |node| Command::Review(ReviewCommand::DoubtResults { node, suspect_count });
        self.commit_batch(nodes.into_iter().map(create_command).collect()).await;
    }

    async fn commit_batch(&self, commands: Vec<Command>) {
        while let Err(error) = self.control.propose(Command::Batch(commands.clone())).await {
            tracing::warn!(%error, "cannot commit a determinism fault; retrying");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Faults the keys that precede a faulted one in `chain`, where each key has the outcome of
    /// the next. Returns whether one is faulted.
    pub(crate) async fn fault_callers(&self, chain: impl Iterator<Item = Hash>) -> bool {
        let known = self.get_faults();
        if known.count() == 0 {
            return false;
        }
        let mut related_keys: Vec<Hash> = chain.collect();
        let mut indexed_keys = related_keys.iter().enumerate().rev();
        let found = indexed_keys.find_map(|(index, key)| Some((index, known.find(key)?.key)));
        let Some((index, key)) = found else { return false };
        related_keys.truncate(index);
        related_keys.retain(|caller| !known.contains(caller));
        if !related_keys.is_empty() {
            self.commit_faults(vec![Fault { key, related_keys, ..Fault::default() }]).await;
        }
        true
    }

    /// Adds the keys that share the conflicting outcome or awaited it, and their tenants. Also returns
    /// whether the search proved that there are no others.
    async fn describe_fault(&self, key: Hash, record: StepRecord, effort: Effort) -> (Fault, bool) {
        let (evidence, mut tenants) = (record.evidence.to_vec(), Vec::new());
        let (mut related_keys, mut visited) = (Vec::new(), Set::from_iter([key]));
        let (mut level, mut is_complete) = (vec![(key, record)], effort == Effort::Thorough);
        while !level.is_empty() {
            let mut keys = Vec::new();
            for (key, mut record) in level {
                if record.has_full_parents() {
                    keys.extend(StepRecord::list_overflow_keys(&key));
                }
                tenants.extend(record.origins.iter().map(|origin| origin.tenant));
                record.parents.retain(|parent| visited.insert(*parent));
                related_keys.extend_from_slice(&record.parents);
                keys.append(&mut record.parents);
            }
            let records = match effort {
                Effort::Fast => self.replication.read_step_records(&keys, effort).await,
                Effort::Thorough => {
                    let results = self.replication.search_step_records(&keys).await;
                    is_complete &= results.iter().all(|(_, conclusion)| conclusion.is_ok());
                    results.into_iter().map(|(record, _)| record).collect()
                }
            };
            level = keys.into_iter().zip(records).filter_map(|(k, r)| Some((k, r?))).collect();
        }
        tenants.sort_unstable();
        tenants.dedup();
        let engines = vec![format!("node {}: {}", self.index, self.engine.get_description())];
        (Fault { key, related_keys, evidence, engines, tenants }, is_complete)
    }

    /// Adds the parents that were recorded while the faults of `keys` were being committed. A step
    /// checks for faults after it has recorded its edges, so it is either found here or stopped.
    ///
    /// Returns the keys that may have further parents on silent nodes.
    async fn complete_faults(self, mut keys: Vec<Hash>) -> Vec<Hash> {
        let mut incomplete_keys = Vec::new();
        while !keys.is_empty() {
            self.control.wait_for_fault_propagation().await;
            let results = self.replication.search_step_records(&keys).await;
            let (records, conclusions): (Vec<_>, Vec<_>) = results.into_iter().unzip();
            let describe = |(key, record): (Hash, Option<StepRecord>)| {
                self.describe_fault(key, record.unwrap_or_default(), Effort::Thorough)
            };
            let descriptions = join_all(keys.into_iter().zip(records).map(describe)).await;
            let (known, mut faults) = (self.get_faults(), Vec::new());
            for ((mut fault, is_complete), conclusion) in descriptions.into_iter().zip(conclusions)
            {
                fault.related_keys.retain(|key| !known.contains(key));
                if !fault.related_keys.is_empty() {
                    faults.push(fault);
                } else if !is_complete || conclusion.is_err() {
                    incomplete_keys.push(fault.key);
                }
            }
            keys = faults.iter().map(|fault| fault.key).collect();
            self.commit_faults(faults).await;
        }
        incomplete_keys
    }

    /// The node that committed a fault may stop before it has completed it, so the leader completes
    /// every fault again that is new to this process, has gained related keys, or is incomplete.
    async fn complete_abandoned_faults(self) {
        let mut related_key_counts: Map<Hash, usize> = Map::default();
        loop {
            tokio::time::sleep(COMPLETION_INTERVAL).await;
            if self.control.get_status().leader != Some(self.index) {
                continue;
            }
            let known = self.get_faults();
            let is_changed = |fault: &&Fault| {
                let count = fault.related_keys.len();
                related_key_counts.insert(fault.key, count) != Some(count)
            };
            let keys: Vec<Hash> =
                known.entries().iter().filter(is_changed).map(|f| f.key).collect();
            for batch in keys.chunks(MAX_QUEUED_CONFLICT_COUNT) {
                for key in self.clone().complete_faults(batch.to_vec()).await {
                    related_key_counts.remove(&key);
                }
            }
        }
    }

    async fn add_suspect(&self, suspect: DiskId) -> Result<(), ControlError> {
        self.control.propose(Command::Review(ReviewCommand::AddSuspect(suspect))).await.map(drop)
    }
}

/// Groups `faults` into commands of at most `MAX_KEYS_PER_COMMAND` keys. The control log merges the
/// parts of one fault.
fn split_faults(faults: Vec<Fault>) -> Vec<Vec<Fault>> {
    let (mut batches, mut free_key_count): (Vec<Vec<Fault>>, _) = (Vec::new(), 0);
    for mut fault in faults {
        let related_keys = std::mem::take(&mut fault.related_keys);
        let mut parts = related_keys.chunks(MAX_KEYS_PER_COMMAND - 1);
        for keys in [parts.next().unwrap_or_default()].into_iter().chain(parts) {
            if keys.len() >= free_key_count {
                batches.push(Vec::new());
                free_key_count = MAX_KEYS_PER_COMMAND;
            }
            free_key_count -= keys.len() + 1;
            let batch = batches.last_mut().expect("a batch has free keys");
            batch.push(Fault { related_keys: keys.to_vec(), ..fault.clone() });
        }
    }
    batches
}
