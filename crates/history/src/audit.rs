//! Reads back everything that the cluster has acknowledged. The checkers judge the replies.

use crate::connection::UploadMode;
use crate::facts::Facts;
use crate::history::{Audit, AuditScope, Milestone, Reply, Request};
use crate::{Recorder, Session};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

const CLIENT_COUNT: u64 = 8;
const LOOKUP_BATCH_LENGTH: usize = 200;
const FINAL_READ_COUNT: usize = 100;

impl Recorder {
    /// Whatever has no definite reply within `timeout` counts as lost. With `Everything`, the created
    /// tenants then ask for all their steps, and release and delete all they have.
    pub fn run_audit(&self, scope: AuditScope, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        let is_under_load = self.is_under_load.load(Ordering::Relaxed);
        let tenant_count = if is_under_load { 1 } else { self.count_tenants() };
        let mut audit = Audit { scope, is_under_load, start_us: self.get_time_us(), end_us: 0 };
        for (tenant, history) in
            self.get_history().split_by_tenant().iter().enumerate().take(tenant_count)
        {
            let obligations = Facts::collect(history).list_obligations(history, &audit);
            let lookups = Vec::from_iter(obligations.lookups);
            let lookups = lookups.chunks(LOOKUP_BATCH_LENGTH);
            let objects = obligations.objects.into_iter().chain(obligations.deleted_objects);
            let verifications = obligations.verifications.into_iter().chain(obligations.reruns);
            // `wait` must restore the bytes that `get` reads. `eval` would too, so it comes later.
            let stages: [Vec<Request>; 5] = [
                lookups.map(|batch| Request::Lookup(batch.to_vec())).collect(),
                obligations.jobs.into_iter().map(Request::Wait).collect(),
                objects.map(Request::Get).collect(),
                obligations.evaluations.into_iter().map(Request::Evaluate).collect(),
                verifications.map(Request::Verify).collect(),
            ];
            for requests in stages {
                self.send_requests(tenant, requests, deadline);
            }
        }
        for tenant in (1..tenant_count).filter(|_| scope == AuditScope::Everything) {
            self.complete_bills(tenant, deadline);
            self.remove_everything(tenant, deadline);
        }
        audit.end_us = self.get_time_us();
        self.history.lock().audits.push(audit);
    }

    /// Cancellations and budgets leave open which steps were executed, so the sum of the bills is
    /// exact only after every step has an answer.
    fn complete_bills(&self, tenant: usize, deadline: Instant) {
        self.send_requests(tenant, vec![Request::ListJobs], deadline);
        self.send_requests(tenant, vec![Request::ListUsage], deadline);
        if tenant == self.get_limited_tenant() {
            self.monthly_limit.lock().is_removed = true;
            self.send_requests(tenant, vec![Request::SetMonthlyLimit(None)], deadline);
        }
        let workloads = self.list_complete_workloads(tenant);
        self.run_audit_clients(tenant, workloads, deadline, |session, workload| {
            self.define_workload(&workload);
            if workload
                .uploads
                .iter()
                .all(|objects| session.send_objects(objects, UploadMode::Upload))
            {
                session.submit_job(&workload, Milestone::Finished);
            }
        });
    }

    fn remove_everything(&self, tenant: usize, deadline: Instant) {
        self.run_audit_clients(tenant, vec![()], deadline, |session, ()| {
            let events = self.get_history().split_by_tenant().swap_remove(tenant).events;
            let shared_jobs = events.iter().filter_map(|event| match event.request {
                Request::Share { job, .. } => Some(job),
                _ => None,
            });
            let unshares = BTreeSet::from_iter(shared_jobs).into_iter().map(Request::Unshare);
            self.send_requests(tenant, unshares.collect(), deadline);
            let Reply::Jobs(bills) = session.send_request(&Request::ListJobs) else { return };
            session.send_request(&Request::ListUsage);
            self.send_requests(
                tenant,
                bills.iter().map(|bill| Request::Release(bill.job)).collect(),
                deadline,
            );
            while let Reply::Refs(records) = session.send_request(&Request::ListRefs)
                && !records.is_empty()
                && Instant::now() < deadline
            {
                let deletions =
                    records.into_iter().map(|r| Request::DeleteRef((r.name, r.version)));
                self.send_requests(tenant, deletions.collect(), deadline);
            }
            let history = self.get_history().split_by_tenant().swap_remove(tenant);
            let hashes = Facts::collect(&history).retention.list_objects();
            let reads = hashes.iter().step_by(hashes.len().div_ceil(FINAL_READ_COUNT).max(1));
            let reads = reads.copied().map(Request::Get).collect();
            session.send_request(&Request::Delete { hashes, is_recursive: true });
            self.send_requests(tenant, reads, deadline);
            session.send_request(&Request::MeasureStorage);
        });
    }

    fn send_requests(&self, tenant: usize, requests: Vec<Request>, deadline: Instant) {
        self.run_audit_clients(tenant, requests, deadline, |session, request| {
            session.send_request(&request);
        });
    }

    /// After `deadline`, each request still gets a few attempts, so that one that hangs does not
    /// make the others look lost.
    fn run_audit_clients<T: Send>(
        &self,
        tenant: usize,
        items: Vec<T>,
        deadline: Instant,
        send: impl Fn(&mut Session<'_>, T) + Sync,
    ) {
        const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(500);
        let (items, send) = (&Mutex::new(items), &send);
        std::thread::scope(|scope| {
            for index in 0..CLIENT_COUNT {
                let mut session = self.open_session(self.get_time_us() + index, Duration::MAX);
                session.tenant = tenant;
                scope.spawn(move || {
                    let take_item = || items.lock().pop();
                    while let Some(item) = take_item() {
                        let remaining = deadline.saturating_duration_since(Instant::now());
                        session.retry_timeout = remaining.max(MIN_RETRY_TIMEOUT);
                        send(&mut session, item);
                    }
                });
            }
        });
    }
}
