//! Finds which candidates of a removal some root still needs.
//!
//! It reads the roots that are not indexed yet, and those of the candidates' pins, newest first,
//! until each candidate is known to be needed. It skips the jobs that their [bases](super::bases)
//! cover. A later call reads only the roots that are new, unfinished or no longer covered.

use super::bases::derive_exception_pin;
use super::decision::{Candidate, Decision, GrantSummary, Purpose, decide_removal};
use super::index::{PARTIAL_PIN, REPORT_PIN};
use super::roots::{
    InputScope, MAX_GROUP_OBJECT_COUNT, MAX_GROUP_ROOT_COUNT, NamedObject, ReachedObjects,
};
use super::{DeletionStatus, Retention, create_unavailable_error};
use crate::storage::ObjectStatus;
use crate::types::JobError;
use hashfold_archive::CoveredObjects;
use hashfold_control::{JobEntry, Root, RootSet, TreeRoot};
use hashfold_model::{Hash, JobId, Kind, Map, Set, TenantId};
use hashfold_replication::{GrantState, GrantedObject, UNKNOWN_PIN};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

/// Checking the bases of this many jobs costs about as much as reading one job.
const BASE_CHECKS_PER_ROOT: usize = 1024;

#[derive(Default)]
pub(super) struct Verdict {
    pub statuses: Map<Hash, DeletionStatus>,
    pub removable_hashes: Vec<Hash>,
    pub removable_bytes: u64,
    /// The candidates whose grants have an epoch that this node's log had not reached.
    pub future_epochs: Vec<(Hash, u64)>,
}

/// The roots whose bases one judgement has checked, and those of them that are covered.
#[derive(Default)]
struct Coverage {
    checked_roots: RootSet,
    covered_roots: RootSet,
}

pub(super) struct RootSearch<'a> {
    retention: &'a Retention,
    tenant: TenantId,
    purpose: &'a Purpose,
    /// An upload of a later epoch is concurrent with this removal.
    pub initial_epoch: u64,
    /// The epochs of grants from log entries that a rollback has lost. They precede this attempt.
    pub lost_epochs: Map<Hash, u64>,
    /// The candidates that are uploads only if the log says so.
    pub classified_hashes: Set<Hash>,
    /// The candidates that their own upload does not keep.
    given_up_trees: Set<Hash>,
    needed: ReachedObjects,
    /// Each root that was read, whether it was an unfinished job then, and what went wrong.
    examined_roots: Map<(Root, bool), Option<JobError>>,
    /// Whether one of those is a job that has lost its description or its report.
    has_lost_attachment: bool,
}

impl<'a> RootSearch<'a> {
    pub fn new(retention: &'a Retention, tenant: TenantId, purpose: &'a Purpose) -> Self {
        let (needed, (lost_epochs, given_up_trees, examined_roots)) =
            (ReachedObjects::new(tenant), Default::default());
        let initial_epoch = retention.get_closed_epoch(tenant);
        Self {
            retention,
            tenant,
            purpose,
            initial_epoch,
            lost_epochs,
            classified_hashes: Set::default(),
            given_up_trees,
            needed,
            examined_roots,
            has_lost_attachment: false,
        }
    }

