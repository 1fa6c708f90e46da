//! Commits the conflicts that records reveal as determinism faults.

mod arbitrations;
mod invalidation;

pub(crate) use arbitrations::FaultRecord;
pub(crate) use invalidation::Descendants;

use crate::component::{Component, deref_to_services};
use crate::services::Services;
use futures::future::{BoxFuture, join_all};
use hashfold_control::{Command, ControlError, Fault, NO_NODE, ReviewCommand};
use hashfold_model::{DiskId, Hash, Map, Set, StepRecord};
use hashfold_replication::FaultReporter;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

const MAX_QUEUED_CONFLICT_COUNT: usize = 1024;
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(200);
pub(crate) const COMPLETION_INTERVAL: Duration = Duration::from_secs(5);
/// Keeps an entry of the control log as small as one of publications.
pub(crate) const MAX_KEYS_PER_COMMAND: usize = 3000;
/// Each command makes the publications in flight stale, so a large fault is committed in bursts.
const COMMANDS_PER_BURST: usize = 16;
/// The time without a new fault before the next burst, in which other jobs can publish.
const BURST_INTERVAL: Duration = Duration::from_millis(300);
const MAX_BURST_DELAY: Duration = Duration::from_secs(2);
/// Bounds the memory of a search, and the time for which other reads queue behind it.
const MAX_KEYS_PER_SEARCH: usize = 8192;
/// The records that are read for one conflict before it is acknowledged. Later conflicts wait for
/// that, and so do other jobs' steps that its writer records.
const MAX_FOREGROUND_READ_COUNT: usize = 3000;

