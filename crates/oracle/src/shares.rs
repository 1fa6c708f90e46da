//! Which objects a recipient that stores nothing itself can read through shares.

use crate::{Expectation, Interval};
use hashfold_model::{Hash, JobId};
use std::collections::{BTreeMap, BTreeSet};

/// The end of a request without a definite reply is `u64::MAX`.
#[derive(Clone, Default)]
struct JobHistory {
    objects: BTreeSet<Hash>,
    shares: Vec<Interval>,
    unshares: Vec<Interval>,
    /// When the shares expire. Either none or all of them do.
    expiries: Vec<Interval>,
}

impl JobHistory {
    fn is_shared(&self, read: Interval) -> bool {
        outlasts_requests(&self.shares, &self.unshares, read)
            && self.expiries.iter().all(|expiry| expiry.start > read.end)
    }

    fn is_unshared(&self, read: Interval) -> bool {
        self.shares.iter().all(|share| share.start > read.end)
            || outlasts_requests(&self.unshares, &self.shares, read)
            || self
                .expiries
                .iter()
                .map(|expiry| expiry.end)
                .max()
                .is_some_and(|end| end < read.start)
    }
}

/// Whether one of `requests` precedes `read`, and none of `opposites` may come between the two.
fn outlasts_requests(requests: &[Interval], opposites: &[Interval], read: Interval) -> bool {
    requests.iter().any(|request| {
        request.end < read.start
            && opposites.iter().all(|other| other.end < request.start || other.start > read.end)
    })
}

#[derive(Clone, Default)]
pub struct ShareOracle(BTreeMap<JobId, JobHistory>);

impl ShareOracle {
    /// `objects` are all the inputs and results of `job`.
    pub fn record_share(&mut self, job: JobId, objects: BTreeSet<Hash>, request: Interval) {
        let history = self.0.entry(job).or_default();
        history.objects = objects;
        history.shares.push(request);
    }

    pub fn record_unshare(&mut self, job: JobId, request: Interval) {
        self.0.entry(job).or_default().unshares.push(request);
    }

    /// Records that the last recorded share of `job` expires at some time in `expiry`.
    pub fn record_expiry(&mut self, job: JobId, expiry: Interval) {
        self.0.entry(job).or_default().expiries.push(expiry);
    }

    /// What the recipient must find if it reads `hash`, which the owner has stored, during `read`.
    pub fn get_expectation(&self, hash: Hash, read: Interval) -> Expectation {
        let jobs = Vec::from_iter(self.0.values().filter(|job| job.objects.contains(&hash)));
        if jobs.iter().any(|job| job.is_shared(read)) {
            Expectation::Readable
        } else if jobs.iter().all(|job| job.is_unshared(read)) {
            Expectation::NeverStored
        } else {
            Expectation::Unknown
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Expectation::*, *};

    #[test]
    fn access_ends_with_an_unshare_that_follows_every_share() {
        let (mut oracle, job, hash) = (ShareOracle::default(), JobId([1; 16]), Hash([1; 32]));
        oracle.record_share(job, [hash].into(), Interval { start: 2, end: 3 });
        oracle.record_unshare(job, Interval { start: 5, end: 7 });
        oracle.record_share(job, [hash].into(), Interval { start: 9, end: u64::MAX });
        oracle.record_unshare(job, Interval { start: 10, end: 11 });
        let expect_at = |time| oracle.get_expectation(hash, Interval { start: time, end: time });
        assert_eq!(
            [1, 4, 6, 8, 12].map(expect_at),
            [NeverStored, Readable, Unknown, NeverStored, Unknown]
        );
    }
}
