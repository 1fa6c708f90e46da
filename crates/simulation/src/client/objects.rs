//! Uploads, deletions and reads, in the sequences of requests that the real client sends.

use super::{Client, Result, describe_error};
use crate::dataset::Upload;
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Kind, Location, Object, Position, Set, TenantId, Tree};
use hashfold_node::{Node, ObjectStatus, Uploader};
use hashfold_replication::{LocateError, StoreError, TransferMeter};

const MAX_UPLOAD_ATTEMPT_COUNT: usize = 4;
const UNKNOWN_ENTRY_PREFIX: &str = "unknown entry";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum UploadMode {
    /// `hashfold put`: asks which objects are stored, then sends blobs, then trees.
    Put,
    /// `hashfold upload`: the same, but the node need not confirm the copies of stored objects.
    Upload,
    /// Sends each blob as a stream, then trees.
    Stream,
    /// Sends everything in one request.
    Batch,
}

impl Client {
    /// Sends one request of an upload. An attempt that fails may still store `hashes` at any time.
    /// The inner error is a refusal that no retry can change.
    async fn call_for_upload<
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    >(
        &mut self,
        tenant: TenantId,
        hashes: &[Hash],
        request: impl Fn(Node) -> F,
    ) -> Result<T> {
        let checker = self.cluster.checker.clone();
        self.call(|node| {
            let (checker, hashes, request) = (checker.clone(), hashes.to_vec(), request(node));
            async move {
                let (write, start) = checker.update_retention(tenant, |oracle, time| {
                    (oracle.start_write(&hashes, time), time)
                });
                match request.await {
                    Ok(value) => {
                        checker.end_request(tenant, write);
                        Ok(Ok(value))
                    }
                    Err(error @ StoreError::UnknownEntry { entry, .. }) => {
                        checker.check_read("an upload", tenant, entry.hash, start, false);
                        Ok(Err(format!("{UNKNOWN_ENTRY_PREFIX}: {error}")))
                    }
                    Err(error) => {
                        checker.check_refusal("an upload", &describe_error(&error));
                        Err(describe_error(error))
                    }
                }
            }
        })
        .await?
    }

    async fn send_batch(&mut self, uploader: Uploader, objects: Vec<Object>) -> Result<()> {
        let hashes = list_hashes(&objects);
        let objects: Vec<(Object, Position)> =
            objects.into_iter().map(|object| (object, self.random.draw_seed())).collect();
        if objects.is_empty() {
            return Ok(());
        }
        self.call_for_upload(uploader.tenant, &hashes, |node| {
            let objects = objects.clone();
            async move { node.retention.upload_objects(uploader, objects).await }
        })
        .await
    }

    async fn stream_blob(&mut self, uploader: Uploader, blob: Object) -> Result<()> {
        let (hash, position) = (blob.handle().hash, self.random.draw_seed());
        self.call_for_upload(uploader.tenant, &[hash], |node| {
            let body = futures::stream::iter([Ok(blob.bytes().clone())]);
            async move {
                node.retention.upload_stream(uploader, position, Some(hash), body).await.map(drop)
            }
        })
        .await
    }

    async fn find_stored_objects(
        &mut self,
        uploader: Uploader,
        hashes: Vec<Hash>,
        mode: UploadMode,
    ) -> Result<Set<Hash>> {
        self.call_for_upload(uploader.tenant, &hashes, |node| {
            let hashes = hashes.clone();
            async move {
                let finding = node.retention.find_uploaded_objects(
                    uploader,
                    &hashes,
                    mode == UploadMode::Put,
                );
                finding.await.map_err(|_| StoreError::Unavailable)
            }
        })
        .await
    }

    /// Like the real client, starts again if a deletion takes an entry before its tree is stored.
    pub async fn upload_objects(
        &mut self,
        uploader: impl Into<Uploader>,
        uploads: &[Upload],
    ) -> Result<()> {
        let uploader = uploader.into();
        for _ in 1..MAX_UPLOAD_ATTEMPT_COUNT {
            match self.attempt_upload(uploader, uploads).await {
                Err(error) if error.starts_with(UNKNOWN_ENTRY_PREFIX) => {}
                result => return result,
            }
        }
        self.attempt_upload(uploader, uploads).await
    }

