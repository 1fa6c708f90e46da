//! Ends the partitions of a run. Afterwards the root draws the job's sample and builds its manifest,
//! from outcomes that it collects outside the job's makespan.

use super::root::TRANSFER_TIMEOUT;
use crate::coordinator::driver::RunDriver;
use crate::rpc::partitions::CollectOutcomes;
use futures::future::{BoxFuture, FutureExt, Shared, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use hashfold_scheduler::{Manifest, PartitionOutcomes, Progress};
use std::{sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// The job's report reaches its client first. On one core, the outcomes would delay it by as long.
const COLLECTION_DELAY: Duration = Duration::from_millis(30);

/// Yields `None` if an owner was lost, or the run has continued since the request.
pub(crate) type PendingManifest = Shared<BoxFuture<'static, Option<Arc<Manifest>>>>;

impl RunDriver {
    /// The manifest of the run as it is sealed now. That of a root follows the driver's end.
    pub fn request_manifest(&mut self) -> PendingManifest {
        let Some(root) = self.find_root() else {
            let create_manifest = || Some(Arc::new(self.progress.create_manifest()));
            let step_count = self.progress.graph().step_count();
            return ready(self.coordinator.run_in_place(step_count, create_manifest))
                .boxed()
                .shared();
        };
        let (sender, receiver) = oneshot::channel();
        root.manifest_sender = Some(sender);
        receiver.map(Result::ok).boxed().shared()
    }

    pub(super) fn request_outcomes(
        &self,
    ) -> Vec<impl Future<Output = Option<PartitionOutcomes>> + use<>> {
        let call_partition = |index| self.call_partition(index, CollectOutcomes, TRANSFER_TIMEOUT);
        self.list_remote_partitions().into_iter().map(call_partition).collect()
    }

    /// Replaces `start_sample` for a root. Without every outcome it draws no sample. A later run of
    /// the job then does, or `resume_sample`, since the job's note remains.
    pub(in crate::coordinator) fn end_partitions(&mut self) {
        let (coordinator, id) = (self.coordinator.clone(), self.id);
        let (sender, owners) = (coordinator.clone(), self.partitions().owners.clone());
        let end_owners = move || sender.end_owners(id, &owners);
        let manifest_sender = self.root_mut().manifest_sender.take();
        if self.progress.find_job_seal().is_none() {
            return end_owners();
        }
        let (context, start_time) = (self.progress.context().clone(), self.start_time);
        let (job, planning) = (context.job, (coordinator.index, Default::default(), 0));
        let placeholder = Progress::new(Arc::default(), Arc::default(), vec![], context, planning);
        let mut progress = std::mem::replace(&mut self.progress, placeholder);
        let mut calls = FuturesUnordered::from_iter(self.request_outcomes());
        let registration = coordinator.samples.register_job(job);
        self.coordinator.tasks.spawn(async move {
            tokio::time::sleep(COLLECTION_DELAY).await;
            let step_count = progress.graph().step_count();
            while let Some(reply) = calls.next().await {
                let Some(outcomes) = reply else { return end_owners() };
                coordinator.run_in_place(step_count, || progress.merge_outcomes(outcomes));
            }
            end_owners();
            progress.restore_whole_topology();
            if let Some(sender) = manifest_sender {
                let manifest = coordinator.run_in_place(step_count, || progress.create_manifest());
                sender.send(manifest.into()).ok();
            }
            tracing::debug!(%job, "merged the partitions' outcomes");
            coordinator.start_sample(&progress, start_time);
            drop(progress);
            coordinator.release_sample(job, registration).await;
        });
    }
}
