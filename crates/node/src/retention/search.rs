//! Finds which candidates of a removal some root still needs.
//!
//! It reads the roots that are not indexed yet, and those of the candidates' pins, newest first,
//! until each candidate is known to be needed. A later call reads only the roots that are new or
//! unfinished.

use super::index::PARTIAL_PIN;
use super::roots::{
    InputScope, MAX_GROUP_OBJECT_COUNT, MAX_GROUP_ROOT_COUNT, NamedObject, ReachedObjects,
};
use super::{DeletionStatus, Retention, create_unavailable_error};
use crate::types::JobError;
use hashfold_control::{JobEntry, Root, RootSet, TreeRoot};
use hashfold_model::{Hash, JobId, Kind, Map, Member, Set, TenantId};
use hashfold_replication::{GrantState, LocateError, UNKNOWN_PIN};
use std::collections::BTreeMap;

/// What a removal gives up.
pub(super) enum Purpose {
    /// Uploads of at most `max_epoch`. A later one follows the deletion, so a delayed copy of the
    /// request cannot remove it. Without `is_recursive`, the entries of a tree become uploads.
    Deletion { max_epoch: u64, is_recursive: bool },
    /// These jobs with their inputs, and no upload.
    Release(Set<JobId>),
    /// These inputs, and no job or upload. It spares what unfinished jobs have stored so far.
    Sweep { inputs: Set<Hash> },
}

#[derive(Default)]
pub(super) struct Verdict {
    pub statuses: Map<Hash, DeletionStatus>,
    pub removable_hashes: Vec<Hash>,
    pub removable_bytes: u64,
    /// The candidates whose grants have an epoch that this node's log had not reached.
    pub future_epochs: Vec<(Hash, u64)>,
}

