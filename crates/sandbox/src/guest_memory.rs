//! Bounds-checked access to the procedure's linear memory.

use crate::wasi::Errno;

pub struct GuestMemory<'a>(pub &'a mut [u8]);

impl GuestMemory<'_> {
    pub fn get_bytes(&self, address: u32, length: u32) -> Result<&[u8], Errno> {
        self.0.get(address as usize..address as usize + length as usize).ok_or(Errno::Fault)
    }

    pub fn get_bytes_mut(&mut self, address: u32, length: u32) -> Result<&mut [u8], Errno> {
        self.0.get_mut(address as usize..address as usize + length as usize).ok_or(Errno::Fault)
    }

    pub fn get_string(&self, address: u32, length: u32) -> Result<&str, Errno> {
        str::from_utf8(self.get_bytes(address, length)?).map_err(|_| Errno::Ilseq)
    }

    /// Returns `count` records of `N` bytes each.
    pub fn get_records<const N: usize>(
        &self,
        address: u32,
        count: u32,
    ) -> Result<&[[u8; N]], Errno> {
        let length = count.checked_mul(N as u32).ok_or(Errno::Fault)?;
        Ok(self.get_bytes(address, length)?.as_chunks().0)
    }

    pub fn write_bytes(&mut self, address: u32, bytes: &[u8]) -> Result<(), Errno> {
        let length = u32::try_from(bytes.len()).map_err(|_| Errno::Fault)?;
        self.get_bytes_mut(address, length)?.copy_from_slice(bytes);
        Ok(())
    }

    pub fn write_u32(&mut self, address: u32, value: u32) -> Result<(), Errno> {
        self.write_bytes(address, &value.to_le_bytes())
    }

    pub fn write_u64(&mut self, address: u32, value: u64) -> Result<(), Errno> {
        self.write_bytes(address, &value.to_le_bytes())
    }
}

pub fn read_u32(record: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*record[offset..].first_chunk().expect("the field lies in the record"))
}

pub fn read_u64(record: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*record[offset..].first_chunk().expect("the field lies in the record"))
}

/// Copies as much of `source` as fits into `target`, and returns the number of bytes.
pub fn copy_prefix(target: &mut [u8], source: &[u8]) -> usize {
    let length = target.len().min(source.len());
    target[..length].copy_from_slice(&source[..length]);
    length
}
