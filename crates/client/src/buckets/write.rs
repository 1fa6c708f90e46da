//! Writes to `s3://` URLs. A blob replaces one object, and a tree is an [`Export`].

use super::export::{Export, ExportError, ExportRefusal, ExportTarget};
use super::export::{join_key, list_enclosing_claims};
use super::{decode_list, paths::split_url};
use crate::api::{
    Bucket, BucketCreateRequest, BucketDescribeRequest, BucketObject, BucketWrite, ErrorCode,
    MAX_BUCKET_BATCH_LENGTH, MAX_KEY_BYTES, WriteCondition,
};
use crate::download::{Download, MAX_DOWNLOAD_ENTRY_COUNT};
use crate::{Client, ClientError, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{Handle, Hash, Kind, Tree};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const CONCURRENT_EXPORT_COUNT: usize = 64;

fn create_write(key: String, blob: Handle, condition: Option<WriteCondition>) -> BucketWrite {
    let Handle { hash, size, .. } = blob;
    BucketWrite {
        key,
        hash,
        offset: 0,
        length: Some(size),
        gzip_level: None,
        condition,
        is_immutable: false,
    }
}

/// For a read, which a writer's credentials need not allow.
fn ignore_denial<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_access_denied() => Ok(None),
        result => result.map(Some),
    }
}

fn convert_export_error(url: &str, error: ExportError<ClientError>) -> ClientError {
    match error {
        ExportError::Target(error) => error,
        ExportError::Refused(cause @ ExportRefusal::ReservedName(_)) => {
            ClientError::InvalidInput(format!("cannot write {url}: {cause}"))
        }
        ExportError::Refused(cause) => ClientError::InvalidInput(format!(
            "cannot write {url}: {cause}. A tree in a bucket is never changed, so write to a new \
             prefix, or first delete all objects under the existing one"
        )),
    }
}

/// A stored tree, which the nodes write under `prefix`.
struct TreeTarget<'a> {
    client: &'a Client,
    bucket: &'a Bucket,
    prefix: String,
    blobs: BTreeMap<String, Handle>,
    /// Shared by concurrent exports, so that together they open no more sockets than one does.
    request_permits: &'a tokio::sync::Semaphore,
}

impl ExportTarget for TreeTarget<'_> {
    type Error = ClientError;

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>> {
        let listing = self.client.list_bucket(self.bucket, prefix, true).await?;
        Ok(listing.objects.into_iter().map(|object| object.key).collect())
    }

    async fn find_object(&self, keys: &[String]) -> Result<Option<String>> {
        self.client.find_visible_object(self.bucket, keys).await
    }

    async fn create_object(&self, key: &str, text: &str) -> Result<bool> {
        let request =
            BucketCreateRequest { bucket: self.bucket.clone(), key: key.into(), text: text.into() };
        match self.client.call_bucket_route("create", request, &[], Ok).await {
            Err(error) if error.get_code() == Some(ErrorCode::Conflict) => Ok(false),
            result => result.map(|_| true),
        }
    }

    async fn write_files(&self, names: &[&str]) -> Result<()> {
        let writes = Vec::from_iter(names.iter().map(|name| {
            let key = join_key(&self.prefix, name);
            let write = create_write(key, self.blobs[*name], Some(WriteCondition::Absent));
            BucketWrite { is_immutable: true, ..write }
        }));
        let request_count = writes.len().min(super::dispatch::MIN_REQUEST_LIMIT) as u32;
        let _permits = self.request_permits.acquire_many(request_count).await;
        self.client.write_bucket_objects(self.bucket, &writes).await.map(drop)
    }
}

impl TreeTarget<'_> {
    fn create_export(&self) -> Export {
        let files = self.blobs.iter().map(|(name, blob)| (name.clone(), blob.hash.to_string()));
        Export::new(&self.prefix, files.collect())
    }

    async fn check_prefix(&self) -> Result<()> {
        let result = self.create_export().check_prefix(self).await.map(drop);
        result.map_err(|error| convert_export_error(&self.bucket.format_url(&self.prefix), error))
    }

    async fn write_tree(&self) -> Result<()> {
        let result = self.create_export().write_tree(self).await;
        result.map_err(|error| convert_export_error(&self.bucket.format_url(&self.prefix), error))
    }
}

impl Client {
    /// The first of `keys` that has an object with contents, as far as the credentials show.
    async fn find_visible_object(
        &self,
        bucket: &Bucket,
        keys: &[String],
    ) -> Result<Option<String>> {
        // The claim beside a valid key may exceed the limit, and so cannot exist.
        let keys = Vec::from_iter(keys.iter().filter(|key| key.len() <= MAX_KEY_BYTES).cloned());
        let mut batches = Vec::from_iter(keys.chunks(MAX_BUCKET_BATCH_LENGTH).rev());
        while let Some(batch) = batches.pop() {
            let request = BucketDescribeRequest { bucket: bucket.clone(), keys: batch.into() };
            let decode = |body: Bytes| decode_list::<Option<BucketObject>>(&body, batch.len());
            match ignore_denial(self.call_bucket_route("describe", request, &[], decode).await)? {
                Some(objects) => {
                    if let Some(object) = objects.into_iter().flatten().find(|o| o.size > 0) {
                        return Ok(Some(object.key));
                    }
                }
                // The credentials may cover only some of the keys.
                None if batch.len() > 1 => batches.extend(batch.chunks(1).rev()),
                None => {}
            }
        }
        Ok(None)
    }

