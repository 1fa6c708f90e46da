//! Writes one object only while its key meets a [`WriteCondition`].
//!
//! The condition never changes during a write. The node checks it before each attempt, since some
//! servers do not. On those, a write also needs a [`PendingObject`].

use super::multipart::MIN_PART_BYTES;
use super::pending::PendingObject;
use super::probe::FinalRequest;
use super::{BACKOFF, MAX_RETRY_COUNT, OpenBucket, convert_metadata, find_refusal};
use crate::error::{ApiError, Result};
use bytes::Bytes;
use flate2::write::GzDecoder;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use hashfold_client::api::{BucketObject, ErrorCode, WriteCondition};
use object_store::aws::AmazonS3;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion, path::Path};
use std::io::Write;

pub(super) struct ObjectContents<'a> {
    /// Before compression.
    pub length: u64,
    pub gzip_level: Option<u32>,
    /// No write of the key has other contents.
    pub is_immutable: bool,
    /// Streams the contents, compressed at the given gzip level.
    pub create_stream: &'a (dyn Fn(Option<u32>) -> BoxStream<'a, Result<Bytes>> + Sync),
}

enum ConditionStatus {
    /// With the mode that makes the server check it again.
    Met(PutMode),
    /// With the key's current object.
    Unmet(Option<BucketObject>),
}

/// What a server's refusal of a conditional request means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteRefusal {
    /// Another request for the key interfered. A multipart upload cannot be completed any more.
    Conflict,
    FalseCondition,
    /// The server may not implement the condition.
    BadRequest,
    Permanent,
}

impl OpenBucket {
    /// It makes one attempt of each request, with the condition of `mode`.
    pub(super) fn build_conditional_store(&self, mode: &PutMode) -> object_store::Result<AmazonS3> {
        self.builder.clone().with_http_connector(self.connector.with_condition(mode)).build()
    }

