//! Tells the ledger which answers the run has obtained.

use super::{Progress, StepError};
use crate::{Charge, Ledger, Spending};
use hashfold_model::{Hash, Operation, Set, StepIndex};

impl Progress {
    /// Call it before the first assignment. `seed` is `None` for a run that has no bill.
    pub fn open_ledger(&mut self, seed: Option<Hash>) {
        self.context.block_statements = seed.and_then(|seed| {
            // An unpaid step has a resolved key and a computation hash.
            let unpaid_count =
                self.topology.order().len().saturating_sub(self.paid_step_count as usize);
            self.ledger = Ledger::new(self.context.budget, seed, 2 * unpaid_count);
            self.ledger.open_blocks(self.steps.len())
        });
    }

    /// Keeps a settlement from including a worker's claim that the ledger has not charged. The
    /// ledger must have every result of `take_spending`.
    pub fn withdraw_incomplete_blocks(&mut self) {
        // An unreported execution may have sent a wrong value. Another that read it, or a value
        // derived from it, has claimed a key that no later execution of its step has.
        let mut may_have_wrong_value = vec![false; self.steps.len()];
        for step in self.topology.order() {
            let state = &self.steps[*step];
            let has_failed_input = || {
                state.cause.is_some_and(|cause| {
                    matches!(self.steps.errors[&cause], StepError::Failure { .. })
                })
            };
            let is_unreported = state.is_report_due || state.was_reassigned;
            let may_have_wrong_input =
                self.graph.iterate_demands(*step).any(|input| may_have_wrong_value[input as usize]);
            may_have_wrong_value[*step as usize] = is_unreported || may_have_wrong_input;
            if is_unreported && may_have_wrong_input
                || !state.is_settled() && !state.is_paid && !has_failed_input()
            {
                self.ledger.withdraw_block(*step);
            }
        }
    }

    /// Notes that the tenant has paid for `step`, and therefore for the steps that it demands.
    /// Call it before `apply_record`.
    pub fn apply_payment(&mut self, step: StepIndex) {
        if self.steps[step].is_paid {
            return;
        }
        self.lift_limits(step);
        let (mut next, mut stack) = (Some(step), Vec::new());
        while let Some(step) = next {
            let state = &mut self.steps[step];
            if !std::mem::replace(&mut state.is_paid, true) {
                let is_unpaid = |demand: &StepIndex| !self.steps[*demand].is_paid;
                stack.extend(self.graph.iterate_demands(step).filter(is_unpaid));
            }
            next = stack.pop();
        }
    }

    pub(super) fn charge_settled_step(&mut self, step: StepIndex) {
        let state = &self.steps[step];
        if state.is_paid || self.context.is_check {
            self.paid_step_count += 1;
            return;
        }
        let hit_key = if state.was_executed { None } else { self.compute_resolved_key(step) };
        if let Some(key) = hit_key {
            self.steps[step].key_prefix = key.get_prefix();
        }
        self.spending.charges.extend(match self.context.depth {
            0 => Some(Charge::Step { computation: self.hashes[step as usize], hit_key }),
            _ => hit_key.map(|key| Charge::Reduction { key, cost: None }),
        });
    }

    /// Accounts for what was obtained or used on behalf of `step`.
    pub fn add_spending(&mut self, step: StepIndex, spending: Spending) {
        if self.steps.get(step).is_some_and(|state| !state.is_paid) {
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
    pub fn list_answered_keys(&mut self) -> Vec<Hash> {
        let mut keys = Vec::new();
        for step in self.topology.clone().order() {
            if self.steps[*step].is_settled() && self.is_application(*step) {
                keys.extend(self.compute_resolved_key(*step));
            }
        }
        keys
    }

    fn is_application(&self, step: StepIndex) -> bool {
        matches!(self.graph.get_operation(step), Operation::Apply(_))
    }

    fn is_covered(&self, step: StepIndex) -> bool {
        self.steps[step].is_paid || self.ledger.covers_step(&self.hashes[step as usize])
    }

    /// Whether the step's outcome must be withheld, because the budget does not pay for it.
    pub fn is_beyond_budget(&self, step: StepIndex) -> bool {
        // A budget also stops a job before its checks.
        let is_unchecked_failure =
            || self.steps[step].find_settled_failure().is_some() && !self.has_required_check(step);
        self.context.budget.is_some() && (!self.is_covered(step) || is_unchecked_failure())
    }

    /// The settled steps, without those that the budget may not pay for.
    pub fn count_finished_steps(&self) -> u64 {
        match self.context.budget {
            Some(_) => self.paid_step_count + self.ledger.count_covered_steps(),
            None => self.steps.settled_count(),
        }
    }

    /// The demanded applications whose answers the tenant had paid for, in this job or earlier.
    /// The ledger must have no pending read.
    pub fn count_memo_hits(&self) -> u64 {
        let charges = self.ledger.iterate_charges();
        let prefixes: Vec<u64> = charges.map(|(key, _)| key.get_prefix()).collect();
        let mut charged_prefixes: Set<u64> = prefixes.into_iter().collect();
        let is_hit = |step: &&StepIndex| {
            let state = &self.steps[**step];
            self.is_application(**step)
                && (state.is_paid
                    || state.is_settled()
                        && !self.is_beyond_budget(**step)
                        && !charged_prefixes.remove(&state.key_prefix))
        };
        let count = self.topology.order().iter().filter(is_hit).count() as u64;
        count.saturating_sub(self.ledger.earlier_bill().execution_count)
    }
}