    /// Judges `candidates` by the roots that this node has applied. A later call may pass only
    /// removable ones.
    pub async fn judge_candidates(&mut self, candidates: &[Hash]) -> Result<Verdict, JobError> {
        let (retention, tenant) = (self.retention, self.tenant);
        // An unfinished job may have published further results since the last call.
        self.examined_roots.retain(|(_, is_unfinished), _| !is_unfinished);
        // Before the records, so that they have the pins of every root that counts as indexed.
        let status = retention.control.get_retention_status(tenant);
        let (mut verdict, mut objects) = (Verdict::default(), Vec::new());
        let statuses = retention.storage.read_grant_statuses(tenant, candidates, true).await;
        let packed_objects = self.find_packed_candidates(candidates).await?;
        let mut pinned_hashes = BTreeMap::<u64, Vec<Hash>>::new();
        for (hash, object_status) in candidates.iter().copied().zip(&statuses) {
            let logged_upload = retention.control.read_logged_upload(tenant, hash)?;
            // A further tombstone would end a dispute, which only a deletion may do.
            let may_be_disputed = retention.control.is_removed_in_open_divergence(tenant, hash)?;
            let candidate = Candidate {
                hash,
                status: object_status.map(|object| self.summarize_grant(object)),
                tombstone: retention.control.read_tombstone(tenant, hash)?,
                is_listed_as_upload: (logged_upload.is_some() || may_be_disputed)
                    .then_some(true)
                    .or(packed_objects.get(&hash).copied())
                    .or(self.classified_hashes.contains(&hash).then_some(false)),
            };
            let object = match object_status {
                ObjectStatus::Readable(object) => Some(object),
                _ => None,
            };
            let decision = decide_removal(self.purpose, self.initial_epoch, &candidate);
            let deletion_status = match (object, decision) {
                (None, _) => DeletionStatus::NotFound,
                (_, Decision::Keep) => DeletionStatus::UploadedLater,
                _ => DeletionStatus::Deleted,
            };
            verdict.statuses.insert(hash, deletion_status);
            let epoch = object.and_then(|object| object.get_grant().get_latest_epoch());
            verdict.future_epochs.extend(epoch.filter(|e| *e > status.epoch).map(|e| (hash, e)));
            match decision {
                Decision::Keep => continue,
                Decision::Remove => {}
                Decision::Fence => {
                    verdict.removable_hashes.push(hash);
                    continue;
                }
                Decision::Unavailable(cause) => {
                    return Err(create_unavailable_error(format!("object {hash}: {cause}")));
                }
            }
            if object.is_none_or(|object| object.get_location().handle.kind == Kind::Tree) {
                self.given_up_trees.insert(hash);
            }
            // A record that was written again after its loss lacks the pins of earlier roots.
            let pinned =
                object.filter(|o| o.is_complete && !retention.storage.may_have_lost_record(&hash));
            let pins = pinned.map_or(&[UNKNOWN_PIN][..], |object| &object.get_grant().pins);
            pins.iter().for_each(|pin| pinned_hashes.entry(*pin).or_default().push(hash));
            objects.push((hash, object.map_or(0, GrantedObject::get_stored_bytes)));
        }

        for object in retention.list_provisional_charges(tenant)? {
            self.needed.insert_object(object);
        }
        let (mut failures, mut skipped_roots) = (Vec::new(), Vec::new());
        let mut coverage = Coverage::default();
        for (pin, hashes) in pinned_hashes {
            let roots = match pin {
                UNKNOWN_PIN => status.list_roots(),
                _ => retention.control.read_pin_roots(tenant, pin)?,
            };
            let uncovered_roots =
                self.list_uncovered_roots(pin, &roots, &hashes, &mut coverage).await?;
            failures.extend(self.examine_roots(&uncovered_roots, hashes.clone()).await?);
            skipped_roots.push((roots.subtract_roots(&uncovered_roots), hashes));
        }
        let hashes = Vec::from_iter(objects.iter().map(|(hash, _)| *hash));
        let mut unpinned_roots = status.list_unindexed_roots();
        unpinned_roots.add_roots(&retention.control.read_pin_roots(tenant, PARTIAL_PIN)?);
        failures.extend(self.examine_roots(&unpinned_roots, hashes.clone()).await?);
        // A base covers other jobs only while it reaches everything that it once did.
        if self.has_lost_attachment
            || !self.needed.unread_hashes.is_empty()
            || self.examined_roots.values().any(Option::is_some)
        {
            for (roots, hashes) in skipped_roots {
                failures.extend(self.examine_roots(&roots, hashes).await?);
            }
        }
        self.restore_needed_objects(&hashes).await?;
        if let Purpose::Sweep { .. } = self.purpose {
            self.check_absent_objects()?;
        }
        for (error, hashes) in failures {
            if hashes.iter().any(|hash| !self.needed.reasons.contains_key(hash)) {
                return Err(error);
            }
        }

        for (hash, size_bytes) in objects {
            if let Some(reason) = self.needed.reasons.get(&hash) {
                verdict.statuses.insert(hash, *reason);
            } else {
                verdict.removable_hashes.push(hash);
                verdict.removable_bytes += size_bytes;
            }
        }
        Ok(verdict)
    }

