//! The private file system of one execution.
//!
//! A mounted tree gets inodes only for the entries that the procedure touches, and a mounted blob
//! is copied only when it is written. Inode numbers and directory cookies are assigned in the order
//! of the procedure's own calls, so they are deterministic. No operation recurses.

mod directory;
mod file;
mod mount;
mod namespace;
mod output;
mod path;
mod spilling;
mod written_file;

pub use namespace::OpenOptions;
pub use path::Location;
pub use spilling::{SpillOptions, SpillState};

use crate::meter::Account;
use crate::process::Resources;
use crate::wasi::{Errno, FileType, START_TIME_NS};
use directory::Directory;
use hashfold_model::{Abort, Handle, Kind};
use std::rc::Rc;
use written_file::WrittenFile;

pub type InodeIndex = u32;
pub const ROOT: InodeIndex = 0;
/// What an inode costs in `Account::Metadata`.
const INODE_BYTES: u64 = 256;

enum Content {
    /// A file that has not been written since it was mounted.
    Blob(Handle),
    Written(WrittenFile),
    Directory(Directory),
    SymbolicLink(Rc<str>),
}

impl Content {
    fn from_handle(handle: Handle) -> Self {
        match handle.kind {
            Kind::Tree => Self::Directory(Directory::new(Some(handle))),
            Kind::Blob | Kind::Thunk => Self::Blob(handle),
        }
    }

    fn count_metadata_bytes(&self) -> u64 {
        match self {
            Self::SymbolicLink(target) => INODE_BYTES + target.len() as u64,
            _ => INODE_BYTES,
        }
    }
}

struct Inode {
    content: Content,
    link_count: u32,
    descriptor_count: u32,
    /// Inherited from the directory in which the inode is created, as `account` is.
    is_read_only: bool,
    account: Account,
    access_time_ns: u64,
    modification_time_ns: u64,
}

impl Inode {
    fn new(content: Content, is_read_only: bool, account: Account) -> Self {
        Self {
            content,
            link_count: 0,
            descriptor_count: 0,
            is_read_only,
            account,
            access_time_ns: START_TIME_NS,
            modification_time_ns: START_TIME_NS,
        }
    }
}

pub struct FileStatus {
    pub inode_number: u64,
    pub file_type: FileType,
    pub link_count: u32,
    pub size: u64,
    pub access_time_ns: u64,
    pub modification_time_ns: u64,
}

pub struct FileSystem {
    inodes: Vec<Inode>,
    free_indexes: Vec<InodeIndex>,
    /// It has no inode, since that would change the numbers of the others.
    standard_output: WrittenFile,
}

impl FileSystem {
    /// The root directory is open once, as the preopened descriptor.
    pub fn new() -> Self {
        let root = Inode::new(Content::Directory(Directory::new(None)), false, Account::Temporary);
        let mut inodes = Vec::with_capacity(12);
        inodes.push(Inode { link_count: 1, descriptor_count: 1, ..root });
        Self { inodes, free_indexes: Vec::new(), standard_output: WrittenFile::default() }
    }

    fn get_inode(&self, index: InodeIndex) -> &Inode {
        &self.inodes[index as usize]
    }

    fn get_inode_mut(&mut self, index: InodeIndex) -> &mut Inode {
        &mut self.inodes[index as usize]
    }

    /// The new inode has no link yet.
    fn allocate_inode(
        &mut self,
        resources: &mut Resources<'_>,
        parent: InodeIndex,
        content: Content,
    ) -> Result<InodeIndex, Abort> {
        resources.allocate_bytes(Account::Metadata, content.count_metadata_bytes())?;
        let Inode { is_read_only, account, .. } = *self.get_inode(parent);
        let inode = Inode::new(content, is_read_only, account);
        if let Some(index) = self.free_indexes.pop() {
            *self.get_inode_mut(index) = inode;
            return Ok(index);
        }
        let index = InodeIndex::try_from(self.inodes.len())
            .map_err(|_| Abort::Transient("the execution has 2^32 inodes".into()))?;
        self.inodes.push(inode);
        Ok(index)
    }

    fn free_if_unused(&mut self, resources: &mut Resources<'_>, index: InodeIndex) {
        let inode = self.get_inode_mut(index);
        if inode.link_count == 0 && inode.descriptor_count == 0 {
            resources.meter.release_bytes(Account::Metadata, inode.content.count_metadata_bytes());
            let empty_content = Content::Written(WrittenFile::default());
            if let Content::Written(file) = std::mem::replace(&mut inode.content, empty_content) {
                resources.release_file_bytes(inode.account, file.get_size());
                file.delete(resources);
            }
            self.free_indexes.push(index);
        }
    }

    /// Releases an inode that `open_inode` returned.
    pub fn close_inode(&mut self, resources: &mut Resources<'_>, index: InodeIndex) {
        self.get_inode_mut(index).descriptor_count -= 1;
        self.free_if_unused(resources, index);
    }

    fn check_writable(&self, index: InodeIndex) -> Result<(), Errno> {
        if self.get_inode(index).is_read_only { Err(Errno::Rofs) } else { Ok(()) }
    }

    pub fn get_file_type(&self, index: InodeIndex) -> FileType {
        match self.get_inode(index).content {
            Content::Blob(_) | Content::Written(_) => FileType::RegularFile,
            Content::Directory(_) => FileType::Directory,
            Content::SymbolicLink(_) => FileType::SymbolicLink,
        }
    }

    pub fn is_directory(&self, index: InodeIndex) -> bool {
        self.get_file_type(index) == FileType::Directory
    }

    pub fn get_size(&self, index: InodeIndex) -> u64 {
        match &self.get_inode(index).content {
            Content::Blob(handle) => handle.size,
            Content::Written(file) => file.get_size(),
            Content::Directory(_) => 0,
            Content::SymbolicLink(target) => target.len() as u64,
        }
    }

    pub fn get_status(&self, index: InodeIndex) -> FileStatus {
        let Inode { link_count, access_time_ns, modification_time_ns, .. } = *self.get_inode(index);
        FileStatus {
            // wasi-libc treats inode number 0 as unknown.
            inode_number: u64::from(index) + 1,
            file_type: self.get_file_type(index),
            link_count,
            size: self.get_size(index),
            access_time_ns,
            modification_time_ns,
        }
    }

    pub fn set_times(
        &mut self,
        index: InodeIndex,
        access_time_ns: Option<u64>,
        modification_time_ns: Option<u64>,
    ) -> Result<(), Errno> {
        self.check_writable(index)?;
        let inode = self.get_inode_mut(index);
        inode.access_time_ns = access_time_ns.unwrap_or(inode.access_time_ns);
        inode.modification_time_ns = modification_time_ns.unwrap_or(inode.modification_time_ns);
        Ok(())
    }

    pub fn get_link_target(&self, index: InodeIndex) -> Option<&Rc<str>> {
        match &self.get_inode(index).content {
            Content::SymbolicLink(target) => Some(target),
            _ => None,
        }
    }
}
