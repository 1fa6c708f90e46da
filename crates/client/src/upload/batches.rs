//! Groups the objects of an upload into requests, and reads their bytes.

use crate::api::{ErrorCode, MAX_BATCHED_BLOB_BYTES, UploadEntry, binary};
use crate::local_object::convert_read_error;
use crate::{ClientError, LocalObject, Result, Source};
use bytes::Bytes;
use hashfold_model::{ClusterView, Handle, Kind, Map, NodeIndex, Position};
use std::io::{self, Read, Seek};

const BATCH_BYTES: u64 = 4 << 20;
const BATCH_LENGTH: usize = 4096;

/// The contents of one request.
#[derive(Default)]
pub struct Batch {
    pub objects: Vec<(LocalObject, Position)>,
    pub byte_count: u64,
    pub holder_urls: Vec<String>,
}

/// The number of bytes that are sent. A tree's handle has the size of its blobs instead.
pub fn get_length(object: &LocalObject) -> u64 {
    match &object.source {
        Source::File(..) => object.handle.size,
        Source::Memory(bytes) => bytes.len() as u64,
    }
}

pub fn is_streamed(object: &LocalObject) -> bool {
    object.handle.kind == Kind::Blob && object.handle.size > MAX_BATCHED_BLOB_BYTES
}

/// Groups `objects` by first holder, and interleaves the holders so that all of them stay busy.
pub fn create_batches(
    objects: Vec<(LocalObject, Position)>,
    view: &ClusterView,
    reaches_members: bool,
) -> Vec<Batch> {
    let mut batches: Vec<(usize, Batch)> = Vec::new();
    // For each node, the number of its batches and the index of the one that is being filled.
    let mut queues: Map<Option<NodeIndex>, (usize, Option<usize>)> = Map::default();
    for (object, position) in objects {
        let holders = view.select_holders(position);
        let (batch_count, open_index) = queues.entry(holders.first().copied()).or_default();
        let has_room = |index: &usize| {
            let batch = &batches[*index].1;
            !is_streamed(&object)
                && batch.objects.len() < BATCH_LENGTH
                && batch.byte_count + get_length(&object) <= BATCH_BYTES
        };
        let index = open_index.filter(has_room).unwrap_or_else(|| {
            let members = holders.iter().filter_map(|holder| view.find_member(*holder));
            let urls = members.filter(|_| reaches_members).map(|member| member.endpoint.clone());
            batches.push((*batch_count, Batch { holder_urls: urls.collect(), ..Batch::default() }));
            *batch_count += 1;
            batches.len() - 1
        });
        if !is_streamed(&object) {
            *open_index = Some(index);
        }
        batches[index].1.byte_count += get_length(&object);
        batches[index].1.objects.push((object, position));
    }
    batches.sort_by_key(|(rank, _)| *rank);
    batches.into_iter().map(|(_, batch)| batch).collect()
}

/// Appends `length` bytes of `source` from `offset`. It blocks.
pub fn read_source(source: &Source, offset: u64, length: u64, output: &mut Vec<u8>) -> Result<()> {
    let path = match source {
        Source::File(path, _) => path,
        Source::Memory(bytes) => {
            output.extend_from_slice(&bytes[offset as usize..][..length as usize]);
            return Ok(());
        }
    };
    let mut read_file = || {
        let mut file = std::fs::File::open(path)?;
        if offset > 0 {
            file.seek(io::SeekFrom::Start(offset))?;
        }
        let start = output.len();
        output.resize(start + length as usize, 0);
        file.read_exact(&mut output[start..])
    };
    read_file().map_err(|error| convert_read_error(path, error))?;
    source.check_version()
}

impl Batch {
    pub fn encode_frame(&self) -> Result<Bytes> {
        let create_entry = |(object, position): &(LocalObject, Position)| {
            let Handle { kind, hash, .. } = object.handle;
            UploadEntry { kind, hash, length: get_length(object), position: *position }
        };
        let entries: Vec<_> = self.objects.iter().map(create_entry).collect();
        let mut frame = binary::start_frame(&entries, self.byte_count as usize);
        for (object, _) in &self.objects {
            read_source(&object.source, 0, get_length(object), &mut frame)?;
        }
        Ok(frame.into())
    }

    pub fn check_versions(&self) -> Result<()> {
        self.objects.iter().try_for_each(|(object, _)| object.source.check_version())
    }

    /// Names the file whose bytes the node found not to match.
    pub fn explain_error(&self, error: ClientError) -> ClientError {
        if let ClientError::Rejected(body) = &error
            && body.code == ErrorCode::HashMismatch
            && let Some((LocalObject { source: Source::File(path, _), .. }, _)) =
                self.objects.iter().find(|(object, _)| body.hashes.contains(&object.handle.hash))
        {
            return ClientError::from_changed_file(path);
        }
        error
    }
}
