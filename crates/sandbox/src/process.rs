//! The host-side state of one execution, which the WASI calls and the handle ABI share.

use crate::HUGE_BUFFER_BYTES;
use crate::file_system::{FileSystem, SpillOptions, SpillState};
use crate::guest_memory::{GuestMemory, copy_prefix};
use crate::handles::HandleTable;
use crate::meter::{Account, Meter};
use crate::read_ahead::ReadAhead;
use crate::wasi::{DescriptorTable, Errno};
use hashfold_model::{
    Abort, Application, Completion, Failure, Handle, Hash, Host, Map, Object, Outcome, Request,
    ResultMode, Set, Tree, UNRESERVED_MEMORY_BYTES, Value,
};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The end of the log that a failed execution reports.
const LOG_BYTES: usize = 8 << 10;
/// What the host needs to index and keep a stored object, besides its bytes.
const OBJECT_OVERHEAD_BYTES: u64 = 512;
/// The host keeps an equal object once, with a reference for each call.
const REPEATED_OBJECT_BYTES: u64 = 128;
/// A spilled chunk keeps this fraction of its size in memory, for its hash and location.
const SPILLED_MEMORY_DIVISOR: u64 = 8192;

/// Why a host call did not succeed.
#[derive(Debug)]
pub enum CallError {
    /// Returned to the procedure, which continues.
    Errno(Errno),
    Termination(Box<Termination>),
}

pub type CallResult<T = ()> = Result<T, CallError>;

/// Ends the execution.
#[derive(Debug, thiserror::Error)]
pub enum Termination {
    #[error("exit status {0}")]
    Exit(u32),
    #[error("{0}: {1}")]
    Failure(Failure, String),
    #[error(transparent)]
    Abort(#[from] Abort),
}

impl From<Errno> for CallError {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<Termination> for CallError {
    fn from(termination: Termination) -> Self {
        Self::Termination(Box::new(termination))
    }
}

impl From<Abort> for CallError {
    fn from(abort: Abort) -> Self {
        Termination::Abort(abort).into()
    }
}

impl CallError {
    /// For operations in which an errno has no receiver, and is `failure` instead.
    pub fn into_termination(self, failure: Failure, context: &str) -> Termination {
        match self {
            Self::Errno(errno) => Termination::Failure(failure, format!("{context}: {errno}")),
            Self::Termination(termination) => *termination,
        }
    }
}

/// The host, and the meter of everything that passes through it.
pub struct Resources<'a> {
    pub host: &'a mut dyn Host,
    pub is_cancelled: &'a dyn Fn() -> bool,
    pub meter: Meter,
    /// Linear memories and tables.
    pub instance_bytes: u64,
    /// The total size of standard output and the written files.
    pub file_bytes: u64,
    pub spilling: SpillState,
    /// Memory that the meter must not count, since that would change limits and prices.
    unmetered_bytes: u64,
    /// The copies that descriptors have read ahead.
    pub read_ahead_bytes: Arc<AtomicU64>,
    /// The decoded trees of the directories that the procedure has entered.
    mounted_trees: Map<Hash, Arc<Tree>>,
    stored_hashes: Set<Hash>,
    reserved_bytes: u64,
}

impl Resources<'_> {
    /// The memory of the buffers that are not files, and the memory that is not in buffers.
    fn count_unspillable_bytes(&self) -> (u64, u64) {
        let [result_bytes, temporary_bytes, metadata_bytes] =
            [Account::Result, Account::Temporary, Account::Metadata]
                .map(|account| self.meter.get_current_bytes(account));
        let unmetered_bytes = self.unmetered_bytes + self.read_ahead_bytes.load(Ordering::Relaxed);
        (
            result_bytes.saturating_add(temporary_bytes) - self.file_bytes,
            metadata_bytes + self.instance_bytes + unmetered_bytes,
        )
    }

    pub fn compute_spill_threshold(&self) -> u64 {
        let (buffer_bytes, other_bytes) = self.count_unspillable_bytes();
        self.spilling.compute_threshold_bytes(buffer_bytes.saturating_add(other_bytes))
    }

