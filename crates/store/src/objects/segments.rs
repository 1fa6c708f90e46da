//! Small objects in shared append-only segment files, with a [`Table`] as their index.
//!
//! The segments are the authority. A durable object enters the index only after its segment is
//! synced, and the index is synced later, so a commit is one `fdatasync`. The index also holds
//! each segment's [`Summary`]; an open replays the records beyond its `indexed_length`, and
//! rebuilds a damaged index. Deleting a segment needs no index sync, and so no free space: after
//! a crash, entries that point into it read as absent, and moved records are replayed.

mod erasure;

use super::cache::Cache;
use super::record::{Extent, list_records, read_first_extent};
use super::{ObjectStoreOptions, Retention};
use crate::disk::{Disk, DiskFile};
use crate::error::ignore_corruption;
use crate::{Error, Result, Table, TableOptions, remove_files};
use erasure::{PendingErasure, derive_erasure_key};
use hashfold_model::{Hash, Map, Object, wire};
use hashfold_transport::Tasks;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

const OPEN_FILE_COUNT: u64 = 128;
const WRITE_BYTES: usize = 512 << 10;
/// Copying a larger object costs more than a write of its own.
const MIN_UNCOPIED_BYTES: usize = 256 << 10;
/// Each of the two indexes caches its blocks in up to this fraction of the memory cache's size.
const INDEX_CACHE_DIVISOR: u64 = 16;
/// A cached record has no placement key, so its position marks the segment as prioritized.
const PRIORITIZED_POSITION: u64 = 1;
const SCAN_LIMIT: usize = 1 << 16;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Summary {
    pub indexed_length: u64,
    pub live_bytes: u64,
    pub live_count: u64,
}

impl Summary {
    fn get_dead_bytes(&self) -> u64 {
        self.indexed_length.saturating_sub(self.live_bytes)
    }

    pub fn is_mostly_dead(&self) -> bool {
        2 * self.live_bytes < self.indexed_length.max(1)
    }

    /// Compacting such a segment copies up to seven times what it frees.
    pub fn is_partly_dead(&self) -> bool {
        8 * self.live_bytes <= 7 * self.indexed_length
    }
}

#[derive(Serialize, Deserialize)]
enum IndexValue {
    Extent(Extent),
    Summary(Summary),
    ErasedBytes(u64),
}

fn decode_extent(value: Option<&[u8]>) -> Option<Extent> {
    match wire::decode(value?) {
        Ok(IndexValue::Extent(extent)) => Some(extent),
        _ => None,
    }
}

fn read_summary(index: &Table, segment: u64) -> Result<Option<Summary>> {
    Ok(match index.get(&derive_summary_key(segment))?.as_deref().map(wire::decode) {
        Some(Ok(IndexValue::Summary(summary))) => Some(summary),
        _ => None,
    })
}

fn derive_summary_key(segment: u64) -> Hash {
    Hash(blake3::derive_key("hashfold segment summary 1", &segment.to_le_bytes()))
}

/// Makes the next sync cover pages that an earlier, failed one marked clean.
fn rewrite_range(file: &dyn DiskFile, range: Range<u64>) -> Result<()> {
    let mut buffer = Vec::new();
    for offset in range.step_by(WRITE_BYTES) {
        ignore_corruption(file.read_at(offset, WRITE_BYTES, &mut buffer))?;
        match file.write_at(offset, &buffer) {
            // A full copy-on-write file system must not prevent a start.
            Err(Error::DiskFull { .. }) => break,
            result => result?,
        }
    }
    Ok(())
}

#[derive(Default)]
struct Segment {
    summary: Summary,
    /// The value of the store's access counter at the last read or write.
    last_access: AtomicU64,
    is_prioritized: bool,
}

struct Appender {
    file: Arc<dyn DiskFile>,
    segment: u64,
    length: u64,
    /// The segment is sealed once it reaches this length.
    max_length: u64,
}