    fn summarize_grant(&self, object: &GrantedObject) -> GrantSummary {
        let was_record_lost = self.retention.storage.may_have_lost_record(&object.hash);
        GrantSummary {
            is_tree: object.get_location().handle.kind == Kind::Tree,
            is_input: object.state == GrantState::Input,
            is_upload: object.state == GrantState::Uploaded,
            may_be_upload: object.may_be_upload(was_record_lost),
            is_complete: object.is_complete,
            sending_epoch: object.get_grant().get_sending_epoch(),
            lost_epoch: self.lost_epochs.get(&object.hash).copied(),
        }
    }

    /// Only the manifests of packs show whether a lost record had an upload. A deletion takes it anyway.
    async fn find_packed_candidates(
        &self,
        candidates: &[Hash],
    ) -> Result<CoveredObjects, JobError> {
        if let Purpose::Deletion { .. } = self.purpose {
            return Ok(CoveredObjects::new());
        }
        self.retention.storage.find_packed_objects(self.tenant, candidates).await
    }

    /// Restores and reads the roots' lost objects, until all `candidates` are needed. Any of them may
    /// be a tree that a pack has, and a tombstone would keep that pack from restoring its entry.
    async fn restore_needed_objects(&mut self, candidates: &[Hash]) -> Result<(), JobError> {
        while candidates.iter().any(|hash| !self.needed.reasons.contains_key(hash))
            && let Some(result) = self.needed.restore_lost_objects(self.retention).await
        {
            result?;
        }
        Ok(())
    }

    /// Fails if a root names an object that is absent but was never removed. It may be a tree whose
    /// record returns later, and nobody has asked to remove its entries.
    fn check_absent_objects(&self) -> Result<(), JobError> {
        for hash in &self.needed.unread_hashes {
            if self.retention.control.read_tombstone(self.tenant, *hash)? == 0 {
                return Err(create_unavailable_error(format!("a root needs absent object {hash}")));
            }
        }
        Ok(())
    }

    /// Returns the `roots` of `pin` that may need one of `hashes` although no earlier retained job does.
    async fn list_uncovered_roots(
        &mut self,
        pin: u64,
        roots: &RootSet,
        hashes: &[Hash],
        coverage: &mut Coverage,
    ) -> Result<RootSet, JobError> {
        let (retention, tenant, no_jobs) = (self.retention, self.tenant, Set::default());
        let released_jobs = match (self.purpose, pin) {
            // A deletion can take an input from a base that a later job needs.
            (Purpose::Deletion { .. }, _) | (_, UNKNOWN_PIN | REPORT_PIN) => {
                return Ok(roots.clone());
            }
            (Purpose::Release { jobs, .. }, _) => jobs,
            (Purpose::Sweep { .. }, _) => &no_jobs,
        };
        // In a long history, the newest roots usually need all of `hashes`, which spares the checks.
        let unchecked_roots = roots.subtract_roots(&coverage.checked_roots);
        let newest_count = unchecked_roots.count_roots() / BASE_CHECKS_PER_ROOT;
        self.examine_roots(&roots.iter().rev().take(newest_count).collect(), hashes.to_vec())
            .await?;
        if hashes.iter().all(|hash| self.needed.reasons.contains_key(hash)) {
            return Ok(RootSet::default());
        }
        let list_roots = || retention.list_covered_roots(tenant, &unchecked_roots, released_jobs);
        coverage
            .covered_roots
            .add_roots(&retention.run_in_place(unchecked_roots.count_roots(), list_roots)?);
        coverage.checked_roots.add_roots(&unchecked_roots);
        let exceptions = retention.control.read_pin_roots(tenant, derive_exception_pin(pin))?;
        Ok(roots.subtract_roots(&coverage.covered_roots.subtract_roots(&exceptions)))
    }

