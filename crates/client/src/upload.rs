//! Uploads: only what the tenant lacks, straight to a holder, with bounded memory.
//!
//! A file is read once to hash it and again to send it. The node checks the bytes against the
//! declared hash, so a file that changes in between is refused, never stored under a wrong hash.

mod batches;
mod progress;
mod sending;

use crate::api::binary::{self, MAX_HASH_COUNT};
use crate::api::{ErrorCode, HomeRecord, HomeRequest};
use crate::buckets::resolve_path;
use crate::client::{run_blocking, run_concurrently};
use crate::connection::Request;
use crate::graph_file::{GraphFile, Retention};
use crate::local_object::{HashedPath, hash_paths};
use crate::placement::UploadPlacement;
use crate::{Client, ClientError, LocalObject, Progress, Result};
use batches::{create_batches, get_length};
use bytes::Bytes;
use hashfold_model::{ClusterView, Handle, Hash, Kind, NodeIndex, Object, Set};
use hyper::Method;
use sending::MAX_REQUEST_COUNT;
use std::path::{Path, PathBuf};

pub(crate) const MAX_UPLOAD_ATTEMPT_COUNT: usize = 16;
/// Moving fewer bytes takes less time than planning a large graph.
pub(crate) const MIN_PLANNED_BYTES: u64 = 1 << 20;

impl Client {
    /// A client that stores objects as a job's inputs, which the release of their last job removes.
    /// Otherwise they are uploads, and stay until they are deleted.
    pub fn for_job_inputs(&self) -> Self {
        let mut client = self.clone();
        client.sends_inputs = true;
        client
    }

    pub async fn put_blobs(&self, blobs: Vec<Bytes>) -> Result<Vec<Handle>> {
        self.store_blobs(blobs, true).await
    }

    /// See [`Self::store_paths`] for `confirms_copies`.
    pub async fn store_blobs(
        &self,
        blobs: Vec<Bytes>,
        confirms_copies: bool,
    ) -> Result<Vec<Handle>> {
        let objects: Vec<LocalObject> =
            run_blocking(|| blobs.into_iter().map(|blob| Object::from_blob(blob).into()).collect())
                .await;
        let handles = objects.iter().map(|object| object.handle).collect();
        self.store_objects(objects, confirms_copies, None).await?;
        Ok(handles)
    }

    /// Stores files and directories durably.
    pub async fn put_paths(&self, paths: &[PathBuf]) -> Result<Vec<Handle>> {
        self.store_paths(paths, true).await
    }

    /// Without `confirms_copies`, the job's inputs that the tenant already has are left alone, which
    /// an auditor may do. The copies of an upload are always confirmed.
    pub async fn store_paths(
        &self,
        paths: &[PathBuf],
        confirms_copies: bool,
    ) -> Result<Vec<Handle>> {
        let paths = self.hash_or_ingest_paths(paths.to_vec(), confirms_copies, None).await?;
        let paths = paths.into_iter().collect::<Result<Vec<_>>>()?;
        let handles = paths.iter().map(|path| path.handle).collect();
        self.store_objects(
            paths.into_iter().flat_map(|path| path.objects).collect(),
            confirms_copies,
            None,
        )
        .await?;
        Ok(handles)
    }

    pub(crate) async fn hash_paths(&self, paths: Vec<PathBuf>) -> Vec<Result<HashedPath>> {
        let client = self.clone();
        let on_hashed = move |byte_count| client.report_progress(Progress::Hashed { byte_count });
        run_blocking(move || hash_paths(&paths, &on_hashed)).await
    }

    /// Stores and resolves the `file` lines of `graph`, whose paths are relative to `directory`.
    /// Returns their hashes.
    pub async fn upload_files(
        &self,
        graph: &mut GraphFile<'_>,
        directory: &Path,
    ) -> Result<Vec<Hash>> {
        let (hashes, objects) = self.hash_files(graph, directory).await?;
        self.store_objects(objects, false, Some(graph)).await?;
        Ok(hashes)
    }

