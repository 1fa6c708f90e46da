//! Reads and writes the encrypted files of one backup, and verifies its chain of manifests.

use crate::format::{FORMAT_VERSION, HINT_NAME, MANIFEST_DIRECTORY, Manifest, Page};
use crate::format::{format_manifest_name, format_page_name};
use crate::{BackupError, BackupKey, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use hashfold_model::{Hash, wire};
use hashfold_transport::Tasks;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;

pub const CONCURRENT_READ_COUNT: usize = 8;
const PROBE_NAME: &str = "conditional-write-probe";

/// The keys below one prefix of a bucket.
pub trait Bucket: Send + Sync {
    fn format_url(&self, name: &str) -> String;

    fn put_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>>;

    /// Makes one attempt. False if the server has refused it because `name` exists.
    fn create_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<bool>>;

    fn read_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>>;

    /// The names of the files in `directory`, which ends with a slash, without that directory. It may omit
    /// those whose whole names do not sort after `start_after`.
    fn list_files<'a>(
        &'a self,
        directory: &'a str,
        start_after: &'a str,
    ) -> BoxFuture<'a, Result<Vec<String>>>;
}

pub trait BucketProvider: Send + Sync {
    /// Makes no request.
    fn open_bucket(&self, description: &[u8]) -> Result<Arc<dyn Bucket>>;

    /// What [`Bucket::format_url`] precedes a name with, also if this node may not open the bucket.
    fn format_url(&self, description: &[u8]) -> Result<String>;
}

#[derive(Clone)]
pub struct Repository {
    pub bucket: Arc<dyn Bucket>,
    pub key: BackupKey,
    pub tasks: Tasks,
}

/// The last manifest of a chain, without its pages.
#[derive(Clone)]
pub struct Head {
    pub sequence_number: u64,
    pub hash: Hash,
    pub manifest: Manifest,
}

impl Head {
    pub fn new(sequence_number: u64, hash: Hash, manifest: Manifest) -> Self {
        let manifest = Manifest { page_ids: Vec::new(), last_page: Page::default(), ..manifest };
        Self { sequence_number, hash, manifest }
    }
}

impl Repository {
    pub fn create_error(&self, name: &str, problem: &str) -> BackupError {
        BackupError::Invalid(format!("{} {problem}", self.bucket.format_url(name)))
    }

    async fn encrypt_value(&self, name: &str, value: &impl Serialize) -> Bytes {
        let plaintext = wire::encode_versioned(FORMAT_VERSION, value);
        let (key, name) = (self.key.clone(), name.to_owned());
        self.tasks.run_blocking(move || key.encrypt(&name, &plaintext)).await
    }

    pub async fn write_value(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.bucket.put_file(name, self.encrypt_value(name, value).await).await
    }

    /// The value, with the hash of its file.
    async fn read_hashed_value<T: DeserializeOwned>(&self, name: &str) -> Result<(T, Hash)> {
        let bytes = self.bucket.read_file(name).await?;
        let bytes = bytes.ok_or_else(|| self.create_error(name, "is missing"))?;
        let (key, owned_name) = (self.key.clone(), name.to_owned());
        let decrypt = move || (blake3::hash(&bytes).into(), key.decrypt(&owned_name, bytes));
        let (hash, plaintext) = self.tasks.run_blocking(decrypt).await;
        let plaintext = plaintext.ok_or_else(|| {
            self.create_error(name, "is damaged, or was written with another ca-key.pem")
        })?;
        let value = wire::decode_versioned(FORMAT_VERSION, &plaintext)
            .map_err(|error| self.create_error(name, &format!("has an unknown format: {error}")))?;
        Ok((value, hash))
    }

