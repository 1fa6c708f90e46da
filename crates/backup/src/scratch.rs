//! Temporary tables on the node's disk, for state that grows with the whole backup.

use crate::{BackupOptions, Result};
use hashfold_store::{Disk, Table, TableOptions, remove_files};
use hashfold_transport::Tasks;
use std::collections::BTreeSet;
use std::sync::Arc;

const NAME_PREFIX: &str = "backup-scratch-";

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
