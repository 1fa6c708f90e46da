//! Keeps a job's run executing without its owner, and hands it to a successor (journal/takeover.md).

use super::{Worker, WorkerRun};
use crate::rpc::takeover::{AdoptRun, FoundRun, Replay};
use hashfold_model::{JobId, NodeIndex};
use hashfold_scheduler::{RunId, RunOwner};
use std::sync::Arc;

#[derive(Clone, Copy)]
pub(super) struct Ownership {
    pub owner: RunOwner,
    /// `owner` may have missed a report, so the run continues only for a successor.
    pub is_orphaned: bool,
    /// Set once the job is resumed: its root, which caches the job's lazy thunks.
    pub thunk_holder: Option<NodeIndex>,
}

impl Ownership {
    pub fn new(owner: RunOwner) -> Self {
        Self { owner, is_orphaned: false, thunk_holder: None }
    }
}

impl WorkerRun {
    /// A provisional run may belong to a rejected submission of another graph with the same job ID.
    fn allows_takeover(&self) -> bool {
        self.context.allows_takeover() && self.confirmation.initialized()
    }

    pub(super) async fn wait_for_successor(&self, owner: RunOwner) {
        drop(self.ownership.subscribe().wait_for(|ownership| ownership.owner != owner).await);
    }
}

impl Worker {
    /// `owner` is unreachable, or no longer has the run. If it calls again, it finds a new session,
    /// and assigns the steps again.
    pub(super) fn orphan_run(&self, id: RunId, owner: RunOwner) {
        let run = self.state.lock().queue.find_attachment(id).cloned();
        let Some(run) = run.filter(|run| run.allows_takeover()) else {
            return self.end_run(id, owner.epoch);
        };
        let mark_orphaned = |ownership: &mut Ownership| {
            ownership.owner == owner && !std::mem::replace(&mut ownership.is_orphaned, true)
        };
        if run.ownership.send_if_modified(mark_orphaned) {
            self.tasks.spawn(self.clone().expire_orphaned_run(id, run, owner));
        }
    }

    async fn expire_orphaned_run(self, id: RunId, run: Arc<WorkerRun>, owner: RunOwner) {
        let expiry =
            self.coordinator.wait_for_orphan_expiry(run.context.job, run.context.suspects.len());
        tokio::select! {
            biased;
            () = run.cancellation.cancelled() => {}
            () = run.wait_for_successor(owner) => {}
            () = expiry => {
                self.end_run(id, owner.epoch);
            }
        }
    }

    pub(super) fn find_job_runs(&self, job: JobId) -> Vec<FoundRun> {
        let queue = &self.state.lock().queue;
        let describe_run = |id| {
            let run = queue.find_attachment(id)?;
            (run.context.job == job && run.allows_takeover()).then(|| FoundRun {
                id,
                owner: run.get_owner(),
                context: run.context.clone(),
            })
        };
        queue.list_runs().filter_map(describe_run).collect()
    }

    /// From now on, earlier owners can neither assign steps here nor end the run.
    pub(super) fn replay_run(&self, request: AdoptRun) -> Option<Replay> {
        let AdoptRun { run: id, owner } = request;
        self.update_worker(|state| {
            let run = state.queue.find_attachment(id).filter(|run| run.allows_takeover())?.clone();
            let log = run.report_log.lock();
            if run.get_owner().epoch < owner.epoch {
                let thunk_holder = run.ownership.borrow().thunk_holder;
                run.ownership.send_replace(Ownership { thunk_holder, ..Ownership::new(owner) });
                state.queue.prepare_takeover(id);
            } else if run.get_owner() != owner {
                return None;
            }
            let mut snapshot = state.queue.create_snapshot(id);
            snapshot.unreported_steps.extend(log.recording_steps.iter().map(|(s, b)| (*s, *b)));
            Some(Replay {
                status: state.get_status(id)?,
                snapshot,
                reports: log.batches.iter().map(|(batch, _)| batch.clone()).collect(),
                block_statements: run.context.block_statements,
                placement_log_index: run.placement_log_index,
            })
        })
    }
}