    /// Resolves the `file` lines of `graph`. Returns their hashes, and the objects to store.
    pub(crate) async fn hash_files(
        &self,
        graph: &mut GraphFile<'_>,
        directory: &Path,
    ) -> Result<(Vec<Hash>, Vec<LocalObject>)> {
        let paths: Vec<_> =
            graph.list_files().iter().map(|file| resolve_path(directory, file.path)).collect();
        if paths.is_empty() {
            return Ok(Default::default());
        }
        let paths = self.hash_or_ingest_paths(paths, false, Some(graph)).await?;
        resolve_files(graph, paths)
    }

    /// Stores those of `objects` that the tenant lacks. They should be in order of first use, and
    /// each tree must follow its entries.
    pub async fn upload_objects(&self, objects: Vec<LocalObject>) -> Result<()> {
        self.store_objects(objects, false, None).await
    }

    /// See [`Self::find_objects_to_send`] for `confirms_copies`. `graph` reads the objects.
    pub(crate) async fn store_objects(
        &self,
        mut objects: Vec<LocalObject>,
        confirms_copies: bool,
        graph: Option<&GraphFile<'_>>,
    ) -> Result<()> {
        let mut hashes = Set::default();
        objects.retain(|object| hashes.insert(object.handle.hash));
        for _ in 1..MAX_UPLOAD_ATTEMPT_COUNT {
            match self.store_missing_objects(&objects, confirms_copies, graph).await {
                // A removal took an object during the attempt, or an entry before its tree was stored.
                Err(ClientError::Rejected(body))
                    if matches!(body.code, ErrorCode::Conflict | ErrorCode::UnknownObjects)
                        && body.hashes.iter().all(|hash| hashes.contains(hash)) => {}
                result => return result,
            }
        }
        self.store_missing_objects(&objects, confirms_copies, graph).await
    }

    async fn store_missing_objects(
        &self,
        objects: &[LocalObject],
        confirms_copies: bool,
        graph: Option<&GraphFile<'_>>,
    ) -> Result<()> {
        let hashes: Vec<_> = objects.iter().map(|object| object.handle.hash).collect();
        let missing_hashes = self.find_objects_to_send(&hashes, confirms_copies).await?;
        if missing_hashes.is_empty() {
            return Ok(());
        }
        let (status, epoch) =
            tokio::try_join!(self.get_cluster_status(), self.get_removal_epoch())?;
        let (members, query) =
            (status.members, format!("input={}&epoch={epoch}", self.sends_inputs));
        // Behind a proxy or tunnel, the members' own URLs name other machines or none.
        let reaches_members =
            members.iter().any(|node| self.connection.is_configured(&node.endpoint));
        let view = ClusterView::new(0, members);
        let is_missing = |object: &LocalObject| missing_hashes.contains(&object.handle.hash);
        let total_bytes = objects.iter().filter(|object| is_missing(object)).map(get_length).sum();
        self.report_progress(Progress::UploadStarted { total_bytes });
        let (blobs, trees): (Vec<_>, Vec<_>) =
            objects.iter().cloned().partition(|object| object.handle.kind == Kind::Blob);
        let graph = graph.filter(|_| total_bytes >= MIN_PLANNED_BYTES);
        // An error in the graph is reported when it is submitted.
        let graph = graph.and_then(|file| file.clone().into_graph(Retention::Outputs).ok());
        let placement = UploadPlacement::new(&blobs, graph.as_ref(), &view);
        let first_node = match placement.create_home_request(is_missing) {
            Some(request) => self.reserve_homes(&request).await?,
            None => None,
        };
        let positions = placement.into_positions(first_node);
        let blobs = blobs.into_iter().zip(positions).filter(|(blob, _)| is_missing(blob)).collect();
        let batches = create_batches(blobs, &view, reaches_members);
        self.send_batches(batches, &query, MAX_REQUEST_COUNT).await?;
        // A tree is accepted only with or after its entries, so trees form one sequence.
        let trees = trees.into_iter().filter(is_missing).map(|tree| {
            let position = tree.handle.hash.get_prefix();
            (tree, position)
        });
        let batches = create_batches(trees.collect(), &ClusterView::default(), false);
        self.send_batches(batches, &query, 1).await
    }