pub(super) struct RootSearch<'a> {
    retention: &'a Retention,
    tenant: TenantId,
    purpose: &'a Purpose,
    /// An upload of a later epoch is concurrent with this removal.
    initial_epoch: u64,
    /// The epochs of grants from log entries that a rollback has lost. They precede this attempt.
    pub lost_epochs: Map<Hash, u64>,
    /// The candidates that their own upload does not keep.
    given_up_trees: Set<Hash>,
    needed: ReachedObjects,
    /// The lost objects for which every pack was searched.
    searched_hashes: Set<Hash>,
    /// Each root that was read, whether it was an unfinished job then, and what went wrong.
    examined_roots: Map<(Root, bool), Option<JobError>>,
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
            given_up_trees,
            needed,
            searched_hashes: Set::default(),
            examined_roots,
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
        for (hash, result) in
            candidates.iter().zip(retention.replication.read_grants(tenant, candidates, true).await)
        {
            let object = match result {
                Ok(object) => object,
                Err(LocateError::Unavailable) => {
                    return Err(create_unavailable_error(format!(
                        "the record of object {hash} is unreachable"
                    )));
                }
                Err(_) => {
                    verdict.statuses.insert(*hash, DeletionStatus::NotFound);
                    if self.needs_tombstone_while_absent(hash) {
                        verdict.removable_hashes.push(*hash);
                    }
                    continue;
                }
            };
            let future_epoch = object.get_grant().get_latest_epoch().filter(|e| *e > status.epoch);
            verdict.future_epochs.extend(future_epoch.map(|epoch| (*hash, epoch)));
            let is_given_up = match *self.purpose {
                Purpose::Release(_) | Purpose::Sweep { .. }
                    if object.may_be_upload(retention.storage.may_have_lost_record(hash)) =>
                {
                    false
                }
                Purpose::Sweep { ref inputs } => {
                    object.is_complete
                        && (object.state == GrantState::HeldForRoot || inputs.contains(hash))
                }
                Purpose::Release(_) if !object.is_complete => {
                    let message =
                        format!("an upload of object {hash} may be on nodes that are down");
                    return Err(create_unavailable_error(message));
                }
                Purpose::Release(_) => true,
                // A tree's later upload is a root, which keeps it.
                Purpose::Deletion { .. } if object.get_location().handle.kind == Kind::Tree => true,
                Purpose::Deletion { max_epoch, .. }
                    if object.get_grant().get_sending_epoch()
                        > Some(self.get_max_deletable_epoch(hash, max_epoch)) =>
                {
                    false
                }
                Purpose::Deletion { max_epoch, .. }
                    if !object.is_complete && max_epoch < self.initial_epoch =>
                {
                    let message =
                        format!("a later upload of object {hash} may be on nodes that are down");
                    return Err(create_unavailable_error(message));
                }
                Purpose::Deletion { .. } => true,
            };
            let status =
                if is_given_up { DeletionStatus::Deleted } else { DeletionStatus::UploadedLater };
            verdict.statuses.insert(*hash, status);
            if is_given_up && object.get_location().handle.kind == Kind::Tree {
                self.given_up_trees.insert(*hash);
            }
            objects.extend(is_given_up.then_some(object));
        }

        for object in retention.list_provisional_charges(tenant)? {
            self.needed.insert_object(object);
        }
        let mut pinned_hashes = BTreeMap::<u64, Vec<Hash>>::new();
        for object in &objects {
            // A record that was written again after its loss lacks the pins of earlier roots.
            let has_all_pins =
                object.is_complete && !retention.storage.may_have_lost_record(&object.hash);
            let pins = if has_all_pins { &object.get_grant().pins[..] } else { &[UNKNOWN_PIN] };
            pins.iter().for_each(|pin| pinned_hashes.entry(*pin).or_default().push(object.hash));
        }
        let mut doubts = Vec::new();
        for (pin, hashes) in pinned_hashes {
            let roots = match pin {
                UNKNOWN_PIN => status.list_roots(),
                _ => retention.control.read_pin_roots(tenant, pin)?,
            };
            doubts.extend(self.examine_roots(&roots, hashes).await?);
        }
        let hashes = Vec::from_iter(objects.iter().map(|object| object.hash));
        let mut unpinned_roots = status.list_unindexed_roots();
        unpinned_roots.add_roots(&retention.control.read_pin_roots(tenant, PARTIAL_PIN)?);
        doubts.extend(self.examine_roots(&unpinned_roots, hashes.clone()).await?);
        self.restore_needed_objects(&hashes).await?;
        if let Purpose::Sweep { .. } = self.purpose {
            self.check_absent_objects()?;
        }
        for (error, hashes) in doubts {
            if hashes.iter().any(|hash| !self.needed.reasons.contains_key(hash)) {
                return Err(error);
            }
        }

        for object in &objects {
            if let Some(reason) = self.needed.reasons.get(&object.hash) {
                verdict.statuses.insert(object.hash, *reason);
            } else {
                verdict.removable_hashes.push(object.hash);
                verdict.removable_bytes += object.get_stored_bytes();
            }
        }
        Ok(verdict)
    }

    /// The latest upload of `hash` that a deletion gives up. Once `max_epoch` has ended, another
    /// attempt may have been confirmed, and an upload of a lost epoch may have followed it.
    fn get_max_deletable_epoch(&self, hash: &Hash, max_epoch: u64) -> u64 {
        match self.lost_epochs.get(hash) {
            Some(lost_epoch) if max_epoch >= self.initial_epoch => max_epoch.max(*lost_epoch),
            _ => max_epoch,
        }
    }

    /// Whether a silent node may have the record of a failed upload, which this deletion must revoke.
    /// No root needs an absent object, unless its record was lost and a pack can restore it.
    fn needs_tombstone_while_absent(&self, hash: &Hash) -> bool {
        let (retention, position) = (self.retention, hash.get_prefix());
        // A member that is down stops being a candidate once it is repaired, but keeps its records.
        let is_silent =
            |member: &Member| !member.is_up || !retention.transport.is_reachable(member.index);
        matches!(self.purpose, Purpose::Deletion { .. })
            && retention.get_view().members().iter().any(is_silent)
            && retention.maintenance.find_losses().is_some_and(|losses| !losses.was_lost(position))
    }

    /// Restores and reads the roots' lost objects, until all `candidates` are needed. Any of them may
    /// be a tree that a pack has, and a tombstone would keep that pack from restoring its entry.
    async fn restore_needed_objects(&mut self, candidates: &[Hash]) -> Result<(), JobError> {
        while candidates.iter().any(|hash| !self.needed.reasons.contains_key(hash)) {
            let mut hashes = std::mem::take(&mut self.needed.lost_hashes);
            hashes.retain(|hash| self.searched_hashes.insert(*hash));
            let Some(hash) = hashes.first() else { break };
            let restoring = self.retention.storage.restore_from_packs(self.tenant, hashes.clone());
            if restoring.await.has_failed {
                return Err(create_unavailable_error(format!(
                    "lost objects such as {hash} may contain these objects, and cannot be restored yet"
                )));
            }
            self.needed.add_hashes(self.retention, &hashes).await?;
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
                    let listing = match (&job, self.purpose) {
                        (Some(entry), Purpose::Release(jobs)) if jobs.contains(&entry.id) => {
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

    async fn list_kept_objects(&self, entry: &JobEntry) -> Result<Vec<NamedObject>, JobError> {
        // Only a deletion takes the inputs of steps that a retained job has not returned.
        let is_deletion = matches!(self.purpose, Purpose::Deletion { .. });
        let scope = if is_deletion { InputScope::Needed } else { InputScope::All };
        let mut objects = self.retention.list_job_objects(entry, scope).await?;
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
            Purpose::Release(_) | Purpose::Sweep { .. } => is_input,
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
