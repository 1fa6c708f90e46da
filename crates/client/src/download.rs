//! Verified downloads.
//!
//! Files are written to a staging directory beside their target, and are moved into place only
//! after every byte of the download is verified.

use crate::api::binary::{decode_frame, encode_hashes, take_bytes};
use crate::api::{DownloadEntry, ErrorBody, ErrorCode, MAX_BATCHED_BLOB_BYTES};
use crate::client::{run_blocking, run_concurrently};
use crate::commit::{MergePolicy, StagingDirectory};
use crate::connection::Request;
use crate::large_download::LargeBlob;
use crate::{Client, ClientError, Progress, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use hashfold_model::{Handle, Hash, Kind, Map, Object, Set, Tree};
use hyper::Method;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const BATCH_BYTES: u64 = 4 << 20;
const BATCH_LENGTH: usize = 1024;
const CONCURRENT_REQUEST_COUNT: usize = 8;
/// Trees share subtrees, so a small one can describe more files than any disk holds.
pub const MAX_DOWNLOAD_ENTRY_COUNT: usize = 20_000_000;

pub enum Download {
    Complete(Object),
    /// [`Client::stream_download`] receives its bytes.
    Large(LargeBlob),
}

/// An object to write at `path`. `size` is its handle's, or 0 if that is unknown.
struct Target {
    hash: Hash,
    size: u64,
    path: PathBuf,
}

impl Client {
    /// Decodes and verifies the answers to a prefix of `hashes`. `None` is an unknown object.
    fn decode_downloads(
        &self,
        hashes: &[Hash],
        frame: Bytes,
    ) -> Result<Vec<Option<Download>>, String> {
        let (entries, mut payload) = decode_frame::<Vec<DownloadEntry>>(frame)?;
        if entries.is_empty() || entries.len() > hashes.len() {
            return Err(format!("{} objects for {} hashes", entries.len(), hashes.len()));
        }
        let decode_entry = |(entry, &hash)| match entry {
            DownloadEntry::NotFound => Ok(None),
            DownloadEntry::Large { size, endpoints: mut holder_urls } => {
                holder_urls.retain(|url| self.connection.is_configured(url));
                Ok(Some(Download::Large(LargeBlob { hash, size, holder_urls })))
            }
            DownloadEntry::Inline { kind, length } => {
                let object = Object::new(kind, take_bytes(&mut payload, length)?).ok();
                let object = object.filter(|object| object.handle().hash == hash);
                let object = object.ok_or_else(|| format!("object {hash} has other bytes"))?;
                Ok(Some(Download::Complete(object)))
            }
        };
        entries.into_iter().zip(hashes).map(decode_entry).collect()
    }

    /// Returns a non-empty prefix of the objects `hashes`.
    async fn read_objects(&self, hashes: &[Hash]) -> Result<Vec<Download>> {
        let request =
            Request::new_binary(Method::POST, "/v1/objects/download", encode_hashes(hashes));
        let decode = |frame| self.decode_downloads(hashes, frame);
        let downloads = self.connection.call(&request, &[], decode).await?;
        let require_object = |(download, &hash): (Option<Download>, &Hash)| {
            download.ok_or_else(|| {
                let error = format!("object {hash} was not found");
                ClientError::Rejected(ErrorBody {
                    code: ErrorCode::NotFound,
                    error,
                    hashes: vec![hash],
                    is_access_denied: false,
                })
            })
        };
        downloads.into_iter().zip(hashes).map(require_object).collect()
    }

    /// Returns a tree or a small blob, and only the size and holders of a large blob.
    pub async fn read_object(&self, hash: Hash) -> Result<Download> {
        Ok(self.read_objects(&[hash]).await?.remove(0))
    }

    /// Downloads blobs and trees into memory, without the trees' entries.
    pub async fn get_objects(&self, hashes: &[Hash]) -> Result<Vec<Object>> {
        let load_object = move |download| async move {
            match download {
                Download::Complete(object) => Ok(object),
                Download::Large(blob) => {
                    let bytes = self.stream_download(blob, Vec::new(), Path::new("memory")).await?;
                    Ok(Object::from_blob(bytes))
                }
            }
        };
        self.stream_objects(hashes).and_then(load_object).try_collect().await
    }

    /// Yields the objects in order. It holds one response of small objects at a time.
    pub fn stream_objects(&self, hashes: &[Hash]) -> impl Stream<Item = Result<Download>> {
        let read_batch = move |start: usize| async move {
            if start == hashes.len() {
                return Result::<_>::Ok(None);
            }
            let batch = &hashes[start..hashes.len().min(start + BATCH_LENGTH)];
            let downloads = self.read_objects(batch).await?;
            let end = start + downloads.len();
            Ok(Some((stream::iter(downloads).map(Ok), end)))
        };
        stream::try_unfold(0, read_batch).try_flatten()
    }

    pub async fn get_blob(&self, hash: Hash) -> Result<Bytes> {
        match self.read_object(hash).await? {
            Download::Complete(object) => require_blob(&object).cloned(),
            Download::Large(blob) => {
                Ok(self.stream_download(blob, Vec::new(), Path::new("memory")).await?.into())
            }
        }
    }

    /// At most `length` bytes of a blob. Only the node verifies them.
    pub async fn read_blob_range(&self, hash: Hash, offset: u64, length: u64) -> Result<Bytes> {
        let path = format!("/v1/objects/{hash}?offset={offset}&length={length}");
        self.connection.call(&Request::new_json(Method::GET, path), &[], Ok).await
    }

    /// Writes a blob to `writer`, which errors call `name`. It writes only verified bytes.
    pub async fn write_blob(
        &self,
        hash: Hash,
        mut writer: impl Write + Send + 'static,
        name: &Path,
    ) -> Result<()> {
        match self.read_object(hash).await? {
            Download::Complete(object) => {
                let result = writer.write_all(require_blob(&object)?).and_then(|()| writer.flush());
                result.map_err(|error| ClientError::from_write_error(name, error))
            }
            Download::Large(blob) => self.write_verified_bytes(blob, writer, name).await,
        }
    }

    /// Writes a blob to the file `path`, or a tree to the directory `path`. An existing directory
    /// must contain nothing that the tree lacks.
    pub async fn download(&self, hash: Hash, path: &Path) -> Result<()> {
        if crate::is_bucket_url(path) {
            return self.write_to_url(hash, path).await;
        }
        let staging = create_staging_directory(path)?;
        let root = staging.get_staged_path();
        self.download_targets(vec![Target { hash, size: 0, path: root.clone() }]).await?;
        run_blocking(|| Ok(staging.commit(Map::from_iter([(root, MergePolicy::Refuse)]))?)).await
    }

    /// Writes each object to `directory/NAME`. See [`crate::validate_output_names`].
    pub async fn download_outputs(
        &self,
        outputs: &[(&str, Handle)],
        directory: &Path,
    ) -> Result<()> {
        crate::validate_output_names(outputs.iter().map(|(name, _)| *name))?;
        if crate::is_bucket_url(directory) {
            return self.write_outputs_to_url(outputs, directory).await;
        }
        let staging = create_staging_directory(directory)?;
        let root = staging.get_staged_path();
        let parents = outputs.iter().filter_map(|(name, _)| Some(name.rsplit_once('/')?.0));
        for parent in parents.chain([""]).collect::<Set<_>>() {
            std::fs::create_dir_all(root.join(parent))
                .map_err(|error| ClientError::from_path(&directory.join(parent), error))?;
        }
        let create_target = |(name, Handle { hash, size, .. }): &(&str, Handle)| Target {
            hash: *hash,
            size: *size,
            path: root.join(name),
        };
        self.download_targets(outputs.iter().map(create_target).collect()).await?;
        let trees = outputs.iter().filter(|(_, handle)| handle.kind == Kind::Tree);
        let policies = trees.map(|(name, _)| (root.join(name), MergePolicy::Refuse));
        let policies = policies.chain([(root.clone(), MergePolicy::Keep)]).collect();
        run_blocking(|| Ok(staging.commit(policies)?)).await
    }

    async fn download_targets(&self, mut targets: Vec<Target>) -> Result<()> {
        let mut entry_count = 0;
        while !targets.is_empty() {
            entry_count += targets.len();
            let batches = split_batches(targets).into_iter();
            let requests = batches.map(|batch| self.clone().download_batch(batch)).collect();
            let directories = run_concurrently(requests, CONCURRENT_REQUEST_COUNT).await?;
            targets = list_entries(directories.into_iter().flatten(), entry_count)?;
        }
        Ok(())
    }

    /// Creates the files and empty directories of `targets`, and returns the directories' trees.
    async fn download_batch(self, targets: Vec<Target>) -> Result<Vec<(PathBuf, Tree)>> {
        let hashes: Vec<_> = targets.iter().map(|target| target.hash).collect();
        let mut paths = targets.into_iter().map(|target| target.path);
        let mut directories = Vec::new();
        while paths.len() > 0 {
            let downloads = self.read_objects(&hashes[hashes.len() - paths.len()..]).await?;
            let mut objects = Vec::new();
            for (download, path) in downloads.into_iter().zip(&mut paths) {
                match download {
                    Download::Complete(object) => objects.push((object, path)),
                    Download::Large(blob) => {
                        let file = File::create_new(&path)
                            .map_err(|error| ClientError::from_path(&path, error))?;
                        self.stream_download(blob, file, &path).await?;
                    }
                }
            }
            let byte_count = objects.iter().map(|(object, _)| object.bytes().len() as u64).sum();
            directories.extend(run_blocking(|| write_objects(objects)).await?);
            self.report_progress(Progress::Downloaded { byte_count });
        }
        Ok(directories)
    }
}

/// Supplies a tree and everything that it contains.
pub trait ClosureSource {
    fn load_tree(&mut self, hash: Hash) -> io::Result<Arc<Tree>>;
    fn write_blob(&mut self, blob: &Handle, file: &mut File) -> io::Result<()>;
}

/// Like [`Client::download`], from `source`.
pub fn write_closure(source: &mut impl ClosureSource, root: Handle, path: &Path) -> Result<()> {
    let staging = create_staging_directory(path)?;
    let mut pending = vec![(root, staging.get_staged_path())];
    let mut entry_count = 0;
    while let Some((handle, path)) = pending.pop() {
        entry_count += 1;
        check_entry_count(entry_count + pending.len())?;
        let result = match handle.kind {
            Kind::Tree => std::fs::create_dir(&path).and_then(|()| {
                let tree = source.load_tree(handle.hash)?;
                pending.extend(
                    tree.entries().iter().map(|entry| (entry.handle, path.join(&entry.name))),
                );
                Ok(())
            }),
            _ => File::create_new(&path).and_then(|mut file| source.write_blob(&handle, &mut file)),
        };
        result.map_err(|error| ClientError::from_path(&path, error))?;
    }
    let policies = Map::from_iter([(staging.get_staged_path(), MergePolicy::Refuse)]);
    Ok(staging.commit(policies)?)
}

fn check_entry_count(entry_count: usize) -> Result<()> {
    (entry_count <= MAX_DOWNLOAD_ENTRY_COUNT).then_some(()).ok_or_else(|| {
        ClientError::InvalidInput(format!("the tree has over {MAX_DOWNLOAD_ENTRY_COUNT} entries"))
    })
}

fn create_staging_directory(target: &Path) -> Result<StagingDirectory> {
    crate::validate_output_path(target)?;
    Ok(StagingDirectory::create(target)?)
}

/// The next level of a download that has written `entry_count` entries.
fn list_entries(
    directories: impl IntoIterator<Item = (PathBuf, Tree)>,
    entry_count: usize,
) -> Result<Vec<Target>> {
    let mut targets = Vec::new();
    for (directory, tree) in directories {
        check_entry_count(entry_count + targets.len() + tree.entries().len())?;
        targets.extend(tree.entries().iter().map(|entry| Target {
            hash: entry.handle.hash,
            size: entry.handle.size,
            path: directory.join(&entry.name),
        }));
    }
    Ok(targets)
}

fn require_blob(object: &Object) -> Result<&Bytes> {
    let Handle { kind, hash, .. } = object.handle();
    (kind == Kind::Blob).then(|| object.bytes()).ok_or_else(|| {
        ClientError::InvalidInput(format!("object {hash} is a tree; download it to a directory"))
    })
}

fn split_batches(targets: Vec<Target>) -> Vec<Vec<Target>> {
    let mut batches: Vec<Vec<Target>> = Vec::new();
    let mut byte_count = 0;
    for target in targets {
        // A large blob fills a batch, so that large blobs are streamed concurrently.
        let size = if target.size > MAX_BATCHED_BLOB_BYTES { BATCH_BYTES } else { target.size };
        match batches.last_mut() {
            Some(batch) if batch.len() < BATCH_LENGTH && byte_count + size <= BATCH_BYTES => {
                byte_count += size;
                batch.push(target);
            }
            _ => {
                byte_count = size;
                batches.push(vec![target]);
            }
        }
    }
    batches
}

fn write_objects(objects: Vec<(Object, PathBuf)>) -> Result<Vec<(PathBuf, Tree)>> {
    let mut directories = Vec::new();
    for (object, path) in objects {
        let create_error = |error| ClientError::from_path(&path, error);
        if object.handle().kind == Kind::Tree {
            std::fs::create_dir(&path).map_err(create_error)?;
            directories.push((path, Tree::decode(object.bytes()).expect("the object is a tree")));
        } else {
            // Two names can collide on a file system that ignores case.
            let file = File::create_new(&path);
            file.and_then(|mut file| file.write_all(object.bytes())).map_err(create_error)?;
        }
    }
    Ok(directories)
}
