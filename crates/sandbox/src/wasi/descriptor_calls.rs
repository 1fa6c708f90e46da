//! The `fd_*` calls. A read fills its buffers up to the end of the file, and a write is complete.

use super::descriptors::{Descriptor, Target};
use super::types::{
    DESCRIPTOR_FLAG_APPEND, DIRECTORY_RIGHTS, FILE_RIGHTS, RIGHT_READ, RIGHT_WRITE,
    encode_file_status, parse_descriptor_flags,
};
use super::{Errno, FileType, START_TIME_NS};
use crate::file_system::FileStatus;
use crate::guest_memory::{GuestMemory, copy_prefix, read_u32};
use crate::process::{CallResult, Process};
use smallvec::SmallVec;

/// `IOV_MAX` of POSIX.
const MAX_VECTOR_COUNT: u32 = 1024;
const WHENCE_START: u32 = 0;
const WHENCE_CURRENT: u32 = 1;
const WHENCE_END: u32 = 2;
const MAX_ADVICE: u32 = 5;
const PREOPEN_NAME: &[u8] = b"/";

/// Addresses and lengths of buffers that lie in linear memory, with a total length below 4 GiB.
type Vectors = SmallVec<[(u32, u32); 4]>;

impl Process<'_> {
    fn read_vectors(
        &mut self,
        memory: &GuestMemory<'_>,
        address: u32,
        count: u32,
    ) -> CallResult<Vectors> {
        if count > MAX_VECTOR_COUNT {
            return Err(Errno::Inval.into());
        }
        self.resources.meter.charge_fuel(count.into())?;
        let (mut vectors, mut total_length) = (Vectors::new(), 0u32);
        for record in memory.get_records::<8>(address, count)? {
            let (address, length) = (read_u32(record, 0), read_u32(record, 4));
            memory.get_bytes(address, length)?;
            total_length = total_length.checked_add(length).ok_or(Errno::Inval)?;
            vectors.push((address, length));
        }
        Ok(vectors)
    }

    pub fn fd_read(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        vectors_address: u32,
        vector_count: u32,
        result_address: u32,
    ) -> CallResult {
        let Descriptor { target, offset, .. } = *self.descriptors.get(fd)?;
        let vectors = self.read_vectors(memory, vectors_address, vector_count)?;
        let count = match target {
            Target::StandardInput => 0,
            _ => self.read_at_offset(memory, fd, &vectors, offset)?,
        };
        self.descriptors.get(fd)?.offset += u64::from(count);
        Ok(memory.write_u32(result_address, count)?)
    }

    pub fn fd_pread(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        vectors_address: u32,
        vector_count: u32,
        offset: u64,
        result_address: u32,
    ) -> CallResult {
        let vectors = self.read_vectors(memory, vectors_address, vector_count)?;
        let count = self.read_at_offset(memory, fd, &vectors, offset)?;
        Ok(memory.write_u32(result_address, count)?)
    }

    fn read_at_offset(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        vectors: &Vectors,
        offset: u64,
    ) -> CallResult<u32> {
        let descriptor = self.descriptors.get(fd)?;
        if !descriptor.is_readable {
            return Err(Errno::Badf.into());
        }
        let (inode, mut position) = (descriptor.get_file()?, offset);
        for &(address, length) in vectors {
            let buffer = memory.get_bytes_mut(address, length)?;
            let (resources, read_ahead) = (&mut self.resources, &mut descriptor.read_ahead);
            position +=
                self.file_system.read_file(resources, inode, position, buffer, read_ahead)? as u64;
        }
        self.descriptors.limit_read_ahead(&mut self.resources, fd)?;
        Ok((position - offset) as u32)
    }

    pub fn fd_write(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        vectors_address: u32,
        vector_count: u32,
        result_address: u32,
    ) -> CallResult {
        let Descriptor { target, offset, flags, .. } = *self.descriptors.get(fd)?;
        let vectors = self.read_vectors(memory, vectors_address, vector_count)?;
        match target {
            Target::StandardOutput | Target::StandardError => {
                for &(address, length) in &vectors {
                    let bytes = memory.get_bytes(address, length)?;
                    self.resources.meter.charge_copy(length.into())?;
                    match target {
                        Target::StandardOutput => self.write_standard_output(bytes)?,
                        _ => self.write_log(bytes),
                    }
                }
            }
            Target::File(inode) => {
                let is_appending = flags & DESCRIPTOR_FLAG_APPEND != 0;
                let start = if is_appending { self.file_system.get_size(inode) } else { offset };
                self.descriptors.get(fd)?.offset =
                    self.write_at_offset(memory, fd, &vectors, start)?;
            }
            Target::StandardInput | Target::Directory(_) => return Err(Errno::Badf.into()),
        }
        Ok(memory.write_u32(result_address, vectors.iter().map(|(_, length)| length).sum())?)
    }

    pub fn fd_pwrite(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        vectors_address: u32,
        vector_count: u32,
        offset: u64,
        result_address: u32,
    ) -> CallResult {
        let vectors = self.read_vectors(memory, vectors_address, vector_count)?;
        let end = self.write_at_offset(memory, fd, &vectors, offset)?;
        Ok(memory.write_u32(result_address, (end - offset) as u32)?)
    }

    /// Returns the offset that follows the written bytes.
    fn write_at_offset(
        &mut self,
        memory: &GuestMemory<'_>,
        fd: u32,
        vectors: &Vectors,
        mut offset: u64,
    ) -> CallResult<u64> {
        let inode = self.descriptors.get(fd)?.get_writable_file()?;
        for &(address, length) in vectors {
            let bytes = memory.get_bytes(address, length)?;
            self.file_system.write_file(&mut self.resources, inode, offset, bytes)?;
            offset += u64::from(length);
        }
        Ok(offset)
    }

    pub fn fd_seek(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        distance: i64,
        whence: u32,
        result_address: u32,
    ) -> CallResult {
        let descriptor = self.descriptors.get(fd)?;
        let inode = descriptor.get_file()?;
        let origin = match whence {
            WHENCE_START => 0,
            WHENCE_CURRENT => descriptor.offset,
            WHENCE_END => self.file_system.get_size(inode),
            _ => return Err(Errno::Inval.into()),
        };
        let offset = (origin as i64).checked_add(distance).and_then(|sum| u64::try_from(sum).ok());
        descriptor.offset = offset.ok_or(Errno::Inval)?;
        Ok(memory.write_u64(result_address, descriptor.offset)?)
    }

    pub fn fd_tell(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        result_address: u32,
    ) -> CallResult {
        self.fd_seek(memory, fd, 0, WHENCE_CURRENT, result_address)
    }

    pub fn fd_close(&mut self, _: &mut GuestMemory<'_>, fd: u32) -> CallResult {
        let descriptor = self.descriptors.remove(fd)?;
        self.release_descriptor(&descriptor);
        Ok(())
    }

    pub fn fd_renumber(&mut self, _: &mut GuestMemory<'_>, fd: u32, target_fd: u32) -> CallResult {
        self.descriptors.get(target_fd)?;
        if fd != target_fd {
            let descriptor = self.descriptors.remove(fd)?;
            let replaced = std::mem::replace(self.descriptors.get(target_fd)?, descriptor);
            self.release_descriptor(&replaced);
            self.descriptors.limit_read_ahead(&mut self.resources, target_fd)?;
        }
        Ok(())
    }

    fn release_descriptor(&mut self, descriptor: &Descriptor) {
        if let Some(inode) = descriptor.get_inode() {
            self.file_system.close_inode(&mut self.resources, inode);
        }
    }

    pub fn fd_sync(&mut self, _: &mut GuestMemory<'_>, fd: u32) -> CallResult {
        self.descriptors.get(fd)?;
        Ok(())
    }

    pub fn fd_advise(&mut self, _: &mut GuestMemory<'_>, fd: u32, advice: u32) -> CallResult {
        self.descriptors.get(fd)?.get_file()?;
        if advice <= MAX_ADVICE { Ok(()) } else { Err(Errno::Inval.into()) }
    }

    pub fn fd_allocate(
        &mut self,
        _: &mut GuestMemory<'_>,
        fd: u32,
        offset: u64,
        length: u64,
    ) -> CallResult {
        let inode = self.descriptors.get(fd)?.get_writable_file()?;
        let size = offset.saturating_add(length).max(self.file_system.get_size(inode));
        self.file_system.set_size(&mut self.resources, inode, size)
    }

    pub fn fd_filestat_set_size(
        &mut self,
        _: &mut GuestMemory<'_>,
        fd: u32,
        size: u64,
    ) -> CallResult {
        let inode = self.descriptors.get(fd)?.get_writable_file()?;
        self.file_system.set_size(&mut self.resources, inode, size)
    }

    pub fn fd_filestat_set_times(
        &mut self,
        _: &mut GuestMemory<'_>,
        fd: u32,
        access_time_ns: u64,
        modification_time_ns: u64,
        flags: u32,
    ) -> CallResult {
        let inode = self.descriptors.get(fd)?.get_inode().ok_or(Errno::Badf)?;
        let times = self.select_times(access_time_ns, modification_time_ns, flags)?;
        Ok(self.file_system.set_times(inode, times.0, times.1)?)
    }

    pub fn fd_filestat_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        result_address: u32,
    ) -> CallResult {
        let status = match self.descriptors.get(fd)?.get_inode() {
            Some(inode) => self.file_system.get_status(inode),
            None => FileStatus {
                inode_number: 0,
                file_type: FileType::Unknown,
                link_count: 1,
                size: 0,
                access_time_ns: START_TIME_NS,
                modification_time_ns: START_TIME_NS,
            },
        };
        Ok(memory.write_bytes(result_address, encode_file_status(&status).as_flattened())?)
    }

    /// Rights are not stored. They follow from the descriptor's type and access mode.
    pub fn fd_fdstat_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        result_address: u32,
    ) -> CallResult {
        let Descriptor { target, is_readable, is_writable, flags, .. } =
            *self.descriptors.get(fd)?;
        let access = RIGHT_READ * u64::from(is_readable) + RIGHT_WRITE * u64::from(is_writable);
        let (file_type, base_rights, inheriting_rights) = match target {
            Target::File(_) => {
                (FileType::RegularFile, FILE_RIGHTS & !(RIGHT_READ | RIGHT_WRITE) | access, 0)
            }
            Target::Directory(_) => {
                (FileType::Directory, DIRECTORY_RIGHTS, DIRECTORY_RIGHTS | FILE_RIGHTS)
            }
            _ => (FileType::Unknown, access, 0),
        };
        let header = file_type as u64 | u64::from(flags) << 16;
        let record = [header, base_rights, inheriting_rights].map(u64::to_le_bytes);
        Ok(memory.write_bytes(result_address, record.as_flattened())?)
    }

    pub fn fd_fdstat_set_flags(
        &mut self,
        _: &mut GuestMemory<'_>,
        fd: u32,
        flags: u32,
    ) -> CallResult {
        self.descriptors.get(fd)?.flags = parse_descriptor_flags(flags)?;
        Ok(())
    }

    pub fn fd_fdstat_set_rights(&mut self, _: &mut GuestMemory<'_>, fd: u32) -> CallResult {
        self.descriptors.get(fd)?;
        Err(Errno::Notsup.into())
    }

    fn check_preopened(&mut self, fd: u32) -> Result<(), Errno> {
        if self.descriptors.get(fd)?.is_preopened { Ok(()) } else { Err(Errno::Badf) }
    }

    pub fn fd_prestat_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        result_address: u32,
    ) -> CallResult {
        self.check_preopened(fd)?;
        let record = [0, PREOPEN_NAME.len() as u32].map(u32::to_le_bytes);
        Ok(memory.write_bytes(result_address, record.as_flattened())?)
    }

    pub fn fd_prestat_dir_name(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        buffer_address: u32,
        capacity: u32,
    ) -> CallResult {
        self.check_preopened(fd)?;
        if (capacity as usize) < PREOPEN_NAME.len() {
            return Err(Errno::Nametoolong.into());
        }
        Ok(memory.write_bytes(buffer_address, PREOPEN_NAME)?)
    }

    /// Fills the buffer, and truncates the last entry if it does not fit.
    pub fn fd_readdir(
        &mut self,
        memory: &mut GuestMemory<'_>,
        fd: u32,
        buffer_address: u32,
        capacity: u32,
        mut cookie: u64,
        result_address: u32,
    ) -> CallResult {
        let directory = self.descriptors.get_directory(fd)?;
        let (buffer, mut length) = (memory.get_bytes_mut(buffer_address, capacity)?, 0);
        while length < buffer.len()
            && let Some(entry) =
                self.file_system.list_next_entry(&mut self.resources, directory, cookie)?
        {
            cookie = entry.next_cookie;
            let status = self.file_system.get_status(entry.inode);
            let name_length_and_type = entry.name.len() as u64 | (status.file_type as u64) << 32;
            let header = [cookie, status.inode_number, name_length_and_type].map(u64::to_le_bytes);
            length += copy_prefix(&mut buffer[length..], header.as_flattened());
            length += copy_prefix(&mut buffer[length..], entry.name.as_bytes());
        }
        Ok(memory.write_u32(result_address, length as u32)?)
    }
}
