//! Exports the table and the state as of one entry, while the applier continues.
//!
//! A scan sees rows of any later entry. So the applier also reports each row that it writes, with the
//! state after it. The scanned rows, overridden by the reported ones, are the table of that state.

use crate::record::{Record, Records, derive_marker_key};
use crate::state::{HistoryPoint, State};
use crate::{Command, Control, ControlError};
use bytes::Bytes;
use hashfold_model::{Hash, TenantId};
use hashfold_store::{Result, Table};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::BTreeMap;

const SCAN_ROW_COUNT: usize = 16 << 10;
/// A capture that is not read for this many rows fails, so that its memory is bounded.
const MAX_CAPTURED_ROW_COUNT: usize = 2 << 20;

/// Keys with their encoded records.
pub type TableRows = Vec<(Hash, Bytes)>;

#[derive(Default)]
pub struct CapturedChanges {
    /// A blocking call that outlives its capture must not take the rows of the next.
    id: u64,
    /// `None` until the applier has reported.
    state: Option<State>,
    rows: BTreeMap<Hash, Bytes>,
}

/// `None` without a [`Capture`], and after one has failed. The applier locks it for each batch.
pub type CaptureSlot = Mutex<Option<CapturedChanges>>;

impl CapturedChanges {
    /// `None` if the batch from `previous_index` to `state` does not continue the captured ones.
    pub(crate) fn add_batch(
        mut self,
        previous_index: u64,
        state: &State,
        rows: TableRows,
    ) -> Option<Self> {
        let previous = self.state.replace(state.clone());
        self.rows.extend(rows);
        let is_continuous = previous.is_none_or(|state| state.position.index == previous_index);
        (is_continuous && self.rows.len() <= MAX_CAPTURED_ROW_COUNT).then_some(self)
    }
}

/// A table that also appends each written row to `rows`.
pub(crate) struct CapturedRecords<'a> {
    pub table: &'a Table,
    pub rows: &'a RefCell<TableRows>,
}

impl Records for CapturedRecords<'_> {
    fn read_records(&self, keys: &[Hash], visit: impl FnMut(usize, Record)) -> Result<()> {
        self.table.read_records(keys, visit)
    }

    fn update_records(
        &self,
        keys: &[Hash],
        mut update: impl FnMut(usize, Option<Record>) -> Option<Record>,
    ) -> Result<()> {
        self.table.update_records(keys, |index, record| {
            let record = update(index, record)?;
            self.rows.borrow_mut().push((keys[index], record.encode().into()));
            Some(record)
        })
    }
}

pub struct ControlChanges {
    pub log_point: HistoryPoint,
    /// The state after that entry.
    state: State,
    /// The rows that were written since the previous call.
    pub rows: TableRows,
    /// Each tenant's last epoch whose removal has ended in `state`.
    pub closed_epochs: BTreeMap<TenantId, u64>,
}

/// A node has at most one. After an error, the caller starts another and scans again.
pub struct Capture {
    control: Control,
    id: u64,
    max_scanned_index: u64,
}

impl Drop for Capture {
    fn drop(&mut self) {
        *self.control.shared.capture.lock() = None;
    }
}

impl Capture {
    /// `id` must differ from that of the node's previous capture.
    pub async fn start(control: &Control, id: u64) -> std::result::Result<Self, ControlError> {
        *control.shared.capture.lock() = Some(CapturedChanges { id, ..CapturedChanges::default() });
        let capture = Self { control: control.clone(), id, max_scanned_index: 0 };
        // Makes the applier report a state.
        control.propose(Command::Batch(Vec::new())).await?;
        Ok(capture)
    }

    /// One page from key `start` of the rows that changed after `after_log_index`, and the next key.
    pub async fn scan_rows(
        &mut self,
        start: Hash,
        after_log_index: u64,
    ) -> std::result::Result<(TableRows, Option<Hash>), ControlError> {
        let scan_page = move |table: &Table| {
            let (page, marker_key) = (table.scan(start, SCAN_ROW_COUNT)?, derive_marker_key());
            let next_key = page.get(SCAN_ROW_COUNT - 1).and_then(|(key, _)| key.get_successor());
            let (mut rows, mut max_index) = (Vec::new(), 0);
            for (key, bytes) in page.into_iter().filter(|(key, _)| *key != marker_key) {
                let log_index = Record::decode(&bytes)?.log_index;
                max_index = log_index.max(max_index);
                rows.extend((log_index > after_log_index).then_some((key, bytes)));
            }
            Ok((rows, next_key, max_index))
        };
        let shared = self.control.shared.clone();
        let scan = move || shared.table.read_table(scan_page);
        let (rows, next_key, max_index) = self.control.shared.tasks.run_blocking(scan).await?;
        self.max_scanned_index = self.max_scanned_index.max(max_index);
        Ok((rows, next_key))
    }

    /// The state of `changes`, without what describes this cluster's machines and log.
    ///
    /// Records that were read after `changes` may name later tenants, whose objects a restore would
    /// discard. So it also has each tenant that this node knows now, as it was when it was created.
    pub async fn encode_state(&self, ControlChanges { mut state, .. }: ControlChanges) -> Bytes {
        state.add_later_tenants(&self.control.shared.state.borrow());
        self.control.shared.tasks.run_blocking(move || state.encode_portable()).await
    }

    /// The changes through an entry that this node had applied at the call, or a later one.
    pub async fn take_changes(&mut self) -> std::result::Result<ControlChanges, ControlError> {
        let (shared, id) = (self.control.shared.clone(), self.id);
        // A snapshot from a peer advances the table and the state without the applier.
        let min_index = self.max_scanned_index.max(shared.state.borrow().position.index);
        let take_changes = move || {
            let mut slot = shared.capture.lock();
            let captured = slot.as_mut().filter(|captured| captured.id == id)?;
            let state = captured.state.clone().filter(|state| state.position.index >= min_index)?;
            let rows = std::mem::take(&mut captured.rows);
            drop(slot);
            Some(ControlChanges {
                log_point: state.get_history_point(),
                closed_epochs: state.list_closed_epochs(),
                state,
                rows: rows.into_iter().collect(),
            })
        };
        self.control.shared.tasks.run_blocking(take_changes).await.ok_or(ControlError::Unavailable)
    }
}
