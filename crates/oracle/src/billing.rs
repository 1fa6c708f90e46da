//! What a tenant must pay: the price of each distinct execution once, whoever else asked for it.
//! It may pay less only by what the cluster has declared as waived, and never more.

use hashfold_model::Hash;
use std::collections::BTreeMap;

/// One execution of a procedure.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    /// Equal for executions of one procedure on equal values.
    pub key: Hash,
    pub price: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bill {
    pub execution_count: u64,
    pub price: u64,
}

impl Bill {
    /// Counts each key once.
    pub fn from_charges(charges: impl IntoIterator<Item = Charge>) -> Self {
        let prices: BTreeMap<_, _> = charges.into_iter().map(|c| (c.key, c.price)).collect();
        Self { execution_count: prices.len() as u64, price: prices.values().sum() }
    }

    pub fn add_bill(self, other: Self) -> Self {
        Self {
            execution_count: self.execution_count + other.execution_count,
            price: self.price + other.price,
        }
    }

    pub fn is_at_most(self, other: Self) -> bool {
        self.execution_count <= other.execution_count && self.price <= other.price
    }
}

/// Bounds the sum of a tenant's bills. The bounds are equal once every request has its answer.
#[derive(Clone, Default)]
pub struct BillingOracle {
    requested: BTreeMap<Hash, Charge>,
    answered: BTreeMap<Hash, Charge>,
}

impl BillingOracle {
    /// Records executions that a request may cause.
    pub fn record_request(&mut self, charges: impl IntoIterator<Item = Charge>) {
        self.requested.extend(charges.into_iter().map(|charge| (charge.key, charge)));
    }

    /// Records executions that a returned answer needed.
    pub fn record_answer(&mut self, charges: impl IntoIterator<Item = Charge>) {
        self.answered.extend(charges.into_iter().map(|charge| (charge.key, charge)));
    }

    pub fn is_answered(&self, key: &Hash) -> bool {
        self.answered.contains_key(key)
    }

    pub fn is_exact(&self) -> bool {
        self.requested.keys().all(|key| self.is_answered(key))
    }

    /// `total` is the sum of the tenant's bills at any time, after any faults.
    pub fn check_maximum(&self, total: Bill) -> Result<(), String> {
        let maximum = Bill::from_charges(self.requested.values().copied());
        if !total.is_at_most(maximum) {
            return Err(format!(
                "the bills sum to {total:?}, but all requested steps cost {maximum:?}"
            ));
        }
        Ok(())
    }

    /// `total` and `waived` are sums over the tenant's jobs, none of which is unfinished.
    pub fn check_total(&self, total: Bill, waived: Bill) -> Result<(), String> {
        let minimum = Bill::from_charges(self.answered.values().copied());
        if !minimum.is_at_most(total.add_bill(waived)) {
            return Err(format!(
                "the bills sum to {total:?} and waive {waived:?}, but the answers cost {minimum:?}"
            ));
        }
        self.check_maximum(total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_must_equal_the_price_of_the_distinct_steps_once_all_are_answered() {
        let [first, second] =
            [1, 2].map(|n| Charge { key: Hash([n; 32]), price: 10 * u64::from(n) });
        let list_valid_prices = |oracle: &BillingOracle| {
            let is_valid = |price: &u64| {
                (1..3).any(|execution_count| {
                    oracle
                        .check_total(Bill { execution_count, price: *price }, Bill::default())
                        .is_ok()
                })
            };
            Vec::from_iter([0, 10, 30, 40].into_iter().filter(is_valid))
        };
        let mut oracle = BillingOracle::default();
        oracle.record_request([first, second, first]);
        oracle.record_answer([first]);
        assert_eq!((oracle.is_exact(), list_valid_prices(&oracle)), (false, vec![10, 30]));
        oracle.record_answer([second, first]);
        assert_eq!((oracle.is_exact(), list_valid_prices(&oracle)), (true, vec![30]));
        let create_bill = |execution_count, price| Bill { execution_count, price };
        let is_valid = |total| oracle.check_total(total, create_bill(1, 10)).is_ok();
        assert_eq!(
            [(1, 10), (1, 20), (3, 40)].map(|(count, price)| is_valid(create_bill(count, price))),
            [false, true, false]
        );
    }
}
