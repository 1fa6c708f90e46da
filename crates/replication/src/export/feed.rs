//! Exports a node's records: first a scan of its tables, and then a feed of what it has written since
//! the scan began. The feed has the values, so it also shows a record that was handed off since.

use super::ExportedRecord;
use crate::Replication;
use crate::records::TableId;
use crate::state::{State, log_storage_error};
use bytes::Bytes;
use hashfold_model::{Hash, StepRecord};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc};

const PAGE_RECORD_COUNT: usize = 8192;
/// A page ends with the first record that takes it to this size. Diagnostics make records large.
const PAGE_BYTES: usize = 2 << 20;
/// A longer feed is discarded, and its reader scans again.
const MAX_FEED_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportCursor {
    /// Replaces the node's feed with an empty one.
    Start,
    Scan {
        table: TableId,
        start: Hash,
    },
    /// Gives the feed the requested ID, and reads it from its [`FeedMark`], if `writer_id` has set that at
    /// or before `sequence_number`.
    Resume {
        writer_id: u64,
        sequence_number: u64,
    },
    /// The entries before `offset` are read.
    Feed {
        offset: u64,
    },
}

/// States that the backup has a node's scan, and its feed before `offset`, as of one manifest of one writer.
/// The node discards those entries. It keeps the later ones for that writer's successor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FeedMark {
    pub writer_id: u64,
    pub sequence_number: u64,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ExportPage {
    pub records: Vec<ExportedRecord>,
    /// `Start` if the node has no feed with the requested ID.
    pub next_cursor: ExportCursor,
    /// The offset after the feed's last entry.
    pub end_offset: u64,
    /// No table lacks records that it had acknowledged.
    pub is_intact: bool,
}

impl ExportPage {
    fn for_unknown_feed() -> Self {
        Self {
            records: Vec::new(),
            next_cursor: ExportCursor::Start,
            end_offset: 0,
            is_intact: false,
        }
    }
}

#[derive(Default)]
struct Feed {
    id: u64,
    first_offset: u64,
    /// The reader needs no entry before it.
    read_offset: u64,
    /// If there is one, its offset is `first_offset`.
    mark: Option<FeedMark>,
    size_bytes: usize,
    records: VecDeque<ExportedRecord>,
}

impl Feed {
    fn get_end_offset(&self) -> u64 {
        self.first_offset + self.records.len() as u64
    }

    /// `offset` must be within the feed.
    fn discard_entries_before(&mut self, offset: u64, mark: Option<FeedMark>) {
        for record in self.records.drain(..(offset - self.first_offset) as usize) {
            self.size_bytes -= measure_entry(&record);
        }
        (self.first_offset, self.mark) = (offset, mark);
    }

    fn is_resumable(&self, writer_id: u64, sequence_number: u64) -> bool {
        self.mark.is_some_and(|m| m.writer_id == writer_id && m.sequence_number <= sequence_number)
    }

    /// The entries from `offset`, and the next cursor. `None` if the feed lacks that offset.
    fn read_page(
        &mut self,
        offset: u64,
        mark: Option<FeedMark>,
    ) -> Option<(Vec<ExportedRecord>, ExportCursor)> {
        (self.first_offset..=self.get_end_offset()).contains(&offset).then_some(())?;
        self.read_offset = offset;
        if let Some(mark) = mark.filter(|mark| (self.first_offset..=offset).contains(&mark.offset))
        {
            self.discard_entries_before(mark.offset, Some(mark));
        }
        let records =
            take_page(self.records.range((offset - self.first_offset) as usize..).cloned());
        let offset = offset + records.len() as u64;
        Some((records, ExportCursor::Feed { offset }))
    }
}

/// `None` unless a backup reads it.
#[derive(Default)]
pub struct RecordFeed(Mutex<Option<Feed>>);

fn measure_entry(record: &ExportedRecord) -> usize {
    size_of::<ExportedRecord>() + record.value.len()
}

fn take_page(records: impl Iterator<Item = ExportedRecord>) -> Vec<ExportedRecord> {
    let mut size_bytes = 0;
    let has_space = |record: &ExportedRecord| {
        size_bytes += record.value.len();
        size_bytes - record.value.len() < PAGE_BYTES
    };
    records.take(PAGE_RECORD_COUNT).take_while(has_space).collect()
}