/// How the search for a fault's dependants ended.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SearchStatus {
    Complete,
    /// Silent nodes may have further edges.
    Inconclusive,
    /// It reached its limit of reads.
    Truncated,
}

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
            self.commit_records(records).await;
            for conflict in conflicts.drain(..) {
                conflict.committed.send(()).ok();
            }
        }
    }

    /// Faults the key of each record, and every key that it leads to.
    ///
    /// A dependant whose edge is unreachable, or not read yet, can only be found from its own side.
    /// A doubt without a node has the reviews do that: they compare every resolved key with the
    /// faults, and execute the steps that used thunks again. It is committed with the fault, so no
    /// review misses it.
    async fn commit_records(&self, records: BTreeMap<Hash, StepRecord>) {
        let descriptions = self.describe_faults(records, MAX_FOREGROUND_READ_COUNT).await;
        let iterate_keys_without = |excluded: SearchStatus| {
            let others = descriptions.iter().filter(move |(_, status)| *status != excluded);
            others.map(|(fault, _)| fault.key)
        };
        let incomplete_keys = Set::from_iter(iterate_keys_without(SearchStatus::Complete));
        // Every writer and reader reports a conflict, so only the leader completes a large fault.
        let keys = Vec::from_iter(iterate_keys_without(SearchStatus::Truncated));
        for faults in split_faults(descriptions.into_iter().map(|(fault, _)| fault).collect()) {
            let mut keys: Vec<Hash> = faults.iter().map(|fault| fault.key).collect();
            keys.retain(|key| incomplete_keys.contains(key));
            let doubt = (!keys.is_empty()).then_some(ReviewCommand::DoubtDependants(keys));
            let commands = doubt.into_iter().map(Command::Review);
            self.commit_batch(commands.chain(faults.into_iter().map(Command::Fault)).collect())
                .await;
        }
        let (fault_log, suspect_count) =
            (self.clone(), self.get_faults().get_invalidation_version().suspect_count);
        // The leader repeats an inconclusive search.
        self.tasks.spawn(async move {
            let keys = fault_log.clone().complete_faults(keys).await;
            if keys.iter().any(|key| !incomplete_keys.contains(key)) {
                let doubt = ReviewCommand::DoubtResults { node: NO_NODE, suspect_count };
                fault_log.commit_batch(vec![Command::Review(doubt)]).await;
            }
        });
    }

    pub(crate) async fn commit_faults(&self, faults: Vec<Fault>) {
        let commit_new_parts = |mut parts: Vec<Fault>| async move {
            // The leader and a run that has the dependants may list them at the same time.
            parts.retain(|part| !self.get_faults().includes_fault(part));
            if !parts.is_empty() {
                self.commit_batch(parts.into_iter().map(Command::Fault).collect()).await;
            }
        };
        for (index, burst) in split_faults(faults).chunks(COMMANDS_PER_BURST).enumerate() {
            if index > 0 {
                let mut faults = self.control.subscribe_faults();
                let waiting = async {
                    while let Ok(Ok(())) = timeout(BURST_INTERVAL, faults.changed()).await {}
                };
                timeout(MAX_BURST_DELAY, waiting).await.ok();
            }
            join_all(burst.iter().cloned().map(commit_new_parts)).await;
        }
    }

    /// Faults `key`, whose execution on this node has far outlasted the one in `record`.
    /// It may never end, so no third execution can decide between them.
    pub(crate) async fn commit_overrun(&self, key: Hash, record: StepRecord) {
        tracing::error!(%key, evidence = ?record.evidence, "an execution outlasts the recorded one");
        self.commit_records([(key, record.clone())].into()).await;
        let evidence = record.evidence.to_vec();
        self.doubt_executors(&[FaultRecord { key, evidence, record, may_lack_witness: false }])
            .await;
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

    /// Applies [`Self::describe_fault`] to each record, merged with those that the replicas have.
    async fn describe_faults(
        &self,
        records: BTreeMap<Hash, StepRecord>,
        max_read_count: usize,
    ) -> Vec<(Fault, SearchStatus)> {
        let keys: Vec<Hash> = records.keys().copied().collect();
        let results = self.replication.search_step_records(&keys).await;
        let descriptions = records.into_iter().zip(results).map(|((key, mut record), result)| {
            let (stored, conclusion) = result;
            let mut stored = stored.unwrap_or_default();
            // A merge of equal lists takes quadratic time.
            record.parents.append(&mut stored.parents);
            record.parents.sort_unstable();
            record.parents.dedup();
            record.merge(&stored);
            async move {
                let (fault, status) = self.describe_fault(key, record, max_read_count).await;
                (fault, conclusion.map_or(status.max(SearchStatus::Inconclusive), |()| status))
            }
        });
        join_all(descriptions).await
    }

    /// Adds the keys that share the conflicting outcome or awaited it, and their tenants.
    async fn describe_fault(
        &self,
        key: Hash,
        record: StepRecord,
        max_read_count: usize,
    ) -> (Fault, SearchStatus) {
        let (evidence, mut tenants) = (record.evidence.to_vec(), Vec::new());
        let (mut related_keys, mut visited) = (Vec::new(), Set::from_iter([key]));
        let (mut records, mut status) = (vec![(key, record)], SearchStatus::Complete);
        let (mut unread_keys, mut read_count) = (Vec::new(), 0);
        while !records.is_empty() || !unread_keys.is_empty() {
            for (key, mut record) in records {
                if record.has_full_parents() {
                    unread_keys.extend(StepRecord::list_overflow_keys(&key));
                }
                tenants.extend(record.origins.iter().map(|origin| origin.tenant));
                record.parents.retain(|parent| visited.insert(*parent));
                related_keys.extend_from_slice(&record.parents);
                unread_keys.append(&mut record.parents);
            }
            let keys = unread_keys.split_off(unread_keys.len().saturating_sub(MAX_KEYS_PER_SEARCH));
            read_count += keys.len();
            if read_count > max_read_count {
                status = SearchStatus::Truncated;
                break;
            }
            let results = self.replication.search_step_records(&keys).await;
            if results.iter().any(|(_, conclusion)| conclusion.is_err()) {
                status = SearchStatus::Inconclusive;
            }
            records =
                keys.into_iter().zip(results).filter_map(|(k, (r, _))| Some((k, r?))).collect();
        }
        tenants.sort_unstable();
        tenants.dedup();
        let engines = vec![format!("node {}: {}", self.index, self.engine.get_description())];
        (Fault { key, related_keys, evidence, engines, tenants }, status)
    }

    /// Adds the parents that were recorded while the faults of `keys` were being committed. A step
    /// checks for faults after it has recorded its edges, so it is either found here or stopped.
    ///
    /// Returns the keys that may have further parents on silent nodes.
    async fn complete_faults(self, mut keys: Vec<Hash>) -> Vec<Hash> {
        let mut incomplete_keys = Vec::new();
        while !keys.is_empty() {
            self.control.wait_for_fault_propagation().await;
            let records = keys.into_iter().map(|key| (key, StepRecord::default()));
            let descriptions = self.describe_faults(records.collect(), usize::MAX).await;
            let (known, mut faults) = (self.get_faults(), Vec::new());
            for (mut fault, status) in descriptions {
                fault.related_keys.retain(|key| !known.contains(key));
                if !fault.related_keys.is_empty() {
                    faults.push(fault);
                } else if status != SearchStatus::Complete {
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

    pub(crate) async fn add_suspect(&self, suspect: DiskId) -> Result<(), ControlError> {
        self.control.propose(Command::Review(ReviewCommand::AddSuspect(suspect))).await.map(drop)
    }
}

/// Groups `faults` into commands of at most `MAX_KEYS_PER_COMMAND` keys. The control log merges the
/// parts of one fault.
fn split_faults(faults: Vec<Fault>) -> Vec<Vec<Fault>> {
    let (mut batches, mut free_key_count): (Vec<Vec<Fault>>, _) = (Vec::new(), 0);
    for mut fault in faults {
        let mut related_keys = std::mem::take(&mut fault.related_keys);
        // The control log merges ascending parts fastest.
        related_keys.sort_unstable();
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
