//! Tells the ledger which answers the run has obtained.

use super::dependencies::{Dependencies, Provenance, RecordSummary, StepError};
use super::placement::Placement;
use super::verification::Verification;
use crate::{AbortReason, BlockStatements, Charge, FinishedStep, Ledger, Spending};
use hashfold_model::{Cost, Hash, Map, Operation, StepIndex};

/// A step's events only append to `spending`. The driver passes that to the ledger in batches.
#[derive(Default)]
pub(super) struct Billing {
    /// The charges that the driver has not taken yet.
    spending: Spending,
    /// Those of each reported step that has not settled. Only settled steps are sampled, and no job
    /// samples a paid hit, so an earlier charge could exempt an execution from every check.
    deferred_charges: Map<StepIndex, Vec<Charge>>,
    /// Of each step's last execution that lacked memory. It counts if no worker can take the step.
    held_spending: Map<StepIndex, Spending>,
    ledger: Ledger,
    /// Those of an earlier owner, for `open_ledger`.
    pub adopted_blocks: Option<BlockStatements>,
    /// Free resolved keys, for `open_ledger`. A run that has any is not split.
    pub exempt_keys: Vec<Hash>,
    /// The free steps that `RunContext::lazy_limits` leaves without limits, so that they spend no budget.
    pub unlimited_lazy_steps: Vec<StepIndex>,
    /// The settled steps that are paid for.
    paid_step_count: u64,
}

impl Billing {
    /// Call it before the first assignment. `seed` is `None` for a run that has no bill.
    pub fn open_ledger(&mut self, dependencies: &mut Dependencies, seed: Option<Hash>) {
        dependencies.context.block_statements = seed.and_then(|seed| {
            // An unpaid step has a resolved key and a computation hash.
            let unpaid_count =
                dependencies.topology.order().len().saturating_sub(self.paid_step_count as usize);
            let budget = dependencies.context.budget.filter(|_| !dependencies.has_shared_budget);
            self.ledger = Ledger::new(budget, seed, 2 * unpaid_count);
            self.exempt_keys.iter().for_each(|key| self.ledger.exempt_key(*key));
            self.ledger.has_whole_costs = dependencies.context.requires_whole_costs;
            self.ledger.open_blocks(dependencies.steps.len(), self.adopted_blocks)
        });
    }

    /// Keeps a settlement from including a worker's claim that the ledger has not charged. The
    /// ledger must have every result of `take_spending`.
    pub fn withdraw_incomplete_blocks(
        &mut self,
        dependencies: &Dependencies,
        placement: &Placement,
    ) {
        self.withdraw_blocks(dependencies, placement, |_| true);
    }

    /// Anticipates [`Self::withdraw_incomplete_blocks`] for the steps that have settled.
    pub fn withdraw_uncertain_blocks(
        &mut self,
        dependencies: &Dependencies,
        placement: &Placement,
    ) {
        self.withdraw_blocks(dependencies, placement, |step| dependencies.steps[step].is_settled());
    }

    fn withdraw_blocks(
        &mut self,
        dependencies: &Dependencies,
        placement: &Placement,
        is_examined: impl Fn(StepIndex) -> bool,
    ) {
        // An unreported execution may have sent a wrong value. Another that read it, or a value
        // derived from it, has claimed a key that no later execution of its step has.
        let mut may_have_wrong_value = vec![false; dependencies.steps.len()];
        for step in dependencies.list_uninherited_steps() {
            let state = &dependencies.steps[*step];
            // Its exporter may have had an unreported execution.
            if state.is_import() {
                may_have_wrong_value[*step as usize] = true;
                continue;
            } else if !is_examined(*step) {
                continue;
            }
            let has_failed_input = || {
                state.cause.is_some_and(|cause| {
                    matches!(dependencies.steps.errors[&cause], StepError::Failure { .. })
                })
            };
            let is_unreported = placement.dispatcher.has_unreported_execution(*step);
            let may_have_wrong_input = dependencies
                .graph
                .iterate_demands(*step)
                .any(|input| may_have_wrong_value[input as usize]);
            may_have_wrong_value[*step as usize] = is_unreported || may_have_wrong_input;
            if is_unreported && may_have_wrong_input
                || !state.is_settled()
                    && !state.is_paid()
                    && (!has_failed_input() || self.deferred_charges.contains_key(step))
            {
                self.ledger.withdraw_block(*step);
            }
        }
    }

