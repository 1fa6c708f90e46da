//! Reads back everything that the cluster has acknowledged. The checkers judge the replies.

use crate::Recorder;
use crate::facts::Facts;
use crate::history::{Audit, AuditScope, Request};
use parking_lot::Mutex;
use std::time::{Duration, Instant};

const CLIENT_COUNT: u64 = 8;
const LOOKUP_BATCH_LENGTH: usize = 200;

impl Recorder {
    /// Whatever has no definite reply within `timeout` counts as lost.
    pub fn run_audit(&self, scope: AuditScope, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        let mut audit = Audit { scope, start_us: self.get_time_us(), end_us: 0 };
        let history = self.get_history();
        let obligations = Facts::collect(&history).list_obligations(&history, &audit);
        let lookups = Vec::from_iter(obligations.lookups);
        let lookups = lookups.chunks(LOOKUP_BATCH_LENGTH);
        // `wait` must restore the bytes that `get` reads. `eval` would too, so it comes later.
        let stages: [Vec<Request>; 5] = [
            lookups.map(|batch| Request::Lookup(batch.to_vec())).collect(),
            obligations.jobs.into_iter().map(Request::Wait).collect(),
            obligations.objects.into_iter().map(Request::Get).collect(),
            obligations.evaluations.into_iter().map(Request::Evaluate).collect(),
            obligations.verifications.into_iter().map(Request::Verify).collect(),
        ];
        for requests in stages {
            self.send_requests(requests, deadline);
        }
        audit.end_us = self.get_time_us();
        self.history.lock().audits.push(audit);
    }

    /// After `deadline`, each request still gets a few attempts, so that one that hangs does not
    /// make the others look lost.
    fn send_requests(&self, requests: Vec<Request>, deadline: Instant) {
        const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(500);
        let requests = &Mutex::new(requests);
        std::thread::scope(|scope| {
            for index in 0..CLIENT_COUNT {
                let mut session = self.open_session(self.get_time_us() + index, Duration::MAX);
                scope.spawn(move || {
                    let take_request = || requests.lock().pop();
                    while let Some(request) = take_request() {
                        let remaining = deadline.saturating_duration_since(Instant::now());
                        session.retry_timeout = remaining.max(MIN_RETRY_TIMEOUT);
                        session.send_request(&request);
                    }
                });
            }
        });
    }
}