/// A change to the index. With `Some` as `expected`, it applies only if the entry still equals it.
pub struct Change {
    pub hash: Hash,
    pub expected: Option<Extent>,
    pub new: Option<Extent>,
}

pub struct SegmentSet {
    disk: Arc<dyn Disk>,
    name: String,
    is_durable: bool,
    is_rarely_read: bool,
    pub segment_bytes: u64,
    pub index: Table,
    segments: RwLock<BTreeMap<u64, Segment>>,
    /// Keeps the summaries consistent with the entries.
    change_lock: Mutex<()>,
    /// The segment that is being written. All others but the next are sealed.
    appender: Mutex<Option<Appender>>,
    /// In a cache, the segment that takes prioritized objects.
    priority_appender: Mutex<Option<Appender>>,
    next_segment: AtomicU64,
    /// By segment. It stays empty in a cache.
    pending_erasures: Mutex<BTreeMap<u64, PendingErasure>>,
    files: Cache<u64, Arc<dyn DiskFile>>,
    access_counter: Arc<AtomicU64>,
    has_lost_data: AtomicBool,
}

impl SegmentSet {
    pub fn open(
        disk: &Arc<dyn Disk>,
        store_options: &ObjectStoreOptions,
        is_durable: bool,
        access_counter: Arc<AtomicU64>,
        tasks: &Tasks,
    ) -> Result<Self> {
        let ObjectStoreOptions { name, segment_bytes, disk_cache_bytes, .. } = store_options;
        let (name, segment_bytes) = match is_durable {
            true => (format!("{name}.durable"), *segment_bytes),
            false => (format!("{name}.cache"), *segment_bytes.min(&(disk_cache_bytes / 8))),
        };
        let block_cache_bytes = (store_options.memory_cache_bytes / INDEX_CACHE_DIVISOR) as usize;
        let index_name = format!("{name}.index");
        let options = TableOptions {
            memory_table_bytes: 8 << 20,
            block_cache_bytes,
            tolerates_data_loss: true,
            // An old index catches up from the segments.
            detects_old_log: false,
        };
        let mut index = Table::open(disk.clone(), &index_name, options.clone(), tasks)?;
        let has_lost_data = index.has_lost_data();
        if has_lost_data {
            drop(index);
            remove_files(&**disk, &index_name)?;
            index = Table::open(disk.clone(), &index_name, options, tasks)?;
        }
        let mut segments = BTreeMap::new();
        for suffix in disk.list_files(&format!("{name}."))? {
            if let Some(Ok(segment)) = suffix.strip_suffix(".segment").map(str::parse::<u64>) {
                let summary = read_summary(&index, segment)?.unwrap_or_default();
                segments.insert(segment, Segment { summary, ..Segment::default() });
            }
        }
        let set = Self {
            disk: disk.clone(),
            name,
            is_durable,
            is_rarely_read: store_options.is_rarely_read,
            segment_bytes,
            index,
            next_segment: segments.last_key_value().map_or(0, |(last, _)| last + 1).into(),
            segments: RwLock::new(segments),
            change_lock: Mutex::default(),
            appender: Mutex::default(),
            priority_appender: Mutex::default(),
            pending_erasures: Mutex::default(),
            files: Cache::new(OPEN_FILE_COUNT),
            access_counter,
            has_lost_data: has_lost_data.into(),
        };
        for (segment, summary, _) in set.list_sealed_segments() {
            set.replay_segment(segment, summary.indexed_length)?;
            if !is_durable
                && let Some(file) = set.open_segment(segment)?
                && read_first_extent(&*file, segment)?
                    .is_some_and(|first| first.position == PRIORITIZED_POSITION)
            {
                set.mark_prioritized(segment);
            }
        }
        if is_durable {
            set.queue_interrupted_erasures()?;
        }
        Ok(set)
    }

