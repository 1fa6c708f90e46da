//! Finds the fuel that a graph's recorded executions have used.

use super::{Billing, Ownership, Payments};
use crate::types::resolve_step_key;
use hashfold_model::{Graph, Hash, Map, Set, StepIndex, StepRecord, TenantId};
use hashfold_replication::Effort;

const BATCH_KEY_COUNT: usize = 16_384;
/// A step may have used millions of thunks, and a replay raises a limit that is too low.
const MAX_THUNK_DEPTH: usize = 8;

impl Billing {
    /// The most fuel that one of the tenant's executions of `graph` has used. A job's own limit may
    /// be lower, since it does not apply to memo hits.
    pub async fn read_required_fuel(
        &self,
        tenant: TenantId,
        graph: &Graph,
        hashes: &[Hash],
    ) -> u64 {
        let mut values: Map<Hash, Hash> = Map::default();
        self.visit_own_records(tenant, hashes, |key, record| {
            let value = record.evidence.first().and_then(|evidence| evidence.outcome.get_value());
            values.extend(value.map(|value| (key, value.hash)));
        })
        .await;
        let resolve_step = |step| resolve_step_key(graph, hashes, &values, step);
        let mut keys: Set<Hash> = self.run_in_place(hashes.len(), || {
            (0..hashes.len() as StepIndex).filter_map(resolve_step).collect()
        });
        let mut fuel = 0;
        for _ in 0..=MAX_THUNK_DEPTH {
            let level = Vec::from_iter(std::mem::take(&mut keys));
            self.visit_own_records(tenant, &level, |_, record| {
                let cost = record.cost.unwrap_or_default();
                fuel = fuel.max(cost.execution.map_or(0, |execution| execution.usage.fuel));
                keys.extend(cost.children.into_iter().take(BATCH_KEY_COUNT - keys.len()));
            })
            .await;
        }
        fuel
    }

    async fn visit_own_records(
        &self,
        tenant: TenantId,
        keys: &[Hash],
        mut visit: impl FnMut(Hash, StepRecord),
    ) {
        let mut payments = Payments::new(self, tenant);
        for keys in keys.chunks(BATCH_KEY_COUNT) {
            let records = self.replication.read_step_records(keys, Effort::Thorough).await;
            for (key, record) in keys.iter().zip(records) {
                if let Some(record) =
                    record.filter(|record| payments.get_ownership(record) != Ownership::Foreign)
                {
                    visit(*key, record);
                }
            }
        }
    }
}
