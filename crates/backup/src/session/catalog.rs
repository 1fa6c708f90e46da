//! The objects and the versions of records that a backup has, so that none is uploaded twice.

use super::summaries::OpenSummaries;
use crate::format::{Page, Segment};
use crate::scratch::ScratchTable;
use crate::{BackupOptions, Result};
use hashfold_model::Hash;
use hashfold_replication::ExportedRecord;
use hashfold_store::Update;

const RECORD_DOMAIN: &[u8; 32] = b"hashfold/backup-record/1........";

/// A set of object hashes and record digests.
pub struct Catalog {
    table: ScratchTable,
    pub(super) summaries: OpenSummaries,
}

fn compute_digest(ExportedRecord { table, key, value }: &ExportedRecord) -> Hash {
    let mut hasher = blake3::Hasher::new_keyed(RECORD_DOMAIN);
    hasher.update(&[*table as u8]).update(&key.0).update(value).finalize().into()
}

impl Catalog {
    pub async fn create(options: &BackupOptions) -> Result<Self> {
        Ok(Self {
            table: ScratchTable::create(options).await?,
            summaries: OpenSummaries::default(),
        })
    }

    pub async fn add_page(&self, page: Page) -> Result<()> {
        self.add_segments(&page.segments).await?;
        self.add_new_records(page.records).await.map(drop)
    }

    pub async fn add_segments(&self, segments: &[Segment]) -> Result<()> {
        let handles = segments.iter().flat_map(Segment::get_handles);
        self.add_keys(handles.map(|handle| handle.hash).collect()).await
    }

    pub async fn add_keys(&self, keys: Vec<Hash>) -> Result<()> {
        self.summaries.add_keys(&keys);
        let entries = Vec::from_iter(keys.into_iter().map(|key| (key, Some(&[0u8][..]))));
        self.table.use_table(move |table| table.write_batch(&entries)).await
    }

    /// Returns those of `records` that it lacked, each once.
    pub async fn add_new_records(
        &self,
        records: Vec<ExportedRecord>,
    ) -> Result<Vec<ExportedRecord>> {
        let (new_records, new_digests) = (self.table)
            .use_table(move |table| {
                let digests = Vec::from_iter(records.iter().map(compute_digest));
                let (mut new_records, mut new_digests) = (Vec::new(), Vec::new());
                table.update_batch(&digests, |index, stored| match stored {
                    Some(_) => Update::Keep,
                    None => {
                        new_records.push(records[index].clone());
                        new_digests.push(digests[index]);
                        Update::Put(vec![0])
                    }
                })?;
                Ok((new_records, new_digests))
            })
            .await?;
        self.summaries.add_keys(&new_digests);
        Ok(new_records)
    }

    /// Whether the bytes of each of `hashes` are in the backup.
    pub async fn find_objects(&self, hashes: Vec<Hash>) -> Result<Vec<bool>> {
        self.table
            .use_table(move |table| {
                let mut are_found = vec![false; hashes.len()];
                table.read_batch(&hashes, |index, value| are_found[index] = value.is_some())?;
                Ok(are_found)
            })
            .await
    }
}