    async fn attempt_upload(&mut self, uploader: Uploader, uploads: &[Upload]) -> Result<()> {
        use UploadMode::*;
        let Uploader { tenant, is_input, .. } = uploader;
        let mut hashes = Set::default();
        let mut objects: Vec<_> = uploads.iter().flat_map(|upload| upload.0.clone()).collect();
        objects.retain(|object| hashes.insert(object.handle().hash));
        let mode = self.random.choose_value([
            Put,
            Put,
            Upload,
            Upload,
            Batch,
            if objects.len() < 8 { Stream } else { Batch },
        ]);
        let roots = Vec::from_iter(uploads.iter().map(|upload| upload.get_handle().hash));
        let checker = self.cluster.checker.clone();
        checker.record_uploads(tenant, uploads);
        let start = checker.advance_time();
        tracing::info!(?tenant, is_input, ?mode, ?roots, "uploading");
        if matches!(mode, Put | Upload) {
            let stored = self.find_stored_objects(uploader, list_hashes(&objects), mode).await?;
            objects.retain(|object| !stored.contains(&object.handle().hash));
        }
        let is_sent_first = |object: &Object| mode == Batch || object.handle().kind == Kind::Blob;
        let (blobs, trees): (Vec<_>, Vec<_>) = objects.into_iter().partition(is_sent_first);
        if mode == Stream {
            for blob in blobs {
                self.stream_blob(uploader, blob).await?;
            }
        } else {
            self.send_batch(uploader, blobs).await?;
        }
        self.send_batch(uploader, trees).await?;
        tracing::info!(?tenant, ?roots, "uploaded");
        // Only a job's results promise that its inputs stay.
        if !is_input {
            checker.confirm_upload(tenant, &roots, start);
        }
        Ok(())
    }

    /// Returns `None` if the object is not found.
    pub async fn read_object(
        &mut self,
        tenant: TenantId,
        hash: Hash,
    ) -> Result<Option<(Kind, Bytes)>> {
        let checker = self.cluster.checker.clone();
        let read = self.call(|node| {
            let checker = checker.clone();
            async move {
                let start = checker.advance_time();
                let location = node.storage.locate_current_objects(tenant, &[hash]).await.remove(0);
                let object = match location {
                    ObjectStatus::Absent(_) | ObjectStatus::Lost => None,
                    ObjectStatus::Unreachable => {
                        return Err(describe_error(LocateError::Unavailable));
                    }
                    ObjectStatus::Readable(location) => {
                        let (handle, bytes) =
                            (location.handle, download_object(&node, location).await?);
                        checker.check_bytes(
                            "a client",
                            &Handle { hash, ..handle },
                            handle.kind.hash_bytes(&bytes),
                        );
                        Some((handle.kind, bytes))
                    }
                };
                checker.check_read("a read", tenant, hash, start, object.is_some());
                Ok(object)
            }
        });
        read.await.map_err(|error| format!("object {hash}: {error}"))
    }

    /// Downloads `root` with everything that it reaches, one authorized object at a time.
    pub async fn download_closure(&mut self, tenant: TenantId, root: Hash) -> Result<()> {
        let mut hashes = vec![root];
        while let Some(hash) = hashes.pop() {
            let object = self.read_object(tenant, hash).await?;
            if let (Kind::Tree, bytes) = object.ok_or(format!("object {hash} is not found"))? {
                let tree = Tree::decode(&bytes).map_err(describe_error)?;
                hashes.extend(tree.entries().iter().map(|entry| entry.handle.hash));
            }
        }
        Ok(())
    }

    /// Asks for the locations of `hashes` until each is found or not found.
    pub async fn locate_objects(&mut self, tenant: TenantId, hashes: Vec<Hash>) -> Result<()> {
        let checker = self.cluster.checker.clone();
        self.call(|node| {
            let (checker, hashes) = (checker.clone(), hashes.clone());
            async move {
                let start = checker.advance_time();
                let locations = node.storage.locate_current_objects(tenant, &hashes).await;
                let mut result = Ok(());
                for (hash, location) in hashes.into_iter().zip(locations) {
                    match location {
                        ObjectStatus::Unreachable => {
                            result = Err(format!("object {hash}: {}", LocateError::Unavailable));
                        }
                        _ => checker.check_read(
                            "a read",
                            tenant,
                            hash,
                            start,
                            location.into_readable().is_some(),
                        ),
                    }
                }
                result
            }
        })
        .await
    }
}

fn list_hashes(objects: &[Object]) -> Vec<Hash> {
    objects.iter().map(|object| object.handle().hash).collect()
}

async fn download_object(node: &Node, location: Location) -> Result<Bytes> {
    let (replication, meter) = (node.replication(), TransferMeter::default());
    let bytes = match location.handle.kind {
        Kind::Blob => replication.read_range(&location, 0, location.handle.size, &meter).await,
        _ => {
            let object =
                replication.fetch_by_hash(location.handle.hash, location.holders, &meter).await;
            object.map(|object| object.bytes().clone())
        }
    };
    bytes.map_err(describe_error)
}
