//! The descriptor table. A new descriptor gets the lowest free number.

use super::Errno;
use crate::file_system::{InodeIndex, ROOT};
use crate::process::Resources;
use crate::read_ahead::ReadAhead;
use hashfold_model::{Abort, CHUNK_BYTES};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

const MAX_DESCRIPTOR_COUNT: usize = 1 << 16;
/// Only the descriptors that were read last keep a whole chunk of the host.
const MAX_RETAINED_CHUNK_COUNT: usize = 8;
/// The other descriptors keep copies, each of up to an equal share of this.
const COPIED_READ_AHEAD_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Target {
    StandardInput,
    StandardOutput,
    StandardError,
    File(InodeIndex),
    Directory(InodeIndex),
}

pub struct Descriptor {
    pub target: Target,
    pub is_readable: bool,
    pub is_writable: bool,
    pub is_preopened: bool,
    pub flags: u16,
    pub offset: u64,
    pub read_ahead: ReadAhead,
}

impl Descriptor {
    pub fn new(target: Target, is_readable: bool, is_writable: bool) -> Self {
        let (is_preopened, flags, offset, read_ahead) = Default::default();
        Self { target, is_readable, is_writable, is_preopened, flags, offset, read_ahead }
    }

    pub fn get_inode(&self) -> Option<InodeIndex> {
        match self.target {
            Target::File(inode) | Target::Directory(inode) => Some(inode),
            _ => None,
        }
    }

    /// The inode of a seekable descriptor.
    pub fn get_file(&self) -> Result<InodeIndex, Errno> {
        match self.target {
            Target::File(inode) => Ok(inode),
            Target::Directory(_) => Err(Errno::Badf),
            _ => Err(Errno::Spipe),
        }
    }

    pub fn get_writable_file(&self) -> Result<InodeIndex, Errno> {
        if self.is_writable { self.get_file() } else { Err(Errno::Badf) }
    }
}

pub struct DescriptorTable {
    descriptors: Vec<Option<Descriptor>>,
    free_numbers: BinaryHeap<Reverse<u32>>,
    /// The descriptors that may retain a chunk. The one that was read last is at the back.
    retaining_numbers: VecDeque<u32>,
}

impl DescriptorTable {
    /// Descriptors 0 to 2 are the standard streams, and 3 is the preopened root directory.
    pub fn new() -> Self {
        let mut descriptors = Vec::with_capacity(8);
        let root = Descriptor::new(Target::Directory(ROOT), false, false);
        descriptors.extend([
            Some(Descriptor::new(Target::StandardInput, true, false)),
            Some(Descriptor::new(Target::StandardOutput, false, true)),
            Some(Descriptor::new(Target::StandardError, false, true)),
            Some(Descriptor { is_preopened: true, ..root }),
        ]);
        Self { descriptors, free_numbers: BinaryHeap::new(), retaining_numbers: VecDeque::new() }
    }

    pub fn get(&mut self, number: u32) -> Result<&mut Descriptor, Errno> {
        self.descriptors.get_mut(number as usize).and_then(Option::as_mut).ok_or(Errno::Badf)
    }

    pub fn get_directory(&mut self, number: u32) -> Result<InodeIndex, Errno> {
        match self.get(number)?.target {
            Target::Directory(inode) => Ok(inode),
            _ => Err(Errno::Notdir),
        }
    }

    fn count_open_descriptors(&self) -> usize {
        self.descriptors.len() - self.free_numbers.len()
    }

    /// Call it when descriptor `number` has a new `read_ahead`.
    pub fn limit_read_ahead(
        &mut self,
        resources: &mut Resources<'_>,
        number: u32,
    ) -> Result<(), Abort> {
        if self.retaining_numbers.back() == Some(&number)
            || !self.get(number).is_ok_and(|descriptor| descriptor.read_ahead.retains_chunk())
        {
            return Ok(());
        }
        self.retaining_numbers.retain(|other| *other != number);
        self.retaining_numbers.push_back(number);
        let share_bytes = COPIED_READ_AHEAD_BYTES / self.count_open_descriptors();
        if self.retaining_numbers.len() > MAX_RETAINED_CHUNK_COUNT
            && let Some(oldest) = self.retaining_numbers.pop_front()
            && let Ok(descriptor) = self.get(oldest)
        {
            descriptor
                .read_ahead
                .release_chunk(resources, share_bytes.min(CHUNK_BYTES as usize))?;
        }
        Ok(())
    }

    pub fn check_capacity(&self) -> Result<(), Errno> {
        if self.count_open_descriptors() < MAX_DESCRIPTOR_COUNT {
            Ok(())
        } else {
            Err(Errno::Mfile)
        }
    }

    pub fn insert(&mut self, descriptor: Descriptor) -> u32 {
        let Reverse(number) = self.free_numbers.pop().unwrap_or_else(|| {
            self.descriptors.push(None);
            Reverse(self.descriptors.len() as u32 - 1)
        });
        self.descriptors[number as usize] = Some(descriptor);
        number
    }

    pub fn remove(&mut self, number: u32) -> Result<Descriptor, Errno> {
        let slot = self.descriptors.get_mut(number as usize);
        let descriptor = slot.and_then(Option::take).ok_or(Errno::Badf)?;
        self.free_numbers.push(Reverse(number));
        Ok(descriptor)
    }
}
