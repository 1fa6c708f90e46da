//! Limits the price of the jobs that a tenant submits in one calendar month, in UTC.
//!
//! No job pays more than its budget, so `Start` enforces the limit by reserving that budget.

use super::State;
use crate::{Control, JobSpec, Rejection};
use chrono::{DateTime, Datelike};
use hashfold_model::TenantId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Month(i32, u32);

impl Month {
    fn from_unix_ms(time_ms: u64) -> Self {
        let time = DateTime::from_timestamp_millis(time_ms as i64).unwrap_or_default();
        Self(time.year(), time.month())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonthlyCredits {
    limit: Option<u64>,
    /// Of the jobs that entries of format 7 or later finished, by month of submission.
    prices: BTreeMap<Month, u64>,
}

/// A tenant's credits for one month.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MonthlyBalance {
    pub limit: Option<u64>,
    /// Of the finished jobs.
    pub price: u64,
    /// The budgets of the unfinished jobs.
    pub reserved_credits: u64,
}

impl MonthlyBalance {
    /// The budget under which a job may start. A job without one gets all that is not reserved.
    pub fn grant_budget(&self, budget: Option<u64>) -> Result<Option<u64>, Rejection> {
        let Some(limit) = self.limit else { return Ok(budget) };
        let remaining_credits = limit.saturating_sub(self.price);
        let free_credits = remaining_credits.saturating_sub(self.reserved_credits);
        match budget.unwrap_or(free_credits.max(1)) {
            budget if budget <= free_credits => Ok(Some(budget)),
            budget if budget <= remaining_credits => Err(Rejection::MonthlyCreditsReserved),
            _ => Err(Rejection::MonthlyLimitReached { limit, remaining_credits }),
        }
    }
}

impl State {
    fn compute_monthly_balance(&self, tenant: TenantId, time_ms: u64) -> MonthlyBalance {
        let month = Month::from_unix_ms(time_ms);
        let Some(credits) = self.monthly_credits.get(&tenant) else { return Default::default() };
        let reserved_credits = (self.unfinished_jobs.values().map(|job| &job.spec))
            .filter(|spec| {
                spec.tenant == tenant && Month::from_unix_ms(spec.submitted_at_ms) == month
            })
            .filter_map(|spec| spec.decode_options().reserved_credits)
            .fold(0, u64::saturating_add);
        let price = credits.prices.get(&month).copied().unwrap_or(0);
        MonthlyBalance { limit: credits.limit, price, reserved_credits }
    }

    pub(super) fn check_monthly_limit(&self, spec: &JobSpec) -> Result<(), Rejection> {
        let budget = spec.decode_options().reserved_credits;
        let balance = self.compute_monthly_balance(spec.tenant, spec.submitted_at_ms);
        // The budgets differ if the job's node did not know of the limit yet.
        let is_reserved = balance.grant_budget(budget)? == budget;
        is_reserved.then_some(()).ok_or(Rejection::MonthlyCreditsReserved)
    }

    fn edit_monthly_credits(&mut self, tenant: TenantId) -> &mut MonthlyCredits {
        Arc::make_mut(Arc::make_mut(&mut self.monthly_credits).entry(tenant).or_default())
    }

    pub(super) fn set_monthly_limit(
        &mut self,
        tenant: TenantId,
        limit: Option<u64>,
    ) -> Result<(), Rejection> {
        self.get_tenant(tenant)?;
        self.edit_monthly_credits(tenant).limit = limit;
        Ok(())
    }

    pub(super) fn add_monthly_price(&mut self, spec: &JobSpec, price: u64) {
        let prices = &mut self.edit_monthly_credits(spec.tenant).prices;
        let total = prices.entry(Month::from_unix_ms(spec.submitted_at_ms)).or_default();
        *total = total.saturating_add(price);
    }
}

impl Control {
    /// For the month that contains `time_ms`.
    pub fn get_monthly_balance(&self, tenant: TenantId, time_ms: u64) -> MonthlyBalance {
        self.shared.state.borrow().compute_monthly_balance(tenant, time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn price_counts_only_in_the_month_of_its_submission() {
        const FEBRUARY_START_MS: u64 = 31 * 24 * 3_600_000;
        let (mut state, tenant) = (State::default(), TenantId(0));
        let description = crate::Attachment::Inline(Default::default());
        let submitted_at_ms = FEBRUARY_START_MS - 1;
        let spec = JobSpec { tenant, description, options: Default::default(), submitted_at_ms };
        state.add_monthly_price(&spec, 7);
        let get_price = |time_ms| state.compute_monthly_balance(tenant, time_ms).price;
        assert_eq!([0, FEBRUARY_START_MS, 12 * FEBRUARY_START_MS].map(get_price), [7, 0, 0]);
    }
}
