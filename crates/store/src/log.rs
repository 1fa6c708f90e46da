//! An append-only file of checksummed records, with group commit and atomic rewrite.
//!
//! The first sector is a header that holds a length known to be synced. It is updated after each
//! sync and reaches the disk with the next one, so a commit is a single `fdatasync`. An invalid
//! record below that length is data loss; one at or above it is a torn tail. A caller that must
//! also detect damage to the last commit pays for a second sync, with [`Log::sync_header`].
//!
//! Records stay in memory until a sync succeeds. A retry after a failed sync therefore writes them
//! again, and never relies on pages that the kernel may have marked clean.

use crate::disk::{
    Disk, DiskFile, RELEASE_BLOCK_BYTES, TemporaryFile, append_checksum, read_u32, read_u64,
    run_commit, strip_checksum,
};
use crate::error::ignore_corruption;
use crate::{Error, Result};
use bytes::Bytes;
use hashfold_transport::Tasks;
use parking_lot::Mutex;
use std::mem;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

const HEADER_BYTES: usize = 512;
const MAGIC: &[u8; 8] = b"hflog/1\n";
/// A record's length before it, and a checksum after it.
const FRAME_BYTES: usize = 4 + 8;
/// Small commits overwrite zeros written earlier, so that their sync changes no file metadata.
const MAX_PADDING_BYTES: u64 = 256 << 10;

pub struct LogRecovery {
    /// The intact prefix of the records.
    pub records: Vec<Bytes>,
    /// No file existed.
    pub is_new: bool,
    /// Synced records were damaged or truncated. Every open reports it until [`Log::rewrite`].
    pub has_lost_data: bool,
}

#[derive(Default)]
struct Header {
    synced_length: u64,
    has_lost_data: bool,
}

impl Header {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = [*MAGIC, self.synced_length.to_le_bytes()].concat();
        bytes.push(self.has_lost_data.into());
        append_checksum(&mut bytes, 0);
        bytes
    }

    fn decode(file_bytes: &[u8]) -> Option<Self> {
        let body = strip_checksum(file_bytes.get(..25)?)?.strip_prefix(MAGIC)?;
        Some(Self { synced_length: read_u64(body, 0), has_lost_data: body[8] != 0 })
    }
}

fn append_frame(output: &mut Vec<u8>, record: &[u8]) {
    let start = output.len();
    output.extend(u32::try_from(record.len()).expect("a record is under 4 GiB").to_le_bytes());
    output.extend_from_slice(record);
    append_checksum(output, start);
}

fn parse_frame(bytes: &[u8]) -> Option<&[u8]> {
    let length = read_u32(bytes.get(..4)?, 0) as usize;
    Some(&strip_checksum(bytes.get(..length + FRAME_BYTES)?)?[4..])
}

/// A *position* counts the framed bytes of all records since the log was opened, recovered ones
/// included. Unlike a file offset, it is unchanged by a rewrite.
struct Tail {
    bytes: Vec<u8>,
    end_position: u64,
}

struct Writer {
    file: Arc<dyn DiskFile>,
    header: Header,
    padded_length: u64,
    /// The bytes between the synced position and the tail.
    unsynced: Vec<u8>,
    /// The position up to which the last rewrite replaced the records.
    rewritten_position: u64,
    is_directory_synced: bool,
}

struct Shared {
    disk: Arc<dyn Disk>,
    file_name: String,
    tasks: Tasks,
    tail: Mutex<Tail>,
    writer: Mutex<Writer>,
    synced_position: AtomicU64,
    /// The header on the disk is known to cover the records before this position.
    header_position: AtomicU64,
    synced_length: AtomicU64,
    /// Makes concurrent syncs wait without occupying a thread each.
    commit_turn: tokio::sync::Mutex<()>,
    commit_callback: OnceLock<Box<dyn Fn(u64) + Send + Sync>>,
}

#[derive(Clone)]
pub struct Log(Arc<Shared>);

/// Atomically replaces the file `name`. The caller syncs the directory.
fn replace_file(disk: &Arc<dyn Disk>, name: &str, frames: &[u8]) -> Result<Writer> {
    let length = (HEADER_BYTES + frames.len()) as u64;
    let header = Header { synced_length: length, has_lost_data: false };
    let mut sector = header.encode();
    sector.resize(HEADER_BYTES, 0);
    let temporary = TemporaryFile::create(disk, name)?;
    temporary.file.write_at(0, &sector)?;
    temporary.file.write_at(HEADER_BYTES as u64, frames)?;
    temporary.file.sync()?;
    temporary.rename_to(name)?;
    Ok(Writer::new(temporary.file.clone(), header))
}

impl Writer {
    fn new(file: Arc<dyn DiskFile>, header: Header) -> Self {
        let padded_length = header.synced_length;
        let unsynced = Vec::new();
        Self {
            file,
            header,
            padded_length,
            unsynced,
            rewritten_position: 0,
            is_directory_synced: false,
        }
    }