    /// Reads `roots` until all `hashes` are needed. Returns the rest if a root was unreadable.
    async fn examine_roots(
        &mut self,
        roots: &RootSet,
        mut hashes: Vec<Hash>,
    ) -> Result<Option<(JobError, Vec<Hash>)>, JobError> {
        let (mut roots, mut error, mut group_length) = (roots.iter().rev().peekable(), None, 1);
        loop {
            while hashes.pop_if(|hash| self.needed.reasons.contains_key(hash)).is_some() {}
            if hashes.is_empty() || roots.peek().is_none() {
                return Ok(error.map(|error| (error, hashes)));
            }
            let (mut keys, mut objects) = (Vec::new(), Vec::new());
            for root in roots.by_ref().take(group_length) {
                let job = self.retention.read_retained_job(self.tenant, root)?;
                let key = (root, job.as_ref().is_some_and(|entry| entry.end.is_none()));
                if !self.examined_roots.contains_key(&key) {
                    objects.extend(self.retention.find_root_report(self.tenant, root)?);
                    objects.extend(self.retention.read_retained_ref(self.tenant, root)?);
                    let listing = match (&job, self.purpose) {
                        (Some(entry), Purpose::Release { jobs, .. })
                            if jobs.contains(&entry.id) =>
                        {
                            continue;
                        }
                        (Some(entry), _) => (self.list_kept_objects(entry).await)
                            .map_err(|error| describe_unreadable_job(entry.id, error)),
                        (None, _) => self.list_kept_trees(root),
                    };
                    self.examined_roots
                        .insert(key, listing.map(|listed| objects.extend(listed)).err());
                    keys.push(key);
                }
                error = error.or(self.examined_roots[&key].clone());
                if objects.len() >= MAX_GROUP_OBJECT_COUNT {
                    break;
                }
            }
            if let Err(group_error) = self.needed.add_objects(self.retention, objects).await {
                self.examined_roots
                    .extend(keys.into_iter().map(|key| (key, Some(group_error.clone()))));
                error = Some(group_error);
            }
            group_length = MAX_GROUP_ROOT_COUNT.min(4 * group_length);
        }
    }

    async fn list_kept_objects(&mut self, entry: &JobEntry) -> Result<Vec<NamedObject>, JobError> {
        // Only a deletion takes the inputs of steps that a retained job has not returned, unless it is shared.
        let is_deletion = matches!(self.purpose, Purpose::Deletion { .. });
        let is_shared = self.retention.control.get_shares().is_shared(self.tenant, entry.id);
        let scope = if is_deletion && !is_shared { InputScope::Needed } else { InputScope::All };
        self.retention.examined_root_count.fetch_add(1, Relaxed);
        let mut objects = self
            .retention
            .list_surviving_job_objects(entry, scope, &mut self.has_lost_attachment)
            .await?;
        if let (Purpose::Sweep { .. }, None) = (self.purpose, &entry.end) {
            let outputs = self.retention.list_known_outputs(entry).await?;
            let outputs = self.retention.read_granted_objects(self.tenant, &outputs).await?;
            objects.extend(
                outputs.into_iter().map(|output| (output.hash, DeletionStatus::Result(entry.id))),
            );
        }
        Ok(objects)
    }

    fn list_kept_trees(&self, root: Root) -> Result<Vec<NamedObject>, JobError> {
        let TreeRoot { epoch, is_input, mut trees } =
            self.retention.read_retained_trees(self.tenant, root)?;
        let is_given_up = match *self.purpose {
            Purpose::Deletion { max_epoch, .. } => epoch <= max_epoch,
            Purpose::Release { .. } | Purpose::Sweep { .. } => is_input,
        };
        trees.retain(|tree| !(is_given_up && self.given_up_trees.contains(tree)));
        // Among the candidates, only a tree that was uploaded after the deletion gets this status.
        Ok(trees.into_iter().map(|tree| (tree, DeletionStatus::UploadedLater)).collect())
    }
}

fn describe_unreadable_job(job: JobId, error: JobError) -> JobError {
    create_unavailable_error(format!(
        "job {job} may need these objects, and cannot be read: {error}; if it stays so, release it"
    ))
}
