//! Finds the steps that a recipient of shares gets free, although no record shows its payment.

use super::Coordinator;
use crate::logging::LogError;
use crate::storage::{SharedJob, is_shared_step};
use crate::types::list_outputs;
use hashfold_control::Lookup;
use hashfold_model::{Graph, Hash, Set, StepIndex};
use hashfold_scheduler::RunContext;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct FreeSteps {
    shared_jobs: Vec<Arc<SharedJob>>,
    /// The outputs of the tenant's jobs, which outlast a share.
    returned_steps: Set<Hash>,
}

impl FreeSteps {
    pub fn contains(&self, computation: &Hash) -> bool {
        is_shared_step(&self.shared_jobs, computation) || self.returned_steps.contains(computation)
    }

    /// Keeps those of `steps` that are free, or that only free steps demand.
    pub fn retain_free_steps(&self, graph: &Graph, hashes: &[Hash], steps: &mut Vec<StepIndex>) {
        if steps.is_empty() {
            return;
        }
        let mut is_free = vec![false; hashes.len()];
        let mut has_charged_use = is_free.clone();
        list_outputs(graph).into_iter().for_each(|step| has_charged_use[step as usize] = true);
        for (index, hash) in hashes.iter().enumerate().rev() {
            is_free[index] = self.contains(hash) || is_free[index] && !has_charged_use[index];
            for edge in graph.get_edges(index as StepIndex).iter().filter(|edge| edge.is_thunk()) {
                let target = edge.get_target() as usize;
                has_charged_use[target] |= !is_free[index];
                is_free[target] |= is_free[index] && edge.get_demand().is_some();
            }
        }
        steps.retain(|step| is_free[*step as usize]);
    }
}

impl Coordinator {
    pub(super) fn may_have_free_steps(&self, context: &RunContext) -> bool {
        !context.is_check
            && context.depth == 0
            && self.control.get_shares().has_ever_received(context.tenant)
    }

    /// The result is complete only for `computations`.
    pub(super) async fn load_free_steps(
        &self,
        context: &RunContext,
        computations: Vec<Hash>,
    ) -> FreeSteps {
        // The submission has loaded them, so this fails only in an evaluation, after a takeover or without a majority.
        let (shared_jobs, result) = self.storage.load_reachable_shared_jobs(context.tenant).await;
        result.log_error("load the shared jobs");
        let returned_steps = self.run_in_place(computations.len(), || {
            let lookups = self.control.read_local_publications(context.tenant, &computations);
            let lookups = lookups.log_error("read the returned outputs").unwrap_or_default();
            let found = computations.into_iter().zip(lookups);
            found
                .filter(|(_, lookup)| matches!(lookup, Lookup::Found(_)))
                .map(|(computation, _)| computation)
                .collect()
        });
        FreeSteps { shared_jobs, returned_steps }
    }
}
