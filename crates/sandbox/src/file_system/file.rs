//! The contents of regular files.

use super::{Content, FileSystem, InodeIndex};
use crate::guest_memory::copy_prefix;
use crate::meter::reserve_buffer;
use crate::process::{CallResult, Resources};
use crate::read_ahead::ReadAhead;
use crate::wasi::Errno;
use hashfold_model::Abort;

impl FileSystem {
    /// Fills `buffer` up to the end of the file, and returns the number of bytes.
    pub fn read_file(
        &self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        offset: u64,
        buffer: &mut [u8],
        read_ahead: &mut ReadAhead,
    ) -> CallResult<usize> {
        match &self.get_inode(index).content {
            Content::Blob(blob) => Ok(resources.read_blob(blob, offset, buffer, read_ahead)?),
            Content::Buffer(bytes) => {
                let count = copy_prefix(buffer, bytes.get(offset as usize..).unwrap_or_default());
                resources.meter.charge_copy(count as u64)?;
                Ok(count)
            }
            Content::Directory(_) | Content::SymbolicLink(_) => Err(Errno::Badf.into()),
        }
    }

    pub fn write_file(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        offset: u64,
        bytes: &[u8],
    ) -> CallResult {
        if bytes.is_empty() {
            return Ok(());
        }
        let end = check_file_size(offset.saturating_add(bytes.len() as u64))?;
        resources.meter.charge_copy(bytes.len() as u64)?;
        let buffer = self.reserve_file(resources, index, end.max(self.get_size(index)))?;
        if offset as usize > buffer.len() {
            resources.meter.charge_copy(offset - buffer.len() as u64)?;
            buffer.resize(offset as usize, 0);
        }
        let overwritten_count = copy_prefix(&mut buffer[offset as usize..], bytes);
        buffer.extend_from_slice(&bytes[overwritten_count..]);
        Ok(())
    }

    pub fn set_size(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        size: u64,
    ) -> CallResult {
        let buffer = self.reserve_file(resources, index, check_file_size(size)?)?;
        resources.meter.charge_copy(size.saturating_sub(buffer.len() as u64))?;
        buffer.resize(size as usize, 0);
        if buffer.len() < buffer.capacity() / 4 {
            buffer.shrink_to_fit();
        }
        Ok(())
    }

    /// Accounts for the file at `size` bytes, and returns its buffer, which the caller must bring
    /// to that length. Of a mounted blob, at most `size` bytes are copied.
    fn reserve_file(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        size: u64,
    ) -> Result<&mut Vec<u8>, Abort> {
        let inode = self.get_inode_mut(index);
        if let Content::Buffer(buffer) = &inode.content {
            resources.meter.release_bytes(inode.account, buffer.len() as u64);
        }
        resources.allocate_bytes(inode.account, size)?;
        if let Content::Blob(blob) = &inode.content {
            let mut buffer = Vec::new();
            reserve_buffer(&mut buffer, size)?;
            buffer.resize(size.min(blob.size) as usize, 0);
            resources.read_blob(blob, 0, &mut buffer, &mut ReadAhead::default())?;
            inode.content = Content::Buffer(buffer);
        }
        let Content::Buffer(buffer) = &mut inode.content else {
            unreachable!("only a regular file is opened for writing")
        };
        reserve_buffer(buffer, size)?;
        Ok(buffer)
    }
}

/// File offsets are signed in POSIX.
fn check_file_size(size: u64) -> Result<u64, Errno> {
    if size > i64::MAX as u64 { Err(Errno::Fbig) } else { Ok(size) }
}
