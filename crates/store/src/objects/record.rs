//! The records of a segment file: a checksummed header, then the object's bytes.

use super::Retention;
use crate::Result;
use crate::disk::{DiskFile, append_checksum, read_u64, strip_checksum};
use crate::error::ignore_corruption;
use hashfold_model::{Handle, Hash, Kind, Object};
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const HEADER_BYTES: u64 = 32 + 1 + 3 * 8 + 8;
const KINDS: [Kind; 3] = [Kind::Blob, Kind::Tree, Kind::Thunk];

/// Where an object is stored. It is the value of the object's hash in the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub kind: Kind,
    pub size: u64,
    /// The placement key of a durable object.
    pub position: u64,
    pub segment: u64,
    /// The offset of the record's header.
    pub offset: u64,
    /// The length of the object's bytes.
    pub length: u64,
}

impl Extent {
    pub fn new(object: &Object, retention: Retention, segment: u64, offset: u64) -> Self {
        let Handle { kind, size, .. } = object.handle();
        let position = retention.get_position().unwrap_or(0);
        Self { kind, size, position, segment, offset, length: object.bytes().len() as u64 }
    }

    pub fn create_handle(&self, hash: Hash) -> Handle {
        Handle { kind: self.kind, size: self.size, hash }
    }

    pub fn get_record_bytes(&self) -> u64 {
        HEADER_BYTES + self.length
    }

    pub fn append_header(&self, hash: &Hash, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend(hash.0);
        output.push(KINDS.iter().position(|kind| *kind == self.kind).unwrap_or_default() as u8);
        output.extend([self.size, self.position, self.length].map(u64::to_le_bytes).as_flattened());
        append_checksum(output, start);
    }

    /// Returns `None` if `range` exceeds the object or the file.
    pub fn read_unverified(
        &self,
        file: &dyn DiskFile,
        range: Range<usize>,
    ) -> Result<Option<Vec<u8>>> {
        if range.end as u64 > self.length {
            return Ok(None);
        }
        ignore_corruption(
            file.read_range(self.offset + HEADER_BYTES + range.start as u64, range.len()),
        )
    }

    /// Returns `None` if the bytes are truncated or do not have `hash`.
    pub fn read_object(&self, file: &dyn DiskFile, hash: &Hash) -> Result<Option<Object>> {
        let bytes = file.read_range(self.offset + HEADER_BYTES, self.length as usize);
        let object = ignore_corruption(bytes)?.and_then(|b| Object::new(self.kind, b.into()).ok());
        Ok(object.filter(|object| object.handle().hash == *hash))
    }
}

fn parse_header(bytes: &[u8], segment: u64, offset: u64) -> Option<(Hash, Extent)> {
    let header = strip_checksum(bytes.get(..HEADER_BYTES as usize)?)?;
    let kind = *KINDS.get(usize::from(header[32]))?;
    let [size, position, length] = [33, 41, 49].map(|offset| read_u64(header, offset));
    Some((Hash(*header.first_chunk()?), Extent { kind, size, position, segment, offset, length }))
}

pub fn read_first_extent(file: &dyn DiskFile, segment: u64) -> Result<Option<Extent>> {
    let bytes = ignore_corruption(file.read_range(0, HEADER_BYTES as usize))?;
    Ok(bytes.and_then(|bytes| parse_header(&bytes, segment, 0)).map(|(_, extent)| extent))
}

/// Lists the records from `offset` up to the end of the file or the first invalid header.
pub fn list_records(
    file: &dyn DiskFile,
    segment: u64,
    mut offset: u64,
) -> Result<Vec<(Hash, Extent)>> {
    let (mut records, mut buffer) = (Vec::new(), Vec::new());
    loop {
        let buffer_offset = offset;
        if ignore_corruption(file.read_at(offset, 4096, &mut buffer))?.is_none() {
            return Ok(records);
        }
        while let Some(bytes) = buffer.get((offset - buffer_offset) as usize..)
            && let Some((hash, extent)) = parse_header(bytes, segment, offset)
        {
            records.push((hash, extent));
            offset += extent.get_record_bytes();
        }
        if offset == buffer_offset {
            return Ok(records);
        }
    }
}
