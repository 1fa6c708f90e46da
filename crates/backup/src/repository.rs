//! Reads and writes the encrypted files of one backup.

use crate::format::version_1::{ManifestV1, PageV1};
use crate::format::{Directory, FileId, Manifest, Page, format_manifest_name, format_part_name};
use crate::format::{FORMAT_VERSION, HINT_NAME, MANIFEST_DIRECTORY};
use crate::retry::retry_within;
use crate::{BackupError, BackupKey, Result, read_clock_ms};
use bytes::Bytes;
use futures::{Stream, future::BoxFuture, stream};
use hashfold_model::{Hash, wire};
use hashfold_transport::Tasks;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{sync::Arc, time::Duration};

const PROBE_NAME: &str = "conditional-write-probe";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ListingRequest {
    pub prefix: String,
    /// The listing may omit the files whose whole names do not sort after this.
    pub start_after: Option<String>,
    pub page_token: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ListingPage {
    /// Without the request's prefix.
    pub names: Vec<String>,
    /// `None` on the last page.
    pub page_token: Option<String>,
}

/// The keys below one prefix of a bucket.
pub trait Bucket: Send + Sync {
    fn format_url(&self, name: &str) -> String;

    fn put_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>>;

    /// Makes one attempt. False if the server has refused it because `name` exists.
    fn create_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<bool>>;

    fn read_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>>;

    /// Succeeds if `name` does not exist.
    fn delete_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>>;

    fn list_files(&self, request: ListingRequest) -> BoxFuture<'_, Result<ListingPage>>;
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
    /// How long an unavailable read or listing is repeated.
    pub retry_timeout: Duration,
}

/// A manifest without its pages. The default, with the sequence number 0, precedes the first.
#[derive(Clone, Default)]
pub struct Head {
    pub sequence_number: u64,
    pub hash: Hash,
    pub manifest: Manifest,
}

impl Head {
    /// The next manifest, without any change.
    pub fn create_successor(&self) -> Manifest {
        let (previous_hash, written_at_ms) = (self.hash, read_clock_ms());
        Manifest { previous_hash, written_at_ms, ..self.manifest.clone() }
    }
}

impl Repository {
    pub fn create_error(&self, name: &str, problem: &str) -> BackupError {
        BackupError::Invalid(format!("{} {problem}", self.bucket.format_url(name)))
    }

    pub fn create_damage_error(&self, name: &str) -> BackupError {
        self.create_error(name, "is damaged, or was written with another ca-key.pem")
    }

    async fn encrypt_value(&self, name: &str, value: &impl Serialize) -> Bytes {
        let plaintext = wire::encode_versioned(FORMAT_VERSION, value);
        let (key, name) = (self.key.clone(), name.to_owned());
        self.tasks.run_blocking(move || key.encrypt(&name, &plaintext)).await
    }

    pub async fn write_value(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.bucket.put_file(name, self.encrypt_value(name, value).await).await
    }

    pub async fn read_ciphertext(&self, name: &str) -> Result<Vec<u8>> {
        let bytes = retry_within(self.retry_timeout, || self.bucket.read_file(name)).await?;
        bytes.ok_or_else(|| self.create_error(name, "is missing"))
    }

    /// The value, with the hash of its file. `V1` is the value's type in format 1.
    async fn read_hashed_value<T: DeserializeOwned, V1: DeserializeOwned + Into<T>>(
        &self,
        name: &str,
    ) -> Result<(T, Hash)> {
        let bytes = self.read_ciphertext(name).await?;
        let (key, owned_name) = (self.key.clone(), name.to_owned());
        let decrypt = move || (blake3::hash(&bytes).into(), key.decrypt(&owned_name, bytes));
        let (hash, plaintext) = self.tasks.run_blocking(decrypt).await;
        let plaintext = plaintext.ok_or_else(|| self.create_damage_error(name))?;
        let value = match plaintext.first() {
            Some(1) => wire::decode_versioned::<V1>(1, &plaintext).map(Into::into),
            _ => wire::decode_versioned(FORMAT_VERSION, &plaintext),
        };
        let value = value
            .map_err(|error| self.create_error(name, &format!("has an unknown format: {error}")))?;
        Ok((value, hash))
    }

    /// For a type that has the same encoding in all formats.
    pub async fn read_value<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        Ok(self.read_hashed_value::<T, T>(name).await?.0)
    }

    pub async fn read_page(&self, file: FileId) -> Result<Page> {
        Ok(self.read_hashed_value::<Page, PageV1>(&Directory::Pages.format_name(file)).await?.0)
    }

    /// The bytes of each of the `object_count` objects of a batch.
    pub async fn read_batch(&self, file: FileId, object_count: usize) -> Result<Vec<Bytes>> {
        let name = format_part_name(file, 0);
        let contents: Vec<Bytes> = self.read_value(&name).await?;
        let is_complete = contents.len() == object_count;
        is_complete.then_some(contents).ok_or_else(|| self.create_error(&name, "has other objects"))
    }

    pub async fn read_manifest(&self, sequence_number: u64) -> Result<(Manifest, Hash)> {
        self.read_hashed_value::<_, ManifestV1>(&format_manifest_name(sequence_number)).await
    }

    pub async fn read_head(&self, sequence_number: u64) -> Result<Head> {
        let (mut manifest, hash) = self.read_manifest(sequence_number).await?;
        manifest.pages = Vec::new();
        Ok(Head { sequence_number, hash, manifest })
    }

    pub async fn read_last_head(&self) -> Result<Head> {
        let mut sequence_number = self.find_last_number().await?;
        while sequence_number > 0 {
            let error = match self.read_head(sequence_number).await {
                Err(error @ BackupError::Invalid(_)) => error,
                result => return result,
            };
            // A prune may have deleted it since the listing.
            let listed_number = sequence_number;
            sequence_number = self.find_last_number().await?;
            (sequence_number > listed_number).then_some(()).ok_or(error)?;
        }
        Ok(Head::default())
    }

    /// The last manifest through `head` that was written at or before `time_ms`, unless a prune has
    /// removed it.
    pub async fn find_head_at(&self, head: &Head, time_ms: u64) -> Result<Option<Head>> {
        if head.manifest.written_at_ms <= time_ms {
            return Ok(Some(head.clone()));
        }
        let (mut numbers, mut found) =
            (head.manifest.get_base_number().max(1)..head.sequence_number, None);
        while !numbers.is_empty() {
            let middle = self.read_head(numbers.start.midpoint(numbers.end)).await?;
            if middle.manifest.written_at_ms <= time_ms {
                numbers.start = found.insert(middle).sequence_number + 1;
            } else {
                numbers.end = middle.sequence_number;
            }
        }
        Ok(found)
    }

    /// The names that continue `prefix`, one page at a time.
    pub fn list_files(
        &self,
        prefix: &str,
        start_after: Option<String>,
    ) -> impl Stream<Item = Result<Vec<String>>> + Unpin + use<'_> {
        let request = ListingRequest { prefix: prefix.into(), start_after, page_token: None };
        Box::pin(stream::try_unfold(Some(request), move |request| async move {
            let Some(request) = request else { return Ok(None) };
            let list_page = || self.bucket.list_files(request.clone());
            let ListingPage { names, page_token } =
                retry_within(self.retry_timeout, list_page).await?;
            let next_request = ListingRequest { start_after: None, page_token, ..request };
            Ok(Some((names, next_request.page_token.is_some().then_some(next_request))))
        }))
    }

    /// The highest sequence number, or 0.
    async fn find_last_number(&self) -> Result<u64> {
        let hint = match self.read_value::<u64>(HINT_NAME).await {
            Err(error @ BackupError::Unavailable(_)) => return Err(error),
            hint => hint.unwrap_or(0),
        };
        match self.find_last_number_after(hint.saturating_sub(1)).await? {
            // An operator has deleted the last manifests.
            0 if hint > 0 => self.find_last_number_after(0).await,
            sequence_number => Ok(sequence_number),
        }
    }

    /// At most `sequence_number` if no manifest follows it.
    async fn find_last_number_after(&self, sequence_number: u64) -> Result<u64> {
        let start_after = Some(format_manifest_name(sequence_number));
        let (mut pages, mut last_number) = (self.list_files(MANIFEST_DIRECTORY, start_after), 0);
        while let Some(names) = futures::TryStreamExt::try_next(&mut pages).await? {
            last_number =
                names.iter().filter_map(|name| name.parse().ok()).fold(last_number, u64::max);
        }
        Ok(last_number)
    }

    /// Fails if the last manifest belongs to another cluster than `cluster_id`.
    pub async fn read_own_head(&self, cluster_id: u64) -> Result<Head> {
        let head = self.read_last_head().await?;
        if head.sequence_number > 0 && head.manifest.cluster_id != cluster_id {
            let problem = "belongs to another cluster, which has written it or taken it over";
            return Err(self.create_error("", problem));
        }
        Ok(head)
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

    /// Returns the new head, or `None` if another manifest has `sequence_number`. The caller must have
    /// written the previous manifest, since only a fence is sure to outlast a prune.
    pub async fn append_manifest(
        &self,
        sequence_number: u64,
        manifest: &Manifest,
    ) -> Result<Option<Head>> {
        let name = format_manifest_name(sequence_number);
        let bytes = self.encrypt_value(&name, manifest).await;
        let hash = blake3::hash(&bytes).into();
        // An earlier attempt may have lost its reply.
        let is_written = self.bucket.create_file(&name, bytes).await?
            || self.read_head(sequence_number).await?.hash == hash;
        let manifest = Manifest { pages: Vec::new(), ..manifest.clone() };
        Ok(is_written.then_some(Head { sequence_number, hash, manifest }))
    }

    /// Appends the first manifest of a new writer, after which no earlier writer can append one. Returns
    /// `None` if `head` was not the last manifest.
    pub async fn append_fence(&self, head: &Head, cluster_id: u64) -> Result<Option<Head>> {
        let (writer_id, generation) = (rand::random(), head.manifest.generation.max(1));
        let manifest = Manifest { cluster_id, writer_id, generation, ..head.create_successor() };
        let number = head.sequence_number + 1;
        let append = || self.append_manifest(number, &manifest);
        let Some(fence) = retry_within(self.retry_timeout, append).await? else { return Ok(None) };
        // The write also succeeds if a prune has deleted another manifest with that number. A prune
        // always leaves a later one.
        Ok((self.find_last_number_after(number - 1).await? == number).then_some(fence))
    }
}
