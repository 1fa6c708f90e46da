//! Cancels the delayed writes of a key on a server that ignores conditions.
//!
//! No request can cancel a PUT. So a write first creates a *pending object* beside its key, which
//! holds the contents to copy there, or the ID of the multipart upload to complete. It then deletes
//! the key's other pending objects and aborts their uploads, after which their last requests fail.

use super::conditional::WriteRefusal;
use super::multipart::OpenUpload;
use super::{OpenBucket, Refusal, find_refusal};
use crate::error::Result;
use hashfold_client::api::PENDING_NAME_PREFIX;
use hashfold_model::Kind;
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion, path::Path};
use tokio::sync::OnceCell;

/// Ends the key of a pending object that holds an upload ID.
const UPLOAD_SUFFIX: &str = ".upload";

/// Each is probed once in a request.
#[derive(Default)]
pub(super) struct ServerFeatures {
    ignores_conditions: OnceCell<bool>,
    supports_copies: OnceCell<bool>,
    /// For each kind of request and of condition.
    pub refuses_conditions: [[OnceCell<bool>; 2]; 3],
}

/// Dropping it deletes the object.
pub(super) struct PendingObject {
    /// `None` if no deletion is needed.
    store: Option<AmazonS3>,
    pub path: Path,
}

impl Drop for PendingObject {
    fn drop(&mut self) {
        if let Some(store) = self.store.take() {
            let path = self.path.clone();
            tokio::spawn(async move { store.delete(&path).await });
        }
    }
}

fn format_pending_prefix(path: &Path) -> String {
    let name = path.filename().unwrap_or_default();
    let directory = path.as_ref().strip_suffix(name).unwrap_or_default();
    let digest = Kind::Blob.hash_bytes(name.as_bytes()).to_string();
    format!("{directory}{PENDING_NAME_PREFIX}{digest:.16}-")
}

impl OpenBucket {
    /// Makes no request.
    pub(super) fn name_pending_object(&self, path: &Path, suffix: &str) -> PendingObject {
        let key = format!("{}{:016x}{suffix}", format_pending_prefix(path), rand::random::<u64>());
        let path = Path::parse(key).expect("the directory is that of a valid path");
        PendingObject { store: Some(self.cleanup_store.clone()), path }
    }

    /// After a failure, the key's next write deletes it.
    pub(super) async fn remove_pending_object(&self, object: Option<PendingObject>) {
        if let Some(mut object) = object {
            _ = self.store.delete(&object.path).await;
            object.store = None;
        }
    }

    /// `None` means that the object is absent, or that the request is not allowed or not implemented.
    fn ignore_refusal<T>(&self, path: &Path, result: object_store::Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if find_refusal(&error).is_some_and(Refusal::is_definite) => Ok(None),
            result => result.map(Some).map_err(|error| self.convert_error(path.as_ref(), error)),
        }
    }

    /// Sends a PUT with a false condition, so a server that enforces it stores nothing.
    pub(super) async fn ignores_conditions(&self, path: &Path) -> Result<bool> {
        let send_probe = || async {
            let mut probe = self.name_pending_object(path, "");
            let version = UpdateVersion { e_tag: Some(format!("\"{:032}\"", 0)), version: None };
            let options = PutMode::Update(version).into();
            let result = self.store.put_opts(&probe.path, PutPayload::new(), options).await;
            if let Some(refusal) = result.as_ref().err().and_then(find_refusal) {
                probe.store = None;
                return Ok(refusal.classify_write() == WriteRefusal::BadRequest);
            }
            result.map_err(|error| self.convert_error(path.as_ref(), error))?;
            self.remove_pending_object(Some(probe)).await;
            Ok(true)
        };
        self.features.ignores_conditions.get_or_try_init(send_probe).await.copied()
    }

    async fn supports_copies(&self, source: &PendingObject, path: &Path) -> Result<bool> {
        let send_probe = || async {
            let probe = self.name_pending_object(path, "");
            let result = self.store.copy(&source.path, &probe.path).await;
            self.remove_pending_object(Some(probe)).await;
            // A concurrent write may have deleted `source`.
            let is_absent =
                result.as_ref().err().and_then(find_refusal).is_some_and(Refusal::is_absence);
            Ok(is_absent || self.ignore_refusal(path, result)?.is_some())
        };
        self.features.supports_copies.get_or_try_init(send_probe).await.copied()
    }

    async fn cancel_write(&self, path: &Path, pending_path: &Path) -> Result<()> {
        if pending_path.as_ref().ends_with(UPLOAD_SUFFIX) {
            let abort = async {
                let id = self.store.get(pending_path).await?.bytes().await?;
                self.store.abort_multipart(path, &String::from_utf8_lossy(&id).into_owned()).await
            };
            self.ignore_refusal(path, abort.await)?;
        }
        self.ignore_refusal(path, self.store.delete(pending_path).await).map(drop)
    }

    /// Returns the pending object of `upload`, or else of `payload`, if the server allows one.
    pub(super) async fn cancel_other_writes(
        &self,
        path: &Path,
        payload: &PutPayload,
        upload: Option<&OpenUpload>,
    ) -> Result<Option<PendingObject>> {
        let (suffix, payload) = match upload {
            Some(upload) => (UPLOAD_SUFFIX, upload.id.clone().into()),
            None => ("", payload.clone()),
        };
        let own = self.name_pending_object(path, suffix);
        if self.ignore_refusal(path, self.store.put(&own.path, payload).await)?.is_none() {
            return Ok(None);
        }
        // Each write deletes all others, so they fit in one page.
        let prefix = format_pending_prefix(path);
        let options = PaginatedListOptions { delimiter: Some("/".into()), ..Default::default() };
        let page =
            self.ignore_refusal(path, self.store.list_paginated(Some(&prefix), options).await)?;
        for other in page.map(|page| page.result.objects).unwrap_or_default() {
            if other.location != own.path && other.location.as_ref().starts_with(&prefix) {
                self.cancel_write(path, &other.location).await?;
            }
        }
        if upload.is_none() && !self.supports_copies(&own, path).await? {
            self.remove_pending_object(Some(own)).await;
            return Ok(None);
        }
        Ok(Some(own))
    }

    /// Makes one attempt.
    pub(super) async fn copy_pending_object(
        &self,
        source: &PendingObject,
        path: &Path,
        mode: &PutMode,
    ) -> object_store::Result<()> {
        self.build_conditional_store(mode)?.copy(&source.path, path).await
    }
}
