//! Restores a run's lost inputs in the background, and hands them over as they arrive.

use super::Storage;
use super::job_inputs::find_input_packs;
use crate::types::list_stored_objects;
use hashfold_model::{Graph, Hash, JobId, Location, Set, StepIndex};
use hashfold_scheduler::ValueId;
use hashfold_transport::watch;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Each batch of restored inputs costs a plan.
const BATCH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct RestorationState {
    /// The objects that lack only their records are readable again.
    is_surveyed: bool,
    has_ended: bool,
    /// The inputs that are not known to be readable. A tree stays until the end.
    pending_hashes: Set<Hash>,
}

/// The latest restoration of one run. It stops when the last clone is dropped.
#[derive(Clone, Default)]
pub(crate) struct InputRestoration {
    task: Arc<Mutex<Option<RestorationTask>>>,
    /// The hashes that workers have missed so far.
    missed_hashes: Arc<Mutex<Set<Hash>>>,
}

struct RestorationTask {
    state: watch::Receiver<RestorationState>,
    _cancellation: DropGuard,
}

impl InputRestoration {
    fn find_running_state(&self) -> Option<watch::Receiver<RestorationState>> {
        let state = self.task.lock().as_ref()?.state.clone();
        let has_ended = state.borrow().has_ended;
        (!has_ended).then_some(state)
    }

    /// Waits for the next batch of restored inputs. Returns false at once if none can follow.
    pub async fn wait_for_progress(&self) -> bool {
        let Some(mut state) = self.find_running_state() else { return false };
        drop(tokio::time::timeout(BATCH_INTERVAL, state.wait_for(|state| state.has_ended)).await);
        self.wait_for_survey().await;
        true
    }

    async fn wait_for_survey(&self) {
        if let Some(mut state) = self.find_running_state() {
            drop(state.wait_for(|state| state.is_surveyed || state.has_ended).await);
        }
    }
}

/// The objects at `indexes` in the order of their first readers, and then the graph's other inputs.
fn order_inputs(graph: &Graph, indexes: &[u32]) -> Vec<Hash> {
    let mut awaited_indexes = Set::from_iter(indexes.iter().copied());
    let edges = (0..graph.step_count() as StepIndex).flat_map(|step| graph.get_edges(step));
    let awaited = edges.filter_map(|edge| match ValueId::from_edge(*edge)? {
        ValueId::Object(index) => {
            awaited_indexes.remove(&index).then(|| graph.objects()[index as usize])
        }
        ValueId::Step(_) => None,
    });
    awaited.chain(list_stored_objects(graph).map(|(_, hash)| hash)).collect()
}

impl Storage {
    /// Locates the stored objects at `indexes` of `graph`, and adds those without a reachable holder to
    /// `missing_hashes`, which it restores. Also returns whether a restoration continues.
    pub(crate) async fn locate_or_restore_inputs(
        &self,
        job: JobId,
        graph: &Graph,
        indexes: &[u32],
        missing_hashes: &mut Vec<Hash>,
        restoration: &InputRestoration,
    ) -> (Vec<(u32, Location)>, bool) {
        let (locations, is_restoring) = self.locate_ready_inputs(graph, indexes, restoration).await;
        if is_restoring {
            return (locations, true);
        }
        let reachable =
            locations.iter().filter(|(_, location)| self.has_reachable_holder(location));
        let reachable_indexes = Set::from_iter(reachable.map(|(index, _)| *index));
        let lost_indexes = indexes.iter().filter(|index| !reachable_indexes.contains(index));
        missing_hashes.extend(lost_indexes.map(|index| graph.objects()[*index as usize]));
        if !self.start_restoration(job, graph, indexes, missing_hashes, restoration).await {
            return (locations, false);
        }
        // Nothing is planned before this returns, so it does not wait for the first batch.
        restoration.wait_for_survey().await;
        self.locate_ready_inputs(graph, indexes, restoration).await
    }

