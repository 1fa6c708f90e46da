//! Announces a run's faults, and arbitrates those that it has the inputs of.
//!
//! The control log lists an arbitration as open until it has a verdict, so a run may stop at any
//! point. The leader resumes what no node is working on (`reviewer/open_arbitrations.rs`).

use super::Coordinator;
use super::culprits::{Dispute, Verdict};
use crate::faults::{COMPLETION_INTERVAL, Descendants, RETRY_DELAY};
use crate::rpc::CALL_TIMEOUT;
use futures::future::join_all;
use hashfold_control::{ControlError, Fault, Lookup};
use hashfold_model::{Hash, Map, NodeIndex, Set, StepIndex, rules};
use hashfold_scheduler::{Progress, RunContext, StepResolution};
use hashfold_transport::{Lane, Rpc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::{sync::oneshot, time::timeout};

/// How long an arbitration keeps its inputs. The executors have been doubted long before.
const ARBITRATION_TIMEOUT: Duration = Duration::from_secs(3600);
/// One faulty node causes many faults, and a job may wait for its run's arbitrations. The leader takes
/// the others.
const MAX_ARBITRATIONS_PER_RUN: usize = 4;

/// The keys of the faults that this node is arbitrating. Each arbitration holds a reference to its entry.
#[derive(Default)]
pub(crate) struct RunningArbitrations(Mutex<Map<Hash, Weak<()>>>);

impl RunningArbitrations {
    pub(crate) fn register_keys(&self, keys: impl Iterator<Item = Hash>) -> Vec<Arc<()>> {
        let mut entries = self.0.lock();
        let register_key = |key| {
            let registration = entries.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            entries.insert(key, Arc::downgrade(&registration));
            registration
        };
        keys.map(register_key).collect()
    }

    pub(crate) fn prune_entries(&self) {
        self.0.lock().retain(|_, registration| registration.strong_count() > 0);
    }

    fn list_keys(&self) -> Vec<Hash> {
        self.prune_entries();
        self.0.lock().keys().copied().collect()
    }
}

#[derive(Serialize, Deserialize)]
struct ListRunningArbitrations;

impl Rpc for ListRunningArbitrations {
    const METHOD: u16 = 456;
    const LANE: Lane = Lane::Small;
    type Reply = Vec<Hash>;
}

impl Coordinator {
    pub(super) fn register_arbitration_handler(&self) {
        self.register(|coordinator, _, ListRunningArbitrations| async move {
            coordinator.arbitrations.list_keys()
        });
    }

    /// The keys of the faults that any answering member is arbitrating.
    pub(crate) async fn query_running_arbitrations(&self) -> Set<Hash> {
        let view = self.get_view();
        let nodes = view.members().iter().filter(|member| member.is_up).map(|member| member.index);
        let calls =
            nodes.map(|node| self.transport.call(node, ListRunningArbitrations, CALL_TIMEOUT));
        let replies = join_all(Vec::from_iter(calls)).await;
        replies.into_iter().flatten().flatten().chain(self.arbitrations.list_keys()).collect()
    }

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
        let RunContext { tenant, is_arbitration, .. } = *progress.context();
        // An arbitration follows only one path of awaits down to its fault.
        let max_caller_count = if is_arbitration { 1 } else { MAX_ARBITRATIONS_PER_RUN };
        let (callers, mut disputes): (Vec<_>, Vec<_>) =
            self.list_disputes(progress).into_iter().partition(|d| d.caller_key.is_some());
        disputes.truncate(MAX_ARBITRATIONS_PER_RUN);
        disputes.extend(callers.into_iter().take(max_caller_count));
        let _registrations = self.arbitrations.register_keys(disputes.iter().map(|d| d.key));

        let (known, mut additions) = (self.get_faults(), Descendants::new());
        let computations =
            Vec::from_iter(steps.iter().map(|step| progress.hashes()[*step as usize]));
        for (step, computation) in steps.into_iter().zip(computations.iter().copied()) {
            let keys = progress.compute_resolved_key(step).into_iter().chain([computation]);
            let Some(fault) = keys.into_iter().find_map(|key| known.find(&key)) else { continue };
            if !fault.tenants.contains(&tenant) || !known.contains(&computation) {
                let related_key = Some(computation).filter(|key| *key != fault.key);
                additions.entry(fault.key).or_default().extend(related_key);
            }
        }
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

        let ending = self.start_arbitrations(progress, disputes)?;
        // The enclosing arbitration must not end before the one that it has led to.
        if is_arbitration {
            ending.await.ok();
            return None;
        }
        Some(ending)
    }

    /// Arbitrates those faults of `progress` whose key is in `keys`.
    pub(crate) async fn arbitrate_faults(&self, mut progress: Progress, keys: &[Hash]) {
        let mut disputes = self.list_disputes(&mut progress);
        disputes.retain(|dispute| keys.contains(&dispute.key));
        let ending = self.start_arbitrations(&progress, disputes);
        drop(progress);
        join_all(ending).await;
    }

    /// One for each open arbitration that a faulted step of `progress` leads to.
    fn list_disputes(&self, progress: &mut Progress) -> Vec<Dispute> {
        let (faults, mut disputes) = (self.get_faults(), Vec::new());
        for step in progress.list_faulted_steps() {
            let (computation, resolved_key) =
                (progress.hashes()[step as usize], progress.compute_resolved_key(step));
            let fault = resolved_key.iter().chain([&computation]).find_map(|key| faults.find(key));
            // The single outcome of an overrun is of a step that may never end.
            let Some(&Fault { key, ref evidence, .. }) = fault.filter(|f| f.evidence.len() > 1)
            else {
                continue;
            };
            let is_own_key = resolved_key == Some(key) || key == computation;
            let caller_key = resolved_key.filter(|key| !is_own_key && faults.contains(key));
            if (is_own_key || caller_key.is_some()) && self.control.is_arbitration_open(&key) {
                let is_resolved_key = resolved_key == Some(key) || caller_key.is_some();
                let outcome = evidence[0].outcome;
                disputes.push(Dispute { step, key, is_resolved_key, outcome, caller_key });
            }
        }
        disputes.sort_by_key(|dispute| dispute.caller_key.is_some());
        let mut keys = Set::default();
        disputes.retain(|dispute| keys.insert(dispute.key));
        disputes
    }

    /// The returned channel closes when each of `disputes` has had its attempt.
    fn start_arbitrations(
        &self,
        progress: &Progress,
        disputes: Vec<Dispute>,
    ) -> Option<oneshot::Receiver<()>> {
        disputes.first()?;
        let steps = disputes.iter().map(|dispute| dispute.step).collect();
        let (coordinator, inputs) = (self.clone(), progress.fork_for_checks(steps));
        let registrations = self.arbitrations.register_keys(disputes.iter().map(|d| d.key));
        let (sender, receiver) = oneshot::channel::<()>();
        let arbitrating = async move {
            let mut repetitions = Vec::new();
            for dispute in disputes {
                if coordinator.is_dispute_due(&inputs, &dispute).await {
                    let nodes = coordinator.arbitrate_dispute(&inputs, &dispute).await;
                    repetitions.extend((!nodes.is_empty()).then_some((dispute, nodes)));
                }
            }
            drop((registrations, sender));
            for (dispute, nodes) in repetitions {
                while nodes.iter().any(|node| coordinator.is_member_down(*node)) {
                    tokio::time::sleep(COMPLETION_INTERVAL).await;
                }
                coordinator.arbitrate_dispute(&inputs, &dispute).await;
            }
        };
        self.tasks
            .spawn(async move { timeout(ARBITRATION_TIMEOUT, arbitrating).await.unwrap_or(()) });
        Some(receiver)
    }

    /// The run that awaited a thunk arbitrates its fault, and only the outermost run repeats that.
    async fn is_dispute_due(&self, inputs: &Progress, dispute: &Dispute) -> bool {
        let RunContext { depth, is_arbitration, .. } = *inputs.context();
        self.control.is_arbitration_open(&dispute.key)
            && match dispute.caller_key.filter(|_| depth > 0 && !is_arbitration) {
                Some(key) => self.may_have_tail_call(&key).await,
                None => true,
            }
    }

    /// Ends the arbitration if it reaches a verdict. After mere doubts, it returns the nodes that are
    /// down, with which a repetition may prove one faulty.
    async fn arbitrate_dispute(&self, inputs: &Progress, dispute: &Dispute) -> Vec<NodeIndex> {
        // The record of a returned thunk has no witnesses.
        let record_key = dispute.caller_key.filter(|_| dispute.has_thunks()).unwrap_or(dispute.key);
        let keys = [(dispute.key, record_key)];
        let fault = self.fault_log.search_fault_records(&keys).await.remove(0);
        let untested_nodes = match self.find_verdict(inputs, dispute, &fault).await {
            Verdict::Suspect | Verdict::OtherFault => Vec::new(),
            _ if fault.may_lack_witness => return Vec::new(),
            Verdict::Doubts { untested_nodes } => untested_nodes,
            Verdict::NoMajority => {
                // The record has gained the witnesses of the further executions.
                let faults = self.fault_log.search_fault_records(&keys).await;
                self.fault_log.doubt_executors(&faults).await;
                self.list_stopped_executors()
            }
            Verdict::MissingInput => return Vec::new(),
        };
        self.fault_log.end_arbitrations(vec![dispute.key]).await;
        untested_nodes
    }

    pub(super) fn is_member_down(&self, node: NodeIndex) -> bool {
        self.get_view().find_member(node).is_some_and(|member| !member.is_up)
    }

    pub(super) fn list_stopped_executors(&self) -> Vec<NodeIndex> {
        let view = self.get_view();
        view.members().iter().filter(|m| m.is_executor() && !m.is_up).map(|m| m.index).collect()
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
}