    /// Asks the host for the memory that has been counted. It may block, and changes no usage figure.
    pub fn reserve_memory(&mut self) -> Result<(), Abort> {
        let (buffer_bytes, other_bytes) = self.count_unspillable_bytes();
        let resident_bytes = (self.compute_spill_threshold())
            .max(self.spilling.get_resident_bytes())
            .min(self.file_bytes);
        let location_bytes = (self.file_bytes - resident_bytes) / SPILLED_MEMORY_DIVISOR;
        let buffer_bytes = buffer_bytes + resident_bytes + location_bytes;
        // A buffer has spare capacity, and is copied when it grows.
        let size_bytes =
            buffer_bytes.saturating_add(buffer_bytes.min(HUGE_BUFFER_BYTES) + other_bytes);
        if size_bytes > self.reserved_bytes {
            self.reserved_bytes = self.host.reserve_memory(size_bytes)?;
        }
        Ok(())
    }

    /// Meters and reserves `byte_count`. Call it before the allocation.
    pub fn allocate_bytes(&mut self, account: Account, byte_count: u64) -> Result<(), Abort> {
        self.meter.allocate_bytes(account, byte_count)?;
        self.reserve_memory()
    }

    /// Like [`Self::allocate_bytes`], for bytes that may be spilled.
    pub fn allocate_file_bytes(&mut self, account: Account, byte_count: u64) -> Result<(), Abort> {
        self.meter.allocate_bytes(account, byte_count)?;
        self.file_bytes = self.file_bytes.saturating_add(byte_count);
        self.reserve_memory()
    }

    pub fn release_file_bytes(&mut self, account: Account, byte_count: u64) {
        self.meter.release_bytes(account, byte_count);
        self.file_bytes -= byte_count;
    }

    /// Like [`Self::allocate_bytes`], for memory that no limit or price covers.
    pub fn allocate_unmetered_bytes(&mut self, byte_count: u64) -> Result<(), Abort> {
        self.unmetered_bytes += byte_count;
        self.reserve_memory()
    }

    pub fn release_unmetered_bytes(&mut self, byte_count: u64) {
        self.unmetered_bytes -= byte_count;
    }

    /// Keeps one decoded copy of the tree, however many directories show it.
    pub fn load_mounted_tree(&mut self, handle: &Handle) -> Result<Arc<Tree>, Abort> {
        if let Some(tree) = self.mounted_trees.get(&handle.hash) {
            return Ok(tree.clone());
        }
        let tree = self.host.read_tree(handle)?;
        self.allocate_unmetered_bytes(tree.get_memory_bytes())?;
        self.mounted_trees.insert(handle.hash, tree.clone());
        Ok(tree)
    }

    /// Fills `buffer` up to the end of `blob`, so that the host's chunking is unobservable.
    pub fn read_blob(
        &mut self,
        blob: &Handle,
        offset: u64,
        buffer: &mut [u8],
        read_ahead: &mut ReadAhead,
    ) -> Result<usize, Abort> {
        let length = blob.size.saturating_sub(offset).min(buffer.len() as u64);
        self.charge_input(length)?;
        let buffer = &mut buffer[..length as usize];
        self.copy_from_blob(blob, offset..offset + length, buffer, read_ahead)?;
        Ok(buffer.len())
    }

    pub fn charge_input(&mut self, byte_count: u64) -> Result<(), Abort> {
        self.meter.charge_copy(byte_count)?;
        self.meter.input_bytes += byte_count;
        Ok(())
    }

    /// Fills `buffer` from the start of `range`, all of which the caller has charged and will read.
    pub fn copy_from_blob(
        &mut self,
        blob: &Handle,
        range: Range<u64>,
        buffer: &mut [u8],
        read_ahead: &mut ReadAhead,
    ) -> Result<(), Abort> {
        let (mut position, mut remaining) = (range.start, buffer);
        while !remaining.is_empty() {
            if read_ahead.get_bytes_from(position).is_empty() {
                let bytes = self.host.read_blob(blob, position, range.end - position)?;
                if bytes.is_empty() {
                    return Err(Abort::MissingObject(*blob));
                }
                *read_ahead = ReadAhead::from_chunk(position, bytes);
            }
            let chunk = read_ahead.get_bytes_from(position);
            let count = copy_prefix(remaining, chunk);
            if count == chunk.len() {
                *read_ahead = ReadAhead::default();
            } else {
                read_ahead.read_end = position + count as u64;
            }
            position += count as u64;
            remaining = &mut remaining[count..];
        }
        Ok(())
    }