    /// Reads the intact records, makes them durable and removes everything after them.
    fn recover(file: Arc<dyn DiskFile>) -> Result<(Self, Vec<Bytes>)> {
        let mut bytes = Vec::new();
        // The header lags one commit, so unreadable bytes beyond its length may be synced too.
        let result = file.read_at(0, file.get_length()? as usize, &mut bytes);
        let is_unreadable = ignore_corruption(result)?.is_none();
        let bytes = Bytes::from(bytes);
        let old_header = Header::decode(&bytes);
        let mut records = Vec::new();
        let mut end = HEADER_BYTES;
        while let Some(record) = bytes.get(end..).and_then(parse_frame) {
            records.push(bytes.slice_ref(record));
            end += record.len() + FRAME_BYTES;
        }
        let synced_length = old_header.as_ref().map_or(u64::MAX, |header| header.synced_length);
        let has_lost_data = is_unreadable
            || old_header.is_none_or(|header| header.has_lost_data)
            || (end as u64) < synced_length;
        let header = Header { synced_length: end as u64, has_lost_data };
        if synced_length < end as u64 {
            file.write_at(synced_length, &bytes[synced_length as usize..end])?;
        }
        file.truncate(end as u64)?;
        file.sync()?;
        file.write_at(0, &header.encode())?;
        if has_lost_data {
            file.sync()?;
        }
        Ok((Self::new(file, header), records))
    }

    fn write_unsynced(&mut self) -> Result<()> {
        let end = self.header.synced_length + self.unsynced.len() as u64;
        self.file.write_at(self.header.synced_length, &self.unsynced)?;
        if end > self.padded_length && (self.unsynced.len() as u64) < MAX_PADDING_BYTES / 8 {
            // Padding is optional, so a full disk must not fail the commit.
            let padding = vec![0; end.min(MAX_PADDING_BYTES) as usize];
            if self.file.write_at(end, &padding).is_ok() {
                self.padded_length = end + padding.len() as u64;
            }
        }
        self.file.sync()?;
        if self.file.is_unlinked() {
            return Err(Error::corrupt(self.file.name(), "the file was deleted; restart the node"));
        }
        // The header is written at every commit, so its block stays.
        let start = self.header.synced_length.max(RELEASE_BLOCK_BYTES);
        self.file.release_appended_range(start..end);
        self.header.synced_length = end;
        self.unsynced = Vec::new();
        Ok(())
    }
}

impl Log {
    pub fn open(disk: Arc<dyn Disk>, name: &str, tasks: &Tasks) -> Result<(Self, LogRecovery)> {
        let file_name = format!("{name}.log");
        TemporaryFile::remove_all(&*disk, &format!("{file_name}."))?;
        // An empty file has no header, and so reads as a log that has lost its data.
        let file = match ignore_corruption(disk.open_file(&file_name))? {
            Some(file) => file,
            None => Some(disk.create_file(&file_name)?),
        };
        let is_new = file.is_none();
        let (mut writer, records) = match file {
            Some(file) => Writer::recover(file)?,
            None => (replace_file(&disk, &file_name, &[])?, Vec::new()),
        };
        disk.sync_directory()?;
        writer.is_directory_synced = true;
        let recovery = LogRecovery { records, is_new, has_lost_data: writer.header.has_lost_data };
        let end_position = writer.header.synced_length - HEADER_BYTES as u64;
        let shared = Shared {
            disk,
            file_name,
            tasks: tasks.clone(),
            tail: Mutex::new(Tail { bytes: Vec::new(), end_position }),
            synced_position: end_position.into(),
            header_position: 0.into(),
            synced_length: writer.header.synced_length.into(),
            writer: Mutex::new(writer),
            commit_turn: tokio::sync::Mutex::new(()),
            commit_callback: OnceLock::new(),
        };
        Ok((Self(Arc::new(shared)), recovery))
    }

    /// Buffers `record` until the next sync. A crash leaves a prefix of the records.
    pub fn append(&self, record: &[u8]) {
        let mut tail = self.0.tail.lock();
        append_frame(&mut tail.bytes, record);
        tail.end_position += (record.len() + FRAME_BYTES) as u64;
    }

    /// Makes the records appended so far durable. It is safe to call again after an error.
    pub async fn sync(&self) -> Result<()> {
        let position = self.get_end_position();
        let is_synced = || self.0.synced_position.load(Ordering::Acquire) >= position;
        if is_synced() {
            return Ok(());
        }
        let _turn = self.0.commit_turn.lock().await;
        if is_synced() {
            return Ok(());
        }
        let log = self.clone();
        run_commit(&*self.0.disk, &self.0.tasks, move || log.sync_blocking()).await
    }

    /// Makes later damage to the records that are synced so far count as data loss.
    pub async fn sync_header(&self) -> Result<()> {
        let position = self.0.synced_position.load(Ordering::Acquire);
        let _turn = self.0.commit_turn.lock().await;
        if self.0.header_position.load(Ordering::Acquire) >= position {
            return Ok(());
        }
        let shared = self.0.clone();
        let write_header = move || {
            let writer = shared.writer.lock();
            writer.file.write_at(0, &writer.header.encode())?;
            writer.file.sync()?;
            shared
                .header_position
                .store(shared.synced_position.load(Ordering::Acquire), Ordering::Release);
            Ok(())
        };
        run_commit(&*self.0.disk, &self.0.tasks, write_header).await
    }

