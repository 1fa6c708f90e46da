//! The rules for uploads, deletions and reads.

use super::{Checker, History, Promise, TenantHistory};
use crate::dataset::Upload;
use crate::scenario::TENANTS;
use hashfold_model::{Hash, JobId, Kind, TenantId, Tree};
use hashfold_oracle::{Expectation, Interval, RequestId, RetentionOracle};
use std::collections::BTreeSet;

impl Checker {
    /// Calls `update` with the tenant's oracle and the current time.
    pub fn update_retention<T>(
        &self,
        tenant: TenantId,
        update: impl FnOnce(&mut RetentionOracle, u64) -> T,
    ) -> T {
        let history = &mut *self.0.lock();
        let time = history.advance_time();
        update(&mut history.get_tenant(tenant).retention, time)
    }

    /// Must precede every request that names a tree of `uploads`.
    pub fn define_trees(&self, uploads: &[Upload]) {
        let objects = uploads.iter().flat_map(|upload| &upload.0);
        for object in objects.filter(|object| object.handle().kind == Kind::Tree) {
            let tree = Tree::decode(object.bytes()).expect("the tree is valid");
            let entries = Vec::from_iter(tree.entries().iter().map(|entry| entry.handle.hash));
            for records in &mut self.0.lock().tenants {
                records.retention.define_tree(object.handle().hash, entries.clone());
            }
        }
    }

    /// Must precede the first attempt to store `uploads`.
    pub fn record_uploads(&self, tenant: TenantId, uploads: &[Upload]) {
        self.define_trees(uploads);
        let objects = uploads.iter().flat_map(|upload| &upload.0);
        self.0
            .lock()
            .get_tenant(tenant)
            .sent_objects
            .extend(objects.map(|object| object.handle().hash));
    }

    pub fn confirm_upload(&self, tenant: TenantId, roots: &[Hash], start: u64) {
        self.update_retention(tenant, |oracle, end| {
            oracle.confirm_upload(roots, Interval { start, end })
        });
    }

    pub fn may_be_released(&self, tenant: TenantId, job: JobId) -> bool {
        self.update_retention(tenant, |oracle, time| oracle.may_be_released(job, time))
    }

    pub fn list_sent_objects(&self, tenant: TenantId) -> Vec<Hash> {
        self.0.lock().get_tenant(tenant).sent_objects.iter().copied().collect()
    }

    pub fn end_request(&self, tenant: TenantId, request: RequestId) {
        self.update_retention(tenant, |oracle, time| oracle.end_request(request, time));
    }

    /// Checks a request that began at `start`, and has just found `hash` or reported it absent.
    pub fn check_read(
        &self,
        request: &str,
        tenant: TenantId,
        hash: Hash,
        start: u64,
        is_found: bool,
    ) {
        let expectation = self.update_retention(tenant, |oracle, end| {
            oracle.get_expectation(hash, Interval { start, end })
        });
        let history = &mut *self.0.lock();
        history.checked_read_count += usize::from(expectation != Expectation::Unknown);
        let is_predictable = history.is_predictable(hash);
        let promise = match (expectation, is_found) {
            (Expectation::NeverStored, true) if is_predictable => Promise::Isolation,
            (Expectation::Readable, false) if !history.may_lack_records => Promise::Durability,
            (Expectation::Deleted, true) => Promise::Deletion,
            _ => return,
        };
        let outcome = if is_found { "finds" } else { "does not find" };
        let description =
            format!("{request} by {tenant:?} {outcome} an object that is {expectation:?}: {hash}");
        history.report_violation(promise, description);
    }

    /// Checks a reply that shows that the tenant has or had `hash`.
    pub fn check_ownership(&self, request: &str, tenant: TenantId, hash: Hash) {
        let expectation = self.update_retention(tenant, |oracle, end| {
            oracle.get_expectation(hash, Interval { start: 0, end })
        });
        if expectation == Expectation::NeverStored && self.0.lock().is_predictable(hash) {
            let description =
                format!("{request} by {tenant:?} reveals another tenant's object {hash}");
            self.report_violation(Promise::Isolation, description);
        }
    }

    /// No request for an object may fail because of another request.
    pub fn check_refusal(&self, request: &str, error: &str) {
        if !self.0.lock().has_faults {
            self.report_violation(
                Promise::Completion,
                format!("without any fault, {request} fails: {error}"),
            );
        }
    }

    /// `concurrent_bytes` is the part of `stored_bytes` that was confirmed while the latest upload ran.
    /// After a fault, its reservations may have been lost with the node that admitted them.
    pub fn check_quota(&self, stored_bytes: u64, concurrent_bytes: u64, limit_bytes: u64) {
        let uncounted_bytes = if self.0.lock().has_faults { concurrent_bytes } else { 0 };
        if stored_bytes - uncounted_bytes > limit_bytes {
            let description =
                format!("{stored_bytes} bytes are stored under a quota of {limit_bytes}");
            self.report_violation(Promise::Quota, description);
        }
    }

    /// The objects that have `expectation` for a tenant, among those that any tenant has named.
    pub fn list_objects(&self, expectation: Expectation) -> BTreeSet<(TenantId, Hash)> {
        let (time, history) = (self.advance_time(), self.0.lock());
        let hashes: BTreeSet<_> =
            history.tenants.iter().flat_map(|records| records.retention.list_objects()).collect();
        let pairs =
            TENANTS.into_iter().flat_map(|tenant| hashes.iter().map(move |hash| (tenant, *hash)));
        let is_selected = |(tenant, hash): &(TenantId, Hash)| {
            let oracle = &history.tenants[tenant.0 as usize].retention;
            oracle.get_expectation(*hash, Interval { start: time, end: time }) == expectation
        };
        pairs.filter(is_selected).collect()
    }

    pub fn list_readable_objects(&self) -> BTreeSet<(TenantId, Hash)> {
        self.list_objects(Expectation::Readable)
    }

    pub fn count_checked_reads(&self) -> usize {
        self.0.lock().checked_read_count
    }
}

impl History {
    /// Whether the checker knows each job that produces `hash`. It does not for a wrong result, or
    /// for an entry of one.
    fn is_predictable(&self, hash: Hash) -> bool {
        let is_named = |records: &TenantHistory| records.retention.is_known(hash);
        self.corrupt_outputs.is_empty()
            || !self.wrong_results.contains(&hash) && self.tenants.iter().any(is_named)
    }
}
