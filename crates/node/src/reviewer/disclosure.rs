//! Tells a tenant which errors of its failed job descend from a determinism fault.

use super::Reviewer;
use crate::billing::{Ownership, Payments};
use crate::storage::Description;
use crate::types::list_outputs;
use hashfold_control::ControlError;
use hashfold_model::{Hash, Map, Set, StepIndex, TenantId};
use hashfold_replication::Effort;
use hashfold_scheduler::FaultVisibility;

impl Reviewer {
    /// Discloses the faulted outputs, apart from those that only descend from related keys that other
    /// tenants have computed. `faulted_keys` has the steps whose resolved keys are faulted.
    pub(super) async fn disclose_faulted_outputs(
        &self,
        tenant: TenantId,
        Description { graph, hashes }: &Description,
        faulted_keys: &Map<StepIndex, Hash>,
    ) -> Result<(), ControlError> {
        let faults = self.get_faults();
        let is_hidden = |key: &Hash| {
            self.fault_log.find_visibility(&faults, tenant, key) == Some(FaultVisibility::Hidden)
        };
        let list_hidden_keys = || Vec::from_iter(hashes.iter().copied().filter(is_hidden));
        let hidden_keys = self.run_in_place(hashes.len(), list_hidden_keys);
        if hidden_keys.is_empty() {
            return Ok(());
        }
        let records = self.replication.read_step_records(&hidden_keys, Effort::Thorough).await;
        let mut payments = Payments::new(self, tenant);
        let mut foreign_keys = Set::default();
        for (key, record) in hidden_keys.into_iter().zip(records) {
            if record.is_some_and(|record| payments.get_ownership(&record) == Ownership::Foreign) {
                foreign_keys.insert(key);
            }
        }
        let mut is_disclosed = vec![false; hashes.len()];
        for (step, key) in (0..).zip(hashes.iter()) {
            is_disclosed[step as usize] = faults.contains(key) && !foreign_keys.contains(key)
                || faulted_keys.contains_key(&step)
                || graph.iterate_demands(step).any(|input| is_disclosed[input as usize]);
        }
        let outputs = list_outputs(graph).into_iter().filter(|step| is_disclosed[*step as usize]);
        let keys = outputs.map(|step| hashes[step as usize]).filter(|key| faults.contains(key));
        self.fault_log.disclose_faults(tenant, &Vec::from_iter(keys)).await
    }
}