    pub async fn read_value<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        Ok(self.read_hashed_value(name).await?.0)
    }

    pub async fn read_head(&self, sequence_number: u64) -> Result<Head> {
        let (manifest, hash) =
            self.read_hashed_value(&format_manifest_name(sequence_number)).await?;
        Ok(Head::new(sequence_number, hash, manifest))
    }

    /// The highest sequence number. A missing manifest before it fails [`Self::visit_pages`].
    pub async fn count_manifests(&self) -> Result<u64> {
        let hint = match self.read_value::<u64>(HINT_NAME).await {
            Err(error @ BackupError::Unavailable(_)) => return Err(error),
            hint => hint.unwrap_or(0),
        };
        match self.find_last_manifest(hint.saturating_sub(1)).await? {
            // An operator has deleted the last manifests.
            0 if hint > 0 => self.find_last_manifest(0).await,
            sequence_number => Ok(sequence_number),
        }
    }

    /// 0 if none follows `sequence_number`.
    async fn find_last_manifest(&self, sequence_number: u64) -> Result<u64> {
        let start_after = format_manifest_name(sequence_number);
        let names = self.bucket.list_files(MANIFEST_DIRECTORY, &start_after).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0))
    }

    /// Fails if manifest `manifest_count` belongs to another cluster.
    pub async fn check_writer(&self, manifest_count: u64, cluster_id: u64) -> Result<()> {
        if manifest_count > 0
            && self.read_head(manifest_count).await?.manifest.cluster_id != cluster_id
        {
            let problem = "belongs to another cluster, which has written it or taken it over";
            return Err(self.create_error("", problem));
        }
        Ok(())
    }

    /// Without them, a take-over could not fence the previous writer.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        for _ in 0..2 {
            if !self.bucket.create_file(PROBE_NAME, Bytes::from_static(b"probe")).await? {
                return Ok(());
            }
        }
        Err(self.create_error("", "is on a server that ignores If-None-Match, which backups need"))
    }

    /// Returns the hash of `manifest`, or `None` if another one has `sequence_number`.
    pub async fn append_manifest(
        &self,
        sequence_number: u64,
        manifest: &Manifest,
    ) -> Result<Option<Hash>> {
        let name = format_manifest_name(sequence_number);
        let bytes = self.encrypt_value(&name, manifest).await;
        let hash = blake3::hash(&bytes).into();
        // An earlier attempt may have lost its reply.
        let is_written = self.bucket.create_file(&name, bytes).await?
            || self.read_head(sequence_number).await?.hash == hash;
        Ok(is_written.then_some(hash))
    }

    /// Passes the pages of the first `manifest_count` manifests to `visit`, in order.
    pub async fn visit_pages<F: Future<Output = Result<()>>>(
        &self,
        manifest_count: u64,
        visit: impl FnMut(Page) -> F,
    ) -> Result<Option<Head>> {
        self.visit_pages_after(None, manifest_count, visit).await
    }

    /// Like [`Self::visit_pages`], for the manifests that follow `head`.
    pub async fn visit_pages_after<F: Future<Output = Result<()>>>(
        &self,
        mut head: Option<Head>,
        manifest_count: u64,
        mut visit: impl FnMut(Page) -> F,
    ) -> Result<Option<Head>> {
        let read_manifest = |sequence_number| async move {
            let name = format_manifest_name(sequence_number);
            self.read_hashed_value::<Manifest>(&name).await.map(|value| (sequence_number, value))
        };
        let first_number = head.as_ref().map_or(0, |head| head.sequence_number) + 1;
        let manifests = stream::iter(first_number..=manifest_count).map(read_manifest);
        let mut manifests = manifests.buffered(CONCURRENT_READ_COUNT);
        while let Some((sequence_number, (mut manifest, hash))) = manifests.try_next().await? {
            if manifest.previous_hash != head.map(|head| head.hash).unwrap_or_default() {
                let name = format_manifest_name(sequence_number);
                return Err(self.create_error(&name, "does not continue the previous manifest"));
            }
            for id in &manifest.page_ids {
                visit(self.read_value(&format_page_name(*id)).await?).await?;
            }
            visit(std::mem::take(&mut manifest.last_page)).await?;
            head = Some(Head::new(sequence_number, hash, manifest));
        }
        Ok(head)
    }
}
