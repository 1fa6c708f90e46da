//! Returns a used instance to its state after instantiation, which is several times as fast as creating one.
//!
//! Instrumentation proves that a module's only mutable state is its memory and some globals. An idle
//! instance has no pages. It gets zeroed ones like a new instance, and then its data segments and
//! the globals' initial values. Checks never reuse an instance, so they would detect a difference.

use crate::aliased_memory::AliasedMemory;
use crate::execution::{Exports, State};
use hashfold_instrument::FUEL_EXPORT;
use parking_lot::Mutex;
use std::sync::OnceLock;
use wasmtime::{Global, Instance, LinearMemory, Memory, Module, ModuleExport, Store, Val, ensure};

/// Copying a larger image takes so long that instantiation does not matter.
const MAX_IMAGE_BYTES: usize = 256 << 10;
const IMAGE_BLOCK_BYTES: usize = 256;

/// The parts of the initial memory that are not zero, each with its offset.
type MemoryImage = Vec<(usize, Vec<u8>)>;

/// What restores one instance.
pub struct Snapshot {
    exports: Exports,
    globals: Vec<(Global, Val)>,
    memory: Memory,
    pages: AliasedMemory,
    memory_bytes: usize,
    table_bytes: u64,
}

type IdleInstance = (Store<State>, Box<Snapshot>);

#[derive(Default)]
#[repr(align(128))]
struct IdleCell(Mutex<Option<IdleInstance>>);

/// The idle instances of one module.
pub struct InstanceCache {
    globals: Vec<ModuleExport>,
    /// `None` if the module's instances are not reused after all.
    image: OnceLock<Option<MemoryImage>>,
    /// By slot. An instance imports its slot's control memory.
    cells: Box<[IdleCell]>,
}

fn create_image(pages: &AliasedMemory, bytes: &[u8]) -> Option<MemoryImage> {
    let mut image = MemoryImage::new();
    let offsets =
        pages.list_written_ranges()?.into_iter().flat_map(|r| r.step_by(IMAGE_BLOCK_BYTES));
    for offset in offsets {
        let block = &bytes[offset..offset + IMAGE_BLOCK_BYTES];
        match image.last_mut() {
            _ if block == [0; IMAGE_BLOCK_BYTES] => {}
            Some((start, part)) if *start + part.len() == offset => part.extend_from_slice(block),
            _ => image.push((offset, block.to_vec())),
        }
    }
    (image.iter().map(|(_, part)| part.len()).sum::<usize>() <= MAX_IMAGE_BYTES).then_some(image)
}

impl InstanceCache {
    /// Returns `None` unless instrumentation allows reuse.
    pub fn new(module: &Module, slot_count: usize) -> Option<Self> {
        let added_exports =
            module.exports().skip_while(|export| export.name() != FUEL_EXPORT).skip(1);
        let globals = added_exports.filter(|export| export.ty().global().is_some());
        let globals: Option<Vec<_>> = globals.map(|e| module.get_export_index(e.name())).collect();
        Some(Self {
            globals: globals.filter(|globals| !globals.is_empty())?,
            image: OnceLock::new(),
            cells: (0..slot_count).map(|_| IdleCell::default()).collect(),
        })
    }

    /// `instance` must be new, and must not have run.
    pub fn create_snapshot(
        &self,
        store: &mut Store<State>,
        instance: Instance,
        exports: &Exports,
    ) -> Option<Box<Snapshot>> {
        let memory = exports.memory?;
        let pages = AliasedMemory::find_last_created(memory.data_ptr(&*store))?;
        self.image.get_or_init(|| create_image(&pages, memory.data(&*store))).as_ref()?;
        let read_global = |export| {
            let global = instance.get_module_export(&mut *store, export)?.into_global()?;
            Some((global, global.get(&mut *store)))
        };
        Some(Box::new(Snapshot {
            globals: self.globals.iter().map(read_global).collect::<Option<_>>()?,
            exports: exports.clone(),
            memory_bytes: memory.data_size(&*store),
            table_bytes: store.data().limiter.table_bytes,
            memory,
            pages,
        }))
    }

    /// An instance that exceeds `limit_bytes` is not returned, so that instantiation reports that.
    pub fn take_instance(&self, slot_index: usize, limit_bytes: u64) -> Option<IdleInstance> {
        let fits = |(_, snapshot): &mut IdleInstance| {
            snapshot.memory_bytes as u64 + snapshot.table_bytes <= limit_bytes
        };
        self.cells.get(slot_index)?.0.lock().take_if(fits)
    }

    /// Makes an instance from [`Self::take_instance`] equal to a new one. After an error it must not run.
    pub fn restore_instance(
        &self,
        store: &mut Store<State>,
        snapshot: &Snapshot,
    ) -> wasmtime::Result<Exports> {
        let Snapshot { memory, pages, memory_bytes, .. } = snapshot;
        store.data_mut().admit_instance(*memory_bytes as u64, snapshot.table_bytes)?;
        pages.attach_region(*memory_bytes)?;
        // Every growth makes Wasmtime read the base address and the size again.
        memory.grow(&mut *store, 0)?;
        ensure!(
            (memory.data_ptr(&*store), memory.data_size(&*store))
                == (pages.as_ptr(), *memory_bytes),
            "Wasmtime did not take the new pages of a reused instance"
        );
        let bytes = memory.data_mut(&mut *store);
        for (offset, part) in self.image.get().and_then(Option::as_ref).expect("a snapshot exists")
        {
            bytes[*offset..][..part.len()].copy_from_slice(part);
        }
        for (global, value) in &snapshot.globals {
            global.set(&mut *store, *value)?;
        }
        Ok(snapshot.exports.clone())
    }

    /// The store's process must have been dropped.
    pub fn return_instance(&self, slot_index: usize, store: Store<State>, snapshot: Box<Snapshot>) {
        if let Some(cell) = self.cells.get(slot_index) {
            // SAFETY: the store is not used before `restore_instance`, and dropping it reads no memory.
            unsafe { snapshot.pages.release_region() };
            *cell.0.lock() = Some((store, snapshot));
        }
    }
}