    /// Indexes the intact records beyond `indexed_length`, and drops entries beyond the file's end.
    fn replay_segment(&self, segment: u64, indexed_length: u64) -> Result<()> {
        let Some(file) = self.open_segment(segment)? else {
            // Its inode is damaged. Entries that point into an unknown segment read as absent.
            self.has_lost_data.store(true, Relaxed);
            self.segments.write().remove(&segment);
            return Ok(());
        };
        let length = file.get_length()?;
        let mut changes = Vec::new();
        if length < indexed_length {
            self.has_lost_data.store(true, Relaxed);
            for (hash, extent) in self.list_live_records(segment)? {
                if extent.offset + extent.get_record_bytes() > length {
                    changes.push(Change { hash, expected: Some(extent), new: None });
                }
            }
        } else if length > indexed_length {
            if self.is_durable {
                // Rebuilding the index must not write every segment again.
                if !self.index.is_new() || segment + 1 == self.next_segment.load(Relaxed) {
                    rewrite_range(&*file, indexed_length..length)?;
                }
                file.sync()?;
            }
            for (hash, extent) in list_records(&*file, segment, indexed_length)? {
                if extent.read_object(&*file, &hash)?.is_some() {
                    changes.push(Change { hash, expected: None, new: Some(extent) });
                }
            }
        } else {
            return Ok(());
        }
        self.apply_changes(&changes, Some((segment, length))).map(drop)
    }

    fn format_file_name(&self, segment: u64) -> String {
        format!("{}.{segment:08}.segment", self.name)
    }

    fn open_segment(&self, segment: u64) -> Result<Option<Arc<dyn DiskFile>>> {
        if let Some(file) = self.files.get(&segment) {
            return Ok(Some(file));
        }
        // The lock keeps a deleted segment's descriptor, and its space, out of the cache.
        let _segments = self.segments.read();
        let file =
            ignore_corruption(self.disk.open_file(&self.format_file_name(segment)))?.flatten();
        Ok(file.inspect(|file| self.files.insert(segment, file.clone(), 1)))
    }

    pub fn has_lost_data(&self) -> bool {
        self.has_lost_data.load(Relaxed) || self.index.has_lost_data()
    }

    /// Whether the file of `segment` is gone, although an open descriptor may still read it.
    pub fn is_file_lost(&self, segment: u64) -> Result<bool> {
        Ok(self.open_segment(segment)?.is_none_or(|file| file.is_unlinked()))
    }

    /// The segments that have live records, newest first.
    pub fn list_live_segments(&self, limit: usize) -> Vec<u64> {
        let segments = self.segments.read();
        let live = segments.iter().rev().filter(|(_, segment)| segment.summary.live_count > 0);
        live.map(|(number, _)| *number).take(limit).collect()
    }

    pub fn seal_segment(&self, segment: u64) {
        self.appender.lock().take_if(|appender| appender.segment == segment);
    }

    /// The totals of all summaries.
    pub fn get_totals(&self) -> Summary {
        self.segments.read().values().fold(Summary::default(), |total, segment| Summary {
            indexed_length: total.indexed_length + segment.summary.indexed_length,
            live_bytes: total.live_bytes + segment.summary.live_bytes,
            live_count: total.live_count + segment.summary.live_count,
        })
    }

    /// Each sealed segment with its summary and its last access.
    pub fn list_sealed_segments(&self) -> Vec<(u64, Summary, u64)> {
        let appenders = [self.appender.lock(), self.priority_appender.lock()];
        let active =
            appenders.each_ref().map(|slot| slot.as_ref().map(|appender| appender.segment));
        let segments = self.segments.read();
        let sealed = segments.iter().filter(|(number, _)| !active.contains(&Some(**number)));
        sealed.map(|(number, s)| (*number, s.summary, s.last_access.load(Relaxed))).collect()
    }

    pub fn seal_active_segment_if(&self, predicate: impl Fn(&Summary) -> bool) {
        let is_match = |appender: &mut Appender| {
            self.segments.read().get(&appender.segment).is_some_and(|s| predicate(&s.summary))
        };
        self.appender.lock().take_if(is_match);
        self.priority_appender.lock().take_if(is_match);
    }