    /// Atomically and durably replaces the records appended before this future is first polled.
    /// After an error the log holds either the old or the new records, and remains usable.
    pub async fn rewrite(&self, records: Vec<Bytes>) -> Result<()> {
        let (log, position) = (self.clone(), self.get_end_position());
        let rewrite = move || log.rewrite_blocking(position, &records);
        run_commit(&*self.0.disk, &self.0.tasks, rewrite).await
    }

    /// The size of the file after the next sync, without padding.
    pub fn get_size_bytes(&self) -> u64 {
        let synced_position = self.0.synced_position.load(Ordering::Acquire);
        self.0.synced_length.load(Ordering::Relaxed) + self.get_end_position() - synced_position
    }

    /// Each later commit calls `callback` with the file's durable length, before any sync returns.
    pub(crate) fn set_commit_callback(&self, callback: impl Fn(u64) + Send + Sync + 'static) {
        assert!(self.0.commit_callback.set(Box::new(callback)).is_ok(), "the log has a callback");
    }

    pub(crate) fn get_end_position(&self) -> u64 {
        self.0.tail.lock().end_position
    }

    /// Moves the tail to `writer.unsynced`, and returns its end position.
    fn take_tail(&self, writer: &mut Writer) -> u64 {
        let mut tail = self.0.tail.lock();
        if writer.unsynced.is_empty() {
            writer.unsynced = mem::take(&mut tail.bytes);
        } else {
            writer.unsynced.append(&mut tail.bytes);
        }
        tail.end_position
    }

    fn sync_directory(&self, writer: &mut Writer) -> Result<()> {
        if !writer.is_directory_synced {
            self.0.disk.sync_directory()?;
            writer.is_directory_synced = true;
        }
        Ok(())
    }

    fn finish_commit(&self, writer: &mut Writer, position: u64) -> Result<()> {
        self.sync_directory(writer)?;
        if let Some(callback) = self.0.commit_callback.get() {
            callback(writer.header.synced_length);
        }
        self.0.synced_length.store(writer.header.synced_length, Ordering::Relaxed);
        self.0.synced_position.store(position, Ordering::Release);
        Ok(())
    }

    pub(crate) fn sync_blocking(&self) -> Result<()> {
        let mut writer = self.0.writer.lock();
        let position = self.take_tail(&mut writer);
        if !writer.unsynced.is_empty() {
            writer.write_unsynced()?;
            writer.file.write_at(0, &writer.header.encode())?;
        }
        self.finish_commit(&mut writer, position)
    }

    /// If the file was deleted, copies its synced records from the open descriptor to a new one.
    pub(crate) fn restore_unlinked_file(&self) -> Result<()> {
        let mut writer = self.0.writer.lock();
        if writer.file.is_unlinked() {
            tracing::warn!(file = self.0.file_name, "the file was deleted; writing it again");
            let length = writer.header.synced_length as usize - HEADER_BYTES;
            let frames = writer.file.read_range(HEADER_BYTES as u64, length)?;
            let restored = replace_file(&self.0.disk, &self.0.file_name, &frames)?;
            (writer.file, writer.padded_length) = (restored.file, restored.padded_length);
            writer.is_directory_synced = false;
        }
        self.sync_directory(&mut writer)
    }

    /// Replaces the records before `position` with `records`, and syncs those after it.
    pub(crate) fn rewrite_blocking(&self, position: u64, records: &[Bytes]) -> Result<()> {
        let mut frames = Vec::new();
        records.iter().for_each(|record| append_frame(&mut frames, record));
        let mut writer = self.0.writer.lock();
        if position < writer.rewritten_position {
            // A concurrent rewrite that started later has replaced these records too.
            drop(writer);
            return self.sync_blocking();
        }
        let end_position = self.take_tail(&mut writer);
        let kept_length = (end_position - position) as usize;
        let length_in_file = kept_length.saturating_sub(writer.unsynced.len());
        let offset = writer.header.synced_length - length_in_file as u64;
        let kept_frames = writer.file.read_range(offset, length_in_file)?;
        // A write after a truncation leaves zeros in place of the lost records.
        let mut unchecked = &kept_frames[..];
        while !unchecked.is_empty() {
            let create_error = || Error::corrupt(&self.0.file_name, "a synced record is damaged");
            let record = parse_frame(unchecked).ok_or_else(create_error)?;
            unchecked = &unchecked[record.len() + FRAME_BYTES..];
        }
        frames.extend(kept_frames);
        frames.extend(&writer.unsynced[writer.unsynced.len() - (kept_length - length_in_file)..]);
        *writer = replace_file(&self.0.disk, &self.0.file_name, &frames)?;
        writer.rewritten_position = position;
        self.finish_commit(&mut writer, end_position)
    }
}
