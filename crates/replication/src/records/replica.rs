//! One node's replica of a record table. A write is acknowledged only after it is synced.

use super::backlog::Backlog;
use super::{ESTIMATED_RECORD_BYTES, EntryPacker, PackedEntries, PopulatedRanges, Record, TableId};
use crate::messages::{FoundRecords, ReadRecords, WriteRecords};
use crate::objects::ObjectRecord;
use crate::placement::{SegmentCache, is_extra_holder};
use crate::state::{State, log_storage_error};
use hashfold_model::{ChangeId, Hash, NodeIndex, REPLICA_COUNT, Set, StepRecord};
use hashfold_store::{Disk, Table, TableOptions, Update};
use hashfold_transport::Tasks;
use parking_lot::Mutex;
use std::sync::Arc;

pub const OBJECT_TABLE_NAME: &str = "object_records";
/// [`count_object_records`] divides the ring by this many leading bits.
const COUNTED_PREFIX_BITS: u32 = 12;

pub struct RecordTable {
    pub table: Table,
    /// The keys that this node is handing off. A write or a repair's comparison removes its keys and so
    /// cancels their drop, because its sender then counts this node as a replica (I8).
    pub dropping_keys: Mutex<Set<Hash>>,
    pub populated_ranges: Mutex<PopulatedRanges>,
    /// Empty for object records, whose misses a search confirms.
    pub backlog: Mutex<Backlog>,
}

impl RecordTable {
    pub fn open(disk: Arc<dyn Disk>, name: &str, tasks: &Tasks) -> hashfold_store::Result<Self> {
        let options =
            TableOptions { tolerates_data_loss: true, detects_old_log: true, ..Default::default() };
        let table = Table::open(disk, name, options, tasks)?;
        let populated_ranges = Mutex::new(PopulatedRanges::new(table.is_new()));
        Ok(Self {
            table,
            dropping_keys: Mutex::default(),
            populated_ranges,
            backlog: Mutex::default(),
        })
    }
}

/// The number of object records on the `disk` of a stopped node, modulo [`REPLICA_COUNT`], in equal
/// parts of the ring. `None` if the table is damaged. Blocks.
pub fn count_object_records(
    disk: Arc<dyn Disk>,
    tasks: &Tasks,
) -> hashfold_store::Result<Option<Vec<u8>>> {
    let table = RecordTable::open(disk, OBJECT_TABLE_NAME, tasks)?.table;
    let mut counts = vec![0; 1 << COUNTED_PREFIX_BITS];
    table.visit_range(Hash([0; 32])..=Hash([u8::MAX; 32]), usize::MAX, |key, _| {
        let count = &mut counts[(key.get_prefix() >> (u64::BITS - COUNTED_PREFIX_BITS)) as usize];
        *count = (*count + 1) % REPLICA_COUNT as u8;
    })?;
    Ok((!table.has_lost_data()).then_some(counts))
}

impl State {
    /// Must succeed before the records that `table_id` has now count as replicas.
    pub async fn sync_records(&self, table_id: TableId) -> Option<()> {
        let table = &self.get_table(table_id).table;
        log_storage_error(table.sync().await)?;
        // A replica that loses an object's record without noticing would vouch for its absence.
        if table_id == TableId::Objects {
            log_storage_error(table.sync_header().await)?;
        }
        Some(())
    }
}

pub fn register_handlers(state: &Arc<State>) {
    state.serve(handle_write);
    state.serve(handle_read);
}

async fn handle_write(
    state: Arc<State>,
    _sender: NodeIndex,
    request: WriteRecords,
) -> Option<PackedEntries> {
    let _write = state.begin_write().await?;
    let table = request.table;
    // Jobs add step records without bound, and a disk without free space stops the control log.
    if table == TableId::Steps && !request.is_repair && state.store.is_reserve_low() {
        return None;
    }
    let merge = match table {
        TableId::Steps => merge_records::<StepRecord>,
        TableId::Objects => merge_records::<ObjectRecord>,
    };
    let size_bytes = request.records.size_bytes();
    let reply = state.run_work(size_bytes, move |state| merge(state, &request)).await?;
    // Also for unchanged records, whose earlier write may not be synced yet.
    state.sync_records(table).await?;
    Some(reply)
}

