//! Temporary tables on the node's disk, for state that grows with the whole backup.

use crate::{BackupError, BackupOptions, Result};
use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use hashfold_control::TableRows;
use hashfold_model::Hash;
use hashfold_replication::{ExportedRecord, TableId};
use hashfold_store::{Disk, Table, TableOptions, Update, remove_files};
use hashfold_transport::Tasks;
use std::collections::BTreeSet;
use std::sync::Arc;

const NAME_PREFIX: &str = "backup-scratch-";
const PAGE_ROW_COUNT: usize = 8192;

/// The keys of consecutive indexes are spread evenly, as a table expects.
pub fn create_sequence_key(index: u64) -> Hash {
    blake3::hash(&index.to_le_bytes()).into()
}

/// One page from `start`, and the start of the next.
fn scan_page(table: &Table, start: Hash) -> hashfold_store::Result<(TableRows, Option<Hash>)> {
    let rows = table.scan(start, PAGE_ROW_COUNT)?;
    let next_key = rows.get(PAGE_ROW_COUNT - 1).and_then(|(key, _)| key.get_successor());
    Ok((rows, next_key))
}

fn delete_all_rows(table: &Table) -> hashfold_store::Result<()> {
    let mut next_key = Some(Hash::default());
    while let Some(start) = next_key {
        let rows;
        (rows, next_key) = scan_page(table, start)?;
        table.write_batch(&Vec::from_iter(rows.iter().map(|(key, _)| (*key, None))))?;
    }
    Ok(())
}

/// Its files are removed when it is dropped.
pub struct ScratchTable {
    pub table: Table,
    name: String,
    disk: Arc<dyn Disk>,
    tasks: Tasks,
}

impl ScratchTable {
    /// The name is random, since a flush of a dropped table may still be running.
    pub async fn create(options: &BackupOptions) -> Result<Self> {
        let name = format!("{NAME_PREFIX}{:016x}", rand::random::<u64>());
        let (disk, tasks) = (options.disk.clone(), options.tasks.clone());
        let open_table = move || {
            let table = Table::open(disk.clone(), &name, TableOptions::default(), &tasks)?;
            Ok(Self { table, name, disk, tasks })
        };
        options.tasks.run_blocking(open_table).await
    }

    pub async fn use_table<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Table) -> hashfold_store::Result<T> + Send + 'static,
    ) -> Result<T> {
        let table = self.table.clone();
        Ok(self.tasks.run_blocking(move || work(&table)).await?)
    }

    /// Of two rows with one key, the later one stays.
    pub async fn write_rows(&self, rows: TableRows) -> Result<()> {
        self.use_table(move |table| {
            table.write_batch(&Vec::from_iter(rows.iter().map(|(key, v)| (*key, Some(&v[..])))))
        })
        .await
    }

    pub async fn write_control_rows(&self, clears_rows: bool, rows: TableRows) -> Result<()> {
        if clears_rows {
            self.use_table(delete_all_rows).await?;
        }
        self.write_rows(rows).await
    }

    pub async fn delete_rows(&self, keys: Vec<Hash>) -> Result<()> {
        let entries = Vec::from_iter(keys.into_iter().map(|key| (key, None)));
        self.use_table(move |table| table.write_batch(&entries)).await
    }

    pub async fn read_rows(&self, keys: Vec<Hash>) -> Result<Vec<Option<Bytes>>> {
        self.use_table(move |table| {
            let mut values = vec![None; keys.len()];
            table.read_batch(&keys, |index, value| {
                values[index] = value.map(Bytes::copy_from_slice)
            })?;
            Ok(values)
        })
        .await
    }

    /// Whether each of `keys` has a row.
    pub async fn find_keys(&self, keys: Vec<Hash>) -> Result<Vec<bool>> {
        Ok(self.read_rows(keys).await?.iter().map(Option::is_some).collect())
    }

    /// Merges those of `records` that belong to `table_id` into the rows with their keys.
    pub async fn merge_records(&self, records: &[ExportedRecord], table_id: TableId) -> Result<()> {
        let records = Vec::from_iter(records.iter().filter(|r| r.table == table_id).cloned());
        let merge = move |table: &Table| {
            let (keys, mut is_valid) =
                (Vec::from_iter(records.iter().map(|record| record.key)), true);
            table.update_batch(&keys, |index, stored| {
                let record = &records[index];
                let value =
                    stored.map_or(Some(record.value.to_vec()), |old| record.merge_into(old));
                is_valid &= value.is_some();
                value.map_or(Update::Keep, Update::Put)
            })?;
            Ok(is_valid)
        };
        let is_valid = self.use_table(merge).await?;
        is_valid.then_some(()).ok_or_else(|| BackupError::Invalid("a record is invalid".into()))
    }

    /// All rows, in pages.
    pub fn scan_rows(&self) -> BoxStream<'_, Result<TableRows>> {
        let read_page = move |next_key: Option<Hash>| async move {
            let Some(start) = next_key else { return Ok(None) };
            self.use_table(move |table| scan_page(table, start)).await.map(Some)
        };
        stream::try_unfold(Some(Hash::default()), read_page).boxed()
    }
}

impl Drop for ScratchTable {
    fn drop(&mut self) {
        if let Err(error) = remove_files(&*self.disk, &self.name) {
            tracing::warn!(%error, self.name, "cannot remove a temporary table");
        }
    }
}

/// Removes the tables of an earlier process. It must precede the first [`ScratchTable::create`].
pub fn remove_scratch_tables(disk: &dyn Disk) -> hashfold_store::Result<()> {
    let suffixes = disk.list_files(NAME_PREFIX)?;
    let ids = BTreeSet::from_iter(suffixes.iter().filter_map(|suffix| suffix.split('.').next()));
    ids.into_iter().try_for_each(|id| remove_files(disk, &format!("{NAME_PREFIX}{id}")))
}
