//! What a root needs: the objects that it names, and everything that those reach.

use super::{DeletionStatus, Retention, create_unavailable_error};
use crate::logging::LogError;
use crate::services::{BackgroundReader, Reservation};
use crate::storage::ObjectStatus;
use crate::types::{Answer, JobError, JobSettings, list_needed_objects, list_outputs};
use hashfold_control::{Attachment, JobEntry, Lookup, Root, TreeRoot};
use hashfold_model::{GraphBuilder, Handle, Hash, Kind, Map, Outcome, Set, TenantId};
use hashfold_replication::{Effort, GrantedObject};
use hashfold_scheduler::mark_ancestors;
use std::sync::Arc;

/// Small roots are read in groups, which share their reads of records.
pub(super) const MAX_GROUP_ROOT_COUNT: usize = 256;
pub(super) const MAX_GROUP_OBJECT_COUNT: usize = 4096;

/// An object, and what a deletion reports if it is kept for this reason.
pub(crate) type NamedObject = (Hash, DeletionStatus);

/// The closure of the objects that were added so far.
pub(super) struct ReachedObjects {
    tenant: TenantId,
    /// In the order in which they were reached.
    pub hashes: Vec<Hash>,
    pub reasons: Map<Hash, DeletionStatus>,
    /// They may be trees, and be stored by the time that another root names them.
    pub unread_hashes: Set<Hash>,
    /// Those that were unread because their record or their copies may be lost.
    lost_hashes: Vec<Hash>,
    /// The lost objects for which every pack was searched.
    searched_hashes: Set<Hash>,
}

impl ReachedObjects {
    pub fn new(tenant: TenantId) -> Self {
        Self {
            tenant,
            hashes: Vec::new(),
            reasons: Map::default(),
            unread_hashes: Set::default(),
            lost_hashes: Vec::new(),
            searched_hashes: Set::default(),
        }
    }

    /// Returns whether the object remains to be read.
    pub fn insert_object(&mut self, (hash, reason): NamedObject) -> bool {
        let is_new = !self.reasons.contains_key(&hash);
        if is_new {
            self.reasons.insert(hash, reason);
            self.hashes.push(hash);
        }
        is_new || self.unread_hashes.remove(&hash)
    }

    pub async fn add_hashes(
        &mut self,
        retention: &Retention,
        hashes: &[Hash],
    ) -> Result<Vec<GrantedObject>, JobError> {
        self.add_objects(
            retention,
            hashes.iter().map(|hash| (*hash, DeletionStatus::Deleted)).collect(),
        )
        .await
    }

    /// Restores the lost objects that were reached so far, since any may be a tree that a pack has, and
    /// adds them. `None` if there is none.
    pub async fn restore_lost_objects(
        &mut self,
        retention: &Retention,
    ) -> Option<Result<Vec<GrantedObject>, JobError>> {
        let mut hashes = std::mem::take(&mut self.lost_hashes);
        hashes.retain(|hash| self.searched_hashes.insert(*hash));
        let hash = hashes.first()?;
        if retention.storage.restore_from_packs(self.tenant, hashes.clone()).await.has_failed {
            return Some(Err(create_unavailable_error(format!(
                "lost objects such as {hash} may contain these objects, and cannot be restored yet"
            ))));
        }
        Some(self.add_hashes(retention, &hashes).await)
    }

    /// Like [`Self::add_hashes`], also through the lost trees that packs restore. A failed restoration
    /// is no error, since full disks must not block the removal that frees them.
    pub async fn add_candidates(
        &mut self,
        retention: &Retention,
        hashes: &[Hash],
    ) -> Result<Vec<GrantedObject>, JobError> {
        let mut objects = self.add_hashes(retention, hashes).await?;
        while let Some(result) = self.restore_lost_objects(retention).await {
            objects.extend(result.log_error("list the entries of lost trees").unwrap_or_default());
        }
        Ok(objects)
    }

