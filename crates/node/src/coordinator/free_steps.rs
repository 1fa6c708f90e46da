//! Finds the steps that a recipient of shares gets free, although no record shows its payment.

use super::Coordinator;
use crate::logging::LogError;
use crate::types::list_outputs;
use hashfold_control::Lookup;
use hashfold_model::{Graph, Hash, Set, StepIndex};
use hashfold_scheduler::RunContext;

/// The computation hashes of shared steps, and of the tenant's returned outputs, which outlast a share.
#[derive(Default)]
pub(super) struct FreeSteps(Set<Hash>);

impl FreeSteps {
    pub fn contains(&self, computation: &Hash) -> bool {
        self.0.contains(computation)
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

    /// Those among `computations`.
    pub(super) async fn load_free_steps(
        &self,
        context: &RunContext,
        mut computations: Vec<Hash>,
    ) -> FreeSteps {
        let (mut jobs, mut steps) =
            (self.storage.open_shared_jobs(context.tenant).await, Set::default());
        while !computations.is_empty()
            && let Some(job) = jobs.read_next_job(&computations, &[]).await
        {
            self.run_in_place(computations.len(), || {
                steps.extend(job.extract_steps(&mut computations))
            });
        }
        // The submission has read them, so this fails only after a failure of nodes, or in an evaluation.
        jobs.check_completeness().log_error("load the shared jobs");
        self.run_in_place(computations.len(), || {
            let lookups = self.control.read_local_publications(context.tenant, &computations);
            let lookups = lookups.log_error("read the returned outputs").unwrap_or_default();
            let returned = computations
                .into_iter()
                .zip(lookups)
                .filter(|(_, lookup)| matches!(lookup, Lookup::Found(_)));
            steps.extend(returned.map(|(computation, _)| computation));
        });
        FreeSteps(steps)
    }
}