    /// Writes the object `hash` to `url`: a blob to that key, or a tree under that prefix.
    pub(crate) async fn write_to_url(&self, hash: Hash, url: &Path) -> Result<()> {
        let handle = match self.read_object(hash).await? {
            Download::Complete(object) => object.handle(),
            Download::Large(blob) => Handle { kind: Kind::Blob, size: blob.size, hash },
        };
        let (name, key) = split_url(url);
        self.write_closures(name, vec![(key.into(), handle)]).await
    }

    /// Writes each of `outputs` to `url/NAME`.
    pub(crate) async fn write_outputs_to_url(
        &self,
        outputs: &[(&str, Handle)],
        url: &Path,
    ) -> Result<()> {
        let (bucket_name, prefix) = split_url(url);
        let targets = outputs.iter().map(|(name, handle)| (join_key(prefix, name), *handle));
        self.write_closures(bucket_name, targets.collect()).await
    }

    /// Checks all of `targets` before it writes the first, and replaces objects last.
    async fn write_closures(&self, name: &str, targets: Vec<(String, Handle)>) -> Result<()> {
        let bucket = &Bucket::from_environment(name)?;
        self.wait_for_earlier_writes(bucket).await;
        let (blobs, trees): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|(_, handle)| handle.kind == Kind::Blob);
        let replacements = self.plan_replacements(bucket, blobs).await?;
        let (prefixes, roots): (Vec<_>, Vec<_>) = trees.into_iter().unzip();
        let request_permits = &tokio::sync::Semaphore::new(super::dispatch::MIN_REQUEST_LIMIT);
        let trees = prefixes.into_iter().zip(self.list_blobs(&roots).await?);
        let trees: Vec<_> = trees
            .map(|(prefix, blobs)| TreeTarget {
                client: self,
                bucket,
                prefix,
                blobs,
                request_permits,
            })
            .collect();
        if trees.len() > 1 {
            let checks = Vec::from_iter(trees.iter().map(TreeTarget::check_prefix));
            stream::iter(checks).buffered(CONCURRENT_EXPORT_COUNT).try_collect::<()>().await?;
        }
        let exports = Vec::from_iter(trees.iter().map(TreeTarget::write_tree));
        stream::iter(exports).buffer_unordered(CONCURRENT_EXPORT_COUNT).try_collect::<()>().await?;
        self.write_bucket_objects(bucket, &replacements).await.map(drop)
    }

    /// Each write names the version that it replaces, so that no node applies it after a later one.
    async fn plan_replacements(
        &self,
        bucket: &Bucket,
        blobs: Vec<(String, Handle)>,
    ) -> Result<Vec<BucketWrite>> {
        let (keys, blobs): (Vec<_>, Vec<_>) = blobs.into_iter().unzip();
        let claim_keys =
            BTreeSet::from_iter(keys.iter().flat_map(|key| list_enclosing_claims(key)));
        if let Some(claim) = self.find_visible_object(bucket, &Vec::from_iter(claim_keys)).await? {
            let key = keys.iter().find(|key| list_enclosing_claims(key).any(|item| item == claim));
            let url = bucket.format_url(key.unwrap_or(&claim));
            let refusal = ExportError::Refused(ExportRefusal::EnclosingExport(claim));
            return Err(convert_export_error(&url, refusal));
        }
        let objects = ignore_denial(self.describe_bucket_objects(bucket, &keys).await)?;
        let writes = keys.into_iter().zip(blobs).enumerate().map(|(index, (key, blob))| {
            let object = objects.as_ref().map(|objects| objects[index].as_ref());
            create_write(key, blob, object.map(WriteCondition::from_object))
        });
        Ok(writes.collect())
    }

    /// The blobs under each of the trees `roots`, by their paths.
    async fn list_blobs(&self, roots: &[Handle]) -> Result<Vec<BTreeMap<String, Handle>>> {
        let (mut blobs, mut entry_count) = (vec![BTreeMap::new(); roots.len()], 0);
        let mut trees: Vec<_> = roots
            .iter()
            .enumerate()
            .map(|(index, root)| (index, String::new(), root.hash))
            .collect();
        while !trees.is_empty() {
            let hashes: Vec<_> = trees.iter().map(|(_, _, hash)| *hash).collect();
            let mut downloads = std::pin::pin!(self.stream_objects(&hashes));
            for (root_index, path, hash) in std::mem::take(&mut trees) {
                let decoded = match downloads.try_next().await? {
                    Some(Download::Complete(object)) => Tree::decode(object.bytes()).ok(),
                    _ => None,
                };
                let message = || format!("object {hash} is not a tree");
                let decoded = decoded.ok_or_else(|| ClientError::InvalidInput(message()))?;
                for entry in decoded.entries() {
                    let path = join_key(&path, &entry.name);
                    match entry.handle.kind {
                        Kind::Blob => _ = blobs[root_index].insert(path, entry.handle),
                        _ => trees.push((root_index, path, entry.handle.hash)),
                    }
                }
                entry_count += decoded.entries().len();
                if entry_count > MAX_DOWNLOAD_ENTRY_COUNT {
                    return Err(ClientError::InvalidInput(format!(
                        "the tree has more entries than the limit {MAX_DOWNLOAD_ENTRY_COUNT}"
                    )));
                }
            }
        }
        Ok(blobs)
    }
}