impl State {
    /// Must follow each write of `keys`, and precede its acknowledgement. A feed that starts after this
    /// call therefore has the records in its scan.
    pub fn append_to_feed(&self, table: TableId, keys: &[Hash]) {
        if self.feed.0.lock().is_none() {
            return;
        }
        let mut records = Vec::with_capacity(keys.len());
        let result = self.get_table(table).table.read_batch(keys, |index, value| {
            let value = value.map(Bytes::copy_from_slice);
            records.extend(value.map(|value| ExportedRecord { table, key: keys[index], value }));
        });
        let mut slot = self.feed.0.lock();
        let Some(feed) = slot.as_mut() else { return };
        feed.size_bytes += records.iter().map(measure_entry).sum::<usize>();
        feed.records.extend(records);
        if feed.size_bytes > MAX_FEED_BYTES {
            feed.discard_entries_before(feed.read_offset, None);
        }
        if log_storage_error(result).is_none() || feed.size_bytes > MAX_FEED_BYTES {
            *slot = None;
        }
    }

    fn read_export_page(
        &self,
        feed_id: u64,
        cursor: ExportCursor,
        mark: Option<FeedMark>,
    ) -> Option<ExportPage> {
        let is_intact = || {
            let tables = [&self.step_table, &self.object_table];
            !tables.iter().any(|replica| replica.table.has_lost_data())
        };
        let was_intact = is_intact();
        let mut slot = self.feed.0.lock();
        if cursor == ExportCursor::Start {
            *slot = Some(Feed { id: feed_id, ..Feed::default() });
        }
        if let ExportCursor::Resume { writer_id, sequence_number } = cursor
            && let Some(feed) = slot.as_mut().filter(|f| f.is_resumable(writer_id, sequence_number))
        {
            feed.id = feed_id;
        }
        let Some(feed) = slot.as_mut().filter(|feed| feed.id == feed_id) else {
            return Some(ExportPage::for_unknown_feed());
        };
        let end_offset = feed.get_end_offset();
        let create_scan = |table| ExportCursor::Scan { table, start: Hash::default() };
        let (records, next_cursor) = match cursor {
            ExportCursor::Start => (Vec::new(), create_scan(TableId::Objects)),
            ExportCursor::Scan { table, start } => {
                drop(slot);
                let page = self.get_table(table).table.scan(start, PAGE_RECORD_COUNT);
                let page = log_storage_error(page)?;
                let scanned_count = page.len();
                let convert_entry = |(key, value)| ExportedRecord { table, key, value };
                let records = take_page(page.into_iter().map(convert_entry));
                let has_more = records.len() < scanned_count || scanned_count == PAGE_RECORD_COUNT;
                let last_record = records.last().filter(|_| has_more);
                let next_cursor = match last_record.and_then(|record| record.key.get_successor()) {
                    Some(start) => ExportCursor::Scan { table, start },
                    None if table == TableId::Objects => create_scan(TableId::Steps),
                    None => ExportCursor::Feed { offset: 0 },
                };
                (records, next_cursor)
            }
            ExportCursor::Resume { .. } => match feed.mark {
                Some(mark) => feed.read_page(mark.offset, None)?,
                None => return Some(ExportPage::for_unknown_feed()),
            },
            ExportCursor::Feed { offset } => feed.read_page(offset, mark)?,
        };
        Some(ExportPage { records, next_cursor, end_offset, is_intact: was_intact && is_intact() })
    }
}

impl Replication {
    /// `None` if this node is no replica, or cannot read its tables.
    pub async fn export_records(
        &self,
        feed_id: u64,
        cursor: ExportCursor,
        mark: Option<FeedMark>,
    ) -> Option<ExportPage> {
        self.state.is_voter().then_some(())?;
        self.state.run_blocking(move |state| state.read_export_page(feed_id, cursor, mark)).await
    }

    /// A page of the local step records from `start` on, and the start of the next page. `None` if
    /// the table is unreadable, or lacks records that it had acknowledged.
    pub async fn scan_step_records(
        &self,
        start: Hash,
    ) -> Option<(Vec<(Hash, StepRecord)>, Option<Hash>)> {
        let scan = move |state: &Arc<State>| {
            let table = &state.step_table.table;
            let page = log_storage_error(table.scan(start, PAGE_RECORD_COUNT))?;
            (!table.has_lost_data()).then_some(())?;
            let next_key = page.get(PAGE_RECORD_COUNT - 1).and_then(|(key, _)| key.get_successor());
            let records =
                page.iter().map(|(key, value)| Some((*key, StepRecord::decode(value).ok()?)));
            Some((records.collect::<Option<_>>()?, next_key))
        };
        self.state.run_blocking(scan).await
    }

    pub fn discard_record_feed(&self) {
        *self.state.feed.0.lock() = None;
    }
}
