//! Uploads and reads that are ordered with the tenant's removals.

use super::Retention;
use super::guard::{
    MAX_ATTEMPT_COUNT, MAX_ENTRY_HASH_COUNT, RemovalCheck, RemovalGuard, create_contention_error,
};
use super::roots::ReachedObjects;
use crate::types::JobError;
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use hashfold_control::{Command, EpochToken, RetentionCommand, TreeRoot};
use hashfold_model::{
    Handle, Hash, Kind, Location, MODULE_HEADER, NodeList, Object, Position, Set, TenantId, Tree,
    TreeEntry,
};
use hashfold_replication::{ExpectedBlob, Grant, GrantState, GrantedObject, StoreError};
use tokio::time::Instant;

/// Who sends objects, and for how long.
#[derive(Clone, Copy, Debug)]
pub struct Uploader {
    pub tenant: TenantId,
    /// The objects are a job's inputs, which the release of their last job removes.
    pub is_input: bool,
    /// The [`EpochToken`] before the client's first attempt. The upload fails if one of its objects was
    /// removed since, because it may be a delayed attempt that nobody awaits.
    pub client_epoch: Option<u64>,
}

/// An upload that stays until it is deleted.
impl From<TenantId> for Uploader {
    fn from(tenant: TenantId) -> Self {
        Self { tenant, is_input: false, client_epoch: None }
    }
}

impl Uploader {
    pub fn create_grant(self, epoch: u64) -> Grant {
        match self.is_input {
            true => Grant::for_input(self.tenant, epoch),
            false => Grant::for_upload(self.tenant, epoch),
        }
    }
}

pub(super) fn is_tree(object: &GrantedObject) -> bool {
    object.get_location().handle.kind == Kind::Tree
}

/// The blobs among `objects`, each with whether its record shows that a job has stored it. The log
/// has every uploaded tree, as a root.
fn classify_blobs(objects: &[GrantedObject]) -> Vec<(Hash, bool)> {
    let blobs = objects.iter().filter(|object| !is_tree(object));
    blobs.map(|blob| (blob.hash, blob.is_held_for_job())).collect()
}

fn convert_error(error: impl std::fmt::Display) -> StoreError {
    tracing::debug!(%error, "cannot order an upload with removals");
    StoreError::Unavailable
}

impl Retention {
    /// Stores an upload durably. Each entry of a tree must be granted already or be among `objects`.
    /// If one is deleted meanwhile, the call fails with `UnknownEntry`.
    pub async fn upload_objects(
        &self,
        uploader: impl Into<Uploader>,
        objects: Vec<(Object, Position)>,
    ) -> Result<(), StoreError> {
        let uploader @ Uploader { tenant, .. } = uploader.into();
        let (trees, blobs): (Vec<_>, Vec<_>) =
            objects.into_iter().partition(|(object, _)| object.handle().kind == Kind::Tree);
        if !blobs.is_empty() {
            let started_at = Instant::now();
            let handles: Vec<Handle> = blobs.iter().map(|(blob, _)| blob.handle()).collect();
            let guard = self.create_blob_guard(uploader, handles.iter().map(|h| h.hash)).await?;
            let modules = blobs.iter().filter(|(blob, _)| blob.bytes().starts_with(MODULE_HEADER));
            let modules: Vec<_> =
                modules.map(|(blob, position)| (blob.handle(), *position)).collect();
            let (select_grant, mut batches) =
                (self.create_grant_selector(uploader, guard.epoch), Vec::<(Grant, Vec<_>)>::new());
            for (blob, position) in blobs {
                let grant = select_grant(Some(blob.handle().hash));
                match batches.iter_mut().find(|(known, _)| *known == grant) {
                    Some((_, batch)) => batch.push((blob, position)),
                    None => batches.push((grant, vec![(blob, position)])),
                }
            }
            for (grant, batch) in batches {
                self.replication.store_granted_objects(&grant, batch).await?;
            }
            for (module, position) in modules {
                self.worker.start_precompilation(tenant, module, position);
            }
            self.confirm_upload(uploader, guard, &handles, started_at).await?;
        }
        if trees.is_empty() { Ok(()) } else { self.upload_trees(uploader, trees).await }
    }