    fn has_reachable_holder(&self, location: &Location) -> bool {
        let view = self.get_view();
        location.holders.iter().any(|holder| self.is_reachable(&view, *holder))
    }

    /// During a restoration, it omits every object that a step may be unable to read.
    async fn locate_ready_inputs(
        &self,
        graph: &Graph,
        indexes: &[u32],
        restoration: &InputRestoration,
    ) -> (Vec<(u32, Location)>, bool) {
        let (mut indexes, state) = (indexes.to_vec(), restoration.find_running_state());
        let get_hash = |index: &u32| graph.objects()[*index as usize];
        if let Some(state) = state.as_ref().map(watch::Receiver::borrow) {
            indexes.retain(|index| !state.pending_hashes.contains(&get_hash(index)));
        }
        let hashes = Vec::from_iter(indexes.iter().map(get_hash));
        let results = self.replication.locate_objects(None, &hashes).await;
        let located = indexes.into_iter().zip(results).filter_map(|(i, r)| Some((i, r.ok()?)));
        let ready = located.filter(|(_, at)| state.is_none() || self.has_reachable_holder(at));
        (ready.collect(), state.is_some())
    }

    /// If one of `missing_hashes` is still lost, restores every lost input of `graph`, since they are
    /// lost together and a step reports only one at a time. Returns whether any may be restored.
    async fn start_restoration(
        &self,
        job: JobId,
        graph: &Graph,
        indexes: &[u32],
        missing_hashes: &[Hash],
        restoration: &InputRestoration,
    ) -> bool {
        let Ok(Some(entry)) = self.control.get_job(job) else { return false };
        let Some(coverage) = find_input_packs(&entry).cloned() else {
            // Most misses are of values that the run recomputes at once, and must not wait for a pack.
            let mut hashes = missing_hashes.to_vec();
            if !hashes.is_empty() && !self.may_have_lost_replicas() {
                let mut missed_hashes = restoration.missed_hashes.lock();
                hashes.retain(|hash| !missed_hashes.insert(*hash));
            }
            return self.restore_job_objects(job, &hashes).await;
        };
        let listing = self.archive.list_lost_objects(&coverage, entry.spec.tenant, missing_hashes);
        let (mut lost_hashes, token) =
            (listing.await.unwrap_or_default(), self.read_pack_token(&entry));
        // No restoration returns a removed object, and a run gives one up only while none is running.
        self.replication.omit_removed_objects(token, &mut lost_hashes).await;
        if lost_hashes.is_empty() {
            return !missing_hashes.is_empty();
        }
        // Their steps must fail first, which they do only while no restoration runs.
        if entry.end.is_none()
            && !self.find_unrecoverable_objects(job, &lost_hashes).await.is_empty()
        {
            return false;
        }
        tracing::info!(%job, lost_count = lost_hashes.len(), "restoring the job's inputs");
        let mut roots = self.run_in_place(graph.step_count(), || order_inputs(graph, indexes));
        roots.extend(lost_hashes);
        let roots = self.omit_version_1_deletions(job, roots).await;
        let pending_hashes = roots.iter().copied().collect();
        let (sender, state) =
            watch::channel(RestorationState { pending_hashes, ..Default::default() });
        let cancellation = CancellationToken::new();
        let _cancellation = cancellation.clone().drop_guard();
        *restoration.task.lock() = Some(RestorationTask { state, _cancellation });
        let archive = self.archive.clone();
        self.tasks.spawn(async move {
            let report_blobs = |hashes: Vec<Hash>| {
                sender.send_modify(|state| {
                    state.is_surveyed = true;
                    hashes.iter().for_each(|hash| _ = state.pending_hashes.remove(hash));
                })
            };
            let restoring = archive.restore_in_order(&coverage, token, roots, &report_blobs);
            if let Some(Err(error)) = cancellation.run_until_cancelled(restoring).await {
                tracing::debug!(%job, %error, "not every lost input was restored from packs");
            }
            sender.send_modify(|state| state.has_ended = true);
        });
        true
    }
}
