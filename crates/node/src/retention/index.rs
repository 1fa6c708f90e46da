//! Builds the pins: an index from each object to the roots that may need it.
//!
//! A pin is a random number in an object's grant, which the control log maps to a set of roots. A
//! new root joins the sets of the pins that its objects have, and writes a new pin only to the rest.
//! A root keeps its objects from its own log entry on, so no job waits for the index.

use super::bases::derive_exception_pin;
use super::roots::{InputScope, MAX_GROUP_OBJECT_COUNT, MAX_GROUP_ROOT_COUNT, ReachedObjects};
use super::uploads::is_tree;
use super::{Retention, create_unavailable_error};
use crate::logging::LogError;
use crate::types::{JobError, JobOptions, JobSettings};
use hashfold_control::{Command, RetentionCommand, Root, RootSet, TreeRoot};
use hashfold_model::{Hash, JobId, Kind, Map, Set, TenantId};
use hashfold_replication::{Grant, GrantedObject, LocateError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

const TREES_PER_MIGRATED_ROOT: usize = 4096;
/// The pin of every stored report. Its roots are the jobs that have one.
pub(super) const REPORT_PIN: u64 = u64::MAX;
/// No object has this pin, and every removal reads its roots. One of their objects had no record, or
/// was a lost tree, description or report, when they were indexed. It can return from a pack, with a
/// node that was down, or with a rerun.
pub(super) const PARTIAL_PIN: u64 = u64::MAX - 1;

/// Keeps one node from indexing a root twice. Several nodes may, which only adds pins.
#[derive(Default)]
pub(crate) struct IndexLocks(Mutex<Map<TenantId, Arc<tokio::sync::Mutex<()>>>>);

struct RootContents {
    root: Root,
    hashes: Vec<Hash>,
    job: Option<(JobId, JobOptions)>,
    /// Whether `hashes` lacks what the job's lost description or report names.
    has_lost_attachment: bool,
}

/// The pin whose roots include the free jobs that were derived from `job`. No object has it.
pub(super) fn derive_parent_pin(job: JobId) -> u64 {
    Kind::Blob.hash_bytes(&job.0).get_prefix()
}

impl Retention {
    /// Puts the trees that the tenant uploaded before there were roots into roots. It is idempotent.
    pub(super) async fn migrate_trees(&self, tenant: TenantId) -> Result<(), JobError> {
        let status = self.control.get_retention_status(tenant);
        if !status.needs_migration {
            return Ok(());
        }
        let view = self.get_view();
        let trees =
            self.replication.list_uploaded_trees(tenant).await.map_err(create_unavailable_error)?;
        if !self.replication.is_view_current(&view).await {
            return Err(create_unavailable_error("the members changed while trees were listed"));
        }
        for trees in Vec::from_iter(trees).chunks(TREES_PER_MIGRATED_ROOT) {
            let command = RetentionCommand::AddTrees(TreeRoot {
                epoch: status.get_closed_epoch(),
                is_input: false,
                trees: trees.to_vec(),
            });
            self.control.propose(Command::Retention(tenant, command)).await?;
        }
        self.control.propose(Command::Retention(tenant, RetentionCommand::EndMigration)).await?;
        Ok(())
    }

    /// Indexes the tenant's tree roots and finished jobs. A root that fails does not stop the others.
    pub(super) async fn index_roots(&self, tenant: TenantId) -> Result<(), JobError> {
        let known_roots = self.control.get_retention_status(tenant).list_roots();
        let lock = self.index_locks.0.lock().entry(tenant).or_default().clone();
        let _lock = lock.lock().await;
        let indexed_roots =
            self.control.get_retention_status(tenant).retention.indexed_roots.clone();
        let mut roots = known_roots.subtract_roots(&indexed_roots).iter().peekable();
        let (mut group, mut object_count, mut result) = (Vec::new(), 0, Ok(()));
        while let Some(root) = roots.next() {
            match self.read_root_contents(tenant, root).await {
                Ok(Some(contents)) => {
                    object_count += contents.hashes.len();
                    group.push(contents);
                }
                Ok(None) => {}
                Err(error) => result = Err(error),
            }
            let is_full =
                group.len() >= MAX_GROUP_ROOT_COUNT || object_count >= MAX_GROUP_OBJECT_COUNT;
            if group.is_empty() || !is_full && roots.peek().is_some() {
                continue;
            }
            if let Err(error) = self.index_group(tenant, &group).await {
                self.control.wait_for_read_barrier().await?;
                result = Err(error);
                for contents in group.chunks(1).filter(|_| group.len() > 1) {
                    self.index_group(tenant, contents).await.log_error("index a group of roots");
                }
            }
            (group, object_count) = (Vec::new(), 0);
        }
        result
    }

    /// `None` for an unfinished job, whose results are not known yet.
    async fn read_root_contents(
        &self,
        tenant: TenantId,
        root: Root,
    ) -> Result<Option<RootContents>, JobError> {
        let Some(entry) = self.read_retained_job(tenant, root)? else {
            let mut hashes = self.read_retained_trees(tenant, root)?.trees;
            hashes.extend(self.read_retained_ref(tenant, root)?.map(|(hash, _)| hash));
            return Ok(Some(RootContents { root, hashes, job: None, has_lost_attachment: false }));
        };
        if entry.end.is_none() {
            return Ok(None);
        }
        let mut has_lost_attachment = false;
        let objects = self
            .list_surviving_job_objects(&entry, InputScope::All, &mut has_lost_attachment)
            .await?;
        let job = Some((entry.id, JobSettings::from_entry(&entry).options));
        Ok(Some(RootContents {
            root,
            hashes: objects.into_iter().map(|(hash, _)| hash).collect(),
            job,
            has_lost_attachment,
        }))
    }

    async fn index_group(&self, tenant: TenantId, group: &[RootContents]) -> Result<(), JobError> {
        let roots: RootSet = group.iter().map(|contents| contents.root).collect();
        let hashes: Vec<Hash> =
            group.iter().flat_map(|contents| &contents.hashes).copied().collect();
        let mut reached = ReachedObjects::new(tenant);
        let objects = reached.add_hashes(self, &hashes).await?;
        let jobs = group.iter().filter(|contents| contents.job.is_some());
        let named_hashes: Set<&Hash> = jobs.flat_map(|contents| &contents.hashes).collect();
        let trees = (objects.iter())
            .filter(|o| is_tree(o) && named_hashes.contains(&o.hash) && !self.may_be_upload(o));
        // A tree that stays unclassified only keeps its rebuilt entries beyond its release.
        let classifying = self.classify_trees(tenant, trees.map(|tree| tree.hash).collect());
        classifying.await.log_error("classify the trees of jobs");
        let mut pins = self.pin_objects(tenant, &roots, &hashes, reached, objects).await?;
        pins.extend(self.pin_reports(tenant, &roots).await?);
        if group.iter().any(|contents| contents.has_lost_attachment) {
            pins.insert(PARTIAL_PIN, roots.clone());
        }
        let (mut expiries, mut evaluations) = (Vec::new(), Vec::new());
        let mut parentless_evaluations = Vec::new();
        for RootContents { root, job, .. } in group {
            let Some((job, options)) = job else { continue };
            expiries.extend(options.expire_after_ms.map(|duration_ms| (*job, duration_ms)));
            if let Some(parent) = options.parent {
                evaluations.extend(self.read_evaluation(tenant, *root, &Set::default()).await?);
                pins.entry(derive_parent_pin(parent))
                    .or_default()
                    .add_roots(&RootSet::from_iter([*root]));
            } else if options.is_evaluation {
                let evaluation = self.read_evaluation(tenant, *root, &Set::default()).await?;
                parentless_evaluations.extend(evaluation);
            }
        }
        // Nobody has released the parents of these, so one whose steps no job has is kept.
        self.reassign_evaluations(tenant, parentless_evaluations, &Set::default()).await?;
        let unassigned = self.reassign_evaluations(tenant, evaluations, &Set::default()).await?;
        expiries.extend(unassigned.iter().map(|entry| (entry.id, 0)));
        let command =
            RetentionCommand::IndexRoots { roots, pins: pins.into_iter().collect(), expiries };
        self.control.propose(Command::Retention(tenant, command)).await?;
        Ok(())
    }

    /// Returns the pins for the stored reports of `roots`, each with its roots.
    async fn pin_reports(
        &self,
        tenant: TenantId,
        roots: &RootSet,
    ) -> Result<Vec<(u64, RootSet)>, JobError> {
        let (mut report_roots, mut hashes) = (Vec::new(), Vec::new());
        for root in roots.iter() {
            if let Some((hash, _)) = self.find_root_report(tenant, root)? {
                report_roots.push(root);
                hashes.push(hash);
            }
        }
        let objects = self.read_granted_objects(tenant, &hashes).await?;
        let mut pins =
            Vec::from_iter((objects.len() < hashes.len()).then(|| (PARTIAL_PIN, roots.clone())));
        if !objects.is_empty() {
            pins.push((REPORT_PIN, report_roots.into_iter().collect()));
            let grant = Grant::for_pin(tenant, REPORT_PIN);
            self.replication
                .extend_grants(objects, &grant)
                .await
                .map_err(create_unavailable_error)?;
        }
        Ok(pins)
    }

    /// Omits those of `hashes` that are not granted.
    pub(super) async fn read_granted_objects(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
    ) -> Result<Vec<GrantedObject>, JobError> {
        let results = self.replication.read_grants(tenant, hashes, false).await.into_iter();
        let results = results.filter(|result| !matches!(result, Err(LocateError::NotFound)));
        results.map(|result| result.map_err(create_unavailable_error)).collect()
    }

    /// Returns pins of which everything that `hashes` reach has one, or else also [`PARTIAL_PIN`],
    /// and those that record the base of `roots`. Each comes with the roots that join it.
    /// `reached` is their closure, and `objects` has the records that it has read.
    async fn pin_objects(
        &self,
        tenant: TenantId,
        roots: &RootSet,
        hashes: &[Hash],
        mut reached: ReachedObjects,
        mut objects: Vec<GrantedObject>,
    ) -> Result<BTreeMap<u64, RootSet>, JobError> {
        let reached_count = reached.hashes.len();
        let read_hashes: Set<Hash> =
            objects.iter().map(|object| object.hash).chain(hashes.iter().copied()).collect();
        reached.hashes.retain(|hash| !read_hashes.contains(hash));
        objects.extend(self.read_granted_objects(tenant, &reached.hashes).await?);

        // A pin that the log lacks may be on one replica only, so it covers nothing.
        let mut is_committed = BTreeMap::<u64, bool>::new();
        for pin in objects.iter().flat_map(|object| &object.get_grant().pins) {
            if !is_committed.contains_key(pin) {
                is_committed.insert(*pin, !self.control.read_pin_roots(tenant, *pin)?.is_empty());
            }
        }
        is_committed.retain(|_, is_committed| *is_committed);
        let mut pins = Vec::from_iter(is_committed.keys().copied());
        // A job without a base only makes searches longer.
        let base = self.select_base(tenant, roots, &objects, &pins).await;
        let base = base.log_error("select the base of a job").flatten();
        let is_exception =
            |pin: &u64| base.as_ref().is_none_or(|base| base.exception_pins.contains(pin));
        let mut exception_pins = Vec::from_iter(pins.iter().copied().filter(is_exception));

        let object_count = objects.len();
        objects.retain(|object| {
            !object.get_grant().pins.iter().any(|pin| is_committed.contains_key(pin))
        });
        tracing::debug!(tenant = tenant.0, object_count, new_pin_count = objects.len(), "pinning");
        let is_partial = object_count < reached_count || !reached.unread_hashes.is_empty();
        pins.extend(is_partial.then_some(PARTIAL_PIN));
        if !objects.is_empty() {
            let pin = Kind::Blob.hash_bytes(&self.create_job_seed()).get_prefix().max(1);
            let grant = Grant::for_pin(tenant, pin);
            self.replication
                .extend_grants(objects, &grant)
                .await
                .map_err(create_unavailable_error)?;
            pins.push(pin);
            exception_pins.push(pin);
        }
        pins.extend(exception_pins.into_iter().map(derive_exception_pin));
        let base_pins = base.into_iter().flat_map(|base| base.list_pins(roots));
        Ok(pins.into_iter().map(|pin| (pin, roots.clone())).chain(base_pins).collect())
    }
}