    /// Stores a blob of any size with bounded memory.
    pub async fn upload_stream(
        &self,
        uploader: impl Into<Uploader>,
        position: Position,
        expected: impl Into<ExpectedBlob>,
        body: impl Stream<Item = std::io::Result<Bytes>> + Send,
    ) -> Result<Handle, StoreError> {
        let uploader @ Uploader { tenant, .. } = uploader.into();
        let (expected, started_at) = (expected.into(), Instant::now());
        let guard = self.create_blob_guard(uploader, expected.hash).await?;
        // Without a hash no tombstone can be read yet, so any after `client_epoch` must revoke it.
        let unchecked_epoch =
            self.resolve_client_epoch(uploader).filter(|_| expected.hash.is_none());
        let epoch = guard.epoch.min(unchecked_epoch.unwrap_or(u64::MAX));
        let grant = self.create_grant_selector(uploader, epoch)(expected.hash);
        let mut header = Vec::new();
        let body = body.inspect_ok(|bytes| {
            header.extend(bytes.iter().copied().take(MODULE_HEADER.len() - header.len()))
        });
        let handle = self.replication.store_stream(&grant, position, expected, body).await?;
        self.check_client_epoch(uploader, guard, [handle.hash])?;
        if header == MODULE_HEADER {
            self.worker.start_precompilation(tenant, handle, position);
        }
        self.confirm_upload(uploader, guard, &[handle], started_at).await.map(|()| handle)
    }

    /// Like [`Self::upload_stream`], for a blob whose bytes the cluster has at `location`.
    pub async fn upload_stored_blob(
        &self,
        uploader: Uploader,
        location: Location,
    ) -> Result<Handle, StoreError> {
        let (handle, started_at) = (location.handle, Instant::now());
        let guard = self.create_upload_guard(uploader, [handle.hash]).await?;
        let grant = self.create_grant_selector(uploader, guard.epoch)(Some(handle.hash));
        for result in self.replication.persist_objects(grant, vec![location]).await {
            result.map_err(convert_error)?;
        }
        self.confirm_upload(uploader, guard, &[handle], started_at).await.map(|()| handle)
    }

    /// Returns a function from a blob's hash, if that is known, to its grant. An input may replace an
    /// upload whose record is lost, and must then outlast its job. The log has every uploaded tree.
    fn create_grant_selector(
        &self,
        uploader: Uploader,
        epoch: u64,
    ) -> impl Fn(Option<Hash>) -> Grant {
        let Uploader { tenant, is_input, .. } = uploader;
        let predicate = is_input.then(|| self.storage.create_hidden_upload_predicate(tenant));
        move |hash| match predicate.as_ref().is_some_and(|may_be_upload| may_be_upload(hash)) {
            true => Grant::for_possible_upload(tenant, epoch),
            false => uploader.create_grant(epoch),
        }
    }

    /// A grant or root of an older epoch than a confirmed deletion would not withstand a delayed
    /// attempt of that deletion, so the epoch is read after a barrier.
    async fn create_upload_guard(
        &self,
        uploader: Uploader,
        hashes: impl IntoIterator<Item = Hash>,
    ) -> Result<RemovalGuard, StoreError> {
        let epoch = self.read_upload_epoch(uploader.tenant).await.map_err(convert_error)?;
        let guard = RemovalGuard { tenant: uploader.tenant, epoch };
        self.check_client_epoch(uploader, guard, hashes).map(|()| guard)
    }