    pub fn is_prioritized(&self, segment: u64) -> bool {
        self.segments.read().get(&segment).is_some_and(|segment| segment.is_prioritized)
    }

    fn mark_prioritized(&self, segment: u64) {
        self.segments.write().entry(segment).and_modify(|segment| segment.is_prioritized = true);
    }

    /// Counts as an access to the object's segment.
    pub fn find_extent(&self, hash: &Hash) -> Result<Option<Extent>> {
        let mut missing_extent = None;
        loop {
            let mut extent = None;
            self.index.read_batch(&[*hash], |_, value| extent = decode_extent(value))?;
            let Some(found) = extent.filter(|_| extent != missing_extent) else { return Ok(None) };
            if let Some(segment) = self.segments.read().get(&found.segment) {
                segment.last_access.store(self.access_counter.load(Relaxed), Relaxed);
                return Ok(extent);
            }
            // The segment was lost, or a compaction has just moved the object.
            missing_extent = extent;
        }
    }

    /// The first `limit` objects from `start`, in hash order.
    pub fn list_extents(&self, start: Hash, limit: usize) -> Result<Vec<(Hash, Extent)>> {
        let (mut extents, mut next) = (Vec::new(), Some(start));
        while let Some(start) = next.filter(|_| extents.len() < limit) {
            let scan_limit = limit.clamp(1024, SCAN_LIMIT);
            let entries = self.index.scan(start, scan_limit)?;
            next = entries.get(scan_limit - 1).and_then(|(key, _)| key.get_successor());
            for (hash, value) in entries {
                let Some(extent) = decode_extent(Some(&value)) else { continue };
                if self.segments.read().contains_key(&extent.segment) {
                    extents.push((hash, extent));
                } else {
                    extents.extend(self.find_extent(&hash)?.map(|extent| (hash, extent)));
                }
            }
        }
        extents.truncate(limit);
        Ok(extents)
    }

    /// Returns `None` if the record is damaged or its segment is gone.
    pub fn read_extent(&self, hash: &Hash, extent: &Extent) -> Result<Option<Object>> {
        match self.open_segment(extent.segment)? {
            Some(file) => extent.read_object(&*file, hash),
            None => Ok(None),
        }
    }

    pub fn read_unverified(
        &self,
        hash: &Hash,
        range: std::ops::Range<usize>,
    ) -> Result<Option<Vec<u8>>> {
        let Some(extent) = self.find_extent(hash)? else { return Ok(None) };
        let Some(file) = self.open_segment(extent.segment)? else { return Ok(None) };
        extent.read_unverified(&*file, range)
    }

    /// The index entries that point into the sealed `segment`.
    pub fn list_live_records(&self, segment: u64) -> Result<Vec<(Hash, Extent)>> {
        let records = match self.open_segment(segment)? {
            Some(file) => list_records(&*file, segment, 0)?,
            None => Vec::new(),
        };
        let _change = self.change_lock.lock();
        let hashes: Vec<Hash> = records.iter().map(|(hash, _)| *hash).collect();
        let mut live_records = Vec::new();
        self.index.read_batch(&hashes, |index, value| {
            if decode_extent(value) == Some(records[index].1) {
                live_records.push(records[index]);
            }
        })?;
        let live_count = self.segments.read().get(&segment).map_or(0, |s| s.summary.live_count);
        if live_records.len() as u64 == live_count {
            return Ok(live_records);
        }
        // A damaged header hides the records after it, so only the index can list them.
        live_records.clear();
        let mut next = Some(Hash::default());
        while let Some(start) = next {
            let page = self.list_extents(start, SCAN_LIMIT)?;
            next = page.get(SCAN_LIMIT - 1).and_then(|(hash, _)| hash.get_successor());
            live_records.extend(page.into_iter().filter(|(_, extent)| extent.segment == segment));
        }
        Ok(live_records)
    }

