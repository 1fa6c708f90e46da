//! Which objects a tenant must be able to read, and which it must not.
//!
//! A request may take effect at any time between its start and its end. One that has not ended
//! may take effect at any later time. Times only need to order events.

use crate::{RefKey, RefOracle};
use hashfold_model::{Hash, JobId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug)]
pub struct Interval {
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct RequestId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expectation {
    /// A confirmed upload, a retained job or a ref keeps the object.
    Readable,
    /// A confirmed deletion followed every request that stored the object.
    Deleted,
    /// The tenant never stored the object. Another tenant may have.
    NeverStored,
    Unknown,
}

/// The requests that cover one object.
#[derive(Clone, Default)]
struct ObjectHistory {
    writes: Vec<RequestId>,
    confirmed_uploads: Vec<Interval>,
    deletions: Vec<RequestId>,
    confirmed_deletions: Vec<Interval>,
    /// From when the object is kept until one of the jobs is released.
    job_roots: Vec<(u64, Vec<JobId>)>,
    refs: Vec<RefKey>,
}

#[derive(Clone, Default)]
pub struct RetentionOracle {
    entries: BTreeMap<Hash, Vec<Hash>>,
    parents: BTreeMap<Hash, BTreeSet<Hash>>,
    requests: Vec<Interval>,
    objects: BTreeMap<Hash, ObjectHistory>,
    /// The start of the first attempt to release each job.
    releases: BTreeMap<JobId, u64>,
    pub refs: RefOracle,
}

impl RetentionOracle {
    /// Must precede every request that names `tree`.
    pub fn define_tree(&mut self, tree: Hash, entries: Vec<Hash>) {
        entries.iter().for_each(|entry| _ = self.parents.entry(*entry).or_default().insert(tree));
        self.entries.insert(tree, entries);
    }

    /// `roots` and every object that they reach.
    pub fn expand_closure(&self, roots: &[Hash]) -> BTreeSet<Hash> {
        let (mut closure, mut stack) = (BTreeSet::new(), roots.to_vec());
        while let Some(hash) = stack.pop() {
            if closure.insert(hash) {
                stack.extend(self.entries.get(&hash).into_iter().flatten());
            }
        }
        closure
    }

    fn update_closure(&mut self, roots: &[Hash], update: impl Fn(&mut ObjectHistory)) {
        for hash in self.expand_closure(roots) {
            update(self.objects.entry(hash).or_default());
        }
    }

    fn start_request(&mut self, start: u64) -> RequestId {
        self.requests.push(Interval { start, end: u64::MAX });
        RequestId(self.requests.len() - 1)
    }

    /// Records an upload, a job or an evaluation that may store or keep `roots`.
    pub fn start_write(&mut self, roots: &[Hash], start: u64) -> RequestId {
        let request = self.start_request(start);
        self.update_closure(roots, |object| object.writes.push(request));
        request
    }

    pub fn start_deletion(&mut self, hashes: &[Hash], is_recursive: bool, start: u64) -> RequestId {
        let request = self.start_request(start);
        let hashes = if is_recursive {
            self.expand_closure(hashes)
        } else {
            hashes.iter().copied().collect()
        };
        for hash in hashes {
            self.objects.entry(hash).or_default().deletions.push(request);
        }
        request
    }

    /// Records that `request` can change nothing that a later request does.
    pub fn end_request(&mut self, request: RequestId, end: u64) {
        let interval = &mut self.requests[request.0];
        interval.end = interval.end.min(end);
    }

    pub fn confirm_upload(&mut self, roots: &[Hash], interval: Interval) {
        self.update_closure(roots, |object| object.confirmed_uploads.push(interval));
    }

    /// Records that a deletion reported `hash` as deleted or as not found.
    pub fn confirm_deletion(&mut self, hash: Hash, interval: Interval) {
        self.objects.entry(hash).or_default().confirmed_deletions.push(interval);
    }

    /// Records that one of `jobs` has returned a result at `time`. `roots` are the result and the
    /// inputs that it depends on.
    pub fn confirm_result(&mut self, roots: &[Hash], jobs: &[JobId], time: u64) {
        self.update_closure(roots, |object| {
            if object
                .job_roots
                .iter()
                .all(|(other_time, other)| *other_time > time || other != jobs)
            {
                object.job_roots.push((time, jobs.to_vec()));
            }
        });
    }

    /// Records that a request has added a version that names `hash`.
    pub fn confirm_ref(&mut self, key: RefKey, request_id: u128, hash: Hash, time: u64) {
        self.update_closure(&[hash], |object| object.refs.push(key.clone()));
        self.refs.confirm_version(key, request_id, hash, time);
    }

    pub fn start_release(&mut self, job: JobId, start: u64) {
        self.releases.entry(job).and_modify(|first| *first = start.min(*first)).or_insert(start);
    }

    /// Whether a release of `job` may have taken effect before `time`.
    pub fn may_be_released(&self, job: JobId, time: u64) -> bool {
        self.releases.get(&job).is_some_and(|start| *start <= time)
    }

    pub fn is_known(&self, hash: Hash) -> bool {
        self.objects.contains_key(&hash)
    }

    /// Every object that a request covered.
    pub fn list_objects(&self) -> Vec<Hash> {
        self.objects.keys().copied().collect()
    }

