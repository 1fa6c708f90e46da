//! The objects and the versions of records that a backup has, so that none is uploaded twice.
//!
//! A full disk stores no further digests of records. Those records are uploaded again, and a restore merges them.

use crate::format::{Page, Segment};
use crate::scratch::ScratchTable;
use crate::{BackupOptions, Result};
use bytes::Bytes;
use hashfold_model::{Hash, Set};
use hashfold_replication::ExportedRecord;
use hashfold_store::{Disk, TableOptions, Update, compute_reserve_bytes};
use hashfold_transport::watch;
use std::sync::Arc;

const RECORD_DOMAIN: &[u8; 32] = b"hashfold/backup-record/1........";

/// A set of object hashes and record digests.
pub struct Catalog {
    table: ScratchTable,
    disk: Arc<dyn Disk>,
    /// Whether it has the digests of all records in the backup. It always has all objects.
    pub has_all_digests: watch::Sender<bool>,
}

fn compute_digest(ExportedRecord { table, key, value }: &ExportedRecord) -> Hash {
    let mut hasher = blake3::Hasher::new_keyed(RECORD_DOMAIN);
    hasher.update(&[*table as u8]).update(&key.0).update(value).finalize().into()
}

/// Whether the table can grow, and flush its memory, outside the reserve that the node's logs need.
fn has_space_for_digests(disk: &dyn Disk) -> bool {
    let flush_bytes = TableOptions::default().memory_table_bytes as u64;
    disk.get_space().is_none_or(|space| {
        space.free_bytes >= compute_reserve_bytes(space.total_bytes) + flush_bytes
    })
}

impl Catalog {
    pub async fn create(options: &BackupOptions) -> Result<Self> {
        Ok(Self {
            table: ScratchTable::create(options).await?,
            disk: options.disk.clone(),
            has_all_digests: watch::Sender::new(false),
        })
    }

    pub async fn add_page(&self, page: Page) -> Result<()> {
        self.add_segments(&page.segments).await?;
        self.add_new_records(page.records).await.map(drop)
    }

    pub async fn add_segments(&self, segments: &[Segment]) -> Result<()> {
        let handles = segments.iter().flat_map(Segment::get_handles);
        self.table.write_rows(handles.map(|h| (h.hash, Bytes::from_static(&[0]))).collect()).await
    }

    pub async fn remove_objects(&self, hashes: Vec<Hash>) -> Result<()> {
        self.table.delete_rows(hashes).await
    }

    /// Returns those of `records` that it lacked, each once.
    pub async fn add_new_records(
        &self,
        records: Vec<ExportedRecord>,
    ) -> Result<Vec<ExportedRecord>> {
        let disk = self.disk.clone();
        (self.table)
            .use_table(move |table| {
                let stores_digests = has_space_for_digests(&*disk);
                let digests = Vec::from_iter(records.iter().map(compute_digest));
                let (mut new_records, mut new_digests) = (Vec::new(), Set::default());
                table.update_batch(&digests, |index, stored| {
                    if stored.is_some() || !new_digests.insert(digests[index]) {
                        return Update::Keep;
                    }
                    new_records.push(records[index].clone());
                    if stores_digests { Update::Put(vec![0]) } else { Update::Keep }
                })?;
                Ok(new_records)
            })
            .await
    }

    /// Whether the bytes of each of `hashes` are in the backup.
    pub async fn find_objects(&self, hashes: Vec<Hash>) -> Result<Vec<bool>> {
        self.table.find_keys(hashes).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::FileId;
    use crate::{BackupError, BackupKey, Bucket, BucketProvider};
    use hashfold_model::{Handle, Kind};
    use hashfold_replication::TableId;
    use hashfold_store::SimulatedDisk;
    use hashfold_transport::Tasks;

    struct NoBuckets;

    impl BucketProvider for NoBuckets {
        fn open_bucket(&self, _: &[u8]) -> Result<Arc<dyn Bucket>> {
            Err(BackupError::Invalid("the test has no bucket".into()))
        }

        fn format_url(&self, _: &[u8]) -> Result<String> {
            Ok(String::new())
        }
    }

    fn create_records(numbers: std::ops::Range<u32>) -> Vec<ExportedRecord> {
        let keys = numbers.map(|number| Hash::from(blake3::hash(&number.to_le_bytes())));
        keys.map(|key| ExportedRecord { table: TableId::Steps, key, value: "1".into() }).collect()
    }

    #[tokio::test]
    async fn a_full_disk_stores_object_hashes_but_no_further_record_digests() {
        let (disk, key) = (SimulatedDisk::new(0), BackupKey::from_secret(b"secret"));
        let (provider, tasks) = (Arc::new(NoBuckets), Tasks::new());
        let options = BackupOptions { key, provider, disk: Arc::new(disk.clone()), tasks };
        let catalog = Catalog::create(&options).await.unwrap();
        assert_eq!(catalog.add_new_records(create_records(0..10)).await.unwrap().len(), 10);

        // The digests would take over 600 kB.
        disk.set_capacity(Some(disk.get_used_bytes() + 100_000));
        let records = [create_records(0..20_000), create_records(0..20_000)].concat();
        assert_eq!(catalog.add_new_records(records).await.unwrap().len(), 19_990);
        let handles = vec![Handle { kind: Kind::Blob, size: 1, hash: Hash([1; 32]) }];
        let segments = vec![Segment::Batch { file: FileId::create_random(1), handles }];
        let page = Page { records: create_records(0..20_000), segments, ..Page::default() };
        catalog.add_page(page).await.unwrap();
        let hashes = vec![Hash([1; 32]), Hash([2; 32])];
        assert_eq!(catalog.find_objects(hashes).await.unwrap(), [true, false]);
        assert_eq!(catalog.add_new_records(create_records(0..20)).await.unwrap().len(), 10);
    }
}
