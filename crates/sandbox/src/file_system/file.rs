//! Reads and writes of regular files and of standard output, with their metering.

use super::written_file::WrittenFile;
use super::{Content, FileSystem, InodeIndex};
use crate::meter::Account;
use crate::process::{CallResult, Resources};
use crate::read_ahead::ReadAhead;
use crate::wasi::Errno;
use hashfold_model::{Abort, Handle};

/// The unit in which a gap is filled, and a mounted blob is copied.
const BLOCK_BYTES: u64 = 64 << 10;
static ZEROS: [u8; BLOCK_BYTES as usize] = [0; _];

#[derive(Clone, Copy)]
enum Destination {
    StandardOutput,
    File(InodeIndex),
}

impl FileSystem {
    /// Fills `buffer` up to the end of the file, and returns the number of bytes.
    pub fn read_file(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        offset: u64,
        buffer: &mut [u8],
        read_ahead: &mut ReadAhead,
    ) -> CallResult<usize> {
        match &self.get_inode(index).content {
            Content::Blob(blob) => Ok(resources.read_blob(blob, offset, buffer, read_ahead)?),
            Content::Written(file) => {
                let length = file.get_size().saturating_sub(offset).min(buffer.len() as u64);
                resources.meter.charge_copy(length)?;
                let mut count = 0;
                while count < length as usize {
                    let (file, position) =
                        (self.get_file(Destination::File(index)), offset + count as u64);
                    count += file.read_chunk(resources, position, &mut buffer[count..])?;
                    self.spill_if_due(resources)?;
                }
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
        self.reserve_file(resources, index, end.max(self.get_size(index)))?;
        self.extend_file(resources, index, offset)?;
        Ok(self.write_bytes(resources, Destination::File(index), offset, bytes)?)
    }

    pub fn write_standard_output(
        &mut self,
        resources: &mut Resources<'_>,
        bytes: &[u8],
    ) -> Result<(), Abort> {
        resources.allocate_file_bytes(Account::Result, bytes.len() as u64)?;
        let offset = self.standard_output.get_size();
        self.write_bytes(resources, Destination::StandardOutput, offset, bytes)
    }

    pub fn store_standard_output(
        &mut self,
        resources: &mut Resources<'_>,
    ) -> Result<Handle, Abort> {
        std::mem::take(&mut self.standard_output).store_blob(resources)
    }

    pub fn set_size(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        size: u64,
    ) -> CallResult {
        self.reserve_file(resources, index, check_file_size(size)?)?;
        if size < self.get_size(index) {
            self.get_file(Destination::File(index)).truncate(resources, size)?;
            self.spill_if_due(resources)?;
        }
        Ok(self.extend_file(resources, index, size)?)
    }

    fn get_file(&mut self, destination: Destination) -> &mut WrittenFile {
        match destination {
            Destination::StandardOutput => &mut self.standard_output,
            Destination::File(index) => match &mut self.get_inode_mut(index).content {
                Content::Written(file) => file,
                _ => unreachable!("only a regular file is opened for writing"),
            },
        }
    }

    fn write_bytes(
        &mut self,
        resources: &mut Resources<'_>,
        destination: Destination,
        mut offset: u64,
        mut bytes: &[u8],
    ) -> Result<(), Abort> {
        while !bytes.is_empty() {
            let count = self.get_file(destination).write_chunk(resources, offset, bytes)?;
            (offset, bytes) = (offset + count as u64, &bytes[count..]);
            self.spill_if_due(resources)?;
        }
        Ok(())
    }

    /// Appends zeros to a file that is smaller than `size`.
    fn extend_file(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        size: u64,
    ) -> Result<(), Abort> {
        let old_size = self.get_size(index);
        resources.meter.charge_copy(size.saturating_sub(old_size))?;
        for offset in (old_size..size).step_by(ZEROS.len()) {
            let zeros = &ZEROS[..BLOCK_BYTES.min(size - offset) as usize];
            self.write_bytes(resources, Destination::File(index), offset, zeros)?;
        }
        Ok(())
    }

    /// Accounts for the file at `size` bytes, to which the caller must bring it. Of a mounted blob,
    /// at most `size` bytes are copied.
    fn reserve_file(
        &mut self,
        resources: &mut Resources<'_>,
        index: InodeIndex,
        size: u64,
    ) -> Result<(), Abort> {
        let inode = self.get_inode_mut(index);
        if let Content::Written(file) = &inode.content {
            resources.release_file_bytes(inode.account, file.get_size());
        }
        resources.allocate_file_bytes(inode.account, size)?;
        let Content::Blob(blob) = inode.content else { return Ok(()) };
        let (length, mut read_ahead) = (size.min(blob.size), ReadAhead::default());
        resources.charge_input(length)?;
        inode.content = Content::Written(WrittenFile::default());
        let mut buffer = vec![0; BLOCK_BYTES.min(length) as usize];
        for offset in (0..length).step_by(BLOCK_BYTES as usize) {
            let block = &mut buffer[..BLOCK_BYTES.min(length - offset) as usize];
            resources.copy_from_blob(&blob, offset..length, block, &mut read_ahead)?;
            self.write_bytes(resources, Destination::File(index), offset, block)?;
        }
        Ok(())
    }
}

/// File offsets are signed in POSIX.
fn check_file_size(size: u64) -> Result<u64, Errno> {
    if size > i64::MAX as u64 { Err(Errno::Fbig) } else { Ok(size) }
}
