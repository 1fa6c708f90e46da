//! Replicated tables of grow-only records. Replicas merge by union, so there is no leader.

mod backlog;
mod claim_reads;
mod client;
mod fast_read;
mod hedging;
mod overflow;
mod packed;
mod ranges;
mod replica;
mod search;

pub use backlog::start_announcements;
pub use hedging::HedgePolicy;
pub use packed::{EntryPacker, PackedEntries, PackedKeys};
pub use ranges::PopulatedRanges;
pub use replica::{OBJECT_TABLE_NAME, RecordTable, count_object_records, register_handlers};
pub use search::{Redundancy, may_overlook_record};

use crate::state::State;
use hashfold_model::{Hash, REPLICA_COUNT, StepRecord, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;

const RECORD_FORMAT_VERSION: u8 = 1;
/// A typical record with its key, for sizing messages.
pub const ESTIMATED_RECORD_BYTES: u64 = 128;
/// Further conflicts are reported when their records are next read or written.
const MAX_BACKGROUND_REPORT_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableId {
    Steps,
    Objects,
}

impl TableId {
    /// [`Record::get_copy_count`] of an encoded record of this table.
    pub fn read_copy_count(self, bytes: &[u8]) -> usize {
        match self {
            Self::Steps => REPLICA_COUNT,
            Self::Objects => crate::objects::ObjectRecord::read_copy_count(bytes),
        }
    }
}

pub trait Record: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const TABLE: TableId;

    /// The record belongs on the first this many voters that are up. A merge never lowers it.
    fn get_copy_count(&self) -> usize {
        REPLICA_COUNT
    }

    /// Adds the contents of `newer`, and returns whether `self` changed.
    fn merge_from(&mut self, newer: &Self) -> bool;

    /// The encoded union, if it can be found without decoding and the writer needs no reply.
    fn merge_encoded(_stored: Option<&[u8]>, _received: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Removes what a writer may not add to `stored`.
    fn limit_growth(&mut self, _stored: &Self) {}

    /// The record itself, if it proves a determinism fault.
    fn find_conflict(&self) -> Option<&StepRecord> {
        None
    }

    fn encode_into(&self, output: &mut Vec<u8>) {
        output.push(RECORD_FORMAT_VERSION);
        postcard::to_extend(self, output).expect("every sequence has a known length");
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        wire::decode_versioned(RECORD_FORMAT_VERSION, bytes)
            .inspect_err(|error| tracing::warn!(%error, table = ?Self::TABLE, "invalid record"))
            .ok()
    }
}

impl Record for StepRecord {
    const TABLE: TableId = TableId::Steps;

    fn merge_from(&mut self, newer: &Self) -> bool {
        self.merge(newer)
    }

    fn merge_encoded(stored: Option<&[u8]>, received: &[u8]) -> Option<Vec<u8>> {
        StepRecord::merge_encoded(stored, received)
    }

    fn encode_into(&self, output: &mut Vec<u8>) {
        StepRecord::encode_into(self, output);
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        StepRecord::decode(bytes)
            .inspect_err(|error| tracing::warn!(%error, "invalid step record"))
            .ok()
    }

    fn limit_growth(&mut self, stored: &Self) {
        if stored.has_full_parents() {
            self.parents.clear();
        }
    }

    fn find_conflict(&self) -> Option<&StepRecord> {
        self.has_conflict().then_some(self)
    }
}

impl State {
    pub fn get_table(&self, table: TableId) -> &RecordTable {
        match table {
            TableId::Steps => &self.step_table,
            TableId::Objects => &self.object_table,
        }
    }

    /// Reports without delaying the caller, which is not the writer and acknowledges nothing.
    fn report_in_background(self: &Arc<Self>, key: Hash, conflict: &StepRecord) {
        let mut reported_keys = self.reported_keys.lock();
        if reported_keys.len() >= MAX_BACKGROUND_REPORT_COUNT || !reported_keys.insert(key) {
            return;
        }
        drop(reported_keys);
        let (state, conflict) = (self.clone(), conflict.clone());
        self.tasks.spawn(async move {
            state.reporter.report_conflict(key, conflict).await;
            state.reported_keys.lock().remove(&key);
        });
    }
}