    #[inline]
    pub fn charge_settled_step(&mut self, dependencies: &mut Dependencies, step: StepIndex) {
        self.spending.charges.extend(self.deferred_charges.remove(&step).into_iter().flatten());
        let state = &dependencies.steps[step];
        if state.is_paid() || dependencies.context.is_check {
            self.paid_step_count += 1;
            return;
        }
        let hit_key = match state.provenance {
            Provenance::Executed => None,
            Provenance::Memoized | Provenance::Published => dependencies.resolve_hit_key(step),
        };
        self.spending.charges.extend(match dependencies.context.depth {
            0 => Some(Charge::Step { computation: dependencies.hashes[step as usize], hit_key }),
            _ => hit_key.map(|key| Charge::Reduction { key, cost: None }),
        });
    }

    /// Accounts for what was obtained or used on behalf of `step`.
    pub fn add_spending(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        spending: Spending,
    ) {
        if dependencies.steps.get(step).is_some_and(|state| !state.is_paid()) {
            self.spending.append(spending);
        }
    }

    /// What the run has obtained since the last call.
    pub fn take_spending(&mut self) -> Spending {
        std::mem::take(&mut self.spending)
    }

    /// It is empty unless the run's driver passes it the results of `take_spending`.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn ledger_mut(&mut self) -> &mut Ledger {
        &mut self.ledger
    }

    /// The resolved keys of the settled applications, which are the children of an awaiting step.
    pub fn list_answered_keys(&mut self, dependencies: &mut Dependencies) -> Vec<Hash> {
        let mut keys = Vec::new();
        for step in dependencies.topology.clone().order() {
            if dependencies.steps[*step].is_settled() && self.is_application(dependencies, *step) {
                keys.extend(dependencies.compute_resolved_key(*step));
            }
        }
        keys
    }

    fn is_application(&self, dependencies: &Dependencies, step: StepIndex) -> bool {
        matches!(dependencies.graph.get_operation(step), Operation::Apply(_))
    }

    fn is_covered(&self, dependencies: &Dependencies, step: StepIndex) -> bool {
        dependencies.steps[step].is_paid()
            || self.ledger.covers_step(&dependencies.hashes[step as usize])
    }

    /// Whether the step's outcome must be withheld, because the budget does not pay for it.
    pub fn is_beyond_budget(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
        step: StepIndex,
    ) -> bool {
        // A budget also stops a job before its checks.
        let is_unchecked_failure = || {
            dependencies.steps[step].find_settled_failure().is_some()
                && !verification.has_required_check(dependencies, step)
        };
        dependencies.context.budget.is_some()
            && !dependencies.has_shared_budget
            && (!self.is_covered(dependencies, step) || is_unchecked_failure())
    }

    /// The settled steps, without those that the budget may not pay for.
    pub fn count_finished_steps(&self, dependencies: &Dependencies) -> u64 {
        match dependencies.context.budget {
            Some(_) => self.paid_step_count + self.ledger.count_covered_steps(),
            None => dependencies.steps.settled_count(),
        }
    }

    /// The number of the run's own applications that are paid for or answered, and the key prefixes of
    /// the unpaid ones.
    pub fn list_answered_steps(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
    ) -> (u64, Vec<u64>) {
        let (mut count, mut prefixes) = (dependencies.count_inherited_applications(), Vec::new());
        let steps = dependencies.list_uninherited_steps().iter().copied();
        for step in steps.filter(|step| self.is_application(dependencies, *step)) {
            let state = &dependencies.steps[step];
            if state.is_import() {
                continue;
            } else if state.is_paid() {
                count += 1;
            } else if state.is_settled() && !self.is_beyond_budget(dependencies, verification, step)
            {
                prefixes.push(state.key_prefix);
            }
        }
        (count + prefixes.len() as u64, prefixes)
    }

    /// The answered applications for which the ledger charges nothing. It must have no pending read.
    pub fn count_uncharged_steps(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
    ) -> u64 {
        let (mut count, mut prefixes) = self.list_answered_steps(dependencies, verification);
        // Each charged key accounts for one step. Sorting avoids a hash table's cache misses.
        let charges = self.ledger.iterate_charges();
        let mut charged_prefixes = Vec::from_iter(charges.map(|(key, _)| key.get_prefix()));
        charged_prefixes.sort_unstable();
        prefixes.sort_unstable();
        prefixes.dedup();
        let mut charged_prefixes = charged_prefixes.into_iter().peekable();
        for prefix in prefixes {
            while charged_prefixes.next_if(|charged| *charged < prefix).is_some() {}
            count -= u64::from(charged_prefixes.peek() == Some(&prefix));
        }
        count
    }

    /// Whether the step may have read a value that the job has stopped without paying for.
    pub fn has_withheld_input(
        &self,
        dependencies: &Dependencies,
        verification: &Verification,
        step: StepIndex,
    ) -> bool {
        self.ledger.exceeds_budget()
            && dependencies
                .graph
                .iterate_demands(step)
                .any(|input| self.is_beyond_budget(dependencies, verification, input))
    }

    /// Settled outputs to make durable. Pass each to `handle_persistence` afterwards. A durable
    /// output is granted to the tenant, so a job's stays queued until its budget pays for it.
    pub fn take_unpersisted_outputs(
        &mut self,
        dependencies: &mut Dependencies,
        verification: &Verification,
    ) -> Vec<StepIndex> {
        let mut steps = dependencies.outputs.take_unpersisted(&dependencies.steps);
        if dependencies.context.depth == 0 && dependencies.context.budget.is_some() {
            let withheld = steps
                .extract_if(.., |step| self.is_beyond_budget(dependencies, verification, *step))
                .collect();
            dependencies.outputs.postpone_persistence(withheld);
        }
        steps
    }

    pub fn charge_hit(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        record: &RecordSummary,
    ) {
        if dependencies.context.requires_whole_costs && !dependencies.steps[step].is_paid() {
            // Nothing is owed beneath a paid key, whose children may be unreachable.
            let cost = record.cost.as_deref().filter(|_| !record.is_paid).cloned();
            let (key, cost) =
                (dependencies.hashes[step as usize], cost.or(record.is_paid.then(Cost::default)));
            self.spending.charges.push(Charge::Reduction { key, cost });
        }
    }

    /// Call it after the report's outcome is applied, and before the resulting events are dispatched.
    #[inline]
    pub fn charge_report(
        &mut self,
        dependencies: &Dependencies,
        step: StepIndex,
        finished: &mut FinishedStep,
    ) {
        let state = &dependencies.steps[step];
        if !state.is_paid() && !finished.charges.is_empty() {
            let charges = match state.is_settled() {
                true => &mut self.spending.charges,
                false => self.deferred_charges.entry(step).or_default(),
            };
            charges.extend(std::mem::take(&mut finished.charges));
        }
    }

    pub fn count_inherited_steps(&mut self, step_count: u64) {
        self.paid_step_count += step_count;
    }

    pub fn hold_spending(&mut self, step: StepIndex, spending: Spending) {
        self.held_spending.insert(step, spending);
    }

    pub fn charge_failed_step(&mut self, dependencies: &Dependencies, step: StepIndex) {
        if let Some(spending) = self.held_spending.remove(&step)
            && let Some(StepError::Aborted(abort)) = dependencies.steps.errors.get(&step)
            && let AbortReason::StepMemory { .. } = abort.reason
        {
            self.add_spending(dependencies, step, spending);
        }
    }
}