    /// An absent `condition` becomes the one that only the current version meets.
    async fn check_condition(
        &self,
        path: &Path,
        condition: &mut Option<WriteCondition>,
    ) -> Result<ConditionStatus> {
        let create_update =
            |tag| PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None });
        let metadata = match self.store.head(path).await {
            Ok(metadata) => Some(metadata),
            Err(error) => match find_refusal(&error) {
                Some(refusal) if refusal.is_absence() => None,
                // The credentials need not allow reading, so only the server can check.
                Some(refusal) if refusal.is_denial() => {
                    return Ok(ConditionStatus::Met(match condition {
                        Some(WriteCondition::Absent) => PutMode::Create,
                        Some(WriteCondition::Version(tag)) => create_update(format!("\"{tag}\"")),
                        None => PutMode::Overwrite,
                    }));
                }
                _ => return Err(self.convert_error(path.as_ref(), error)),
            },
        };
        let mode = metadata.as_ref().map_or(PutMode::Create, |metadata| {
            metadata.e_tag.clone().map_or(PutMode::Overwrite, create_update)
        });
        let current = metadata.map(convert_metadata);
        let actual = WriteCondition::from_object(current.as_ref());
        Ok(match *condition.get_or_insert_with(|| actual.clone()) == actual {
            true => ConditionStatus::Met(mode),
            false => ConditionStatus::Unmet(current),
        })
    }

    /// Compares the bytes before compression, since versions of gzip differ in their output.
    async fn has_contents(
        &self,
        object: &BucketObject,
        contents: &ObjectContents<'_>,
    ) -> Result<bool> {
        let is_compressed = contents.gzip_level.is_some();
        if !is_compressed && object.size != contents.length {
            return Ok(false);
        }
        let mut decoder = GzDecoder::new(blake3::Hasher::new());
        let mut chunks = Box::pin(self.stream_object(object).await?);
        while let Some(chunk) = chunks.try_next().await? {
            if !is_compressed {
                decoder.get_mut().update(&chunk);
            } else if decoder.write_all(&chunk).is_err()
                || decoder.get_ref().count() > contents.length
            {
                return Ok(false);
            }
        }
        if is_compressed && decoder.try_finish().is_err() {
            return Ok(false);
        }
        let (mut chunks, mut expected) = ((contents.create_stream)(None), blake3::Hasher::new());
        while let Some(chunk) = chunks.try_next().await? {
            expected.update(&chunk);
        }
        Ok(decoder.get_ref().finalize() == expected.finalize())
    }

    /// An earlier attempt, of this request or of another, may have written `current`.
    async fn accept_existing_object(
        &self,
        path: &Path,
        mut current: Option<BucketObject>,
        contents: &ObjectContents<'_>,
    ) -> Result<u64> {
        for _ in 0..=MAX_RETRY_COUNT {
            let Some(object) = current else { break };
            match Box::pin(self.has_contents(&object, contents)).await {
                Ok(true) => return Ok(object.size),
                Ok(false) => break,
                // That attempt may have ended during the comparison.
                Err(error) => {
                    current = self.describe_object(path.as_ref()).await?;
                    if current.as_ref() == Some(&object) {
                        return Err(error);
                    }
                }
            }
        }
        let url = self.bucket.format_url(path.as_ref());
        let message = format!("another writer has changed {url}, so it was not replaced");
        Err(ApiError::new(ErrorCode::Conflict, message))
    }

    /// Returns the size of the object, once `path` has `contents`.
    pub(super) async fn write_conditionally(
        &self,
        path: &Path,
        mut condition: Option<WriteCondition>,
        contents: &ObjectContents<'_>,
    ) -> Result<u64> {
        let create_stream = || (contents.create_stream)(contents.gzip_level);
        let is_multipart = contents.length > MIN_PART_BYTES;
        let chunks: Vec<Bytes> =
            if is_multipart { Vec::new() } else { create_stream().try_collect().await? };
        let payload = PutPayload::from_iter(chunks);
        let payload_bytes = payload.content_length() as u64;
        let (mut upload, mut retry_count) = (None, 0);
        let mut sends_condition = true;
        let (mut pending, mut is_prepared) = (None::<PendingObject>, false);
        loop {
            let mode = match self.check_condition(path, &mut condition).await? {
                ConditionStatus::Met(mode) if sends_condition => mode,
                ConditionStatus::Met(_) => PutMode::Overwrite,
                ConditionStatus::Unmet(current) => {
                    self.remove_pending_object(pending).await;
                    return self.accept_existing_object(path, current, contents).await;
                }
            };
            if !is_prepared {
                is_prepared = true;
                if is_multipart && upload.is_none() {
                    upload = Some(self.put_parts(path, create_stream(), contents.length).await?);
                }
                // Without a condition, the credentials cannot read, and so cannot find other writes.
                if !contents.is_immutable
                    && condition.is_some()
                    && (mode == PutMode::Overwrite || self.ignores_conditions(path).await?)
                {
                    pending = self.cancel_other_writes(path, &payload, upload.as_ref()).await?;
                }
                // Another write may have completed meanwhile.
                if upload.is_some() || pending.is_some() {
                    continue;
                }
            }
            let result = match (&mut upload, &pending) {
                (None, Some(source)) => {
                    self.copy_pending_object(source, path, &mode).await.map(|()| payload_bytes)
                }
                (None, None) => {
                    let options = mode.clone().into();
                    let put = self.single_attempt_store.put_opts(path, payload.clone(), options);
                    put.await.map(|_| payload_bytes)
                }
                (Some(upload), _) => self.complete_upload(upload, &mode).await,
            };
            let error = match result {
                Ok(size) => {
                    self.remove_pending_object(pending).await;
                    return Ok(size);
                }
                Err(error) => error,
            };
            let (mut is_permanent, mut needs_probe) = (false, false);
            let refusal = find_refusal(&error).map(|refusal| match pending {
                Some(_) if refusal.is_absence() => WriteRefusal::Conflict,
                _ => refusal.classify_write(),
            });
            match (refusal, &mode) {
                (None, _) | (Some(WriteRefusal::FalseCondition), PutMode::Create) => {}
                (Some(WriteRefusal::Conflict), _) => {
                    self.remove_pending_object(pending.take()).await;
                    (upload, is_prepared) = (None, false);
                }
                (Some(WriteRefusal::Permanent), _) | (_, PutMode::Overwrite) => is_permanent = true,
                (Some(WriteRefusal::BadRequest), _) => needs_probe = true,
                (Some(WriteRefusal::FalseCondition), PutMode::Update(_)) => {
                    let current = self.describe_object(path.as_ref()).await?;
                    let actual = WriteCondition::from_object(current.as_ref());
                    needs_probe = condition == Some(actual);
                }
            }
            if needs_probe {
                let request = match (&upload, &pending) {
                    (None, Some(source)) => FinalRequest::Copy(source),
                    (None, None) => FinalRequest::Put,
                    (Some(_), _) => FinalRequest::Completion,
                };
                sends_condition = !Box::pin(self.refuses_conditions(path, request, &mode)).await?;
            }
            is_prepared &= sends_condition || pending.is_some();
            if is_permanent || retry_count == MAX_RETRY_COUNT {
                return Err(self.convert_error(path.as_ref(), error));
            }
            let delay = BACKOFF.init_backoff * (1 << retry_count);
            let jitter = rand::random_range(0.5..1.0);
            tokio::time::sleep(delay.min(BACKOFF.max_backoff).mul_f64(jitter)).await;
            retry_count += 1;
        }
    }
}
