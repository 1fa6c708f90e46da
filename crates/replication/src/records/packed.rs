//! Batches of keys and records as single byte strings, which cost no allocation for each item.

use bytes::Bytes;
use hashfold_model::Hash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct PackedKeys(Bytes);

impl<'a> FromIterator<&'a Hash> for PackedKeys {
    fn from_iter<I: IntoIterator<Item = &'a Hash>>(keys: I) -> Self {
        let keys: Vec<[u8; 32]> = keys.into_iter().map(|key| key.0).collect();
        Self(keys.into_flattened().into())
    }
}

impl PackedKeys {
    pub fn key_count(&self) -> usize {
        self.0.len() / size_of::<Hash>()
    }

    /// Returns `None` if the bytes are not whole keys.
    pub fn unpack(&self) -> Option<Vec<Hash>> {
        let (keys, remainder) = self.0.as_chunks();
        remainder.is_empty().then(|| keys.iter().copied().map(Hash).collect())
    }
}

/// Each entry is an offset into a list of keys, a length and a value. Integers are 32-bit
/// little-endian.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedEntries(Bytes);

impl PackedEntries {
    pub fn size_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    /// Returns `None` if an entry is truncated or its offset is not below `key_count`.
    pub fn unpack(&self, key_count: usize) -> Option<Vec<(usize, &[u8])>> {
        let mut entries = Vec::new();
        let mut remainder = &self.0[..];
        while !remainder.is_empty() {
            let (offset, rest) = remainder.split_first_chunk()?;
            let (length, rest) = rest.split_first_chunk()?;
            let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let offset = u32::from_le_bytes(*offset) as usize;
            entries.push(((offset < key_count).then_some(offset)?, value));
            remainder = rest;
        }
        Some(entries)
    }
}

#[derive(Default)]
pub struct EntryPacker(Vec<u8>);

impl EntryPacker {
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        Self(Vec::with_capacity(capacity_bytes))
    }

    pub fn push(&mut self, offset: usize, value: &[u8]) {
        self.0.extend_from_slice(&(offset as u32).to_le_bytes());
        self.0.extend_from_slice(&(value.len() as u32).to_le_bytes());
        self.0.extend_from_slice(value);
    }

    pub fn finish(self) -> PackedEntries {
        PackedEntries(self.0.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_have_a_fixed_layout() {
        let mut packer = EntryPacker::default();
        packer.push(2, b"ab");
        let entries = packer.finish();
        assert_eq!(&entries.0[..], b"\x02\0\0\0\x02\0\0\0ab");
        assert_eq!(entries.unpack(3), Some(vec![(2, &b"ab"[..])]));
    }

    #[test]
    fn malformed_batches_are_rejected() {
        let bytes = Bytes::from_static(b"\x02\0\0\0\x02\0\0\0ab");
        assert_eq!(PackedEntries(bytes.clone()).unpack(2), None);
        for length in 1..bytes.len() {
            assert_eq!(PackedEntries(bytes.slice(..length)).unpack(3), None, "length {length}");
        }
        assert_eq!(PackedKeys(bytes).unpack(), None);
    }
}
