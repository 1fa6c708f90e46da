//! What a continuous backup needs of the control log: its settings, consistent exports of the state
//! and the table, and the founding of a cluster from such an export.

mod capture;
mod image;

pub use capture::{Capture, CaptureSlot, ControlChanges, TableRows};
pub use image::{ControlImage, ImageSource};
pub(crate) use {capture::CapturedRecords, image::import_table};

use crate::record::{Records, RetentionKey, Value};
use crate::{Control, HistoryPoint};
use bytes::Bytes;
use hashfold_model::{Hash, TenantId};
use hashfold_store::Table;
use hashfold_transport::watch;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupState {
    /// The number of changes of `settings`.
    pub version: u64,
    pub settings: Option<BackupSettings>,
    /// `Some` in a cluster that was founded from a backup.
    pub origin: Option<BackupOrigin>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSettings {
    /// The bucket with its credentials, encrypted.
    pub destination: Bytes,
    /// No result is returned before its publication is in the bucket.
    pub is_synchronous: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupOrigin {
    pub url: String,
    /// The cluster has fenced the backup's previous writer.
    pub is_take_over: bool,
    /// The sequence number and the hash of the last manifest that is restored.
    pub sequence_number: u64,
    pub manifest_hash: Hash,
    /// The backup has everything that was confirmed before this time.
    pub complete_through_ms: u64,
    /// `None` while records and objects are loaded. Then, the objects whose bytes the backup lacked.
    pub lost_object_count: Option<u64>,
}

impl BackupState {
    pub fn is_restoring(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.lost_object_count.is_none())
    }

    pub(crate) fn replace_settings(&mut self, version: u64, settings: Option<BackupSettings>) {
        if self.version == version {
            (self.version, self.settings) = (version + 1, settings);
        }
    }

    pub(crate) fn end_restore(&mut self, lost_object_count: u64) {
        if let Some(origin) = &mut self.origin {
            origin.lost_object_count.get_or_insert(lost_object_count);
        }
    }
}

/// The epoch in which `tenant` last removed the object according to the rows of a [`Capture`], or 0.
pub fn read_saved_tombstone(
    rows: &Table,
    tenant: TenantId,
    hash: Hash,
) -> hashfold_store::Result<u64> {
    let record = rows.get_record(RetentionKey::Tombstone(hash).derive_key(tenant))?;
    Ok(match record.map(|record| record.value) {
        Some(Value::Tombstone(epoch)) => epoch,
        _ => 0,
    })
}

impl Control {
    pub fn get_backup_state(&self) -> Arc<BackupState> {
        self.shared.backup.borrow().clone()
    }

    pub fn subscribe_backup_state(&self) -> watch::Receiver<Arc<BackupState>> {
        self.shared.backup.subscribe()
    }

    /// Whether the applied entries include those through `point`. An unnoticed rollback may have lost them.
    pub fn has_applied(&self, point: HistoryPoint) -> bool {
        self.shared.state.borrow().continues(point)
    }

    pub fn get_cluster_id(&self) -> u64 {
        self.shared.state.borrow().cluster_id
    }

    /// No later entry that this node has applied has changed a publication, a job's end or a fault.
    pub fn get_last_result_index(&self) -> u64 {
        let state = self.shared.state.borrow();
        state.table_index.max(state.faults.log_index)
    }
}
