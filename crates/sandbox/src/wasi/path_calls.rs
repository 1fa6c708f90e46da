//! The `path_*` calls, which decode their arguments for the file system.

use super::Errno;
use super::descriptors::{Descriptor, Target};
use super::types::{
    LOOKUP_FLAG_FOLLOW, OPEN_FLAG_CREATE, OPEN_FLAG_DIRECTORY, OPEN_FLAG_EXCLUSIVE,
    OPEN_FLAG_TRUNCATE, RIGHT_READ, RIGHT_WRITE, encode_file_status, parse_descriptor_flags,
};
use crate::file_system::{InodeIndex, Location, OpenOptions};
use crate::guest_memory::{GuestMemory, copy_prefix};
use crate::process::{CallResult, Process};

impl Process<'_> {
    fn read_location<'m>(
        &mut self,
        memory: &'m GuestMemory<'_>,
        fd: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult<Location<'m>> {
        let directory = self.descriptors.get_directory(fd)?;
        Ok(Location { directory, path: self.read_string(memory, path_address, path_length)? })
    }

    fn find_inode(
        &mut self,
        memory: &GuestMemory<'_>,
        fd: u32,
        lookup_flags: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult<InodeIndex> {
        let location = self.read_location(memory, fd, path_address, path_length)?;
        let follows_link = lookup_flags & LOOKUP_FLAG_FOLLOW != 0;
        self.file_system.find_inode(&mut self.resources, location, follows_link)
    }

    pub fn path_open(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        lookup_flags: u32,
        path_address: u32,
        path_length: u32,
        open_flags: u32,
        rights: u64,
        descriptor_flags: u32,
        result_address: u32,
    ) -> CallResult {
        let location = self.read_location(memory, fd, path_address, path_length)?;
        let flags = parse_descriptor_flags(descriptor_flags)?;
        self.descriptors.check_capacity()?;
        let is_writable = rights & RIGHT_WRITE != 0;
        let options = OpenOptions {
            follows_link: lookup_flags & LOOKUP_FLAG_FOLLOW != 0,
            creates: open_flags & OPEN_FLAG_CREATE != 0,
            is_exclusive: open_flags & OPEN_FLAG_EXCLUSIVE != 0,
            truncates: open_flags & OPEN_FLAG_TRUNCATE != 0,
            requires_directory: open_flags & OPEN_FLAG_DIRECTORY != 0,
            is_writable,
        };
        let inode = self.file_system.open_inode(&mut self.resources, location, options)?;
        let descriptor = if self.file_system.is_directory(inode) {
            Descriptor::new(Target::Directory(inode), false, false)
        } else {
            Descriptor::new(Target::File(inode), rights & RIGHT_READ != 0, is_writable)
        };
        let number = self.descriptors.insert(Descriptor { flags, ..descriptor });
        Ok(memory.write_u32(result_address, number)?)
    }

    pub fn path_create_directory(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult {
        let location = self.read_location(memory, fd, path_address, path_length)?;
        self.file_system.create_directory(&mut self.resources, location)
    }

    pub fn path_remove_directory(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult {
        let location = self.read_location(memory, fd, path_address, path_length)?;
        self.file_system.remove_directory(&mut self.resources, location)
    }

    pub fn path_unlink_file(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult {
        let location = self.read_location(memory, fd, path_address, path_length)?;
        self.file_system.remove_file(&mut self.resources, location)
    }

    pub fn path_filestat_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        lookup_flags: u32,
        path_address: u32,
        path_length: u32,
        result_address: u32,
    ) -> CallResult {
        let inode = self.find_inode(memory, fd, lookup_flags, path_address, path_length)?;
        let record = encode_file_status(&self.file_system.get_status(inode));
        Ok(memory.write_bytes(result_address, record.as_flattened())?)
    }

    pub fn path_filestat_set_times(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        lookup_flags: u32,
        path_address: u32,
        path_length: u32,
        access_time_ns: u64,
        modification_time_ns: u64,
        flags: u32,
    ) -> CallResult {
        let times = self.select_times(access_time_ns, modification_time_ns, flags)?;
        let inode = self.find_inode(memory, fd, lookup_flags, path_address, path_length)?;
        Ok(self.file_system.set_times(inode, times.0, times.1)?)
    }

    pub fn path_link(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        lookup_flags: u32,
        path_address: u32,
        path_length: u32,
        new_fd: u32,
        new_path_address: u32,
        new_path_length: u32,
    ) -> CallResult {
        let location = self.read_location(memory, new_fd, new_path_address, new_path_length)?;
        let inode = self.find_inode(memory, fd, lookup_flags, path_address, path_length)?;
        self.file_system.create_hard_link(&mut self.resources, inode, location)
    }

    pub fn path_rename(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        path_address: u32,
        path_length: u32,
        new_fd: u32,
        new_path_address: u32,
        new_path_length: u32,
    ) -> CallResult {
        let source = self.read_location(memory, fd, path_address, path_length)?;
        let target = self.read_location(memory, new_fd, new_path_address, new_path_length)?;
        self.file_system.rename_entry(&mut self.resources, source, target)
    }

    pub fn path_symlink(
        &mut self,
        memory: &mut GuestMemory<'_>,
        target_address: u32,
        target_length: u32,
        fd: u32,
        path_address: u32,
        path_length: u32,
    ) -> CallResult {
        let target = self.read_string(memory, target_address, target_length)?;
        let location = self.read_location(memory, fd, path_address, path_length)?;
        self.file_system.create_symbolic_link(&mut self.resources, target, location)
    }

    pub fn path_readlink(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        path_address: u32,
        path_length: u32,
        buffer_address: u32,
        capacity: u32,
        result_address: u32,
    ) -> CallResult {
        let inode = self.find_inode(memory, fd, 0, path_address, path_length)?;
        let target = self.file_system.get_link_target(inode).ok_or(Errno::Inval)?;
        let length =
            copy_prefix(memory.get_bytes_mut(buffer_address, capacity)?, target.as_bytes());
        Ok(memory.write_u32(result_address, length as u32)?)
    }
}
