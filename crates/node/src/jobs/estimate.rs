//! Tells a tenant what a graph would cost, from its own history alone.

use super::Jobs;
use crate::billing::Payments;
use crate::logging::LogError;
use crate::storage::Description;
use crate::types::{Estimate, JobError, list_outputs};
use bytes::Bytes;
use hashfold_model::{Edge, Hash, Map, Operation, StepIndex, TenantId};
use hashfold_replication::Effort;

const RECENT_JOB_COUNT: usize = 20;
/// Each record may have a log of 8 KiB.
const RECORD_BATCH_SIZE: usize = 4096;

impl Jobs {
    /// The estimate is an upper bound on the executions: it cannot foresee early cutoff.
    pub async fn estimate_job(
        &self,
        tenant: TenantId,
        description: Bytes,
    ) -> Result<Estimate, JobError> {
        let (graph, _memory) = self.storage.decode_description(tenant, &description)?;
        let Description { graph, hashes } = self.storage.hash_description(graph).await;
        let prices = self.load_mean_prices(tenant).await?;
        let mut payments = Payments::new(self, tenant);
        let mut is_paid = Vec::with_capacity(hashes.len());
        for keys in hashes.chunks(RECORD_BATCH_SIZE) {
            let records = self.replication.read_step_records(keys, Effort::Fast).await;
            let is_record_paid = |record: Option<_>| record.is_some_and(|r| payments.is_paid(&r));
            is_paid.extend(records.into_iter().map(is_record_paid));
        }
        let mut answered = vec![true; graph.step_count()];
        list_outputs(&graph).into_iter().for_each(|step| answered[step as usize] = false);
        let (mut price, mut unpriced_step_count) = (0.0, 0);
        for (index, is_paid) in is_paid.into_iter().enumerate().rev() {
            answered[index] |= is_paid;
            if answered[index] {
                continue;
            }
            let step = index as StepIndex;
            graph.iterate_demands(step).for_each(|input| answered[input as usize] = false);
            if let Operation::Apply(_) = graph.get_operation(step) {
                let mean_price = match graph.get_edges(step)[0] {
                    Edge::Object(module) => prices.get(&graph.objects()[module as usize]),
                    _ => None,
                };
                unpriced_step_count += u64::from(mean_price.is_none());
                price += mean_price.unwrap_or(&1.0);
            }
        }
        Ok(Estimate { answered, estimated_price: price.round() as u64, unpriced_step_count })
    }

    async fn load_mean_prices(&self, tenant: TenantId) -> Result<Map<Hash, f64>, JobError> {
        let mut totals: Map<Hash, (u64, u64)> = Map::default();
        let jobs = self.control.list_jobs(tenant, 0, 10 * RECENT_JOB_COUNT)?;
        let paid =
            jobs.iter().filter(|job| job.end.as_ref().is_some_and(|end| end.totals.price > 0));
        for entry in paid.take(RECENT_JOB_COUNT) {
            // An unreachable report only leaves more steps in `unpriced_step_count`.
            for usage in self
                .load_job_usage(entry)
                .await
                .log_error("read the usage of a job")
                .unwrap_or_default()
            {
                if let Ok(module) = usage.procedure.parse() {
                    let total = totals.entry(module).or_default();
                    *total = (total.0 + usage.price, total.1 + usage.execution_count);
                }
            }
        }
        let mean =
            |(module, (price, count)): (Hash, (u64, u64))| (module, price as f64 / count as f64);
        Ok(totals.into_iter().map(mean).collect())
    }
}