    /// Applies `changes` and the new indexed length of one segment as one batch of the index.
    /// Returns the number of changes that applied.
    pub fn apply_changes(&self, changes: &[Change], indexed: Option<(u64, u64)>) -> Result<usize> {
        let _change = self.change_lock.lock();
        let hashes: Vec<Hash> = changes.iter().map(|change| change.hash).collect();
        let mut extents = Map::default();
        self.index.read_batch(&hashes, |index, value| {
            extents.insert(hashes[index], decode_extent(value));
        })?;
        let mut summaries = BTreeMap::<u64, Summary>::new();
        let mut update_summary = |segment: u64, update: &dyn Fn(&mut Summary)| {
            if let Some(current) = self.segments.read().get(&segment) {
                update(summaries.entry(segment).or_insert(current.summary));
            }
        };
        let (mut values, mut dead_extents) = (Vec::new(), Vec::new());
        for Change { hash, expected, new } in changes {
            let old = extents[hash];
            if old == *new {
                continue;
            }
            if expected.is_some() && *expected != old {
                dead_extents.extend(*new);
                continue;
            }
            dead_extents.extend(old);
            if let Some(old) = old {
                update_summary(old.segment, &|summary| {
                    summary.live_bytes = summary.live_bytes.saturating_sub(old.get_record_bytes());
                    summary.live_count = summary.live_count.saturating_sub(1);
                });
            }
            if let Some(new) = new {
                update_summary(new.segment, &|summary| {
                    summary.live_bytes += new.get_record_bytes();
                    summary.live_count += 1;
                });
            }
            extents.insert(*hash, *new);
            values.push((*hash, new.map(|extent| wire::encode(&IndexValue::Extent(extent)))));
        }
        let applied_count = values.len();
        if let Some((segment, length)) = indexed {
            update_summary(segment, &|summary| summary.indexed_length = length);
        }
        values.extend(summaries.iter().map(|(segment, summary)| {
            (derive_summary_key(*segment), Some(wire::encode(&IndexValue::Summary(*summary))))
        }));
        let entries: Vec<_> = values.iter().map(|(key, value)| (*key, value.as_deref())).collect();
        self.index.write_batch(&entries)?;
        if self.is_durable {
            dead_extents.iter().for_each(|extent| self.queue_erasure(extent));
        }
        let mut segments = self.segments.write();
        for (segment, summary) in summaries {
            segments.entry(segment).and_modify(|current| current.summary = summary);
        }
        Ok(applied_count)
    }

    fn create_segment(&self) -> Result<Appender> {
        let mut segment = self.next_segment.fetch_add(1, Relaxed);
        // Index entries may still point into a lost file, so its number is not reused.
        while read_summary(&self.index, segment)?.is_some() {
            segment = self.next_segment.fetch_add(1, Relaxed);
        }
        let file = self.disk.create_file(&self.format_file_name(segment))?;
        self.segments.write().insert(segment, Segment::default());
        if self.is_durable {
            self.disk.sync_directory()?;
        }
        // The reserve must hold the copy that a compaction makes.
        let reserve_bytes = self.disk.get_space().map_or(u64::MAX, |s| s.get_reserve_bytes());
        let max_length = self.segment_bytes.min(reserve_bytes / 2);
        Ok(Appender { file, segment, length: 0, max_length })
    }

    /// Stores objects. One with an extent is being moved, and is indexed only if still there.
    pub fn append_objects(&self, objects: &[(Object, Retention, Option<Extent>)]) -> Result<()> {
        self.append_records(objects, false)
    }

    pub fn append_prioritized_objects(&self, objects: Vec<Object>) -> Result<()> {
        let create_record = |object| (object, Retention::Durable(PRIORITIZED_POSITION), None);
        self.append_records(&Vec::from_iter(objects.into_iter().map(create_record)), true)
    }