fn merge_records<R: Record>(state: &Arc<State>, request: &WriteRecords) -> Option<PackedEntries> {
    let keys = request.keys.unpack()?;
    let values = request.records.unpack(keys.len())?;
    if !values.iter().map(|(offset, _)| *offset).eq(0..keys.len()) {
        return None;
    }
    let replica = state.get_table(R::TABLE);
    let mut dropping_keys = replica.dropping_keys.lock();
    if !dropping_keys.is_empty() {
        keys.iter().for_each(|key| _ = dropping_keys.remove(key));
    }
    drop(dropping_keys);

    let mut reply = EntryPacker::default();
    let mut conflicts = Vec::new();
    let mut merge_record = |offset: usize, stored: Option<&[u8]>| {
        let value = values[offset].1;
        if stored == Some(value) {
            return Some(Update::Keep);
        }
        // Repair copies stored bytes, which decoding validates.
        if !request.is_repair
            && let Some(merged) = R::merge_encoded(stored, value)
        {
            return Some(Update::Put(merged));
        }
        let mut received = R::decode(value)?;
        let mut note_conflict = |record: &R| {
            conflicts.extend(record.find_conflict().map(|record| (keys[offset], record.clone())));
        };
        let Some(stored) = stored else {
            note_conflict(&received);
            return Some(Update::Put(value.to_vec()));
        };
        let mut merged = R::decode(stored)?;
        if !request.is_repair {
            received.limit_growth(&merged);
        }
        let is_changed = merged.merge_from(&received);
        note_conflict(&merged);
        // Repair compares bytes, so it also replaces an earlier format or order of entries.
        if !is_changed && !request.is_repair {
            reply.push(offset, stored);
            return Some(Update::Keep);
        }
        let mut encoded = Vec::with_capacity(stored.len() + value.len());
        merged.encode_into(&mut encoded);
        if encoded != value {
            reply.push(offset, &encoded);
        }
        Some(Update::Put(encoded))
    };
    let mut is_valid = true;
    log_storage_error(replica.table.update_batch(&keys, |offset, stored| {
        merge_record(offset, stored).unwrap_or_else(|| {
            is_valid = false;
            Update::Keep
        })
    }))?;
    state.append_to_feed(R::TABLE, &keys);
    for (key, conflict) in conflicts {
        state.report_in_background(key, &conflict);
    }

    let view = state.get_view();
    let mut segments = SegmentCache::new(&view, |position| {
        replica.populated_ranges.lock().insert(view.get_segment_bounds(position));
        view.select_holders(position).contains(&state.local_index)
    });
    let misplaced =
        keys.iter().map(Hash::get_prefix).zip(&values).filter(|(position, (_, value))| {
            !*segments.get(*position)
                && !is_extra_holder(
                    &view,
                    state.local_index,
                    *position,
                    R::TABLE.read_copy_count(value),
                )
        });
    if misplaced.count() > 0 {
        state.schedule_record_handoff();
    }
    is_valid.then(|| reply.finish())
}

async fn handle_read(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReadRecords,
) -> Option<FoundRecords> {
    if !state.is_voter() {
        return None;
    }
    let size_bytes = request.keys.key_count() as u64 * ESTIMATED_RECORD_BYTES;
    let read_records = move |state: &Arc<State>| {
        let (replica, keys) = (state.get_table(request.table), request.keys.unpack()?);
        // First, since repair may complete the replica just after the read.
        let is_incomplete = replica.table.has_lost_data();
        let (mut reply, mut missed_positions) = (EntryPacker::default(), Vec::new());
        log_storage_error(replica.table.read_batch(&keys, |offset, value| match value {
            Some(value) => reply.push(offset, value),
            None => missed_positions.push(keys[offset].get_prefix()),
        }))?;
        let view = state.get_view();
        let disk_loss = view.stability().find_change(ChangeId::DiskLoss(state.local_index));
        let awaits_repair =
            disk_loss.is_some_and(|loss| missed_positions.iter().any(|p| loss.ranges.contains(*p)));
        Some(FoundRecords {
            entries: reply.finish(),
            is_incomplete: is_incomplete || replica.table.has_lost_data(),
            has_backlog: awaits_repair || replica.backlog.lock().contains_any(&missed_positions),
        })
    };
    state.run_work(size_bytes, read_records).await
}
