//! The executions that a job pays for.

use hashfold_model::{Set, Usage};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// An execution of which the job is the sole claimant. Hash prefixes keep reports small; a
/// collision could only omit a charge.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Charge {
    pub key_prefix: u64,
    pub procedure_prefix: u64,
    pub usage: Usage,
}

/// What a step has used so far, apart from a report of its outcome.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spending {
    pub charges: Vec<Charge>,
    /// What aborted executions would cost. They are free, but count toward the budget.
    pub aborted_price: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcedureTotals {
    pub execution_count: u64,
    pub fuel: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub price: u64,
}

/// Counts each resolved key once, so retries and copies never raise the price.
#[derive(Default)]
pub struct Ledger {
    keys: Set<u64>,
    procedures: BTreeMap<u64, ProcedureTotals>,
    price: u64,
    aborted_price: u64,
    /// Kept only by a nested run, which passes its charges on.
    charges: Option<Vec<Charge>>,
}

impl Ledger {
    pub fn new(keeps_charges: bool) -> Self {
        Self { charges: keeps_charges.then(Vec::new), ..Self::default() }
    }

    pub fn add_charge(&mut self, charge: Charge) {
        if !self.keys.insert(charge.key_prefix) {
            return;
        }
        let price = charge.usage.compute_price();
        let totals = self.procedures.entry(charge.procedure_prefix).or_default();
        totals.execution_count += 1;
        totals.fuel = totals.fuel.saturating_add(charge.usage.fuel);
        totals.input_bytes += charge.usage.input_bytes;
        totals.output_bytes += charge.usage.output_bytes;
        totals.price += price;
        self.price += price;
        if let Some(charges) = &mut self.charges {
            charges.push(charge);
        }
    }

    pub fn add_spending(&mut self, spending: Spending) {
        spending.charges.into_iter().for_each(|charge| self.add_charge(charge));
        self.aborted_price = self.aborted_price.saturating_add(spending.aborted_price);
    }

    pub fn exceeds_budget(&self, budget: Option<u64>) -> bool {
        budget.is_some_and(|budget| self.price.saturating_add(self.aborted_price) > budget)
    }

    pub fn execution_count(&self) -> u64 {
        self.keys.len() as u64
    }

    pub fn price(&self) -> u64 {
        self.price
    }

    /// Totals by the prefix of the module's hash.
    pub fn procedures(&self) -> &BTreeMap<u64, ProcedureTotals> {
        &self.procedures
    }

    pub fn take_spending(&mut self) -> Spending {
        let aborted_price = std::mem::take(&mut self.aborted_price);
        Spending { charges: self.charges.take().unwrap_or_default(), aborted_price }
    }
}
