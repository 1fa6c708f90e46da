//! The totals of a set of executions.

use hashfold_model::PricedExecution;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The control log stores this layout in each payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcedureTotals {
    pub execution_count: u64,
    pub fuel: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub price: u64,
}

/// Executions that are free because their keys' claims were unreachable or lost. The control log
/// stores this layout in each payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaivedTotals {
    pub execution_count: u64,
    pub price: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bill {
    pub execution_count: u64,
    pub price: u64,
    /// Not included in the other fields.
    pub waived: WaivedTotals,
    /// Totals by the prefix of the module's hash.
    pub procedures: BTreeMap<u64, ProcedureTotals>,
}

impl Bill {
    pub fn add_execution(&mut self, execution: PricedExecution) {
        let PricedExecution { procedure_prefix, usage } = execution;
        let (fuel, input_bytes, output_bytes) = (usage.fuel, usage.input_bytes, usage.output_bytes);
        let price = usage.compute_price();
        let item = ProcedureTotals { execution_count: 1, fuel, input_bytes, output_bytes, price };
        self.execution_count += 1;
        self.price += price;
        self.add_item(procedure_prefix, &item);
    }

    pub fn add_bill(&mut self, other: &Self) {
        self.execution_count += other.execution_count;
        self.price += other.price;
        self.waived.execution_count += other.waived.execution_count;
        self.waived.price += other.waived.price;
        other.procedures.iter().for_each(|(prefix, item)| self.add_item(*prefix, item));
    }

    fn add_item(&mut self, procedure_prefix: u64, item: &ProcedureTotals) {
        let totals = self.procedures.entry(procedure_prefix).or_default();
        totals.execution_count += item.execution_count;
        totals.fuel = totals.fuel.saturating_add(item.fuel);
        totals.input_bytes += item.input_bytes;
        totals.output_bytes += item.output_bytes;
        totals.price += item.price;
    }
}