    /// Like [`Self::create_upload_guard`]. The client's epoch was read after a barrier, so a node that
    /// has reached it needs none: the request might as well have been delayed after that barrier.
    async fn create_blob_guard(
        &self,
        uploader: Uploader,
        hashes: impl IntoIterator<Item = Hash>,
    ) -> Result<RemovalGuard, StoreError> {
        let guard = RemovalGuard::new(self, uploader.tenant);
        let resolve_token =
            |token| self.control.resolve_epoch_token(guard.tenant, EpochToken(token));
        let client_epoch = uploader.client_epoch.and_then(resolve_token);
        let has_reached_epoch = client_epoch.is_some_and(|epoch| epoch <= guard.epoch);
        match has_reached_epoch && self.control.is_in_generation(uploader.tenant) {
            true => self.check_client_epoch(uploader, guard, hashes).map(|()| guard),
            false => self.create_upload_guard(uploader, hashes).await,
        }
    }

    /// The last epoch of this log that precedes the client's first attempt. Any removal may follow a token
    /// of an unknown generation. Call it after the guard's creation.
    fn resolve_client_epoch(&self, uploader: Uploader) -> Option<u64> {
        let token = EpochToken(uploader.client_epoch?);
        Some(self.control.resolve_epoch_token(uploader.tenant, token).unwrap_or(0))
    }

    /// Call it before each grant in the guard's epoch, which only a later removal revokes.
    fn check_client_epoch(
        &self,
        uploader: Uploader,
        RemovalGuard { tenant, epoch }: RemovalGuard,
        hashes: impl IntoIterator<Item = Hash>,
    ) -> Result<(), StoreError> {
        let Some(client_epoch) = self.resolve_client_epoch(uploader).filter(|e| *e < epoch) else {
            return Ok(());
        };
        for hash in hashes {
            if self.control.read_tombstone(tenant, hash).map_err(convert_error)? > client_epoch {
                return Err(StoreError::Removed(hash));
            }
        }
        Ok(())
    }

    async fn confirm_upload(
        &self,
        uploader: Uploader,
        guard: RemovalGuard,
        blobs: &[Handle],
        started_at: Instant,
    ) -> Result<(), StoreError> {
        let renewal = self.renew_announced_blobs(uploader, guard, blobs, started_at);
        let logging = self.log_blob_grants(uploader, guard, blobs);
        let (renewal, logging) = tokio::join!(biased; renewal, logging);
        renewal.and(logging)
    }

    /// Logs what must outlast the records of `blobs`, which were granted in the guard's epoch.
    async fn log_blob_grants(
        &self,
        uploader: Uploader,
        guard: RemovalGuard,
        blobs: &[Handle],
    ) -> Result<(), StoreError> {
        let hashes = Vec::from_iter(blobs.iter().map(|blob| blob.hash));
        self.log_regrants(guard, &hashes).await.map_err(convert_error)?;
        if uploader.is_input {
            return Ok(());
        }
        let results = self.replication.read_grants(guard.tenant, &hashes, false).await.into_iter();
        let job_flags = results.map(|result| result.map_or(true, |blob| blob.is_held_for_job()));
        let blobs = hashes.into_iter().zip(job_flags).collect();
        self.log_uploads(guard, blobs).await.map_err(convert_error)
    }

    /// Logs the upload of those `blobs` that a job may have stored too. A pack or a classified tree may
    /// list them as inputs or results, which a release would remove after the loss of their records.
    async fn log_uploads(
        &self,
        guard: RemovalGuard,
        mut blobs: Vec<(Hash, bool)>,
    ) -> Result<(), JobError> {
        // A record that replaces a lost one does not show that a job has stored the blob.
        blobs.retain(|(hash, is_held_for_job)| {
            *is_held_for_job || self.storage.may_have_lost_record(hash)
        });
        self.commit_uploads(guard, blobs.into_iter().map(|(hash, _)| hash).collect()).await
    }

    pub(super) async fn commit_uploads(
        &self,
        RemovalGuard { tenant, epoch }: RemovalGuard,
        mut hashes: Vec<Hash>,
    ) -> Result<(), JobError> {
        hashes
            .retain(|hash| !matches!(self.control.read_logged_upload(tenant, *hash), Ok(Some(_))));
        for hashes in hashes.chunks(MAX_ENTRY_HASH_COUNT) {
            let command = RetentionCommand::AddUploads { epoch, hashes: hashes.to_vec() };
            self.control.propose(Command::Retention(tenant, command)).await?;
        }
        Ok(())
    }