    pub fn store_object(&mut self, object: Object) -> Result<Handle, Abort> {
        let handle = object.handle();
        self.count_stored_object(&handle)?;
        self.host.store_object(object)?;
        Ok(handle)
    }

    /// Reserves the memory that the host needs to keep `object`.
    pub fn count_stored_object(&mut self, object: &Handle) -> Result<(), Abort> {
        let is_new = self.stored_hashes.insert(object.hash);
        self.allocate_unmetered_bytes(if is_new {
            OBJECT_OVERHEAD_BYTES
        } else {
            REPEATED_OBJECT_BYTES
        })
    }

    /// Stores a growable buffer without its spare capacity, which a cache would not account for.
    pub fn store_buffer(&mut self, buffer: Vec<u8>) -> Result<Handle, Abort> {
        self.store_object(Object::from_blob(buffer.into_boxed_slice()))
    }
}

pub struct Process<'a> {
    pub application: &'a Application,
    pub resources: Resources<'a>,
    pub file_system: FileSystem,
    pub descriptors: DescriptorTable,
    pub handles: HandleTable<'a>,
    /// The virtual time since the start of the execution.
    pub elapsed_ns: u64,
    /// The number of random bytes delivered so far.
    pub random_offset: u64,
    log: Vec<u8>,
}

impl<'a> Process<'a> {
    pub fn new(
        request: &Request<'a>,
        spill_options: Option<SpillOptions>,
        host: &'a mut dyn Host,
        is_cancelled: &'a dyn Fn() -> bool,
    ) -> Self {
        Self {
            application: request.application,
            resources: Resources {
                host,
                is_cancelled,
                meter: Meter::new(request.limits),
                instance_bytes: 0,
                file_bytes: 0,
                spilling: SpillState::new(spill_options),
                unmetered_bytes: 0,
                read_ahead_bytes: Arc::default(),
                mounted_trees: Map::default(),
                stored_hashes: Set::default(),
                reserved_bytes: UNRESERVED_MEMORY_BYTES,
            },
            file_system: FileSystem::new(),
            descriptors: DescriptorTable::new(),
            handles: HandleTable::new(request.arguments),
            elapsed_ns: 0,
            random_offset: 0,
            log: Vec::new(),
        }
    }

    pub fn mount_arguments(&mut self, arguments: &[Value]) -> Result<(), Termination> {
        let mounts =
            self.application.paths.iter().zip(&arguments[1..]).filter_map(|(path, value)| {
                match value {
                    Value::Object(handle) => Some((path.as_str(), *handle)),
                    Value::Reference(_) | Value::Thunk(_) => None,
                }
            });
        self.file_system.mount_objects(&mut self.resources, mounts)
    }

    pub fn read_string<'m>(
        &mut self,
        memory: &'m GuestMemory<'_>,
        address: u32,
        length: u32,
    ) -> CallResult<&'m str> {
        self.resources.meter.charge_copy(memory.get_bytes(address, length)?.len() as u64)?;
        Ok(memory.get_string(address, length)?)
    }

    /// Standard output is part of the log if the result is a directory.
    pub fn write_standard_output(&mut self, bytes: &[u8]) -> Result<(), Abort> {
        if self.application.result == ResultMode::Directory {
            self.write_log(bytes);
            return Ok(());
        }
        self.file_system.write_standard_output(&mut self.resources, bytes)
    }

    pub fn write_log(&mut self, bytes: &[u8]) {
        self.log.extend_from_slice(get_log_tail(bytes));
        if self.log.len() > 2 * LOG_BYTES {
            self.log.drain(..self.log.len() - LOG_BYTES);
        }
    }

    pub fn get_log(&self) -> String {
        String::from_utf8_lossy(get_log_tail(&self.log)).into_owned()
    }

    /// Stores the result of a procedure that exited with status 0.
    pub fn store_result(&mut self) -> Result<Completion, Termination> {
        if let Some(completion) = self.handles.take_completion() {
            return Ok(completion);
        }
        let handle = match self.application.result {
            ResultMode::Stdout => self.file_system.store_standard_output(&mut self.resources)?,
            ResultMode::Directory => self.file_system.store_output(&mut self.resources)?,
        };
        Ok(Completion::Outcome(Outcome::Value(handle)))
    }
}

fn get_log_tail(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.len().saturating_sub(LOG_BYTES)..]
}