    fn append_records(
        &self,
        objects: &[(Object, Retention, Option<Extent>)],
        is_prioritized: bool,
    ) -> Result<()> {
        let mut slot = if is_prioritized { &self.priority_appender } else { &self.appender }.lock();
        let mut remaining = objects;
        while !remaining.is_empty() {
            let mut appender = slot.take().map_or_else(|| self.create_segment(), Ok)?;
            if is_prioritized {
                self.mark_prioritized(appender.segment);
            }
            match self.append_to_segment(&mut appender, remaining) {
                Ok(count) => remaining = &remaining[count..],
                Err(Error::Corrupt { .. })
                    if appender.length > 0 && appender.file.is_unlinked() =>
                {
                    continue;
                }
                Err(error) => {
                    // The segment stays sealed. After a failed sync its tail can be readable but
                    // not durable, so a restart must not replay it.
                    appender.file.truncate(appender.length)?;
                    return Err(error);
                }
            }
            *slot = Some(appender).filter(|appender| appender.length < appender.max_length);
        }
        Ok(())
    }

    /// Commits objects until the segment is full, and returns their number.
    fn append_to_segment(
        &self,
        appender: &mut Appender,
        objects: &[(Object, Retention, Option<Extent>)],
    ) -> Result<usize> {
        let (mut changes, mut buffer) = (Vec::new(), Vec::new());
        let mut end = appender.length;
        for (index, (object, retention, expected)) in objects.iter().enumerate() {
            let hash = object.handle().hash;
            let extent = Extent::new(object, *retention, appender.segment, end);
            extent.append_header(&hash, &mut buffer);
            end += extent.get_record_bytes();
            changes.push(Change { hash, expected: *expected, new: Some(extent) });
            let is_last = index + 1 == objects.len() || end >= appender.max_length;
            let mut uncopied: &[u8] = object.bytes();
            if uncopied.len() < MIN_UNCOPIED_BYTES {
                buffer.extend_from_slice(std::mem::take(&mut uncopied));
            }
            if is_last || buffer.len() >= WRITE_BYTES || !uncopied.is_empty() {
                let length = (buffer.len() + uncopied.len()) as u64;
                appender.file.write_at(end - length, &buffer)?;
                if !uncopied.is_empty() {
                    appender.file.write_at(end - uncopied.len() as u64, uncopied)?;
                }
                if is_last {
                    break;
                } else if self.is_durable {
                    appender.file.start_write_back(end - length, length);
                }
                buffer.clear();
            }
        }
        if self.is_durable {
            appender.file.sync()?;
            if appender.file.is_unlinked() {
                return Err(Error::corrupt(appender.file.name(), "the file was deleted"));
            }
            if self.is_rarely_read {
                appender.file.release_appended_range(appender.length..end);
            }
        }
        self.apply_changes(&changes, Some((appender.segment, end)))?;
        appender.length = end;
        if let Some(segment) = self.segments.read().get(&appender.segment) {
            segment.last_access.store(self.access_counter.fetch_add(1, Relaxed) + 1, Relaxed);
        }
        Ok(changes.len())
    }

    /// Shortens a sealed segment that has no live record beyond `length`. Returns whether it was longer.
    pub fn truncate_segment(&self, segment: u64, length: u64) -> Result<bool> {
        let Some(file) = self.open_segment(segment)? else { return Ok(false) };
        if file.get_length()? <= length {
            return Ok(false);
        }
        // After a crash, the index must not name the removed range. If only its summary does, the
        // next open reports a loss, and repair finds every object present.
        self.index.sync_blocking()?;
        file.truncate(length)?;
        file.sync()?;
        self.apply_changes(&[], Some((segment, length)))?;
        self.index.sync_blocking().map(|()| true)
    }

    /// Deletes a sealed segment whose live records have been moved or removed.
    pub fn delete_segment(&self, segment: u64) -> Result<()> {
        self.disk.remove_file(&self.format_file_name(segment))?;
        self.segments.write().remove(&segment);
        self.files.remove(&segment);
        self.disk.sync_directory()?;
        self.index.write_batch(
            &[derive_summary_key, derive_erasure_key].map(|derive_key| (derive_key(segment), None)),
        )
    }
}
