use super::*;
use crate::BackupKey;
use crate::format::Manifest;
use crate::repository::{Bucket, Head, ListingPage, ListingRequest};
use bytes::Bytes;
use futures::future::ready;
use hashfold_model::Hash;
use hashfold_transport::Tasks;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{sync::Arc, time::Duration};

#[derive(Default)]
struct MemoryBucket {
    files: Mutex<BTreeMap<String, Bytes>>,
    read_count: AtomicUsize,
}

impl Bucket for MemoryBucket {
    fn format_url(&self, name: &str) -> String {
        name.into()
    }

    fn put_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.files.lock().insert(name.into(), bytes);
        ready(Ok(())).boxed()
    }

    fn create_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<bool>> {
        let mut files = self.files.lock();
        let is_new = !files.contains_key(name);
        files.entry(name.into()).or_insert(bytes);
        ready(Ok(is_new)).boxed()
    }

    fn read_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        self.read_count.fetch_add(1, SeqCst);
        ready(Ok(self.files.lock().get(name).map(|bytes| bytes.to_vec()))).boxed()
    }

    fn delete_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.files.lock().remove(name);
        ready(Ok(())).boxed()
    }

    fn list_files(&self, request: ListingRequest) -> BoxFuture<'_, Result<ListingPage>> {
        let files = self.files.lock();
        let names = files.keys().filter_map(|name| name.strip_prefix(&request.prefix));
        ready(Ok(ListingPage { names: names.map(String::from).collect(), page_token: None }))
            .boxed()
    }
}

fn create_repository() -> (Arc<MemoryBucket>, Repository) {
    let (bucket, key) = (Arc::<MemoryBucket>::default(), BackupKey::from_secret(b"secret"));
    let (tasks, retry_timeout) = (Tasks::simulated(), Duration::ZERO);
    (bucket.clone(), Repository { bucket, key, tasks, retry_timeout })
}

/// Each has one row of `row_bytes`, which starts with its sequence number.
async fn append_manifests(repository: &Repository, head: &mut Head, count: u64, row_bytes: usize) {
    for number in (head.sequence_number + 1..).take(count as usize) {
        let mut value = number.to_le_bytes().to_vec();
        value.resize(row_bytes, 0);
        let page = Page { control_rows: vec![(Hash::default(), value.into())], ..Page::default() };
        let manifest =
            Manifest { pages: vec![PageSource::Inline(page)], ..head.create_successor() };
        *head = repository.append_manifest(number, &manifest).await.unwrap().unwrap();
    }
}

async fn save_checkpoints(repository: &Repository, head: &Head) {
    for block in list_blocks(0, head.sequence_number) {
        repository.save_checkpoint(block).await.unwrap();
    }
}

/// The sequence numbers in the rows.
async fn read_numbers(repository: &Repository, head: &Head) -> Result<Vec<u64>> {
    let (mut reader, mut numbers) =
        (ChainReader::new(repository, None, head.sequence_number), vec![]);
    while let Some(page) = reader.read_page().await? {
        let values = page.control_rows.iter().map(|(_, value)| value.first_chunk().unwrap());
        numbers.extend(values.copied().map(u64::from_le_bytes));
    }
    assert_eq!(reader.span.last_hash, head.hash);
    Ok(numbers)
}

#[tokio::test(start_paused = true)]
async fn three_passes_over_100_000_manifests_read_under_1000_files() {
    let ((bucket, repository), mut head) = (create_repository(), Head::default());
    append_manifests(&repository, &mut head, 100_095, 1000).await;
    save_checkpoints(&repository, &head).await;
    bucket.read_count.store(0, SeqCst);
    assert_eq!(read_numbers(&repository, &head).await, Ok(Vec::from_iter(1..=100_095)));
    let read_count = bucket.read_count.load(SeqCst);
    assert!(3 * read_count < 1000, "{read_count}");
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_damaged_checkpoint_is_replaced_by_its_manifests() {
    let ((bucket, repository), mut head) = (create_repository(), Head::default());
    append_manifests(&repository, &mut head, 300, 8).await;
    save_checkpoints(&repository, &head).await;
    bucket.delete_file(&format_manifest_name(20)).await.unwrap();
    assert_eq!(read_numbers(&repository, &head).await, Ok(Vec::from_iter(1..=300)));
    bucket.files.lock().retain(|name, bytes| {
        bytes.truncate(bytes.len() - usize::from(name.contains("01-000000000016-")));
        !name.contains("01-000000000256-")
    });
    assert_eq!(read_numbers(&repository, &head).await, Ok(Vec::from_iter(1..=300)));
    bucket.files.lock().retain(|name, _| !name.contains("17-000000000032-"));
    let error = read_numbers(&repository, &head).await.unwrap_err();
    assert_eq!(error.to_string(), "manifests/000000000020 is missing");
}

#[tokio::test(start_paused = true)]
async fn a_delayed_writer_cannot_begin_in_the_gap_that_a_prune_has_left() {
    let (bucket, repository) = create_repository();
    let mut head = repository.append_fence(&Head::default(), 1).await.unwrap().unwrap();
    let outdated_head = head.clone();
    append_manifests(&repository, &mut head, 3, 8).await;
    assert!(repository.append_fence(&outdated_head, 1).await.unwrap().is_none());
    bucket.delete_file(&format_manifest_name(2)).await.unwrap();
    assert!(repository.append_fence(&outdated_head, 1).await.unwrap().is_none());
    assert!(repository.append_fence(&head, 1).await.unwrap().is_some());
}
