//! Tells a tenant what a graph would cost. No answer depends on another tenant's objects or jobs.

use super::Jobs;
use crate::billing::Payments;
use crate::storage::Description;
use crate::types::{Estimate, JobError, list_outputs};
use bytes::Bytes;
use hashfold_estimate::SizedGraph;
use hashfold_model::{Graph, Handle, Hash, Map, Object, Set, StepIndex, StepRecord, TenantId};
use hashfold_replication::Effort;

/// Each record may have a log of 8 KiB.
pub(super) const RECORD_BATCH_SIZE: usize = 4096;

pub(super) fn get_result(record: &StepRecord) -> Option<Handle> {
    record.evidence.first()?.outcome.get_value()
}

impl Jobs {
    /// It counts every step that may execute, since it cannot foresee early cutoff. `local_sizes`
    /// are those of objects that the client would upload if the tenant lacked them.
    pub async fn estimate_job(
        &self,
        tenant: TenantId,
        description: Bytes,
        local_sizes: &Map<Hash, u64>,
    ) -> Result<Estimate, JobError> {
        let (graph, _memory) = self.storage.decode_description(tenant, &description)?;
        let Description { graph, hashes } = self.storage.hash_description(graph).await;
        let (mut shared_jobs, mut shared_steps) =
            (self.storage.open_shared_jobs(tenant).await, Set::default());
        while let Some(job) = shared_jobs.read_next_job(&hashes, &[]).await {
            job.check_steps(&hashes)?;
            self.run_in_place(hashes.len(), || {
                shared_steps.extend(hashes.iter().copied().filter(|hash| job.steps.contains(hash)))
            });
        }
        shared_jobs.check_reachability()?;
        let mut payments = Payments::new(self, tenant);
        let mut paid_sizes = Vec::with_capacity(hashes.len());
        for keys in hashes.chunks(RECORD_BATCH_SIZE) {
            let records = self.replication.read_step_records(keys, Effort::Fast).await;
            for (key, record) in keys.iter().zip(records) {
                let paid = record.filter(|r| payments.is_paid(r) || shared_steps.contains(key));
                paid_sizes.push(paid.map(|r| get_result(&r).map_or(0, |result| result.size)));
            }
        }
        let mut answered = vec![true; graph.step_count()];
        list_outputs(&graph).into_iter().for_each(|step| answered[step as usize] = false);
        for (index, paid_size) in paid_sizes.iter().enumerate().rev() {
            answered[index] |= paid_size.is_some();
            if !answered[index] {
                let inputs = graph.iterate_demands(index as StepIndex);
                inputs.for_each(|input| answered[input as usize] = false);
            }
        }
        let steps: Vec<StepIndex> =
            (0..graph.step_count() as StepIndex).filter(|step| !answered[*step as usize]).collect();

        let mut sizes = local_sizes.clone();
        let handles = self.find_handles(tenant, &graph, graph.objects()).await;
        sizes.extend(handles.values().map(|handle| (handle.hash, handle.size)));
        let missing_objects: Vec<Hash> =
            graph.objects().iter().filter(|hash| !handles.contains_key(hash)).copied().collect();
        let object_sizes = graph.objects().iter().map(|hash| sizes.get(hash).copied());
        let sized = SizedGraph::new(&graph, object_sizes, paid_sizes);
        let modules = self.run_in_place(steps.len(), || sized.list_history_modules(&steps));
        let mut history = self.load_history(tenant, &modules).await?;
        let view = self.get_view();
        let workers = view.members().iter().filter(|member| member.can_execute());
        let slot_count = workers.map(|member| u64::from(member.slot_count)).sum();
        // A few steps can have long programs, which are parsed.
        let item_count = steps.len().max(description.len());
        let prediction =
            self.run_in_place(item_count, || sized.predict_job(&steps, &mut history, slot_count));
        Ok(Estimate { answered, prediction, missing_objects })
    }

    /// Those of `hashes` that the tenant has stored, and the literals of `graph`.
    pub(super) async fn find_handles(
        &self,
        tenant: TenantId,
        graph: &Graph,
        hashes: &[Hash],
    ) -> Map<Hash, Handle> {
        let literals =
            graph.literals().iter().map(|bytes| Object::from_blob(bytes.clone()).handle());
        let mut handles: Map<Hash, Handle> = literals.map(|handle| (handle.hash, handle)).collect();
        let hashes: Vec<Hash> =
            hashes.iter().filter(|hash| !handles.contains_key(hash)).copied().collect();
        for batch in hashes.chunks(RECORD_BATCH_SIZE) {
            let locations = self.replication.locate_objects(Some(tenant), batch).await;
            handles.extend(locations.into_iter().flatten().map(|l| (l.handle.hash, l.handle)));
        }
        handles
    }
}
