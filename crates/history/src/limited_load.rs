//! Clients of the last created tenant, whose monthly limit rises so slowly that it is usually reached.

use crate::history::{Reply, Request};
use crate::load::RETRY_TIMEOUT;
use crate::tenant_load::sleep_randomly;
use crate::{Recorder, Session};
use anyhow::{Result, ensure};
use rand::{RngExt, seq::IndexedRandom};
use std::time::Duration;

/// About twice the price of the most expensive graph. It bounds budgets and increments of the limit.
const MAX_CREDITS: u64 = 300;
const SETUP_TIMEOUT: Duration = Duration::from_secs(120);

/// Its lock orders the requests.
#[derive(Default)]
pub(crate) struct MonthlyLimit {
    /// The highest limit that was requested.
    credits: u64,
    /// An audit has spent credits without a limit, so the bills would exceed a new one.
    pub is_removed: bool,
}

impl MonthlyLimit {
    fn raise_limit(&mut self, session: &mut Session<'_>) -> Reply {
        self.credits += session.random.random_range(1..MAX_CREDITS);
        session.send_request(&Request::SetMonthlyLimit(Some(self.credits)))
    }
}

impl Recorder {
    pub(crate) fn get_limited_tenant(&self) -> usize {
        self.count_tenants() - 1
    }

    pub(crate) fn set_initial_limit(&self) -> Result<()> {
        let mut session = self.open_session(0, SETUP_TIMEOUT);
        session.tenant = self.get_limited_tenant();
        let reply = self.monthly_limit.lock().raise_limit(&mut session);
        ensure!(reply == Reply::LimitChanged, "cannot set the monthly limit: {reply:?}");
        Ok(())
    }

    /// Two clients compete for the remaining credits. Then one reads the bills, and may raise the limit.
    pub(crate) fn send_limited_requests(&self, session: &mut Session<'_>, dataset: u64) {
        let mut other = self.open_session(session.random.random(), RETRY_TIMEOUT);
        (session.tenant, other.tenant) = (self.get_limited_tenant(), self.get_limited_tenant());
        std::thread::scope(|scope| {
            scope.spawn(|| self.spend_credits(&mut other, dataset));
            self.spend_credits(session, dataset);
        });
        session.send_request(&Request::ListUsage);
        if session.random.random_bool(0.5)
            && let Some(mut limit) = self.monthly_limit.try_lock()
            && !limit.is_removed
        {
            limit.raise_limit(session);
        }
    }

    /// Submits a graph, and evaluates one of its steps, for which the job may not have paid.
    fn spend_credits(&self, session: &mut Session<'_>, dataset: u64) {
        sleep_randomly(session);
        let budgets = [None, Some(0), Some(5), Some(session.random.random_range(1..MAX_CREDITS))];
        let budget = *budgets.choose(&mut session.random).expect("there are budgets");
        let steps = self.submit_priced_graph(session, dataset, budget);
        if let Some(step) = steps.choose(&mut session.random) {
            session.send_request(&Request::Evaluate(*step));
        }
    }
}