    /// Returns the upload's first home, unless the cluster leaves that choice to the client.
    async fn reserve_homes(&self, request: &HomeRequest) -> Result<Option<NodeIndex>> {
        match self.send_json(Method::POST, "/v1/objects/homes", request).await {
            Ok(HomeRecord { first_node }) => Ok(first_node),
            // Earlier releases lack the route, and an upload does not depend on it.
            Err(ClientError::Rejected(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Those of `hashes` that the tenant has not stored.
    pub async fn find_missing_objects(&self, hashes: &[Hash]) -> Result<Set<Hash>> {
        self.query_missing_objects(hashes, false).await
    }

    /// Those of `hashes` that must be sent. The others regain their full redundancy, unless they are a
    /// job's inputs and `confirms_copies` is false: the job's acceptance protects those.
    pub(crate) async fn find_objects_to_send(
        &self,
        hashes: &[Hash],
        confirms_copies: bool,
    ) -> Result<Set<Hash>> {
        self.query_missing_objects(hashes, confirms_copies || !self.sends_inputs).await
    }

    async fn query_missing_objects(
        &self,
        hashes: &[Hash],
        confirms_copies: bool,
    ) -> Result<Set<Hash>> {
        let path =
            format!("/v1/objects/missing?confirm={confirms_copies}&input={}", self.sends_inputs);
        let create_query = |batch: &[Hash]| {
            let body = binary::encode_hashes(batch);
            let request = Request::new_binary(Method::POST, &path, body);
            let connection = self.connection.clone();
            async move { connection.call(&request, &[], |body| binary::decode_hashes(&body)).await }
        };
        let queries = hashes.chunks(MAX_HASH_COUNT / 4).map(create_query).collect();
        Ok(run_concurrently(queries, 4).await?.into_iter().flatten().collect())
    }

    /// Restores the full redundancy of `hashes`. Fails with [`ErrorCode::UnknownObjects`] unless a job
    /// could name all of them.
    pub async fn check_stored_objects(&self, hashes: &[Hash]) -> Result<()> {
        let missing_hashes = self.for_job_inputs().find_objects_to_send(hashes, true).await?;
        let Some(hash) = hashes.iter().find(|hash| missing_hashes.contains(*hash)) else {
            return Ok(());
        };
        Err(ClientError::Rejected(crate::api::ErrorBody {
            code: ErrorCode::UnknownObjects,
            error: format!("unknown hash {hash}: the tenant has no such object"),
            hashes: vec![*hash],
            is_access_denied: false,
        }))
    }

    /// Returns once a job that names the objects `hashes` would be accepted without delay.
    pub async fn protect_objects(&self, hashes: &[Hash]) -> Result<()> {
        let body = binary::encode_hashes(hashes);
        let request = Request::new_binary(Method::POST, "/v1/objects/protect", body);
        self.connection.call(&request, &[], |_| Ok(())).await
    }

    /// Returns once a job could start the stored `modules` without compiling them. Only the first
    /// [`binary::MAX_MODULE_COUNT`] are awaited, and an invalid or unknown one is ignored.
    pub async fn distribute_modules(&self, modules: &[Hash]) -> Result<()> {
        if modules.is_empty() {
            return Ok(());
        }
        let body = binary::encode_hashes(&modules[..modules.len().min(binary::MAX_MODULE_COUNT)]);
        let request = Request::new_binary(Method::POST, "/v1/modules/distribute", body);
        self.connection.call(&request, &[], |_| Ok(())).await
    }
}

/// Replaces the `file` lines of `graph` by the hashes of `paths`, which are in the order of
/// [`GraphFile::list_files`]. Returns those hashes and the objects to upload.
pub fn resolve_files(
    graph: &mut GraphFile<'_>,
    paths: Vec<Result<HashedPath>>,
) -> Result<(Vec<Hash>, Vec<LocalObject>)> {
    let files: Vec<_> = graph.list_files().iter().map(|file| (file.line, file.consumer)).collect();
    let (mut hashes, mut objects) = (Vec::new(), Vec::new());
    for ((line, consumer), path) in files.into_iter().zip(paths) {
        let path = path.map_err(|error| graph.create_error(line, &error.to_string()))?;
        graph.resolve_file(line, path.handle.hash);
        hashes.push(path.handle.hash);
        objects.extend(path.objects.into_iter().map(|object| LocalObject { consumer, ..object }));
    }
    Ok((hashes, objects))
}