    /// Grants those of `blobs` again that a removal may have revoked because it missed their upload.
    async fn renew_announced_blobs(
        &self,
        uploader: Uploader,
        mut guard: RemovalGuard,
        blobs: &[Handle],
        started_at: Instant,
    ) -> Result<(), StoreError> {
        let mut blobs = blobs.to_vec();
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.control.wait_for_deferred_barrier(started_at).await.map_err(convert_error)?;
            let hashes: Vec<Hash> = blobs.iter().map(|blob| blob.hash).collect();
            let RemovalCheck { announced_hashes, next_guard, .. } =
                self.check_removals(guard, &hashes).await.map_err(convert_error)?;
            guard = next_guard;
            let announced_hashes = Set::from_iter(announced_hashes);
            blobs.retain(|blob| announced_hashes.contains(&blob.hash));
            if blobs.is_empty() {
                return Ok(());
            }
            self.check_client_epoch(uploader, guard, blobs.iter().map(|blob| blob.hash))?;
            let locations =
                blobs.iter().map(|blob| Location { handle: *blob, holders: NodeList::new() });
            let grant = uploader.create_grant(guard.epoch);
            for result in self.replication.persist_objects(grant, locations.collect()).await {
                result.map_err(convert_error)?;
            }
            self.log_blob_grants(uploader, guard, &blobs).await?;
        }
        Err(StoreError::Unavailable)
    }

    /// A tree counts as uploaded only once it is in a root, so that no client skips it before.
    async fn upload_trees(
        &self,
        uploader @ Uploader { tenant, .. }: Uploader,
        trees: Vec<(Object, Position)>,
    ) -> Result<(), StoreError> {
        let tree_hashes: Vec<Hash> = trees.iter().map(|(tree, _)| tree.handle().hash).collect();
        let mut stored_entries = Vec::new();
        let size_bytes: usize = trees.iter().map(|(tree, _)| tree.bytes().len()).sum();
        let mut stored_subtrees = Vec::new();
        self.run_in_place(size_bytes / size_of::<Handle>(), || {
            let sent_hashes = Set::from_iter(tree_hashes.iter().copied());
            for (hash, (tree, _)) in tree_hashes.iter().zip(&trees) {
                let Ok(tree) = Tree::decode(tree.bytes()) else { continue };
                for entry in tree.entries() {
                    if sent_hashes.contains(&entry.handle.hash) {
                        continue;
                    }
                    stored_entries.push(entry.handle.hash);
                    if entry.handle.kind == Kind::Tree {
                        stored_subtrees.push((*hash, entry.clone()));
                    }
                }
            }
        });
        for _ in 0..MAX_ATTEMPT_COUNT {
            let guard @ RemovalGuard { epoch, .. } =
                self.create_upload_guard(uploader, tree_hashes.iter().copied()).await?;
            self.replication
                .store_granted_objects(&Grant::for_root(tenant, epoch), trees.clone())
                .await?;
            let mut hashes = self.list_subtree_entries(tenant, &stored_subtrees).await?;
            // The root would keep a borrowed entry beyond the share and the tenant's jobs.
            hashes.extend(&stored_entries);
            self.refuse_borrowed_objects(tenant, &hashes).await.map_err(|error| match error {
                JobError::Refused(message) => StoreError::Refused(message),
                error => convert_error(error),
            })?;
            hashes.extend(&tree_hashes);
            match self.add_tree_roots(uploader, guard, &tree_hashes, &hashes).await {
                Ok(()) => return Ok(()),
                Err(JobError::UnknownObjects(_)) => {}
                Err(error) => return Err(convert_error(error)),
            }
        }
        Err(StoreError::Unavailable)
    }

    /// The entries to guard below `subtrees`, which are listed with their parents. A subtree that a
    /// failed upload left is in no root, and counts as unknown if it has lost an entry.
    async fn list_subtree_entries(
        &self,
        tenant: TenantId,
        subtrees: &[(Hash, TreeEntry)],
    ) -> Result<Vec<Hash>, StoreError> {
        let hashes = Vec::from_iter(subtrees.iter().map(|(_, entry)| entry.handle.hash));
        // Another upload may store the lost entry again between the two checks.
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.list_checked_entries(tenant, &hashes).await {
                Err(JobError::UnknownObjects(_)) => {}
                result => return result.map_err(convert_error),
            }
            for (tree, TreeEntry { name, handle }) in subtrees {
                let result = self.list_checked_entries(tenant, &[handle.hash]).await;
                if matches!(result, Err(JobError::UnknownObjects(_))) {
                    let (tree, name, entry) = (*tree, name.clone(), *handle);
                    return Err(StoreError::UnknownEntry { tree, name, entry });
                }
            }
        }
        Err(StoreError::Unavailable)
    }

    async fn add_tree_roots(
        &self,
        uploader: Uploader,
        guard: RemovalGuard,
        trees: &[Hash],
        guarded_hashes: &[Hash],
    ) -> Result<(), JobError> {
        let (tenant, epoch) = (guard.tenant, guard.epoch);
        for trees in trees.chunks(MAX_ENTRY_HASH_COUNT) {
            let root = TreeRoot { epoch, is_input: uploader.is_input, trees: trees.to_vec() };
            let command = RetentionCommand::AddTrees(root);
            let commands = vec![Command::Retention(tenant, command)];
            self.propose_root(guard, guarded_hashes, None, commands, |_, _| {}).await??;
        }
        let mut objects = Vec::new();
        for (hash, result) in
            trees.iter().zip(self.replication.read_grants(tenant, trees, false).await)
        {
            // Another upload may have granted a removed tree again, but this root does not keep it.
            if self.control.read_tombstone(tenant, *hash)? > epoch {
                return Err(JobError::UnknownObjects(vec![*hash]));
            }
            objects.push(result.map_err(super::create_unavailable_error)?);
        }
        let grant = uploader.create_grant(epoch);
        self.replication
            .extend_grants(objects, &grant)
            .await
            .map_err(super::create_unavailable_error)
    }

    /// Those of `hashes` that the tenant need not upload. `confirms_all` also confirms their copies.
    /// The caller skips them, so for an upload they count as uploaded in the current epoch.
    pub async fn find_uploaded_objects(
        &self,
        uploader: impl Into<Uploader>,
        hashes: &[Hash],
        confirms_all: bool,
    ) -> Result<Set<Hash>, JobError> {
        let uploader @ Uploader { tenant, .. } = uploader.into();
        let guard = RemovalGuard::new(self, tenant);
        let state = if uploader.is_input { GrantState::Input } else { GrantState::Uploaded };
        let finding = self.replication.find_uploaded_objects(tenant, hashes, state, confirms_all);
        let (mut uploaded_hashes, epoch) =
            tokio::join!(biased; finding, self.read_upload_epoch(tenant));
        let epoch = epoch?;
        // The removal of a tree may have revoked its entries, which the caller would skip too.
        uploaded_hashes.retain(|hash| !self.is_granted_by_lost_entries(tenant, *hash));
        if !uploader.is_input && !uploaded_hashes.is_empty() {
            self.renew_uploads(RemovalGuard { tenant, epoch }, &mut uploaded_hashes).await?;
        }
        for hash in self.check_removals(guard, hashes).await?.announced_hashes {
            uploaded_hashes.remove(&hash);
        }
        // An earlier attempt may have failed between its grant and its log entry.
        self.log_regrants(guard, &Vec::from_iter(uploaded_hashes.iter().copied())).await?;
        Ok(uploaded_hashes)
    }

    /// Raises the uploads `hashes` to the guard's epoch, and drops those that it cannot raise. The
    /// caller must then check the announcements.
    async fn renew_uploads(
        &self,
        guard @ RemovalGuard { tenant, epoch }: RemovalGuard,
        hashes: &mut Set<Hash>,
    ) -> Result<(), JobError> {
        let listed_hashes = Vec::from_iter(hashes.drain());
        let results = self.replication.read_grants(tenant, &listed_hashes, false).await;
        let mut objects = Vec::from_iter(results.into_iter().flatten());
        hashes.extend(objects.iter().map(|object| object.hash));
        // An earlier attempt may have failed between its grant and its log entry.
        self.log_uploads(guard, classify_blobs(&objects)).await?;
        objects.retain(|object| {
            object.state != GrantState::Uploaded
                || object.get_grant().get_sending_epoch() < Some(epoch)
        });
        if objects.is_empty() {
            return Ok(());
        }
        // The earlier root of a tree keeps its entries until the tree is announced.
        let trees = Vec::from_iter(objects.iter().filter(|o| is_tree(o)).map(|tree| tree.hash));
        match self.grant_uploads(guard, objects, &trees).await {
            Err(JobError::UnknownObjects(_)) => {
                trees.iter().for_each(|tree| _ = hashes.remove(tree))
            }
            result => result?,
        }
        Ok(self.control.wait_for_read_barrier().await?)
    }

    /// Makes uploads of stored `objects`, which were read after `guard` was created. The trees among
    /// them get a root, unless one of `guarded_hashes` was removed since.
    async fn grant_uploads(
        &self,
        guard @ RemovalGuard { tenant, epoch }: RemovalGuard,
        objects: Vec<GrantedObject>,
        guarded_hashes: &[Hash],
    ) -> Result<(), JobError> {
        let (trees, blobs): (Vec<_>, Vec<_>) = objects.into_iter().partition(is_tree);
        self.log_uploads(guard, classify_blobs(&blobs)).await?;
        let result = self.replication.extend_grants(blobs, &Grant::for_upload(tenant, epoch)).await;
        result.map_err(super::create_unavailable_error)?;
        let trees = Vec::from_iter(trees.iter().map(|tree| tree.hash));
        self.add_tree_roots(tenant.into(), guard, &trees, guarded_hashes).await
    }

    /// Makes uploads of the entries of the trees among `hashes`, which a deletion is about to take,
    /// apart from `deleted_hashes` and borrowed ones. An entry may be only an input or a result so far.
    pub(super) async fn upload_entries(
        &self,
        tenant: TenantId,
        hashes: &[Hash],
        deleted_hashes: &Set<Hash>,
    ) -> Result<(), JobError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let guard = RemovalGuard::new(self, tenant);
            // A tree that no client sent is in no root, and may be incomplete.
            let mut trees = self.read_granted_objects(tenant, hashes).await?;
            trees.retain(|object| is_tree(object) && object.state >= GrantState::Input);
            let mut reached = ReachedObjects::new(tenant);
            reached.add_hashes(self, &Vec::from_iter(trees.iter().map(|tree| tree.hash))).await?;
            let locations = Vec::from_iter(trees.iter().map(GrantedObject::get_location));
            let mut entries = Set::default();
            for tree in self.replication.fetch_trees(&locations).await.into_iter().flatten() {
                entries.extend(tree.entries().iter().map(|entry| entry.handle.hash));
            }
            let entries = Vec::from_iter(entries.difference(deleted_hashes).copied());
            let mut objects = Vec::new();
            for object in self.read_granted_objects(tenant, &entries).await? {
                if object.state != GrantState::Uploaded
                    && !self.is_only_borrowed(tenant, &object)?
                {
                    objects.push(object);
                }
            }
            if objects.is_empty() {
                return Ok(());
            }
            match self.grant_uploads(guard, objects, &reached.hashes).await {
                Err(JobError::UnknownObjects(_)) => {}
                result => return result,
            }
        }
        Err(create_contention_error())
    }
}
