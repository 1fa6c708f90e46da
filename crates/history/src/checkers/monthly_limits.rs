//! The checker for a tenant's monthly limit, which the recorder only raises and finally removes.

use super::describe_event;
use crate::facts::{Facts, FirstTimes};
use crate::history::{Event, History, Reply, Request};
use hashfold_oracle::Interval;
use std::ops::RangeInclusive;

const NO_LIMIT: u64 = u64::MAX;

/// The limits that may apply during `interval`. A request without a reply may take effect at any later time.
fn find_limit_range(history: &History, interval: Interval) -> RangeInclusive<u64> {
    let (mut confirmed_limit, mut other_limits) = (NO_LIMIT, Vec::new());
    for event in history.events.iter().filter(|event| event.start_us <= interval.end) {
        let Request::SetMonthlyLimit(limit) = event.request else { continue };
        match event.reply == Reply::LimitChanged && event.end_us < interval.start {
            true => confirmed_limit = limit.unwrap_or(NO_LIMIT),
            false => other_limits.push(limit.unwrap_or(NO_LIMIT)),
        }
    }
    let limits = || other_limits.iter().copied();
    limits().fold(confirmed_limit, u64::min)..=limits().fold(confirmed_limit, u64::max)
}

pub fn may_be_limited(history: &History, interval: Interval) -> bool {
    *find_limit_range(history, interval).start() < NO_LIMIT
}

/// The total price of the finished jobs in a list of bills.
fn sum_prices(event: &Event) -> Option<u64> {
    let Reply::Jobs(bills) = &event.reply else { return None };
    Some(bills.iter().filter(|bill| bill.is_final()).map(|bill| bill.price).sum())
}

/// Whether the credits that `event` needs may exceed the remainder, judging by the next list of bills.
fn may_lack_credits(history: &History, facts: &Facts, event: &Event) -> bool {
    let needed_credits = match &event.request {
        Request::Submit(job, _) => history.jobs[job].budget.unwrap_or(1),
        Request::Evaluate(step) | Request::Verify(step)
            if !facts.results.is_before(step, event.start_us) =>
        {
            1
        }
        _ => return false,
    };
    let later_events = history.events.iter().filter(|other| other.start_us > event.end_us);
    let max_price = later_events.filter_map(sum_prices).next().unwrap_or(u64::MAX);
    let min_limit = *find_limit_range(history, event.get_interval()).start();
    min_limit < NO_LIMIT && needed_credits > min_limit.saturating_sub(max_price)
}

pub fn check_monthly_limit(history: &History, facts: &Facts) -> Vec<String> {
    let (mut messages, mut started_jobs) = (Vec::new(), FirstTimes::new());
    let month_end_us = history.month_end_us.unwrap_or(u64::MAX);
    for event in history.events.iter().take_while(|event| event.end_us < month_end_us) {
        if let Some(price) = sum_prices(event) {
            let limit = *find_limit_range(history, event.get_interval()).end();
            if price > limit {
                let event = describe_event(event);
                messages
                    .push(format!("the bills total {price}, but the limit is {limit}: {event}"));
            }
        }
        match (&event.reply, event.get_job()) {
            (Reply::Job(_), Some(job)) => started_jobs.insert(job, event.end_us),
            (Reply::OverQuota(_), Some(job)) if started_jobs.is_before(&job, event.start_us) => {
                messages.push(format!("a started job is refused: {}", describe_event(event)));
            }
            (Reply::OverQuota(_), _) if !may_lack_credits(history, facts, event) => {
                messages.push(format!(
                    "a request within the limit is refused: {}",
                    describe_event(event)
                ));
            }
            _ => {}
        }
    }
    messages
}
