//! Founds a cluster with the state and the table of a backup.

use super::{BackupOrigin, BackupSettings};
use crate::ControlError;
use crate::record::{Record, Value};
use crate::shared::Shared;
use crate::state::State;
use bytes::Bytes;
use futures::future::BoxFuture;
use hashfold_model::{Coverage, Hash};
use hashfold_store::Table;
use std::sync::Arc;

const PAGE_ROW_COUNT: usize = 16 << 10;

pub trait ImageSource: std::fmt::Debug + Send + Sync {
    /// Called only by the node that founds the cluster `cluster_id`. It reports its own failures, and
    /// then never resolves.
    fn load_image(&self, cluster_id: u64) -> BoxFuture<'_, ControlImage>;
}

pub struct ControlImage {
    pub(crate) state: State,
    pub(crate) table: Table,
}

impl ControlImage {
    /// `state` and the rows of `table` are from a [`super::Capture`] through `log_index`. With a
    /// `destination`, the new cluster continues the backup there, in the same mode.
    pub fn new(
        state: &[u8],
        log_index: u64,
        table: Table,
        origin: BackupOrigin,
        destination: Option<Bytes>,
    ) -> Result<Self, ControlError> {
        let mut state = State::decode_portable(state, log_index)
            .map_err(|error| ControlError::Storage(format!("the control state: {error}")))?;
        let backup = Arc::make_mut(&mut state.backup);
        backup.origin = Some(origin);
        let is_synchronous = backup.settings.as_ref().is_some_and(|old| old.is_synchronous);
        backup.settings =
            destination.map(|destination| BackupSettings { destination, is_synchronous });
        Ok(Self { state, table })
    }
}

/// A backup has no packs, so each counts as expired.
fn expire_packs(mut record: Record) -> Record {
    let coverage = match &mut record.value {
        Value::FinishedJob(entry) => entry.coverage.as_mut(),
        Value::LateCoverage(coverage) => Some(&mut **coverage),
        Value::Protection(protection) => Some(&mut protection.coverage),
        _ => None,
    };
    if let Some(Coverage::Packs { renewed_at_ms, .. }) = coverage {
        *renewed_at_ms = 0;
    }
    record
}

/// Copies `source` into the node's table, which is then complete through `log_index`.
pub(crate) async fn import_table(
    shared: &Arc<Shared>,
    source: Table,
    log_index: u64,
) -> hashfold_store::Result<()> {
    let owner = shared.clone();
    let copy_rows = move |table: &Table| {
        let mut next_key = Some(Hash::default());
        while let Some(start) = next_key {
            let mut page = source.scan(start, PAGE_ROW_COUNT)?;
            next_key = page.get(PAGE_ROW_COUNT - 1).and_then(|(key, _)| key.get_successor());
            for (_, bytes) in &mut page {
                *bytes = expire_packs(Record::decode(bytes)?).encode().into();
            }
            table.write_batch(&Vec::from_iter(page.iter().map(|(key, v)| (*key, Some(&v[..])))))?;
        }
        Ok(())
    };
    shared.tasks.run_blocking(move || owner.table.use_table(copy_rows)).await?;
    shared.table.sync_through(log_index).await
}