    /// Returns the records that it read: those of the new `objects`, and of the trees that they
    /// reach. An object that is lost or not granted reaches nothing. After an error, whatever does not
    /// depend on the unreadable object is added.
    pub async fn add_objects(
        &mut self,
        retention: &Retention,
        objects: Vec<NamedObject>,
    ) -> Result<Vec<GrantedObject>, JobError> {
        let new_objects = objects.into_iter().filter(|object| self.insert_object(*object));
        let mut level: Vec<Hash> = new_objects.map(|(hash, _)| hash).collect();
        let (mut granted_objects, mut unreadable_hashes) = (Vec::new(), Vec::new());
        while !level.is_empty() {
            let mut trees = Vec::new();
            let results = retention.storage.read_grant_statuses(self.tenant, &level, false).await;
            for (hash, result) in std::mem::take(&mut level).into_iter().zip(results) {
                match result {
                    ObjectStatus::Readable(object) => {
                        trees.extend(
                            Some(object.get_location()).filter(|at| at.handle.kind == Kind::Tree),
                        );
                        granted_objects.push(object);
                    }
                    ObjectStatus::Unreachable => unreadable_hashes.push(hash),
                    ObjectStatus::Lost => {
                        self.unread_hashes.insert(hash);
                        self.lost_hashes.push(hash);
                    }
                    ObjectStatus::Absent(_) => _ = self.unread_hashes.insert(hash),
                }
            }
            if trees.is_empty() {
                break;
            }
            retention
                .storage
                .fetch_or_restore_objects(self.tenant, &trees)
                .await
                .log_error("fetch the trees of a root");
            for (location, tree) in
                trees.iter().zip(retention.replication.fetch_trees(&trees).await)
            {
                let hash = location.handle.hash;
                let Some(tree) = tree else {
                    unreadable_hashes.push(hash);
                    continue;
                };
                for entry in tree.entries().iter().map(|entry| entry.handle) {
                    if self.insert_object((entry.hash, DeletionStatus::EntryOf(hash)))
                        && entry.kind == Kind::Tree
                    {
                        level.push(entry.hash);
                    }
                }
            }
        }
        if !unreadable_hashes.is_empty() {
            self.unread_hashes.extend(&unreadable_hashes);
            let lost_hashes = retention.storage.find_lost_objects(&unreadable_hashes).await;
            unreadable_hashes.retain(|hash| !lost_hashes.contains(hash));
            self.lost_hashes.extend(lost_hashes);
        }
        match unreadable_hashes.first() {
            Some(hash) => Err(create_unavailable_error(format!("object {hash} is unreachable"))),
            None => Ok(granted_objects),
        }
    }
}

/// Which of a finished job's inputs to list.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum InputScope {
    /// Those on which a published output depends. Later jobs can publish more of its outputs.
    Needed,
    All,
}

impl Retention {
    /// Keep the result for as long as the job's description or report is loaded.
    pub(super) async fn reserve_job_read(&self, entry: &JobEntry) -> Reservation {
        self.storage.reserve_job_read(BackgroundReader::Retention, entry).await
    }

    /// The job's description, attachments, inputs and results.
    pub(super) async fn list_job_objects(
        &self,
        entry: &JobEntry,
        scope: InputScope,
    ) -> Result<Vec<NamedObject>, JobError> {
        self.list_surviving_job_objects(entry, scope, &mut false).await
    }

    /// Sets `has_lost_attachment` if the job names fewer objects than it once did.
    /// No step can be executed again from a description that is lost, so that needs no inputs.
    pub(super) async fn list_surviving_job_objects(
        &self,
        entry: &JobEntry,
        scope: InputScope,
        has_lost_attachment: &mut bool,
    ) -> Result<Vec<NamedObject>, JobError> {
        let attachments = JobSettings::decode(entry.id, &entry.spec)?.options.attachments;
        let _memory = self.reserve_job_read(entry).await;
        let graph = match self.storage.load_any_job_graph(entry).await {
            // Its packs have the description, so a later attempt may restore it.
            Err(error)
                if self.storage.may_have_packed_description(entry).await
                    && !self.control.is_job_released(entry.spec.tenant, entry.id)? =>
            {
                return Err(error);
            }
            Err(_) if self.storage.is_attachment_lost(entry.id, &entry.spec.description).await => {
                *has_lost_attachment = true;
                Arc::new(GraphBuilder::default().finish().0)
            }
            result => result?,
        };
        let answers = match (self.storage.load_stored_report(entry).await, &entry.end) {
            (Err(_), Some(end)) if self.storage.is_attachment_lost(entry.id, &end.report).await => {
                *has_lost_attachment = true;
                Vec::new()
            }
            (result, _) => result?.outputs,
        };
        let mut results: Vec<Handle> = answers.iter().filter_map(Answer::get_result).collect();
        let mut keys: Vec<Hash> = answers.iter().map(|answer| answer.computation).collect();
        let outputs = list_outputs(&graph);
        // An unfinished or cancelled job reports no outputs, but may have published some.
        if answers.is_empty() {
            let hashes = self.storage.hash_description(graph.clone()).await.hashes;
            keys = outputs.iter().map(|step| hashes[*step as usize]).collect();
        }
        let mut is_needed =
            vec![entry.end.is_none() || scope == InputScope::All; graph.step_count()];
        let publications = self.control.read_local_publications(entry.spec.tenant, &keys)?;
        for (step, publication) in outputs.into_iter().zip(publications) {
            is_needed[step as usize] |= publication != Lookup::NotFound;
            if let (Lookup::Found(outcome), []) = (publication, &answers[..]) {
                results.extend(outcome.get_value());
            }
        }
        let results =
            results.into_iter().map(|result| (result.hash, DeletionStatus::Result(entry.id)));
        let inputs = self.run_in_place(graph.step_count(), || {
            mark_ancestors(&graph, &mut is_needed);
            list_needed_objects(&graph, &is_needed)
        });
        let used_hashes = inputs
            .into_iter()
            .map(|(_, hash)| hash)
            .chain(find_description_hash(entry))
            .chain(attachments);
        Ok(results
            .chain(used_hashes.map(|hash| (hash, DeletionStatus::UsedByJob(entry.id))))
            .collect())
    }