    /// Whether an upload of the object, or of a tree that reaches it, outlasts `read`.
    fn is_uploaded(&self, hash: Hash, read: Interval) -> bool {
        let Some(object) = self.objects.get(&hash) else { return false };
        let is_intact = |upload: &Interval| {
            let mut deletions = object.deletions.iter().map(|request| self.requests[request.0]);
            upload.end < read.start
                && deletions
                    .all(|deletion| deletion.end < upload.start || deletion.start > read.end)
        };
        let mut parents = self.parents.get(&hash).into_iter().flatten();
        object.confirmed_uploads.iter().any(is_intact)
            || parents.any(|parent| self.is_uploaded(*parent, read))
    }

    /// What a read of `hash` during `read` must find.
    pub fn get_expectation(&self, hash: Hash, read: Interval) -> Expectation {
        let Some(object) = self.objects.get(&hash) else { return Expectation::NeverStored };
        let is_retained = |(time, jobs): &(u64, Vec<JobId>)| {
            *time < read.start && !jobs.iter().any(|job| self.may_be_released(*job, read.end))
        };
        if object.job_roots.iter().any(is_retained)
            || object.refs.iter().any(|key| self.refs.find_retained_hash(key, read).is_some())
            || self.is_uploaded(hash, read)
        {
            return Expectation::Readable;
        }
        let writes = object.writes.iter().map(|request| self.requests[request.0]);
        let last_end = writes.filter(|write| write.start <= read.end).map(|write| write.end).max();
        let Some(last_end) = last_end else { return Expectation::NeverStored };
        let is_final = |deletion: &Interval| last_end < deletion.start && deletion.end < read.start;
        match object.confirmed_deletions.iter().any(is_final) {
            true => Expectation::Deleted,
            false => Expectation::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Expectation::*;
    use super::*;

    const SHARED_FILE: Hash = Hash([1; 32]);
    const OLD_FILE: Hash = Hash([2; 32]);
    const OLD_TREE: Hash = Hash([3; 32]);
    const NEW_TREE: Hash = Hash([4; 32]);
    const JOB: JobId = JobId([1; 16]);

    /// `OLD_TREE` is uploaded from time 1 to 2.
    fn create_oracle() -> RetentionOracle {
        let mut oracle = RetentionOracle::default();
        oracle.define_tree(OLD_TREE, vec![SHARED_FILE, OLD_FILE]);
        oracle.define_tree(NEW_TREE, vec![SHARED_FILE]);
        upload_object(&mut oracle, OLD_TREE, 1, 2);
        oracle
    }

    fn upload_object(oracle: &mut RetentionOracle, root: Hash, start: u64, end: u64) {
        let request = oracle.start_write(&[root], start);
        oracle.end_request(request, end);
        oracle.confirm_upload(&[root], Interval { start, end });
    }

    fn delete_old_tree(oracle: &mut RetentionOracle, start: u64, end: u64) {
        let request = oracle.start_deletion(&[OLD_TREE], true, start);
        oracle.end_request(request, end);
        for hash in [OLD_TREE, OLD_FILE, SHARED_FILE] {
            oracle.confirm_deletion(hash, Interval { start, end });
        }
    }

    fn list_expectations(oracle: &RetentionOracle, time: u64) -> [Expectation; 4] {
        [SHARED_FILE, OLD_FILE, OLD_TREE, NEW_TREE]
            .map(|hash| oracle.get_expectation(hash, Interval { start: time, end: time }))
    }

    #[test]
    fn tree_keeps_a_file_that_a_concurrent_deletion_covers() {
        let mut oracle = create_oracle();
        upload_object(&mut oracle, NEW_TREE, 5, 9);
        delete_old_tree(&mut oracle, 6, 8);
        assert_eq!(list_expectations(&oracle, 3), [Readable, Readable, Readable, NeverStored]);
        assert_eq!(list_expectations(&oracle, 7), [Unknown; 4]);
        assert_eq!(list_expectations(&oracle, 10), [Readable, Deleted, Deleted, Readable]);
    }

    #[test]
    fn deletion_without_a_reply_covers_only_uploads_before_its_end() {
        let mut oracle = create_oracle();
        let deletion = oracle.start_deletion(&[OLD_TREE], false, 3);
        upload_object(&mut oracle, OLD_TREE, 5, 6);
        assert_eq!(list_expectations(&oracle, 7), [Readable, Readable, Unknown, NeverStored]);
        oracle.end_request(deletion, 4);
        assert_eq!(list_expectations(&oracle, 7), [Readable, Readable, Readable, NeverStored]);
    }

    #[test]
    fn job_keeps_its_inputs_until_its_release_starts() {
        let mut oracle = create_oracle();
        oracle.start_write(&[OLD_FILE], 3);
        oracle.confirm_result(&[OLD_FILE], &[JOB], 4);
        delete_old_tree(&mut oracle, 5, 6);
        oracle.start_release(JOB, 8);
        assert_eq!(list_expectations(&oracle, 7), [Deleted, Readable, Deleted, NeverStored]);
        assert_eq!(list_expectations(&oracle, 9), [Deleted, Unknown, Deleted, NeverStored]);
    }
}
