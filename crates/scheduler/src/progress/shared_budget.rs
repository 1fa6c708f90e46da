//! Applies a budget to a partitioned run as a whole.
//!
//! Stopping at the first step that does not fit needs one order of all charges. So a partitioned run is
//! settled only if all of it fits, and otherwise the job is resumed on one node. Until then nothing is
//! paid, and no output is durable or readable.

use super::Progress;

impl Progress {
    pub fn has_shared_budget(&self) -> bool {
        self.dependencies.has_shared_budget
    }

    /// For a root: whether the partitions together have spent more than the budget. It is exact only
    /// with a seal.
    pub fn exceeds_shared_budget(&self) -> bool {
        let (Some(budget), Some(root)) = (self.context().budget, &self.root) else { return false };
        let (ledger, earlier_bill) = (self.ledger(), self.ledger().earlier_bill());
        let price = match &root.seal {
            Some(seal) => seal.bill.price.saturating_add(earlier_bill.price),
            None => root.statuses.iter().map(|s| s.price).fold(ledger.price(), u64::saturating_add),
        };
        let unbilled_prices = root.statuses.iter().map(|status| status.unbilled_price);
        let own_prices = [ledger.compute_unbilled_price(), earlier_bill.waived.price];
        ledger.exceeds_budget()
            || unbilled_prices.chain(own_prices).fold(price, u64::saturating_add) > budget
    }

    /// Under a shared budget, outputs become durable only while `is_allowed`: when every partition is
    /// stopped and their seals fit. At other times an output is complete without being durable.
    pub fn allow_persistence(&mut self, is_allowed: bool) {
        if self.has_shared_budget() {
            self.dependencies.outputs.set_deferred(!is_allowed);
        }
    }
}