    /// The values that are recorded or published for the job's outputs, which it may have stored.
    pub(super) async fn list_known_outputs(&self, entry: &JobEntry) -> Result<Vec<Hash>, JobError> {
        let _memory = self.reserve_job_read(entry).await;
        let description =
            self.storage.hash_description(self.storage.load_any_job_graph(entry).await?).await;
        let outputs = list_outputs(&description.graph).into_iter();
        let keys: Vec<Hash> = outputs.map(|step| description.hashes[step as usize]).collect();
        let records = self.replication.read_step_records(&keys, Effort::Thorough).await;
        let recorded = records.iter().flatten().flat_map(|record| &record.evidence);
        // A conflict under a resolved key is not recorded under the computation hash.
        let faults = self.get_faults();
        let disputed = keys.iter().filter_map(|key| faults.find(key)).flat_map(|f| &f.evidence);
        let mut outcomes: Vec<Outcome> =
            recorded.chain(disputed).map(|item| item.outcome).collect();
        for publication in self.control.read_local_publications(entry.spec.tenant, &keys)? {
            if let Lookup::Found(outcome) = publication {
                outcomes.push(outcome);
            }
        }
        Ok(outcomes.iter().filter_map(|outcome| Some(outcome.get_value()?.hash)).collect())
    }

    /// The stored report of the root's job, which outlasts the job's release: it holds the bill.
    pub(super) fn find_root_report(
        &self,
        tenant: TenantId,
        root: Root,
    ) -> Result<Option<NamedObject>, JobError> {
        let Root::Job(ordinal) = root else { return Ok(None) };
        let entry = self.control.read_job_root(tenant, ordinal)?;
        let hash = entry.end.as_ref().and_then(|end| find_stored_hash(&end.report));
        Ok(hash.map(|hash| (hash, DeletionStatus::UsedByJob(entry.id))))
    }

    /// The stored keys of the payments that are not verified yet. They outlast a job's release.
    pub(super) fn list_provisional_charges(
        &self,
        tenant: TenantId,
    ) -> Result<Vec<NamedObject>, JobError> {
        let (queue, mut objects) = (self.control.get_provisional_queue(tenant), Vec::new());
        for queue_index in queue.verified_count..queue.added_count {
            if let Some(payment) = self.control.read_provisional_payment(tenant, queue_index)?
                && let Some(hash) = find_stored_hash(&payment.charges)
            {
                objects.push((hash, DeletionStatus::UsedByJob(payment.job)));
            }
        }
        Ok(objects)
    }

    /// The root's job, unless the root is no job or is released.
    pub(super) fn read_retained_job(
        &self,
        tenant: TenantId,
        root: Root,
    ) -> Result<Option<JobEntry>, JobError> {
        let Root::Job(ordinal) = root else { return Ok(None) };
        let entry = self.control.read_job_root(tenant, ordinal)?;
        Ok((!self.control.is_job_released(tenant, entry.id)?).then_some(entry))
    }

    /// The root without the trees that were removed since their upload. That of a job or ref has none.
    pub(super) fn read_retained_trees(
        &self,
        tenant: TenantId,
        root: Root,
    ) -> Result<TreeRoot, JobError> {
        let Root::Trees(ordinal) = root else { return Ok(TreeRoot::default()) };
        let (root, mut trees) = (self.control.read_tree_root(tenant, ordinal)?, Vec::new());
        for tree in root.trees {
            if self.control.read_tombstone(tenant, tree)? <= root.epoch {
                trees.push(tree);
            }
        }
        Ok(TreeRoot { trees, ..root })
    }
}

pub(super) fn find_description_hash(entry: &JobEntry) -> Option<Hash> {
    find_stored_hash(&entry.spec.description)
}

pub(super) fn find_stored_hash(attachment: &Attachment) -> Option<Hash> {
    match attachment {
        Attachment::Stored(handle) => Some(handle.hash),
        Attachment::Inline(_) => None,
    }
}
