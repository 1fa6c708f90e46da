//! The encoding of table entries, shared by the log, the memory table and the runs.
//!
//! An entry is a key, a 32-bit value length (all ones for a tombstone) and the value.

use crate::disk::read_u32;
use hashfold_model::Hash;

const HEADER_BYTES: usize = 32 + 4;
const TOMBSTONE_LENGTH: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8; 32],
    /// `None` is a tombstone, which hides the key's older entries.
    pub value: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    /// Parses the entry at the start of `bytes`. Returns `None` if there is no complete entry.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let value = match read_u32(header, 32) {
            TOMBSTONE_LENGTH => None,
            length => Some(rest.get(..length as usize)?),
        };
        Some(Self { key: header.first_chunk()?, value })
    }

    pub fn get_encoded_length(self) -> usize {
        HEADER_BYTES + self.value.map_or(0, <[u8]>::len)
    }

    pub fn append_to(self, output: &mut Vec<u8>) {
        let length = self.value.map_or(TOMBSTONE_LENGTH, |value| {
            u32::try_from(value.len()).expect("a value is under 4 GiB")
        });
        output.extend_from_slice(self.key);
        output.extend_from_slice(&length.to_le_bytes());
        output.extend_from_slice(self.value.unwrap_or_default());
    }

    /// Orders like the key, and usually compares only one word.
    pub fn get_sort_key(self) -> (u64, &'a [u8; 32]) {
        (Hash(*self.key).get_prefix(), self.key)
    }
}

pub fn parse_entries(mut bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let entry = Entry::parse(bytes)?;
        bytes = &bytes[entry.get_encoded_length()..];
        Some(entry)
    })
}

/// Keys need not be uniform, so filters and hash tables use this digest of the whole key.
pub fn compute_digest(key: &[u8; 32]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}
